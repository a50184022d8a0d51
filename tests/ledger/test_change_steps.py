"""Which member leaves etcd next, and when a change of keepers ends."""

import pytest

from turncoat.ledger.cluster import KeeperSet, Machine
from turncoat.ledger.etcd import Member
from turncoat.ledger.network.messages import Report
from turncoat.ledger.quorum.change import completed, member_to_remove

FIVE = [0, 1, 2, 3, 4]
MACHINES = [Machine(port=7400 + 100 * k) for k in FIVE]
TO_THREE = KeeperSet([0, 1, 2], leaving=[3, 4], version=2)
TO_FIVE = KeeperSet([0, 1, 2], joining=[3, 4], version=2)


def members(voters, learners=()):
    return [Member(str(k), f"keeper-{k}", [], k in learners) for k in (*voters, *learners)]


def ready(keepers):
    return {k: Report(role="voter", ready=True, whole_at=2) for k in keepers}


@pytest.mark.parametrize(
    ("voters", "learners", "live", "goes"),
    [
        pytest.param(FIVE, [], FIVE, "3", id="all are up"),
        pytest.param(FIVE, [], [0, 1, 2, 3], "4", id="a dead one first"),
        pytest.param(FIVE, [], [0, 1, 3, 4], None, id="a live one stays for a dead keeper"),
        pytest.param([0, 1, 3, 4], [2], FIVE, None, id="and for one that rejoins"),
        pytest.param(FIVE, [], [0, 1, 3], "4", id="three of the other four are up"),
        pytest.param(FIVE, [], [0, 1], None, id="two of the other four are up"),
        pytest.param([0, 1, 2, 3], [], [0], None, id="one of the other three is up"),
        pytest.param([0, 1, 2], [4], [0, 1], "4", id="a learner has no vote to lose"),
    ],
)
def test_a_member_goes_only_if_the_rest_have_a_live_majority(voters, learners, live, goes):
    member = member_to_remove(TO_THREE, members(voters, learners), MACHINES, ready(live))
    assert (member and member.id) == goes


@pytest.mark.parametrize(
    ("known", "voters", "learners"),
    [
        (TO_THREE, FIVE, []),
        (TO_THREE, [0, 1, 2, 4], []),
        (TO_THREE, [0, 1, 2], [4]),
        (TO_THREE, [0, 1, 4], []),
        (TO_FIVE, [0, 1, 2, 3], []),
        (TO_FIVE, [0, 1, 2, 3], [4]),
    ],
)
def test_a_change_ends_only_once_the_wanted_keepers_are_all_of_etcd(known, voters, learners):
    assert completed(known, members(voters, learners), MACHINES, ready(FIVE)) is None
    last = completed(known, members(known.wanted), MACHINES, ready(FIVE))
    assert last == KeeperSet(known.wanted, version=3)
