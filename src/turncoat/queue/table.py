"""The queue's keys in etcd, and one node's copy of them.

    queue/now/board, queue/now/health/K   rewritten every second
    queue/receipts/HASH                   one for each submission
    queue/fence                           written by a keeper before it removes blobs that no job names
    queue/calendar                        the time that the cluster has seen pass
    queue/roster                          the machines that have joined or were removed

A refresh reads `now/`, and only after a change the jobs and tokens that it concerns (see `kept`), so
its cost does not grow with the history. Whether a node is up is judged by when its key last changed on
this machine's own clock, so no two clocks are ever compared. The same read takes each running job's
head from the ledger, so every node sees a stall for itself, even when the scheduler is among the lost.

A node that needs no healths leaves them out, or etcd's work would grow with the square of the machines.

Every write has a condition, because one that was given up may still arrive, at any later time. One that
names new blobs fails if the fence was written since they were stored, as a keeper may have removed them.
"""

import threading
import time
from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from turncoat.ledger import etcd, stops
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import ClusterError, Unavailable
from turncoat.ledger.etcd import Condition, Effect, Entry, Etcd, Operation
from turncoat.ledger.keyspace import Head, RunKeys, check_place, pack, replaced_key, unpack, unpack_head
from turncoat.protocol.lead import Status
from turncoat.protocol.step_time import StepTime
from turncoat.queue.access import Grant, hash_of_text
from turncoat.queue.errors import NoToken, WrongState
from turncoat.queue.job import BOARD_FORMAT, FORMAT, OUTCOMES, Board, Health, Job, Outcome
from turncoat.queue.kept import (
    CHANGE,
    GRANTS_PAGE,
    HEALTH,
    JOBS,
    LAST,
    Kept,
    KeptReader,
    decode,
    encode,
    grant_key,
    writes_of,
)
from turncoat.queue.roster import ROSTER, MachineRoster, read_roster
from turncoat.queue.scheduling.seen_time import Calendar
from turncoat.spec.errors import as_reason

NOW, RECEIPTS, FENCE = "queue/now/", "queue/receipts/", "queue/fence"
CALENDAR = "queue/calendar"
BOARD = f"{NOW}board"

SILENT_S = 3.5  # a node that writes nothing for this long is down
AWAY_S = 15.0  # and after this long nobody waits for its outputs
BLIND_S = 1.0  # a longer gap between our own refreshes does not count against the others
READ_S = 2.0
HEALTHS_FRESH_S = 0.5
REFRESHES_KEPT = 64
STALL_S = 3.0
STALL_STEPS = 3  # for a job whose steps are slow
ESTIMATE_ERROR = 3  # times its estimate that a job's steps may take, until this node has timed them
MAX_LIVE_JOBS_EACH = 2000
KEYS_AT_ONCE = 500


class Replaced(Unavailable):
    """Another machine has this one's place. Its clients are sent on to other nodes."""


class Rewound(Replaced):
    """The keepers were restored from a backup, so what this node knows is of a history that is gone."""


class Removed(Replaced):
    """This machine was taken out of the cluster, and no job needs it any more."""


class Receipt(Struct, frozen=True):
    format: int
    first: int
    count: int
    package: str
    time: float
    parts: dict[str, str] | None = None  # their hashes (queue/parts.py). None up to release 0.6.0


class Sighting(Struct, frozen=True):
    """A running job's last committed step, as this node has seen it."""

    step: int
    since: float  # the earliest that it can have committed, on time.monotonic()
    moved: bool  # whether it has seen any step of this turn commit
    step_time: StepTime = StepTime()

    def is_stalled(self, job: Job, now: float) -> bool:
        expected_s = job.step_s if self.step_time.is_known else ESTIMATE_ERROR * job.step_s
        return now - self.since > max(STALL_S, STALL_STEPS * max(expected_s, self.step_time.typical_s))

    def after(self, step: int, last_read_at: float) -> "Sighting":
        """A node that could not read for a while must not take an old commit for a new one."""
        if step <= self.step:
            return self
        took_s = (last_read_at - self.since) / (step - self.step)
        step_time = self.step_time.after(took_s, STALL_S / STALL_STEPS) if self.moved else self.step_time
        return Sighting(step, last_read_at, True, step_time)


