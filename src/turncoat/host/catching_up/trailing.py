"""Keeps a host that takes no part level with the others, from their memory.

One keeper's link gives it an aggregate no faster than the run makes one. So several hosts each send it a
share, packed, the moment that they adopt the step. It counts only with the hash in the step's record.
"""

import threading
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from functools import partial
from itertools import pairwise
from typing import Any

import numpy as np

from turncoat.exchange.threads import ThreadPool
from turncoat.host.copies.momentum_copies import PATIENCE_S, CopyReply, Holders, Share
from turncoat.ledger.network.packed_aggregate import pack_aggregate, unpack_aggregate
from turncoat.ledger.network.parcels import Spoilt
from turncoat.protocol.placement import borders
from turncoat.protocol.ports import Version
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Bytes, Layout
from turncoat.spec.memory import logged
from turncoat.system.milestones import reached

MOST_DONORS = 8
KEPT_STEPS = 16

_Cut = tuple[int, int]  # the first slice of a share, and its end


class Shares:
    """A donor's side. Once a share has been asked for, it keeps that of each step for a while."""

    def __init__(self, layout: Layout, scale: float) -> None:
        self._layout, self._patience_s = layout, PATIENCE_S * scale
        self._packer = ThreadPool("shares", 1)
        self._changed = threading.Condition()  # guards these:
        self._version: Version | None = None
        self._wanted_until: dict[_Cut, float] = {}
        self._packed: dict[tuple[int, _Cut], tuple[CopyReply, Bytes]] = {}

    def on_adopted(self, version: Version) -> None:
        with self._changed:
            self._version, now, oldest = version, time.monotonic(), version.chain_state.step - KEPT_STEPS
            self._wanted_until = cuts = {
                cut: until for cut, until in self._wanted_until.items() if now < until
            }
            self._packed = {
                key: each for key, each in self._packed.items() if key[0] > oldest and key[1] in cuts
            }
            for cut in cuts:
                self._packer.submit(self._pack, version, cut)

    def serve(self, call: Share) -> tuple[CopyReply, Bytes | None]:
        """Waits a moment for a step that is yet to come."""
        key = call.step, (cut := (call.first, call.end))
        with self._changed:
            if not self._version:
                return CopyReply(error="it has no step"), None
            if cut not in self._wanted_until:
                self._packer.submit(self._pack, self._version, cut)
            self._wanted_until[cut] = time.monotonic() + self._patience_s
            is_past = call.step < self._version.chain_state.step
            if not (is_past or self._changed.wait_for(lambda: key in self._packed, self._patience_s / 3)):
                return CopyReply(error="the step has not come"), None
            return self._packed.get(key, (CopyReply(), None))

    def _pack(self, version: Version, cut: _Cut) -> None:
        (first, end), layout = cut, self._layout
        stop = 4 * end * layout.width if end < layout.slices else None  # the last has any memory too
        data = memoryview(logged(version.state))[4 * first * layout.width : stop]
        packing, parts = pack_aggregate(data, (end - first, layout.width))
        packed = np.concatenate([np.frombuffer(part, np.uint8) for part in parts])
        with self._changed:
            self._packed[version.chain_state.step, cut] = CopyReply(packing=packing), packed
            self._changed.notify_all()


class Trailing:
    """The other side, for one thread and one spell of catching up. It ends at its first failure."""

    def __init__(self, slices: int, holders: Holders, donors: list[int], lag_s: float | None = None) -> None:
        """A donor whose share comes `lag_s` after the first may have been lost."""
        self._lag_s = lag_s
        donors = donors[: min(MOST_DONORS, slices)]
        self._cuts = dict(zip(donors, pairwise(borders(slices, [1] * len(donors))), strict=True))
        self._holders, self._pool = holders, ThreadPoolExecutor(MOST_DONORS)
        for donor in self._cuts:  # so that they keep the steps from now on
            self._pool.submit(self._share, -1, donor)

    def log_of(self, step: int, digest_of: Callable[[int], bytes]) -> memoryview | None:
        """What a step logs, once it is committed."""
        if not self._cuts:
            return None
        shares = [self._pool.submit(partial(self._share, step), donor) for donor in self._cuts]
        if all(each.result() is not None for each in wait(shares, return_when=FIRST_COMPLETED).done):
            digest = digest_of(step)
            if wait(shares, self._lag_s).not_done:
                self._cuts = {}
                return None
            parts = [each.result() for each in shares]
            if all(part is not None for part in parts) and hash_of(log := np.concatenate(parts)) == digest:
                reached("the host has an aggregate from the other hosts")
                return log.data
        return None

    def close(self) -> None:
        self._pool.shutdown()
        self._holders.close()

    def _share(self, step: int, donor: int) -> Any:
        if (cut := self._cuts.get(donor)) is None or not (
            answer := self._holders.call(donor, Share(step, *cut))
        ):
            self._cuts = {}
            return None
        reply, data = answer
        try:
            share = unpack_aggregate(reply.packing, memoryview(data))
        except Spoilt:
            return None
        return np.frombuffer(share, np.uint8) if len(share) else None
