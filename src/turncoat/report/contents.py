"""What a report holds, apart from how it is laid out: its runs, grids and named figures."""

import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from matplotlib.figure import Figure

from turncoat.report.compare import Grid, make_grids
from turncoat.report.curves import Scale, charts_for, scale_of
from turncoat.report.figures import draw_chart, draw_panels
from turncoat.report.labels import Place, label_order, place_runs, variant_order
from turncoat.report.runs import StoredRun, find_runs
from turncoat.report.timeline import draw_timeline
from turncoat.results.files import read_metrics
from turncoat.results.stalls import read_stalls
from turncoat.spec import SpecError

MAX_DETAILED_RUNS = 4  # beyond this, a run gets a row and no figures of its own
MAX_DRAWN_GRIDS = 6  # beyond this, a grid gets tables and no curves
PANELS: dict[str, tuple[str, Scale]] = {
    "accuracy": ("Test accuracy", "share"),
    "backdoor_rate": ("Backdoor success", "share"),
    "train_loss": ("Training loss", "log"),
    "distance": ("Distance of the aggregate from the honest mean", "log"),
    "attacker_weight": ("Attackers' weight in the aggregate", "share"),
}

Drawing = tuple[str, Figure]  # a name that is safe for a file, and the figure


@dataclass(frozen=True)
class Contents:
    runs: list[StoredRun]  # those that never began come last
    places: list[Place]
    grids: list[Grid]  # as they are laid out to be read. None for a single run

    @property
    def variants(self) -> list[Grid]:
        """Whose columns are always defenses."""
        return make_grids(self.runs, self.places) if self.grids else []

    @property
    def detailed(self) -> list[StoredRun]:
        return self.begun if len(self.runs) <= MAX_DETAILED_RUNS else []

    @property
    def begun(self) -> list[StoredRun]:
        return [run for run in self.runs if not run.planned]

    def run_prefix(self, index: int) -> str:
        """What the names of a run's files start with."""
        return f"run{index + 1}-" if len(self.runs) > 1 else ""

    def grid_prefix(self, index: int) -> str:
        return f"grid{index + 1}-" if len(self.grids) > 1 else "grid-"

    def run_figures(self, index: int) -> Iterator[Drawing]:
        run, prefix = self.runs[index], self.run_prefix(index)
        if metrics := read_metrics(run.folder):
            struck = (worker for line in metrics for worker in line.struck)
            attackers = run.summary.attackers if run.summary else set(struck)
            stalls = read_stalls(run.folder)
            void = bool(run.summary and run.summary.void_convictions)
            yield (
                f"{prefix}timeline",
                draw_timeline(run.spec, metrics, attackers, stalls, void, run.uncommitted, run.reported_by),
            )
        curves = run.curves()
        for chart in charts_for(run.manifest.columns):
            if any(name in curves for name in chart.lines):
                yield prefix + next(iter(chart.lines)), draw_chart(chart, curves)

    def grid_figures(self, index: int) -> Iterator[Drawing]:
        if index < MAX_DRAWN_GRIDS:
            metrics = {
                each.name: (f"Test {each.name}", scale_of(each.column))
                for each in self.grids[index].measured()
                if each.column and not re.fullmatch(r"accuracy_\d+", each.name)
            }
            for name, (title, scale) in (metrics | PANELS).items():
                if figure := draw_panels(self.grids[index], name, title, scale):
                    yield f"{self.grid_prefix(index)}{name}-curves", figure


def gather(folders: Iterable[Path | str]) -> Contents:
    return arrange(find_runs(folders))


def arrange(found: Sequence[StoredRun]) -> Contents:
    if not found:
        raise SpecError("", "there is no run to report on.")
    placed = sorted(zip(found, place_runs(found), strict=True), key=lambda pair: _order(*pair))
    runs, places = [run for run, _ in placed], [place for _, place in placed]
    is_comparison = len(runs) > 1 or runs[0].planned
    return Contents(runs, places, make_grids(runs, places, to_read=True) if is_comparison else [])


def _order(run: StoredRun, place: Place) -> tuple[object, ...]:
    labels = variant_order(place.variant), label_order(place.attack), label_order(place.defense)
    return run.planned is not None, *labels, run.spec.seed
