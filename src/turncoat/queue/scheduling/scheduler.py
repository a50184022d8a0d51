"""The one keeper at a time that moves jobs from phase to phase.

It holds the office by rewriting the board, and another keeper takes over when the board stands still.
It keeps nothing that etcd and the keepers' files do not have, and each change is a compare-and-swap on
one job, so a scheduler that was paused and wakes beside its successor can do no harm. Whatever may
block is an action in another thread, and is simply run again if it fails. No researcher's actions wait
for another's, and no job's error ends a round.
"""

import logging
import math
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import Any

from msgspec.structs import replace

from turncoat.launch.machine import Machine
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.window import WINDOW_STEPS
from turncoat.queue.access import names_in_force
from turncoat.queue.errors import NotNow
from turncoat.queue.failures import JobFailures
from turncoat.queue.job import Board, Health, Job, Pace
from turncoat.queue.policy import fair
from turncoat.queue.policy.demand import is_full, starts_allowed
from turncoat.queue.policy.outlook import Outlook, plan_around_errors
from turncoat.queue.policy.resizing import Resizer
from turncoat.queue.policy.spares import STALLED_S, Absences, Swap
from turncoat.queue.roster import MachineRoster
from turncoat.queue.scheduling.blocked_leaders import BlockedLeaders
from turncoat.queue.scheduling.job_actions import JobActions
from turncoat.queue.table import SILENT_S, QueueTable

BOARD_EVERY_S = 0.5
TAKE_OVER_S = 2.5
TAKE_OVER_STAGGER_S = 0.3
BLIND_S = 2.0  # between two rounds, after which every machine gets its time to report anew
RETRY_S = 0.5
SAVE_LOGS_EVERY_S = 5.0
OWN_SILENCE_S = 10.0  # of a node's reports, after which it is unfit for the office
AWAIT_OTHERS_S = 60.0  # for machines that are away, once a job has failed on all that could take it
MAX_JOB_ACTIONS = 1024
GONE_S, JOINED_GONE_S = 3600.0, 600.0  # of silence, before a machine of the file, or another, is dropped
MAX_CLEANUPS_EACH = 16  # of one researcher's jobs that are being closed or deleted
MAX_PREPARES_EACH = 3  # and prepared with plug-ins, which leaves one of the builder's processes to others
BUG_TRIES = 3  # of a preparation that fails in a way that nothing foresees
MAX_PROBLEMS = 100  # on the board
MAX_PROBLEM_LENGTH = 1000
PREPARED_AHEAD = 8
STARTS_AT_ONCE = 4  # in one round, which must leave time to write the board
SPEED_WINDOW_S = 10.0
STARTING = "starting it"

Action = tuple[str, Callable[[Job], object]]  # a job's id, and what is done for it

log = logging.getLogger(__name__)


@dataclass
class Turn:
    """One stretch of a job's running. Times are on time.monotonic()."""

    began: float
    moved: float
    working: float  # its first commit, or now if it has none yet
    heads: list[tuple[float, int]] = field(default_factory=list)  # recent times, and the step at each
    has_run: bool = False  # a resume can stall before its first commit

    def pace(self, now: float, seen: Pace) -> Pace:
        if self.heads and seen.step != self.heads[-1][1]:
            self.moved = now
        self.has_run = seen.state == "running" or (self.has_run and seen.state == "stalled")
        if not self.has_run:
            self.working = now
        if seen.state != "running" or (self.heads and now - self.heads[-1][0] > SPEED_WINDOW_S / 3):
            self.heads = []  # a stall, or one that the scheduler shared, says nothing of the steps to come
        self.heads = [*(head for head in self.heads if now - head[0] <= SPEED_WINDOW_S), (now, seen.step)]
        then, step = self.heads[0]
        speed = (seen.step - step) / (now - then) if seen.step > step else None
        return Pace(
            seen.step,
            seen.state,
            seen.reason,
            speed,
            now - self.began,
            now - self.moved,
            now - self.working,
            seen.slow,
        )


