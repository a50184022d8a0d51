"""An etcd that does not fit a disk or the running members is refused before anything is changed."""

import subprocess

import pytest

from tests.ledger.rig import Writer, eventually
from tests.ledger.test_identity import refusal
from tests.ledger.test_keepers import turncoat
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.quorum.member import check_etcd, find_etcd
from turncoat.ledger.quorum.wal import stamp_of

SPEC = "workers = 4\nsteps = 2\nmodel.hidden = [8]\n"


@pytest.fixture
def pose_as(tmp_path_factory, monkeypatch):
    """The real etcd, which only tells another version, and takes that version's flags."""
    real, folder = find_etcd(), tmp_path_factory.mktemp("bin")

    def pose(version):
        tell = f'case "$*" in *--version) echo etcd Version: {version}; exit;; esac'
        (folder / "etcd").write_text(f'#!/bin/sh\n{tell}\nexec {real} "$@"\n')
        (folder / "etcd").chmod(0o755)
        monkeypatch.setenv("PATH", str(folder), prepend=":")

    return pose


def minor_of_real_etcd():
    return int(subprocess.check_output([find_etcd(), "--version"], text=True).split(".")[1])


def as_if_written_by_the_next_version(disk):
    database, minor = disk / "etcd/member/snap/db", minor_of_real_etcd()
    old, new = (f"clusterVersion3.{each}.0".encode() for each in (minor, minor + 1))
    assert old in database.read_bytes()
    database.write_bytes(database.read_bytes().replace(old, new))
    return f"has the data of etcd 3.{minor + 1}"


def has_settled(rig):
    wanted = f"clusterVersion3.{minor_of_real_etcd()}.0".encode()
    return all(wanted in (rig.disk(k) / "etcd/member/snap/db").read_bytes() for k in rig.cluster.keepers)


@pytest.mark.cluster
def test_no_command_starts_an_older_etcd_on_a_newer_disk(rig):
    eventually(lambda: has_settled(rig))
    rig.stop()
    cause, before = as_if_written_by_the_next_version(rig.disk(1)), stamp_of(rig.disk(1) / "etcd")
    assert cause in refusal(rig.cluster.path, 1, rig.disk(1))
    for command in (
        ["up", "--cluster", rig.folder],
        ["node", "--cluster", rig.cluster.path, "--machine", 1, "--folder", rig.disk(1)],
    ):
        ended = turncoat(*command)
        assert ended.returncode == 2 and cause in ended.stderr
    assert stamp_of(rig.disk(1) / "etcd") == before


@pytest.mark.cluster
def test_a_run_does_not_go_on_under_an_older_etcd(tmp_path):
    (tmp_path / "spec.toml").write_text(SPEC)
    command = ["run", tmp_path / "spec.toml", "--out", tmp_path / "run", "--machines", 1]
    assert (ran := turncoat(*command)).returncode == 0, ran.stderr
    disk = tmp_path / "run/machines/0"
    cause, before = as_if_written_by_the_next_version(disk), stamp_of(disk / "etcd")
    ended = turncoat(*command, "--set", "steps=4")
    assert ended.returncode == 2 and cause in " ".join(ended.stderr.split())
    assert stamp_of(disk / "etcd") == before


@pytest.mark.cluster
@pytest.mark.parametrize("has_disk", [True, False])
def test_a_keeper_whose_etcd_does_not_fit_the_others_keeps_its_member(rig, pose_as, has_disk):
    writer = Writer(rig.cluster)
    eventually(lambda: has_settled(rig))
    rig.stop(2)
    members = eventually(Etcd(rig.cluster).members)
    if has_disk:  # on which the version was not yet decided
        database = rig.disk(2) / "etcd/member/snap/db"
        database.write_bytes(database.read_bytes().replace(b"clusterVersion", b"clusterVersioN"))
    else:
        rig.wipe(2)
    pose_as(f"3.{minor_of_real_etcd() + 2}.9")
    assert "the running cluster has the data of etcd" in refusal(rig.cluster.path, 2, rig.disk(2))
    assert eventually(Etcd(rig.cluster).members) == members
    writer.write(1)


@pytest.mark.parametrize(
    ("version", "keepers", "needed"),
    [
        ("3.4.13", 3, "3.4.14"),
        ("3.6.3", 3, "3.6.4"),
        ("3.7.3", 3, "3.7.4"),
        ("3.7.3", 1, "3.7.4"),
    ],
)
def test_a_release_that_fails_to_recover_is_refused_and_its_mended_one_is_not(
    pose_as, version, keepers, needed
):
    pose_as(version)
    with pytest.raises(ClusterError, match=f"Put etcd {needed}"):
        check_etcd(keepers)
    pose_as(needed)
    check_etcd(keepers)
