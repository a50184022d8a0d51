"""The leader's view of one step's inputs, and the deadline by which it stops waiting for them.

The clock starts with the hosts, not with the first input, and the deadline follows the time that
two thirds took. So fewer than a third of the workers can neither start it early nor ratchet it.

A preview closes the step to all but the inputs that the lab holds back. So what an attack saw is what
was admitted beside it, and timing can change a step's bits only by changing who is in it.

No deadline holds while the lab is at work on an input, so its own slowness never costs it the attack.
"""

import math
from collections import Counter
from collections.abc import Collection
from operator import add, attrgetter, sub
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.protocol.audit import Subject
from turncoat.protocol.entries import EntryTable
from turncoat.protocol.messages import Arrived
from turncoat.protocol.record import quorum
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import Spec

MANY_SHARE = 0.01  # of the workers: more than this, not awaited but expected, get a short grace


class _Counts(NamedTuple):
    """As in `Arrived`, added up over each machine's latest."""

    pending: int = 0
    awaited: int = 0
    expected: int = 0
    held: int = 0
    previewed: int = 0
    cold: int = 0
    returning: int = 0
    recovering: int = 0
    at_work: int = 0
    withheld: int = 0


_counts_of = attrgetter(*_Counts._fields)


class InputDeadline:
    def __init__(
        self, spec: Spec, timing: Timing, members: int, now: float, has_waited: bool = False
    ) -> None:
        """If the attempt before `has_waited` for the same workers, a quorum is enough."""
        self._has_waited = has_waited
        self._spec = spec
        self._timing = timing
        self._members = members
        self._tables: list[EntryTable] = []
        self._entries = 0  # in those. A worker may have two
        self._has_sent, self._marked = np.zeros(spec.workers, np.bool_), 0  # by so many of the tables
        self.malformed: dict[int, Subject] = {}
        self.previewing = False
        self.patience_s = timing.floor_s
        self.took_s = 0.0  # until there were enough inputs
        self._latest: dict[int, Arrived] = {}
        self._sums = _Counts()
        self._opened_at: dict[int, float] = {}
        self._counts: Counter[int] = Counter()  # of each machine's inputs
        self._halfway_s: dict[int, float] = {}
        self._first_opened_at = self._heard_at = now
        self._last_opened_at = -math.inf
        self._deadline: float | None = None  # set once there are enough inputs
        self._grace_until: float | None = None
        self._extended = False
        self._late: set[int] = set()  # workers who missed the preview
        self._released_until = 0.0

    @property
    def held(self) -> int:
        """Those that a preview is still to release. One that is held after it needs a new attempt."""
        return 0 if self._extended else self._sums.held

    @property
    def at_work(self) -> bool:
        return self._sums.at_work > 0

    @property
    def withheld(self) -> int:
        return self._sums.withheld

    @property
    def recovering(self) -> int:
        return self._sums.recovering

    @property
    def opened(self) -> bool:
        return len(self._latest) == self._members

    @property
    def wants_preview(self) -> bool:
        return not self.previewing and self.held > 0

    @property
    def with_lab(self) -> bool:
        """Whether a preview has begun that some host has not finished."""
        return self.previewing and not self._extended

    @property
    def is_crafting(self) -> bool:
        """Whether a plug-in keeps each host that has not finished the preview. One that missed it is idle."""
        return self.with_lab and all(each.previewed or each.at_work for each in self._latest.values())

    def is_about_to_close(self, now: float) -> bool:
        """Whether the lab has had its preview, and its workers still have time."""
        return self._extended and self._deadline is not None and now < self._deadline

    @property
    def awaits_more(self) -> bool:
        """Whether only time can close it before another report."""
        return self.with_lab or (self._sums.awaited > 0 and not self._spec.is_partial)

    @property
    def senders(self) -> set[int]:
        """Of sound inputs."""
        return set(np.flatnonzero(self._marks()).tolist())

    def _marks(self) -> NDArray[np.bool_]:
        if fresh := [table.packed_workers for table in self._tables[self._marked :]]:
            self._has_sent[np.frombuffer(b"".join(fresh), np.uint16)], self._marked = True, len(self._tables)
        return self._has_sent

    def _sent(self, without: Collection[int] = ()) -> int:
        marks = self._marks()
        return int(np.count_nonzero(marks)) - (int(np.count_nonzero(marks[list(without)])) if without else 0)

    def reporting(self) -> Collection[int]:
        return self._latest.keys()

    def awaited(self, members: Collection[int]) -> list[int]:
        """The machines that it waits for. After a preview it waits only for the lab."""
        latest = self._latest
        return [] if self.previewing else [m for m in members if m not in latest or latest[m].awaited]

    def admissible(self, barred: Collection[int], signed: bool = True) -> EntryTable:
        return EntryTable.joined(self._tables, self._late.union(barred), signed)

    def count(self, barred: Collection[int]) -> int:
        """Of those that are `admissible`."""
        return self._sent(self._late.union(barred))

    def needs_the_late(self, barred: Collection[int], now: float) -> bool:
        """Whether there is a quorum only with inputs that missed the preview, which must then be redone."""
        if not (self._late and self._extended) or (self._sums.pending and self.is_about_to_close(now)):
            return False
        if self.at_work:
            return False
        usable = self._sent(barred) + self._sums.held
        return self.count(barred) < quorum(self._spec.drawn) <= usable

    def falls_short(self, barred: Collection[int]) -> bool:
        """Whether there would be too few inputs even if all that are still to come were sound."""
        to_come = self.held + self._sums.pending
        return self.opened and self.count(barred) + to_come < quorum(self._spec.drawn)

    def halfway_s(self) -> dict[int, float]:
        """How long each machine took for half of its inputs, or infinity. New workers are excused."""
        warm = (machine for machine, arrived in self._latest.items() if not arrived.cold)
        return {machine: self._halfway_s.get(machine, math.inf) for machine in warm}

    def on_arrived(self, machine: int, arrived: Arrived, now: float) -> None:
        if machine not in self._latest:
            self._opened_at[machine] = opened_at = now - arrived.open_s
            self._first_opened_at = min(self._first_opened_at, opened_at)
            self._last_opened_at = max(self._last_opened_at, opened_at)
        changes = map(sub, _counts_of(arrived), _counts_of(self._latest.get(machine) or _Counts()))
        self._sums, self._latest[machine] = _Counts._make(map(add, self._sums, changes)), arrived
        count = len(arrived.entries)
        if count or self.with_lab:
            self._heard_at = now
        if machine not in self._halfway_s and not self.previewing:
            self._counts[machine] += count
            if self._counts[machine] >= arrived.pending:
                self._halfway_s[machine] = arrived.halfway_s or now - self._opened_at[machine]
        if count:
            self._tables.append(arrived.entries)
            self._entries += count
        for subject in arrived.malformed:
            self.malformed[subject.worker] = subject
        if self._deadline is None and self.opened:
            needed = quorum(self._spec.drawn) - self.held
            if self._entries >= needed and self._sent() >= needed:
                self._set_deadline(now)
        self._late.update(arrived.late)
        if self.with_lab and self._sums.previewed == len(self._latest):
            self._extended = True
            self._deadline, self._grace_until = now + self.patience_s, None
            self._released_until = now + self._timing.released_s

    def closed(self, barred: Collection[int], now: float) -> bool:
        """Whether to stop waiting, and go on to the preview or the seal."""
        if self._deadline is None or self.with_lab or self.at_work:
            return False
        if self._spec.exchange.late == "wait":
            over = self._all_are_in(barred)
        else:
            is_due = now >= self._deadline or (self._has_waited and not self.previewing)
            over = is_due or self._awaited_are_in(now)
        return over and self.count(barred) + self.held >= quorum(self._spec.drawn)

    def shortfall(self, barred: Collection[int], now: float, usual_s: float | None) -> int:
        """How many more workers to draw now. `usual_s` is what a quorum usually takes, if that is known.

        Without a quorum there is no deadline, so the silent get a multiple of what the others have needed.
        After each such wait the top-up doubles, so that a line of silent workers takes few of them.
        """
        if not self.opened or self.with_lab or self.at_work:
            return 0
        spec, timing = self._spec, self._timing
        lacking = max(0, quorum(spec.drawn) - self.count(barred) - self.held)
        if spec.exchange.late == "wait":
            return lacking if self._all_are_in(barred) else 0
        added = max(0, spec.workers - len(barred) - spec.drawn)
        load = 1 + added / spec.drawn  # those who top up take cores too
        took_s = timing.spread * max(load * (usual_s or 0), self._heard_at - self._first_opened_at)
        floor_s = timing.floor_s if added else self._floor_s
        if usual_s is None:
            answer_s = max(arrived.answer_s for arrived in self._latest.values()) or math.inf
            blind_s = timing.cold_floor_s if self._entries else load * timing.first_step_s
            floor_s = max(floor_s, min(blind_s, timing.deadline_factor * load * answer_s))
        if lacking and now >= self._last_opened_at + max(floor_s, timing.deadline_factor * took_s):
            return max(lacking, added)
        return max(0, lacking - self._sums.pending - self.recovering)

    def _all_are_in(self, barred: Collection[int]) -> bool:
        if self._sums.pending:
            return False
        answered = len((self.senders | self.malformed.keys()) - set(barred))
        return answered + self.held + len(barred) >= self._spec.workers

    @property
    def _floor_s(self) -> float:
        return self._timing.cold_floor_s if self._sums.cold else self._timing.floor_s

    def _set_deadline(self, now: float) -> None:
        timing, floor_s = self._timing, self._floor_s
        self.took_s = took_s = now - self._first_opened_at
        longest_s = timing.spread * took_s
        cap_s = timing.cap_s + timing.deadline_factor * (longest_s - took_s)
        self.patience_s = max(floor_s, min(timing.deadline_factor * longest_s, cap_s))
        deadline = self._last_opened_at + max(floor_s, timing.deadline_factor * longest_s)
        self._deadline = min(deadline, now + cap_s)

    def _awaited_are_in(self, now: float) -> bool:
        if self._sums.awaited:
            return False
        if now < self._released_until and self._sums.pending:
            return False  # a held worker who is not awaited has only just been asked
        many = self._sums.expected > MANY_SHARE * self._spec.drawn
        if not many and not self._sums.returning:
            return True
        if self._grace_until is None:
            self._grace_until = now + self._timing.grace_share * self.patience_s
        return now >= self._grace_until
