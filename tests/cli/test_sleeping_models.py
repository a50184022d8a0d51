"""A model that sleeps for good ends its run, long before the limit of one that computes."""

import subprocess
import sys

import pytest

from tests.support import PATIENCE_S
from tests.trained import IS_TRAINED

SLEEPS = """
import itertools, time, torch

calls = itertools.count()

class Model(torch.nn.Linear):
    def forward(self, x):
        if IS_TRAINED and next(calls) > 100:  # which a new referee does not reach
            while True:
                time.sleep(0.2)
        return super().forward(x)

def build(shape, classes):
    model = Model(shape[0], classes)
    torch.nn.init.zeros_(model.bias)
    return model
""".replace("IS_TRAINED", IS_TRAINED)


@pytest.mark.parametrize("command", ["simulate", pytest.param("run", marks=pytest.mark.cluster)])
def test_a_model_that_sleeps_for_good_fails_its_run(experiment, tmp_path, command):
    fails_asleep(experiment, tmp_path, command, SLEEPS)


@pytest.mark.cluster
def test_so_does_one_that_sleeps_only_where_an_input_is_repeated(experiment, tmp_path):
    source = SLEEPS.replace("next(calls) > 100", "'repeater' in open('/proc/self/comm').read()")
    assert source != SLEEPS
    fails_asleep(experiment, tmp_path, "run", source)


def fails_asleep(experiment, tmp_path, command, source):
    (tmp_path / "site").mkdir()
    (tmp_path / "site" / "sitecustomize.py").write_text(
        "import turncoat.system.hangs as hangs\nhangs.sleep_limit_s = lambda: 3.0"
    )
    experiment.spec.with_name("own.py").write_text(source)
    flags = [
        "--out",
        experiment.out,
        "--set=steps=5000",
        "--set=model={file='own.py'}",
        *["--machines=1"] * (command == "run"),
    ]
    environment = experiment._environment | {"PYTHONPATH": str(tmp_path / "site")}
    environment["TURNCOAT_HANG_LIMIT_S"] = str(10 * PATIENCE_S)
    words = [sys.executable, "-m", "turncoat", command, experiment.spec, *flags]
    assert subprocess.run(words, env=environment, timeout=PATIENCE_S).returncode == 1
    summary = experiment.read("summary")
    assert summary["state"] == "failed" and "asleep" in summary["reason"]
