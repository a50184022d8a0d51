"""Stores a simulation of over 1,024 workers with a release that gave each of them a slice.

PYTHONPATH=RELEASE_0_7_0/src python tests/releases/many_workers.py tests/releases/many_workers.txz
"""

import shutil
import subprocess
import sys
import tempfile
from contextlib import chdir
from pathlib import Path

import numpy as np

from turncoat import Experiment

SPEC = {
    "workers": 1025,
    "steps": 1,
    "model": {"hidden": [8]},
    "data": {"name": "arrays", "path": "blobs.npz"},
    "attack": [{"name": "alie", "z": 1.5, "count": 200}, {"name": "bad_owner", "count": 1}],
}


def extend(folder, base=Path()):
    return Experiment(base, **SPEC).set(steps=2).simulate(folder, cores=2).summary.model_hash


def write():
    y = np.arange(1500) % 4
    np.savez("blobs.npz", x=(np.eye(4)[y] + np.arange(1500)[:, None] % 7).astype("f4"), y=y)
    Experiment(**SPEC).simulate("stored", cores=2)
    Path("extended").write_text(extend(shutil.copytree("stored", "unstopped")))
    shutil.rmtree("unstopped")


def store(archive):
    with tempfile.TemporaryDirectory() as folder, chdir(folder):
        write()
        subprocess.run(["tar", "-cJf", archive, "blobs.npz", "stored", "extended"], check=True)


if __name__ == "__main__":
    store(Path(sys.argv[1]).resolve())
