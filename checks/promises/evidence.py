"""A record folder: what clients and workers saw of one job, and the faults that were dealt to it.

Times are Unix seconds, so the machines' clocks must agree to well under a second.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import msgspec
from msgspec import Struct

from turncoat.protocol.timing import Timing
from turncoat.spec import load_spec
from turncoat.system.files import salvage_lines
from turncoat.worker.adoptions import REJOINS_FILE, Adoption, Rejoin, read_adoptions

if TYPE_CHECKING:
    from turncoat.lab.roster import Roster

T = TypeVar("T")

CLIENTS, WORKERS, SAMPLES = "clients", "workers", "samples.jsonl"
FAULTS, RECEIPTS, RECALL, METRICS = "faults.jsonl", "receipts.jsonl", "recall.json", "metrics.jsonl"


class Step(Struct, frozen=True):
    step: int
    record_hash: str
    model_hash: str
    inputs: int
    time: float


class Convicted(Struct, frozen=True):
    worker: int
    step: int
    reason: str


class Answer(Struct, frozen=True, omit_defaults=True):
    """One request to one node. `state` is the job's, or "refused" (an HTTP error) or "silent"."""

    asked: float
    answered: float
    state: str
    reason: str = ""
    steps: list[Step] = []
    convicted: list[Convicted] = []
    machines: list[int] = []  # the job's


class Receipt(Struct, frozen=True):
    """A submission that the cluster acknowledged. Its name is also its key."""

    name: str
    id: str
    time: float = 0.0
    state: str = ""  # this and the rest are of its job, when the queue is recalled
    owner: str = ""
    started: float | None = None
    ended: float | None = None
    commits: list[float] = []  # their times, if it is another researcher's


class Recall(Struct, frozen=True):
    """What the cluster said when it was asked for everything again."""

    asked: float
    steps: list[Step]
    jobs: list[Receipt]
    convicted: list[Convicted]
    outcome: str = ""  # the job's state and reason if it had ended, so that no further step was due
    owner: str = ""
    started: float | None = None
    cancelled: float | None = None  # until when a step was due


class Fault(Struct, frozen=True):
    start: float
    end: float
    text: str
    disabling: bool = False  # it leaves no majority of keepers together with over two thirds of the workers
    pauses_worker: bool = False  # while its host runs on, so that it is not started elsewhere
    machines: list[int] = []  # those that are lost to the majority of keepers, if the dealer says


class Measured(Struct, frozen=True):
    """Part of a line of metrics.jsonl."""

    step: int
    caught: list[int]
    distance: float | None
    bound: float | None
    left_out: list[int] | None = None


class Sample(Struct, frozen=True):
    """What all machines held at one moment. Memory is the proportional set size, by role."""

    time: float
    step: int
    memory_bytes: dict[str, int]
    files: int
    disk_bytes: int


@dataclass
class Evidence:
    workers: int
    attackers: set[int]
    recall: Recall
    answers: dict[str, list[Answer]]  # by client
    adoptions: dict[str, list[Adoption]]  # by copy of a worker's log
    receipts: list[Receipt] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    metrics: list[Measured] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)
    rejoins: dict[str, list[Rejoin]] = field(default_factory=dict)  # by copy of a host's log of them
    away_s: float = Timing.away_s  # before the cluster restarts a machine's workers elsewhere
    waits_for_all: bool = False  # as with late = "wait"
    participation: float = 1.0
    has_submitted: bool = False  # whether or not a node acknowledged it
    truants: set[int] = field(default_factory=set)  # the attackers whose script may keep them out of a step

    @property
    def drawn(self) -> int:
        """The workers who are asked in each step, before any top-up."""
        return math.floor(self.participation * self.workers + 0.5)

    def placements(self) -> list[tuple[float, frozenset[int]]]:
        """Each set of machines that the job has had, with the last time that it was seen without it."""
        found: list[tuple[float, frozenset[int]]] = []
        confirmed = told = -math.inf
        answers = (answer for answers in self.answers.values() for answer in answers if answer.machines)
        for answer in sorted(answers, key=lambda answer: answer.asked):
            if found and found[-1][1] == set(answer.machines):
                confirmed = answer.asked
            elif answer.asked > told:  # or else it may be the older news
                found.append((confirmed, frozenset(answer.machines)))
                confirmed, told = answer.asked, answer.answered
        return found

    def placed_during(self, fault: Fault) -> list[frozenset[int]]:
        placements = self.placements()
        ends = [since for since, _ in placements[1:]] + [math.inf]
        spans = zip(placements, ends, strict=False)
        return [machines for (since, machines), end in spans if since <= fault.end and fault.start <= end]

    def gaps(self) -> Iterator[tuple[Step, float]]:
        """Each step, with the time at which the next committed or, if one was due, the record ended."""
        steps = self.recall.steps
        last = self.recall.cancelled if self.recall.outcome else self.recall.asked
        return zip(steps, [step.time for step in steps[1:]] + ([last] if last else []), strict=False)

    def next_start(self, fault: Fault) -> float:
        """Of the first fault after this one has ended."""
        later = (other.start for other in self.faults if other != fault and other.start >= fault.end)
        return min(later, default=math.inf)


