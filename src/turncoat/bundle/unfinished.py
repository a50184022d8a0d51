"""Keeps a `load` from reading what an earlier one, which did not return, left half written.

The trial in the shadow shows what the true call will write. A note of that stays among the user's own files
until the call has returned, and is locked meanwhile. Nothing of the researcher's is ever deleted.
"""

import fcntl
import os
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec
from blake3 import blake3
from platformdirs import user_state_path

from turncoat.spec import SpecError
from turncoat.system.files import make_folder

SHOWN = 5
Stamp = tuple[int, int] | None


@contextmanager
def noting_writes(project: str, places: Iterable[str]) -> Iterator[None]:
    """For the call that writes those files. A new folder counts whole, since it may pass for a cache."""
    before = {os.fsencode(top): _stamp(top) for top in {*map(_first_new, places)}}
    with ExitStack() as held:
        with suppress(OSError):  # a user may have no home
            make_folder(note_of(project).parent)
            note = held.enter_context(note_of(project).open("wb"))
            fcntl.flock(note, fcntl.LOCK_EX)
            note.write(msgspec.msgpack.encode(before))
            note.flush()
            os.fsync(note.fileno())
        yield
        with suppress(OSError):
            note_of(project).unlink()


def refuse_unfinished(project: str) -> None:
    before: dict[bytes, Stamp] = {}
    with suppress(OSError, msgspec.DecodeError), note_of(project).open("rb") as note:
        fcntl.flock(note, fcntl.LOCK_SH | fcntl.LOCK_NB)
        before = msgspec.msgpack.decode(note.read(), type=dict[bytes, Stamp])
    if left := sorted(os.fsdecode(it) for it, then in before.items() if _stamp(it) not in (then, None)):
        named = ", ".join(left[:SHOWN]) + f" and {len(left) - SHOWN} more" * (len(left) > SHOWN)
        raise SpecError(
            "data.file",
            f"an earlier load() did not return, and may have left {named} half written. "
            f"Delete that. If you know it to be whole, delete {note_of(project)} instead.",
        )


def note_of(project: str) -> Path:
    return user_state_path("turncoat") / "loading" / blake3(os.fsencode(project)).hexdigest()[:32]


def _first_new(place: str) -> str:
    return next((str(it) for it in reversed(Path(place).parents) if not it.exists()), place)


def _stamp(place: str | bytes) -> Stamp:
    with suppress(OSError):
        found = os.stat(place)  # noqa: PTH116
        return found.st_size, found.st_ctime_ns
    return None
