"""The host's state machine: one committed version, a few proposals on top of it, and candidates on those.

A version is adopted only under a record hash that etcd has shown, so hosts apply the same steps in
the same order. Everything else here is work in progress that any new attempt may throw away.

While a host is left out, its workers may run elsewhere without its knowing. So it tells them of the
steps that it had no part in only once an attempt says whether they did.
"""

from collections.abc import Collection, Iterable, Sequence

from turncoat.protocol.answer_times import AnswerTimes
from turncoat.protocol.attendance import Attendance
from turncoat.protocol.audit import Recheck
from turncoat.protocol.entries import Entry
from turncoat.protocol.host_seal import Assignment, HostSeal
from turncoat.protocol.lead import Lead
from turncoat.protocol.messages import (
    Attempt,
    Begin,
    Committed,
    Found,
    Preview,
    Propose,
    Recompute,
    Recomputed,
    Result,
    Seal,
    Ticket,
)
from turncoat.protocol.participation import undrawn
from turncoat.protocol.placement import place_workers, working_machines
from turncoat.protocol.ports import Ports, Setting, Version
from turncoat.protocol.record import quorum, stores_inputs
from turncoat.protocol.round import Round
from turncoat.protocol.statements import NOTHING, Signed
from turncoat.protocol.storing import Storing
from turncoat.protocol.timing import Timing

COLD_STEPS = 6  # in which a new worker loads code, and maps the memory of its host for the first time
REPORTS_A_TICK = 8  # so many hosts may tell the leader of each input at their next tick. More wait longer
MOST_REPORT_S = 0.05
FEW_RECHECKS = 48  # whose results are sent one by one. An escalation asks for all of a host's workers


