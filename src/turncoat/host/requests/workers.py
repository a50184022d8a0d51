"""The workers of one machine, and the numbered requests that they owe an answer to.

A request is live from `ask` until it is answered or withdrawn, and holds every block that it refers
to for that long. Any other frame is dropped by the switchboard, so a worker who wakes over reused buffers
and signs nonsense in good faith is never heard.
"""

import asyncio
import itertools
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import cache, partial
from typing import Any, get_args

from msgspec import Struct
from msgspec.structs import replace

from turncoat.host.requests.candidate_watch import CandidateWatch
from turncoat.host.requests.children import Child, ForkServer
from turncoat.host.requests.footing import Footing
from turncoat.host.requests.roll_call import RollCall, script_error
from turncoat.host.requests.script_watch import ScriptWatch
from turncoat.host.requests.sleep_watch import SleepWatch
from turncoat.kernels._switchboard import ANSWERED, CLOSED, FLOODS, SENT
from turncoat.kernels.switchboard import Switchboard
from turncoat.protocol.audit import NOT_REPEATABLE
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState
from turncoat.protocol.statements import Kind, Signed, Statement
from turncoat.spec.errors import Hindered, Unanswered, Wavers
from turncoat.system.failures import Failure
from turncoat.system.family import processor_ns
from turncoat.worker.adoptions import Bulletin
from turncoat.worker.frames import Answer, FirstFrame, InputRequest, Request, SliceRequest, encode
from turncoat.worker.slate import Slate

TELL_STEPS = 512  # after which a worker is woken to log them, even if it has had no request
LOOK_S = 0.05  # between looks at the workers that are watched
_KINDS = {kind: index for index, kind in enumerate(get_args(Kind))}


class Live(Struct, eq=False, gc=False):
    """A request that awaits its answer."""

    request: Request
    holds: Any  # the blocks that it refers to
    on_answer: Callable[["Live", Answer], None]
    intake: tuple[Any, ...] = ()  # for an input: how the switchboard is to examine it
    withdrawn: bool = False  # may also become true while its answer is being checked
    on_error: Callable[[Failure], None] | None = None  # for a script's, if that counts only with its seal

    @property
    def worker(self) -> int:
        return self.request.claim.signer

    def signed(self, answer: Answer) -> Signed | None:
        if not answer.is_authentic:
            return None
        return Signed(replace(self.request.claim, result=answer.result), answer.signature)


@dataclass(slots=True)
class _Member:
    child: Child
    roll_call: RollCall | None  # if its attack is a plug-in
    watch: ScriptWatch | None  # if it has any attack
    sleep: SleepWatch | None  # if it has none, and the model or the loss is a plug-in
    on_candidate: CandidateWatch | None  # if a researcher's code takes part in its inputs
    live: dict[int, Live] = field(default_factory=dict)  # by number


