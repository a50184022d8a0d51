"""Puts a seal's audits and slices before peers, owners and referees, and brings back what they sign."""

from collections.abc import Callable, Collection, Sequence
from functools import partial

import msgspec
import numpy as np
from msgspec import Struct

from turncoat.exchange.handout import Handout
from turncoat.exchange.mesh import Mesh
from turncoat.exchange.threads import ThreadPool
from turncoat.host.audits.referees import Referees
from turncoat.host.requests.workers import Live
from turncoat.host.services import Services
from turncoat.ledger.network.parcels import Spoilt, pack_parcels, unpack_parcels
from turncoat.protocol.audit import Recheck
from turncoat.protocol.messages import Attempt, Ticket
from turncoat.protocol.ports import Version
from turncoat.protocol.statements import NOTHING, Signed, Statement, hash_of
from turncoat.spec.layout import Bytes
from turncoat.system.failures import Failure
from turncoat.worker.frames import Answer, AuditRequest, SliceRequest

PACKING_THREADS = 2

Hearer = Callable[[Statement, Signed | None], None]  # gets a claim, and what was signed if that is authentic


class Lent(Struct, frozen=True, tag=True, array_like=True):
    """The header of a momentum on its way to the peer who audits its worker. A short one is packed."""

    ticket: Ticket
    worker: int
    digest: bytes


