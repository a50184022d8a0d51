"""The course of the check, from the first node's start to the last fetch."""

import hashlib
import itertools
import os
import random
import re
import statistics
import threading
import time
from collections import defaultdict
from concurrent.futures import Future
from contextlib import closing
from pathlib import Path

import msgspec
import psutil

from checks.promises import clients
from checks.promises.machines import Machines
from checks.promises.pool import jobs
from checks.promises.pool.desk import PATIENCE_S, Desk
from checks.promises.pool.faults import READY_TRIES, PoolDealer, keepers_are_ready
from checks.promises.pool.record import ADMIN, AFTERMATH, BUSY, KEEP_DAYS, Aftermath
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import load_cluster

MACHINES, AT_FIRST = 5, 3
RESEARCHERS = ["dan", "eve", "fay"]  # who have the small jobs
WIDE_OWNER, MAIN_OWNER, OWN_OWNER, RIVAL = "ann", "bob", "cat", "gus"
QUIET_FAULTS = 2  # that the wide job meets before others want its machines
THINK_S, MEDDLE_S = (15.0, 45.0), (1.0, 8.0)
CANCELLED_SHARE, FETCHED_SHARE, DELETED_SHARE = 0.15, 0.25, 0.2
MAIN_LIMIT_S, ENDING_S = 600.0, 180.0
LASTING = ("record", "lab", "input")  # kinds of stored files that are never thinned
TRACEBACK, SHOWN_BYTES = b"Traceback (most recent call last)", 3000
NOTE_REFUSED = re.compile(  # the load's own plug-in meets a full or dead disk
    re.escape(TRACEBACK) + rb":\n(?:  .*\n)*  .*/noting_worker.py.*\n(?:    .*\n)*OSError: \[Errno (?:5|28)\]"
)


