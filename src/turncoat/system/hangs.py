"""Tells a call that hangs from one that its machine holds up.

A call is charged for the time in which its process, with its threads and descendants, computes or sleeps.
It is not charged while one of them waits for a core, disk or device, or is paused, nor while the watcher is.
Sleep is sampled at each look, and processor time is read exactly.

No excuse lasts for ever. A pause is ended by pauses.py, and a device has its own limits. A call that only
waits for files is given up much later, and its machine gets the blame.
"""

import ctypes
import os
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from turncoat.system.stopwatch import TICK_S

HANG_LIMIT_VARIABLE = "TURNCOAT_HANG_LIMIT_S"
DEFAULT_HANG_LIMIT_S = 120.0
SLEEP_LIMIT_S = 30.0  # or a quarter of the hang limit, if that is more
FILE_PATIENCE = 20  # times the limit for sleep
WAKING_S = 1.0  # of processor time, which a loop that only polls does not reach within the limit
WAKING_BYTES = 1 << 16  # written, as by a slow download
LONGEST_GAP_S = 1.0  # between looks: after a longer one only processor time counts

_CLOCK_TICK_S = 1 / os.sysconf("SC_CLK_TCK")
_TIMES = slice(
    11, 15
)  # its own and its reaped children's, among the fields after the name in proc_pid_stat(5)
_HELD_UP = {b"R", b"D", b"T", b"t"}  # a thread that is running is charged through its processor time
# Where a process waits as if asleep: in a frozen cgroup, or for the thread of file_calls.py.
_FROZEN, _AT_FILE_CALL = re.compile(rb"do_freezer_trap|get_signal"), b"seccomp"
_HELD_UP_NAME, PR_SET_NAME = b"awaits-device", 15
_prctl = ctypes.CDLL(None).prctl


def hang_limit_s() -> float:
    return float(os.environ.get(HANG_LIMIT_VARIABLE, DEFAULT_HANG_LIMIT_S))


def sleep_limit_s() -> float:
    return max(SLEEP_LIMIT_S, hang_limit_s() / 4)


@contextmanager
def held_up() -> Iterator[None]:
    """For a wait that somebody else limits. The thread shows it by its name."""
    name = Path("/proc/thread-self/comm").read_bytes().rstrip(b"\n")
    _prctl(PR_SET_NAME, _HELD_UP_NAME)
    try:
        yield
    finally:
        _prctl(PR_SET_NAME, name)


@dataclass
class _Use:
    ran_s: float = 0.0
    written_bytes: int = 0
    states: set[bytes] = field(default_factory=set)

    def add(self, pid: int) -> None:
        process = Path(f"/proc/{pid}")
        with suppress(OSError):  # it has ended
            self.ran_s += sum(map(int, _fields(process)[_TIMES])) * _CLOCK_TICK_S
            for thread in (process / "task").iterdir():
                with suppress(OSError):
                    head, _, fields = (thread / "stat").read_bytes().rpartition(b")")
                    self.states.add(b"R" if head.endswith(_HELD_UP_NAME) else fields.split()[0])
                    for child in (thread / "children").read_bytes().split():
                        self.add(int(child))
            if _FROZEN.search(place := (process / "wchan").read_bytes()):
                self.states.add(b"T")
            elif _AT_FILE_CALL in place:
                self.states.add(b"D")
            self.written_bytes += int((process / "io").read_bytes().split()[3])


def _fields(folder: Path) -> list[bytes]:
    return (folder / "stat").read_bytes().rpartition(b")")[2].split()


class HangClock:
    """The clock of one call. A call that ends within `TICK_S` costs no look at its process."""

    def __init__(self, limit_s: float) -> None:
        self._limit_s, self._looked_at = limit_s, time.monotonic()
        self._last: _Use | None = None
        self._awake: _Use | None = None  # as it last gave a sign of work
        self.charged_s = self._slept_s = self._at_files_s = 0.0

    @property
    def is_held_up(self) -> bool:
        """Whether the verdict is against the machine."""
        return self._at_files_s > FILE_PATIENCE * sleep_limit_s()

    def on_progress(self) -> None:
        """A part of the call has ended, so it does not sleep for good."""
        self._awake, self._slept_s, self._at_files_s = self._last, 0.0, 0.0

    def excuse(self, waited_s: float) -> None:
        """The call has just waited so long for its caller."""
        self._looked_at += waited_s
        self.on_progress()

    def look(self, pid: int) -> str:
        """Call it at least once a second. Returns how the call hangs, as "hung for ...", if it does."""
        if (passed_s := time.monotonic() - self._looked_at) >= TICK_S:
            self._looked_at += passed_s
            (use := _Use()).add(pid)
            last, self._last, self._awake = self._last or use, use, self._awake or use
            if use.states and not use.states & _HELD_UP and passed_s <= LONGEST_GAP_S:
                self.charged_s += passed_s
                self._slept_s += passed_s
            else:
                self.charged_s += min(passed_s, max(0.0, use.ran_s - last.ran_s))
                self._at_files_s += min(passed_s, LONGEST_GAP_S) * (b"D" in use.states)
            ran_s, written = use.ran_s - self._awake.ran_s, use.written_bytes - self._awake.written_bytes
            if ran_s >= WAKING_S or written >= WAKING_BYTES:
                self.on_progress()
        if self.is_held_up:
            return f"waited for a disk for more than {FILE_PATIENCE * sleep_limit_s():g} s"
        if self.charged_s > self._limit_s:
            return f"hung for more than {self._limit_s:g} s"
        return f"hung for more than {sleep_limit_s():g} s, asleep" if self._slept_s > sleep_limit_s() else ""
