"""What every attack is: its settings, and the hooks by which it departs from the protocol.

An attack's fields are the keys of its table. A hook runs only for a worker that strikes in that step,
and its result must be a function of its arguments, because any process may have to repeat it.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Annotated, Any, ClassVar, Literal

import numpy as np
from msgspec import Meta, Struct

from turncoat.kernels.codec import encode_varied
from turncoat.lab.attacks.encoded import write_slices
from turncoat.lab.attacks.noise import fixed_sequence, quick_normal, run_starts
from turncoat.lab.attacks.view import SealedView, View, may_read_pieces, read_only_state
from turncoat.protocol.statements import Kind
from turncoat.spec import PluginError
from turncoat.spec.layout import Floats
from turncoat.spec.memory import Buffer
from turncoat.spec.schema import Count, Positive, Spec
from turncoat.spec.seeds import derive
from turncoat.worker.hooks import InputJob, Reply

MAX_FACTOR = 1e35  # also refuses NaN and infinity
Number = Annotated[float, Meta(ge=-MAX_FACTOR, le=MAX_FACTOR)]
Size = Annotated[float, Meta(ge=0, le=MAX_FACTOR)]
Range = Annotated[list[Positive], Meta(min_length=2, max_length=2)]  # a tuple in a union crashes msgspec
Batch = tuple[Any, Any]  # examples and labels, as tensors
Tamper = Callable[[Any, Any], Batch]

NO_LOSS = 0.0  # reported by an attacker that computes none; only honest losses are measured
TOLD_TRUTH = -(2.0**100)  # and by one whose attack has left it the true input


class Declined:
    """What a plug-in's `craft` or `write_input` returns to have the true input sent."""


DECLINE = Declined()


@dataclass(frozen=True)
class Turn:
    """One worker striking in one step."""

    step: int
    worker: int
    seed: bytes  # of this attack, worker and step
    section: Buffer | None = None  # of the run's memory; only a request for an input comes with it
    flaws: Collection[str] = ()  # the spec's
    has_batches: bool = False  # whether the worker may train on several in this step

    @cached_property
    def state(self) -> Mapping[Any, Any]:
        """As `learn` left it after the step before."""
        if self.section is None:
            raise PluginError("An attack can read turn.state only in write_input.")
        return read_only_state(self.section)


class Attack(Struct, kw_only=True, dict=True):
    """The fields here say who attacks and when. The hooks here are honest."""

    same_as: Count | None = None  # in place of share, count or ids: the workers of an earlier table
    placement: Literal["spread", "together"] = "spread"
    period: Positive = 1  # strike in the first `burst` steps of every `period`
    burst: Positive = 1
    strikers: Positive | Range | None = None  # how many strike in a step, or a range
    in_unison: bool = False  # one toss of `chance` decides for all
    always_drawn: bool = False  # in each step in which they strike

    def __post_init__(self) -> None:
        if self.burst > self.period:
            raise ValueError(f"burst ({self.burst}) cannot be longer than period ({self.period}).")
        if isinstance(self.strikers, list) and self.strikers[0] > self.strikers[1]:
            raise ValueError("strikers must be [fewest, most].")

    def withholds(self) -> bool:
        """Whether it may leave a request unanswered."""
        return False

    def is_replayed(self) -> bool:
        """Whether its inputs follow from the committed steps. Otherwise they are stored as bytes."""
        return True

    def poisons(self) -> bool:
        """Whether it rewrites its workers' data before the run, and then follows the protocol."""
        return False

    def touches(self, kind: Kind) -> bool:
        """Whether it decides the content of this kind of statement."""
        return self.overrides({"input": "write_input", "audit": "audit", "slice": "own"}[kind])

    def overrides(self, hook: str) -> bool:
        return getattr(type(self), hook) is not getattr(Attack, hook)

    def had_occasion(self, *, audited: bool, false_target: bool) -> bool:
        """Whether a scheduled strike took place, given whether the worker was drawn and whom it audited."""
        return True

    def conventions(self, spec: Spec, attackers: int) -> str | None:
        """The definition in use, where the field has several."""
        return None

    def poison(self, x: Any, y: Any, classes: int) -> Batch:
        """A shard as its worker will train on it."""
        return x, y

    def with_trigger(self, x: Any, y: Any) -> Batch:
        """Every example with a backdoor's trigger, and the labels that it is to bring. It may change both."""
        return x, y

    def learn(self, view: SealedView, state: dict[Any, Any]) -> None:
        """Change `state` in the light of a sealed step, whether or not anybody struck in it."""

    def learns(self) -> bool:
        return self.overrides("learn")

    def write_input(self, job: InputJob, turn: Turn) -> float | None:
        """Fill `job.out` and return a loss, or return None to send nothing."""
        return job.task.compute_input(job.model, job.step, job.worker, job.parent, job.out)

    def audit(self, turn: Turn, committed: bytes, recompute: Callable[[], bytes]) -> bytes | None:
        """The digest to sign for an input whose sender committed to `committed`."""
        return recompute()

    def own(self, turn: Turn, result: Floats) -> Floats | None:
        """The result to sign for a slice."""
        return result

    def speak(self, turn: Turn, reply: Reply, frames: Iterable[bytes]) -> Iterable[bytes]:
        """What to send in place of `frames`, which hold the answer."""
        return frames


