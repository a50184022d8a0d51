#!/usr/bin/env python
"""Researchers and faults against a lasting cluster. Writes OUT/ops.jsonl, faults.jsonl, final.json,
fetched/ and adopted/."""

import argparse
import hashlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import tomllib
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import jobs as kinds
import net
import psutil

P = argparse.ArgumentParser()
P.add_argument("out")
P.add_argument("--machines", type=int, default=6)
P.add_argument("--keepers", type=int, default=3)
P.add_argument("--seconds", type=float, default=240)
P.add_argument("--seed", type=int, default=1)
P.add_argument(
    "--faults",
    default="kill,term,pause,cut,oneway,partial,split,loss,wipe,old,proc,proc,killall,termall,double,hang,hang,full,full,eio,mtu,power,powerall,slow,remove,node,node,long,pauseall,cutall,reset,flap,rot,backup,rolling",
)
P.add_argument("--researchers", type=int, default=3)
P.add_argument("--lanes", type=int, default=1)
P.add_argument("--steps", default="80,150,300")
P.add_argument("--wait", type=float, default=0.65)
P.add_argument("--skip", default="", help="attacks to leave out")
P.add_argument("--rest", default="2,5,9,14", help="seconds between faults")
P.add_argument("--cancels", type=float, default=0.3)
P.add_argument("--calm", type=float, default=90)
P.add_argument(
    "--cores", type=float, default=2, help="that each machine declares; 0.2 makes jobs crowd each other out"
)
P.add_argument(
    "--newcomers",
    action="store_true",
    help="r0 runs long jobs, and each other job has a new owner, so that r0's are paused",
)
P.add_argument(
    "--scripted", action="store_true", help="every job also kills its own hosts, workers and referees"
)
P.add_argument(
    "--packed", action="store_true", help="8-bit sums at each precision, and some jobs of 128 workers"
)
P.add_argument("--join", action="store_true", help="the last machine joins under load")
P.add_argument("--edges", action="store_true", help="features that seldom meet, and extreme values")
P.add_argument(
    "--main", help="a spec: job 1 runs it throughout, and checks/promises records it in OUT/record"
)
P.add_argument("--think", type=float, default=0, help="the longest rest of a researcher between submissions")
P.add_argument("--deck", action="store_true", help="deal each fault once before any comes again")
P.add_argument(
    "--aim", action="store_true", help="strike as a job is submitted, starts, ends or is cancelled"
)
P.add_argument("--crowded", action="store_true", help="four attacks in each job, and plug-ins in turn")
A = P.parse_args()


def tidy():  # in the outer process, however the inner one ended
    for m in Path(A.out).absolute().glob("mnt?"):
        if f" {m} " in Path("/proc/self/mounts").read_text():
            net.sh(
                f"fsfreeze -u {m}; sleep .3; umount {m} || (sleep 3; umount {m})",
                check=False,
                capture_output=True,
            )
    for m in Path(A.out).glob("img?"):
        m.unlink()
    for m in Path(A.out).glob("old?"):
        shutil.rmtree(m)


if not os.environ.get("REC_NS"):
    import atexit

    atexit.register(tidy)
ns = net.enter(A.machines)
OUT = Path(A.out).absolute()
C = net.Cluster(
    ns, OUT, A.machines, A.keepers, A.cores, ["--keep-days", "500"], A.machines - 1 if A.join else None
)
N, K = A.machines, A.keepers
DISKS = [net.Disk(OUT, k) for k in range(N)]
C.disk = lambda k: DISKS[k].mnt / "m"
lock, stop, calm = threading.Lock(), threading.Event(), threading.Event()


def note(name, **f):
    with lock, (OUT / name).open("a") as o:
        o.write(json.dumps(f) + "\n")


def kept(status, path, body):
    if status == 200 and path == "/metrics":
        return {
            "gauges": {x.rpartition(" ")[0]: float(x.split()[-1]) for x in body.splitlines() if x[0] != "#"}
        }
    if status == 200 and path.endswith("/view"):
        return {k: v for k, v in body.items() if k not in ("charts", "settings", "times")}
    return body[:200] if isinstance(body, str) else body


