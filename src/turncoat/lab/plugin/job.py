"""An `InputJob` in an attack's process. The model and its gradients stay in the worker's."""

from collections.abc import Callable
from functools import cached_property, partial
from typing import Any

from turncoat.lab.attacks.base import Tamper
from turncoat.plugins import server
from turncoat.spec.layout import Bytes, Floats, Layout
from turncoat.training.data.poisoning import knowing
from turncoat.training.randomness import carried_states, take_carried
from turncoat.worker.hooks import InputJob

FETCHED = "model", "parent", "state", "crafted"


def _fetched(name: str) -> Any:
    return cached_property(lambda job: job.task.fetch(name))


class RemoteInputJob(InputJob):
    """An array is fetched when it is first read, and goes back by its name."""

    task: Any
    model, parent, state, crafted = map(_fetched, FETCHED)

    @classmethod
    def of(cls, task: "RemoteTask", out: Bytes) -> "RemoteInputJob":
        vars(job := cls.__new__(cls)).update(task.given, task=task, out=out)
        return job

    def __post_init__(self) -> None:
        """For a copy. The worker knows what no parent means."""

    @property
    def write_scaled(self) -> Callable[[float, Tamper | None], float] | None:
        """The worker can do that with no array fetched, unless the plug-in has changed the job."""
        given = vars(self).keys() - {"task", "out"}
        is_as_given = all(vars(self)[name] is self.task.given.get(name, self) for name in given)
        return partial(self.task.write, self.out, "write_scaled") if is_as_given else None


class RemoteTask:
    """For one request. The hook is called twice, and the worker computes the same thing only once."""

    def __init__(self, layout: dict[str, Any], classes: int, given: dict[str, Any]) -> None:
        self.layout, self.classes, self.given = Layout(**layout), classes, given
        self._known: dict[tuple[object, ...], list[Any]] = {}  # an array, a loss and the generators' states
        self._lent: list[Any] | None = None  # the one whose array lasts only until the next question

    def fetch(self, name: str) -> Any:
        value = self.given[name] = self._ask("fetch", name)
        for array in value if isinstance(value, list) else [value] * (value is not None):
            array.flags.writeable = False
        return value

    def compute_input(
        self,
        model: Floats,
        step: int,
        worker: int,
        parent: Bytes | None,
        out: Bytes,
        tamper: Tamper | None = None,
    ) -> float:
        return self.write(out, "compute_input", model, step, worker, parent, tamper)

    def gradient(
        self, model: Floats, step: int, worker: int, tamper: Tamper | None = None
    ) -> tuple[Floats, float]:
        gradient, loss = self._compute("gradient", model, step, worker, tamper)
        return gradient.copy(), loss

    def encode(self, gradient: Floats, step: int, worker: int, parent: Bytes | None, out: Bytes) -> None:
        self.write(out, "encode", gradient, step, worker, parent, None)

    def batch(self, step: int, worker: int) -> tuple[Any, ...]:
        return tuple(self._ask("batch", step, worker))

    def write(self, out: Bytes, *question: Any) -> float:
        out[:], loss = self._compute(*question)
        return loss

    def _compute(self, *question: Any) -> tuple[Any, float]:
        """The last argument is a `tamper`. Both sides draw from the global generators as in one process."""
        question, tamper = tuple(map(self._named, question[:-1])), question[-1]
        is_plain = not tamper and all(isinstance(each, str | int | float | None) for each in question)
        if not (is_plain and (answer := self._known.get(question))):
            answer = self._ask("task", bool(tamper), *question, tamper=tamper)
            if is_plain:
                self._known[question] = self._lent = answer
        array, loss, states = answer
        if states:
            take_carried(states)
        return array, loss

    def _ask(self, name: str, *arguments: object, tamper: Tamper | None = None) -> Any:
        if self._lent:
            self._lent[0], self._lent = self._lent[0].copy(), None
        return server.ask(name, *arguments, offers={"tamper": partial(_tampered, tamper)} if tamper else None)

    def _named(self, array: object) -> object:
        return next((name for name in ("model", "parent") if self.given.get(name, self) is array), array)


def _tampered(tamper: Tamper, x: Any, y: Any, states: Any, facts: list[Any]) -> object:
    take_carried(states)
    with knowing(facts):
        return tuple(tamper(x, y)), carried_states()
