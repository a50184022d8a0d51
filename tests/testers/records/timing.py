#!/usr/bin/env python
"""timing.py OUT [SECONDS]: rules for starts, ends, absent workers, steps' times and false stalls. It lists
each gap over SECONDS (5), with how busy the cores were, the faults, and what the nodes said."""

import json
import sys
import time
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path


def lines(path):
    rows = Path(path).read_text().splitlines() if Path(path).exists() else []
    return [json.loads(x) for x in rows if x.startswith("{") and x.endswith("}")]


OUT, LEAST = Path(sys.argv[1]), float((sys.argv[2:] or [5])[0])
OPS, FAULTS, FETCHES, CPU = (lines(OUT / f"{n}.jsonl") for n in ("ops", "faults", "fetches", "cpu"))
RUNS = {f["job"]: Path(f["out"]) for f in FETCHES if f["rc"] == 0 and f["kind"] != "live"}
VIEWS, STEPS, SPECS, FOUND, TRIED = defaultdict(list), defaultdict(dict), {}, defaultdict(list), Counter()
for op in (o for o in OPS if o["status"] == 200):
    if op["path"] == "/api/jobs":
        for view in op["body"]["jobs"]:
            VIEWS[view["id"]].append((op, view))
    elif "/steps" in op["path"]:
        VIEWS[op["body"]["job"]["id"]].append((op, op["body"]["job"]))
        STEPS[op["body"]["job"]["id"]] |= {s["step"]: s for s in op["body"]["steps"]}
    elif "sent" in op:
        SPECS |= dict(zip(op["body"]["jobs"], op["sent"]["specs"], strict=True))
for name, folder in RUNS.items():
    STEPS[name] |= {s["step"]: s for s in lines(folder / "steps.jsonl")}


def near(a, b, slack):
    return [f for f in FAULTS if f["t0"] < b and f["t1"] + slack > a]


def about(job, a, b):
    busy = [c["busy"] for c in CPU if a < c["t"] < b + 2] or [100]
    fs = [
        f"{f['kind']}{f['machines']}{f['text'][:18]} {f['t0'] - a:.0f}..{f['t1'] - a:.0f}"
        for f in near(a, b, 10)
    ]
    seen = [v for o, v in VIEWS[job] if a < o["t0"] < b]
    said = [r for r, _ in Counter(v["reason"][:110] for v in seen if v["reason"]).most_common(1)]
    late = SPECS.get(job, {}).get("exchange", {}).get("late", "drop")
    return (
        f"job {job} {late} on {[v['machines'] for v in seen[:1]]} {time.strftime('%T', time.gmtime(a))} "
        f"{b - a:.1f} s, {sum(busy) / len(busy):.0f}% busy {fs} {said}"
    )


def need(rule, holds, job, a, b, text=""):
    TRIED[rule] += 1
    if not holds:
        FOUND[rule].append(f"{text} {about(job, a, b)}")


def in_time(rule, job, a, b):
    need(rule, b < 30 + max([a, *(f["t1"] for f in near(a, b, 0))]), job, a, b)


for job, by_step in STEPS.items():
    steps, last = [by_step[s] for s in sorted(by_step)], VIEWS[job][-1][1]
    if not steps:
        continue
    if 1 in by_step and not any(v["state"] == "paused" for _, v in VIEWS[job]):
        in_time("a first step within 30 s", job, last["started"], steps[0]["time"])
    if last["state"] == "finished" and last["steps"] in by_step:
        shown = min(o["t0"] for o, v in VIEWS[job] if v["state"] == "finished")
        in_time("finished within 30 s of the last step", job, steps[-1]["time"], shown)
    for a, b in pairwise(steps):
        if b["time"] - a["time"] > LEAST and b["step"] == a["step"] + 1:
            print("gap after", a["step"], "resumed" * b.get("resumed", 0), about(job, a["time"], b["time"]))
    for o, v in VIEWS[job]:
        if "/steps" in o["path"] and (told := o["body"]["steps"]):
            need("C26 no time after the news", told[-1]["time"] < o["t1"] + 1, job, o["t1"], told[-1]["time"])
        if v["state"] == "stalled":
            times = [o["t0"] - 5, *(s["time"] for s in steps if o["t0"] - 5 < s["time"] < o["t1"]), o["t1"]]
            real = any(b - a > 1 for a, b in pairwise(times))
            need("no false stall", real, job, o["t0"] - 5, o["t1"], f"node {o['node']} {v['reason'][:90]!r}")
    if job in RUNS and (RUNS[job] / "summary.json").exists():
        attackers, since = set(json.loads((RUNS[job] / "summary.json").read_text())["attackers"]), {}
        for m in lines(RUNS[job] / "metrics.jsonl"):
            since = {w: since.get(w, m["time"]) for w in set(m["left_out"]) - attackers}
            a, b = min(since.values(), default=m["time"]), m["time"]
            excused = near(b, b, 10) or any(len(f["machines"]) > 1 for f in near(b, b, 30))
            need("workers are back within 10 s", b - a < 10 or excused, job, a, b, sorted(since))
print("held:", {rule: n for rule, n in TRIED.items() if rule not in FOUND})
for rule, texts in FOUND.items():
    print(f"== {rule}: {len(texts)} of {TRIED[rule]}", *texts[:: -(-len(texts) // 8)], sep="\n    ")
sys.exit(bool(FOUND))
