#!/usr/bin/env python
"""ends.py OUT SEED...: local runs with a late dispute and faults between their last mark and their end.

Each must finish, convict no honest worker, store its mark whole, log only committed states,
verify and extend.
"""

import json
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.record import decode_record
from turncoat.worker.adoptions import read_adoptions

MODEL = """import torch
def build(shape, classes):
    first = torch.nn.Linear(shape[0], 8)
    return torch.nn.Sequential(first, {norm}torch.nn.ReLU(), torch.nn.Linear(8, classes))
"""
BASE = """workers = 12
model.file = "model.py"
data = { name = "arrays", path = "data.npz", batch = 8 }
storage.inputs_every = 100
audit.key = "k"
audit.peers = 2
audit.spot = 3
"""


def prepare(folder, spec, model):
    folder.mkdir(parents=True)
    x = np.random.default_rng(0).normal(size=(1000, 12)).astype("float32")
    np.savez(folder / "data.npz", x=x, y=(x[:, 1] + x[:, 2] > 0).astype("int64"))
    (folder / "model.py").write_text(model)
    (folder / "spec.toml").write_text(spec)


def tc(folder, *words):
    began = time.time()
    words = ["timeout", "-k", "20", "240", "turncoat", *map(str, words)]
    ran = subprocess.run(words, cwd=folder, capture_output=True, text=True, check=False)
    print(f"  {folder.name} {words[5]} -> {ran.returncode} in {time.time() - began:.0f} s", flush=True)
    return [(ran.stdout + ran.stderr)[-600:]] * bool(ran.returncode)


def breaches(out, steps, expel=True):
    summary, history = json.loads((out / "summary.json").read_text()), FolderHistory(out)
    found = [summary] * (
        (summary["state"], summary["steps"], summary["honest_convicted"]) != ("finished", steps, [])
    )
    gone = {each["worker"] for each in summary["convicted"] if expel}
    stored = {digest for step in range(100, steps + 1) for digest in history.outline(step).stored_inputs}
    parents = {
        e.worker: e.digest for step in range(1, 101) for e in decode_record(history.record(step)).entries
    }
    if lacking := sorted(w for w, digest in parents.items() if digest not in stored and w not in gone):
        found.append(f"the mark lacks {lacking}")
    models = {(s := json.loads(line))["step"]: s["model_hash"] for line in (out / "steps.jsonl").open()}
    ended = []
    for log in out.rglob("adopted/*.log"):
        last = None
        for each in read_adoptions(log):
            if each.step and not models.get(each.step, "").startswith(each.model.hex()):
                found.append(f"{log} has {each}")
            if not each.joined and last != each.step - 1:
                found.append(f"{log} skips to {each.step}")
            last = each.step
        ended += [int(log.stem)] * (last == steps)
    if sorted(w for w in ended if w not in gone) != sorted(set(range(12)) - gone):
        found.append(f"the last step was logged by {sorted(ended)}")
    print(f"  convicted {[(each['worker'], each['step']) for each in summary['convicted']]}")
    return found + [
        f"{log} has a traceback" for log in out.rglob("*.log") if b"Traceback" in log.read_bytes()
    ]


def one(folder, seed):
    pick = random.Random(seed).choice
    steps, expel = pick([101, 101, 102, 104, 108]), pick([True, False])
    fault = (
        f"{{action='{pick(['kill', 'kill', 'pause'])}',target='{pick(['host', 'machine'])}',"
        f"machine={pick(range(4))},"
        f"step={steps - pick([0, 1, 2, 4])},phase='{pick(['send', 'audit', 'commit'])}',"
        f"seconds={pick([2, 1000])}}}"
    )
    more = (
        f"steps = {steps}\naudit.expel = {str(expel).lower()}\nworker.participation = {pick([1, 0.5])}\n"
        f"attack = [{{name='{pick(['sign_flip', 'alie'])}',ids=[{pick(range(12))}],"
        f"from_step={pick([92, 99])}}}]\n"
        f"fault = [{fault}]\n"
    )
    print(seed, more.replace("\n", "; "), flush=True)
    prepare(folder, BASE + more, MODEL.format(norm=pick(["", "torch.nn.BatchNorm1d(8), "])))
    run = "run", "spec.toml", "--out=out", "--machines=4"
    found = tc(folder, *run) or breaches(folder / "out", steps, expel)
    if not found and seed % 2:
        found = tc(folder, *run, f"--set=steps={steps + 1}") or breaches(folder / "out", steps + 1, expel)
    found += tc(folder, "verify", "out", "--cores=1")
    print(seed, found or "held", flush=True)
    if not found:
        shutil.rmtree(folder)
    return bool(found)


if __name__ == "__main__":
    sys.exit(max([one(Path(sys.argv[1], seed), int(seed)) for seed in sys.argv[2:]]))
