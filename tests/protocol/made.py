"""Small specs, entries and records for the protocol's tests."""

from tests.simulation.arithmetic import initial_version
from turncoat.protocol.entries import Entry
from turncoat.protocol.record import Outcome
from turncoat.protocol.statements import SIGNATURE_BYTES
from turncoat.spec.schema import AuditSpec, ExchangeSpec, Spec
from turncoat.spec.seeds import derive

SIGNATURE = bytes(SIGNATURE_BYTES)
OUTCOME = Outcome(derive(0, "aggregate"), derive(0, "model"), derive(0, "optimizer"))


def make_spec(workers=10, seed=0, late="drop", **audit):
    return Spec(
        workers=workers, steps=9, seed=seed, audit=AuditSpec(**audit), exchange=ExchangeSpec(late=late)
    )


def first_chain_state(spec):
    return initial_version(spec).chain_state


def truth(worker):
    return derive(0, "input", worker)


def entries(workers, false=()):
    return [Entry(w, derive(0, "lie", w) if w in false else truth(w), SIGNATURE, 1.0) for w in workers]
