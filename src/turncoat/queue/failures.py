"""Errors of work that is simply tried again. Each is logged once, and shown if it lasts."""

import logging
import time
from collections.abc import Iterator
from contextlib import contextmanager

from turncoat.ledger.errors import Unavailable
from turncoat.ledger.gateway import Refused
from turncoat.queue.errors import NotNow
from turncoat.queue.table import Replaced
from turncoat.results.causes import without_folders

LASTING_S = 10.0
REST_S = 5.0
MAX_LENGTH = 300

log = logging.getLogger(__name__)


class Failures:
    def __init__(self) -> None:
        self._last: dict[
            str, tuple[type, str, float]
        ] = {}  # by work: the kind of error, its text, and since when

    @contextmanager
    def noted(self, work: str) -> Iterator[None]:
        """Leaves the block at any error, unless the node has lost its place."""
        try:
            yield
            self._last.pop(work, None)
        except Replaced:
            raise
        except Exception as error:
            kind, _, since = self._last.get(work, (None, "", 0.0))
            if kind is not type(error):
                since = time.monotonic()
                log.warning(
                    "%s: %s", work, error, exc_info=not isinstance(error, Unavailable | NotNow | OSError)
                )
            self._last[work] = type(error), str(error) or type(error).__name__, since

    def lasting(self) -> list[str]:
        """Apart from a lost quorum, which shows in every answer."""
        return [
            f"{work} keeps failing ({without_folders(text)[:MAX_LENGTH]})"
            for work, (kind, text, since) in self._last.copy().items()
            if time.monotonic() - since > LASTING_S and not issubclass(kind, Unavailable)
        ]


class JobFailures:
    """One job's error stays with that job. It is logged once, and shown until that work succeeds."""

    def __init__(self) -> None:
        self._last: dict[
            tuple[str, str], tuple[type, str, float]
        ] = {}  # by job and work. The time is the latest

    @contextmanager
    def noted(self, job_id: str, work: str) -> Iterator[None]:
        """A lost quorum is passed on, or each job in turn would wait for it."""
        try:
            yield
            self._last.pop((job_id, work), None)
        except Exception as error:
            if isinstance(error, Unavailable) and not isinstance(error, Refused):
                raise
            self.note(job_id, work, error)

    def note(self, job_id: str, work: str, error: Exception) -> None:
        if self._last.get((job_id, work), (None,))[0] is not type(error):
            log.error("job %s: %s failed", job_id, work, exc_info=error)
        text = f"{work} fails ({without_folders(repr(error))[:MAX_LENGTH]})"
        self._last[job_id, work] = type(error), text, time.monotonic()

    def resting(self, work: str) -> set[str]:
        """The jobs for which it has just failed."""
        since, last = time.monotonic() - REST_S, self._last.copy()
        return {job_id for (job_id, failed), (_, _, at) in last.items() if failed == work and at > since}

    def shown(self) -> dict[str, str]:
        """By job. Work that is no longer tried is forgotten."""
        shown = {}
        for key, (_, text, at) in self._last.copy().items():
            if time.monotonic() - at < LASTING_S:
                shown[key[0]] = text
            else:
                self._last.pop(key, None)
        return shown
