"""The yardstick for a step: the same workers computing plain PyTorch gradients, and nothing else.

There is one forked, single-threaded process for each worker, as in a run, with the same kernels and
the same allocator settings. A step wakes them all and ends when the last has answered.

The gradients are bound by memory, so their time follows the machine's other tenants from second to second.
A slow spell would flatter every ratio, so the fastest stretch counts (journal/any-model-input.md).
"""

import os
import time
from collections.abc import Callable
from functools import partial
from itertools import count
from pathlib import Path

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from turncoat.process.clean_process import Crashed, run_apart, watched
from turncoat.system.processes import fork, raise_open_files_limit

WARM_UP_STEPS = 3
STRETCH_STEPS = 5
LEAST_STEPS = 10
LEAST_S = 6.0
DONE, FAILED = b"+", b"-"


def time_bare_gradients(bundle: Path) -> float:
    """The median seconds for a step, in the fastest stretch of steps."""
    times = sliding_window_view(run_apart(_time_steps, bundle), STRETCH_STEPS)
    return float(np.median(times, axis=1).min())


def _time_steps(bundle: Path) -> list[float]:
    from turncoat.training.task import Task  # loads PyTorch

    task = Task(bundle)
    task.bare_gradient(1, 0)  # before the fork, so that all share one copy of the weights
    return time_steps(task.layout.slices, task.bare_gradient, LEAST_S)


def time_steps(workers: int, work: Callable[[int, int], object], least_s: float) -> list[float]:
    """Seconds for each of some steps, in which a process for each worker calls `work(step, worker)`.

    The processes last as long as this one.
    """
    raise_open_files_limit()
    answers, answer = os.pipe()

    def serve(worker: int, hear: int) -> None:
        try:
            for step in count(1):
                os.read(hear, 1)
                work(step, worker)
                os.write(answer, DONE)
        finally:
            os.write(answer, FAILED)

    bells = []
    for worker in range(workers):
        hear, bell = os.pipe()
        fork(partial(serve, worker, hear))
        os.close(hear)
        bells.append(bell)

    times: list[float] = []
    while len(times) < WARM_UP_STEPS + LEAST_STEPS or sum(times[WARM_UP_STEPS:]) < least_s:
        with watched():
            times.append(_time_step(bells, answers))
    return times[WARM_UP_STEPS:]


def _time_step(bells: list[int], answers: int) -> float:
    began = time.perf_counter()
    for bell in bells:
        os.write(bell, DONE)
    heard = b""
    while len(heard) < len(bells):
        heard += os.read(answers, len(bells))
        if FAILED in heard:
            raise Crashed("a process of the baseline failed")
    return time.perf_counter() - began