def ask(who, k, method, path, body=None, timeout=6.0, **extra):
    t0 = time.time()
    if method != "GET" and who not in ("admin", "eve"):
        moment.set()
    s, b = C.ask(k, method, path, TOK.get(who), body, timeout)
    note(
        "ops.jsonl",
        who=who,
        node=k,
        method=method,
        path=path,
        t0=t0,
        t1=time.time(),
        status=s,
        body=kept(s, path, b),
        **extra,
    )
    return s, b


def insist(rng, who, method, path, body=None, timeout=6.0, limit=120, **extra):
    end = time.time() + limit
    while True:
        s, b = ask(who, rng.randrange(N), method, path, body, timeout, **extra)
        if s not in (0, 503) or time.time() > end:
            return s, b
        time.sleep(0.2)


TOK, JOBS, moment = {}, {}, threading.Event()


def make_spec(rng, name):
    s = kinds.make_spec(rng, name, OUT, [int(x) for x in A.steps.split(",")], A.wait, A.skip.split(","))
    if A.crowded:
        s = kinds.crowded(rng, s, OUT)
    if A.packed:
        s = kinds.packed(rng, s)
    if A.edges:
        s = kinds.edges(rng, s)
    return kinds.with_faults(rng, s) if A.scripted else s


fetches = itertools.count()


def fetch(who, job, k, kind):
    out = OUT / "fetched" / f"{job}-{kind}-{next(fetches)}"
    t0 = time.time()
    r = subprocess.run(
        ["turncoat", "fetch", job, "--cluster", f"{net.addr(k)}:7403", "--out", str(out)],
        capture_output=True,
        text=True,
        env={**os.environ, "TURNCOAT_TOKEN": TOK[who]},
    )
    note(
        "fetches.jsonl",
        job=job,
        kind=kind,
        out=str(out),
        t0=t0,
        t1=time.time(),
        rc=r.returncode,
        err=r.stderr[-600:],
    )


def researcher(who, seed):
    rng = random.Random(seed)
    for n in itertools.count():
        if stop.wait(random.uniform(0, A.think)):
            return
        if A.newcomers and who != "r0":
            time.sleep(rng.uniform(10, 30))
            who = f"n{seed}.{n}"
            s, b = insist(rng, "admin", "POST", "/api/tokens", {"name": who, "admin": False})
            if s != 200:
                continue
            TOK[who] = b["token"]
        key = f"{who}-{n}"
        specs = [make_spec(rng, f"{key}.{i}") for i in range(rng.choice([1, 1, 1, 1 if A.crowded else 2]))]
        body = {"format": 1, "specs": specs, "files": kinds.files_of(specs)}
        if rng.random() < 0.7:
            body["machines"] = min(N, rng.choice([1, 2, 3, 4, 4, 5, N]))
        if A.newcomers:
            body["machines"] = rng.choice([4, 4, N])
            for spec in specs:
                spec["steps"] = 1500 if who == "r0" else 60

        def put(r, who=who, key=key, body=body):
            return insist(
                r,
                who,
                "PUT",
                f"/api/submissions/{key}",
                body,
                60,
                key=key,
                sent={**body, "files": list(body["files"])},
            )

        twin = threading.Thread(target=put, args=(random.Random(rng.random()),))
        if rng.random() < 0.5:
            twin.start()
        s, b = put(rng)
        if s != 200:
            continue
        first = b["submission"]
        if rng.random() < 0.3:
            insist(
                rng,
                who,
                "PUT",
                f"/api/submissions/{key}",
                {**body, "specs": [{**specs[0], "name": key + ".other"}]},
                20,
                key=key,
                other=True,
            )
        for job, spec in zip(b["jobs"], specs, strict=False):
            JOBS[job] = spec
        for job, spec in zip(b["jobs"], specs, strict=False):
            after, cancel_at, polls_paused = 0, None, 0
            if rng.random() < A.cancels:
                cancel_at = rng.choice(
                    [0, None, None, rng.randrange(spec["steps"]), spec["steps"] - 3, spec["steps"]]
                )
                if cancel_at is None:
                    threading.Timer(
                        rng.uniform(0, 25),
                        insist,
                        (
                            random.Random(rng.random()),
                            who,
                            "POST",
                            rng.choice([f"/api/jobs/{job}/cancel", f"/api/submissions/{first}/cancel"]),
                        ),
                    ).start()
            if A.newcomers and who == "r0":
                cancel_at = None
            fetch_at = rng.choice([None, rng.randrange(spec["steps"])])
            if rng.random() < 0.3:
                ask("eve", rng.randrange(N), rng.choice(["POST"]), f"/api/jobs/{job}/cancel")
            while not DONE.is_set():
                if cancel_at is not None and after >= cancel_at:
                    cancel_at = None
                    insist(rng, who, "POST", f"/api/jobs/{job}/cancel")
                if fetch_at is not None and after > fetch_at:
                    fetch_at = None
                    threading.Thread(target=fetch, args=(who, job, rng.randrange(N), "live")).start()
                s, b = ask(
                    who, rng.randrange(N), "GET", f"/api/jobs/{job}/steps?after={after}&wait=1", timeout=3
                )
                if s == 404:
                    break
                if s == 200:
                    if b["steps"] and (not after or after + len(b["steps"]) > spec["steps"] - 12):
                        moment.set()
                    after += len(b["steps"])
                    polls_paused = polls_paused + 1 if b["job"]["state"] == "paused" else 0
                    if polls_paused == 7:
                        fetch(who, job, rng.randrange(N), "live")
                    if (
                        b["job"]["state"] in ("finished", "failed", "diverged", "cancelled")
                        and after >= b["job"]["step"]
                    ):
                        if rng.random() < 0.25:
                            if b["job"]["started"] and rng.random() < 0.7:
                                fetch(who, job, rng.randrange(N), "ended")
                            insist(rng, who, "DELETE", f"/api/jobs/{job}")
                        break
                time.sleep(0.25)


