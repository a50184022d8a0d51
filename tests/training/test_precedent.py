"""A branch reads data as its origin did, and is scored on nothing that an ancestor trained on."""

from itertools import count

import numpy as np
import pytest
from msgspec.structs import replace

from turncoat.spec import SpecError, spec_from_dict
from turncoat.spec.schema import Origin
from turncoat.training.precedent import READING_FILE
from turncoat.training.prepare import prepare_task
from turncoat.training.stored import INITIAL_MODEL, BranchStart, map_array, read_description
from turncoat.training.unchanged import data_has_changed

X = np.random.default_rng(0).normal(5, 3, size=(400, 3))
Y = np.arange(400) % 4
WORDS = np.array(["cat", "dog", "fox", "owl"])
SETS = {"train_x": X[:300], "train_y": Y[:300], "test_x": X[300:], "test_y": Y[300:]}
ORIGIN = Origin(name="", step=1, record_hash="", steps_before=1, updates_before=1)


class Lab:
    """Each call saves some data and returns a task's folder, which the same data must be able to resume."""

    def __init__(self, base):
        self.base, self._numbers = base, count()

    def spec(self, data):
        model = {"name": "transformer"} if "context" in data else {"hidden": [4]}
        tables = {"workers": 4, "steps": 1, "model": model, "exchange": {"encoding": "float32"}}
        return spec_from_dict(tables | {"data": data}, self.base)

    def prepared(self, origin, **data):
        (folder := self.base / str(next(self._numbers))).mkdir()
        spec, start = self.spec(data), None
        if origin:
            state = np.stack([map_array(origin, INITIAL_MODEL)] * 2)
            spec, start = (
                replace(spec, origin=ORIGIN),
                BranchStart(origin, spec, (), True, True, (), state, []),
            )
        prepare_task(spec, folder, base=self.base, start=start)
        assert "file" in data or not data_has_changed(spec, self.base, folder)
        return folder

    def arrays(self, arrays, origin=None, **keys):
        np.savez(self.base / "d.npz", **arrays)
        return self.prepared(origin, name="arrays", path="d.npz", **keys)

    def table(self, columns, origin=None, **keys):
        lines = [columns, *zip(*columns.values(), strict=True)]
        (self.base / "d.csv").write_text("\n".join(",".join(map(str, line)) for line in lines))
        return self.prepared(origin, name="csv", path="d.csv", **keys)

    def tokens(self, tokens, origin=None):
        np.save(self.base / "d.npy", tokens)
        return self.prepared(origin, name="tokens", path="d.npy", context=8, classes=50)


@pytest.fixture
def lab(tmp_path):
    return Lab(tmp_path)


def seen(folder, name="test_x"):
    values = (map_array(folder, name) - map_array(folder, "mean")) * map_array(folder, "gain")
    return [tuple(row) for row in values.tolist()]


@pytest.mark.parametrize("kinds", [("f8", "f8"), ("u1", "u1"), ("u1", "f4"), ("f4", "u1")], ids="-".join)
def test_other_training_rows_keep_the_scales_of_examples_and_targets(lab, kinds):
    sets = SETS | {name: np.abs(10 * SETS[name]).astype("u1") for name in ("train_x", "test_x")}
    then, now = ({name: array.astype(kind) for name, array in sets.items()} for kind in kinds)
    now["train_x"][:20], now["train_y"][:20] = 255, 255
    origin = lab.arrays(then, task="regression")
    branch = lab.arrays(now, origin, task="regression")
    assert seen(branch) == seen(origin)
    assert read_description(branch).handling == read_description(origin).handling
    with pytest.raises(SpecError, match="normalize: must stay true"):
        lab.arrays(then, origin, task="regression", normalize=False)


@pytest.mark.parametrize(("labels", "new"), [(WORDS, "yak"), (np.array([1, 2, 5, 10]), 11)])
def test_classes_keep_their_numbers(lab, labels, new):
    origin = lab.arrays(SETS | {"train_y": labels[Y[:300]], "test_y": labels[Y[300:]]})
    fewer = np.maximum(Y, 1)
    branch = lab.arrays(SETS | {"train_y": labels[fewer[:300]], "test_y": labels[fewer[300:]]}, origin)
    assert map_array(branch, "test_y").tolist() == fewer[300:].tolist()
    with pytest.raises(SpecError, match=f"has the labels {new}, for which"):
        lab.arrays({"x": X, "y": np.array([new, *labels[1:]])[Y]}, branch)


