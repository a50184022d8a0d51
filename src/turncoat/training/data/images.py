"""The files in which MNIST, Fashion-MNIST, CIFAR-10 and CIFAR-100 are published."""

import gzip
import math
import pickletools
import re
import tarfile
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np

from turncoat.training.data.examples import Array

T = TypeVar("T", bound=tuple[Array, ...])

IDX_FILES = {
    "train_x": "train-images-idx3-ubyte",
    "train_y": "train-labels-idx1-ubyte",
    "test_x": "t10k-images-idx3-ubyte",
    "test_y": "t10k-labels-idx1-ubyte",
}
IDX_OF_BYTES = b"\0\0\x08"
CIFAR_SHAPE, CHANNELS_LAST = (3, 32, 32), (32, 32, 3)
CIFAR_LAYOUTS = ((math.prod(CIFAR_SHAPE),), CIFAR_SHAPE, CHANNELS_LAST)
ARCHIVE = re.compile(r"[^.].*\.(tgz|tar(\.(gz|bz2|xz))?)", re.IGNORECASE)
MAX_FOLDER_DEPTH = 3  # torchvision keeps MNIST in MNIST/raw


class Cifar(NamedTuple):
    title: str
    batches: tuple[str, ...]  # the last is for testing
    labels: tuple[bytes, ...]  # their keys in the Python version, in their order in a binary record


CIFAR_10 = Cifar("CIFAR-10", (*(f"data_batch_{at}" for at in range(1, 6)), "test_batch"), (b"labels",))
CIFAR_100 = Cifar("CIFAR-100", ("train", "test"), (b"coarse_labels", b"fine_labels"))


def read_idx_folder(folder: Path) -> dict[str, Array]:
    """The four IDX files in or below `folder`, compressed or not."""
    found: dict[str, list[Path]] = {file: [] for file in IDX_FILES.values()}
    for path in _files_below(folder):
        found.get(re.sub(r"[._]", "-", path.name.lower().removesuffix(".gz")), []).append(path)
    for file, paths in found.items():
        if not paths:
            raise ValueError(f"it holds no {file} or {file}.gz")
    found = _own_or_all(folder, found)
    return {
        name: _the_one([(path, (_read_idx(path),)) for path in found[file]])[0]
        for name, file in IDX_FILES.items()
    }


def _own_or_all(folder: Path, found: dict[str, list[Path]]) -> dict[str, list[Path]]:
    """A folder that has a whole data set of its own means that one."""
    own = {name: [path for path in paths if path.parent == folder] for name, paths in found.items()}
    return own if all(own.values()) else found


def _the_one(copies: list[tuple[Path, T]]) -> T:
    (path, arrays), *others = copies
    for other_path, other in others:
        if not all(map(np.array_equal, arrays, other)):
            raise ValueError(
                f"it holds several data sets: {path} and {other_path} differ. Name the folder of one, "
                "or move the other away"
            )
    return arrays


def _read_idx(path: Path) -> Array:
    data = path.read_bytes()
    data = gzip.decompress(data) if path.suffix.lower() == ".gz" else data
    if len(data) < 4 or not data.startswith(IDX_OF_BYTES):
        raise ValueError(f"{path.name} is not an IDX file of bytes")
    shape = np.frombuffer(data, ">u4", count=data[3], offset=4).tolist()
    values = np.frombuffer(data, np.uint8, offset=4 + 4 * len(shape))
    if len(values) != math.prod(shape):
        raise ValueError(
            f"{path.name} holds {len(values):,} values, and its header says {math.prod(shape):,}"
        )
    return values.reshape(shape)


def read_cifar(path: Path, kind: Cifar, label: int = 0) -> tuple[dict[str, Array], bool]:
    """The binary or the Python version, as its archive or unpacked, and whether 0.4.0 misread it."""
    copies: dict[str, list[tuple[Path, tuple[Array, Array]]]] = {name: [] for name in kind.batches}
    files, was_misread = _cifar_files(path, kind)
    for file, data in files:
        if file.suffix:
            batch = _binary_batch(file.name, data, kind, label)
        else:
            batch = _pickled_batch(file.name, data, kind, label)
            was_misread |= not batch[0].flags.c_contiguous
        copies[file.stem].append((file, batch))
    for name in kind.batches:
        if not copies[name]:
            raise ValueError(f"it holds no {name} or {name}.bin")
    *train, (test_x, test_y) = map(_the_one, copies.values())
    train_x, train_y = map(np.concatenate, zip(*train, strict=True))
    return {"train_x": train_x, "train_y": train_y, "test_x": test_x, "test_y": test_y}, was_misread


