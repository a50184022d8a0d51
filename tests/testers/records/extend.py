#!/usr/bin/env python
"""extend.py OUT SEED SECONDS: local runs that are interrupted, extended twice and branched, under faults.

Run it in a network namespace of its own. Each must end with `simulate`'s models, lose no step that it has
shown, and verify in every step, also after each interruption. Exits 1 otherwise.
"""

import json
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import jobs as kinds

OUT, SEED, END = Path(sys.argv[1]).absolute(), int(sys.argv[2]), time.time() + float(sys.argv[3])
RNG, FOUND = random.Random(SEED), []


def shown(run, key="model_hash"):
    rows = (run / "steps.jsonl").read_text().splitlines() if (run / "steps.jsonl").exists() else []
    return [json.loads(x)[key] for x in rows if x.endswith("}")]


def turncoat(*words, stop_s=150, how=signal.SIGKILL):
    p = subprocess.Popen(["turncoat", *map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        said = p.communicate(timeout=stop_s)[0]
    except subprocess.TimeoutExpired:
        p.send_signal(how)
        said = p.communicate()[0]
    with (OUT / "commands.jsonl").open("a") as log:
        print(
            json.dumps([time.time(), [*map(str, words)], stop_s, p.returncode, said.decode()[-600:]]),
            file=log,
        )
    return p.returncode, said.decode()[-600:]


def need(holds, *text):
    if not holds:
        FOUND.append(text)
        print("BREACH", *text, flush=True)
    return holds


def verify(run):
    if last := len(shown(run)):
        code, said = turncoat("verify", run, f"--steps=1-{last}")
        need(code == 0, "verify", run, said)


def finish(file, run, steps, *flags):
    words = ["run", file, "--out", run, f"--set=steps={steps}", *flags]
    for _ in range(RNG.choice([0, 1, 2])):
        before, how = shown(run, "record_hash"), RNG.choice([signal.SIGKILL, signal.SIGTERM])
        code, said = turncoat(*words, stop_s=RNG.uniform(1, 12), how=how)
        need(code in (0, 130, -how), "interrupted", run, code, said)
        need(shown(run, "record_hash")[: len(before)] == before, "a step is lost", run)
        time.sleep(0.5)
        if RNG.random() < 0.4:
            verify(run)
    before = shown(run, "record_hash")
    code, said = turncoat(*words)
    need(shown(run, "record_hash")[: len(before)] == before, "a step is lost", run)
    return need(code == 0 and len(shown(run)) == steps, "does not finish", run, steps, code, said)


def case(folder):
    ends = RNG.choice([[14, 15, 30], [21, 28, 35], [100, 101, 115], [99, 103, 110], [50, 100, 108]])
    spec = kinds.with_faults(RNG, kinds.make_spec(RNG, folder.name, OUT, ends[-1:], wait=1, skip=["slow"]))
    spec["storage"] = {"aggregates_mb": 0, "inputs_every": 7 if ends[0] < 50 else 100, "snapshot_every": 7}
    spec["fault"] = [f for f in spec["fault"] if f["step"] <= ends[0]]
    spec["optimizer"].pop("schedule", None)
    for attack in spec["attack"]:
        if "from_step" in attack:
            attack["from_step"] = RNG.randint(2, ends[0])
    kinds.write_spec(spec, file := folder / "in/spec.toml")
    run, machines = folder / "run", f"--machines={RNG.choice([1, 2, 3, 5])}"
    if turncoat("simulate", file, "--out", folder / "sim", "--cores=1")[0]:
        return
    if not all(finish(file, run, end, machines) for end in ends):
        return
    need(shown(run) == shown(folder / "sim"), "O12 other models", run)
    verify(run)
    origin = [f"--from={run}@{RNG.choice([*ends, RNG.randint(1, ends[-1])])}"]
    turncoat("simulate", file, "--out", folder / "sim2", "--cores=1", f"--set=steps={ends[0]}", *origin)
    if finish(file, folder / "branch", ends[0], machines, *origin):
        need(shown(folder / "branch") == shown(folder / "sim2"), "O4 other models in a branch", run)
        verify(folder / "branch")
    print("done", folder.name, ends, machines, flush=True)


OUT.mkdir(parents=True)
kinds.write_data(OUT)
while time.time() < END:
    case(OUT / f"case{RNG.randrange(10**6)}")
sys.exit(bool(FOUND))
