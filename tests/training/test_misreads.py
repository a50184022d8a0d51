"""No row, file or array is dropped, replaced or scrambled in silence, and ordinary ones are not refused."""

import pickle

import numpy as np
import pandas as pd
import pytest
import torch
from safetensors.torch import save_file

from tests.training.bundles import clouds, make_spec
from tests.training.test_data import TABLE, load, load_arrays, load_text, pictures, seen, with_remarks
from turncoat.spec import SpecError
from turncoat.spec.flaws import as_of
from turncoat.spec.schema import DataSpec
from turncoat.training.data.examples import from_arrays, held_out
from turncoat.training.data.images import CIFAR_10, IDX_FILES
from turncoat.training.data.sources import load_examples
from turncoat.training.prepare import prepare_task
from turncoat.training.unchanged import data_has_changed


def write_cifar(folder, x, y):
    folder.mkdir(parents=True, exist_ok=True)
    for name in CIFAR_10.batches:
        np.column_stack([y, x.reshape(len(x), -1)]).tofile(folder / f"{name}.bin")


def write_idx(folder, x, y):
    folder.mkdir(parents=True, exist_ok=True)
    for name, array in zip(IDX_FILES.values(), [x[:, 0], y] * 2, strict=True):
        header = bytes([0, 0, 8, array.ndim]) + np.array(array.shape, ">u4").tobytes()
        (folder / name).write_bytes(header + array.tobytes())


@pytest.mark.parametrize(("name", "write"), [("cifar-10", write_cifar), ("mnist", write_idx)])
def test_of_several_data_sets_only_a_folders_own_is_taken(tmp_path, name, write):
    x, y = pictures(12, 3, 32, 32)
    write(tmp_path / "deep" / "raw", x, y)
    write(tmp_path / "same", x, y)
    assert np.array_equal(load(tmp_path, name).test_y, y)
    write(tmp_path / "flipped", x, 9 - y)
    with pytest.raises(SpecError, match=r"several data sets.*flipped"):
        load(tmp_path, name)
    write(tmp_path, x, np.roll(y, 1))
    assert np.array_equal(load(tmp_path, name).test_y, np.roll(y, 1))


@pytest.mark.parametrize("protocol", [2, 3, 4, 5])
@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize(
    "saved", [lambda x: x.reshape(len(x), -1), lambda x: x, lambda x: x.transpose(0, 2, 3, 1)]
)
def test_a_cifar_batch_is_read_in_the_layout_that_it_was_saved_in(tmp_path, saved, order, protocol):
    x, y = pictures(12, 3, 32, 32)
    for name in CIFAR_10.batches:
        batch = {"data": np.array(saved(x), order=order), "labels": y.tolist(), "filenames": ["猫.png"] * 12}
        (tmp_path / name).write_bytes(pickle.dumps(batch, protocol))
    examples = load(tmp_path, "cifar-10")
    assert np.array_equal(examples.test_x, x) and np.array_equal(examples.test_y, y)
    assert examples.was_misread == (order == "F" or saved(x).shape[-1] == 3)


@pytest.mark.parametrize("saved", [lambda x: x.reshape(len(x), -1).T.copy(), lambda x: x.view(np.int8)])
def test_a_cifar_batch_in_any_other_layout_is_refused(tmp_path, saved):
    x, y = pictures(12, 3, 32, 32)
    for name in CIFAR_10.batches:
        (tmp_path / name).write_bytes(pickle.dumps({"labels": y.tolist(), "data": saved(x)}))
    with pytest.raises(SpecError, match="not a CIFAR-10 batch"):
        load(tmp_path, "cifar-10")


def parts(*names):
    x, y = clouds(50, (6,)).values()
    cuts = zip(names, np.array_split(x, len(names)), np.array_split(y, len(names)), strict=True)
    return {f"{role}_{name}": each for name, *pair in cuts for role, each in zip("Xy", pair, strict=True)}


@pytest.mark.parametrize("name", ["validation", "dev", "eval", "holdout", "testing"])
def test_a_second_set_under_a_usual_name_is_the_test_set(tmp_path, name):
    assert seen(load_arrays(tmp_path, parts("train", name))) == seen(
        load_arrays(tmp_path, parts("train", "test"))
    )


@pytest.mark.parametrize("other", ["val", "valid", "validation", "dev"])
def test_a_set_named_testing_is_scored_rather_than_a_validation_set(tmp_path, other):
    assert seen(load_arrays(tmp_path, parts("train", other, "testing"))) == seen(
        load_arrays(tmp_path, parts("train", other, "test"))
    )


@pytest.mark.parametrize(
    ("arrays", "words"),
    [
        (parts("train", "ood"), "examples in X_ood"),
        (parts("train", "test", "extra"), "examples in X_extra"),
        (parts("train") | {"test_set": np.zeros((4, 6))}, "examples in test_set"),
        (parts("train") | {"train_labels": np.zeros(50)}, "y_train and train_labels, which differ"),
        (parts("train") | {"x_train": np.zeros((50, 6))}, "X_train and x_train, which differ"),
    ],
)
def test_examples_that_would_not_be_used_are_refused_by_name(tmp_path, arrays, words):
    with pytest.raises(SpecError, match=words):
        load_arrays(tmp_path, arrays)


