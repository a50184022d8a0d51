"""The work that a host asks for under one seal, in an order that keeps the engine's pool busy.

The pool recomputes the drawn inputs beside the defense, runs the owners beside the build, and starts on the
next inputs beside the lab's measurements. Answers come in one order, so records do not depend on timing.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from msgspec.structs import replace

from turncoat.defenses import Combined
from turncoat.defenses.plans import Planning
from turncoat.host.aggregation.step import Step, hash_slices
from turncoat.protocol.audit import NOT_REPEATABLE, NotRepeatable
from turncoat.protocol.host import Host
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.lead import Status
from turncoat.protocol.messages import Seal
from turncoat.protocol.ports import Built
from turncoat.protocol.statements import Signed, Statement
from turncoat.replay.engine import Engine
from turncoat.simulate.referees import Referees
from turncoat.simulate.voices import Voices
from turncoat.spec.errors import Hindered, PluginError
from turncoat.worker.hooks import Sent


class SealWork:
    def __init__(
        self, engine: Engine, voices: Voices, referees: Referees, seal: Seal, sent: Sequence[Sent]
    ) -> None:
        self._engine, self._voices, self._referees = engine, voices, referees
        self._seal, self._sent = seal, sent
        self.workers = [entry.worker for entry in seal.entries]
        self.audits: list[Statement] = []  # the host's requests: for peers, for owners, and for a referee
        self.slices: list[Statement] = []
        self.disputed: list[int] = []
        self.ownerless: list[range] = []

    def stages(self, host: Host, go_ahead: Callable[[], None]) -> Iterator[bool]:
        """Yields for the leader's turn. `go_ahead` is called if nobody can be convicted any more."""
        host_seal = host.host_seal_of(self._seal.ticket)
        assert host_seal
        step = self._engine.next_step(self.workers)
        combined = self._build(host_seal, step)
        for claim in self.audits:
            host_seal.on_peer(claim.signer, self._audit(claim))
        yield True

        if combined is None or host_seal.failure:
            return
        if not self.disputed:  # else the note goes first, and with it the owners' convictions
            while self._referees.deliver(host):
                yield True
            if not self._referees.doubted:
                go_ahead()
        with _failing(host_seal):
            host_seal.on_noted(step.note(self._sent, combined))
        yield True

    def _build(self, host_seal: HostSeal, step: Step) -> Combined | None:
        """If a plug-in fails, the pool's batch still ends, since the audits go on."""
        engine, planning, combined, built = self._engine, Planning(), None, None
        step.pieces.link = planning
        finish_audits = self._referees.begin(claim.subject for claim in self.audits)
        with _failing(host_seal):
            combined = step.combine(engine.twins_in(self._seal.entries))
        finish_audits()
        if combined is None:
            return None

        host_seal.on_combined(step.pieces.slices)
        finish_owners = self._voices.owners.begin(self.workers, planning.plans, self.slices)
        step.pieces.link = None
        with _failing(host_seal):
            built = step.build(engine.next_state(step, self._seal.entries, combined), combined, took_s=0.0)
        answers = finish_owners()
        if built is None:
            return None
        host_seal.on_built(built)
        for claim, (signed, error) in zip(self.slices, answers, strict=True):
            if error:
                host_seal.on_failure(Status("failed", error))
            self._expect_truth(signed, built)
            host_seal.on_owner(claim.signer, claim.subject, signed)
        if self.disputed or self.ownerless or not engine.defense.is_run_twice:
            self._combine_again(built, host_seal.on_slice_rechecked)
        for slices in self.ownerless:
            host_seal.on_stood_in(slices, len(slices))
        return combined

    def _expect_truth(self, signed: Signed | None, built: Built) -> None:
        """An owner without a script is a clean process too, so contradicting it finds no liar."""
        if signed and not self._engine.scripts[(said := signed.statement).signer]:
            self._expect(said.result == built.truth(said.subject))

    def _combine_again(self, built: Built, then: Callable[[int, bytes], None]) -> None:
        truths = hash_slices(self._engine.combine(self._seal.entries))
        self._expect(all(truth == built.truth(index) for index, truth in enumerate(truths)))
        for index in self.disputed:
            then(index, truths[index])

    def _expect(self, agrees: bool) -> None:
        if not agrees:
            raise NotRepeatable(f"the defense {NOT_REPEATABLE}: step {self._seal.step} has two aggregates")

    def _audit(self, claim: Statement) -> Signed | None:
        truth = self._referees.truth(claim.subject)
        conduct = self._engine.conducts[claim.signer]
        digest = conduct.audit(claim.step, claim.subject, claim.result, lambda: truth)
        return None if digest is None else self._voices.say(replace(claim, result=digest))


@contextmanager
def _failing(host_seal: HostSeal) -> Iterator[None]:
    """A plug-in's error inside ends the run only if the seal stands."""
    try:
        yield
    except Hindered:
        raise
    except PluginError as error:
        host_seal.on_failure(Status("failed", str(error)))
