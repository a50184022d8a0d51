"""Somebody else's `keys/` is neither written nor deleted."""

from unittest.mock import Mock

import pytest

from tests.service.lasting import Lasting
from turncoat.cli import keepers
from turncoat.launch.local import FALSE_START_FILE
from turncoat.ledger.cluster import LOOPBACK, write_local_cluster
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.replication import health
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


def test_a_run_leaves_a_cluster_alone_that_took_the_folder_of_a_killed_one(tmp_path):
    cluster = Lasting(tmp_path)
    write_local_cluster(cluster.out, 1)
    (cluster.out / FALSE_START_FILE).touch()
    (jobs := cluster.out / "machines/0/node").mkdir(parents=True)
    assert "and no run" in cluster.turncoat("run", cluster.spec, "--out", cluster.out, code=2)
    assert jobs.exists()


def test_a_stopped_copy_gets_new_keys_while_its_original_answers(tmp_path, monkeypatch):
    file = write_local_cluster(tmp_path, 1)
    (tmp_path / "machines/0/keeper").mkdir(parents=True)
    monkeypatch.setattr(health, "survey", lambda _: {0: Mock()})
    keepers.keys(file, rotate=True)
    assert (tmp_path / "keys/rotated").exists()
