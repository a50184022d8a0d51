"""Token files of other widths, behind headers and with padding, each against plain NumPy."""

import io

import numpy as np
import pytest

from tests.training.bundles import make_task
from tests.training.test_data import load
from turncoat.spec import SpecError
from turncoat.spec.schema import DataSpec
from turncoat.training.data.sources import load_examples


def zipf(size, dtype, count=20_001):
    shares = 1 / np.arange(1, size + 1)
    return np.random.default_rng(0).choice(size, count, p=shares / shares.sum()).astype(dtype)


def header(*words, size=1024):
    return np.array(words, "<i4").tobytes().ljust(size, b"\0")


def saved(array):
    np.save(file := io.BytesIO(), array)
    return file.getvalue()


def read(path, contents, **keys):
    path.write_bytes(contents)
    examples = load(path, "tokens", context=16, **keys)
    return np.concatenate([examples.train_x, examples.test_x]).ravel().tolist(), examples.form.classes


@pytest.mark.parametrize(
    ("size", "dtype"), [(100_277, "uint32"), (262_000, "int32"), (100_277, "int64"), (65, "uint8")]
)
def test_ids_of_another_width_need_their_dtype(tmp_path, size, dtype):
    ids = zipf(size, dtype, 20_002)
    with pytest.raises(SpecError, match=r"Set data\.dtype"):
        read(tmp_path / "t.bin", ids.tobytes())
    assert read(tmp_path / "t.bin", ids.tobytes(), dtype=dtype)[0] == ids[:-2].tolist()


@pytest.mark.parametrize(
    ("name", "size", "dtype", "write"),
    [
        *(("t.bin", size, "u2", np.ndarray.tobytes) for size in (2, 65, 300, 50_257, 65_536)),
        ("t.bin", 50_257, "u2", lambda ids: header(20240520, 1, len(ids)) + ids.tobytes()),
        ("t.bin", 128_256, "u4", lambda ids: header(20240801, 7, len(ids)) + ids.tobytes()),
        ("t.bin", 1000, "u2", saved),
        ("t.npy", 1000, "i8", lambda ids: saved(ids[None])),
        ("t.npy", 1000, "i8", lambda ids: saved(ids[:, None])),
    ],
)
def test_only_the_ids_are_read(tmp_path, name, size, dtype, write):
    ids = zipf(size, dtype)
    assert read(tmp_path / name, write(ids)) == (ids[:-1].tolist(), int(ids.max()) + 1)


@pytest.mark.parametrize(
    "start", [header(20240520, 1, 30_000), header(20_001, size=8), header(77, 1, 20_001), b"PK\x03\x04"]
)
def test_a_header_that_is_unknown_or_untrue_is_refused(tmp_path, start):
    with pytest.raises(SpecError, match="header of"):
        read(tmp_path / "t.bin", start + zipf(50_257, "u2").tobytes())


@pytest.mark.parametrize(
    ("start", "size"), [(b"TOKENS01", 5000), (b'{"version": 1}  ', 65), (header(7, 1), 50_257)]
)
def test_so_is_one_that_does_not_count_the_ids_but_not_a_mark_for_the_beginning(tmp_path, start, size):
    ids = zipf(size, "u2")
    with pytest.raises(SpecError, match="header of"):
        read(tmp_path / "t.bin", start + ids.tobytes())
    ids[0] = size + 3
    assert read(tmp_path / "t.bin", ids.tobytes()) == (ids[:-1].tolist(), size + 4)


def test_windows_of_padding_are_in_no_batch_and_no_test_set(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    records = np.full((40, 64), 50, "u2")
    records[:, 1:7] = np.random.default_rng(0).integers(50, size=(40, 6))
    (ids := np.append(records, records[0, 0])).tofile(tmp_path / "t.bin")
    labels = ids[1:].reshape(-1, 8).astype(int)
    expected = np.where(labels == 50, -100, labels)[(labels != 50).any(1)]
    keys = {"path": "t.bin", "context": 8, "ignore_label": 50}
    model = {"name": "transformer", "width": 8, "layers": 1, "heads": 1}
    task = make_task(tmp_path, model=model, data={"name": "tokens", "batch": 200, **keys})
    drawn = np.concatenate([task.batch(1, worker)[1] for worker in range(5)])
    assert np.array_equal(np.unique(drawn, axis=0), np.unique(expected[:36], axis=0))
    assert np.array_equal(np.load(tmp_path / "arrays/test_y.npy"), expected[36:])
    earlier = load_examples(DataSpec(name="tokens", settings=keys), tmp_path, tmp_path, ["raw_token_files"])
    assert np.array_equal(earlier.train_y, labels[:288])


@pytest.mark.xfail(strict=True, reason="the file is byte for byte one of ids")
def test_a_header_of_ordinary_ids_is_refused(tmp_path):
    with pytest.raises(SpecError, match="header of"):
        read(tmp_path / "t.bin", b"TOKENS01" + zipf(50_257, "u2").tobytes())


@pytest.mark.parametrize(("size", "mark", "dtype"), [(5000, 50_256, "uint16"), (100_256, 128_000, "uint32")])
def test_a_first_id_far_above_the_others_is_no_header(tmp_path, size, mark, dtype):
    ids = zipf(size, dtype)
    ids[0] = mark
    assert read(tmp_path / "t.bin", ids.tobytes(), dtype=dtype) == (ids[:-1].tolist(), mark + 1)
