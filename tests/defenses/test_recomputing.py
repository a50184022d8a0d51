"""Whoever recomputes a step from its inputs in NumPy gets its aggregate, and earlier runs keep their sums."""

import numpy as np
import pytest

from tests.decoding import decode_input
from tests.defenses import plain
from tests.lab.small_runs import CORES, simulated, small_spec
from tests.service.test_report import make_runs
from tests.spec.test_flaws import prepared
from turncoat.bundle.bundle import open_bundle
from turncoat.protocol.manifest import read_manifest
from turncoat.replay.branching import Fork
from turncoat.replay.rebuild import state_after
from turncoat.report.compare import ACCURACY
from turncoat.simulate.command import simulate
from turncoat.spec import SpecError
from turncoat.spec.flaws import EDITION
from turncoat.training.task import Task

STEPS = 3
EDITION_OF_0_5 = 26


@pytest.mark.parametrize(
    ("workers", "decades", "momentum", "defense"),
    [
        (4, 0, 0, {"name": "centered_clip", "iterations": 10}),
        (37, 0, 0, {"name": "centered_clip"}),
        (37, 5, 0.9, {"name": "centered_clip", "iterations": 1}),
        (5, 5, 0, {"name": "norm_clip"}),
        (600, 5, 0, {"name": "mean"}),
    ],
)
def test_a_default_runs_aggregate_is_that_of_the_rule_in_float64(
    tmp_path, workers, decades, momentum, defense
):
    random = np.random.default_rng(0)
    x = random.normal(size=(900, 200)) * 10 ** random.uniform(-decades, 0, 200)
    np.savez(tmp_path / "uneven.npz", x=x.astype(np.float32), y=random.integers(3, size=900))
    run, _ = simulated(
        tmp_path,
        workers=workers,
        steps=STEPS,
        data={"name": "arrays", "path": "uneven.npz", "normalize": False},
        optimizer={"worker_momentum": momentum},
        exchange={"encoding": "int8"},
        defense=defense,
    )
    task, settings = Task(run / "bundle"), dict(defense)
    rule, momenta = getattr(plain, settings.pop("name")), [None] * workers
    tolerance = 1e-4 if workers < 128 else 1e-3
    for step in range(1, STEPS + 1):
        start, model = state_after(run, step - 1)
        inputs = np.zeros((workers, task.layout.input_bytes), np.uint8)
        for worker in range(workers):
            task.compute_input(model, step, worker, momenta[worker], inputs[worker])
        rows, momenta = np.array([decode_input(task.layout, each) for each in inputs], np.float64), inputs
        expected = rule(rows, 0, **settings, **({"start": start} if rule is plain.centered_clip else {}))
        assert np.linalg.norm(state_after(run, step)[0] - expected) < tolerance * np.linalg.norm(expected)


@pytest.mark.parametrize(("edition", "arithmetic"), [(EDITION_OF_0_5, 1), (EDITION, 3)])
def test_a_waiting_job_has_the_arithmetic_of_the_release_that_took_it(tmp_path, edition, arithmetic):
    bundle = prepared(tmp_path, small_spec(tmp_path), defaults_of_0_4=True, edition=edition)
    manifest, _ = read_manifest(bundle)
    assert (manifest.spec.exchange.precision, manifest.arithmetic) == ("grid", arithmetic)


def test_a_run_on_the_grid_is_resumed_and_branched_on_it(tmp_path):
    run, summary = simulated(tmp_path, steps=4, exchange={"precision": "grid"})
    assert open_bundle(small_spec(tmp_path), tmp_path, run / "bundle")
    with pytest.raises(SpecError, match=r"exchange\.precision"):
        open_bundle(small_spec(tmp_path, exchange={"precision": "exact"}), tmp_path, run / "bundle")
    branch = simulate(small_spec(tmp_path, steps=2), tmp_path, tmp_path / "b", cores=CORES, fork=Fork(run, 2))
    assert branch.model_hash == summary.model_hash


def test_a_report_parts_only_the_defenses_on_which_precision_bears(tmp_path):
    runs = [
        {"seed": seed, "defense": {"name": name}, "exchange": {"precision": precision}}
        for seed, precision in enumerate(["grid", "exact"])
        for name in ("mean", "median")
    ]
    [grid] = make_runs(tmp_path, *runs).grids
    assert {column: found.seeds for (_, column), found in grid.estimates(ACCURACY).items()} == {
        "mean (exchange.precision=exact)": 1,
        "mean (exchange.precision=grid)": 1,
        "median": 2,
    }
