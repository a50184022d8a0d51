"""Real keepers and real etcd, killed, paused and given wrong disks."""

import contextlib
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from tests.ledger.rig import LIMIT_S, Rig, Writer, eventually
from turncoat.ledger import etcd
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.errors import ClusterError, Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.files.store_reader import read_label
from turncoat.ledger.local.moving import refresh_local_cluster
from turncoat.ledger.quorum import wal
from turncoat.ledger.quorum.member import check_etcd
from turncoat.ledger.quorum.protobuf import Message, encode_numbers
from turncoat.ledger.quorum.wal import read_disk
from turncoat.ledger.replication.health import diagnose, survey
from turncoat.protocol.lead import Status
from turncoat.protocol.statements import hash_of
from turncoat.spec.schema import StorageSpec

NO_BUDGET = StorageSpec(snapshot_every=5, keep_every=20, inputs_every=15, aggregates_mb=0)


def listener(port):
    with contextlib.suppress(OSError):  # until a killed etcd has let go of it
        return socket.create_server(("127.0.0.1", port))
    return None


def turncoat(*arguments):
    command = [sys.executable, "-c", "from turncoat.cli.main import main; main()", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=LIMIT_S)


@pytest.mark.cluster
@pytest.mark.parametrize("rig", [1, 3, 5], indirect=True)
def test_a_stopped_cluster_is_complete_and_resumes_on_other_ports(rig):
    writer = Writer(rig.cluster, storage=NO_BUDGET)
    writer.write(22)
    writer.spread(23, *writer.files(23, variant=1))  # never commits
    rig.stop()
    rig.check_copies(writer)
    assert sum(path.stat().st_size for path in rig.disk(0).rglob("*")) < 5_000_000
    with socket.create_server(("127.0.0.1", rig.cluster.machines[0].etcd_port)):
        refresh_local_cluster(rig.cluster.path)
        rig.start()
        writer.write(9)
        rig.stop()
    rig.check_copies(writer)


@pytest.mark.cluster
@pytest.mark.parametrize(("rig", "taken"), [(1, [0]), (3, [1]), (5, [0, 2, 4])], indirect=["rig"])
def test_a_killed_cluster_resumes_with_every_commit_while_its_peer_ports_are_taken(rig, taken):
    writer = Writer(rig.cluster)
    writer.write(7)
    rig.kill()  # before any member has written down that the last entry is committed
    old_ports = [rig.cluster.machines[keeper].peer_port for keeper in taken]
    with contextlib.ExitStack() as stack:
        for port in old_ports:
            stack.enter_context(eventually(lambda port=port: listener(port)))
        refresh_local_cluster(rig.cluster.path)
        rig.start()
        assert eventually(writer.ledger.read).step == 7
        writer.write(3)
        rig.ready()
        rig.stop()
    rig.check_copies(writer)


@pytest.mark.cluster
def test_a_copy_of_a_live_cluster_goes_its_own_way(rig, tmp_path_factory):
    writer = Writer(rig.cluster)
    writer.write(4)
    rig.stop()
    with contextlib.closing(Rig(tmp_path_factory.mktemp("copy"))) as copy:
        shutil.copytree(rig.folder, copy.folder, dirs_exist_ok=True)
        rig.start()
        writer.write(2)
        rig.ready()
        refresh_local_cluster(copy.cluster.path)
        copy.cluster = load_cluster(copy.cluster.path)
        copy.start()
        copy.ready()
        writer.write(2)
        assert eventually(Ledger(copy.cluster, writer.run).read).step == 4
    rig.stop()
    rig.check_copies(writer)


@pytest.mark.cluster
@pytest.mark.parametrize("bad", [0, 1, 2])
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_bad_disk_and_a_lagging_one_cannot_outvote_the_only_good_one(rig, bad, disk):
    writer, lagging = Writer(rig.cluster), (bad + 1) % 3
    writer.write(3)
    rig.signal(bad, signal.SIGSTOP)
    put_back = rig.save_disk(bad)  # under the same member id, so etcd would let it vote
    rig.signal(bad, signal.SIGCONT)
    writer.write(1)
    rig.kill(lagging)
    writer.write(8)
    rig.kill()
    put_back() if disk == "old" else rig.wipe(bad)
    rig.start(bad, lagging)
    eventually(lambda: "waiting for keeper" in diagnose(rig.cluster))
    with pytest.raises(Unavailable):
        Etcd(rig.cluster).get("anything", timeout_s=1.0)
    rig.start((bad + 2) % 3)
    assert eventually(writer.ledger.read).step == 12
    writer.write(2)
    rig.ready()
    rig.stop()
    rig.check_copies(writer)


