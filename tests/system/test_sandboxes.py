"""What the sandboxes of jobs make of the folders around a cluster."""

import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from tests.support import PATIENCE_S
from turncoat.launch import sandboxes
from turncoat.launch.machine import copy_bundle
from turncoat.launch.sandboxes import LAST_SHARING_EDITION, LAST_UNBOUND_EDITION, MARKER_FILE, for_a_job
from turncoat.system import glance
from turncoat.system.processes.programs import start_program
from turncoat.system.sandbox import landlock_version

pytestmark = pytest.mark.skipif(not landlock_version() and not os.environ.get("CI"), reason="needs Landlock")

OPENS = """
import os, sys
os.read(int(sys.argv[3]), 1)
try:
    open(sys.argv[1], sys.argv[2])
except (PermissionError, FileNotFoundError):
    sys.exit(13)
"""
BESIDE_A_HUNG_MOUNT = """
import ctypes, os, sys
from pathlib import Path
from turncoat.launch.sandboxes import for_a_job

root = Path(sys.argv[1])
for mount in (root / "nfs", root / "lab" / "machines" / "1"):
    mount.mkdir(parents=True)
    server = os.open("/dev/fuse", os.O_RDWR)  # which nobody reads
    options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % server
    assert ctypes.CDLL(None).mount(b"hung", bytes(mount), b"fuse", 0, options) == 0
(root / "scratch").symlink_to("nfs/ann")
for disk in (root / "disk", root / "lab" / "machines" / "0"):
    disk.mkdir()
    with for_a_job(root / "lab" / "cluster.toml", disk, disk / "job").rules():
        print("made")
"""


def job_in(root, **options):
    (root / "disk" / "job").mkdir(parents=True, exist_ok=True)
    return for_a_job(root / "lab" / "cluster.toml", root / "disk", root / "disk" / "job", **options)


def opens(sandbox, path, mode="r", meanwhile=lambda: None):
    waits, go = os.pipe()
    command = [sys.executable, "-P", "-c", OPENS, str(path), mode, str(waits)]
    process = start_program(command, pass_fds=[waits], cold=True, sandbox=sandbox)
    meanwhile()
    os.close(go)
    os.close(waits)
    return {0: True, 13: False}[process.wait()]


def make(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch()
    return path


def test_a_cluster_in_a_temporary_folder_cannot_be_written(tmp_path):
    file, data = make(tmp_path / "lab" / "cluster.toml"), make(tmp_path / "data" / "x")
    assert not opens(job_in(tmp_path), file, "a")
    assert opens(job_in(tmp_path), file) and opens(job_in(tmp_path), data)


def test_a_job_reads_the_tokens_that_it_shares_with_others_and_cannot_write_them(tmp_path):
    blob, live, own = (
        make(tmp_path / "disk/blobs/tokens"),
        tmp_path / "disk/live",
        tmp_path / "disk/job/bundle",
    )
    live.mkdir()
    (live / "x").symlink_to(blob)
    sandbox = job_in(tmp_path, blobs=[blob])
    copy_bundle(live, own, linked="x")
    assert (own / "x").samefile(blob) and opens(sandbox, own / "x") and not opens(sandbox, own / "x", "a")


def test_the_secret_of_a_first_run_is_hidden_from_a_job_that_began_before_it(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(make(tmp_path / "state" / "other").parent))
    secret = tmp_path / "state" / "turncoat" / "runs" / "first.secret"
    assert not opens(job_in(tmp_path), secret, meanwhile=lambda: make(secret))


def test_a_machine_beside_this_one_stays_hidden_while_its_disk_hangs(tmp_path, monkeypatch):
    marker, back = make(tmp_path / "far" / "other" / MARKER_FILE), threading.Event()
    (tmp_path / "other").symlink_to(marker.parent)
    assert not opens(job_in(tmp_path), marker)

    def hanging(folder):
        if folder.name == "other":
            back.wait()
        return []

    monkeypatch.setattr(glance, "PATIENCE_S", 0)
    monkeypatch.setattr(sandboxes, "_links_in", hanging)
    try:
        assert not opens(job_in(tmp_path), marker)
    finally:
        back.set()


def test_a_hung_mount_beside_the_cluster_holds_up_no_job(tmp_path):
    apart = ["unshare", "--mount", *(["--map-root-user"] if os.getuid() else [])]
    if not os.access("/dev/fuse", os.W_OK) or subprocess.run([*apart, "true"]).returncode:
        pytest.skip("needs FUSE and a mount namespace")
    command = [*apart, sys.executable, "-c", BESIDE_A_HUNG_MOUNT, tmp_path]
    assert subprocess.check_output(command, timeout=PATIENCE_S).split() == [b"made"] * 2


def test_of_the_blobs_that_its_folder_links_to_a_job_reads_its_own_and_writes_none(tmp_path):
    own, others = (make(tmp_path / "disk" / "blobs" / name) for name in "ab")
    (folder := tmp_path / "disk" / "job").mkdir()
    (folder / "data").symlink_to(own)
    sandbox = for_a_job(tmp_path / "lab" / "cluster.toml", tmp_path / "disk", folder, blobs=[own])
    assert opens(sandbox, folder / "data")
    assert not opens(sandbox, folder / "data", "a") and not opens(sandbox, others)


def test_a_job_from_before_the_sandbox_writes_where_it_did_and_reads_no_key(tmp_path):
    log, key = make(tmp_path / "lab" / "notes" / "my.log"), make(tmp_path / "lab" / "keys" / "secret")
    assert not opens(job_in(tmp_path), log, "a")
    earlier = job_in(tmp_path, edition=LAST_UNBOUND_EDITION)
    assert opens(earlier, log, "a+") and opens(earlier, os.devnull, "r+") and not opens(earlier, key)


def test_a_home_that_hung_at_a_jobs_start_keeps_its_secrets_once_it_is_back(tmp_path, monkeypatch):
    secret, data = make(tmp_path / "home/turncoat/runs/first.secret"), make(tmp_path / "data/x")
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "home"))
    monkeypatch.setattr(sandboxes, "hung_mounts", lambda _: {tmp_path / "home"})
    assert opens(job_in(tmp_path), data) and not opens(job_in(tmp_path), secret)


def test_a_mount_that_a_job_needs_is_not_hidden_for_being_slow(tmp_path, monkeypatch):
    monkeypatch.setattr(sandboxes, "hung_mounts", lambda _: {tmp_path})
    assert opens(job_in(tmp_path), make(tmp_path / "data/x"))


def test_a_job_changes_only_its_own_temporary_files_which_go_when_it_ends(tmp_path):
    heard, told = os.pipe()
    make_one = "import signal, tempfile; print(tempfile.mkstemp()[1], flush=True); signal.pause()"
    owner = start_program([sys.executable, "-c", make_one], (told, 2), cold=True, sandbox=job_in(tmp_path))
    with os.fdopen(heard) as said:
        owned, anyones = Path(said.readline().strip()), make(tmp_path / "data" / "x")
    for path in (owned, anyones):
        assert start_program(["rm", str(path)], cold=True, sandbox=job_in(tmp_path)).wait()
        assert path.exists() and not opens(job_in(tmp_path), path, "w")
    assert opens(job_in(tmp_path, edition=LAST_SHARING_EDITION), anyones, "w")
    owner.send_signal(signal.SIGKILL), owner.wait(), os.close(told)
    assert not owned.exists()
