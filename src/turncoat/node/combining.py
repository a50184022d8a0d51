"""The work that all members do together on a thread of their own: the lab's preview, and the combine."""

import time
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from turncoat.defenses import Defense, Pieces, combine, make_defense
from turncoat.defenses.pieces import Doubles
from turncoat.kernels.codec import encode
from turncoat.kernels.parallel import parallel
from turncoat.node.arena import Arena
from turncoat.node.frames import Work
from turncoat.node.group import Group
from turncoat.node.hooks import Lab, Seen, Sent, crafted_seed
from turncoat.node.stripes import Stripes
from turncoat.node.sums import SpreadPieces
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.messages import Attempt
from turncoat.protocol.ports import Version
from turncoat.protocol.record import Outcome, outcome_of
from turncoat.protocol.statements import hash_of
from turncoat.spec import Spec, SpecError
from turncoat.spec.layout import Bytes, Floats
from turncoat.training.state import advance_state


def uses_sums(spec: Spec, defense: Defense, lab: Lab) -> bool:
    """Whether a run takes the sums exchange. Both give the same bits."""
    obstacles = {
        "float32 inputs have no exact sums": spec.exchange.encoding != "int8",
        "the defense is not a weighted mean": not defense.weighted_mean,
        "an attack reads single pieces": lab.needs_stripes,
    }
    reasons = [reason for reason, applies in obstacles.items() if applies]
    if reasons and spec.exchange.path == "sums":
        raise SpecError("exchange.path", f'accepts "auto" or "stripes" here, because {reasons[0]}.')
    return not reasons and spec.exchange.path != "stripes"


@dataclass
class Progress:
    """Where a combine reports. Each is called on the combine's thread."""

    on_combined: Callable[[range, list[bytes], int, float, Work, Any], None]
    on_built: Callable[[Floats, Outcome], None]
    on_noted: Callable[[bytes], None]


class Combining:
    def __init__(self, manifest: Manifest, bundle: Path, arena: Arena, lab: Lab) -> None:
        self._spec, self._layout, self._arena, self._lab = manifest.spec, manifest.layout, arena, lab
        self._defense = make_defense(manifest.spec, bundle)
        self._sums = uses_sums(manifest.spec, self._defense, lab)
        self.measures = self._sums and self._defense.rule.uses_start  # each input, as it arrives
        self._stripes: tuple[tuple[Attempt, int], Stripes] | None = None

    def stripes_for(self, attempt: Attempt, step: int, group: Group) -> Stripes | None:
        """The matrix of this step, unless the run takes the sums exchange. Called on the loop's thread."""
        if self._sums:
            return None
        if self._stripes is None or self._stripes[0] != (attempt, step):
            self._stripes = None  # so that its block can serve again
            self._stripes = (attempt, step), Stripes(self._layout, self._arena, group.held[group.rank])
        return self._stripes[1]

    def preview(
        self,
        group: Group,
        stripes: Stripes | None,
        version: Version,
        inputs: Mapping[int, Bytes],
        resets: Collection[int],
    ) -> tuple[list[Bytes], Seen]:
        """Return the lab's vectors as whole encoded inputs, and what it saw."""
        layout, step = self._layout, version.standing.step + 1
        pieces, start = self._gather(group, stripes, version, inputs, None)
        vectors = self._lab.craft(step, pieces, start)
        parts = [array for k, vector in enumerate(vectors) for array in self._encode(vector, step, k, pieces)]
        parts.append(np.array(sorted(inputs.keys() & set(resets)), np.int64))

        crafted = [self._arena.take_input("crafted") for _ in vectors]
        seen_resets: list[int] = []
        for data in crafted:
            data[: layout.scales_bytes] = 0
        everyone = group.all_gather(np.concatenate([part.reshape(-1).view(np.uint8) for part in parts]))
        for cut, rest in zip(group.cuts, everyone, strict=True):
            for target in (view(data)[cut] for data in crafted for view in (layout.scales, layout.pieces)):
                target.reshape(-1).view(np.uint8)[:], rest = rest[: target.nbytes], rest[target.nbytes :]
            seen_resets += np.frombuffer(rest, np.int64).tolist()
        return crafted, Seen(tuple(pieces.workers.tolist()), tuple(sorted(seen_resets)))

    def combine(
        self,
        group: Group,
        stripes: Stripes | None,
        version: Version,
        sent: Sequence[Sent],
        progress: Progress,
    ) -> None:
        began_at, step = time.monotonic(), version.standing.step + 1
        inputs = {each.worker: each.data for each in sent}
        from_start = {each.worker: each.from_start for each in sent if each.from_start is not None}
        pieces, start = self._gather(group, stripes, version, inputs, from_start if self.measures else None)
        combined = combine(self._defense, pieces, start)
        hashes = [hash_of(row) for row in combined.aggregate]
        work, holds = self._share(group, stripes, pieces, start)
        assumed = self._defense.assumed(len(pieces))
        progress.on_combined(pieces.slices, hashes, assumed, time.monotonic() - began_at, work, holds)

        state = self._arena.take(version.state.shape, np.float32)
        group.join(combined.aggregate, state[0].reshape(self._layout.slices, -1))
        advance_state(self._spec, step, version.state, state)
        progress.on_built(state, outcome_of(state))
        progress.on_noted(self._lab.note(step, sent, self._lab.observe(step, pieces, start, combined)))

    def _gather(
        self,
        group: Group,
        stripes: Stripes | None,
        version: Version,
        inputs: Mapping[int, Bytes],
        from_start: Mapping[int, Doubles] | None,
    ) -> tuple[Pieces, Floats]:
        """This host's slices of everyone's inputs, and of the last aggregate."""
        start = version.state[0].reshape(self._layout.slices, -1)
        pieces = (
            stripes.gather(group, inputs)
            if stripes
            else SpreadPieces(self._layout, self._arena, group, inputs, start, from_start)
        )
        return pieces, start[group.cuts[group.rank]]

    def _encode(self, vector: Floats, step: int, index: int, pieces: Pieces) -> tuple[Floats, Any]:
        seed, first = crafted_seed(step, index), pieces.slices.start
        scales, values = np.empty(len(vector), np.float32), np.empty(vector.shape, self._layout.dtype)
        parallel(
            lambda a, b: encode(vector[a:b], scales[a:b], values[a:b], seed, first + a),
            len(vector),
            vector.size,
        )
        return scales, values

    def _share(
        self, group: Group, stripes: Stripes | None, pieces: Pieces, start: Floats
    ) -> tuple[Work, Any]:
        """Put what the owners need where they can read it."""
        arena = self._arena
        workers, scales = arena.share(pieces.workers), arena.share(pieces.scales)
        answers = (
            [arena.share(answer) for answer in pieces.answers] if isinstance(pieces, SpreadPieces) else []
        )
        plans = [arena.share(plan) for plan in group.plans]
        work = Work(
            pieces.slices.start,
            arena.ref(start),
            arena.ref(workers),
            arena.ref(scales),
            arena.ref(stripes.matrix) if stripes else None,
            [arena.ref(answer) for answer in answers],
            [arena.ref(plan) for plan in plans],
        )
        return work, (start, workers, scales, stripes, answers, plans)
