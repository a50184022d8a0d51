"""Scoring shares no process with the steps, whose code draws from the same global generators."""

import os
import re
import signal
from contextlib import closing

import pytest

from tests.lab.small_runs import simulated, verdict
from tests.trained import IS_TRAINED
from turncoat.process.lasting import LastingProcess
from turncoat.results.files import read_metrics
from turncoat.system.pauses import Waker
from turncoat.system.room import usable_cores

NOTING_MODEL = """
import os, torch

class Noting(torch.nn.Linear):
    def forward(self, x):
        if not self.training:
            open(f"FOLDER/scores.{os.getpid()}", "w").close()
            os.write(2, b"<scores %d>\\n" % os.getpid())
        return super().forward(x.tanh())

def build(shape, classes):
    return Noting(shape[0], classes)
"""
NOTING_OPTIMIZER = """
import os, threading

def update(model, gradient, slots, rate):
    if threading.current_thread() is not threading.main_thread():
        open("FOLDER/beside", "w").close()
    return model - rate * gradient
"""
NOTING_DEFENSE = """
import os

def defend(rows):
    open(f"FOLDER/defends.{os.getpid()}", "w").close()
    os.write(2, b"<defends %d>\\n" % os.getpid())
    return rows.mean(axis=0)
"""


def test_no_process_that_runs_the_defense_scores(tmp_path, capfd):
    sources = {"model": NOTING_MODEL, "optimizer": NOTING_OPTIMIZER, "defense": NOTING_DEFENSE}
    for table, source in sources.items():
        (tmp_path / f"{table}.py").write_text(source.replace("FOLDER", str(tmp_path)))
    run, summary = simulated(tmp_path, **{table: {"file": f"{table}.py"} for table in sources})

    def noted(doing):
        return {path.suffix for path in tmp_path.glob(f"{doing}.*")}

    assert summary.state == "finished" and noted("scores") - noted("defends")  # the checks do both
    assert not (tmp_path / "beside").exists()
    capfd.readouterr()
    assert verdict(run)[0]  # in which a plug-in's files reach nobody
    printed = "".join(capfd.readouterr())
    scores, defends = (set(re.findall(rf"<{doing} (\d+)>", printed)) for doing in ("scores", "defends"))
    assert scores and defends and not scores & defends


STRUCK_MODEL = """
import contextlib, os, signal, torch

class Struck(torch.nn.Linear):
    def forward(self, x):
        for strike in range(TIMES if not self.training and IS_TRAINED else 0):
            with contextlib.suppress(FileExistsError):
                os.mkdir(f"STRIKES/{strike}")
                os.kill(os.getpid(), signal.SIGNAL)
        return super().forward(x.tanh())

def build(shape, classes):
    model = Struck(shape[0], classes)
    torch.nn.init.zeros_(model.bias)
    return model
""".replace("IS_TRAINED", IS_TRAINED)


@pytest.mark.parametrize(("fault", "times", "steps"), [("SIGKILL", 7, 150), ("SIGSTOP", 1, 3)])
def test_an_evaluator_that_is_killed_or_paused_is_replaced(tmp_path, fault, times, steps):
    (strikes := tmp_path / "strikes").mkdir()
    source = STRUCK_MODEL.replace("STRIKES", str(strikes)).replace("TIMES", str(times))
    (tmp_path / "model.py").write_text(source.replace("SIGNAL", fault))
    run, summary = simulated(tmp_path, workers=4, steps=steps, model={"file": "model.py"}, outputs=[strikes])
    assert len(list(strikes.iterdir())) == times and summary.state == "finished"
    assert read_metrics(run)[0].accuracy is not None


def test_so_is_an_evaluator_that_no_signal_wakes(tmp_path, monkeypatch):
    """As under a debugger."""
    monkeypatch.setattr(Waker, "_watch", lambda _: None)
    with closing(LastingProcess()) as process:
        cores = process.call(usable_cores)
        os.kill(process._process.pid, signal.SIGSTOP)
        assert process.call(usable_cores) == cores
