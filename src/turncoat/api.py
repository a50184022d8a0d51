"""The Python interface: an `Experiment` is run or simulated, and gives a `Run` or several `Runs`.

Training happens in other processes, so nothing here changes the settings of the caller's PyTorch, and
a notebook gets the same bits as the command line.
"""

import copy
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, overload

import msgspec
import numpy as np
import pandas as pd

from turncoat.bundle.planned import PLANNED_FILE
from turncoat.client.client import Client
from turncoat.launch import local
from turncoat.process.clean_process import run_apart
from turncoat.protocol.manifest import read_manifest
from turncoat.replay.branching import Fork
from turncoat.replay.rebuild import inputs_of, state_after
from turncoat.replay.variables import blaming_variables
from turncoat.report.compare import make_grids
from turncoat.report.contents import gather
from turncoat.report.exports import export
from turncoat.report.page import write_report
from turncoat.report.runs import planned_files, read_run
from turncoat.report.tables import grid_rows, run_rows, step_rows
from turncoat.results import files as results
from turncoat.results.events import Event, read_events
from turncoat.results.files import Summary
from turncoat.results.suspicions import read_suspicions
from turncoat.simulate.batch import simulate_all
from turncoat.simulate.command import simulate
from turncoat.spec import Spec, SpecError, read_toml
from turncoat.spec.sweep import expand, is_sweep, override_all, unkeyed_name
from turncoat.training.state import MODEL_ROW
from turncoat.training.stored import read_description

if TYPE_CHECKING:
    import torch

AnyPath = Path | str
From = tuple["AnyPath | Run", int] | None


class Experiment:
    """A spec or a sweep. Each keyword is a key or a table of a spec file.

    Its shape is checked at once, and its names and settings before it starts. Files that it names lie
    relative to `base`.
    """

    def __init__(self, base: AnyPath = ".", /, **tables: Any) -> None:
        self._base = Path(base).absolute()
        self._tables = copy.deepcopy(tables)
        self._cells = expand(self._tables, self._base)

    @classmethod
    def load(cls, path: AnyPath) -> "Experiment":
        return cls(Path(path).parent, **read_toml(Path(path)))

    def set(self, changes: Mapping[str, Any] | None = None, /, **more: Any) -> "Experiment":
        """A copy with some keys changed, as by `--set`: `set({"defense.name": "median"}, seed=2)`."""
        tables = copy.deepcopy(self._tables)
        override_all(tables, {**(changes or {}), **more}.items())
        return Experiment(self._base, **tables)

    @property
    def spec(self) -> Spec:
        if is_sweep(self._tables):
            raise SpecError("sweep", f"makes this {len(self._cells)} experiments. Use .sweep() or .submit().")
        return self._cells[0].spec

    @property
    def specs(self) -> list[Spec]:
        """One for each cell of a sweep."""
        return [cell.spec for cell in self._cells]

    def simulate(self, out: AnyPath, cores: int | None = None, start: From = None) -> "Run":
        """Run, resume or extend it with no cluster. `start` is a run and a step to branch off."""
        return _ended(
            out, simulate(self.spec, self._base, Path(out).absolute(), cores=cores, fork=_fork(start))
        )

    def run(self, out: AnyPath, machines: int | None = None, start: From = None) -> "Run":
        """The same on a cluster that starts and stops on this computer."""
        return _ended(out, local.run(self.spec, self._base, Path(out), machines, fork=_fork(start)))

    def sweep(self, out: AnyPath, cores: int | None = None) -> "Runs":
        """Run or resume every cell with no cluster."""
        endings = simulate_all(self._cells, self._base, Path(out).absolute(), cores, tables=self._tables)
        for ending in endings:
            _warn_unless_finished(unkeyed_name(ending.cell.spec), ending.state, ending.reason)
        return Runs(*(ending.folder for ending in endings if ending.has_run), Path(out, PLANNED_FILE))

    def submit(self, client: Client, key: str | None = None, machines: int | None = None) -> list[str]:
        """Queue it on a shared cluster, and return the ids of its jobs."""
        return client.submit_all(self.specs, self._base, key, machines)

    def __repr__(self) -> str:
        return f"Experiment({', '.join(f'{key}={value!r}' for key, value in self._tables.items())})"