@pytest.mark.cluster
@pytest.mark.parametrize("has_learner", [False, True])
def test_a_disk_may_be_lost_while_another_keeper_is_in_mid_rejoin(rig, has_learner):
    writer, client = Writer(rig.cluster), Etcd(rig.cluster)
    rig.kill(2)
    writer.write(1)
    client.remove(next(member for member in client.members() if member.name == "keeper-2"))
    if has_learner:
        client.add_learner(rig.cluster.machines[2].peer_url)
    writer.write(7)
    rig.kill()
    rig.wipe(0)
    rig.start()
    assert eventually(writer.ledger.read).step == 8
    writer.write(2)
    rig.ready()
    rig.stop()
    rig.check_copies(writer)


@pytest.mark.cluster
@pytest.mark.quick
def test_an_empty_disk_is_restored_under_load_and_its_old_word_is_void(rig):
    writer = Writer(rig.cluster, storage=NO_BUDGET)
    finished, deleted = Writer(rig.cluster, "finished"), Writer(rig.cluster, "deleted")
    finished.write(6)
    deleted.write(2)
    assert finished.ledger.end(finished.epoch, Status("finished"))
    writer.write(70)
    files, inputs = writer.files(71, variant=1)
    acks = {keeper: eventually(lambda k=keeper: writer.put(k, 71, files, inputs)) for keeper in (0, 1)}
    rig.kill(1)
    rig.wipe(1)
    rig.start(1)
    rig.ready()
    assert not writer.ledger.commit(writer.epoch, 71, writer.chain[-1], hash_of(files.record), acks)
    rig.kill(2)
    eventually(lambda: deleted.ledger.delete() or True)
    writer.write(40)
    rig.start(2)
    writer.write(20)
    rig.ready()
    assert not list(rig.folder.glob("machines/*/store/deleted*"))
    rig.stop()
    rig.check_copies(writer)
    rig.check_copies(finished)


@pytest.mark.cluster
def test_a_keeper_that_keeps_up_is_not_said_to_be_restoring(rig):
    writer, reports = Writer(rig.cluster), []
    for _ in range(100):
        writer.write(1)
        reports += survey(rig.cluster).values()
    assert len(reports) > 100 and not any(report.restoring for report in reports)


@pytest.mark.cluster
def test_a_keeper_that_cannot_get_an_old_file_is_said_to_be_restoring(rig):
    Writer(rig.cluster).write(16)
    rig.stop()
    for path in rig.folder.glob("machines/*/store/run/steps/*/*.input.*"):
        path.unlink()
    rig.wipe(2)
    rig.start()
    eventually(lambda: (report := survey(rig.cluster).get(2)) and report.ready and "input" in report.reason)
    assert survey(rig.cluster)[2].restoring == 1


@pytest.mark.cluster
def test_a_keeper_acknowledges_only_with_the_whole_checkpoint(rig):
    writer = Writer(rig.cluster)
    rig.kill(2)
    writer.write(8)
    rig.start(2)
    eventually(lambda: writer.put(2, 9, *writer.files(9)))
    held = {path.name.rpartition(".")[0] for path in rig.disk(2).glob("store/run/steps/*/*")}
    assert held >= {"00000005.snapshot"} | {
        f"{s:08}.{k}" for s in range(6, 10) for k in ("record", "aggregate")
    }