def test_columns_are_found_by_name_and_words_keep_their_inputs(lab):
    columns = {"a": X[:, 0], "b": ["?", *X[1:, 1]], "pet": WORDS[Y], "label": Y}
    origin = lab.table(columns, missing="fill")
    assert seen(lab.table(dict(reversed(columns.items())), origin, missing="fill")) == seen(origin)
    no_dogs = lab.table(
        {name: np.array(each)[Y != 1] for name, each in columns.items()}, origin, missing="fill"
    )
    for name in ("train_x", "test_x"):
        assert set(seen(no_dogs, name)) < set(seen(origin, name))
    with pytest.raises(SpecError, match='no input for "yak" in line 2'):
        lab.table(columns | {"pet": np.where(Y, WORDS[Y], "yak")}, origin, missing="fill")
    with pytest.raises(SpecError, match='no feature "a"'):
        lab.table({"c": columns.pop("a")} | columns, origin, missing="fill")


def test_no_row_that_any_ancestor_trained_on_is_held_out(lab):
    first = lab.arrays({"x": X[:200], "y": Y[:200]})
    second = lab.arrays({"x": X[200:370], "y": Y[200:370]}, first)
    third = lab.arrays({"x": X[::-1], "y": Y}, second)
    assert set(seen(third)).isdisjoint(seen(first, "train_x") + seen(second, "train_x"))
    assert set(seen(third)) > set(seen(second))
    with pytest.raises(SpecError, match="has trained on"):
        lab.arrays(SETS, second)


@pytest.mark.parametrize("width", [1, 3, 60])
def test_nor_is_one_that_was_rounded_anew(lab, width):
    x, y = np.random.default_rng(1).normal(5, 3, size=(3000, width)), np.arange(3000) % 4
    origin = lab.arrays({"x": x[:1000], "y": y[:1000]})
    lab.arrays({"x": x[:1000].round(4), "y": y[:1000]}, origin)
    lab.arrays({"x": x[1000:], "y": y[1000:]}, origin)
    with pytest.raises(SpecError, match="has trained on, but for rounding"):
        lab.arrays({"x": x[:1200].round(4), "y": y[:1200]}, origin)


def test_rows_that_occur_many_times_stay_on_both_sides(lab):
    origin = lab.table({"pet": WORDS[Y], "label": np.arange(400) % 3})
    same = lab.table({"pet": WORDS[Y], "label": np.arange(400) % 3}, origin)
    assert np.array_equal(map_array(same, "train_y"), map_array(origin, "train_y"))
    assert len(seen(lab.table({"pet": WORDS[Y[:200]], "label": Y[:200] % 3}, origin))) in range(18, 23)


@pytest.mark.parametrize("shift", [0, 3])
def test_tokens_that_were_trained_on_are_no_test_set_however_they_are_cut(lab, shift):
    tokens = np.random.default_rng(0).integers(50, size=6000)
    origin = lab.tokens(tokens[:4000])
    with pytest.raises(SpecError, match="has trained on"):
        lab.tokens(tokens[shift:3000], origin)
    assert len(map_array(lab.tokens(tokens[shift:], origin), "test_x")) == 75


def test_a_plug_in_that_draws_other_examples_is_refused(lab):
    (own := lab.base / "own.py").write_text(
        "import numpy as np\n"
        "def load(): return {'x': np.random.default_rng().normal(size=(99, 3)), 'y': np.arange(99) % 2}"
    )
    with pytest.raises(SpecError, match="does not repeat itself"):
        lab.prepared(lab.prepared(None, file=str(own)), file=str(own))


def test_an_earlier_releases_run_takes_other_rows_only_through_a_branch_with_its_own(lab):
    origin, more = lab.arrays({"x": X[:300], "y": Y[:300]}), {"x": X, "y": Y}
    (origin / READING_FILE).unlink()
    with pytest.raises(SpecError, match="whose release did not store"):
        lab.arrays(more, origin)
    between = lab.arrays({"x": X[:300], "y": Y[:300]}, origin)
    assert set(seen(lab.arrays(more, between))) > set(seen(origin))


def test_a_resume_notices_labels_that_keep_their_order_and_not_their_ids(lab):
    run = lab.arrays({"x": X, "y": Y + 1}, classes=5)
    np.savez(lab.base / "d.npz", x=X, y=Y)
    assert data_has_changed(lab.spec({"name": "arrays", "path": "d.npz", "classes": 5}), lab.base, run)


def test_tiny_targets_in_other_units_are_other_data(lab):
    folder = lab.arrays({"x": X, "y": 1e-9 * X[:, 0]}, task="regression")
    np.savez(lab.base / "d.npz", x=X, y=1e-8 * X[:, 0])
    spec = lab.spec({"name": "arrays", "path": "d.npz", "task": "regression"})
    assert data_has_changed(spec, lab.base, folder)
