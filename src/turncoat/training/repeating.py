"""Holds a plug-in to one result for the same arguments, whatever its process did before or does meanwhile.

Some calls are made again to check that. Once a call has left anything behind, every call is compared with
that of a copy that has just been loaded, which tells a cache from a memory.
"""

from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import cache, partial
from itertools import chain
from pathlib import Path
from types import ModuleType
from typing import Any, TypeVar

from numpy.typing import NDArray

from turncoat.kernels.parallel import parallel
from turncoat.spec.errors import PluginError
from turncoat.spec.plugins import modes_of, module_of, running
from turncoat.spec.seeds import derive
from turncoat.system.modes import current_modes, holding, loaded_torch, sharing, turn
from turncoat.system.plugin_calls import plugin_call
from turncoat.training.randomness import positions, seeded, undrawn
from turncoat.training.traces import changed, module_traces

T = TypeVar("T")
Array = NDArray[Any]
Seed = bytes | int  # of the global generators, with the step

FIRST_REPEATED = (1, 2, 4)  # among a process's calls of one sort
THEN_EVERY = 32
SHOWN_NAMES = 4


class Watch:
    """Says which of a plug-in's calls must be made again."""

    def __init__(self, traces: Callable[[], dict[str, object]]) -> None:
        self._traces, self._as_loaded = traces, traces()
        self.kept: list[str] = []  # the names of what has changed since
        self.calls: Counter[Hashable] = Counter()

    def is_due(self, sort: Hashable) -> bool:
        """Count a call that has just been made."""
        self.calls[sort] += 1
        self.kept = self.kept or changed(self._as_loaded, self._traces())
        return bool(self.kept) or self.calls[sort] in FIRST_REPEATED or not self.calls[sort] % THEN_EVERY


def loaded_anew(path: Path) -> ModuleType:
    """A copy of the plug-in, or the plug-in itself if its top level can run only once in a process."""
    with undrawn(), suppress(PluginError):
        return module_of(path, anew=True)
    return module_of(path)


class Function:
    """A plug-in's function, whose only memory is what it is given."""

    def __init__(self, path: Path, name: str, what: str, advice: str) -> None:
        """`what` it is, and the `advice`, are for the error if it does not repeat itself."""
        self._path, self._name, self._what, self._advice = path, name, what, advice
        self._module, self._modes = module_of(path), modes_of(path)
        self._watch = _watch_of(self._module)
        self.function = getattr(self._module, name)

    @contextmanager
    def _running(self, step: int, seed: Seed) -> Iterator[None]:
        with seeded(derive(seed, self._name, step)), running(self._modes):
            yield

    def call(self, make: Callable[[Any], Array], step: int, seed: Seed, twice: bool = False) -> Array:
        """The result of `make`, which calls the function that it is given.

        `twice` is for a result that nobody else may compute before it commits.
        """
        had_torch = loaded_torch()
        with self._running(step, seed):
            result = make(self.function)
        if loaded_torch() and not had_torch:  # the call imported it, and so found its generator unseeded
            return self.call(make, step, seed, twice)
        self._insist(make, result, step, seed, twice)
        return result

    def call_each(
        self, make: Callable[[int, Any], Array], step: int, seeds: Sequence[Seed]
    ) -> Sequence[Array]:
        """As `call` with each of the seeds and its index, on all cores."""
        with running(self._modes):
            results = side_by_side(
                lambda index: make(index, self.function),
                len(seeds),
                lambda index: self._running(step, seeds[index]),
            )
        self._insist(partial(make, 0), results[0], step, seeds[0])
        return results

    def _insist(
        self, make: Callable[[Any], Array], result: Array, step: int, seed: Seed, twice: bool = False
    ) -> None:
        with turn():
            if not ((is_due := self._watch.is_due(self._name)) or twice):
                return
            for module in (self._module, loaded_anew(self._path)) if is_due else (self._module,):
                with self._running(step, seed):
                    again = make(getattr(module, self._name))
                if again.tobytes() != result.tobytes():
                    raise self.wavers(step)

    def wavers(self, step: int) -> PluginError:
        kept = ", ".join(self._watch.kept[:SHOWN_NAMES])
        return PluginError(
            f"{self._what} does not repeat itself: {self._path.name} has two results for step {step}. "
            f"{f'It keeps state in {kept}. ' * bool(kept)}{self._advice}"
        )


@cache
def _watch_of(module: ModuleType) -> Watch:
    return Watch(lambda: module_traces(module))


def side_by_side(
    work: Callable[[int], T],
    count: int,
    alone: Callable[[int], AbstractContextManager[None]] | None = None,
    batches: Callable[[], Iterable[range]] | None = None,
) -> Sequence[T]:
    """`work` of each number below `count`, on all cores, for a thread that is `running` a plug-in.

    If the work turns out to use the global generators or to change a setting, it is done again in turn,
    each time within `alone(number)`. Work without that is an attack's closure, which may share anything
    between its calls, so it is always done in turn.
    `batches()` gives the numbers in runs, for work that has only one run's data.
    """
    modes = current_modes()

    def one(index: int) -> T:
        with sharing(modes), plugin_call():
            return work(index)

    def run(batch: range, first: int, end: int) -> list[T]:
        return [one(index) for index in batch[first:end]]

    batches = batches or (lambda: [range(count)])

    if alone and count > 1:
        # Without a seed of ours, seeding them as they were would not show. An error is raised again below.
        with holding(modes), seeded(derive(0, "side by side")), suppress(Exception):
            before = positions(), current_modes()
            runs = [each for batch in batches() for each in parallel(partial(run, batch), len(batch))]
            if (positions(), current_modes()) == before:
                return [result for each in runs for result in each]
    results = []
    for index in chain.from_iterable(batches()):
        with alone(index) if alone else holding(modes), plugin_call():
            results.append(work(index))
    return results
