"""One process's copy of a frozen folder, which it may write, and the reasons for the reads that fail.

The copy has each file at its place below a root. A file that is not held has a stand-in that cannot be read,
so it neither looks absent nor can appear later. A call fails if it opens one, or finds a file that the copy
lacks, by whatever code and whatever it catches. Python's reads are seen beforehand, and fail at once.

So no call that was used has found a file outside the copy, and a replay is rightly told that there is none.
"""

import errno
import json
import mmap
import os
import re
import shutil
import stat
import sys
import time
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from traceback import walk_stack
from typing import Any
from urllib.parse import unquote, urlsplit

import msgspec

from turncoat.spec.frozen.environment import NATIVE_EVENTS, PACKAGE, Withheld, caller
from turncoat.spec.frozen.index import ADVICE, HUBS, Frozen, digest_of, hub_caches, hugging_face_home, rotten
from turncoat.spec.frozen.redirection import UNSEEN, amended, real_path, real_stat, source_name
from turncoat.spec.frozen.walks import Walks, is_walking
from turncoat.system import sandbox
from turncoat.system.file_calls import (
    AMEND,
    FOUND_FOLDER,
    LIST,
    LOOK,
    READ,
    READ_LINKED,
    WRITE,
    FileCall,
    FileCalls,
    Shadow,
    mark_link,
)
from turncoat.system.installation import SYSTEM
from turncoat.system.scratch import UNREAD, recording

STAND_IN = stat.S_ISVTX  # in its mode, where it means nothing else
SOUGHT, CARRIED = "?+"  # in a check's notes, before a place that was asked for, or travels as a job's data
MADE = "*"  # likewise, before a folder outside the copy that was made
EMPTIED = "0"  # likewise, before a folder that a walk found empty since the copy lacks its entries
UNWATCHED = f"{SYSTEM} /dev /run /var/run /var/db /var/lib/sss /.dockerenv"  # no researcher's files
# Libraries and tools seek these unasked, and do without them.
OPTIONAL = re.compile(r"\.pyc$|/(__pycache__|\.git\w+|\.config/git|\.netrc|\.curlrc|\.wgetrc)(/|$)")
# They also seek their settings, caches and optional parts in vain, which is no reason to end a job.
PROBED = re.compile(r"/\.|\.so(\.|$)|^/opt/|/(lib(32|64)?|s?bin|share|etc)(/|$)")
MAX_UNNAMED_DATABASE_BYTES = 64 << 20  # a check copies it, whether or not it is read
MAX_DATABASE_BYTES = 2 << 30  # a larger one is copied when Python opens it, unless no run could hold it
MOST_ALWAYS_CHECKED, LEAST_FILE_BYTES = 1 << 18, 1 << 16  # bytes of opened files, and what one counts for
CHECK_EVERY_S = 60  # any more than that
DATABASE_PARTS = ("", "-wal", "-shm", "-journal")
OF_SETTINGS, MAX_TEXT_BYTES = (".py", ".yaml", ".yml", ".toml", ".ini", ".cfg"), 1 << 20
OUR_FRAME = re.compile(rf'  File "{re.escape(PACKAGE)}.*\n(    .*\n)*')
WRITTEN = "If the plug-in writes it, give it a relative path instead, or use `tempfile`."
PROGRAM = "Run it by a relative path."
ON_A_NODE = "A job's steps cannot ask your disk. If it need not exist, ask for it at the top of the file."
LOG = 'The first lines empty {}, and every later process of the run would do so again. Open it with "a".'


