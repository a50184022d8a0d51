"""Scenarios of `faults.py` in which workers and machines are paused or killed."""

import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable
from itertools import pairwise

import psutil
from fault_bench import AWAY_S, PAUSED_SHARE, TURNS, WARM_STEPS, Bench, calm, compare_turns, during, verify
from watched_run import POLL_S, Line, Pace, WatchedRun

PAUSES, PAUSE_S, PAUSE_EVERY_S = 5, 2.0, 5.0
KILLS, KILLED_WORKERS, KILLED_STEPS = 50, 64, 300
HASTY_SHARE, RECOVERY_S = 0.5, 3.0  # of the kills, which do not wait for the recovery from the last
BETWEEN_STEPS = 60
VICTIMS = ("worker", "referee", "host", "leader", "keeper", "etcd", "machine")


def pause_one(bench: Bench, run: WatchedRun) -> None:
    victim = run.processes(run.listed(worker=bench.random.randrange(bench.workers)))
    assert victim
    run.signal(victim, signal.SIGSTOP)
    time.sleep(PAUSE_S)
    run.signal(victim, signal.SIGCONT)
    time.sleep(PAUSE_EVERY_S - PAUSE_S)


def paused_worker(bench: Bench) -> None:
    """A random worker sleeps for 2 s in every 5, between two calm stretches."""

    def pause_some() -> None:
        for _ in range(PAUSES):
            pause_one(bench, run)

    with bench.run("paused-worker") as run:
        run.await_step(WARM_STEPS)
        before, disturbed, after = calm(run), Pace(during(run, pause_some)), calm(run)
    control = Pace(before, after)
    print(f"calm: {control}\npaused: {disturbed}")
    bench.speed_target(disturbed, control, PAUSED_SHARE)
    spike = disturbed.longest_s / disturbed.median_s
    bench.target(spike <= 2.5, f"the longest step takes {spike:.2f} medians; at most 2.5")


def paused_in_turns(bench: Bench) -> None:
    """As `paused_worker`, with a calm stretch after each pause, so that the computer's drift hits both."""
    with bench.run("paused-in-turns") as run:
        run.await_step(WARM_STEPS)
        turns = [
            (during(run, lambda: pause_one(bench, run)), during(run, lambda: time.sleep(PAUSE_EVERY_S)))
            for _ in range(TURNS)
        ]
    compare_turns(bench, turns, PAUSED_SHARE)


def lost_machine(bench: Bench) -> None:
    """One machine of 8 is paused for 3 s, or killed and restarted: a follower's, and the leader's."""
    with bench.run("lost-machine", machines=8) as run:
        run.await_step(WARM_STEPS)
        print(f"calm: {Pace(during(run, lambda: time.sleep(AWAY_S)))}")
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for of_leader in (False, True):
                lose_machine(bench, run, number, of_leader)


def lose_machine(bench: Bench, run: WatchedRun, number: signal.Signals, of_leader: bool) -> None:
    leader = run.until(lambda: run.listed(leader=True), "a leader")[0]["machine"]
    keepers = [entry["machine"] for entry in run.listed(role="keeper") if entry["machine"] != leader]
    machine = leader if of_leader else bench.random.choice(keepers)
    victims, first = run.machine(machine), len(run.steps())
    run.signal(victims, number)
    if number == signal.SIGSTOP:
        time.sleep(AWAY_S)
        run.signal(victims, signal.SIGCONT)
    returned_at = time.time()

    def back() -> Line | None:
        lines = run.steps()[first:]
        short = [index for index, line in enumerate(lines) if line["inputs"] < bench.workers]
        later = lines[short[0] :] if short else lines[2:]  # two steps may have been under way
        return next((x for x in later if x["inputs"] == bench.workers and x["time"] > returned_at), None)

    back_s = run.until(back, f"machine {machine}'s workers return")["time"] - returned_at
    run.await_step(len(run.steps()) + WARM_STEPS)
    gap_s = Pace(run.steps()[first - 1 :]).longest_s
    what = f"{number.name} to {'the leading' if of_leader else 'a following'} machine, {machine}:"
    bench.target(gap_s <= 1.5, f"{what} the longest wait for a commit is {gap_s:.2f} s; at most 1.5")
    bench.target(back_s <= 10, f"{what} all workers are in {back_s:.1f} s after its return; at most 10")


