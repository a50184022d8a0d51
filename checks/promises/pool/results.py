"""Holds what was fetched to what was announced, and recomputes it."""

import math
import os
import re
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec

from checks.promises.evidence import METRICS, Evidence, Step, read_lines
from checks.promises.figures import steps_to_verify
from checks.promises.machines import TURNCOAT
from checks.promises.pool.record import EVENTS, JOBS, ORDERLY, REPEATED_STEPS, SPEC, Cases, Fetch, Pool
from checks.promises.rules import RESUME_S
from turncoat.spec import load_spec

STEPS, SUMMARY = "steps.jsonl", "summary.json"
COMMIT_BYTES = 64  # of a step in a store's commit log
STEPS_LAG_S = 5.0  # of a running job's logs
SMALL_WORKERS = 64  # up to which every step is verified
LISTED_STALL_S = 8.0
TIMED = ("time", "step_s", "audits_by_peers", "slices_by_owners")  # of the metrics
LOSES_LOGS = re.compile("(empty|old|full) disk")
ENDS = ("finished", "diverged", "failed", "stopped")


def _lines(path: Path) -> list[dict[str, Any]]:
    return read_lines(path, dict[str, Any])


def _fetched(pool: Pool) -> list[Fetch]:
    return [fetch for fetch in pool.fetches if not fetch.error and fetch.job in pool.jobs]


def fetches(pool: Pool) -> Cases:
    for fetch in pool.fetches:
        has_steps = fetch.job not in pool.jobs or pool.jobs[fetch.job].recall.steps
        is_empty = "never started" in fetch.error and not has_steps
        yield not fetch.error or is_empty, f"the fetch of {fetch.folder} failed: {fetch.error}"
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


def _summaries(pool: Pool) -> Iterator[tuple[str, Evidence, Path, dict[str, Any]]]:
    for job, evidence in pool.jobs.items():
        if evidence.recall.steps and (path := pool.run(job) / SUMMARY).exists():
            yield job, evidence, path.parent, msgspec.json.decode(path.read_bytes())


def courses(pool: Pool) -> Cases:
    """What an ended job's files say of its pauses, its scores and its expelled."""
    for job, evidence, run, summary in _summaries(pool):
        spec, metrics = load_spec(run.parent / SPEC), _lines(run / METRICS)
        status = msgspec.json.decode((run / "status.json").read_bytes())
        yield (
            (status["state"], status["step"]) == (summary["state"], summary["steps"]),
            f"job {job} has {status}",
        )
        unscored = [line["step"] for line in metrics if line["loss"] is None]
        lost = [step for step in unscored if spec.evaluate_every and step % spec.evaluate_every == 0]
        yield not lost, f"job {job} has no scores of the steps {lost}"
        for each in summary["convicted"] if spec.audit.expel else ():
            is_back = any(
                each["worker"] in line["struck"] + line["left_out"] for line in metrics[each["step"] :]
            )
            yield not is_back, f"job {job} still counts the expelled worker {each['worker']}"
        paused = [one for answers in evidence.answers.values() for one in answers if one.state == "paused"]
        for a, b in pairwise(_lines(run / STEPS)):
            stops = [fault for fault in pool.near(a["time"], b["time"], RESUME_S) if ORDERLY in fault.text]
            has_rested = any(a["time"] < fault.end < b["time"] for fault in stops) or any(
                a["time"] < one.asked and one.answered + 2 < b["time"] for one in paused
            )
            may_have = stops or any(a["time"] - 3 < one.asked < b["time"] for one in paused)
            is_right = bool(may_have) if "resumed" in b else not has_rested
            yield is_right, f"step {b['step']} of job {job} has resumed={b.get('resumed')}"
        ended = pool.views[job][-1][1].ended or 0
        swaps = [
            fault
            for fault in pool.near(evidence.recall.started or 0, math.inf)
            if LOSES_LOGS.search(fault.text)
        ]
        if summary["state"] == "finished" and not (swaps or pool.near(ended, ended + 10, 10)):
            logs = evidence.adoptions.items()
            done = {int(Path(name).stem) for name, log in logs if log and log[-1].step == spec.steps}
            short = set(range(spec.workers)) - done - evidence.attackers
            yield not short, f"the workers {sorted(short)} of job {job} have not logged its last step"


