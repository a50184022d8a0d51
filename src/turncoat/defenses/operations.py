"""Carries out what a defense asks of its `Inputs`, with the operations that the built-in rules are made of.

Every holder of slices runs the defense, and all see to it that they ask the same before that counts. Vectors
are joined, so each defense sees whole ones. Every answer is kept: a defense that is run again, as a check or
after its process has died, is answered from those with no exchange, and must ask the same.

An owner runs no defense. It is told each request, makes its own slice of each vector, and holds that against
the checksum of what the defense was given. Only what the defense itself has computed is taken on trust.
"""

from collections.abc import Callable, Sequence
from contextlib import nullcontext
from dataclasses import replace
from functools import cache, partial
from typing import NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from turncoat.defenses import layers, whole
from turncoat.defenses.context import Context
from turncoat.defenses.inputs import NOBODY, NONE, Request
from turncoat.defenses.local import LocalPieces, local
from turncoat.defenses.pieces import Array, Doubles, Pieces
from turncoat.defenses.refining import grid_for, refined
from turncoat.defenses.rounding import Twins
from turncoat.defenses.rule import Combined
from turncoat.defenses.suspicion import suspicion_of
from turncoat.kernels import measures
from turncoat.kernels.combine import Block
from turncoat.kernels.parallel import parallel
from turncoat.kernels.sums import checksums
from turncoat.spec import PluginError
from turncoat.spec.layout import Floats

# Runs a function of `by_coordinate` on the slices at these positions, in about that order.
Apply = Callable[[LocalPieces, Sequence[int]], list[Floats]]

MAX_REQUESTS = 10_000  # in one step
MAX_KEPT_BYTES = 1 << 32  # of their answers
OF_VECTORS = ("sum", "trimmed_mean")  # that an owner makes too
OF_FIGURES = ("distances", "products", "pair_distances", "cosines", "sample")


class _Vector(NamedTuple):
    whole: Floats  # (slices, width)
    part: Floats  # the slices here
    weights: Doubles | None = None  # (1, m), if it is a sum
    is_ours: bool = True  # and not of the defense's own making


