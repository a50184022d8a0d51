"""While only a minority is at fault etcd gets its quorum back, and nobody is called ready without one."""

import contextlib
import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from tests.ledger.rig import Writer, eventually
from tests.ledger.test_keepers import listener, turncoat
from tests.support import spare_port
from turncoat.ledger import etcd
from turncoat.ledger.cluster import replace_machine
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.local.moving import refresh_local_cluster
from turncoat.ledger.network.messages import Report
from turncoat.ledger.quorum.database import read_database
from turncoat.ledger.quorum.member import MAX_LOG_BYTES
from turncoat.ledger.quorum.plan import plan_restart
from turncoat.ledger.quorum.wal import Disk, raise_term, read_disk
from turncoat.ledger.replication.health import diagnose, survey


@pytest.mark.cluster
def test_a_keeper_whose_etcd_stands_still_is_not_ready(rig):
    os.kill(pid := rig.etcd_pid(2), signal.SIGSTOP)
    said = turncoat("keepers", rig.cluster.path)
    assert said.returncode == 1 and "does not answer" in said.stdout.splitlines()[2]
    eventually(lambda: (report := survey(rig.cluster).get(2)) and not report.ready)
    os.kill(pid, signal.SIGCONT)
    rig.ready()


@pytest.mark.cluster
def test_an_etcd_that_is_killed_again_as_it_starts_comes_back_without_a_quorum(rig):
    writer, killed = Writer(rig.cluster), [None]
    rig.kill(0)
    for _ in range(3):
        killed.append(eventually(lambda: (pid := rig.etcd_pid(1)) not in killed and pid))
        os.kill(killed[-1], signal.SIGKILL)
    writer.write(2)


@pytest.mark.cluster
def test_etcds_log_is_emptied_without_a_quorum(rig):
    rig.kill(1, 2)
    eventually(lambda: "keeper 0: etcd has no quorum" in diagnose(rig.cluster))
    os.truncate(log := rig.disk(0) / "etcd.log", MAX_LOG_BYTES + 1)
    eventually(lambda: log.stat().st_size < MAX_LOG_BYTES)


@pytest.mark.cluster
def test_a_keeper_that_is_lost_during_anothers_rejoin_is_replaced_at_a_new_address(rig):
    writer, client = Writer(rig.cluster), Etcd(rig.cluster)
    rig.kill(2)
    writer.write(1)
    client.remove(next(member for member in client.members() if member.name == "keeper-2"))
    writer.write(7)
    rig.kill(1)
    rig.wipe(1)
    rig.wipe(2)
    replace_machine(rig.cluster.path, 1, None, spare_port(rig.cluster))
    rig.start(1, 2)
    assert eventually(writer.ledger.read).step == 8
    writer.write(2)
    rig.ready()
    rig.stop()
    rig.check_copies(writer)


@pytest.mark.cluster
@pytest.mark.parametrize("rig", [5], indirect=True)
def test_four_keepers_of_five_go_on_with_every_commit_although_one_of_their_disks_is_old(rig):
    writer = Writer(rig.cluster)
    writer.write(2)
    rig.signal(1, signal.SIGSTOP)
    put_back = rig.save_disk(1)
    rig.signal(1, signal.SIGCONT)
    rig.kill(2, 3)
    writer.write(6)  # on 0, 1 and 4
    rig.kill()
    put_back()
    rig.start(1, 2, 3, 4)
    rig.ready(everyone=False)
    assert eventually(writer.ledger.read).step == 8
    writer.write(2)
    rig.start(0)
    rig.ready()
    rig.stop()
    rig.check_copies(writer)


def plan(logs, missing):
    return whole_plan(logs, missing).start


def whole_plan(logs, missing, current_terms=(2,) * 5, terms=(2,) * 5):
    voters = frozenset(map(str, range(len(logs))))
    disks = [
        log
        and Disk(
            member=str(k), term=terms[k], index=log, commit=1, voters=voters, current_term=current_terms[k]
        )
        for k, log in enumerate(logs)
    ]
    reports = {k: Report(role="waiting", disk=disk) for k, disk in enumerate(disks) if k not in missing}
    return plan_restart(reports, len(missing))


