"""Files of token ids, cut into windows. They are mapped, and only the test set is ever held in memory."""

import math
import tempfile
from collections.abc import Collection
from pathlib import Path
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta
from numpy.lib.stride_tricks import sliding_window_view

from turncoat.spec.errors import SpecError
from turncoat.spec.schema import Table
from turncoat.system.watchdog import note_progress
from turncoat.training.data.examples import HELD_OUT_SHARE, Classes, Examples, Scaling, seen_labels
from turncoat.training.data.labels import MAX_CLASSES, given_classes, ignored_class
from turncoat.training.data.names import TEST_PARTS, Array, blocks_of
from turncoat.training.data.token_ids import map_ids
from turncoat.training.stored import IGNORED, Form, Handling

SUFFIXES = (".bin", ".npy")
MAX_WINDOWS = 1 << 26  # a run lists them, at 8 bytes each

Context = Annotated[int, Meta(ge=2, le=8192)]


class TokenFormat(Table, frozen=True, kw_only=True):
    context: Context = 128
    dtype: Literal["uint8", "uint16", "uint32", "int32", "int64"] | None = None  # of a .bin file
    classes: Classes | None = None
    ignore_label: int = IGNORED
    test_tokens: Annotated[int, Meta(ge=1, le=1 << 24)] = 1 << 15


def read_tokens(path: Path, keys: TokenFormat, flaws: Collection[str] = ()) -> Examples:
    train_file, test_file, unused = _files(path)
    is_raw = "raw_token_files" in flaws
    parts = [_windows(file, keys, is_raw) for file in (train_file, test_file) if file]
    if len(parts[0]) > MAX_WINDOWS:
        raise SpecError("data.context", f"gives {len(parts[0]):,} windows, and the limit is {MAX_WINDOWS:,}.")
    wanted = math.ceil(keys.test_tokens / keys.context)
    remarks = {"data.unused": f"the files {', '.join(unused)} are not used"} if unused else {}
    classes = given_classes(keys.classes, _vocabulary(parts, keys.ignore_label))
    if keys.ignore_label != IGNORED and not is_raw:
        total, parts = sum(map(len, parts)), [_labelled(part, keys.ignore_label) for part in parts]
        if left_out := total - sum(map(len, parts)):
            remarks["data.unlabelled"] = f"{left_out:,} windows have no label that counts, and are left out"
    windows = parts[0]
    if test_file:
        tests = parts[1]
    elif len(windows) < 2:
        raise ValueError(f"it has too few tokens to hold any out for testing, at a context of {keys.context}")
    else:
        windows, tests = np.split(windows, [-min(wanted, math.ceil(len(windows) * HELD_OUT_SHARE))])
    if len(tests) > wanted:
        remarks["data.test_tokens"] = (
            f"{wanted:,} of the {len(tests):,} test windows are scored, evenly spaced"
        )
        tests = tests[np.arange(wanted) * len(tests) // wanted]
    test_x, test_y = np.array(tests[:, :-1]), seen_labels(tests[:, 1:], keys.ignore_label)
    if (test_y == IGNORED).all():
        raise ValueError(f"it has no label but {keys.ignore_label} in its test set")
    form = Form((keys.context,), classes, tokens=True)
    ignored = ignored_class(keys.ignore_label, classes, flaws)
    handling = Handling(windows=True, ignored_token=keys.ignore_label, ignored_class=ignored)
    sets = windows[:, :-1], windows[:, 1:], test_x, test_y
    return Examples(*sets, form, Scaling(), remarks, handling=handling, windows=windows)


def _files(path: Path) -> tuple[Path, Path | None, list[str]]:
    """Those for training and for testing, and the names of any others."""
    if not path.is_dir():
        return path, None, []
    files = [file for file in sorted(path.glob("[!.]*")) if file.suffix.lower() in SUFFIXES]
    named = {file.stem.lower(): file for file in files}
    if "train" not in named or len(named) < len(files):
        raise ValueError(
            "it must hold either train.bin or train.npy, and may hold one such file named val or test"
        )
    train, test = named["train"], next((named[part] for part in TEST_PARTS if part in named), None)
    return train, test, [file.name for file in files if file not in (train, test)]


def _windows(file: Path, keys: TokenFormat, is_raw: bool) -> Array:
    """Each ends with the first token of the next, which is its last label."""
    if file.suffix.lower() not in SUFFIXES:
        raise ValueError('it is not a .bin or .npy file, or a folder of them. A text is data.name = "text"')
    tokens = map_ids(file, keys.dtype, keys.context, is_raw)
    if tokens.ndim != 1 or tokens.dtype.kind not in "iu" or len(tokens) <= keys.context:
        found = f"{tokens.dtype} of shape {tokens.shape}"
        raise ValueError(f"{file.name} must be one row of over {keys.context} whole numbers, and has {found}")
    return sliding_window_view(tokens, keys.context + 1)[:: keys.context]


def _labelled(windows: Array, ignored: int) -> Array:
    """Those with a label that counts. Unless that is all of them, they are mapped from a nameless file."""
    masks = []
    for block in blocks_of(windows):
        note_progress()
        masks.append((block[:, 1:] != ignored).any(1))
    count = sum(int(mask.sum()) for mask in masks)
    if not count:
        raise ValueError(f"it has a set with no label but {ignored}")
    if count == len(windows):
        return windows
    with tempfile.TemporaryFile() as file:
        for block, mask in zip(blocks_of(windows), masks, strict=True):
            note_progress()
            file.write(block[mask].tobytes())
        file.flush()
        return np.asarray(np.memmap(file, windows.dtype, "r", shape=(count, windows.shape[1])))


def _vocabulary(sets: list[Array], ignored: int) -> int:
    most, has_ignored = 1, ignored == IGNORED
    for block in (block for windows in sets for block in blocks_of(windows)):
        note_progress()
        most, has_ignored = max(most, int(block.max())), has_ignored or ignored in block
        if block.min() < 0 or most >= MAX_CLASSES:
            raise ValueError(f"as {block.dtype} (data.dtype) it has ids outside 0 to {MAX_CLASSES - 1:,}")
    if not has_ignored:
        raise SpecError("data.ignore_label", f"is {ignored}, and the data has no such label.")
    return most + 1
