"""Starts a ticket's preview or combine, and brings their results back to the loop's thread."""

import asyncio
from collections.abc import Callable, Collection
from functools import partial

from turncoat.exchange.group import Group, Mailbox
from turncoat.exchange.mesh import Mesh
from turncoat.host.audit_requests import AuditRequests
from turncoat.host.combining import Combining, Progress
from turncoat.host.intake import Intake
from turncoat.host.jobs import Jobs
from turncoat.host.owner_work import Handout
from turncoat.host.phases import Phases
from turncoat.host.services import Services
from turncoat.kernels.examine import Examined
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.messages import Begin, Preview, Seal, Ticket
from turncoat.protocol.ports import Built, Version
from turncoat.worker.hooks import Phase, Seen


class Teamwork:
    def __init__(
        self,
        services: Services,
        machine: int,
        mesh: Mesh,
        intake: Intake,
        audit_requests: AuditRequests,
        combining: Combining,
        jobs: Jobs,
        phases: Phases,
        at: Callable[[int, Phase], None],
    ) -> None:
        """`at` is told when a phase of a step begins."""
        self._services, self._machine, self._mesh = services, machine, mesh
        self._intake, self._audit_requests, self._combining, self._jobs = (
            intake,
            audit_requests,
            combining,
            jobs,
        )
        self._phases, self._at = phases, at
        self.mailbox = Mailbox()
        self._draft_timer: asyncio.TimerHandle | None = None

    def abandon(self) -> None:
        self._jobs.abandon()
        self.mailbox.open(None)
        self._audit_requests.abandon()
        self._stop_waiting_for_drafts()

    def preview(
        self, begin: Begin, version: Version, preview: Preview, then: Callable[[Collection[int]], None]
    ) -> None:
        """`then` gets the held workers whose drafts came too late to be shown."""
        services, intake, spec = self._services, self._intake, self._services.manifest.spec
        step = version.standing.step + 1
        self._phases.end(step, "send")
        group = self._group(begin, preview.ticket)
        exchange = self._combining.exchange_for(begin.attempt, version, group)

        def on_crafted(undrafted: Collection[int], crafted: list[Examined], seen: Seen) -> None:
            self._phases.end(step, "craft")
            intake.release(crafted, seen)
            then(undrafted)

        def show() -> None:
            self._stop_waiting_for_drafts()
            held, expelled = set(services.lab.held(step)), version.standing.expelled(spec)
            shown = [w for w in preview.workers if begin.placement[w] == self._machine and w not in held]
            inputs = {worker: services.inputs.at(worker, step).data for worker in shown}
            drafts = [(w, data) for w, data in intake.drafts.items() if w in intake.held]  # still drawn
            inputs |= {
                w: data for w, data in drafts if w not in expelled and begin.placement[w] == self._machine
            }
            report = self._jobs.reporter(partial(on_crafted, intake.drafting()))
            self._jobs.start(partial(self._combining.preview, group, exchange, version, inputs, report))

        if spec.exchange.late == "drop":
            self._draft_timer = asyncio.get_running_loop().call_later(intake.patience_s, show)
        intake.after_drafts(show)

    def combine(
        self, begin: Begin, version: Version, seal: Seal, tell_host_seal: Callable[..., None]
    ) -> None:
        """`tell_host_seal` calls a method of the seal's `HostSeal` with arguments, if that still exists."""
        step = version.standing.step + 1
        self._phases.end(step, "send")
        self._phases.end(step, "extension")
        self._at(step, "seal")
        group = self._group(begin, seal.ticket)
        exchange = self._combining.exchange_for(begin.attempt, version, group)
        here = [entry.worker for entry in seal.entries if begin.placement[entry.worker] == self._machine]
        sent = [self._services.inputs.at(worker, step) for worker in here]

        def on_combined(slices: range, handouts: dict[int, Handout]) -> None:
            self._phases.end(step, "combine")
            self._audit_requests.handouts = handouts
            tell_host_seal(HostSeal.on_combined, slices)
            self._at(step, "combine")

        def on_built(built: Built) -> None:
            self._phases.end(step, "build")
            tell_host_seal(HostSeal.on_built, built)

        def on_noted(note: bytes) -> None:
            """A run is not finished while an attack's hook may yet raise or hang."""
            tell = partial(tell_host_seal, HostSeal.on_noted, note)
            if step == self._services.manifest.spec.steps:
                self._services.host_workers.after_hooks(tell)
            else:
                tell()

        report = self._jobs.reporter
        progress = Progress(report(on_combined), report(on_built), report(on_noted))
        asyncio.get_running_loop().call_soon(
            self._at, step, "audit"
        )  # once the peers are named, not yet woken
        self._jobs.start(
            partial(self._combining.combine, group, exchange, version, seal.entries, sent, progress)
        )

    def _group(self, begin: Begin, ticket: Ticket) -> Group:
        self.mailbox.open(ticket)
        self._audit_requests.on_ticket(ticket)
        return Group(self._mesh, self.mailbox, self._services.manifest.layout, self._machine, begin, ticket)

    def _stop_waiting_for_drafts(self) -> None:
        self._intake.after_drafts(None)
        if self._draft_timer:
            self._draft_timer.cancel()
