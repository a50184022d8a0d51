"""What a crafted attack sees: some inputs of one step, on this host's slices.

Arrays lead with the slice axis. Every host runs a built-in attack at once, so a figure about the whole
vector must come from `total`, and the sequence of such calls must not depend on one host's values. A plug-in
is shown all slices (lab/plugin/whole.py).
"""

import dis
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import pairwise as in_pairs
from types import MappingProxyType
from typing import Any, NamedTuple, cast

import numpy as np

from turncoat.defenses import Combined, Context, Defense, LocalPieces, Pieces, combine, squared_distance
from turncoat.defenses.local import local
from turncoat.defenses.pieces import Array, Doubles, total
from turncoat.defenses.weights import weights_to_average
from turncoat.kernels.codec import encode
from turncoat.lab.attacks.encoded import clear_padding
from turncoat.lab.attacks.noise import normal, stand_ins
from turncoat.protocol.record import Draw
from turncoat.spec.layout import Floats
from turncoat.spec.memory import Buffer, unpack_state
from turncoat.spec.schema import Spec
from turncoat.spec.seeds import derive
from turncoat.system.floats import with_floats
from turncoat.worker.hooks import crafted_seed

# What the sums exchange, which brings no host the pieces, can answer.
WITHOUT_PIECES = {
    *(
        "spec",
        "step",
        "seed",
        "slices",
        "count",
        "senders",
        "members",
        "coalition_size",
        "convicted",
        "state",
    ),
    *("start", "mean", "deviation", "distances", "total", "gather", "noise"),
    *("aggregate", "weights", "admitted", "auditors", "audited"),
}


def asked_of_view(hook: Any) -> set[str] | None:
    """The names that a method reads of its view, or None if it does anything else with that."""
    if hasattr(hook, "asked_of_view"):  # it stands in for a plug-in's
        return cast(set[str] | None, hook.asked_of_view)
    code = getattr(hook, "__code__", None)
    if code is None or code.co_argcount < 2 or (view := code.co_varnames[1]) in code.co_cellvars:
        return None
    asked = set()
    for use, then in in_pairs(dis.get_instructions(code)):
        names = use.argval if isinstance(use.argval, tuple) else (use.argval,)  # some load two at once
        if "LOAD_FAST" in use.opname and view in names:
            if view in names[:-1] or then.opname not in ("LOAD_ATTR", "LOAD_METHOD"):
                return None
            asked.add(then.argval)
    return asked


def may_read_pieces(hook: Callable[..., Any]) -> bool:
    """False if a method does nothing with its view but ask for such things."""
    asked = asked_of_view(hook)
    return asked is None or not asked <= WITHOUT_PIECES


def may_ask(hook: Callable[..., Any], *names: str) -> bool:
    asked = asked_of_view(hook)
    return asked is None or not asked.isdisjoint(names)


def read_only_state(section: Buffer) -> Mapping[Any, Any]:
    """So that a hook which means to change it says so at once."""
    state = unpack_state(section)
    for value in state.values():
        if isinstance(value, np.ndarray):
            value.flags.writeable = False
    return MappingProxyType(state)


def squared_lengths(vector: Floats) -> Doubles:
    """(S,) for (S, width)."""
    return squared_distance(vector, None)


class Tried(NamedTuple):
    """What the defense would make of a vector."""

    aggregate: Floats  # (S, width)
    weight: float | None  # of the senders together, if the defense gives weights