def look(k, job):
    s, b = ask("eve", k, "GET", f"/api/jobs/{job}/view", timeout=3)
    for c in b["convicted"] if s == 200 else []:
        ask("eve", k, "GET", f"/api/jobs/{job}/proofs/{c['worker']}", timeout=3, shown=c)


def gauge():
    """How busy our cores are, since timing rules mean little if they are overloaded."""
    cores = os.sched_getaffinity(0)
    while not DONE.wait(1):
        busy_now = psutil.cpu_percent(percpu=True)
        note("cpu.jsonl", t=time.time(), busy=sum(busy_now[c] for c in cores) / len(cores))


def watcher(k):
    rng = random.Random(k)
    while not DONE.is_set():
        ask("eve", k, "GET", "/api/jobs", timeout=3)
        r = rng.random()
        ask("eve", k, "GET", "/api/machines", timeout=3)
        if r < 0.1:
            ask("eve", k, "GET", f"/api/jobs?owner=r{rng.randrange(2)}&ended=2", timeout=3)
        elif r < 0.2:
            ask("eve", k, "GET", "/metrics", timeout=3)
        elif r < 0.3 and JOBS:
            ask(
                "eve",
                k,
                "GET",
                f"/api/jobs/{rng.choice(list(JOBS))}/steps?after={rng.randrange(600)}",
                timeout=3,
            )
        elif r < 0.42 and JOBS:
            look(k, list(JOBS)[-rng.randint(1, min(3, len(JOBS)))])
        elif r < 0.425 and JOBS:
            ask(
                "eve",
                k,
                "GET",
                f"/api/jobs/{list(JOBS)[-rng.randint(1, min(4, len(JOBS)))]}/report",
                timeout=20,
            )
        time.sleep(2 if A.think else 1)


def tokens():
    """One administrator replaces and revokes one token, and uses it."""
    rng = random.Random(7)
    while not stop.is_set():
        s, b = insist(rng, "admin", "POST", "/api/tokens", {"name": "tim", "admin": False}, 3)
        if s != 200:
            continue
        TOK["tim"] = b["token"]
        for _ in range(4):
            ask("tim", rng.randrange(N), "GET", "/api/jobs?ended=0&owner=tim", timeout=3, expect=200)
            time.sleep(0.4)
        s, b = insist(rng, "admin", "POST", "/api/tokens/revoke", {"name": "tim"}, 3)
        if s in (200, 404):
            for _ in range(2):
                ask("tim", rng.randrange(N), "GET", "/api/jobs?ended=0&owner=tim", timeout=3, expect=401)
                time.sleep(0.4)


