"""The leader's state machine, for one epoch: seal, audit and commit, among the hosts of its `Membership`.

It holds nothing that a successor needs. Whatever goes wrong, it begins a new attempt on top of the
last committed step, or resigns. Only the etcd transaction decides whether a step happened.

A step passes three stages, each of which takes the steps in order: it is sealed, judged, and committed.

- Steps are sealed early, on the guess that those still to be judged convict nobody. Nobody is asked to check
  such a seal until its turn, so no worker can learn a draw and then have it dropped.
- A plug-in's failure on a seal ends the run only if the audits would have let that seal stand.
- Records wait as proposals for the keepers and etcd. A new attempt drops them. So whatever must last waits
  until there are none: a conviction, the run's end, and any attempt that no fault forces.
"""

import math
from collections import deque
from collections.abc import Mapping, Sequence
from itertools import groupby
from statistics import median_high

from msgspec.structs import replace

from turncoat.protocol import stalls
from turncoat.protocol.audit import Case, Diverged, Ending, Subject
from turncoat.protocol.contacts import Contacts
from turncoat.protocol.host import Host
from turncoat.protocol.input_deadline import InputDeadline
from turncoat.protocol.lead import Lead, State, Status
from turncoat.protocol.leader_seal import LeaderSeal, Servers
from turncoat.protocol.membership import Membership
from turncoat.protocol.messages import (
    Arrived,
    Attempt,
    AtWork,
    Begin,
    Combining,
    Committed,
    CutShort,
    Fail,
    Found,
    Heard,
    Message,
    Prepared,
    Preview,
    Recompute,
    Recomputed,
    Report,
    Seal,
    SealFailed,
    Stored,
    Ticket,
    ToLeader,
    Vitals,
)
from turncoat.protocol.participation import least_top_up
from turncoat.protocol.pinging import FEW, survey_s
from turncoat.protocol.ports import Ports, Setting, Version
from turncoat.protocol.record import quorum, stores_snapshot, with_each_seal_once, with_their_seals
from turncoat.protocol.seal_relay import SealSender
from turncoat.protocol.stage import Stage
from turncoat.protocol.statements import NOTHING
from turncoat.protocol.step_time import StepTime
from turncoat.protocol.timing import Timing

SLOW_STEPS = 5  # a step that takes this many times the last one counts as stalled or stuck
STUCK_FACTOR = 3  # times what a seal is known to take
MAX_STUCK_S = 600.0
RELIEF_GRACES = 8  # on crowded cores, naming a slow machine and moving its workers take so many more


