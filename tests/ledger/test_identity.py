"""A keeper's disk is tied to its machine, its cluster and that cluster's history."""

import contextlib
import shutil
import socket
import subprocess
import sys
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.ledger.rig import LIMIT_S, Rig, Writer, eventually
from tests.support import spare_port
from tests.test_known_issues import holds, known
from turncoat.ledger.cluster import (
    LOOPBACK,
    read_machines,
    write_local_cluster,
    write_machines,
)
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.local.moving import refresh_local_cluster
from turncoat.ledger.quorum.wal import stamp_of
from turncoat.ledger.trust import keys
from turncoat.ledger.trust.signing import secret_of_job, signing_secret
from turncoat.protocol.statements import Signer, key_seed
from turncoat.system.claims import Claims
from turncoat.system.files import FolderBusy


def refusal(cluster_file, machine, folder):
    options = ["--cluster", cluster_file, "--machine", str(machine), "--folder", folder]
    command = [sys.executable, "-m", "turncoat.ledger.keeper", *options]
    before = stamp_of(folder / "etcd")
    ended = subprocess.run(command, capture_output=True, text=True, timeout=LIMIT_S)
    assert (ended.returncode, stamp_of(folder / "etcd")) == (2, before), ended.stderr
    return ended.stderr


def as_of_earlier_releases(*disks):
    for disk in disks:
        (disk / "keeper/identity").unlink(missing_ok=True)


def write_and_stop(rig, steps):
    rig.start()
    rig.ready()
    Writer(rig.cluster, "other").write(steps)
    rig.stop()


@pytest.mark.cluster
@pytest.mark.parametrize("is_old", [False, True], ids=["marked", "of an earlier release"])
@pytest.mark.parametrize("whose", ["another cluster", "a copy"])
def test_a_wrong_disk_with_a_longer_log_neither_erases_nor_is_erased(rig, whose, is_old, tmp_path_factory):
    writer = Writer(rig.cluster)
    rig.stop()
    with contextlib.closing(Rig(tmp_path_factory.mktemp("other"))) as other:
        if whose == "a copy":
            shutil.copytree(rig.folder / "machines", other.folder / "machines")
            (other.folder / ".moving").touch()
            refresh_local_cluster(other.cluster.path)
            other.cluster = other.cluster.reread()
        write_and_stop(other, 60)
    rig.start()
    writer.write(3)
    rig.ready()
    rig.stop()
    if is_old:
        as_of_earlier_releases(other.disk(0), *map(rig.disk, range(3)))
    rig.start(1, 2)
    assert "Nothing on it was changed" in refusal(rig.cluster.path, 0, other.disk(0))
    rig.start(0)
    assert eventually(writer.ledger.read).step == 3
    rig.ready()
    rig.stop()
    rig.check_copies(writer)


@pytest.mark.cluster
def test_the_one_current_disk_is_not_wiped_for_a_majority_of_old_ones(rig):
    rig.stop()
    put_back = [rig.save_disk(keeper) for keeper in range(3)]
    write_and_stop(rig, 3)
    current = rig.disk(2).rename(rig.folder / "current")
    rig.disk(2).mkdir()
    for each in put_back:
        each()
    write_and_stop(rig, 0)
    rig.start()
    rig.ready()
    rig.stop(2)
    assert "do not know" in refusal(rig.cluster.path, 2, current)


@pytest.mark.cluster
@known("they are byte for byte the disks of a cluster that stopped earlier")
def test_two_old_disks_and_an_empty_one_take_no_step_back(rig):
    writer = Writer(rig.cluster)
    writer.write(1)
    rig.ready()
    rig.stop()
    put_back = [rig.save_disk(keeper) for keeper in (0, 1)]
    rig.start()
    writer.write(2)
    rig.ready()
    rig.stop()
    for each in put_back:
        each()
    rig.wipe(2)
    rig.start()
    holds(eventually(writer.ledger.read).step == 3)


@pytest.mark.cluster
@pytest.mark.parametrize("is_old", [False, True], ids=["marked", "of an earlier release"])
def test_another_keepers_disk_is_refused_by_name(rig, is_old):
    rig.stop()
    if is_old:
        as_of_earlier_releases(rig.disk(1))
    assert "the disk of keeper 1, not 0" in refusal(rig.cluster.path, 0, rig.disk(1))


@pytest.mark.cluster
def test_the_keepers_of_a_started_cluster_cannot_change(rig):
    rig.stop(2)
    changed = shutil.copytree(rig.folder / "keys", rig.folder / "changed/keys").with_name("cluster.toml")
    *same, last = rig.cluster.machines
    write_machines(changed, [*same, replace(last, keeper=False), replace(last, port=spare_port(rig.cluster))])
    assert "cannot change" in refusal(changed, 3, rig.disk(3))
    rig.stop()
    assert "cannot change" in refusal(changed, 0, rig.disk(0))


def test_a_cluster_and_its_copy_that_start_together_get_ports_of_their_own(tmp_path):
    files = [write_local_cluster(tmp_path / "a", 3)]
    files.append(shutil.copytree(tmp_path / "a", tmp_path / "b") / files[0].name)
    before = read_machines(files[0])
    with contextlib.closing(Claims()) as first, contextlib.closing(Claims()) as second:
        refresh_local_cluster(files[0], first)
        refresh_local_cluster(files[1], second)
    ports = [{port for m in read_machines(file) for port in (m.port, m.peer_port)} for file in files]
    assert read_machines(files[0]) == before and not ports[0] & ports[1]


@pytest.mark.cluster
def test_the_ports_of_a_cluster_whose_keepers_run_are_not_moved(rig):
    before = rig.cluster.path.read_bytes()
    with pytest.raises(FolderBusy):
        refresh_local_cluster(rig.cluster.path)
    assert rig.cluster.path.read_bytes() == before


@pytest.mark.cluster
def test_a_move_that_cannot_be_made_leaves_the_cluster_file_alone(rig):
    rig.stop()
    rig.wipe(0)
    rig.wipe(1)
    before = rig.cluster.path.read_bytes()
    with socket.create_server((LOOPBACK, rig.cluster.machines[0].peer_port)), pytest.raises(ValueError):
        refresh_local_cluster(rig.cluster.path)
    assert rig.cluster.path.read_bytes() == before


def test_a_rotation_writes_over_no_retired_secret(tmp_path):
    used = []
    for turn in range(3):
        used.append(keys.write_secret(tmp_path / keys.SECRET_NAME))
        if turn == 2:
            keys.retired_files(tmp_path)[0].unlink()
        keys.retire_secret(tmp_path)
    assert [keys.read_secret(path) for path in keys.retired_files(tmp_path)] == used[1:]


def test_a_job_whose_retired_secret_is_gone_says_where_it_belongs_and_goes_on_once_it_is_back(tmp_path):
    folder = tmp_path / keys.KEYS_FOLDER
    secret = secret_of_job(keys.write_secret(folder / keys.SECRET_NAME), "1-job")
    manifest = SimpleNamespace(run="1-job", public_keys=[Signer(key_seed(secret, "1-job", 0)).public])
    keys.retire_secret(folder)
    keys.write_secret(folder / keys.SECRET_NAME)
    (folder / keys.RETIRED_FOLDER).rename(tmp_path / "backup")
    with pytest.raises(ClusterError, match="keys/retired"):
        signing_secret(tmp_path, manifest)
    (tmp_path / "backup").rename(folder / keys.RETIRED_FOLDER)
    assert signing_secret(tmp_path, manifest) == secret
