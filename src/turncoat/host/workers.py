"""The workers of one machine, and the numbered requests that they owe an answer to.

A request is live from `ask` until it is answered or withdrawn, and holds every block that it refers
to for that long. Any other frame is dropped here, so a worker who wakes over reused buffers and signs
nonsense in good faith is never heard.
"""

import asyncio
import itertools
from collections import deque
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from functools import cache, partial
from typing import Any

from turncoat.host.children import Child, ForkServer
from turncoat.host.roll_call import RollCall
from turncoat.host.script_watch import ScriptWatch
from turncoat.host.sleep_watch import SleepWatch
from turncoat.protocol.ports import Version
from turncoat.system.family import processor_ns
from turncoat.worker.adoptions import PREFIX_BYTES, Adoption
from turncoat.worker.frames import Answer, InputRequest, Order, Request, Start, encode
from turncoat.worker.slate import Slate

MAX_REQUESTS = 4  # in one frame, which so many fit even with a plan for each of 1,000 iterations
MAX_ADOPTIONS = 1024  # likewise
MAX_BACKLOG = 200_000  # adoptions kept for a worker who is not listening; after more it is restarted


@dataclass
class Live:
    """A request that awaits its answer."""

    request: Request
    holds: Any  # the blocks that it refers to
    on_answer: Callable[["Live", Answer], None]
    withdrawn: bool = False  # may also become true while its answer is being checked
    is_checked: bool = False

    @property
    def worker(self) -> int:
        return self.request.claim.signer


@dataclass
class _Member:
    child: Child
    roll_call: RollCall | None  # if its attack is a plug-in
    watch: ScriptWatch | None  # if it has any attack
    sleep: SleepWatch | None  # if it has none, and the model or the loss is a plug-in
    live: dict[int, Live] = field(default_factory=dict)  # by number
    unsent: deque[int] = field(default_factory=deque)
    told: int | None = None  # how many of the host's adoptions it has been sent; None for a new process


