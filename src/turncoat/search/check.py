"""Whether search.json and a search's page say what its runs give.

Only what was tried is taken from them: the settings, their folders, and the loss that counts as a breakdown.
The search's own code then finds the answer again.
"""

import html
import math
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from turncoat.bundle.planned import PLANNED_FILE, read_planned
from turncoat.report.compare import MEASURES, metric_measures
from turncoat.report.drawings.check import Stored, wrong_drawings
from turncoat.report.own_files import search_figures
from turncoat.report.page_check import drawings_in, page_difference
from turncoat.report.releases import Release, able_to_read
from turncoat.report.runs import StoredRun, is_run, read_run
from turncoat.report.sweep_check import is_search_page
from turncoat.results.files import REPORT_FILE, SEARCH_FILE
from turncoat.search.command import Search
from turncoat.search.findings import Finding, Findings, Trial
from turncoat.search.page import drawings_of, render_page
from turncoat.search.plans import Family, Settings
from turncoat.search.question import CONTROL, NUMBER_KEY, Question, SearchSpec
from turncoat.simulate.batch import Ending
from turncoat.spec import Spec, SpecError, spec_to_dict
from turncoat.spec.sweep import Cell, expand, experiment_of, label_of

LOSS = re.compile(r"breaks the defense if it costs (\d+(?:\.\d+)?(?:e[-+]\d+)?) against")
FIGURE = re.compile(r"<figure\b.*?</figure>\s*", re.DOTALL)
PANELS = re.compile(r'<figure data-panels="([^"]*)"')
OF_RANGES, OF_THE_LOSS = "is at an end of its range", "the loss's interval spans"  # notes on the question


class _Wrong(Exception):
    pass


def check_search(out: Path, report: Callable[[str], None]) -> list[str]:
    """A later sweep into the folder takes the page and the list of cells, and leaves search.json."""
    is_own = is_search_page(out / REPORT_FILE)
    page = (out / REPORT_FILE).read_text("utf-8", "replace") if is_own else ""
    try:
        stored = msgspec.json.decode((out / SEARCH_FILE).read_bytes(), type=dict[str, Any])
        said = msgspec.convert(stored if "searches" in stored else {"searches": [stored]}, Findings).searches
        loss = float(found[1]) if (found := LOSS.search(page)) else None
        searches = [_Repeated(out, each, loss) for each in said]
        if not searches:
            raise _Wrong("it has no search")
        _check_cells(out, searches, is_own)
        findings = [each.checked() for each in searches]
    except (_Wrong, SpecError, OSError, msgspec.MsgspecError, UnicodeDecodeError) as error:
        return [f"{out / SEARCH_FILE} does not follow from the runs: {error}"]
    report(f"{SEARCH_FILE}: its answers follow from the runs")
    if not is_own:
        return []
    made = render_page(searches[0].asked, findings, [each.measure for each in searches], [])
    releases = able_to_read(run.manifest.edition for each in searches for run in each.runs.values())
    wrongs = [page_difference(FIGURE.sub("", page), made, each) for each in releases]
    if all(wrongs):
        return [f"{out / REPORT_FILE} does not follow from the runs: {wrongs[0]}"]
    report(f"{REPORT_FILE}: its tables follow from the runs")
    stored_ones = [Stored(out / REPORT_FILE, *each) for each in drawings_in(page)]
    stored_ones += [Stored(it, it.stem, it.read_bytes()) for it in search_figures(out) if it.is_file()]
    if not PANELS.search(page) and len(releases) > 1 and stored_ones:
        report("the figures are not checked, since 0.8.0 did not record their ranges and style")
        return []
    figures = drawings_of(_panels_in(page), findings, [each.measure for each in searches])
    return [
        f"{file} does not follow from the runs: {how}" for file, how in wrong_drawings(stored_ones, figures)
    ]


def _panels_in(page: str) -> list[Family]:
    """No other file has the ranges that were asked for."""
    with suppress(msgspec.MsgspecError):
        text = html.unescape(found[1]) if (found := PANELS.search(page)) else ""
        return [it for it in msgspec.json.decode(text, type=list[Family]) if len(it.ranges) == 1]
    return []


@dataclass(frozen=True)
class _Recorded(Question):
    """Without the plug-ins and the data, which its author had."""

    by_count: dict[int, Settings]

    @cached_property
    def families(self) -> list[Family]:
        return [_AnyFamily({}, {})]

    def with_attackers(self, settings: Settings, count: int) -> Settings:
        own = self.by_count.get(count, {})
        return settings | {key: own[key] for key in own if key == self.asked.breakdown}

    def other_attackers(self, settings: Settings) -> int:
        key = str(self.asked.breakdown)
        count, its = next(iter(self.by_count.items()))
        return count - round(float(its[key]) * (1 if key.endswith(".count") else self.spec.workers))


class _AnyFamily(Family):
    def has(self, settings: Settings) -> bool:
        return True


