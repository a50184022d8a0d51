"""Runs the plans of all searches in rounds. Each round is a sweep of all the cells so far."""

from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from turncoat.report.compare import MEASURES, Measure, headline_of, metric_measures
from turncoat.report.own_files import search_figures
from turncoat.report.runs import WITH_RESULT
from turncoat.results.files import REPORT_FILE, SEARCH_FILE, write_json
from turncoat.search.findings import Breakdown, Finding, Findings, Trial, group_of, trial_of
from turncoat.search.page import write_page
from turncoat.search.plans import (
    GRID_COUNTS,
    MAX_UNKNOWN,
    Settings,
    Verdict,
    bracket,
    toward_breakdown,
    toward_worst,
)
from turncoat.search.question import CONTROL, Question
from turncoat.search.read_back import read_back
from turncoat.simulate.batch import Ending, check_sweep, simulate_all
from turncoat.simulate.sweep_folder import SPEC_FILE
from turncoat.spec import SpecError
from turncoat.spec.sweep import MAX_CELLS, Cell, label_of


def search(
    questions: Sequence[Question],
    out: Path,
    cores: int | None = None,
    ended: Callable[[Ending], None] = lambda ending: None,
) -> list[Finding]:
    """Run or resume them, and write search.json and the report. `ended` hears of each cell once."""
    vet(questions)
    if (out / SPEC_FILE).exists():
        raise SpecError("--out", f"{out} holds a sweep, whose spec and report a search would replace.")
    endings: dict[str, Ending] = {}
    searches = [Search(question, endings) for question in questions]
    plans = [each.rounds() for each in searches]

    def note(ending: Ending) -> None:
        if ending.cell.key not in endings:
            ended(ending)
        endings[ending.cell.key] = ending

    while cells := [cell for plan in plans for cell in next(plan, [])]:
        if not endings:
            check_sweep(cells, questions[0].base, out, cores)
            earlier = (*search_figures(out, unedited=True), out / SEARCH_FILE, out / REPORT_FILE)
            for file in earlier:
                file.unlink(missing_ok=True)
        if new := {cell.key: cell for cell in cells if cell.key not in endings}:
            done = [ending.cell for ending in endings.values() if ending.state in WITH_RESULT]
            simulate_all([*done, *new.values()], questions[0].base, out, cores, note)
    findings = [each.finding() for each in searches]
    for question, finding in zip(questions, findings, strict=True):
        read_back(question, finding, out)
    write_json(out / SEARCH_FILE, findings[0] if len(findings) == 1 else Findings(findings))
    write_page(questions, findings, [each.measure for each in searches], out)
    return findings