class QueueTable:
    """Any thread may use it. Its dictionaries are replaced and never changed, so reading needs no lock.

    A write `by` a token takes effect only while that token stands, and raises `NoToken` once it has ended.
    """

    def __init__(
        self,
        store: Etcd,
        place: tuple[int, int] | None = None,
        on_roster: Callable[[MachineRoster], None] = lambda _: None,
    ) -> None:
        """A node's `place` is its machine's number and `replaced`. One that has lost it learns of no job."""
        self._etcd, self._place, self._on_roster = store, place, on_roster
        self._lock = threading.Lock()
        self._submitting = threading.Lock()
        self._reader = KeptReader(store)
        self._now_revision = self._roster_revision = 0
        self._revisions: dict[str, int] = {}  # of each key under now/
        self._written: dict[str, int] = {}  # the revision of each health that was written from here
        self._changed_at: dict[str, float] = {}  # of each key under now/
        self._refreshed_at = self._healths_at = self._heads_from = -SILENT_S
        self._refreshes: deque[tuple[int, float]] = deque(maxlen=REFRESHES_KEPT)  # each revision, and when
        self.healths: dict[int, Health] = {}  # the last word of each machine, however old
        self.board = Board()
        self.heads: dict[str, Sighting] = {}  # by job
        self.last_steps: dict[str, int] = {}  # of each job that has started and not closed

    @property
    def kept(self) -> Kept:
        return self._reader.kept

    @property
    def jobs(self) -> dict[str, Job]:
        return self.kept.jobs

    def refresh(self, healths: bool = True) -> None:
        """Make the copy at least as new as etcd was at this call. Raises `Unavailable`."""
        started = self.kept.started
        heads = [etcd.get(RunKeys(job.run).head) for job in started]
        holder = [etcd.get(replaced_key(self._place[0]))] if self._place else []
        now = [etcd.get_prefix(NOW)] if healths else [etcd.get(BOARD), etcd.get(CHANGE)]
        written = dict(self._written)
        own = [etcd.get(key) for key in written]
        roster = etcd.get_prefix(ROSTER, self._roster_revision + 1)
        began_at = time.monotonic()
        result = self._etcd.read(*now, *heads[:KEYS_AT_ONCE], *holder, *own, roster, timeout_s=READ_S)
        for entry in result.found.pop().entries:
            with self._lock:
                if entry.mod_revision > self._roster_revision:
                    self._on_roster(decode(entry, MachineRoster))
                    self._roster_revision = entry.mod_revision
        for key, revision in reversed(written.items()):
            if _entry_in(result.found.pop()).mod_revision < revision:  # or the member was paused
                _check_history(_entry_in(self._etcd.read_surely(etcd.get(key)).found[0]), revision)
        if self._place:
            try:
                check_place(*self._place, next(iter(result.found.pop().entries), None))
            except ClusterError as error:
                raise Replaced(str(error)) from error
        entries = [entry for found in result.found[: len(now)] for entry in found.entries]
        for first in range(KEYS_AT_ONCE, len(heads), KEYS_AT_ONCE):
            result.found.extend(self._etcd.read(*heads[first : first + KEYS_AT_ONCE], timeout_s=READ_S).found)
        changed_at = max((entry.mod_revision for entry in entries if entry.key == CHANGE), default=0)
        if changed_at > self.kept.revision:
            self._reader.catch_up(changed_at)
        asked = {job.run for job in started}  # another thread may have caught up meanwhile
        if any(job.bundle and job.run not in asked for job in self.kept.started):
            return self.refresh(healths)
        with self._lock:
            if result.revision >= self._now_revision:
                self._now_revision = result.revision
                self._take_heads(started, result.found[len(now) :], began_at)
                self._take_now(entries)
            elif healths:  # a newer refresh may have left them out
                self._take_entries(entries)
            if healths:
                self._healths_at = time.monotonic()

    @property
    def lacks_healths(self) -> bool:
        """Whether refreshes succeed, and leave the healths out."""
        return self.in_touch and self._refreshed_at - self._healths_at > HEALTHS_FRESH_S

    @property
    def in_touch(self) -> bool:
        return time.monotonic() - self._refreshed_at < SILENT_S

    @property
    def board_age_s(self) -> float:
        return self._refreshed_at - self._changed_at.get(BOARD, self._refreshed_at)

    def up(self, patience_s: float = SILENT_S) -> dict[int, Health]:
        now = time.monotonic()
        return {
            machine: health
            for machine, health in self.healths.items()
            if now - self._changed_at[f"{HEALTH}{machine}"] < patience_s
        }

    def live_jobs(self) -> list[Job]:
        """In the order in which each researcher's own jobs run. Do not change the list."""
        return self.kept.live

    def jobs_and_last_id(self) -> tuple[dict[str, Job], int]:
        """A job with an id up to this one that is not among them has been deleted."""
        kept = self.kept
        return kept.jobs, kept.last_id

    def jobs_on(self, machine: int, count: int) -> list[str]:
        """Those that run on it, in a cluster of so many machines, or await their outputs from it."""
        running = [job for job in self.kept.started if job.phase == "running"]
        jobs = [job.id for job in running if machine in (*job.placed(count), *job.leaving)]
        health = self.up(AWAY_S).get(machine)
        return [*dict.fromkeys(jobs + (self.owed_by(machine, health.can_host) if health else []))]

    def owed_by(self, machine: int, works: bool = True) -> list[str]:
        """The jobs whose outputs it has yet to hand over. Unless it `works`, only until they close."""
        due = (job for job in self.kept.with_outputs_due if job.live or (works and job.phase == "closed"))
        return [job.id for job in due if machine in job.outputs_due.values()]

    def change_roster(self, change: Callable[[MachineRoster], MachineRoster], by: Grant | None) -> None:
        while True:
            roster, unchanged = read_roster(self._etcd)
            if self._write([unchanged], [etcd.put(ROSTER, encode(change(roster)))], by):
                return

    def receipt(self, owner: str, key: str) -> Receipt | None:
        entry = self._etcd.get(_receipt_key(owner, key))
        return decode(entry, Receipt) if entry else None

    def submit(
        self,
        owner: str,
        key: str,
        jobs_from: Callable[[int], list[Job]],
        by: Grant | None = None,
        store: Callable[[], None] = lambda: None,
        sent: str = "",
        date: float = 0.0,
        parts: dict[str, str] | None = None,
    ) -> Receipt:
        """Add the jobs, numbered from the next free id, unless the key has a receipt already.

        `store` puts their blobs on a majority of keepers, and may be called again. `sent` is the hash of the
        package as it came, if the node has added to it. The receipt is kept from `date`, or from their own.
        """
        fence = self._fence()
        store()
        with self._submitting:
            self.refresh()
            while True:
                kept = self.kept  # before the receipt, or a repeat's own jobs could count against it
                if receipt := self.receipt(owner, key):
                    return receipt
                if (newest := self._fence()) != fence:
                    fence = newest
                    store()
                jobs = jobs_from(kept.last_id + 1)
                theirs = sum(job.live and job.owner == owner for job in kept.jobs.values())
                if theirs + sum(job.live for job in jobs) > MAX_LIVE_JOBS_EACH:
                    raise WrongState(
                        f"a researcher has at most {MAX_LIVE_JOBS_EACH:,} jobs that have not ended"
                    )
                kept_from = max(date, jobs[0].submitted)
                receipt = Receipt(
                    FORMAT, int(jobs[0].id), len(jobs), sent or jobs[0].package, kept_from, parts
                )
                writes = writes_of({JOBS + job.id: job for job in jobs})
                writes += [etcd.put(_receipt_key(owner, key), encode(receipt))]
                self._write(
                    [kept.unchanged(LAST), fence], [*writes, etcd.put(LAST, jobs[-1].id.encode())], by
                )

    def change(self, job: Job, by: Grant | None = None, **fields: Any) -> bool:
        """Change a job if it still is as given. Either way the copy is fresh afterwards."""
        return self._swap(job, replace(job, **fields), by=by)

    def name_blobs(self, job: Job, store: Callable[[], None], **fields: Any) -> bool:
        """`change`, to fields that name the blobs which `store` puts on a majority of keepers."""
        fence = self._fence()
        store()
        return self._swap(job, replace(job, **fields), when=[fence])

    def amend(
        self, job_id: str, change: Callable[[Job], Job | None], store: Callable[[], None] | None = None
    ) -> None:
        """Change a job, whatever else changes it meanwhile, until `change` finds nothing to do.

        `store` is as for `name_blobs`.
        """
        fence: list[Condition] = []
        while (job := self.jobs.get(job_id)) and (new := change(job)):
            if store and (newest := [self._fence()]) != fence:
                fence = newest
                store()
            self._swap(job, new, when=fence)

    def raise_fence(self) -> None:
        """Afterwards the copy names every blob that was stored before this call and will ever be named."""
        self._etcd.txn([], [etcd.put(FENCE, b"")], repeatable=True)
        self.refresh()

    def start(self, job: Job, machines: tuple[int, ...]) -> bool:
        """Let a waiting job run, unless it has changed. If it has run before, that is a resume."""
        started, turns = job.started or time.time(), job.turns + 1
        running = replace(
            job, phase="running", reason="", started=started, machines=machines, leaving=(), turns=turns
        )
        if job.has_outputs and not job.started:
            running = replace(running, counts_stays=True)
        when, writes = stops.noting_resume(self._etcd, job.run) if job.started else ([], [])
        return self._swap(job, running, *writes, when=when)

    def mark_stopped(self, keeper: int) -> None:
        running = [job.run for job in self.kept.started if job.phase == "running"]
        stops.mark_stopped(self._etcd, keeper, running)

    def resume_if_stopped(self, cluster: Cluster) -> None:
        """What `stops` does, after a stop under 0.6.0 or before, when only the keepers' healths said so.

        A node calls this before it first reports or starts a host.
        """
        unmarked = [etcd.version_is(stops.stop_key(keeper), 0) for keeper in cluster.keepers]
        with self._lock:
            stopped = [
                etcd.revision_is(key := f"{HEALTH}{machine}", self._revisions[key])
                for machine, health in self.healths.items()
                if health.stopped and machine in cluster.keepers
            ]
        if len(stopped) >= cluster.majority:
            for job in self.jobs.values():
                if job.phase == "running":
                    when, writes = stops.noting_resume(self._etcd, job.run)
                    self._etcd.txn([*unmarked, *stopped, *when], writes, repeatable=True)

    def end(self, job: Job, outcome: Outcome, reason: str, step: int = 0, by: Grant | None = None) -> bool:
        """Settle how a job ends, unless it has changed. If its run has ended already, that ending holds."""
        return self.end_all([(job, step)], outcome, reason, by)

    def end_all(
        self, jobs: Sequence[tuple[Job, int]], outcome: Outcome, reason: str, by: Grant | None = None
    ) -> bool:
        """`end` up to `KEYS_AT_ONCE` jobs, each with its step: all, or none if one has changed."""
        kept, now, reason = self.kept, time.time(), as_reason(reason)
        if any(job.outcome is not None or kept.jobs.get(job.id) != job for job, _ in jobs):
            return False
        ending = partial(replace, phase="closing", outcome=outcome, reason=reason, ended=now)
        ended = {JOBS + job.id: ending(job, step=max(step, job.step)) for job, step in jobs}
        when, writes = [kept.unchanged(key) for key in ended], []
        runs = {key: RunKeys(job.run) for key, job in ended.items() if job.started and job.bundle}
        reads = [etcd.get(key) for keys in runs.values() for key in (keys.head, keys.end)]
        found = {entry.key: entry for each in self._etcd.read(*reads).found for entry in each.entries}
        for key, keys in runs.items():
            if keys.end in found:
                own = unpack(found[keys.end], Status)
                ended[key] = replace(ended[key], outcome=OUTCOMES[own.state], reason=as_reason(own.reason))
            elif keys.head in found:
                when.append(etcd.version_is(keys.end, 0))
                writes += keys.ending(pack(Status("failed", reason, cancelled=outcome == "cancelled")))
        return self._write(when, [*writes_of({**ended}), *writes], by)

    def remove(self, job: Job) -> bool:
        return self._swap(job, None)

    def forget_receipts(self, before: float) -> None:
        """Of the submissions from before that date which have no job left."""
        jobs, last_id = self.jobs_and_last_id()

        def is_old(receipt: Receipt) -> bool:
            ids = range(receipt.first, receipt.first + receipt.count)
            return receipt.time < before and all(each <= last_id and str(each) not in jobs for each in ids)

        after = RECEIPTS
        while entries := self._etcd.read(etcd.get_from(after, RECEIPTS, KEYS_AT_ONCE)).found[0].entries:
            after = entries[-1].key + "\0"
            if old := [entry for entry in entries if is_old(decode(entry, Receipt))]:
                unchanged = [etcd.revision_is(entry.key, entry.mod_revision) for entry in old]
                self._etcd.txn(unchanged, [etcd.delete(entry.key) for entry in old])

    def calendar(self) -> tuple[Calendar | None, Condition]:
        """And the condition that it has not changed."""
        entry = self._etcd.get(CALENDAR)
        unchanged = etcd.revision_is(CALENDAR, entry.mod_revision if entry else 0)
        return decode(entry, Calendar) if entry else None, unchanged

    def write_calendar(self, calendar: Calendar, unchanged: Condition) -> bool:
        return self._etcd.txn([unchanged], [etcd.put(CALENDAR, encode(calendar))]).has_won

    def write_grant(self, seen: Kept, name: str, grant: Grant | None, by: Grant | None) -> bool:
        """Make or revoke a token, unless any has been since `seen`. True if it is as asked afterwards."""
        self._write([seen.unchanged(GRANTS_PAGE)], writes_of({grant_key(name): grant}), by)
        return self.kept.grants.get(name) == grant

    def write_board(self, board: Board) -> None:
        """Has no effect if another node has written it since the last refresh."""
        with self._lock:
            seen = self._revisions.get(BOARD, 0)
            free = self.board.machine in (None, board.machine) or self.board_age_s > BLIND_S
        if free:
            self._etcd.txn(
                [etcd.revision_is(BOARD, seen)], [etcd.put(BOARD, encode(board))], timeout_s=READ_S
            )

    def write_health(self, machine: int, health: Health) -> None:
        """From one thread at a time."""
        key = f"{HEALTH}{machine}"
        while True:
            unchanged = etcd.revision_is(key, self._written.get(key, 0))
            writes = [etcd.put(key, encode(health)), etcd.get(key)]
            result = self._etcd.txn([unchanged], writes, [etcd.get(key)], repeatable=True, timeout_s=READ_S)
            _check_history(stored := _entry_in(result.found[0]), self._written.get(key, 0))
            self._written[key] = stored.mod_revision
            if stored.value == encode(health):
                return

    def _fence(self) -> Condition:
        entry = self._etcd.get(FENCE)
        if entry and entry.mod_revision > self._now_revision:  # the keepers may have changed with it
            self.refresh(healths=False)
        return etcd.revision_is(FENCE, entry.mod_revision if entry else 0)

    def _swap(
        self,
        job: Job,
        new: Job | None,
        *writes: Operation,
        when: Sequence[Condition] = (),
        by: Grant | None = None,
    ) -> bool:
        key, kept = JOBS + job.id, self.kept
        if kept.jobs.get(job.id) != job:
            return False
        in_ledger = [*writes, *self._scored(job, new), *_barred(job, new)]
        return self._write([kept.unchanged(key), *when], [*writes_of({key: new}), *in_ledger], by)

    def _scored(self, job: Job, new: Job | None) -> list[Operation]:
        """The part of a change that tells the keepers what they may thin, and the leader how far to go."""
        if new is None or new.bundle is None or not job.live:
            return []
        keys = RunKeys(new.run)
        if new.scored != job.scored and self._etcd.get(keys.head, READ_S):
            return keys.note_scored(new.scored)
        return [etcd.put(keys.scored, pack(new.scored))]

    def _write(self, when: list[Condition], writes: list[Operation], by: Grant | None) -> bool:
        """Whether it is known to have won. If not, every caller looks at the copy again."""
        if by is not None:
            kept, name = self.kept, by.researcher.name
            if kept.grants.get(name) != by:
                raise NoToken("the token has ended since this request began")
            when = [*when, kept.unchanged(grant_key(name))]
        effect = self._etcd.write(when, writes)
        self.refresh()
        return effect is Effect.WON

    def _take_now(self, entries: list[Entry]) -> None:
        now = time.monotonic()
        if (blind_s := now - self._refreshed_at) > BLIND_S:
            self._changed_at = {key: at + blind_s for key, at in self._changed_at.items()}
            self._refreshes = deque(((seen, at + blind_s) for seen, at in self._refreshes), REFRESHES_KEPT)
        self._refreshes.append((self._now_revision, now))
        self._take_entries(entries)
        self._refreshed_at = now

    def _take_entries(self, entries: list[Entry]) -> None:
        """A key changed just before the first refresh that could have shown it."""
        healths = dict(self.healths)
        for entry in entries:
            if self._revisions.get(entry.key, 0) < entry.mod_revision:
                if entry.key == BOARD:
                    self.board = decode(entry, Board, BOARD_FORMAT)
                elif entry.key.startswith(HEALTH):
                    healths[int(entry.key.removeprefix(HEALTH))] = decode(entry, Health)
                first = bisect_left(self._refreshes, entry.mod_revision, key=lambda refresh: refresh[0])
                self._revisions[entry.key] = entry.mod_revision
                self._changed_at[entry.key] = self._refreshes[first][1]
        self.healths = healths

    def _take_heads(self, jobs: list[Job], founds: list[etcd.Found], began_at: float) -> None:
        """A read may have been under way for all of a pause, so it vouches only for the time it began."""
        heads, last_steps, now = {}, {}, time.monotonic()
        for job, found in zip(jobs, founds, strict=True):
            if found.entries and isinstance(head := unpack_head(found.entries[0]), Head):
                last_steps[job.id] = head.step
                if job.phase == "running":
                    seen = self.heads.get(job.id, Sighting(head.step, now, moved=False))
                    heads[job.id] = seen.after(head.step, self._heads_from)
        self.heads, self.last_steps, self._heads_from = heads, last_steps, max(self._heads_from, began_at)


def _barred(job: Job, new: Job | None) -> list[Operation]:
    """The part of a change that keeps a host from leading once it should stop. Its node may never hear."""
    if new is None or new.bundle is None or new.outcome:
        return []
    before, after = (
        {*each.machines, *each.leaving} if each.phase == "running" else set() for each in (job, new)
    )
    barred = RunKeys(new.run).barred
    return [etcd.put(barred(m), b"") for m in before - after] + [
        etcd.delete(barred(m)) for m in after - before
    ]


def _entry_in(found: etcd.Found) -> Entry:
    return next(iter(found.entries), Entry(b""))


def _check_history(health: Entry, written_at: int) -> None:
    """Only its node writes a health, so this shows however far the restored history has gone on since."""
    if health.mod_revision < written_at:
        raise Rewound("the keepers have gone back to an earlier state, so this node starts afresh")


def _receipt_key(owner: str, key: str) -> str:
    return RECEIPTS + hash_of_text(hash_of_text(owner) + key)
