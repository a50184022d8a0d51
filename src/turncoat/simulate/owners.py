"""The slices' owners, in the engine's pool. Each runs the defense on the pieces of its slice, and signs."""

import math
import mmap
import os
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, groupby

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from turncoat.defenses.pieces import Array
from turncoat.defenses.plans import redo_slice
from turncoat.process.clean_process import unwatched
from turncoat.protocol.statements import Signed, Statement, hash_of
from turncoat.replay.engine import Engine, Place
from turncoat.spec.errors import Hindered, PluginError, as_reason
from turncoat.spec.layout import Floats, aligned
from turncoat.system import linux

SLICES_AT_ONCE = 16  # for one process

Said = tuple[Signed | None, str]  # and the error of the owner's script, if any


_Listing = list[tuple[int, str, tuple[int, ...]]]  # each plan's offset, type and shape


class _Batch(Struct, array_like=True):
    place: Place
    listing: tuple[int, int]  # where that of the plans begins and ends in their file
    claims: dict[int, list[Statement]]  # by slice. Those who share one share its recomputation


class Owners:
    def __init__(self, engine: Engine, say: Callable[[Statement], Signed | None]) -> None:
        self._engine, self._say = engine, say
        self._joins = engine.defense.is_run_twice  # a plug-in on slices must show that one will do
        self._plans = os.fdopen(linux.memory_file("turncoat-plans"), "wb")  # which the pool inherits
        weakref.finalize(self, self._plans.close)

    def begin(
        self, workers: Sequence[int], plans: Sequence[Array], claims: Sequence[Statement]
    ) -> Callable[[], list[Said]]:
        """Return what waits for each claim's signer to speak about the inputs of `workers`."""
        place, listing = self._engine.place_of(workers), self._write(plans)
        by_slice: dict[int, list[Statement]] = {}
        for claim in claims:
            by_slice.setdefault(claim.subject, []).append(claim)
        slices, count = [*by_slice.items()], min(SLICES_AT_ONCE, -(-len(by_slice) // self._engine.cores))
        batches = [
            _Batch(place, listing, dict(slices[at : at + count])) for at in range(0, len(slices), count)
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
        plans = self._read(*batch.listing)
        for run in _runs(batch.claims) if self._joins else ([index] for index in batch.claims):
            step = batch.claims[run[0]][0].step
            pieces, start = engine.read(batch.place, range(run[0], run[-1] + 1))
            with unwatched():
                honest = redo_slice(engine.defense, pieces, start, step, plans)
            for index, truth in zip(run, honest.reshape(len(run), -1), strict=True):
                answers += [self._own(claim, truth) for claim in batch.claims[index]]
        return answers

    def _write(self, plans: Sequence[Array]) -> tuple[int, int]:
        """Once for all batches, since a plan may have a figure for every pair of workers."""
        file, listing, end = self._plans, _Listing(), 0
        file.seek(0)
        for plan in map(np.asarray, plans):
            listing.append((end, plan.dtype.str, plan.shape))
            file.writelines([plan.tobytes(), bytes(aligned(plan.nbytes) - plan.nbytes)])
            end += aligned(plan.nbytes)
        size = file.write(msgspec.msgpack.encode(listing))
        file.flush()
        return end, end + size

    def _read(self, first: int, end: int) -> list[Array]:
        data = mmap.mmap(self._plans.fileno(), end, access=mmap.ACCESS_READ)
        listing = msgspec.msgpack.decode(data[first:], type=_Listing)
        return [
            np.frombuffer(data, dtype, math.prod(shape), at).reshape(shape) for at, dtype, shape in listing
        ]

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