def vet(questions: Sequence[Question]) -> None:
    """Refuse at the start what a later round would."""
    cells = 0
    for question in questions:
        trials = question.asked.runs * bool(question.families)
        if question.asked.breakdown:
            lowest = [family.at((0,) * len(family.ranges)) for family in question.families]
            most = max(len(question.attackers_to_try(settings)) for settings in lowest or [{}])
            trials += 1 + GRID_COUNTS + MAX_UNKNOWN + (most // GRID_COUNTS).bit_length()
        cells += trials * len(question.seeds)
    if cells > MAX_CELLS:
        raise SpecError("search", f"may take {cells:,} runs, and the limit is {MAX_CELLS:,}.")


class Search:
    def __init__(self, question: Question, endings: dict[str, Ending]) -> None:
        self._question, self._asked, self._endings = question, question.asked, endings
        self._trials: list[Settings] = []
        self._counts: list[int] = []
        self._fewest, self._most = 1, 0
        self._measure: Measure | None = None
        self._tried: list[Settings] = []
        self._known: dict[str, Trial] = {}

    @property
    def measure(self) -> Measure:
        """Unless one is named, that by which a report would rank the first runs with a result."""
        if self._measure:
            return self._measure
        runs = group_of([ending for settings in self._tried for ending in self._endings_of(settings)]).runs
        named = (each for each in MEASURES if each.name == self._asked.measure)
        measure = next(named, None) or headline_of(runs, metric_measures(runs))
        self._measure = measure if runs else None
        return measure

    def rounds(self) -> Iterator[list[Cell]]:
        question, control = self._question, [CONTROL] * bool(self._asked.breakdown)
        if question.families:
            plan = toward_worst(
                question.families,
                self._asked.runs,
                lambda it: self._trial(it).harm(self.measure),
                question.accepts,
            )
            for round_ in plan:
                self._trials += round_
                yield self._cells([*control, *round_])
            if not self._worst():
                return
        if control:
            allowed = question.attackers_to_try(self._worst_settings())
            self._fewest, self._most = allowed[0], allowed[-1]
            for counts in toward_breakdown(self._most, self._verdict, self._fewest):
                self._counts += counts
                yield self._cells([*control, *map(self._settings_for, counts)])

    def finding(self) -> Finding:
        worst, breakdown = self._worst(), self._breakdown() if self._asked.breakdown else None
        answer = (
            self._trial(self._settings_for(breakdown.attackers))
            if breakdown and breakdown.attackers
            else worst
        )
        return Finding(
            name=self._question.spec.name,
            measure=self.measure.name,
            seeds=self._question.seeds,
            settings=answer.settings if answer else None,
            value=answer.value if answer else None,
            notes=[*self._notes_on_worst(worst), *self._notes_on_breakdown(), *self._notes_on_trials()],
            worst=worst,
            trials=list(map(self._trial, self._trials)),
            breakdown=breakdown,
        )

    def _cells(self, round_: Sequence[Settings]) -> list[Cell]:
        self._tried += [settings for settings in round_ if settings not in self._tried]
        return [cell for settings in round_ for cell in self._question.cells(settings)]

    def _endings_of(self, settings: Settings) -> list[Ending]:
        return [self._endings[cell.key] for cell in self._question.cells(settings)]

    def _trial(self, settings: Settings) -> Trial:
        if (key := repr(settings)) not in self._known:
            is_compared = self._asked.breakdown and settings != CONTROL and self._has_control
            control = group_of(self._endings_of(CONTROL)) if is_compared else None
            self._known[key] = trial_of(settings, self._endings_of(settings), self.measure, control)
        return self._known[key]

    @property
    def _has_control(self) -> bool:
        control = self._trial(CONTROL)
        return not (control.problem or control.diverged)

    def _worst(self) -> Trial | None:
        trials = (trial for trial in map(self._trial, self._trials) if not trial.problem)
        return max(trials, key=lambda trial: trial.harm(self.measure) or (), default=None)

    def _worst_settings(self) -> Settings:
        return worst.settings if (worst := self._worst()) else {}

    def _settings_for(self, count: int) -> Settings:
        return self._question.with_attackers(self._worst_settings(), count)

    def _verdict(self, count: int) -> Verdict:
        return (
            self._trial(self._settings_for(count)).verdict(self._asked.loss)
            if self._has_control
            else "unknown"
        )

    def _verdicts(self) -> dict[int, Verdict]:
        return {count: self._verdict(count) for count in sorted(self._counts)}

    def _breakdown(self) -> Breakdown:
        verdicts, workers = self._verdicts(), self._question.spec.workers
        low, _ = bracket(verdicts, self._most)
        least = min((count for count, verdict in verdicts.items() if verdict == "breaks"), default=None)
        return Breakdown(
            share=least and least / workers,
            attackers=least,
            holds_up_to=low / workers if verdicts and self._has_control else None,
            is_monotone=not any(
                it == "holds" and count > (least or self._most) for count, it in verdicts.items()
            ),
            control=self._trial(CONTROL),
            trials=[(n / workers, it, self._trial(self._settings_for(n))) for n, it in verdicts.items()],
        )

    def _notes_on_worst(self, worst: Trial | None) -> Iterator[str]:
        if worst is None:
            yield from ["No setting has a result, so none is the worst."] * bool(self._trials)
        elif worst.diverged:
            yield f"Under the worst settings {worst.diverged} of {len(worst.runs)} runs diverged."
        elif worst.wrecked:
            yield "Every setting left a useless model, whose backdoor rate says nothing."
        else:
            family = next(each for each in self._question.families if each.has(worst.settings))
            for key, (low, high, _) in family.ranges.items():
                if low < high and worst.settings[key] in (low, high):
                    yield f"The worst {key} is at an end of its range. One beyond it may do more harm."

    def _notes_on_breakdown(self) -> Iterator[str]:
        if not self._counts:
            return
        if not self._has_control:
            yield "With no attack a run diverged or has no result, so no breakdown can be told."
            return
        verdicts, workers, loss = self._verdicts(), self._question.spec.workers, self._asked.loss
        (low, high), found = bracket(verdicts, self._most), self._breakdown()
        if others := self._question.other_attackers(self._worst_settings()):
            yield f"Every number and share includes the {others} attackers of the other tables."
        if not found.attackers and low:
            is_helped = self._trial(self._settings_for(low)).expelled
            holds = "the audits and the defense together hold" if is_helped else "the defense holds"
            yield f"No breakdown was found: {holds} against {low} of {workers} workers."
        if verdicts.get(high) == "stalls":
            yield f"With {high} attackers a run stalls for lack of inputs, which is no breakdown."
        if unknown := range(max(low + 1, self._fewest), high):
            span = f"{unknown[0]} to {unknown[-1]}" if len(unknown) > 1 else unknown[0]
            yield f"Nothing is known of {span} attackers, so the breakdown may lie there."
        if not found.is_monotone:
            holding = max(count for count, verdict in verdicts.items() if verdict == "holds")
            yield (
                f"The harm is not monotone: {found.attackers} attackers break through, and {holding} do not. "
                "Fewer may do so at a share that was not tried."
            )
        for count in filter(verdicts.get, (low, high)):
            trial = self._trial(self._settings_for(count))
            if (
                not trial.diverged
                and trial.loss
                and (ends := trial.loss.interval)
                and ends[0] < loss < ends[1]
            ):
                yield f"At {count} of {workers} the loss's interval spans {loss:g}: other seeds may differ."

    def _notes_on_trials(self) -> Iterator[str]:
        trials = list(map(self._trial, self._tried))
        if lacking := [it for it in trials if it.problem and (not it.stalled or it.settings in self._trials)]:
            first = lacking[0]
            yield (
                f"{len(lacking)} of {len(trials)} settings have no result, which is neither harm nor safety. "
                f"The first is {label_of(first.settings)} ({first.problem})."
            )
        if helped := sum(bool(trial.expelled) for trial in trials):
            yield (
                f"Under {helped} of {len(trials)} settings audits expelled attackers, whom the defense then "
                "never met. To search the defense alone, add audit.expel = false."
            )
        if idle := sum(trial.never_struck for trial in trials):
            yield f"Under {idle} of {len(trials)} settings an attack never struck, which tests no defense."
