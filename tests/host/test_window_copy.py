"""Hosts that hold what a replay needs, so that keepers need not."""

import operator
from collections import Counter, defaultdict
from types import SimpleNamespace

import numpy as np
import pytest

from tests.host.test_copies import SPEC, WORKERS, chain_state_at, step_of
from tests.ledger.test_store import grow, open_store
from tests.support import eventually
from turncoat.host.copies import window_copy
from turncoat.host.copies.momentum_copies import AGGREGATE, SNAPSHOT, Copy, CopyFolder
from turncoat.host.copies.window_copy import Confirmer, WindowCopy
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.ports import Version
from turncoat.protocol.record import encode_snapshot
from turncoat.replay.copied_history import CopiedHistory

KEEPERS, PLAIN = [0, 1, 2], [3, 4, 5, 6, 7]
AT_ONCE = SimpleNamespace(post=operator.call, submit=operator.call)


class Hosts:
    """In place of `Holders`. All disks fail after `puts` more writes."""

    def __init__(self):
        self.disks, self.puts = {machine: {} for machine in PLAIN}, 10**6
        self.look()

    def look(self):
        self.answered, self.copies = list(self.disks), defaultdict(list)
        for machine, disk in self.disks.items():
            for copy in disk:
                self.copies[copy.digest].append((copy, machine))

    def call(self, machine, put, data):
        self.puts -= 1
        return self.puts >= 0 and not self.disks[machine].update({put.copy: data})

    def fetch(self, digest):
        return next(((copy, self.disks[at][copy]) for copy, at in self.copies.get(digest, ())), None)


@pytest.fixture
def ledger(tmp_path):
    grow(open_store(tmp_path), 12)
    notes = [0]
    return SimpleNamespace(
        history=lambda: FolderHistory(tmp_path), held=lambda: max(notes), note_held=notes.append
    )


def test_whenever_the_copying_breaks_off_no_step_is_noted_before_three_hosts_have_its_files(ledger):
    hosts, history, tries = Hosts(), ledger.history(), 0
    while ledger.held() < 12:
        hosts.puts, tries = 1, tries + 1
        assert Confirmer(ledger, hosts).confirm(range(1, 13), PLAIN) == (ledger.held() == 12)
        copies = Counter(data for disk in hosts.disks.values() for data in disk.values())
        for step in range(1, ledger.held() + 1):
            assert all(copies[history.read(item)] == 3 for item in history.outline(step).replay_items[1:])
    assert tries == 3 * (12 + 2)


def test_it_tries_again_unasked_until_enough_hosts_answer(ledger, monkeypatch):
    monkeypatch.setattr(window_copy, "RETRY_S", 0.01)
    (hosts := Hosts()).disks = {3: {}, 4: {}}
    Confirmer(ledger, hosts).ask(range(1, 13), PLAIN)
    eventually(lambda: hosts.copies)
    assert ledger.held() == 0
    hosts.disks = hosts.disks | {7: {}}
    eventually(lambda: ledger.held() == 12)


def test_a_replay_finds_what_moved_from_the_keepers_to_the_hosts_after_it_began(ledger, tmp_path):
    kept, hosts = ledger.history(), Hosts()
    history, files = CopiedHistory(kept, hosts), (kept.aggregate(6), kept.snapshot(5))
    Confirmer(ledger, hosts).confirm(range(1, 13), PLAIN)
    open_store(tmp_path).raise_floor(10)
    assert kept.snapshots() == [10] and (history.aggregate(6), history.snapshot(5)) == files
    assert CopiedHistory(kept, hosts).snapshots() == [5, 10]


def host(machine, folder, holders=None):
    inputs = SimpleNamespace(find=lambda worker, digest: digest, step_of=step_of)
    confirmer = SimpleNamespace(ask=lambda *_: None)
    made = WindowCopy(SPEC, machine, inputs, folder, holders, AT_ONCE, keepers=KEEPERS, confirmer=confirmer)
    made._sender = made._aggregate_writer = made._thinner = AT_ONCE
    return made


def test_three_hosts_beside_no_keeper_sync_a_steps_files_as_its_record_names_them(tmp_path):
    version = Version(chain_state_at(50), np.arange(20, dtype=np.float32).reshape(2, 10), b"", b"")
    held = {}
    for machine in KEEPERS + PLAIN:
        host(machine, folder := CopyFolder(tmp_path / str(machine))).on_version(version, KEEPERS + PLAIN)
        held |= {machine: {copy.worker: folder.read(copy) for copy in folder.copies()}}
    files = {AGGREGATE: version.state[0].tobytes(), SNAPSHOT: encode_snapshot(*version[:2])}
    assert [each for each in held.values() if each] == [files] * 3 and not any(map(held.get, KEEPERS))


def test_momenta_go_evenly_to_hosts_beside_no_keeper_and_to_another_each_time(tmp_path):
    hosts = Hosts()
    for machine in KEEPERS + PLAIN:
        (rolling := host(machine, CopyFolder(tmp_path), hosts)).place(range(machine, WORKERS, 8))
        for step in range(1, 100):
            rolling.on_committed(chain_state_at(step), 0, KEEPERS + PLAIN)
    assert [len({copy.worker for copy in disk}) for disk in hosts.disks.values()] == [2 * WORKERS // 5] * 5


@pytest.mark.parametrize(("free", "replay_from", "first"), [(10**9, 0, 1), (0, 0, 250), (0, 300, 300)])
def test_a_host_holds_a_longer_window_only_while_it_has_room(tmp_path, free, replay_from, first):
    (folder := CopyFolder(tmp_path)).free_bytes = lambda: free
    for step in (1, 249, 250, 299, 300):
        folder.write(Copy(step, SNAPSHOT, step, bytes(32)), b"")
    (rolling := host(0, folder)).on_version(Version(chain_state_at(400), np.zeros((2, 8)), b"", b""), PLAIN)
    rolling.on_committed(chain_state_at(400), replay_from, KEEPERS + PLAIN)
    assert min(folder.copies()).step == first
