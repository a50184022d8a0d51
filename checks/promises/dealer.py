"""Deals faults to a job on local machines, one at a time, and writes each into the record.

Kinds, victims, lengths and gaps come from the seed. Who leads, and when a step that stores all inputs
begins, are read from etcd, for aiming only.
"""

import itertools
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec
import psutil

from checks.promises.evidence import FAULTS, Fault
from checks.promises.machines import TURNCOAT, Machines, send_signal
from turncoat.ledger.client import Ledger
from turncoat.ledger.errors import Unavailable
from turncoat.system.files import append_line

POLL_S = 0.1
HARSH_GAP_S, HARSH_LENGTH_S = (15.0, 25.0), (3.0, 12.0)
INTO_MARK_S = (0.5, 2.5)
STEADY_GAP_S, STEADY_LENGTH_S = (50.0, 70.0), (3.0, 12.0)
MACHINE_EVERY = 10  # faults of the steady schedule

Blow = tuple[str, bool, list[int]]  # what happened, whether it disables the keepers, and the machines lost
Ongoing = Iterator[Blow]  # yields once
Kind = Callable[[], AbstractContextManager[Blow]]


class Dealer:
    def __init__(self, machines: Machines, ledger: Ledger, record: Path, seed: int) -> None:
        self._machines, self._ledger, self._record = machines, ledger, record
        self._seed, self._victims = seed, random.Random(f"victims {seed}")
        self._step, self._leader = 0, 0
        self._swapped_keeper = self._keeper()

    def harsh(self, inputs_every: int, stop: threading.Event) -> None:
        """Goes through a shuffled deck, and strikes each step that stores all inputs from another."""
        draw, aim = random.Random(self._seed), random.Random(f"marks {self._seed}")
        keeper, other, leader = self._keeper, self._other, self._leading
        at_marks: list[Kind] = [
            partial(self._pause, keeper),
            self._kill_leading_host,
            partial(self._power_loss, keeper),
            partial(self._partition, [keeper], one_way=True),
            partial(self._power_loss, other),
        ]
        deck: list[Kind] = [
            *at_marks,
            partial(self._pause, leader),
            partial(self._power_loss, leader),
            partial(self._partition, [leader], one_way=False),
            partial(self._partition, [other], one_way=True),
            partial(self._partition, [keeper, other], one_way=False),
            partial(self._partition, [lambda: 0, other, lambda: 1], one_way=False),
            self._replace_keepers_disk,
            partial(self._replace_disk, other),
            self._lose_everything,
        ]
        cards = (card for _ in itertools.count() for card in draw.sample(deck, len(deck)))
        aimed, due, struck = itertools.cycle(at_marks), time.time() + HARSH_GAP_S[0], 0
        while not stop.wait(POLL_S):
            self._look()
            if (self._step + 1) % inputs_every == 0 and self._step != struck:
                struck = self._step
                time.sleep(aim.uniform(*INTO_MARK_S))
                due = time.time() + aim.uniform(*HARSH_GAP_S)
                self._deal(next(aimed), aim.uniform(*HARSH_LENGTH_S))
            elif time.time() >= due:
                card, due = next(cards), time.time() + draw.uniform(*HARSH_GAP_S)
                self._deal(card, draw.uniform(*HARSH_LENGTH_S))
                if card == self._lose_everything:  # or the next fault would hit machines that are starting
                    due = time.time() + HARSH_GAP_S[1]

    def steady(self, stop: threading.Event) -> None:
        """A worker is paused or killed about every minute, and a machine about every ten."""
        draw, due = random.Random(self._seed), time.time()
        machine_faults = itertools.cycle([self._power_loss, self._pause])
        for number in itertools.count(1):
            due += draw.uniform(*STEADY_GAP_S)
            if stop.wait(due - time.time()):
                return
            self._look()
            sent = draw.choice([signal.SIGSTOP, signal.SIGKILL])
            strike = partial(self._strike_worker, sent)
            self._deal(strike, draw.uniform(*STEADY_LENGTH_S), pauses_worker=sent == signal.SIGSTOP)
            if number % MACHINE_EVERY == MACHINE_EVERY // 2:
                self._deal(partial(next(machine_faults), self._any), draw.uniform(*STEADY_LENGTH_S))

    def _look(self) -> None:
        with suppress(Unavailable):
            lead = self._ledger.read()
            self._step, self._leader = lead.step, lead.leader or 0

    def _deal(self, kind: Kind, length_s: float, pauses_worker: bool = False) -> None:
        self._look()
        blow = kind()  # which may first ask the keepers, and strikes only when it is entered
        start, during = time.time(), f"step {self._step + 1}, led by {self._leader}"
        with blow as (text, disabling, lost):
            time.sleep(length_s)
        fault = Fault(start, time.time(), f"{text} ({during})", disabling, pauses_worker, lost)
        append_line(self._record / FAULTS, msgspec.json.encode(fault))

    def _keeper(self) -> int:
        return self._victims.randrange(self._machines.keepers)

    def _other(self) -> int:
        return self._victims.randrange(self._machines.keepers, self._machines.count)

    def _any(self) -> int:
        return self._victims.randrange(self._machines.count)

    def _leading(self) -> int:
        return self._leader

    @contextmanager
    def _pause(self, choose: Callable[[], int]) -> Ongoing:
        processes = self._machines.processes(index := choose())
        send_signal(processes, signal.SIGSTOP)
        yield f"machine {index} is paused", False, [index]
        send_signal(processes, signal.SIGCONT)

    @contextmanager
    def _power_loss(self, choose: Callable[[], int]) -> Ongoing:
        self._machines.kill([index := choose()])
        yield f"machine {index} is killed", False, [index]
        self._machines.start(index)

    @contextmanager
    def _lose_everything(self) -> Ongoing:
        self._machines.kill(range(self._machines.count))
        yield "all machines are killed", True, list(range(self._machines.count))
        for index in range(self._machines.count):
            self._machines.start(index)

    @contextmanager
    def _replace_disk(self, choose: Callable[[], int]) -> Ongoing:
        """With the disk that was taken out of this machine before, or else an empty one."""
        self._machines.kill([index := choose()])
        disk = self._machines.disk(index)
        spare, removed = disk.with_suffix(".spare"), disk.with_suffix(".removed")
        yield (
            f"machine {index} is killed and gets an {'old' if spare.exists() else 'empty'} disk",
            False,
            [index],
        )
        shutil.move(disk, removed)
        if spare.exists():
            shutil.move(spare, disk)
        shutil.move(removed, spare)
        self._machines.start(index)

    def _replace_keepers_disk(self) -> AbstractContextManager[Blow]:
        """Always the same keeper's, so that it gets an old one too. Only killed unless all are ready."""
        asked = subprocess.run([*TURNCOAT, "keepers", self._machines.cluster_file], check=False)
        return (self._power_loss if asked.returncode else self._replace_disk)(lambda: self._swapped_keeper)

    @contextmanager
    def _partition(self, choosers: list[Callable[[], int]], *, one_way: bool) -> Ongoing:
        side = {choose() for choose in choosers}
        rest = set(range(self._machines.count)) - side
        outward, inward = list(itertools.product(side, rest)), list(itertools.product(rest, side))
        ways = {"cannot send": outward, "cannot hear": inward} if one_way else {"cut off": outward + inward}
        text, pairs = self._victims.choice(list(ways.items()))
        self._machines.route(pairs, dropped=True)
        quorum = 2 * sum(index < self._machines.keepers for index in rest) > self._machines.keepers
        yield f"machines {sorted(side)} {text}", not quorum, sorted(side if quorum else rest)
        self._machines.route(pairs, dropped=False)

    @contextmanager
    def _kill_leading_host(self) -> Ongoing:
        listed = {entry.pid for entry in self._machines.listed(self._leader) if entry.role == "host"}
        hosts = [process for process in self._machines.processes(self._leader) if process.pid in listed]
        send_signal(hosts, signal.SIGKILL)
        yield f"{len(hosts)} hosts of the leading machine are killed", False, [self._leader]

    @contextmanager
    def _strike_worker(self, number: signal.Signals) -> Ongoing:
        index = self._any()
        workers = [entry for entry in self._machines.listed(index) if entry.role == "worker"]
        entry = workers[int(self._victims.random() * len(workers))] if workers else None
        found: list[psutil.Process] = [
            process for process in self._machines.processes(index) if entry and process.pid == entry.pid
        ]
        send_signal(found, number)
        yield (
            f"worker {entry.worker} gets {number.name}" if entry and found else "no worker was found",
            False,
            [],
        )
        send_signal(found, signal.SIGCONT)
