"""The gradient and the loss on the root set, by which some defenses judge the inputs.

A built-in model on portable instructions is computed in this process, and any other in one of its own.
"""

import math
import threading
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import numpy as np

from turncoat.process.clean_process import Crashed, Killed, watched
from turncoat.process.lasting import LastingProcess
from turncoat.spec import PluginError, Spec
from turncoat.spec.layout import Floats
from turncoat.system import floats

if TYPE_CHECKING:
    from turncoat.training.task import Task

T = TypeVar("T")


class Root:
    """Any thread may ask. With a root set, making one loads PyTorch, which takes seconds."""

    def __init__(self, spec: Spec, bundle: Path, digests: dict[str, bytes], size: int) -> None:
        self._bundle, self._digests, self._size = bundle, digests, size
        self._process, self._turn = LastingProcess(), threading.Lock()
        self._task = _new_task(bundle, digests) if size and not spec.keeps_model_apart else None
        if size and spec.keeps_model_apart:
            self._process.call(_load, bundle, digests, floats.usual)

    def gradient(self, model: Floats, step: int) -> Floats:
        if self._task is not None:
            with self._turn:
                gradient = self._task.root_gradient(model, step, self._size)
        else:
            gradient = np.frombuffer(self._ask(_gradient, model, step), np.float32).copy()
        # That of a model which has diverged gives no direction.
        return gradient if np.isfinite(gradient).all() else np.zeros_like(gradient)

    def loss(self, model: Floats, parameters: Floats) -> float:
        """With the running statistics of `model`. It is infinite where it is not finite."""
        changed = np.concatenate([parameters, model[len(parameters) :]])
        if self._task is not None:
            with self._turn:
                loss = self._task.root_loss(changed, self._size)
        else:
            loss = self._ask(_loss, changed)
        return loss if math.isfinite(loss) else math.inf

    def close(self) -> None:
        self._process.close()

    def _ask(self, work: Callable[..., T], model: Floats, *step: int) -> T:
        try:
            return self._process.call(
                work, self._bundle, self._digests, floats.usual, model.data, *step, self._size
            )
        except Killed:
            raise
        except Crashed as error:
            raise PluginError(f"The model's pass on the root set failed: {error}") from error


def _new_task(bundle: Path, digests: dict[str, bytes]) -> "Task":
    from turncoat.training.task import Task  # loads PyTorch

    return Task(bundle, digests)


_tasks: dict[Path, "Task"] = {}  # in the process of a researcher's model


def _load(bundle: Path, digests: dict[str, bytes], mode: bytes) -> None:
    if bundle not in _tasks:
        floats.make_usual(mode)
        with watched():
            _tasks[bundle] = _new_task(bundle, digests)


def _gradient(
    bundle: Path, digests: dict[str, bytes], mode: bytes, model: bytes, step: int, size: int
) -> bytes:
    _load(bundle, digests, mode)
    with watched():
        return _tasks[bundle].root_gradient(np.frombuffer(model, np.float32), step, size).tobytes()


def _loss(bundle: Path, digests: dict[str, bytes], mode: bytes, model: bytes, size: int) -> float:
    _load(bundle, digests, mode)
    with watched():
        return _tasks[bundle].root_loss(np.frombuffer(model, np.float32), size)
