"""Runs each case of a file under this release and under 0.6.0, verifies it, and prints what differs.

Usage: compare.py CASES.py FOLDER [NAME...]. A case is `case(name, spec, setup=..., env=..., **files)`.
With CLUSTER set, it is also submitted there, and with RUN=1 run on four machines.
With PLAIN=1 the model in m.py is scored in plain PyTorch too.
"""

import json
import os
import runpy
import shutil
import subprocess
import sys
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

CASES = {}
PLAIN = """
import warnings; warnings.simplefilter("ignore")
import torch, turncoat, m
run, model = turncoat.Run("../out"), m.build((8,), 3)
model.load_state_dict(run.state_dict())
x, y = run.test_set()
with torch.no_grad():
    logits = model.eval()(x)
loss = torch.nn.functional.cross_entropy(logits, y).item()
if abs(loss - run.summary.loss) > 1e-4:
    print((logits.argmax(1) == y).double().mean().item(), loss)
"""
DEFAULTS = {
    "workers": "workers = 4",
    "steps": "steps = 8",
    "data": 'data = { name = "arrays", path = "data.npz" }',
    "model": "model.hidden = [8]",
    "exchange": 'exchange.late = "wait"',
    "audit": f'audit.key = "{"5a" * 16}"',
}


def case(name, spec, setup="", env=None, **files):
    CASES[name] = spec, setup, env or {}, files


def call(folder, env, *words):
    try:
        done = subprocess.run(
            words, cwd=folder, env=os.environ | env, capture_output=True, text=True, timeout=150
        )
    except subprocess.TimeoutExpired:
        return -1, "no end"
    return done.returncode, (done.stderr + done.stdout).strip()


def outcome(run, code, said):
    if code:
        return f"EXIT {code}: {said[:250]} ... {said[-350:]}"
    it = json.loads((run / "summary.json").read_text())
    return f"{it['state']} {it['model_hash'][:8]} {it['accuracy']} {it['loss']} {it.get('metrics') or ''}"


def make(folder, name):
    spec, setup, _, files = CASES[name]
    folder.mkdir(parents=True)
    x = np.random.default_rng(0).normal(size=(6000, 8)).astype(np.float32)
    np.savez(folder / "data.npz", x=x, y=(x[:, 0] + x[:, 1] > 0).astype(np.int64) + (x[:, 2] > 1))
    lines = [line.strip() for line in spec.split(";")]
    lines += [line for key, line in DEFAULTS.items() if not any(it.startswith(key) for it in lines)]
    (folder / "spec.toml").write_text("\n".join(lines))
    for file, text in files.items():
        (folder / f"{file}.py").write_text(textwrap.dedent(text))
    subprocess.run([sys.executable, "-c", textwrap.dedent(setup)], cwd=folder, check=True)


def attempt(name):
    top, env, found, began = Path(sys.argv[2], name).resolve(), CASES[name][2], {}, time.monotonic()
    shutil.rmtree(top, ignore_errors=True)
    ways = {"new": ("turncoat", "simulate"), "old": (os.environ["TURNCOAT_0_6_0"], "simulate")}
    if os.environ.get("RUN"):
        ways["run"] = "turncoat", "run", "--machines", "4"
    for way, words in ways.items():
        make(folder := top / way / "project", name)
        code, said = call(folder, env, *words, "spec.toml", "--out", "../out")
        found[way] = outcome(folder / "../out", code, said)
        if way != "old" and not code and (verdict := call(folder, env, "turncoat", "verify", "../out"))[0]:
            found[f"verify {way}"] = verdict[1][-500:]
        is_scored = way == "new" and not code and os.environ.get("PLAIN")
        if is_scored and (said := call(folder, env, sys.executable, "-c", PLAIN)[1]):
            found["plain PyTorch"] = said[-500:]
    if cluster := os.environ.get("CLUSTER"):
        make(folder := top / "job" / "project", name)
        code, said = call(folder, env, "turncoat", "submit", "spec.toml", "--cluster", cluster)
        job = said.split()[-1]
        for words in (["follow"], ["fetch", "--out", "../out"]):
            if not code:
                code, said = call(folder, env, "turncoat", *words, job, "--cluster", cluster)
        found["job"] = outcome(folder / "../out", code, said)
    is_same = len({*found.values()}) == 1
    told = found["new"] if is_same else "".join(f"\n   {way}: {it}" for way, it in found.items())
    print(
        f"## {'same' if is_same else 'DIFFERS'} {name} ({time.monotonic() - began:.0f} s) {told}", flush=True
    )


runpy.run_path(sys.argv[1], {"case": case})
with ThreadPoolExecutor(3) as pool:
    list(pool.map(attempt, sys.argv[3:] or CASES))
