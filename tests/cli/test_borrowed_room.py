"""Keepers that run out of room in a long absence make its replay longer, and change no input."""

from pathlib import Path

import pytest

from tests.cli.test_parents import FLAGS, host_logs, model_hash_without_a_crash, replayed_steps
from tests.support import eventually
from turncoat.ledger.files.history import FolderHistory
from turncoat.process.clean_process import run_apart

NEARLY_FULL = """
import sys

if "keeper" in " ".join(sys.orig_argv):
    from turncoat.ledger.files import window

    window.require_disk = lambda folder, _, require=window.require_disk: require(folder, 1 << 60)
"""


@pytest.mark.cluster
def test_momentum_comes_back_after_the_keepers_have_dropped_the_start_of_its_window(experiment, monkeypatch):
    def has_dropped():
        replay_from = history.outline(history.head()[0]).replay_from
        return not history.has_aggregate(replay_from + 99)

    history = FolderHistory(experiment.out)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    experiment.plant(NEARLY_FULL)
    experiment.add("[storage]\naggregates_mb = 0\nsnapshot_every = 10\n")
    experiment.add('[[fault]]\naction = "kill"\ntarget = "host"\nmachine = 3\nstep = 70\nseconds = 1000\n')
    launcher = experiment.launch(*FLAGS)
    experiment.await_step(70)
    eventually(has_dropped)
    step = history.head()[0]
    eventually(lambda: any(line["inputs"] == 12 for line in experiment.lines("steps")[step:]))
    launcher.terminate()
    launcher.wait()

    assert max(replayed_steps(host_logs(experiment))) >= 69
    assert experiment.read("summary")["model_hash"] == run_apart(model_hash_without_a_crash, experiment.out)
    experiment.turncoat("verify", experiment.out)
