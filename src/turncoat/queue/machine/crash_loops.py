"""When this machine turns a job away because its host keeps crashing, or running out of memory.

The job then gets a spare, and fails once every machine has turned it away. The host goes on being
restarted, and one commit clears it. Nothing counts while the machine, its disk or the keepers are unwell.
"""

import time

from turncoat.launch.crashes import crash_loop
from turncoat.launch.machine import Machine
from turncoat.queue.machine.fitness import Fitness
from turncoat.queue.table import QueueTable


class CrashLoops:
    def __init__(self, table: QueueTable, machine: Machine, fitness: Fitness) -> None:
        self._table, self._machine, self._fitness = table, machine, fitness
        self._well_since = 0.0

    def given_up(self) -> dict[str, str]:
        """Why, by job. Call it every second or so."""
        now, jobs, reasons = time.monotonic(), self._table.jobs, {}
        if not self._table.in_touch or self._fitness.host_problem or self._fitness.is_full:
            self._well_since = now
        for job_id, head in self._table.heads.items():
            crashes = self._machine.crashes(jobs[job_id].run) if job_id in jobs else []
            if how := crash_loop(crashes, max(head.since, self._well_since), now):
                reasons[job_id] = f"its host keeps crashing: {how}"
        return reasons
