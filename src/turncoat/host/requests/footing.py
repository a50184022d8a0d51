"""Tells the requests that rest on a recorded step from those on a candidate, which may yet be discarded.

Workers are asked for their inputs early. What goes wrong there ends the run only once the step under it is
recorded with that very model, and with that worker still taking part.
"""

from collections.abc import Callable, Collection

from turncoat.protocol.record import ChainState
from turncoat.protocol.statements import Statement
from turncoat.system.failures import Failure


class Footing:
    def __init__(self, fail: Callable[[Failure], None]) -> None:
        self._fail, self.committed = fail, 0
        self._recorded: dict[int, tuple[bytes, Collection[int]]] = {}  # by step: its basis and the expelled
        self._failures: dict[Statement, Failure] = {}  # that await the step under them

    def on_recorded(self, chain_state: ChainState, expelled: Collection[int], is_committed: bool) -> None:
        self._recorded[chain_state.step] = chain_state.basis, expelled
        if is_committed:
            self.committed = chain_state.step
            self._recorded = {step: each for step, each in self._recorded.items() if step >= self.committed}
        for claim, failure in list(self._failures.items()):
            if self.confirms(claim):
                self._fail(failure)
            if self.confirms(claim) or claim.step <= self.committed:
                del self._failures[claim]

    def confirms(self, claim: Statement) -> bool:
        """Whether one of the latest records is the step under it."""
        basis, expelled = self._recorded.get(claim.step - 1, (None, ()))
        return basis == claim.basis and claim.signer not in expelled

    def bears(self, claim: Statement) -> bool:
        """Likewise, for a live request. Any on a candidate that has lost is withdrawn before the commit."""
        return claim.step <= max(1, self.committed) or self.confirms(claim)

    def fail_if_borne(self, claim: Statement, failure: Failure) -> None:
        if self.bears(claim):
            self._fail(failure)
        else:
            self.fail_if_confirmed(claim, failure)

    def fail_if_confirmed(self, claim: Statement, failure: Failure) -> None:
        """By a later record."""
        self._failures.setdefault(claim, failure)
