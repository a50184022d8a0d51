#!/usr/bin/env python
"""more.py OUT: the queue's, the machines' and the pages' promises, and strict forms of three rules of
check.py."""

import json
import re
import sys
import time
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path


def lines(path):
    rows = Path(path).read_text().splitlines() if Path(path).exists() else []
    return [json.loads(x) for x in rows if x.startswith("{") and x.endswith("}")]


OUT = Path(sys.argv[1])
OPS, FAULTS, FETCHES, CPU = (lines(OUT / f"{n}.jsonl") for n in ("ops", "faults", "fetches", "cpu"))
F = json.loads((OUT / "final.json").read_text())
SPECS, N, K = F["specs"], F["machines"], F["keepers"]
FINAL = {j["id"]: j for j in F["jobs"].get("jobs", [])}
PROBE = {"workers": 4, "attack": [], "audit": {"expel": True}, "exchange": {"late": "drop"}}
SPECS |= {job: PROBE for job, view in FINAL.items() if view["name"].startswith("probe-")}
OVER = ("finished", "failed", "diverged", "cancelled")
OK = sorted((o for o in OPS if o["status"] == 200), key=lambda o: o["t0"])
RUNS = {
    f["job"]: Path(f["out"]) for f in FETCHES if f["rc"] == 0 and (Path(f["out"]) / "summary.json").exists()
}
STEPS = {j: lines(r / "steps.jsonl") for j, r in RUNS.items()}
EVENTS = {j: lines(r / "events.jsonl") for j, r in RUNS.items()}
SUMMARY = {j: json.loads((r / "summary.json").read_text()) for j, r in RUNS.items()}
VIEWS, TOLD, ASKED, FOUND, TRIED = defaultdict(list), defaultdict(list), {}, defaultdict(list), Counter()
for op in OK:
    if op["path"] == "/api/jobs":
        for view in op["body"]["jobs"]:
            VIEWS[view["id"]].append((op, view))
    elif "/steps" in op["path"]:
        VIEWS[op["body"]["job"]["id"]].append((op, op["body"]["job"]))
        if op["body"]["steps"]:
            TOLD[op["body"]["job"]["id"]].append((op["t1"], op["body"]["steps"][-1]["step"]))
    elif "sent" in op:
        ASKED |= dict.fromkeys(op["body"]["jobs"], op["sent"].get("machines"))


def at(t):
    return time.strftime("%T", time.gmtime(t))


def where(o):
    return f"{at(o['t0'])} node {o['node']} {o['path']}"


def near(a, b, slack=0):
    return [f for f in FAULTS if f["t0"] < b and f["t1"] + slack > a]


def named(fs):
    return [f"{f['kind']}{f['machines']}{f['text'][:24]}@{at(f['t0'])}-{at(f['t1'])}" for f in fs]


def hit(fs):
    return {
        m
        for f in fs
        for m in [*f["machines"], *(json.loads(f["text"][5:]) if f["kind"] == "partial" else [])]
    }


def takes_keepers(fs):
    return sum(m < K for m in hit(fs)) > K // 2


def announced(job, t):
    return max((s for when, s in TOLD[job] if when < t), default=0)


def need(rule, holds, text):
    TRIED[rule] += 1
    if not holds:
        FOUND[rule].append(text)


def order_and_places():
    last, by_owner = {j: vs[-1][1] for j, vs in VIEWS.items()}, defaultdict(list)
    for job in sorted(last, key=int):
        if last[job]["started"] and not any("needs more" in v["reason"] for _, v in VIEWS[job]):
            by_owner[last[job]["owner"]].append(last[job])
    for jobs in by_owner.values():
        for a, b in pairwise(jobs):
            need("Q4 own jobs in order", a["started"] <= b["started"], f"{a['id']} {b['id']}")
    for job, vs in VIEWS.items():
        placed = [(o, v) for o, v in vs if v["machines"]]
        if not placed:
            continue
        o, v = placed[0]
        if ASKED.get(job) and not near(v["started"], o["t1"], 30):
            need("Q8 --machines", len(v["machines"]) == ASKED[job], f"{job} {v['machines']}")
        for (o, v), (p, w) in pairwise(placed):
            need("Q8 distinct machines", len(set(w["machines"])) == len(w["machines"]), job)
            need(
                "C16 fixed fields",
                all(v[k] == w[k] for k in ("started", "submitted", "owner", "steps", "submission")),
                job,
            )
            if v["machines"] != w["machines"] and o["t1"] < p["t0"]:
                gone = set(v["machines"]) - set(w["machines"])
                need(
                    "Q6/Q10 moved only off a faulty machine",
                    gone <= hit(near(o["t0"], p["t1"], 60)) or "turned away" in v["reason"],
                    f"{job} {at(p['t0'])} {v['machines']} {w['machines']}",
                )


