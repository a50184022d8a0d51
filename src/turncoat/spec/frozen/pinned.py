"""Runs and waiting jobs of 0.5.0, which have no frozen folder but a pin for each file that was read."""

import errno
import os
import sys
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from turncoat.spec.errors import PluginError
from turncoat.spec.frozen.index import ADVICE, digest_of
from turncoat.spec.frozen.redirection import UNSEEN, real_path, source_name

SUBMITTED_FILE, INDEX = "read-by-plugins.msgpack", "index.jsonl"


class _Pin(msgspec.Struct):
    name: str  # relative if the plug-in looked in the command's folder
    place: str
    digest: str = ""  # none if the plug-in wrote the file, or "absent"
    reader: str = ""  # a table, and a kind of call


class _Submitted(msgspec.Struct):
    pins: dict[str, _Pin]
    copies: dict[str, bytes]


class Pinned:
    def __init__(self, bundle: Path) -> None:
        notes = [bundle.with_name("reads"), *sorted(bundle.parent.glob("machines/*/runs/*/reads"))]
        self.folders = [
            each
            for each in (bundle / "read", bundle.with_name("written"), *notes)
            if os.access(each, os.R_OK)
        ]
        pins = []
        for folder in self.folders:
            for line in (folder / INDEX).read_bytes().split(b"\n") if (folder / INDEX).exists() else ():
                with suppress(msgspec.DecodeError):
                    pins.append(msgspec.json.decode(line, type=_Pin))
        written = {pin.place for pin in pins if not pin.digest}
        self._pins = [pin for pin in pins if pin.place not in written]
        self._first = {name: pin for pin in reversed(self._pins) for name in (pin.name, pin.place)}
        self._has_notes = any(folder.name == "reads" for folder in self.folders)
        self._free: tuple[str, ...] = ("/",)
        self._written, self._refusals = written, list[str]()

    def refuse_others(self, free: list[Path], refusals: list[str]) -> None:
        """For a job. Its release pinned a file as a step first read it, and this one cannot."""
        self._free, self._refusals = tuple(f"{each.resolve()}/" for each in free), refusals
        sys.addaudithook(self._audit)

    def _audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and not isinstance(arguments[0], int) and arguments[2] & os.O_CREAT:
            self._written.add(os.path.abspath(os.fsdecode(arguments[0])))

    def _refuse_if_own(self, path: str) -> None:
        """Libraries keep their settings and caches in hidden folders."""
        real = real_path(path)
        if (
            "/." in path
            or path in self._written
            or any(f"{each}/".startswith(self._free) for each in (path, real))
        ):
            return
        if os.path.isfile(real):
            words = f"A plug-in reads {path}, which this job of an earlier release does not hold."
            self._refusals.append(f"{words} Add it {ADVICE}, and submit it again.")
            raise PluginError(self._refusals[-1])

    @property
    def written(self) -> set[str]:
        return self._written

    def by_table(self) -> dict[str, dict[str, str]]:
        """The hashes by place. Code has no table, and a file that no step has read is left out."""
        found = defaultdict[str, dict[str, str]](dict)
        for pin in self._pins:
            if not (self._has_notes and pin.reader.endswith(" naming")):
                found[pin.reader.partition(" ")[0]][pin.place] = self._first[pin.name].digest
        return found

    def redirect(self, name: str, is_opened: bool) -> str:
        source = os.path.normpath(source_name(name))
        if not (pin := self._first.get(source) or self._first.get(os.path.abspath(source))):
            if is_opened and not name.endswith(".pyc"):
                self._refuse_if_own(os.path.abspath(name))
            return name
        if pin.digest == "absent" or name.endswith(".pyc"):
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), name)
        copies = [str(folder / pin.digest) for folder in self.folders]
        copies.append(UNSEEN + os.path.abspath(name))
        if copy := next((each for each in copies if digest_of(each) == pin.digest), None):
            return copy
        raise PluginError(f"{pin.place}, which a plug-in reads, has changed since the run began. Restore it.")


def pin_as_submitted(base: Path, bundle: Path) -> None:
    if (file := base / SUBMITTED_FILE).exists():
        submitted = msgspec.msgpack.decode(file.read_bytes(), type=_Submitted)
        (bundle / "read").mkdir()
        (bundle / "read" / INDEX).write_bytes(msgspec.json.Encoder().encode_lines(submitted.pins.values()))
        for digest, contents in submitted.copies.items():
            (bundle / "read" / Path(digest).name).write_bytes(contents)
