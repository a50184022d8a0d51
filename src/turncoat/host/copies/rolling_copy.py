"""Copies this machine's momenta to another's disk once a period, so that none is ever far behind.

They go in the period's first steps, since a replay starts from the snapshot before them, and to another
machine each time, so that the loss of one leaves the copies before. Hosts also take turns to keep the
aggregates, so that many replays at once do not all read from the keepers.

Nothing waits for a copy. Each record says how old the oldest is, and keepers and hosts keep what a replay
from there needs.
"""

import contextlib
from collections.abc import Collection, Sequence
from functools import partial

from turncoat.exchange.threads import Inbox, Latest, ThreadPool
from turncoat.host.copies.momentum_copies import AGGREGATE, Copy, CopyFolder, Holders, Put
from turncoat.host.requests.inputs import Inputs
from turncoat.kernels.examine import Examined
from turncoat.protocol.ports import Version
from turncoat.protocol.record import COPY_PERIOD, ChainState, kept_from
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.spec.layout import LARGEST_GROUP, Bytes, Floats
from turncoat.spec.memory import logged
from turncoat.spec.schema import Spec

MAX_CRAFTED = 4  # vectors of one step; with more, they cost more to keep than to craft again
CRAFTED_COPIES = 2
HOLDERS = 4  # of a machine's copies in a large run, so that a replay does not draw all through one link
COPY_STEPS, LOCAL_COPY_STEPS = 12, 45  # of a period
LEAST_SHARING, LEAST_AGGREGATE_BYTES = (
    5,
    1 << 20,
)  # below either, the keepers are quick enough
KEPT_AGGREGATES = 3 * COPY_PERIOD  # at most
THIN_EVERY = 10  # steps
MAX_CREDIT_STEPS = 2  # what a slow holder may make up for in one go


