"""A search's report: its findings, and the final score against the share and against each setting."""

import math
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

from turncoat.report.compare import DETECTION, Measure
from turncoat.report.contents import Drawing
from turncoat.report.figures import BAND_OPACITY, draw_legend, look_of, save, style, wrapped
from turncoat.report.page import Picture, pictures_of, template
from turncoat.results.files import REPORT_FILE
from turncoat.search.findings import Finding, Trial
from turncoat.search.plans import Family
from turncoat.search.question import Question, SearchSpec
from turncoat.spec.sweep import label_of
from turncoat.system.files import write_atomically

MAX_PANELS = 6

Line = Sequence[tuple[float, Trial]]


def write_page(
    questions: Sequence[Question], findings: Sequence[Finding], measures: Sequence[Measure], out: Path
) -> None:
    panels = [each for each in questions[0].families if len(each.ranges) == 1][:MAX_PANELS]
    with style():
        drawings = list(drawings_of(panels, findings, measures))
        pictures = pictures_of(drawings)
        for (name, figure), picture in zip(drawings, pictures, strict=True):
            write_atomically(out / f"{name}.svg", picture.data, durable=False)
            write_atomically(out / f"{name}.pdf", save(figure, "pdf"), durable=False)
        page = render_page(questions[0].asked, findings, measures, pictures, panels)
    write_atomically(out / REPORT_FILE, page.encode(errors="replace"), durable=False)


def render_page(
    asked: SearchSpec,
    findings: Sequence[Finding],
    measures: Sequence[Measure],
    pictures: Sequence[Picture],
    panels: Sequence[Family] = (),
) -> str:
    return template("search.html").render(
        title=findings[0].name.partition(": ")[0],
        asked=asked,
        searches=list(zip(_names(findings), findings, measures, strict=True)),
        detection=[
            it
            for it in DETECTION
            if any(it.name in (each.worst.detection if each.worst else ()) for each in findings)
        ],
        pictures=pictures,
        panels=msgspec.json.encode(panels).decode(),
        label=label_of,
        text=text_of,
    )


def _names(findings: Sequence[Finding]) -> list[str]:
    title = findings[0].name.partition(": ")[0]
    return [finding.name.removeprefix(f"{title}: ") for finding in findings]


def text_of(measure: Measure, mean: float | None, interval: tuple[float, float] | None = None) -> str:
    if mean is None:
        return "–"
    return measure.shown(mean) + (f" [{', '.join(map(measure.shown, interval))}]" if interval else "")


def drawings_of(
    families: Sequence[Family], findings: Sequence[Finding], measures: Sequence[Measure]
) -> Iterator[Drawing]:
    """Each of the `families` has one range, and gets a panel."""
    if len({it.name for it in measures}) > 1:
        return
    measure, names = measures[0], _names(findings)
    if breakdowns := [finding.breakdown for finding in findings if finding.breakdown]:
        figure = Figure(figsize=(8, 4.2))
        axes = figure.subplots()
        for index, found in enumerate(breakdowns):
            line = [(0.0, found.control), *((share, trial) for share, _, trial in found.trials)]
            _draw(axes, line, index, measure, ringed=found.share)
        axes.xaxis.set_major_formatter(PercentFormatter(1, decimals=0))
        axes.set(title=measure.title, xlabel="the attackers' share of the workers")
        draw_legend(figure, names, 3)
        yield "breakdown", figure
    if families:
        figure = Figure(figsize=(max(8, 3 * len(families)), 4.2))
        for axes, family in zip(
            figure.subplots(1, len(families), sharey=True, squeeze=False)[0], families, strict=True
        ):
            [(key, span)] = family.ranges.items()
            for index, finding in enumerate(findings):
                line = [(it.settings[key], it) for it in finding.trials if family.has(it.settings)]
                ringed = next((value for value, trial in line if trial == finding.worst), None)
                _draw(axes, sorted(line, key=lambda point: point[0]), index, measure, ringed)
            axes.set(title=wrapped(label_of(family.fixed), 40), xlabel=wrapped(key, 40))
            if span.is_geometric:
                axes.set_xscale("log")
                axes.xaxis.set_major_formatter("{x:g}")
        figure.suptitle(measure.title, x=0, ha="left", fontsize=11)
        draw_legend(figure, names, 3)
        yield "worst", figure


def _draw(axes: Axes, line: Line, index: int, measure: Measure, ringed: float | None) -> None:
    """A setting without a score leaves a gap, and a cross marks divergence."""
    scale, look = 100 if measure.is_share else 1, look_of(index)
    places = [place for place, _ in line]
    values = [math.nan if it.value is None or math.isinf(it.value) else scale * it.value for _, it in line]
    axes.plot(places, values, marker=".", **look)
    ends = [[scale * end for end in trial.interval or (math.nan,) * 2] for _, trial in line]
    low, high = (
        [min(max(both[end], 0), 100) if measure.is_share else both[end] for both in ends] for end in (0, 1)
    )
    axes.fill_between(places, low, high, facecolor=(look["color"], BAND_OPACITY / 2), lw=0)
    for (place, trial), value in zip(line, values, strict=True):
        if trial.diverged:
            axes.plot(place, value, "x", color=look["color"], markersize=7)
        if place == ringed:
            axes.plot(place, value, "o", color=look["color"], markersize=10, fillstyle="none")
