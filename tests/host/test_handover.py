"""A host that is far behind takes another's state, if the ledger vouches for it."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from tests.ledger.rig import make_step
from turncoat.host.catching_up.handover import Handed, Handover
from turncoat.host.catching_up.restoring import GAIN, Restoring
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState, decode_record, encode_record, encode_snapshot, outcome_of
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.protocol.timing import Timing
from turncoat.spec.layout import Layout
from turncoat.worker.arena import Arena

HEAD = 30
LAYOUT = Layout(4, 1000, "float32")
NOW = SimpleNamespace(ask=lambda call, *args: call(*args))
BRIEF = SimpleNamespace(silence_s=0.0, handover_s=Timing().handover_s * 1000)


class AskedTheKeepers(Exception):
    pass


def version_at(step):
    state = np.random.default_rng(step).random((3, LAYOUT.padded), np.float32)
    made = decode_record(make_step(step, NOTHING)[0].record)
    record = encode_record(msgspec.structs.replace(made, outcome=outcome_of(state)))
    chain_state = ChainState(step=step, basis=hash_of(record), momenta=[NOTHING] * 4, convicted=[2])
    return Version(chain_state, state, hash_of(record), outcome_of(state).model), record


class Pair:
    """The mesh between a host and its donor, and a ledger that gives nothing but records."""

    def __init__(self, offered, donors=lambda step: [1] * (step <= HEAD), timing=BRIEF):
        self.asked, self._offered = 0, offered
        arena = Arena(LAYOUT)
        self._handover = Handover(self, arena, NOW, timing, donors)
        self.restoring = Restoring(None, None, arena, self, self._handover)

    def send_bulk(self, machine, header, parts=()):
        if not parts:
            self.asked += 1
            self._handover.on_wanted(0, self._offered)
            return
        handed = msgspec.msgpack.decode(header, type=Handed)
        state = self._handover.allocate(1, handed)
        state[...] = parts[0]
        self._handover.on_handed(1, handed, state)

    def head(self):
        return HEAD, version_at(HEAD)[0].record_hash

    def record(self, step):
        return version_at(step)[1]

    def snapshots(self):
        raise AskedTheKeepers

    def aggregate(self, step):
        raise AskedTheKeepers


def test_a_host_far_behind_gets_the_head_in_one_piece():
    head, _ = version_at(HEAD)
    (got,) = Pair(head).restoring.versions_after(version_at(HEAD - GAIN - 1)[0])
    assert got._replace(state=None) == head._replace(state=None)
    assert np.array_equal(got.state, head.state)


def test_a_host_that_starts_waits_to_hear_of_a_donor():
    heard = iter([[], []])
    patient = SimpleNamespace(silence_s=3600, handover_s=3600)
    pair = Pair(version_at(HEAD)[0], lambda step: next(heard, [1]), patient)
    assert [got.chain_state.step for got in pair.restoring.versions_after(None)] == [HEAD]


def test_a_host_that_is_near_takes_a_snapshot_if_its_next_step_is_thinned():
    head, _ = version_at(HEAD)
    pair = Pair(None)
    pair.aggregate, pair.snapshots = lambda step: None, lambda: [HEAD]
    pair.snapshot = lambda step: encode_snapshot(head.chain_state, head.state)
    (got,) = pair.restoring.versions_after(version_at(HEAD - 2)[0])
    assert got._replace(state=None) == head._replace(state=None)


def test_a_host_that_is_near_applies_every_step():
    pair = Pair(version_at(HEAD)[0])
    with pytest.raises(AskedTheKeepers):
        next(pair.restoring.versions_after(version_at(HEAD - GAIN)[0]))
    assert pair.asked == 0


@pytest.mark.parametrize("flaw", ["aggregate", "model", "optimizer", "record", "silence"])
def test_the_keepers_stand_in_for_a_donor_that_fails(flaw):
    offered, _ = version_at(HEAD)
    if flaw in (rows := ["aggregate", "model", "optimizer"]):
        offered.state[rows.index(flaw), 5] += 1
    pair = Pair({"record": offered._replace(record_hash=NOTHING), "silence": None}.get(flaw, offered))
    for _ in range(2):
        with pytest.raises(AskedTheKeepers):
            next(pair.restoring.versions_after(None))
    assert pair.asked == 1