def keep_adoptions(k):
    for f in [
        *C.disk(k).glob("runs/*/*.log"),
        *C.disk(k).glob("logs/*/*.log"),
        *C.disk(k).glob("keeper.log"),
        *C.disk(k).glob("node/*/*/*.log"),
    ]:
        with suppress(OSError):
            (to := OUT / "logs" / f.parent.name).mkdir(parents=True, exist_ok=True)
            shutil.copy(f, to / f"{k}-{int(time.time())}-{f.name}")
    for pattern in ("runs/*/adopted", "logs/*/adopted", "logs/*/stay-*/adopted"):
        for d in list(C.disk(k).glob(pattern)):
            run = d.relative_to(C.disk(k)).parts[1]
            with suppress(OSError, shutil.Error):
                shutil.copytree(d, OUT / "adopted" / run / f"{k}-{time.time_ns()}")


busy, disk_lock, olds = set(), threading.Lock(), {}


def fault(rng, kind, lane):
    with lock:
        free = [k for k in range(N) if k not in busy]
        if (
            kind
            in (
                "killall",
                "termall",
                "double",
                "split",
                "powerall",
                "fullall",
                "pauseall",
                "cutall",
                "backup",
                "rolling",
            )
            and busy
        ) or len(free) < 2:
            return
        s, b = C.ask(free[-1], "GET", "/api/machines", timeout=1)
        sched = (
            [m["machine"] for m in b["machines"] if m["scheduler"] and m["machine"] in free]
            if s == 200
            else []
        )
        k = rng.choice(sched) if sched and rng.random() < 0.4 else rng.choice(free)
        if A.deck and kind in ("remove", "old"):  # or most would be skipped, or empty
            k = rng.choice([m for m in free if (m in olds if kind == "old" else m >= K)] or [k])
        ms = {
            "pauseall": free,
            "cutall": free,
            "backup": free,
            "rolling": free,
            "powerall": free,
            "fullall": free,
            "killall": free,
            "termall": free,
            "double": rng.sample(range(K), 2),
            "split": rng.sample(range(N), 2),
        }.get(kind, [k])
        busy.update(ms)
    others, d, name, text = (
        [m for m in range(N) if m not in ms],
        rng.choice([0.7, 2, 4, 6, 9, 14, 20]),
        f"l{lane}",
        "",
    )
    cut = [C.drop(a, b) for m in ms for o in others for a, b in ((m, o), (o, m))]
    t0 = time.time()
    print(time.strftime("%T"), kind, ms, d, flush=True)
    try:
        if kind in ("kill", "killall", "double"):
            silent = rng.random() < 0.5
            text = f"silent={silent}"
            if silent:
                C.net(name, cut)
            for m in ms:
                C.signal(m, signal.SIGSTOP)
            for m in ms:
                C.kill(m)
            if kind == "kill" and k not in olds:
                olds[k] = OUT / f"old{k}"
                net.sh(f"cp -a --sparse=always {C.disk(k)} {olds[k]}", check=False, capture_output=True)
            time.sleep(d)
            C.net(name)
            for m in ms:
                C.start(m)
            if rng.random() < 0.3:  # again, while it recovers
                time.sleep(rng.uniform(1, 5))
                m = rng.choice(ms)
                text += f" again {m}"
                C.kill(m)
                C.start(m)
        elif kind in ("term", "termall", "backup"):
            restores = kind == "backup"
            kind, text = ("termall", "backup") if restores else (kind, "")
            for m in ms:
                C.nodes[m].terminate()
            for m in ms:
                try:
                    C.nodes[m].wait(60)
                except subprocess.TimeoutExpired:
                    note("odd.jsonl", t=time.time(), text=f"node {m} did not stop within 60 s of SIGTERM")
                C.kill(m)
            for m in ms if restores else []:  # as in keepers.md, Backup and restore
                keep_adoptions(m)
                tar = OUT / "backup.tar"
                if m < K:
                    net.sh(f"tar -cSf {tar} -C {C.disk(m)} .", capture_output=True)
                shutil.rmtree(C.disk(m))
                C.disk(m).mkdir()
                if m < K:
                    net.sh(f"tar -xf {tar} -C {C.disk(m)} && rm {tar}")
                net.sh(f"sync -f {C.disk(m)}")
            time.sleep(d / 2)
            for m in ms:
                C.start(m)
        elif kind == "rolling":  # one node after another, each once the one before is back
            text = "skipped"
            for m in ms:
                began = time.time()
                C.term(m)
                C.kill(m)
                C.start(m)
                while time.time() < began + 40 and not (
                    C.ask(m, "GET", "/api/jobs?ended=0")[0] == 200 and (m >= K or C.keepers_ready())
                ):
                    time.sleep(0.5)
                note("faults.jsonl", kind="term", machines=[m], t0=began, t1=time.time(), text="rolling")
        elif kind == "node":  # only the node's own process
            text = rng.choice(["kill", "pause"])
            if text == "pause":
                C.nodes[k].send_signal(signal.SIGSTOP)
                time.sleep(d)
                C.nodes[k].send_signal(signal.SIGCONT)
            else:
                C.nodes[k].kill()
                C.nodes[k].wait()
                time.sleep(d / 4)
                C.start(k)
        elif kind == "long":
            C.net(name, cut)
            C.kill(k)
            time.sleep(50)
            C.net(name)
            C.start(k)
        elif kind == "pauseall":
            for m in ms:
                C.signal(m, signal.SIGSTOP)
            time.sleep(d)
            for m in ms:
                C.signal(m, signal.SIGCONT)
        elif kind == "cutall":
            C.net(name, [C.drop(a, b) for a in ms for b in ms])
            time.sleep(d)
            C.net(name)
        elif kind == "reset":
            C.net(name, [r.replace("drop", "ip protocol tcp reject with tcp reset") for r in cut])
            time.sleep(d / 4)
            C.net(name)
        elif kind == "flap":
            while time.time() < t0 + d + 5:
                C.net(name, cut)
                time.sleep(rng.uniform(0.3, 2))
                C.net(name)
                time.sleep(rng.uniform(0.3, 2))
        elif kind == "rot":  # a byte of each of some stored steps' files
            files = list(C.disk(k).glob("store/*/steps/*/*"))
            text = f"{min(20, len(files))} files"
            for p in rng.sample(files, min(20, len(files))):
                with suppress(OSError, IndexError), p.open("r+b") as f:
                    byte = f.read(1)[0]
                    f.seek(0)
                    f.write(bytes([byte ^ 1]))
        elif kind == "pause":
            C.signal(k, signal.SIGSTOP)
            time.sleep(d)
            C.signal(k, signal.SIGCONT)
        elif kind in ("cut", "split"):
            C.net(name, cut)
            time.sleep(d)
            C.net(name)
        elif kind == "oneway":
            out = rng.random() < 0.5
            text = f"out={out}"
            C.net(name, [C.drop(*((k, o) if out else (o, k))) for o in others])
            time.sleep(d)
            C.net(name)
        elif kind == "partial":
            some = rng.sample(others, rng.choice([1, 1, 2, 3]))
            text = f"from {some}"
            d += 10
            C.net(name, [C.drop(a, b) for o in some for a, b in ((k, o), (o, k))])
            time.sleep(d)
            C.net(name)
        elif kind == "loss":
            p = rng.choice([5, 15, 30, 50])
            text = f"{p}%"
            d += 10
            C.net(name, [C.drop(a, b, p) for o in others for a, b in ((k, o), (o, k))])
            time.sleep(d)
            C.net(name)
        elif kind in ("wipe", "old"):
            with disk_lock:
                if k < K and not C.keepers_ready():
                    text = "skipped"
                else:
                    t0 = time.time()
                    C.kill(k)
                    keep_adoptions(k)
                    shutil.rmtree(C.disk(k))
                    if kind == "old" and k in olds:
                        net.sh(f"mv {olds.pop(k)} {C.disk(k)}")
                        text = "old"
                    time.sleep(d / 2)
                    C.start(k)
                    time.sleep(3)
        elif kind == "hang":
            DISKS[k].freeze()
            try:
                time.sleep(d)
            finally:
                DISKS[k].thaw()
        elif kind in ("full", "fullall"):
            end = time.time() + d
            while time.time() < end:
                [DISKS[m].fill() for m in ms]
                time.sleep(0.3)
            for m in ms:
                DISKS[m].unfill()
        elif kind in (
            "eio",
            "power",
            "powerall",
        ):  # unsynced writes are lost. With eio the node first runs on over its dead disk
            if kind != "eio":
                C.net(name, cut)
                for m in ms:
                    C.signal(m, signal.SIGSTOP)
            for m in ms:
                DISKS[m].shut()
            if kind == "eio":
                time.sleep(d)
            for m in ms:
                C.kill(m)
            for m in ms:
                assert DISKS[m].close()
                DISKS[m].mount()
            if kind != "eio":
                time.sleep(d / 2)
            C.net(name)
            for m in ms:
                C.start(m)
        elif kind == "mtu":
            C.net(
                name,
                [
                    f"ip saddr {net.addr(a)} ip daddr {net.addr(b)} meta length > 1400 drop"
                    for o in others
                    for a, b in ((k, o), (o, k))
                ],
            )
            time.sleep(d + 5)
            C.net(name)
        elif kind == "slow":
            end = time.time() + d + 3
            ps = C.procs(k)
            while time.time() < end:
                for sig, rest in ((signal.SIGSTOP, 0.08), (signal.SIGCONT, 0.02)):
                    for p in ps:
                        with suppress(psutil.Error):
                            p.send_signal(sig)
                    time.sleep(rest)
        elif kind == "remove":
            if k < K:
                text = "skipped"
            else:
                insist(rng, "admin", "PUT", f"/api/machines/{k}/removal")
                with suppress(subprocess.TimeoutExpired):
                    C.nodes[k].wait(d + 10)
                insist(rng, "admin", "DELETE", f"/api/machines/{k}/removal")
                time.sleep(3)
                text = f"exit {C.nodes[k].poll()}"
                if C.nodes[k].poll() is not None:
                    C.kill(k)
                    C.start(k)
        elif kind == "proc":
            ps = [
                (p, " ".join(p.cmdline())[-120:])
                for p in C.procs(k)
                if p.pid != C.nodes[k].pid and p.is_running()
            ]
            roles = {e["pid"]: e.get("role") for e in C.listed(k)}
            by = {}
            for p, cmd in ps:
                by.setdefault(roles.get(p.pid) or "other", []).append((p, cmd))
            role = rng.choice(sorted(by))
            p, cmd = rng.choice(by[role])
            how = rng.choice(["kill", "kill", "pause", "terminate"])
            text = f"{how} {role} {p.name()} {cmd}"
            if how == "pause":
                p.suspend()
                time.sleep(d)
                p.resume()
            else:
                getattr(p, how)()
    except psutil.Error:
        pass
    finally:
        C.net(name)
        note(
            "faults.jsonl", kind=kind, machines=ms, t0=t0, t1=time.time(), text=text
        ) if text != "skipped" else None
        with lock:
            busy.difference_update(ms)


