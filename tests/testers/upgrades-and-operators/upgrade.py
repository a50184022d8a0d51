#!/usr/bin/env python
"""Nodes of 0.6.0, with a joined machine, hold finished, paused, running and waiting jobs, and are upgraded.

Each job must keep its steps, give the models of 0.6.0's `simulate`, and verify. CRASH=1 kills the old nodes.
"""

import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import lab
from lab import jobs, over, show, stop, tc, until, write

sys.path.append(os.environ.get("RECORDS", str(Path(__file__).resolve().parents[1] / "records")))
import jobs as specs

OLD, C = os.environ["TURNCOAT_0_6_0"], "etc/cluster.toml"
LAB = ("--cluster", C)
nodes = {}


def start(k, program):
    where = ["--machine", str(k)] if k < 3 else ["--join", "127.0.0.1:7700", "--cores", "0.3"]
    with Path(f"n{k}.out").open("a") as log:
        nodes[k] = subprocess.Popen([program, "node", *LAB, "--folder", f"m{k}", *where], stderr=log)
    lab._nodes.append(nodes[k])


def lines(file):
    return [json.loads(line) for line in Path(file).read_text().splitlines()]


def main():
    rng, breaches, sent, tokens = random.Random(os.environ.get("SEED", "1")), [], {}, {}
    Path("data").mkdir()
    specs.write_data(Path("data").resolve())
    write(C, "".join(f"[[machine]]\nport = {7400 + 100 * k}\nkeeper = true\ncores = 0.3\n" for k in range(3)))
    tc("keys", C, program=OLD)
    for k in range(4):
        start(k, OLD)
    until(
        lambda: (
            tc("machine", "list", "--json", *LAB, program=OLD, check=False, quiet=True).stdout.count("true")
            > 6
        ),
        90,
        False,
    )
    for name in ("ann", "bob"):
        tokens[name] = tc("token", "add", name, *LAB, program=OLD, quiet=True).stdout.split()[0]

    def submit(k, owner, steps, machines, plugins=None):
        while True:
            spec = specs.make_spec(
                rng, f"j{k}", Path("data").resolve(), [steps], wait=1, skip=("slow", "flood")
            )
            if spec["model"].get("name") in (None,) and plugins in (None, '"file"' in json.dumps(spec)):
                break
        specs.write_spec(spec, Path(f"s{k}/spec.toml"))
        os.environ["TURNCOAT_TOKEN"] = tokens[owner]
        ran = tc(
            "submit", f"s{k}/spec.toml", "--key", k, "--machines", machines, *LAB, program=OLD, check=False
        )
        del os.environ["TURNCOAT_TOKEN"]
        if not ran.returncode:
            sent[ran.stdout.split()[-1]] = k, owner, machines

    def state(program):
        found = jobs(C, program)
        print(time.strftime("%X"), [(n, j["state"], j["step"], j["reason"][:50]) for n, j in found.items()])
        return found

    submit(0, "ann", 20, 2, True)
    submit(1, "ann", 20, 2, False)
    until(lambda: all(map(over, jobs(C, OLD).values())), 200)
    submit(2, "ann", 400, 4, True)
    until(lambda: jobs(C, OLD)["3"]["step"] > 40, 200)
    for k in range(3, 9):
        submit(k, "bob", 300 if k == 3 else 40, 4 if k == 3 else 2 + k % 2, k != 5)
        state(OLD)
    until(lambda: jobs(C, OLD)["4"]["step"] > 10, 60, False)
    before = state(OLD)
    if os.environ.get("CRASH"):
        for each in nodes.values():
            each.kill()
    stop(*nodes.values())
    for k in range(4):
        start(k, "turncoat")
    until(lambda: lab.is_up(C, 0, 1, 2, 3), 90)
    for number, job in state("turncoat").items():
        if job["step"] < before[number]["step"]:
            breaches.append(f"job {number} shows {job['step']}, after {before[number]['step']}")
    for number, (k, owner, machines) in sent.items():
        os.environ["TURNCOAT_TOKEN"] = tokens[owner]
        ran = tc("submit", f"s{k}/spec.toml", "--key", k, "--machines", machines, *LAB, check=False)
        del os.environ["TURNCOAT_TOKEN"]
        if ran.stdout.split()[-1:] != [number]:
            breaches.append(f"key {k}: {ran.said[-200:]}")
    nodes[1].kill()
    nodes[1].wait()
    time.sleep(4)
    start(1, "turncoat")
    for k, *_ in sent.values():
        tc(
            "simulate",
            f"s{k}/spec.toml",
            "--out",
            f"old{k}",
            "--cores",
            1,
            program=OLD,
            check=False,
            quiet=True,
            timeout=900,
        )
        state("turncoat")
    until(lambda: all(map(over, jobs(C).values())), 600, False)
    for number, job in state("turncoat").items():
        k = sent[number][0]
        if job["state"] != json.loads(Path(f"old{k}/summary.json").read_text())["state"]:
            breaches.append(f"spec {k} is {job['state']}: {job['reason'][-300:]}")
            continue
        tc("fetch", number, "--out", f"new{k}", *LAB, quiet=True)
        old, new = ([line["model_hash"] for line in lines(f"{it}{k}/steps.jsonl")] for it in ("old", "new"))
        if old != new:
            breaches.append(f"spec {k} has other models")
        if tc(
            "verify", f"new{k}", "--steps", f"1-{len(new)}", "--cores", 1, check=False, timeout=900
        ).returncode:
            breaches.append(f"spec {k} fails verify")
    tc("report", *Path().glob("new?"), *Path().glob("old?"), "--export", "export")
    tc("keepers", C)
    return int(bool(breaches)), f"{len(sent)} jobs; breaches: {breaches}"


show(main)
