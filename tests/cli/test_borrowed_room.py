"""The room that a run's keepers give back, and the room that they keep."""

from pathlib import Path

import pytest

from tests.cli.test_momenta import FLAGS, host_logs, model_hash_without_a_crash, replayed_steps
from tests.support import eventually
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.quorum.wal import SEGMENT_BYTES
from turncoat.process.clean_process import run_apart
from turncoat.protocol.record import COPY_PERIOD, decode_record

NEARLY_FULL = """
import sys

from turncoat.protocol.timing import Timing

Timing.away_s = 1e6
if "keeper" in " ".join(sys.orig_argv):
    from turncoat.ledger.files import window

    window.require_disk = lambda folder, _, require=window.require_disk: require(folder, 1 << 60)
"""


@pytest.mark.cluster
def test_momentum_comes_back_after_the_keepers_have_dropped_the_start_of_its_window(experiment, monkeypatch):
    history = FolderHistory(experiment.out)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    experiment.plant(NEARLY_FULL)
    experiment.add("[storage]\naggregates_mb = 0\nsnapshot_every = 10\n")
    experiment.launch(*FLAGS)
    experiment.await_step(70)
    experiment.listed(role="host", machine=3)[0].suspend()
    left_at = history.head()[0]
    eventually(lambda: not history.has_aggregate(left_at))
    experiment.kill_launched()
    eventually(lambda: not experiment.survivors())
    for copy in experiment.out.glob("machines/*/runs/*/copies-1/[0-9]*"):
        _, worker, sent, _ = copy.name.split("_")
        if int(worker) >= 9 and int(sent) > left_at - 5:  # another host may have replayed it in time
            copy.unlink()
    step = history.head()[0]
    assert history.outline(step).replay_from == 0
    left_out = [decode_record(history.record(each)).left_out for each in range(1, 70)]
    admitted = max(sum(worker not in each for each in left_out) for worker in (9, 10, 11))  # 69, unless late
    launcher = experiment.launch(*FLAGS)
    eventually(lambda: any(line["inputs"] == 12 for line in experiment.lines("steps")[step:]))
    launcher.terminate()
    launcher.wait()

    assert max(replayed_steps(host_logs(experiment))) >= max(admitted, COPY_PERIOD + 11)
    assert experiment.read("summary")["model_hash"] == run_apart(model_hash_without_a_crash, experiment.out)
    experiment.turncoat("verify", experiment.out)


@pytest.mark.cluster
def test_a_run_keeps_the_room_that_etcd_needs_to_start_on_a_full_disk_until_it_has_ended(experiment):
    def have_room():
        return [512 * each.stat().st_blocks >= SEGMENT_BYTES for each in experiment.out.rglob("wal/*.wal")]

    experiment.add('[[fault]]\naction = "pause"\ntarget = "host"\nmachine = 0\nstep = 2\nseconds = 1000\n')
    launcher = experiment.launch("--set=steps=4", "--machines=1")
    eventually(lambda: any(event["kind"] == "fault" for event in experiment.lines("events")))
    launcher.terminate()
    launcher.wait()
    assert have_room() == [True]
    experiment.run("--set=steps=4")
    assert have_room() == [False]