def test_a_validation_set_beside_the_test_set_and_other_arrays_are_named_in_a_note(tmp_path):
    examples = load_arrays(tmp_path, parts("train", "val", "test") | {"covariance": np.eye(6)})
    assert examples.remarks["data.unused"] == "the arrays X_val, y_val, covariance are not used"


@pytest.mark.parametrize(
    "more",
    [
        {"labels": np.array(list("abcd")), "features": np.array(list("uvwxyz"))},
        {"labels": np.eye(4)[clouds(50, (6,))["y"]]},
        {"centers": np.zeros((4, 6)), "classes": np.arange(4), "eigenvalues": np.ones((6, 6))},
        {"train_mean": np.zeros((1, 6)), "train_mask": np.ones((50, 6))},
        {"valid": np.ones((50, 6), bool), "test_min": np.zeros((1, 6)), "val_max": np.ones((1, 6))},
    ],
)
def test_arrays_that_only_describe_the_data_are_no_reason_to_refuse_it(tmp_path, more):
    arrays = clouds(50, (6,))
    assert seen(load_arrays(tmp_path, arrays | more)) == seen(load_arrays(tmp_path, arrays))


def test_nor_is_another_form_of_the_test_set_unless_it_may_be_a_further_part(tmp_path):
    arrays = parts("train", "test")
    x, y = arrays["X_test"], arrays["y_test"]
    examples = load_arrays(tmp_path, arrays | {"X_test_raw": 9 * x})
    assert np.array_equal(examples.test_x, load_arrays(tmp_path, arrays).test_x)
    assert "X_test_raw" in examples.remarks["data.unused"]
    for more in ({"X_test2": x}, {"X_test_b": x, "y_test_b": y}):
        with pytest.raises(SpecError, match="would not be used"):
            load_arrays(tmp_path, arrays | more)


def test_a_cell_may_hold_whole_rows_if_its_line_breaks_are_unlike_theirs(tmp_path):
    rows = ["a,label,remark", *["1,cat,none", "2,dog,none"] * 5, '3,cat,"as in\n1,cat,none\n2,dog,none"', ""]
    examples = load_text(tmp_path, text := "\r\n".join(rows), "csv", ignore=["remark"])
    assert len(examples.train_y) + len(examples.test_y) == 11
    for alike in (
        text.replace("\r", ""),
        text.replace("\r", "").replace("\n", "\r\n"),
        text.replace("\r", "", 3),
    ):
        with pytest.raises(SpecError, match="takes in the rows"):
            load_text(tmp_path, alike, "csv", ignore=["remark"])


@pytest.mark.xfail(strict=True, raises=SpecError, reason="two stray quotes give the same bytes")
def test_and_if_they_are_alike(tmp_path):
    rows = ["a,label,remark", *["1,cat,none", "2,dog,none"] * 5, '3,cat,"as in\n1,cat,none\n2,dog,none"']
    assert len(load_text(tmp_path, "\n".join(rows), "csv", ignore=["remark"]).train_y) == 9


def test_one_hot_rows_are_the_same_as_labels_that_count_from_one(tmp_path):
    arrays = parts("train", "test")
    arrays |= {name: arrays[name] + 1 for name in ("y_train", "y_test")}
    more = {"train_labels": np.eye(4)[arrays["y_train"] - 1]}
    assert seen(load_arrays(tmp_path, arrays | more)) == seen(load_arrays(tmp_path, arrays))


def test_pandas_columns_and_narrow_floats_are_read(tmp_path):
    x, y = clouds(50, (6,)).values()
    x, words = torch.from_numpy(x).bfloat16(), np.array(list("abcd"))[y]
    expected = seen(from_arrays({"x": x.float().numpy(), "y": words}, "data"))
    frame = pd.DataFrame(x.float().numpy()).assign(kind=words)
    for arrays in (
        {"x": frame.to_numpy()[:, :6], "y": frame["kind"].to_numpy()},
        {"x": x.clone().requires_grad_(), "y": frame["kind"].astype("category")},
    ):
        np.testing.assert_allclose(seen(from_arrays(arrays, "data"))[2], expected[2], atol=1e-6)
        assert seen(from_arrays(arrays, "data"))[3] == expected[3]
    save_file({"x": x, "y": torch.from_numpy(y)}, tmp_path / "narrow.safetensors")
    assert seen(load(tmp_path / "narrow.safetensors", "arrays")) == expected
    with pytest.raises(SpecError, match="labels of type float and str"):
        from_arrays({"x": x, "y": np.array([*words[1:].tolist(), np.nan], object)}, "data")