@dataclass(frozen=True)
class View:
    spec: Spec
    defense: Defense
    step: int
    seed: bytes  # of this attack, the same in every step
    pieces: Pieces  # at least one input
    start: Floats  # the last aggregate
    senders: Sequence[int]  # who will send the crafted vector
    members: frozenset[int]
    convicted: frozenset[int] = frozenset()  # in earlier steps
    section: Buffer = b""  # of the run's memory
    context: Context = field(default_factory=Context)  # the defense's
    vector_index: int = 0  # among the step's crafted vectors
    known_mean: Floats | None = None
    company: Pieces | None = None  # the inputs seen and those that other attackers send, if any are known
    unseen: Sequence[int] = ()  # attackers whose inputs are not known yet
    resting: int = 0  # members who take part in the step, and are not among the senders

    @property
    def coalition_size(self) -> int:
        return len(self.members)

    @cached_property
    def state(self) -> Mapping[Any, Any]:
        """As `learn` left it after the step before."""
        return read_only_state(self.section)

    @property
    def slices(self) -> range:
        return self.pieces.slices

    @property
    def count(self) -> int:
        return len(self.pieces)

    @property
    @with_floats()
    def _moments(self) -> tuple[Floats, Floats]:
        if "_moments" not in vars(self):  # no cached_property, whose lock all views would share meanwhile
            vars(self)["_moments"] = mean, deviation = self.pieces.moments(self.defense.lab_rounding)
            mean.flags.writeable = deviation.flags.writeable = False
        return cast(tuple[Floats, Floats], vars(self)["_moments"])

    @property
    def mean(self) -> Floats:
        return self._moments[0] if self.known_mean is None else self.known_mean

    @property
    def deviation(self) -> Floats:
        """Each coordinate's sample deviation (divisor count - 1)."""
        return self._moments[1]

    @property
    def measured_mean(self) -> Floats | None:
        """The mean, if somebody has already paid for it."""
        return self.mean if "_moments" in vars(self) else None

    @with_floats()
    def distances(self, point: Floats) -> Doubles:
        """(S, count) squared distances of the pieces from a point."""
        if point is None or point is self.start:
            return self.pieces.distances(point)
        point = np.array(point, np.float32, order="C")
        if point.shape != self.start.shape:
            raise ValueError(f"a point has shape {self.start.shape}, not {point.shape}")
        return self.pieces.distances(point)

    @with_floats()
    def total(self, per_slice: Doubles) -> Doubles:
        """The sum of (S, ...) figures over all slices of all hosts."""
        return self.pieces.whole(per_slice).copy()  # the exchange may still be sending its own

    def gather(self, part: Array) -> Array:
        """(slices, ...): the (S, ...) arrays of all hosts, joined. Its rows `slices` are the part here."""
        return self.pieces.collect(lambda: np.ascontiguousarray(part), np.concatenate)[0].copy()

    @with_floats()
    def try_vector(self, vector: Floats) -> Tried:
        """Run the deployed defense on the step's inputs, with the senders sending this (S, width) vector."""
        combined = combine(self.defense, self.pieces_with(vector), self.start, self.context)
        weights, slots = self._by_input(combined), self._room_for_tries[1]
        return Tried(
            combined.aggregate.copy(),
            None if weights is None else float(total(weights[slots == slots.max()])),
        )

    @with_floats()
    def pieces_with(self, vector: Floats) -> LocalPieces:
        """The step's inputs if the senders sent this vector. They last until the next call."""
        workers, slots, values, scales = self._room_for_tries
        layout, sent = self.pieces.layout, np.array(vector, np.float32, order="C")
        clear_padding(layout, self.slices, sent)
        seed = crafted_seed(self.step, self.vector_index)
        encode(sent, scales[:, -1], values[:, -1], seed, self.slices.start)
        scales[np.isnan(scales[:, -1]), -1] = 0  # what is not finite counts as zeros
        return LocalPieces(layout, self.slices, values, scales, slots, workers, self.pieces.link)

    @cached_property
    def _room_for_tries(self) -> tuple[Array, Array, Array, Floats]:
        """A copy of the pieces, and one more slot that the senders share."""
        met = local(self.as_met().pieces)
        kept = np.flatnonzero(~np.isin(met.workers, self.senders))  # drafts give way to the vector
        workers = np.append(met.workers[kept], np.array(self.senders, np.int64))
        order = np.argsort(workers)
        values, scales = met.select(kept).copy_with_spare_slots(1)
        return workers[order], np.minimum(order, len(kept)), values, scales

    def shift_from_host(self, direction: Floats) -> float | None:
        """`strongest_shift`, for a view in a process that cannot run the defense."""
        return None

    def as_met(self) -> "View":
        """With the same mean, and all the inputs that the defense will get beside the senders'."""
        if self.company is None and not self.unseen:
            return self
        met = local(self.pieces if self.company is None else self.company)
        met = self._with_stand_ins(met) if self.unseen else met
        return replace(self, pieces=met, known_mean=self.mean, company=None, unseen=())

    def _with_stand_ins(self, met: LocalPieces) -> LocalPieces:
        (values, scales), mean = met.copy_with_spare_slots(len(self.unseen)), self.mean

        def make_up(position: int) -> None:
            seed = derive(self.seed, "unseen", self.slices[position])
            rows = stand_ins(seed, self.rows(position), mean[position], len(self.unseen))
            encode(rows, scales[position, len(met) :], values[position, len(met) :], seed)

        met.each_slice(make_up)
        workers = np.append(met.workers, self.unseen)
        order = np.argsort(workers)
        return LocalPieces(met.layout, self.slices, values, scales, order, workers[order], met.link)

    def _by_input(self, combined: Combined) -> Doubles | None:
        """Each input's weight, averaged over the slices that hold a parameter."""
        if combined.weights is None:
            return None
        weights = np.broadcast_to(
            weights_to_average(self.defense, self.pieces, combined.weights),
            (len(self.slices), combined.weights.shape[1]),
        )
        return self.total(np.array(weights, np.float64, order="C")) / self.pieces.layout.slices

    @with_floats()
    def rows(self, position: int) -> Floats:
        """(count, width): the inputs' values in the slice at this position."""
        return local(self.pieces).decode(position)

    @with_floats()
    def input(self, rank: int) -> Floats:
        """One whole input."""
        return self.pieces.select(np.array([rank])).mean()

    def noise(self, seed: bytes) -> Floats:
        """Standard normal values that depend on the seed and the coordinate alone."""
        layout = self.pieces.layout
        values = np.stack([normal(derive(seed, index), (layout.width,)) for index in self.slices])
        clear_padding(layout, self.slices, values)
        return values

    def each_slice(self, work: Callable[[Floats], Floats]) -> Floats:
        """Stack `work(rows)` of every slice, one after another."""
        return np.stack([work(rows) for rows in self.each_rows()])

    def each_rows(self) -> Iterator[Floats]:
        return map(self.rows, range(len(self.slices)))

    def narrowed(self, factor: float) -> "View":
        """The same view, with every input's distance from the mean multiplied by `factor`."""
        pieces, layout = local(self.pieces), self.pieces.layout
        toward = np.float32(1 - factor) * pieces.mean()
        values = np.empty((len(self.slices), self.count, layout.width), layout.dtype)
        scales = np.empty(values.shape[:2], np.float32)

        def narrow(position: int) -> None:
            rows = self.rows(position)
            rows *= np.float32(factor)
            rows += toward[position]
            seed = derive(self.seed, "narrow", self.step, self.slices[position])
            encode(rows, scales[position], values[position], seed)

        pieces.each_slice(narrow)
        slots = np.arange(self.count)
        return replace(
            self, pieces=LocalPieces(layout, self.slices, values, scales, slots, pieces.workers, pieces.link)
        )


@dataclass(frozen=True, kw_only=True)
class SealedView(View):
    """What `learn` sees: a step's admitted honest inputs, what the defense made of all, and the audits."""

    admitted: Sequence[int]
    combined: Combined
    draw: Draw
    _weights: list[Doubles | None] = field(default_factory=list)

    @property
    def aggregate(self) -> Floats:
        aggregate = self.combined.aggregate.view()
        aggregate.flags.writeable = False
        return aggregate

    @property
    def weights(self) -> dict[int, float] | None:
        """By admitted worker, if the defense gives weights."""
        if not self._weights:  # no cached_property, whose lock all views would share during the exchange
            self._weights.append(self._by_input(self.combined))
        [weights] = self._weights
        return None if weights is None else dict(zip(self.admitted, weights.tolist(), strict=True))

    @property
    def auditors(self) -> dict[int, int]:
        """The drawn peers, each with the worker whom it audits."""
        return dict(self.draw.peers)

    @property
    def audited(self) -> Collection[int]:
        """By a peer or a referee."""
        return frozenset({*self.auditors.values(), *self.draw.spot, *self.draw.outliers})
