import contextlib
import select
import shutil
import socket
import subprocess
import sys
import threading

import pytest

from tests.ledger.rig import LIMIT_S, Rig, Writer, eventually
from tests.support import spare_port
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import (
    LOOPBACK,
    load_cluster,
    read_machines,
    replace_machine,
    write_local_cluster,
)
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.local.moving import refresh_local_cluster
from turncoat.ledger.quorum import alone, wal
from turncoat.ledger.replication.health import survey


def test_a_cluster_keeps_a_port_that_a_dying_process_holds_for_a_moment(tmp_path):
    file = write_local_cluster(tmp_path, 1)
    before = read_machines(file)
    threading.Timer(0.2, socket.create_server((LOOPBACK, before[0].http_port)).close).start()
    refresh_local_cluster(file)
    assert read_machines(file) == before


def test_clients_keep_their_addresses_if_only_a_port_between_etcds_members_is_taken(tmp_path):
    file = write_local_cluster(tmp_path, 1)
    [before] = read_machines(file)
    with socket.create_server((LOOPBACK, before.peer_port)):
        refresh_local_cluster(file)
    [after] = read_machines(file)
    assert after.http_port == before.http_port
    assert after.peer_port != before.peer_port


@pytest.mark.cluster
def test_a_backup_starts_at_other_addresses_and_never_dials_its_original(rig, tmp_path_factory):
    (writer := Writer(rig.cluster)).write(3)
    rig.stop()
    keepers = rig.cluster.keepers
    with contextlib.closing(Rig(tmp_path_factory.mktemp("copy"), len(keepers))) as copy:
        for name in ("keys", "machines"):
            shutil.copytree(rig.folder / name, copy.folder / name, dirs_exist_ok=True)
        copy.cluster = load_cluster(copy.cluster.path)
        copy.start()
        copy.ready()
        copy.stop()
        with contextlib.ExitStack() as stack:
            ports = [machine.peer_port for machine in rig.cluster.machines]
            listeners = [stack.enter_context(socket.create_server((LOOPBACK, port))) for port in ports]
            copy.start()
            copy.ready()
            assert select.select(listeners, [], [], 0)[0] == []
        rig.start()
        rig.ready()
        with contextlib.closing(Ledger(copy.cluster, writer.run)) as ledger:
            writer.check(ledger.history())
            ledger.delete()
        writer.write(2)
        writer.check(writer.ledger.history())


@pytest.mark.cluster
def test_a_move_is_whole_or_changes_nothing_even_if_the_database_keeps_the_old_address(rig, monkeypatch):
    def state():
        return rig.cluster.path.read_text(), [wal.read_disk(folder) for folder in folders]

    (writer := Writer(rig.cluster)).write(3)
    rig.stop()
    folders, read = [rig.disk(k) / "etcd" for k in rig.cluster.keepers], wal.read_database
    urls = {member: url for folder in folders for member, url in read(folder).urls.items()}
    monkeypatch.setattr(
        wal, "read_database", lambda folder: read(folder)._replace(urls=urls)
    )  # as 3.5.16 does
    before = state()
    with socket.create_server((LOOPBACK, rig.cluster.machines[0].peer_port)):
        with monkeypatch.context() as patch, pytest.raises(ClusterError):
            patch.setattr(alone.Etcd, "move", lambda *_: None)
            refresh_local_cluster(rig.cluster.path)
        assert state() == before
        for folder in folders:  # as after a crash between a move's two renames
            (folder / alone.DRAFT).mkdir()
            (folder / "member").rename(folder / alone.DRAFT / alone.FORMER)
        refresh_local_cluster(rig.cluster.path)
        rig.cluster = load_cluster(rig.cluster.path)
        rig.start()
        rig.ready()
    with contextlib.closing(Ledger(rig.cluster, writer.run)) as ledger:
        writer.check(ledger.history())


@pytest.mark.cluster
def test_a_replaced_machine_that_boots_while_there_is_no_quorum_exits_and_starts_nobody(rig):
    rig.kill()
    shutil.copytree(rig.folder / "keys", (old := rig.folder / "old") / "keys")
    shutil.copy(rig.cluster.path, old)
    replace_machine(rig.cluster.path, 0, None, spare_port(rig.cluster))
    rig.start(1, 2)
    options = ["--cluster", old / "cluster.toml", "--machine", "0", "--folder", rig.disk(0)]
    command = [sys.executable, "-m", "turncoat.ledger.keeper", *options]
    returned = subprocess.run(command, capture_output=True, text=True, timeout=LIMIT_S)
    assert returned.returncode == 2 and "has been replaced" in returned.stderr
    eventually(lambda: len(survey(rig.cluster)) == 2)
    assert [report.role for report in survey(rig.cluster).values()] == ["waiting"] * 2
