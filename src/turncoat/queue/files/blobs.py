"""One node's immutable files, named by their BLAKE3 hash: submissions, bundles, logs and results.

A job's folder holds links to its blobs, so a data set is on the disk once however many jobs use it. A
blob is checked and synced before it gets its name. A damaged one stays until a sound copy replaces it.
"""

import errno
import hashlib
import logging
import os
import re
import threading
import time
import uuid
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from blake3 import blake3

from turncoat.system.disk import UNREADABLE
from turncoat.system.files import make_folder, names_in, sync
from turncoat.system.scratch import remove_tree

NAME_PATTERN = "[0-9a-f]{64}"

log = logging.getLogger(__name__)


class WrongBlob(Exception):
    """Bytes do not have the hash that they were sent under."""


def name_of(path: Path) -> str:
    """Never by mmap, under which a bad sector is a signal."""
    with path.open("rb") as file:
        return hashlib.file_digest(file, blake3).hexdigest()  # type: ignore[type-var]


@contextmanager
def unless_damaged() -> Iterator[None]:
    """Leaves the block if a file is missing or cannot be read from its disk."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOENT, *UNREADABLE):
            raise


def has_name(path: Path, name: str) -> bool:
    with unless_damaged():
        return name_of(path) == name
    return False


def _link_hard(link: Path, original: Path) -> bool:
    try:
        link.hardlink_to(original)
    except OSError as error:
        if error.errno != errno.EMLINK:  # ext4 allows 65,000
            raise
        return False
    return True


class Blobs:
    def __init__(self, folder: Path) -> None:
        self._folder = folder / "blobs"
        self._scratch = folder / "scratch"
        self._damaged: set[str] = set()
        self._lock = threading.Lock()  # between keeping a blob and removing it
        self._idle_since: dict[str, float] = {}  # of blobs that no job names, on time.monotonic()
        self._hashed_at: dict[str, float] = {}  # when each was last found sound
        remove_tree(self._scratch)

    def path(self, name: str) -> Path:
        if not re.fullmatch(NAME_PATTERN, name):
            raise WrongBlob(f"{name!r} is not a hash")
        return self._folder / name

    def names(self) -> set[str]:
        """Of those that are here, and are not known to be damaged."""
        return set(names_in(self._folder)) - self._damaged

    def has(self, name: str) -> bool:
        return name not in self._damaged and self.path(name).exists()

    def has_sound(self, name: str) -> bool:
        """Hashes it, each time."""
        if has_name(path := self.path(name), name):
            self._note_sound(name)
            return True
        if self.has(name):
            log.warning("%s is damaged, and is fetched again", path)
            self._damaged.add(name)
        return False

    def hashed(self, since: float) -> set[str]:
        """Of those that are here, and were found sound since that time."""
        return self.names().intersection(name for name, at in self._hashed_at.copy().items() if at >= since)

    def keep(self, name: str) -> bool:
        """`has_sound`, and no collection that has begun will take it."""
        with self._lock:
            self._idle_since.pop(name, None)
        return self.has_sound(name)

    @contextmanager
    def scratch(self) -> Iterator[Path]:
        """An empty folder on the same disk, for as long as the block runs."""
        folder = self._scratch / uuid.uuid4().hex
        folder.mkdir(parents=True)
        try:
            yield folder
        finally:
            remove_tree(folder)

    def adopt(self, file: Path, expected: str | None = None) -> str:
        """Make a blob of a file that nobody will write again, and keep it."""
        name = name_of(file)
        if expected not in (None, name):
            raise WrongBlob(f"the bytes sent as {expected} have another hash")
        make_folder(self._folder)
        if not self.keep(name):
            sync(file)
            with self.scratch() as scratch:
                (scratch / name).hardlink_to(file)
                (scratch / name).replace(self.path(name))
            self._note_sound(name)
        sync(self._folder)
        return name

    def is_linked(self, name: str, target: Path, soft: bool = False) -> bool:
        with unless_damaged():
            is_same = name not in self._damaged and target.samefile(self.path(name))
            return is_same and (not soft or target.is_symlink())
        return False

    def link(self, name: str, target: Path, soft: bool = False) -> None:
        """Make `target` a link to a blob, replacing what is there. Only a `soft` one is surely symbolic."""
        if self.is_linked(name, target, soft):
            return
        target.parent.mkdir(parents=True, exist_ok=True)
        with self.scratch() as scratch:
            if soft or not _link_hard(scratch / name, self.path(name)):
                (scratch / name).symlink_to(os.path.relpath(self.path(name), target.parent))
            (scratch / name).replace(target)

    def idle(self, named: Collection[str], for_s: float) -> dict[str, float]:
        """Those that no call has `named`, and nobody has kept, for so long. Each with since when."""
        here = [name for name in names_in(self._folder) if re.fullmatch(NAME_PATTERN, name)]
        with self._lock:
            now = time.monotonic()
            self._idle_since = {name: self._idle_since.get(name, now) for name in here if name not in named}
            return {name: since for name, since in self._idle_since.items() if now - since >= for_s}

    def remove(self, idle: Mapping[str, float]) -> None:
        """What `idle` gave, unless it has been kept since."""
        for name, since in idle.items():
            with self._lock, suppress(FileNotFoundError):
                if self._idle_since.get(name) == since:
                    self.path(name).unlink()
                    self._damaged.discard(name)
                    self._hashed_at.pop(name, None)

    def _note_sound(self, name: str) -> None:
        self._damaged.discard(name)
        self._hashed_at[name] = time.monotonic()
