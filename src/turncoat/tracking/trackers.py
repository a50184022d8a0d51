"""The three trackers, each behind `Tracker`. Their libraries load only when one is opened."""

import os
import re
from collections.abc import Callable
from itertools import islice
from pathlib import Path
from typing import Protocol

from turncoat.report import tensorboard
from turncoat.report.live import Stretch

PROJECT = "turncoat"  # unless the tracker's own variable names one
MLFLOW_METRICS, MLFLOW_PARAMS, MLFLOW_CHARS = 1000, 100, 250  # the most in a request, and in a name
ID_TAG, SENT_METRIC = "turncoat.id", "step"


class Tracker(Protocol):
    has_steps: int  # when it was opened

    def send(self, stretch: Stretch) -> None: ...
    def close(self, has_finished: bool) -> None: ...


class WandB:
    def __init__(self, identity: str, run: Stretch, root: Path) -> None:
        import wandb

        self._run = wandb.init(
            id=identity,
            name=run.name,
            config=run.settings,
            project=os.environ.get("WANDB_PROJECT", PROJECT),
            dir=os.environ.get("WANDB_DIR", root),
            resume="allow",
            reinit="create_new",
            settings=wandb.Settings(console="off"),
        )
        self.has_steps = max(0, self._run.step - 1)

    def send(self, stretch: Stretch) -> None:
        for point in stretch.points:
            self._run.log(point.values, step=point.step, commit=True)

    def close(self, has_finished: bool) -> None:
        self._run.finish(exit_code=int(not has_finished))


class MLflow:
    def __init__(self, identity: str, run: Stretch, root: Path) -> None:
        from mlflow import MlflowClient
        from mlflow.entities import Param

        self._client = client = MlflowClient()
        name = os.environ.get("MLFLOW_EXPERIMENT_NAME", PROJECT)
        known = client.get_experiment_by_name(name)
        experiment = known.experiment_id if known else client.create_experiment(name)
        found = client.search_runs([experiment], f"tags.`{ID_TAG}` = '{identity}'")
        stored = (
            found[0] if found else client.create_run(experiment, tags={ID_TAG: identity}, run_name=run.name)
        )
        self._id, self.has_steps = stored.info.run_id, int(stored.data.metrics.get(SENT_METRIC, 0))
        client.update_run(self._id, "RUNNING")
        named = {_mlflow_name(key): str(value) for key, value in run.settings.items()}
        new = (
            Param(key, value) for key, value in named.items() if key not in stored.data.params
        )  # none can change
        while params := list(islice(new, MLFLOW_PARAMS)):
            client.log_batch(self._id, params=params)

    def send(self, stretch: Stretch) -> None:
        from mlflow.entities import Metric

        metrics = (
            Metric(_mlflow_name(name), value, int(1000 * point.time), point.step)
            for point in stretch.points
            for name, value in (point.values | {SENT_METRIC: point.step}).items()
        )
        while batch := list(islice(metrics, MLFLOW_METRICS)):
            self._client.log_batch(self._id, metrics=batch)

    def close(self, has_finished: bool) -> None:
        self._client.set_terminated(self._id, "FINISHED" if has_finished else "FAILED")


def _mlflow_name(name: str) -> str:
    return re.sub(r"[^\w. -]", "_", name)[:MLFLOW_CHARS]


class TensorBoard:
    has_steps = 0  # it writes its file anew, and so never has a step twice

    def __init__(self, identity: str, run: Stretch, root: Path) -> None:
        folder = root / tensorboard.FOLDER / tensorboard.folder_name(identity[:8], [run.name])
        folder.mkdir(parents=True, exist_ok=True)
        self._file = tensorboard.EventFile(folder / tensorboard.FILE_NAME)

    def send(self, stretch: Stretch) -> None:
        self._file.write(stretch)

    def close(self, has_finished: bool) -> None:
        self._file.close()


TRACKERS: dict[str, Callable[[str, Stretch, Path], Tracker]] = {
    "wandb": WandB,
    "mlflow": MLflow,
    "tensorboard": TensorBoard,
}
