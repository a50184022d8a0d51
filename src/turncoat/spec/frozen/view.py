"""One process's copy of a frozen folder, which it may write, and the reasons for the reads that fail.

The copy has each file at its place below a root. A file that is not held has a stand-in of as many zeros, so
it neither looks absent nor can appear later. A call that opens one fails, by whatever code and whatever it
catches. Landlock stops reads outside the copy, and Python's are seen beforehand, so that they fail alike.
"""

import errno
import os
import re
import shutil
import stat
import sys
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from turncoat.spec.frozen.index import ADVICE, HUBS, Frozen, digest_of, hub_caches, rotten
from turncoat.spec.frozen.redirection import UNSEEN, real_access, real_stat, source_name
from turncoat.system import sandbox
from turncoat.system.openings import Openings
from turncoat.system.scratch import UNTOUCHED

STAND_IN = stat.S_ISVTX  # in its mode, where it means nothing else
OPENING_S = 0.1  # in which another fork, which is opening a stand-in to write over it, has done so
OUR_FRAME = re.compile(rf'  File "{re.escape(str(Path(__file__).parents[2]))}/.*\n(    .*\n)*')
WRITTEN = "If the plug-in writes it, give it a relative path instead, or use `tempfile`."


class View:
    def __init__(self, frozen: Frozen, root: Path, store: Path | None, offered: Collection[str] = ()) -> None:
        """Without a `store`, the files are linked to where they are. Raises OSError if one has rotted."""
        self.frozen, self.root, self._store = frozen, str(root.resolve()), store
        self.readable: tuple[str, ...] = ("/",)  # outside it, each with a final slash
        self.notes: Path | None = None  # of what is read, in a check
        self.refusals: list[OSError] = []
        self.fixed: Collection[str] = ()  # what it may not change, since other plug-ins have their own copies
        self._opened: list[str] = []  # stand-ins. Each is noticed only once, so all later calls fail too
        self._links = set() if store else {*offered, *frozen.files}
        self._caches = tuple(f"{cache}/" for cache in hub_caches().values())
        self._written: set[str] = set()
        self._is_job = sandbox.MARK in os.environ
        folders = (folder for folder, kind in frozen.folders.items() if kind != "left out")
        for folder in {frozen.folder, *folders, *map(os.path.dirname, frozen.files)}:
            os.makedirs(self.root + folder, exist_ok=True)
        for place in frozen.others | frozen.files:
            self._put(place)
        self._openings = Openings([self.root + it for it in frozen.others if _is_stand_in(self.root + it)])

    def sources(self) -> list[str]:
        """What this process reads for it, and so does that of a plug-in which it starts."""
        return [os.path.dirname(self.root), *([str(self._store)] if self._store else self._links)]

    def _put(self, place: str) -> None:
        copy, mode = self.root + place, 0o700 if place in self.frozen.programs else 0o600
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
            os.ftruncate(file := os.open(copy, os.O_WRONLY | os.O_CREAT), self.frozen.others[place])
            os.close(file)
            mode = STAND_IN | (0o200 if place in self.frozen.secrets else mode)
        if not os.path.islink(copy):
            os.chmod(copy, mode)
        os.utime(copy, ns=UNTOUCHED, follow_symlinks=False)

    def redirect(self, name: str, is_opened: bool) -> str:
        """Where a read of that path is to go: what is held is also had under its absolute name."""
        path = os.path.abspath(name)
        self._note(path)
        if ".." in name:
            self._refuse_climbing(name)
        if path.startswith(f"{self.root}/"):
            if not _found(path):
                self._note(path.removeprefix(self.root), always=True)
                if not is_opened:
                    self._miss(path.removeprefix(self.root), name)
        elif path not in self._written and (path in self._links or not f"{path}/".startswith(self.readable)):
            is_known = not self.is_unknown(path)
            if path in self.frozen.files or (is_known and (_found(self.root + path) or not _is_folder(path))):
                return self.root + path
        return name

    def _refuse_climbing(self, name: str) -> None:
        """Out of a link, since the copy has another folder above it."""
        for climbing in (each for each in Path(name).parents if each.name == ".."):
            if (link := os.path.abspath(climbing.parent).removeprefix(self.root)) in self.frozen.links:
                words = f'{name} climbs out of the link {link}. Name the file without "..".'
                self.refusals.append(error := PermissionError(errno.EACCES, words))
                raise error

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
            if place != path and not is_import and self.is_unknown(place):
                self._miss(place, name)
        elif arguments[2] & (os.O_WRONLY | os.O_TRUNC | os.O_EXCL | os.O_APPEND * (place == path)):
            self._write(path, place)
        elif place != path:
            self._read(path, place, name)
        elif not any(f"{each(path)}/".startswith(self.readable) for each in (str, os.path.realpath)):
            is_optional = path.endswith(".pyc") or path.startswith(os.path.expanduser("~/."))
            if not (is_optional or _is_folder(path)) and (self._is_job or _found(path)):
                self.refuse(path)
        else:
            self._note(source_name(path))

    def _write(self, path: str, place: str) -> None:
        found = _found(path)
        if place == path:
            self._written.add(path)
        elif found and found.st_mtime_ns == UNTOUCHED[1] and place not in self.frozen.files:
            self._notice()
            os.unlink(path)
        elif found and place in self._links and stat.S_ISLNK(found.st_mode):
            os.unlink(path)
            shutil.copyfile(UNSEEN + place, path)
        elif self.is_unknown(place):
            Path(UNSEEN + path).parent.mkdir(parents=True, exist_ok=True)

    def _read(self, path: str, place: str, name: str) -> None:
        if not (found := _found(path)):
            self._miss(place, name)
        elif _is_stand_in(path):
            self.refuse(place)
        elif found.st_mtime_ns == UNTOUCHED[1]:
            self._check(place)
            self._note(place, always=True)

    def _check(self, place: str) -> None:
        if (digest := self.frozen.files.get(place)) and digest_of(UNSEEN + self.root + place) != digest:
            self.refusals.insert(0, error := rotten(self.root + place))
            raise error

    def _check_all(self) -> None:
        """Raises OSError if this machine's disk has spoilt a file."""
        for place in self.frozen.files:
            with suppress(FileNotFoundError):
                if real_stat(self.root + place).st_mtime_ns == UNTOUCHED[1]:
                    self._check(place)

    def is_unknown(self, place: str) -> bool:
        kinds = (self.frozen.folders.get(str(each)) for each in (place, *Path(place).parents))
        return next(filter(None, kinds), None) != "listed"

    def _miss(self, place: str, name: str) -> None:
        """Only what is absent for the researcher too may look so."""
        if place.endswith((".pyc", "/__pycache__")):
            return
        frozen = self.frozen
        if self.is_unknown(place) and not place.startswith(f"{HUBS}/"):
            is_probe = os.path.basename(place).startswith(".")  # libraries seek these in every folder above
            if _found(place) or (self._is_job and not is_probe):
                self.refuse(place)
        elif frozen.command_folder != frozen.folder and not os.path.isabs(name):
            found = _found(there := os.path.normpath(os.path.join(frozen.command_folder, name)))
            if found and not stat.S_ISDIR(found.st_mode):
                self.refuse(there, "A relative path starts at the spec's folder.")

    def refuse(self, place: str, more: str = "") -> None:
        self.refusals.append(error := PermissionError(errno.EACCES, self._advice(place, more)))
        raise error

    def _advice(self, place: str, more: str = "") -> str:
        if place in self.frozen.secrets:
            return f"No plug-in may read {place}, which is or may hold a spec or key. Pass it settings."
        again = ", and run it into a new folder" if self.notes is None and not self._is_job else ""
        advice = (
            f'Add "{self.frozen.shown(place)}" {ADVICE}{again}. {more or WRITTEN * (place in self._written)}'
        )
        return f"The run does not hold {place} for its plug-ins. {advice}".rstrip()

    def _note(self, path: str, always: bool = False) -> None:
        if self.notes is not None and (always or path.startswith(self._caches)):
            with self.notes.open("ab") as file:
                file.write(msgspec.json.encode(path) + b"\n")

    def _notice(self) -> None:
        if any(map(_is_stand_in, opened := self._openings.lately())):
            time.sleep(OPENING_S)
            self._opened += [path.removeprefix(self.root) for path in filter(_is_stand_in, opened)]

    def verdict(self, told: str) -> str:
        """The error of a call that has ended, if any. `told` is its traceback, if it raised."""
        self._notice()
        for place in self.fixed:
            if digest_of(UNSEEN + self.root + place) != self.frozen.files[place]:
                return f"The data plug-in changes {place}, which a job's other plug-ins get as submitted.\n"
        if not (told or self.refusals or self._opened):
            return ""
        self._check_all()
        reasons = [*(each.strerror for each in self.refusals), *map(self._advice, self._opened)]
        self.refusals = []
        if advice := reasons[0] if reasons else self._explain(told):
            told = f"{advice}\n{OUR_FRAME.sub('', told)}"
        return told.replace(self.root, "")

    def _explain(self, told: str) -> str:
        """For an error that may come from a read which nothing here has seen."""
        lost = re.search(rf"No such file or directory: '{re.escape(self.root)}(.*)'", told)
        if lost and _found(lost[1]):
            return self._advice(lost[1], WRITTEN)
        signs = "Permission", "No such file", "errno 13", "CalledProcessError"
        if not any(each in told for each in signs):
            return ""
        where = "A plug-in runs in a frozen copy of its folder, where native code needs relative paths."
        return f"{where} If it lacks a file of yours, add that {ADVICE}."


def _is_stand_in(path: str) -> bool:
    """Not once native code has written over it."""
    return bool((found := _found(path)) and found.st_mode & STAND_IN and found.st_mtime_ns == UNTOUCHED[1])


def _found(path: str) -> os.stat_result | None:
    with suppress(OSError, ValueError):
        return real_stat(path, follow_symlinks=False)
    return None


def _is_folder(path: str) -> bool:
    return real_access(f"{path}/", os.F_OK)
