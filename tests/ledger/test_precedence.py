"""A keeper that is far behind lets its machine's hosts go first, but not for ever."""

from contextlib import ExitStack

import pytest

from tests.ledger.rig import GENESIS, make_step
from turncoat.ledger.files.items import Commit
from turncoat.ledger.keyspace import Setup
from turncoat.ledger.network import link_priority as module
from turncoat.ledger.network.link_priority import MAX_WAIT_S, POLL_S, WAIT_SHARE, Deference, precedence
from turncoat.ledger.replication.replica import Replica
from turncoat.protocol.statements import hash_of
from turncoat.spec.schema import StorageSpec

STORAGE = StorageSpec(snapshot_every=10)


class Clock:
    def __init__(self):
        self.now = self.slept = 0.0
        self.on_sleep = lambda: None

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds
        self.slept += seconds
        self.on_sleep()


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(module, "time", clock := Clock())
    return clock


class Behind:
    """A copy that has only the log of commits, and the keepers from which it fetches."""

    def __init__(self, folder, steps):
        self.files, self.fetched, previous = {}, [], GENESIS
        self.replica = Replica("run", folder / "run", Setup(GENESIS, STORAGE), None, self, Deference(folder))
        for step in range(1, steps + 1):
            files, _ = make_step(step, previous, STORAGE)
            self.files |= files.by_item()
            previous = hash_of(files.record)
            self.replica.store.log([Commit(previous, 0.0)])

    def fetch(self, run, item):
        self.fetched += [item] * (item.kind != "record")
        return memoryview(self.files[item])

    def fetch_small(self, run, items):
        return {item: self.fetch(run, item) for item in items}


@pytest.mark.parametrize("work", ["secure", "fill"])
def test_it_fetches_nothing_large_until_the_last_host_is_done(tmp_path, clock, work):
    behind = Behind(tmp_path, 19)
    if work == "fill":
        behind.replica.secure()
    hosts, before, seen = [ExitStack(), ExitStack()], len(behind.fetched), []
    for host in hosts:
        host.enter_context(precedence(tmp_path))
    clock.on_sleep = lambda: (seen.append(len(behind.fetched)), hosts.pop().close())
    getattr(behind.replica, work)()
    assert seen == [before, before]
    assert len(behind.fetched) > before


def test_a_keeper_that_missed_two_steps_waits_for_nobody(tmp_path, clock):
    behind = Behind(tmp_path, 2)
    with precedence(tmp_path):
        behind.replica.secure()
    assert (clock.slept, len(behind.fetched)) == (0, 4)


def test_a_host_that_never_catches_up_leaves_the_keeper_most_of_its_time(tmp_path, clock):
    work_s = 1000
    with precedence(tmp_path):
        for item in Deference(tmp_path).pace(range(work_s)):
            if not item:
                assert clock.slept == pytest.approx(MAX_WAIT_S, abs=2 * POLL_S)
            clock.now += 1
    assert clock.slept == pytest.approx(MAX_WAIT_S + WAIT_SHARE * clock.now, rel=0.02)


def test_a_wiped_disk_stops_neither_side(tmp_path, clock):
    with precedence(tmp_path / "gone"):
        assert (list(Deference(tmp_path / "gone").pace("ab")), clock.slept) == (["a", "b"], 0)