class FrozenCopy:
    def __init__(
        self,
        frozen: Frozen,
        root: Path,
        store: Path | None,
        offered: Collection[str] = (),
        loaded: Mapping[str, str] | None = None,
        is_for_data: bool = False,
    ) -> None:
        """Without a `store`, the files are linked to where they are. Raises OSError if one has rotted.

        Those that are `loaded` come from other paths. A job's data plug-in must walk what a local one does.
        """
        self._twins = twins = frozen.other_places()
        frozen.files |= {other: frozen.files[each] for other, each in twins.items()}
        frozen.answer_at_home()
        self._places: dict[tuple[int, int], str] = {}  # by device and inode
        self.frozen, self.root, self._store = frozen, str(root.resolve()), store
        self.walks = None if is_for_data else Walks(frozen, self.root)
        self._listed: set[str] = set()  # the folders that the plug-in has listed
        self._emptied: list[str] = []  # the caches among them, for a job's data plug-in
        self._sought: set[str] = set()
        self._checked: set[str] = set()  # the files that Python has read in this call
        self._opened: dict[str, int] = {}  # the sizes of those that may still be open or mapped
        self._checked_at = memoryview(mmap.mmap(-1, 8)).cast("d")  # by this process or a fork
        self._checked_at[0] = time.monotonic()
        self.readable: tuple[str, ...] = ("/",)  # outside it, each with a final slash
        self.notes: Path | None = None  # of what is read, in a check
        self.refusals: list[OSError] = []
        self.loaded = loaded or {}
        self.file_calls: FileCalls | None = None
        self._is_replay, self._shadow = False, ""
        self._dates: dict[str, int] = {}  # of what was put there, as this disk has rounded them
        self._databases: set[str] = set()  # of which a check has copies, and no links
        self._stand_ins: list[str] = []  # those whose opening would be neither refused nor seen
        self._absent = set(frozen.absent)
        self._links = set() if store else {*offered, *frozen.files}.difference(self.loaded)
        self._caches = tuple(f"{cache}/" for cache in hub_caches().values())
        self._hubs_home = str(hugging_face_home())  # which is readable entry by entry
        self._written = set(frozen.written)
        self._amended: set[str] = set()  # written without being emptied, though the run does not hold them
        self._with_libraries = {*map(os.path.dirname, frozen.libraries)}  # folders that are searched in place
        self._is_job = sandbox.MARK in os.environ
        self._is_declared = frozen.env is not None and not is_for_data
        self._is_loading, self._truncated = False, set[str]()  # by the plug-in's own first lines
        self._asked_itself: dict[str, bool] = {}  # for each unrecorded folder that Python has found
        self._texts: dict[str, str] = {}
        self.withheld = Withheld(frozen, self.root, self._read_texts, self._fail)
        folders = {folder for folder, kind in frozen.folders.items() if kind != "left out"}
        folders |= {frozen.folder, *frozen.shut, *map(os.path.dirname, frozen.others | frozen.files)}
        if frozen.env is not None:  # libraries seek their records all along the import path
            folders.update(filter(self.is_unknown, frozen.early_path + frozen.late_path))
        with recording(self.root) as record:
            for folder in sorted(folders.union(*(map(str, Path(each).parents) for each in folders))):
                os.makedirs(self.root + folder, exist_ok=True)
                record(folder)
                if frozen.folders.get(folder) == "listed":
                    os.chmod(self.root + folder, stat.S_ISVTX | 0o700)
            for place in sorted(frozen.others | frozen.files, key=twins.__contains__):
                self._put(place)
                record(place)
            for place in frozen.targets:
                for each in mark_link(self.root, place, frozen.link_text(place) or ""):
                    record(each)
        for folder in folders if frozen.is_ordered else ():
            os.utime(self.root + folder, ns=(UNREAD, frozen.dates.get(folder, 0)))
            self._know(folder, os.lstat(self.root + folder))

    def watch(self, readable: tuple[str, ...], is_replay: bool, shadow: Shadow | None) -> FileCalls:
        """Once the process has been shut in."""
        self.readable, self._is_replay = readable, is_replay
        unwatched = [*UNWATCHED.split(), *(each for each in readable if each[:-1] not in self._links)]
        unwatched += self._with_libraries
        self._absent.update(self.frozen.unmade if is_replay else ())
        absent, is_ordered = self._absent - self._written, self.frozen.is_ordered
        self.file_calls = FileCalls(self.root, unwatched, absent, is_replay, shadow, is_ordered)
        if not self.file_calls.is_watching:
            self._shadow = shadow.folder if shadow else ""  # whose folders no thread shows then
            stand_ins = [place for place in self.frozen.others if self._is_stand_in(place)]
            for copy in (self.root + place for place in stand_ins):
                os.chmod(copy, os.stat(copy).st_mode & ~stat.S_IRUSR)
            self._stand_ins = [] if os.geteuid() else stand_ins
        return self.file_calls

    def source(self, place: str) -> bytes:
        """Of a plug-in that this process runs."""
        self._texts[place] = (text := Path(self.root + place).read_bytes()).decode(errors="replace")
        return text

    def sources(self) -> list[str]:
        """What this process reads for it, and so does that of a plug-in which it starts."""
        return [os.path.dirname(self.root), *([str(self._store)] if self._store else self._links)]

    def _put(self, place: str) -> None:
        copy, mode = self.root + place, 0o700 if place in self.frozen.programs else 0o600
        if (
            self._store
            and (first := self._twins.get(place))
            and self.loaded.keys().isdisjoint([place, first])
        ):
            with suppress(OSError):
                os.link(self.root + first, copy)
                self._dates[place] = self._dates[first]
                return
        if place in self.loaded:
            is_tried = self.loaded[place].endswith(place) and not self._is_job  # and so is never stored
            (os.symlink if is_tried else shutil.copyfile)(self.loaded[place], copy)
        elif self._store and (digest := self.frozen.files.get(place)):
            try:
                shutil.copyfile(self._store / digest, copy)
            except FileNotFoundError:
                raise rotten(self._store / digest) from None
            if digest_of(copy) != digest:
                raise rotten(self._store / digest)
        elif place in self.frozen.files and (place.endswith(".py") or self._is_job):
            shutil.copyfile(place, copy)
        elif place in self._links:
            is_small = place in self.frozen.files or self.frozen.others[place] <= MAX_UNNAMED_DATABASE_BYTES
            if is_small and _is_database(place):
                self._databases.add(place)
            (shutil.copyfile if place in self._databases else os.symlink)(place, copy)
        else:
            os.ftruncate(file := os.open(copy, os.O_WRONLY | os.O_CREAT), self.frozen.others[place])
            os.close(file)
            mode |= STAND_IN
        os.utime(copy, ns=(UNREAD, self.frozen.dates.get(place, 0)), follow_symlinks=False)
        if not stat.S_ISLNK((found := os.lstat(copy)).st_mode):
            os.chmod(copy, mode)
        self._know(place, found)

    def _know(self, place: str, found: os.stat_result) -> None:
        self._dates[place], self._places[found.st_dev, found.st_ino] = found.st_mtime_ns, place

    def status(self, found: os.stat_result) -> os.stat_result:
        """With what no copy can be given: its time of change, and one inode for a link and its target."""
        place = self._places.get((found.st_dev, found.st_ino))
        if not place or found.st_mtime_ns != self._dates[place]:
            return found
        changed_ns, first = self.frozen.change_dates.get(place, found.st_mtime_ns), found
        if (real := self.frozen.real(place)) != place:
            with suppress(OSError):  # following a check's link would count as a read
                first = real_stat(real if real in self._links and self._is_link(real) else self.root + real)
        fields = {stat.ST_INO: first.st_ino, stat.ST_DEV: first.st_dev, stat.ST_CTIME: changed_ns // 10**9}
        changed_s = changed_ns // 10**9 + changed_ns % 10**9 * 1e-9
        return amended(found, fields, st_ctime=changed_s, st_ctime_ns=changed_ns)

    def _is_link(self, place: str) -> bool:
        return bool((found := _found(self.root + place)) and stat.S_ISLNK(found.st_mode))

    def is_as_put(self, place: str) -> bool:
        """Of a file, and not once the plug-in has written over it."""
        found = _found(self.root + place)
        return bool(found and not stat.S_ISDIR(found.st_mode) and found.st_mtime_ns == self._dates.get(place))

    def _is_stand_in(self, place: str) -> bool:
        found = _found(self.root + place)
        return bool(found and found.st_mode & STAND_IN and self.is_as_put(place))

    def redirect(self, name: str, is_opened: bool) -> str:
        """Where a read of that path is to go: what is held is also had under its absolute name."""
        path = os.path.abspath(name)
        is_held = path in self._links or path in self.frozen.files or path in self.loaded
        is_held |= self.frozen.folders.get(path) == "listed" and not _found(path)
        self._note(path)
        if ".." in name:
            self._refuse_climbing(name)
        if self.notes is not None and not (is_opened and _found(path)):
            self._seek(path)
        if path.startswith(f"{self.root}/"):
            if not _found(path):
                self._note(path.removeprefix(self.root), always=True)
                if not is_opened:
                    self._miss(path.removeprefix(self.root), name)
            elif not is_opened and path.removeprefix(self.root) in self._links:
                return UNSEEN + path  # which then looks like no link, so that resolving it stays in the copy
        elif path not in self._written and (is_held or not f"{path}/".startswith(self.readable)):
            if path in self.frozen.files or path in self._absent or path in self.frozen.shut:
                return self.root + path
            if not self.is_unknown(path) and (_found(self.root + path) or not self._has_folder(path)):
                return self.root + path
            if _is_folder(path) and self._is_unrecorded(path):
                self._asked_itself[path] = not is_opened and self._is_own_call()
                if self._asked_itself[path] and self._is_replay:
                    return self.root + path
        return name

    def _is_unrecorded(self, folder: str) -> bool:
        """Whether only the live disk could tell a step of it."""
        if not self._is_declared or self.notes is not None or self.frozen.is_output(folder):
            return False
        known = (*self.readable, *(f"{it}/" for it in (*UNWATCHED.split(), *self._with_libraries)))
        return not (self._is_sure(folder) or f"{folder}/".startswith(known) or self._is_searched(folder))

    def _is_own_call(self) -> bool:
        return caller(sys.stdlib_module_names).startswith(f"{self.root}/")

    def _unless_written(self, folder: str) -> str:
        line = f"outputs = {json.dumps([folder], ensure_ascii=False)}"
        return f"If a plug-in writes there, add `{line}` to the spec, or a folder above that."

    def _make_folder(self, path: str) -> None:
        if path in self._absent:
            self._absent.discard(path)
            self._written.add(path)
        if not path.startswith(f"{self.root}/"):
            self._note(MADE + path, always=not self._is_readable(path))
            if self._is_unrecorded(path) and self._is_own_call():
                self._fail(f"The run does not hold the folder {path}. {self._unless_written(path)}")

    @contextmanager
    def first_lines(self) -> Iterator[None]:
        self._is_loading = self._is_declared
        try:
            yield
        finally:
            self._is_loading = False
        for descriptor in os.listdir("/proc/self/fd") if self._truncated else ():
            file = real_path(f"/proc/self/fd/{descriptor}")
            for path in (it for it in self._truncated if file.endswith((it, real_path(it)))):
                self._fail(LOG.format(path))

    def link_text(self, name: str) -> str | None:
        """If the researcher has a link there. The copy has none, since a job may make none."""
        if not self.frozen.targets or name.endswith(("/", "/.")):
            return None
        text = self.frozen.link_text(place := (path := os.path.abspath(name)).removeprefix(self.root))
        return self.root + text if text and place != path and os.path.isabs(text) else text

    def skipped_in(self, name: str) -> set[str]:
        return self.walks.skipped_in(name) if self.walks else set()

    def _read_texts(self) -> list[str]:
        """The code and the settings that have been opened."""
        for place in [each for each, text in self._texts.items() if not text]:
            with suppress(OSError), open(UNSEEN + self.root + place, "rb") as file:
                self._texts[place] = file.read(MAX_TEXT_BYTES).decode(errors="replace")
        return [*self._texts.values()]

    def note_carried(self, place: str) -> None:
        self._note(CARRIED + place, always=True)

    def _seek(self, path: str) -> None:
        if self.notes is None or (place := path.removeprefix(self.root)) in self._sought:
            return
        if place != path or self.frozen.answer(place):
            self._sought.add(place)
            if place and not (OPTIONAL.search(place) or place.startswith(f"{HUBS}/")):
                self._note(SOUGHT + place, always=True)

    def _list(self, place: str, name: str, may_walk: bool) -> None:
        is_cache = place in self.frozen.caches and self.is_unknown(place)
        if is_cache and not (may_walk if self.walks else self._is_compared()):
            self.refuse(place)
        elif self.is_unknown(place) and not self._is_walked(place):
            self._miss(place, name)
        elif self._is_declared and place in self.frozen.uncompared and not self._is_passed(place, may_walk):
            self.refuse(place)
        elif place not in self._listed:
            self._listed.add(place)
            self._note(LIST + place, always=True)
            if not self.walks and self.is_unknown(place):
                self._note(EMPTIED + place, always=True)
                self._emptied += [place] * is_cache

    def _is_passed(self, folder: str, may_walk: bool) -> bool:
        """By a walk from a folder that may be listed."""
        return folder in self._listed or (may_walk and os.path.dirname(folder) in self._listed)

    def _is_compared(self) -> bool:
        """Whether it is a job's data plug-in, whose author's computer calls it in the real folder too."""
        return not self.walks and (self.frozen.is_checked or not self._store)

    def _is_walked(self, folder: str) -> bool:
        """A walk finds nothing in a folder such as `.git`, or no project that has one could be searched."""
        return folder in self.frozen.shut and os.path.dirname(folder) in self._listed

    def _has_folder(self, path: str) -> bool:
        return any(map(_is_folder, {path, self._shadow + path}))

    def _refuse_climbing(self, name: str) -> None:
        """Out of a link, since the copy has another folder above it."""
        for climbing in (each for each in Path(name).parents if each.name == ".."):
            if (link := os.path.abspath(climbing.parent).removeprefix(self.root)) in self.frozen.links:
                words = f'{name} climbs out of the link {link}. Name the file without "..".'
                self.refusals.append(error := PermissionError(errno.EACCES, words))
                raise error

    def audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in NATIVE_EVENTS:
            self.withheld.on_native_code()
        if event == "os.mkdir" and arguments[2] == -1:  # without a folder's descriptor
            self._make_folder(os.path.abspath(os.fsdecode(arguments[0])))
        if event == "sqlite3.connect" and isinstance(arguments[0], str | bytes | os.PathLike):
            self._open_database(os.fsdecode(arguments[0]))
        if event not in ("open", "os.listdir", "os.scandir") or isinstance(arguments[0], int):
            return
        name = os.fsdecode(arguments[0] or ".")
        if event == "open" and arguments[1] is None and not os.path.isabs(name):
            return  # `os.open` in the folder of a descriptor
        path = os.path.abspath(name)
        place = path.removeprefix(self.root)
        if event != "open":
            if place != path and not _is_for_imports():
                self._list(place, name, may_walk=is_walking())
        elif arguments[2] & (os.O_WRONLY | os.O_TRUNC | os.O_EXCL | os.O_APPEND * (place == path)):
            self._write(path, place, arguments[2])
        elif place != path:
            self._read(path, place, name)
            if arguments[2] & os.O_RDWR:
                self._unlink_from_original(path, place)
        elif not self._is_readable(path):
            is_likely = self._is_job and not path.startswith(os.path.expanduser("~/."))
            if not (OPTIONAL.search(path) or _is_folder(path)) and (is_likely or _found(path)):
                self.refuse(path)
        else:
            self._note(source_name(path))

    def _open_database(self, name: str) -> None:
        """SQLite opens no link, so a check's gives way to a copy."""
        path = os.path.abspath(unquote(urlsplit(name).path) if name.startswith("file:") else name)
        for part in (path + each for each in DATABASE_PARTS if path.startswith(f"{self.root}/")):
            fits = self.frozen.others.get(place := part.removeprefix(self.root), 0) <= MAX_DATABASE_BYTES
            if fits and place in self._links and self._is_link(place):
                self._note(place, always=True)
                self._unlink_from_original(part, place)

    def _is_readable(self, path: str) -> bool:
        if os.path.dirname(path) == self._hubs_home and not _found(path):
            return True
        return any(f"{each(path)}/".startswith(self.readable) for each in (str, real_path))

    def _write(self, path: str, place: str, flags: int) -> None:
        if place == path:
            if flags & os.O_APPEND and path in self._truncated:
                self._fail(LOG.format(path))
            is_far = not (path.startswith("/dev/") or self._is_readable(path)) if self._is_loading else False
            if is_far and flags & os.O_TRUNC and self._is_own_call():
                self._truncated.add(path)
            self._written.add(path)
            self._note(WRITE + path, always=path != str(self.notes))
            return
        if flags & os.O_TRUNC:
            self._amended.discard(place)
        if self.is_as_put(place) and place not in self.frozen.files and place not in self.loaded:
            if not flags & (os.O_TRUNC | os.O_EXCL):
                self._amended.add(place)
            if not (place in self._amended and place in self._links):
                os.unlink(path)
        if _found(path):
            self._unlink_from_original(path, place)
        elif self.is_unknown(os.path.dirname(place)):
            Path(UNSEEN + path).parent.mkdir(parents=True, exist_ok=True)

    def _read_amended(self, place: str) -> None:
        """What it was before the plug-in added to it counts too."""
        if place in self._links:
            self._note(place, always=True)
        else:
            self.refuse(place)

    def _unlink_from_original(self, path: str, place: str) -> None:
        if place in self._links and self._is_link(place):
            os.unlink(path)
            shutil.copy(UNSEEN + place, UNSEEN + path)

    def _read(self, path: str, place: str, name: str) -> None:
        if not _found(path):
            self._miss(place, name)
        elif self._is_stand_in(place):
            self.refuse(place)
        elif place in self._amended:
            self._read_amended(place)
        elif self.is_as_put(place):
            self._check(place)
            self._checked.add(place)
            if place.endswith(OF_SETTINGS) and not place.startswith(f"{HUBS}/"):
                self._texts.setdefault(place, "")
            self._note(place, always=True)

    def _check(self, place: str) -> None:
        if (digest := self.frozen.files.get(place)) and digest_of(UNSEEN + self.root + place) != digest:
            self.refusals.insert(0, error := rotten(self.root + place))
            raise error
        if digest and self._store and not place.endswith(".py"):
            self._opened[place] = max(LEAST_FILE_BYTES, real_stat(self.root + place).st_size)

    def _check_opened(self) -> None:
        if sum(self._opened.values()) > MOST_ALWAYS_CHECKED:
            if time.monotonic() < self._checked_at[0] + CHECK_EVERY_S:
                return
            self._checked_at[0] = time.monotonic()
        for place in filter(self.is_as_put, [*self._opened]):
            self._check(place)

    def _check_all(self) -> None:
        """Raises OSError if this machine's disk has spoilt a file."""
        for place in filter(self.is_as_put, self.frozen.files):
            self._check(place)

    def is_unknown(self, place: str) -> bool:
        kinds = (self.frozen.folders.get(str(each)) for each in (place, *Path(place).parents))
        is_settled = place in self._absent or place in self.frozen.others
        return not is_settled and next(filter(None, kinds), None) != "listed"

    def _miss(self, place: str, name: str) -> None:
        """Only what is absent for the researcher too may look so."""
        if place.endswith((".pyc", "/__pycache__")) or place in self._with_libraries:
            return
        frozen = self.frozen
        if self.is_unknown(place) and not place.startswith(f"{HUBS}/"):
            is_probe = os.path.basename(place).startswith(".")  # libraries seek these in every folder above
            if self._is_walked(above := os.path.dirname(place)):
                is_probe |= above not in frozen.caches or above in self._emptied
            if _found(place) or (self._is_job and not is_probe):
                self.refuse(place)
        elif frozen.command_folder != frozen.folder and not os.path.isabs(name):
            found = _found(there := os.path.normpath(os.path.join(frozen.command_folder, name)))
            if found and not stat.S_ISDIR(found.st_mode):
                self.refuse(there, "A relative path starts at the spec's folder.")

    def refuse(self, place: str, more: str = "") -> None:
        """In a replay the file has appeared since, and is absent from the copy as it should be."""
        self._fail(self._advice(place, more))

    def _fail(self, words: str) -> None:
        if not self._is_replay:
            self.refusals.append(error := PermissionError(errno.EACCES, words))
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
        """Refuse what the kernel was asked for in the call that has ended."""
        calls = self.file_calls.lately() if self.file_calls else []
        for path in {call.path for call in calls if call.use == WRITE}:
            self._written.add(path)
            self._note(WRITE + path, always=True)
        with suppress(PermissionError):
            for call in calls:
                self._judge(call)
            for place in self._stand_ins:
                if self._is_stand_in(place) and real_stat(self.root + place).st_atime_ns != UNREAD:
                    self.refuse(place)
        self._checked.clear()

    def _judge(self, call: FileCall) -> None:
        use, is_there, path, name = call
        place = path.removeprefix(self.root) or "/"
        if use == WRITE or OPTIONAL.search(place) or place in self.frozen.secrets or self._is_searched(place):
            return
        if use == FOUND_FOLDER and self._is_unrecorded(path) and not self._is_spared(path):
            self.refuse(path, self._unless_written(path))
        if use == FOUND_FOLDER and (self.notes is None or self._is_sure(path) or self.frozen.is_output(path)):
            return
        if place != path:
            if (found := _found(path)) and stat.S_ISREG(found.st_mode) and found.st_mode & STAND_IN:
                self.refuse(place)
            elif use == AMEND:
                self._amended.add(place)
            elif use == READ and place in self._amended:
                self._read_amended(place)
            elif use == READ and place in self._databases:  # which the call may have written since
                self._note(place, always=True)
            elif use == READ_LINKED or (use == READ and self.is_as_put(place)):
                if use == READ and place not in self._checked:
                    self._check(place)
                self._note(place, always=True)
            elif use == LIST:
                self._list(place, name, os.path.dirname(place) in self._listed)
            elif not (is_there or _found(path) or (use == LOOK and place in self._written)):
                self._seek(path)
                self._miss(place, name)
        elif self._is_readable(path) or (
            use == LOOK and (path in self._written or self.frozen.is_output(path))
        ):
            return
        elif self.notes is not None and (use in (LOOK, FOUND_FOLDER) or not is_there):
            if self._store and not self.frozen.is_checked:
                self.refuse(path)  # so that the client asks its own disk
            self._note(LOOK + path, always=True)  # and the run keeps this answer
        elif is_there or path in self.frozen.programs:
            asked = self._unless_written(os.path.dirname(path)) * (use == LOOK)
            self.refuse(path, PROGRAM if path in self.frozen.programs else asked)
        elif self._is_job and self.is_unknown(path) and not (PROBED.search(path) or _is_folder(path)):
            self.refuse(path, ON_A_NODE)

    def _is_spared(self, folder: str) -> bool:
        """Libraries seek and make their own folders, such as caches."""
        if folder in self._asked_itself:
            return not self._asked_itself[folder]
        return folder in self._written or bool(PROBED.search(folder))

    def _is_sure(self, folder: str) -> bool:
        """To be found wherever this plug-in runs."""
        return _is_folder(self.root + folder) or any(each.startswith(f"{folder}/") for each in self.readable)

    def _is_searched(self, place: str) -> bool:
        """For modules, which imports.py answers for."""
        folders = map(os.path.abspath, (*sys.path, *sys.path_importer_cache))
        return _is_folder(place) and any(each.removeprefix(self.root) == place for each in folders)

    def verdict(self, told: str) -> str:
        """The error of a call that has ended, if any. `told` is its traceback, if it raised."""
        self._notice()
        if not (told or self.refusals):
            self._check_opened()
            return ""
        self._check_all()
        refusals, self.refusals = self.refusals, []
        if advice := refusals[0].strerror if refusals else self._explain(told):
            told = f"{advice}\n{OUR_FRAME.sub('', told)}"
        return told.replace(self.root, "")

    def _explain(self, told: str) -> str:
        """For a file that was written after the run was made, may lie in a cache, or is a large database."""
        if "unable to open database" in told:
            large = (it for it in self._links if self.frozen.others.get(it, 0) > MAX_UNNAMED_DATABASE_BYTES)
            if place := min(
                (it for it in large if self._is_link(it) and _is_database(UNSEEN + it)), default=""
            ):
                return self._advice(place)
        lost = re.search(rf"No such file or directory: '{re.escape(self.root)}(.*)'", told)
        if lost and _found(lost[1]):
            return self._advice(lost[1], WRITTEN)
        return (
            f"A job's `load` finds {self._emptied[0]} empty, unless `files` names it."
            if self._emptied
            else ""
        )


def _is_for_imports() -> bool:
    """Whether the listing that is about to be made seeks a module or a package's records."""
    files = (frame.f_code.co_filename for frame, _ in walk_stack(sys._getframe()))
    return "importlib" in next((each for each in files if not each.startswith(PACKAGE)), "")


def _found(path: str) -> os.stat_result | None:
    with suppress(OSError, ValueError):
        return real_stat(path, follow_symlinks=False)
    return None


def _is_database(path: str) -> bool:
    """Or its log. SQLite opens no link, and cannot resolve those of a check."""
    path = re.sub("-(wal|shm|journal)$", "", path)
    with suppress(OSError):
        if (size := real_stat(path).st_size) and not size % 512:  # the least size of a page
            with open(path, "rb", buffering=0) as file:
                return file.read(16) == b"SQLite format 3\0"
    return False


def _is_folder(path: str) -> bool:
    with suppress(OSError, ValueError):
        return stat.S_ISDIR(real_stat(path).st_mode)
    return False
