"""Scenarios of `faults.py` in which machines are slow, and the calm run in which none may seem so."""

import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from fault_bench import AWAY_S, WARM_STEPS, Bench, calm, compare_turns, during, honest_target, verify
from watched_run import Pace, WatchedRun

ATTACKED = ('attack=[{name = "alie", share = 0.25}]', "audit.expel=false", "optimizer.rate=0.001")
THROTTLED_S, THROTTLE_PERIOD_S, THROTTLE_SHARE, SETTLE_S = 30.0, 0.2, 1 / 8, 10.0
RELIEVED_SHARE, CROWDED_SHARE, HONEST_SHARE = 0.8, 0.35, 0.95
CROWDED_TURNS, CROWDED_S = 3, 6.0
LONG_STEPS, LONG_HONEST_SHARE = 5000, 0.999


@contextmanager
def throttled(run: WatchedRun, machine: int, share: float = THROTTLE_SHARE) -> Iterator[None]:
    def throttle() -> None:
        while not over.is_set():
            run.signal(victims, signal.SIGSTOP)
            time.sleep(THROTTLE_PERIOD_S * (1 - share))
            run.signal(victims, signal.SIGCONT)
            time.sleep(THROTTLE_PERIOD_S * share)

    over, victims = threading.Event(), run.machine(machine)
    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def throttled_machine(bench: Bench) -> None:
    """Under attack, one machine of 8 runs an eighth of the time for 30 s: the last one, then the leader."""
    with bench.run("throttled-machine", *ATTACKED, machines=8) as run:
        run.await_step(WARM_STEPS)
        before = calm(run)
        for of_leader in (False, True):
            machine = run.listed(leader=True)[0]["machine"] if of_leader else 7
            with throttled(run, machine):
                settling = during(run, lambda: time.sleep(SETTLE_S))
                settled = during(run, lambda: time.sleep(THROTTLED_S - SETTLE_S))
                status = run.read("status")
            recovered_at = time.time()
            run.until(lambda: "slow" not in run.read("status"), "the machine's return")
            back_s = time.time() - recovered_at
            returning, after = during(run, lambda: time.sleep(AWAY_S)), calm(run)
            print(f"calm: {Pace(before, after)}\nat first: {Pace(settling)}\nthen: {Pace(settled)}")
            print(f"it gets its work back {back_s:.1f} s after it recovers: {Pace(returning)}")
            bench.speed_target(Pace(settled), Pace(before, after), RELIEVED_SHARE)
            named = [(each["machine"], each["part"]) for each in status.get("slow", [])]
            bench.target(named == [(machine, "processor")], f"machine {machine} is named: {status['reason']}")
            before = after
    honest_target(bench, run, HONEST_SHARE)
    verify(bench, run)


def busy_loops(bench: Bench) -> None:
    """Under attack, a busy loop from the same session takes every core, in turns with calm stretches."""

    def crowd() -> None:
        loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in os.sched_getaffinity(0)]
        try:
            time.sleep(CROWDED_S)
        finally:
            for loop in loops:
                loop.kill()
                loop.wait()

    with bench.run("busy-loops", *ATTACKED) as run:
        run.await_step(WARM_STEPS)
        turns = [
            (during(run, crowd), during(run, lambda: time.sleep(CROWDED_S))) for _ in range(CROWDED_TURNS)
        ]
    compare_turns(bench, turns, CROWDED_SHARE)
    honest_target(bench, run, HONEST_SHARE)
    verify(bench, run)


def long_calm(bench: Bench) -> None:
    """Under attack, 5,000 steps with no fault: no machine is put out or relieved, and no input dropped."""
    with bench.run("long-calm", *ATTACKED, f"steps={LONG_STEPS}", machines=8) as run:
        run.await_step(WARM_STEPS)
        named = set()
        while not run.has_ended():
            named |= {json.dumps(each) for each in run.read("status").get("slow", [])}
            time.sleep(1)
    pace = Pace(run.steps()[WARM_STEPS:])
    print(f"{pace}\nin cores: {run.usage.between(0, time.time())}")
    logs = (path.read_text() for path in run.out.glob("machines/*/runs/*/phases.jsonl"))
    least = min(log.count("\n") for log in logs)
    bench.target(
        least == len(run.steps()), f"every machine takes part in {least} of {len(run.steps())} steps"
    )
    bench.target(not named, f"machines called slow: {sorted(named)}")
    spike = pace.longest_s / pace.median_s
    bench.target(spike <= 3, f"the longest step takes {spike:.2f} medians; at most 3")
    honest_target(bench, run, LONG_HONEST_SHARE)
