"""A host's referees: clean processes whose recomputations decide disputes.

A referee that stays silent is killed and its job goes to another, with more time. From then on only one
that its machine holds up is replaced. A job is never skipped, and one that hangs ends the run.

A plug-in's result that could convict somebody is held back while all referees repeat it (`repeats`).
An input's repeats that take too long *trail* behind their step, on one referee that has nothing else to do.
A slice's cannot: it rests on all of the step's pieces, whose room the next seal may use again.
"""

import asyncio
import math
import os
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

from turncoat.defenses import plugin_files_of
from turncoat.host.audits.repeats import Repeats
from turncoat.host.requests.children import Child, ForkServer
from turncoat.host.requests.workers import Live
from turncoat.kernels._switchboard import CLOSED
from turncoat.kernels.switchboard import Switchboard
from turncoat.protocol.audit import NOT_REPEATABLE
from turncoat.protocol.statements import NOTHING
from turncoat.spec.errors import Hindered
from turncoat.spec.schema import Spec
from turncoat.system.failures import Failure
from turncoat.system.hangs import HangClock, hang_limit_s
from turncoat.worker.frames import Answer, FirstFrame, SliceRequest, encode

MIN_TIMEOUT_S = 0.3
FIRST_TIMEOUT_S = 5.0
TIMEOUT_FACTOR = 20  # times the usual job
MAX_CRASHES = 8  # of referees on one job, while no step commits


@dataclass
class _Panel:
    """The jobs that compute one request. Its answer is given when the last of them ends."""

    jobs: int = 1
    repeats: Repeats | None = None
    result: bytes | None = None
    trails: bool = False  # its answer has been given


@dataclass(eq=False)
class _Job:
    live: Live
    again: bool
    timeout_s: float
    panel: _Panel
    crashes: int = 0
    started_at: float = 0.0
    clock: HangClock | None = None  # of this try
    is_retried: bool = False

    @property
    def key(self) -> tuple[str, int, int, bytes]:
        claim = self.live.request.claim
        return claim.kind, claim.step, claim.subject, claim.given


