"""The `View` in an attack's process. It has all slices, and asks its host whatever takes the inputs.

Built-in code may need the inputs themselves. It then gives up, and the hook is called anew with a copy.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import lru_cache
from pathlib import Path
from typing import Any, NoReturn, Self, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from turncoat.defenses import Combined, Context, Defense, LocalPieces, Pieces, make_defense, plugin_files_of
from turncoat.defenses.pieces import Doubles, Scope
from turncoat.defenses.rounding import EXACT, Rounding
from turncoat.kernels.parallel import set_threads
from turncoat.lab.attacks.view import SealedView, Tried, View
from turncoat.plugins import server
from turncoat.protocol.record import Draw
from turncoat.spec.layout import Floats, Layout
from turncoat.spec.schema import Spec
from turncoat.system.floats import with_floats


def _ask(question: str, *arguments: object) -> Any:
    return server.ask("view", server.is_main_thread(), question, *arguments)


def _give_up() -> NoReturn:
    _ask("all pieces")
    raise AssertionError("the host ends this process")


class _Absent:
    def __getattr__(self, name: str) -> NoReturn:
        """The scales, or anything else that only the pieces themselves have."""
        if name.startswith("__"):
            raise AttributeError(name)
        _give_up()


class _Elsewhere(_Absent, Pieces):
    def __init__(self, layout: Layout, workers: NDArray[np.int64], ranks: NDArray[np.int64]) -> None:
        self.layout, self.workers, self.link, self._ranks = layout, workers, None, ranks
        self.slices = range(layout.slices)

    def select(self, rows: NDArray[np.int64]) -> Self:
        return type(self)(self.layout, self.workers[rows], self._ranks[rows])

    def distances(self, point: Floats | None) -> Doubles:
        return cast(Doubles, _ask("distances", self._ranks, point))

    def mean(self, rounding: Rounding = EXACT) -> Floats:
        return cast(Floats, _ask("mean", self._ranks) if rounding == EXACT else _give_up())

    def integer_sums(self, weights: Doubles, scope: Scope, sets: int, rounding: Rounding) -> NoReturn:
        _give_up()

    def lack_values(self) -> NoReturn:
        _give_up()


@dataclass(frozen=True)
class _Asking(View):
    def as_met(self) -> View:
        _give_up()

    def shift_from_host(self, direction: Floats) -> float | None:
        return float(_ask("shift", direction)) if plugin_files_of(self.spec.defense) else None

    def try_vector(self, vector: Floats) -> Tried:
        if (sent := np.asarray(vector, np.float32)).shape != self.start.shape:
            raise ValueError(f"a vector has shape {self.start.shape}, not {sent.shape}")
        return Tried(*_ask("try_vector", sent))

    def rows(self, position: int) -> Floats:
        return next(self._rows_from(self.slices[position], 1))

    def each_rows(self) -> Iterator[Floats]:
        done = 0
        while done < len(self.slices):
            for rows in self._rows_from(done, len(self.slices) - done):
                done += 1
                yield rows

    def _rows_from(self, first: int, most: int) -> Iterator[Floats]:
        """The host says how many slices come at once."""
        pieces = _pieces(self.pieces.layout, first, self.pieces.workers, *_ask("pieces", first, most))
        return map(with_floats()(pieces.decode), range(len(pieces.slices)))


@dataclass(frozen=True, kw_only=True)
class _AskingSealed(_Asking, SealedView):
    pass


def shown(told: dict[str, Any]) -> View:
    """From what `whole.Whole` tells."""
    layout, spec, workers = Layout(**told["layout"]), _spec(told["spec"]), told["workers"]
    given = told["plain"] | {"spec": spec, "start": _fixed(told["start"])}
    given |= {name: frozenset(given[name]) for name in ("members", "convicted")}
    is_brought, is_sealed = "pieces" in told, "draw" in told
    if is_brought or not plugin_files_of(spec.defense):
        given["defense"] = _defense(told["spec"], told["folder"], told["defense_seed"])
    else:
        given["defense"] = _Absent()
    if is_brought:
        set_threads(told["threads"])
        given["pieces"] = _pieces(layout, 0, workers, *told["pieces"])
        given["company"] = told["company"] and _pieces(layout, 0, *told["company"])
        task = {name: value.copy for name, value in told["task"].items()}
        given["context"] = Context(given["step"], told["memory"], lambda: told["root"], **task)
    else:
        given["pieces"] = _Elsewhere(layout, workers, np.arange(len(workers)))
        given["context"] = _Absent()
    if is_sealed:
        given["draw"], given["combined"] = msgspec.convert(told["draw"], Draw), Combined(told["aggregate"])
    view = ((_Asking, _AskingSealed), (View, SealedView))[is_brought][is_sealed](**given)
    if told["moments"]:
        vars(view)["_moments"] = tuple(map(_fixed, told["moments"]))
    return view


def _pieces(layout: Layout, first: int, workers: Any, values: NDArray[Any], scales: Floats) -> LocalPieces:
    slices = range(first, first + len(values))
    return LocalPieces(layout, slices, values, scales, np.arange(len(workers)), workers)


def _fixed(array: Floats) -> Floats:
    array.flags.writeable = False
    return array


@lru_cache(maxsize=1)
def _spec(encoded: bytes) -> Spec:
    return msgspec.msgpack.decode(encoded, type=Spec)


@lru_cache(maxsize=1)
def _defense(spec: bytes, folder: bytes, seed: bytes | int) -> Defense:
    return replace(make_defense(_spec(spec), Path(folder.decode(errors="surrogateescape"))), seed=seed)
