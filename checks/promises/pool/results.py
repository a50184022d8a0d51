"""Holds what was fetched to what was announced, and recomputes it."""

import os
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec

from checks.promises.evidence import METRICS, Step, read_lines
from checks.promises.figures import steps_to_verify
from checks.promises.machines import TURNCOAT
from checks.promises.pool.record import JOBS, SPEC, Fetch, Pool
from checks.promises.pool.rules import Cases

STEPS, SUMMARY, EVENTS = "steps.jsonl", "summary.json", "events.jsonl"
COMMIT_BYTES = 64  # of a step in a store's commit log
STEPS_LAG_S = 5.0  # of a running job's logs
SMALL_WORKERS = 64  # up to which every step is verified
ENDS = ("finished", "diverged", "failed", "stopped")


def _lines(path: Path) -> list[dict[str, Any]]:
    return read_lines(path, dict[str, Any])


def _fetched(pool: Pool) -> list[Fetch]:
    return [fetch for fetch in pool.fetches if not fetch.error and fetch.job in pool.jobs]


def fetches(pool: Pool) -> Cases:
    for fetch in pool.fetches:
        yield not fetch.error, f"the fetch of {fetch.folder} failed: {fetch.error}"
    for fetch in _fetched(pool):
        run, history = pool.folder / fetch.folder, pool.jobs[fetch.job].recall.steps
        held = sum(log.stat().st_size // COMMIT_BYTES for log in run.glob("machines/0/store/*/commits"))
        yield held >= pool.announced(fetch.job, fetch.asked), f"{fetch.folder} has only {held} steps"
        steps, due = read_lines(run / STEPS, Step), pool.announced(fetch.job, fetch.asked - STEPS_LAG_S)
        yield len(steps) >= due, f"{fetch.folder} lists {len(steps)} steps, not {due}"
        yield steps == history[: len(steps)], f"{fetch.folder} lists other steps than the history"
        pairs = zip(_lines(run / METRICS), _lines(pool.run(fetch.job) / METRICS), strict=False)
        yield all(early == late for early, late in pairs), f"{fetch.folder} has metrics that changed later"


def logs(pool: Pool) -> Cases:
    """An ended job's files agree with each other and with the queue."""
    for job, evidence in pool.jobs.items():
        run, view, count = pool.run(job), pool.views[job][-1][1], len(evidence.recall.steps)
        if not (view.over and count):
            continue
        yield (run / SUMMARY).exists(), f"job {job} has no summary"
        if not (run / SUMMARY).exists():
            continue
        summary, state = (
            msgspec.json.decode((run / SUMMARY).read_bytes()),
            view.state.replace("cancelled", "stopped"),
        )
        steps, metrics, events = (_lines(run / name) for name in (STEPS, METRICS, EVENTS))
        told = (summary["state"], summary["steps"], summary["accuracy"])
        yield (
            told == (state, count, view.accuracy),
            f"job {job} has the summary {told}, and is listed as {view}",
        )
        yield summary["loss"] is not None, f"job {job} has no final score"
        yield (
            set(summary["attackers"]) == evidence.attackers,
            f"job {job} names other attackers than its spec",
        )
        wrongs = {key: summary[key] for key in ("honest_convicted", "void_convictions", "steps_over_bound")}
        yield not any(wrongs.values()), f"job {job} has {wrongs}"
        numbers = [[line["step"] for line in lines] for lines in (steps, metrics)]
        yield numbers == [list(range(1, count + 1))] * 2, f"job {job} lacks lines of steps or metrics"
        gaps_s = [None if b.get("resumed") else b["time"] - a["time"] for a, b in pairwise(steps)]
        yield gaps_s == [line["step_s"] for line in metrics[1:]], f"job {job} has a wrong step_s"
        ends = [
            (each["state"], each["step"])
            for each in events
            if each["kind"] == "state" and each["state"] in ENDS
        ]
        is_last = ends[-1:] == [(state, count)] and all(each == "stopped" for each, _ in ends[:-1])
        yield is_last, f"the events of job {job} have the endings {ends}"
        epochs = sorted(int(each["text"].split()[-1]) for each in events if each["kind"] == "leader")
        yield epochs == list(range(1, len(epochs) + 1)), f"the events of job {job} have the epochs {epochs}"
        resumes, starts = (
            sum("resumed" in line for line in steps),
            sum(e.get("state") == "starting" for e in events),
        )
        yield starts <= 1 + resumes, f"job {job} has {starts} starts and {resumes} resumes"
        convicted = [(each["worker"], each["step"], each["reason"]) for each in summary["convicted"]]
        shown = [msgspec.structs.astuple(each) for each in evidence.recall.convicted]
        yield sorted(shown) == sorted(convicted), f"job {job} shows {shown}, and its summary has {convicted}"
        if evidence.waits_for_all:
            excused = {worker for worker, _, _ in convicted} | evidence.truants
            lacking = [line["step"] for line in metrics if set(line["left_out"]) - excused or line["misseen"]]
            yield not lacking, f"job {job} waits for all, and the steps {lacking[:9]} lack somebody"


def _turncoat(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*TURNCOAT, *map(str, words)], capture_output=True, text=True, check=False)


def verified(pool: Pool) -> Cases:
    """Every step of a small job. Of a large one, the first, the last and those around each fault."""

    def verify(fetch: Fetch) -> tuple[bool, str]:
        run, evidence = pool.folder / fetch.folder, pool.jobs[fetch.job]
        last, flags = len(read_lines(run / STEPS, Step)), []
        if last and evidence.workers <= SMALL_WORKERS:
            flags = [f"--steps=1-{last}", "--cores=1"]
        elif last:
            named = sorted({1, last, *(step for step in steps_to_verify(evidence) if step <= last)})
            flags = [f"--steps={','.join(map(str, named))}"]
        done = _turncoat("verify", run, *flags)
        run.with_suffix(".verified").write_text(done.stdout + done.stderr)
        return not done.returncode, f"{fetch.folder} does not verify: {(done.stdout + done.stderr)[-600:]}"

    with ThreadPoolExecutor(len(os.sched_getaffinity(0)) // 2 + 1) as threads:
        yield from threads.map(verify, sorted(_fetched(pool), key=lambda each: -pool.jobs[each.job].workers))


def simulated(pool: Pool) -> Cases:
    """Under late = "wait" and one key, neither faults nor machines change a bit or a conviction."""

    def compare(job: str) -> tuple[bool, str]:
        folder, history = pool.folder / JOBS / job, pool.jobs[job].recall.steps
        done = _turncoat("simulate", folder / SPEC, f"--out={folder / 'simulated'}", "--cores=1")
        models = [step.model_hash for step in read_lines(folder / "simulated" / STEPS, Step)]
        if done.returncode or models[: len(history)] != [step.model_hash for step in history]:
            return False, f"job {job} has other models than its simulation {done.stderr[-300:]}"
        real, same = (
            [line["convicted"] for line in _lines(run / METRICS)] for run in (folder, folder / "simulated")
        )
        return real == same[: len(real)], f"job {job} has other convictions than its simulation"

    waiting = [job for job, evidence in pool.jobs.items() if evidence.waits_for_all and evidence.recall.steps]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        yield from threads.map(compare, waiting)


RULES: dict[str, Callable[[Pool], Cases]] = {"A fetch has every announced step": fetches, "Logs agree": logs}
RECOMPUTING: dict[str, Callable[[Pool], Cases]] = {
    "Every fetch verifies": verified,
    "No fault changes a bit": simulated,
}
