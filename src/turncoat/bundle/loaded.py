"""Finds what one call of a data plug-in has written, so that the other plug-ins get that and no other's."""

import fcntl
import os
import shutil
import stat
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache
from itertools import filterfalse
from pathlib import Path

from turncoat.bundle.unfinished import note_of
from turncoat.spec.frozen.index import LOADER_FILE
from turncoat.system.files import make_folder
from turncoat.system.hangs import held_up
from turncoat.system.scratch import new_scratch, temporary_root, written_in

MAX_BYTES = 256 << 20  # the smallest files first, since each process of a check copies them


def stamps(places: Iterable[str]) -> dict[str, tuple[int, int, int]]:
    """Of the plain files among them. Each begins with the size."""
    found = {}
    for place in places:
        with suppress(OSError):
            if stat.S_ISREG((it := Path(place).stat()).st_mode):
                found[place] = it.st_size, it.st_ino, it.st_ctime_ns
    return found


@contextmanager
def turn_in(folder: str, is_alone: bool) -> Iterator[None]:
    """For a `load` in the researcher's own folder. Whoever has the turn is held to the hang limit.

    The folder's lock holds for all users. NFS can lock only a file, so there is one of this user's too.
    """
    own = note_of(folder).with_suffix(".turn")
    with suppress(OSError):
        make_folder(own.parent)
    with ExitStack() as stack:
        for path, flags in ((Path(folder), os.O_RDONLY), (own, os.O_RDWR | os.O_CREAT)):
            with suppress(OSError), held_up():
                stack.callback(os.close, held := os.open(path, flags, 0o600))
                fcntl.flock(held, fcntl.LOCK_EX if is_alone else fcntl.LOCK_SH)
                stack.callback(fcntl.flock, held, fcntl.LOCK_UN)  # also for any fork that still has it
        yield


@contextmanager
def with_outputs(places: Iterable[str], shadow: bool, project: str = "") -> Iterator[None]:
    """They exist for a data plug-in in the researcher's folder too. Those left empty there go again."""
    made = []
    for place in filterfalse(os.path.isdir, places):
        folder = Path(f"{shadow_of_checks() if shadow else ''}{place}")
        for each in filterfalse(Path.exists, reversed([folder, *folder.parents])):
            with suppress(OSError):
                each.mkdir()
                made += [each] if shadow or each.is_relative_to(project) else []
    try:
        yield
    finally:
        for each in reversed(made):
            with suppress(OSError):
                each.rmdir()


def set_aside(places: Iterable[str], watch: Path) -> dict[str, str]:
    """Copies of files in the researcher's folder, by their places."""
    folder, chosen = tempfile.mkdtemp(dir=watch), within_limit({each: each for each in places})
    return {place: shutil.copy2(place, f"{folder}/{number}") for number, place in enumerate(chosen)}


def written_in_copy(watch: Path) -> dict[str, str]:
    """By their places, the files that the latest data plug-in has written in its copy of the folder."""
    if not (watch / LOADER_FILE).exists():
        return {}
    return written_in(Path(os.fsdecode((watch / LOADER_FILE).read_bytes())))


@cache
def shadow_of_checks() -> Path:
    """Takes what data plug-ins write in this process's checks. One for all, so that their caches work."""
    return new_scratch(temporary_root())[0]


def is_shadow_used() -> bool:
    return any(shadow_of_checks().iterdir())


def written_in_shadow() -> dict[str, str]:
    files = stamps(map(str, shadow_of_checks().rglob("*")))
    return {file.removeprefix(str(shadow_of_checks())): file for file in files}


def as_loaded(place: str) -> str:
    """Where that file is as a `load` would now leave it."""
    is_kept = shadow_of_checks.cache_info().currsize and Path(f"{shadow_of_checks()}{place}").exists()
    return f"{shadow_of_checks()}{place}" if is_kept else place


def within_limit(files: dict[str, str]) -> dict[str, str]:
    sizes, chosen, room = stamps(files.values()), {}, MAX_BYTES
    for size, place in sorted((sizes[file][0], place) for place, file in files.items() if file in sizes):
        if (room := room - size) >= 0:
            chosen[place] = files[place]
    return chosen
