"""The files that a run's plug-ins read, each pinned by the hash of the first contents that were seen.

The bundle has the pins from before the first step. Later ones are notes beside it, to which all processes of
a machine append. Both folders hold an index, and copies that are named by their hashes.
"""

import hashlib
import os
import shutil
from collections import defaultdict
from contextlib import suppress
from functools import cache
from pathlib import Path

import msgspec
from blake3 import blake3

FOLDER, NOTES, INDEX = "read", "reads", "index.jsonl"
WRITTEN = "written"  # of an ended job: its machines' notes of which pinned files its plug-ins wrote
MAX_COPIES, MAX_COPIED_BYTES = 256, 64 << 20  # in one folder. Of further files only the hash is kept
ABSENT = "absent"  # in place of a hash
NAMING, IMPORT = " naming", " import"  # how a reader ends if it has only the file's name, or imports it


class Pin(msgspec.Struct, frozen=True):
    name: str  # relative if the plug-in looks in the command's folder, which another command may not share
    place: str  # absolute
    digest: str = ""  # none if a plug-in writes the file, which makes it its own
    reader: str = ""  # a table, and a kind of call


class Submitted(msgspec.Struct, frozen=True):
    """The files as a submission's check saw them. Its jobs pin these contents, however long they wait."""

    pins: dict[str, Pin] = {}  # by name and by place. None is only named, since that may be a plug-in's log
    copies: dict[str, bytes] = {}  # by hash


NOT_SUBMITTED = Submitted()


class Pins:
    def __init__(self, folders: list[Path], noted_in: Path | None = None) -> None:
        """Without `noted_in`, which is one of the `folders`, no pin is added."""
        self.noted_in = noted_in
        self.first: dict[str, Pin] = {}
        self.read_by: dict[str, set[str]] = defaultdict(set)
        self.names: dict[str, str] = {}  # by place
        self._own: set[str] = set()  # names and places
        self._ends = dict.fromkeys(folders, 0)
        self._unsaved: list[Pin] = []
        self._is_synced = self._has_room = True
        self.catch_up()

    @classmethod
    def of(cls, bundle: Path, may_note: bool = False) -> "Pins":
        notes = bundle.with_name(NOTES)
        folders = [bundle / FOLDER, bundle.with_name(WRITTEN), notes]
        folders += sorted(bundle.parent.glob(f"machines/*/runs/*/{NOTES}"))
        folders = [folder for folder in folders if os.access(folder / INDEX, os.R_OK)]
        return cls(folders, notes if may_note and notes in folders else None)

    def catch_up(self) -> None:
        for folder, end in self._ends.items():
            with suppress(FileNotFoundError), (folder / INDEX).open("rb") as file:
                file.seek(end)
                lines = file.read().rpartition(b"\n")[0]
                for line in lines.splitlines():
                    with suppress(msgspec.DecodeError):  # a crash has cut it
                        self._take(msgspec.json.decode(line, type=Pin))
                self._ends[folder] = end + len(lines)

    def get(self, name: str) -> Pin | None:
        pin = self.first.get(name)
        return pin if pin and not self._own & {name, pin.place} else None

    def written(self) -> list[str]:
        return sorted(self._own)

    def is_only_named(self, name: str) -> bool:
        readers = [reader for reader, names in self.read_by.copy().items() if name in names]
        return bool(readers) and all(reader.endswith(NAMING) for reader in readers)

    def read(self) -> list[Pin]:
        """Also those that are only named, if the steps were made elsewhere and have left no notes here."""
        has_notes = any(folder.name == NOTES for folder in self._ends)
        pins = filter(None, map(self.get, self.first))
        return [pin for pin in pins if not (has_notes and self.is_only_named(pin.name))]

    def copy_of(self, pin: Pin) -> Path | None:
        copies = (folder / pin.digest for folder in self._ends)
        return next((copy for copy in copies if digest_of(copy) == pin.digest), None)

    def add(self, name: str, reader: str) -> None:
        """Pin the file as it is now."""
        if self.noted_in and (digest := digest_of(name)):
            with suppress(OSError):  # the hash is enough
                self._copy(Path(name), self.noted_in / digest)
            self.note(Pin(name, str(Path(name).absolute()), digest, reader))

    def add_earlier(self, pin: Pin, contents: bytes | None) -> None:
        """Pin the file as it once was."""
        if self.noted_in and contents is not None:
            (self.noted_in / pin.digest).write_bytes(contents)
        elif digest_of(pin.name) == pin.digest:
            self.add(pin.name, pin.reader)
        self.note(pin)

    def as_submitted(self) -> Submitted:
        pins, copies = {}, {}
        for pin in filter(None, map(self.get, self.first)):
            if self.is_only_named(pin.name):
                continue
            pins[pin.name] = pins[pin.place] = pin
            if copy := self.copy_of(pin):
                copies[pin.digest] = copy.read_bytes()
        return Submitted(pins, copies)

    def release(self, name: str) -> None:
        """For a file that a plug-in writes."""
        self.catch_up()
        place = str(Path(name).absolute())
        if self.get(name) or (place in self.names and place not in self._own):
            self.note(Pin(name, place))

    def note(self, pin: Pin) -> None:
        self._unsaved.append(pin)
        self.save()
        self.catch_up()  # another process may have been first
        self._take(pin)

    def save(self, durable: bool = False) -> None:
        """What a full disk does not take is tried again the next time."""
        if self.noted_in and (self._unsaved or (durable and not self._is_synced)):
            pins, self._unsaved = self._unsaved, []
            try:
                with (self.noted_in / INDEX).open("ab") as file:
                    file.write(lines_of(pins))
                    file.flush()
                    if durable:
                        os.fsync(file.fileno())
                self._is_synced = durable
            except OSError:
                self._unsaved += pins

    def _take(self, pin: Pin) -> None:
        if pin.digest:
            self.names.setdefault(self.first.setdefault(pin.name, pin).place, pin.name)
            self.read_by[pin.reader].add(pin.name)
        else:
            self._own |= {pin.name, pin.place}

    def _copy(self, file: Path, copy: Path) -> None:
        if self._has_room and not copy.exists():
            sizes = [each.stat().st_size for each in copy.parent.glob("?" * len(copy.name))]
            self._has_room = len(sizes) < MAX_COPIES
            if self._has_room and sum(sizes) + file.stat().st_size <= MAX_COPIED_BYTES:
                draft = copy.with_suffix(f".{os.urandom(4).hex()}")
                try:
                    shutil.copyfile(file, draft)
                    draft.rename(copy)
                finally:
                    draft.unlink(missing_ok=True)


def begin_notes(bundle: Path) -> None:
    """For where steps are made. What only replays them pins nothing."""
    if (bundle / FOLDER).is_dir() and not (index := bundle.with_name(NOTES) / INDEX).exists():
        index.parent.mkdir(exist_ok=True)
        index.touch()


def lines_of(pins: list[Pin]) -> bytes:
    return b"".join(b"\n%s\n" % msgspec.json.encode(pin) for pin in pins)


def digest_of(path: str | Path) -> str | None:
    """None if it cannot be read."""
    with suppress(OSError):
        found = Path(path).stat()
        return _digest_at(path, (found.st_ino, found.st_size, found.st_ctime_ns))
    return None


@cache
def _digest_at(path: str | Path, _version: tuple[int, ...]) -> str:
    with Path(path).open("rb") as file:  # a map would end the process if an editor cut the file short
        return hashlib.file_digest(file, blake3).hexdigest()  # type: ignore[type-var]
