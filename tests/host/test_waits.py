"""Whom the mailbox says that it has waited for."""

from types import SimpleNamespace

import numpy as np
import pytest

from turncoat.exchange.mailbox import Mailbox, Part
from turncoat.ledger.network.parcels import checksum_of
from turncoat.protocol.messages import Attempt, Ticket

FIRST, NEXT = (Ticket(Attempt(1, 1), number) for number in (1, 2))
DATA = np.zeros(4, np.uint8)


@pytest.fixture
def host():
    def part(sent_at):
        return Part(FIRST, 0, DATA.dtype.str, DATA.shape, "", checksum_of([DATA]), sent_at)

    def put(time, machine, sent_at=None):
        host.now = time
        host.mailbox.put(machine, part(time if sent_at is None else sent_at), DATA)

    host = SimpleNamespace(now=0.0, put=put, part=part)
    host.mailbox = Mailbox(lambda: host.now)
    host.mailbox.open(FIRST)
    return host


def test_stragglers_share_the_wait_once_half_have_been_heard_and_an_open_wait_counts(host):
    host.now = 1.0
    host.mailbox.get(FIRST, 0, "", [1, 2, 3, 4], least=0)
    for time, machine in (2.0, 1), (3.0, 2), (7.0, 3):
        host.put(time, machine)
    host.now = 10.0
    waited = host.mailbox.take_waits()
    assert (waited.stragglers_s, waited.workers_s) == ({3: 2.0, 4: 5.0}, 1.0)


def test_a_wait_for_the_one_that_decides_or_in_a_step_that_is_passed_is_nobodys(host):
    host.mailbox.get(FIRST, 0, "", [1], least=0)
    host.put(5.0, 1)
    host.mailbox.get(FIRST, 0, "", [1, 2], least=0)
    host.mailbox.open(NEXT)
    host.now = 9.0
    assert not any(host.mailbox.take_waits().stragglers_s.values())


def test_a_check_that_has_waited_for_a_whole_report_holds_the_steps_up(host):
    host.mailbox.get(FIRST, 0, "", [1, 2], least=0)
    host.put(0.0, 1)
    host.mailbox.open(NEXT)
    waits_s = []
    for host.now in 1.0, 2.0, 3.0:
        waits_s.append(host.mailbox.take_waits().stragglers_s.get(2, 0.0))
    assert waits_s == [0.0, 0.0, 1.0]


@pytest.mark.parametrize("lag_s", [-1000.0, 0.0, 1000.0])
def test_frames_are_timed_whatever_the_senders_clock_says_and_side_by_side_they_count_once(host, lag_s):
    for time, sent_at in (1.0, 1.0), (4.0, 2.0), (5.0, 2.0):
        host.put(time, 1, sent_at - lag_s)
    assert host.mailbox.take_waits().transits_s == {1: pytest.approx(3.0, abs=0.02)}
    host.mailbox.allocate(1, host.part(5.0 - lag_s))
    host.now = 7.0
    assert host.mailbox.take_waits().transits_s == {1: pytest.approx(2.0)}
    host.mailbox.on_link(1)
    host.put(8.0, 1, sent_at=-5000.0)
    assert host.mailbox.take_waits().transits_s == {1: 0.0}
