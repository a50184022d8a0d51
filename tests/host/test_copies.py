"""The rolling copy of momenta, and what hosts and keepers keep for a replay from it."""

import operator
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.ledger.rig import GENESIS, make_step
from tests.support import eventually
from turncoat.host.copies import momentum_copies
from turncoat.host.copies.lone_copy import LoneCopy
from turncoat.host.copies.momentum_copies import AGGREGATE, Copy, CopyFolder, CopyReply, Get, Holders, Put
from turncoat.host.copies.rolling_copy import COPY_STEPS, RollingCopy
from turncoat.ledger.files.store import Store, store_folder
from turncoat.protocol.record import COPY_PERIOD, ChainState, decode_record, encode_record, outcome_of
from turncoat.protocol.statements import hash_of
from turncoat.protocol.storing import SPREAD_STEPS, Storing
from turncoat.spec.schema import Spec, StorageSpec

WORKERS = 120
SPEC = Spec(workers=WORKERS, steps=1000, storage=StorageSpec(inputs_every=200))


def digest(worker, step):
    return worker.to_bytes(16) + step.to_bytes(16)


def step_of(worker, digest):
    return int.from_bytes(digest[16:])


def chain_state_at(step):
    return ChainState(
        step=step, basis=GENESIS, momenta=[digest(w, step) for w in range(WORKERS)], convicted=[]
    )