def spares():
    for f in FAULTS:
        if f["kind"] != "long" or len(near(f["t0"], f["t1"])) > 1:
            continue
        for job, vs in VIEWS.items():
            seen = [
                (o, v)
                for o, v in vs
                if f["t0"] < o["t0"] < f["t1"]
                and f["machines"][0] in v["machines"]
                and len(v["machines"]) < N
                and v["state"] in ("stalled", "starting")
            ]
            for o, v in seen:
                since = min(p["t1"] for p, w in seen if w["step"] == v["step"])
                need(
                    "Q10 a spare for a stalled job",
                    o["t0"] - since < {1: 8, 2: 5}.get(len(v["machines"]), 30) + 12,
                    f"{job} {where(o)} {v['reason'][:100]}",
                )


def pauses():
    for job, vs in VIEWS.items():
        steps, seen = STEPS.get(job, []), set()
        for o, v in vs:
            rival = re.match(r"gave way to job (\d+)", v["reason"]) if v["state"] == "paused" else None
            if not rival or rival[1] in seen:
                continue
            seen.add(rival[1])
            other = VIEWS[rival[1]][-1][1]
            t = o["t1"]
            text = f"{job} for {rival[1]} {at(t)} {named(near(t - 5, t + 10))}"
            need("L26 for another researcher", other["owner"] != v["owner"], text)
            if not near(t, t + 30, 30) and other["state"] != "cancelled":
                need(
                    "L26 the rival starts",
                    any(
                        t - 2 < p["t0"] < t + 31 and w["state"] not in ("queued", "paused")
                        for p, w in VIEWS[rival[1]]
                    ),
                    text,
                )
            if turn := [s["time"] for s in steps if s["time"] < t and (s["step"] == 1 or s.get("resumed"))]:
                need("Q6 10 s of commits before a pause", t - turn[-1] > 9.5, text)
                end = max(
                    p["t0"] for p, w in vs if w["state"] == "paused" and w["reason"].split(";")[0] == rival[0]
                )
                if not any(t < p["t0"] and p["t1"] < end and w["state"] != "paused" for p, w in vs):
                    need("Q6 no commit while paused", not any(t + 6 < s["time"] < end for s in steps), text)
                    if (after := [s for s in steps if s["time"] > end]) and end - t > 2:
                        need("Q17 resumed after a pause", after[0].get("resumed"), text)


def machines():
    for o in OK:
        if o["path"] != "/api/machines":
            continue
        ms, t = o["body"]["machines"], o["t0"]
        if not o["body"]["quorum"]:
            continue
        need("Q9 at most one scheduler", sum(m["scheduler"] for m in ms) <= 1, where(o))
        recent = near(t, o["t1"], 30)
        calm = o["node"] not in hit(recent) and not takes_keepers(recent)
        if calm and not any(t - 10 < f[k] < o["t1"] for f in FAULTS for k in ("t0", "t1")):
            need("Q9 a scheduler", any(m["scheduler"] for m in ms), f"{where(o)} {named(recent)}")
        need(
            "L15 under half are slow",
            2 * sum(bool(m["slow"]) for m in ms) < len(ms),
            f"{where(o)} {named(recent)}",
        )
        for m in ms:
            k = m["machine"]
            text = f"{where(o)} machine {k} {named(recent)}"
            if m["up"]:
                need("Q16 keep_days", m["keep_days"] == 500, f"{text} {m['keep_days']}")
            if m["slow"]:
                need("L15 no sound machine blamed", k in hit(near(t, o["t1"], 120)), f"{text} {m['slow'][0]}")
            if calm and k not in hit(recent):
                need(
                    "C16 a sound machine is up, with no problem",
                    m["up"] and m["can_host"] and not (m["problem"] and not m["job_problems"]),
                    f"{text} {m['up']} {m['problem']}",
                )
            for f in recent:
                if (
                    calm
                    and k in f["machines"]
                    and o["t1"] < f["t1"] - 5
                    and f["t0"] + 10 < t
                    and f["kind"] in ("kill", "long", "pause", "cut", "hang", "eio")
                ):
                    need("D27/L24 a faulty machine shows", not m["up"] or m["problem"], text)
    for o in OPS:
        if (
            o["path"] == "/api/jobs"
            and (recent := near(o["t0"], o["t1"], 30))
            and o["node"] not in hit(recent)
            and not takes_keepers(recent)
            and not any(o["t0"] - 10 < f[k] < o["t1"] for f in recent for k in ("t0", "t1"))
        ):
            need("C15 a sound node answers", o["status"] == 200, f"{where(o)} {o['status']} {named(recent)}")