class Leader:
    def __init__(
        self,
        setting: Setting,
        timing: Timing,
        ports: Ports,
        host: Host,
        contacts: Contacts,
        present_at: Mapping[int, float],
        placement: Sequence[int],
        seen: Lead,
    ) -> None:
        self._setting, self._spec, self._timing, self._ports = setting, setting.spec, timing, ports
        self._host, self._contacts = host, contacts
        self.epoch = seen.epoch + 1
        self._head, self._head_hash = seen.step, seen.record_hash
        self.resigned = False  # for want of workers
        self.deposed = False  # a commit was refused
        self._status = seen.status
        self._ending = Status("finished") if seen.step >= self._spec.steps else None

        self._tickets = 0
        self._servers = Servers(contacts.pings)
        self._sender = SealSender(setting, ports, contacts.machine)
        self._gatherings: dict[tuple[int, bytes], InputDeadline] = {}  # by step and basis
        self._proposals: deque[LeaderSeal] = deque()  # of the steps after the head
        self._acks: Mapping[int, int] | None = None  # of the commit in flight, during which no attempt begins
        self._retry_commit_at: float | None = None
        self._end_after_proposals: Status | None = None

        self._case: Case | None = None  # of the step after the proposals. It outlives its attempts
        self._leader_seal: LeaderSeal | None = None  # of that step, until its record is made
        self._early: deque[LeaderSeal] = deque()  # of the steps after it
        self._convicted_in = -1  # the last step that convicted somebody
        self._found: list[Found] = []
        self._examined = False
        self._cut_back: int | None = None  # the step whose top-up this attempt has made smaller
        self._has_waited = False  # for all its workers, before that

        now = ports.now()
        self._progress_at = self._ticket_at = self._proposed_at = self._acked_at = self._noted_at = now
        self._beat_at, self._reviewed_at = now - timing.beat_s, -math.inf
        self._step_time = StepTime()
        self._quorums_s: deque[float] = deque(maxlen=5)  # unlike a step's time, without waits to top up
        self._stuck_s = timing.stuck_s
        known = host, contacts, present_at, placement, seen
        self._membership = Membership(setting, timing, ports, *known, lambda: self._step_s)
        self.relief = self._membership.relief

    # Time and attempts

    def on_tick(self) -> None:
        now = self._ports.now()
        self._membership.on_tick(now)
        self._note_awaited(now)
        if now - self._beat_at >= self._timing.beat_s:
            self._beat(now)
        if self._ending:
            return
        if self._case:
            self._share(self._case)
        if self._acks is not None:
            if self._retry_commit_at is not None and now >= self._retry_commit_at:
                self._commit()
            self._advance()
            return
        input_deadline = self._input_deadline()
        busy = self._next_to_commit is not None or (input_deadline is not None and input_deadline.with_lab)
        limit_s = max(self._stuck_s, SLOW_STEPS * self._step_s)
        is_overdue = now - self._ticket_at > limit_s
        surveys = not self._begin or now - self._reviewed_at >= survey_s(
            len(self._begin.members), self._timing
        )
        if is_overdue and input_deadline and input_deadline.is_crafting:
            self._on_work(now)
        elif is_overdue and busy:
            self._stuck_s = min(2 * limit_s, MAX_STUCK_S)
            # It may be stuck on a member that cannot reach the keepers, so all must be ready anew.
            self._start_anew(keep=not self._contacts.is_ready())
        elif surveys and not self._is_finishing(now):
            # A newcomer waits for the commit, or an exchange is made twice.
            self._review(admit=not busy and not (input_deadline and input_deadline.is_about_to_close(now)))
        if surveys and self._membership.is_useless():
            self.relief.forgive()
            self._beat(now)
            self.resigned = True
        self._advance()

    def _note_awaited(self, now: float) -> None:
        """A pause of its own is not the doing of those whom it then still awaits."""
        spell_s = now - self._noted_at
        if self._begin and spell_s >= survey_s(len(self._begin.members), self._timing):
            self._noted_at = now
            if self._gatherings and spell_s < self._timing.dead_s:
                latest = self._gatherings[max(self._gatherings)]
                self.relief.on_awaited(latest.awaited(self._begin.boots), spell_s)

    def _is_finishing(self, now: float) -> bool:
        """A proposed step needs only the keepers, so the loss of a member is no reason to make it again."""
        return bool(self._proposals) and now - self._proposed_at < self._timing.finish_s

    @property
    def _begin(self) -> Begin | None:
        return self._membership.begin

    @property
    def _next_to_commit(self) -> LeaderSeal | None:
        return self._proposals[0] if self._proposals else self._leader_seal

    @property
    def _step_s(self) -> float:
        return self._step_time.usual_s

    def _review(self, admit: bool) -> None:
        self._reviewed_at = self._ports.now()
        if self._membership.needs_attempt(boots := self._membership.able(admit), may_move=admit):
            self._start(boots)

    def _start_anew(self, keep: bool = True) -> None:
        self._start(self._membership.able(admit=True, keep=keep))

    def _start(self, boots: Mapping[int, int], topped_up: int | None = None) -> None:
        self._leader_seal, self._gatherings, self._examined = None, {}, False
        self._early.clear()
        self._cut_back = None
        if self._proposals:
            self._case, self._proposals, self._end_after_proposals = self._proposals[0].case, deque(), None
        if self._case and topped_up is not None:
            self._case.top_up(topped_up)
        elif self._spec.exchange.late == "wait":  # redoing the whole step gives the bits of a calm run
            self._case = None
        elif self._case:
            self._case.suspend()
        self._membership.start(boots, self._head, self._head_hash, self._case.topped_up if self._case else 0)

    def _beat(self, now: float) -> None:
        self._beat_at = now
        if self._ending:
            self._status = self._ending
        elif self._begin and now - self._progress_at > self._patience_for_status_s():
            sealed = self._next_to_commit
            case = sealed.case if sealed else self._open_case()
            lacking = () if sealed else stalls.lacking(case, self._input_deadline())
            state: State = "starting" if self._is_warming_up(now) else "stalled"
            reason, found = f"step {self._head + 1}: {self._why()}", stalls.convictions(case)
            is_blocked = sealed is not None and (self._acks is not None or sealed.is_refused())
            self._status = Status(state, reason, lacking, convictions=found, cannot_commit=is_blocked)
        relief_s = self._timing.absence_s + RELIEF_GRACES * self._contacts.grace_s
        if now - self._progress_at > max(relief_s, SLOW_STEPS * self._step_s):
            self.relief.forgive()
        self._ports.beat(self.epoch, replace(self._status, slow=() if self._ending else self.relief.slow))

    def _is_warming_up(self, now: float) -> bool:
        """A run's first seal works in memory that is all new, and takes several steps' time."""
        is_first = self._status.state == "starting" and self._next_to_commit is not None
        return is_first and now - self._progress_at < self._timing.first_step_s

    def _patience_for_status_s(self) -> float:
        case, input_deadline = self._open_case(), self._input_deadline()
        falls_short = (
            case and input_deadline and not self._next_to_commit and input_deadline.falls_short(case.barred)
        )
        if falls_short or not self._membership.has_enough_workers():
            return self._timing.resign_s / 2
        if not self._step_time.is_known:
            return max(self._timing.cold_floor_s + 1, SLOW_STEPS * self._step_s)
        return max(self._timing.stall_s, self._step_time.patience_s(SLOW_STEPS))

    def _why(self) -> str:
        assert self._begin
        if sealed := self._next_to_commit:
            committing_s = None if self._acks is None else self._ports.now() - self._acked_at
            return stalls.why_no_commit(sealed.case, sealed, committing_s)
        case = self._open_case()
        if case is None:
            return "the leader is catching up"
        return stalls.why_no_seal(self._begin, case, self._input_deadline())

    # Messages

    def on_message(self, machine: int, message: ToLeader | Found) -> None:
        if self._ending or self._begin is None:
            return
        if type(message) is Arrived and self._takes_quickly(machine, message):
            return
        try:
            self._dispatch(self._begin.attempt, machine, message)
            if self._case and (input_deadline := self._input_deadline()):
                self._case.check_divergence(input_deadline.malformed, input_deadline.withheld)
        except Ending as error:
            self._end(Status("diverged" if isinstance(error, Diverged) else "failed", str(error)))
        self._advance(looks_ahead=not isinstance(message, Heard | Recomputed | Report))

    def _takes_quickly(self, machine: int, arrived: Arrived) -> bool:
        """Among many hosts, a report that leaves others awaited is only noted. A tick does the rest."""
        assert self._begin
        is_usual = arrived.attempt == self._begin.attempt and not (arrived.malformed or arrived.withheld)
        if not (is_usual and arrived.step > self._head and len(self._begin.members) > FEW):
            return False
        if not self._on_arrived(machine, arrived).awaits_more:
            self._advance()
        return True

    def on_lineup(self, setting: Setting) -> None:
        self._membership.on_lineup(setting)

    def on_vitals(self, machine: int, vitals: Vitals) -> None:
        self._membership.on_vitals(machine, vitals, self._step_time.typical_s)

    def _dispatch(self, attempt: Attempt, machine: int, message: ToLeader | Found) -> None:
        leader_seal, case = self._leader_seal, self._case
        match message:
            case Fail():
                self._end(message.status)
            case SealFailed():
                for each in (leader_seal, *self._early):
                    if each and each.ticket == message.ticket and each.stage < Stage.HASHING:
                        self._on_seal_failed(each, message.status)
            case Found() if message.step == self._head + 1 and self._spec.exchange.late == "drop":
                self._found.append(message)
            case Arrived() if message.attempt == attempt and message.step > self._head:
                self._on_arrived(machine, message)
            case Recomputed() if case and (message.attempt, message.step) == (attempt, case.step):
                for result in message.results:
                    case.on_recomputed(*result)
            case AtWork() if leader_seal and message.ticket == leader_seal.ticket:
                leader_seal.at_work[machine] = message.winding_up
                self._on_work(self._ports.now())
            case Combining() if leader_seal and message.ticket == leader_seal.ticket:
                self._ticket_at = self._ports.now()
            case Heard() if leader_seal and case and message.ticket == leader_seal.ticket:
                for auditor, signed in message.answers:
                    case.on_peer(auditor, signed)
            case Report() if leader_seal and case and message.ticket == leader_seal.ticket:
                self._on_report(leader_seal, case, machine, message)
            case Prepared():
                self._membership.preparations.on_prepared(machine, message)
            case Stored():
                self._on_stored(machine, message)

    def _on_seal_failed(self, leader_seal: LeaderSeal, status: Status) -> None:
        if not leader_seal.failure:
            leader_seal.failure = status
            self._tell_members(CutShort(leader_seal.ticket))

    def _on_stored(self, machine: int, stored: Stored) -> None:
        for proposal in self._proposals:
            if proposal.ticket == stored.ticket:
                for host, serve in proposal.on_stored(machine, stored, self._ports.now()).items():
                    self._ports.send(host, serve)
                if stored.moving:  # a slow link is no reason to seal again
                    self._ticket_at = self._ports.now()
        self._commit_if_stored()

    def _on_work(self, now: float) -> None:
        """Sealing again would only begin that work anew. Owners and referees may have to repeat it."""
        self._stuck_s += min(STUCK_FACTOR * (now - self._ticket_at), max(0.0, MAX_STUCK_S - self._stuck_s))
        self._ticket_at = now

    def _on_arrived(self, machine: int, arrived: Arrived) -> InputDeadline:
        assert self._begin
        now, key = self._ports.now(), (arrived.step, arrived.basis)
        if key not in self._gatherings:
            members, has_waited = (
                len(self._begin.members),
                self._has_waited and arrived.step == self._cut_back,
            )
            self._gatherings[key] = InputDeadline(self._spec, self._timing, members, now, has_waited)
        self._gatherings[key].on_arrived(machine, arrived, now)
        self._membership.moves.on_arrived(machine, arrived.recovering, now)
        return self._gatherings[key]

    def _on_report(self, leader_seal: LeaderSeal, case: Case, machine: int, report: Report) -> None:
        leader_seal.on_report(machine, report)
        if leader_seal.stage == Stage.REPORTED:  # a false slice can be proven only with every host's note
            for each in leader_seal.reports:
                case.notes.append(each.note)
                for signed, truth in each.false_slices:
                    case.on_false_slice(signed, truth)

    def on_snapshot_hashed(self, ticket: Ticket, snapshot: bytes) -> None:
        if self._leader_seal and self._leader_seal.ticket == ticket and not self._is_ending:
            self._propose(self._leader_seal, snapshot)

    def on_commit(self, ticket: Ticket, committed: bool | None) -> None:
        """etcd's answer. None means that the outcome is unknown, so the same transaction is sent again."""
        now = self._ports.now()
        if not self._proposals or self._proposals[0].ticket != ticket:
            return
        if committed is None:
            self._retry_commit_at = now + self._timing.retry_s / 2
            return
        if not committed:  # an earlier try may have gone through: the next leader reads the head afresh
            self.deposed = True
            return
        done = self._proposals.popleft()
        assert done.record_hash
        self._membership.on_committed(done.case.entries, now)
        self._head, self._head_hash = self._head + 1, done.record_hash
        self._tell_members(Committed(self._head, self._head_hash))
        self._acks, self._examined, self._found = None, False, []
        self._gatherings = {key: value for key, value in self._gatherings.items() if key[0] > self._head}
        self._step_time = self._step_time.after(now - self._progress_at, self._timing.stall_s / SLOW_STEPS)
        self._progress_at, self._status = now, Status("running")
        self._stuck_s = max(self._timing.stuck_s, STUCK_FACTOR * (now - self._ticket_at), self._stuck_s / 2)
        if self._next_to_commit:
            self._ticket_at = now
        if self._proposals:
            self._commit_if_stored()
        elif self._end_after_proposals or self._head == self._spec.steps:
            self._end(self._end_after_proposals or Status("finished"))
        elif done.ends_attempt:
            self._start_anew()
        else:
            self._review(admit=self._leader_seal is None)  # a step that is sealed is not made again
        self._advance()

    def _end(self, status: Status) -> None:
        """The proposed steps are sound, and are committed first."""
        if self._proposals:
            self._end_after_proposals = self._end_after_proposals or status
        else:
            self._ending = self._ending or status
            self._beat(self._ports.now())

    @property
    def _is_ending(self) -> bool:
        return bool(self._ending or self._end_after_proposals)

    # One step

    def _open_case(self) -> Case | None:
        """The case of the next step: on top of the last proposal, or of the head once this machine has it."""
        version = self._host.version
        if self._case:
            pass
        elif self._proposals:
            if (last := self._proposals[-1]).after and not last.ends_attempt:
                self._case = Case(self._spec, last.after, self._setting.first)
        elif version and version.record_hash == self._head_hash:
            self._case = Case(self._spec, version.chain_state, self._setting.first)
        return self._case

    def _input_deadline(self) -> InputDeadline | None:
        case = self._open_case()
        return self._gatherings.get((case.step, case.chain_state.basis)) if case else None

    def _preview(self, step: int, input_deadline: InputDeadline, barred: set[int]) -> None:
        input_deadline.previewing = True
        self.relief.on_inputs(input_deadline.halfway_s())
        assert self._begin
        ticket, shown = self._next_ticket(), input_deadline.admissible(barred, signed=False)
        self._tell_members(Preview.of(ticket, step, shown.workers))
        self._sender.send_ahead(self._begin, ticket, step, shown)

    def _advance(self, looks_ahead: bool = True) -> None:
        """What is said about a seal brings no later step nearer to its own."""
        case, input_deadline = self._open_case(), self._input_deadline()
        if self._is_ending or case is None or input_deadline is None:
            return
        if self._leader_seal is None and not self._proposals:
            self._gather(case, input_deadline)
        elif self._leader_seal is None and self._may_close_ahead(case, input_deadline):
            self._leader_seal = self._close(case, input_deadline)
        self._audit(case)
        self._judge(case, input_deadline)
        if looks_ahead:
            self._look_ahead()

    def _judge(self, case: Case, input_deadline: InputDeadline) -> None:
        leader_seal = self._leader_seal
        if not (
            leader_seal and (leader_seal.stage == Stage.REPORTED or leader_seal.failure) and case.settled
        ):
            return
        if case.convictions and self._proposals:
            return
        self._share(case)
        if objection := self._ports.objection(case.step, case.convictions.values()):
            self._end(Status("failed", objection))
        elif case.must_reseal:
            self._reseal(case, input_deadline)
        elif leader_seal.failure:
            self._end(leader_seal.failure)
        elif stores_snapshot(self._spec, case.step):
            self._hash_snapshot(leader_seal, case)
        else:
            self._propose(leader_seal, NOTHING)

    def _look_ahead(self) -> None:
        """Not right after a conviction that matters, since they come in runs."""
        judged = self._leader_seal
        if not (judged and self._setting.seals_early) or self._is_ending:
            return
        heeds = self._setting.heeds_convictions
        if heeds and (judged.case.convictions or judged.case.step == self._convicted_in + 1):
            return
        last = self._early[-1] if self._early else judged
        if last.next_case is None and (own := self._host.host_seal_of(last.ticket)) and own.candidate:
            last.next_case = Case(self._spec, own.candidate.chain_state, self._setting.first)
        case = last.next_case
        input_deadline = self._gatherings.get((case.step, case.chain_state.basis)) if case else None
        if case and input_deadline and self._may_close_ahead(case, input_deadline):
            last.is_overtaken = heeds
            if early := self._close(case, input_deadline):
                self._early.append(early)

    def _may_close_ahead(self, case: Case, input_deadline: InputDeadline) -> bool:
        """Of the commits. Not if another attempt is due, whose frames would only queue behind these."""
        now, membership = self._ports.now(), self._membership
        if not input_deadline.closed(case.barred, now) or input_deadline.needs_the_late(case.barred, now):
            return False
        return not membership.needs_attempt(membership.able(admit=True), may_move=True)

    def _gather(self, case: Case, input_deadline: InputDeadline) -> None:
        now = self._ports.now()
        while self._found:
            found = self._found.pop()
            case.restore(with_their_seals(found.convictions))
            case.notes[:0] = [note for note in found.notes if note not in case.notes]
        if input_deadline.needs_the_late(case.barred, now):
            self._start_anew()
        elif self._redraw(case, input_deadline):
            return
        elif not input_deadline.closed(case.barred, now):
            is_stalled = input_deadline.opened and now - self._progress_at > self._timing.stall_s
            if is_stalled and not self._examined:
                self._examine(case, input_deadline)
            elif is_stalled and case.is_hopeless(input_deadline.malformed, input_deadline.withheld):
                case.examine(input_deadline.malformed.values())  # some may have come since
        else:
            self._leader_seal = self._close(case, input_deadline)

    def _close(self, case: Case, input_deadline: InputDeadline) -> LeaderSeal | None:
        if input_deadline.wants_preview:
            self._preview(case.step, input_deadline, case.barred)
            return None
        return self._first_seal(case, input_deadline)

    def _redraw(self, case: Case, input_deadline: InputDeadline) -> bool:
        """Top the draw up if it lacks its quorum, and take back what then proves to be more than enough.

        Either is a new attempt, so that an attack previews just the inputs that are sealed.
        """
        if not self._spec.is_partial:
            return False
        usual_s = median_high(self._quorums_s) if self._quorums_s else None
        lacking = input_deadline.shortfall(case.barred, now := self._ports.now(), usual_s)
        topped_up = case.topped_up + min(lacking, len(case.undrawn))
        if case.topped_up and not input_deadline.previewing:
            usable = set(input_deadline.admissible(case.barred).ids)
            expelled = case.chain_state.expelled(self._spec)
            needed = least_top_up(self._spec, self._setting.first, case.step, expelled, usable)
            may_cut = self._cut_back != case.step  # once, or inputs that trickle in could hold the step
            if needed == 0:
                topped_up = 0
            elif needed and needed < case.topped_up and may_cut and input_deadline.closed(case.barred, now):
                self._start(self._membership.able(admit=True), needed)
                self._cut_back, self._has_waited = case.step, not input_deadline.held
                return True
        if topped_up == case.topped_up:
            return False
        self._start(self._membership.able(admit=True), topped_up)
        return True

    def _examine(self, case: Case, input_deadline: InputDeadline) -> None:
        """Find out whether the stall is the model's own doing: it may overflow, raise or hang."""
        assert self._begin
        machines = {member.machine for member in self._begin.members}
        silent = [
            w for w in stalls.missing_workers(case, input_deadline) if self._begin.placement[w] in machines
        ]
        case.examine([*input_deadline.malformed.values(), *(Subject(w, NOTHING) for w in sorted(silent)[:2])])
        self._examined = True

    def _first_seal(self, case: Case, input_deadline: InputDeadline) -> LeaderSeal:
        self._quorums_s.append(input_deadline.took_s)
        if not input_deadline.previewing:
            self.relief.on_inputs(input_deadline.halfway_s())
        return self._seal(case, input_deadline)

    def _seal(self, case: Case, input_deadline: InputDeadline) -> LeaderSeal:
        assert self._begin
        malformed = [
            subject for worker, subject in input_deadline.malformed.items() if worker not in case.barred
        ]
        draw = case.seal(input_deadline.admissible(case.barred), malformed)
        ticket = self._next_ticket()
        entries, convicted = case.entries.unsigned(), len(case.chain_state.convicted)
        seal = Seal(
            ticket, case.step, entries, draw.peers, input_deadline.patience_s, case.contents, convicted
        )
        self._sender.send(self._begin, seal)
        return LeaderSeal(self._setting, self._begin, ticket, case, self._servers)

    def _reseal(self, case: Case, input_deadline: InputDeadline) -> None:
        self._leader_seal = None
        self._early.clear()
        self._gatherings = {(case.step, case.chain_state.basis): input_deadline}
        if input_deadline.count(case.barred) >= quorum(self._spec.drawn):
            self._leader_seal = self._seal(case, input_deadline)
            self._audit(case)
        elif self._spec.exchange.late == "drop":  # a new attempt asks those who were left out again
            self._start_anew()
        else:
            self._redraw(case, input_deadline)

    def _audit(self, case: Case) -> None:
        assert self._begin
        placement = self._begin.placement
        wanted = sorted(case.wanted(), key=lambda recheck: placement[recheck.beside])
        for machine, rechecks in groupby(wanted, key=lambda recheck: placement[recheck.beside]):
            self._ports.send(machine, Recompute(self._begin.attempt, case.step, list(rechecks)))

    def _share(self, case: Case) -> None:
        """Tell new convictions to the hosts that stand ready to lead, so that they outlast this leader."""
        if (
            len(case.convictions) > len(case.shared)
            and self._spec.exchange.late == "drop"
            and not self._proposals
        ):
            fresh = [c for worker, c in case.convictions.items() if worker not in case.shared]
            case.shared = set(case.convictions)
            notes = list(case.notes) if any(c.reason == "false_slice" for c in fresh) else []
            self._tell_members(Found(case.step, with_each_seal_once(fresh), notes), FEW + 1)

    def _hash_snapshot(self, leader_seal: LeaderSeal, case: Case) -> None:
        host_seal = self._host.host_seal_of(leader_seal.ticket)
        if host_seal and host_seal.candidate:
            leader_seal.stage = Stage.HASHING
            chain_state = case.chain_state_after(leader_seal.reports[0].outcome)
            self._ports.hash_snapshot(leader_seal.ticket, Version(chain_state, host_seal.candidate.state))

    def _propose(self, leader_seal: LeaderSeal, snapshot: bytes) -> None:
        self._proposed_at = self._ports.now()
        previous = self._proposals[-1].record_hash if self._proposals else self._head_hash
        assert previous
        own = self._host.host_seal_of(leader_seal.ticket)
        built = own.candidate.chain_state if own and own.candidate else None
        for machine, propose in leader_seal.propose(previous, snapshot, built).items():
            self._ports.send(machine, propose)
        self._proposals.append(leader_seal)
        self._leader_seal = self._case = None
        if leader_seal.case.convictions:
            self._convicted_in = leader_seal.case.step
        if leader_seal.ends_attempt:
            self._early.clear()
        elif leader_seal.after and self._early:
            self._leader_seal = self._early.popleft()
            self._case = self._leader_seal.case
            self._case.rest_on(leader_seal.after)
        self._advance()

    def _commit_if_stored(self) -> None:
        if self._proposals and self._acks is None and (acks := self._proposals[0].majority()):
            self._acks = acks
            self._commit()

    def _commit(self) -> None:
        first = self._proposals[0]
        assert first.record_hash and self._acks
        self._retry_commit_at = None
        self._ports.commit(first.ticket, self._head + 1, self._head_hash, first.record_hash, self._acks)

    def _next_ticket(self) -> Ticket:
        assert self._begin
        self._tickets += 1
        self._ticket_at = self._ports.now()
        return Ticket(self._begin.attempt, self._tickets)

    def _tell_members(self, message: Message, first: int | None = None) -> None:
        assert self._begin
        for member in self._begin.members[:first]:
            self._ports.send(member.machine, message)
