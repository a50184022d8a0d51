"""Matplotlib figures. The page embeds the same ones that are exported.

Users' text is drawn as it is written: Matplotlib's reading of `$...$` as mathematics is off.
"""

import io
import textwrap
import warnings
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, Literal

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.colors import to_hex, to_rgb
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.ticker import FuncFormatter, LogLocator, MaxNLocator, NullFormatter

from turncoat.report.compare import Grid, Measure, Outcome
from turncoat.report.curves import Chart, Curve, Scale
from turncoat.report.releases import Release

Format = Literal["svg", "pdf"]

COLOURS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#333333")  # Okabe and Ito's
DASHES = ("-", "--", ":", "-.")
HEAT = "viridis"
UNRANKED = ("#eceef1", "#111111")
DARKEST_SOUND = 0.25  # of the scale
NOISES, LEAST_POINTS, LEAST_PART = 4, 10.0, 0.2  # that it spans at least: spreads, of a share, of the best
BAND_OPACITY = 0.18
DARK_BELOW = 0.5  # the luminance under which text turns white
LOG_ABOVE = 10  # the ratio of greatest to least value from which a log axis helps
WILD_ABOVE = 1e6  # times the size of the smallest curve, from which one may leave the chart
PANELS_IN_A_ROW = 3
LEGEND_CHARS = 130  # that fit across a wide figure
KEY_CHARS = 36  # in a line of a legend's entry
MAX_LABEL_CHARS = 90
STYLE: dict[Any, Any] = {
    "text.parse_math": False,
    "text.usetex": False,
    "svg.fonttype": "none",
    "svg.hashsalt": "turncoat",
    "pdf.fonttype": 42,
    "font.family": "sans-serif",
    "font.size": 9,
    "axes.titlesize": 10,
    "axes.titlelocation": "left",
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.edgecolor": "#888888",
    "axes.grid": True,
    "grid.color": "#e8e8e8",
    "axes.axisbelow": True,
    "lines.linewidth": 1.4,
    "legend.frameon": False,
    "figure.constrained_layout.use": True,
}


@contextmanager
def style() -> Iterator[None]:
    """Make and save every figure inside this. Only fonts are the author's, since `verify` reads it back."""
    fonts: dict[Any, Any] = {"font.sans-serif": matplotlib.rcParams["font.sans-serif"]}
    with matplotlib.rc_context(), warnings.catch_warnings():
        matplotlib.rcdefaults()
        matplotlib.rcParams.update(STYLE | fonts)
        warnings.filterwarnings("ignore", "Glyph .* missing from")  # a browser has fonts of its own
        yield


def save(figure: Figure, kind: Format) -> bytes:
    buffer = io.BytesIO()
    unstamped = {"Date": None, "Creator": None, "Format": None, "Type": None}
    figure.savefig(buffer, format=kind, metadata=unstamped if kind == "svg" else {"CreationDate": None})
    return buffer.getvalue()


def wrapped(text: str, width: int) -> str:
    """Users' text, made fit for XML and for the room that a label has."""
    printable = "".join(char if char.isprintable() else " " for char in text)
    shown = printable if len(printable) <= MAX_LABEL_CHARS else printable[:MAX_LABEL_CHARS] + "…"
    return textwrap.fill(shown, width)


def draw_chart(chart: Chart, curves: Mapping[str, Curve]) -> Figure:
    figure = Figure(figsize=(5.2, 3.1))
    axes = figure.subplots()
    shown = {label: curves[name] for name, label in chart.lines.items() if name in curves}
    for index, curve in enumerate(shown.values()):
        _draw_curve(axes, curve, index)
    _set_scale(axes, chart.scale, list(shown.values()))
    axes.set(title=chart.title, xlabel="step")
    draw_legend(figure, list(shown), len(shown))
    return figure


