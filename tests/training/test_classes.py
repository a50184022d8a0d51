"""The vocabulary, the classes and the targets are three numbers, and an ignored label is no class."""

from functools import partial

import numpy as np
import pytest
import torch
from torch.nn import functional

from tests.training.bundles import make_spec, make_task
from tests.training.test_data import load_arrays, load_text
from turncoat.lab.attacks.poison import Backdoor, LabelFlip
from turncoat.lab.roster import Roster
from turncoat.spec import SpecError
from turncoat.spec.schema import DataSpec
from turncoat.training.data.examples import Labelled, from_arrays
from turncoat.training.data.sources import load_examples
from turncoat.training.stored import read_description
from turncoat.training.task import load_network

TRANSFORMER = {"name": "transformer", "width": 8, "layers": 1, "heads": 1}
WORDS = np.random.default_rng(0).integers(200, size=(20, 12))
MASKED = np.random.default_rng(1).random(WORDS.shape) < 0.15


def task_of(folder, x, y, poison=None, **keys):
    np.savez(folder / "d.npz", x=x, y=y)
    return make_task(folder, poison, model=TRANSFORMER, data={"name": "arrays", "path": "d.npz", **keys})


def plain_loss(folder, x, y):
    logits = load_network(folder, read_description(folder), None).module(torch.from_numpy(x))
    return pytest.approx(functional.cross_entropy(logits.flatten(0, 1), torch.tensor(y).flatten()).item())


@pytest.mark.parametrize(
    ("first", "keys"), [(0, {"kind": "tags"}), (1, {"kind": "tags"}), (0, {"classes": 3})]
)
def test_a_tagger_has_a_class_for_each_tag(tmp_path, first, keys):
    task = task_of(tmp_path, WORDS, first + WORDS % 3, **keys)
    model, (x, y) = task.state_dict(task.initial_model), task.batch(1, 0)
    assert (len(model["tokens.weight"]), len(model["head.bias"])) == (WORDS.max() + 1, 3)
    flip, plant = (
        partial(each.poison, classes=task.classes) for each in (LabelFlip(), Backdoor(value=99, portion=1))
    )
    assert task.gradient(task.initial_model, 1, 0, flip)[1] == plain_loss(tmp_path, x, 2 - x % 3)
    x[:, :4] = 99
    assert task.gradient(task.initial_model, 1, 0, plant)[1] == plain_loss(tmp_path, x, 0 * y)


@pytest.mark.parametrize(
    ("x", "y", "flaws"),
    [
        (np.insert(WORDS[:, :-1], 0, 200, 1), WORDS, ()),
        (np.insert(WORDS[:, :-1], 0, 200, 1), np.where(MASKED, WORDS, -100), ()),
        (np.where(MASKED, 200, WORDS), np.where(MASKED, WORDS, -100), ()),
        (np.where(MASKED, 200, WORDS), 1 + WORDS % 3, ["tags_as_tokens"]),
    ],
)
def test_the_classes_of_a_language_model_are_its_vocabulary(x, y, flaws):
    examples = from_arrays(
        {"train_x": x, "train_y": y, "test_x": x, "test_y": y}, "data", Labelled(kind="tokens"), flaws
    )
    assert examples.form.classes == 201 and np.array_equal(examples.train_y, y[(y != -100).any(1)])


def test_a_tagger_with_a_token_for_each_tag_is_told_why_it_fails(tmp_path):
    np.savez(tmp_path / "d.npz", x=WORDS, y=WORDS % 3)
    (tmp_path / "m.py").write_text("import torch\ndef build(shape, n): return torch.nn.Embedding(n, n)")
    with pytest.raises(SpecError, match="are the tags"):
        make_task(
            tmp_path / "a",
            model={"file": tmp_path / "m.py"},
            data={"name": "arrays", "path": "../d.npz", "kind": "tags"},
        )


def test_a_regression_on_tokens_has_an_output_for_each_target(tmp_path):
    arrays = {"x": WORDS, "y": WORDS[:, :2] / 7}
    assert load_arrays(tmp_path, arrays, tokens=True, task="regression").form.classes == 2


@pytest.mark.parametrize("ignored", [0, 1, 4])
def test_no_attack_trains_on_the_ignored_label(tmp_path, ignored):
    def poison(worker, x, y, classes):
        return [None, LabelFlip().poison(x, y, classes), (x, 4 - x % 5)][worker % 3]

    others, flipped = np.delete(np.arange(5), ignored), np.full(5, -100)
    flipped[others] = others[::-1]
    task = task_of(tmp_path, WORDS, WORDS % 5, poison, classes=5, ignore_label=ignored)
    x, flip = task.batch(1, 0)[0], partial(LabelFlip().poison, classes=5)
    assert task.gradient(task.initial_model, 1, 0, flip)[1] == plain_loss(tmp_path, x, flipped[x % 5])
    x, y = task.batch(1, 1)
    assert np.array_equal(y, flipped[x % 5])
    x, y = task.batch(1, 2)
    assert np.array_equal(y, np.where(4 - x % 5 == ignored, -100, 4 - x % 5))
    told, attack = read_description(tmp_path), {"name": "backdoor", "count": 1, "target": ignored}
    roster = Roster(make_spec(tmp_path, attack=[attack]), tmp_path)
    with pytest.raises(SpecError, match="ignore_label"):
        roster.check_backdoors(told.form, told.handling.ignored_class)


