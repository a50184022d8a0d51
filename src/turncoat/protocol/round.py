"""The inputs that one host gathers from its workers on top of one version."""

from collections.abc import Callable, Collection, Mapping

from turncoat.protocol.attendance import Attendance
from turncoat.protocol.audit import Subject
from turncoat.protocol.entries import Entry, EntryTable
from turncoat.protocol.messages import Arrived, Attempt
from turncoat.protocol.ports import Ports, Version
from turncoat.protocol.timing import Timing


class Round:
    def __init__(self, version: Version) -> None:
        self.version = version
        self.step = version.chain_state.step + 1
        self.basis = version.chain_state.basis
        self.entries: dict[int, Entry] = {}  # a worker's first answer stands, here or in `malformed`
        self.malformed: dict[int, Subject] = {}
        self.owing: set[int] = set()  # workers who should answer and have not
        self.asked: dict[int, bytes] = {}  # those among them with a live request, and its momentum
        self.shown_to: set[int] = set()  # those who were held back for this attempt's preview
        self.held = 0  # how many of those who owe are held back, as last counted
        self.recovering = 0  # workers whose momentum is not here
        self.newcomers: set[int] = set()  # those whose momentum came only after the others were asked
        self._in_time: Collection[int] = set()
        self._at_work, self._withheld = False, 0
        self._stalls_at: float | None = None
        self.restart()

    def restart(self) -> None:
        """A new attempt has begun. Its leader knows nothing yet, and its preview may show other inputs."""
        for worker in self.shown_to:
            self.entries.pop(worker, None)
            self.malformed.pop(worker, None)
        self.shown_to = set()
        self._late: set[int] = set()
        self._unreported = [*self.entries, *self.malformed]
        self._has_preview = self.previewed = False
        self.changed = True
        self._opened_at: float | None = None
        self._open_s = self.head_start_s = 0.0  # the last of workers who were asked before it opened
        self._halfway_s: float | None = None
        self._report_at: float | None = None  # at the latest, if anything has changed

    def on_preview(self, shown: Collection[int], ports: Ports) -> None:
        """An input that is neither shown nor held back cannot be in this attempt's seal."""
        self._has_preview = True
        are_all_held = ports.held(self.owing) == len(self.owing)
        self.shown_to = {worker for worker in self.owing if are_all_held or ports.held([worker])}
        self._late = (self.owing | self.entries.keys()).difference(shown, self.shown_to)

    def on_previewed(self, undrafted: Collection[int]) -> None:
        """Whoever's draft was not shown is late too, or the same inputs could give other bits."""
        self._late.update(undrafted)
        self.previewed = self.changed = True
        self._report_at = None

    def look_at_lab(self, ports: Ports) -> None:
        now, before = ports.now(), (self._at_work, self._withheld)
        self._stalls_at = self._stalls_at or now + Timing.stall_s
        is_crafting = self._has_preview and not self.previewed and ports.is_at_work_on_seal(())
        self._at_work = is_crafting or ports.is_at_work_on_inputs(self.owing - self._late)
        self._withheld = ports.withheld() if now >= self._stalls_at else 0
        self.changed |= (self._at_work, self._withheld) != before

    def wait_for(self, workers: set[int]) -> None:
        """Though they are backed off. One with more work than the awaited could else never be on time."""
        self.changed |= workers != self._in_time
        self._in_time = workers

    def on_momenta(self, workers: Collection[int]) -> None:
        self.newcomers.update(workers)
        if self._has_preview:
            self._late.update(workers)

    def on_asked(self, momenta: Mapping[int, bytes], ports: Ports) -> None:
        """After a preview they are late. One who is held back while the lab crafts gets its vectors too."""
        self.asked.update(momenta)
        if self._has_preview:
            self._late.update(momenta)
            self.shown_to.update(worker for worker in momenta if ports.held([worker]))

    def on_answer(self, worker: int, entry: Entry | None) -> None:
        momentum = self.asked.pop(worker)
        self.owing.discard(worker)
        if entry:
            self.entries[worker] = entry
        else:
            self.malformed[worker] = Subject(worker, momentum)
        self._unreported.append(worker)
        self.changed = True

    def is_due(self, ports: Ports, attendance: Attendance, report_s: float) -> bool:
        """Whether to report a change now. It can wait for `report_s` while the leader would wait anyway."""
        now = ports.now()
        if self._opened_at is None:
            self._opened_at = now - self.head_start_s
        if self._report_at is None:
            self._report_at = now + report_s
        if now < self._report_at:
            owing, self.held = self.owing - self._late, ports.held(self.owing)
            if len(regular := owing - attendance.irregular(owing)) > ports.held(regular):
                if self._halfway_s is None and len(self.entries) >= len(self.owing) - self.held:
                    self._halfway_s = now - self._opened_at
                return False
        self._open_s, self._report_at = now - self._opened_at, now + report_s
        return True

    def report(
        self, attempt: Attempt, ports: Ports, attendance: Attendance, cold: bool, answer_s: float = 0.0
    ) -> Arrived:
        def count(test: Callable[[int, int], bool], wanted: bool) -> int:
            workers = [worker for worker in irregular if test(worker, self.step) == wanted]
            return len(workers) - ports.held(workers)

        owing = self.owing - self._late
        pending, irregular = len(owing) - ports.held(owing), attendance.irregular(owing)
        self.held = ports.held(self.owing)
        fresh, self._unreported, self.changed = self._unreported, [], False
        return Arrived(
            attempt,
            self.step,
            self.basis,
            entries=EntryTable.of([self.entries[worker] for worker in fresh if worker in self.entries]),
            malformed=[self.malformed[worker] for worker in fresh if worker in self.malformed],
            pending=pending,
            awaited=pending - count(lambda w, step: attendance.awaited(w, step) or w in self._in_time, False),
            expected=pending - count(attendance.expected, False),
            held=self.held,
            previewed=self.previewed,
            cold=cold,
            returning=count(attendance.returning, True),
            late=sorted(self._late),
            recovering=self.recovering,
            at_work=self._at_work,
            withheld=self._withheld,
            open_s=self._open_s,
            halfway_s=self._halfway_s,
            answer_s=answer_s,
        )