def test_every_momentum_is_copied_early_in_each_period_to_another_machine_that_answers(tmp_path):
    copied, answers = [], []

    def call(holder, put, data):
        return holder != 2 and not copied.append((holder, put.copy))

    inputs = SimpleNamespace(find=lambda worker, digest: digest, step_of=step_of)
    inbox = SimpleNamespace(post=lambda *answer: answers.append(answer))
    rolling = RollingCopy(SPEC, 1, inputs, CopyFolder(tmp_path), SimpleNamespace(call=call), inbox)
    rolling.place(range(WORKERS))
    for step in range(1, 3 * COPY_PERIOD):
        rolling.on_committed(chain_state_at(step), 0, [0, 1, 2, 3, 4])
        if rolling.oldest(chain_state_at(step)) < max(1, step - step % COPY_PERIOD):
            then, *arguments = eventually(lambda: answers and answers.pop())
            then(*arguments)
        assert step - rolling.oldest(chain_state_at(step)) <= COPY_PERIOD + 1

    assert {(copy.step // COPY_PERIOD, holder) for holder, copy in copied} == {(0, 3), (1, 4), (2, 0)}
    assert len(copied) == 3 * WORKERS and all(copy.step % COPY_PERIOD <= COPY_STEPS for _, copy in copied)
    assert all(copy.digest == digest(copy.worker, copy.step) for _, copy in copied)


def test_a_lone_host_keeps_each_workers_last_two_copies_on_two_disks_however_often_it_dies(tmp_path):
    def chain_state(step):
        return replace(chain_state_at(step), momenta=[hash_of(digest(w, step)) for w in range(WORKERS)])

    disks = [tmp_path / str(machine) for machine in range(3)]
    for disk in disks[:2]:  # the last is away
        disk.mkdir()
    folder = CopyFolder(tmp_path / "3/runs/run", disks)
    inputs = SimpleNamespace(find=lambda worker, _: digest(worker, step), step_of=lambda *_: step)
    at_once = SimpleNamespace(post=operator.call, submit=operator.call)
    for step in range(1, 8 * COPY_PERIOD):
        if step % 30 == 1:
            rolling = LoneCopy(SPEC, 3, inputs, folder, None, at_once)
            rolling._sender = at_once
            rolling.place(range(20))
        rolling.on_committed(chain_state(step), 0, [3])

    kept_from = rolling.oldest(chain_state(step)) - COPY_PERIOD
    assert step - kept_from <= 5 * COPY_PERIOD and not disks[2].exists()
    for each in folder.beside[:2]:
        recent = [copy for copy in each.copies() if copy.step >= kept_from]
        assert {copy.worker for copy in recent if folder.read(copy)} == set(range(20))


def test_hosts_take_turns_to_keep_the_aggregates(tmp_path):
    members, states = [0, 2, 3, 5, 6], np.random.default_rng(0).random((5, 2, 1 << 18), np.float32)
    folders = {machine: CopyFolder(tmp_path / str(machine)) for machine in members}
    for machine, folder in folders.items():
        rolling = RollingCopy(SPEC, machine, None, folder, None, None)
        for step, state in enumerate(states):
            rolling.on_state(step, state, members)
    for state, folder in zip(states, folders.values(), strict=True):
        (copy,) = eventually(folder.copies)
        assert (copy.digest, folder.read(copy)) == (outcome_of(state).aggregate, state[0].tobytes())


def test_a_damaged_copy_is_missing_and_old_ones_go_unless_they_are_the_best(tmp_path):
    folder, data = CopyFolder(tmp_path), {step: bytes([step]) for step in (10, 20, 30, 40)}
    copies = {step: Copy(step, 7, step, hash_of(data[step])) for step in data}
    for step, copy in copies.items():
        folder.write(copy, data[step])
    folder.write(torn := copies[40]._replace(worker=8), b"")
    assert (folder.read(torn), folder.read(copies[40])) == (None, data[40])

    folder.write(Copy(40, AGGREGATE, 40, GENESIS), b"")
    folder.thin(15, 100, momenta=[copies[20].digest, copies[10].digest], aggregates_from=41)
    assert sorted(folder.copies()) == [copies[20], copies[40]]


def test_a_keeper_thins_nothing_that_the_head_keeps_for_a_replay(tmp_path):
    storage = StorageSpec(snapshot_every=5, aggregates_mb=0)
    store, floors = Store(store_folder(tmp_path, "run"), GENESIS, storage), []
    for step, replay_from in enumerate([0] * 20 + [12] + [0] * 10 + [None], start=1):
        files, _ = make_step(step, store.head()[1], storage)
        record = encode_record(replace(decode_record(files.record), replay_from=replay_from))
        store.append(files._replace(record=record), {})
        floors.append(store.floor)
    assert (max(floors[:20]) <= 1, floors[20:]) == (True, [10] * 11 + [30])


def test_a_mark_is_stored_a_little_at_a_time_and_whole():
    storing, stored = Storing(SPEC, SimpleNamespace(step_of_input=step_of)), {}
    for step in range(195, 300):
        stored[step] = storing.due(chain_state_at(step - 1), chain_state_at(step), range(WORKERS))
        storing.on_committed(step, stored[step])
    assert sorted(each for due in stored.values() for each in due) == chain_state_at(200).momenta
    assert [step for step, due in stored.items() if due] == list(range(201, 201 + SPREAD_STEPS))
    assert max(map(len, stored.values())) == 3


@pytest.mark.parametrize("machines", [9, 16, 17, 64])
def test_no_third_of_the_machines_in_a_row_has_both_a_worker_and_its_copy(tmp_path, machines):
    rolling, others = RollingCopy(SPEC, 0, None, CopyFolder(tmp_path), None, None), range(1, machines)
    for worker in range(32):
        holders = [rolling._holder(others, period, worker) for period in range(machines)]
        assert all(min(each, machines - each) >= machines // 3 for each in holders)
        assert all(one != other for one, other in pairwise(holders))


def test_a_holder_gets_time_for_a_large_model_and_for_the_bytes_that_it_syncs(monkeypatch):
    visit = Mock(return_value=Mock(**{"receive.return_value": (msgspec.msgpack.encode(CopyReply()), b"")}))
    monkeypatch.setattr(momentum_copies, "visit", visit)
    holders, copy = Holders(None, lambda: None, scale=7.5), Copy(1, 0, 1, GENESIS)
    assert holders.call(1, Get(copy)) and holders.call(1, Put(copy), np.empty(60_000_000, np.uint8))
    assert [call.args[0] for call in visit().socket.settimeout.call_args_list] == [22.5, 34.5]


@pytest.mark.parametrize("spoil", [Path.mkdir, lambda path: path.symlink_to("/proc/self/mem")])
def test_a_copy_that_cannot_be_read_is_listed_no_more_until_it_is_made_again(tmp_path, spoil):
    folder, copy = CopyFolder(tmp_path), Copy(1, 0, 1, hash_of(b"parent"))
    (tmp_path / momentum_copies.FOLDER).mkdir()
    spoil(tmp_path / momentum_copies.FOLDER / copy.name)
    folder._checking.acquire()
    assert (folder.read(copy), folder.copies()) == (None, [])
    folder.hold(copy, b"parent")
    assert folder.read(copy) == b"parent" and copy in folder.copies()


def test_one_corrupt_copy_has_the_others_on_its_disk_checked(tmp_path):
    folder = CopyFolder(tmp_path)
    copies = [Copy(step, 0, step, hash_of(bytes([step]))) for step in range(20)]
    for copy in copies:
        folder.write(copy, bytes([copy.step]) if copy.step % 2 else b"corrupt")
    assert folder.read(copies[0]) is None
    eventually(lambda: sorted(folder.copies()) == copies[1::2])