class Load:
    def __init__(self, machines: Machines, record: Path, seed: int) -> None:
        self._machines, self._seed, self._desk = machines, seed, Desk(machines, record)
        self._calm, self._gathered = threading.Event(), set[str]()
        self._users, self._numbers = list[Future[None]](), itertools.count()

    def run(self, size: int) -> None:
        desk = self._desk
        try:
            self._machines.flags = [f"--keep-days={KEEP_DAYS}"]
            self._strike(size)
            self._calm.set()
            for user in self._users:
                user.result()
            desk.wait(lambda: all(map(desk.has_ended, list(desk.views))), ENDING_S)
            say("gathering")
            histories: clients.Histories = {}
            for job in desk.views.keys() - self._gathered:
                desk.gather(job, histories)
            (desk.record / AFTERMATH).write_bytes(msgspec.json.encode(aftermath_of(self._machines)))
        finally:
            self._calm.set()
            desk.close()

    def _strike(self, size: int) -> None:
        """Deals one deck to a wide job, and another to so many steps of the main job."""
        desk, wide = self._desk, self._start_narrow_and_widen()
        with closing(self._ledger(wide)) as ledger:
            dealer = PoolDealer(self._machines, ledger, desk.record, self._seed, lambda: desk.views[wide])
            for count in dealer.deal(dealer.short_deck()):
                if count == QUIET_FAULTS:
                    rival = desk.submit(RIVAL, jobs.wide_job() | {"name": "rival"}, MACHINES - AT_FIRST)
                if count == QUIET_FAULTS + 2:
                    desk.insist(RIVAL, "POST", f"/api/jobs/{rival}/cancel")
                    self._users += [desk.meanwhile(self._research, name) for name in RESEARCHERS]
                    self._users.append(desk.meanwhile(self._try_defenses))
        desk.insist(WIDE_OWNER, "POST", f"/api/jobs/{wide}/cancel")
        main = self._begin(MAIN_OWNER, jobs.main_job(size), jobs.MAIN_MACHINES)
        deadline = time.time() + MAIN_LIMIT_S
        with closing(self._ledger(main)) as ledger:
            dealer = PoolDealer(self._machines, ledger, desk.record, self._seed, lambda: desk.views[main])
            for _ in dealer.deal(
                dealer.full_deck(), lambda: not desk.has_ended(main) and time.time() < deadline
            ):
                say(f"the main job is at step {desk.views[main]['step']}")

    def _small_job(self, name: str, draw: random.Random) -> jobs.Tables:
        return jobs.small_job(name, draw)

    def _start_narrow_and_widen(self) -> str:
        """The first job is submitted while two machines are removed, and then gets to borrow them."""
        desk, late = self._desk, range(AT_FIRST, MACHINES)
        for index in range(AT_FIRST):
            self._machines.start(index)
        self._machines.flags = []
        desk.admit([WIDE_OWNER, MAIN_OWNER, OWN_OWNER, RIVAL, *RESEARCHERS])
        for index in late:
            desk.admin.remove_machine(index)
        for index in range(AT_FIRST):
            desk.attend(index)
        desk.meanwhile(self._measure)
        wide = self._begin(WIDE_OWNER, jobs.wide_job(), None)
        for index in late:
            desk.insist(ADMIN, "DELETE", f"/api/machines/{index}/removal")
            self._machines.start(index)
        for index in late:
            desk.attend(index)
        desk.wait(lambda: len(desk.views[wide]["machines"]) > AT_FIRST, PATIENCE_S)
        say(f"the first job has the machines {desk.views[wide]['machines']}")
        return wide

    def _begin(self, who: str, spec: jobs.Tables, machines: int | None) -> str:
        desk = self._desk
        if not (job := desk.submit(who, spec, machines)):
            raise RuntimeError(f"the job {spec['name']} was refused: see {desk.record}")
        desk.wait(lambda: desk.views.get(job, {}).get("step") or desk.has_ended(job), ENDING_S)
        say(f"job {job}, {spec['name']}, is {desk.views[job]['state']} on {desk.views[job]['machines']}")
        return job

    def _ledger(self, job: str) -> Ledger:
        return Ledger(load_cluster(self._machines.cluster_file), self._desk.views[job]["run"])

    def _try_defenses(self) -> None:
        for number in itertools.count():
            if job := self._desk.submit(OWN_OWNER, jobs.own_job(number), jobs.MAIN_MACHINES):
                self._await_end(job)
            if self._calm.wait(THINK_S[0]):
                return

    def _research(self, who: str) -> None:
        """Submits one or two small jobs at a time, and cancels, fetches or deletes some."""
        desk, draw, names = self._desk, random.Random(f"{who} {self._seed}"), itertools.count()
        while not self._calm.wait(draw.uniform(*THINK_S) - THINK_S[0] * (not next(names))):
            specs = [self._small_job(f"{who}-{next(names)}", draw) for _ in range(draw.choice([1, 1, 2]))]
            width, whim, deletes = (
                draw.choice([None, None, 2, 4]),
                draw.random(),
                draw.random() < DELETED_SHARE,
            )
            pause_s, own = draw.uniform(*MEDDLE_S), [desk.submit(who, spec, width) for spec in specs]
            if not (job := own[0]):
                continue
            time.sleep(pause_s)
            if whim < CANCELLED_SHARE:
                desk.insist(who, "POST", f"/api/jobs/{job}/cancel")
            elif whim < CANCELLED_SHARE + FETCHED_SHARE and desk.views.get(job, {}).get("step"):
                desk.fetch(job, "early")
            self._await_end(job)
            if deletes and desk.has_ended(job) and not self._calm.is_set():
                desk.gather(job, {})
                self._gathered.add(job)
                desk.delete(who, job)

    def _await_end(self, job: str) -> None:
        self._desk.wait(lambda: self._desk.has_ended(job) or self._calm.is_set(), MAIN_LIMIT_S)

    def _measure(self) -> None:
        """For each second, the percentages of its cores' time that were not idle, and stolen."""
        cores = os.sched_getaffinity(0)
        psutil.cpu_times_percent(percpu=True)
        while not self._calm.wait(1.0):
            own = [each for core, each in enumerate(psutil.cpu_times_percent(percpu=True)) if core in cores]
            busy = 100 - statistics.fmean(each.idle + each.iowait for each in own)
            self._desk.write(BUSY, (time.time(), busy, statistics.fmean(each.steal for each in own)))


def say(text: str) -> None:
    print(f"{time.time():.0f}: {text}", flush=True)


def first_traceback(log: bytes, has_bad_disks: bool) -> str:
    text = NOTE_REFUSED.sub(b"", log) if has_bad_disks else log
    return text[at : at + SHOWN_BYTES].decode(errors="replace") if (at := text.find(TRACEBACK)) >= 0 else ""


def aftermath_of(machines: Machines) -> Aftermath:
    is_ready, disks = keepers_are_ready(machines, 5 * READY_TRIES), machines.folder / "machines"
    folders = [path for k in range(machines.count) for path in machines.disk(k).glob("*/[0-9]*-*")]
    commits, snapshots, tracebacks = defaultdict(list), defaultdict(list), {}
    for log in (path / "commits" for path in folders if (path / "commits").exists()):
        lasting = sorted(
            path.name for path in log.parent.rglob("*.*.*") if path.name.split(".")[1] in LASTING
        )
        commits[log.parent.name].append(hashlib.sha256(log.read_bytes() + str(lasting).encode()).hexdigest())
        snapshots[log.parent.name].append(
            sorted(int(path.name[:8]) for path in log.parent.glob("steps/*/*.snapshot.*"))
        )
    for parent, _, names in os.walk(machines.folder):
        for log in (Path(parent, name) for name in names if name.endswith(".log") and not name[0].isdigit()):
            if log.exists() and (shown := first_traceback(log.read_bytes(), bool(machines.images))):
                tracebacks[str(log.relative_to(machines.folder))] = shown
    return Aftermath(
        time.time(),
        is_ready,
        [str(path.relative_to(disks)) for path in folders],
        commits,
        tracebacks,
        snapshots,
    )
