"""Runs a plug-in's `defend(inputs)` in its own process, and answers its requests from `Operations`.

The function that it gives `by_coordinate` exists only within its call. So further processes each run
`defend` on the answers so far, and when they come to that request they work on a share of the slices.
"""

import threading
from collections.abc import Callable, Sequence
from functools import partial
from itertools import count
from typing import Any

import numpy as np

from turncoat.defenses.context import Context
from turncoat.defenses.hook import INPUTS, MADE_THERE, NAME_IT_ROWS, TRIAL_COLUMNS, Hook
from turncoat.defenses.inputs import (
    NOBODY,
    NONE,
    ByCoordinate,
    Inputs,
    Request,
    applied,
    as_vector,
    is_taken_for_array,
)
from turncoat.defenses.local import LocalPieces
from turncoat.defenses.operations import Operations
from turncoat.defenses.pieces import Array, Doubles, Pieces
from turncoat.defenses.rule import Combined
from turncoat.defenses.suspicion import Report
from turncoat.kernels.parallel import parallel
from turncoat.plugins import server
from turncoat.spec import PluginError
from turncoat.spec.layout import Floats
from turncoat.spec.memory import pack_state, unpack_state
from turncoat.spec.seeds import derive
from turncoat.system.heap import keep_freed_memory
from turncoat.training.randomness import seed_globals
from turncoat.training.repeating import PluginCall

TRIAL_INPUTS = 16


def run_on_inputs(hook: Hook, pieces: Pieces, start: Floats, f: int, context: Context) -> Combined:
    calls = _Calls(hook, pieces, start, f, hook.seeded(context))
    return calls.operations.run(calls.first, calls.again)


def try_out(hook: Hook) -> None:
    """Refuse a function that takes `inputs` for an array. Any other error may come of the made-up step."""
    rows = np.random.default_rng(0).normal(size=(TRIAL_INPUTS, TRIAL_COLUMNS)).astype(np.float32)
    context = Context(root=rows[0].copy).with_stand_ins(TRIAL_COLUMNS)
    calls = _Calls(hook, LocalPieces.of_rows(rows), np.zeros_like(rows[:1]), TRIAL_INPUTS // 4, context)
    try:
        calls.again()
    except PluginError as error:
        if NAME_IT_ROWS in str(error):
            raise


class _Calls:
    """Of one step."""

    def __init__(self, hook: Hook, pieces: Pieces, start: Floats, f: int, context: Context) -> None:
        self._hook, self._pieces, self._f, self._context = hook, pieces, f, context
        self.operations = Operations(pieces, start, context, partial(hook.own.wavers, context.step))
        self._known: dict[str, Any] | None = None

    def _given(self) -> dict[str, Any]:
        if self._known is None:
            hook, pieces, context = self._hook, self._pieces, self._context
            known = {"f": self._f, "step": context.step, "workers": pieces.workers}
            known |= {"start": self.operations.whole_start()} if "start" in hook.wanted else {}
            known |= hook.of_task(pieces, context)
            self._known = {name: known[name] for name in hook.wanted - MADE_THERE - {INPUTS}} | hook.settings
        return self._known

    def first(self) -> None:
        self._hook.own.call(self._converse, self._context.step, self._context.seed)

    def again(self) -> None:
        self._hook.own.once(self._converse, self._context.step, self._context.seed)

    def _converse(self, call: PluginCall, share: "_Share | None" = None) -> Array:
        """`Operations` compares each call with the first, so there is no result to compare."""
        hook, turns = self._hook, count()

        def on_request(*fields: Any) -> Array | None:
            turn = next(turns)
            if share and turn == share.turn:
                share.work(call)
                return None
            return self.operations.answer(turn, Request(*fields), partial(self._apply, turn))

        call.offers = {"request": on_request}
        section, wanted = self._context.memory.get(hook.where, b""), sorted(hook.wanted & MADE_THERE)
        shape = len(self._pieces), self._pieces.layout.size, self._pieces.layout.padded
        if ended := call(_defend, shape, self._given(), section, wanted):
            aggregate, section, figures = ended
            self.operations.end(next(turns), aggregate, {hook.where: section}, figures)
        return NONE

    def _apply(self, turn: int, pieces: LocalPieces, order: Sequence[int]) -> list[Floats]:
        step, seed = self._context.step, self._context.seed

        def run(first: int, end: int) -> list[Floats]:
            share = _Share(turn, pieces, order[first:end], derive(seed, "by_coordinate", step, turn))
            if first < end:
                self._hook.own.once(partial(self._converse, share=share), step, seed)
            return share.results

        return [result for results in parallel(run, len(order)) for result in results]


class _Share:
    """One process's slices in the `by_coordinate` of this `turn`."""

    def __init__(self, turn: int, pieces: LocalPieces, positions: Sequence[int], seed: bytes) -> None:
        self.turn, self._pieces, self._positions, self._seed = turn, pieces, positions, seed
        self.results: list[Floats] = []

    def work(self, call: PluginCall) -> None:
        """A process that takes over from a dead one begins again."""
        self.results = []
        for position in self._positions:
            seed = derive(self._seed, self._pieces.slices[position])
            self.results.append(call.ask("apply", self._pieces.unpadded(position, call.lend), seed))


# The rest runs in the plug-in's process.

_asking = threading.Lock()
_has_share = False  # while a function of `by_coordinate` runs


class _ShareDone(BaseException):
    """Not an Exception, so that it unwinds the researcher's code."""


def _defend(
    function: Callable[..., Any],
    shape: tuple[int, int, int],
    given: dict[str, Any],
    section: bytes,
    wanted: list[str],
) -> tuple[Floats, bytes, Doubles] | None:
    (inputs, size, padded), state = shape, unpack_state(section)
    ask = partial(_ask, padded)
    keep_freed_memory()

    def root_loss(parameters: Any) -> float:
        return float(ask(Request("root_loss", NOBODY, vector=as_vector(parameters, size)), None))

    made = {"state": state, "report": (report := Report(inputs)), "root_loss": root_loss}
    try:
        answer = function(
            Inputs(ask, np.arange(inputs), size), **given, **{name: made[name] for name in wanted}
        )
        with np.errstate(over="ignore"):
            aggregate = np.asarray(answer, np.float32)
    except _ShareDone:
        return None
    except Exception as error:
        if is_taken_for_array(error):
            raise type(error)(f"{error}. {NAME_IT_ROWS}").with_traceback(error.__traceback__) from None
        raise
    if aggregate.shape != (size,):
        raise PluginError(
            f'"defend" in {server.path().name} must return the aggregate, an array of shape ({size},), '
            f"not {aggregate.shape}."
        )
    return _lent(aggregate, padded), pack_state(state), report.figures


def _lent(vector: Floats, padded: int) -> Floats:
    room: Floats = server.lend((padded,), np.float32)
    room[: len(vector)], room[len(vector) :] = vector, 0
    return room


def _ask(padded: int, request: Request, function: ByCoordinate | None) -> Any:
    def apply(rows: Floats, seed: bytes) -> Floats:
        global _has_share
        assert function is not None
        _has_share = True
        seed_globals(seed)
        try:
            return applied(function, rows)
        finally:
            _has_share = False

    if _has_share:
        raise ValueError("the function of `by_coordinate` cannot use `inputs` or `root_loss`")
    with _asking:
        vector = None if request.vector is None else _lent(request.vector, padded)
        answer = server.ask("request", *request._replace(vector=vector), offers={"apply": apply})
    if answer is None:
        raise _ShareDone
    return answer
