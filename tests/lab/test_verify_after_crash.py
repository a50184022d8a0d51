"""No log is synced, so a crash leaves any of them longest. That is no tampering, and hides none."""

import shutil

import pytest
from msgspec.structs import replace

from tests.lab.small_runs import simulated, stored_file, verdict
from tests.lab.test_verify import assert_fails, edit_line
from turncoat.launch import machine
from turncoat.ledger.files.store_reader import ENTRY_BYTES, read_label
from turncoat.results.files import write_status


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    return simulated(tmp_path_factory.mktemp("crashed"))[0]


@pytest.fixture
def run(original, tmp_path):
    return shutil.copytree(original, tmp_path / "run")


def crash(run, logged=12, listed=12, measured=12, closed=False):
    (run / "summary.json").unlink()
    write_status(run, "running", listed)
    [store] = run.glob("machines/0/store/*")
    label = replace(read_label(store), whole=logged, closed=closed, ended=False)
    (store / "label").write_bytes(label.encode())
    (store / "commits").write_bytes((store / "commits").read_bytes()[: logged * ENTRY_BYTES])
    for name, count in (("steps.jsonl", listed), ("metrics.jsonl", measured)):
        (run / name).write_text("".join((run / name).read_text().splitlines(keepends=True)[:count]))


@pytest.mark.parametrize("lengths", [(10, 12, 11), (0, 12, 0), (12, 9, 12), (8, 10, 12)])
def test_a_crashed_run_verifies_whichever_log_is_longest(run, lengths):
    crash(run, *lengths)
    sound, said = verdict(run, [12])
    assert sound, said


@pytest.mark.parametrize(
    ("name", "field", "value"),
    [
        ("steps.jsonl", "record_hash", "00" * 32),
        ("steps.jsonl", "model_hash", "00"),
        ("metrics.jsonl", "distance", 0.0),
    ],
)
def test_a_line_that_no_keeper_has_logged_is_checked_too(run, name, field, value):
    crash(run, logged=10)
    edit_line(run / name, 11, **{field: value})
    assert_fails(run, 11)


def test_metrics_that_are_ahead_are_checked_too(run):
    crash(run, listed=9)
    edit_line(run / "metrics.jsonl", 11, distance=0.0)
    assert_fails(run, 11, "distance")


@pytest.mark.parametrize("kind", ["record", "lab", "aggregate", "snapshot"])
def test_a_listed_step_must_be_stored_whole(run, kind):
    crash(run, logged=10, measured=10)
    stored_file(run, 12, kind).unlink()
    assert_fails(run, 12)


@pytest.mark.parametrize("lengths", [(10, 12, 12), (12, 9, 12)])
def test_a_closed_copy_has_no_such_excuse(run, lengths):
    crash(run, *lengths, closed=True)
    assert not verdict(run, [1])[0]


def test_a_machines_bundle_has_its_name_only_once_it_is_whole_and_synced(run, monkeypatch):
    copy, synced = run / "machines/0/runs/simulation/bundle", []

    def sync(path):
        assert not copy.exists()
        synced.append(path.name)

    monkeypatch.setattr(machine, "sync", sync, raising=False)
    assert machine.copy_bundle(run / "bundle", copy)
    assert set(synced) >= {path.name for path in (run / "bundle").rglob("*")}
    assert verdict(run, [1])[0]