class _Repeated(Search):
    def __init__(self, out: Path, said: Finding, loss: float | None) -> None:
        self._out, self.said, self._knows_loss = out, said, loss is not None
        shares = said.breakdown.trials if said.breakdown else []
        self.trials = [*([said.breakdown.control] if said.breakdown else []), *said.trials]
        self.trials += [trial for *_, trial in shares]
        names = {name for trial in self.trials for name in trial.runs}
        self.runs = {name: read_run(out / name) for name in sorted(names) if is_run(out / name)}
        spec = next((run.spec for run in self.runs.values()), Spec(workers=1, steps=1))
        by_count = {round(share * spec.workers): trial.settings for share, _, trial in shares}
        losses = [it.loss.mean for _, told, it in shares if told == "breaks" and it.loss and not it.diverged]
        self.asked = SearchSpec(
            worst=[trial.settings for trial in said.trials],
            breakdown=_varied_key(said) if said.breakdown else None,
            loss=loss or round(min(losses, default=math.inf), 12),
        )
        super().__init__(_Recorded(self.asked, replace(spec, name=said.name), said.seeds, out, by_count), {})
        self._trials, self._counts = [trial.settings for trial in said.trials], list(by_count)
        self._tried = [it.settings for at, it in enumerate(self.trials) if it not in self.trials[:at]]
        if by_count:
            self._fewest, self._most = max(1, self._question.other_attackers({})), max(by_count)
        measures = (*MEASURES, *metric_measures([run for run in self.runs.values() if run.complete]))
        self._measure = next((each for each in measures if each.name == said.measure), None)

    def checked(self) -> Finding:
        """As the runs give it, with the notes that rest on the question alone."""
        for share, _, trial in self.said.breakdown.trials if self.said.breakdown else ():
            for run in filter(None, map(self.runs.get, trial.runs)):
                _check_share(run, share, trial.settings.get(str(self.asked.breakdown)))
        found = self.finding()
        is_given = re.compile(OF_RANGES if self._knows_loss else f"{OF_RANGES}|{OF_THE_LOSS}").search
        ours, theirs = (
            _plain(replace(each, notes=[_counts_of(note) for note in each.notes if not is_given(note)]))
            for each in (found, self.said)
        )
        if field := next((key for key in ours if ours[key] != theirs[key]), None):
            raise _Wrong(
                f'"{self.said.name}" gives {field} as {theirs[field]!s:.80}, not {ours[field]!s:.80}'
            )
        return replace(found, notes=self.said.notes)

    def _endings_of(self, settings: Settings) -> list[Ending]:
        trial = next((each for each in self.trials if each.settings == settings), None)
        if trial is None or len(trial.runs) != len(self.said.seeds):
            raise _Wrong(f"it lacks runs of {label_of(settings)}")
        return [self._ending(trial, *pair) for pair in zip(trial.runs, self.said.seeds, strict=True)]

    def _ending(self, trial: Trial, name: str, seed: int) -> Ending:
        cell, run = Cell(self._question.spec), self.runs.get(name)
        if run and (run.spec.seed != seed or not _is_named(run, self.said.name)):
            raise _Wrong(f'{name} is no run of "{self.said.name}" with seed {seed}')
        if run and run.summary:
            return Ending(cell, self._out / name, run.summary.state, run.summary.reason)
        state, _, reason = trial.problem.partition(": ")
        return Ending(cell, self._out / name, "stalled" if state == "stalled" else "failed", reason)


def _varied_key(said: Finding) -> str:
    """The number of attackers that the breakdown sets. It comes last, unless `worst` sets it too."""
    tried = [trial.settings for *_, trial in said.breakdown.trials] if said.breakdown else []
    if not tried:
        return "attack.0.count"
    keys = [key for key in tried[0] if re.fullmatch(NUMBER_KEY, key)]
    keys = [key for key in keys if all(type(each.get(key)) in (int, float) for each in tried)]
    if not keys:
        raise _Wrong("its breakdown varies no number of attackers")
    return max(reversed(keys), key=lambda key: len({each[key] for each in tried}))


def _check_share(run: StoredRun, share: float, own: object) -> None:
    """Release 0.8.0 counted only the table that it varied."""
    count = round(share * run.spec.workers)
    is_earlier = run.manifest.edition <= Release.V0_8 and own in (count, round(share, 6))
    if run.summary and len(run.summary.attackers) != count and not is_earlier:
        raise _Wrong(f"{run.folder.name} has {len(run.summary.attackers)} attackers, and not {count}")


def _check_cells(out: Path, searches: Sequence[_Repeated], is_own: bool) -> None:
    """Each listed cell is in a trial, and a search's cells differ in just what their settings say."""
    listed = read_planned(out / PLANNED_FILE) if (out / PLANNED_FILE).exists() else []
    specs = {each.folder: each.spec for each in listed}
    named = {name for search in searches for trial in search.trials for name in trial.runs}
    ended = {name for search in searches for name, run in search.runs.items() if run.complete}
    if is_own and (odd := sorted((specs.keys() - named) | (ended - specs.keys()))):
        raise _Wrong(f"only one of it and {PLANNED_FILE} has {odd[0]}")
    for search in searches:
        cells = [(it.settings, name) for it in search.trials for name in it.runs if name in specs]
        for settings, name in cells:
            likes = (other for its, other in cells if its != CONTROL and _is_overridden(its, settings))
            like = replace(specs[next(likes, name)], seed=specs[name].seed)
            if _experiment(like, settings) != _experiment(specs[name], {}):
                raise _Wrong(f"{name} is no run under {label_of(settings)}")


def _is_overridden(settings: Settings, by: Settings) -> bool:
    return all(key in by or (by == CONTROL and key.startswith("attack")) for key in settings)


def _experiment(spec: Spec, settings: Settings) -> str:
    [cell] = expand(spec_to_dict(spec) | {"sweep": {key: [value] for key, value in settings.items()}}, None)
    return experiment_of(cell.spec)


def _is_named(run: StoredRun, name: str) -> bool:
    start, is_cut, _ = run.spec.name.rpartition("… ")
    return f"{run.spec.name}: ".startswith(f"{name}: ") or bool(
        is_cut and name.startswith(start[: len(name) - 20])
    )


def _counts_of(note: str) -> str:
    """Which setting without a result came first is not stored."""
    return note.partition(" The first is ")[0]


def _plain(finding: Finding) -> Any:
    return msgspec.json.decode(msgspec.json.encode(finding))
