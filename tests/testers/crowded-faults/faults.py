#!/usr/bin/env python
"""faults.py MACHINES CROWD FAULT...: deals faults to a job in turn, and prints the gaps between commits.

CROWD is 0, the share of each 0.6 s for which all hosts are stopped, or hogsN for N busy loops.
A FAULT is KIND:WHO[:SECONDS[:STOPPED_S:RUNNING_S]]. WHO is leader or other.
KIND is none, pause, pausehost, pausenode, kill, killhost, cut, oneway, slow, flap, keepers or etcd.
The last two cut only the links to those.
"""

import json
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from itertools import pairwise

import psutil
from net import show

N, CROWD, FAULTS = int(sys.argv[1]), sys.argv[2], sys.argv[3:]
STOP, CONT = signal.SIGSTOP, signal.SIGCONT


def send(procs, sig):
    for p in procs:
        with suppress(psutil.Error):
            p.send_signal(sig)


def main(c, tmp):
    spec = {"workers": 4 * N, "steps": 100000, "model": {"hidden": [16]}}
    (job,) = c.submit(spec, machines=N)
    print(c.until(job, lambda j: j["step"] >= 20, 150))
    hosts, spared, done, hogs = {}, set(), threading.Event(), []

    def host(k):
        if not (hosts.get(k) and hosts[k][0].is_running() and hosts[k][0].status() != "zombie"):
            mine = {p.pid: p for p in c.procs(k)}
            hosts[k] = [mine[e["pid"]] for e in c.listed(k) if e.get("role") == "host" and e["pid"] in mine]
        return hosts[k]

    def crowd():
        while not done.is_set():
            with suppress(psutil.Error):
                ps = [(k, host(k)) for k in range(N) if k not in spared]
                for _, p in ps:
                    send(p, STOP)
                time.sleep(0.6 * float(CROWD))
                for k, p in ps:
                    if k not in spared:
                        send(p, CONT)
            time.sleep(0.6 * (1 - float(CROWD)))

    def leader():
        return next(
            (k for k in range(N) for e in c.listed(k) if e.get("leader") or e.get("role") == "leader"), None
        )

    def rss():
        return [sum(p.memory_info().rss for p in host(k)) >> 20 for k in range(N)], [
            len(c.procs(k)) for k in range(N)
        ]

    print([e for e in c.listed(0) if e.get("role") != "worker"], rss())
    if CROWD.startswith("hogs"):
        hogs = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(int(CROWD[4:]))]
    elif float(CROWD):
        threading.Thread(target=crowd, daemon=True).start()
    time.sleep(15)
    spans = []
    for fault in FAULTS:
        kind, who, *more = fault.split(":")
        secs = float(more[0]) if more else 8
        lead = leader()
        k = (lead or 0) if who == "leader" else max(m for m in range(N) if m != lead)
        via, said, ends = (k + 1) % N, {}, threading.Event()

        def watch(ends, via, said, t0):
            while not ends.wait(0.5):
                j = c.job(job, via)
                said.setdefault(f"{j['state']} {str(j.get('reason'))[:60]}", round(time.time() - t0, 1))

        procs, first = c.procs(k), c.job(job, via)["step"]
        t0 = time.time()
        threading.Thread(target=watch, args=(ends, via, said, t0), daemon=True).start()
        if kind in ("pause", "pausehost", "slow", "kill"):
            spared.add(k)
        if kind.startswith("pause"):
            ps = {"pause": procs, "pausehost": host(k), "pausenode": [psutil.Process(c.nodes[k].pid)]}[kind]
            send(ps, STOP)
            time.sleep(secs)
            send(ps, CONT)
        elif kind == "slow":
            while time.time() < t0 + secs:
                send(procs, STOP)
                time.sleep(float(more[1]))
                send(procs, CONT)
                time.sleep(float(more[2]))
        elif kind == "kill":
            c.kill(k)
            time.sleep(secs)
            c.start(k)
        elif kind == "killhost":
            send(host(k), signal.SIGKILL)
            time.sleep(secs)
        elif kind in ("cut", "oneway"):
            others = [m for m in range(N) if m != k]
            c.net("f", [c.drop(k, m) for m in others] + [c.drop(m, k) for m in others if kind == "cut"])
            time.sleep(secs)
            c.net("f")
        elif kind == "flap":
            while time.time() < t0 + secs:
                c.net("f", [r for m in range(N) if m != k for r in (c.drop(k, m), c.drop(m, k))])
                time.sleep(float(more[1]))
                c.net("f")
                time.sleep(float(more[2]))
        elif kind in ("keepers", "etcd"):
            ports = "{7400, 7401}" if kind == "keepers" else "7401"
            c.net("f", [f"ip saddr 10.77.{k}.2 tcp dport {ports} drop"])
            time.sleep(secs)
            c.net("f")
        else:
            time.sleep(secs)
        t1 = time.time()
        last = c.job(job, via)["step"]
        time.sleep(18 if kind == "kill" else 0 if kind == "none" else 7)
        spared.clear()
        ends.set()
        spans.append((fault, t0, t1, time.time()))
        print(fault, "machine", k, "leader", lead, "steps", last - first, said)
    done.set()
    for hog in hogs:
        hog.kill()
        hog.wait()
    time.sleep(1)
    print(rss(), c.job(job))
    c.cli("cancel", job)
    c.until(job, lambda j: j["state"] == "cancelled", 30, must=False)
    print(c.cli("fetch", job, "--out", tmp / "run").stderr[-300:])
    times = [json.loads(it)["time"] for it in (tmp / "run/metrics.jsonl").read_text().splitlines()] + [
        spans[-1][3]
    ]
    for fault, t0, t1, t2 in spans:
        gaps = sorted((round(b - a, 1) for a, b in pairwise(times) if b > t0 and a < t2), reverse=True)
        print("RESULT", fault, "commits", sum(t0 < t < t1 for t in times), "gaps", gaps[:5])
    ran = c.cli("verify", tmp / "run")
    print("verify", ran.returncode, ran.stdout[-200:])
    return ran.returncode


show(main, N, keepers=3 if N > 2 else 1, cores=1)
