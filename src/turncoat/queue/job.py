"""A job as etcd stores it, and as users see it.

    queued -> running <-> paused -> closing -> closed -> deleting

`closing` means that the outcome is settled and the results are not yet on a majority of keepers. A
cancel leads there from any earlier phase. Every change is one compare-and-swap, and the one that settles
the outcome also ends the run in the ledger. So a job ends once, and commits nothing afterwards.
"""

from typing import Literal

from msgspec import Struct

from turncoat.protocol.lead import Slow
from turncoat.queue.policy.pool import Resources, Scaling, Trial
from turncoat.system.release import RELEASE

FORMAT, BOARD_FORMAT = 1, 2
KEEP_DAYS = 400.0  # how long an ended job is kept, unless the nodes are told otherwise
NODE_FOLDER = "node"  # of the queue's files, within a machine's folder

Phase = Literal["queued", "running", "paused", "closing", "closed", "deleting"]
Outcome = Literal["finished", "diverged", "failed", "cancelled"]
Loss = Literal["wiped", "cut", "unreadable", "crashed"]  # of outputs
JobState = Literal["queued", "starting", "running", "stalled", "paused", Outcome]
OUTCOMES: dict[str, Outcome] = {"finished": "finished", "diverged": "diverged", "failed": "failed"}  # of runs


class Segment(Struct, frozen=True, array_like=True):
    """A blob with the next lines of a live job's logs."""

    name: str
    ends: tuple[int, ...]  # each log's size with it
    steps: int  # lines of steps.jsonl, up to its end
    measured: int  # and of metrics.jsonl


class Speed(Struct, frozen=True, array_like=True):
    """What an ended job's steps took."""

    width: int
    step_s: float
    inputs_s: float  # of that, until the median machine had its own inputs


class Measure(Struct, frozen=True):
    """The figure that a job is ranked by."""

    name: str
    value: float
    is_share: bool


class Job(Struct, frozen=True, kw_only=True, omit_defaults=True):
    format: int
    id: str
    run: str  # its name in the ledger and on disk
    name: str
    owner: str
    submission: str  # the id of the submission's first job
    package: str  # the blob that holds the submission
    plugins: bool = False  # whether it runs code of its own
    has_outputs: bool = False  # relative ones, which are kept with its results
    whole_by_default: bool = False  # its spec's `defense.scope`. Not so for jobs queued by 0.2.0 or before
    defaults_of_0_4: bool = False  # whether keys that its spec leaves out have the defaults of 0.4.0
    edition: int = 0  # of the release that took it, whose flaws it keeps
    workers: int
    steps: int
    need: Resources
    width: int = 0  # how many machines it wants. Jobs queued by 0.3.3 or before want all
    exact: bool = False  # whether its owner chose that
    step_s: float  # estimated at first, measured once it has run
    scaling: Scaling | None = None  # if it may borrow machines. No job queued by 0.7.0 or before may
    kind: str = ""  # as in `widths.py`
    speed: Speed | None = None
    submitted: float
    behind: int = 0  # the newest job's id when this one was last sent to the back of its owner's line
    setbacks: int = 0  # how often that has happened since its last commit
    phase: Phase = "queued"
    machines: tuple[int, ...] = ()  # where it runs or last ran, in the order of their workers
    borrowed: int = 0  # how many of those, which are the last, it has only while they are idle
    leaving: tuple[
        int, ...
    ] = ()  # removed or returned ones, whose hosts stay to hand over momenta and copies
    trial: Trial | None = None
    left_at: int = 0  # the step after which no replay needs those
    unfit: tuple[int, ...] = ()  # machines that it has turned away
    turns: int = 0  # how often it was started or resumed
    bundle: str | None = None  # the manifest's blob, set once a majority of keepers has the bundle
    keyed_under: str = ""  # names the cluster's secret that its workers' keys follow from. Empty up to 0.6.0
    step: int = 0  # as of the last change of phase
    outcome: Outcome | None = None
    reason: str = ""
    started: float | None = None
    ended: float | None = None
    accuracy: float | None = None
    measure: Measure | None = None  # if that is not its accuracy
    overflow: str = ""  # such as "rmse ∞", in place of a measure that is no number
    results: dict[str, str] = {}  # file name: blob. Until it closes, only packs of outputs
    counts_stays: bool = False  # whether `outputs_due` is complete. Not so if 0.8.0 started it
    outputs_due: dict[str, int] = {}  # stay: the machine that has yet to hand it over (files/outbox.py)
    outputs_size: dict[int, tuple[int, int]] = {}  # machine: the bytes and files that it has handed over
    outputs_lost: dict[Loss, tuple[int, ...]] = {}  # the machines where that has happened
    logs: tuple[Segment, ...] = ()  # what a majority of keepers has of them, until it closes
    closed: float = 0.0  # by the latest of the keepers' clocks

    def placed(self, count: int) -> tuple[int, ...]:
        """Its machines, among the `count` of the cluster. A job started by 0.3.3 or before has all."""
        machines = tuple(machine for machine in self.machines if machine < count)
        return machines or tuple(range(count if self.started else 0))

    @property
    def scored(self) -> int:
        """No scorer will need the model of any step up to this one again."""
        return (self.logs[-1].measured if self.logs else 0) if self.live else self.steps

    @property
    def waiting(self) -> bool:
        return self.phase in ("queued", "paused")

    @property
    def live(self) -> bool:
        return self.phase not in ("closed", "deleting")


