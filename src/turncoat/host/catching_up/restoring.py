"""Rebuilds committed versions: from another host's or from a snapshot, and then one aggregate at a time."""

from collections.abc import Callable, Iterator
from pathlib import Path

from turncoat.exchange.threads import start_thread
from turncoat.host.catching_up.handover import Handover
from turncoat.host.catching_up.trailing import Trailing
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.history import History
from turncoat.ledger.files.versions import initial_version, newest_snapshot, next_version, snapshot_version
from turncoat.plugins.process import replaying
from turncoat.protocol.ports import Version
from turncoat.protocol.record import decode_record, outcome_of
from turncoat.protocol.statements import hash_of
from turncoat.spec.schema import Spec
from turncoat.system.milestones import reached
from turncoat.worker.arena import Arena

GAIN = 8  # a whole state is fetched only if it saves more steps than this


class ArithmeticDiffers(Exception):
    """This machine does not get the state that a committed record names."""


class Restoring:
    """Blocks, and serves one thread at a time."""

    def __init__(
        self,
        spec: Spec,
        bundle: Path,
        arena: Arena,
        history: History,
        handover: Handover,
        on_whole: Callable[[int], object] = lambda step: None,
        trail: Callable[[int], Trailing | None] = lambda head: None,
        is_joining: Callable[[], bool] = bool,
    ) -> None:
        """`on_whole` is told each step whose state is about to be taken whole."""
        self._trail, self._is_joining = trail, is_joining
        self._on_whole = on_whole
        self._spec, self._bundle = spec, bundle
        self._arena, self._history, self._handover = arena, history, handover

    def versions_after(self, version: Version | None) -> Iterator[Version]:
        """Yield later versions, up to the ledger's head at least."""
        head, _ = self._history.head()
        step = version.chain_state.step if version else 0
        if version is None and head > GAIN:
            self._handover.await_donor(GAIN + 1)
        trailing = self._trail(head) if head > step else None
        try:
            versions, version = self._versions(version, head, trailing), None
            yield from versions
        finally:
            if trailing:
                start_thread("untrail", trailing.close)

    def _versions(self, version: Version | None, head: int, trailing: Trailing | None) -> Iterator[Version]:
        step = version.chain_state.step if version else 0
        if start := self._handed_over(step) or self._snapshot(step + GAIN, head):
            version = start
            yield version
        elif version is None:
            version = self._shared(initial_version(self._bundle))
            yield version
        del start  # it would keep its memory
        while version.chain_state.step < head:
            step = version.chain_state.step
            version = self._handed_over(step) or self._next(version, self._log_after(step, trailing))
            version = version or self._snapshot(step, head)
            if version is None:
                raise Unavailable(f"the aggregate of step {step + 1} has just been thinned")
            yield version
        while self._is_joining() and (log := self._log_after(version.chain_state.step, trailing)):
            version = self._next(version, log)
            assert version
            yield version

    def _log_after(self, step: int, trailing: Trailing | None) -> memoryview | None:
        if trailing is None or step == self._spec.steps:
            return None
        return trailing.log_of(step + 1, lambda step: self._history.outline(step).outcome.aggregate)

    def _handed_over(self, step: int) -> Version | None:
        if (version := self._handover.fetch(step + GAIN + 1)) is None:
            return None
        reached("the host has another host's state")
        data = self._history.record(version.chain_state.step)
        outcome = decode_record(data).outcome
        if (version.record_hash, outcome_of(version.state)) != (hash_of(data), outcome):
            self._handover.give_up()
            return None
        if version.chain_state.step <= step + GAIN:
            return None
        self._on_whole(version.chain_state.step)
        return version._replace(model_hash=outcome.model)

    def _snapshot(self, step: int, head: int) -> Version | None:
        """The newest one, if it is later than `step`."""
        newest = newest_snapshot(self._history, head) if head > step else 0
        if newest <= step:
            return None
        if (version := snapshot_version(self._history, newest)) is None:
            raise Unavailable(f"the snapshot of step {newest} has just been thinned")
        reached("the host has a snapshot")
        self._on_whole(newest)
        return self._shared(version)

    def _shared(self, version: Version) -> Version:
        return version._replace(state=self._arena.share(version.state))

    def _next(self, version: Version, log: memoryview | None) -> Version | None:
        with replaying():
            after = next_version(self._spec, self._bundle, self._history, version, self._arena.take, log=log)
        if after and outcome_of(after.state) != self._history.outline(step := after.chain_state.step).outcome:
            raise ArithmeticDiffers(
                f"this machine's arithmetic differs: it gets another model at step {step}"
            )
        return after
