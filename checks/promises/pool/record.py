"""What the clients of a pool sent and got back. Each job also has a record folder of its own, in jobs/ID."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from checks.promises.evidence import FAULTS, RECALL, Evidence, Fault, read_job, read_lines
from checks.promises.machines import KEEPERS
from turncoat.queue.job import JobView

REQUESTS, FETCHES, BUSY, AFTERMATH = "requests.jsonl", "fetches.jsonl", "busy.jsonl", "aftermath.json"
JOBS, SPEC, RUN, EVENTS = "jobs", "spec.toml", "run", "events.jsonl"
ROUGH = "rough"  # a file that marks a record of that load
KEEP_DAYS = 500  # not the default
REPEATED_STEPS = 13  # of a job, by a branch of it
LACK = "its outputs lack"  # begins the end of a reason
ADMIN, STRANGER, REVOKED = "admin", "stranger", "revoked"  # who asks, besides the researchers
ORDERLY = "all machines are stopped"
CHANGED = "changed"  # ends the name of a spec that is sent under another's key

Cases = Iterator[tuple[bool, str]]


class Request(Struct, frozen=True):
    who: str
    machine: int
    method: str
    path: str
    asked: float
    answered: float
    status: int  # 0 without an answer
    body: Any = None
    sent: Any = None

    @property
    def job(self) -> str | None:
        return found[1] if (found := re.match(r"/api/jobs/(\d+)", self.path)) else None

    def __str__(self) -> str:
        return f"{self.method} {self.path} by {self.who} on machine {self.machine} at {self.asked:.1f}"


class Fetch(Struct, frozen=True):
    job: str
    folder: str  # below the record
    asked: float
    answered: float
    error: str = ""


class Aftermath(Struct, frozen=True):
    """What the machines held once the faults were over and every job had ended."""

    time: float
    keepers_ready: bool
    folders: list[str]  # of jobs, as MACHINE/PLACE/RUN
    commits: dict[
        str, list[str]
    ]  # by run, a hash of each keeper's log of them and of its lasting files' names
    tracebacks: dict[str, str]  # by log, the end of its first
    snapshots: dict[str, list[list[int]]] = {}  # by run, the steps of each keeper's checkpoints


@dataclass
class Pool:
    folder: Path
    requests: list[Request]
    faults: list[Fault]
    fetches: list[Fetch] = field(default_factory=list)
    jobs: dict[str, Evidence] = field(default_factory=dict)
    aftermath: Aftermath | None = None
    is_rough: bool = False

    def granted(self, method: str, pattern: str) -> Iterator[Request]:
        requests = (each for each in self.requests if each.method == method and each.status == 200)
        return (each for each in requests if re.fullmatch(pattern, each.path))

    @cached_property
    def views(self) -> dict[str, list[tuple[Request, JobView]]]:
        """By job, whatever the listings said of it, in the order in which they were asked for."""
        found = defaultdict(list)
        for request in sorted(self.granted("GET", "/api/jobs"), key=lambda each: each.asked):
            for view in msgspec.convert(request.body["jobs"], list[JobView]):
                found[view.id].append((request, view))
        return dict(found)

    @cached_property
    def followed_views(self) -> dict[str, list[tuple[Request, JobView]]]:
        """The same of the requests for a job's steps."""
        found = defaultdict(list)
        for request in self.granted("GET", r"/api/jobs/\d+/steps.*"):
            view = msgspec.convert(request.body["job"], JobView)
            found[view.id].append((request, view))
        return dict(found)

    @cached_property
    def keepers(self) -> int:
        listings = (request.body["machines"] for request in self.granted("GET", "/api/machines"))
        return max((sum(each["keeper"] for each in listed) for listed in listings), default=KEEPERS)

    @cached_property
    def receipts(self) -> dict[str, Request]:
        """By job, the first request that acknowledged it."""
        latest_first = sorted(self.granted("PUT", "/api/submissions/.*"), key=lambda each: -each.answered)
        return {job: request for request in latest_first for job in request.body["jobs"]}

    @cached_property
    def deletions(self) -> dict[str, float]:
        """When its owner first asked for each."""
        asked = (each for each in self.requests if each.method == "DELETE" and each.who != STRANGER)
        return {each.job: each.asked for each in sorted(asked, key=lambda each: -each.asked) if each.job}

    def spec(self, job: str) -> dict[str, Any]:
        """As it was submitted."""
        return dict(self.receipts[job].sent["specs"][0]) if job in self.receipts else {}

    def reason(self, job: str, told: str) -> str:
        """Without what its outputs lack, if it has any. That changes when a machine returns with them."""
        return told.partition(LACK)[0].removesuffix("; ") if self.spec(job).get("outputs") else told

    def unattacked(self) -> list[str]:
        """The jobs of which an unchanged branch must repeat the steps."""
        waiting = (job for job, each in self.jobs.items() if each.waits_for_all and not each.attackers)
        return [job for job in waiting if len(self.jobs[job].recall.steps) > REPEATED_STEPS]

    def is_kept(self, job: str, time: float) -> bool:
        return time < self.deletions.get(job, math.inf)

    def near(self, start: float, end: float, after_s: float = 0.0) -> list[Fault]:
        """The faults that met this time, or had ended only so long before."""
        return [fault for fault in self.faults if fault.start < end and start < fault.end + after_s]

    def due(self, start: float, end: float, limit_s: float) -> float:
        """For a wait from `start` to `end`, whose limit counts from the end of any fault in it."""
        return limit_s + max([start, *(fault.end for fault in self.near(start, end))])

    def announced(self, job: str, time: float) -> int:
        """The last step of which any client had been told by then."""
        clients = self.jobs[job].answers.values() if job in self.jobs else ()
        told = (answer for answers in clients for answer in answers if answer.steps)
        return max((answer.steps[-1].step for answer in told if answer.answered < time), default=0)

    def run(self, job: str) -> Path:
        return self.folder / JOBS / job / RUN


def read_pool(folder: Path) -> Pool:
    recalled = sorted(
        (path.parent for path in folder.glob(f"{JOBS}/*/{RECALL}")), key=lambda job: int(job.name)
    )
    return Pool(
        folder,
        read_lines(folder / REQUESTS, Request),
        read_lines(folder / FAULTS, Fault),
        read_lines(folder / FETCHES, Fetch),
        {job.name: read_job(job, job / SPEC) for job in recalled},
        msgspec.json.decode(path.read_bytes(), type=Aftermath)
        if (path := folder / AFTERMATH).exists()
        else None,
        (folder / ROUGH).exists(),
    )
