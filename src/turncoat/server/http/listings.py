"""Lists of jobs. Every open dashboard asks for one every two seconds, and it may hold thousands that wait."""

from collections.abc import Callable
from itertools import groupby
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta, Raw, Struct

from turncoat.queue.job import Job, JobView
from turncoat.queue.kept import Kept
from turncoat.server.http.waiting_views import WaitingViews


class Filters(Struct, frozen=True, forbid_unknown_fields=True):
    owner: str | None = None
    submission: str | None = None
    ended: Annotated[int, Meta(ge=0)] | None = None  # only so many of the jobs that have closed, the latest


class _Draft(NamedTuple):
    """A listing that lacks only the views which may change at any moment."""

    kept: Kept
    filters: Filters
    waiting: dict[str, JobView]
    parts: list[Job | Raw]  # each stretch of waiting jobs is JSON already
    total: int


class Listings:
    """Oldest job first. Its calls block, and any thread may make them."""

    def __init__(self, view: Callable[[Job], JobView], waiting: WaitingViews) -> None:
        self._view, self._waiting = view, waiting
        self._draft = _Draft(Kept(), Filters(), {}, [], 0)

    def views(self, kept: Kept, filters: Filters) -> list[JobView]:
        jobs = _chosen(kept, filters)
        waiting = self._waiting.of(kept) if any(job.waiting for job in jobs) else {}
        return [waiting[job.id] if job.waiting else self._view(job) for job in jobs]

    def encoded(self, kept: Kept, filters: Filters) -> bytes:
        """The answer of the HTTP interface."""
        draft = self._draft
        is_same = draft.kept is kept and draft.filters == filters
        if not is_same or (draft.waiting and draft.waiting is not self._waiting.of(kept)):
            draft = self._draft = self._new_draft(kept, filters)
        jobs = [part if isinstance(part, Raw) else self._view(part) for part in draft.parts]
        return msgspec.json.encode({"jobs": jobs, "total": draft.total})

    def _new_draft(self, kept: Kept, filters: Filters) -> _Draft:
        parts, waiting = list[Job | Raw](), dict[str, JobView]()
        for waits, jobs in groupby(_chosen(kept, filters), lambda job: job.waiting):
            if waits:
                waiting = waiting or self._waiting.of(kept)
                parts.append(Raw(msgspec.json.encode([waiting[job.id] for job in jobs])[1:-1]))
            else:
                parts += jobs
        total = sum(job.phase != "deleting" for job in kept.jobs.values())
        return _Draft(kept, filters, waiting, parts, total)


def _chosen(kept: Kept, filters: Filters) -> list[Job]:
    submission, owner = filters.submission, filters.owner
    jobs = [
        job
        for job in kept.jobs.values()
        if job.phase != "deleting" and submission in (None, job.submission) and owner in (None, job.owner)
    ]
    if filters.ended is not None:
        closed = sorted((job for job in jobs if not job.live), key=lambda job: -(job.ended or 0))
        jobs = [job for job in jobs if job.live] + closed[: filters.ended]
    return sorted(jobs, key=lambda job: int(job.id))
