"""Hosts pack against what they last sent, if all have it, and never go on with a wrong copy of that."""

import pytest

from tests.host.team import Team
from tests.host.test_rounds import Moment
from turncoat.exchange.mailbox import Refused
from turncoat.protocol.messages import Attempt, Ticket

HOSTS = 4


@pytest.fixture(scope="module")
def moments(tmp_path_factory):
    """`Moment.among` holds each step to the bits of one process."""
    sets = "workers=128", "model.hidden=[64]", "optimizer.rate=0.004"
    return [Moment(tmp_path_factory.mktemp("last"), step, *sets) for step in (7, 8)]


@pytest.fixture
def team(moments):
    """Of hosts who have made the first step."""
    moments[0].among(HOSTS, team := Team(moments[0].manifest.layout, HOSTS))
    team.bytes_sent = [0] * HOSTS
    return team


def test_the_second_step_takes_fewer_bytes_than_by_itself(moments, team):
    assert moments[1].among(HOSTS, team)[2] < 0.95 * moments[1].among(HOSTS)[2]


@pytest.mark.parametrize("change", [{"name": 5.0}, {"ticket": Ticket(Attempt(1, 0), 1)}], ids=str)
def test_if_one_host_has_another_exchange_s_or_attempt_s_values_none_are_used(moments, team, change):
    team.mailboxes[2].last_sent = team.mailboxes[2].last_sent._replace(**change)
    assert moments[1].among(HOSTS, team)[2] == moments[1].among(HOSTS)[2]


@pytest.mark.parametrize("kept", ["sums", "crafted"])
@pytest.mark.parametrize("rows", [slice(32), slice(-32, None)], ids=["sent", "got"])
def test_flipped_bits_in_what_one_host_has_kept_are_refused(moments, team, kept, rows):
    getattr(team.mailboxes[0].last_sent, kept)[rows] ^= 64
    with pytest.raises(Refused):
        moments[1].among(HOSTS, team)