class Operations:
    def __init__(
        self, pieces: Pieces, start: Floats, context: Context, wavers: Callable[[], Exception]
    ) -> None:
        self._pieces, self._start, self._context, self._wavers = pieces, start, context, wavers
        self._layout, self._link = pieces.layout, pieces.link
        self._answers: list[tuple[bytes, Array]] = []
        self._kept_bytes = 0
        self._last: _Vector | None = None  # that an owner makes too
        self._made_by: Pieces | None = None  # of that
        self._vectors: dict[bytes, _Vector] = {}  # by their checksums
        self._result: Combined | None = None
        self._checks: list[Callable[[], None]] = []

    @property
    def is_alone(self) -> bool:
        """Then no other host runs the defense."""
        return len(self._pieces.slices) == self._layout.slices

    def run(self, defend: Callable[[], None], again: Callable[[], None]) -> Combined:
        """Both functions call the defense, `answer` its requests, and `end` with its result."""
        if self._tell(mine := np.zeros(1)) is not mine:  # only an owner is told anything else
            return self._redo()
        defend()
        checks, self._checks = (
            self._checks,
            [],
        )  # they refer to this, and a cycle would keep the inputs
        for check in checks + [again] * self.is_alone:
            self._pieces.check(check)
        assert self._result is not None
        return self._result

    def whole_start(self) -> Floats:
        """Flat. Distances from it may be known already."""
        given = self._start if self.is_alone else self._context.start
        start = (
            self._pieces.whole_of(self._start) if given is None else given.reshape(self._layout.slices, -1)
        )
        self._vectors.setdefault(checksums(start).tobytes(), _Vector(start, self._start))
        return self._flat(start)

    def end(self, turn: int, aggregate: Floats, memory: dict[str, bytes], report: Doubles) -> None:
        """With the defense's new section, and the figures of its `Report`."""
        self.answer(turn, Request("return", NOBODY, report.ravel(), vector=aggregate), None, *memory.values())
        assert self._result is not None
        self._result = replace(
            self._result, memory=memory, suspicion=suspicion_of(self._pieces.workers, report)
        )

    def answer(self, turn: int, request: Request, apply: Apply | None = None, section: bytes = b"") -> Array:
        """To a call's request of this number. Nobody may change the answer. A "return" has a `section`."""
        padded = None if request.vector is None else self._padded(request.vector)
        marks = b"" if padded is None else checksums(padded).tobytes()
        told = msgspec.msgpack.encode(
            (request.name, request.rows.data, request.figures.data, request.by_layer)
        )
        said = blake3(told + marks + blake3(section).digest()).digest()
        if turn < len(self._answers):
            if said != self._answers[turn][0]:
                raise self._wavers()
            return self._answers[turn][1]
        with nullcontext() if self.is_alone else self._pieces.presuming(said, self._wavers):
            vector = (
                None if padded is None else self._vectors.get(marks) or self._copied(padded, request.name)
            )
            answer = self._carry_out(request, vector, apply, told)
        self._answers.append((said, answer))
        self._kept_bytes += answer.nbytes
        if (
            len(self._answers) - (request.name == "return") > MAX_REQUESTS
            or self._kept_bytes > MAX_KEPT_BYTES
        ):
            raise PluginError(
                f"In one step a defense may ask `inputs` {MAX_REQUESTS:,} times, "
                f"for {MAX_KEPT_BYTES >> 30} GiB in all."
            )
        return answer

    def _carry_out(self, request: Request, vector: _Vector | None, apply: Apply | None, told: bytes) -> Array:
        if not len(request.rows) and request.name in OF_FIGURES:
            wide = {"sample": [len(request.figures)], "pair_distances": [0], "cosines": [0]}
            by_layer = [len(self._context.sizes())] if request.by_layer else []
            return np.zeros((0, *wide.get(request.name, by_layer)))
        if request.name == "by_coordinate":
            assert apply is not None
            return self._flat(self._by_coordinate(request, apply))
        if request.name == "root_loss":
            assert vector is not None
            return np.array(self._context.root_loss(self._flat(vector.whole)))
        self._tell(np.frombuffer(told, np.uint8))
        if request.name in OF_FIGURES:
            return self._measure(request, vector)
        if request.name in OF_VECTORS:
            return self._flat(self._joined(request))
        assert vector is not None
        self._result = self._conclude(vector)
        return NONE

    # Vectors

    def _make(self, request: Request) -> tuple[Floats, Pieces]:
        if request.name == "trimmed_mean":
            return (here := self._fetched(request)).trimmed_mean(int(request.figures[0])), here
        context, pieces = self._context, self._selected(request)
        add = partial(pieces.weighted_sum, request.figures[None], None, None)
        if len(pieces) == 1 or not (self._layout.group and context.has_true_slices):
            return add(context.rounding._replace(precision="exact")), pieces
        grid = grid_for(pieces, self._start, context.rounding, 1)
        return refined(pieces, context.rounding, grid, self._twins(request), add, np.asarray), pieces

    def _twins(self, request: Request) -> Twins:
        """Among these inputs, as long as there is any other."""
        places = (np.flatnonzero(np.isin(request.rows, each)).tolist() for each in self._context.twins)
        twins = tuple(tuple(each) for each in places if len(each) > 1)
        return twins if sum(map(len, twins)) < len(request.rows) else twins[:-1]

    def _joined(self, request: Request) -> Floats:
        part, pieces = self._make(request)
        joined, weights = pieces.whole_of(part), None
        if request.name == "sum":
            weights = np.zeros((1, len(self._pieces)))
            weights[0, request.rows] = request.figures
        self._last, self._made_by = _Vector(joined, part, weights), pieces
        self._vectors[self._tell(checksums(joined)).tobytes()] = self._last
        return joined

    def _by_coordinate(self, request: Request, apply: Apply) -> Floats:
        """No owner has the function, so it runs twice here. The other order shows one that remembers."""
        here = self._fetched(request)
        filled = range(len(range(here.slices.start, min(here.slices.stop, self._layout.filled))))

        def made(order: Sequence[int]) -> Floats:
            part = np.zeros_like(self._start)
            for position, values in zip(order, apply(here, order), strict=True):
                part[position, : len(values)] = values
            return part

        def check() -> None:
            if made(filled[::-1]).tobytes() != part.tobytes():
                raise self._wavers()

        joined = here.whole_of(part := made(filled))
        self._checks.append(check)
        return joined

    def _conclude(self, vector: _Vector) -> Combined:
        """Owners are told the result, unless it is the last vector that they make."""
        made_by = self._made_by if vector is self._last else None
        if not self._tell(np.array([made_by is not None]))[0]:
            if vector.is_ours:
                vector = self._copied(vector.whole, "return")._replace(weights=vector.weights)
            self._tell(vector.whole)
        return Combined(self._pieces.conclude(vector.part, made_by), vector.weights, whole=vector.whole)

    def _padded(self, given: Floats) -> Floats:
        """(slices, width), and perhaps not a copy."""
        lacking = self._layout.padded - len(given)
        return (np.pad(given, (0, lacking)) if lacking else given).reshape(self._layout.slices, -1)

    def _copied(self, padded: Floats, name: str) -> _Vector:
        """Without negative zeros, which a sum that only passes the result on would not keep."""
        own, slices = np.empty_like(padded), self._pieces.slices

        def copy(first: int, end: int) -> bool:
            return bool(np.isfinite(np.add(padded[first:end], np.float32(0), out=own[first:end])).all())

        if not all(parallel(copy, len(own), own.nbytes)):
            what = "returned" if name == "return" else f"gave `{name}`"
            raise PluginError(f"The defense {what} a value that is not finite, from finite inputs.")
        return _Vector(own, own[slices.start : slices.stop], is_ours=False)

    def _flat(self, joined: Floats) -> Floats:
        return joined.reshape(-1)[: self._layout.size]

    # Figures. An owner is told each, and so has no `vector`.

    def _measure(self, request: Request, vector: _Vector | None) -> Array:
        if request.name == "pair_distances":
            return whole.distances_of(self._fetched(request), fine=True)
        if request.name == "cosines":
            return whole.cosines_of(self._fetched(request))
        if request.name == "sample":
            columns = partial(request.figures.astype, np.int64)
            return whole.decide_on_columns(self._fetched(request), columns, np.asarray)[0]
        pieces = self._selected(request)
        if request.name == "distances" and not request.by_layer:
            point = vector and (vector.part if vector.part is self._start else pieces.point_of(vector.whole))
            return np.asarray(pieces.decide_on_distances("whole", lambda: point, np.array)[0])
        kernel = measures.products if request.name == "products" else Block.distances
        zeros = cache(lambda: np.zeros((self._layout.slices, self._layout.width), np.float32))

        def measure(block: Block, slices: range) -> Doubles:
            point = vector.whole if vector else zeros()
            if request.by_layer:
                return layers.by_layers(kernel, self._context.sizes(), point, block, slices)
            return layers.in_all(kernel, point, block, slices)

        return pieces.totals(measure)

    def _selected(self, request: Request) -> Pieces:
        return self._pieces if len(request.rows) == len(self._pieces) else self._pieces.select(request.rows)

    def _fetched(self, request: Request) -> LocalPieces:
        """From here on the pieces are at hand, whatever the exchange."""
        self._pieces = self._pieces.fetched()
        return local(self._selected(request))

    # Owners

    def _tell(self, known: Array) -> Array:
        return known if self._link is None else self._link.tell(known)

    def _redo(self) -> Combined:
        slices, part, is_true = slice(self._pieces.slices.start, self._pieces.slices.stop), self._start, True
        while (request := _decoded(self._tell(NONE))).name != "return":
            if request.name in OF_FIGURES:
                self._measure(request, None)
                continue
            part = self._make(request)[0]
            is_true &= np.array_equal(checksums(part), self._tell(NONE)[slices])
        if not self._tell(NONE)[0]:
            part = self._tell(NONE)[slices]
        return Combined(part if is_true else np.full_like(part, np.nan))


def _decoded(told: Array) -> Request:
    name, rows, figures, by_layer = msgspec.msgpack.decode(told.tobytes())
    return Request(name, np.frombuffer(rows, np.int64), np.frombuffer(figures), by_layer)
