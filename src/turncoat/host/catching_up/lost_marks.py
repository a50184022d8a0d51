"""Gets back a mark's inputs that went with a host before it had stored them.

Only the run's last step waits for this, since no later one could store them. No result depends on it.
Without it, `verify` would replay from a mark earlier.
"""

import contextlib
import time
from collections.abc import Callable, Collection

from turncoat.exchange.threads import Inbox, start_thread
from turncoat.host.catching_up.admissions import last_admissions
from turncoat.host.catching_up.recovery import Recovery
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.history import History
from turncoat.protocol.record import COPY_PERIOD, Standing, kept_from, last_mark
from turncoat.protocol.storing import is_spread, steps_past
from turncoat.spec.schema import Spec
from turncoat.worker.hooks import Sent

TRIES = 5  # that bring nothing
WIND_UP_S = 120.0  # after which the run ends without them. It grows with the model


class LostMarks:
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
        self._new: set[int] = set()  # those among them whose host before may have owed a mark
        self._under_way: list[int] = []  # marks
        self._scale, self._ends_at = scale, 0.0
        self._stood_in_for: set[int] = set()  # workers whose machine or parent is away at the end

    def place(self, workers: Collection[int]) -> None:
        self._here, self._new = set(workers), set(workers) - (self._here - self._new)

    def on_committed(self, standing: Standing) -> None:
        self._mend_new(standing, standing.step)

    def _mend_new(self, standing: Standing, step: int) -> None:
        """For the marks before this step."""
        if not self._new:
            return
        spec = self._spec
        spreads = spec.has_parents and is_spread(spec)
        workers, self._new = self._new - standing.expelled(spec), set()
        for mark in range(last_mark(spec, step), 0, -spec.storage.inputs_every) if spreads else ():
            if step in steps_past(mark, step):
                self._under_way.append(mark)
                start_thread("mend", self._mend, mark, set(workers))

    def wind_up(self, standing: Standing, absent: Collection[int]) -> bool:
        """Whether the last step must wait. The `absent` workers have no host that could store theirs."""
        unserved = {*absent, *self._recovery.lacking(standing, self._here)}
        self._new |= unserved - self._stood_in_for
        self._stood_in_for |= unserved
        self._mend_new(standing, standing.step + 1)
        self._ends_at = self._ends_at or time.monotonic() + WIND_UP_S * self._scale
        return bool(self._under_way) and time.monotonic() < self._ends_at

    def needed_from(self, standing: Standing, owes: bool) -> int:
        """For `Ports.oldest_copy`. While a mark is owed, the copies from just before it must stay."""
        if marks := self._under_way + [last_mark(self._spec, standing.step + 1)] * owes:
            return max(0, min(marks) - COPY_PERIOD // 2)
        return standing.step

    def _mend(self, mark: int, workers: set[int]) -> None:
        tries = 0
        while tries < TRIES:
            count = len(workers)
            with contextlib.suppress(Unavailable):
                if not (wanted := self._unstored(mark, workers)):
                    break
                for sent_step, sent in self._recovery.obtain(mark, wanted):
                    workers.remove(sent.worker)
                    self._inbox.post(self._on_owed, sent_step, sent)
            tries += len(workers) == count
        self._inbox.post(self._under_way.remove, mark)

    def _unstored(self, mark: int, workers: set[int]) -> dict[int, bytes]:
        history = self._history
        admitted = last_admissions(history, workers, kept_from(mark, 0), mark)
        wanted = {worker: each.digest for worker, each in admitted.items()}
        for step in steps_past(mark, history.head()[0]):
            if not wanted:
                break
            stored = history.outline(step).stored_inputs
            wanted = {worker: digest for worker, digest in wanted.items() if digest not in stored}
        return wanted
