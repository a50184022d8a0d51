"""The two places where the lab enters a run. The base classes are a run without attackers.

A `Conduct` lives in a worker's process and decides what that worker says. A `Lab` lives beside each
host. The state machines see neither: they learn how many inputs are held back, and carry notes
that they cannot read.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Literal

from msgspec import Struct

from turncoat.defenses.context import Context
from turncoat.defenses.pieces import Pieces
from turncoat.protocol.entries import Entries
from turncoat.protocol.record import Conviction
from turncoat.protocol.statements import Kind, Signed, Signer, Statement
from turncoat.spec.layout import Bytes, Floats
from turncoat.spec.memory import Memory
from turncoat.spec.seeds import derive

if TYPE_CHECKING:
    from turncoat.defenses import Combined
    from turncoat.training.task import Task

Phase = Literal["send", "seal", "combine", "audit", "commit", "apply"]


@dataclass
class InputJob:
    """One request for a worker's input. Only `out` is writable."""

    task: "Task"
    step: int
    worker: int
    model: Floats
    parent: Bytes | None  # the worker's momentum. Attack plug-ins of stored runs know it by this name
    out: Bytes
    crafted: Sequence[Bytes] = ()  # for a held worker: what `Lab.craft` returned, as encoded inputs
    draft: bool = False  # the result goes to the lab, not to the protocol
    patience_s: float = 0.0  # how long the last seal was prepared to wait
    state: Floats | None = None  # of which `model` is a row

    def __post_init__(self) -> None:
        if self.parent is None:
            self.parent = self.task.initial_momentum(self.worker)


@dataclass
class Reply:
    """A statement on its way to the host, with the means to make other frames."""

    signed: Signed
    signer: Signer
    frame: Callable[[Signed], bytes]  # the frame that answers this request with that statement
    patience_s: float
    asked_at: float  # on time.monotonic()

    @property
    def statement(self) -> Statement:
        return self.signed.statement


class Part(Struct, frozen=True):
    """Where a conduct departs from an honest worker's in a step. Its other methods need not be called."""

    decides: frozenset[Kind] = frozenset()
    speaks: bool = False  # whether `speak` may do anything but answer at once
    copies: int | None = None  # the crafted vector that `write_input` would only copy, whose hash is known
    may_decline: bool = False  # then it copies that only if `repeats` says so


HONEST = Part()


class Conduct:
    """An honest worker. Returning None means saying nothing."""

    def part(self, step: int) -> Part:
        return HONEST

    def repeats(self, job: InputJob) -> bool:
        return False

    def write_input(self, job: InputJob) -> float | None:
        """Fill `job.out` and return the batch's loss. The worker then commits to those bytes."""
        return job.task.compute_input(job.model, job.step, job.worker, job.parent, job.out)

    def audit(self, step: int, target: int, committed: bytes, recompute: Callable[[], bytes]) -> bytes | None:
        """The digest to sign for the input of `target`, who committed to `committed`."""
        return recompute()

    def own(self, step: int, result: Floats) -> Floats | None:
        """The result to sign for a slice."""
        return result

    def speak(self, reply: Reply) -> Iterable[bytes]:
        """The frames to send. The host takes the first one that answers the request."""
        return [reply.frame(reply.signed)]


@dataclass(frozen=True)
class Seen:
    """The inputs that the lab was shown before its held workers sent theirs."""

    workers: tuple[int, ...]  # ascending; drafts included
    resets: tuple[int, ...]  # those among them whose momentum was reset

    def __hash__(self) -> int:
        """Thousands of workers share one, which names thousands."""
        return hash((len(self.workers), self.resets))


@dataclass(frozen=True)
class Before:
    """What the committed steps say as a step begins."""

    convicted: Collection[int] = ()
    context: Context = field(default_factory=Context)  # the defense's, which holds the run's memory


AT_FIRST = Before()


