"""Hosts add their stripes' measurements in the order of the stripes, whichever way those travel."""

import threading
import weakref

import numpy as np
import pytest

from tests.host.team import Team
from tests.support import PATIENCE_S
from turncoat.defenses.pieces import add_in_order
from turncoat.exchange.group import LEAST_AHEAD, Group
from turncoat.spec.layout import Layout

LAYOUT = Layout(64, 64)
RANDOM = np.random.default_rng(0)
PARTIALS = RANDOM.normal(size=(64, 97, 101)) * 10.0 ** RANDOM.integers(-8, 8, (64, 97, 101))


@pytest.mark.parametrize(
    ("size", "are_apart", "rounds"),
    [(4, True, 4), (9, True, 9), (10, True, 2), (16, True, 2), (29, True, 3), (64, True, 3), (16, False, 16)],
)
def test_large_partials_pass_through_few_hosts_in_turn_and_are_shared_among_many(size, are_apart, rounds):
    def work(group):
        member = team.members[group.rank]
        return group.agree(lambda: list(PARTIALS[member.first_stripe : member.end_stripe]), np.asarray)

    team = Team(LAYOUT, size, are_apart)
    for total in team.run(work):
        np.testing.assert_array_equal(total, add_in_order(PARTIALS), strict=True)
    assert max(mailbox.rounds for mailbox in team.mailboxes) == rounds


@pytest.mark.parametrize(("are_apart", "most"), [(False, 4), (True, LEAST_AHEAD + 2)])
def test_a_host_holds_only_a_few_large_partials_at_a_time(monkeypatch, are_apart, most):
    monkeypatch.setattr("turncoat.exchange.group.AHEAD_BYTES", 2 * PARTIALS[0].nbytes)

    def work(group):
        member, made, held = team.members[group.rank], [], []

        def measure():
            for partial in map(np.copy, PARTIALS[member.first_stripe : member.end_stripe]):
                made.append(weakref.ref(partial))
                held.append(sum(each() is not None for each in made))
                yield partial

        return group.agree(measure, np.asarray), max(held)

    team = Team(LAYOUT, 2, are_apart)
    for total, held in team.run(work):
        assert np.array_equal(total, PARTIALS.cumsum(axis=0)[-1]) and held <= most


def test_the_last_host_gets_the_first_chunk_before_the_first_has_passed_on_its_last(monkeypatch):
    def send(group, rank, call, array, sound=Group._send_array):
        if group.rank == 0 and call > 0:
            assert reached.wait(PATIENCE_S)
            later.append(call)
        sound(group, rank, call, array)
        if rank == group.size - 1:
            reached.set()

    def work(group):
        member = team.members[group.rank]
        return group.agree(lambda: iter(PARTIALS[member.first_stripe : member.end_stripe]), np.asarray)

    monkeypatch.setattr("turncoat.exchange.group.LEAST_CHUNK_BYTES", 10_000)
    monkeypatch.setattr(Group, "_send_array", send)
    team, reached, later = Team(LAYOUT, 4, True), threading.Event(), []
    for total in team.run(work):
        np.testing.assert_array_equal(total, PARTIALS.cumsum(axis=0)[-1], strict=True)
    assert later
