"""Running jobs borrow idle machines and give them back, under the real scheduler on a simulated clock."""

import random
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.service.test_scheduler import RUNNING, SOUND
from turncoat.ledger.cluster import Cluster, Machine
from turncoat.queue.job import FORMAT, Board, Pace
from turncoat.queue.policy.outlook import Outlook
from turncoat.queue.policy.pool import Resources, Scaling
from turncoat.queue.roster import MachineRoster
from turncoat.queue.scheduling import scheduler

SCALING = Scaling(work_s=1.0, wait_s=0.05, most=64)
LONG = replace(RUNNING, steps=10**6, step=0, machines=(0, 1, 2), width=3, need=Resources(2.6, 3 << 30))
LONG = replace(LONG, step_s=SCALING.step_s([1] * 3), scaling=SCALING, owner="ann")


class Pool:
    """Machines of one core. A step really takes `link_s` more for each machine, and a move `move_s`.

    New machines work only after `join_s`.
    """

    def __init__(self, monkeypatch, jobs, count=8, link_s=0.0, move_s=4.0, join_s=0.0):
        self.cluster = Cluster(Path(), [Machine(keeper=k < 3) for k in range(count)], b"")
        self.now, self.jobs, self.board, self.moves = 0.0, {job.id: job for job in jobs}, Board(), []
        self.healths, self.heard_at = dict.fromkeys(range(count), SOUND), dict.fromkeys(range(count), 0.0)
        self.silent, self.roster = set(), MachineRoster(FORMAT)
        self._join_s, self._before = join_s, {}
        self._link_s, self._move_s, self._steps, self._moved_at = link_s, move_s, {}, {}
        monkeypatch.setattr(scheduler, "time", SimpleNamespace(monotonic=lambda: self.now))
        self.change_scheduler()

    def change_scheduler(self):
        self._office = scheduler.Scheduler(self.cluster, self, SimpleNamespace(index=0), None)

    def up(self, patience_s=3.5):
        return {k: health for k, health in self.healths.items() if self.now - self.heard_at[k] < patience_s}

    def jobs_and_last_id(self):
        return self.jobs, len(self.jobs)

    def change(self, job, _by=None, **fields):
        self.jobs[job.id] = new = replace(job, **fields)
        if new.machines != job.machines:
            self._moved_at[job.id], self._before[job.id] = self.now, job.machines
            self.moves.append((self.now, job.id, new.machines))

    def start(self, job, machines):
        self.jobs[job.id] = replace(job, phase="running", machines=machines, started=1.0)

    def change_roster(self, change, _by):
        self.roster = change(self.roster)
        self.roster.apply(self.cluster)

    def submit(self, **fields):
        waiting = {"id": str(len(self.jobs) + 1), "phase": "queued", "machines": (), "started": None}
        self.jobs[waiting["id"]] = replace(LONG, **waiting, **{"owner": "bob", "scaling": None} | fields)
        return waiting["id"]

    def run(self, seconds):
        for _ in range(seconds):
            self.now += 1
            running = [job for job in self.jobs.values() if job.phase == "running"]
            for k in self.healths.keys() - self.silent:
                hosted = [job.id for job in running if k in (*job.machines, *job.leaving)]
                self.healths[k], self.heard_at[k] = replace(SOUND, jobs=hosted), self.now
            paces = {job.id: self._pace(job) for job in running}
            outlook = Outlook(self.cluster, self, [job for job in self.jobs.values() if job.live], paces)
            decided, office = outlook.plan(), self._office
            if not (
                office._mend(outlook, running, paces) or office._resize(outlook, decided, running, paces)
            ):
                office._share_out(outlook, decided, paces)
            office._drop_the_gone()
            for job in running:
                if paces[job.id].step >= job.steps:
                    self.change(self.jobs[job.id], phase="closed")

    def _pace(self, job):
        moved_s = self.now - self._moved_at.get(job.id, -99)
        working = len(set(self._before[job.id] if moved_s < self._join_s else job.machines) - self.silent)
        speed = 1 / (SCALING.step_s([1] * working) + self._link_s * working)
        if moved_s < self._move_s:
            return Pace(int(self._steps[job.id]), "stalled", silent_s=moved_s)
        self._steps[job.id] = self._steps.get(job.id, 0) + speed
        return Pace(int(self._steps[job.id]), "running", "", speed, self.now + 2, 0.0, self.now)


