"""Starts a ticket's preview or combine, and brings their results back to the loop's thread."""

import asyncio
import math
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import Future
from functools import partial

from turncoat.exchange.group import Abandoned, Group, Mailbox
from turncoat.exchange.mesh import Mesh
from turncoat.exchange.sums import Sums
from turncoat.host.audit_requests import AuditRequests
from turncoat.host.combining import Combining, Exchange, Sealed
from turncoat.host.guess import Guess
from turncoat.host.intake import Intake
from turncoat.host.jobs import Jobs
from turncoat.host.owner_work import Handout
from turncoat.host.phases import Phases
from turncoat.host.services import Services
from turncoat.kernels.examine import Examined
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.messages import Attempt, Begin, Preview, Seal, Ticket
from turncoat.protocol.participation import undrawn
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
        self._guess: Guess | None = None  # between a preview and its seal
        self._guessed_right_in: Attempt | None = None  # at the last seal

    def abandon(self) -> None:
        """A seal abandons first, and may then take up the guess."""
        if self._guess:
            self._guess.is_abandoned = True
            asyncio.get_running_loop().call_soon(self._drop, self._guess)
        else:
            self._stop_work()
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

            def release() -> None:
                if self._guess is guess and not guess.is_abandoned:
                    intake.release(crafted, seen)
                    then(undrafted)

            guess, work = self._make_guess(begin, version, preview, crafted, group, exchange)
            # The held are asked once the guess is in its long pass, or the two would take turns at the GIL.
            if work and isinstance(exchange, Sums):
                exchange.before_next_pass.append(self._jobs.reporter(release, waits=False))
            else:
                release()
            if work:
                self._jobs.start(work)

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
        guess, self._guessed_right_in = self._guess, None
        if guess and guess.is_right(version.standing.basis, seal):
            self._guessed_right_in = begin.attempt
        if guess and self._guessed_right_in and guess.sealed:
            self._guess, sealed, work = None, guess.sealed, None
            self._audit_requests.on_ticket(seal.ticket)
        else:
            group, sealed = self._group(begin, seal.ticket), Future()
            exchange = self._combining.exchange_for(begin.attempt, version, group)
            work = partial(self._combining.combine, group, exchange, version)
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
        # Once the peers are named, and not yet woken.
        asyncio.get_running_loop().call_soon(self._at, step, "audit")
        reports = report(on_combined, waits=False), report(on_built), report(on_noted)
        sealed.set_result(Sealed(seal.entries, sent, *reports))
        if work:
            self._jobs.start(partial(work, {each.worker: each.data for each in sent}, sealed))

    def _make_guess(
        self,
        begin: Begin,
        version: Version,
        preview: Preview,
        crafted: Sequence[Examined],
        group: Group,
        exchange: Exchange,
    ) -> tuple[Guess, Callable[[], None] | None]:
        """There is work on it only if the last guess was right, since a wrong one takes the cores."""
        services, step = self._services, preview.step
        members, spec = {member.machine for member in begin.members}, services.manifest.spec
        expelled = version.standing.expelled(spec)
        absent = expelled | undrawn(spec, step, expelled)
        copies = {
            worker: crafted[index]
            for worker, index in services.lab.copies(step).items()
            if begin.placement[worker] in members and worker not in absent
        }
        self._guess = guess = Guess(begin.attempt, version.standing.basis, preview.workers, copies)
        is_sound = not any(math.isnan(each.norm) for each in crafted)
        if is_sound and self._guessed_right_in == begin.attempt and self._combining.may_guess(exchange):
            here = {w for w, machine in enumerate(begin.placement) if machine == self._machine}
            shown = [services.inputs.at(w, step) for w in preview.workers if w in here and w not in copies]
            inputs = {each.worker: each.data for each in shown}
            inputs |= {worker: each.data for worker, each in copies.items() if worker in here}
            sealed = guess.begin(shown)
            return guess, partial(self._combining.combine, group, exchange, version, inputs, sealed)
        return guess, None

    def _drop(self, guess: Guess | None) -> None:
        if guess and guess is self._guess:
            self._guess = None
            self._stop_work()
            if guess.sealed:
                guess.sealed.set_exception(Abandoned())

    def _stop_work(self) -> None:
        self._jobs.abandon()
        self.mailbox.open(None)

    def _group(self, begin: Begin, ticket: Ticket) -> Group:
        self._drop(self._guess)
        self.mailbox.open(ticket)
        self._audit_requests.on_ticket(ticket)
        return Group(self._mesh, self.mailbox, self._services.manifest.layout, self._machine, begin, ticket)

    def _stop_waiting_for_drafts(self) -> None:
        self._intake.after_drafts(None)
        if self._draft_timer:
            self._draft_timer.cancel()
