"""The scenario of `faults.py` that times the changes which no fault forces: a return, and a relief."""

import signal
import time
from collections.abc import Callable

from fault_bench import WARM_STEPS, Bench, calm, during
from faults_slow import ATTACKED, throttled
from watched_run import Line, Pace, WatchedRun

SETTLE_S, RUNNING_SHARE, MOST_STEPS = 1.5, 0.5, 2.5


def moves(bench: Bench) -> None:
    """Under attack, a machine of 8 is killed and returns. Another runs half of the time, and recovers."""

    def workers_on(machine: int) -> int:
        return len(run.listed(role="worker", machine=machine))

    def is_relieved() -> bool:
        return any(each["taken"] == "workers" for each in run.read("status").get("slow", []))

    def timed(what: str, is_over: Callable[[], object], is_planned: bool = True) -> None:
        began_at = time.time()
        lines = _until(run, is_over, what)
        pace, short = Pace(lines), sum(line["inputs"] < bench.workers for line in lines)
        text = f"{what}, within {time.time() - began_at - SETTLE_S:.1f} s: {pace}, {short} steps lack inputs"
        bench.target(not is_planned or (pace.longest_s < MOST_STEPS * pace.median_s and not short), text)

    with bench.run("moves", *ATTACKED, machines=8) as run:
        run.await_step(WARM_STEPS)
        print(f"calm: {Pace(calm(run))}")
        leader, own = run.listed(leader=True)[0]["machine"], workers_on(0)
        lost, slow = [machine for machine in (7, 6, 5) if machine != leader][:2]

        def all_are_home() -> bool:
            return all(workers_on(machine) == own for machine in range(8))

        run.signal(run.machine(lost), signal.SIGKILL)
        timed("the loss", lambda: not all_are_home(), is_planned=False)
        timed("the return", all_are_home)
        with throttled(run, slow, RUNNING_SHARE):
            timed("the relief", lambda: is_relieved() and not all_are_home())
        timed("the recovery", all_are_home)


def _until(run: WatchedRun, condition: Callable[[], object], what: str) -> list[Line]:
    def wait() -> None:
        run.until(condition, what)
        time.sleep(SETTLE_S)

    return during(run, wait)
