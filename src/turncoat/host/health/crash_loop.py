"""Ends a run on one of whose steps a host crashes again and again, as with a segfault.

A host that crashes before it works on a step, or that the run goes on without, ends nothing. Its supervisor
tells it of no kill, and of no crash that the machine is to blame for (process/exits.py).
"""

from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from turncoat.system.files import write_atomically

ENDED, TURNED_AWAY = 96, 97  # a host's exit codes, which a library that calls exit() is unlikely to give
FAILED_HERE = 98  # turned away too, but after the machine was found to suit the run
CRASH_FILE = "crash.txt"  # how the last process ended, from its supervisor, if a step may be the cause
NOTE_FILE = "crashes.json"
MAX_CRASHES = 4


class _Note(Struct):
    head: int = -1  # the last committed step as the process started
    crashes: int = 0  # in a row before that, with this head
    has_worked: bool = False


class CrashLoop:
    def __init__(self, folder: Path) -> None:
        self._folder, self._note, self._crash = folder, _Note(), ""
        with suppress(OSError):
            self._crash = (folder / CRASH_FILE).read_text(errors="replace")
            (folder / CRASH_FILE).unlink()
        with suppress(OSError, msgspec.DecodeError):
            self._note = msgspec.json.decode((folder / NOTE_FILE).read_bytes(), type=_Note)
        self._has_head = False

    def on_head(self, head: int) -> str | None:
        """At the first read of the ledger: why the run must end, if it must."""
        if self._has_head:
            return None
        last, self._has_head = self._note, True
        counts = last.head == head and self._crash
        self._write(_Note(head, last.crashes + last.has_worked if counts else 0))
        if self._note.crashes < MAX_CRASHES:
            return None
        return f"step {head + 1} crashes its host: {self._note.crashes} times in a row, it {self._crash}"

    def on_work(self) -> None:
        """The host begins a preview or a seal."""
        if not self._note.has_worked:
            self._write(_Note(self._note.head, self._note.crashes, has_worked=True))

    def _write(self, note: _Note) -> None:
        self._note = note
        with suppress(OSError):
            write_atomically(self._folder / NOTE_FILE, msgspec.json.encode(note), durable=False)
