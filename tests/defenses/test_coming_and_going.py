"""Rules that remember or cluster, while workers come and go and beside huge inputs."""

from dataclasses import replace

import numpy as np
import pytest

from tests.defenses import plain, published
from tests.defenses.made import defense_of, padded, pieces_of
from turncoat.defenses import Context, LocalPieces, combine
from turncoat.spec import SpecError

WORKERS, SIZE = 40, 120
ABSENCES = {
    "expelled": lambda step: range(10) if step >= 14 else (),
    "paused": lambda step: range(10) if 14 <= step < 26 else (),
    "paused briefly": lambda step: range(10) if step in (14, 15) else (),
    "late to begin": lambda step: range(10) if step < 16 else (),
    "paused in turns": lambda step: range(step // 4 % 4, WORKERS, 4),
}


def steps_of(defense, absent, noise, seed=0):
    """Each step's workers, inputs, model and result, on a quadratic loss."""
    random, model, memory = np.random.default_rng(seed), np.ones(SIZE, np.float32), {}
    curvature, centres = random.uniform(0.5, 2, SIZE), random.normal(size=(WORKERS, SIZE))
    for step in range(1, 36):
        rows = curvature * (model - centres) + noise[:, None] * random.normal(size=centres.shape)
        workers = np.setdiff1d(range(WORKERS), absent(step))
        pieces = LocalPieces.of_rows(rows := rows.astype(np.float32)).select(workers)
        combined = combine(defense, pieces, padded(pieces.layout, 0), Context(step, memory, model=model.copy))
        yield step, workers, rows[workers], model, combined
        model, memory = model - np.float32(0.1) * combined.aggregate.ravel()[:SIZE], combined.memory


@pytest.mark.parametrize("absence", ABSENCES)
@pytest.mark.parametrize("loudness", [0.5, 1e25])
def test_fldetector_drops_the_inconsistent_while_others_come_and_go(absence, loudness):
    noise = np.where(np.arange(WORKERS) < 34, 0.02, loudness)
    defense = defense_of(WORKERS, name="fldetector", window=5, from_step=20, rule="median")
    detector = published.FLDetector(window=5, from_step=20, rule=np.median)
    for step, workers, rows, model, combined in steps_of(defense, ABSENCES[absence], noise):
        np.testing.assert_allclose(
            combined.aggregate.ravel()[:SIZE],
            detector.step(rows, workers, model, defense.seed, step),
            atol=1e-5,
        )
        if step > 6:
            np.testing.assert_allclose(combined.suspicion.scores, detector.scores, rtol=1e-3)
    assert len(detector.dropped) >= 4 and (noise[detector.dropped] == loudness).all()
    assert list(combined.suspicion.flagged) == list(np.isin(workers, detector.dropped))


@pytest.mark.parametrize("absence", ["expelled", "paused"])
def test_fldetector_drops_nobody_for_an_absence_but_in_a_stored_run(absence):
    """With everybody present, the gap statistic splits about one such run in ten by chance."""

    def runs_that_drop(flaws):
        defense = replace(defense_of(WORKERS, name="fldetector", window=5, from_step=20), flaws=flaws)
        runs = (steps_of(defense, ABSENCES[absence], np.full(WORKERS, 0.02), seed) for seed in range(8))
        return sum(any(it.suspicion and it.suspicion.flagged.any() for *_, it in steps) for steps in runs)

    assert runs_that_drop(()) <= 2 and runs_that_drop(("stale_shares",)) == 8


@pytest.mark.parametrize("absence", ABSENCES)
@pytest.mark.parametrize("loudness", [1, 1e25])
def test_foolsgold_and_centered_clipping_remember_the_right_things(absence, loudness):
    random, histories = np.random.default_rng(0), np.zeros((WORKERS, SIZE))
    own, memory, start = random.normal(size=histories.shape), {}, np.zeros(SIZE)
    own[-4:] = own[-1]
    for step in range(1, 30):
        rows = (own + random.normal(size=own.shape)) * np.where(np.arange(WORKERS) < 36, 1, loudness)[:, None]
        workers = np.setdiff1d(range(WORKERS), ABSENCES[absence](step))
        pieces = LocalPieces.of_rows(rows := rows.astype(np.float32)).select(workers)
        histories[workers] += (rows := rows[workers].astype(float))
        given = pieces, padded(pieces.layout, start), Context(step, memory)
        gold, clip = (combine(defense_of(WORKERS, name=it), *given) for it in ("foolsgold", "centered_clip"))
        expected = plain.foolsgold(rows, histories[workers])
        np.testing.assert_allclose(gold.aggregate.ravel()[:SIZE], expected, atol=1e-4 * abs(expected).max())
        memory, start = gold.memory, plain.centered_clip(rows, 0, start)
        np.testing.assert_allclose(clip.aggregate.ravel()[:SIZE], start, atol=1e-4)
    assert gold.suspicion.flagged[workers >= 36].all()


def test_fldetector_refuses_a_state_that_would_outgrow_the_run():
    defense_of(4, name="fldetector").vet(4, 2_000_000)
    with pytest.raises(SpecError, match=r"defense\.features.* 816 MiB"):
        defense_of(4, name="fldetector", window=100).vet(4, 2_000_000)


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("length", [1e3, 1e6, 1e9, 1e14, 1e20, 1e35])
def test_flame_clusters_by_direction_however_long_some_inputs_are(encoding, length):
    for seed in range(6):
        random = np.random.default_rng(seed)
        rows, model = random.normal(size=(15, 300)), random.normal(size=300).astype(np.float32)
        rows[:4] *= length * random.uniform(0.01, 1, (4, 1))
        rows[4] = -length * model * (seed % 2) + rows[4]  # whose model points the right way
        pieces, values = pieces_of(rows.astype(np.float32), encoding, slices=3)
        defense = replace(defense_of(15, name="flame"), reach=0.1)
        flagged = combine(
            defense, pieces, padded(pieces.layout, 0), Context(model=model.copy)
        ).suspicion.flagged
        assert list(flagged) == list(~published.flames_cluster(model - 0.1 * values[:, :300].astype(float)))
        assert flagged[:4].all()
