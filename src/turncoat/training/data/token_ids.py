"""The ids in a token file. A raw file does not say how wide they are, so a likely misreading is refused."""

from pathlib import Path

import numpy as np

from turncoat.training.data.names import Array, blocks_of

USUAL_DTYPE = "uint16"
LLM_C_MARKS = (20240520, 20240801)  # the first of its header's int32. The third counts the ids
LLM_C_HEADER_BYTES = 1024
HEADER_SIZES = (4, 8, 12, 16, 20, 24, 32, 64, 128, 256, 512, 1024, 2048, 4096)
LEADING_BYTES = 32  # in which a header's count is looked for
OTHER_FORMATS = {b"PK\x03\x04": "a zip or torch.save", b"\x1f\x8b\x08": "gzip", b"LITPKDS": "LitGPT"}
PADDING = bytes(128)
FAR_HIGHER, SPECIAL_IDS = 1.1, 256  # special ids lie just above the others
JUDGED_IDS = 1 << 18
UPPER_HALVES = range(-1, 16)  # of 32-bit ids below a million, and of negative padding
ALIKE_SHARE = 0.05  # of two samples of bytes, that may differ in one distribution
LEAST_MEAN_COUNT = 8  # of a byte value, for a comparison of counts to mean anything


def map_ids(file: Path, dtype: str | None, context: int, is_raw: bool) -> Array:
    """With `is_raw`, all of a .bin file is taken for ids, as releases up to 0.6.0 did."""
    with file.open("rb") as opened:
        start = opened.read(LEADING_BYTES).ljust(LEADING_BYTES, b"\0")
    if file.suffix.lower() == ".npy" or (start.startswith(np.lib.format.MAGIC_PREFIX) and not is_raw):
        return np.lib.format.open_memmap(file, "r").squeeze()
    words = np.frombuffer(start, "<u4").tolist()
    if not is_raw:
        if words[0] in LLM_C_MARKS:
            return _after_header(file, words[2], dtype)
        for mark, name in OTHER_FORMATS.items():
            if start.startswith(mark):
                raise ValueError(f"{file.name} has the header of {name}. Save its ids as a .npy file")
    ids = np.memmap(file, dtype or USUAL_DTYPE, "r")
    if len(ids) <= context:
        return ids  # too few to judge, or to use
    first, is_assumed = ids[:JUDGED_IDS], dtype is None and not is_raw
    if not first[1::2].any() or (is_assumed and _are_halves(first)):
        raise ValueError(
            f"every second id in {file.name} is 0 or near it, so they are wider than {ids.dtype}. "
            "Set data.dtype"
        )
    if is_assumed and _are_pairs_of_bytes(first):
        raise ValueError(f'the ids in {file.name} may be single bytes. Set data.dtype to "uint8" or "uint16"')
    if not is_raw and (size := _counting_header(ids, first, words)):
        raise ValueError(
            f"{file.name} has a header of {size} bytes that counts its ids. Save the ids as a .npy file"
        )
    if not is_raw and _starts_unlike(ids):
        raise ValueError(
            f"{file.name} seems to have the header of an unknown format, as it starts unlike the rest. "
            "Save the ids as a .npy file"
        )
    return ids


def _after_header(file: Path, count: int, dtype: str | None) -> Array:
    size = file.stat().st_size - LLM_C_HEADER_BYTES
    if not count or size not in (2 * count, 4 * count):
        raise ValueError(f"the header of {file.name} counts {count:,} ids, and {size:,} bytes follow it")
    width = size // count
    if dtype and np.dtype(dtype).itemsize != width:
        raise ValueError(f"the header of {file.name} gives ids of {8 * width} bits. Leave out data.dtype")
    return np.memmap(file, f"<u{width}", "r", LLM_C_HEADER_BYTES)


def _counting_header(ids: Array, first: Array, words: list[int]) -> int:
    """Its size, or 0. A wide id may equal the count by chance, but is then hardly the largest."""
    for size in HEADER_SIZES:
        skipped = size // ids.itemsize
        count = len(ids) - skipped
        is_named = 0 < skipped < count and count in words[: size // 4]
        if is_named and (ids.itemsize < 4 or count > 2 * int(first[skipped:].max())):
            return size
    return 0


def _starts_unlike(ids: Array) -> bool:
    """Whether its start alone would set the vocabulary far higher, or is the only place padded with zeros."""
    start, rest = np.split(ids, [max(HEADER_SIZES) // ids.itemsize])
    if len(rest) < 4 * len(start):
        return False
    if PADDING in start.tobytes() and PADDING[::4] not in rest[:JUDGED_IDS].tobytes():
        return True
    if ids.itemsize > 2:  # a header's words then lie beyond any vocabulary
        return False
    leading = int(np.unique(start[: LEADING_BYTES * 8 // ids.itemsize])[-2:][0])  # the largest may be a mark
    return all(leading > FAR_HIGHER * int(block.max()) + SPECIAL_IDS for block in blocks_of(rest))


def _are_halves(ids: Array) -> bool:
    upper = ids[1::2].astype(np.int16)
    return int(upper.min()) in UPPER_HALVES and int(upper.max()) in UPPER_HALVES and ids[::2].max() > 255


def _are_pairs_of_bytes(ids: Array) -> bool:
    """Whether the two bytes of an id have one distribution, by their shares or by a chi-squared test."""
    low, high = (np.bincount(half, minlength=256) for half in (ids & 255, ids >> 8))
    apart, both = (low - high)[low + high > 0], (low + high)[low + high > 0]
    is_alike = np.abs(apart).sum() < ALIKE_SHARE * both.sum() or (apart**2 / both).mean() < 2
    return bool(is_alike) and len(ids) >= LEAST_MEAN_COUNT * len(both)