class AuditRequests:
    def __init__(
        self,
        services: Services,
        referees: Referees,
        mesh: Mesh,
        on_spoilt: Callable[[Attempt, list[int]], None],
    ) -> None:
        self._services, self._referees, self._mesh = services, referees, mesh
        self._on_spoilt, layout = on_spoilt, services.manifest.layout
        self._input_bytes = layout.input_bytes
        self._packs = layout.encoding == "int8" and not mesh.is_on_one_computer
        self._packer = ThreadPool("lend", PACKING_THREADS)
        self._live: dict[int, Live] = {}  # by number, of peers and owners who have not answered
        self._refereed: list[Live] = []
        self._claims: list[Statement] = []  # of peers and owners
        self._lent: dict[Lent, Bytes] = {}  # may arrive before their seal
        self._borrowers: dict[Lent, Callable[[Bytes], None]] = {}
        self._borrowed: dict[int, Bytes] = {}  # by worker, for a referee who checks the peer
        self.handouts: dict[Ticket, dict[int, Handout]] = {}  # for each slice here, once the defense has run
        self._handed_out: dict[int, Handout] = {}  # those of the seal that is being checked

    def asked(self, kind: str) -> list[int]:
        """The workers who owe this seal a statement of this kind, even if they still await a momentum."""
        return sorted({claim.signer for claim in self._claims if claim.kind == kind})

    def is_at_work(self, workers: Collection[int]) -> bool:
        return self._services.host_workers.is_at_work(workers, on_inputs=False)

    def abandon(self) -> None:
        self.handouts.clear()
        for live in self._live.values():
            live.on_error = live.on_error and (lambda _: None)
        self.dismiss()

    def dismiss(self) -> None:
        for live in self._live.values():
            self._services.host_workers.withdraw(live)
        for live in self._refereed:
            live.withdrawn = True
        self._live, self._refereed, self._claims, self._borrowers, self._borrowed = {}, [], [], {}, {}
        self._handed_out = {}

    def lend_momentum(self, ticket: Ticket, machine: int, worker: int, digest: bytes) -> None:
        header, data = (
            msgspec.msgpack.encode(Lent(ticket, worker, digest)),
            self._services.inputs.find(worker, digest),
        )
        assert data is not None, "a momentum stays until the step that builds on it is committed"
        send = partial(self._mesh.send_background, machine, header)
        if self._packs:
            self._packer.submit(lambda: send(_packed(data)))
        else:
            send([data])

    def room_for_lent(self, size: int) -> Bytes:
        """Safe on any thread."""
        return (
            np.empty(size, np.uint8) if size < self._input_bytes else self._services.arena.take_input("lent")
        )

    def on_lent(self, machine: int, lent: Lent, payload: Bytes) -> None:
        """Safe on any thread."""
        self._packer.submit(self._check, machine, lent, payload)

    def ask_peer(
        self,
        ticket: Ticket,
        version: Version,
        claim: Statement,
        lent: bool,
        then: Hearer,
    ) -> None:
        def ask(momentum: Bytes | None) -> None:
            if lent and momentum is not None:
                self._borrowed[claim.subject] = momentum
            self._ask([self._audit(version, claim, momentum, partial(self._on_answer, then))])

        self._claims.append(claim)
        key = Lent(ticket, claim.subject, claim.given)
        if not lent:
            ask(self._momentum(claim))
        elif key in self._lent:
            ask(self._lent.pop(key))
        else:
            self._borrowers[key] = ask

    def ask_owners(
        self, ticket: Ticket, claims: Sequence[Statement], then: Hearer, on_error: Callable[[Failure], None]
    ) -> None:
        """`on_error` hears of a script that raises, however late, unless the seal was abandoned."""
        self._services.host_workers.flush()  # the audits, after which a referee may have to follow
        self._lent = {lent: data for lent, data in self._lent.items() if lent.ticket >= ticket}
        self._handed_out = self.handouts.pop(ticket)
        self._claims += claims
        on_answer = partial(self._on_answer, then)
        firsts = {claim.subject: claim for claim in reversed(claims)}
        self._ask(
            [self._slice(claim, on_answer, firsts[claim.subject] is claim, on_error) for claim in claims]
        )

    def recheck_slice(self, step: int, index: int, then: Callable[[bytes], None]) -> None:
        claim = Statement("slice", -1, step, NOTHING, index, NOTHING, NOTHING)
        self._ask_referee(self._slice(claim, lambda _, answer: then(answer.result)), False, True)

    def stand_in(
        self, step: int, slices: range, truths: Sequence[bytes], then: Callable[[int], None]
    ) -> None:
        arena, claim = (
            self._services.arena,
            Statement("slice", -1, step, NOTHING, slices[0], NOTHING, NOTHING),
        )
        handout, shared = self._handed_out[slices[0]], arena.share(np.frombuffer(b"".join(truths), np.uint8))
        request = SliceRequest(
            next(self._services.host_workers.numbers), claim, handout.work, arena.ref(shared)
        )
        live = Live(request, (handout.holds, shared), lambda _, answer: then(int.from_bytes(answer.result)))
        self._ask_referee(live, False, False)

    def recompute(self, version: Version, recheck: Recheck, then: Callable[[bytes, bool], None]) -> None:
        chain_state, (worker, momentum) = version.chain_state, recheck.subject
        claim = Statement("audit", -1, chain_state.step + 1, chain_state.basis, worker, momentum, NOTHING)
        is_poisoned = self._services.lab.poisons(worker)
        live = self._audit(
            version,
            claim,
            self._momentum(claim),
            lambda _, answer: then(answer.result, answer.finite or is_poisoned),
        )
        self._ask_referee(live, recheck.again, recheck.again)

    def _ask(self, lives: Sequence[Live]) -> None:
        self._live |= {live.request.number: live for live in lives}
        self._services.host_workers.ask(lives)

    def _ask_referee(self, live: Live, again: bool, may_convict: bool) -> None:
        self._refereed.append(live)
        self._referees.ask(live, again, may_convict)

    def _check(self, machine: int, lent: Lent, data: Bytes) -> None:
        """With another momentum, the peer and the referee would both contradict an honest worker."""
        try:
            if len(data) < self._input_bytes:
                parcel, data = data, self.room_for_lent(self._input_bytes)
                unpack_parcels([parcel], [range(1)], [(data.view(np.int8)[None], None)])
            if hash_of(data) != lent.digest:
                raise Spoilt("the momentum has another digest")
        except Spoilt:
            self._services.inbox.post(self._on_spoilt, lent.ticket.attempt, [machine])
        else:
            self._services.inbox.post(self._on_checked, lent, data)

    def _on_checked(self, lent: Lent, data: Bytes) -> None:
        if borrower := self._borrowers.pop(lent, None):
            borrower(data)
        else:
            self._lent[lent] = data

    def _momentum(self, claim: Statement) -> Bytes | None:
        if claim.given == NOTHING:
            return None
        momentum = self._services.inputs.find(claim.subject, claim.given)
        if momentum is None:
            momentum = self._borrowed.get(claim.subject)
        if momentum is None:
            momentum = self._services.inputs.find_any(claim.given)
        assert momentum is not None, "a momentum stays until the step that builds on it is committed"
        return momentum

    def _audit(
        self,
        version: Version,
        claim: Statement,
        momentum: Bytes | None,
        on_answer: Callable[[Live, Answer], None],
    ) -> Live:
        arena = self._services.arena
        refs = arena.ref(version.state[1]), None if momentum is None else arena.slot(momentum)
        request = AuditRequest(next(self._services.host_workers.numbers), claim, *refs)
        return Live(request, (version.state, momentum), on_answer)

    def _slice(
        self,
        claim: Statement,
        on_answer: Callable[[Live, Answer], None],
        is_first: bool = True,
        on_error: Callable[[Failure], None] | None = None,
    ) -> Live:
        handout = self._handed_out[claim.subject]
        handout = handout if is_first else handout.for_others or handout
        request = SliceRequest(next(self._services.host_workers.numbers), claim, handout.work)
        return Live(request, handout.holds, on_answer, on_error=on_error)

    def _on_answer(self, then: Hearer, live: Live, answer: Answer) -> None:
        del self._live[answer.number]
        then(live.request.claim, live.signed(answer))


def _packed(data: Bytes) -> list[Bytes]:
    """A parcel, or the input itself if that is no longer."""
    return [min(data, *pack_parcels([(data.view(np.int8)[None], None)], [0, 1]), key=len)]