def draw_panels(grid: Grid, name: str, title: str, scale: Scale) -> Figure | None:
    """A panel for each attack, and in it a curve for each defense."""
    curves = {cell: curve for cell, group in grid.groups.items() if (curve := group.curve(name))}
    attacks = [row for row in grid.rows if any(cell[0] == row for cell in curves)]
    if not attacks:
        return None
    across = len(attacks) if len(attacks) <= PANELS_IN_A_ROW + 1 else PANELS_IN_A_ROW
    down = -(-len(attacks) // across)
    legend_columns = LEGEND_CHARS // (min(max(map(len, grid.columns)), KEY_CHARS) + 6)
    legend_rows = -(-len(grid.columns) // legend_columns)
    figure = Figure(figsize=(10.5, 0.6 + (2.2 if across > 2 else 3) * down + 0.3 * legend_rows))
    panels = figure.subplots(down, across, sharey=True, squeeze=False).ravel()
    sizes = {cell: max(1.0, *map(abs, curve.low + curve.high)) for cell, curve in curves.items()}
    most = WILD_ABOVE * min(sizes.values()) if grid.reported_by > Release.V0_7 else np.inf
    tame = [curve for cell, curve in curves.items() if sizes[cell] <= most]
    far = WILD_ABOVE * most if grid.reported_by > Release.V0_8 else np.inf  # a browser has only float32
    for axes, attack in zip(panels, attacks, strict=False):
        for index, column in enumerate(grid.columns):
            if curve := curves.get((attack, column)):
                near = (np.clip(it, -far, far).tolist() for it in (curve.mean, curve.low, curve.high))
                _draw_curve(axes, Curve(curve.step, *near), index)
        axes.set(title=wrapped(attack, 120 // across), xlabel="step")
    for axes in panels[len(attacks) :]:
        axes.remove()
    _set_scale(panels[0], scale, tame)
    if wild := len(curves) - len(tame):
        title += f" ({wild} of the curves {'leaves' if wild == 1 else 'leave'} the chart)"
        if panels[0].get_yscale() == "log":
            positive = [value for curve in tame for value in curve.low + curve.high if value > 0]
            panels[0].set_ylim(min(positive) / 2, 2 * max(positive))
    figure.suptitle(title, x=0, ha="left", fontsize=11)
    draw_legend(figure, grid.columns, legend_columns)
    return figure


def draw_heat_map(grid: Grid, measure: Measure) -> Figure:
    outcomes, rows, basis = grid.outcomes(measure), grid.rows_for(measure), grid.shared_basis(measure)
    figure = Figure(figsize=(2.2 + 1.3 * len(grid.columns), 1.5 + 0.55 * len(rows)))
    axes = figure.subplots()
    for (row, column), (fill, ink) in heat_colours(outcomes, measure).items():
        x, y, outcome = grid.columns.index(column), rows.index(row), outcomes[row, column]
        axes.fill_between([x - 0.5, x + 0.5], y - 0.5, y + 0.5, facecolor=fill, edgecolor="white")
        lines = (outcome.text(measure), wrapped(outcome.note(not basis), 20))
        axes.text(x, y, "\n".join(filter(None, lines)), ha="center", va="center", color=ink)
    if grid.has_worst_case(measure):
        axes.axhline(len(grid.rows) - 0.5, color="white", linewidth=6)
    axes.set_xticks(range(len(grid.columns)), [wrapped(label, 17) for label in grid.columns])
    axes.set_yticks(range(len(rows)), [wrapped(grid.label(label), 26) for label in rows])
    axes.set(xlim=(-0.5, len(grid.columns) - 0.5), ylim=(len(rows) - 0.5, -0.5))
    title = f"{measure.title} ({basis})" if basis else measure.title
    axes.set_title(f"{title}\n{wrapped(grid.title, 16 * len(grid.columns) + 10)}".strip())
    axes.grid(visible=False)
    axes.spines[:].set_visible(False)
    axes.tick_params(length=0)
    return figure


def heat_colours(
    outcomes: Mapping[tuple[str, str], Outcome], measure: Measure
) -> dict[tuple[str, str], tuple[str, str]]:
    """Each cell's fill and ink. Bright is good, a diverged cell is darkest, and one that lacks a run is grey.

    The scale goes by value, and is wide enough that a gap within the noise hardly shows. Its dark end is kept
    for ruin. Cells that read the same look the same.
    """
    ranked = {
        cell: found.estimate
        for cell, found in outcomes.items()
        if found.estimate and found.whole and (measure.shows_ruin or not found.is_ruined)
    }
    values = {cell: measure.rank(found.mean) for cell, found in ranked.items()}
    sound = [cell for cell, value in values.items() if np.isfinite(value) and not outcomes[cell].is_ruined]
    noise = max((ranked[cell].spread or 0.0 for cell in sound), default=0.0) * (
        100 if measure.is_share else 1
    )
    best = max((values[cell] for cell in sound), default=0.0)
    least = max(NOISES * noise, LEAST_POINTS if measure.is_share else LEAST_PART * abs(best))
    # A share's scale takes in a ruined model's too. Other measures have no bounds, and go by ratios.
    gaps = {
        cell: best - values[cell] if measure.is_share else np.log1p((best - values[cell]) / (least or 1))
        for cell in (values if measure.is_share else sound)
    }
    span = max([least if measure.is_share else np.log(2), *gaps.values()])
    colours = dict.fromkeys(outcomes, UNRANKED)
    for cell in values:
        level = 1 - (1 - DARKEST_SOUND) * gaps[cell] / span if cell in sound else 0.0
        fill = matplotlib.colormaps[HEAT](level)
        luminance = np.dot(to_rgb(fill), (0.2126, 0.7152, 0.0722))
        colours[cell] = (to_hex(fill), "#ffffff" if luminance < DARK_BELOW else "#111111")
    return colours


def tick_steps(axes: Axes, most: int) -> None:
    axes.xaxis.set_major_locator(MaxNLocator(most, steps=(1, 2, 5, 10), integer=True, min_n_ticks=1))


def look_of(index: int) -> dict[str, Any]:
    return {"color": COLOURS[index % len(COLOURS)], "linestyle": DASHES[index // len(COLOURS) % len(DASHES)]}


def _draw_curve(axes: Axes, curve: Curve, index: int) -> None:
    look = look_of(index)
    axes.plot(curve.step, curve.mean, marker="o" if len(curve.step) == 1 else "", **look)
    if curve.low != curve.high:
        fill, edge = (look["color"], BAND_OPACITY), (look["color"], 2 * BAND_OPACITY)
        axes.fill_between(curve.step, curve.low, curve.high, facecolor=fill, edgecolor=edge, lw=0.5)
    tick_steps(axes, 6)


def draw_legend(figure: Figure, labels: Sequence[str], columns: int) -> None:
    handles = [Line2D([], [], **look_of(index)) for index in range(len(labels))]
    texts = [wrapped(label, KEY_CHARS) for label in labels]
    figure.legend(handles, texts, loc="outside lower center", ncols=columns)


def _set_scale(axes: Axes, scale: Scale, curves: Sequence[Curve]) -> None:
    positive = [value for curve in curves for value in curve.mean if value > 0]
    if scale == "log" and positive and max(positive) > LOG_ABOVE * min(positive):
        axes.set_yscale("log", nonpositive="mask")
        axes.yaxis.set_major_locator(LogLocator(numticks=6))
        axes.yaxis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:g}"))
        axes.yaxis.set_minor_formatter(NullFormatter())
        return
    bottom = 1.06 * min(0, *(min(curve.low) for curve in curves))  # a metric may be negative
    top = 1.06 * max(0, *(max(curve.high) for curve in curves)) or float(not bottom)
    if scale == "share":
        top = min(top, 1.02)
        axes.yaxis.set_major_formatter(FuncFormatter(lambda share, _: f"{100 * share:g}%"))
    axes.set_ylim(bottom - 0.02 * top, top)
