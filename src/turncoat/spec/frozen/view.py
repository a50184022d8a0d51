"""One process's copy of a frozen folder, which it may write, and the reasons for the reads that fail.

The copy has each file at its place below a root. A file that is not held has a stand-in of its size that
cannot be read, so it neither looks absent nor can appear later. Landlock and the stand-ins' modes stop any
code. Python's calls are also seen beforehand, so that the error can name the file and outlast an `except`.
"""

import errno
import os
import shutil
import stat
import sys
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from turncoat.spec.frozen.index import ADVICE, HUBS, Frozen, digest_of, hub_caches, rotten
from turncoat.spec.frozen.redirection import UNSEEN, real_stat, source_name
from turncoat.system import sandbox
from turncoat.system.scratch import UNTOUCHED

STAND_IN = stat.S_IFREG | 0o200


class View:
    def __init__(self, frozen: Frozen, root: Path, store: Path | None, offered: Collection[str] = ()) -> None:
        """Without a `store`, the files are linked to where they are. Raises OSError if one has rotted."""
        self.frozen, self.root, self._store = frozen, str(root.resolve()), store
        self.readable: tuple[str, ...] = ("/",)  # outside it, each with a final slash
        self.notes: Path | None = None  # of what is read, in a check
        self.refusals: list[OSError] = []
        self._links = set() if store else {*offered, *frozen.files}
        self._caches = tuple(f"{cache}/" for cache in hub_caches().values())
        self._written: set[str] = set()
        self._is_job = sandbox.MARK in os.environ
        folders = (folder for folder, kind in frozen.folders.items() if kind != "left out")
        for folder in {frozen.folder, *folders, *map(os.path.dirname, frozen.files)}:
            os.makedirs(self.root + folder, exist_ok=True)
        for place in frozen.others | frozen.files:
            self._put(place)

    def sources(self) -> list[str]:
        """What this process reads for it, and so does that of a plug-in which it starts."""
        return [os.path.dirname(self.root), *([str(self._store)] if self._store else self._links)]

    def _put(self, place: str) -> None:
        copy = self.root + place
        if self._store and (digest := self.frozen.files.get(place)):
            try:
                shutil.copyfile(self._store / digest, copy)
            except FileNotFoundError:
                raise rotten(self._store / digest) from None
            if digest_of(copy) != digest:
                raise rotten(self._store / digest)
        elif place in self.frozen.files and (place.endswith(".py") or self._is_job):
            shutil.copyfile(place, copy)
        elif place in self._links:
            os.symlink(place, copy)
        else:
            os.ftruncate(file := os.open(copy, os.O_WRONLY | os.O_CREAT, 0o200), self.frozen.others[place])
            os.close(file)
        os.utime(copy, ns=UNTOUCHED, follow_symlinks=False)

    def redirect(self, name: str, is_opened: bool) -> str:
        """Where a read of that path is to go: what is held is also had under its absolute name."""
        path = os.path.abspath(name)
        self._note(path)
        if path.startswith(f"{self.root}/"):
            if not is_opened and not _found(path):
                self._miss(path.removeprefix(self.root), name)
        elif path not in self._written and (path in self._links or not f"{path}/".startswith(self.readable)):
            is_known = not self._is_unknown(path)
            if path in self.frozen.files or (is_known and (_found(self.root + path) or not _is_folder(path))):
                return self.root + path
        return name

    def audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in ("open", "os.listdir", "os.scandir") or isinstance(arguments[0], int):
            return
        name = os.fsdecode(arguments[0] or ".")
        if event == "open" and arguments[1] is None and not os.path.isabs(name):
            return  # `os.open` in the folder of a descriptor
        path = os.path.abspath(name)
        place = path.removeprefix(self.root)
        if event != "open":
            is_import = sys._getframe(1).f_code.co_filename.startswith("<frozen importlib")
            if place != path and not is_import and self._is_unknown(place):
                self._miss(place, name)
        elif arguments[2] & (os.O_WRONLY | os.O_TRUNC | os.O_EXCL):
            self._write(path, place)
        elif place != path:
            self._read(path, place, name)
        elif not any(f"{each(path)}/".startswith(self.readable) for each in (str, os.path.realpath)):
            is_optional = path.endswith(".pyc") or path.startswith(os.path.expanduser("~/."))
            if not (is_optional or _is_folder(path)) and (self._is_job or _found(path)):
                self._refuse(path)
        else:
            self._note(source_name(path))

    def _write(self, path: str, place: str) -> None:
        found = _found(path)
        if place == path:
            self._written.add(path)
        elif found and found.st_mtime_ns == UNTOUCHED[1] and place not in self.frozen.files:
            os.unlink(path)
        elif found and place in self._links and stat.S_ISLNK(found.st_mode):
            os.unlink(path)
            shutil.copyfile(UNSEEN + place, path)
        elif self._is_unknown(place):
            Path(UNSEEN + path).parent.mkdir(parents=True, exist_ok=True)

    def _read(self, path: str, place: str, name: str) -> None:
        if not (found := _found(path)):
            self._miss(place, name)
        elif found.st_mtime_ns != UNTOUCHED[1]:
            if found.st_mode == STAND_IN:  # native code has written over it
                os.chmod(path, 0o600)
        elif found.st_mode == STAND_IN:
            self._refuse(place)
        else:
            self._check(place)
            self._note(place, always=True)

    def _check(self, place: str) -> None:
        if (digest := self.frozen.files.get(place)) and digest_of(UNSEEN + self.root + place) != digest:
            self.refusals.insert(0, error := rotten(self.root + place))
            raise error

    def check_all(self) -> None:
        """Raises OSError if this machine's disk has spoilt a file."""
        for place in self.frozen.files:
            with suppress(FileNotFoundError):
                if real_stat(self.root + place).st_mtime_ns == UNTOUCHED[1]:
                    self._check(place)

    def _is_unknown(self, place: str) -> bool:
        kinds = (self.frozen.folders.get(str(each)) for each in (place, *Path(place).parents))
        return next(filter(None, kinds), None) != "listed"

    def _miss(self, place: str, name: str) -> None:
        """Only what is absent for the researcher too may look so."""
        if place.endswith((".pyc", "/__pycache__")) or os.path.basename(place).startswith("."):
            return
        frozen = self.frozen
        if self._is_unknown(place) and not place.startswith(f"{HUBS}/"):
            if self._is_job or _found(place):
                self._refuse(place)
        elif frozen.command_folder != frozen.folder and not os.path.isabs(name):
            found = _found(there := os.path.normpath(os.path.join(frozen.command_folder, name)))
            if found and not stat.S_ISDIR(found.st_mode):
                self._refuse(there, " A relative path starts at the spec's folder.")

    def _refuse(self, place: str, more: str = "") -> None:
        if place in self._written:
            more = " To read back what it writes, give it a relative path, or use `tempfile`."
        advice = f'Add "{self.frozen.shown(place)}" {ADVICE}.{more}'
        error = PermissionError(errno.EACCES, f"The run does not hold {place} for its plug-ins. {advice}")
        self.refusals.append(error)
        raise error

    def _note(self, path: str, always: bool = False) -> None:
        if self.notes is not None and (always or path.startswith(self._caches)):
            with self.notes.open("ab") as file:
                file.write(msgspec.json.encode(path) + b"\n")

    def explain(self, told: str) -> str:
        """What to add to the words of an error, which may be of native code that could not read a file."""
        if not any(each in told for each in ("Permission", "No such file", "errno 13", "No module named")):
            return ""
        unheld = (place for place in self.frozen.others if place not in self.frozen.files)
        names = [f'"{self.frozen.shown(each)}"' for each in unheld if os.path.basename(each) in told]
        which = " or ".join(names[:3]) or "that"
        return f"If it lacks a file of yours, add {which} {ADVICE}. Native code needs a relative path.\n"


def _found(path: str) -> os.stat_result | None:
    with suppress(OSError, ValueError):
        return real_stat(path, follow_symlinks=False)
    return None


def _is_folder(path: str) -> bool:
    return os.access(f"{path}/", os.F_OK)