class CraftedAttack(Attack, kw_only=True):
    """An attack that looks at other inputs first. The lab crafts one vector, and its workers copy it."""

    sees: Literal["all", "coalition"] = "all"
    jitter: Annotated[float, Meta(ge=0, le=1000)] = (
        0.0  # each worker multiplies by 1 + jitter × its own noise
    )

    vectors: ClassVar[int] = 1

    def needs_pieces(self) -> bool:
        """Whether `craft` reads single pieces, rather than only sums and distances."""
        return may_read_pieces(type(self).craft)

    def tries_defense(self) -> bool:
        """Whether it aims at what the defense will do, which depends on other attackers' inputs too."""
        return False

    def craft(self, view: View) -> Floats | Declined:
        """This host's slices of the vector: (S, width), or (vectors, S, width)."""
        raise NotImplementedError(f"{type(self).__name__} does not define craft")

    def remember(self, view: View) -> None:
        """See the honest inputs of a sealed step, and keep something of them in this host alone."""

    def is_replayed(self) -> bool:
        return type(self).remember is CraftedAttack.remember

    def only_copies(self) -> bool:
        return type(self).write_input is CraftedAttack.write_input and not self.jitter

    def write_input(self, job: InputJob, turn: Turn) -> float | None:
        is_stock = all(
            getattr(type(self), name) is getattr(CraftedAttack, name) for name in ("vary_crafted", "jittered")
        )
        if self.jitter and is_stock and job.task.layout.encoding == "int8":
            _write_jittered(job, turn, self.jitter)
        elif self.jitter:
            write_slices(job, turn.seed, partial(self.vary_crafted, turn), job.crafted[0])
        else:
            np.copyto(job.out, job.crafted[0])
        return NO_LOSS

    def vary_crafted(self, turn: Turn, slices: range, *vectors: Floats) -> Floats:
        """What one worker makes of this stripe of the crafted vectors, which may be overwritten."""
        return self.jittered(turn, slices, vectors[0])

    def jittered(self, turn: Turn, slices: range, values: Floats) -> Floats:
        """These slices of the crafted vector as one worker sends them. `values` is overwritten."""
        if self.jitter:
            values *= quick_normal(derive(turn.seed, "jitter", slices.start), values.shape, 1.0, self.jitter)
        return values


def _write_jittered(job: InputJob, turn: Turn, jitter: float) -> None:
    """The bits of `CraftedAttack.jittered`, in one pass."""
    layout = job.task.layout
    stripes = layout.stripes_in(range(layout.slices))
    starts = np.concatenate([run_starts(derive(turn.seed, "jitter", s.start), len(s)) for s in stripes])
    job.out[: layout.scales_bytes] = 0
    encode_varied(
        layout, job.crafted[0], fixed_sequence(layout.width, 1.0, jitter), starts, job.out, turn.seed
    )