def gauges_and_lists():
    for o in OK:
        if o["path"] == "/metrics" and o["body"]["gauges"]["turncoat_quorum"]:
            for name, value in o["body"]["gauges"].items():
                if job := re.match(r'turncoat_job_step\{id="(\d+)"', name):
                    need(
                        "C17 job_step", value >= announced(job[1], o["t0"] - 4), f"{where(o)} {name} {value}"
                    )
        elif owner := re.search(r"owner=(r\d)&ended=2", o["path"]):
            jobs = o["body"]["jobs"]
            need(
                "C16 filters",
                all(j["owner"] == owner[1] for j in jobs) and sum(j["state"] in OVER[:3] for j in jobs) <= 2,
                where(o),
            )
    for job, steps in STEPS.items():
        need("D1 no step shown beyond the last", all(v["step"] <= len(steps) for _, v in VIEWS[job]), job)


def pages():
    for o in OK:
        m = re.match(r"/api/jobs/(\d+)/view", o["path"])
        if not m or m[1] not in RUNS:
            continue
        view, summary, steps = o["body"], SUMMARY[m[1]], STEPS[m[1]]
        true = [
            {k: c[k] for k in ("worker", "step", "reason")}
            for c in summary["convicted"]
            if c["step"] <= view["step"]
        ]
        need(
            "C18 convictions",
            [c for c in view["convicted"] if c["step"] <= view["step"]] == true
            and view["step"] <= len(steps),
            f"{where(o)} {view['convicted']} {true}",
        )
        need(
            "F3 none in passing",
            all(c["worker"] in summary["attackers"] for c in view["convicted"]),
            where(o),
        )
        if any("/steps" in p["path"] and v["state"] in OVER and p["t1"] < o["t0"] for p, v in VIEWS[m[1]]):
            result = view["result"]
            need(
                "C18 an ended job's result",
                result
                and view["step"] == len(steps)
                and all(summary[k] == x for k, x in result.items() if k in summary and k != "never_caught"),
                where(o),
            )
            if summary["state"] != "finished":
                continue
            for a, b in pairwise(steps):
                if (
                    b["time"] - a["time"] > 8
                    and not b.get("resumed")
                    and not any(k < K for k in hit(near(a["time"], b["time"], 10)))
                ):
                    need(
                        "C18 stalls are listed",
                        any(s["step"] == a["step"] for s in view["stalls"]),
                        f"{m[1]} after {a['step']} {[(s['step'], s['seconds']) for s in view['stalls']]}",
                    )
            for s in view["stalls"]:
                need(
                    "C18 a stall is one",
                    s["is_over"] and (s["seconds"] is None or s["seconds"] > 0),
                    f"{m[1]} {s}",
                )
    for o in OPS:
        job = o["path"].split("/")[3] if "shown" in o else None
        if job in FINAL and job in STEPS and o["status"] in (200, 404):
            p = o["body"]
            need(
                "C16 proofs",
                o["status"] == 200
                and p["authentic"]
                and p["worker"] == o["shown"]["worker"]
                and (not p["record_hash"] or p["record_hash"] == STEPS[job][p["step"] - 1]["record_hash"]),
                f"{where(o)} {o['shown']} {str(p)[:100]}",
            )


def copies():
    held = json.loads((OUT / "copies.json").read_text())
    for job, v in FINAL.items():
        if job not in STEPS or not STEPS[job] or (v["ended"] or F["end"]) + 30 > F["end"]:
            continue
        own = [
            next((c for run, c in held[k].items() if run.startswith(job + "-") and c["files"]), None)
            for k in held
        ]
        lasting = [
            c and (c["commits"], [f for f in c["files"] if f.split(".")[1] in ("record", "lab", "input")])
            for c in own
        ]
        need(
            "D11 keepers' copies agree",
            all(x and x == lasting[0] for x in lasting),
            f"{job} {[x and (x[0][:6], len(x[1])) for x in lasting]}",
        )
        need(
            "D17 an ended run's room is freed",
            not (left := [(k, p) for k, ps in F["held"].items() for p in ps if p.startswith(f"runs/{job}-")]),
            f"{left}",
        )
        every = SPECS[job].get("storage", {}).get("inputs_every", 4000)
        due = {*range(every, len(STEPS[job]) + 1, every), *[len(STEPS[job])] * (v["state"] == "finished")}
        for c in filter(None, own):
            need("D12 lasting snapshots", due <= {int(f[:8]) for f in c["files"] if ".snapshot." in f}, job)


def scripted(job):
    """A job's own faults, in the form of the others."""
    for e in EVENTS[job]:
        if e["kind"] == "fault":
            seconds = max(
                (f.get("seconds", 0) for f in SPECS[job]["fault"] if f["step"] == e["step"]), default=0
            )
            on_host = "host" in e["text"] or "leader" in e["text"]
            yield {
                "kind": "scripted",
                "machines": [],
                "hosts": [e["machine"]] * on_host,
                "t0": e["time"] - 1,
                "t1": e["time"] + seconds,
                "text": e["text"],
            }


