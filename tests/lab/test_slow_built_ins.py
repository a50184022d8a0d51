"""However long Turncoat's own code computes, no plug-in is said to hang."""

import time

import numpy as np

import turncoat
from tests.lab.small_runs import simulated, verdict
from turncoat.defenses.operations import Operations
from turncoat.system.hangs import HANG_LIMIT_VARIABLE

LOSS = "import torch\ndef loss(logits, labels):\n    return torch.nn.functional.cross_entropy(logits, labels)"
# In place of minutes of work: the median dies, as it would then, if it finds itself under a limit.
TIMED = """
import os, signal
from turncoat.defenses.local import LocalPieces
from turncoat.system import watchdog

def median(self, sound=LocalPieces.median):
    open(NOTED, "a").close()
    if watchdog.own and watchdog.own.shared[watchdog._LIMIT_S]:
        os.kill(os.getpid(), signal.SIGALRM)
    return sound(self)

LocalPieces.median = median
"""


def test_a_built_in_defense_has_no_limit_beside_a_plug_in(tmp_path, monkeypatch):
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(TIMED.replace("NOTED", repr(str(noted := site / "noted"))))
    monkeypatch.setenv("PYTHONPATH", str(site))
    (tmp_path / "loss.py").write_text(LOSS)
    out, summary = simulated(tmp_path, steps=2, loss={"file": "loss.py"}, defense={"name": "median"})
    assert summary.state == "finished" and noted.exists()
    noted.unlink()
    assert verdict(out, [1, 2])[0] and noted.exists()


def test_the_time_of_what_a_defense_asks_for_is_not_its_own(tmp_path, monkeypatch):
    def slowly(*given, sound=Operations._measure):
        until = time.thread_time() + 0.04
        while time.thread_time() < until:
            pass
        return sound(*given)

    source = "def defend(inputs):\n    for _ in range(60): inputs.distances()\n    return inputs.mean()"
    (path := tmp_path / "mine.py").write_text(source)
    turncoat.aggregate(np.ones((3, 4)), path)
    monkeypatch.setattr(Operations, "_measure", slowly)
    monkeypatch.setenv(HANG_LIMIT_VARIABLE, "1.5")
    assert turncoat.aggregate(np.ones((3, 4)), path).tolist() == [1, 1, 1, 1]
