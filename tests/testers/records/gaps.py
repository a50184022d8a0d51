#!/usr/bin/env python
"""gaps.py OUT [SECONDS]: each long gap between commits, with the job's spec, its scripted faults, and what
the nodes said meanwhile."""

import itertools
import json
import sys
from pathlib import Path

out, least = sys.argv[1], float((sys.argv[2:] or [10])[0])


def L(p):
    return [json.loads(row) for row in Path(p).read_text().splitlines()]


specs, ops = json.loads(Path(out, "final.json").read_text())["specs"], L(out + "/ops.jsonl")
for job, s in specs.items():
    for run in [str(p) for p in Path(out).glob(f"fetched/{job}-[ef]*")][:1]:
        try:
            ms, ev = L(run + "/metrics.jsonl"), L(run + "/events.jsonl")
        except OSError:
            continue
        for a, b in itertools.pairwise(ms):
            if b["time"] - a["time"] > least:
                said = [
                    j["reason"][:110]
                    for o in ops
                    if o["path"] == "/api/jobs" and o["status"] == 200 and a["time"] + 4 < o["t0"] < b["time"]
                    for j in o["body"]["jobs"]
                    if j["id"] == job
                ]
                print(
                    job,
                    f"{b['time'] - a['time']:.0f} s before {b['step']}",
                    s["exchange"]["late"],
                    next(iter(s["model"].values())),
                    s.get("worker"),
                    [x.get("name") or x["file"] for x in s["attack"]],
                    "caught",
                    b["caught"],
                    [
                        e["text"][:50]
                        for e in ev
                        if e["kind"] == "fault" and a["time"] - 2 < e["time"] < b["time"]
                    ][:3],
                    "|",
                    max(set(said), key=said.count, default=""),
                )
