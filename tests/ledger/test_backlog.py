"""Keepers hold what is yet to be scored, and a run waits before that outgrows their disks."""

from contextlib import closing
from queue import SimpleQueue
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from tests.ledger.rig import GENESIS, Writer, eventually
from tests.ledger.test_keepers import NO_BUDGET
from tests.service.test_upkeep import add
from turncoat.host.ledger_calls import LedgerCalls
from turncoat.ledger.backlog import AMPLE_STEPS
from turncoat.ledger.client import Ledger
from turncoat.ledger.errors import Missing, Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.files.items import Item
from turncoat.ledger.files.store_reader import read_label
from turncoat.protocol.lead import Status
from turncoat.protocol.stalls import AWAITS_SCORER
from turncoat.queue.job import Segment
from turncoat.queue.table import QueueTable


@pytest.mark.cluster
@pytest.mark.parametrize("rig", [1], indirect=True)
def test_a_keeper_thins_only_what_a_job_has_saved_also_after_the_end_and_a_restart(rig):
    def change(**fields):
        eventually(lambda: table.refresh() or table.change(table.jobs[job.id], **fields))

    def label():
        return read_label(rig.disk(0) / "store" / job.run)

    def oldest_aggregate():
        return min(int(path.name[:8]) for path in rig.disk(0).glob("store/*/steps/*/*.aggregate.*"))

    table = QueueTable(Etcd(rig.cluster))
    job = add(SimpleNamespace(other=table), phase="running", outcome=None, bundle=None, steps=40)
    writer = Writer(rig.cluster, job.run, NO_BUDGET)
    change(bundle="bundle")
    writer.write(22)
    assert oldest_aggregate() == 1
    change(logs=(Segment("logs", (1, 1, 1), 22, 7),))
    eventually(lambda: oldest_aggregate() == 5)

    eventually(lambda: writer.ledger.end(writer.epoch, Status("failed", "cancelled")))
    eventually(lambda: label().closed)
    rig.stop()
    assert (label().floor, label().ended) == (5, False)
    rig.start()
    rig.ready()
    change(phase="closed", logs=())
    eventually(lambda: label().ended)
    assert label().floor == oldest_aggregate() == 20


NEVER_SCRUBS = "from turncoat.ledger import keeper; keeper.Replicas.scrub = lambda *_: None; keeper.main()"


@pytest.mark.cluster
def test_a_keeper_that_was_down_when_the_last_steps_were_scored_frees_them_as_it_starts(rig):
    def label():
        return read_label(rig.disk(2) / "store/run")

    writer = Writer(rig.cluster, storage=NO_BUDGET)
    eventually(lambda: writer.ledger.note_scored(0) or True)
    writer.write(22)
    eventually(lambda: writer.ledger.end(writer.epoch, Status("finished")))
    eventually(lambda: (rig.disk(2) / "store/run/label").exists() and label().closed)
    rig.kill(2)
    assert not label().floor
    eventually(lambda: writer.ledger.note_scored(22) or True)
    rig.start(2, program=("-c", NEVER_SCRUBS))
    eventually(lambda: label().ended)
    assert label().floor == 20


@pytest.mark.cluster
@pytest.mark.parametrize("rig", [1], indirect=True)
def test_what_is_scored_only_grows_and_goes_with_its_run(rig):
    with closing(Ledger(rig.cluster, "run")) as ledger:
        ledger.create(GENESIS, NO_BUDGET, is_scored=True)
        assert [ledger.scored(), *(ledger.note_scored(step) or ledger.scored() for step in (9, 4))] == [
            0,
            9,
            9,
        ]
        ledger.delete()
        ledger.note_scored(12)
        assert ledger.scored() is None


@pytest.mark.parametrize(("scored", "waits"), [(7, True), (8, False), (None, False)])
def test_a_run_that_is_far_ahead_of_its_scores_waits_and_says_so(scored, waits):
    def commit():
        calls.commit(1, AMPLE_STEPS + 8, b"", b"", {}, None)
        return said.get()

    def reason():
        calls.beat(1, Status("stalled", "etcd does not answer"))
        return said.get()

    said = SimpleQueue()
    ledger = SimpleNamespace(
        scored=lambda: scored, commit=lambda *_: True, beat=lambda _, status: said.put(status.reason)
    )
    inbox = SimpleNamespace(post=lambda _, committed: said.put(committed))
    calls = LedgerCalls(ledger, SimpleNamespace(storage=NO_BUDGET), [], inbox, Mock())
    calls.offer(Mock(state=np.zeros((3, 64), np.float32)))
    if waits:
        assert (commit(), reason()) == (None, AWAITS_SCORER)
        scored += 1
    assert (commit(), reason()) == (True, "etcd does not answer")


@pytest.mark.cluster
def test_a_file_is_missing_only_if_every_keeper_says_so(rig):
    def error():
        with pytest.raises(Unavailable) as raised:
            history.read(Item(1, "record", bytes(32)))
        return raised.type

    writer = Writer(rig.cluster)
    writer.write(1)
    history = writer.ledger.history()
    eventually(lambda: error() is Missing)
    rig.kill(2)
    assert error() is Unavailable
