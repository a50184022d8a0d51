"""Gets back a momentum checkpoint's inputs that went with a host before it had stored them.

Only the run's last step waits for this, since no later one could store them. No result depends on it.
Without it, `verify` would replay from a momentum checkpoint earlier.
"""

import contextlib
import time
from collections.abc import Callable, Collection

from turncoat.exchange.threads import Inbox, start_thread
from turncoat.host.catching_up.admissions import last_admissions
from turncoat.host.catching_up.recovery import Recovery
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.history import History
from turncoat.protocol.record import COPY_PERIOD, ChainState, kept_from, last_momentum_checkpoint
from turncoat.protocol.storing import is_spread, steps_past
from turncoat.spec.schema import Spec
from turncoat.worker.hooks import Sent

TRIES = 5  # that bring nothing
WIND_UP_S = 120.0  # after which the run ends without them. It grows with the model


class LostMomentumCheckpoints:
    def __init__(
        self,
        spec: Spec,
        history: History,
        recovery: Recovery,
        inbox: Inbox,
        on_owed: Callable[[int, Sent], None],
        scale: float = 1.0,
    ) -> None:
        """`on_owed` gets each such input, with the step that admitted it."""
        self._spec, self._history, self._recovery = spec, history, recovery
        self._inbox, self._on_owed = inbox, on_owed
        self._here: set[int] = set()
        self._new: set[int] = set()  # those among them whose host before may have owed a momentum checkpoint
        self._under_way: list[int] = []  # momentum checkpoints
        self._scale, self._ends_at = scale, 0.0
        self._stood_in_for: set[int] = set()  # workers whose machine or momentum is away at the end

    def place(self, workers: Collection[int]) -> None:
        self._here, self._new = set(workers), set(workers) - (self._here - self._new)

    def on_committed(self, chain_state: ChainState) -> None:
        self._mend_new(chain_state, chain_state.step)

    def _mend_new(self, chain_state: ChainState, step: int) -> None:
        """For the momentum checkpoints before this step."""
        if not self._new:
            return
        spec = self._spec
        spreads = spec.has_momentum and is_spread(spec)
        workers, self._new = self._new - chain_state.expelled(spec), set()
        for checkpoint in (
            range(last_momentum_checkpoint(spec, step), 0, -spec.storage.inputs_every) if spreads else ()
        ):
            if step in steps_past(checkpoint, step):
                self._under_way.append(checkpoint)
                start_thread("mend", self._mend, checkpoint, set(workers))

    def wind_up(self, chain_state: ChainState, absent: Collection[int]) -> bool:
        """Whether the last step must wait. The `absent` workers have no host that could store theirs."""
        unserved = {*absent, *self._recovery.lacking(chain_state, self._here)}
        self._new |= unserved - self._stood_in_for
        self._stood_in_for |= unserved
        self._mend_new(chain_state, chain_state.step + 1)
        self._ends_at = self._ends_at or time.monotonic() + WIND_UP_S * self._scale
        return bool(self._under_way) and time.monotonic() < self._ends_at

    def needed_from(self, chain_state: ChainState, owes: bool) -> int:
        """For `Ports.oldest_copy`. While a checkpoint is owed, the copies from just before it must stay."""
        if (
            checkpoints := self._under_way
            + [last_momentum_checkpoint(self._spec, chain_state.step + 1)] * owes
        ):
            return max(0, min(checkpoints) - COPY_PERIOD // 2)
        return chain_state.step

    def _mend(self, checkpoint: int, workers: set[int]) -> None:
        tries = 0
        while tries < TRIES:
            count = len(workers)
            with contextlib.suppress(Unavailable):
                if not (wanted := self._unstored(checkpoint, workers)):
                    break
                for sent_step, sent in self._recovery.obtain(checkpoint, wanted):
                    workers.remove(sent.worker)
                    self._inbox.post(self._on_owed, sent_step, sent)
            tries += len(workers) == count
        self._inbox.post(self._under_way.remove, checkpoint)

    def _unstored(self, checkpoint: int, workers: set[int]) -> dict[int, bytes]:
        history = self._history
        admitted = last_admissions(history, workers, kept_from(checkpoint, 0), checkpoint)
        wanted = {worker: each.digest for worker, each in admitted.items()}
        for step in steps_past(checkpoint, history.head()[0]):
            if not wanted:
                break
            stored = history.outline(step).stored_inputs
            wanted = {worker: digest for worker, digest in wanted.items() if digest not in stored}
        return wanted
