"""Which members start after all have stopped."""

import itertools

import pytest
from msgspec.structs import replace

from turncoat.ledger.cluster import KeeperSet
from turncoat.ledger.network.messages import Report
from turncoat.ledger.quorum.plan import RestartPlan, awaited, plan_restart
from turncoat.ledger.quorum.wal import Disk


def disk(member, index, term=2, commit=0, voters="abc"):
    return Disk(member=member, term=term, index=index, commit=commit, voters=frozenset(voters))


def plan(*disks, has_stores=False):
    return plan_restart(
        {k: Report(role="waiting", disk=d, has_stores=has_stores) for k, d in enumerate(disks)}
    )


def test_a_cluster_that_never_elected_a_leader_begins_anew():
    assert (
        plan(None, None, None)
        == plan(disk("a", 3, term=1), None, None)
        == RestartPlan([0, 1, 2], is_new=True)
    )


def test_no_cluster_begins_over_stored_runs():
    assert plan(None, None, None, has_stores=True).start == []


def test_one_disk_of_three_starts_nothing():
    refused = plan(disk("a", 9), None, disk("old", 5))
    assert refused.start == []
    assert "1, 2" in refused.reason


def test_the_survivor_of_two_voters_goes_on_unless_another_disk_knows_more():
    survivor = disk("b", 9, commit=8, voters="ab")
    assert plan(None, survivor, disk("old", 5)) == RestartPlan([1], is_alone=True)
    assert plan(None, survivor, disk("c", 10, commit=8, voters="ab")).start == []


def test_a_disk_that_etcd_fails_on_is_left_out_but_never_taken_for_a_new_one():
    def started(failing):
        return plan_restart(
            {
                k: Report(role="waiting", disk=disk(m, 9 - k), fails_to_start=m in failing)
                for k, m in enumerate("abc")
            }
        )

    assert started("a") == RestartPlan([1, 2])
    assert started("abc") == RestartPlan([0, 1])


def test_a_higher_term_beats_a_longer_log():
    assert plan(disk("a", 90), disk("b", 50, term=3), disk("c", 60, term=3)).start == [2, 1]


def test_a_learner_does_not_start_however_long_its_log():
    assert plan(*(disk(m, i, voters="ab") for m, i in zip("abc", (7, 8, 9), strict=True))).start == [1, 0]


def test_the_best_disk_starts_with_a_voter_that_it_knows():
    unaware = disk("a", 9, commit=6, voters="ab")
    assert plan(unaware, disk("b", 7, commit=6, voters="ab"), disk("c", 8, commit=7)).start == [0, 1]


@pytest.mark.parametrize("members", ["abc", "abcde"])
def test_every_election_among_the_started_needs_a_disk_with_the_committed_write(members):
    majority, everyone = len(members) // 2 + 1, range(len(members))
    for holders in itertools.combinations(everyone, majority):
        for bad in itertools.combinations(everyone, majority - 1):
            for is_empty in (False, True):
                logs = [1 if k in bad else 9 if k in holders else 8 for k in everyone]
                disks = [
                    None if is_empty and k in bad else disk(members[k], logs[k], voters=members)
                    for k in everyone
                ]
                started = plan(*disks).start
                assert len(started) == majority
                assert any(logs[k] == 9 for k in started)


def test_no_disk_that_has_moved_starts_as_it_is_and_no_two_parts_start_apart():
    def started(members, moved, absent=()):
        reports = {
            k: Report(role="waiting", disk=disk(m, 9 - k, voters=members), has_moved=m in moved)
            for k, m in enumerate(members)
            if m not in absent
        }
        return plan_restart(reports, len(absent))

    alone = RestartPlan([0], is_alone=True, moves=True)
    assert started("abc", "abc") == started("abc", "b") == started("abcde", "ab") == alone
    assert started("abc", "c") == RestartPlan([0, 1])
    assert started("abcde", "a") == started("abcde", "a", absent="a") == RestartPlan([1, 2, 3], term=1)
    assert "every keeper must answer" in started("abcde", "ab", absent="a").reason


def test_a_machine_that_was_replaced_does_not_answer_for_its_successor():
    def started(*knows):
        reports = [
            Report(role="waiting", disk=disk(m, 9), replaced={1: n})
            for m, n in zip("abc", knows, strict=True)
        ]
        return plan_restart(dict(enumerate(reports))).start

    assert started(0, 0, 1) == started(1, 0, 0) == []
    assert started(0, 1, 1) == started(0, 1, 0) == [0, 1]


def test_the_best_disk_is_told_of_a_removal_that_only_the_removed_one_knows_to_be_committed():
    """Or it would wait for three votes of four, where two start."""
    stayers = [disk(member, 9, commit=7, voters="abcd") for member in "abc"]
    assert plan(*stayers, disk("d", 9, commit=8, voters="abc")) == RestartPlan([0, 1], commit=8)


def test_a_newer_disk_that_answers_is_not_outvoted_by_two_old_ones():
    old = disk("a", 5), disk("b", 5)
    assert plan(*old, disk("c", 9, commit=9)).start[0] == 2
    assert plan(*old, replace(disk("z", 9, commit=9, voters="xyz"), known=frozenset("abcxyz"))).start == []


@pytest.mark.parametrize("role", ["joining", "leaving"])
@pytest.mark.parametrize(
    ("voters", "silent", "counted"),
    [
        pytest.param("abc", [2], [2], id="a keeper"),
        pytest.param("abcd", [2], [2], id="a keeper among four voters"),
        pytest.param("abc", [3, 4], [], id="two without a vote"),
        pytest.param("abcd", [3, 4], [], id="the fourth of four voters"),
        pytest.param("abd", [3], [3], id="one of three voters"),
        pytest.param("abde", [3, 4], [3, 4], id="two of four voters"),
        pytest.param("abcde", [4], [4], id="one of five voters"),
        pytest.param("abcde", [3, 4], [3, 4], id="two of five voters"),
    ],
)
def test_a_restart_in_a_change_allows_for_each_silent_one_that_matters(role, voters, silent, counted):
    reports = {
        k: Report(role="waiting", disk=disk(member, 9, voters=voters))
        for k, member in enumerate("abcde")
        if k not in silent
    }
    assert sorted(awaited(KeeperSet([0, 1, 2], **{role: [3, 4]}), reports)) == counted
