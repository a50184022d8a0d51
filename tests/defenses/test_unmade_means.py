"""Nearest-neighbour mixing before a weighted mean, which need not make the mixed inputs."""

import numpy as np
import pytest

from tests.defenses import plain
from tests.defenses.made import defense_of, gaussian_rows, padded, pieces_of
from turncoat.defenses import LocalPieces, combine
from turncoat.defenses.plans import Planning, redo_slice
from turncoat.defenses.stages import mixing

WORKERS, SIZE, F = 13, 900, 4
RULES = [{"name": "mean"}, {"name": "norm_clip"}, {"name": "centered_clip", "iterations": 3}]


def attacked(size):
    """With two pairs of attackers who cancel in a mean."""
    rows = gaussian_rows(WORKERS, SIZE)
    rows[:4] = size * np.array([[1], [-1], [1], [-1]]) * rows[:1]
    return rows


def combined(table, pieces, start):
    return combine(defense_of(WORKERS, before=["nnm"], f=F, scope="whole", **table), pieces, start)


@pytest.mark.parametrize("table", RULES, ids=lambda table: table["name"])
@pytest.mark.parametrize(("size", "are_made"), [(1, False), (1e3, False), (1e9, True)])
def test_it_gives_what_the_mixed_inputs_would(table, size, are_made, monkeypatch):
    pieces, values = pieces_of(attacked(size), "int8")
    start, made = padded(pieces.layout, values[5, :SIZE] / 2), []
    monkeypatch.setattr(LocalPieces, "mixed", lambda *a, sound=LocalPieces.mixed: made.append(a) or sound(*a))
    result = combined(table, pieces, start)
    assert bool(made) == are_made
    monkeypatch.setattr(mixing, "spreads_of", lambda distances, marks: np.full(len(marks), np.nan))
    expected = combined(table, pieces, start)
    error = np.linalg.norm(result.aggregate - expected.aggregate)
    assert error <= 1e-3 * np.linalg.norm(expected.aggregate)
    np.testing.assert_allclose(result.weights, expected.weights, rtol=1e-3, atol=1e-9)


def test_the_mean_is_that_of_the_definition():
    pieces, values = pieces_of(attacked(1), "int8")
    result = combined({"name": "mean"}, pieces, padded(pieces.layout, 0))
    np.testing.assert_allclose(result.aggregate.ravel(), plain.nnm(values, F).mean(axis=0), atol=1e-4)


def test_an_owner_gets_the_hosts_bits():
    pieces, values = pieces_of(attacked(1e3), "int8")
    start, pieces.link = padded(pieces.layout, values[5, :SIZE]), (planning := Planning())
    defense = defense_of(WORKERS, before=["nnm"], f=F, name="centered_clip", scope="whole")
    aggregate = combine(defense, pieces, start).aggregate
    for index in 0, 7:
        redone = redo_slice(defense, pieces.part(index), start[index : index + 1], 1, planning.plans)
        assert redone.tobytes() == aggregate[index].tobytes()
