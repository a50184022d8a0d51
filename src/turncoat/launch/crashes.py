"""When a machine is given up for its host's crashes, under `run` and in a job alike.

Crashes that a step causes have failed the run by then (host/health/crash_loop.py).
"""

from collections.abc import Iterable
from typing import NamedTuple

from turncoat.host.health.crash_loop import MAX_CRASHES

PATIENCE_S = 60.0  # from the first crash to the last
FORGOTTEN_S = 300.0  # after the last
MAX_REASON_LENGTH = 1000


class Crash(NamedTuple):
    """An end for an error that may pass, such as a full disk, is none."""

    at: float  # on time.monotonic()
    how: str


def crash_loop(crashes: Iterable[Crash], since: float, now: float) -> str:
    """How the host last ended, if its crashes after `since` are a loop."""
    own = [crash for crash in crashes if crash.at > since]
    if len(own) > MAX_CRASHES and own[-1].at - own[0].at >= PATIENCE_S and now - own[-1].at < FORGOTTEN_S:
        return f"it {own[-1].how[:MAX_REASON_LENGTH]}"
    return ""
