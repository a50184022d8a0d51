"""Real nodes in mount namespaces, beside a home folder that hangs and on a disk that fills."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from turncoat.system.sandbox import landlock_version

APART = ["unshare", "--mount", *(["--map-root-user"] if os.getuid() else [])]
PRELUDE = """
import ctypes, os, shutil, sys
from pathlib import Path
from tests.service.lasting import ENDLESS, lasting_cluster
from tests.support import eventually

root, mount = Path(sys.argv[1]), ctypes.CDLL(None).mount
"""
HUNG_HOME = """
from turncoat.ledger.quorum.member import find_etcd

os.environ["PATH"] += f":{find_etcd().parent}"  # or it would be fetched into the new home
(homes := root / "homes").mkdir(), (homes / "ann").mkdir(), (root / "home").symlink_to("homes/ann")
for name in ("XDG_STATE_HOME", "XDG_CACHE_HOME", "XDG_CONFIG_HOME", "HF_HOME", "TORCH_HOME"):
    os.environ.pop(name, None)
os.environ["HOME"] = str(root / "home")
with lasting_cluster(root, "--machines", 1) as cluster, open("/dev/fuse", "r+b", 0) as server:  # unread
    options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % server.fileno()
    cluster.spec.with_name("mean.py").write_text("def defend(rows): return rows.mean(0)")
    cluster.spec.with_name("line.py").write_text(
        "import torch\\ndef build(shape, classes): return torch.nn.Linear(shape[0], classes)"
    )
    os.environ["HOME"] = str(root / "the client's")
    assert not mount(b"hung", bytes(homes), b"fuse", 0, options)
    for settings in ([], ["defense.file=mean.py", "model={file='line.py'}"]):
        [job] = cluster.admin.submit(cluster.spec, settings)
        assert (view := cluster.await_job(job, lambda view: view.over)).state == "finished", view.reason
"""
FULL_DISK = """
assert not mount(b"small", bytes(root), b"tmpfs", 0, b"size=1500m")
(log := root / "large.log").touch()
with lasting_cluster(root, "--machines", 1) as cluster:
    [job] = cluster.admin.submit(cluster.spec, [ENDLESS])
    cluster.await_job(job, lambda view: view.step > 0)
    with log.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(root).free - (50 << 20))
    step = cluster.await_job(job, lambda view: view.state == "stalled" and "full" in view.reason).step
    log.unlink()
    cluster.await_job(job, lambda view: view.step > step + 5)
"""
FILLED_WHILE_DOWN = """
with lasting_cluster(root, "--machines", 3) as cluster:
    [job] = cluster.admin.submit(cluster.spec, machines=3)
    cluster.await_job(job, lambda view: view.over)
    cluster.on("down")
    (disks := cluster.out / "machines").rename(root / "before"), disks.mkdir()
    assert not mount(b"small", bytes(disks), b"tmpfs", 0, b"size=600m")
    shutil.copytree(root / "before", disks, symlinks=True, dirs_exist_ok=True), shutil.rmtree(root / "before")
    with (disks / "large").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disks).free)
    cluster.on("up")
    assert list(disks.glob("*/store/*/steps"))
    cluster.admin.delete(job)
    eventually(lambda: not list(disks.glob("*/store/*/steps")))
"""

pytestmark = pytest.mark.cluster


def run_apart(script, root):
    if not landlock_version() or subprocess.run([*APART, "true"]).returncode:
        pytest.skip("needs Landlock and a mount namespace")
    command = [*APART, sys.executable, "-c", PRELUDE + script, root]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs FUSE")
def test_jobs_run_while_the_home_folder_of_their_node_hangs(tmp_path):
    run_apart(HUNG_HOME, tmp_path)


def test_a_job_that_stalled_on_a_full_disk_goes_on_once_a_file_above_its_node_is_deleted(tmp_path):
    run_apart(FULL_DISK, tmp_path)


def test_a_cluster_whose_disks_filled_while_it_was_down_starts_and_deletes_a_job(tmp_path):
    run_apart(FILLED_WHILE_DOWN, tmp_path)
