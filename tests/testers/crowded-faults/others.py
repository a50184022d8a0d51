#!/usr/bin/env python
"""others.py CASE: `hinder`, a plug-in's disk error beside a sound job; `full`, full temporary folders on all
nodes (under unshare -m); `stores`, a machine that loses the keepers' stores, and then paused stores."""

import json
import os
import signal
import sys
import time
from pathlib import Path

from net import Cluster, addr, over, sh, show, small

CASE = sys.argv[1]


def follow(c, jobs, limit, until=over):
    t0, last = time.time(), None
    while time.time() < t0 + limit:
        seen = [c.job(j) for j in jobs]
        now = [(s["state"], s["reason"][-130:]) for s in seen], c.scheduler()
        if now != last:
            print(round(time.time() - t0), [s["step"] for s in seen], now)
        last = now
        if all(map(until, seen)):
            break
        time.sleep(1)
    print(
        "end",
        [s["step"] for s in seen],
        [m["problem"] for m in c.ask(0, "GET", "/api/machines")[1]["machines"]],
    )


def verify(c, tmp, job):
    c.cli("fetch", job, "--out", tmp / job)
    ran = c.cli("verify", tmp / job)
    steps = [json.loads(it)["step"] for it in (tmp / job / "metrics.jsonl").read_text().splitlines()]
    print("verify", job, ran.returncode, len(steps), steps == list(range(1, len(steps) + 1)))


def main(c, tmp):
    if CASE == "full":
        (tmp / "t").mkdir()
        sh(f"mount -t tmpfs -o size=50m none {tmp}/t")
        os.environ["TMPDIR"] = f"{tmp}/t"
        c = Cluster(os.environ["REC_NS"], tmp / "c", 3, cores=1)
        try:
            c.up()
            sh(f"cat /dev/zero > {tmp}/t/filler", check=False)
            time.sleep(5)
            os.environ["TMPDIR"] = str(tmp)
            (job,) = c.submit(small(steps=50))
            follow(c, [job], 70)
            (tmp / "t/filler").unlink()
            follow(c, [job], 30)
            verify(c, tmp, job)
        finally:
            c.stop()
            sh(f"umount -l {tmp}/t")
    elif CASE == "hinder":
        (good,) = c.submit(small(steps=1500, evaluate_every=20), machines=1)
        flag = f"/dev/shm/hinder-{os.getpid()}"
        code = "import os\ndef metric(outputs, labels):\n"
        code += f"    if os.path.exists({flag!r}): raise OSError(28, 'No space')\n    return 1.0"
        (bad,) = c.submit(
            small(steps=300, evaluate_every=20, metric=[{"file": "m.py"}]), {"m.py": code}, machines=1
        )
        c.until(bad, lambda j: j["step"] > 30 or over(j))
        Path(flag).touch()
        try:
            follow(c, [good, bad], 170)
        finally:
            Path(flag).unlink()
        verify(c, tmp, good)
        verify(c, tmp, bad)
    else:
        (job,) = c.submit(small(workers=20, steps=100000), machines=5)
        c.until(job, lambda j: j["step"] > 30)
        c.net("f", [f"ip saddr {addr(4)} tcp dport 7400 drop"])
        follow(c, [job], 40)
        c.net("f")
        follow(c, [job], 15)
        pids = [e["pid"] for k in (1, 2) for e in c.listed(k) if e["role"] == "keeper"]
        procs = [p for k in (1, 2) for p in c.procs(k) if p.pid in pids]
        for p in procs:
            p.send_signal(signal.SIGSTOP)
        follow(c, [job], 25)
        for p in procs:
            p.send_signal(signal.SIGCONT)
        follow(c, [job], 20)
        print("stopped:", [(k, p.pid) for k in range(5) for p in c.procs(k) if p.status() == "stopped"])
        c.cli("cancel", job)
        c.until(job, over)
        verify(c, tmp, job)
    return 0


show(main, 5 if CASE == "stores" else 3, start=CASE != "full", cores=1)
