"""An operator may use `sudo` on the keys and the cluster file of nodes that have a user of their own."""

import os

import pytest

from turncoat.ledger.cluster import Machine, read_machines, write_machines
from turncoat.ledger.trust.keys import retire_secret, write_keys

NODES = 4321, 4322


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("rotates", [False, True])
def test_what_root_writes_there_belongs_to_that_user(tmp_path, rotates):
    write_keys(keys := tmp_path / "keys", ["10.0.0.1"])
    for path in [keys, *keys.iterdir()]:
        os.chown(path, *NODES)
    if rotates:
        retire_secret(keys)
    assert write_keys(keys, ["10.0.0.2"])
    assert {(path.stat().st_uid, path.stat().st_gid) for path in keys.rglob("*")} == {NODES}


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("mode", [0o600, 0o664])
def test_a_cluster_file_that_root_rewrites_keeps_its_owner_and_mode(tmp_path, mode):
    write_machines(file := tmp_path / "cluster.toml", [Machine(port=7000, keeper=True)])
    os.chown(file, *NODES)
    file.chmod(mode)
    write_machines(file, [Machine(port=7100, keeper=True)])
    assert [machine.port for machine in read_machines(file)] == [7100]
    assert (file.stat().st_uid, file.stat().st_gid, file.stat().st_mode & 0o777) == (*NODES, mode)
