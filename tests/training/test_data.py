"""Data files as people save them, and splits."""

import gzip
import io
import pickle
import tarfile
from functools import partial

import numpy as np
import pytest
from safetensors.numpy import save_file

from tests.training.bundles import clouds, make_task
from turncoat.spec import SpecError
from turncoat.spec.schema import DataSpec
from turncoat.training.data.images import CIFAR_10, IDX_FILES
from turncoat.training.data.sources import load_examples
from turncoat.training.data.splits import share, split

TABLE = "a,b,label\n" + "".join(f"{k / 4},{k * k},{'cat' if k % 3 else 'dog'}\n" for k in range(20))


def load(path, name, **settings):
    return load_examples(
        DataSpec(name=name, settings={"path": path.name, **settings}), path.parent, path.parent
    )


def seen(examples):
    x = examples.scaling.apply(np.concatenate([examples.train_x, examples.test_x]))
    y = np.concatenate([examples.train_y, examples.test_y])
    return examples.form, len(examples.test_x), x.tolist(), y.tolist()


def load_arrays(folder, arrays, **settings):
    np.savez(folder / "mes données.npz", **arrays)
    return load(folder / "mes données.npz", "arrays", **settings)


def load_text(folder, text, name, **settings):
    (folder / "file").write_bytes(text.encode())
    return load(folder / "file", name, **settings)


def pictures(count, *shape):
    random = np.random.default_rng(count)
    return random.integers(256, size=(count, *shape), dtype=np.uint8), np.arange(count, dtype=np.uint8) % 10


@pytest.mark.parametrize(
    "saved",
    [
        lambda x, y: {"X": x, "Y": y.astype(np.float32)},
        lambda x, y: {"images": x.transpose(0, 2, 3, 1), "labels": y[:, None]},
        lambda x, y: {"x": x.astype(">f8"), "y": np.eye(4)[y]},
        lambda x, y: {"data": np.asfortranarray(x), "target": np.array(list("abcd"))[y]},
        lambda x, y: {"x": x, "y": 2 * y - 3, "notes": np.zeros(3)},
    ],
)
def test_arrays_read_alike_however_they_are_saved(tmp_path, saved):
    arrays = clouds(50, (3, 8, 9))
    assert seen(load_arrays(tmp_path, saved(**arrays))) == seen(load_arrays(tmp_path, arrays))


def test_every_container_gives_the_same_examples(tmp_path):
    x, y = clouds(50, (6,)).values()
    arrays = {"x_train": x[:40], "y_train": y[:40], "test_x": x[40:], "test_y": y[40:]}
    save_file(arrays, tmp_path / "all.safetensors")
    (tmp_path / "folder").mkdir()
    for name, array in arrays.items():
        np.save(tmp_path / "folder" / name, array)
    expected = seen(load_arrays(tmp_path, arrays))
    assert expected[1] == 10 and expected[3] == y.tolist()
    assert (
        seen(load(tmp_path / "all.safetensors", "arrays"))
        == seen(load(tmp_path / "folder", "arrays"))
        == expected
    )


def test_columns_are_standardised_by_the_training_set_unless_that_is_turned_off(tmp_path):
    x, y = clouds(50, (3,)).values()
    arrays = {"x": x * [1, 1000, 0] + [1.7e9, 0, 5], "y": y}
    examples = load_arrays(tmp_path, arrays)
    values = examples.scaling.apply(examples.train_x)
    np.testing.assert_allclose([values.mean(0), values.std(0)], [[0, 0, 0], [1, 1, 0]], atol=1e-5)
    assert {row[2] for row in seen(load_arrays(tmp_path, arrays, normalize=False))[2]} == {5}


def test_whole_numbers_labelled_one_by_one_are_tokens(tmp_path):
    x = np.arange(60).reshape(10, 6)
    form = load_arrays(tmp_path, {"x": x, "y": x % 7}, classes=7).form
    assert form.tokens and (form.vocabulary, form.classes) == (60, 7)


