"""An operator may use `sudo` on the keys of nodes that have a user of their own."""

import os

import pytest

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
