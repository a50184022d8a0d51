"""Fixtures for tests that use the `turncoat` command as a researcher would."""

import os
import sys
import tempfile
from contextlib import nullcontext
from pathlib import Path

import numpy as np
import pytest

from tests.command import Experiment
from turncoat.kernels.parallel import set_threads
from turncoat.system.gpus import hiding_gpus

os.environ.update(hiding_gpus(os.environ))  # tests fork after a gradient, as Turncoat's own processes do

SMALL_SPEC = """\
workers = 8
steps = 20

[model]
hidden = [16]

[data]
name = "arrays"
path = "blobs.npz"

[optimizer]
rate = 0.3

[audit]
peers = 3
spot = 2
key = "so that runs and simulations draw alike"
"""


@pytest.fixture(scope="session", autouse=True)
def own_state_folder(tmp_path_factory):
    """Where runs keep their secrets."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture(autouse=True)
def one_kernel_thread():
    """An earlier test may have raised the number, also by `turncoat.aggregate` or a replay."""
    set_threads(1)


@pytest.fixture(autouse=True)
def globs_outlast_removals(request, monkeypatch):
    """A cluster removes folders while its test walks them. From Python 3.12 on, `glob` skips those itself."""

    def scandir(path):
        try:
            return os.scandir(path)
        except FileNotFoundError:
            return nullcontext(())

    if request.node.get_closest_marker("cluster") and sys.version_info < (3, 12):
        monkeypatch.setattr(Path, "_scandir", scandir)


@pytest.fixture
def flag():
    """A file by which a test can steer a plug-in. It lies in shared memory, which is not frozen."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder, "flag")


@pytest.fixture
def experiment(tmp_path):
    """A small spec on four separable clouds of points. No process of its commands outlives the test."""
    folder = tmp_path / "mes expériences"
    folder.mkdir()
    random = np.random.default_rng(0)
    y = random.integers(4, size=1000)
    x = (random.normal(size=(4, 20))[y] + random.normal(size=(1000, 20))).astype(np.float32)
    np.savez(folder / "blobs.npz", x=x, y=y)
    (folder / "spec.toml").write_text(SMALL_SPEC)
    experiment = Experiment(folder / "spec.toml", folder / "out")
    yield experiment
    experiment.kill_launched()


@pytest.fixture(params=[4, None], ids=["four hosts", "by default"])
def any_hosts(request, experiment):
    """Runs a fault test also on the one host that `run` has by default."""
    experiment.machines = request.param