@pytest.mark.cluster
def test_rotten_and_lost_files_are_put_back(rig):
    writer = Writer(rig.cluster)
    writer.write(18)
    rig.stop()
    store = rig.disk(0) / "store/run"
    for number, path in enumerate(sorted(store.glob("steps/*/*"))[::3]):
        path.write_bytes(b"rot") if number % 2 else path.unlink()
    with (store / "commits").open("r+b") as log:
        log.seek(200)
        log.write(b"rot")
    (rig.disk(1) / "store/run/label").write_bytes(b"rot")
    rig.start()
    eventually(lambda: writer.check(writer.ledger.history()))
    eventually(lambda: not list(FolderHistory(rig.folder).check_files()))
    rig.stop()
    rig.check_copies(writer)


@pytest.mark.cluster
def test_a_store_that_vanishes_under_a_live_keeper_is_not_vouched_for(rig):
    writer = Writer(rig.cluster)
    writer.write(8)
    rig.ready()
    (rig.disk(0) / "store/run").rename(rig.folder / "gone")
    eventually(lambda: writer.put(0, 9, *writer.files(9)))
    assert list(rig.disk(0).glob("store/run/steps/*/00000005.snapshot.*"))


@pytest.mark.cluster
def test_a_killed_etcd_comes_back_even_while_another_keeper_is_gone(rig):
    writer = Writer(rig.cluster)
    for is_other_gone in (False, True):
        if is_other_gone:
            rig.kill(2)
        pid = rig.etcd_pid(0)
        os.kill(pid, signal.SIGKILL)
        writer.write(3)
        eventually(lambda pid=pid: rig.etcd_pid(0) not in (pid, None))
        if not is_other_gone:
            rig.ready()
    writer.check(writer.ledger.history())


@pytest.mark.cluster
def test_a_member_whose_database_is_ruined_is_left_out(rig):
    writer = Writer(rig.cluster)
    writer.write(3)
    rig.kill(2)
    writer.write(3)
    rig.kill()
    (rig.disk(0) / "etcd/member/snap/db").write_bytes(b"rot" * 9000)
    rig.start()
    writer.write(2)
    rig.ready()
    rig.stop()
    rig.check_copies(writer)


@pytest.mark.cluster
def test_the_log_of_a_stopped_member_is_read_up_to_a_torn_write(rig):
    Writer(rig.cluster).write(3)
    members = {member.name: member.id for member in Etcd(rig.cluster).members()}
    rig.kill()
    folder = rig.disk(0) / "etcd"
    whole = read_disk(folder)
    assert (whole.member, whole.voters) == (members["keeper-0"], set(members.values()))
    assert whole.term >= 2 and whole.index >= whole.commit > 10
    (segment,) = folder.glob("member/wal/*.wal")
    data, draw = segment.read_bytes()[: 1 << 20].rstrip(b"\0"), random.Random(0)
    ranks = set()
    for _ in range(150):
        at = draw.randrange(len(data))
        noise = draw.choice([bytes(512), draw.randbytes(draw.randint(1, 9))])
        segment.write_bytes(data[:at] + noise + draw.choice([b"", data[at + len(noise) :]]))
        torn = read_disk(folder)
        assert torn is None or (torn.member == whole.member and torn.rank <= whole.rank)
        ranks.add(torn and torn.rank)
    assert len(ranks) > 5


@pytest.mark.cluster
def test_a_promotion_after_its_members_removal_makes_no_voter(rig):
    rig.kill(2)
    rig.start(2)
    rig.ready()
    Writer(rig.cluster).write(2)
    rig.kill()
    with mock.patch.object(wal, "_members_after", wraps=wal._members_after) as spy:
        disk = read_disk(rig.disk(0) / "etcd")
    assert len(disk.voters) == 3
    before, promotion = spy.call_args.args
    (learner,) = before.learners
    assert disk.voters == set(map(str, before.voters | {learner}))
    removed = wal._members_after(before, Message(encode_numbers(2 << 3, 1, 3 << 3, learner)))
    assert removed == wal._Members(before.voters)  # all that a snapshot at this point would keep
    assert wal._members_after(removed, promotion) == removed


