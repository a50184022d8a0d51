"""Calls a plug-in's function in its own process, and holds it to one result for the same arguments.

Some calls are made again to check that. Once a call has left anything behind, every call is compared with
that of a copy that has just been loaded, which tells a cache from a memory.
"""

import importlib
import inspect
import sys
from collections.abc import Callable, Sequence
from functools import cache, partial
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from turncoat.kernels.parallel import parallel
from turncoat.plugins import server
from turncoat.plugins.channel import Offers
from turncoat.plugins.process import PluginServer, plugin_at
from turncoat.spec.errors import PluginError, Wavers
from turncoat.spec.seeds import derive
from turncoat.training.randomness import seed_globals
from turncoat.training.traces import changed, module_traces

Array = NDArray[Any]
Seed = bytes | int  # of the global generators, with the step

FIRST_REPEATED = (1, 2, 4)  # among a process's calls of one sort
THEN_EVERY = 32
SHOWN_NAMES = 4


def is_repeated(number: int) -> bool:
    """Whether a process's call of this number is made again, even if it has left nothing behind."""
    return number in FIRST_REPEATED or not number % THEN_EVERY


class PluginCall:
    """Runs `handler(function, *arguments)` in the plug-in's process, where every array is its own."""

    def __init__(self, own: PluginServer, name: str, seed: bytes, is_watched: bool) -> None:
        self.lend, self._server, self._how = own.lend, own, (name, seed, is_watched)
        self.kept: list[str] = []  # the names of what has changed since the file was loaded
        self.was_unseeded = False
        self.offers: Offers = {}  # what the handler may ask meanwhile
        self.ask = own.ask  # for those, to call what the handler offers in turn

    def __call__(self, handler: Callable[..., Any], *arguments: object) -> Any:
        named = handler.__module__, handler.__name__
        result, self.kept, self.was_unseeded = self._server.call(
            _call, *self._how, *named, *arguments, offers=self.offers
        )
        return result


class Function:
    """A plug-in's function, whose only memory is what it is given."""

    def __init__(self, path: Path, name: str, what: str = "", advice: str = "") -> None:
        """`what` it is, and the `advice`, are for the error if it does not repeat itself."""
        self._plugin, self.name, self._what, self._advice = plugin_at(path), name, what, advice
        self._kept: list[str] = []
        self.signature = inspect.Signature(
            [
                inspect.Parameter(name, kind, default=(inspect.Parameter.empty, None, ...)[default])
                for name, kind, default in self._plugin.fact(_parameters, name)
            ]
        )

    def is_set(self, flag: str) -> bool:
        """Whether its file sets this name to something true."""
        return bool(self._plugin.fact(_is_set, flag))

    def call(self, make: Callable[[PluginCall], Array], step: int, seed: Seed, twice: bool = False) -> Array:
        """The result of `make`. `twice` is for one that nobody else may compute before it commits."""
        return self._checked(make, step, seed, self._is_due(), twice)

    def call_beside(
        self, make: Callable[[PluginCall], Array], step: int, seed: Seed, is_second: bool
    ) -> Array:
        """One of two calls whose results the caller compares, so that no third is needed.

        The second is made anew whenever a check is due. Its process so has another past than the first's.
        """
        if is_second and (self._is_due() or self._kept):
            return self.once(make, step, seed, is_watched=True, anew=True)
        was_clean, result = not self._kept, self.once(make, step, seed, is_watched=True)
        if was_clean and self._kept and self.once(make, step, seed).tobytes() != result.tobytes():
            raise self.wavers(step)
        return result

    def call_each(
        self, make: Callable[[int, PluginCall], Array], step: int, seeds: Sequence[Seed]
    ) -> list[Array]:
        """As `call` with each of the seeds and its index, in a process for each core."""
        is_due = self._is_due()

        def run(first: int, end: int) -> list[Array]:
            results = [self.once(partial(make, at), step, seeds[at]) for at in range(first + 1, end)]
            return [self._checked(partial(make, first), step, seeds[first], is_due and not first), *results]

        return [result for results in parallel(run, len(seeds)) for result in results]

    def wavers(self, step: int) -> PluginError:
        kept = ", ".join(self._kept[:SHOWN_NAMES])
        return Wavers(
            f"{self._what} does not repeat itself: {self._plugin.path.name} has two results for step {step}. "
            f"{f'It keeps state in {kept}. ' * bool(kept)}{self._advice}"
        )

    def _is_due(self) -> bool:
        self._plugin.calls[self.name] += 1
        return is_repeated(self._plugin.calls[self.name])

    def _checked(
        self, make: Callable[[PluginCall], Array], step: int, seed: Seed, is_due: bool, twice: bool = False
    ) -> Array:
        result = self.once(make, step, seed, is_watched=True)
        for anew in (False, True) if is_due or self._kept else (False,) * twice:
            if self.once(make, step, seed, anew=anew).tobytes() != result.tobytes():
                raise self.wavers(step)
        return result

    def once(
        self,
        make: Callable[[PluginCall], Array],
        step: int,
        seed: Seed,
        is_watched: bool = False,
        anew: bool = False,
    ) -> Array:
        """The result of `make`, for a caller who compares it with another."""

        def work(own: PluginServer) -> Array:
            while True:
                call = PluginCall(own, self.name, derive(seed, self.name, step), is_watched)
                try:
                    result = make(call)
                finally:
                    call.offers = {}  # they may refer to the call, and a cycle would keep the step's inputs
                self._kept = self._kept or call.kept
                if not call.was_unseeded:
                    return result

        return self._plugin.run(work, anew)


# The rest runs in the plug-in's process.


def _parameters(name: str) -> list[tuple[str, int, int]]:
    """Each has no default, or None, or another."""
    if not callable(function := server.defined(name)):
        raise PluginError(f'"{name}" in {server.path()} must be a function.')
    return [
        (each.name, each.kind, (each.default is not each.empty) * (1 + (each.default is not None)))
        for each in inspect.signature(function).parameters.values()
    ]


def _is_set(flag: str) -> bool:
    return bool(getattr(server.module(), flag, False))


@cache
def _as_loaded() -> dict[str, object]:
    return module_traces(server.module())


def _call(
    name: str, seed: bytes, is_watched: bool, module: str, handler: str, *arguments: object
) -> tuple[object, list[str], bool]:
    """A call that imports PyTorch finds its generator unseeded."""
    as_loaded, function = _as_loaded(), server.defined(name)
    had_torch = "torch" in sys.modules
    seed_globals(seed)
    result = getattr(importlib.import_module(module), handler)(function, *arguments)
    kept = changed(as_loaded, module_traces(server.module())) if is_watched else []
    return result, kept, "torch" in sys.modules and not had_torch