@pytest.mark.parametrize(
    ("saved", "words"),
    [
        (lambda x, y: {"arr_0": x, "arr_1": y}, "It has: arr_0, arr_1"),
        (lambda x, y: {"x": x, "y": y, "test_x": x}, "needs the arrays"),
        (lambda x, y: {"x": x, "y": y[1:]}, r"\(50, 6\) with labels of shape \(49,\)"),
        (lambda x, y: {"x": x, "y": y, "test_x": x[:, 1:], "test_y": y}, "for testing"),
        (lambda x, y: {"x": np.where(np.arange(50)[:, None] == 7, np.nan, x), "y": y}, "in example 7"),
        (lambda x, y: {"x": x, "y": y + 0.5}, "Labels are classes"),
        (lambda x, y: {"x": x, "y": y * 0}, "needs 2 to"),
        (lambda x, y: {"x": x.astype(object), "y": y}, "Object arrays"),
    ],
)
def test_arrays_that_make_no_sense_are_refused(tmp_path, saved, words):
    with pytest.raises(SpecError, match=words):
        load_arrays(tmp_path, saved(**clouds(50, (6,))))


@pytest.mark.parametrize("name", ["arrays", "cifar-10", "text", "csv", "mnist"])
def test_a_file_of_another_kind_is_refused(tmp_path, name):
    (tmp_path / "noise.npz").write_bytes(np.random.default_rng(0).bytes(5000))
    with pytest.raises(SpecError, match=r"noise\.npz"):
        load(tmp_path / "noise.npz", name)


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + TABLE.replace("\n", "\r\n"),
        "sep=;\n" + TABLE.replace(",", ";"),
        TABLE.replace(",", "\t").replace("label", " Label "),
        "Measurements,,\n\n" + TABLE + ",,\n\n",
        TABLE.replace("\n", ",\n"),
        "".join(f"{k or ''},{line}\n" for k, line in enumerate(TABLE.splitlines())),
        TABLE.replace("cat", '"Cat"', 2).replace("0.25", "2.5E-1"),
    ],
)
def test_a_table_reads_like_a_clean_one(tmp_path, text):
    assert seen(load_text(tmp_path, text, "csv")) == seen(load_text(tmp_path, TABLE, "csv"))


def test_a_decimal_comma_is_never_guessed(tmp_path):
    text = TABLE.replace(",", ";").replace(".", ",")
    with pytest.raises(SpecError, match=r'"0,0" in line 2, column "a".*data\.decimal'):
        load_text(tmp_path, text, "csv")
    assert seen(load_text(tmp_path, text, "csv", decimal=",")) == seen(load_text(tmp_path, TABLE, "csv"))


@pytest.mark.parametrize(("text", "words"), [("\n", "is empty"), ("a,label\n", "no rows")])
def test_a_table_without_examples_says_so(tmp_path, text, words):
    with pytest.raises(SpecError, match=words):
        load_text(tmp_path, text, "csv")


@pytest.mark.parametrize("row", ["1,2", "1,2,3,cat", "1,,cat", "1,2,", "nan,2,cat"])
def test_a_broken_row_is_named(tmp_path, row):
    with pytest.raises(SpecError, match="line 22"):
        load_text(tmp_path, TABLE + row, "csv")


@pytest.mark.parametrize("label", ["cat.", "'cat'", "c-at", "c at", "C_AT!"])
def test_labels_that_may_be_one_word_are_refused(tmp_path, label):
    with pytest.raises(SpecError, match=r'"cat" in line \d+ and ".*" in line 22 differ only in'):
        load_text(tmp_path, f"{TABLE}1,2,{label}\n", "csv")


def test_signs_and_marks_between_digits_tell_classes_apart(tmp_path):
    labels = ["B", "B+", "B-", "-B", "C#", "<5", ">5", "v1.2", "v12", "v1-2", ".", "!"]
    text = "a,label\n" + "".join(f"{k},{label}\n" for k, label in enumerate(labels))
    assert load_text(tmp_path, text, "csv").form.classes == len(labels)


