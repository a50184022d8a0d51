"""Runs and waiting jobs of 0.5.0, which have no frozen folder but a pin for each file that was read."""

import errno
import os
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import msgspec

from turncoat.spec.errors import PluginError
from turncoat.spec.frozen.index import digest_of
from turncoat.spec.frozen.redirection import UNSEEN, source_name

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