class Workers:
    def __init__(
        self,
        fork_server: ForkServer,
        switchboard: Switchboard,
        bulletin: Bulletin,
        start_of: Callable[[int], FirstFrame],
        on_started: Callable[[], None],
        on_flood: Callable[[int], None],
        has_plugin: Callable[[int], bool],
        fail: Callable[[Failure | str], None],
        slate_of: Callable[[int], Slate],
        has_caught_up: Callable[[], bool],
        may_sleep: bool = False,
    ) -> None:
        self._has_caught_up, self._may_sleep, self._on_flood = has_caught_up, may_sleep, on_flood
        self._has_plugin, self._fail, self._slate_of = has_plugin, fail, slate_of
        self._fork_server, self._start_of, self._on_started = fork_server, start_of, on_started
        self._switchboard, self._bulletin = switchboard, bulletin
        self._members: dict[int, _Member] = {}
        self._ahead: dict[int, Child] = {}  # of workers who are to come
        self._watched: dict[int, _Member] = {}  # those with either watch
        self._called: dict[int, RollCall] = {}  # by worker, until it answers
        self._on_all_present: Callable[[], None] | None = None
        self._footing, self._longest_input_s = Footing(self._fail_for), 0.0
        self._is_flush_due, self._unseen_s = False, 0.0
        self.numbers = itertools.count(1)
        switchboard.listen(Answer, self._on_news)

    @property
    def pids(self) -> dict[int, int]:
        return {worker: member.child.pid for worker, member in self._members.items() if member.child.pid}

    @property
    def started(self) -> bool:
        return all(member.child.pid for member in self._members.values())

    def place(self, workers: Collection[int]) -> None:
        for worker in self._members.keys() - set(workers):
            member = self._members.pop(worker)
            member.child.stop()
            self._stop_calling(worker)
            for live in member.live.values():
                self.withdraw(live)
        for worker in sorted(set(workers) - self._members.keys()):
            start, has_plugin = self._start_of(worker), self._has_plugin(worker)
            self._members[worker] = _Member(
                self._ahead.pop(worker) if worker in self._ahead else self._fork(worker),
                RollCall(worker) if has_plugin else None,
                ScriptWatch(worker, self._slate_of(worker), has_plugin) if start.script else None,
                SleepWatch(worker, self._slate_of(worker)) if self._may_sleep and not start.script else None,
                CandidateWatch(self._slate_of(worker)) if has_plugin or self._may_sleep else None,
            )
        self._fork_server.changes += 1
        self._watched = {w: member for w, member in self._members.items() if member.watch or member.sleep}

    def fork_ahead(self, workers: Collection[int]) -> None:
        """Exactly these have a process before they are placed here. It hears of nothing until then."""
        for worker in self._ahead.keys() - workers:
            self._ahead.pop(worker).stop()
        self._ahead = {worker: self._ahead.get(worker) or self._fork(worker) for worker in sorted(workers)}

    def _fork(self, worker: int) -> Child:
        on_started = partial(self._on_new_process, worker)
        return Child(self._fork_server, self._switchboard, worker, self._start_of(worker), on_started)

    # Committed steps

    def adopt(self, version: Version) -> None:
        """Workers read of it after their next request, which saves waking them."""
        self._bulletin.post(version.chain_state.step, version.record_hash, version.model_hash)
        if len(self._bulletin) % TELL_STEPS == 0:
            self.tell_everyone()

    def on_recorded(self, chain_state: ChainState, expelled: Collection[int], is_committed: bool) -> None:
        """This step is proposed or committed."""
        self._footing.on_recorded(chain_state, expelled, is_committed)
        for member in self._watched.values():
            if (watch := member.on_candidate) and (watch.in_vain or watch.put_off):
                confirms, bears = self._footing.confirms, self._footing.bears
                watch.in_vain = {n: claim for n, claim in watch.in_vain.items() if not confirms(claim)}
                lives = [member.live[number] for number in watch.put_off if number in member.live]
                watch.put_off = [live.request.number for live in lives if not bears(live.request.claim)]
                self.ask(live for live in lives if bears(live.request.claim))

    @property
    def listeners(self) -> list[int]:
        """A new process hears nothing of a replay, since the one before it may have been further."""
        may_join = self._has_caught_up()
        return [
            w for w, member in self._members.items() if may_join or member.live or member.child.has_joined
        ]

    def tell_everyone(self, is_last_word: bool = False) -> None:
        for worker in self.listeners:
            self._members[worker].child.wake(is_last_word)

    # Requests and answers

    def ask(self, lives: Iterable[Live], at_once: bool = False) -> None:
        """Sent `at_once`, by `flush`, or once the loop has dealt with the messages that this turn posts.

        Among awake workers it gets a small share of a core, and a leader here would start its clock late.
        """
        ask = self._switchboard.ask
        for live in lives:
            request = live.request
            number, claim = request.number, request.claim
            worker = claim.signer
            self._members[worker].live[number] = live
            if worker in self._called:
                self._called[worker].postponed.append(number)
            else:
                ask(live, worker, number, encode(request), _KINDS[claim.kind], encode(claim), *live.intake)
        if at_once:
            self.flush()
        elif not self._is_flush_due:
            self._is_flush_due, loop = True, asyncio.get_running_loop()
            loop.call_soon(loop.call_soon, self.flush)

    def flush(self) -> None:
        self._is_flush_due = False
        self._switchboard.flush()

    def withdraw(self, live: Live) -> None:
        live.withdrawn = True
        worker, number = live.worker, live.request.number
        is_in_hand = self._switchboard.withdraw(worker, number) == SENT
        if member := self._members.get(worker):
            member.live.pop(number, None)
            claim = live.request.claim
            if is_in_hand and member.on_candidate and not self._footing.bears(claim):
                member.on_candidate.in_vain[number] = claim
            if is_in_hand and member.roll_call:
                if isinstance(live.request, SliceRequest):
                    self._slate_of(worker).on_withdrawn(number)
                on_error = live.on_error or partial(self._on_late_error, member, number, claim)
                member.roll_call.keep(live.request, live.holds, on_error)
                self._call(worker)

    def _on_news(self, worker: int, live: Live | int | None, answer: Answer) -> None:
        if (member := self._members.get(worker)) is None:
            if live == CLOSED and worker in self._ahead:
                self._ahead[worker].on_closed()
            return
        if not isinstance(live, Live):
            self._on_notice(worker, live, answer)
            return
        member.live.pop(answer.number, None)
        member.child.has_joined = True
        if member.watch:
            member.watch.on_answer()
        if member.roll_call and live.intake:
            member.roll_call.on_input()
        if member.on_candidate and live.intake and not live.withdrawn:
            member.on_candidate.in_vain.clear()
            self._longest_input_s = max(self._longest_input_s, member.on_candidate.time_of(answer.number))
        if answer.error:
            self._on_error(member, live, answer)
        if not live.withdrawn:
            live.on_answer(live, answer)

    def _on_notice(self, worker: int, notice: int | None, answer: Answer) -> None:
        member, roll_call = self._members[worker], self._called.get(worker)
        if notice == CLOSED:
            member.child.on_closed()
        elif notice == FLOODS:
            self._on_flood(worker)
        elif roll_call and answer.number != roll_call.number:
            roll_call.on_late(answer)
        elif roll_call:
            if member.watch:
                member.watch.on_answer()
            self._stop_calling(worker)
            roll_call.on_present()

    def _on_error(self, member: _Member, live: Live, answer: Answer) -> None:
        """An error in a scripted worker is the lab's own. Any other worker's is only its absence, unless
        its machine hinders it, its repeater hangs, or one batch gave two inputs: no referee need see those.
        """
        fail = partial(self._footing.fail_if_borne, claim := live.request.claim)
        if member.watch:
            (live.on_error or fail)(script_error(live.request, answer))
        elif answer.failure.is_a(Hindered):
            self._fail(answer.failure)
        elif answer.failure.is_a(Wavers) and not live.withdrawn:
            what = f"worker {claim.signer} got two results for one batch at step {claim.step}"
            fail(answer.failure.saying(f"the model {NOT_REPEATABLE}: {what}"))
        elif answer.failure.is_a(Unanswered) and not live.withdrawn:
            fail(answer.failure)

    def _on_late_error(self, member: _Member, number: int, claim: Statement, failure: Failure) -> None:
        if member.on_candidate and number in member.on_candidate.in_vain:
            self._footing.fail_if_confirmed(claim, failure)
        else:
            self._fail(failure)

    def _on_new_process(self, worker: int, had_live: bool) -> None:
        if (member := self._members.get(worker)) is None:
            return
        if member.watch:
            member.watch.on_new_process(had_live)
        if member.roll_call:
            self._stop_calling(worker)
            member.roll_call.is_killed |= member.child.was_killed
            self._fail_for(member.roll_call.on_new_process(had_live))
        if watch := member.on_candidate:
            watch.in_vain.clear()
            for number, live in member.live.items() if had_live else ():
                if not (self._footing.bears(live.request.claim) or number in watch.put_off):
                    self._switchboard.withdraw(worker, number)
                    watch.put_off.append(number)
        self._on_started()

    # Scripts and plug-ins

    def is_at_work(self, workers: Collection[int], on_inputs: bool) -> bool:
        """Whether an attacker among these has an input being computed or checked, or else another answer."""
        for worker, member in self._watched.items():
            if member.live and member.watch and worker in workers:
                for number, live in member.live.items():
                    if isinstance(live.request, InputRequest) == on_inputs and self._works_on(worker, number):
                        return True
        return False

    def _works_on(self, worker: int, number: int) -> bool:
        member = self._members[worker]
        assert member.watch
        if not member.watch.slate.is_up_to_script(number) and member.watch.is_running(member.child.pid):
            return True
        is_postponed = worker in self._called and number in self._called[worker].postponed
        is_postponed |= bool(member.on_candidate and number in member.on_candidate.put_off)
        return not is_postponed and self._switchboard.state(worker, number) == ANSWERED

    def is_withheld(self, live: Live) -> bool:
        member = self._members.get(live.worker)
        return bool(member and member.watch and member.watch.slate.is_withheld(live.request.number))

    @property
    def awaits_hooks(self) -> bool:
        return self._on_all_present is not None

    def after_hooks(self, then: Callable[[], None]) -> None:
        """Call this, in place of any earlier one, once no plug-in still works on what it has been sent."""
        self._switchboard.slow_floods(0.0)
        for worker in self._members:
            self._call(worker)
        self._on_all_present = then
        self.on_tick(0.0)

    def on_killed(self, workers: Collection[int]) -> None:
        """A fault ends these workers' processes, which is no crash of their scripts."""
        for worker in workers:
            if roll_call := self._members[worker].roll_call:
                roll_call.is_killed = True

    def on_tick(self, gap_s: float) -> None:
        self._unseen_s += gap_s
        if self._unseen_s >= LOOK_S:
            self._look(self._unseen_s)
            self._unseen_s = 0.0
        for worker, roll_call in self._called.items():
            self._fail_for(roll_call.on_tick(gap_s, self._members[worker].child.pid))
        if (then := self._on_all_present) and all(each.is_excused for each in self._called.values()):
            self._on_all_present = None
            then()

    def _look(self, gap_s: float) -> None:
        all_ns = cache(lambda: sum(processor_ns(pid) or 0 for pid in self.pids.values()))
        for worker, member in self._watched.items():
            if self._watch_candidate(member, gap_s):
                pass
            elif member.sleep:
                self._fail_for(member.sleep.on_tick(gap_s, member.child.pid))
            elif member.live and (watch := member.watch):
                if all(map(watch.slate.is_up_to_script, member.live)):
                    watch.on_answer()
                elif not self._switchboard.is_queued(worker):
                    self._fail_for(watch.on_tick(gap_s, member.child.pid, all_ns))

    def _watch_candidate(self, member: _Member, gap_s: float) -> bool:
        """Whether an honest worker is computing on one, where nothing else judges it."""
        if not ((watch := member.on_candidate) and (pid := member.child.pid)):
            return False
        live = member.live.get(number := watch.look(gap_s))
        if number not in watch.in_vain and (live is None or self._footing.bears(live.request.claim)):
            return False
        is_awaited = live is None or len(member.live) > 1  # for a later request
        if is_awaited and watch.is_stuck(pid, self._longest_input_s):
            if member.roll_call:
                member.roll_call.is_killed = True
            member.child.restart()
        return member.sleep is not None

    def _call(self, worker: int) -> None:
        if (roll_call := self._members[worker].roll_call) and worker not in self._called:
            roll_call.number, self._called[worker] = next(self.numbers), roll_call
            self._switchboard.ask(None, worker, roll_call.number, encode(roll_call.number))
            self._switchboard.flush()

    def _stop_calling(self, worker: int) -> None:
        if roll_call := self._called.pop(worker, None):
            self._switchboard.withdraw(worker, roll_call.number)
            live = self._members[worker].live if worker in self._members else {}
            self.ask([live[number] for number in roll_call.postponed if number in live])

    def _fail_for(self, reason: Failure | str) -> None:
        if reason:
            self._fail(reason)
