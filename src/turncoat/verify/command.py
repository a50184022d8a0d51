"""Checks a run's folder, with no cluster.

First everything that needs no gradient (`stored_files`): every stored byte, the chain and the result
files. Only if that is sound does it run the bundle's code to recompute steps and convictions (`recheck`).
"""

import errno
from collections.abc import Callable, Iterable
from pathlib import Path

from turncoat.process.clean_process import CannotReproduce, Crashed, Killed, run_apart, tell
from turncoat.protocol.manifest import FormatError, flaws_in
from turncoat.replay.variables import blaming_variables, refuse_other_variables
from turncoat.results.files import BUNDLE, SUMMARY_FILE
from turncoat.results.summary import failed_to_repeat
from turncoat.spec import PluginError, Spec, SpecError
from turncoat.spec.errors import Hindered
from turncoat.spec.frozen.boundary import tidy_up
from turncoat.system.failures import errno_of
from turncoat.system.room import usable_cores
from turncoat.verify.room import room_to_replay
from turncoat.verify.scored_steps import deciding_steps
from turncoat.verify.stored_files import StoredFiles

__all__ = ["CannotReproduce", "sample_steps", "verify"]

MAX_PROBLEMS_SHOWN = 20
SAMPLE_STEPS = 4  # of each of the two cheap sorts


def verify(
    run: Path,
    steps: Iterable[int] | None = None,
    report: Callable[[str], None] = print,
    cores: int | None = None,
) -> bool:
    """Whether the run is sound. Raises `CannotReproduce` if its files are, but cannot be recomputed here."""
    if not (run / BUNDLE).is_dir() and not (run / "machines").is_dir():
        raise SpecError(str(run), "holds no run.")
    named = None if steps is None else sorted(set(steps))
    try:
        problems = run_apart(
            _verify, run, named, usable_cores(cores), hear=report, flaws=flaws_in(run / BUNDLE)
        )
    except Killed as error:
        raise CannotReproduce(
            f"The check was killed from outside, as for want of memory: {error}. That says nothing "
            "against the run. Try again with fewer --cores, or on a larger computer."
        ) from error
    except (FormatError, PluginError, Crashed) as error:
        problems = [str(error)]
    finally:
        tidy_up()
    for problem in problems[:MAX_PROBLEMS_SHOWN]:
        report(f"FAILED: {problem}")
    if len(problems) > MAX_PROBLEMS_SHOWN:
        report(f"FAILED: and {len(problems) - MAX_PROBLEMS_SHOWN} more")
    if not problems:
        report("verified")
    return not problems


def sample_steps(spec: Spec, head: int) -> list[int]:
    """The first and last steps, some on the way to the last, and some that follow stored inputs."""
    every = spec.storage.inputs_every
    restarts = range(1, head + 1, every)
    if not restarts:
        return []
    on_the_way = range(restarts[-1], head + 1)
    spread = {
        steps[k * len(steps) // SAMPLE_STEPS] for steps in (restarts, on_the_way) for k in range(SAMPLE_STEPS)
    }
    return sorted({*spread, head})


def _verify(run: Path, named: list[int] | None, cores: int) -> list[str]:
    try:
        return _problems(run, named, cores)
    except (MemoryError, OSError, ImportError, RuntimeError, PluginError, Crashed) as error:
        if isinstance(error, Hindered):
            raise Killed(str(error)) from error
        if errno_of(error) in (errno.ENOSPC, errno.EDQUOT):
            raise CannotReproduce(
                "The check ran out of disk. That says nothing against the run. "
                "Set TMPDIR to a folder with more room."
            ) from error
        if errno_of(error) != errno.ENOMEM:
            raise
        raise CannotReproduce(
            "The check was refused memory, as under `ulimit -v`. That says nothing against the run."
        ) from error


def _problems(run: Path, named: list[int] | None, cores: int) -> list[str]:
    files = StoredFiles(run)
    if problems := files.storage_problems():
        return problems
    head = files.head
    for step in named or ():
        if not 1 <= step <= head:
            raise SpecError("--steps", f"accepts the committed steps, which are 1 to {head}, not {step}.")
    try:
        if problems := files.chain_problems(cores) + files.result_problems():
            return problems
    except PluginError as error:  # of an attack's first lines, say
        refuse_other_variables(run, str(error))
        raise
    tell(f"chain: {head} records with their signatures and draws, every stored file, and the results agree")
    if unlogged := files.history.unlogged:
        tell(f"steps from {min(unlogged)} on are stored and listed, and no keeper has logged them yet")
    if files.summary is None:
        tell(f"there is no {SUMMARY_FILE} to check: the run is going on, or was cut off")
    elif failed_to_repeat(files.summary):
        tell(f"recomputing may give other values, because the run failed: {files.summary.reason}")

    spec = files.manifest.spec
    sampled = deciding_steps(spec, files.summary, files.metrics).union(sample_steps(spec, head))

    from turncoat.verify.recheck import recheck  # loads PyTorch

    with blaming_variables(run):
        spill = room_to_replay(files.manifest, cores)
        problems = recheck(files, sorted(sampled) if named is None else named, cores, spill)
    if problems:
        refuse_other_variables(run, problems[0])
    return problems