def dealer(lane):
    rng = random.Random(A.seed * 100 + lane)
    deck = A.faults.split(",")
    cards = (card for _ in itertools.count() for card in rng.sample(deck, len(deck)))
    while not calm.wait(float(rng.choice(A.rest.split(",")))):
        if A.aim:
            moment.clear()
            moment.wait(15)
            time.sleep(rng.choice([0, 0, 0.1, 0.3, 0.6, 1.2]))
        try:
            fault(rng, next(cards) if A.deck else rng.choice(deck), lane)
        except Exception:
            traceback.print_exc()
        for k in range(N) if A.main else []:
            if helpers[k].poll() is not None:
                print("mirror", k, "exited", flush=True)
                helpers[k] = checker("mirror", OUT / f"mirror{k}", "--folder", C.disk(k))
        for k, p in list(C.nodes.items()):
            if k not in busy and p.poll() is not None:
                note("odd.jsonl", t=time.time(), text=f"node {k} exited by itself with {p.returncode}")
                C.kill(k)
                C.start(k)


DONE = threading.Event()
kinds.write_data(OUT)
C.up()
TOK["admin"] = C.admin
C.flags = []
began = time.time()
names = [f"r{i}" for i in range(A.researchers)]
for who in [*names, "eve"]:
    TOK[who] = insist(random.Random(0), "admin", "POST", "/api/tokens", {"name": who, "admin": False})[1][
        "token"
    ]


