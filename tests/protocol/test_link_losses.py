"""A link that loses packets is named, whichever way they go, and its partners are not."""

import socket
import struct
from unittest.mock import Mock

import pytest

from turncoat.protocol.link_losses import LinkLosses
from turncoat.protocol.messages import Vitals
from turncoat.protocol.ports import Setting
from turncoat.protocol.relief import Relief
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import Spec
from turncoat.system.tcp import Segments

CALM_S, CALM_REPORTS, SENT = 0.2, 10, 1000


def named(machines, is_lossy, step_s=2 * CALM_S, reports=20, watched=30):
    """All that is named, while 5% are lost between some pairs and every probe is quick."""
    setting = Setting(Spec(workers=16, steps=10), 16, [1] * machines, [0, 1, 2])
    relief, found = Relief(setting, Timing(), [], 0.0), set()
    for report in range(CALM_REPORTS + watched):
        is_struck = CALM_REPORTS <= report < CALM_REPORTS + reports
        for machine in range(machines):
            peers = set(range(machines)) - {machine}
            segments = {peer: (SENT, 50 if is_struck and is_lossy(machine, peer) else 1) for peer in peers}
            vitals = Vitals(Timing.vitals_s, 0.0, 0.001, 0.001, 0.01, 0.5, 0.001, segments)
            took_s = CALM_S if report < CALM_REPORTS else step_s
            relief.on_vitals(machine, vitals, report * Timing.vitals_s, took_s, took_s)
        found |= {(slow.machine, slow.part) for slow in relief.slow}
    return found


@pytest.mark.parametrize("machines", [3, 4, 8])
@pytest.mark.parametrize("is_lossy", [lambda *pair: 2 in pair, lambda a, _: a == 2, lambda _, b: b == 2])
def test_a_lossy_link_is_named_alone(machines, is_lossy):
    assert named(machines, is_lossy) == {(2, "link")}
    assert named(machines, is_lossy, reports=5) == {(2, "link")}
    assert named(machines, is_lossy, watched=7 if machines == 8 else 6) == {(2, "link")}


def test_the_probation_of_a_lossy_link_runs_from_its_last_loss():
    relief = Relief(Setting(Spec(workers=16, steps=10), 16, [1] * 4, [0, 1, 2]), Timing(), [], 0.0)
    for report in range(20 + round(Timing.probation_s / Timing.vitals_s)):
        assert relief.slow or report < 10
        for machine in range(4):
            segments = dict.fromkeys(range(4), (SENT, 50 * (machine == 2 and report < 20)))
            vitals = Vitals(Timing.vitals_s, 0.0, 0.001, 0.001, 0.01, 0.5, 0.001, segments)
            relief.on_vitals(machine, vitals, report * Timing.vitals_s, CALM_S, CALM_S)
    assert not relief.slow


def test_losses_blame_nobody_if_all_share_them_or_only_one_pair_has_them():
    assert named(4, lambda *_: True) == named(4, lambda *pair: set(pair) == {1, 2}) == set()


def test_losses_blame_nobody_if_they_are_brief_or_steps_keep_their_pace():
    for reports in (2, 3):
        assert named(4, lambda *pair: 2 in pair, reports=reports) == set()
    assert named(4, lambda *pair: 2 in pair, step_s=CALM_S) == set()


def test_reports_that_have_piled_up_behind_a_cut_count_the_others_losses_once():
    losses = LinkLosses(Timing())
    for machine in range(3):
        losses.on_vitals(machine, {3: (10, 10)}, 0.0)
    for _ in range(8):
        losses.on_vitals(3, {}, 0.1)
        assert losses.judge(3, is_named=False) is None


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
