"""Known issues of a run's processes. Each test states what should hold, and fails today."""

import os
from pathlib import Path

import pytest

from tests.cli.test_thinning import FLAGS, REPEATS
from tests.host.test_backlog import logged
from tests.support import PATIENCE_S
from tests.test_known_issues import Shown, holds, known
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.quorum.wal import SEGMENT_BYTES
from turncoat.protocol.record import decode_record
from turncoat.worker.adoptions import last_adopted

MARK = 100
SLOW_REPLAY = f"""
import sys, time

if "host_main" in " ".join(sys.orig_argv) or "starter" in " ".join(sys.orig_argv):
    from turncoat.host.catching_up.recovery import Recovery

    def obtain(*given, real=Recovery.obtain, **named):
        time.sleep({PATIENCE_S} * (given[1] >= {MARK}))
        return real(*given, **named)

    Recovery.obtain = obtain
"""


def past_a_mark(experiment, steps, *flags):
    """The digests of the mark's parents, and those that were stored for it."""
    experiment.run(f"--set=storage.inputs_every={MARK}", f"--set=steps={steps}", *flags)
    history = FolderHistory(experiment.out)
    stored = {digest for step in range(MARK, steps + 1) for digest in history.outline(step).stored_inputs}
    records = [decode_record(history.record(step)) for step in range(1, MARK + 1)]
    parents = {entry.worker: entry.digest for record in records for entry in record.entries}
    return set(parents.values()), stored


@known("a sync for each worker and step would compete with etcd's")
def test_a_workers_log_is_on_the_disk_up_to_its_last_step(tmp_path, monkeypatch):
    def sync(descriptor):
        if Path(f"/proc/self/fd/{descriptor}").samefile(log):
            synced.append(last_adopted(log))

    log, synced = tmp_path / "0.log", []
    monkeypatch.setattr(os, "fsync", sync)
    monkeypatch.setattr(os, "fdatasync", sync)
    assert logged(tmp_path, [0], [1, 2])[-1].step == 2
    holds(2 in synced)


@pytest.mark.cluster
@known("a run's end does not wait for the replay of a mark's lost inputs")
def test_a_run_that_ends_just_after_a_crash_stores_its_last_mark_whole(experiment):
    experiment.plant(SLOW_REPLAY)
    fault = f"{{action='kill',target='host',machine=3,step={MARK + 3},seconds=1000}}"
    parents, stored = past_a_mark(experiment, MARK + 6, "--machines=4", f"--set=fault=[{fault}]")
    holds(parents <= stored)


@pytest.mark.cluster
@pytest.mark.xfail(  # not strict: it takes a copy of the early bytes, and no step waits for copies
    strict=False, raises=Shown, reason="a copy dates from when its bytes were first sent"
)
def test_bytes_that_were_sent_on_both_sides_of_a_mark_are_not_stored_for_it(experiment):
    experiment.add(REPEATS)
    flags = [*FLAGS, "--set=workers=16", "--set=audit.expel=false", "--machines=2"]
    parents, stored = past_a_mark(experiment, MARK + 6, *flags)
    experiment.turncoat("verify", experiment.out, "--cores", 2)
    holds(stored <= parents)


@pytest.mark.cluster
@known("that room would be most of a small run's folder")
def test_a_stopped_run_keeps_the_room_that_etcd_needs_to_start_on_a_full_disk(experiment):
    experiment.run("--set=steps=1", "--machines=1")
    segments = list(experiment.out.rglob("member/wal/*.wal"))
    assert segments
    holds(all(segment.stat().st_size >= SEGMENT_BYTES for segment in segments))
