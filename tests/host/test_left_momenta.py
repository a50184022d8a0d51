"""A run's only host finds every momentum in the memory of the one before it, however old that momentum is."""

import socket
from types import SimpleNamespace

import pytest

from turncoat.host.catching_up import admissions
from turncoat.host.copies.left_momenta import LeftMomenta
from turncoat.host.requests.inputs import Inputs
from turncoat.protocol.entries import Entry
from turncoat.protocol.statements import hash_of
from turncoat.spec.schema import Spec, StorageSpec
from turncoat.worker.arena import Arena

ADMITTED = [400, 320, 300, 7]  # the last step of each worker


@pytest.mark.parametrize(("every", "dates"), [(1000, ADMITTED), (300, [400, 320, 300, 299])])
def test_each_is_taken_and_dated_on_its_side_of_the_last_mark(tmp_path, monkeypatch, every, dates):
    def start(arena):
        return LeftMomenta(
            spec, [end.dup().detach() for end in shelf], arena, Inputs(arena, tmp_path), history
        )

    def decode_record(step):
        entries = [Entry(w, digests[w], b"", 1.0) for w, at in enumerate(ADMITTED) if step in (1, at)]
        return SimpleNamespace(entries=entries)

    monkeypatch.setattr(admissions, "decode_record", decode_record)
    spec = Spec(workers=4, steps=1000, storage=StorageSpec(inputs_every=every))
    layout, history = SimpleNamespace(input_bytes=4096, workers=4), SimpleNamespace(record=lambda step: step)
    old, shelf = Arena(layout), socket.socketpair()
    blocks = [old.take_input(worker) for worker in range(4)]
    for worker, block in enumerate(blocks):
        block[:] = worker + 1
    digests = dict(enumerate(map(hash_of, blocks)))
    with shelf[0], shelf[1]:
        start(old)
        found = start(Arena(layout)).take(400, digests)
    assert {sent.worker: step for step, sent in found} == dict(enumerate(dates))
    assert {sent.worker: hash_of(sent.data) for _, sent in found} == digests
