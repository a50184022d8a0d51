#!/usr/bin/env python
"""every_step.py OUT [--deep]: the strict rules for cancels and adoptions. `--deep` verifies every step of
every fetch, and branches each fetched job at a random step, twice over, and extends that branch."""

import json
import os
import random
import struct
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jobs as kinds


def lines(path):
    rows = Path(path).read_text().splitlines() if Path(path).exists() else []
    return [json.loads(x) for x in rows if x.startswith("{") and x.endswith("}")]


OUT = Path(sys.argv[1]).absolute()
OPS, FETCHES = lines(OUT / "ops.jsonl"), [f for f in lines(OUT / "fetches.jsonl") if f["rc"] == 0]
SPECS = json.loads((OUT / "final.json").read_text())["specs"]
RUNS = {f["job"]: Path(f["out"]) for f in FETCHES if f["kind"] != "live"}
OVER = ("finished", "failed", "diverged", "cancelled")
FOUND, TRIED, VIEWS, STEPS = defaultdict(list), Counter(), defaultdict(list), defaultdict(dict)
for op in OPS:
    if op["status"] == 200 and op["path"] == "/api/jobs":
        for view in op["body"]["jobs"]:
            VIEWS[view["id"]].append((op, view))
    elif op["status"] == 200 and "/steps" in op["path"]:
        VIEWS[op["body"]["job"]["id"]].append((op, op["body"]["job"]))
        STEPS[op["body"]["job"]["id"]] |= {s["step"]: s for s in op["body"]["steps"]}
for name, folder in RUNS.items():
    STEPS[name] |= {s["step"]: s for s in lines(folder / "steps.jsonl")}


def need(rule, holds, text):
    TRIED[rule] += 1
    if not holds:
        FOUND[rule].append(text)


def cancels():
    for o in OPS:
        if not o["path"].endswith("/cancel"):
            continue
        if o["status"] == 409:
            job = o["path"].split("/")[3]
            ends = {v["state"] for _, v in VIEWS[job]}
            need("a refused cancel does not cancel", "cancelled" not in ends, f"{job} {o['body']}")
        for v in o["body"].get("jobs", [o["body"]]) if o["status"] == 200 else []:
            if v["state"] == "cancelled" or "jobs" not in o["body"]:
                late = [s["step"] for s in STEPS[v["id"]].values() if s["time"] > o["t1"]]
                need("no step after a cancel's answer", not late, f"{v['id']} {late}")


def adoptions():
    for job in STEPS:
        by = defaultdict(set)
        for log in OUT.glob(f"adopted/{job}-*/*/*.log"):
            data = log.read_bytes()[19:]
            for step, record, _, joined in struct.iter_unpack("<I8s8s?", data[: len(data) - len(data) % 21]):
                if any(record) and not joined:
                    by[log.stem, step].add(log.parent.name.split("-")[0])
        twice = [k for k, machines in by.items() if len(machines) > 1]
        need("each step is adopted once, in every job", not twice, f"{job} {twice[:5]}")


def turncoat(*words):
    return subprocess.run(["turncoat", *map(str, words)], capture_output=True, text=True)


def models(run):
    return [s["model_hash"] for s in lines(Path(run) / "steps.jsonl")]


def verify(run):
    if last := len(models(run)):
        r = turncoat("verify", run, "--steps", f"1-{last}")
        need("every step verifies", not r.returncode, f"{run} {(r.stdout + r.stderr)[-400:]}")


def branch(job):
    """A branch of 3 steps that is extended to 6 gives one of 6, and the job's own if nobody is left out."""
    spec, real = SPECS[job], models(RUNS[job])
    if len(real) < 8:
        return
    at, file = random.Random(job).randrange(1, len(real) - 5), OUT / "branches" / job / "spec.toml"
    whole, part = file.parent / "whole", file.parent / "part"
    kinds.write_spec(spec, file)
    for out, steps in ((whole, 6), (part, 3), (part, 6)):
        words = ["--out", out, "--cores=1", f"--from={RUNS[job]}@{at}", f"--set=steps={steps}"]
        r = turncoat("simulate", file, *words)
        need("a branch runs", not r.returncode, f"{job}@{at} {steps} {r.stderr[-400:]}")
    need("O12 an extended branch", models(whole) == models(part), f"{job}@{at}")
    if spec["exchange"]["late"] == "wait" and not spec["attack"]:
        need("O13 a branch", models(whole) == real[at : at + 6], f"{job}@{at}")
    verify(part)


cancels()
adoptions()
if "--deep" in sys.argv:
    with ThreadPoolExecutor(int(os.environ.get("JOBS", 3))) as pool:
        work = [pool.submit(verify, f["out"]) for f in FETCHES]
        work += [pool.submit(branch, job) for job in RUNS if job in SPECS]
    for done in work:
        done.result()
print("held:", {rule: n for rule, n in TRIED.items() if rule not in FOUND})
for rule, texts in FOUND.items():
    print(f"== {rule}: {len(texts)} of {TRIED[rule]}", *texts[:8], sep="\n    ")
sys.exit(bool(FOUND))