def spawn(f, *a):
    t = threading.Thread(target=f, args=a, daemon=True)
    t.start()
    return t


def checker(*words):
    root = os.environ.get("REPO") or Path(__file__).resolve().parents[3]
    return subprocess.Popen(["python", "-m", "checks.promises", *map(str, words), "--job=1"], cwd=root)


if A.main:
    JOBS["1"] = tomllib.loads(Path(A.main).read_text().replace("OUT", str(OUT)))
    kinds.write_spec(JOBS["1"], OUT / "main.toml")
    sent = {name: (kinds.PLUGINS / name).read_text() for name in kinds.files_of([JOBS["1"]])}
    assert C.submit(JOBS["1"], sent, machines=N) == ["1"]
    helpers = [checker("mirror", OUT / f"mirror{k}", "--folder", C.disk(k)) for k in range(N)]
    helpers.append(checker("watch", OUT / "record", "--cluster", C.file, "--submit-every-s=120"))
    C.until("1", lambda job: job["step"] > 0)
rs = [spawn(researcher, who, A.seed * 1000 + i) for i, who in enumerate(names)]
ws = [spawn(watcher, k) for k in range(N)] + [spawn(tokens), spawn(gauge)]
time.sleep(10)
if A.join:
    C.start(N - 1)
    note("faults.jsonl", kind="join", machines=[N - 1], t0=began, t1=time.time(), text="")
    time.sleep(5)
