#!/usr/bin/env python
"""Checks a record of load.py. `--deep` also verifies every fetched folder and simulates the late="wait"
jobs."""

import json
import os
import re
import struct
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jobs as kinds

OUT = Path(sys.argv[1])
DEEP = "--deep" in sys.argv


def lines(p):
    return (
        [
            json.loads(row)
            for row in Path(p).read_text().splitlines()
            if row.startswith("{") and row.endswith("}") and "\0" not in row
        ]
        if Path(p).exists()
        else []
    )


ops, faults, fetches = (lines(OUT / f"{n}.jsonl") for n in ("ops", "faults", "fetches"))
F = json.loads((OUT / "final.json").read_text())
final = {j["id"]: j for j in F["jobs"].get("jobs", [])}
specs = F["specs"]
found = defaultdict(list)
OVER = ("finished", "failed", "diverged", "cancelled")


def T(t):
    return time.strftime("%T", time.gmtime(t)) + f"{t % 1:.1f}"[1:]


def bad(rule, text):
    found[rule].append(text)


def near(a, b, slack=3):
    return [
        f"{f['kind']}{f['machines']}{f['text'][:30]}@{T(f['t0'])}-{T(f['t1'])}"
        for f in faults
        if f["t0"] < b and f["t1"] + slack > a
    ]


for o in lines(OUT / "odd.jsonl"):
    bad("odd", f"{T(o['t'])} {o['text']}")
if "jobs" not in F["jobs"]:
    bad("D4/D19 no answer after the faults", str(F["jobs"]))
if F["keepers_rc"]:
    bad("D4/U11 keepers not ready at the end", F["keepers_out"])
# ---- answers
views, told, acks, cancels, del_try, del_ack = (
    defaultdict(list),
    defaultdict(dict),
    defaultdict(list),
    {},
    {},
    {},
)
for o in ops:
    s, b, m = o["status"], o["body"], re.match(r"/api/jobs/(\d+)(/\w+)?", o["path"])
    job = m and m[1]
    where = f"{T(o['t0'])} node {o['node']} {o['method']} {o['path']}"
    if s not in (0, 200, 400, 401, 403, 404, 409, 413, 503) or (
        s not in (0, 200) and not (isinstance(b, dict) and "error" in b)
    ):
        bad("C15 status", f"{where}: {s} {str(b)[:200]}")
    if s == 400:
        bad("C15/Q1 400 for a valid request", f"{where}: {b} {near(o['t0'], o['t1'])}")
    if s == 401 and o.get("expect") != 401:
        bad("S2 valid token refused", f"{where} {o['who']}")
    if s == 200 and o.get("expect") == 401:
        bad("S2 revoked token works", where)
    if o["who"] == "eve" and o["method"] != "GET" and s == 200:
        bad("S2 stranger changed a job", where)
    if s == 503 and o["path"] in ("/api/machines", "/metrics") and not near(o["t0"] - 10, o["t1"], 10):
        bad("Q9 503 for machines", where)
    if s in (0, 503) and not near(o["t0"], o["t1"], 30):
        bad("C15 no service without a fault", f"{where} {s} {str(b)[:150]}")
    if o["method"] == "DELETE" and job:
        del_try.setdefault(job, o["t0"])
        if s == 200:
            del_ack.setdefault(job, o["t1"])
        if s == 409 and "stor" not in b["error"] and "scor" not in b["error"]:
            bad("Q11 ended job not deleted", f"{where} {b}")
    if o["method"] == "PUT" and "key" in o:
        if o.get("other"):
            if s == 200:
                bad("Q1 other body accepted", where)
        elif s == 200:
            acks[o["key"]].append(o)
        elif s == 409:
            bad("Q1 same body refused", f"{where} {b}")
    if s != 200 or not isinstance(b, dict):
        continue
    if o["path"].endswith("/cancel"):
        for v in b.get("jobs", [b]):
            views[v["id"]].append((o, v))
            if v["state"] == "cancelled" or job:
                cancels.setdefault(v["id"], o["t1"])
    elif m and m[2] == "/steps":
        views[job].append((o, b["job"]))
        after = int(re.search(r"after=(\d+)", o["path"])[1])
        if [x["step"] for x in b["steps"]] != list(range(after + 1, after + 1 + len(b["steps"]))):
            bad("O3 gap in an answer", where)
        for x in b["steps"]:
            first = told[job].setdefault(x["step"], (x, o["t1"]))
            if first[0] != x:
                bad("D1/O3 step changed", f"{where} {first[0]} {x}")
    elif o["path"] == "/api/jobs":
        for j in b["jobs"]:
            views[j["id"]].append((o, j))
        ids = [int(j["id"]) for j in b["jobs"]]
        if ids != sorted(set(ids)):
            bad("C16 order", where)
