"""examples/main.toml on four machines of different addresses, under kills, pauses and cuts.

    python main_job.py OUT alie:2000 fang_krum:100 min_max:100 rop:100

Each job is fetched to OUT/ATTACK, for `turncoat verify --steps 1-STEPS`. Exits 1 unless all finish.
"""

import random
import signal
import sys
import time
from itertools import cycle
from pathlib import Path

import net

SPEC = Path(__file__).resolve().parents[3] / "examples" / "main.toml"
FAULT_S, FAULTS, PATIENCE_S = 8, 12, 900


def deal(cluster, kind, machine):
    if kind == "kill":
        cluster.kill(machine)
    elif kind == "pause":
        cluster.signal(machine, signal.SIGSTOP)
    else:
        pairs = [(a, b) for a in range(4) for b in range(4) if (a == machine) != (b == machine)]
        cluster.net("cut", [cluster.drop(*pair) for pair in pairs])
    time.sleep(FAULT_S)
    cluster.net("cut")
    cluster.start(machine) if kind == "kill" else cluster.signal(machine, signal.SIGCONT)


def main(cluster, _):
    out, draws, kinds, unfinished = Path(sys.argv[1]), random.Random(1), cycle(["kill", "pause", "cut"]), 0
    for attack, steps in (case.split(":") for case in sys.argv[2:]):
        sent = cluster.cli(
            "submit", SPEC, "--machines=4", f"--set=steps={steps}", f"--set=attack.0.name={attack}"
        )
        assert sent.returncode == 0, sent.stderr
        job, every = sent.stdout.split()[-1], max(50, int(steps) // (FAULTS + 1) + 1)
        for step in range(every, int(steps), every):
            seen = cluster.until(job, lambda now, at=step: net.over(now) or now["step"] >= at, PATIENCE_S)
            fault = next(kinds), draws.randrange(4)
            print(time.strftime("%T"), attack, seen["state"], seen["step"], *fault)
            deal(cluster, *fault)
        end = cluster.until(job, net.over, PATIENCE_S)
        fetched = cluster.cli("fetch", job, "--out", out / attack)
        print(time.strftime("%T"), attack, end["state"], end["step"], end["reason"], fetched.stderr)
        unfinished += end["state"] != "finished" or fetched.returncode
    return int(bool(unfinished))


net.show(main, 4)
