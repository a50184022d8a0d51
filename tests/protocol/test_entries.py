"""A table gives the bytes that its entries would as objects, so records keep their format."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.protocol.made import OUTCOME, SIGNATURE, entries, first_chain_state, make_spec, truth
from turncoat.protocol.audit import ESCALATED_AT_ONCE, Case
from turncoat.protocol.entries import Entry, EntryTable, contents_of
from turncoat.protocol.momenta import MOST_LISTED
from turncoat.protocol.record import (
    ChainState,
    decode_record,
    decode_snapshot,
    encode_record,
    encode_snapshot,
)
from turncoat.protocol.statements import NOTHING, Signed, Statement
from turncoat.spec.schema import MAX_WORKERS


@pytest.mark.parametrize("count", [0, 1, 15, 16, 300, MAX_WORKERS])
@pytest.mark.parametrize("among", [300, MAX_WORKERS])
def test_a_table_is_encoded_and_hashed_as_its_entries_are(count, among):
    random = np.random.default_rng(count)
    workers = np.sort(random.permutation(among)[:count]).tolist()
    listed = [Entry(w, random.bytes(31) + b"\0", random.bytes(64), random.random()) for w in workers]
    table = EntryTable.of(listed)
    assert (list(table), table.encoded()) == (listed, msgspec.msgpack.encode(listed))
    assert contents_of(table) == contents_of(listed)
    assert table.lacking(among) == sorted(set(range(among)).difference(workers))
    assert table.among(range(among)) == workers


def test_joined_tables_have_each_workers_last_entry_in_order():
    tables = [EntryTable.of(each) for each in (entries([7, 2, 5]), [], entries([0, 2], false=[2]))]
    joined = EntryTable.joined(tables, without={5, 99})
    assert list(joined) == entries([0, 2, 7], false=[2])
    assert (joined.entry_of(7), joined.entry_of(5)) == (entries([7])[0], None)


@pytest.mark.parametrize("absent", [0, 7])
def test_packed_momenta_read_and_are_stored_as_their_list(absent):
    spec = make_spec(workers=MOST_LISTED + 1)
    chain_state = first_chain_state(spec).after(entries(range(absent, spec.workers)), OUTCOME)
    listed = [NOTHING] * absent + [*map(truth, range(absent, spec.workers))]
    momenta, state = chain_state.momenta, np.zeros((2, 64), np.float32)
    assert (list(momenta), momenta[9], truth(9) in momenta) == (listed, truth(9), True)
    assert truth(9)[1:] + truth(10)[:1] not in momenta and momenta != listed[::-1]
    stored = encode_snapshot(replace(chain_state, momenta=listed), state)
    assert encode_snapshot(chain_state, state) == stored and decode_snapshot(stored)[0] == chain_state
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(chain_state), type=ChainState) == chain_state


def test_a_record_holds_an_abandoned_seal_once_for_all_who_lied_about_it():
    case = Case(spec := make_spec(workers=300, peers=0, spot=0), first_chain_state(spec))
    case.seal(first := entries(range(300)))
    for liar in range(90):
        said = Statement("slice", liar, 1, NOTHING, liar, case.contents, NOTHING)
        case.on_false_slice(Signed(said, SIGNATURE), truth(liar))
    case.seal(first[90:])
    record = case.record(NOTHING, OUTCOME, lab=NOTHING, assumed=0, owned=b"")
    data = encode_record(record)
    assert len(data) < 3 * len(msgspec.msgpack.encode(first))
    assert decode_record(data) == replace(record, entries=first[90:])
    assert all(each.seal == first for each in decode_record(data).convictions)


def test_a_large_escalation_comes_in_turns_and_leaves_nobody_out():
    spec, liars = (
        make_spec(workers=3 * ESCALATED_AT_ONCE, peers=0, spot=16),
        range(0, 3 * ESCALATED_AT_ONCE, 4),
    )
    case, turns = Case(spec, first_chain_state(spec)), []
    case.seal(entries(range(spec.workers), false=liars))
    while not case.settled:
        turns.append(len(wanted := case.wanted()))
        for recheck in wanted:
            case.on_recomputed(recheck, truth(recheck.subject.worker), True)
    assert (sorted(case.convictions), case.must_reseal) == ([*liars], True)
    assert max(turns) < 1.5 * ESCALATED_AT_ONCE
    case.seal([entry for entry in case.entries if entry.worker not in case.barred])
    assert (case.wanted(), case.settled, case.must_reseal) == ([], True, False)
