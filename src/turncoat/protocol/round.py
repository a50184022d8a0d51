"""The inputs that one host gathers from its workers on top of one version."""

from turncoat.protocol.attendance import Attendance
from turncoat.protocol.audit import Subject
from turncoat.protocol.messages import Arrived, Attempt
from turncoat.protocol.ports import Ports, Version
from turncoat.protocol.record import Entry


class Round:
    def __init__(self, version: Version) -> None:
        self.version = version
        self.step = version.standing.step + 1
        self.basis = version.standing.basis
        self.entries: dict[int, Entry] = {}  # a worker's first answer stands, here or in `malformed`
        self.malformed: dict[int, Subject] = {}
        self.owing: set[int] = set()  # workers who should answer and have not
        self.asked: dict[int, bytes] = {}  # those among them with a live request, and its parent
        self.restart()

    def restart(self) -> None:
        """A new attempt has begun, whose leader knows nothing of this round yet."""
        self._unreported = [*self.entries, *self.malformed]
        self.previewing = self.previewed = False
        self.changed = True

    def on_answer(self, worker: int, entry: Entry | None) -> None:
        parent = self.asked.pop(worker)
        self.owing.discard(worker)
        if entry:
            self.entries[worker] = entry
        else:
            self.malformed[worker] = Subject(worker, parent)
        self._unreported.append(worker)
        self.changed = True

    def report(self, attempt: Attempt, ports: Ports, attendance: Attendance, cold: bool) -> Arrived:
        """Whoever is late when the preview begins has missed the deadline. The extension is not for them."""
        held = ports.held(self.owing)
        awaited = [worker for worker in self.owing if attendance.awaited(worker, self.step)]
        expected = [worker for worker in self.owing if attendance.expected(worker, self.step)]
        fresh, self._unreported, self.changed = self._unreported, [], False
        return Arrived(
            attempt,
            self.step,
            self.basis,
            entries=[self.entries[worker] for worker in fresh if worker in self.entries],
            malformed=[self.malformed[worker] for worker in fresh if worker in self.malformed],
            pending=len(self.owing) - held,
            awaited=ports.released(awaited) if self.previewing else len(awaited) - ports.held(awaited),
            expected=len(expected) - ports.held(expected),
            held=held,
            previewed=self.previewed,
            cold=cold,
        )
