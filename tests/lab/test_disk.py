"""The storage settings of a new run, and the disk that is foreseen for it."""

import pytest

from tests.lab.small_runs import simulated
from turncoat.bundle.disk import disk_of, momentum_checkpoint_bytes, with_storage_that_fits
from turncoat.ledger.backlog import first_needed, last_allowed
from turncoat.ledger.files.items import Item
from turncoat.protocol.manifest import read_manifest
from turncoat.spec.schema import OptimizerSpec, Spec, StorageSpec


def main_job(steps=20_000, **storage):
    return Spec(workers=512, steps=steps, storage=StorageSpec(**storage))


@pytest.mark.parametrize(
    ("spec", "size", "spacings"),
    [
        (main_job(), 2_000_000, (50, 1000, 4000)),
        (main_job(), 8_000_000, (50, 1000, 10_000)),
        (main_job(), 20_000_000, (50, 2000, 32_000)),
        (main_job(), 60_000_000, (25, 4000, 102_000)),
        (main_job(steps=1000), 600_000_000, (10, 1000, 4000)),
        (main_job(snapshot_every=7, keep_every=500, inputs_every=1000), 60_000_000, (7, 500, 1000)),
        (main_job(kept_mb=200_000), 60_000_000, (25, 1000, 4000)),
        (main_job(kept_mb=0), 2_000_000, (50, 10**9, 10**9)),
    ],
)
def test_only_the_defaults_give_way_to_a_large_model(spec, size, spacings):
    storage = with_storage_that_fits(spec, size).storage
    assert (storage.snapshot_every, storage.keep_every, storage.inputs_every) == spacings


@pytest.mark.parametrize(
    ("given", "ended_mb"), [({}, 16), ({"aggregates_mb": 5000}, None), ({"ended_mb": 1024}, 1024)]
)
def test_a_chosen_budget_holds_after_the_end_too(given, ended_mb):
    assert with_storage_that_fits(main_job(**given), 2_000_000).storage.ended_mb == ended_mb


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("millions", [1, 2, 4, 7, 13, 16, 30, 60, 200])
def test_the_main_job_leaves_under_12_gb_on_a_keeper_whatever_its_model(millions, encoding):
    spec, size = main_job().or_encoding(encoding), millions * 10**6
    assert disk_of(with_storage_that_fits(spec, size), size, 16, 13).kept + 4 * size < 12e9


def test_with_60m_parameters_it_fits_16_disks_of_23_gb_however_far_its_scorer_lags():
    spec = with_storage_that_fits(main_job(), 60_000_000)
    disk = disk_of(spec, 60_000_000, hosts=16, holders=13)
    assert max(disk.keeper + disk.keepers_host, disk.host) < 21e9
    for scored in range(200):
        last = last_allowed(spec.storage, 240_000_000, scored)
        assert scored + 25 < last <= first_needed(spec.storage, scored) + 52


@pytest.mark.parametrize(("steps", "rounds"), [(1, 1), (50, 1), (51, 2), (100, 2), (1000, 3)])
def test_a_host_needs_room_for_a_stop_and_for_the_rounds_of_copies_that_its_run_has(steps, rounds):
    spec, size = main_job(steps), 60_000_000
    assert disk_of(spec, size, hosts=1, holders=1).host == (1 + rounds) * momentum_checkpoint_bytes(
        spec, size
    )


def test_a_run_that_stores_every_input_leaves_about_what_was_foreseen(tmp_path):
    tables = {"model": {"hidden": [2000]}, "optimizer": {"name": "adamw"}, "exchange": {"encoding": "int8"}}
    run, _ = simulated(tmp_path, workers=4, storage={"inputs_every": 1, "aggregates_mb": 0}, **tables)
    manifest = read_manifest(run / "bundle")[0]
    taken = sum(path.stat().st_size for path in run.glob("machines/0/store/*/steps/*/*"))
    assert taken <= disk_of(manifest.spec, manifest.size).kept <= 1.1 * taken


@pytest.mark.parametrize("workers", [4, 16, 64])
@pytest.mark.parametrize("millions", [7, 20, 60])
def test_the_checkpoints_of_both_kinds_keep_to_their_budget(workers, millions):
    spec = Spec(workers=workers, steps=100_000, optimizer=OptimizerSpec(name="adamw")).or_encoding("int8")
    size = millions * 10**6
    storage, steps = with_storage_that_fits(spec, size).storage, range(1000, spec.steps, 1000)
    snapshots = sum(not Item(step, "snapshot", b"").may_be_thinned(storage) for step in steps)
    marks = sum(step % storage.inputs_every == 0 for step in steps)
    assert (
        marks
        and snapshots * 16 * size + marks * momentum_checkpoint_bytes(spec, size) <= storage.kept_mb * 10**6
    )
