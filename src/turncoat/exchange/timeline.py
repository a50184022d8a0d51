"""What a host did and heard between two steps. It is logged when the second came late."""

import contextlib
import logging
import statistics
import time
from collections import deque
from dataclasses import dataclass

import psutil

log = logging.getLogger(__name__)

USUAL_STEPS = 15
LATE_S, LATE_SHARE = 0.4, 1 / 3  # beyond the usual time of a step, both at once
MAX_EVENTS = 64  # different ones, so that a long stall makes no long line


@dataclass
class _Event:
    first_s: float
    last_s: float
    count: int = 0
    machine: int | None = None  # that the last one concerned

    def describe(self, what: str) -> str:
        text = f"{self.first_s:.2f} {what}"
        if self.count > 1:
            text += f" x{self.count} until {self.last_s:.2f}"
        return text if self.machine is None else f"{text} (machine {self.machine})"


class Timeline:
    def __init__(self) -> None:
        self._events: dict[tuple[int, str], _Event] = {}  # by part, in the order of their first times
        self._part = 0
        self._began_at, self._times = time.monotonic(), _processor_times()
        self._steps_s: deque[float] = deque(maxlen=USUAL_STEPS)
        self._lines: deque[str] = deque(maxlen=USUAL_STEPS)

    def note(self, what: str, machine: int | None = None) -> None:
        """Safe on any thread."""
        events, key, now_s = self._events, (self._part, what), time.monotonic() - self._began_at
        if key not in events and len(events) >= MAX_EVENTS:
            key, machine = (-1, "other events"), None
        event = events.setdefault(key, _Event(now_s, now_s))
        event.last_s, event.count, event.machine = now_s, event.count + 1, machine

    def begin_part(self, name: str) -> None:
        """What follows is counted apart from the same events before."""
        self._part += 1
        self.note(name)

    def close(self, step: int, took_part: bool = True) -> dict[str, float]:
        """The step is adopted. Returns how all cores have spent their time since the one before.

        One that this host only caught up with says nothing about the usual time.
        """
        now, times = time.monotonic(), _processor_times()
        spent_s = {use: round(times[use] - self._times[use], 2) for use in times if use in self._times}
        took_s = now - self._began_at
        usual_s = statistics.median(self._steps_s or [took_s])
        if took_s > usual_s + max(LATE_S, LATE_SHARE * usual_s):
            stolen = (
                f"{spent_s['steal'] / (sum(spent_s.values()) or 1):.0%}" if spent_s else "an unknown share"
            )
            events = "; ".join(event.describe(what) for (_, what), event in list(self._events.items()))
            self._lines.append(
                f"step {step} came after {took_s:.2f} s, not {usual_s:.2f}, with "
                f"{stolen} of the cores' time stolen: {events}"
            )
        if took_part:
            self._steps_s.append(took_s)
        self._events, self._began_at, self._times = {}, now, times
        return spent_s

    def flush(self) -> None:
        """Log the finished lines. Safe on another thread, so that a busy disk delays no step."""
        with contextlib.suppress(IndexError):
            while True:
                log.info("%s", self._lines.popleft())


def _processor_times() -> dict[str, float]:
    """Seconds by use. None if they cannot be read, since a log is no reason to end a host."""
    with contextlib.suppress(OSError):
        times = psutil.cpu_times()
        user, system = times.user + times.nice, times.system + times.irq + times.softirq
        return {
            "user": user,
            "system": system,
            "disk": times.iowait,
            "steal": times.steal,
            "idle": times.idle,
        }
    return {}