class RollingCopy:
    def __init__(
        self,
        spec: Spec,
        machine: int,
        inputs: Inputs,
        folder: CopyFolder,
        holders: Holders,
        inbox: Inbox,
        is_local: bool = False,
    ) -> None:
        """If the run `is_local`, to one computer, a burst of copies would hold up the commits on its disk."""
        self._copy_steps = LOCAL_COPY_STEPS if is_local else COPY_STEPS
        self._spec, self._machine, self._inputs = spec, machine, inputs
        self._folder, self._holders, self._inbox = folder, holders, inbox
        self._copied: dict[int, int] = {}  # for each worker here, the step of its newest synced copy
        self._credit = 0.0  # copies that may be sent
        self._is_sending = False
        self._failures = 0  # each makes the next machine the holder
        self._period = self._failed_in = -1  # of the last copies, and of the last that failed
        self._crafted: dict[int, Collection[bytes]] = {}  # digests, for the last two steps
        self._sender, self._crafted_writer, self._thinner = (
            ThreadPool("copy", 1),
            Latest("crafted"),
            Latest("thin"),
        )
        self._aggregate_writer = Latest("aggregate")

    def place(self, workers: Collection[int]) -> None:
        self._copied = {worker: self._copied.get(worker, 0) for worker in workers}

    def oldest(self, chain_state: ChainState) -> int:
        """The step of the oldest copy that a worker here rests on, or 0 if one has none yet."""
        expelled = chain_state.expelled(self._spec)
        return min((step for w, step in self._copied.items() if w not in expelled), default=chain_state.step)

    def on_crafted(self, step: int, vectors: Sequence[Examined], members: Sequence[int]) -> None:
        """A crafted vector rests on every honest momentum, so it is far cheaper kept than replayed."""
        digests = {vector.digest for vector in vectors}
        if not self._spec.has_momentum or len(digests) > MAX_CRAFTED:
            return

        def write() -> None:
            for folder in self._crafted_folders(step):
                with contextlib.suppress(OSError):
                    for index, vector in enumerate(vectors):
                        folder.write(Copy(step, -1 - index, step, vector.digest), vector.data)

        self._crafted = {step - 1: self._crafted.get(step - 1, ()), step: digests}
        holding = self._holding(members)
        if self._machine in holding and (holding.index(self._machine) - step) % len(holding) < CRAFTED_COPIES:
            self._crafted_writer.submit(write)

    def on_version(self, version: Version, members: Sequence[int]) -> None:
        self.on_state(version.chain_state.step, version.state, members)

    def on_state(self, step: int, state: Floats, members: Sequence[int]) -> None:
        def write() -> None:
            with contextlib.suppress(OSError):
                self._folder.write(Copy(step, AGGREGATE, step, hash_of(log := logged(state))), log)

        is_worthwhile = len(members) >= LEAST_SHARING and state[0].nbytes >= LEAST_AGGREGATE_BYTES
        if is_worthwhile and members[step % len(members)] == self._machine:
            self._aggregate_writer.submit(write)

    def on_committed(self, chain_state: ChainState, replay_from: int, members: Sequence[int]) -> None:
        share = len(self._copied) * self._share()
        self._credit = min(self._credit + share, 1 + MAX_CREDIT_STEPS * share)
        if self._credit >= 1 and not self._is_sending:
            self._send_due(chain_state, members)
        if chain_state.step % THIN_EVERY == 0:
            self._thinner.submit(partial(self._thin, chain_state, replay_from))

    def _holding(self, members: Sequence[int]) -> Sequence[int]:
        """Those whose disks take copies."""
        return members

    def _thin(self, chain_state: ChainState, replay_from: int) -> None:
        at_most = kept_from(chain_state.step, replay_from)
        aggregates_from = max(replay_from + COPY_PERIOD, chain_state.step - KEPT_AGGREGATES)
        self._folder.thin(replay_from, at_most, chain_state.momenta, aggregates_from)

    def _share(self) -> float:
        """Of the workers, whose momenta this step copies."""
        return 1 / self._copy_steps

    def _fresh_from(self, step: int) -> int:
        """A worker with a copy of that step or later needs none now."""
        return max(1, step - step % COPY_PERIOD)

    def _crafted_folders(self, step: int) -> list[CopyFolder]:
        return [self._folder]

    def _on_copied(self, worker: int, step: int) -> None:
        if worker in self._copied:
            self._copied[worker] = step

    def _send_due(self, chain_state: ChainState, members: Sequence[int]) -> None:
        due, needless = [], {NOTHING, *self._crafted.get(chain_state.step, ())}
        expelled, period = chain_state.expelled(self._spec), chain_state.step // COPY_PERIOD
        for worker in sorted(self._copied, key=self._copied.__getitem__):
            digest = chain_state.momenta[worker]
            if self._credit < 1 or self._copied[worker] >= self._fresh_from(chain_state.step):
                break
            if digest in needless or worker in expelled:
                self._on_copied(worker, chain_state.step)
            elif (data := self._inputs.find(worker, digest)) is not None:  # or it is being recovered
                sent_step = self._inputs.step_of(worker, digest) or chain_state.step
                due.append((Copy(chain_state.step, worker, sent_step, digest), data))
                self._credit -= 1
        if due:
            after = members.index(self._machine) + 1
            others = [*members[after:], *members[: after - 1]] or members
            self._is_sending, self._period = True, period
            self._sender.submit(self._send, self._holder(others, period, due[0][0].worker), due)

    def _holder(self, others: Sequence[int], period: int, worker: int) -> int:
        """In a large run it is far along the ring, since neighbours share a rack and are lost together."""
        if len(others) < 2 * HOLDERS:
            return others[(period + self._failures) % len(others)]
        near = (len(others) - 2) // 3 * (self._failed_in != period)
        far, turn = others[near : len(others) - near], worker // LARGEST_GROUP % HOLDERS
        return far[(period + self._failures + 2 * turn) % len(far)]

    def _send(self, holder: int, due: Sequence[tuple[Copy, Bytes]]) -> None:
        synced = []
        for copy, data in due:
            if not self._holders.call(holder, Put(copy), data):
                break
            synced.append(copy)
        self._inbox.post(self._on_sent, synced, len(due) - len(synced))

    def _on_sent(self, synced: Sequence[Copy], unsent: int) -> None:
        self._is_sending = False
        if unsent:
            self._failures, self._failed_in = self._failures + 1, self._period
        self._credit += unsent
        for copy in synced:
            self._on_copied(copy.worker, copy.step)
