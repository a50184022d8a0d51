"""A host that returns does not stay out for ever to spare its workers a step."""

from unittest.mock import Mock

from tests.host.test_failed_replays import INBOX
from tests.support import eventually
from turncoat.host.catching_up import homecoming


def test_a_host_joins_though_the_others_keep_awaiting_its_workers(monkeypatch):
    monkeypatch.setattr(homecoming, "AWAITING_S", 0.1, raising=False)
    agent, quick = Mock(is_benched=False, host=Mock(begin=None)), Mock(newest=lambda worker: None)
    coming = homecoming.Homecoming(agent, [0], quick, holders := Mock(awaited={0}), INBOX, 1.0)
    eventually(lambda: coming.on_adopted(Mock(parents=[b"a parent"])) or not agent.is_fetching_parents)
    assert holders.look.called
