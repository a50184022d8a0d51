"""CIFAR-100, crops and flips, natural splits, given classes and token files, each against plain code."""

import os
import pickle
import shutil
import tarfile
import tracemalloc
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import product

import numpy as np
import pytest
import torch
from torch.nn import functional

from tests.training.bundles import clouds, make_spec, make_task
from tests.training.test_data import load, load_arrays, pictures
from turncoat.bundle.bundle import check_spec
from turncoat.spec import SpecError
from turncoat.spec.schema import DataSpec
from turncoat.training.data import shards
from turncoat.training.data.one_copy import write_once
from turncoat.training.data.sources import load_examples
from turncoat.training.data.splits import share
from turncoat.training.prepare import check_task
from turncoat.training.unchanged import data_has_changed

TRANSFORMER = {"name": "transformer", "width": 8, "layers": 1, "heads": 1}


@pytest.fixture(autouse=True)
def own_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


@pytest.mark.parametrize("version", ["binary", "python"])
def test_cifar_100_is_read_as_it_is_published(tmp_path, version):
    (folder := tmp_path / f"cifar-100-{version}").mkdir()
    sets = {"train": pictures(300, 3, 32, 32)[0], "test": pictures(100, 3, 32, 32)[0]}
    for name, x in sets.items():
        rows, fine = x.reshape(len(x), -1), np.arange(len(x)) * 7 % 100
        if version == "binary":
            np.column_stack([fine // 5, fine, rows]).astype(np.uint8).tofile(folder / f"{name}.bin")
        else:
            batch = {b"filenames": [b"%d.png" % row for row in range(len(x))], b"batch_label": name.encode()}
            batch |= {b"fine_labels": fine.tolist(), b"coarse_labels": (fine // 5).tolist(), b"data": rows}
            (folder / name).write_bytes(pickle.dumps(batch, 2))
    with tarfile.open(tmp_path / "all.tar.gz", "w:gz") as archive:
        archive.add(folder, folder.name)
    for path, (labels, size) in product((folder, tmp_path / "all.tar.gz"), (("fine", 1), ("coarse", 5))):
        examples = load(path, "cifar-100", labels=labels)
        assert examples.form.classes == 100 // size
        assert examples.train_y.tolist() == [row * 7 % 100 // size for row in range(300)]
        assert np.array_equal(examples.train_x, sets["train"]) and np.array_equal(
            examples.test_x, sets["test"]
        )
    with pytest.raises(SpecError, match="no data_batch_1"):
        load(folder, "cifar-10")


@pytest.mark.parametrize(
    ("shape", "dtype", "augment"),
    [
        ((3, 32, 32), "u1", ["crop", "flip"]),
        ((3, 28, 30), "f4", ["crop"]),
        ((28, 28), "u1", ["flip", "crop"]),
    ],
)
def test_crops_and_flips_are_those_of_the_raw_picture_with_a_black_border(tmp_path, shape, dtype, augment):
    x, y = pictures(10, *shape)
    np.savez(tmp_path / "x.npz", train_x=x.astype(dtype), train_y=y, test_x=x.astype(dtype), test_y=y)
    data = {"name": "arrays", "path": "../x.npz", "batch": 50}
    task, plain = (
        make_task(tmp_path / "a", data=data | {"augment": augment}),
        make_task(tmp_path / "b", data=data),
    )
    raw, axes = torch.from_numpy(x).float(), (0, -2, -1)
    framed = (functional.pad(raw, (4,) * 4) - raw.mean(axes, True)) / raw.std(
        axes, correction=0, keepdim=True
    )
    moves = list(product(range(9), range(9), [(), (-1,)][: 1 + ("flip" in augment)]))
    height, width = shape[-2:]
    possible = torch.stack([framed[..., i : i + height, j : j + width].flip(flip) for i, j, flip in moves], 1)
    made = []
    for step in range(1, 19):
        images, labels = task.batch(step, step % 5)
        assert np.array_equal(labels, plain.batch(step, step % 5)[1])
        assert np.array_equal(images, task.batch(step, step % 5)[0])
        for image, label in zip(torch.from_numpy(images), labels, strict=True):
            error, move = (possible[label] - image).flatten(1).abs().amax(1).min(0)
            assert error < 1e-5
            made.append(moves[move])
    for drawn, known in zip(zip(*made, strict=True), map(set, zip(*moves, strict=True)), strict=True):
        assert all(0.65 < Counter(drawn)[each] * len(known) / len(made) < 1.35 for each in known)
    assert task.evaluate(task.initial_model) == plain.evaluate(plain.initial_model)


def test_the_native_gradient_is_that_of_the_changed_pictures(tmp_path):
    task = make_task(tmp_path, data={"name": "arrays", "path": "clouds.npz", "augment": ["crop", "flip"]})
    assert task.is_stack
    assert task.gradient(task.initial_model, 3, 2)[1] == pytest.approx(task.bare_gradient(3, 2))


@pytest.mark.parametrize("workers", [5, 12])
def test_every_worker_holds_whole_clients(tmp_path, workers):
    client, y = np.random.default_rng(0).integers(12, size=400), np.arange(400) % 3
    np.savez(tmp_path / "d.npz", x=client, y=np.where(y == 2, -100, y), train_group=10 * client)
    lines = (f"{each},{each},{label if label < 2 else 'NA'}\n" for each, label in zip(client, y, strict=True))
    (tmp_path / "d.csv").write_text("x,Group,label\n" + "".join(lines))
    for name, keys in (("arrays", {"path": "d.npz"}), ("csv", {"path": "d.csv", "missing": "skip"})):
        spec = DataSpec(name=name, split="groups", settings=keys | {"normalize": False})
        examples = load_examples(spec, tmp_path, tmp_path)
        assert examples.form.shape == (1,) and "data.unused" not in examples.remarks
        for sharers in (workers - 2, workers):
            dealt = share(spec, examples.groups, workers, range(sharers), np.random.default_rng(0))
            held = [np.unique(examples.train_x[rows]).tolist() for rows in dealt]
            assert sorted(each for own in held[:sharers] for each in own) == list(range(12))
            assert [np.isin(examples.train_x, own).sum() for own in held] == list(map(len, dealt))
        assert held == [[each] for each in range(12)] if workers == 12 else {*map(len, held)} == {2, 3}


def test_other_clients_or_targets_are_other_data(tmp_path):
    arrays = clouds() | {"group": np.arange(400) % 7}
    np.savez(tmp_path / "d.npz", **arrays)
    data = {"name": "arrays", "path": "d.npz", "split": "groups", "task": "regression"}
    make_task(tmp_path, data=data)
    for change in ({}, {"group": np.arange(400) % 8}, {"y": arrays["y"] ** 2}, {"y": arrays["y"] * 10}):
        np.savez(tmp_path / "d.npz", **arrays | change)
        assert data_has_changed(make_spec(tmp_path, data=data), tmp_path, tmp_path) == bool(change)


def test_with_given_classes_labels_keep_their_ids(tmp_path):
    x, y = clouds().values()
    examples = load_arrays(tmp_path, {"x": x, "y": 2 * y + 1}, classes=10)
    assert examples.form.classes == 10 and set(examples.train_y.tolist()) == {1, 3, 5, 7}
    with pytest.raises(SpecError, match=r"data\.classes: is 7, and the data has ids up to 7"):
        load_arrays(tmp_path, {"x": x, "y": 2 * y + 1}, classes=7)


@pytest.mark.parametrize(
    ("parameters", "flaws", "classes"),
    [("", (), 9), ("classes", (), 2), ("**keys", (), 9), ("**keys", ("fewer_data_keys",), 2)],
)
def test_a_data_plug_in_keeps_a_setting_that_it_names(tmp_path, parameters, flaws, classes):
    body = "assert locals().get('keys', True); return {'x': range(40), 'y': [3, 5] * 20}"
    (tmp_path / "own.py").write_text(f"def load({parameters}): {body}")
    spec = DataSpec(file="own.py", settings={"classes": 9})
    assert load_examples(spec, tmp_path, tmp_path, flaws).form.classes == classes


@pytest.mark.parametrize(("path", "keys"), [("t.npy", {}), ("t.bin", {"dtype": "uint32"}), ("folder", {})])
def test_a_token_file_gives_each_window_with_the_next_tokens(tmp_path, path, keys):
    tokens = np.arange(161)
    np.save(tmp_path / "t.npy", tokens.astype(">i8"))
    tokens.astype("u4").tofile(tmp_path / "t.bin")
    (tmp_path / "folder").mkdir()
    tokens[:145].astype("u2").tofile(tmp_path / "folder/train.bin")
    tokens[144:].astype("u2").tofile(tmp_path / "folder/val.bin")
    data = {"name": "tokens", "path": path, "context": 8, "ignore_label": 9, "batch": 64, **keys}
    task = make_task(tmp_path, model=TRANSFORMER, data=data)
    x, y = map(np.concatenate, zip(*(task.batch(1, worker) for worker in range(5)), strict=True))
    assert task.classes == 161 and np.array_equal(np.unique(x, axis=0), tokens[:144].reshape(-1, 8))
    assert np.array_equal(y, np.where(x == 8, -100, x + 1))
    assert np.load(tmp_path / "arrays/test_y.npy").ravel().tolist() == list(range(145, 161))


def test_a_token_file_is_never_held_in_memory(tmp_path):
    tokens = np.memmap(tmp_path / "t.bin", "u2", "w+", shape=1 << 26)
    tokens[:] = 7
    tables = {"model": TRANSFORMER, "data": {"name": "tokens", "path": "t.bin", "context": 1024, "batch": 1}}
    make_task(tmp_path / "imports")
    tracemalloc.start()
    try:
        assert make_task(tmp_path, **tables).batch(1, 0)[0].min() == 7
        assert not data_has_changed(make_spec(tmp_path, **tables), tmp_path, tmp_path)
        held, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < tokens.nbytes and peak - held < tokens.nbytes / 4
    tokens[1 << 25] = 6
    assert data_has_changed(make_spec(tmp_path, **tables), tmp_path, tmp_path)


def test_an_array_is_stored_once_and_a_spoilt_copy_is_not_taken(tmp_path):
    array, paths = np.arange(1000).reshape(-1, 10), [tmp_path / f"{run}/x.npy" for run in range(6)]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda path: write_once(path, array), paths[:4]))
    shutil.rmtree(paths[0].parent)
    write_once(paths[4], array)
    assert paths[4].stat().st_nlink == 4
    os.truncate(paths[1], 500)
    write_once(paths[5], array)
    assert np.array_equal(np.load(paths[5]), array)


def test_poisoning_a_token_file_that_would_not_fit_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(shards, "MAX_POISONED_TOKENS", 100)
    np.save(tmp_path / "t.npy", np.arange(200))
    data = {"name": "tokens", "path": "t.npy", "context": 4}
    with pytest.raises(SpecError, match='Use via = "input"'):
        make_task(tmp_path, lambda *_: None, model=TRANSFORMER, data=data)


@pytest.mark.parametrize(
    ("data", "tables", "words"),
    [
        ({"augment": ["crop"], "path": "flat.npz"}, {}, "takes images"),
        ({"augment": ["rotate"]}, {}, '"crop" or "flip"'),
        ({"split": "groups"}, {}, "needs one array train_group"),
        ({"split": "groups", "path": "flat.npz"}, {}, "more than the data's 3 groups"),
        ({"split": "groups", "name": "tokens", "path": "t.bin", "dtype": "int64"}, {}, "tokens has none"),
        ({"name": "tokens", "path": "t.bin"}, {}, "Set data.dtype"),
        ({"name": "tokens", "path": "t.bin", "context": 8192}, {}, "over 8192 whole numbers"),
        ({"name": "tokens", "path": "flat.npz"}, {}, "not a .bin or .npy"),
        ({"task": "regression", "classes": 3}, {}, "applies only to"),
        ({"task": "regression"}, {"loss": {"name": "cross_entropy"}}, 'needs data.task = "classification"'),
        ({"task": "regression"}, {"metric": [{"name": "perplexity"}]}, 'needs data.task = "classification"'),
        ({}, {"loss": {"name": "mse"}}, 'needs data.task = "regression"'),
        ({}, {"metric": [{"name": "perplexity"}] * 2}, "already have one"),
        ({}, {"metric": [{"name": "perplexity", "rank": True}] * 2}, "only one"),
    ],
)
def test_what_does_not_fit_together_is_refused(tmp_path, data, tables, words):
    np.savez(tmp_path / "flat.npz", **clouds(shape=(6,)), group=np.arange(400) % 3)
    np.arange(2000).tofile(tmp_path / "t.bin")
    with pytest.raises(SpecError, match=words):
        check_task(
            make_spec(tmp_path, data={"name": "arrays", "path": "clouds.npz"} | data, **tables), tmp_path
        )


@pytest.mark.parametrize("name", ["label_flip", "backdoor"])
def test_an_attack_on_classes_is_refused_for_regression(tmp_path, name):
    data = {"name": "arrays", "path": "clouds.npz", "task": "regression"}
    with pytest.raises(SpecError, match=r"attack\.0: needs classes"):
        check_spec(make_spec(tmp_path, data=data, attack=[{"name": name, "count": 1}]), tmp_path)