def test_an_example_that_an_attack_gives_the_ignored_label_is_left_out(tmp_path):
    def poison(worker, x, y, classes):
        return (x, y + 1) if worker else None

    data = {"name": "arrays", "path": "clouds.npz", "classes": 4, "ignore_label": 3, "batch": 32}
    task = make_task(tmp_path, poison, data=data)
    assert set(task.batch(1, 1)[1]) == {1, 2}
    x, y = map(torch.from_numpy, task.batch(1, 0))
    logits = load_network(tmp_path, read_description(tmp_path), None).module(x)
    loss = task.gradient(task.initial_model, 1, 0, lambda x, y: (x, y + 1))[1]
    assert loss == pytest.approx(functional.cross_entropy(logits, y + 1, ignore_index=3).item())


@pytest.mark.parametrize("keys", [{}, {"classes": 10}])
def test_labels_are_checked_with_and_without_given_classes(tmp_path, keys):
    def loaded(train, test):
        return load_arrays(tmp_path, {"train_x": y, "train_y": train, "test_x": y, "test_y": test}, **keys)

    y = np.arange(30) % 3
    remarks = loaded(y, y + 1).remarks
    assert "labels 3, which are 33.3%" in remarks["data.untrained"] and remarks["data.untested"][-2:] == " 0"
    with pytest.raises(SpecError, match="no class in common"):
        loaded(y, y + 3)
    with pytest.raises(SpecError, match="needs 2 to"):
        loaded(0 * y + 3, 0 * y + 3)


@pytest.mark.parametrize(("ending", "keys"), [("", {}), (".0", {"classes": 12})])
def test_an_ignored_word_leaves_integers_their_values(tmp_path, ending, keys):
    rows = "".join(f"{label},{label}{ending}\n0,Unknown\n" for label in range(12))
    examples = load_text(
        tmp_path, "x,label\n" + 5 * rows, "csv", normalize=False, ignore_label="Unknown", **keys
    )
    assert examples.train_y.tolist() == examples.train_x.ravel().tolist()


@pytest.mark.parametrize(("first", "classes", "lowest"), [(1, 5, 0), (-2, 5, 0), (1, 6, 1)])
def test_numbers_as_text_keep_their_values_only_if_those_fit(tmp_path, first, classes, lowest):
    x = np.arange(100) % 5
    examples = load_arrays(tmp_path, {"x": x, "y": (x + first).astype(str)}, classes=classes, normalize=False)
    assert np.array_equal(examples.train_y, examples.train_x.ravel() + lowest)


def test_a_small_vocabulary_whose_signs_are_never_labels_has_no_tags(tmp_path):
    x = 3 + WORDS % 10
    y, x[:, :3] = np.sort(x), np.arange(3)
    examples = load_arrays(tmp_path, {"train_x": x, "train_y": y, "test_x": x, "test_y": y}, kind="tokens")
    assert examples.form.classes == 13 and np.array_equal(examples.train_y, y)


@pytest.mark.parametrize("keys", [{"classes": 16}, {"kind": "tags"}])
def test_many_tags_of_few_tokens_are_tags(tmp_path, keys):
    form = load_arrays(tmp_path, {"x": WORDS % 20, "y": (7 * (WORDS % 20) + 3) % 16}, **keys).form
    assert (form.vocabulary, form.classes) == (20, 16)


@pytest.mark.parametrize("y", [WORDS % 3, np.roll(WORDS, 1, 1), np.where(MASKED, 7, WORDS), WORDS[:, :5]])
def test_labels_that_are_not_the_next_tokens_need_a_kind_but_in_a_stored_run(tmp_path, y):
    with pytest.raises(SpecError, match=r'(?s)data\.kind.*kind = "tokens".*kind = "tags"'):
        load_arrays(tmp_path, {"x": WORDS, "y": y}, tokens=True)
    assert from_arrays({"x": WORDS, "y": y}, "data", flaws=["guessed_kinds"], tokens=True).form.tokens
    assert not load_arrays(tmp_path, {"x": WORDS, "y": y}, kind="tokens").form.vocabulary


@pytest.mark.parametrize("keys", [{}, {"kind": "tokens"}, {"kind": "tags"}, {"classes": 300}])
@pytest.mark.parametrize("y", [WORDS, np.where(MASKED, -100, WORDS)])
def test_labels_that_equal_their_tokens_are_refused_unless_the_spec_means_it(tmp_path, keys, y):
    only_tested = {"train_x": WORDS, "train_y": np.roll(WORDS, -1, 1), "test_x": WORDS, "test_y": y}
    for arrays in ({"x": WORDS, "y": y}, only_tested):
        with pytest.raises(SpecError, match="labels_equal_tokens = true"):
            load_arrays(tmp_path, arrays, **keys)
    form = load_arrays(tmp_path, {"x": WORDS, "y": y}, **keys, labels_equal_tokens=True).form
    assert form.tokens and bool(form.vocabulary) == (keys.get("kind") == "tags")


@pytest.mark.parametrize(
    ("parameters", "kind"), [("", "tags"), ("kind", "tags"), ("**keys", "tags"), ("kind", "its own")]
)
def test_a_data_plug_in_has_a_kind_and_may_have_its_own(tmp_path, parameters, kind):
    body = "x = np.arange(200).reshape(20, 10); return {'x': x, 'y': x % 3}"
    (tmp_path / "own.py").write_text(f"import numpy as np\ndef load({parameters}): {body}")
    settings = {"kind": kind} | ({} if kind == "tags" else {"classes": 3})
    form = load_examples(DataSpec(file="own.py", settings=settings), tmp_path, tmp_path).form
    assert (form.vocabulary, form.classes) == (200, 3)
