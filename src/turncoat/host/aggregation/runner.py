"""Starts each step on a thread, on a guess if it can, and brings its results back to the loop's thread.

Time and threads come only through `Jobs`, so the simulator drives this too.
"""

from asyncio import TimerHandle
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import Future
from functools import partial
from typing import Any

from turncoat.defenses.rounding import twins_of
from turncoat.exchange.choice import Exchanges
from turncoat.exchange.group import Group
from turncoat.exchange.handout import Handout
from turncoat.exchange.interface import Exchange
from turncoat.exchange.mailbox import Abandoned, Mailbox
from turncoat.exchange.mesh import Mesh
from turncoat.host.aggregation.guess import Forecast, Guess
from turncoat.host.aggregation.lull import Lull
from turncoat.host.aggregation.step import Sealed, Work
from turncoat.host.audits.audit_requests import AuditRequests
from turncoat.host.health.phases import Phases
from turncoat.host.jobs import Jobs, TicketJob
from turncoat.host.requests.intake import Intake
from turncoat.host.services import Services
from turncoat.kernels.examine import Examined, examine
from turncoat.protocol.agent import Agent
from turncoat.protocol.entries import EntryTable
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.messages import Attempt, Begin, Preview, Seal, Ticket
from turncoat.protocol.participation import undrawn
from turncoat.protocol.ports import Built, Version
from turncoat.spec.layout import Bytes
from turncoat.system.failures import Failure
from turncoat.worker.hooks import Phase, Seen

MANY_INPUTS = 64  # with fewer, one of several hosts has too little in its loop to slow a step's thread
MOST_HELD_BACK_S = 0.03  # the held workers wait for the state, whose making their answers would slow


