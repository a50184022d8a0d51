"""The slices' owners, in the engine's pool. Each runs the defense on the pieces of its slice, and signs."""

from collections.abc import Callable, Iterator, Sequence
from itertools import groupby

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from turncoat.defenses.pieces import Array
from turncoat.defenses.plans import redo_slice
from turncoat.protocol.statements import Signed, Statement, hash_of
from turncoat.replay.engine import Engine, Place

CLAIMS_AT_ONCE = 16  # for one process, since the plans travel with each batch


class _Batch(Struct, array_like=True):
    place: Place
    plans: list[tuple[str, tuple[int, ...], bytes]]
    claims: Sequence[Statement]


class Owners:
    def __init__(self, engine: Engine, say: Callable[[Statement], Signed | None]) -> None:
        self._engine, self._say = engine, say
        self._joins = engine.defense.is_run_twice  # a plug-in on slices must show that one will do

    def begin(
        self, workers: Sequence[int], plans: Sequence[Array], claims: Sequence[Statement]
    ) -> Callable[[], list[Signed | None]]:
        """Return what waits for each claim's signer to speak about the inputs of `workers`."""
        place, packed = (
            self._engine.place_of(workers),
            [(p.dtype.str, p.shape, p.tobytes()) for p in map(np.asarray, plans)],
        )
        count = min(CLAIMS_AT_ONCE, -(-len(claims) // self._engine.cores))
        batches = [_Batch(place, packed, claims[at : at + count]) for at in range(0, len(claims), count)]
        finish = self._engine.pool.start(self.answer, batches)
        return lambda: [signed for done in finish() for signed in done.result]

    def answer(self, batch: _Batch) -> list[Signed | None]:
        """Runs in the pool."""
        engine, answers = self._engine, []
        plans = [np.frombuffer(data, dtype).reshape(shape) for dtype, shape, data in batch.plans]
        for claims in _runs(batch.claims) if self._joins else ([claim] for claim in batch.claims):
            at, count, step = claims[0].subject, len(claims), claims[0].step
            pieces, start = engine.read(batch.place, range(at, at + count))
            honest = redo_slice(engine.defense, pieces, start, step, plans)
            for claim, truth in zip(claims, honest.reshape(count, -1), strict=True):
                result = engine.conducts[claim.signer].own(step, truth)
                answers.append(None if result is None else self._say(replace(claim, result=hash_of(result))))
        return answers


def _runs(claims: Sequence[Statement]) -> Iterator[list[Statement]]:
    """Of claims about consecutive slices."""
    for _, run in groupby(enumerate(claims), lambda each: each[1].subject - each[0]):
        yield [claim for _, claim in run]
