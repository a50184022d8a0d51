"""One host's part in one seal: its slices, its peers' audits, the candidate, and the keepers.

The host's own result is what counts for a slice. An owner's signature can only confirm it or convict
the owner, so nothing but the report waits for owners, and only until their deadline, or
for as long as the lab is at work on an answer.

Peers and referees are asked at the seal, and owners as soon as the defense has run. So they use cores that
the exchanges leave idle, and the record is made and stored while the next inputs are computed.

A seal may come while the steps before are not committed. Nobody is asked to check it until they are all
proposed. If they are too many, the host takes no candidate and reports nothing until a commit makes room.

The report on the run's last step also waits for the work that earlier steps have left to go on beside them.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from turncoat.protocol.attendance import Attendance
from turncoat.protocol.audit import NOT_REPEATABLE
from turncoat.protocol.draw import owned_slices, redone_slices
from turncoat.protocol.lead import Status
from turncoat.protocol.messages import (
    AtWork,
    Begin,
    Combining,
    Fail,
    Heard,
    Message,
    Propose,
    Report,
    Seal,
    SealFailed,
    Stored,
)
from turncoat.protocol.placement import assign_owners, ownerless_runs
from turncoat.protocol.ports import Built, Ports, Setting, Version
from turncoat.protocol.record import pack_owned
from turncoat.protocol.stage import Stage
from turncoat.protocol.statements import NOTHING, Signed, Statement
from turncoat.protocol.storing import Storing
from turncoat.protocol.timing import Timing


class Assignment(NamedTuple):
    machine: int
    leader: int
    begin: Begin
    version: Version
    seal: Seal
    awaits_room: bool = False  # its candidate must wait for a commit
    seals: Sequence["HostSeal"] = ()  # all that the host has at any time
    awaits_record: bool = False  # of the step before, which is still being judged


class HostSeal:
    def __init__(
        self,
        setting: Setting,
        ports: Ports,
        attendance: Attendance,
        storing: Storing,
        assignment: Assignment,
        go_ahead: Callable[[], None],
    ) -> None:
        """`go_ahead` is called once, when the next step may start on the candidate."""
        self._setting, self._spec, self._ports, self._attendance = setting, setting.spec, ports, attendance
        self._machine, self._leader, begin, version, seal, self._awaits_room, self._seals, awaits_record = (
            assignment
        )
        self._begin, self._version, self.seal = begin, version, seal
        self._go_ahead, self._here = go_ahead, begin.workers_on.get(self._machine, [])
        self.ticket, self.stage = seal.ticket, Stage.SEALED
        self.step = version.chain_state.step + 1
        self.candidate: Version | None = None
        self.proposed: Version | None = None  # the candidate under the hash of its record

        self._is_checked = False  # whether anybody may be asked about it, at any stage
        self._slices: range | None = None  # once combined
        self._peers: set[int] = set()  # drawn here, and not heard yet
        self._answers: list[tuple[int, Signed | None]] = []
        self._owners: set[tuple[int, int]] = set()  # pairs of worker and slice not heard yet
        self._ownerless: list[range] = []  # slices beyond one for each of the drawn here
        self._stood_in_for: set[range] = set()  # those, from when a referee is asked until it agrees
        self._early: list[tuple[int, int, Signed | None]] = []  # their answers before there is a truth
        self._confirmed: dict[int, Signed] = {}  # by slice
        self._disputes: dict[int, list[Signed]] = {}  # by slice, until a referee has recomputed it
        self._false_slices: list[tuple[Signed, bytes]] = []
        self._deadline = math.inf
        self._remind_at = ports.now() + Timing.stall_s / 2
        self._built: Built | None = None
        self._note: bytes | None = None
        self.failure: Status | None = None  # of a plug-in. The seal is then not reported, if it is not yet
        self._is_cut_short = False  # by such a failure on any host. Only its peers then count
        self._winding_up = ""  # what alone the report still waits for

        self._storing = storing
        self.inputs: dict[bytes, int] = {}  # momenta to store with this step, and whose
        self.replay_from: int | None = None  # of the proposed record
        self._propose: Propose | None = None
        self._store_at: dict[int, float] = {}  # by keeper
        self._acks: dict[int, int] = {}  # likewise

        ports.combine(begin, version, seal)
        if not awaits_record:
            self.begin_checks(version)

    def begin_checks(self, version: Version) -> None:
        """On the version under this seal, which now has its record and its convictions."""
        self._version, self._is_checked = version, True
        self._start_audits()
        if self._slices is not None:
            self.on_combined(self._slices)
        self._set_deadline()
        self._advance()

    def on_tick(self) -> None:
        now = self._ports.now()
        if now >= self._remind_at:
            self._remind_at = now + Timing.stall_s / 2
            if self._winding_up or self._is_at_work():
                self._tell(AtWork(self.ticket, self._winding_up))
            elif self._note is None and self._ports.is_combining():
                self._tell(Combining(self.ticket))
        if now >= self._deadline and not self._is_at_work():
            self._deadline = math.inf
            for worker in sorted(self._unheard):
                self._attendance.on_missed(worker, self.step)
            self._give_up_on_workers()
        elif self.stage == Stage.CANDIDATE and (self._peers or self._owners or self._winding_up):
            self._advance()
        self.store_what_is_due()

    def on_peer(self, worker: int, signed: Signed | None) -> None:
        """A peer answered: with an authentic statement, or else with None."""
        if worker in self._peers:
            self._peers.remove(worker)
            self._answers.append((worker, signed))
            self._advance()

    def on_combined(self, slices: range) -> None:
        """The defense has run on the slices that this host holds."""
        self._slices = slices
        if not self._is_checked:
            return
        chain_state, contents = self._version.chain_state, self.seal.contents
        workers = self.seal.entries.among(self._here)
        owned: Sequence[int] = slices
        if self._spec.is_partial:
            owned = owned_slices(chain_state.basis, slices, len(workers))
            self._ownerless = ownerless_runs(slices, set(owned), redone_slices(self._spec, chain_state.basis))
        owners, step, basis = assign_owners(workers, owned), self.step, chain_state.basis
        self._owners.update(owners)
        claims = [
            Statement("slice", worker, step, basis, index, contents, NOTHING) for worker, index in owners
        ]
        self._ports.ask_owners(self.ticket, claims)
        self._ask_stand_ins()
        self._set_deadline()

    def on_room(self) -> None:
        self._awaits_room = False
        if self._built and self.stage == Stage.BUILT:
            self.on_built(self._built)

    def on_built(self, built: Built) -> None:
        self.stage, self._built = Stage.BUILT, built
        if self._awaits_room:
            return
        chain_state = self._version.chain_state.after(
            self.seal.entries, built.outcome, (), self.seal.contents
        )
        self.stage, self.candidate = Stage.CANDIDATE, Version(chain_state, built.state)
        self._set_deadline()
        self._go_ahead()
        self.inputs = self._storing.due(self._version.chain_state, chain_state, self._here)
        self._ask_stand_ins()
        for answer in self._early:
            self.on_owner(*answer)
        self._advance()

    def on_owner(self, worker: int, index: int, signed: Signed | None) -> None:
        if self.stage < Stage.CANDIDATE:
            self._early.append((worker, index, signed))
            return
        if (worker, index) not in self._owners:
            return
        self._owners.remove((worker, index))
        if signed is None:
            pass
        elif signed.statement.result == self._truth(index):
            self._confirmed.setdefault(index, signed)
        elif worker in self._version.chain_state.convicted:
            self._false_slices.append((signed, self._truth(index)))
        else:
            if index not in self._disputes:
                self._ports.recheck_slice(self.ticket, index)
            self._disputes.setdefault(index, []).append(signed)
        self._advance()

    def on_slice_rechecked(self, index: int, result: bytes) -> None:
        if result != self._truth(index):
            self._fail_on(index)
            return
        self._false_slices += [(signed, result) for signed in self._disputes.pop(index, [])]
        self._advance()

    def on_stood_in(self, slices: range, agreed: int) -> None:
        """A referee got this host's results for the first so many."""
        if agreed < len(slices):
            self._fail_on(slices[agreed])
            return
        self._stood_in_for.discard(slices)
        self._advance()

    def on_noted(self, note: bytes) -> None:
        self._note = note
        self._advance()

    def on_failure(self, status: Status) -> None:
        if not self.failure:
            self.failure = status
            self._tell(SealFailed(self.ticket, status))

    def on_cut_short(self) -> None:
        self._is_cut_short = True
        self._set_deadline()

    def on_propose(self, propose: Propose) -> Version:
        assert self.candidate and self._built, "the leader proposes only after this host's report"
        assert propose.basis == self.candidate.chain_state.basis
        chain_state = replace(self.candidate.chain_state, convicted=propose.convicted)
        self.proposed = Version(
            chain_state, self.candidate.state, propose.record_hash, self._built.outcome.model
        )
        self.stage, self._propose, self.replay_from = Stage.PROPOSED, propose, propose.replay_from
        self._store_at = dict.fromkeys(self._setting.keepers, -math.inf)
        self.store_what_is_due()
        return self.proposed

    def on_serve(self, propose: Propose) -> None:
        if self._propose is None:  # it was lost with a link, which ends the attempt
            return
        before, self._propose = self._propose.keepers, propose
        self._store_at |= dict.fromkeys(sorted(set(propose.keepers).difference(before)), -math.inf)
        self.store_what_is_due()

    def on_stored(self, keeper: int, incarnation: int | None, reason: str = "") -> None:
        self._tell(Stored(self.ticket, keeper, incarnation, reason))
        if incarnation is None:
            self._store_at[keeper] = self._ports.now() + Timing.retry_s
            return
        self._acks[keeper] = incarnation
        for host_seal in self._seals:
            host_seal.store_what_is_due()

    def on_finish(self, leader: int) -> None:
        self._leader = leader
        for keeper, incarnation in self._acks.items():
            self._tell(Stored(self.ticket, keeper, incarnation, ""))

    def on_storing(self, keeper: int, reason: str) -> None:
        self._tell(Stored(self.ticket, keeper, None, reason, moving=True))

    def store_what_is_due(self) -> None:
        """A keeper takes a step only on top of the one before, which it can fetch only once committed."""
        for keeper, time in list(self._store_at.items()):
            assert self._propose and self.proposed
            is_next = not any(each.step < self.step and each.owes(keeper) for each in self._seals)
            if is_next and self._ports.now() >= time:
                del self._store_at[keeper]
                if self.inputs or keeper in self._propose.keepers:
                    self._ports.store(self._propose, keeper, self.proposed, self.inputs)

    def owes(self, keeper: int) -> bool:
        return bool(self._propose and keeper in self._propose.keepers) and keeper not in self._acks

    @property
    def is_stored(self) -> bool:
        """With all keepers that this host serves."""
        return self._propose is not None and not any(map(self.owes, self._propose.keepers))

    def _set_deadline(self) -> None:
        """Owners repeat what took this host `took_s`, which the last inputs have also waited behind."""
        if (self.candidate or self._is_cut_short) and self._is_checked and self._spec.exchange.late == "drop":
            took_s = self._built.took_s if self._built else 0.0
            wait_s = max(self.seal.patience_s, Timing.deadline_factor * took_s)
            self._deadline = self._ports.now() + wait_s

    def _ask_stand_ins(self) -> None:
        while self.candidate and self._ownerless:
            self._stood_in_for.add(slices := self._ownerless.pop())
            self._ports.stand_in(self.ticket, slices, list(map(self._truth, slices)))

    def _fail_on(self, index: int) -> None:
        reason = (
            f"the defense {NOT_REPEATABLE}: a host and a referee got different results "
            f"for slice {index} at step {self.step}. Or a machine is faulty: {self._machine} holds it"
        )
        self._tell(Fail(Status("failed", reason)))

    def _truth(self, index: int) -> bytes:
        assert self._built
        return self._built.truth(index)

    def _start_audits(self) -> None:
        placement, chain_state = self._begin.placement, self._version.chain_state

        def holds(machine: int, momentum: bytes) -> bool:
            """Workers may share one."""
            sharers = (
                w for w in self._begin.workers_on[machine] if chain_state.momentum(self._spec, w) == momentum
            )
            return bool(self.seal.entries.among(sharers))

        for auditor, target in self.seal.peers:
            if self._machine not in (placement[auditor], placement[target]):
                continue
            entry = self.seal.entries.entry_of(target)
            assert entry
            momentum = chain_state.momentum(self._spec, target, entry.reset)
            are_apart = placement[auditor] != placement[target]
            travels = are_apart and momentum != NOTHING and not holds(placement[auditor], momentum)
            if travels and placement[target] == self._machine:
                self._ports.lend_momentum(self.ticket, placement[auditor], target, momentum)
            if placement[auditor] == self._machine:
                self._peers.add(auditor)
                claim = Statement(
                    "audit", auditor, self.step, chain_state.basis, target, momentum, entry.digest
                )
                self._ports.ask_peer(
                    self.ticket, self._version, claim, placement[target] if travels else None
                )

    def _give_up_on_workers(self) -> None:
        self._answers += [(worker, None) for worker in sorted(self._peers)]
        self._peers.clear()
        self._owners.clear()
        self._advance()

    @property
    def _unheard(self) -> set[int]:
        return self._peers | {worker for worker, _ in self._owners if not self._is_cut_short}

    def _is_at_work(self) -> bool:
        return self._ports.is_at_work_on_seal(self._unheard)

    def _awaits(self, workers: Iterable[int]) -> bool:
        waits_for_all = self._spec.exchange.late == "wait"
        awaited = (waits_for_all or self._attendance.awaited(worker, self.step) for worker in workers)
        return any(awaited) or self._is_at_work()

    def _winds_up(self) -> bool:
        if self.step == self._spec.steps and self.candidate:
            before = self._version.chain_state
            self._winding_up = self._ports.wind_up(self._begin, before)
            if not self._winding_up:
                self.inputs = self._storing.due(before, self.candidate.chain_state, self._here)
        return bool(self._winding_up)

    def _advance(self) -> None:
        if self._answers and not self._peers:
            self._tell(Heard(self.ticket, self._answers))
            self._answers = []
        if self.stage != Stage.CANDIDATE or self._note is None or not self._is_checked or self.failure:
            return
        if self._peers or self._owners:
            if not self._awaits(chain(self._peers, (worker for worker, _ in self._owners))):
                self._give_up_on_workers()
        elif not (self._disputes or self._stood_in_for or self._winds_up()):
            assert self._built
            self.stage, self._deadline, self._remind_at = Stage.REPORTED, math.inf, math.inf
            confirmed, stored = pack_owned(self._confirmed.values()), list(self.inputs)
            self._tell(
                Report(
                    self.ticket,
                    self._built.outcome,
                    self._built.assumed,
                    self._note,
                    confirmed,
                    self._false_slices,
                    stored,
                    self._ports.oldest_copy(self._version.chain_state),
                )
            )

    def _tell(self, message: Message) -> None:
        self._ports.send(self._leader, message)
