"""Pauses and kills scorers, their forks and referees during a run, and compares all scores with a calm one.

Usage: scorer_faults.py FOLDER SEED simulate|run [FLAG...]
"""

import json
import os
import random
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

import turncoat

top, draw, words = Path(sys.argv[1]).resolve(), random.Random(sys.argv[2]), sys.argv[3:]
(top / "project").mkdir(parents=True)
os.chdir(top / "project")
x = np.random.default_rng(0).normal(size=(6000, 8)).astype(np.float32)
np.savez("data.npz", x=x, y=(x[:, 0] + x[:, 1] > 0).astype(np.int64))
Path("model.py").write_text("""
from torch import nn
def build(shape, classes):
    hidden = nn.Linear(8, 32), nn.BatchNorm1d(32), nn.Tanh(), nn.Dropout(0.2)
    return nn.Sequential(*hidden, nn.Linear(32, classes))
""")
Path("slow.py").write_text(f"""
import os, time
def metric(outputs, labels, model):
    with open("{top}/pids", "a") as file:
        print(os.getpid(), file=file)
    time.sleep(0.15)
    return {{"top1": (outputs.argmax(1) == labels).double().mean(), "norm": model[0].weight.norm()}}
""")
Path("spec.toml").write_text(f"""
workers = 8
steps = 150
evaluate_every = 5
exchange.late = "wait"
audit.key = "{"5a" * 16}"
data = {{ name = "arrays", path = "data.npz" }}
model.file = "model.py"
defense.name = "fltrust"
metric = [{{ file = "slow.py", by_batch = true }}]
attack = [{{ name = "sign_flip", share = 0.25, from_step = 20 }}]
""")
subprocess.run(["turncoat", "simulate", "spec.toml", "--out", "../calm"], check=True, capture_output=True)
out, struck, began = top / "struck", [], time.monotonic()
with (top / "log").open("w") as log:
    command = subprocess.Popen(["turncoat", *words, "spec.toml", "--out", out], stdout=log, stderr=log)
(top / "pids").write_text("")
killed = 0
while command.poll() is None and time.monotonic() < began + 400:
    time.sleep(draw.uniform(2, 5))
    with suppress(OSError, IndexError, ValueError, psutil.Error):
        own = {each.pid: each for each in psutil.Process(command.pid).children(recursive=True)}
        if len(struck) >= 12 or len((top / "pids").read_text().split()) < 6:
            continue
        with suppress(OSError):
            listed = json.loads((out / "processes.json").read_text())
            referees = [it["pid"] for it in listed if it["role"] == "referee" and it["pid"] in own]
            for pid in draw.sample(referees, len(referees) // 2):
                own[pid].kill()
                killed += 1
        if target := own.get(int((top / "pids").read_text().split()[-1])):
            for _ in range(up := draw.choice([0, 1, 2])):
                target = own.get(target.ppid(), target)
            target.send_signal(sent := draw.choice([signal.SIGSTOP, signal.SIGKILL]))
            struck.append(f"{sent.name}^{up}")
if command.poll() is None:
    for each in psutil.Process(command.pid).children(recursive=True):
        each.kill()
    command.kill()
print(words, "exit", command.wait(), f"{time.monotonic() - began:.0f} s", struck, f"and {killed} referees")
calm, run = turncoat.Run(top / "calm"), turncoat.Run(out)
columns = ["accuracy", "top1", "norm"]
print(run.summary.state, run.summary.reason, "same model:", calm.summary.model_hash == run.summary.model_hash)
print(
    "same scores:", calm.metrics[columns].equals(run.metrics[columns]), run.metrics[columns].count().tolist()
)
print("verify:", subprocess.run(["turncoat", "verify", out], capture_output=True).returncode)