acked = {}
for key, os_ in acks.items():
    if len({tuple(o["body"]["jobs"]) for o in os_}) > 1:
        bad("Q1 two sets of ids", key)
    for job, spec in zip(os_[0]["body"]["jobs"], os_[0]["sent"]["specs"], strict=False):
        acked[job] = min(o["t1"] for o in os_)
        if {v["name"] for _, v in views[job]} - {spec["name"]}:
            bad("Q1 id reused", job)
names = defaultdict(set)
for job, vs in views.items():
    for _, v in vs:
        names[v["name"]].add(job)
for name, ids in names.items():
    if len(ids) > 1 or name.endswith("other"):
        bad("Q1 queued twice", f"{name} {ids}")
for o in ops:
    m = re.match(r"/api/jobs/(\d+)", o["path"])
    if o["path"] == "/api/jobs" and o["status"] == 200:
        ids = {j["id"] for j in o["body"]["jobs"]}
        for job, t in acked.items():
            if t < o["t0"] and job not in ids and del_try.get(job, 9e99) > o["t1"]:
                bad("D20/Q1 acknowledged job missing", f"{job} {T(o['t0'])} node {o['node']}")
        for job in ids:
            if del_ack.get(job, 9e99) < o["t0"]:
                bad("Q11 deleted job listed", f"{job} {T(o['t0'])}")
    elif m and o["status"] == 404 and acked.get(m[1], 9e99) < o["t0"] and del_try.get(m[1], 9e99) > o["t1"]:
        bad("D20 404 for an acknowledged job", f"{T(o['t0'])} {o['path']} {o['body']}")


# ---- each job
def drawn(spec):
    return round(spec["workers"] * spec.get("worker", {}).get("participation", 1))


runs = {f["job"]: Path(f["out"]) for f in fetches if f["rc"] == 0 and f["kind"] != "live"}
for f in fetches:
    if f["rc"] and "never started" not in f["err"] and del_try.get(f["job"], 9e99) > f["t1"]:
        bad(
            "Q12 fetch failed",
            f"{f['job']} {f['kind']} {T(f['t0'])}-{T(f['t1'])} {f['err'][-300:]} {near(f['t0'], f['t1'])}",
        )
