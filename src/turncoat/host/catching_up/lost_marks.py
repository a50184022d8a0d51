"""Gets back a mark's inputs that went with a host before it had stored them.

Nothing waits for this, and no result depends on it. Without it, `verify` would replay from a mark earlier.
"""

import contextlib
from collections.abc import Callable, Collection

from turncoat.exchange.threads import Inbox, start_thread
from turncoat.host.catching_up.recovery import Recovery
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.history import History
from turncoat.protocol.record import COPY_PERIOD, MAX_KEPT_PERIODS, Standing, decode_record, last_mark
from turncoat.protocol.storing import is_spread, steps_past
from turncoat.spec.schema import Spec
from turncoat.worker.hooks import Sent

TRIES = 5


class LostMarks:
    def __init__(
        self,
        spec: Spec,
        history: History,
        recovery: Recovery,
        inbox: Inbox,
        on_owed: Callable[[int, Sent], None],
    ) -> None:
        """`on_owed` gets each such input, with the step that admitted it."""
        self._spec, self._history, self._recovery = spec, history, recovery
        self._inbox, self._on_owed = inbox, on_owed
        self._here: set[int] = set()
        self._new: set[int] = set()  # those among them whose host before may have owed a mark
        self._under_way: list[int] = []  # marks

    def place(self, workers: Collection[int]) -> None:
        self._here, self._new = set(workers), set(workers) - (self._here - self._new)

    def on_committed(self, standing: Standing) -> None:
        if not self._new:
            return
        spec, step = self._spec, standing.step
        workers, self._new = self._new - standing.expelled(spec), set()
        for mark in range(last_mark(spec, step), 0, -spec.storage.inputs_every) if is_spread(spec) else ():
            if step in steps_past(mark, step):
                self._under_way.append(mark)
                start_thread("mend", self._mend, mark, set(workers))

    def needed_from(self, standing: Standing, owes: bool) -> int:
        """For `Ports.oldest_copy`. While a mark is owed, the copies from just before it must stay."""
        if marks := self._under_way + [last_mark(self._spec, standing.step + 1)] * owes:
            return max(0, min(marks) - COPY_PERIOD // 2)
        return standing.step

    def _mend(self, mark: int, workers: set[int]) -> None:
        for _ in range(TRIES):
            with contextlib.suppress(Unavailable):
                if not (wanted := self._unstored(mark, workers)):
                    break
                for sent_step, sent in self._recovery.obtain(mark, wanted):
                    workers.remove(sent.worker)
                    self._inbox.post(self._on_owed, sent_step, sent)
        self._inbox.post(self._under_way.remove, mark)

    def _unstored(self, mark: int, workers: set[int]) -> dict[int, bytes]:
        history, wanted = self._history, dict[int, bytes]()
        for step in range(mark, max(0, mark - MAX_KEPT_PERIODS * COPY_PERIOD), -1):
            entries = decode_record(history.record(step)).entries
            wanted = {entry.worker: entry.digest for entry in entries if entry.worker in workers} | wanted
            if len(wanted) == len(workers):
                break
        for step in steps_past(mark, history.head()[0]):
            if not wanted:
                break
            stored = history.outline(step).stored_inputs
            wanted = {worker: digest for worker, digest in wanted.items() if digest not in stored}
        return wanted