def test_a_text_gives_its_next_bytes_as_labels_whatever_its_line_ends(tmp_path):
    text = "Une élève\nécrit.\n" * 20
    _, _, x, y = clean = seen(load_text(tmp_path, text, "text", context=4))
    assert text.encode().startswith(bytes(np.ravel(x).tolist()))
    assert text.encode()[1:].startswith(bytes(np.ravel(y).tolist()))
    assert seen(load_text(tmp_path, "\ufeff" + text.replace("\n", "\r\n"), "text", context=4)) == clean


@pytest.mark.parametrize("compressed", [False, True])
def test_mnist_is_read_from_its_idx_files(tmp_path, compressed):
    arrays = dict(zip(IDX_FILES, [*pictures(30, 28, 28), *pictures(10, 28, 28)], strict=True))
    folder = tmp_path / "data" / "MNIST" / "raw"
    folder.mkdir(parents=True)
    for name, array in arrays.items():
        data = bytes([0, 0, 8, array.ndim]) + np.array(array.shape, ">u4").tobytes() + array.tobytes()
        file = folder / (IDX_FILES[name] + ".gz" if compressed else IDX_FILES[name].replace("-idx", ".idx"))
        file.write_bytes(gzip.compress(data) if compressed else data)
    examples = load(tmp_path / "data", "mnist")
    assert np.array_equal(examples.train_x[:, 0], arrays["train_x"])
    assert np.array_equal(examples.test_y, arrays["test_y"])
    file.write_bytes(file.read_bytes()[:-3])
    with pytest.raises(SpecError, match="cannot be read"):
        load(tmp_path / "data", "mnist")


@pytest.mark.parametrize("protocol", [None, 2, 4])
@pytest.mark.parametrize("unpacked", [False, True])
def test_cifar_is_read_from_either_version(tmp_path, protocol, unpacked):
    x, y = pictures(12, 3, 32, 32)
    rows = x.reshape(12, -1)
    batch = {"batch_label": "batch", "labels": y.tolist(), "data": rows, "filenames": ["a.png"] * 12}
    data = pickle.dumps(batch, protocol) if protocol else np.column_stack([y, rows]).tobytes()
    with tarfile.open(tmp_path / "cifar.tar.gz", "w:gz") as archive:
        (tmp_path / "batches").mkdir()
        for name in CIFAR_10.batches:
            member = tarfile.TarInfo(f"batches/{name}" + ("" if protocol else ".bin"))
            member.size = len(data)
            archive.addfile(member, io.BytesIO(data))
            (tmp_path / member.name).write_bytes(data)
    examples = load(tmp_path / ("batches" if unpacked else "cifar.tar.gz"), "cifar-10")
    assert np.array_equal(examples.train_x, np.concatenate([x] * 5))
    assert np.array_equal(examples.test_y, y)


def shards_of(count, workers, **settings):
    labels = np.arange(count) % 10
    return labels, split(DataSpec(**settings), labels, workers, np.random.default_rng(0))