for job, vs in views.items():
    spec = specs.get(job)
    ends = [(o, v) for o, v in vs if v["state"] in OVER]
    if len({v["state"] for _, v in ends}) > 1:
        bad("Q11/D20 two endings", f"{job} {[v['state'] for _, v in ends]}")
    if job in cancels and {v["state"] for _, v in ends} - {"cancelled"}:
        bad("Q11 confirmed cancel, other ending", job)
    if (
        len({(v["ended"], v["reason"].split(";")[0]) for _, v in ends}) > 1
        or len({v["accuracy"] for _, v in ends} - {None}) > 1
    ):
        bad(
            "Q11 the ending changed", f"{job} { {(v['ended'], v['reason'], v['accuracy']) for _, v in ends} }"
        )
    if len(last := {v["step"] for o, v in ends if "/steps" in o["path"]}) > 1:
        bad("Q13 two last steps", f"{job} {last}")
    for o, v in ends[:1]:
        if v["state"] in ("failed", "diverged"):
            bad(
                "L3 job failed",
                f"{job} {T(o['t1'])} step {v['step']} {v['reason'][:400]} {near(o['t0'] - 10, o['t1'])}",
            )
        if v["state"] == "finished" and (
            v["step"] != v["steps"] or (v["accuracy"] is None and v["measure"] is None) or v["reason"]
        ):
            bad("D20 finished but incomplete", f"{job} {v}")
    if ends:
        t = min(o["t1"] for o, _ in ends)
        for o, v in vs:
            if o["t0"] > t and v["state"] not in OVER and "being cancelled" not in v["reason"]:
                bad("Q11 alive after its end", f"{job} {T(o['t0'])} {v['state']}")
    elif job not in del_try:
        bad(
            "L1/L3 never ended",
            f"{job} {vs[-1][1]['state']} step {vs[-1][1]['step']}/{vs[-1][1]['steps']} "
            f"{vs[-1][1]['reason'][:300]}",
        )
    seen = sorted((t, s) for s, (_, t) in told[job].items())
    for o, v in vs:
        known = max((s for t, s in seen if t < o["t0"]), default=0)
        if v["step"] < known:
            bad(
                f"C16 step goes back ({v['state']})",
                f"job {job} {T(o['t0'])} node {o['node']} {o['path']}: step {v['step']} after {known} "
                f"was announced; {v['reason'][:80]}",
            )
    steps = {s: x for s, (x, _) in told[job].items()}
    run = runs.get(job)
    stored = lines(run / "steps.jsonl") if run else []
    if run:
        if [x["step"] for x in stored] != list(range(1, len(stored) + 1)):
            bad("O3 steps.jsonl", job)
        if ends:
            for s, x in steps.items():
                if s > len(stored) or {k: v for k, v in stored[s - 1].items() if k != "resumed"} != x:
                    bad("D1 announced step lost or changed", f"{job} {s}")
                    break
        steps |= {x["step"]: x for x in stored}
    if [s for s in steps if s + 1 in steps and steps[s + 1]["time"] < steps[s]["time"]]:
        bad("C26 time goes back", job)
    if job in cancels and steps and steps[max(steps)]["time"] > cancels[job] + 6:
        bad(
            "Q11 commits long after cancel",
            f"{job} {steps[max(steps)]['time'] - cancels[job]:.1f} s {near(cancels[job], cancels[job] + 6)}",
        )
    paused = [o["t0"] for o, v in vs if v["state"] == "paused"]
    for s in sorted(steps):
        if s + 1 not in steps:
            continue
        a, b = steps[s]["time"], steps[s + 1]["time"]
        was_paused = any(a - 3 < t < b for t in paused)
        if b - a > 10 and not was_paused and not steps[s + 1].get("resumed"):
            ms = next((v["machines"] for o, v in vs if o["t1"] > a), [])
            fs = [f for f in faults if f["t0"] < b and f["t1"] + 5 > a]
            hit = {m for f in fs if f["kind"] != "proc" for m in f["machines"]}
            wait = spec and spec["exchange"]["late"] == "wait"
            v_in = steps[s]["inputs"]
            n = spec["workers"] if spec else 12
            need = 2 * drawn(spec) // 3 + 1 if spec else 9
            spare = drawn(spec) < n if spec else False
            may = (
                wait
                or (not spare and v_in - len(hit & set(ms)) * -(-n // max(1, len(ms))) < need)
                or any(f["kind"] == "remove" or (f["kind"] == "proc" and len(ms) < 4) for f in fs)
                or sum(m < F["keepers"] for m in hit) > F["keepers"] // 2
                or 3 * len(hit & set(ms)) >= len(ms)
            )
            due = max([a + 10, *(f["t1"] + 30 for f in fs if may)])
            if run:
                due = max(
                    [
                        due,
                        *(
                            e["time"] + 36
                            for e in lines(run / "events.jsonl")
                            if e["kind"] == "fault"
                            and ("host" in e["text"] or "leader" in e["text"])
                            and a - 8 < e["time"] < b
                        ),
                    ]
                )  # scripted, of up to 6 s
            if b > due:
                bad(
                    "L3 gap",
                    f"job {job} {b - a:.1f} s after step {s} at {T(a)} inputs {v_in}/{n} on {ms} "
                    f"wait={wait} {near(a, b, 5)}",
                )
        for o, v in vs:
            if (
                s > 2
                and a + 5 < o["t0"]
                and o["t1"] < b
                and v["step"] <= s
                and v["state"] not in OVER
                and (v["state"] == "running" or not v["reason"])
                and "cancelled" not in v["reason"]
            ):
                bad(
                    "L4 stall hidden",
                    f"job {job} node {o['node']} {T(o['t0'])} {o['t0'] - a:.1f} s after step {s}: "
                    f"{v['state']} {v['reason'][:80]!r} {near(a, b)}",
                )
        if (
            steps[s + 1].get("resumed")
            and not was_paused
            and not any(f["kind"] == "termall" and f["t0"] < b and f["t1"] + 40 > a for f in faults)
        ):
            bad("Q17 resumed without pause or stop", f"job {job} step {s + 1} {T(a)} {near(a, b)}")
        if (
            stored
            and not steps[s + 1].get("resumed")
            and any(f["kind"] == "termall" and a < f["t1"] < b and f["t0"] - 1 < a for f in faults)
        ):
            bad("Q17 not resumed after an orderly stop", f"job {job} step {s + 1} {T(a)} {near(a, b)}")
    if not (run and ends and spec):
        continue
    ms, ev = lines(run / "metrics.jsonl"), lines(run / "events.jsonl")
    if not (run / "summary.json").exists():
        bad("C7/D20 no summary", f"{job} {ends[-1][1]['state']} {ends[-1][1]['reason']}")
        continue
    summary, v = json.loads((run / "summary.json").read_text()), ends[-1][1]
    if (
        summary["steps"] != len(stored)
        or len(ms) != len(stored)
        or (job in final and final[job]["step"] != len(stored))
    ):
        bad("C7/C9 lengths", f"{job} {summary['steps']} {len(ms)} {len(stored)} {v['step']}")
    if summary["state"] != {"cancelled": "stopped"}.get(v["state"], v["state"]):
        bad(
            "C9 one ending: summary and queue differ",
            f"{job} {summary['state']} {summary['reason']} {v['state']}",
        )
    if stored and summary["loss"] is None:
        bad("C10 no final score", f"{job} {v['state']}")
    if (
        summary["honest_convicted"]
        or summary["void_convictions"]
        or any(set(m["caught"]) - set(summary["attackers"]) for m in ms)
    ):
        bad("F3/B3", job)
    if summary["steps_over_bound"] or any(
        m["inputs"] <= 2 * drawn(spec) // 3
        or (m["bound"] is not None and m["distance"] is not None and m["distance"] > m["bound"])
        for m in ms
    ):
        bad("R14", job)
    gone = {}
    for m in ms:
        for c in m["convicted"]:
            gone[c["worker"]] = m["step"]
        if spec["exchange"]["late"] == "wait" and set(m["left_out"]) - set(gone) - (
            set(summary["attackers"]) if "not_finite" in str(spec["attack"]) else set()
        ):
            bad("O5 left out under wait", f"{job} {m['step']} {m['left_out']}")
        if spec["exchange"]["late"] == "wait" and (m["misseen"] or not m["attack_delivered"]):
            bad("T26 under wait", f"{job} {m['step']}")
    if spec.get("evaluate_every") and (
        lost := [m["step"] for m in ms if m["step"] % 25 == 0 and m["loss"] is None]
    ):
        bad("C10/D20 points lost", f"{job} {lost} {spec.get('storage')} notes={summary['notes']}")
    if job in final and final[job]["accuracy"] != summary["accuracy"]:
        bad("C16 accuracy differs", job)
    if [m["step"] for m in ms] != list(range(1, len(ms) + 1)):
        bad("C7 metrics.jsonl", job)
    if (
        len(
            e := [
                (e["state"], e["step"])
                for e in ev
                if e["kind"] == "state" and e["state"] in (*OVER, "stopped")
            ]
        )
        != 1
        and sum(s != "stopped" for s, _ in e) != (v["state"] != "cancelled")
    ) or e[-1:] != [(summary["state"], summary["steps"])]:
        bad(
            "Q25 one ending in events",
            f"{job} {e} {summary['state']} {summary['steps']} {near(v['ended'] - 5, v['ended'] + 10)}",
        )
    if (st := json.loads((run / "status.json").read_text()))["state"] != summary["state"] or st[
        "step"
    ] != summary["steps"]:
        bad("C6 status.json", f"{job} {st}")
    epochs = [int(e["text"].split()[-1]) for e in ev if e["kind"] == "leader"]
    if sorted(epochs) != list(range(1, len(epochs) + 1)):
        bad("Q17 epochs", f"{job} {epochs}")
    starts = [e for e in ev if e.get("state") == "starting"]
    if len(starts) > 1 + sum(bool(x.get("resumed")) for x in stored):
        bad("Q17 false starting", f"{job} {[(T(e['time']), e['step']) for e in starts]}")
    reached, applied = defaultdict(int), defaultdict(lambda: defaultdict(set))
    for log in OUT.glob(f"adopted/{job}-*/*/*.log"):
        data, last, w, k = log.read_bytes()[19:], None, int(log.stem), int(log.parent.name.split("-")[0])
        rejoins = {(r["step"], r.get("worker")) for r in lines(log.parent / "rejoins.jsonl")}
        lossy = any(
            k in f["machines"] and f["kind"] in ("power", "powerall", "eio", "full", "fullall")
            for f in faults
        )  # such logs are not synced
        for s, rec, mod, joined in struct.iter_unpack("<I8s8s?", data[: len(data) - len(data) % 21]):
            if lossy and not any(rec):
                last = None
                continue
            if s and (
                s not in steps
                or not steps[s]["record_hash"].startswith(rec.hex())
                or not steps[s]["model_hash"].startswith(mod.hex())
            ):
                bad("O1 adopted an uncommitted state", f"{log} {s}")
            if (
                last is not None
                and s != last + 1
                and not (
                    joined
                    and ((s >= last and ((s, w) in rejoins or lossy)) or (s > last and (s, None) in rejoins))
                )
            ):
                bad("O1/O2 " + ("skip" if s > last else "repeat"), f"{log} {last}->{s} joined={joined}")
            last = s
            reached[w] = max(reached[w], s)
            if not joined:
                applied[w][s].add(k)
    if twice := {
        w: sum(len(ks) > 1 for ks in by.values())
        for w, by in applied.items()
        if any(len(ks) > 1 for ks in by.values())
    }:
        bad("O1 step adopted on two machines (known)", f"{job} {twice}")
    if (
        v["state"] == "finished"
        and job not in del_try
        and v["ended"] + 10 < F["end"]
        and not [
            f
            for f in faults
            if (f["t1"] + 10 > v["ended"] and f["t0"] < v["ended"] + 10)
            or (f["kind"] in ("wipe", "old", "full", "fullall") and f["t1"] > v["started"])
        ]
    ) and (
        short := {
            w: reached[w]
            for w in range(spec["workers"])
            if reached[w] != spec["steps"] and w not in summary["attackers"]
        }
    ):
        bad("O21 last step not logged", f"{job} {short}")
for f in fetches:  # every fetch, live ones too, has all that was announced before it, and nothing else
    if f["rc"] == 0:
        got = lines(Path(f["out"]) / "steps.jsonl")
        due = max((s for s, (_, t) in told[f["job"]].items() if t < f["t0"]), default=0)
        if (
            held := sum(p.stat().st_size // 64 for p in Path(f["out"]).glob("machines/0/store/*/commits"))
        ) < due:
            bad("Q12 fetch lacks announced steps", f"{f['out']} {held} < {due}")
        if any(
            x["step"] in told[f["job"]]
            and {k: y for k, y in x.items() if k != "resumed"} != told[f["job"]][x["step"]][0]
            for x in got
        ):
            bad("D1 fetched step differs", f["out"])
        if f["job"] in runs:
            for name in ("metrics.jsonl", "steps.jsonl"):
                if d := [
                    (a["step"], {k: (a.get(k), b.get(k)) for k in a | b if a.get(k) != b.get(k)})
                    for a, b in zip(lines(Path(f["out"]) / name), lines(runs[f["job"]] / name), strict=False)
                    if a != b
                ]:
                    bad(f"Q25 two fetches differ in {name}", f"{f['out']} {len(d)} lines {d[0]}")
for job, t in del_ack.items():
    for k, paths in F["held"].items():
        if t + 70 < F["end"] and (left := [p for p in paths if Path(p).name.startswith(job + "-")]):
            bad("Q11 files left after delete", f"machine {k} {left}")


# ---- verify and simulate
def verify(f):
    r = subprocess.run(["turncoat", "verify", f["out"]], capture_output=True, text=True)
    if r.returncode:
        bad(
            "Q12/R2 verify",
            f"{f['out']} rc {r.returncode} {re.findall('.*(?:FAILED|turncoat).*', r.stdout + r.stderr)[:3]}",
        )


def simulate(job):
    file, out = OUT / "specs" / job / "spec.toml", OUT / "sim" / job
    kinds.write_spec(specs[job], file)
    r = subprocess.run(
        ["turncoat", "simulate", str(file), "--out", str(out), "--cores", "1"], capture_output=True, text=True
    )
    sim, real = lines(out / "steps.jsonl"), lines(runs[job] / "steps.jsonl")
    if len(sim) < len(real):
        return bad("simulate ended early", f"{job} {r.stderr[-200:]}")
    if d := [a["step"] for a, b in zip(sim, real, strict=False) if a["model_hash"] != b["model_hash"]]:
        bad("O4/O5 bits differ", f"{job} from step {d[0]} {T(real[d[0] - 1]['time'])} {specs[job]}")

    def conv(p):
        return [c for m in lines(p / "metrics.jsonl")[: len(real)] for c in m["convicted"]]

    if conv(out) != conv(runs[job]):
        bad("O5 convictions differ", f"{job} {conv(out)} {conv(runs[job])}")
    TIMED = ("time", "step_s", "audits_by_peers", "slices_by_owners")
    if not d and (
        d := [
            (a["step"], x)
            for a, b in zip(
                lines(out / "metrics.jsonl"),
                lines(runs[job] / "metrics.jsonl")[: len(real) - (len(real) < len(sim))],
                strict=False,
            )
            if (x := {k: (a[k], b.get(k)) for k in a if k not in TIMED and not close(a[k], b.get(k))})
        ]
    ):
        bad("O4/C8 metrics differ from simulate", f"{job} {len(d)} lines {d[:2]} {specs[job]['attack']}")
    if not specs[job]["attack"] and len(real) > 20:  # O13, O20: an unchanged branch of the fetched job
        at = len(real) - 13
        r = subprocess.run(
            [
                "turncoat",
                "simulate",
                str(file),
                "--out",
                f"{out}-branch",
                "--cores",
                "1",
                "--from",
                f"{runs[job]}@{at}",
                "--set",
                "steps=13",
            ],
            capture_output=True,
            text=True,
        )
        branches.append(job)
        if [x["model_hash"] for x in lines(f"{out}-branch/steps.jsonl")] != [
            x["model_hash"] for x in real[at:]
        ]:
            bad("O13 branch differs", f"{job} {r.stderr[-300:]}")


def close(a, b):
    if isinstance(a, dict) and isinstance(b, dict):
        return all(close(a[k], b.get(k)) for k in a)
    return (
        abs(a - b) <= 1e-4 * max(abs(a), abs(b)) if isinstance(a, float) and isinstance(b, float) else a == b
    )


branches = []
waits = [
    j
    for j in runs
    if j in specs and specs[j]["exchange"]["late"] == "wait" and lines(runs[j] / "steps.jsonl")
]
if DEEP:
    with ThreadPoolExecutor(int(os.environ.get("JOBS", 3))) as pool:
        [
            x.result()
            for x in [pool.submit(simulate, j) for j in waits]
            + [pool.submit(verify, f) for f in fetches if f["rc"] == 0]
        ]
print(
    f"{len(ops)} requests {dict(Counter(o['status'] for o in ops))}, {len(faults)} faults, {len(views)} "
    f"jobs {dict(Counter(vs[-1][1]['state'] for vs in views.values() if vs))}, "
    f"{sum(map(len, told.values()))} steps, {len(fetches)} fetches ({sum(f['rc'] == 0 for f in fetches)} "
    f"got), {len(waits)} wait jobs, {len(branches)} branches, deep={DEEP}"
)
for rule, texts in found.items():
    print(f"== {rule}: {len(texts)}")
    [print("   ", t[:700]) for t in texts[:6]]
sys.exit(bool(found))
