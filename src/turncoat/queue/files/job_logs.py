"""A live job's logs as files, and as the segments in which they are saved.

A segment is a blob with the next lines of each log, one log after the other. The job's record lists its
segments, so those say what the logs are, whichever copy is longer. What a folder holds after them is its
*tail*, which a fault may lose. A new segment takes in those before it that are not much larger, so the
list stays short.
"""

from collections.abc import Callable, Sequence
from itertools import pairwise
from pathlib import Path

import msgspec
from blake3 import blake3

from turncoat.queue.files.blobs import unless_damaged
from turncoat.queue.job import OUTCOMES, Segment
from turncoat.results import events
from turncoat.results.files import METRICS_FILE, STEPS_FILE, Metrics, StepLine
from turncoat.system.files import write_atomically

LOGS = (STEPS_FILE, METRICS_FILE, events.FILE_NAME)
NOTHING = Segment("", (0, 0, 0), 0, 0)
SEAM_BYTES = 512  # before a tail, by which two copies are taken to agree so far
GROWTH = 2  # from each segment to the one before it, at least
BLOCK_BYTES = 1 << 20


def last_of(saved: Sequence[Segment]) -> Segment:
    return saved[-1] if saved else NOTHING


def count_held(folder: Path, saved: Sequence[Segment]) -> int:
    """With how many of the segments the folder's logs begin."""
    for count, (before, segment) in enumerate(pairwise([NOTHING, *saved])):
        digest = blake3()
        for name, start, end in zip(LOGS, before.ends, segment.ends, strict=True):
            for at in range(start, end, BLOCK_BYTES):
                digest.update(_read(folder / name, at, min(BLOCK_BYTES, end - at)))
        if digest.hexdigest() != segment.name:
            return count
    return len(saved)


def restore(folder: Path, saved: Sequence[Segment], need: Callable[[str], Path]) -> None:
    """Make the logs begin with the segments. Tails stay only if all three logs did so already."""
    held = count_held(folder, saved)
    if held == len(saved):
        return
    base, rests = last_of(saved[:held]), [bytearray() for _ in LOGS]
    for before, segment in pairwise([base, *saved[held:]]):
        with need(segment.name).open("rb") as file:
            for rest, start, end in zip(rests, before.ends, segment.ends, strict=True):
                rest += file.read(end - start)
    write_tails(folder, base, [bytes(rest) for rest in rests])


def read_tails(folder: Path, ends: Sequence[int]) -> list[bytes]:
    """Whole lines. The steps are read last, so that a running scorer's metrics are not ahead of them."""
    tails = [_read(folder / name, end) for name, end in reversed(list(zip(LOGS, ends, strict=True)))]
    return [tail[: tail.rfind(b"\n") + 1] for tail in reversed(tails)]


def write_tails(folder: Path, last: Segment, tails: Sequence[bytes]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for name, end, tail in zip(LOGS, last.ends, tails, strict=True):
        path = folder / name
        old = _read(path, end)
        if path.exists() and path.stat().st_size == end + len(old) and tail.startswith(old):
            with path.open("ab") as file:
                file.write(tail[len(old) :])
        else:
            write_atomically(path, _read(path, 0, end) + tail, durable=False)


def seam_of(folder: Path, ends: Sequence[int]) -> str:
    digest = blake3()
    for name, end in zip(LOGS, ends, strict=True):
        digest.update(_read(folder / name, max(0, end - SEAM_BYTES), min(end, SEAM_BYTES)))
    return digest.hexdigest()


def cut(folder: Path, saved: Sequence[Segment]) -> tuple[tuple[Segment, ...], bytes] | None:
    """The segments with the tails in them, and the bytes of the last. None if there is nothing to save.

    The folder must hold `saved`. Only lines that a new scorer would keep are taken.
    """
    last = last_of(saved)
    steps_tail, metrics_tail, events_tail = read_tails(folder, last.ends)
    steps = _numbered(steps_tail, StepLine, last.steps)
    metrics = _numbered(metrics_tail, Metrics, last.measured)[: last.steps + len(steps) - last.measured]
    tails = [b"".join(steps), b"".join(metrics), events_tail]
    if not any(tails):
        return None
    ends, kept = tuple(end + len(tail) for end, tail in zip(last.ends, tails, strict=True)), list(saved)
    while kept and _size(last_of(kept[:-1]), kept[-1].ends) < GROWTH * _size(kept[-1], ends):
        kept.pop()
    parts = zip(LOGS, last_of(kept).ends, last.ends, tails, strict=True)
    data = b"".join(_read(folder / name, start, end - start) + tail for name, start, end, tail in parts)
    if len(data) != _size(last_of(kept), ends):
        raise OSError(f"the logs in {folder} were lost while they were read")
    segment = Segment(blake3(data).hexdigest(), ends, last.steps + len(steps), last.measured + len(metrics))
    return (*kept, segment), data


def end_events(folder: Path, ending: events.Event) -> None:
    """Give a copy of the logs the job's one ending. Up to 0.6.0 each of its scorers logged one."""
    kept = [event for event in events.read_events(folder) if event.state not in ("stopped", *OUTCOMES)]
    (folder / events.FILE_NAME).write_bytes(msgspec.json.Encoder().encode_lines([*kept, ending]))


def cut_zeros(path: Path) -> None:
    """A power loss can leave zeros for what was not synced."""
    with path.open("r+b") as file:
        file.truncate(file.read().partition(b"\0")[0].rfind(b"\n") + 1)


def _size(before: Segment, ends: Sequence[int]) -> int:
    return sum(ends) - sum(before.ends)


def _numbered(tail: bytes, kind: type[StepLine] | type[Metrics], after: int) -> list[bytes]:
    lines, decoder = tail.splitlines(keepends=True), msgspec.json.Decoder(kind)
    for count, line in enumerate(lines):
        try:
            if decoder.decode(line).step != after + count + 1:
                return lines[:count]
        except (msgspec.DecodeError, UnicodeDecodeError):
            return lines[:count]
    return lines


def _read(path: Path, start: int, size: int = -1) -> bytes:
    """Nothing, if it cannot be read."""
    with unless_damaged(), path.open("rb") as file:
        file.seek(start)
        return file.read(size)
    return b""
