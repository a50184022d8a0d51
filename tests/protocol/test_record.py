import mmap
from random import Random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.protocol.made import OUTCOME, entries, first_chain_state, make_spec, truth
from turncoat.protocol.manifest import FormatError
from turncoat.protocol.record import (
    Conviction,
    Draw,
    Record,
    Tally,
    decode_lab,
    decode_record,
    decode_snapshot,
    encode_lab,
    encode_record,
    encode_snapshot,
    quorum,
    snapshot_parts,
)
from turncoat.protocol.statements import NOTHING, Signer, Statement, hash_of, is_authentic

SPEC = make_spec(workers=4)
STANDING = first_chain_state(SPEC)
STATE = np.arange(12, dtype=np.float32).reshape(3, 4)
RECORD = Record(
    step=1,
    previous=STANDING.basis,
    outcome=OUTCOME,
    snapshot=NOTHING,
    lab=NOTHING,
    entries=entries([0, 1, 2]),
    left_out=[3],
    draw=Draw(NOTHING, [(0, 1)], [2], []),
    escalated=True,
    assumed=1,
    convictions=[Conviction("false_input", STANDING.commitment(SPEC, *entries([3], false=[3])), truth(3))],
    caught=[3],
    tally=Tally(4, 1),
)
FILES = {
    "record": (decode_record, encode_record(RECORD)),
    "lab": (decode_lab, encode_lab([b"a note", b"", b"another"])),
    "snapshot": (decode_snapshot, encode_snapshot(STANDING, STATE)),
}


def test_a_seal_needs_more_than_two_thirds():
    assert [quorum(workers) for workers in (4, 6, 7, 512)] == [3, 5, 5, 342]


def test_a_record_and_a_snapshot_read_back_as_written():
    assert decode_record(encode_record(RECORD)) == RECORD
    chain_state, state = decode_snapshot(encode_snapshot(STANDING, STATE))
    assert chain_state == STANDING and np.array_equal(state, STATE)


@pytest.mark.parametrize("change", [{"format": 2}, {"previous": b"short"}, {"step": "1"}, {"unknown": 1}])
def test_a_record_of_another_shape_is_refused(change):
    with pytest.raises(FormatError):
        decode_record(msgspec.msgpack.encode(msgspec.msgpack.decode(encode_record(RECORD)) | change))


@pytest.mark.parametrize("kind", FILES)
def test_a_torn_or_lengthened_file_is_refused(kind):
    decode, data = FILES[kind]
    for damaged in [*(data[:end] for end in range(len(data))), data + b"\0"]:
        with pytest.raises(FormatError):
            decode(damaged)


@pytest.mark.parametrize("kind", FILES)
def test_damaged_bytes_raise_nothing_but_a_format_error(kind):
    (decode, data), random, refused = FILES[kind], Random(0), 0
    for _ in range(20_000):
        damaged = bytearray(data)
        for _ in range(random.randint(1, 3)):
            at, size = random.randrange(len(damaged)), random.randint(0, 4)
            damaged[at : at + size] = random.randbytes(random.choice([size, size, 1, 9]))
        try:
            decode(bytes(damaged))
        except FormatError:
            refused += 1
    assert refused > 5_000


def test_the_basis_names_the_inputs_and_the_state_but_no_conviction():
    basis = STANDING.after_record(RECORD).basis
    assert basis == STANDING.after(RECORD.entries, OUTCOME).basis
    assert basis != STANDING.after(entries([0, 1, 3]), OUTCOME).basis
    assert basis != STANDING.after(RECORD.entries, replace(OUTCOME, model=NOTHING)).basis


def test_a_worker_who_is_left_out_keeps_its_momentum():
    chain_state = STANDING.after(entries([0, 1, 2]), OUTCOME).after(entries([1, 2, 3], false=[1]), OUTCOME)
    assert chain_state.momentum(SPEC, 0) == truth(0)
    assert chain_state.momentum(SPEC, 1) != truth(1)
    assert chain_state.momentum(SPEC, 0, reset=True) == NOTHING


def test_a_signature_holds_for_its_own_statement_only():
    signers = [Signer(truth(worker)) for worker in range(2)]
    keys = [signer.public for signer in signers]
    signed = signers[0].sign(Statement("input", 0, 1, NOTHING, 0, NOTHING, truth(0)))
    assert is_authentic(signed, keys)
    changes = [{"kind": "audit"}, {"signer": 1}, {"signer": -2}, {"signer": 2}, {"step": 2}, {"subject": 1}]
    for change in changes + [{field: truth(1)} for field in ("basis", "given", "result")]:
        assert not is_authentic(replace(signed, statement=replace(signed.statement, **change)), keys)


@pytest.mark.parametrize("width", [1, 31, 32, 8191, 8192])
def test_a_snapshot_is_plain_messagepack_and_its_parts_do_not_copy_the_state(width):
    state = np.arange(2 * width, dtype=np.float32).reshape(2, width)
    parts = snapshot_parts(STANDING, state)
    plain = msgspec.msgpack.encode([STANDING, 2, state.tobytes()])
    assert b"".join(parts) == plain and hash_of(*parts) == hash_of(plain)
    assert np.shares_memory(parts[1], state)


@pytest.mark.parametrize("width", [31, 32, 33, 1000])
def test_a_state_that_no_bin_holds_lies_in_several(monkeypatch, width):
    monkeypatch.setattr("turncoat.protocol.record.MOST_IN_BIN", 255)
    state = np.arange(2 * width, dtype=np.float32).reshape(2, width)
    data = encode_snapshot(STANDING, state)
    _, rows, bins = msgspec.msgpack.decode(data)
    assert isinstance(bins, bytes) == (width < 32)
    bins = [bins] if width < 32 else bins
    assert rows == 2 and b"".join(bins) == state.tobytes() and max(map(len, bins)) <= 255
    assert decode_snapshot(data)[0] == STANDING and np.array_equal(decode_snapshot(data)[1], state)


def test_the_snapshot_of_a_state_over_4_gib_has_all_of_it():
    with mmap.mmap(-1, 5 << 30, prot=mmap.PROT_READ, flags=mmap.MAP_PRIVATE) as untouched:
        parts = snapshot_parts(STANDING, np.frombuffer(untouched, np.float32).reshape(4, -1))
        sizes, heads = [len(part) for part in parts[2::2]], parts[1::2]
        del parts
    assert sum(sizes) == 5 << 30 and list(heads) == [b"\xc6" + size.to_bytes(4, "big") for size in sizes]