def _cifar_files(path: Path, kind: Cifar) -> tuple[list[tuple[Path, bytes]], bool]:
    """And whether others lie below them."""
    if not path.is_dir():
        return _archived(path, kind), False
    below = _files_below(path)
    found = {name: [file for file in below if _batch_of(file) == name] for name in kind.batches}
    meant = _own_or_all(path, found)
    files = [(file, file.read_bytes()) for files in meant.values() for file in files]
    if not all(found.values()):
        archives = [file for file in below if ARCHIVE.fullmatch(file.name)]
        named = [file for file in archives if "cifar" in file.name.lower()]
        files += [batch for archive in named or archives for batch in _archived(archive, kind)]
    return files, meant != found


def _archived(path: Path, kind: Cifar) -> list[tuple[Path, bytes]]:
    with tarfile.open(path) as archive:
        members = (each for each in archive if each.isfile() and _batch_of(Path(each.name)) in kind.batches)
        return [(path / each.name, file.read()) for each in members if (file := archive.extractfile(each))]


def _batch_of(file: Path) -> str:
    return file.name.removesuffix(".bin")


def _binary_batch(name: str, data: bytes, kind: Cifar, label: int) -> tuple[Array, Array]:
    record_bytes = len(kind.labels) + math.prod(CIFAR_SHAPE)
    if not data or len(data) % record_bytes:
        raise ValueError(f"{name} is not a whole number of {kind.title} records")
    records = np.frombuffer(data, np.uint8).reshape(-1, record_bytes)
    return records[:, len(kind.labels) :].reshape(-1, *CIFAR_SHAPE), records[:, label]


def _pickled_batch(name: str, data: bytes, kind: Cifar, label: int) -> tuple[Array, Array]:
    """Loading a pickle runs its code, so this only lists its constants.

    The pixels are the longest string, and the labels are the integers that follow their key. NumPy
    writes an array's order as the last flag before its values, or from protocol 5 on as a letter after them.
    """
    pixels, last_string, flag, labels = b"", b"", False, []
    order, strings, shapes = b"", set(), set()
    numbers: list[int | None] = []  # the last few constants, while they are integers
    for opcode, value, _ in pickletools.genops(data):
        if isinstance(value, str | bytes | bytearray):
            last_string = value.encode("latin-1", "replace") if isinstance(value, str) else bytes(value)
            strings.add(last_string)
            if len(last_string) > len(pixels):
                pixels, order = last_string, b"" if b"_frombuffer" in strings else b"F" if flag else b"C"
            elif not order and last_string in (b"C", b"F", b"K"):
                order = last_string
        elif opcode.name in ("NEWTRUE", "NEWFALSE") or isinstance(value, bool):
            flag = opcode.name == "NEWTRUE" or value is True
        elif opcode.name == "BININT1" and last_string == kind.labels[label]:
            labels.append(value)
        elif opcode.name.startswith("TUPLE"):
            shapes.add(tuple(numbers[-2:] if opcode.name == "TUPLE2" else numbers))
        if opcode.name != "FRAME":
            numbers = [*numbers[-3:], value] if opcode.name.startswith(("BININT", "LONG1")) else []
    count, size = len(labels), math.prod(CIFAR_SHAPE)
    shape = next((each for each in CIFAR_LAYOUTS if (count, *each) in shapes), None)
    if not (count and shape and len(pixels) == count * size and b"u1" in strings and order in (b"C", b"F")):
        raise ValueError(
            f"{name} is not a {kind.title} batch, which has a list of labels and a contiguous array of bytes "
            f"with {size:,} for each"
        )
    x = np.frombuffer(pixels, np.uint8).reshape((count, *shape), order="F" if order == b"F" else "C")
    x = x.transpose(0, 3, 1, 2) if shape == CHANNELS_LAST else x.reshape(count, *CIFAR_SHAPE)
    return x, np.array(labels, np.uint8)


def _files_below(folder: Path) -> list[Path]:
    """The nearest first."""
    patterns = ("/".join("*" * depth) for depth in range(1, MAX_FOLDER_DEPTH + 1))
    return [path for pattern in patterns for path in sorted(folder.glob(pattern)) if path.is_file()]