@pytest.mark.cluster
def test_members_come_back_after_etcd_has_cut_its_log_to_a_snapshot(rig):
    writer, client = Writer(rig.cluster), Etcd(rig.cluster)
    rig.kill(2)
    rig.start(2)  # a change of membership, which the snapshot must carry
    rig.ready()
    with ThreadPoolExecutor(8) as pool:
        write = [etcd.put("filler", b"")]
        list(pool.map(lambda _: eventually(lambda: client.txn([], write, repeatable=True)), range(5200)))
    writer.write(3)
    voters = {member.id for member in client.members()}
    rig.kill()
    assert list(rig.disk(0).glob("etcd/member/snap/*.snap"))
    disk = read_disk(rig.disk(0) / "etcd")
    assert disk.voters == voters and disk.index > 5200
    with mock.patch.object(wal, "TAIL_RECORDS", 50):
        assert read_disk(rig.disk(0) / "etcd") == disk
    rig.wipe(1)
    rig.start()
    writer.write(3)
    rig.ready()
    rig.stop()
    rig.check_copies(writer)


@pytest.mark.cluster
def test_a_replaced_keeper_is_restored_and_the_old_machine_shut_out(rig):
    writer = Writer(rig.cluster)
    writer.write(7)
    assert "still answers" in turncoat("replace-keeper", rig.cluster.path, 1).stderr
    rig.kill()  # so the others cannot go on until the place is filled
    old = rig.folder / "old"
    shutil.copytree(rig.folder / "keys", old / "keys")
    shutil.copy(rig.cluster.path, old)
    rig.disk(1).rename(old / "disk")
    rig.start(0, 2)
    assert turncoat("keepers", rig.cluster.path).returncode == 1
    port = load_cluster(write_local_cluster(rig.folder / "spare", 1)).machines[0].port
    replaced = turncoat("replace-keeper", rig.cluster.path, 1, "--address", "127.0.0.2", "--port", port)
    assert replaced.returncode == 0, replaced.stderr
    rig.start(1)
    writer.write(3)
    eventually(lambda: turncoat("keepers", rig.cluster.path).returncode == 0)
    options = ["--cluster", old / "cluster.toml", "--machine", "1", "--folder", old / "disk"]
    command = [sys.executable, "-m", "turncoat.ledger.keeper", *options]
    returned = subprocess.run(command, capture_output=True, text=True, timeout=LIMIT_S)
    assert returned.returncode == 2
    assert "has been replaced" in returned.stderr
    writer.write(1)
    rig.stop()
    rig.check_copies(writer)
    assert read_label(rig.disk(1) / "store/run").whole == 11


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("[[machine]]\nkeeper = true\nadress = 'a'", "address"),
        ("[[machine]]\nkeeper = true\n[[machine]]\nkeeper = true\naddress = 'b'", "3 or 5"),
        ("[[machine]]\nkeeper = true\n[[machine]]\nport = 7410", "must differ"),
        ("[[machine]]\nkeeper = true\nport = 80", "port"),
        ("[[machine", "TOML"),
    ],
)
def test_a_bad_cluster_file_is_refused_with_its_cause(tmp_path, text, complaint):
    (tmp_path / "cluster.toml").write_text(text)
    result = turncoat("keys", tmp_path / "cluster.toml")
    assert result.returncode == 2
    assert complaint in result.stderr
    assert not (tmp_path / "keys").exists()


@pytest.mark.parametrize(
    ("version", "keepers", "needed"),
    [
        ("3.5.2", 3, "3.5.3"),
        ("3.5.4", 1, "3.5.5"),
        ("3.4.16", 1, "3.4.21"),
        ("3.4.16", 3, ""),
        ("3.4.23", 1, ""),
    ],
)
def test_an_etcd_that_is_known_to_lose_writes_is_refused(tmp_path, monkeypatch, version, keepers, needed):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    with pytest.raises(ClusterError, match=f"Put etcd {needed}") if needed else contextlib.nullcontext():
        check_etcd(keepers)


def test_generating_keys_again_keeps_the_secret_private_and_the_same(tmp_path):
    path = tmp_path / "cluster.toml"
    path.write_bytes(b"\xef\xbb\xbf[[machine]]\r\nkeeper = true\r\n")
    secrets = []
    for _ in range(2):
        assert turncoat("keys", path).returncode == 0
        secrets.append(load_cluster(path).secret)
    assert secrets[0] == secrets[1]
    assert all((tmp_path / "keys" / name).stat().st_mode & 0o077 == 0 for name in ("secret", "node.key"))
