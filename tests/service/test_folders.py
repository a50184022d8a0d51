"""Commands touch only their own cluster and their own files, and the manual's backup can be restored."""

import os
import shutil
import subprocess
from contextlib import contextmanager

import pytest

from tests.command import COMMAND
from tests.service.lasting import ENDLESS, Lasting, lasting_cluster
from tests.support import eventually
from turncoat import Client, Run
from turncoat.ledger.cluster import write_local_cluster
from turncoat.ledger.errors import ClusterError
from turncoat.queue.errors import NotNow
from turncoat.queue.files.own_folders import is_of_a_job
from turncoat.server.node import refuse_others_files


@contextmanager
def running_node(cluster, folder, *flags):
    node = subprocess.Popen([*COMMAND, "node", "--cluster", cluster.out, "--folder", folder, *flags])
    try:
        cluster.admin.queue()
        yield
    finally:
        node.terminate()
        assert node.wait() == 0


def own_file(path):
    path.parent.mkdir(parents=True)
    path.write_text("mine")
    os.utime(path.parent, (0, 0))
    return path


@pytest.mark.parametrize("name", ["runs/first", "logs/2026", "etcd/member", "runs/1-20261130"])
def test_a_node_refuses_a_folder_with_files_that_it_would_take_for_its_own(tmp_path, name):
    file, mine = write_local_cluster(tmp_path, 1), own_file(tmp_path / name / "notes")
    said = Lasting(tmp_path).turncoat("node", "--cluster", file, "--folder", tmp_path, code=2)
    assert "no node made" in said and mine.exists()


@pytest.mark.parametrize("namesake", ["keeper/notes", "machine.json"])
def test_a_namesake_of_its_marks_does_not_make_a_folder_a_nodes(tmp_path, namesake):
    own_file(tmp_path / "srv" / namesake)
    own_file(tmp_path / "srv/etcd/backup.db")
    with pytest.raises(ClusterError, match="no node made"):
        refuse_others_files(tmp_path / "srv")


def test_a_folder_that_has_only_just_been_made_is_nobodys_yet(tmp_path):
    (folder := tmp_path / "7-0123abcd").mkdir()
    assert not is_of_a_job(folder, empty_for_s=3600)
    os.utime(folder, (0, 0))
    assert is_of_a_job(folder, empty_for_s=3600)


@pytest.mark.cluster
def test_a_node_leaves_alone_what_is_put_in_its_folder_later_and_up_leaves_the_node_alone(tmp_path):
    cluster, disk = Lasting(tmp_path), tmp_path / "disk"
    file = write_local_cluster(cluster.out, 1)
    before = file.read_bytes()
    names = "runs/first", "logs/2026", "runs/1-20261130", "logs/17-9c41be07"
    with running_node(cluster, disk):
        mine = [own_file(disk / name / "notes") for name in names]
        mine.append(own_file(disk / "runs/7-0123abcd/machines/notes"))
        stale = own_file(disk / "logs/7-0123abcd/host.log")
        try:
            assert "runs under `turncoat node`" in cluster.on("up", code=2)
        finally:
            cluster.on("down")
        assert file.read_bytes() == before
        cluster.admin.wait(*cluster.admin.submit(cluster.spec))
        eventually(lambda: not stale.exists())
    assert all(path.exists() for path in mine)


@pytest.mark.cluster
def test_a_cluster_whose_node_runs_on_a_copy_of_its_disk_is_up_and_a_copy_of_its_file_is_not(tmp_path):
    cluster = Lasting(tmp_path)
    write_local_cluster(cluster.out, 1)
    with running_node(cluster, cluster.out / "machines/0"):
        pass
    shutil.copytree(cluster.out, tmp_path / "copy")
    with running_node(cluster, tmp_path / "copy/machines/0"):
        shutil.copytree(cluster.out, tmp_path / "backup")
        assert "ready" in cluster.turncoat("keepers", cluster.out / "cluster.toml")
        with pytest.raises(NotNow, match="is not up"):
            Client(tmp_path / "backup", patience_s=0).queue()


@pytest.mark.cluster
def test_a_clusters_backup_is_restored_whole_and_is_never_taken_for_its_original(tmp_path):
    archive = tmp_path / "lab.tar"
    with lasting_cluster(tmp_path, "--machines", 3) as cluster:
        token = cluster.admin.add_token("ann")
        [done], [under_way] = (
            cluster.admin.submit(cluster.spec, machines=3),
            cluster.admin.submit(cluster.spec, [ENDLESS]),
        )
        cluster.admin.wait(done)
        step = cluster.await_job(under_way, lambda job: job.step > 3).step
        cluster.on("down")
        subprocess.run(["tar", "-cf", archive, "-C", cluster.out, "."], check=True)
        (restored := tmp_path / "restored").mkdir()
        subprocess.run(["tar", "-xf", archive, "-C", restored], check=True)

        cluster.on("up")
        cluster.admin.cancel(under_way)
        with pytest.raises(NotNow, match="is not up"):
            Client(restored, patience_s=0).delete(done)
        assert "is not up" in cluster.turncoat("keepers", restored / "cluster.toml", code=1)
        ann = Client(restored, token, patience_s=120)
        try:
            cluster.turncoat("up", "--cluster", restored)
            eventually(lambda: ann.job(under_way).step > step + 3 and ann.job(under_way).state == "running")
            for job in (done, under_way):
                assert Run(ann.fetch(job, tmp_path / job)).verify()
        finally:
            cluster.turncoat("down", "--cluster", restored)
        assert [job.state for job in cluster.admin.queue()] == ["finished", "cancelled"]

    for keeper in range(3):  # as if etcd's folders had been copied before the stores
        shutil.rmtree(etcd := restored / f"machines/{keeper}/etcd")
        subprocess.run(["tar", "-xf", archive, "-C", restored, f"./{etcd.relative_to(restored)}"], check=True)
    try:
        assert "copied while it was up" in cluster.turncoat("up", "--cluster", restored, code=2)
    finally:
        cluster.turncoat("down", "--cluster", restored)
