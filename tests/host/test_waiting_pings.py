"""A ping wakes no host's loop, and is still read in its turn, before the next tick and as of its arrival."""

from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from turncoat.exchange.threads import Inbox
from turncoat.host.real_ports import RealPorts
from turncoat.protocol.messages import Committed, Ping
from turncoat.protocol.timing import Timing

PING = Ping(1, 1, False, True, 5, [], None)


@pytest.fixture
def host():
    wakes, heard = [], []
    host = Mock(timing=Timing(), wakes=wakes, heard=heard, _ticked_at=100.0)
    host._inbox = Inbox(SimpleNamespace(call_soon_threadsafe=wakes.append))
    host._on_ping, host._as_leader = partial(RealPorts._on_ping, host), lambda handler: handler()
    host._on_message = lambda machine, message: heard.append(message)
    host.agent.on_ping = lambda machine, ping, came_at: heard.append((ping, came_at))
    host.agent.on_tick = lambda: heard.append("tick")
    return host


def receive(host, time, message):
    host.now.return_value = time
    RealPorts.on_control(host, 2, msgspec.msgpack.encode(message))


def tick(host, time):
    host.now.return_value = time
    RealPorts.on_tick(host)


def test_the_next_tick_knows_of_a_ping_and_when_it_came(host):
    receive(host, 100.002, PING)
    tick(host, 100.01)
    assert (host.heard, host.wakes) == ([(PING, 100.002), "tick"], [])


def test_no_message_passes_a_ping(host):
    receive(host, 100.002, PING)
    receive(host, 100.003, committed := Committed(5, b""))
    host.wakes.pop()()
    assert host.heard == [(PING, 100.002), committed]


def test_a_ping_that_waited_through_a_pause_follows_the_tick_and_counts_as_recent(host):
    receive(host, 100.002, PING)
    tick(host, 103.0)
    host.wakes.pop()()
    assert host.heard == ["tick", (PING, 103.0 - Timing.tick_s)]
