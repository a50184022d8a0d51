"""Somebody else's `keys/` is neither written nor deleted."""

import pytest

from turncoat.ledger.cluster import LOOPBACK
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.trust.keys import write_keys
from turncoat.ledger.trust.signing import drop_keys, passing_keys


def test_a_folder_of_other_keys_is_refused_and_kept(tmp_path):
    (folder := tmp_path / "keys").mkdir()
    (folder / "node.key").write_text("mine")
    with pytest.raises(ClusterError, match="no `secret`"):
        write_keys(folder, [LOOPBACK])
    drop_keys(tmp_path, None)
    assert {path.name: path.read_text() for path in folder.iterdir()} == {"node.key": "mine"}


def test_a_run_takes_away_only_the_keys_that_it_wrote(tmp_path):
    with passing_keys(tmp_path):
        pass
    assert not (tmp_path / "keys").exists()
    with passing_keys(tmp_path):
        (mine := tmp_path / "keys/id_ed25519").touch()
    assert list(mine.parent.iterdir()) == [mine]
