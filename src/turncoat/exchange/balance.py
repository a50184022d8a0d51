"""Double entry for a ticket's arithmetic: what all hosts put into a slice, against what its holder used.

Each host keeps a checksum for every slice. It adds those of its own contributions, as they were when it
checked them, and the holder takes off those of the values that it went on with. In all they cancel.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager

import numpy as np
from blake3 import blake3

from turncoat.defenses.pieces import Array
from turncoat.kernels.sums import Checksums, keys
from turncoat.protocol.audit import NOT_REPEATABLE

DECIDED_DIFFERENTLY = "the hosts decided differently on the same figures"
MOST_DEFERRED = 16  # checks, some of which hold a whole vector
SHIFT = np.uint64(0x9E3779B97F4A7C15)  # so that the errors of two entries do not cancel


class Miscomputed(Exception):
    """A host's arithmetic has gone wrong. The run must end before the step commits."""


def miscomputed(what: str, step: int, who: str = "a machine") -> Miscomputed:
    return Miscomputed(
        f"arithmetic {NOT_REPEATABLE}: {what} at step {step}. Either {who} or Turncoat itself is faulty"
    )


class Balance:
    def __init__(self, slices: int, held: slice, hosts: int) -> None:
        self.sums, self._held, self._hosts = np.zeros(slices, np.uint64), held, np.uint64(hosts)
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

    def catch_up(self) -> None:
        """Make the deferred checks now, while frames are awaited."""
        while self._deferred:
            self._deferred.pop(0)()

    def enter(self, given: Checksums, used: Checksums) -> None:
        """For all slices, and for those held here. All hosts make the same entries in one order."""
        self.sums = self.sums * SHIFT + given
        self.sums[self._held] -= used

    def enter_copies(self, copy: Checksums, held: Checksums) -> None:
        """For what every host has got from the holders."""
        self.enter(copy, self._hosts * held)

    def doubt(self, slices: Iterable[int]) -> None:
        """This host has two results for these. Any thread may say so."""
        self._doubted[list(slices)] = True

    def closed(self, plans: Sequence[Array]) -> Checksums:
        """What to tell all hosts: one total, 1 + the first doubted slice, and a hash of the `plans`."""
        self.catch_up()
        digest = blake3()
        for plan in plans:
            digest.update(plan.tobytes())
        doubted = (1 + int(self._doubted.argmax())) * bool(self._doubted.any())
        total = int(self.sums @ keys(len(self.sums))[::-1])
        return np.array([total, doubted, int.from_bytes(digest.digest(8))], np.uint64)


def insist_on_balance(
    closed: Sequence[Checksums],
    step: int,
    machines: Sequence[int],
    by_slice: Callable[[], Sequence[Checksums]],
) -> None:
    """Of every member, with its machine. They exchange their sums `by_slice` only to name a wrong one."""
    totals, doubted, decided = np.stack(closed).T
    for rank in np.flatnonzero(doubted).tolist():
        what = f"a host got two results for slice {int(doubted[rank]) - 1}"
        raise miscomputed(what, step, f"machine {machines[rank]}")
    if totals.sum(dtype=np.uint64):
        wrong = np.sum(by_slice(), axis=0, dtype=np.uint64).astype(bool).argmax()
        raise miscomputed(f"the hosts' sums or distances fail their check for slice {wrong}", step)
    if len(set(decided.tolist())) > 1:
        raise miscomputed(DECIDED_DIFFERENTLY, step)
