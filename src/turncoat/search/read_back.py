"""A search reports only what it ran. So each stored run is compared with the setting that it stands for."""

from pathlib import Path

from msgspec.structs import replace

from turncoat.bundle.bundle import open_bundle
from turncoat.bundle.planned import PLANNED_FILE, read_planned
from turncoat.report.runs import is_run, read_run
from turncoat.results.files import BUNDLE
from turncoat.search.findings import Finding, Trial
from turncoat.search.question import Question
from turncoat.spec import SpecError
from turncoat.spec.sweep import label_of


def read_back(question: Question, finding: Finding, out: Path) -> None:
    """Raises `SpecError` unless each run has its trial's settings, seed and share of attackers."""
    plugins = {each.folder: each.plugins for each in read_planned(out / PLANNED_FILE)}
    shares: list[tuple[float | None, Trial]] = [(None, trial) for trial in finding.trials]
    if found := finding.breakdown:
        shares += [(0.0, found.control), *((share, trial) for share, _, trial in found.trials)]
    for share, trial in shares:
        meant = question.spec_under(trial.settings)
        for name, seed in zip(trial.runs, finding.seeds, strict=True):
            if trial.problem or not is_run(out / name):
                continue
            run, wrong = read_run(out / name), ""
            try:
                its = replace(meant, name=run.spec.name, seed=seed)
                open_bundle(its, question.base, out / name / BUNDLE, plugins.get(name))
            except SpecError as error:
                wrong = f"they differ in {error.field}"
            if (
                share is not None
                and run.summary
                and len(run.summary.attackers) != round(share * meant.workers)
            ):
                wrong = wrong or f"it has {len(run.summary.attackers)} attackers"
            if wrong:
                what = f"{out / name} is no run under {label_of(trial.settings)}"
                raise SpecError("search", f"gives no answer, since {what}: {wrong}.")