ds = [spawn(dealer, lane) for lane in range(A.lanes)] if A.faults else []
time.sleep(A.seconds)
calm.set()
stop.set()
for t in ds:
    t.join()
print(time.strftime("%T"), "calm", flush=True)
calm_at = time.time()
for t in rs:
    t.join(max(0, calm_at + A.calm - time.time()))
if A.main:
    time.sleep(max(0, calm_at + 20 - time.time()))
    for p in helpers:
        p.terminate()
    for p in helpers:
        p.wait()
    for k in range(N):
        shutil.copytree(OUT / f"mirror{k}/workers", OUT / f"record/workers/{k}")
    C.cli("fetch", 1, "--out", OUT / "run")
    shutil.copy(OUT / "run/metrics.jsonl", OUT / "record")
    checker("recall", OUT / "record", "--cluster", C.file).wait()
    insist(random.Random(2), "admin", "POST", "/api/jobs/1/cancel")
    time.sleep(3)
DONE.set()
rng = random.Random(1)
jobs = insist(rng, "eve", "GET", "/api/jobs", limit=20)[1]

with ThreadPoolExecutor(6) as pool:
    list(
        pool.map(
            lambda j: fetch("eve", j["id"], rng.randrange(N), "final"),
            [j for j in (jobs["jobs"] if "jobs" in jobs else []) if j["started"]],
        )
    )
for j in jobs.get("jobs", [])[-12:]:
    look(rng.randrange(N), j["id"])
for _ in range(3):  # "With many jobs, it may be ready only in a later call"
    if C.keepers_ready():
        break
keepers = net.sh(f"turncoat keepers {C.file}", check=False, capture_output=True)
for k in range(N):
    keep_adoptions(k)
held = {
    k: sorted(
        str(p.relative_to(C.disk(k)))
        for pat in ("store/*", "runs/*", "node/live/*", "node/ended/*")
        for p in C.disk(k).glob(pat)
    )
    for k in range(N)
}


def copy_of(run):
    return {
        "commits": hashlib.sha256((run / "commits").read_bytes()).hexdigest(),
        "files": sorted(p.name[:32] for p in run.glob("steps/*/*")),
    }


copies = {
    k: {run.name: copy_of(run) for run in C.disk(k).glob("store/*") if (run / "commits").exists()}
    for k in range(K)
}
(OUT / "copies.json").write_text(json.dumps(copies))
(OUT / "final.json").write_text(
    json.dumps(
        {
            "jobs": jobs,
            "specs": JOBS,
            "calm": calm_at,
            "end": time.time(),
            "machines": N,
            "keepers": K,
            "keepers_rc": keepers.returncode,
            "keepers_out": keepers.stdout,
            "held": held,
        }
    )
)
C.stop()
print("done", flush=True)
os._exit(0)