def test_images_are_standardised_although_their_classes_take_turns(monkeypatch):
    monkeypatch.setattr("turncoat.training.data.examples.SAMPLE_VALUES", 5000 * 16 // 2)
    y = np.arange(5000) % 2
    x = (np.random.default_rng(0).integers(50, size=(5000, 4, 4)) + 200 * y[:, None, None]).astype(np.uint8)
    examples = from_arrays({"train_x": x, "train_y": y, "test_x": x[:2], "test_y": y[:2]}, "data")
    values = examples.scaling.apply(examples.train_x)
    np.testing.assert_allclose([values.mean(), values.std()], [0, 1], atol=1e-3)
    assert examples.was_misread


def test_the_default_data_is_read_as_it_always_was(tmp_path):
    assert not load_examples(DataSpec(), tmp_path, tmp_path).was_misread


def test_a_column_that_is_constant_but_for_rounding_is_not_blown_up(tmp_path):
    doses = np.where(held_out(400), "0.2", "0.1")
    doses[np.flatnonzero(doses == "0.1")[7]] = ""
    text = "dose,label\n" + "".join(f"{dose},{k % 2}\n" for k, dose in enumerate(doses))
    examples = load_text(tmp_path, text, "csv", missing="fill")
    np.testing.assert_allclose(examples.test_x, 0.1, rtol=1e-6)
    assert examples.was_misread


@pytest.mark.parametrize("separator", ",\t ")
@pytest.mark.parametrize("between", [0, 1, 30])
@pytest.mark.parametrize("row", ["1,2,cat,{}", "{},NA,2,cat", '1,"2",{},"cat"'])
def test_two_stray_quotes_swallow_no_rows(tmp_path, separator, between, row):
    header = row.format("name").replace("1", "a").replace("NA", "a").replace("2", "b").replace("cat", "label")
    names = ["desk"] * 5 + ['"Deluxe', *["desk"] * between, '27"', "desk"]
    text = "\n".join([header, *map(row.format, names)]).replace(",", separator)
    with pytest.raises(SpecError, match="line 7 "):
        load_text(tmp_path, text, "csv", ignore=["name"], missing="fill")


@pytest.mark.parametrize("label", [None, 1, "1"])
def test_two_stray_quotes_swallow_no_whole_class(tmp_path, label):
    rows = ['cat,1,"Deluxe', "bird,2,desk", "bird,3,desk", 'dog,4,27"', "cat,5,desk"]
    text = "\n".join(rows if label else [",".join(row.split(",")[::-1]) for row in rows])
    with pytest.raises(SpecError, match="line 1 has a cell that takes in the rows up to line 4"):
        load_text(tmp_path, text, "csv", header=False, **({"label": label} if label else {}))


@pytest.mark.parametrize(
    "remark", ["see below\nwell, yes, no, maybe", "sizes:\n10, 20, 30, 40", "tried\na, b, c, d\n1,2,3,4"]
)
def test_text_that_spans_lines_is_no_row_for_having_as_many_commas(tmp_path, remark):
    text = with_remarks(f'"{remark}"')
    assert seen(load_text(tmp_path, text, "csv", ignore=["remarks"])) == seen(
        load_text(tmp_path, TABLE, "csv")
    )


@pytest.mark.parametrize(
    "labels", [("'-1'", "'1'"), ("'B-'", "'B'"), ("x=-1", "x=1"), ("class -1", "class 1")]
)
def test_a_sign_counts_wherever_it_stands(tmp_path, labels):
    text = TABLE.replace("cat", labels[0]).replace("dog", labels[1])
    assert load_text(tmp_path, text, "csv").form.classes == 2


def test_what_an_earlier_release_misread_resumes_but_is_not_prepared_anew_in_its_name(tmp_path):
    np.savez(tmp_path / "data.npz", **parts("train"))
    spec = make_spec(tmp_path, data={"name": "arrays", "path": "data.npz"})
    prepare_task(earlier := as_of(0, spec), tmp_path)  # as it read each of the next two
    for more in ("validation", "ood"):
        others = {name: array[:9] for name, array in parts(more).items()}
        np.savez(tmp_path / "data.npz", **parts("train"), **others)
        assert data_has_changed(spec, tmp_path, tmp_path)
        assert not data_has_changed(earlier, tmp_path, tmp_path)
        with pytest.raises(SpecError, match=r"misread|X_ood"):
            prepare_task(earlier, tmp_path)


def test_a_data_plug_in_with_a_generator_at_its_top_gives_its_first_draw_every_time(tmp_path):
    (tmp_path / "drawn.py").write_text(
        "import numpy as np\nrng = np.random.default_rng(0)\n"
        "def load():\n    return {'x': rng.normal(size=(50, 3)), 'y': np.arange(50) % 2}\n"
    )
    spec = make_spec(folder := tmp_path / "run", data={"file": tmp_path / "drawn.py", "normalize": False})
    prepare_task(spec, folder)
    first = np.random.default_rng(0).normal(size=(50, 3))[~held_out(50)]
    np.testing.assert_allclose(np.load(folder / "arrays" / "train_x.npy"), first, rtol=1e-6)
    assert not any(data_has_changed(spec, folder, folder) for _ in range(2))
