"""What each worker did over a run, as one picture: a row for each worker and a column for each stretch.

A cell shows the gravest thing that happened in its stretch of steps, so one strike in 20,000 steps is
as visible as one in 20. Attackers' rows come first.
"""

from collections.abc import Collection, Sequence

import numpy as np
from matplotlib.artist import Artist
from matplotlib.colors import ListedColormap
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.patches import Patch
from numpy.typing import NDArray

from turncoat.report.figures import tick_steps
from turncoat.report.releases import Release
from turncoat.results.files import Convicted, Metrics
from turncoat.results.stalls import Stall
from turncoat.spec import Spec

MAX_COLUMNS = 300
MAX_ROWS = 256  # no more than the picture has pixels, or a row could vanish
MAX_TICKS = 12
MAX_NAMED_ROWS, ROW_INCHES = 40, 0.14  # up to which each row has its number

UNDRAWN, EXPELLED, ADMITTED, LEFT_OUT, STRUCK, UNCAUGHT = range(6)
STATES = {
    "not drawn": "#ffffff",
    "expelled": "#b8bec6",
    "admitted": "#eef3f7",
    "left out": "#56b4e9",
    "struck, caught": "#f2bd57",
    "struck, not caught": "#d55e00",
}
STALL_COLOUR = "#7a3e9d"


def worker_states(spec: Spec, metrics: Sequence[Metrics]) -> NDArray[np.uint8]:
    """One of STATES for each step and worker."""
    states = np.full((len(metrics), spec.workers), ADMITTED, np.uint8)
    for index, line in enumerate(metrics):
        if line.drawn:
            states[index, states[index] != EXPELLED] = UNDRAWN
            states[index, line.drawn] = ADMITTED
        for workers, state in ((line.left_out, LEFT_OUT), (line.struck, STRUCK), (line.uncaught, UNCAUGHT)):
            if workers:
                states[index, workers] = state
        if spec.audit.expel and line.convicted:
            states[index + 1 :, [conviction.worker for conviction in line.convicted]] = EXPELLED
    return states


def draw_timeline(
    spec: Spec,
    metrics: Sequence[Metrics],
    attackers: Collection[int],
    stalls: Sequence[Stall],
    void: bool,
    uncommitted: Sequence[Convicted] = (),
    release: Release = Release.THIS,
) -> Figure:
    guilty = set(attackers)
    order = sorted(range(spec.workers), key=lambda worker: (worker not in guilty, worker))
    row_of = {worker: row for row, worker in enumerate(order)}
    states = worker_states(spec, metrics)[:, order]
    stretch, bunch = -(-len(metrics) // MAX_COLUMNS), -(-spec.workers // MAX_ROWS)
    states = np.maximum.reduceat(states, np.arange(0, len(metrics), stretch), axis=0)
    states = np.maximum.reduceat(states, np.arange(0, spec.workers, bunch), axis=1).T

    names_all = spec.workers <= MAX_NAMED_ROWS and release > Release.V0_7
    figure = Figure(figsize=(10.5, max(3.2, 1.2 + ROW_INCHES * spec.workers) if names_all else 4.2))
    axes = figure.subplots()
    extent = (0.5, states.shape[1] * stretch + 0.5, states.shape[0] * bunch - 0.5, -0.5)
    colours = ListedColormap(list(STATES.values()))
    axes.imshow(states, colours, vmin=0, vmax=UNCAUGHT, aspect="auto", interpolation="nearest", extent=extent)
    keys: list[Artist] = [
        Patch(facecolor=colour, edgecolor="#999999", linewidth=0.4, label=label)
        for state, (label, colour) in enumerate(STATES.items())
        if state in states
    ]
    convicted = [*(c for line in metrics for c in line.convicted), *uncommitted]
    if convictions := [(min(c.step, len(metrics) + 0.5), row_of[c.worker]) for c in convicted]:
        steps, rows = zip(*convictions, strict=True)
        marker, label = ("o", "void conviction") if void else ("x", "convicted")
        keys += axes.plot(
            steps, rows, marker, color="black", fillstyle="none", markersize=4, label=label, clip_on=False
        )
    if stalls:
        stalled_after = sorted({stall.step + 0.5 for stall in stalls})
        axes.vlines(stalled_after, -0.5, spec.workers - 0.5, colors=STALL_COLOUR, linestyles="--", lw=1)
        keys.append(Line2D([], [], color=STALL_COLOUR, linestyle="--", label="stall"))
    ticks = range(0, spec.workers, 1 if names_all else -(-spec.workers // MAX_TICKS))
    axes.set_yticks(ticks, [str(order[row]) for row in ticks])
    tick_steps(axes, MAX_TICKS)
    axes.set(xlim=(0.5, len(metrics) + 0.5), ylim=(spec.workers - 0.5, -0.5), xlabel="step")
    axes.set(
        title="Strikes, convictions and stalls", ylabel="worker, attackers first" if guilty else "worker"
    )
    axes.grid(visible=False)
    figure.legend(handles=keys, loc="outside lower center", ncols=len(keys))
    return figure
