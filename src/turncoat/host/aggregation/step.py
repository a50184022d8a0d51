"""The arithmetic of a step, for whoever holds some slices of its inputs.

A host holds its stripes, and its `Pieces` reach the other hosts. `simulate` and replays hold every slice.
"""

from collections.abc import Callable, Collection, Sequence
from dataclasses import replace
from functools import cache, partial
from pathlib import Path

import numpy as np

from turncoat.defenses import Combined, Context, Pieces, combine, make_defense
from turncoat.defenses.pieces import Array
from turncoat.defenses.rounding import Twins, twins_of
from turncoat.host.aggregation.root import Root
from turncoat.kernels.codec import encode
from turncoat.kernels.examine import hash_rows
from turncoat.kernels.parallel import parallel
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.ports import Built
from turncoat.protocol.record import Admitted, Entry, outcome_of
from turncoat.spec.layout import Floats
from turncoat.spec.memory import Memory, Take, memory_of, next_state
from turncoat.training.state import MODEL_ROW, advance_state
from turncoat.worker.hooks import Before, Lab, Sent, crafted_seed

Encoded = tuple[Floats, Array]  # the scales and the pieces of some slices of one input


class Rules:
    """What all steps of a run compute with."""

    def __init__(self, manifest: Manifest, bundle: Path, lab: Lab) -> None:
        self.spec, self.layout, self.bundle, self.lab = manifest.spec, manifest.layout, bundle, lab
        self.defense = make_defense(manifest.spec, bundle)
        self.root = Root(manifest.spec, bundle, manifest.files, self.defense.root_size)

    def context(self, step: int, before: Floats) -> Context:
        """The defense's, from the state before that step."""
        return Context(step, memory_of(before), cache(partial(self.root.gradient, before[MODEL_ROW], step)))

    def twins_in(self, entries: Sequence[Entry | Admitted]) -> Twins:
        return twins_of((entry.digest for entry in entries), self.layout.group)

    def start_of(self, state: Floats) -> Floats:
        """The state's aggregate, slice by slice."""
        start: Floats = state[0].reshape(self.layout.slices, -1)
        return start


class Step:
    """A preview calls `craft`. A seal calls `combine`, then `next_state`, and then `note` and `build`."""

    def __init__(
        self, rules: Rules, number: int, state: Floats, convicted: Collection[int], pieces: Pieces
    ) -> None:
        """`state` and `convicted` are as the step before left them."""
        self._rules, self._lab, self._state = rules, rules.lab, state
        self.number, self.pieces = number, pieces
        self.start = rules.start_of(state)[pieces.slices.start : pieces.slices.stop]
        self.start.flags.writeable = False
        self._before = Before(convicted, rules.context(number, state))
        self._honest_mean: Callable[[], Floats] | None = None

    def craft(self, room: Callable[[int], Sequence[Encoded]]) -> Sequence[Encoded]:
        """These slices of the lab's vectors, encoded into `room` for so many."""
        vectors = self._lab.craft(self.number, self.pieces, self.start, self._before)
        encoded = room(len(vectors))
        for index, (vector, out) in enumerate(zip(vectors, encoded, strict=True)):
            self._encode(vector, out, crafted_seed(self.number, index))
        return encoded

    def combine(self, twins: Twins) -> Combined:
        self._honest_mean = self._lab.begin_honest_mean(self.number, self.pieces)
        return combine(
            self._rules.defense, self.pieces, self.start, replace(self._before.context, twins=twins)
        )

    def next_state(
        self, entries: Sequence[Entry | Admitted], combined: Combined, take: Take, statistics: Memory
    ) -> Floats:
        """Room for the state after this seal, with its statistics and what the defense and lab keep."""
        learnt = self._lab.learn(self.number, self.pieces, self.start, self._before, entries, combined)
        return next_state(self._state, {**combined.memory, **learnt, **statistics}, take)

    def note(self, sent: Sequence[Sent], combined: Combined) -> bytes:
        observed = self._lab.observe(self.number, self.pieces, self.start, combined, self._honest_mean)
        return self._lab.note(self.number, sent, observed)

    def build(self, state: Floats, combined: Combined, took_s: float) -> Built:
        """Finish the next state, which by now holds everyone's slices of the aggregate."""
        rules, first = self._rules, self.pieces.slices.start
        advance_state(rules.spec, self.number, self._state, state, rules.bundle)
        truths = cache(partial(hash_slices, combined))
        assumed = rules.defense.assumed(len(self.pieces))
        return Built(state, outcome_of(state), lambda index: truths()[index - first], assumed, took_s)

    def _encode(self, vector: Floats, out: Encoded, seed: bytes) -> None:
        (scales, values), first = out, self.pieces.slices.start
        parallel(
            lambda a, b: encode(vector[a:b], scales[a:b], values[a:b], seed, first + a),
            len(vector),
            vector.size,
        )


def hash_slices(combined: Combined) -> list[bytes]:
    """What the owners of these slices should sign."""
    return hash_rows(np.ascontiguousarray(combined.aggregate))