class Referees:
    def __init__(
        self,
        fork_server: ForkServer,
        spec: Spec,
        count: int,
        scale: float,
        on_started: Callable[[], None],
        fail: Callable[[Failure | str], None],
        matched_calls: Callable[[], int] = int,
        spread: float = 1.0,
    ) -> None:
        self._spread = spread
        self._loop = asyncio.get_running_loop()
        self._scale, self._on_started, self._fail = scale, on_started, fail
        lines = range(max(2, count))
        self._switchboard = board = Switchboard([NOTHING for _ in lines], threads=1)
        board.listen(Answer, self._on_news)
        self._children = [
            Child(
                fork_server,
                board,
                i,
                FirstFrame(None, os.urandom(32), b"", ""),
                partial(self._on_new_process, i),
            )
            for i in lines
        ]
        self._queue: deque[_Job] = deque()
        self._busy: dict[int, _Job] = {}
        self._first_by: dict[tuple[str, int, int, bytes], int | None] = {}  # the process that answered first
        self._usual_s: dict[str, float] = {}  # by kind of job
        self._repeats = {
            "audit": Repeats(matched_calls) if spec.has_own_gradient else None,
            "slice": Repeats() if plugin_files_of(spec.defense) else None,
        }
        self._last_step, self._has_own_gradient = spec.steps, spec.has_own_gradient
        self._trailing: _Job | None = None  # to be made again for as long as repeats are owed
        self._most_trailing = 1  # referees

    @property
    def pids(self) -> list[int]:
        return [child.pid for child in self._children if child.pid]

    def ask(self, live: Live, again: bool, may_convict: bool) -> None:
        """With `again`, the answer comes from another process than the first one did."""
        kind = live.request.claim.kind
        usual_s = self._usual_s.get(kind)
        timeout_s = (
            FIRST_TIMEOUT_S * self._scale if usual_s is None else max(MIN_TIMEOUT_S, TIMEOUT_FACTOR * usual_s)
        )
        timeout_s *= self._spread if kind == "audit" else 1
        panel = _Panel(repeats=self._repeats.get(kind) if may_convict else None)
        if panel.repeats:
            panel.repeats.on_dispute(live.request.claim.step)
        if self._holds_back(live, panel):
            panel.jobs = max(1, len(self._children) - len(self._queue))
        self._queue += [_Job(live, again and copy == 0, timeout_s, panel) for copy in range(panel.jobs)]
        self._dispatch()

    def forget(self, step: int) -> None:
        """This step is committed."""
        self._first_by = {key: pid for key, pid in self._first_by.items() if key[1] > step}
        for job in (*self._queue, *self._busy.values()):
            if job.panel.trails:  # it outlasts steps, and a fault may strike in each
                job.crashes = 0

    def wind_up(self) -> bool:
        """The run is about to end. Whether repeats are still trailing, which all referees then make."""
        self._most_trailing = len(self._children)
        self._dispatch()
        return self._trailing is not None

    def _holds_back(self, live: Live, panel: _Panel) -> bool:
        if not (panel.repeats and panel.repeats.owed):
            return False
        claim = live.request.claim
        return claim.kind == "slice" or claim.step == self._last_step or not panel.repeats.is_overdue

    def on_tick(self, gap_s: float) -> None:
        for index, job in list(self._busy.items()):
            if gap_s > MIN_TIMEOUT_S:  # the whole machine stood still
                job.started_at += gap_s
            how = job.clock and job.clock.look(self._children[index].pid or 0)
            if job.clock and job.clock.is_held_up:
                self._fail(Failure.of(Hindered(f"{_describe(job)} {how}")))
            elif job.clock and how:
                self._fail(
                    f"{_describe(job)} hangs: a referee did not finish it in {job.clock.charged_s:.0f} s"
                )
            charged_s = job.clock.charged_s if job.clock and job.is_retried else 0.0
            if self._loop.time() - job.started_at - charged_s > job.timeout_s:
                job.timeout_s, job.is_retried = 4 * job.timeout_s, True
                self._take_back(index)
                self._children[index].restart()
                self._dispatch()

    def _dispatch(self) -> None:
        while self._queue and self._queue[0].live.withdrawn:
            self._queue.popleft()
        for index, child in enumerate(self._children):
            if index not in self._busy and child.pid:
                trailing = sum(job.panel.trails for job in self._busy.values())
                if self._trailing and not self._queue and trailing < self._most_trailing:
                    self._queue.append(replace(self._trailing))
                fits = (
                    job for job in self._queue if not (job.again and self._first_by.get(job.key) == child.pid)
                )
                if job := next(fits, None):
                    self._switchboard.ask(job, index, job.live.request.number, encode(job.live.request))
                    self._queue.remove(job)
                    job.started_at = self._loop.time()
                    job.clock = HangClock(self._limit_s(job))
                    self._busy[index] = job
                    self._loop.call_soon(self._switchboard.flush)

    def _limit_s(self, job: _Job) -> float:
        """Our own code may compute for any time, and a defense plug-in's process has its own clock."""
        is_theirs = self._has_own_gradient and job.live.request.claim.kind == "audit"
        return hang_limit_s() * self._scale if is_theirs else math.inf

    def _take_back(self, index: int) -> None:
        job = self._busy.pop(index)
        self._switchboard.withdraw(index, job.live.request.number)
        self._queue.appendleft(job)

    def _on_new_process(self, index: int, _: bool) -> None:
        if job := self._busy.get(index):
            job.crashes += 1
            if job.crashes >= MAX_CRASHES:
                self._fail(f"{_describe(job)} crashes: {job.crashes} referees died on it")
            self._take_back(index)
        self._on_started()
        self._dispatch()

    def _on_news(self, index: int, job: _Job | int, answer: Answer) -> None:
        if job == CLOSED:
            self._children[index].on_closed()
        elif job is self._busy.get(index):
            self._on_answer(index, answer)

    def _on_answer(self, index: int, answer: Answer) -> None:
        job = self._busy.pop(index)
        kind, took_s = job.live.request.claim.kind, self._loop.time() - job.started_at
        self._usual_s[kind] = 0.9 * self._usual_s.get(kind, took_s) + 0.1 * took_s
        if not job.live.withdrawn:
            if answer.error:
                self._fail(answer.failure.saying(f"{_describe(job)} raised:\n{answer.error}"))
            else:
                self._first_by.setdefault(job.key, self._children[index].pid)
                self._on_result(job, answer, took_s)
        self._dispatch()

    def _on_result(self, job: _Job, answer: Answer, took_s: float) -> None:
        panel = job.panel
        if panel.result not in (None, answer.result):
            claim = job.live.request.claim
            code, subject = ("defense", "slice") if claim.kind == "slice" else ("model", "worker")
            self._fail(
                f"the {code} {NOT_REPEATABLE}: referees got different results "
                f"for {subject} {claim.subject} at step {claim.step}"
            )
            return  # so the panel never ends
        panel.result = answer.result
        if panel.repeats:
            panel.repeats.on_repeat(took_s / len(self._children))
        if panel.repeats and job.live.request.claim.kind == "audit":
            if not panel.repeats.owed:
                self._trailing = None
            elif not panel.trails:
                lasting = Live(job.live.request, job.live.holds, lambda *_: None)  # which no seal withdraws
                self._trailing = _Job(lasting, False, job.timeout_s, replace(panel, trails=True))
        if panel.trails:
            return
        if self._holds_back(job.live, panel):
            self._queue.append(_Job(job.live, False, job.timeout_s, panel))
            return
        panel.jobs -= 1
        if not panel.jobs:
            job.live.on_answer(job.live, answer)


def _describe(job: _Job) -> str:
    claim = job.live.request.claim
    if isinstance(job.live.request, SliceRequest):
        return f"the defense, on slice {claim.subject} at step {claim.step},"
    return f"the model, for worker {claim.subject} at step {claim.step},"