class Scheduler:
    def __init__(
        self, cluster: Cluster, table: QueueTable, machine: Machine, job_actions: JobActions
    ) -> None:
        self._cluster = cluster
        self._table = table
        self._machine = machine
        self._job_actions = job_actions
        self._pool = ThreadPoolExecutor(MAX_JOB_ACTIONS, thread_name_prefix="action")
        self._under_way: dict[Action, Future[None]] = {}
        self._problems: dict[Action, str] = {}
        self._sent_at: dict[str, float] = {}  # by job
        self._bugs: Counter[str] = Counter()
        self._turns: dict[str, Turn] = {}
        self._absences, self._resizer = Absences(), Resizer()
        self._failures = JobFailures()
        self._blocked = BlockedLeaders(cluster, table)
        self._stranded_since: dict[str, float] = {}  # by job
        self._boarded_at = self._ticked_at = self._watching_since = self._saved_at = time.monotonic()

    def tick(self) -> None:
        """One round, on a table that was just refreshed."""
        table, index = self._table, self._machine.index
        fit, now = self._is_fit(), time.monotonic()
        if table.board.machine != index or now - self._ticked_at > BLIND_S:
            self._watching_since, self._absences, self._stranded_since = now, Absences(), {}
            self._resizer = Resizer()
        self._ticked_at = now
        if table.board.machine != index or not fit:
            self._turns.clear()
            self._problems.clear()
            self._job_actions.score_only([])
            patience_s = TAKE_OVER_S + TAKE_OVER_STAGGER_S * self._cluster.keepers.index(index)
            if fit and (table.board.machine is None or table.board_age_s > patience_s):
                self._boarded_at = time.monotonic()
                self._blocked.inherit(now)
                table.write_board(replace(table.board, machine=index, problems={}))
            return
        live = table.live_jobs()
        scored = [job for job in live if job.phase in ("running", "closing")]
        self._job_actions.score_only([job.run for job in scored])
        self._under_way = {
            key: job_action for key, job_action in self._under_way.items() if not job_action.done()
        }
        running = [job for job in scored if job.phase == "running"]
        paces = self._measure(running)
        for job in running:
            with self._failures.noted(job.id, "following it"):
                self._attend(job)
                if self._job_actions.is_due_for_weighing(job, paces[job.id].step):
                    self._send(self._job_actions.weigh, job)
                if paces[job.id].state == "stalled":
                    self._send(self._blocked.look, job)
        with_plugins = [job for job in running if job.bundle is None and job.plugins]
        self._send_in_turn(self._job_actions.prepare, with_plugins, MAX_PREPARES_EACH)
        resting = self._failures.resting(STARTING)  # or the room for their starts would stand idle
        resting |= self._rekey(live)
        line = [job for job in live if not (job.id in resting and job.waiting)]
        outlook, decided, errors = plan_around_errors(self._cluster, table, line, paces)
        for job_id, error in errors.items():
            self._failures.note(job_id, "placing it", error)
        jobs = outlook.front
        placed = [job for job in running if job.id not in errors]
        if not (self._mend(outlook, placed, paces) or self._resize(outlook, decided, placed, paces)):
            self._share_out(outlook, decided, paces)
        self._drop_the_gone()
        self._prepare_ahead(jobs)
        self._clean_up(jobs)
        self._save_logs(jobs)
        self._post(outlook, [*jobs, *(job for job in live if job.id in errors or job.id in resting)], paces)

    def _is_fit(self) -> bool:
        """A keeper that cannot prepare, score, store and commit leaves the office to one that can."""

        def rank(keeper: int, health: Health | None) -> tuple[float, ...]:
            lacks_gpus = not self._cluster.machines[keeper].gpus
            return (
                (True, True, True, math.inf)
                if health is None
                else (
                    not health.can_schedule,
                    is_full(health),
                    lacks_gpus,
                    sum(keeper in each for each in self._table.board.hindering.values()),
                    keeper in self._table.board.shunned,
                )
            )

        index = self._machine.index
        up, own = self._table.up(), rank(index, self._table.up(OWN_SILENCE_S).get(index))
        return all(own <= rank(keeper, up.get(keeper)) for keeper in self._cluster.keepers)

    def _send(self, job_action: Callable[[Job], object], job: Job) -> None:
        key = job.id, job_action

        def run() -> None:
            try:
                job_action(job)
                self._problems.pop(key, None)
            except Exception as error:
                self._problems[key] = str(error) or repr(error)
                time.sleep(RETRY_S)
                if not isinstance(error, Unavailable | NotNow | OSError):
                    self._bugs[job.id] += 1
                    if self._bugs[job.id] <= BUG_TRIES:
                        log.exception("job %s: %s failed", job.id, job_action.__name__)
                    if job.bundle is None and self._bugs[job.id] >= BUG_TRIES:
                        self._table.end(job, "failed", f"it could not be prepared: {error!r}")

        if key not in self._under_way:
            self._under_way[key], self._sent_at[job.id] = self._pool.submit(run), time.monotonic()

    def _send_in_turn(self, job_action: Callable[[Job], object], jobs: list[Job], most_each: int) -> None:
        """Each researcher has places of their own, and jobs that keep failing take turns with the rest."""
        taken = Counter(job.owner for job in jobs if (job.id, job_action) in self._under_way)
        for job in sorted(jobs, key=lambda job: self._sent_at.get(job.id, 0.0)):
            if taken[job.owner] < most_each and (job.id, job_action) not in self._under_way:
                taken[job.owner] += 1
                self._send(job_action, job)

    def _measure(self, running: list[Job]) -> dict[str, Pace]:
        now = time.monotonic()
        known, self._turns = self._turns, {}
        paces = {}
        for job in running:
            last = self._table.board.paces.get(job.id, Pace(job.step))
            inherited = Turn(
                now - last.ran_s, now - last.silent_s, now - last.worked_s, has_run=last.worked_s > 0
            )
            turn = self._turns[job.id] = known.get(job.id, inherited)
            paces[job.id] = last
            with self._failures.noted(job.id, "measuring it"):
                paces[job.id] = turn.pace(now, self._job_actions.status_of(job) or last)
        return paces

    def _attend(self, job: Job) -> None:
        refusals, healths = self._refusals(job), self._table.healths.values()
        suited = self._cluster.with_gpus if job.need.gpus else self._cluster.members
        if job.bundle is None:
            if not job.plugins:
                self._send(self._job_actions.prepare, job)
        elif refusals and {*refusals, *job.unfit}.issuperset(suited):
            self._table.end(job, "failed", f"every machine was turned away: {refusals[min(refusals)]}")
        elif self._has_lost_unlisted(job):
            self._table.change(job, machines=job.placed(len(self._cluster.machines)))
        elif any(job.id in health.ended for health in healths) or self._job_actions.scorer_stopped(job):
            self._send(self._job_actions.notice_end, job)
        elif not self._job_actions.is_scored(job):
            self._send(self._job_actions.score, job)

    def _has_lost_unlisted(self, job: Job) -> bool:
        """A machine that is down and not in the cluster file gets no spare, and the others wait for it."""
        unlisted = [machine for machine in job.machines if machine >= len(self._cluster.machines)]
        return bool(unlisted) and self._table.up().keys().isdisjoint(unlisted)

    def _refusals(self, job: Job) -> dict[int, str]:
        return {
            m: health.refused[job.id] for m, health in self._table.healths.items() if job.id in health.refused
        }

    def _mend(self, outlook: Outlook, running: list[Job], paces: dict[str, Pace]) -> bool:
        """Move jobs off machines that are lost, slow, turned away or removed. Returns whether any moved."""
        now = time.monotonic()
        up = self._table.up()
        silent = range(len(self._cluster.machines)) - up.keys()
        is_judge = self._machine.index in up and up[self._machine.index].can_host  # else the keepers are away
        unable = {machine for machine, health in up.items() if is_judge and not health.can_host}
        benched = [(key, s.machine) for key, pace in paces.items() for s in pace.slow if s.taken == "workers"]
        for_s = min(SILENT_S, now - self._watching_since)
        self._absences.note(now, dict.fromkeys(silent | unable, for_s), benched + self._blocked.lasting(now))
        # All nodes hear of a joiner within seconds, and it may be meant to replace a removed machine.
        known = min((health.listed for health in up.values()), default=0)
        joiners = {
            index for index, each in enumerate(self._cluster.machines) if each.joined and index >= known
        }
        has_moved, earlier, self._stranded_since = False, self._stranded_since, {}
        for job in running:
            with self._failures.noted(job.id, "finding it a spare"):
                task, pace = outlook.running[job.id], paces[job.id]
                swap = self._absences.swap(task, pace, outlook.capacity.ailing)
                removed = [machine for machine in task.machines if machine in outlook.capacity.removed]
                is_sound = not (swap.lost or self._refusals(job)) and all(
                    map(outlook.capacity.removed.get, removed)
                )
                can_wait = is_sound and not joiners.isdisjoint(up)
                swap = Swap([*self._refusals(job), *removed, *swap.lost], {*swap.barred, *unable})
                if not can_wait and (machines := outlook.mend(job.id, swap)):
                    self._move(job, outlook, machines, pace.step)
                    has_moved = True
                elif job.leaving and (
                    pace.step >= job.left_at or self._table.up(STALLED_S).keys().isdisjoint(job.leaving)
                ):
                    self._table.change(job, leaving=())
                elif is_judge and (cause := self._why_stranded(job, outlook)):
                    self._stranded_since[job.id] = since = earlier.get(job.id, now)
                    if min(now - since, pace.silent_s) >= AWAIT_OTHERS_S:
                        self._table.end(
                            job, "failed", f"every machine that can take it was turned away: {cause}"
                        )
        return has_moved

    def _resize(
        self, outlook: Outlook, decided: fair.Decisions, running: list[Job], paces: dict[str, Pace]
    ) -> bool:
        """Lend idle machines, or take them back. Returns whether any job's have changed."""
        jobs, up, resizer = {job.id: job for job in running if job.scaling}, self._table.up(), self._resizer
        tasks = sorted(map(outlook.running.__getitem__, jobs), key=lambda it: self._usage_of(it.owner))
        hosting = {key: {m for m, health in up.items() if key in health.jobs} for key in jobs}
        seen = [(task, paces[task.id], hosting[task.id] == {*task.machines}) for task in tasks]
        resizer.note(time.monotonic(), outlook.idle(), seen)
        resizes = outlook.returns(decided)
        for each in resizes:
            resizer.on_taken_back(each.job)
        may_take = not any(job.waiting for job in outlook.front)
        for task, pace, _ in seen:
            if not resizes and (resize := resizer.resize(task, pace, outlook.capacity, may_take)):
                resizes = [resize]
        for key, machines, borrowed, scaling, trial in resizes:
            with self._failures.noted(key, "changing its number of machines"):
                fields = {"borrowed": borrowed, "scaling": scaling, "trial": trial}
                if machines == jobs[key].machines:
                    self._table.change(jobs[key], None, **fields)
                else:
                    self._move(jobs[key], outlook, machines, paces[key].step, **fields)
        return bool(resizes)

    def _usage_of(self, owner: str) -> float:
        return self._table.board.usage.get(owner, 0.0)

    def _drop_the_gone(self) -> None:
        """Jobs then keep no places for them. Their nodes take them back, should they return."""
        table, cluster = self._table, self._cluster
        for number in (
            set(cluster.members).intersection(table.healths).difference(cluster.keepers, table.up())
        ):
            if number not in table.up(JOINED_GONE_S if cluster.machines[number].joined else GONE_S):
                log.info("machine %d is dropped, as it has long been silent", number)
                drop = partial(MachineRoster.with_dropped, number=number, known=cluster.machines)
                table.change_roster(drop, None)

    def _move(self, job: Job, outlook: Outlook, machines: tuple[int, ...], step: int, **resized: Any) -> None:
        """If it is `resized`, a machine that it leaves is sound, and is given back."""
        log.info("job %s moves from machines %s to %s", job.id, job.machines, machines)
        givers = {machine for machine, works in outlook.capacity.removed.items() if works}
        givers |= {*job.leaving, *(job.machines if resized else ())} & self._table.up().keys()
        unfit, before = {*job.unfit, *self._refusals(job)}, outlook.running[job.id].machines
        leaving = tuple(givers & {*before, *job.leaving} - {*machines, *unfit})
        change = partial(self._table.change, job, **resized)
        change(machines=machines, leaving=leaving, left_at=step + WINDOW_STEPS, unfit=tuple(unfit))

    def _why_stranded(self, job: Job, outlook: Outlook) -> str:
        """What it failed of, if it has no machine left. One that is unsuited may suit one that is away."""
        up, machines = self._table.up(), outlook.running[job.id].machines
        own = {machine: up[machine] for machine in machines if machine in up and up[machine].can_host}
        if not all(job.id in health.refused for health in own.values()):
            return ""
        causes = [health.refused[job.id] for health in own.values() if job.id not in health.unsuited]
        return causes[0] if causes and not outlook.could_replace(job.id, own) else ""

    def _share_out(self, outlook: Outlook, decided: fair.Decisions, paces: dict[str, Pace]) -> None:
        table, by_id = self._table, {job.id: job for job in outlook.front}
        for job_id, rival in decided.pause.items():
            job, pace = by_id[job_id], paces[job_id]
            stuck = outlook.running[job_id].stuck
            with self._failures.noted(job_id, "pausing it"):
                table.change(
                    job,
                    phase="paused",
                    step=max(job.step, pace.step),
                    step_s=1 / pace.steps_per_s if pace.steps_per_s else job.step_s,
                    behind=table.jobs_and_last_id()[1] if stuck else job.behind,
                    setbacks=(0 if pace.step > job.step else job.setbacks) + stuck,
                    reason=f"gave way to job {rival}",
                )
        running = [(task.machines, paces[task.id]) for task in outlook.running.values()]
        for job_id in starts_allowed(self._cluster, outlook.starts_now(decided), running)[:STARTS_AT_ONCE]:
            with self._failures.noted(job_id, STARTING):
                table.start(by_id[job_id], decided.start[job_id])

    def _rekey(self, jobs: list[Job]) -> set[str]:
        """Returns the jobs that must not start until they have keys from the present secret."""
        ahead = [job for job in jobs if job.bundle and job.waiting and not job.started]
        in_force = names_in_force(self._cluster) if ahead else set()
        stale = [job for job in ahead if job.keyed_under not in in_force]
        self._send_in_turn(self._job_actions.rekey, stale, MAX_PREPARES_EACH)
        return {job.id for job in stale}

    def _prepare_ahead(self, jobs: list[Job]) -> None:
        """One at a time and only when nothing urgent is being prepared, so that a start seldom waits."""
        if any(job.bundle is None and (job.id, self._job_actions.prepare) in self._under_way for job in jobs):
            return
        firsts: dict[str, list[Job]] = {}
        for job in jobs:
            if job.waiting:
                firsts.setdefault(job.owner, []).append(job)
        owners = sorted(firsts, key=self._usage_of)
        ahead = [job for depth in (0, 1) for owner in owners for job in firsts[owner][depth : depth + 1]]
        for job in ahead[:PREPARED_AHEAD]:
            if job.bundle is None:
                self._send(self._job_actions.prepare, job)
                return

    def _clean_up(self, jobs: list[Job]) -> None:
        actions = self._job_actions
        closing = [job for job in jobs if job.phase == "closing" and not actions.awaits_scorer(job)]
        self._send_in_turn(actions.finish, closing, MAX_CLEANUPS_EACH)
        deleting = [job for job in self._table.jobs.values() if job.phase == "deleting"]
        self._send_in_turn(actions.delete, deleting, MAX_CLEANUPS_EACH)

    def _save_logs(self, jobs: list[Job]) -> None:
        """All at one moment, so that other nodes read the changes together. A paused job's at once.

        So are events, since a later scorer can make only the other logs again.
        """
        actions = self._job_actions
        is_due = time.monotonic() - self._saved_at >= SAVE_LOGS_EVERY_S
        if is_due:
            self._saved_at = time.monotonic()
        for job in jobs:
            is_urgent = job.phase == "paused" or actions.has_unsaved_events(job)
            if (is_due or is_urgent) and actions.may_have_unsaved_logs(job):
                self._send(actions.save_logs, job)

    def _problems_of(self, jobs: list[Job]) -> dict[str, str]:
        live, actions = {job.id: job for job in jobs}, self._job_actions
        problems = {job.id: trouble for job in jobs if (trouble := actions.trouble_of(job))}
        problems |= self._failures.shown()
        for (job_id, job_action), text in self._problems.copy().items():
            if job_id not in live or (job_action == actions.prepare and live[job_id].bundle):
                self._problems.pop((job_id, job_action), None)
            else:
                problems[job_id] = text
        self._sent_at = {key: at for key, at in self._sent_at.items() if key in self._table.jobs}
        return {key: text[-MAX_PROBLEM_LENGTH:] for key, text in islice(problems.items(), MAX_PROBLEMS)}

    def _hindering(self, jobs: list[Job]) -> dict[str, list[int]]:
        """The office goes to the keeper that hinders the fewest, so each tries a job before that fails."""
        known = self._table.jobs
        found = {
            key: by for key, by in self._table.board.hindering.items() if key in known and known[key].live
        }
        for job in filter(self._job_actions.is_hindered, jobs):
            found[job.id] = sorted({*found.get(job.id, ()), self._machine.index})
        return found

    def _post(self, outlook: Outlook, jobs: list[Job], paces: dict[str, Pace]) -> None:
        now, table = time.monotonic(), self._table
        if now - self._boarded_at < BOARD_EVERY_S:
            return
        elapsed_s = min(now - self._boarded_at, TAKE_OVER_S)
        usage = fair.charge(table.board.usage, outlook.running.values(), outlook.capacity, elapsed_s)
        self._boarded_at = now
        problems, shunned = self._problems_of(jobs), self._blocked.shunned(now)
        board = Board(
            machine=self._machine.index, usage=usage, paces=paces, shunned=shunned, problems=problems
        )
        table.write_board(replace(board, hindering=self._hindering(jobs)))
