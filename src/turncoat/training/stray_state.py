"""Refuses a plug-in whose result depends on its earlier calls.

Workers, referees, the scorer and `verify` have each made other calls before. So one call is made in two
forks with different pasts. A cache passes, since it changes no result. State that no trial meets is left to
the sample that a new process repeats (worker/sample.py).
"""

import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
import torch
from torch import Tensor

from turncoat.spec.errors import PluginError, SpecError
from turncoat.spec.layout import Floats
from turncoat.spec.plugins import module_of, plugin_errors
from turncoat.spec.schema import WorkerSpec
from turncoat.spec.seeds import derive, generator
from turncoat.training.forked import in_fork
from turncoat.training.network import Network
from turncoat.training.own_step import OwnStep
from turncoat.training.randomness import seeded
from turncoat.training.traces import changed, module_traces
from turncoat.training.vetting import loose_attributes

SHOWN_NAMES = 3
PERIODS = 2, 3, 4, 5, 7, 8, 10, 16, 20, 25, 50, 100, 200, 250, 500, 1000, 2000, 5000, 10_000


def what_remembers(
    call: Callable[[], object], pasts: Sequence[Callable[[], object]], traces: Callable[[], dict[str, object]]
) -> str:
    """The names of what makes `call` differ after any of the `pasts`, or nothing.

    A call that fails, or differs without any past, is left to the checks that name those causes.
    """

    def after(past: Callable[[], object] = lambda: None) -> tuple[str, list[str]]:
        def tried() -> tuple[str, list[str]]:
            before = traces()
            with suppress(PluginError, SpecError), plugin_errors():
                past()
                return repr(call()), changed(before, traces())
            return "", []

        return in_fork(tried, tuple[str, list[str]])

    alone = after()[0]
    for result, names in map(after, pasts if alone else ()):
        if result not in ("", alone) and after()[0] == alone:
            return ", ".join(names[:SHOWN_NAMES]) or "its code"
    return ""


def _passes(
    network: Network, batch: Sequence[Tensor], other: Sequence[Tensor]
) -> tuple[Callable[[], object], Callable[[], object]]:
    """The scorer's, and a worker's, which is on other examples and has another seed."""
    statistics = network.statistics.values()

    def score() -> tuple[bytes, float]:
        """Not the test loss, which may add a term that only training passes set."""
        network.statistics.load(statistics)
        with seeded(derive(0, "score")):
            with network.evaluating():
                logits = derive(network.logits(batch[0].clone()).detach().float().numpy().tobytes())
            return logits, network.loss(*map(Tensor.clone, batch)).item()

    def train() -> float:
        network.statistics.load(statistics)
        with seeded(derive(0, "train")):
            return network.loss(*map(Tensor.clone, other)).item()

    return score, train


def what_network_remembers(network: Network, batch: Sequence[Tensor], other: Sequence[Tensor]) -> str:
    """For one that has made no pass yet."""
    score, train = _passes(network, batch, other)
    return what_remembers(score, [train], partial(loose_attributes, network.module))


def what_outlasts_weights(network: Network, batch: Sequence[Tensor], other: Sequence[Tensor]) -> str:
    """Likewise, at other weights. The scorer has made no pass, and a worker one at the earlier weights."""
    score, train = _passes(network, batch, other)
    first, traces = [each.data for each in network.parameters], partial(loose_attributes, network.module)

    def moved(call: Callable[[], object]) -> object:
        with seeded(derive(0, "move")):
            for parameter, old in zip(network.parameters, first, strict=True):
                parameter.data = old + torch.randn_like(old) * (old.abs().mean() + 0.01) / 4
        network.note_new_weights()
        return call()

    in_scores = what_remembers(partial(moved, score), [partial(moved, train)], traces)
    return in_scores or what_remembers(partial(moved, train), [train], traces)


def round_steps(steps: int) -> list[int]:
    """A few of a run's own, such that each usual period which it outlasts divides one."""
    found: list[int] = []
    for period in (each for each in PERIODS if each < steps):
        if fits := [index for index, step in enumerate(found) if math.lcm(step, period) < steps]:
            found[fits[0]] = math.lcm(found[fits[0]], period)
        else:
            found.append(period)
    return found


def refuse_remembering_step(
    table: WorkerSpec, base: Path, model: Floats, sizes: Sequence[int], steps: int
) -> None:
    own, slots = OwnStep(table, base, sizes, b""), np.zeros((table.slots, len(model)), np.float32)

    def send(step: int, worker: int) -> bytes:
        gradient = generator(step, "trial", worker).normal(0, 0.01, len(model)).astype(np.float32)
        kept = own.apply(gradient, model - gradient, step, worker, slots)
        return derive(gradient.tobytes(), kept.tobytes())

    def earlier(first: int) -> None:
        for step in (first, first + 1):
            send(step, 1), send(step, 0)

    traces = partial(module_traces, module_of(base / str(table.file)))
    for first in (1, *round_steps(steps)):
        if names := what_remembers(partial(send, first + 2, 0), [partial(earlier, first)], traces):
            advice = "Keep that in `slots`."
            raise SpecError(
                "worker.file", f"send() keeps state in {names}, which no audit can follow. {advice}"
            )
