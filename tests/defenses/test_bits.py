"""A slice's bits do not depend on who computes it, with what, or beside which other slices."""

import numpy as np
import pytest

from tests.defenses.made import TABLES, all_of, defense_of, encoded, gaussian_rows, holding, label, padded
from turncoat.defenses import LocalPieces, combine
from turncoat.defenses.pieces import add_in_order
from turncoat.kernels import isa
from turncoat.kernels.combine import Block
from turncoat.kernels.parallel import set_threads
from turncoat.spec.layout import Layout

WORKERS, SLICES = 37, 70


class Recording:
    """A link for a holder of all slices, which keeps the partials and the answers."""

    def __init__(self):
        self.partials, self.answers = [], []

    def agree(self, measure, choose):
        self.partials.append(list(measure()))
        self.answers.append(choose(add_in_order(self.partials[-1])))
        return self.answers[-1]


class Replaying:
    """A link that gives recorded answers, and checks the partials of a holder of whole stripes."""

    def __init__(self, recording, stripes=None):
        self.rounds, self.stripes = zip(recording.partials, recording.answers, strict=True), stripes

    def agree(self, measure, choose):
        partials, answer = next(self.rounds)
        if self.stripes:
            assert [p.tobytes() for p in measure()] == [p.tobytes() for p in partials[self.stripes]]
        return answer


@pytest.mark.parametrize("scope", ["slice", "whole"])
@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("table", TABLES, ids=label)
def test_owner_host_and_simulation_get_the_same_bits(table, encoding, scope):
    rows = gaussian_rows(WORKERS, SLICES * 120)  # the last slices are all padding
    rows[3] *= 1e25
    rows[5:9] = rows[4]
    layout, inputs = encoded(rows, encoding, SLICES)
    start = padded(layout, rows[0] / 3)
    defense = defense_of(WORKERS, scope=scope, f=7, **table)
    expected = combine(defense, all_of(layout, inputs), start).aggregate
    assert np.isfinite(expected).all()
    assert not expected.ravel()[layout.size :].any()

    set_threads(3)
    for name in isa.available():
        recording = Recording()
        with isa.forced(name):
            result = combine(defense, holding(layout, inputs, range(SLICES), recording), start)
        assert result.aggregate.tobytes() == expected.tobytes(), name

    held = [(layout.slices_of(9, 23), slice(9, 23))] + [(range(k, k + 1), None) for k in (0, 11, SLICES - 1)]
    for slices, stripes in held:
        pieces = holding(layout, inputs, slices, Replaying(recording, stripes))
        assert combine(defense, pieces, start[slices]).aggregate.tobytes() == expected[slices].tobytes()


@pytest.mark.parametrize("encoding", ["int8", "float32"])
def test_moments_match_numpy_with_the_same_bits_everywhere(encoding):
    layout, inputs = encoded(gaussian_rows(300, 9000), encoding, slices=2)
    pieces = all_of(layout, inputs)
    values = np.stack([pieces.decode(index) for index in range(2)]).astype(float)
    mean, deviation = pieces.moments()
    np.testing.assert_allclose(mean, values.mean(axis=1), atol=1e-4)
    np.testing.assert_allclose(deviation, values.std(axis=1, ddof=1), rtol=2e-3)
    assert mean.tobytes() == pieces.mean().tobytes()
    for name in isa.available():
        with isa.forced(name):
            assert np.array(pieces.moments()).tobytes() == np.array((mean, deviation)).tobytes()


@pytest.mark.parametrize("group", [0, 1, 8])
@pytest.mark.parametrize("count", [1, 511, 512, 513, 8192])
def test_the_largest_values_cannot_overflow_a_sum(count, group):
    values, scales, rows = (
        np.full((1, count, 1024), -128, np.int8),
        np.ones((1, count), np.float32),
        range(count),
    )
    pieces = LocalPieces(Layout(1, 1024, group=group), range(1), values, scales, rows, rows)
    mean, deviation = pieces.moments()
    np.testing.assert_allclose(mean, -128, rtol=1e-6)
    assert deviation.max() < 1e-3
    np.testing.assert_allclose(pieces.distances(np.full((1, 1024), -100, np.float32)), 1024 * 28**2)
    np.testing.assert_allclose(pieces.distances(np.full((1, 1024), 100, np.float32)), 1024 * 228**2)


def test_a_slot_outside_the_values_is_refused():
    values, scales = np.zeros((1, 4, 64), np.int8), np.ones((1, 4), np.float32)
    with pytest.raises(ValueError, match="slots"):
        LocalPieces(Layout(1, 64), range(1), values, scales, [-1], [0])


@pytest.mark.parametrize("name", ["mean", "centered_clip", "geometric_median", "bulyan"])
def test_how_many_slices_are_mixed_at_once_changes_nothing(name, monkeypatch):
    layout, inputs = encoded(gaussian_rows(WORKERS, 3000), "int8", slices=7)
    pieces, start = all_of(layout, inputs), padded(layout, 0.3)
    defense = defense_of(WORKERS, name=name, before=["bucketing"], scope="slice")
    together = combine(defense, pieces, start)
    for count in (1, 3):
        monkeypatch.setattr(
            "turncoat.defenses.defense.STORED_AT_ONCE_BYTES", count * WORKERS * layout.width * 4
        )
        np.testing.assert_equal(vars(combine(defense, pieces, start)), vars(together))


def test_an_owner_who_is_told_the_weights_measures_nothing(monkeypatch):
    layout, inputs = encoded(gaussian_rows(WORKERS, 3000), "float32", slices=7)
    defense, start, recording = defense_of(WORKERS, scope="whole"), padded(layout, 0.3), Recording()
    combine(defense, holding(layout, inputs, range(7), recording), start)
    passes, distances = [], Block.distances
    monkeypatch.setattr(Block, "distances", lambda *given: passes.append(1) or distances(*given))
    combine(defense, holding(layout, inputs, range(1), Replaying(recording)), start[:1])
    assert (len(recording.answers), len(passes)) == (3, 0)
