#!/usr/bin/env python
"""health.py OUT: rules for full, slow and recovered machines, for stops, and for what nodes hold."""

import json
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path


def lines(path):
    rows = Path(path).read_text().splitlines() if Path(path).exists() else []
    return [json.loads(x) for x in rows if x.startswith("{") and x.endswith("}")]


OUT = Path(sys.argv[1])
OPS, FAULTS, NODES = (lines(OUT / f"{n}.jsonl") for n in ("ops", "faults", "nodes"))
OK = sorted((o for o in OPS if o["status"] == 200), key=lambda o: o["t0"])
MACHINES = [o for o in OK if o["path"] == "/api/machines" and o["body"]["quorum"]]
FOUND, TRIED, FIRST = defaultdict(list), Counter(), {}
for op in OK:
    for view in op["body"]["jobs"] if op["path"] == "/api/jobs" else []:
        if view["machines"] and view["started"]:
            FIRST.setdefault(view["id"], view)
ASKED = {job: o["sent"].get("machines") for o in OK if "sent" in o for job in o["body"]["jobs"]}


def need(rule, holds, t, text):
    TRIED[rule] += 1
    if not holds:
        FOUND[rule].append(f"{time.strftime('%T', time.gmtime(t))} {text}")


def alone(f):
    return not any(g is not f and g["t0"] < f["t1"] and g["t1"] > f["t0"] for g in FAULTS)


for f in FAULTS:
    k, name = f["machines"][0], f"{f['kind']}{f['machines']} {f['text']}"
    during = [o for o in MACHINES if f["t0"] + 8 < o["t0"] and o["t1"] < f["t1"] - 2 and o["node"] != k]
    if f["kind"] == "full" and alone(f):
        for job, v in FIRST.items():
            if f["t0"] + 6 < v["started"] < f["t1"] - 2 and (ASKED.get(job) or 1) < len(
                MACHINES[-1]["body"]["machines"]
            ):
                need(
                    "Q20 a full machine gets no new job",
                    k not in v["machines"],
                    v["started"],
                    f"{job} {name}",
                )
        for o in during:
            m = o["body"]["machines"][k]
            need("D8 a full machine says so", m["problem"] or not m["up"], o["t0"], name)
    if "late" in f["text"] or "hangterm" in f["text"]:
        need("D9 a node stops", "late []" in f["text"] or "exit 0" in f["text"], f["t0"], name)
    if f["text"].startswith(("crawl", "cap 1 ")) and alone(f):
        seen = defaultdict(list)
        for o in OK:
            for v in o["body"]["jobs"] if o["path"] == "/api/jobs" and f["t0"] < o["t0"] < f["t1"] else []:
                if v["state"] in ("running", "stalled") and k in v["machines"] and len(v["machines"]) > 2:
                    seen[v["id"]].append(o["t0"])
        if any(ts[-1] - ts[0] > 12 for ts in seen.values()):
            named = any(
                o["body"]["machines"][k]["slow"] or not o["body"]["machines"][k]["up"] for o in during
            )
            need("L13/L23 a slow machine is named", named, f["t0"], f"{name} {list(seen)}")
for o in MACHINES:
    for m in o["body"]["machines"]:
        own = [f for f in FAULTS if m["machine"] in f["machines"] and f["t0"] < o["t1"]]
        if own and o["t0"] > max(f["t1"] for f in own) + 10 * 2 ** min(6, len(own)) + 15:
            need(
                "L14 a sound machine gets its work back",
                not m["slow"],
                o["t0"],
                f"{m['machine']} {m['slow']}",
            )
by_pid = defaultdict(list)
for row in NODES:
    for k, (pid, rss, files, threads) in row["held"].items():
        by_pid[k, pid].append((row["t"], rss, files, threads))
for (k, _), rows in by_pid.items():
    if len(rows) > 60:
        t, rss, files, threads = rows[-1]
        need("D22 a node holds little", rss < 450e6 and files < 300 and threads < 200, t, f"{k} {rows[-1]}")
print("held:", {rule: n for rule, n in TRIED.items() if rule not in FOUND})
for rule, texts in FOUND.items():
    print(f"== {rule}: {len(texts)} of {TRIED[rule]}", *texts[:: -(-len(texts) // 6)], sep="\n    ")
sys.exit(bool(FOUND))
