"""A rejoining keeper acknowledges steps from its member's promotion on, and not before."""

from types import SimpleNamespace

import pytest

from turncoat.ledger.cluster import KeeperSet, load_cluster, write_local_cluster
from turncoat.ledger.etcd import Member
from turncoat.ledger.gateway import Refused
from turncoat.ledger.quorum.member import member_name
from turncoat.ledger.quorum.rejoin import EtcdMembership
from turncoat.ledger.replication.identity import DiskOwner


def refuse(_):
    raise Refused("etcdserver: can only promote a learner member which is in sync with leader")


@pytest.mark.parametrize(
    ("is_learner", "promote", "acknowledges"),
    [(True, lambda _: None, True), (True, refuse, False), (False, pytest.fail, False)],
    ids=["promoted", "refused", "an old list still has its last member"],
)
def test_only_etcds_answer_to_the_promotion_counts(tmp_path, is_learner, promote, acknowledges):
    cluster = load_cluster(write_local_cluster(tmp_path, 3, keepers=3))
    membership = EtcdMembership(cluster, 1, tmp_path, lambda: False, DiskOwner(cluster, 1, tmp_path))
    listed = Member("7", member_name(1), [cluster.machines[1].peer_url], is_learner)
    membership.role, membership._etcd = "learner", SimpleNamespace(members=lambda: [listed], promote=promote)
    membership._seek_promotion()
    assert (membership.has_voted, membership.is_serving) == (acknowledges, False)


@pytest.mark.parametrize("is_stopping", [False, True])
def test_a_former_keeper_that_is_named_again_does_not_join_on_its_way_out(tmp_path, is_stopping):
    cluster = load_cluster(write_local_cluster(tmp_path, 5, keepers=3))
    membership = EtcdMembership(cluster, 3, tmp_path, lambda: False, DiskOwner(cluster, 3, tmp_path))
    cluster.follow(known := KeeperSet([0, 1, 2], joining=[3, 4], version=6))
    told = SimpleNamespace(keeper_set=known)
    membership._keepers = SimpleNamespace(reports=lambda keepers: dict.fromkeys(keepers, told))
    membership.is_stopping = is_stopping
    assert membership._may_join() != is_stopping
