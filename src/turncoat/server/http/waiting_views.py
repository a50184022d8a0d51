"""The views of waiting jobs, which listings share, since each goes over the whole queue."""

import threading
import time
from collections.abc import Callable
from typing import NamedTuple

from turncoat.queue.job import Job, JobView
from turncoat.queue.kept import Kept

SHARE, LONGEST_S = 0.05, 3.0  # of a core; for which views are kept
OVERDUE_S = 10.0
LONG_QUEUE = 200


class _Made(NamedTuple):
    kept: Kept
    views: dict[str, JobView]
    until: float


class WaitingViews:
    """They last the longer the more they cost. In a short queue that is only while no job changes.

    In a long one some job always does, so there it is while all waiting jobs have a view in their state. New
    ones are then made aside, and a listing waits for them only if the last are long overdue.
    """

    def __init__(self, view: Callable[[list[Job]], list[JobView]]) -> None:
        self._view, self._making = view, threading.Lock()
        self._made = _Made(Kept(), {}, 0.0)

    def of(self, kept: Kept) -> dict[str, JobView]:
        made, now = self._made, time.monotonic()
        if self._serves(made, kept) and now < made.until + OVERDUE_S:
            if now >= made.until and not self._making.locked():
                threading.Thread(target=self._renew, args=(kept,), name="views", daemon=True).start()
            return made.views
        return self._renew(kept)

    def _renew(self, kept: Kept) -> dict[str, JobView]:
        with self._making:
            if time.monotonic() >= self._made.until or not self._serves(self._made, kept):
                began_s = time.thread_time()
                views = {view.id: view for view in self._view(kept.waiting)}
                lasts_s = min(LONGEST_S, (time.thread_time() - began_s) / SHARE)
                self._made = _Made(kept, views, time.monotonic() + lasts_s)
            return self._made.views

    @staticmethod
    def _serves(made: _Made, kept: Kept) -> bool:
        if len(jobs := kept.waiting) < LONG_QUEUE:
            return made.kept is kept and time.monotonic() < made.until
        return made.kept is kept or all(
            (view := made.views.get(job.id)) and view.state == job.phase for job in jobs
        )
