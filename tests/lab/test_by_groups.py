"""With few inputs in memory, `verify` says all that it would with everyone's, and computes no more."""

import errno
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.lab.rough_run import write_rough_run
from tests.lab.small_runs import CORES, forge, simulated, small_spec
from turncoat.lab.notes import pack
from turncoat.process.clean_process import run_apart, tell
from turncoat.protocol.manifest import FormatError, read_manifest
from turncoat.replay.plan import Work
from turncoat.replay.slots import Slots, Spill
from turncoat.verify.command import CannotReproduce
from turncoat.verify.progress import Progress
from turncoat.verify.room import room_to_replay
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
    "single inputs": {"steps": 3, "attack": [{"name": "min_max", "count": 2}], "defense": {"name": "krum"}},
    "floats and drafts": {
        "steps": 3,
        "exchange": {"encoding": "float32"},
        "attack": [{"name": "alie", "count": 3, "sees": "coalition"}],
        "defense": {"name": "trimmed_mean", "before": ["nnm"]},
    },
}


def rechecked(run: Path, steps: list[int], batch: int) -> list[str]:
    from turncoat.replay.engine import Engine
    from turncoat.verify.recheck import recheck

    files, spill = StoredFiles(run), Spill(run.parent, 0, batch) if batch else None
    run_orders, counts = Engine.run, []
    Engine.run = lambda engine, orders: counts.append(len(orders)) or run_orders(engine, orders)
    problems = files.chain_problems(CORES) or recheck(files, steps, CORES, spill)
    tell(f"{sum(counts)} inputs were computed")
    return problems


def said_of(run, steps, batch):
    said = []
    problems = run_apart(rechecked, run, steps, batch, hear=said.append)
    return problems, sorted(line for line in said if not line.startswith(("a pass of", "replayed up to")))


@pytest.fixture(autouse=True)
def clean_processes_can_import_the_tests(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)


@pytest.mark.parametrize("tables", CASES.values(), ids=CASES)
def test_batches_give_the_same_bits_distances_and_proofs_from_as_many_gradients(tmp_path, tables):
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


@pytest.mark.parametrize("defense", ["centered_clip", "median"])
def test_what_memory_cannot_hold_goes_to_a_disk_that_can(tmp_path, monkeypatch, defense):
    manifest = read_manifest(simulated(tmp_path, steps=1)[0] / "bundle")[0]
    spec = replace(manifest.spec, workers=8192, defense=replace(manifest.spec.defense, name=defense))
    large, free = replace(manifest, size=2_000_000, spec=spec), {"memory": 8 << 30, "disk": 20 << 30}
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr("turncoat.verify.room.free_memory_bytes", lambda: free["memory"])
    monkeypatch.setattr("turncoat.verify.room.free_disk_bytes", lambda _: free["disk"])
    spill = room_to_replay(large, 4)
    assert spill.folder == tmp_path and spill.batch and spill.batch % large.layout.group == 0
    assert 2 << 30 < spill.resident_bytes + 2 * spill.batch * large.layout.input_bytes < 8 << 30
    monkeypatch.setenv("TMPDIR", str(tmp_path / "missing"))
    with pytest.raises(CannotReproduce, match="takes no file"):
        room_to_replay(large, 4)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    free["disk"] = 4 << 30
    with pytest.raises(CannotReproduce, match="Set TMPDIR"):
        room_to_replay(large, 4)
    free["memory"] = 100 << 20
    with pytest.raises(CannotReproduce, match="GiB of memory"):
        room_to_replay(large, 4)
    free["memory"] = 64 << 30
    assert room_to_replay(large, 4) is None


def test_slots_take_disk_only_where_they_are_written_beyond_the_memory(tmp_path, monkeypatch):
    reserved, size = [], 3 << 20
    monkeypatch.setattr(
        os, "posix_fallocate", lambda _, start, length: reserved.append((start >> 20, length >> 20))
    )
    slots = Slots(10, size, Spill(tmp_path, resident_bytes=4 << 20))
    for slot in (0, 1, 8, 1):
        slots.to_write(slot)[:] = slot + 1
    assert reserved == [(0, 2), (20, 4)]
    assert [set(row[:: 1 << 12].tolist()) for row in slots.rows[:3]] == [{1}, {2}, {0}]

    def refuse(*_):
        raise OSError(errno.ENOSPC, "full")

    monkeypatch.setattr(os, "posix_fallocate", refuse)
    with pytest.raises(OSError, match="full"):
        slots.to_write(5)


def test_a_long_replay_says_after_its_first_step_how_long_it_will_take():
    plan = [Work(step, inputs=pack(range(511)), advance=True) for step in range(1, 20_001)]
    progress = Progress(plan, 100.0)
    assert progress.after(plan[0], 115.0) == "replayed up to step 1, and about 3 days, 11:19:45 is left"
    assert not progress.after(plan[1], 130.0) and progress.after(plan[2], 145.0)
    assert not Progress(plan[:2], 100.0).after(plan[0], 115.0)