class Run:
    """The results in a run's folder. Each property reads the files anew, so a live run can be watched."""

    def __init__(self, folder: AnyPath) -> None:
        self.folder = Path(folder).absolute()
        read_run(self.folder)

    @property
    def spec(self) -> Spec:
        return read_run(self.folder).spec

    @property
    def summary(self) -> results.Summary | None:
        """None until the run has ended."""
        return read_run(self.folder).summary

    @property
    def metrics(self) -> pd.DataFrame:
        """A row for each step, indexed by it. NaN means not measured."""
        columns = read_run(self.folder).manifest.columns
        rows = list(step_rows(results.read_metrics(self.folder), columns))
        return _frame(rows, results.Metrics, [each.name for each in columns]).set_index("step")

    @property
    def suspicion(self) -> pd.DataFrame:
        """The defense's `score` and whether it `flagged`, for each `step` and admitted `worker`."""
        return pd.DataFrame(read_suspicions(self.folder))

    @property
    def convictions(self) -> pd.DataFrame:
        summary = self.summary
        if summary is None:
            so_far = [found for line in results.read_metrics(self.folder) for found in line.convicted]
            return _frame(msgspec.to_builtins(so_far), results.Caught)
        return _frame(msgspec.to_builtins(summary.convicted), results.Caught)

    @property
    def events(self) -> pd.DataFrame:
        """Changes of state, stalls among them, and faults."""
        return _frame(msgspec.to_builtins(read_events(self.folder)), Event)

    def state_dict(self, step: int | None = None) -> "dict[str, torch.Tensor]":
        """The model after a step, by default the last. Step 0 is the initial model."""
        from turncoat.training.state_dicts import packed_state_dict, unpacked

        step = len(results.read_steps(self.folder)) if step is None else int(step)
        bundle = self.folder / results.BUNDLE
        with blaming_variables(self.folder):
            state = state_after(self.folder, step)
            packed = run_apart(
                packed_state_dict, bundle, read_manifest(bundle)[0].files, state[MODEL_ROW].data
            )
        return {name: unpacked(entry) for name, entry in packed}

    def inputs(self, step: int, workers: Iterable[int] | None = None) -> "dict[int, torch.Tensor]":
        """What each worker admitted to a step had sent, as the defense got it. By default that of all."""
        import torch

        with blaming_variables(self.folder):
            found = inputs_of(self.folder, int(step), None if workers is None else set(map(int, workers)))
        return {worker: torch.from_numpy(vector) for worker, vector in found.items()}

    def test_set(self) -> "tuple[torch.Tensor, torch.Tensor]":
        """The test examples and their labels, as the model and the loss got them."""
        import torch

        from turncoat.training.data.shards import Shards

        bundle = self.folder / results.BUNDLE
        files = read_manifest(bundle)[0].files
        shards = Shards(bundle, read_description(bundle, files), files)
        x, y = shards.test(np.arange(shards.test_count))
        return torch.from_numpy(x), torch.from_numpy(y)

    def verify(self, steps: Sequence[int] | None = None) -> bool:
        """What `turncoat verify` does. It prints what it finds."""
        from turncoat.report.sweep_check import verify_reported_run  # loads Matplotlib

        return verify_reported_run(self.folder, steps)

    def report(self, out: AnyPath | None = None) -> Path:
        return write_report([self.folder], Path(out or self.folder / "report.html"))

    def export(self, out: AnyPath) -> list[Path]:
        """Write the files of `turncoat report --export` into a folder."""
        return export([self.folder], Path(out))

    def __repr__(self) -> str:
        return f"Run({str(self.folder)!r})"


class Runs(Sequence[Run]):
    """Several runs, found in or below the given folders, in the order of a report."""

    def __init__(self, *folders: AnyPath | Run) -> None:
        given = [folder.folder if isinstance(folder, Run) else Path(folder).absolute() for folder in folders]
        self._folders = [run.folder for run in gather(given).begun]
        self._sources = [*self._folders, *planned_files(given)]

    def __len__(self) -> int:
        return len(self._folders)

    @overload
    def __getitem__(self, index: int) -> Run: ...
    @overload
    def __getitem__(self, index: slice) -> list[Run]: ...
    def __getitem__(self, index: int | slice) -> Run | list[Run]:
        return list(map(Run, self._folders[index])) if isinstance(index, slice) else Run(self._folders[index])

    def __iter__(self) -> Iterator[Run]:
        return map(Run, self._folders)

    @property
    def summaries(self) -> pd.DataFrame:
        """A row for each run: its attack, defense, seed and summary, and each other key that varies."""
        contents = gather(self._sources)
        rows = zip(contents.runs, run_rows(contents.runs, contents.places), strict=True)
        by_folder = {run.folder: row for run, row in rows}
        return pd.DataFrame([by_folder[folder] for folder in self._folders])

    @property
    def table(self) -> pd.DataFrame:
        """The mean and spread over seeds, with a row for each variant, attack, defense and measure."""
        contents = gather(self._sources)
        return pd.DataFrame(grid_rows(make_grids(contents.runs, contents.places)))

    @property
    def metrics(self) -> pd.DataFrame:
        """Every run's metrics, indexed by its row in `summaries` and by step."""
        return pd.concat({index: run.metrics for index, run in enumerate(self)}, names=["run"])

    def report(self, out: AnyPath = "report.html") -> Path:
        return write_report(self._sources, Path(out))

    def export(self, out: AnyPath) -> list[Path]:
        """Write the files of `turncoat report --export` into a folder."""
        return export(self._sources, Path(out))

    def __repr__(self) -> str:
        return f"<{len(self)} runs>"


def _frame(
    rows: list[dict[str, Any]], kind: type[msgspec.Struct], metrics: Sequence[str] = ()
) -> pd.DataFrame:
    """A column of numbers stays numeric even if it has no value."""
    types = {field.name: field.type for field in msgspec.structs.fields(kind) if field.name != "metrics"}
    types |= dict.fromkeys(metrics, float | None)
    frame = pd.DataFrame(rows, columns=list(types))
    return frame.astype({name: float for name in types if types[name] == float | None})


def _fork(start: From) -> Fork | None:
    if start is None:
        return None
    run, step = start
    return Fork(run.folder if isinstance(run, Run) else Path(run).resolve(), int(step))


def _ended(out: AnyPath, summary: Summary) -> Run:
    """After an extension that has failed, the folder has the earlier summary."""
    _warn_unless_finished(summary.name, summary.state, summary.reason)
    return Run(out)


def _warn_unless_finished(name: str, state: str, reason: str) -> None:
    if state != "finished":
        warnings.warn(f'"{name}" {state}: {reason}', RuntimeWarning, stacklevel=3)