def id_of(run: str) -> str:
    return run.partition("-")[0]


def place_in_line(job: Job) -> tuple[int, bool]:
    return max(int(job.id), job.behind), job.behind > 0


class JobView(Struct, frozen=True, kw_only=True):
    """What the HTTP interface says of a job."""

    id: str
    name: str
    owner: str
    submission: str
    state: JobState
    reason: str
    cause: str = ""  # the reason without a traceback or a machine's folders
    step: int
    steps: int
    workers: int
    machines: list[int] = []
    steps_per_s: float | None
    wait_s: float | None
    takes_s: float | None = None  # once it has started, if it waits
    submitted: float
    started: float | None
    ended: float | None
    accuracy: float | None
    measure: Measure | None = None
    overflow: str = ""
    run: str = ""  # as in its manifest

    @property
    def over(self) -> bool:
        return self.state in ("finished", "diverged", "failed", "cancelled")


class Health(Struct, frozen=True, kw_only=True):
    """What a node writes to etcd every second."""

    format: int = FORMAT
    release: str = ""  # those up to 0.7.0 do not say
    time: float = 0.0
    keep_days: float = 0.0
    load: float = 0.0
    memory_bytes: int = 0
    memory_free_bytes: int = 0
    disk_bytes: int = 0
    disk_free_bytes: int = 0
    jobs: list[str] = []  # that have a host here
    ended: list[str] = []  # jobs whose host here has seen their end
    refused: dict[str, str] = {}  # job: why its host was turned away
    unsuited: list[str] = []  # those of them that did not get to work here, as for another arithmetic
    problem: str = ""  # of the machine itself
    job_problems: dict[str, str] = {}  # job: why its host cannot start here, or keeps failing
    listed: int = 0  # machines in its cluster file. Releases up to 0.4.0 do not say
    can_host: bool = True  # its disk takes writes, and it reaches a majority of keepers
    can_schedule: bool = True  # and of their nodes
    stopped: bool = True  # a keeper's last word if it is told to stop. Releases up to 0.3.2 do not say


class MachineView(Health, frozen=True, kw_only=True):
    machine: int
    url: str
    up: bool
    leaving: bool = False
    keeper: bool
    scheduler: bool
    cores: float
    gpus: int = 0
    slow: list[Slow] = []  # as the jobs that run on it find it


class Pace(Struct, frozen=True, array_like=True):
    """How a running job is doing."""

    step: int = 0
    state: Literal["starting", "running", "stalled"] = "starting"
    reason: str = ""
    steps_per_s: float | None = None
    ran_s: float = 0.0
    silent_s: float = 0.0
    worked_s: float = 0.0  # since the first commit of its turn
    slow: tuple[Slow, ...] = ()


class Board(Struct, frozen=True, kw_only=True):
    """What the scheduler writes to etcd every second. Writing it is also how a node holds that office."""

    format: int = BOARD_FORMAT
    release: str = RELEASE  # the cluster's: see `releases.py`
    machine: int | None = None
    usage: dict[str, float] = {}
    paces: dict[str, Pace] = {}
    problems: dict[str, str] = {}  # job: what keeps the scheduler from getting on with it
    shunned: list[int] = []  # machines that lately could not commit a job's step
    hindering: dict[str, list[int]] = {}  # job: keepers whose machines kept it from being prepared or scored