def test_those_that_lack_a_committed_write_are_no_majority_even_with_the_missing_keeper():
    for holders in itertools.combinations(range(5), 3):
        for old, missing in itertools.product(range(5), repeat=2):
            logs = [1 if k == old else 9 if k in holders else 8 for k in range(5)]
            started = plan(logs, [missing])
            assert len(started) == 3 and any(logs[k] == 9 for k in started)
            assert sum(logs[k] < 9 for k in [*started, missing]) < 3


def test_a_long_log_of_an_earlier_term_takes_no_place_from_one_with_a_committed_write():
    for holder in range(4):
        logs, terms = zip(*((9, 3) if k in (holder, 4) else (20, 2) for k in range(5)), strict=True)
        assert holder in whole_plan(logs, [4], terms, terms).start


def test_a_missing_keeper_is_awaited_where_one_old_disk_could_lose_a_write():
    assert plan([9, 9, 9], [2]) == []
    assert plan([9] * 5, [3, 4]) == []
    assert plan([9, 9, 9, None, 9], [4]) == []


def test_none_of_those_that_start_without_a_keeper_can_follow_it_as_an_old_leader():
    for terms in itertools.product([2, 3, 4], repeat=4):
        made = whole_plan([9] * 5, [4], current_terms=[*terms, 2])
        assert made.start == [0, 1, 2] and made.term > max(terms)


@pytest.mark.cluster
@pytest.mark.parametrize("rig", [5], indirect=True)
def test_four_keepers_of_five_go_on_although_only_one_has_heard_of_the_last_term(rig):
    writer = Writer(rig.cluster)
    writer.write(2)
    rig.stop()
    disk = read_disk(folder := rig.disk(4) / "etcd")
    raise_term(folder, disk, disk.current_term + 5)
    assert read_disk(folder) == replace(disk, current_term=disk.current_term + 5)
    rig.start(1, 2, 3, 4)
    rig.ready(everyone=False)
    writer.write(1)
    rig.stop()
    assert all(read_disk(rig.disk(k) / "etcd").term > disk.current_term + 6 for k in (1, 2, 3))


def test_a_keeper_whose_etcd_has_no_room_is_left_out_unless_only_it_has_a_committed_write():
    def started(logs, voters="012"):
        disks = [
            Disk(member=str(k), term=2, index=log, commit=log - 1, voters=frozenset(voters))
            for k, log in enumerate(logs)
        ]
        reports = [Report(role="waiting", disk=disk, lacks_room=not k) for k, disk in enumerate(disks)]
        return plan_restart(dict(enumerate(reports))).start

    assert started([9, 8, 7]) == [1, 2]
    assert started([9, 8, 7], voters="01") == [1]
    assert started([9, 5, 4]) == started([9, 5, 4], voters="01") == [0, 1]


@pytest.mark.cluster
def test_a_move_after_a_kill_keeps_every_write_also_past_a_snapshot_and_when_it_is_repeated(rig):
    client, write = Etcd(rig.cluster), [etcd.put("filler", b"")]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: eventually(lambda: client.txn([], write, repeatable=True)), range(5100)))
    writer, first_members = Writer(rig.cluster), {member.id for member in client.members()}
    writer.write(5)
    rig.kill()
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            port = rig.cluster.current(1).peer_port
            stack.enter_context(eventually(lambda port=port: listener(port)))
            refresh_local_cluster(rig.cluster.path)
        rig.start()
        assert eventually(writer.ledger.read).step == 5
        writer.write(1)
        rig.ready()
        rig.stop()
    rig.check_copies(writer)
    # Those that joined by a snapshot know the removed members too, and so take no old disk for a copy's.
    assert all(first_members < read_database(rig.disk(k) / "etcd").names.keys() for k in range(3))
