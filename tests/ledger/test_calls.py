"""Which keeper is asked for a file, on a clock that only the keepers' answers move."""

import math
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.network import calls, speeds
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.network.messages import GetSnapshots, KeeperReply

AGGREGATE_BYTES, LARGE_BYTES = 8_000_000, 240_000_000
SILENT, LACKING = math.inf, 0
TICK_S = 0.01


class Timed(Keepers):
    """The last machine's calls, which go to its own keeper first. A file takes each keeper `takes_s`."""

    def __init__(self, folder, monkeypatch, takes_s, size):
        count = len(takes_s)
        super().__init__(load_cluster(write_local_cluster(folder, count, keepers=count)), count - 1)
        self.now, self.takes_s, self.size, self.asked = 1.0, takes_s, size, Counter()
        for module in (calls, speeds):
            monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: self.now))

    def _channel(self, keeper, patience_s):
        def receive(on_progress):
            self.asked[keeper] += 1
            if self.takes_s[keeper] == SILENT:
                self.now += patience_s
                raise TimeoutError
            ticks = round(self.takes_s[keeper] / TICK_S)
            for tick in range(1, ticks + 1):
                self.now += TICK_S
                on_progress(self.size * tick // ticks, self.size)
            return msgspec.msgpack.encode(KeeperReply(found=bool(ticks))), b""

        return SimpleNamespace(send=lambda *_, bare: None, receive=receive, close=lambda: None), True

    def time_s(self, files):
        began = self.now
        self.asked.clear()
        for _ in range(files):
            self.first(GetSnapshots("run"), lambda reply, _: reply.found, "the file")
        return self.now - began


@pytest.fixture
def timed(tmp_path, monkeypatch):
    return lambda *takes_s, size=AGGREGATE_BYTES: Timed(tmp_path, monkeypatch, list(takes_s), size)


def test_a_keeper_that_is_quick_enough_stays_the_first(timed):
    keepers = timed(0.01, 0.01, 0.1)
    keepers.time_s(10)
    assert keepers.asked == {2: 10}


@pytest.mark.parametrize(
    "takes_s", [(0.1, 0.1, 0.39), (1, 0.25, 1), (0.3, 0.3, 0.9), (0.05, 5, 5), (0.2, 0.2, 600), (2, 2, 600)]
)
def test_fetching_is_nearly_as_quick_as_the_quickest_keeper(timed, takes_s):
    keepers, best_s = timed(*takes_s), min(takes_s)
    assert max(keepers.time_s(1) for _ in range(200)) < best_s + 1
    assert keepers.time_s(200) < 1.15 * 200 * best_s


@pytest.mark.parametrize("size", [AGGREGATE_BYTES, LARGE_BYTES])
@pytest.mark.parametrize("takes_s", [0.6, 2.0, 6.5, 25.0])
def test_a_caller_whose_own_link_is_slow_loses_little_by_trying_them_all(timed, takes_s, size):
    keepers = timed(takes_s, takes_s, takes_s, size=size)
    assert keepers.time_s(1) < takes_s + 0.6
    assert keepers.time_s(20) < 1.1 * 20 * takes_s


def test_the_only_keeper_is_never_left(timed):
    assert timed(60).time_s(2) == pytest.approx(120)


def test_a_trickle_is_left_although_all_were_silent_a_moment_ago(timed):
    keepers = timed(SILENT, SILENT, SILENT)
    with pytest.raises(Unavailable):
        keepers.time_s(1)
    keepers.takes_s = [0.1, 0.1, 600]
    assert keepers.time_s(1) < 1


def test_a_slow_keeper_is_not_left_for_a_dead_one_again_and_again(timed):
    keepers = timed(SILENT, LACKING, 1)
    keepers.time_s(1)
    keepers.time_s(30)
    assert keepers.asked[2] == 30


@pytest.mark.parametrize("others", [(LACKING, LACKING), (SILENT, SILENT), (SILENT, LACKING)])
def test_a_trickle_is_awaited_if_no_other_keeper_gives_the_file(timed, others):
    assert timed(*others, 60).time_s(1) < 68


def test_a_keeper_that_is_quick_again_is_the_first_again(timed):
    keepers = timed(0.1, 0.1, 600)
    keepers.time_s(3)
    assert keepers.asked == {2: 1, 0: 3}
    keepers.takes_s[2] = 0.1
    keepers.now += speeds.MEMORY_S
    keepers.time_s(3)
    assert keepers.asked == {2: 3}
