"""The supervisor's half of a scripted fault: waking the paused, and slowing a process down.

A slowed process is stopped and woken ten times a second. Each tick works out who should be stopped
now, so strikes that overlap need no care.
"""

import signal
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psutil

from turncoat.faults.script import SHARED_TARGETS, STRIKES_FILE, Strike, Victim, read_strikes

SLOW_PERIOD_S = 0.1
CLOCK_SLACK_S = 2.0  # a birth time is derived from the boot time, which moves when the clock is set
SECOND_WAKE_S = 1.0  # the host logs before it signals, so a short pause can be ended before it began


class Strikes:
    """Follows the log of one host, from now on.

    A job's plug-ins can write that log. So given the pid of a `jobs_host`, nothing beyond that is struck.
    """

    def __init__(self, host_folder: Path, jobs_host: Callable[[], int | None] | None = None) -> None:
        self._folder, self._jobs_host = host_folder, jobs_host
        self._since = time.time()
        self._size = 0
        self._known: set[tuple[int, int]] = set()
        self._active: list[Strike] = []
        self._stopped: set[Victim] = set()

    @property
    def active(self) -> bool:
        return bool(self._active)

    def read_new(self) -> list[Strike]:
        try:
            size = (self._folder / STRIKES_FILE).stat().st_size
            logged = read_strikes(self._folder) if size != self._size else []
        except OSError:
            return []
        self._size = size
        recent = (strike for strike in logged if strike.time >= self._since)
        recent = (strike for strike in recent if not (self._jobs_host and _is_shared(strike)))
        new = [strike for strike in recent if (strike.index, strike.step) not in self._known]
        for strike in new:
            self._known.add((strike.index, strike.step))
            if strike.fault.action in ("pause", "slow"):
                self._active.append(strike)
                self._stopped.update(strike.victims)
        return new

    def tick(self) -> None:
        now = time.time()
        over = [strike for strike in self._active if now > strike.until + SECOND_WAKE_S]
        self._active = [strike for strike in self._active if strike not in over]
        wanted = {victim for strike in self._active if _holds(strike, now) for victim in strike.victims}
        waking = self._stopped.union(*(strike.victims for strike in over)) - wanted
        self._signal(wanted - self._stopped, signal.SIGSTOP)
        self._signal(waking, signal.SIGCONT)
        self._stopped = wanted

    def _signal(self, victims: set[Victim], number: signal.Signals) -> None:
        for victim in victims:
            with suppress(psutil.Error, ValueError):  # it has ended, or its number is no pid
                process = psutil.Process(victim.pid)
                if abs(process.create_time() - victim.born) < CLOCK_SLACK_S and self._may_strike(process):
                    process.send_signal(number)

    def _may_strike(self, process: psutil.Process) -> bool:
        return not self._jobs_host or self._jobs_host() in [it.pid for it in (process, *process.parents())]


def _is_shared(strike: Strike) -> bool:
    return strike.fault.target in SHARED_TARGETS or strike.fault.action == "wipe"


def _holds(strike: Strike, now: float) -> bool:
    if now >= strike.until:
        return False
    return strike.fault.action == "pause" or (now - strike.time) / SLOW_PERIOD_S % 1 < 1 - strike.fault.speed
