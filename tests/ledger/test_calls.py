"""Which keeper is asked for a file, on a clock that only the keepers' answers move."""

from collections import Counter
from types import SimpleNamespace

import pytest

from turncoat.ledger import calls
from turncoat.ledger.calls import MAX_SUSPECT_S, Keepers
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.items import Item
from turncoat.ledger.messages import Reply
from turncoat.protocol.statements import hash_of

AGGREGATE = bytes(8_000_000)
ITEM = Item(1, "aggregate", hash_of(AGGREGATE))


class Timed(Keepers):
    """Machine 2's calls, which go to keeper 2 first."""

    def __init__(self, folder, monkeypatch, takes_s, lacking=()):
        super().__init__(load_cluster(write_local_cluster(folder, 3, keepers=3)), 2)
        self.now, self.takes_s, self._lacking, self._asked = 1.0, takes_s, lacking, []
        monkeypatch.setattr(calls, "time", SimpleNamespace(monotonic=lambda: self.now))

    def call(self, keeper, request, patience_s, limit_s):
        self._asked.append(keeper)
        self.now += min(self.takes_s[keeper], limit_s(len(AGGREGATE)))
        if self.takes_s[keeper] > limit_s(len(AGGREGATE)):
            raise Unavailable("it sends too slowly")
        return (Reply(), b"") if keeper in self._lacking else (Reply(found=True), AGGREGATE)

    def asked_for(self, count):
        self._asked.clear()
        for _ in range(count):
            assert self.fetch("run", ITEM) == memoryview(AGGREGATE)
        return Counter(self._asked)


def test_a_prompt_keeper_stays_the_first_although_others_are_quicker(tmp_path, monkeypatch):
    assert Timed(tmp_path, monkeypatch, [0.01, 0.01, 0.1]).asked_for(10) == {2: 10}


@pytest.mark.parametrize("takes_s", [[0.1, 0.1, 1.0], [1.0, 0.25, 1.0], [0.3, 0.3, 0.9], [0.02, 5.0, 5.0]])
def test_fetching_is_nearly_as_quick_as_the_quickest_keeper(tmp_path, monkeypatch, takes_s):
    keepers = Timed(tmp_path, monkeypatch, takes_s)
    keepers.asked_for(3)
    began = keepers.now
    keepers.asked_for(50)
    assert keepers.now - began < 1.2 * 50 * min(takes_s)


def test_a_keeper_that_trickles_is_left_in_mid_answer(tmp_path, monkeypatch):
    keepers = Timed(tmp_path, monkeypatch, [0.1, 0.1, 600.0])
    began = keepers.now
    assert keepers.asked_for(1) == {2: 1, 0: 1}
    assert keepers.now - began < 1


@pytest.mark.parametrize("takes_s", [0.6, 2.0, 9.0])
def test_a_caller_whose_own_link_is_slow_loses_little_by_trying_them_all(tmp_path, monkeypatch, takes_s):
    keepers = Timed(tmp_path, monkeypatch, [takes_s] * 3)
    began = keepers.now
    keepers.asked_for(50)
    assert keepers.now - began < 1.1 * 50 * takes_s


def test_a_keeper_that_is_prompt_again_is_the_first_again(tmp_path, monkeypatch):
    keepers = Timed(tmp_path, monkeypatch, [0.1, 0.1, 600.0])
    assert keepers.asked_for(3) == {2: 1, 0: 3}
    keepers.takes_s[2] = 0.1
    keepers.now += MAX_SUSPECT_S
    assert keepers.asked_for(3) == {2: 3}


def test_a_slow_keeper_is_still_asked_for_what_the_others_lack(tmp_path, monkeypatch):
    keepers = Timed(tmp_path, monkeypatch, [0.01, 0.01, 1.0], lacking=[0, 1])
    assert keepers.asked_for(3) == {2: 4, 0: 3, 1: 3}
