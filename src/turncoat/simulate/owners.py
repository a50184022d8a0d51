"""The slices' owners, in the engine's pool. Each runs the defense on the pieces of its slice, and signs."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, groupby

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from turncoat.defenses.pieces import Array
from turncoat.defenses.plans import redo_slice
from turncoat.process.clean_process import unwatched
from turncoat.protocol.statements import Signed, Statement, hash_of
from turncoat.replay.engine import Engine, Place
from turncoat.spec.errors import Hindered, PluginError, as_reason
from turncoat.spec.layout import Floats

SLICES_AT_ONCE = 16  # for one process, since the plans travel with each batch

Said = tuple[Signed | None, str]  # and the error of the owner's script, if any


class _Batch(Struct, array_like=True):
    place: Place
    plans: list[tuple[str, tuple[int, ...], bytes]]
    claims: dict[int, list[Statement]]  # by slice. Those who share one share its recomputation


class Owners:
    def __init__(self, engine: Engine, say: Callable[[Statement], Signed | None]) -> None:
        self._engine, self._say = engine, say
        self._joins = engine.defense.is_run_twice  # a plug-in on slices must show that one will do

    def begin(
        self, workers: Sequence[int], plans: Sequence[Array], claims: Sequence[Statement]
    ) -> Callable[[], list[Said]]:
        """Return what waits for each claim's signer to speak about the inputs of `workers`."""
        place, packed = (
            self._engine.place_of(workers),
            [(p.dtype.str, p.shape, p.tobytes()) for p in map(np.asarray, plans)],
        )
        by_slice: dict[int, list[Statement]] = {}
        for claim in claims:
            by_slice.setdefault(claim.subject, []).append(claim)
        slices, count = [*by_slice.items()], min(SLICES_AT_ONCE, -(-len(by_slice) // self._engine.cores))
        batches = [
            _Batch(place, packed, dict(slices[at : at + count])) for at in range(0, len(slices), count)
        ]
        finish = self._engine.pool.start(self.answer, batches)

        def in_order() -> list[Said]:
            answers = (signed for done in finish() for signed in done.result)
            said = dict(zip(chain(*by_slice.values()), answers, strict=True))
            return [said[claim] for claim in claims]

        return in_order

    def answer(self, batch: _Batch) -> list[Said]:
        """Runs in the pool."""
        engine, answers = self._engine, list[Said]()
        plans = [np.frombuffer(data, dtype).reshape(shape) for dtype, shape, data in batch.plans]
        for run in _runs(batch.claims) if self._joins else ([index] for index in batch.claims):
            step = batch.claims[run[0]][0].step
            pieces, start = engine.read(batch.place, range(run[0], run[-1] + 1))
            with unwatched():
                honest = redo_slice(engine.defense, pieces, start, step, plans)
            for index, truth in zip(run, honest.reshape(len(run), -1), strict=True):
                answers += [self._own(claim, truth) for claim in batch.claims[index]]
        return answers

    def _own(self, claim: Statement, truth: Floats) -> Said:
        try:
            result = self._engine.conducts[claim.signer].own(claim.step, truth)
            return None if result is None else self._say(replace(claim, result=hash_of(result))), ""
        except Hindered:
            raise
        except PluginError as error:
            return None, as_reason(str(error)) or "its script failed"


def _runs(slices: Iterable[int]) -> Iterator[list[int]]:
    """Of consecutive ones."""
    for _, run in groupby(enumerate(slices), lambda each: each[1] - each[0]):
        yield [index for _, index in run]