def read_lines(path: Path, kind: type[T]) -> list[T]:
    """A last line without a line end is still being written."""
    lines = path.read_bytes().split(b"\n")[:-1] if path.exists() else []
    return [msgspec.json.decode(line, type=kind) for line in lines if line.strip()]


def read_log(path: Path) -> list[Adoption]:
    """After a power loss a file may keep its length and read as zeros, which no worker wrote."""
    return [entry for entry in read_adoptions(path) if entry.joined or any(entry.record + entry.model)]


def read_evidence(
    folder: Path, workers: int, attackers: set[int], waits_for_all: bool, participation: float = 1.0
) -> Evidence:
    logs = sorted((folder / WORKERS).rglob("adopted/*.log"))
    rejoins = sorted((folder / WORKERS).rglob(f"adopted/{REJOINS_FILE}"))
    evidence = Evidence(
        workers,
        attackers,
        msgspec.json.decode((folder / RECALL).read_bytes(), type=Recall),
        {path.stem: read_lines(path, Answer) for path in sorted((folder / CLIENTS).glob("*.jsonl"))},
        {str(path.relative_to(folder)): read_log(path) for path in logs},
        read_lines(folder / RECEIPTS, Receipt),
        read_lines(folder / FAULTS, Fault),
        read_lines(folder / METRICS, Measured),
        read_lines(folder / SAMPLES, Sample),
        {str(path.relative_to(folder)): salvage_lines(path, Rejoin) for path in rejoins},
        waits_for_all=waits_for_all,
        participation=participation,
        has_submitted=(folder / RECEIPTS).exists(),
    )
    evidence.faults = [as_it_strikes(evidence, fault) for fault in evidence.faults]
    return evidence


def read_job(folder: Path, spec_file: Path, sets: Sequence[str] = ()) -> Evidence:
    from turncoat.lab.roster import Roster  # slow to import, and the mirror must start at once

    spec = load_spec(spec_file, sets)
    roster = Roster(spec, spec_file.parent)
    evidence = read_evidence(
        folder, spec.workers, set(roster.attackers), spec.exchange.late == "wait", spec.worker.participation
    )
    evidence.truants = truants_of(roster)
    return evidence


def truants_of(roster: "Roster") -> set[int]:
    """The attackers who withhold, delay or flood, or send nothing usable. A plug-in's `speak` may, too."""
    from turncoat.lab.attacks import disruption, solo  # slow to import

    return {
        worker
        for each in roster.coalitions
        if each.attack.withholds()
        or isinstance(each.attack, disruption.Slow | disruption.Flood | solo.NotFinite)
        or (each.guard and "speak" in each.guard.traits.own)
        for worker in each.members
    }


def as_it_strikes(evidence: Evidence, fault: Fault) -> Fault:
    """A fault also disables a job of which it takes a third of the machines, if those are alike."""
    if any(3 * len(each.intersection(fault.machines)) >= len(each) for each in evidence.placed_during(fault)):
        return msgspec.structs.replace(fault, disabling=True)
    return fault