class Sent(Struct, gc=False):
    """An input that this host accepted."""

    worker: int
    digest: bytes
    loss: float
    data: Bytes
    seen: Seen | None  # for a held worker


@dataclass
class Roles:
    """Who does what on one machine as a phase begins."""

    leader: bool
    owners: Sequence[int] = ()
    auditors: Sequence[int] = ()
    pids: dict[int, int] = field(default_factory=dict)  # by worker
    referee_pids: Sequence[int] = ()
    machines: Sequence[int] = ()  # the members of the attempt
    on_killed: Callable[[Collection[int]], None] = lambda workers: None  # to be told whom a fault ends


PhaseHook = Callable[[int, Phase, Callable[[], Roles]], None]  # called as a step's phase begins on a host


class Lab:
    """`craft`, `learn` and `observe` run on every host at once, each on its own slices (see `Pieces`).

    They run in threads. `observe` of one step may overlap any call for the same or the next step,
    and a call may be abandoned midway and made again with other inputs.
    """

    needs_stripes = False  # whether it asks more of `Pieces` than the sums exchange can answer
    learns = False  # whether `learn` does anything
    reads_convictions = True  # whether `craft` or `learn` may, apart from who is expelled
    may_craft_in_vain = False  # whether nobody would notice a `craft` that comes early, or to nothing

    def script(self, worker: int) -> bytes:
        """What a worker's process is told about its conduct. It must not hold the run's seed."""
        return b""

    def plugins(self) -> list[str]:
        """The files whose code scripts will call. They tell nobody who attacks."""
        return []

    def has_plugin(self, worker: int) -> bool:
        """Whether its script runs a researcher's code."""
        return False

    def objection(self, step: int, convictions: Collection[Conviction]) -> str:
        """Why the run must fail, if one of these workers has followed the protocol."""
        return ""

    def poisons(self, worker: int) -> bool:
        """Whether it is an attack's data on which this worker's input may overflow, with any model."""
        return False

    def sets_statistics(self, step: int, worker: int) -> bool:
        """Whether its report on the running statistics counts. Only scores read those."""
        return True

    def first(self, step: int) -> Collection[int]:
        """Workers who go first in the step's line, and so are drawn."""
        return ()

    def held(self, step: int) -> Collection[int]:
        """Workers who are asked for their input only after `craft`."""
        return ()

    def drafts(self, step: int) -> Collection[int]:
        """Held workers who first write a draft, which `craft` sees in place of their input."""
        return ()

    def copies(self, step: int) -> Mapping[int, int]:
        """Which crafted vector each held worker will probably send unchanged, for those who will."""
        return {}

    def craft(self, step: int, pieces: Pieces, start: Floats, before: Before = AT_FIRST) -> list[Floats]:
        """Vectors for the held workers, as (S, width) parts, from the inputs that have arrived.

        `start` is the last aggregate. Vector k reaches them encoded with `crafted_seed(step, k)`.
        """
        return []

    def learn(
        self,
        step: int,
        pieces: Pieces,
        start: Floats,
        before: Before,
        entries: Entries,
        combined: "Combined",
    ) -> Memory:
        """The sections of the run's memory that this seal changes for the lab. All hosts get the same."""
        return {}

    def begin_honest_mean(self, step: int, pieces: Pieces) -> Callable[[], Floats] | None:
        """For `observe`. Called before the defense, it lets the hosts' messages travel with the defense's."""
        return None

    def observe(
        self,
        step: int,
        pieces: Pieces,
        start: Floats,
        combined: "Combined",
        honest_mean: Callable[[], Floats] | None = None,
    ) -> bytes:
        """Measure the sealed inputs and their aggregate on this host's slices."""
        return b""

    def note(self, step: int, sent: Sequence[Sent], observed: bytes) -> bytes:
        """This host's part of the lab's file for one seal. A file has the final seal's notes last."""
        return b""


def crafted_seed(step: int, index: int) -> bytes:
    return derive(0, "crafted", step, index)
