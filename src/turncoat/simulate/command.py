"""Runs an experiment with no cluster, into the same folder that `run` would leave.

The caller holds the folder's lock, and a clean process does the work (`loop`). If that process or a
fork of it is killed, a new one resumes the run. If it hangs, crashes or keeps being killed, the caller writes
the results of the steps that were committed.
"""

import signal
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from turncoat.bundle.bundle import check_here, check_sources, open_bundle, with_encoding
from turncoat.bundle.extending import check_extension, extend, prepare_to_extend, undone_if_it_fails
from turncoat.bundle.needs import check_new_run, check_simulation_room
from turncoat.bundle.rot import check_arrays, refuse_rotten
from turncoat.ledger.files.history import FolderHistory
from turncoat.process.clean_process import CleanProcess, Crashed, Killed
from turncoat.protocol.manifest import Manifest, flaws_in, read_manifest
from turncoat.replay.branching import Fork, with_origin
from turncoat.replay.unprobed import refuse_other_bits
from turncoat.results.files import BUNDLE, STEPS_FILE, SUMMARY_FILE, Progress, StepLine, Summary, read_summary
from turncoat.results.score import Scorer
from turncoat.simulate.states import RUN_ID, conclude
from turncoat.spec import Spec, SpecError
from turncoat.spec.frozen.boundary import making_steps, tidy_up
from turncoat.system.files import lock_folder, salvage_lines
from turncoat.system.room import usable_cores

MAX_KILLS = 4  # at one step
HALF_WRITTEN = "If `load` keeps a cache, it may have left half a file. Delete that before you try again"


def simulate(
    spec: Spec,
    base: Path,
    out: Path,
    progress: Callable[[Progress], None] | None = None,
    cores: int | None = None,
    fork: Fork | None = None,
) -> Summary:
    """Run, resume or extend `spec`, whose files lie relative to `base`. The summary says how it ended."""

    def hear(message: Any) -> None:
        if progress is not None:
            progress(msgspec.convert(message, Progress))

    spec = with_origin(spec, base, fork, out)
    is_new = not out.exists()
    out.mkdir(parents=True, exist_ok=True)
    try:
        with lock_folder(out), undone_if_it_fails(out):
            return _simulate_apart(spec, base, out, min(usable_cores(cores), spec.workers), hear, fork)
    finally:
        tidy_up(out)
        if is_new and not any(out.iterdir()):
            out.rmdir()


def _simulate_apart(
    spec: Spec, base: Path, out: Path, cores: int, hear: Callable[[Any], None], fork: Fork | None
) -> Summary:
    if ended := _ended_already(spec, base, out):
        return ended
    flaws, kills = flaws_in(out / BUNDLE) or spec.flaws, Counter[int]()
    while True:
        process = CleanProcess(flaws=flaws)
        try:
            with process:
                return process.call(_simulate, spec, base, out, cores, fork and fork.run, hear=hear)
        except Crashed as error:
            is_killed, rot = isinstance(error, Killed), _rot_in(out / BUNDLE)
            kills[steps := len(salvage_lines(out / STEPS_FILE, StepLine))] += 1
            if is_killed and spec.data.file and not (out / BUNDLE).exists():
                raise Killed(f"{str(error).rstrip('.')}. {HALF_WRITTEN}") from error
            if is_killed and not rot and process.is_gone and kills[steps] < MAX_KILLS:
                continue
            if not any(out.glob("machines/0/store/*/*")):
                raise
            scorer = Scorer(out)
            scorer.catch_up(FolderHistory(out))
            reason = rot or (f"its machine does not let it go on: {error}" if is_killed else str(error))
            return conclude(out, scorer, "stopped" if is_killed or rot else "failed", reason)


def _rot_in(bundle: Path) -> str:
    """A process that meets rot ends without a word (training/data/checked_rows.py)."""
    try:
        if bundle.exists():
            check_arrays(bundle, read_manifest(bundle)[0])
    except OSError as error:
        return str(error)
    return ""


def _ended_already(spec: Spec, base: Path, out: Path) -> Summary | None:
    manifest = open_bundle(spec, base, out / BUNDLE)
    if manifest is None:
        if strangers := sorted(path.name for path in out.iterdir() if not path.name.startswith(".")):
            raise SpecError("--out", f"{out} holds {strangers[0]} and no run. Name a new or empty folder.")
        return None
    if manifest.run != RUN_ID:
        raise SpecError("--out", f"{out} holds a cluster's run, which `simulate` cannot resume.")
    if not (summary := final_summary(spec, manifest, out)):
        refuse_rotten(out / BUNDLE, manifest)
    check_sources(spec, base, out / BUNDLE)
    if not summary:
        refuse_other_bits(out, manifest)
    if (more_steps := spec.steps - manifest.spec.steps) > 0:
        check_extension(out, manifest.spec)
        prepare_to_extend(out)
        check_simulation_room(msgspec.structs.replace(manifest.spec, steps=more_steps), manifest.size, 1, out)
        extend(out, spec.steps)
    return summary


def final_summary(spec: Spec, stored: Manifest, out: Path) -> Summary | None:
    """That of the run in `out`, if `spec` leaves it nothing to do."""
    has_one = spec.steps <= stored.spec.steps and (out / SUMMARY_FILE).exists()
    summary = read_summary(out) if has_one else None
    return summary if summary and summary.state in ("finished", "diverged") else None


def _simulate(spec: Spec, base: Path, out: Path, cores: int, source: Path | None) -> Summary:
    making_steps(out / BUNDLE, out)
    stops: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _: stops.append(number))
    if not (out / BUNDLE).exists():
        size, _, _, saved, *_ = check_here(spec, base)
        check = partial(check_simulation_room, size=size, cores=cores, out=out, activation_bytes=saved)
        check_new_run(check, spec, size, partial(with_encoding, spec, base))
    from turncoat.simulate.loop import Simulation  # loads PyTorch, which the caller need not

    return Simulation(spec, base, out, cores, source, stopped=lambda: bool(stops)).run()
