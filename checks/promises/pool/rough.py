"""The second course of the check: small jobs of many kinds, on machines with disks of their own."""

import random
from contextlib import closing

from checks.promises.pool import jobs
from checks.promises.pool.load import MAIN_LIMIT_S, MAIN_OWNER, RESEARCHERS, RIVAL, Load, say
from checks.promises.pool.rough_faults import RoughDealer

DECLARED_CORES = 0.25  # of each machine, so that jobs crowd each other out
RIVAL_S = 30.0  # for which the rival stays, once the long job has given way


class RoughLoad(Load):
    def _small_job(self, name: str, draw: random.Random) -> jobs.Tables:
        return jobs.varied_job(name, draw, next(self._numbers))

    def _strike(self, size: int) -> None:
        """Deals the deck so many times, while a long job runs and gives way to a rival."""
        desk, listed = self._desk, range(self._machines.count - 1)
        for index in listed:
            self._machines.start(index)
        self._machines.flags = []
        desk.admit([MAIN_OWNER, RIVAL, *RESEARCHERS])
        for index in listed:
            desk.attend(index)
        desk.meanwhile(self._measure)
        long = self._begin(MAIN_OWNER, jobs.long_job("long"), len(listed))
        self._users += [desk.meanwhile(self._research, name) for name in RESEARCHERS]
        self._users.append(desk.meanwhile(self._compete, long, len(listed)))
        with closing(self._ledger(long)) as ledger:
            dealer = RoughDealer(self._machines, ledger, desk, self._seed, lambda: desk.views[long])
            dealer.join()
            for count in dealer.deal(dealer.rough_deck() * size):
                say(f"after {count} faults the long job is at step {desk.views[long]['step']}")
        desk.insist(MAIN_OWNER, "POST", f"/api/jobs/{long}/cancel")

    def _compete(self, long: str, width: int) -> None:
        desk = self._desk
        rival = desk.submit(RIVAL, jobs.long_job("rival"), width)
        desk.wait(lambda: desk.views[long]["state"] == "paused" or self._calm.is_set(), MAIN_LIMIT_S)
        self._calm.wait(RIVAL_S)
        desk.insist(RIVAL, "POST", f"/api/jobs/{rival}/cancel")
