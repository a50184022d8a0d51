"""Holds a job to the task that its author's computer builds. These run in clean processes.

A plug-in can find other files on a node, in more ways than could be listed. So the outcome is compared.
"""

from contextlib import suppress
from itertools import groupby
from pathlib import Path

from turncoat.bundle.bundle import PREPARE_PATIENCE, watching_files
from turncoat.process.clean_process import watched
from turncoat.queue.submission import Trial
from turncoat.spec import PluginError, Spec, SpecError
from turncoat.spec.frozen.index import ADVICE, HUBS
from turncoat.spec.task import task_of
from turncoat.training.likeness import DATA, Likeness, differences, likeness_of, may_differ

MAX_NAMED = 5
MAX_READ = 100  # files that a trial lists


def try_tasks(specs: list[Spec], base: Path) -> list[Trial]:
    """On the author's computer. What it cannot build, as from data that only nodes have, gets no trial."""
    kinds: dict[bytes, list[int]] = {}
    for at, spec in enumerate(specs):
        if may_differ(spec):
            kinds.setdefault(task_of(spec), []).append(at)
    trials = []
    for places in kinds.values():
        differs = False
        with suppress(SpecError, PluginError, MemoryError):
            likeness, read, emptied = _tried(spec := specs[places[0]], base)
            trials.append(Trial(specs=places, likeness=likeness, read=read[:MAX_READ]))
            differs = bool(emptied) and _loads_other_data_in_place(spec, base, likeness)
        if differs:
            names = _some([f'"{each}"' for each in emptied])
            said = "gives other data in a job, where the folders of tools and caches are empty."
            raise SpecError("data.file", f"{said} Add {names} {ADVICE}, or do not walk there.")
    return trials


def _loads_other_data_in_place(spec: Spec, base: Path, of_job: Likeness) -> bool:
    """Of what comes out anew each time, only the shape counts."""
    ours = _tried(spec, base, is_for_job=False)[0]
    if not (found := {name for part, name in differences(of_job, ours) if part == DATA}):
        return False
    again = _tried(spec, base, is_for_job=False)[0]
    forms = [[each.form for each in likeness[DATA].values()] for likeness in (of_job, ours, again)]
    return forms[0] != forms[1] == forms[2] or bool(found - {name for _, name in differences(ours, again)})


def check_trial(spec: Spec, base: Path, trial: Trial) -> None:
    """On a node. What comes out anew each time, as from a generator without a seed, is not compared."""
    ours, read, _ = _tried(spec, base)
    if found := list(differences(trial.likeness, ours)):
        wavering = set(differences(ours, _tried(spec, base)[0]))
        found = [each for each in found if each not in wavering]
    if not found:
        return
    part, first = next(groupby(found, lambda each: each[0]))
    said = f"this cluster and your computer differ in the {part} ({_some([name for _, name in first])})."
    names = {Path(each).name for each in (*read, str(spec.data.settings.get("path")))}
    if missed := [each for each in trial.read if Path(each).name not in names]:
        said += f" Only your computer read {_some(missed)}."
    if cached := [each.split("/", 3)[3] for each in read if each.startswith(f"{HUBS}/")]:
        said += f" The cluster has its own {_some(cached)}."
    advice = f"Add what plug-ins read {ADVICE}, name it from the spec's folder, and sort what they list."
    if part == DATA and not spec.data.file:
        advice = "An absolute data.path is read on the keepers. Copy yours there, or give a relative one."
    raise SpecError("data" if part == DATA else "model", f"{said} {advice}")


def _tried(spec: Spec, base: Path, is_for_job: bool = True) -> tuple[Likeness, list[str], list[str]]:
    """With the files that were read, and the folders that only looked empty."""
    with watched(PREPARE_PATIENCE), watching_files([spec], base, is_for_job=is_for_job) as watcher:
        likeness = likeness_of(spec, base)
        return (likeness, watcher.files_read(), watcher.emptied()) if watcher else (likeness, [], [])


def _some(names: list[str]) -> str:
    more = f" and {len(names) - MAX_NAMED:,} more" if len(names) > MAX_NAMED else ""
    return ", ".join(names[:MAX_NAMED]) + more
