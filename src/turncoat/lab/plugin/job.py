"""An `InputJob` in an attack's process. The model and its gradients stay in the worker's."""

from collections.abc import Callable
from functools import cached_property, partial
from typing import Any

import numpy as np

from turncoat.lab.attacks.base import Tamper
from turncoat.plugins import server
from turncoat.spec.layout import Bytes, Floats, Layout
from turncoat.training.randomness import carried_states, take_carried
from turncoat.worker.hooks import InputJob

FETCHED = "model", "parent", "state", "crafted"


def _fetched(name: str) -> Any:
    return cached_property(lambda job: job.task.fetch(name))


class Job(InputJob):
    """An array is fetched when it is first read, and goes back by its name."""

    task: Any
    model, parent, state, crafted = map(_fetched, FETCHED)

    @classmethod
    def of(cls, layout: dict[str, Any], classes: int, **plain: Any) -> "Job":
        job, task = cls.__new__(cls), Task(Layout(**layout), classes, plain)
        vars(job).update(plain, task=task, out=np.zeros(task.layout.input_bytes, np.uint8))
        return job

    def __post_init__(self) -> None:
        """For a copy. The worker knows what no parent means."""

    @property
    def write_scaled(self) -> Callable[[float, Tamper | None], float] | None:
        """The worker can do that with no array fetched, unless the plug-in has changed the job."""
        given = vars(self).keys() - {"task", "out"}
        is_as_given = all(vars(self)[name] is self.task.given.get(name, self) for name in given)
        return self._write_scaled if is_as_given else None

    def _write_scaled(self, factor: float, tamper: Tamper | None) -> float:
        self.out[:], loss = _ask("write_scaled", factor, tamper=tamper)
        return float(loss)


class Task:
    def __init__(self, layout: Layout, classes: int, given: dict[str, Any]) -> None:
        self.layout, self.classes, self.given = layout, classes, given

    def fetch(self, name: str) -> Any:
        value = self.given[name] = server.ask("fetch", name)
        for array in value if isinstance(value, list) else [value] * (value is not None):
            array.flags.writeable = False
        return value

    def _named(self, array: object) -> object:
        return next((name for name in ("model", "parent") if self.given.get(name, self) is array), array)

    def compute_input(
        self,
        model: Floats,
        step: int,
        worker: int,
        parent: Bytes | None,
        out: Bytes,
        tamper: Tamper | None = None,
    ) -> float:
        out[:], loss = _ask(
            "compute_input", self._named(model), step, worker, self._named(parent), tamper=tamper
        )
        return float(loss)

    def gradient(
        self, model: Floats, step: int, worker: int, tamper: Tamper | None = None
    ) -> tuple[Any, ...]:
        return tuple(_ask("gradient", self._named(model), step, worker, tamper=tamper))

    def encode(self, gradient: Floats, step: int, worker: int, parent: Bytes | None, out: Bytes) -> None:
        out[:] = server.ask("encode", gradient, step, worker, self._named(parent))

    def batch(self, step: int, worker: int) -> tuple[Any, ...]:
        return tuple(server.ask("batch", step, worker))


def _ask(name: str, *arguments: object, tamper: Tamper | None) -> Any:
    """The global generators go along, so that both sides draw as in one process."""
    offers = {"tamper": partial(_tampered, tamper)} if tamper else None
    result, states = server.ask("task", name, carried_states(), bool(tamper), *arguments, offers=offers)
    take_carried(states)
    return result


def _tampered(tamper: Tamper, x: Any, y: Any, states: Any) -> object:
    take_carried(states)
    return tuple(tamper(x, y)), carried_states()
