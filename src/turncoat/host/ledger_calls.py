"""A host's calls to the ledger. Each kind has its own thread, so that a slow one delays no other."""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from msgspec.structs import replace

from turncoat.exchange.threads import Inbox, Latest, start_thread
from turncoat.exchange.timeline import Timeline
from turncoat.ledger.backlog import AMPLE_BYTES, last_allowed
from turncoat.ledger.client import Ledger
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.items import StepFiles, outline_of
from turncoat.protocol.lead import Lead, Status
from turncoat.protocol.messages import Propose
from turncoat.protocol.ports import Version
from turncoat.protocol.record import snapshot_parts, stores_snapshot
from turncoat.protocol.stalls import AWAITS_SCORER
from turncoat.protocol.statements import hash_of
from turncoat.protocol.timing import Timing
from turncoat.spec import Spec
from turncoat.spec.layout import Bytes, slices_for
from turncoat.spec.memory import logged, logged_bytes

ANNOUNCE_S = 10.0  # again while a peer is sought, since a dead host's late write may have hidden its port
BEAT_AGAIN_S = 1.0  # likewise, a late repeat may have put an old status back
LONE_BEAT_S = 0.5  # of a run's only host, for whose silence no other host waits
LEAST_AHEAD_BYTES = 1 << 18  # a smaller aggregate goes with its record, in one call and one round of syncs