class Host:
    def __init__(self, setting: Setting, ports: Ports, machine: int, boot: int) -> None:
        self._setting, self._spec, self._ports = setting, setting.spec, ports
        self._machine, self._boot = machine, boot
        self.version: Version | None = None  # committed; its step only rises
        self.begin: Begin | None = None  # the attempt that this host is a member of
        self._seals: list[HostSeal] = []  # of the steps after `version`
        self._latest_attempt = Attempt(0, 0)  # only rises
        self.leader = machine  # of that attempt
        self._head = 0  # the step to restore up to
        self.moved_at: dict[int, int] = {}  # as in the latest attempt
        self._placement: list[int] = []  # likewise
        self.told_step = -1  # the last that its workers were told of
        self._restoring = False
        self._recovering: set[int] = set()  # workers whose momenta are being fetched or replayed
        self.nearly_back: set[int] = set()  # those whose momentum only has to come from another host
        self._restoring_from = -1
        # On top of `version`, of each proposal, and of each candidate. Only the last has requests.
        # They outlive their attempt, whose commits may have gone through.
        self._rounds: list[Round] = []
        self._proposals: dict[int, bytes] = {}  # by step, the hash of the last record that it had a part in
        self._found: list[Found] = []
        self._recomputed: Recomputed | None = None  # what awaits more, or the next report
        self._rechecks, self._recomputed_at = 0, 0.0  # left of a long request; when results were last sent
        self._attendance = Attendance()
        self._is_unequal, self._answers = bool(self._spec.worker.local_epochs), AnswerTimes()
        self._times_answers = self._spec.is_partial or self._is_unequal
        self.storing = Storing(self._spec, ports, setting.alone, setting.ends)
        self._patience_s = Timing.floor_s
        self._workers: set[int] = set()
        self._cold_steps = 0
        ticks = (len(working_machines(setting)) - 1) // REPORTS_A_TICK
        self._report_s = setting.report_s or min(2 * ticks * Timing.tick_s, MOST_REPORT_S)
        self._place(place_workers(setting))
        self.nearly_back.update(self._workers if setting.leaving else ())

    @property
    def step(self) -> int:
        return self.version.chain_state.step if self.version else -1

    @property
    def workers(self) -> Collection[int]:
        return self._workers

    @property
    def host_seal(self) -> HostSeal | None:
        """That of the next step to be committed."""
        return self._seals[0] if self._seals else None

    def host_seal_of(self, ticket: Ticket) -> HostSeal | None:
        return next((each for each in self._seals if each.ticket == ticket), None)

    def _round_on(self, step: int) -> Round | None:
        index = step - self.step
        return self._rounds[index] if 0 <= index < len(self._rounds) else None

    def _has_record(self, step: int, record_hash: bytes) -> bool:
        return (round_ := self._round_on(step)) is not None and round_.version.record_hash == record_hash

    def has_enough_workers(self, begin: Begin) -> bool:
        """Whether the members of an attempt run enough workers for a seal, and at least half of all."""
        machines = {member.machine for member in begin.members}
        expelled = self.version.chain_state.expelled(self._spec) if self.version else set()
        absent = {w for machine in begin.workers_on.keys() - machines for w in begin.workers_on[machine]}
        if self._spec.exchange.late == "wait":
            return absent <= expelled
        workers = len(begin.placement)
        return (
            workers - len(expelled) - len(absent - expelled) >= quorum(self._spec.drawn)
            and 2 * len(absent) <= workers
        )

    def on_lineup(self, setting: Setting) -> None:
        self._setting = setting

    def on_tick(self) -> None:
        self._report()
        if self._recomputed and self._ports.now() >= self._recomputed_at + MOST_REPORT_S:
            self._send_recomputed()
        for host_seal in self._seals:
            host_seal.on_tick()

    # Keeping up with the ledger

    def on_lead(self, lead: Lead, overdue: int) -> None:
        """`overdue` is a committed step that is too old for its proposal to be still on the way."""
        # No leader commits two steps past a member's last proposal, since it needs that member's report.
        proposed = self.step + sum(bool(each.proposed) for each in self._seals)
        is_passed = lead.step > max(proposed, self._head) + 1
        may_be_finished = lead.step < proposed and self._has_record(lead.step, lead.record_hash)
        if self.begin and (is_passed or (lead.epoch > self.begin.attempt.epoch and not may_be_finished)):
            self._leave()
        self.on_committed(Committed(lead.step, lead.record_hash))
        # A host that was put out while it was unheard takes itself for a member, and waits in vain.
        self._head = max(self._head, overdue if self.begin else lead.step)
        self._catch_up()

    def on_committed(self, committed: Committed) -> None:
        """A record's hash also vouches for the proposals under it."""
        while self.step < committed.step and self._has_record(committed.step, committed.record_hash):
            self._adopt(self._rounds[1].version)

    def on_restored(self, version: Version) -> None:
        first, basis = self.host_seal, version.chain_state.basis
        if first and first.candidate and not first.proposed and first.candidate.chain_state.basis == basis:
            self._on_record(first, version)  # whose proposal is late
        self.on_committed(Committed(version.chain_state.step, version.record_hash))
        if version.chain_state.step > self.step:
            self._adopt(version)

    def on_restore_ended(self) -> None:
        self._restoring = False
        if self.step > self._restoring_from:  # after a failure, the next read of etcd is soon enough
            self._catch_up()

    def _catch_up(self) -> None:
        if self.step < self._head and not self._restoring:
            self._restoring, self._restoring_from = True, self.step
            self._ports.restore(self.version)

    def _adopt(self, version: Version) -> None:
        before, seals = self.version, self._seals
        if seals and seals[0].proposed is version:
            done = seals.pop(0)
            self.storing.on_committed(done.step, done.inputs)
            if self.begin and done.replay_from is not None:
                self._ports.copy_momenta(self.begin, version, done.replay_from)
        elif seals:
            self._ports.abandon()
            seals.clear()
        was_asking = self._asking
        self._rebase_rounds(version)
        self.version = version
        self._found = [found for found in self._found if found.step > self.step]
        self._cold_steps -= bool(self.begin)
        self._ports.adopt(version)
        is_own = self._proposals.get(self.step) == version.record_hash
        self._proposals = {step: each for step, each in self._proposals.items() if step > self.step}
        if is_own or (self.begin and self.told_step < self.begin.step <= self.step):
            self._tell_workers(is_own)
        expelled = before.chain_state.expelled(self._spec) if before else None
        if was_asking is not self._asking or expelled != version.chain_state.expelled(self._spec):
            self._ask()
        for host_seal in seals:
            host_seal.store_what_is_due()
        if seals and not self._is_too_far(seals[:-1]):
            seals[-1].on_room()

    def _tell_workers(self, is_own: bool = False) -> None:
        """Past its attempt's first step, only a step of its own shows that they have not moved since."""
        is_sure = is_own or (self.begin is not None and self.begin.step == self.step)
        self._ports.tell_workers(self.moved_at.get(self._machine, -1) if is_sure else self.step)
        self.told_step = self.step

    def _rebase_rounds(self, version: Version) -> None:
        """Keep those that rest on this version."""
        rounds, kept = self._rounds, [Round(version)]
        for index, round_ in enumerate(rounds):
            if round_.basis == version.chain_state.basis:
                kept = rounds[index:] if round_.version is version else [round_]
                round_.version = version
        if rounds and rounds[-1] is not kept[-1]:
            self._silence(rounds[-1])
        self._rounds = kept

    def _drop_rounds_after(self, round_: Round) -> None:
        while self._rounds[-1] is not round_:
            self._silence(self._rounds.pop())

    @property
    def has_room(self) -> bool:
        """Whether the next seal's candidate could begin its step at once."""
        return not self._is_too_far(self._seals)

    @property
    def holds_up_a_commit(self) -> bool:
        """Whether other hosts wait for this one's part in a step that it has built."""
        has_others = self.begin is not None and len(self.begin.members) > 1
        return has_others and any(each.candidate and not each.is_stored for each in self._seals)

    def _is_too_far(self, seals: Sequence[HostSeal]) -> bool:
        """Whether a candidate on top of these must wait. What it owes the keepers follows from commits."""
        return len(seals) > self._setting.most_ahead or any(
            each.inputs or stores_inputs(self._spec, each.step) for each in seals
        )

    # Attempts

    def on_begin(self, leader: int, begin: Begin) -> None:
        if begin.attempt <= self._latest_attempt:
            return
        self._latest_attempt = begin.attempt
        self._leave()
        self.on_committed(Committed(begin.step, begin.record_hash))
        self._note_moves(begin)
        self._head = max(self._head, begin.step)
        self._catch_up()
        if not any((member.machine, member.boot) == (self._machine, self._boot) for member in begin.members):
            return
        self.begin, self.leader = begin, leader
        if self._rounds:
            self._drop_rounds_after(self._rounds[0])
        self._place(begin.placement)
        self.nearly_back &= self._workers
        if coming := self._workers.intersection(begin.handed_over):
            self.nearly_back, self._cold_steps = self.nearly_back | coming, COLD_STEPS
        if self.told_step < begin.step <= self.step:
            self._tell_workers()
        for found in self._found:
            self._ports.send(leader, found)
        for round_ in self._rounds:
            self._silence(round_, round_.shown_to)
            round_.restart()
        self._ask()

    def _note_moves(self, begin: Begin) -> None:
        """A deposed leader may move workers on top of a step whose successor commits without that move."""
        self.moved_at = begin.moved_at
        if begin.placement != self._placement:
            self._placement, self._proposals = begin.placement, {}
        if begin.step < self.told_step:
            self.moved_at = dict.fromkeys(begin.placement, self.told_step)

    def on_found(self, found: Found) -> None:
        if found.step > self.step and found not in self._found:
            self._found.append(found)

    def _leave(self) -> None:
        self._ports.abandon()
        self.begin = self._recomputed = None
        self._seals.clear()

    def _place(self, placement: list[int]) -> None:
        workers = {worker for worker, machine in enumerate(placement) if machine == self._machine}
        if workers == self._workers:
            return
        if workers - self._workers:
            self._cold_steps = COLD_STEPS
        for round_ in self._rounds:
            self._silence(round_, self._workers - workers)
            for worker in self._workers - workers:
                round_.entries.pop(worker, None)
                round_.malformed.pop(worker, None)
        self._workers = workers
        self._ports.place(workers)

    # Inputs

    @property
    def _asking(self) -> Round | None:
        """The round whose inputs the attempt wants now."""
        if self.begin is None or self.step < self.begin.step:
            return None
        round_ = self._rounds[-1]
        return round_ if round_.step <= self._spec.steps else None

    def _ask(self) -> None:
        """Give a request to every worker who owes an input and has none.

        One whose momentum is not here is late until it is, unless it is nearly back or the run waits for all.
        """
        round_ = self._asking
        if round_ is None or self.begin is None:
            return
        chain_state = round_.version.chain_state
        expelled = chain_state.expelled(self._spec)
        topped_up = self.begin.topped_up if chain_state.step == self.begin.step else 0
        resting = self._workers & undrawn(self._spec, self._setting.first, round_.step, expelled, topped_up)
        expected = self._workers - (expelled | resting)
        self._silence(round_, round_.asked.keys() - expected)
        round_.owing = expected - round_.entries.keys() - round_.malformed.keys()
        momenta, lost = {}, set()
        for worker in sorted(round_.owing - round_.asked.keys()):
            momentum = chain_state.momentum(self._spec, worker)
            if momentum == NOTHING or self._ports.has_input(worker, momentum):
                momenta[worker] = momentum
            else:
                lost.add(worker)
        round_.recovering = len(lost)
        if self._spec.exchange.late == "drop":
            round_.owing -= lost - self.nearly_back
        began_at = self._ports.now()
        head_start_s = self._ports.ask_inputs(round_.version, momenta, self._patience_s)
        if self._is_unequal:  # small shards may be done by now, and the deadline follows their time
            head_start_s += self._ports.now() - began_at
        round_.head_start_s += head_start_s
        round_.on_asked(momenta, self._ports)
        if self._times_answers:
            self._answers.on_asked(momenta, self._ports.now() - head_start_s)
        for worker in resting:  # one replay serves them all, and none is late once it is drawn
            momentum = chain_state.momentum(self._spec, worker)
            if momentum != NOTHING and not self._ports.has_input(worker, momentum):
                lost.add(worker)
        if (wanted := lost - self._recovering) and self.version:  # no proposal has an input of theirs
            self._recovering |= wanted
            self._ports.recover_momenta(self.version.chain_state, sorted(wanted))
        round_.changed = True
        self._report()

    def _silence(self, round_: Round, workers: Iterable[int] | None = None) -> None:
        """Withdraw a round's requests, so that late answers to them count for nothing."""
        asked = sorted(round_.asked if workers is None else round_.asked.keys() & set(workers))
        self._ports.cancel_inputs(asked)
        for worker in asked:
            del round_.asked[worker]

    def on_momenta_recovered(self, workers: Collection[int]) -> None:
        self._recovering.difference_update(workers)
        self.nearly_back.difference_update(workers)
        if round_ := self._asking:
            chain_state, here = round_.version.chain_state, self._workers.intersection(workers)
            waiting = here - round_.asked.keys() - round_.entries.keys()
            if back := [w for w in waiting if self._ports.has_input(w, chain_state.momenta[w])]:
                self._cold_steps = COLD_STEPS
                round_.on_momenta(back)
        self._ask()

    def on_input(self, worker: int, commitment: Signed | None, norm: float = 0.0) -> None:
        """A worker answered its live request: with an authentic commitment to sound bytes, or None."""
        round_ = self._rounds[-1]
        assert worker in round_.asked
        entry = None
        if commitment:
            entry = Entry(worker, commitment.statement.result, commitment.signature, norm)
        round_.on_answer(worker, entry)
        if self._times_answers and entry:
            self._answers.on_answer(worker, round_.step, self._ports.now())
        if len(round_.owing) <= round_.held:  # otherwise the next tick is soon enough
            self._report()

    def on_flood(self, worker: int) -> None:
        self._attendance.on_flood(worker, self.step + 1)

    def _report(self) -> None:
        round_ = self._asking
        if not (self.begin and round_):
            return
        round_.look_at_lab(self._ports)
        if self._is_unequal:
            backed_off = self._attendance.backed_off(round_.asked, round_.step)
            round_.wait_for(self._answers.within_their_time(backed_off, self._ports.now()))
        if round_.changed and round_.is_due(self._ports, self._attendance, self._report_s):
            cold, answer_s = self._cold_steps > 0, self._answers.longest_s
            arrived = round_.report(self.begin.attempt, self._ports, self._attendance, cold, answer_s)
            self._ports.send(self.leader, arrived)

    # One step

    def on_preview(self, preview: Preview) -> None:
        round_ = self._asking
        if (
            self.begin
            and round_
            and (self.begin.attempt, round_.step) == (preview.ticket.attempt, preview.step)
        ):
            round_.on_preview(preview.near(self.begin.workers_on.get(self._machine, [])), self._ports)
            self._ports.preview(self.begin, round_.version, preview)

    def on_previewed(self, undrafted: Collection[int] = ()) -> None:
        self._rounds[-1].on_previewed(undrafted)
        self._report()

    def on_seal(self, seal: Seal) -> None:
        begin, round_, seals = self.begin, self._round_on(seal.step - 1), self._seals
        if not (begin and round_ and begin.attempt == seal.ticket.attempt):
            return
        if self._is_void(seal, round_.version):
            return
        is_judged = bool(round_.version.record_hash)
        if seals and seals[-1].step >= seal.step:
            self._ports.abandon()
            seals[:] = [each for each in seals if each.step < seal.step]
        elif is_judged:
            self._ports.dismiss()  # referees who look into a stall
        self._drop_rounds_after(round_)
        self._patience_s = seal.patience_s
        for worker in round_.entries:  # also one that only just missed the preview
            self._attendance.on_time(worker, round_.step)
        unsent = (round_.owing & self.nearly_back) - round_.asked.keys()
        self.nearly_back -= unsent  # only one step waits for them
        for worker in round_.owing - round_.newcomers - unsent:
            self._attendance.on_missed(worker, round_.step)
        place = self._is_too_far(seals), seals, not is_judged
        assignment = Assignment(self._machine, self.leader, begin, round_.version, seal, *place)
        seals.append(
            HostSeal(self._setting, self._ports, self._attendance, self.storing, assignment, self._go_ahead)
        )

    def _is_void(self, seal: Seal, under: Version) -> bool:
        """Whether it was made early, without a conviction that matters. The leader then ends the attempt."""
        return self._setting.heeds_convictions and len(under.chain_state.convicted) != seal.convicted

    def _go_ahead(self) -> None:
        """Start the next gradients on the candidate, while this step is audited and stored."""
        candidate = self._seals[-1].candidate
        assert candidate
        self._silence(self._rounds[-1])
        self._rounds.append(Round(candidate))
        self._ask()

    def on_recompute(self, recompute: Recompute) -> None:
        round_ = self._round_on(recompute.step - 1)
        if self.begin and round_ and self.begin.attempt == recompute.attempt:
            self._rechecks = (
                len(recompute.rechecks) if len(recompute.rechecks) > FEW_RECHECKS else self._rechecks
            )
            for recheck in recompute.rechecks:
                self._ports.recompute(round_.version, recheck)

    def on_recomputed(self, step: int, recheck: Recheck, digest: bytes, finite: bool) -> None:
        if not self.begin:
            return
        if self._recomputed and self._recomputed.step != step:
            self._send_recomputed()
        self._recomputed = self._recomputed or Recomputed(self.begin.attempt, step, [])
        self._recomputed.results.append(Result(recheck, digest, finite))
        self._rechecks -= 1
        if self._rechecks <= 0:
            self._send_recomputed()

    def _send_recomputed(self) -> None:
        assert self._recomputed
        self._ports.send(self.leader, self._recomputed)
        self._recomputed, self._recomputed_at = None, self._ports.now()

    def on_propose(self, propose: Propose) -> None:
        if host_seal := self.host_seal_of(propose.ticket):
            self._proposals[host_seal.step] = propose.record_hash
            self._on_record(host_seal, host_seal.on_propose(propose))

    def _on_record(self, host_seal: HostSeal, version: Version) -> None:
        self._ports.dismiss()  # whoever has not answered by now is not needed
        index = host_seal.step - self.step
        self._rounds[index].version = host_seal.proposed = version
        if index < len(self._seals) and not self._is_void(self._seals[index].seal, version):
            self._seals[index].begin_checks(version)
