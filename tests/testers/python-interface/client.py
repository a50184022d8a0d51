"""In an empty folder and a network namespace: the Python client, with odd arguments and then under faults."""

import contextlib
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

import turncoat

HOME = Path.cwd()
x = np.random.default_rng(0).normal(size=(1000, 12)).astype("float32")
for folder, column in (".", 1), ("other", 2):
    Path(folder).mkdir(exist_ok=True)
    np.savez(f"{folder}/data.npz", x=x, y=(x[:, column] > 0) * 1)
TABLES = {
    "workers": 4,
    "steps": 5,
    "model": {"hidden": [8]},
    "data": {"name": "arrays", "path": "data.npz"},
    "audit": {"key": "k"},
    "exchange": {"late": "wait"},
}
BASE = turncoat.Experiment(**TABLES)


def tell(name, call, *arguments, **more):
    began = time.monotonic()
    try:
        said = call(*arguments, **more)
    except Exception as error:
        said = repr(error)
    print(f"{name} ({time.monotonic() - began:.0f} s): {str(said)[:400]}", flush=True)
    return said


def followed(job):
    return [(line.step, line.model_hash) for update in client.follow(job) for line in update.steps]


def twice(key):
    first, again = (BASE.submit(client, key=key) for _ in range(2))
    for job in {*first, *again}:
        client.cancel(job)
    return first, again


def arguments():
    [job] = BASE.submit(client)
    tell("fetch at once", lambda: turncoat.Run(client.fetch(job, "early")).metrics.shape)
    tell("wait", lambda: client.wait(np.int64(job)).state)
    run = turncoat.Run(client.fetch(job, "fetched"))
    tell("same hash", lambda: run.summary.model_hash == BASE.simulate("simulated").summary.model_hash)
    for after in -1, 3, 99, np.int64(2):
        tell(f"after {after}", lambda k: [s.step for u in client.follow(job, k) for s in u.steps], after)
    for key in ".", "..", "a/b", "ü %2F?#", "{a}", "x" * 200, "\n", 0, 7, repr({"rate": 0.1}):
        tell(f"key {key!r:.20}", twice, key)
    tell("NumPy machines", lambda: client.cancel(BASE.submit(client, machines=np.int64(2))[0]).state)
    again = tell("a run's spec", client.submit, run.spec)
    tell("its hash", lambda: followed(again[0])[-1][1] == run.summary.model_hash)
    os.chdir("other")
    tell("after chdir", lambda: len(client.queue()))
    os.chdir(HOME)
    tell("ended=0", lambda: len(client.queue(ended=0)))
    tell("no id", client.job, "")
    tell("delete", client.delete, job)
    tell("follow deleted", followed, job)


def faults():
    sweep = BASE.set(steps=300, sweep={"seed": [1, 2]})
    jobs, chance = sweep.submit(client), random.Random(0)
    with ThreadPoolExecutor(6) as pool:
        seen = [pool.submit(followed, job) for job in jobs * 3]
        for turn in range(6):
            time.sleep(10)
            with contextlib.suppress(psutil.Error, IndexError):
                ports = {int(each.url.rpartition(":")[2]) for each in client.machines()}
                listening = [
                    c.pid for c in psutil.net_connections() if c.status == "LISTEN" and c.laddr[1] in ports
                ]
                victim = psutil.Process(chance.choice(listening))
                print("fault at", [client.job(job).step for job in jobs], flush=True)
                victim.kill() if turn % 2 else victim.suspend()
                time.sleep(5)
                victim.resume()
    for index, job in enumerate(jobs):
        run = turncoat.Run(client.fetch(job, f"job{job}"))
        lines = [each.result() for each in seen[index::2]]
        own = BASE.set(steps=300, seed=index + 1).simulate(f"own{job}").summary.model_hash
        in_order = all([step for step, _ in each] == [*range(1, 301)] and each == lines[0] for each in lines)
        print(job, in_order, lines[0][-1][1] == run.summary.model_hash == own, run.verify([300]), flush=True)


subprocess.run(["turncoat", "up", "--cluster", "cluster", "--machines", "3"], check=True, capture_output=True)
try:
    client = turncoat.Client("cluster")
    arguments()
    faults()
finally:
    subprocess.run(["turncoat", "down", "--cluster", HOME / "cluster"])