@pytest.mark.parametrize(("count", "workers"), [(60_000, 2048), (1000, 7), (513, 512), (4, 4)])
@pytest.mark.parametrize(
    "settings",
    [
        {"split": "iid"},
        {"split": "sorted"},
        *({"split": "dirichlet", "alpha": a} for a in (1e-9, 0.01, 1, 1e9)),
    ],
)
def test_a_split_deals_every_example_once_and_starves_nobody(count, workers, settings):
    _, shards = shards_of(count, workers, **settings)
    assert len(shards) == workers
    assert np.array_equal(np.sort(np.concatenate(shards)), np.arange(count))
    assert min(map(len, shards)) >= min(8, count // workers)


def test_splits_are_as_uneven_as_they_say():
    def commonest_share(**settings):
        labels, shards = shards_of(20_000, 40, **settings)
        return np.mean([np.bincount(labels[shard]).max() / len(shard) for shard in shards])

    assert commonest_share(split="iid") < 0.15
    assert commonest_share(split="dirichlet", alpha=100) < 0.15
    assert 0.5 < commonest_share(split="dirichlet", alpha=0.1) < 0.8
    assert commonest_share(split="sorted") == 1


@pytest.mark.parametrize(("workers", "alpha"), [(100, 0.01), (512, 0.01), (512, 1e-6)])
def test_shards_that_are_topped_up_stay_skewed_and_share_all_classes(workers, alpha):
    labels, shards = shards_of(60_000, workers, split="dirichlet", alpha=alpha)
    mixes = np.array([np.bincount(labels[shard], minlength=10) / 8 for shard in shards if len(shard) == 8])
    assert len(mixes) > workers / 3 and mixes.max(1).mean() > 0.8
    assert 0.05 < mixes.mean(0).min() <= mixes.mean(0).max() < 0.16


def with_remarks(remark):
    return "".join(f"{line},{remark if k else 'Remarks'}\n" for k, line in enumerate(TABLE.splitlines()))


def test_a_column_can_be_ignored(tmp_path):
    assert seen(load_text(tmp_path, with_remarks("ok"), "csv")) == seen(load_text(tmp_path, TABLE, "csv"))
    text = with_remarks("3 checks")
    with pytest.raises(SpecError, match=r'column "Remarks".*data\.ignore'):
        load_text(tmp_path, text, "csv")
    assert seen(load_text(tmp_path, text, "csv", ignore=["remarks"])) == seen(
        load_text(tmp_path, TABLE, "csv")
    )


@pytest.mark.parametrize(
    "rest",
    [
        '1,2,"cat,\n3,4,dog,\n',
        '1,2,"cat,\n3,4,dog",\n',
        '1,2,cat,"unsure\n3,4,dog,\n',
        '1,2,cat,"unsure\n3,4,dog,"sure\n5,6,cat,\n',
        '1,2,cat,"unsure\n' + "3,4,dog,\n" * 20_000,
    ],
    ids=["label", "two labels", "remark", "two remarks", "long"],
)
def test_a_stray_quote_swallows_no_rows(tmp_path, rest):
    with pytest.raises(SpecError, match=r"line 22.*quote"):
        load_text(tmp_path, with_remarks("") + rest, "csv", ignore=["remarks"])


def test_a_quoted_remark_may_span_lines(tmp_path):
    text = with_remarks(' "one, two,\n\n""three"", four"')
    assert seen(load_text(tmp_path, text, "csv", ignore=["remarks"])) == seen(
        load_text(tmp_path, TABLE, "csv")
    )


@pytest.mark.parametrize("written", [(1, 2, 3, 4), (2, 4, 6, 8), (0, 1, 2, 9), (10.0, 20.0, 30.0, 40.0)])
def test_no_class_is_empty_however_the_labels_are_numbered(tmp_path, written):
    x, y = clouds(50, (6,)).values()
    examples = load_arrays(tmp_path, {"x": x, "y": np.array(written)[y]})
    assert seen(examples) == seen(load_arrays(tmp_path, {"x": x, "y": y}))
    assert examples.remarks["data.classes"].endswith(", ".join(f"{label:g}" for label in written))
    assert load_arrays(tmp_path, {"x": x, "y": np.eye(5)[y + 1]}).form.classes == 4


@pytest.mark.parametrize(
    ("text", "settings"),
    [
        (TABLE.replace(",", "   ").replace("\n", " \n  "), {}),
        (TABLE.replace(",", "\t\t"), {"separator": " "}),
        (TABLE.partition("\n")[2], {"header": False}),
        (TABLE.partition("\n")[2].replace("\n", ",\n"), {"header": False}),
        (TABLE.partition("\n")[2].replace(",", " \t"), {"header": False, "separator": " "}),
        (TABLE.replace("label", "kind"), {"label": 3}),
        (
            "".join(f"{k},{line}\n" for k, line in enumerate(TABLE.split()[1:])),
            {"header": False, "ignore": [1]},
        ),
        (TABLE + "1,2,?\n3,NA,cat\n,4,dog\n", {"missing": "skip"}),
    ],
)
def test_a_table_as_it_is_published_reads_like_a_clean_one(tmp_path, text, settings):
    assert seen(load_text(tmp_path, text, "csv", **settings)) == seen(load_text(tmp_path, TABLE, "csv"))


@pytest.mark.parametrize(
    ("text", "words"),
    [
        (TABLE.partition("\n")[2], r"data\.header = false"),
        (TABLE + "1,2,?\n", r'line 22 has no label, only "\?".*data\.missing'),
        (TABLE.replace("cat", "1").replace("dog", "2") + "1,2,-\n", "line 22 has no label"),
        (TABLE + "?,2,cat\n", r'line 22, column "a", has no value.*data\.missing'),
        (TABLE + "l,2,cat\n", r'"l" in line 22.*data\.categories'),
        (with_remarks("clay") + "1,2,cat,clay.\n", '"clay." in line 22 differ only in'),
        (with_remarks("12%"), "is not a number"),
        ("name,label\n" + "".join(f"n{k},{k % 2}\n" for k in range(9)), r"9 different words.*data\.ignore"),
    ],
)
def test_what_is_ambiguous_in_a_table_is_refused_with_the_key_that_decides(tmp_path, text, words):
    with pytest.raises(SpecError, match=words):
        load_text(tmp_path, text, "csv")


def test_a_first_row_of_numbers_is_not_taken_for_a_header_unasked(tmp_path):
    rows = TABLE.partition("\n")[2]
    with pytest.raises(SpecError, match=r"first row has numbers.*data\.header"):
        load_text(tmp_path, rows, "csv", label=3)
    named = load_text(tmp_path, "400,410,kind\n" + rows, "csv", label=3, header=True)
    assert seen(named) == seen(load_text(tmp_path, TABLE, "csv"))


def test_a_missing_cell_is_filled_with_the_mean_of_the_training_rows(tmp_path):
    examples = load_text(tmp_path, TABLE + "?,-1,cat\n1,2,\n", "csv", missing="fill", normalize=False)
    (filled,) = (a for a, b in seen(examples)[2] if b == -1)
    assert filled == pytest.approx(np.mean([a for a, b in examples.train_x if b != -1]))
    assert examples.remarks["data.missing"] == "1 of 22 rows skipped, and 1 cells filled in"


@pytest.mark.parametrize(
    ("words", "settings"),
    [
        (("clay", "Loam", "sand"), {}),
        (("2", "3", "5more"), {"categories": ["soil"]}),
        (("2wd", "4wd", "awd"), {}),
        (("500", "civic", "golf"), {}),
    ],
)
def test_a_column_of_words_becomes_one_feature_for_each(tmp_path, words, settings):
    text = "soil,label\n" + "".join(f"{words[k % 3]},{k % 3}\n" for k in range(20))
    _, _, x, y = seen(load_text(tmp_path, text, "csv", normalize=False, **settings))
    assert x == np.eye(3)[y].tolist()


@pytest.mark.parametrize("kind", ["iid", "sorted", "dirichlet"])
@pytest.mark.parametrize("sharers", [range(5, 25), [3, 20]])
def test_the_sharers_hold_all_the_data_and_the_others_shards_of_the_same_kind(kind, sharers):
    labels = np.arange(1000) % 10
    shards = share(DataSpec(split=kind), labels, 25, sharers, np.random.default_rng(0))
    assert np.array_equal(np.sort(np.concatenate([shards[worker] for worker in sharers])), np.arange(1000))
    assert min(map(len, shards)) >= 8
    if kind != "dirichlet":
        assert len(set(map(len, shards))) == 1
    if kind == "sorted":
        assert len({len(set(labels[shard])) for shard in shards}) == 1


def arrays(folder, settings=None, **named):
    np.savez(folder / "set.npz", **named)
    return load(folder / "set.npz", "arrays", **settings or {})


@pytest.mark.parametrize(
    ("shape", "axis", "place"),
    [
        ((3, 16), 1, "first"),
        ((16, 3), 2, "last"),
        ((16, 16), 2, None),
        ((20, 5), 1, None),
        ((1, 6, 9), 2, "first"),
        ((6, 7, 5), 3, "last"),
        ((3, 4, 5, 6), 1, "first"),
    ],
)
def test_unlike_channels_are_each_standardised_on_whichever_axis(tmp_path, shape, axis, place):
    x = np.random.default_rng(0).normal(size=(300, *shape))
    channels = np.moveaxis(x, axis, 0)
    channels[0], channels[1] = 101_325 + 300 * channels[0], 0.02 * channels[1]
    with pytest.raises(SpecError, match=r'(?s)data\.kind.*kind = "series"'):
        arrays(tmp_path, x=x, y=np.arange(300) % 2)
    said = arrays(tmp_path, {"kind": "series", "channels": place}, x=x, y=np.arange(300) % 2)
    stored = partial(load_examples, DataSpec(name="arrays", settings={"path": "set.npz"}), tmp_path, tmp_path)
    for examples in (said, stored(["guessed_kinds"])):
        channels = np.moveaxis(examples.train_x, axis, 0).reshape(x.shape[axis], -1)
        assert np.allclose(channels.std(1), 1, atol=1e-3) and np.allclose(channels.mean(1), 0, atol=1e-3)
    assert stored(["guessed_kinds", "pooled_channels"]).train_x.std(0).min() < 1e-3


@pytest.mark.parametrize(
    ("shape", "keys", "pooled"),
    [
        ((12, 12), {"kind": "images"}, None),
        ((1, 12, 12), {}, None),
        ((144,), {"kind": "images"}, None),
        ((144,), {"kind": "series"}, None),
        ((12, 12), {"kind": "vectors"}, 0),
        ((12, 12), {"kind": "series", "channels": "last"}, (0, 1)),
    ],
)
@pytest.mark.parametrize("dtype", ["u1", "f4"])
def test_the_kind_decides_which_values_share_a_scale(tmp_path, shape, keys, pooled, dtype):
    x, y = np.random.default_rng(0).integers(256, size=(300, 12, 12)), np.arange(300) % 2
    x[:, 0] //= 128
    x = x.reshape(-1, *shape)
    np.savez(tmp_path / "d.npz", train_x=x.astype(dtype), train_y=y, test_x=x.astype(dtype), test_y=y)
    batch = make_task(tmp_path, data={"name": "arrays", "path": "d.npz", **keys}).batch(1, 0)[0]
    expected = (x - x.mean(pooled, keepdims=True)) / x.std(pooled, keepdims=True)
    assert abs(batch[:, None] - expected).reshape(8, 300, -1).max(2).min(1).max() < 1e-4


def test_classes_of_only_one_set_are_named_and_sets_with_none_in_common_refused(tmp_path):
    x, y = np.arange(8.0), np.arange(8) % 4
    remarks = arrays(tmp_path, train_x=x, train_y=y, test_x=x, test_y=y + 1).remarks
    assert "labels 4, which are 25.0%" in remarks["data.untrained"] and remarks["data.untested"].endswith(
        " 0"
    )
    with pytest.raises(SpecError, match="no class in common"):
        arrays(tmp_path, train_x=x, train_y=y, test_x=x, test_y=y + 4)


@pytest.mark.parametrize("labels", [(0, -100, 1), (3, 255, 7), (0, -1, 1), ("cat", "unsure", "dog")])
def test_an_ignored_label_is_no_class_and_its_examples_are_left_out(tmp_path, labels):
    x, y = np.arange(30.0) % 3, np.array(labels * 10)
    settings = {"normalize": False} | ({} if -100 in labels else {"ignore_label": labels[1]})
    examples = arrays(tmp_path, settings, train_x=x, train_y=y, test_x=x, test_y=y)
    assert examples.form.classes == 2 and examples.train_y.tolist() == examples.test_y.tolist() == [0, 1] * 10
    assert examples.train_x.ravel().tolist() == [0, 2] * 10
    with pytest.raises(SpecError, match="no such label"):
        arrays(tmp_path, {"ignore_label": 77}, x=x, y=y)