class Runner:
    def __init__(
        self,
        services: Services,
        machine: int,
        mesh: Mesh,
        intake: Intake,
        audit_requests: AuditRequests,
        exchanges: Exchanges,
        take_step: Callable[[Work], None],
        jobs: Jobs,
        phases: Phases,
        at: Callable[[int, Phase], None],
        may_work: Callable[[], bool],
        agent: Callable[[], Agent],
    ) -> None:
        """`at` is told when a phase of a step begins."""
        self._services, self._machine, self._mesh = services, machine, mesh
        self._intake, self._audit_requests, self._exchanges = intake, audit_requests, exchanges
        self._take_step, self._jobs = take_step, jobs
        self._phases, self._at, self._may_work, self._agent = phases, at, may_work, agent
        lab = services.lab  # a plug-in would notice a request in vain, and a fault would miss its moment
        self._asks_early = not (services.manifest.spec.fault or lab.plugins() or lab.learns)
        jobs.is_loop_needed = lambda: agent().host.holds_up_a_commit
        self.mailbox, self.lull = Mailbox(), Lull()
        self._draft_timer: TimerHandle | None = None
        self._unnoted: list[TicketJob] = []  # of the seals whose work has not ended
        self._seal: Seal | None = None  # the latest, until it is abandoned
        self._sealed_in: Attempt | None = None
        self._guess: Guess | None = None  # of the next seal
        self._guessed_wrong_in: Attempt | None = None  # at the last one
        self._forecast: tuple[object, Forecast | None] | None = (
            None  # the last guess's, and what it followed from
        )

    def abandon(self) -> None:
        while self._unnoted:
            self._unnoted.pop().abandon()
        self._seal = None
        self._drop(self._guess)
        self._intake.drop_early()
        self._audit_requests.abandon()
        self._stop_waiting_for_drafts()

    def on_asked(self, begin: Begin, version: Version) -> None:
        """On top of a candidate, the work begins as soon as this host has its own inputs."""
        step = version.chain_state.step + 1
        if self._guess and self._guess.step != step:  # the others have committed its step without this host
            self._drop(self._guess)
        if self._guess or not (seal := self._seal) or seal.step != step - 1:
            return
        if (forecast := self._likely_forecast(begin, version, seal)) is None:
            return
        guess = self._new_guess(begin, version, forecast)
        self._plan(guess, _key(seal.ticket, is_ahead=True), needs_preview=False)
        guess.missing = set(forecast.shown_here)
        if guess.start and seal.step > begin.step + 1:  # an attempt's first commit ends a gap
            self.lull.expect()
        self.on_input(-1)

    def on_input(self, worker: int) -> None:
        if (guess := self._guess) and not guess.on_released:
            guess.missing.discard(worker)
            if not guess.missing and guess.start and self._may_work():
                guess.start()

    def on_room(self) -> None:
        """A step is committed."""
        if self._guess:
            self._go_on(self._guess)

    def preview(
        self, begin: Begin, version: Version, preview: Preview, then: Callable[[Collection[int]], None]
    ) -> None:
        """`then` gets the held workers whose drafts came too late to be shown."""
        intake, guess = self._intake, self._guess
        self._phases.end(preview.step, "send")
        if not (guess and guess.job and guess.is_shown(version.chain_state, preview)):
            held = self._present(begin, version).intersection(self._services.lab.held(preview.step))
            guess = self._new_guess(
                begin, version, self._forecast_of(begin, preview.step, preview.workers, held)
            )
            self._plan(guess, _key(preview.ticket), needs_preview=True)
        guess.on_released, guess.preview = then, preview.ticket

        def show() -> None:
            self._stop_waiting_for_drafts()
            if guess.start:
                guess.start()

        self._go_on(guess)
        if self._services.manifest.spec.exchange.late == "drop" and intake.drafting():
            self._draft_timer = self._jobs.later(intake.patience_s, show)
        intake.after_drafts(show)

    def combine(
        self,
        begin: Begin,
        version: Version,
        seal: Seal,
        tell_host_seal: Callable[..., None],
        on_failed: Callable[[Failure], None],
    ) -> None:
        """`tell_host_seal` calls a method of the seal's `HostSeal` with arguments, if that still exists."""
        step = version.chain_state.step + 1
        self._phases.end(step, "send")
        self._phases.end(step, "extension")
        self._at(step, "seal")
        guess, exchange = self._guess, None
        is_right = guess is not None and guess.is_right(version.chain_state, seal)
        is_again = self._seal is None and self._sealed_in == begin.attempt
        self._guessed_wrong_in = begin.attempt if is_again or (guess and not is_right) else None
        if guess and is_right and guess.job and guess.sealed:
            if guess.start:
                guess.start()
            self._guess, job, sealed = None, guess.job, guess.sealed
        else:
            self._drop(guess)
            job, sealed = self._new_job(begin, step, _key(seal.ticket)), Future()
            exchange = self._exchanges.exchange_for(begin.attempt, version, job.group)
        self._seal, self._sealed_in = seal, begin.attempt
        self._unnoted.append(job)
        here = seal.entries.among(begin.workers_on.get(self._machine, ()))
        sent = [self._services.inputs.at(worker, step) for worker in here]

        def on_combined(slices: range, handouts: dict[int, Handout]) -> None:
            self._phases.end(step, "combine")
            self._audit_requests.handouts[seal.ticket] = handouts
            tell_host_seal(HostSeal.on_combined, slices)
            self._at(step, "combine")

        def on_built(built: Built) -> None:
            self._phases.end(step, "build")
            tell_host_seal(HostSeal.on_built, built)

        def on_noted(note: bytes) -> None:
            """A run is not finished while an attack's hook may yet raise or hang."""
            self._unnoted.remove(job)
            job.abandon()
            tell = partial(tell_host_seal, HostSeal.on_noted, note)
            if step == self._services.manifest.spec.steps:
                self._services.host_workers.after_hooks(tell)
            else:
                tell()

        report = job.reporter
        # Once the peers are named, and not yet woken.
        self._jobs.later(0, self._at, step, "audit")
        reports = report(on_combined, waits=False), report(on_built), report(on_noted), report(on_failed)
        result = Sealed(seal.entries, sent, *reports)
        if guess and not exchange:
            guess.on_sealed(result)
        sealed.set_result(result)
        if exchange:
            inputs = {each.worker: each.data for each in sent}
            twins = twins_of(seal.entries.digests.tolist(), self._services.manifest.layout.group)
            self._run(job, Work(job.group, exchange, version, inputs, twins, sealed))

    def _present(self, begin: Begin, version: Version) -> set[int]:
        """The workers who are asked for an input on top of this version."""
        spec, members = self._services.manifest.spec, {member.machine for member in begin.members}
        expelled = version.chain_state.expelled(spec)
        placed = set[int]().union(*(begin.workers_on.get(machine, ()) for machine in members))
        return (
            placed
            - expelled
            - undrawn(spec, self._services.lab.first, version.chain_state.step + 1, expelled)
        )

    def _due_here(self, begin: Begin, version: Version) -> list[int]:
        """Those of them who are here, and not held back."""
        spec, step = self._services.manifest.spec, version.chain_state.step + 1
        here, expelled = set(begin.workers_on.get(self._machine, ())), version.chain_state.expelled(spec)
        return sorted(
            here.difference(
                expelled,
                undrawn(spec, self._services.lab.first, step, expelled),
                self._services.lab.held(step),
            )
        )

    def _likely_forecast(self, begin: Begin, version: Version, seal: Seal) -> Forecast | None:
        """None if the lab may not be shown a guess."""
        lab, spec, step = self._services.lab, self._services.manifest.spec, seal.step + 1
        expelled = version.chain_state.convicted if spec.audit.expel else ()
        key = (
            begin,
            seal.entries.packed_workers,
            expelled,
            spec.is_partial and step,
            lab.held(step),
            lab.copies(step),
        )
        if self._forecast is None or self._forecast[0] != key:
            present, forecast = self._present(begin, version), None
            held = present.intersection(lab.held(step))
            if lab.may_craft_in_vain or not held:
                likely = undrawn(spec, self._services.lab.first, seal.step, set(expelled)).union(
                    seal.entries.ids
                )
                forecast = self._forecast_of(begin, step, sorted(present & likely - held), held or None)
            self._forecast = key, forecast
        return self._forecast[1]

    def _forecast_of(self, begin: Begin, step: int, shown: list[int], held: set[int] | None) -> Forecast:
        copies = (
            None if held is None else {w: i for w, i in self._services.lab.copies(step).items() if w in held}
        )
        return Forecast(begin, self._machine, shown, copies, self._services.manifest.layout.group)

    def _new_guess(self, begin: Begin, version: Version, forecast: Forecast) -> Guess:
        self._drop(self._guess)
        self._guess = Guess(begin, version, forecast, self._services)
        return self._guess

    def _plan(self, guess: Guess, key: Ticket, needs_preview: bool) -> None:
        """It goes on to the combine only if the last guess was right, since a wrong one takes the cores."""
        job = self._new_job(guess.begin, guess.step, key)
        may_guess = guess.has_quorum and self._exchanges.may_guess(guess.version, job.group)
        if may_guess and guess.forecast.is_apart and self._guessed_wrong_in != guess.begin.attempt:
            guess.sealed = Future()
        if needs_preview or guess.sealed or (may_guess and guess.copies is not None):
            exchange = self._exchanges.exchange_for(guess.begin.attempt, guess.version, job.group)
            guess.job, guess.start = job, partial(self._start, guess, job, exchange)
            if not needs_preview:
                self._exchanges.get_ready(exchange)
        else:
            job.abandon()

    def _start(self, guess: Guess, job: TicketJob, exchange: Exchange[Any]) -> None:
        services, intake, step, placement = self._services, self._intake, guess.step, guess.begin.placement
        self._phases.end(step, "send")
        held = services.lab.held(step)
        shown = [services.inputs.at(w, step) for w in guess.forecast.shown_here if w not in held]
        inputs = {each.worker: each.data for each in shown}
        guess.start, guess.here = None, {each.worker: each.digest for each in shown}
        guess.undrafted, expelled = (
            intake.drafting(),
            guess.version.chain_state.expelled(services.manifest.spec),
        )
        drawn = intake.held.keys() - expelled
        drafts = {
            w: data for w, data in intake.drafts.items() if w in drawn and placement[w] == self._machine
        }

        def on_examined(crafted: Sequence[Examined], seen: Seen) -> None:
            guess.crafted = crafted, seen
            guess.holds_back &= self._agent().host.has_room
            if guess.holds_back:
                self._jobs.later(MOST_HELD_BACK_S, on_guessed, None)
            self._go_on(guess)

        def on_guessed(built: Built | None) -> None:
            guess.holds_back, guess.built = False, built or guess.built
            self._go_on(guess)

        def on_crafted(crafted: Sequence[Bytes], seen: Seen) -> None:
            """Only the held workers need the hashes, so the combine does not wait for them."""
            self._phases.end(step, "craft")
            report = job.reporter(on_examined, waits=False, goes_first=True)
            job.start(lambda: report([examine(services.manifest.layout, data) for data in crafted], seen))

        work = Work(job.group, exchange, guess.version, inputs, guess.twins, guess.sealed)
        if guess.copies is not None:
            work.on_crafted, work.copies, work.drafts = on_crafted, guess.forecast.ranked_copies, drafts
        if self._asks_early and guess.sealed:
            work.on_guessed = job.reporter(on_guessed, waits=False, goes_first=True)
            if not job.group.others and services.lab.may_craft_in_vain:
                work.when_sealed = job.reporter(guess.report)
            guess.holds_back = job.group.is_on_one_computer
        self._run(job, work)

    def _run(self, job: TicketJob, work: Work) -> None:
        job.group.on_joining, work.await_lull = self.lull.begin, self.lull.wait
        gains = not job.group.others or (job.group.is_on_one_computer and len(work.inputs) >= MANY_INPUTS)
        job.start(partial(self._take_step, work), goes_first=self._asks_early and gains)

    def _go_on(self, guess: Guess) -> None:
        """Once it has its preview: release the held workers, and ask for the next inputs on its state."""
        is_shown = guess.copies is None or (guess.crafted and guess.on_released)
        if guess is not self._guess or guess.holds_back or not is_shown:
            return
        if not guess.is_released and guess.crafted and guess.on_released:
            guess.is_released = True
            self._intake.release(*guess.crafted)
            guess.on_released(guess.undrafted)
        self._ask_early(guess)

    def _ask_early(self, guess: Guess) -> None:
        services, agent, built = self._services, self._agent(), guess.built
        if not (built and guess.step < services.manifest.spec.steps and agent.host.has_room):
            return
        guess.built, shown = None, agent.relay.entries_of(guess.preview) if guess.preview else EntryTable()
        if version := guess.version_after(built, shown):
            workers = self._due_here(guess.begin, version)
            self._intake.ask_early(version, workers, self._exchanges.notebook_for(version))

    def _drop(self, guess: Guess | None) -> None:
        if guess and guess is self._guess:
            self._guess = guess.start = None
            self._intake.drop_early()
            if guess.job:
                guess.job.abandon()
            if guess.sealed:
                guess.sealed.set_exception(Abandoned())

    def _new_job(self, begin: Begin, step: int, key: Ticket) -> TicketJob:
        self.mailbox.open(key, step)
        layout = self._services.manifest.layout
        return TicketJob(self._jobs, Group(self._mesh, self.mailbox, layout, self._machine, begin, key), step)

    def _stop_waiting_for_drafts(self) -> None:
        self._intake.after_drafts(None)
        if self._draft_timer:
            self._draft_timer.cancel()


def _key(ticket: Ticket, is_ahead: bool = False) -> Ticket:
    """Of the frames of a ticket's work, or of a guess that comes between it and the next."""
    return Ticket(ticket.attempt, 2 * ticket.number + is_ahead)
