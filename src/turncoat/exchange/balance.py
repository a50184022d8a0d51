"""Double entry for a ticket's arithmetic: what all hosts put into a slice, against what its holder used.

Each host keeps a checksum for every slice. It adds those of its own contributions, as they were when it
checked them, and the holder takes off those of the values that it went on with. In all they cancel.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager

import numpy as np
from blake3 import blake3

from turncoat.defenses.pieces import Array
from turncoat.kernels.sums import Checksums
from turncoat.protocol.audit import NOT_REPEATABLE

MOST_DEFERRED = 16  # checks, some of which hold a whole vector
SHIFT = np.uint64(0x9E3779B97F4A7C15)  # so that the errors of two entries do not cancel


class Miscomputed(Exception):
    """A host's arithmetic has gone wrong. The run must end before the step commits."""


class Balance:
    def __init__(self, slices: int, held: slice, hosts: int) -> None:
        self._sums, self._held, self._hosts = np.zeros(slices, np.uint64), held, np.uint64(hosts)
        self._doubted = np.zeros(slices, np.bool_)
        self._is_deferring, self._deferred = False, list[Callable[[], None]]()

    @contextmanager
    def deferring(self) -> Iterator[None]:
        """Inside, the first few checks wait until the balance is closed. Nobody may change what they read."""
        self._is_deferring = True
        try:
            yield
        finally:
            self._is_deferring = False

    def check(self, work: Callable[[], None]) -> None:
        if self._is_deferring and len(self._deferred) < MOST_DEFERRED:
            self._deferred.append(work)
        else:
            work()

    def enter(self, given: Checksums, used: Checksums) -> None:
        """For all slices, and for those held here. All hosts make the same entries in one order."""
        self._sums = self._sums * SHIFT + given
        self._sums[self._held] -= used

    def enter_copies(self, copy: Checksums, held: Checksums) -> None:
        """For what every host has got from the holders."""
        self.enter(copy, self._hosts * held)

    def doubt(self, slices: Iterable[int]) -> None:
        """This host has two results for these. Any thread may say so."""
        self._doubted[list(slices)] = True

    def closed(self, plans: Sequence[Array]) -> Checksums:
        """What to tell all hosts. Each must have made the same `plans`."""
        while self._deferred:
            self._deferred.pop(0)()
        digest = blake3()
        for plan in plans:
            digest.update(plan.tobytes())
        decided = np.frombuffer(digest.digest(8), np.uint64)
        return np.concatenate((self._sums, self._doubted.astype(np.uint64), decided))


def insist_on_balance(closed: Sequence[Checksums], step: int, machines: Sequence[int]) -> None:
    """Of every member, with its machine."""
    table = np.stack(closed)
    (sums, doubted), decided = np.hsplit(table[:, :-1], 2), table[:, -1]
    if doubted.any():
        rank, index = np.argwhere(doubted)[0]
        what, who = f"a host got two results for slice {index}", f"machine {machines[rank]}"
    elif len(wrong := np.flatnonzero(sums.sum(axis=0, dtype=np.uint64))):
        what, who = f"the hosts' sums or distances fail their check for slice {wrong[0]}", "a machine"
    elif len(set(decided.tolist())) > 1:
        what, who = "the hosts decided differently on the same figures", "a machine"
    else:
        return
    raise Miscomputed(
        f"arithmetic {NOT_REPEATABLE}: {what} at step {step}. Either {who} or Turncoat itself is faulty"
    )
