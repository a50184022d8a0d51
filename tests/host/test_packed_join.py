"""Hosts on different computers join an aggregate in fewer bytes, and get the same bits."""

import numpy as np
import pytest

from tests.host.team import Team
from turncoat.exchange.cargo import Join
from turncoat.spec.layout import Layout


@pytest.mark.parametrize("size", [1, 3, 25, 27, 64])
@pytest.mark.parametrize(
    ("packs", "has_like", "share"), [(False, True, 1), (True, False, 0.52), (True, True, 0.11)]
)
def test_rounded_rows_are_packed_between_computers_and_others_travel_as_they_are(
    packs, has_like, share, size
):
    layout, random = Layout(64, 1 << 18), np.random.default_rng(0)
    whole = (random.integers(-30_000, 30_000, (64, layout.width)) / 64).astype("f4")
    whole[-1, 3] = 0.1  # which the last host cannot pack
    like = 3 * whole + random.uniform(-0.1, 0.1, whole.shape).astype("f4") if has_like else None

    def work(group):
        join = Join(group, [whole[group.cuts[group.rank]]], like, [np.arange(group.rank)]).send()
        join.fill([joined := np.empty_like(whole)])
        assert joined.tobytes() == whole.tobytes()
        assert [len(each[0]) for each in join.sections] == [8 * rank for rank in range(size)]

    (team := Team(layout, size, packs)).run(work)
    unpacked = (size - 1) * whole.nbytes
    assert sum(team.bytes_sent) == pytest.approx(share * unpacked, abs=0.02 * unpacked)
    assert max(team.frames_sent) <= min(size - 1, 16)