class LedgerCalls:
    """Callbacks run on the loop's thread."""

    def __init__(
        self,
        ledger: Ledger,
        spec: Spec,
        keepers: Sequence[int],
        inbox: Inbox,
        timeline: Timeline,
        distant: Collection[int] = (),
        is_alone: bool = False,
    ) -> None:
        """`distant` are the keepers on other computers."""
        self._distant, self._beat_s = distant, LONE_BEAT_S if is_alone else Timing.beat_s
        self._ledger, self._spec, self._inbox, self._note = ledger, spec, inbox, timeline.note
        self._beats, self._elections, self._commits = Latest("beat"), Latest("elect"), Latest("commit")
        self._handovers, self._snapshots = Latest("step-down"), Latest("snapshot")
        self._uploads = {keeper: Latest(f"keeper-{keeper}") for keeper in keepers}
        self._wanted: dict[int, tuple[int, Propose]] = {}  # by keeper, the latest proposal and its step
        self._served: dict[int, tuple[int, Propose]] = {}  # likewise, the one that this host last gave it
        self._ahead: dict[
            int, int
        ] = {}  # by keeper, the step of the last aggregate that went before its record
        self._turned_down: dict[int, tuple[int, str]] = {}  # likewise for one that failed, with the reason
        self._offered = b""  # the basis of the last candidate
        self._beaten: tuple[int, Status] | None = None  # the last epoch and status that etcd took
        self._committed_at = self._beaten_at = -math.inf
        self._ports: dict[int, int] = {}
        self._sought_at = -math.inf
        self._has_changed = threading.Event()  # etcd, since it was last read
        self._step_bytes = AMPLE_BYTES  # of the latest aggregate, once one is known
        self._scored = 0  # as last read
        self._held_in: int | None = None  # the epoch, while its commit waits for the scorer

    def watch(
        self, machine: int, port: int, on_lead: Callable[[Lead], None], is_wanted: Callable[[], bool]
    ) -> None:
        """Announce this host's port, then keep reading etcd whenever that is wanted."""
        start_thread("watch", self._watch, machine, port, on_lead, is_wanted)

    def locate(self, machine: int) -> int | None:
        """As of this host's last announcement. A host that came later knows this one's port, and calls."""
        self._sought_at = time.monotonic()
        return self._ports.get(machine)

    def take_over(self, seen: Lead, machine: int, then: Callable[[bool], None]) -> None:
        def work() -> None:
            won = False  # if it went through unseen, etcd names this machine, and it takes over again
            self._note("asks etcd to lead")
            with contextlib.suppress(Unavailable):
                won = self._ledger.take_over(seen, machine)
                if not won:
                    self._has_changed.set()
            self._note("leads" if won else "is not confirmed as leader")
            self._inbox.post(then, won)

        self._elections.submit(work)

    def beat(self, epoch: int, status: Status) -> None:
        """A commit is sign of life enough, so while steps commit an unchanged status is seldom written."""
        if self._held_in == epoch and status.state == "stalled":
            status = replace(status, reason=AWAITS_SCORER)

        def work() -> None:
            now = time.monotonic()
            beaten_s = now - self._beaten_at + Timing.beat_s  # by the next chance
            is_due = min(now - self._committed_at, beaten_s) > self._beat_s or beaten_s > BEAT_AGAIN_S
            if is_due or self._beaten != (epoch, status):
                self._beaten = None
                with contextlib.suppress(Unavailable):
                    (self._ledger.end if status.ended else self._ledger.beat)(epoch, status)
                    self._beaten, self._beaten_at = (epoch, status), now

        self._beats.submit(work)

    def commit(
        self,
        epoch: int,
        step: int,
        previous: bytes,
        record: bytes,
        acks: Mapping[int, int],
        then: Callable[[bool | None], None],
    ) -> None:
        def work() -> None:
            committed = held_in = None
            with contextlib.suppress(Unavailable):
                if self._awaits_scorer(step):
                    held_in = epoch
                else:
                    self._held_in = None
                    self._note("asks etcd to commit")
                    committed = self._ledger.commit(epoch, step, previous, record, dict(acks))
            self._held_in = held_in
            if committed:
                self._committed_at = time.monotonic()
            self._inbox.post(then, committed)

        self._commits.submit(work)

    def hash_snapshot(self, version: Version, then: Callable[[bytes], None]) -> None:
        self._snapshots.submit(
            lambda: self._inbox.post(then, hash_of(*snapshot_parts(version.chain_state, version.state)))
        )

    def offer(self, version: Version) -> None:
        """Send a candidate's aggregate to the keepers that took the step before from this host.

        So too any snapshot, on the guess that the step convicts nobody.
        """
        step, self._step_bytes = version.chain_state.step, logged_bytes(version.state)
        is_small = self._step_bytes < LEAST_AHEAD_BYTES
        if is_small or version.record_hash or version.chain_state.basis == self._offered:
            return
        self._offered = version.chain_state.basis

        def work(keeper: int) -> None:
            slices = slices_for(self._spec)
            shape = (slices, version.state.shape[1] // slices) if keeper in self._distant else None
            try:
                put = partial(self._ledger.put_aggregate, keeper, step, logged(version.state), shape)
                if stores_snapshot(self._spec, step):
                    self._put_snapshot_beside(put, keeper, version)
                else:
                    put()
                self._ahead[keeper] = step
            except Unavailable as error:
                self._turned_down[keeper] = step, str(error)

        for keeper, uploads in self._uploads.items():
            served = self._served.get(keeper)
            if served and served[0] == step - 1 and served == self._wanted[keeper]:  # so it is free
                uploads.submit(partial(work, keeper))

    def store(
        self,
        propose: Propose,
        keeper: int,
        version: Version,
        inputs: Mapping[bytes, Bytes],
        on_progress: Callable[[str], None],
        then: Callable[[int | None, str], None],
    ) -> None:
        def work() -> None:
            try:
                step, reason = self._turned_down.pop(keeper, (0, ""))
                if step == version.chain_state.step:  # the leader need not wait for a second timeout
                    raise Unavailable(reason)
                for lacking in self._move_inputs(propose, keeper, version.chain_state.step, inputs):
                    self._inbox.post(on_progress, f"keeper {keeper} is taking in inputs ({lacking} to come)")
                if keeper in propose.keepers:
                    self._inbox.post(then, self._put_step(propose, keeper, version), "")
                    self._note(f"keeper {keeper} has stored a step")
            except Unavailable as error:
                self._note(str(error))
                self._inbox.post(then, None, str(error))

        self._wanted[keeper] = version.chain_state.step, propose
        self._uploads[keeper].submit(
            work, partial(self._inbox.post, then, None, f"keeper {keeper} is behind")
        )

    def _awaits_scorer(self, step: int) -> bool:
        last = partial(last_allowed, self._spec.storage, self._step_bytes)
        if step > last(self._scored):
            scored = self._ledger.scored()
            self._scored = step if scored is None else scored
        return step > last(self._scored)

    def _move_inputs(
        self, propose: Propose, keeper: int, step: int, inputs: Mapping[bytes, Bytes]
    ) -> Iterator[int]:
        """Send this host's inputs, and await the others' if the step is to follow. Yields at each advance."""
        for left in self._ledger.send_inputs(keeper, step, inputs):
            yield left
            if (wanted := self._wanted[keeper])[0] == step and wanted[1] is not propose:
                raise Unavailable("the step has been sealed again")  # whose job goes on from here
        digests = outline_of(propose.record).stored_inputs if keeper in propose.keepers else []
        while digests:
            if self._wanted[keeper][1] is not propose:
                raise Unavailable(f"keeper {keeper} is behind")
            lacking = self._ledger.await_inputs(keeper, step, digests)
            if 0 < len(lacking) < len(digests):
                yield len(lacking)
            digests = lacking

    def _put_snapshot_beside(self, put: Callable[[], None], keeper: int, version: Version) -> None:
        """One is hashed while the other is written."""
        with ThreadPoolExecutor(1) as beside:
            other = beside.submit(put)
            if keeper in self._distant:  # they would only share the link, and each other's patience
                other.result()
            self._ledger.put_snapshot(
                keeper, version.chain_state.step, snapshot_parts(version.chain_state, version.state)
            )
            other.result()

    def _put_step(self, propose: Propose, keeper: int, version: Version) -> int:
        has_snapshot = stores_snapshot(self._spec, step := version.chain_state.step)
        snapshot = snapshot_parts(version.chain_state, version.state) if has_snapshot else None
        files = StepFiles(propose.record, propose.lab, logged(version.state), snapshot)
        incarnation = self._ledger.put_step(keeper, files, is_ahead=self._ahead.get(keeper) == step)
        self._served[keeper] = step, propose
        return incarnation

    def _shun(self, machine: int, slow: set[int]) -> None:
        def work() -> None:
            with contextlib.suppress(Unavailable):
                self._ledger.step_down(machine, slow)
            time.sleep(Timing.vitals_s)

        self._ledger.shun(slow)
        if machine in slow and machine in self._uploads:
            self._handovers.submit(work)

    def _watch(
        self, machine: int, port: int, on_lead: Callable[[Lead], None], is_wanted: Callable[[], bool]
    ) -> None:
        announced_at = None
        while True:
            with contextlib.suppress(Unavailable):
                if is_wanted() or announced_at is None:
                    self._inbox.post(on_lead, lead := self._ledger.read())
                    self._shun(machine, {slow.machine for slow in lead.status.slow})
                # Only after a read, since it has no effect before the run exists.
                if announced_at is None or self._sought_at > announced_at + ANNOUNCE_S:
                    self._ports, announced_at = self._ledger.announce(machine, port), time.monotonic()
            self._has_changed.wait(Timing.poll_s)
            self._has_changed.clear()