class Workers:
    def __init__(
        self,
        fork_server: ForkServer,
        start_of: Callable[[int], Start],
        on_started: Callable[[], None],
        has_plugin: Callable[[int], bool],
        fail: Callable[[str], None],
        slate_of: Callable[[int], Slate],
        has_caught_up: Callable[[], bool],
        may_sleep: bool = False,
    ) -> None:
        self._has_caught_up, self._may_sleep = has_caught_up, may_sleep
        self._has_plugin, self._fail, self._slate_of = has_plugin, fail, slate_of
        self._called: dict[int, RollCall] = {}  # by worker, until it answers
        self._on_all_present: Callable[[], None] | None = None
        self._fork_server, self._start_of, self._on_started = fork_server, start_of, on_started
        self._members: dict[int, _Member] = {}
        self._adoptions: deque[Adoption] = deque()
        self._adopted = 0
        self._due: dict[int, None] = {}  # workers with requests to send, in the order of asking
        self._is_flush_due = False
        self.numbers = itertools.count(1)

    @property
    def pids(self) -> dict[int, int]:
        return {worker: member.child.pid for worker, member in self._members.items() if member.child.pid}

    @property
    def started(self) -> bool:
        return all(member.child.pid for member in self._members.values())

    def place(self, workers: Collection[int]) -> None:
        for worker in self._members.keys() - set(workers):
            self._members.pop(worker).child.stop()
            self._called.pop(worker, None)
        for worker in sorted(set(workers) - self._members.keys()):
            on_answer, on_ready = partial(self._on_answer, worker), partial(self._on_ready, worker)
            start, has_plugin = self._start_of(worker), self._has_plugin(worker)
            self._members[worker] = _Member(
                Child(self._fork_server, start, on_answer, on_ready, partial(self._owes, worker)),
                RollCall(worker) if has_plugin else None,
                ScriptWatch(worker, self._slate_of(worker), has_plugin) if start.script else None,
                SleepWatch(worker, self._slate_of(worker)) if self._may_sleep and not start.script else None,
            )

    def adopt(self, version: Version) -> None:
        """Workers learn of it with their next request, which saves waking them."""
        step = version.standing.step
        joined = not self._adoptions or self._adoptions[-1].step != step - 1
        record, model = version.record_hash[:PREFIX_BYTES], version.model_hash[:PREFIX_BYTES]
        self._adoptions.append(Adoption(step, record, model, joined))
        self._adopted += 1
        if self._adopted % (MAX_ADOPTIONS // 2) == 0:
            self._trim_adoptions()

    @property
    def listeners(self) -> list[int]:
        """A new process hears nothing of a replay, since the one before it may have been further."""
        may_join = self._has_caught_up()
        return [worker for worker, member in self._members.items() if may_join or member.told is not None]

    def tell_everyone(self) -> None:
        for worker in self.listeners:
            self._send(self._members[worker], [])

    def ask(self, live: Live) -> None:
        """Sent by `flush` or on the loop's next turn, so that a worker wakes once for slice and input."""
        member = self._members[live.worker]
        member.live[live.request.number] = live
        member.unsent.append(live.request.number)
        if not self._is_flush_due:
            self._is_flush_due = True
            asyncio.get_running_loop().call_soon(self._flush_due)
        self._due[live.worker] = None

    def withdraw(self, live: Live) -> None:
        live.withdrawn = True
        member, number = self._members.get(live.worker), live.request.number
        if member and member.live.pop(number, None) and member.roll_call and number not in member.unsent:
            member.roll_call.keep(live.request, live.holds)
            self._call(live.worker)

    def is_at_work(self, lives: Iterable[Live]) -> bool:
        """Whether an attacker's answer to one of these is still being computed or checked."""
        for live in lives:
            member, number = self._members.get(live.worker), live.request.number
            if member and (watch := member.watch) and not (live.is_checked or live.withdrawn):
                if number not in member.live:
                    return True
                if not watch.slate.is_up_to_script(number) and watch.is_running(member.child.pid):
                    return True
        return False

    def is_withheld(self, live: Live) -> bool:
        member = self._members.get(live.worker)
        return bool(member and member.watch and member.watch.slate.is_withheld(live.request.number))

    @property
    def awaits_hooks(self) -> bool:
        return self._on_all_present is not None

    def after_hooks(self, then: Callable[[], None]) -> None:
        """Call this, in place of any earlier one, once no plug-in still works on what it has been sent."""
        for worker, member in self._members.items():
            self._call(worker)
            member.child.is_awaited = worker in self._called
        self._on_all_present = then
        self.on_tick(0.0)

    def on_killed(self, workers: Collection[int]) -> None:
        """A fault ends these workers' processes, which is no crash of their scripts."""
        for worker in workers:
            if roll_call := self._members[worker].roll_call:
                roll_call.is_killed = True

    def on_tick(self, gap_s: float) -> None:
        all_ns = cache(lambda: sum(processor_ns(pid) or 0 for pid in self.pids.values()))
        for member in self._members.values():
            if member.sleep:
                self._fail_for(member.sleep.on_tick(gap_s, member.child.pid))
            elif (watch := member.watch) and member.live:
                if all(map(watch.slate.is_up_to_script, member.live)):
                    watch.on_answer()
                else:
                    self._fail_for(watch.on_tick(gap_s, member.child.pid, all_ns))
        for worker, roll_call in self._called.items():
            self._fail_for(roll_call.on_tick(gap_s, self._members[worker].child.pid))
        if (then := self._on_all_present) and all(each.is_excused for each in self._called.values()):
            self._on_all_present = None
            then()

    def _call(self, worker: int) -> None:
        member = self._members[worker]
        if member.roll_call and worker not in self._called:
            member.roll_call.number, self._called[worker] = next(self.numbers), member.roll_call
            self._flush(member)

    def _fail_for(self, reason: str) -> None:
        if reason:
            self._fail(reason)

    def flush(self, worker: int) -> None:
        if worker in self._due:
            del self._due[worker]
            self._flush(self._members[worker])

    def _flush_due(self) -> None:
        due, self._due, self._is_flush_due = self._due, {}, False
        for worker in due:
            if member := self._members.get(worker):
                self._flush(member)

    def _flush(self, member: _Member) -> None:
        if (roll_call := member.roll_call) and roll_call.number:
            roll_call.is_sent = roll_call.is_sent or self._send(member, [], roll_call.number)
            return
        while numbers := list(itertools.islice(member.unsent, MAX_REQUESTS)):
            requests = [member.live[number].request for number in numbers if number in member.live]
            if requests and not self._send(member, requests):
                return
            for _ in numbers:
                member.unsent.popleft()

    def _trim_adoptions(self) -> None:
        """Keep those that somebody has yet to be told. An expelled worker gets no request to carry them."""
        self.tell_everyone()
        for member in self._members.values():
            if member.told is not None and self._adopted - member.told > MAX_BACKLOG:
                member.told = None
                member.child.restart()
        told = [member.told for member in self._members.values() if member.told is not None]
        while len(self._adoptions) > max(1, self._adopted - min(told, default=self._adopted)):
            self._adoptions.popleft()

    def _send(self, member: _Member, requests: Sequence[Request], roll_call: int = 0) -> bool:
        while member.told is not None and self._adopted - member.told > MAX_ADOPTIONS:
            if not member.child.send(encode(Order(self._untold(member), []))):
                return False
            member.told += MAX_ADOPTIONS
        sent = member.child.send(encode(Order(self._untold(member), requests, roll_call)))
        if sent:
            member.told = self._adopted
        return sent

    def _untold(self, member: _Member) -> list[Adoption]:
        """As many as fit in a frame."""
        if member.told is None:
            return [self._adoptions[-1]._replace(joined=True)] if self._adoptions else []
        missed = range(member.told - self._adopted, 0)
        return [self._adoptions[index] for index in missed[:MAX_ADOPTIONS]]

    def _on_ready(self, worker: int, is_new: bool) -> None:
        member = self._members[worker]
        if is_new:
            had_live = bool(member.live.keys() - set(member.unsent))
            if member.watch:
                member.watch.on_new_process(had_live)
            if member.roll_call:
                self._called.pop(worker, None)
                member.roll_call.is_killed |= member.child.was_killed
                self._fail_for(member.roll_call.on_new_process(had_live))
            member.told, member.unsent = None, deque(member.live)
            self._on_started()
        self._flush(member)

    def _owes(self, worker: int) -> bool:
        return bool(self._members[worker].live) or worker in self._called

    def _on_answer(self, worker: int, answer: Answer) -> bool:
        member = self._members[worker]
        live, roll_call = member.live.pop(answer.number, None), member.roll_call
        if member.watch and (live or (roll_call and answer.number == roll_call.number)):
            member.watch.on_answer()
        if live:
            if roll_call and isinstance(live.request, InputRequest):
                roll_call.on_input()
            live.on_answer(live, answer)
        elif roll_call and worker in self._called:
            if answer.number == roll_call.number:
                self._called.pop(worker).on_present()
                member.child.is_awaited = False
                self._flush(member)
                return True
            self._fail_for(roll_call.on_late(answer))
        return live is not None
