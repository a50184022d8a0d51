"""A step's work: asking for the inputs, combining them, and having them checked."""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import replace
from functools import partial

from turncoat.exchange.choice import Exchanges
from turncoat.exchange.threads import ThreadPool
from turncoat.host.aggregation.runner import Runner
from turncoat.host.aggregation.step import Rules, take_step
from turncoat.host.audits.audit_requests import AuditRequests
from turncoat.host.health.crash_loop import CrashLoop
from turncoat.host.health.spoilt_frames import SpoiltFrames
from turncoat.host.jobs import Jobs
from turncoat.host.ports.base import Config
from turncoat.host.ports.ledger import LedgerPorts
from turncoat.host.requests.intake import Intake
from turncoat.plugins.process import is_in_plugin
from turncoat.protocol.audit import Recheck
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.messages import (
    Begin,
    Seal,
    Ticket,
)
from turncoat.protocol.placement import (
    most_stripes,
)
from turncoat.protocol.ports import Version
from turncoat.protocol.statements import Signed, Statement
from turncoat.worker.hooks import Phase, Roles


class StepPorts(LedgerPorts):
    def __init__(
        self, config: Config, on_started: Callable[[], None], leave: Callable[[str | None], None]
    ) -> None:
        super().__init__(config, on_started, leave)
        manifest, setting, services = self._manifest, self._setting, self._services
        spec, layout = manifest.spec, manifest.layout
        self._intake = Intake(services, self._outboxes, self._on_input)
        self._spoilt = SpoiltFrames(self._machine, lambda ended: self.agent.on_lost_frame(ended), self._fail)
        self._audit_requests = AuditRequests(services, self.referees, self._mesh, self._spoilt.on_spoilt)
        self._jobs = Jobs(self._inbox, self.timing.scale, self._fail, self._spoilt.on_spoilt)
        most_slices = -(-layout.slices * most_stripes(setting, self._machine) // layout.stripes)
        most_slices *= bool(self._peers(setting))
        rules = Rules(manifest, config.bundle, self._lab)
        self._exchanges = exchanges = Exchanges(
            spec, layout, rules.defense, self._lab, self._arena, most_slices
        )
        may_be_in_vain = exchanges.may_be_in_vain(
            1 + len(self._peers(setting)), self._mesh.is_on_one_computer
        )
        self._setting = replace(
            setting,
            seals_early=may_be_in_vain and not spec.fault,
            heeds_convictions=spec.audit.expel or self._lab.reads_convictions,
            is_on_one_computer=self._mesh.is_on_one_computer,
        )
        self._preparing = ThreadPool("prepare", 1)
        self._preparing.submit(exchanges.prepare)
        parts = self._mesh, self._intake, self._audit_requests, exchanges, partial(take_step, rules)
        self._runner = Runner(
            services,
            self._machine,
            *parts,
            self._jobs,
            self.phases,
            self._at,
            self._may_work,
            lambda: self.agent,
        )
        self.take_waits = self._runner.mailbox.take_waits
        self._runner.lull.is_awaited = setting.most_ahead > 0 and not self._mesh.is_on_one_computer
        self._crash_loop, self._would_crash = CrashLoop(config.folder), False

    def _at(self, step: int, phase: Phase) -> None:
        def roles() -> Roles:
            asked = self._audit_requests.asked
            leading = self.agent.leader is not None
            begin = self.agent.host.begin
            machines = [member.machine for member in begin.members] if begin else []
            pids, on_killed = self.host_workers.pids, self.host_workers.on_killed
            return Roles(
                leading, asked("slice"), asked("audit"), pids, self.referees.pids, machines, on_killed
            )

        self._config.on_phase(step, phase, roles)

    def ask_inputs(self, version: Version, momenta: Mapping[int, bytes], patience_s: float) -> float:
        step = version.chain_state.step + 1
        self.phases.open(step, self._intake.early_times)
        if not version.record_hash:  # or those on a candidate that has lost would keep their memory meanwhile
            self.inputs.forget(momenta, step)
        head_start_s = self._intake.ask(version, momenta, patience_s, self._exchanges.notebook_for(version))
        self._ledger_calls.offer(version)
        if self.agent.host.begin:
            self._runner.on_asked(self.agent.host.begin, version)
        self._at(step, "send")
        return head_start_s

    def _on_input(self, worker: int, commitment: Signed | None, norm: float) -> None:
        self.phases.on_input()
        self.agent.host.on_input(worker, commitment, norm)
        if commitment:
            self._runner.on_input(worker)

    def cancel_inputs(self, workers: Collection[int]) -> None:
        self._intake.cancel(workers)

    def held(self, workers: Collection[int]) -> int:
        return len(self._intake.held.keys() & workers)

    def withheld(self) -> int:
        return self._intake.withheld()

    def is_at_work_on_inputs(self, workers: Collection[int]) -> bool:
        return self._intake.is_at_work(workers)

    def is_at_work_on_seal(self, workers: Collection[int]) -> bool:
        return is_in_plugin() or self.host_workers.awaits_hooks or self._audit_requests.is_at_work(workers)

    def is_combining(self) -> bool:
        return self._jobs.pool.has_run()

    def abandon(self) -> None:
        self._runner.abandon()

    def dismiss(self) -> None:
        self._audit_requests.dismiss()

    def combine(self, begin: Begin, version: Version, seal: Seal) -> None:
        if self._may_work():
            self._runner.combine(
                begin,
                version,
                seal,
                partial(self._on_host_seal, seal.ticket),
                partial(self._fail_seal, seal.ticket),
            )

    def _may_work(self) -> bool:
        """A host that would only crash again must live until the leader has heard why."""
        self._crash_loop.on_work()
        return not self._would_crash

    def lend_momentum(self, ticket: Ticket, machine: int, worker: int, digest: bytes) -> None:
        self._audit_requests.lend_momentum(ticket, machine, worker, digest)

    def ask_peer(self, ticket: Ticket, version: Version, claim: Statement, lender: int | None) -> None:
        def then(claim: Statement, signed: Signed | None) -> None:
            self._on_host_seal(ticket, HostSeal.on_peer, claim.signer, signed)

        self._audit_requests.ask_peer(ticket, version, claim, lender is not None, then)

    def ask_owners(self, ticket: Ticket, claims: Sequence[Statement]) -> None:
        host_seal = self.agent.host.host_seal_of(ticket)  # its requests are withdrawn before it goes
        assert host_seal
        self._audit_requests.ask_owners(
            ticket,
            claims,
            lambda claim, signed: host_seal.on_owner(claim.signer, claim.subject, signed),
            partial(self._fail_seal, ticket),
        )

    def recheck_slice(self, ticket: Ticket, index: int) -> None:
        then = partial(self._on_host_seal, ticket, HostSeal.on_slice_rechecked, index)
        if host_seal := self.agent.host.host_seal_of(ticket):
            self._audit_requests.recheck_slice(host_seal.step, index, then)

    def stand_in(self, ticket: Ticket, slices: range, truths: Sequence[bytes]) -> None:
        then = partial(self._on_host_seal, ticket, HostSeal.on_stood_in, slices)
        if host_seal := self.agent.host.host_seal_of(ticket):
            self._audit_requests.stand_in(host_seal.step, slices, truths, then)

    def recompute(self, version: Version, recheck: Recheck) -> None:
        self._audit_requests.recompute(
            version, recheck, partial(self.agent.host.on_recomputed, version.chain_state.step + 1, recheck)
        )
