"""What is foreseen of a run's disk, memory and scoring. Each test states what should hold, and fails now."""

import pytest

from tests.lab.small_runs import simulated
from tests.test_known_issues import holds, known
from turncoat.bundle.disk import disk_of
from turncoat.bundle.needs import estimate
from turncoat.ledger.files.store_reader import BLOCK_BYTES
from turncoat.protocol.manifest import read_manifest
from turncoat.results.due_steps import TRAINED_PER_TESTED, is_due
from turncoat.spec.layout import aligned
from turncoat.spec.schema import Spec

PLANNED_BYTES_PER_WORKER, PLANNED_BYTES = 4, 150  # a machine's, for each parameter, by the manual's sizing


def foreseen_and_taken(base, **tables):
    run, _ = simulated(base, cores=1, **tables)
    manifest = read_manifest(run / "bundle")[0]
    taken = sum(
        aligned(path.stat().st_size, BLOCK_BYTES) for path in run.glob("machines/0/store/*/steps/*/*")
    )
    return disk_of(manifest.spec, manifest.size), taken


@pytest.mark.parametrize("workers", [8, pytest.param(600, marks=known("the undrawn count in each record"))])
def test_a_run_that_draws_four_clients_is_not_said_to_need_the_disk_of_all(tmp_path, workers):
    tables = {"worker": {"participation": 4 / workers}, "optimizer": {"worker_momentum": 0}}
    tables |= {"model": {"hidden": [4]}, "storage": {"aggregates_mb": 0}}
    foreseen, taken = foreseen_and_taken(tmp_path, workers=workers, steps=20, **tables)
    holds(foreseen.kept < 2 * taken)


@pytest.mark.parametrize(
    "defense", ["mean", pytest.param("fldetector", marks=known("its state is not counted"))]
)
def test_a_built_in_defense_takes_about_the_disk_that_was_foreseen(tmp_path, defense):
    foreseen, taken = foreseen_and_taken(
        tmp_path, steps=6, model={"hidden": [200]}, defense={"name": defense}
    )
    holds(taken < 2 * foreseen.keeper)


@known("the estimate counts three states for a machine, which many workers' inputs hide")
def test_a_large_model_with_few_workers_is_checked_for_half_of_the_memory_that_the_manual_plans():
    """Such a run has taken 16.4 GiB, which is too much to repeat here. The manual plans 21."""
    spec, size, machines = Spec(workers=4, steps=6).or_encoding("int8"), 71_000_000, 2
    planned = size * (PLANNED_BYTES_PER_WORKER * spec.workers + PLANNED_BYTES * machines)
    holds(estimate(spec, size, machines).memory_bytes > planned / 2)


@known("a curve has ten points, whatever they cost the scorer's one core")
def test_the_default_evaluations_of_a_short_job_are_a_small_share_of_its_work():
    spec, test_count = Spec(workers=512, steps=150), 10_000
    tested = test_count * sum(is_due(spec, (), test_count, step) for step in range(1, spec.steps + 1))
    holds(TRAINED_PER_TESTED * tested <= spec.steps * spec.workers * spec.data.batch)