def is_for_all(job, event):
    """Whether the event is of a fault that has `machine = "all"`."""
    text = re.sub(r" \d+(, \d+)* at ", " at ", event["text"])  # without its workers
    for f in SPECS[job]["fault"]:
        if f.get("machine") == "all":
            since, lasting = event["step"] - f["step"], f" for {f['seconds']:g} s" if f.get("seconds") else ""
            is_due = since == 0 or (since > 0 and f.get("every") and since % f["every"] == 0)
            if is_due and text == f"{f['action']} {f['target']} at {f['phase']}{lasting}":
                return True
    return False


def logs():
    for job, steps in STEPS.items():
        ms = lines(RUNS[job] / "metrics.jsonl")
        need(
            "Q17 step_s",
            all(
                m["step_s"] == (None if b.get("resumed") else b["time"] - a["time"])
                for (a, b), m in zip(pairwise(steps), ms[1:], strict=False)
            ),
            job,
        )
        struck = Counter(
            (e["step"], e["text"], e["machine"] if is_for_all(job, e) else None)
            for e in EVENTS[job]
            if e["kind"] == "fault"
        )
        if struck:
            need("L19 a fault strikes once", max(struck.values()) == 1, f"{job} {struck.most_common(1)}")
        for c in SUMMARY[job]["convicted"] * SPECS[job]["audit"]["expel"]:
            need(
                "F6 the expelled stay out",
                not any(
                    c["worker"] in m["struck"] + m["left_out"] + m.get("drawn", []) for m in ms[c["step"] :]
                ),
                f"{job} {c}",
            )


def strict():
    """The three rules that check.py eased, as the documents have them."""
    for job, steps in STEPS.items():
        spec, own = SPECS[job], list(scripted(job))
        for a, b in pairwise(steps):
            if b.get("resumed"):
                continue
            due, fs = a["time"] + 10, []
            if b["time"] > due:
                fs = [f for f in FAULTS + own if f["t0"] < b["time"] and f["t1"] + 5 > a["time"]]
                on = next((v["machines"] for o, v in VIEWS[job] if o["t1"] > a["time"]), [0])
                lost = set(on) & (hit(fs) | {m for f in fs for m in f.get("hosts", [])})
                n = spec["workers"]
                left = a["inputs"] / spec.get("worker", {}).get("participation", 1) - len(lost) * -(
                    -n // len(on)
                )
                if takes_keepers(fs) or 3 * left <= 2 * n:
                    due = max([due, *(f["t1"] + 30 for f in fs)])
                elif spec["exchange"]["late"] == "wait":
                    due = max(
                        [
                            due,
                            *(
                                (f["t1"] if f["kind"] == "proc" else min(f["t1"], f["t0"] + 6)) + 10
                                for f in fs
                            ),
                        ]
                    )
            need(
                "L3 strict",
                b["time"] <= due,
                f"{job} {spec['exchange']['late']} {b['time'] - a['time']:.1f} s after step {a['step']} "
                f"{at(a['time'])} {named(fs)}",
            )
    for f in FETCHES:
        if f["rc"] == 0:
            got, due = len(lines(Path(f["out"]) / "steps.jsonl")), announced(f["job"], f["t0"] - 5)
            need(
                "Q12/C7 a fetched steps.jsonl lags 5 s at most",
                got >= due,
                f"{f['out']} {at(f['t0'])} {got} < {due} {named(near(f['t0'], f['t1'], 10))}",
            )
    for job, vs in VIEWS.items():
        closed = min((o["t1"] for o, v in vs if "/steps" in o["path"] and v["state"] in OVER), default=9e99)
        endings = {
            (v["state"], v["reason"], v["step"], v["accuracy"], v["ended"]) for o, v in vs if o["t0"] > closed
        }
        need("Q11 a closed job never changes", len(endings) <= 1, f"{job} {endings}")
        need("D20 no incomplete results", not any("incomplete" in v["reason"] for _, v in vs), job)


for rules in (order_and_places, spares, pauses, machines, gauges_and_lists, pages, copies, logs, strict):
    rules()
busy = sorted(c["busy"] for c in CPU)
print(
    f"cores busy: median {busy[len(busy) // 2]:.0f}%, over 95% in {sum(b > 95 for b in busy)} of "
    f"{len(busy)} s"
)
print("attacks:", sorted({a.get("name") or a["file"] for j in STEPS for a in SPECS[j]["attack"]}))
print("held:", {rule: n for rule, n in TRIED.items() if rule not in FOUND})
for rule, texts in FOUND.items():
    print(f"== {rule}: {len(texts)} of {TRIED[rule]}")
    texts = list(dict.fromkeys(texts))
    for text in texts[:: -(-len(texts) // 8)]:
        print("   ", text[:500])
sys.exit(bool(FOUND))
