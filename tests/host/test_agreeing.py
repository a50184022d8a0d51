"""Hosts add their stripes' measurements in the order of the stripes, whichever way those travel."""

import numpy as np
import pytest

from tests.host.team import Team
from turncoat.defenses.pieces import add_in_order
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
