"""Browsers' sessions: random names that stand in for a token, for reading and at most for cancelling.

A session lies in the memory of the node that made it, so signing out needs no quorum, and no old disk can
bring one back. It leads to its token on every request, and so ends when that is revoked or replaced.
"""

import secrets
import time
from dataclasses import dataclass

IDLE_S = 12 * 3600
MAX_SESSIONS_EACH = 32  # of one researcher. Another ends the one that was used longest ago


@dataclass
class _Session:
    researcher: str
    token: str
    used_at: float
    may_cancel: bool


class Sessions:
    """For the event loop's thread alone."""

    def __init__(self) -> None:
        self._open: dict[str, _Session] = {}

    def begin(self, researcher: str, token: str, may_cancel: bool = False) -> str:
        own = [name for name, each in self._open.items() if each.researcher == researcher]
        if len(own) >= MAX_SESSIONS_EACH:
            self.end(min(own, key=lambda name: self._open[name].used_at))
        name = secrets.token_urlsafe()
        self._open[name] = _Session(researcher, token, time.monotonic(), may_cancel)
        return name

    def token_of(self, name: str, to_cancel: bool = False) -> str:
        """Empty unless the session is open, and may do that."""
        session = self._open.get(name)
        if session is None or time.monotonic() - session.used_at > IDLE_S:
            self.end(name)
            return ""
        session.used_at = time.monotonic()
        return session.token if session.may_cancel or not to_cancel else ""

    def end(self, name: str) -> None:
        self._open.pop(name, None)
