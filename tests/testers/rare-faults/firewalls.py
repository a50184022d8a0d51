#!/usr/bin/env python
"""firewalls.py MACHINE [SPEC_LINE]...: closes one port of one machine at a time, beside a long job.

A short job is submitted each time. It must end within 30 s, and the long one commit every 10 s."""

import sys
import time
import tomllib

import jobs
import net
from rare_faults import PORTS

HOLD_S = 24


def main(C, tmp):
    jobs.write_data(tmp)
    k, breaches = int(sys.argv[1]), 0
    data = {"name": "arrays", "path": str(tmp / "data.npz"), "batch": 8}
    short = {"workers": 12, "steps": 5, "model": {"hidden": [16]}, "data": data}
    long = (
        short | {"steps": 100000, "optimizer": {"file": "rest.py"}} | tomllib.loads("\n".join(sys.argv[2:]))
    )
    long["attack"] = [{"name": "alie", "count": 1, "from_step": 90000}]
    rest = "import time\ndef update(model, gradient, slots, rate):\n"
    rest += "    time.sleep(0.03)\n    return model - rate * gradient\n"
    (job,) = C.submit(long, {"rest.py": rest}, machines=5)
    C.until(job, lambda j: j["step"] > 10)
    for which, way in [(which, way) for which in PORTS for way in ("saddr", "daddr")]:
        m = C.scheduler() if k < 0 else k
        if (m >= 3 and way == "daddr" and which in ("store", "etcd", "raft")) or (m >= 3 and which == "raft"):
            continue
        via = (m + 1) % 3
        C.net("port", [f"ip {way} {net.addr(m)} tcp dport {PORTS[which]} drop"])
        began = moved = time.time()
        step, gap, said, other, took = C.job(job, via)["step"], 0, "", None, None
        while (now := time.time()) < began + HOLD_S or (now < began + 60 and (not took or now > moved + 3)):
            seen = C.job(job, via)
            if seen["step"] > step:
                step, moved = seen["step"], now
            if now - moved > gap:
                gap, said = now - moved, seen["reason"]
            if not other and now > began + 2:
                (other,) = C.submit(short, k=via, machines=5)
            elif other and not took and (its := C.job(other, via))["state"] == "finished":
                took = now - began - 2
            time.sleep(0.2)
        C.net("port")
        breaches += (breach := gap > 10 or not took or took > 30)
        print(
            "BREACH" * breach,
            m,
            which,
            way,
            f"gap {gap:.1f} s, short job {took}",
            said * (gap > 4),
            its["reason"],
            seen["machines"],
        )
        C.until(job, lambda j, step=step: j["step"] > step + 5)
        time.sleep(5)
    return int(breaches > 0)


net.show(main, 5)
