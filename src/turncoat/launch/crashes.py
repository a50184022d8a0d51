"""When a host's crashes amount to a loop, however long each of its processes lives."""

import errno
from collections.abc import Iterable
from typing import NamedTuple

from turncoat.host.health.passing_errors import may_pass

CRASHES = 4  # without a commit
FORGOTTEN_S = 300.0  # after the last
NO_MEMORY = f"[Errno {errno.ENOMEM}]"


class Crash(NamedTuple):
    at: float  # on time.monotonic()
    how: str


def loop_in(crashes: Iterable[Crash], since: float, now: float) -> list[Crash]:
    """The crashes after `since`, if they are a loop. An error that may pass, as a full disk, is none."""
    own = [
        crash for crash in crashes if crash.at > since and (not may_pass(crash.how) or NO_MEMORY in crash.how)
    ]
    return own if len(own) >= CRASHES and now - own[-1].at < FORGOTTEN_S else []