@pytest.mark.parametrize(("move_s", "join_s"), [(4, 0), (0, 30)], ids=["by a restart", "as they are ready"])
def test_a_job_takes_five_idle_machines_within_a_minute_in_one_move(monkeypatch, move_s, join_s):
    (pool := Pool(monkeypatch, [LONG], move_s=move_s, join_s=join_s)).run(300)
    [(at, _, machines)] = pool.moves
    assert at < 30 and machines == tuple(range(8)) and pool.jobs["1"].borrowed == 5


@pytest.mark.parametrize(
    "fields",
    [{"exact": True}, {"scaling": None}, {"steps": 100}, {"scaling": Scaling(0.03, 0.05, 64)}],
    ids=["its owner chose", "of an earlier release", "nearly done", "waits for the network"],
)
def test_a_job_stays_where_it_is(monkeypatch, fields):
    (pool := Pool(monkeypatch, [replace(LONG, **fields)])).run(120)
    assert not pool.moves


def test_a_job_that_is_no_faster_gives_the_machines_back_for_good_under_any_scheduler(monkeypatch):
    pool = Pool(monkeypatch, [LONG], link_s=0.1)
    for seconds in (30, 1500, 1500):
        pool.change_scheduler()
        pool.run(seconds)
    assert [len(machines) for *_, machines in pool.moves] == [8, 3]
    assert (pool.jobs["1"].borrowed, pool.jobs["1"].leaving) == (0, ())


def test_a_waiting_job_gets_just_the_borrowed_machines_that_it_needs_and_pauses_nothing(monkeypatch):
    (pool := Pool(monkeypatch, [LONG])).run(100)
    pool.board, other = Board(usage={"ann": 1.0}), pool.submit(width=2, need=Resources(1.9), steps=300)
    pool.run(2)
    first, second = pool.jobs["1"], pool.jobs[other]
    assert (first.phase, first.machines, first.borrowed) == ("running", (0, 1, 2, 5, 6, 7), 3)
    assert (second.phase, second.machines) == ("running", first.leaving) == ("running", (3, 4))
    pool.run(300)
    assert pool.jobs[other].phase == "closed" and len(pool.jobs["1"].machines) == 8


@pytest.mark.parametrize("seed", range(5))
def test_a_trickle_of_jobs_costs_a_borrower_under_a_tenth_of_its_time(monkeypatch, seed):
    chance, pool = random.Random(seed), Pool(monkeypatch, [LONG])
    while pool.now < 1800:
        width = chance.randint(1, 5)
        other = pool.submit(width=width, need=Resources(0.9 * width), steps=chance.randint(160, 200))
        pool.run(2)
        assert pool.jobs[other].phase == "running"
        while pool.jobs[other].live:
            pool.run(1)
        pool.run(chance.randint(1, 60))
        assert pool.jobs["1"].phase == "running" and pool.jobs["1"].machines[:3] == (0, 1, 2)
    assert 0 < 4.0 * len(pool.moves) < pool.now / 10


def test_an_idle_machine_replaces_a_lost_one_however_slow_the_steps(monkeypatch):
    (pool := Pool(monkeypatch, [replace(LONG, machines=(0, 1, 3), exact=True)], count=4)).run(10)
    pool.silent = {3}
    pool.run(65)
    assert pool.jobs["1"].machines == (0, 1, 2)


def test_a_machine_that_stays_silent_is_dropped_unless_it_is_a_keeper_and_may_return(monkeypatch):
    pool = Pool(monkeypatch, [replace(LONG, machines=(0, 2, 3, 4), width=4, exact=True)], count=5)
    pool.cluster.machines[4] = Machine(joined=True)
    pool.silent = {1, 3, 4}
    pool.run(int(scheduler.JOINED_GONE_S) - 1)
    assert not pool.cluster.removed
    pool.run(2)
    assert (pool.cluster.dropped, pool.jobs["1"].machines) == ([4], (0, 2, 3))
    pool.run(int(scheduler.GONE_S))
    assert (pool.cluster.dropped, pool.jobs["1"].machines) == ([3, 4], (0, 2))

    pool.change_roster(lambda roster: roster.without(3, pool.cluster.machines), None)
    pool.silent = set()
    for machine in (3, 4):
        pool.change_roster(lambda roster, machine=machine: roster.with_returned(machine), None)
    pool.run(60)
    assert pool.cluster.removed == [3]
    assert (pool.jobs["1"].machines, pool.jobs["1"].borrowed) == ((0, 2, 4, 1), 0)
