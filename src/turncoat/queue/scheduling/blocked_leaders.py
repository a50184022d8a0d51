"""Finds the machines that have a job's step ready and cannot commit it, though the keepers work.

Their probes may all pass. So this goes by the work itself, and such a machine counts as lost to that job.
"""

import time
from contextlib import closing, suppress
from typing import NamedTuple

from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.replication.health import problem_of, survey
from turncoat.queue.job import Job
from turncoat.queue.policy.demand import is_full
from turncoat.queue.table import QueueTable

BLOCKED_S = 15.0  # on one step
LOOK_EVERY_S = 2.0
FRESH_S = 10.0  # for so long a look holds
SHUNNED_S = 600.0  # after which such a machine is as good as any for a new job


class _Block(NamedTuple):
    machine: int
    step: int
    since: float
    seen_at: float


class BlockedLeaders:
    def __init__(self, cluster: Cluster, table: QueueTable) -> None:
        self._cluster, self._table = cluster, table
        self._blocks: dict[str, _Block] = {}  # by job
        self._blocked_at: dict[int, float] = {}  # by machine

    def look(self, job: Job) -> None:
        """At a job that has stalled. It takes until the next look is due."""
        with suppress(Unavailable), closing(Ledger(self._cluster, job.run)) as ledger:
            lead, now, old = ledger.read(), time.monotonic(), self._blocks.get(job.id)
            if lead.status.cannot_commit and lead.leader is not None:  # not so while it makes the step anew
                goes_on = old and old[:2] == (lead.leader, lead.step) and self._keepers_work()
                self._blocks[job.id] = _Block(
                    lead.leader, lead.step, old.since if old and goes_on else now, now
                )
        time.sleep(LOOK_EVERY_S)

    def lasting(self, now: float) -> list[tuple[str, int]]:
        """Each job with its machine."""
        lasting = []
        for job_id, block in self._blocks.copy().items():
            if now - block.seen_at >= FRESH_S or self._table.last_steps.get(job_id) != block.step:
                self._blocks.pop(job_id, None)
            elif block.seen_at - block.since >= BLOCKED_S:
                lasting.append((job_id, block.machine))
                self._blocked_at[block.machine] = now
        return lasting

    def inherit(self, now: float) -> None:
        """As this keeper takes the office."""
        self._blocked_at = dict.fromkeys(self._table.board.shunned, now)

    def shunned(self, now: float) -> list[int]:
        return [machine for machine, at in self._blocked_at.items() if now - at < SHUNNED_S]

    def _keepers_work(self) -> bool:
        fit = {machine for machine, each in self._table.up().items() if each.can_host and not is_full(each)}
        sound = {keeper for keeper, report in survey(self._cluster).items() if not problem_of(report)}
        return len(fit & sound) >= self._cluster.majority