def pages(pool: Pool) -> Cases:
    for job, evidence, run, summary in _summaries(pool):
        steps = _lines(run / STEPS)
        for request in pool.granted("GET", f"/api/jobs/{job}/view"):
            view, result = request.body, request.body["result"] or {}
            differing = [
                key
                for key in result.keys() & summary.keys() - {"never_caught"}
                if result[key] != summary[key]
            ]
            yield (
                bool(result) and not differing and view["step"] == len(steps),
                f"{request} differs in {differing}",
            )
            for stall in view["stalls"] if summary["state"] == "finished" else ():
                yield (
                    stall["is_over"] and (stall["seconds"] is None or stall["seconds"] > 0),
                    f"{request} has {stall}",
                )
            for a, b in pairwise(steps):
                meets_keepers = any(
                    min(each.machines, default=0) < pool.keepers
                    for each in pool.near(a["time"], b["time"], 10)
                )
                if b["time"] - a["time"] > LISTED_STALL_S and not ("resumed" in b or meets_keepers):
                    is_listed = any(stall["step"] == a["step"] for stall in view["stalls"])
                    yield is_listed, f"{request} lacks the stall after step {a['step']}"
        for request in pool.granted("GET", f"/api/jobs/{job}/proofs/.*"):
            proof = request.body
            is_recorded = proof["record_hash"] in (None, "", steps[proof["step"] - 1]["record_hash"])
            is_theirs = request.path.endswith(f"/{proof['worker']}") and proof["worker"] in evidence.attackers
            yield proof["authentic"] and is_recorded and is_theirs, f"{request} proves nothing"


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


def _is_close(one: object, other: object) -> bool:
    if isinstance(one, float) and isinstance(other, float):
        return math.isclose(one, other, rel_tol=1e-4)
    return one == other


def branched(pool: Pool) -> Cases:
    """A branch of a fetched job that is extended equals one that ran at once, and verifies."""

    def branch(job: str) -> tuple[bool, str]:
        folder, at = pool.folder / JOBS / job, len(pool.jobs[job].recall.steps) // 2
        for name, steps in (("whole", 6), ("part", 3), ("part", 6)) * (not (folder / "part").exists()):
            flags = f"--out={folder / name}", f"--from={pool.run(job)}@{at}", f"--set=steps={steps}"
            if (done := _turncoat("simulate", folder / SPEC, "--cores=1", *flags)).returncode:
                return False, f"job {job} cannot be branched at step {at}: {done.stderr[-300:]}"
        whole, part = (
            [step.model_hash for step in read_lines(folder / k / STEPS, Step)] for k in ("whole", "part")
        )
        is_verified = not _turncoat("verify", folder / "part", "--cores=1").returncode
        return len(part) == 6 and whole == part and is_verified, f"the extended branch of job {job} is wrong"

    small = [
        job for job, each, _, _ in _summaries(pool) if each.workers <= SMALL_WORKERS and each.recall.steps[7:]
    ]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        yield from threads.map(branch, small)


def repeated(pool: Pool) -> Cases:
    """An unchanged branch of a fetched job has the models that the job itself went on to."""

    def branch(job: str) -> tuple[bool, str]:
        folder, history = pool.folder / JOBS / job, pool.jobs[job].recall.steps
        at, out = len(history) - REPEATED_STEPS, folder / "repeated"
        flags = f"--out={out}", f"--from={pool.run(job)}@{at}", f"--set=steps={REPEATED_STEPS}"
        done = _turncoat("simulate", folder / SPEC, "--cores=1", *flags)
        models = [step.model_hash for step in read_lines(out / STEPS, Step)]
        is_same = not done.returncode and models == [step.model_hash for step in history[at:]]
        return is_same, f"job {job} differs from its branch at step {at} {done.stderr[-300:]}"

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        yield from threads.map(branch, pool.unattacked())


def simulated(pool: Pool) -> Cases:
    """Under late = "wait" and one key, neither faults nor machines change a bit or a conviction."""

    def compare(job: str) -> tuple[bool, str]:
        folder, history = pool.folder / JOBS / job, pool.jobs[job].recall.steps
        done = _turncoat("simulate", folder / SPEC, f"--out={folder / 'simulated'}", "--cores=1")
        models = [step.model_hash for step in read_lines(folder / "simulated" / STEPS, Step)]
        if done.returncode or models[: len(history)] != [step.model_hash for step in history]:
            return False, f"job {job} has other models than its simulation {done.stderr[-300:]}"
        real = _lines(folder / METRICS)[
            : len(history) - (len(history) < len(models))
        ]  # a cancel adds a score
        for line, same in zip(real, _lines(folder / "simulated" / METRICS), strict=False):
            if keys := [key for key in same if key not in TIMED and not _is_close(same[key], line.get(key))]:
                return False, f"step {line['step']} of job {job} differs from its simulation in {keys}"
        return True, ""

    waiting = [job for job, evidence in pool.jobs.items() if evidence.waits_for_all and evidence.recall.steps]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        yield from threads.map(compare, waiting)


RULES: dict[str, Callable[[Pool], Cases]] = {
    "A fetch has every announced step": fetches,
    "Logs agree": logs,
    "Logs tell a job's course": courses,
    "Pages and proofs": pages,
}
RECOMPUTING: dict[str, Callable[[Pool], Cases]] = {
    "Every fetch verifies": verified,
    "No fault changes a bit": simulated,
    "Fetched jobs branch": branched,
    "A branch repeats its job": repeated,
}
