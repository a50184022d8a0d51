"""What a request's handler works with: the queue and the jobs' files, as this node sees them.

The table is refreshed for each request, so an answer is as new as etcd's and a node that is cut off
says so instead of answering from the past. Blocking work runs in threads.
"""

import asyncio
from functools import lru_cache, partial
from pathlib import Path

from aiohttp import web

from turncoat.launch.sandboxes import for_a_job
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.files.history import History
from turncoat.queue.access import Grant, Researcher, url_of
from turncoat.queue.errors import NotFound
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.files.upkeep import Upkeep
from turncoat.queue.job import Job, JobView
from turncoat.queue.machine.bundle_builder import BundleBuilder
from turncoat.queue.policy.outlook import Forecasts, view_jobs
from turncoat.queue.table import QueueTable
from turncoat.server.http.listings import Filters, Listings
from turncoat.server.http.shared_calls import SharedCalls
from turncoat.server.http.waiting_views import WaitingViews

OPEN_HISTORIES = 32


class Context:
    def __init__(
        self,
        cluster: Cluster,
        index: int,
        table: QueueTable,
        job_files: JobFiles,
        upkeep: Upkeep,
        folder: Path,
    ) -> None:
        self.cluster = cluster
        self.index = index
        self.table = table
        self.job_files = job_files
        self.upkeep = upkeep
        self.folder = folder  # the node's own
        self.url = url_of(cluster, index)
        self.bundle_builder = BundleBuilder(partial(for_a_job, cluster.path, folder.parent))
        self._forecasts = Forecasts()
        waiting = WaitingViews(partial(view_jobs, cluster, table, forecasts=self._forecasts))
        self._listings, self._shared = Listings(self.view_now, waiting), SharedCalls[bytes]()
        self.archives = 0  # being sent
        self._ledger_of = lru_cache(OPEN_HISTORIES)(lambda run: Ledger(cluster, run, index))
        self._history_of = lru_cache(OPEN_HISTORIES)(lambda run: self._ledger_of(run).history())

    def job(self, job_id: str) -> Job:
        job = self.table.jobs.get(job_id)
        if job is None or job.phase == "deleting":
            raise NotFound(f"there is no job {job_id!r}")
        return job

    async def view(self, job: Job) -> JobView:
        """That of a waiting job goes over the whole queue."""
        return await asyncio.to_thread(self.view_now, job) if job.waiting else self.view_now(job)

    def view_now(self, job: Job) -> JobView:
        return view_jobs(self.cluster, self.table, [job], self._forecasts)[0]

    async def jobs(self, submission: str | None = None) -> list[JobView]:
        """Oldest first."""
        return await asyncio.to_thread(self._listings.views, self.table.kept, Filters(submission=submission))

    async def listing(self, filters: Filters) -> bytes:
        return await self._shared.result(filters, lambda: self._listings.encoded(self.table.kept, filters))

    def ledger(self, job_id: str) -> Ledger:
        """Its calls block."""
        return self._ledger_of(self.job(job_id).run)

    def history(self, job_id: str) -> History:
        """Its calls block."""
        return self._history_of(self.job(job_id).run)


CONTEXT = web.AppKey("context", Context)
CALLER = web.RequestKey("caller", Researcher)
GRANT = web.RequestKey[Grant | None](
    "grant"
)  # the caller's. The cluster's own token has none, and never ends