def lost_leader(bench: Bench) -> None:
    """What each fault costs in this layout: the longest wait for a commit, and the time until all are in."""

    def pause(victims: list[psutil.Process], seconds: float) -> None:
        run.signal(victims, signal.SIGSTOP)
        time.sleep(seconds)
        run.signal(victims, signal.SIGCONT)

    def leader() -> list[psutil.Process]:
        return run.until(lambda: run.processes(run.listed(leader=True)), "a leader")

    def wipe() -> None:
        disk = run.out / "machines" / str(run.listed(leader=True)[0]["machine"])
        shutil.rmtree(disk.rename(run.out.with_name("lost-disk")), ignore_errors=True)

    def keeper() -> list[psutil.Process]:
        return run.processes(run.listed(role="keeper", machine=1))

    faults: dict[str, Callable[[], None]] = {
        "the leading host is killed": lambda: run.signal(leader(), signal.SIGKILL),
        "it is paused for 3 s": lambda: pause(leader(), AWAY_S),
        "its disk is lost": wipe,
        "a keeper is killed": lambda: run.signal(keeper(), signal.SIGKILL),
        "everything is killed and resumed": lambda: run.lose_everything(),
        "the leading host is paused for good": lambda: run.signal(leader(), signal.SIGSTOP),
    }
    with bench.run("lost-leader") as run:
        for what, strike in faults.items():
            run.await_step(len(run.steps()) + BETWEEN_STEPS)
            first, struck_at = len(run.steps()), time.time()
            strike()
            run.await_step(len(run.steps()) + WARM_STEPS)
            run.until(lambda: run.steps()[-1]["inputs"] == bench.workers, "all workers return")
            lines = run.steps()[first - 1 :]
            gap_s = Pace(lines).longest_s
            back_at = max(
                after["time"]
                for before, after in pairwise(lines)
                if before["inputs"] < bench.workers or after["time"] - before["time"] == gap_s
            )
            short = sum(line["inputs"] < bench.workers for line in lines)
            back = f"all are in after {back_at - struck_at:.1f} s, {short} steps lack inputs"
            print(f"{what}: a gap of {gap_s:.2f} s, {back}, median {Pace(lines).median_s:.3f} s", flush=True)
    verify(bench, run)


def kills(bench: Bench) -> None:
    """With late = "wait", 50 random kills, one of them of everything, leave the bits as they were."""
    sets = f"workers={min(bench.workers, KILLED_WORKERS)}", f"steps={KILLED_STEPS}", "exchange.late=wait"
    with bench.run("undisturbed", *sets) as control:
        control.await_step(KILLED_STEPS)
        control.until(control.has_ended, "the end")
    print(f"calm: {Pace(control.steps())}", flush=True)
    calm_step_s = Pace(control.steps()).median_s
    done: Counter[str] = Counter()
    total_loss = bench.random.randrange(KILLS // 4, KILLS)
    with bench.run("killed", *sets) as run:
        run.await_step(1)
        while done.total() < KILLS and len(run.steps()) < KILLED_STEPS:
            if bench.random.random() < HASTY_SHARE:
                step, deadline = len(run.steps()) + 3, time.time() + bench.random.uniform(0, RECOVERY_S)
                while len(run.steps()) < step and time.time() < deadline:
                    time.sleep(POLL_S)
            else:
                run.await_step(min(KILLED_STEPS, len(run.steps()) + bench.random.randint(1, 4)))
                time.sleep(bench.random.uniform(0, calm_step_s))
            if done.total() == total_loss:
                run.lose_everything()
                done["everything"] += 1
            elif kill_one(bench, run, kind := bench.random.choice(VICTIMS)):
                done[kind] += 1
        last_kill = len(run.steps())
        run.await_step(KILLED_STEPS)
        run.until(run.has_ended, "the end")
    print(f"killed: {Pace(run.steps())}")
    bench.target(done.total() == KILLS, f"{done.total()} kills up to step {last_kill}: {dict(done)}")
    hashes, expected = ([line["model_hash"] for line in each.steps()] for each in (run, control))
    bench.target(hashes == expected, f"every step's model is the calm run's: {hashes[-1]}, {expected[-1]}")
    verify(bench, run)


def kill_one(bench: Bench, run: WatchedRun, kind: str) -> bool:
    wanted = {"leader": {"leader": True}, "machine": {"role": "host"}}.get(kind, {"role": kind})
    if not (entries := run.listed(**wanted)):
        return False
    entry = bench.random.choice(entries)
    victims = run.machine(entry["machine"]) if kind == "machine" else run.processes([entry])
    run.signal(victims, signal.SIGKILL)
    return bool(victims)
