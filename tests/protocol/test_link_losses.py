"""A link that loses packets is named, whichever way they go, and its partners are not."""

import socket
import struct
from unittest.mock import Mock

import pytest

from tests.protocol.judging import Judging
from turncoat.protocol.timing import Timing
from turncoat.system.tcp import Segments

CALM_REPORTS, SENT = 10, 1000


def report(judging, is_lossy, costs=True):
    """5% are lost between some pairs. If that `costs` anything, their frames travel nearly all the time."""

    def gauges(machine):
        peers = set(judging.machines) - {machine}
        return {"segments": {peer: (SENT, 50 if is_lossy(machine, peer) else 1) for peer in peers}}

    judging.report(gauges, transit=lambda *pair: 0.95 if costs and is_lossy(*pair) else 0.02)


def named(machines, is_lossy, costs=True, reports=20, watched=30):
    judging = Judging(machines)
    for count in range(CALM_REPORTS + watched):
        report(
            judging, is_lossy if CALM_REPORTS <= count < CALM_REPORTS + reports else lambda *_: False, costs
        )
    return judging.found


@pytest.mark.parametrize("machines", [3, 4, 8])
@pytest.mark.parametrize("is_lossy", [lambda *pair: 2 in pair, lambda a, _: a == 2, lambda _, b: b == 2])
def test_a_lossy_link_is_named_alone(machines, is_lossy):
    assert named(machines, is_lossy) == {(2, "link")}
    assert named(machines, is_lossy, reports=5) == {(2, "link")}
    assert named(machines, is_lossy, watched=7 if machines == 8 else 6) == {(2, "link")}


def test_the_probation_of_a_lossy_link_runs_from_its_last_loss():
    judging = Judging(4)
    for count in range(20 + round(Timing.probation_s / Timing.vitals_s)):
        assert judging.relief.slow or count < 10
        report(judging, lambda sender, _, count=count: sender == 2 and count < 20)
    assert not judging.relief.slow


def test_losses_blame_nobody_if_all_share_them_or_only_one_pair_has_them():
    assert named(4, lambda *_: True) == named(4, lambda *pair: set(pair) == {1, 2}) == set()


def test_losses_blame_nobody_if_they_are_brief_or_steps_keep_their_pace():
    for reports in (2, 3):
        assert named(4, lambda *pair: 2 in pair, reports=reports) == set()
    assert named(4, lambda *pair: 2 in pair, costs=False) == set()


@pytest.mark.parametrize(("bad", "is_dead", "named"), [(0, False, {0}), (0, True, set()), (4, False, set())])
def test_a_leader_whose_own_link_makes_it_put_out_sound_machines_goes_at_once(bad, is_dead, named):
    """The recovery that it has caused is no excuse, and its members have no waits to tell of."""

    def gauges(machine):
        segments = {peer: (SENT, 200 * (bad in (machine, peer))) for peer in range(5) if peer != machine}
        return {"segments": segments, "recovers": True}

    judging = Judging(5)
    judging.report(gauges)
    judging.begin([0, 1, 2, 3])
    judging.machines = judging.machines[: 5 - is_dead]
    for _ in range(3):
        judging.report(gauges)
    assert judging.relief.relieved() == named


@pytest.mark.parametrize(("lost", "named"), [(200, {0}), (30, set())])
def test_a_link_that_chokes_while_nothing_commits_goes_soon_also_in_a_recovery(lost, named):
    def gauges(machine):
        segments = {peer: (SENT, lost * (0 in (machine, peer))) for peer in range(5) if peer != machine}
        return {"segments": segments, "recovers": True}

    judging = Judging(5)
    judging.commits = False
    for _ in range(3):
        judging.report(gauges)
    assert judging.relief.relieved() == named


def test_reports_that_have_piled_up_behind_a_cut_count_once():
    judging = Judging(4)
    report(judging, lambda *pair: 3 in pair)
    for _ in range(8):
        judging.now -= Timing.vitals_s
        report(judging, lambda *pair: 3 in pair)
    assert judging.found == set()


def test_what_is_sent_again_during_a_cut_and_as_it_ends_is_no_loss():
    def info(sent, resent, acked_bytes):
        return struct.pack("=100xI16xQ8xI", resent, acked_bytes, sent)

    lossy, cut, backed_off, healed, calm = (
        (100, 5, 10),
        (104, 7, 10),
        (104, 7, 10),
        (200, 50, 20),
        (300, 51, 30),
    )
    connection = Mock()
    connection.dup().getsockopt.side_effect = [info(*each) for each in (lossy, cut, backed_off, healed, calm)]
    segments = Segments([connection])
    assert [segments.take() for _ in range(5)] == [(100, 5), (0, 0), (0, 0), (0, 0), (100, 1)]


def test_repeats_that_the_receiver_had_already_are_no_loss():
    connection = Mock()
    connection.dup().getsockopt.return_value = struct.pack("=100xI16xQ8xI76xI", 7, 5000, 100, 6)
    assert Segments([connection]).take() == (100, 1)


def test_each_segment_is_counted_once():
    server = socket.create_server(("127.0.0.1", 0))
    with server, socket.create_connection(server.getsockname()) as caller, server.accept()[0] as callee:
        segments = Segments([caller])
        for _ in range(20):
            caller.send(b"x")
            callee.recv(1)
        (sent, resent), (later, _) = segments.take(), segments.take()
        segments.close()
    assert sent - resent >= 20 > later
