"""With a few workers' inputs in memory, `verify` says all that it would with everyone's."""

import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.lab.rough_run import write_rough_run
from tests.lab.small_runs import CORES, forge, simulated, small_spec
from turncoat.process.clean_process import run_apart
from turncoat.protocol.manifest import FormatError, read_manifest
from turncoat.verify.command import CannotReproduce, room_to_replay
from turncoat.verify.stored_files import StoredFiles

THINNED = {"snapshot_every": 4, "keep_every": 8, "inputs_every": 4, "aggregates_mb": 0}
LIARS = [
    {"name": "alie", "count": 20, "from_step": 2},
    {"name": "bad_owner", "count": 2, "from_step": 3},
    {"name": "false_accuser", "count": 9},
]
CASES = {
    "twins on the grid": {"workers": 130, "steps": 4, "attack": LIARS, "audit": {"expel": False}},
    "abandoned seals": {
        "steps": 4,
        "attack": [LIARS[0] | {"count": 2}, LIARS[1] | {"count": 1, "from_step": 2}],
    },
    "thinned": {
        "steps": 10,
        "storage": THINNED,
        "attack": [{"name": "sleeper", "count": 3}],
        "defense": {"name": "norm_clip"},
    },
    "by slices": {
        "steps": 2,
        "attack": [{"name": "min_sum", "count": 2}],
        "defense": {"name": "centered_clip", "scope": "slice"},
    },
}


def rechecked(run: Path, steps: list[int], batch: int) -> list[str]:
    from turncoat.verify.recheck import recheck

    files = StoredFiles(run)
    return files.chain_problems(CORES) or recheck(files, steps, CORES, batch)


def said_of(run, steps, batch):
    said = []
    problems = run_apart(rechecked, run, steps, batch, hear=said.append)
    return problems, sorted(line for line in said if not line.startswith(("a pass of", "replayed up to")))


@pytest.fixture(autouse=True)
def clean_processes_can_import_the_tests(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)


@pytest.mark.parametrize("tables", CASES.values(), ids=CASES)
def test_batches_give_the_same_bits_distances_and_proofs(tmp_path, tables):
    run, summary = simulated(tmp_path, **tables)
    steps = [2, tables["steps"]]
    problems, said = said_of(run, steps, batch=summary.workers // 6 * 2)
    assert (problems, said) == said_of(run, steps, batch=0)
    assert not problems and summary.convicted and sum("bit for bit" in line for line in said) == len({*steps})


def test_late_unseen_and_reset_inputs_come_back_in_batches(tmp_path):
    spec = small_spec(tmp_path, steps=3, attack=[LIARS[0] | {"count": 3}], audit={"peers": 0, "spot": 0})
    run_apart(write_rough_run, spec, tmp_path, tmp_path / "run")
    problems, said = said_of(tmp_path / "run", [3], batch=4)
    assert not problems and any("step 3: 12 inputs and their aggregate match" in line for line in said)


@pytest.mark.parametrize("worker", [0, 12], ids=["attacker", "honest"])
def test_a_wrong_entry_is_found_in_its_batch(tmp_path, worker):
    def with_other_norm(record):
        entries = [replace(e, norm=e.norm * (1 + 1e-9)) if e.worker == worker else e for e in record.entries]
        return replace(record, entries=entries)

    run, _ = simulated(tmp_path, steps=2, attack=[{"name": "ipm", "ids": [0]}], audit={"expel": False})
    with pytest.raises(FormatError, match=f"step 2: the input of worker {worker} does not come out"):
        said_of(forge(run, tmp_path / "forged", 2, with_other_norm), [2], batch=4)


def test_a_run_that_is_too_large_is_taken_in_batches_if_its_defense_only_sums(tmp_path, monkeypatch):
    bundle = simulated(tmp_path, steps=1)[0] / "bundle"
    manifest = read_manifest(bundle)[0]
    large = replace(manifest, size=2_000_000, spec=replace(manifest.spec, workers=8192))
    monkeypatch.setattr("turncoat.verify.command.free_memory_bytes", lambda: 8 << 30)
    assert room_to_replay(large, bundle, 4) == 520
    median = replace(large.spec, defense=replace(large.spec.defense, name="median"))
    with pytest.raises(CannotReproduce, match="GiB of memory"):
        room_to_replay(replace(large, spec=median), bundle, 4)
