"""In an empty folder: what researchers do in one long-lived Python process."""

import asyncio
import contextlib
import io
import multiprocessing
import os
import pickle
import shutil
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import turncoat

MODEL = "from torch import nn\nimport sizes\ndef build(shape, classes):\n"
MODEL += "    return nn.Sequential(nn.Linear(12, sizes.N), nn.ReLU(), nn.Linear(sizes.N, classes))\n"
x = np.random.default_rng(0).normal(size=(1000, 12)).astype("float32")
np.savez("data.npz", x=x, y=(x[:, 1] > 0) * 1)
BASE = turncoat.Experiment(
    workers=4, steps=5, model={"hidden": [8]}, data={"name": "arrays", "path": "data.npz"}, audit={"key": "k"}
).set({"exchange.late": "wait"})


def hashed(out, how="simulate"):
    return getattr(BASE, how)(out).summary.model_hash[:8]


def threads():
    with ThreadPoolExecutor(2) as pool:
        found = list(pool.map(hashed, ["t1", "t2"], ["simulate", "run"]))
    return found, hashed("t3")


def forks():
    with multiprocessing.get_context("fork").Pool(2) as pool:
        return pool.map_async(hashed, ["f1", "f2"]).get(90)


def loop():
    async def cell():
        with contextlib.redirect_stdout(io.StringIO()), contextlib.redirect_stderr(io.StringIO()):
            return hashed("l1", "run"), turncoat.Run("l1").verify(np.array([2, 3]))

    return asyncio.run(cell())


def edited():
    Path("model.py").write_text(MODEL)
    for size in 7, 9:
        Path("sizes.py").write_text(f"N = {size}\n")
        shutil.rmtree("e", ignore_errors=True)
        run = BASE.set(model={"file": "model.py"}).simulate("e")
        print(size, run.state_dict()["0.bias"].shape, len(run.inputs(1)[0]))


def odd_steps():
    run = pickle.loads(pickle.dumps(turncoat.Run("t1")))
    for steps in [], [0], [9], range(2, 4), iter([2]), run.metrics.index[:2], [np.int64(2)]:
        try:
            print(steps, run.verify(steps))
        except Exception as error:
            print(steps, repr(error))


def extended():
    runs = BASE.set(sweep={"seed": np.arange(2)}).sweep("s")
    os.chdir("s")
    try:
        return runs.table, runs.summaries.T, runs.metrics.shape, runs[0].convictions, runs[0].events
    finally:
        os.chdir("..")


for case in threads, forks, loop, edited, odd_steps, extended:
    try:
        print("==", case.__name__, case(), flush=True)
    except Exception:
        print("==", case.__name__, traceback.format_exc()[-900:], flush=True)
