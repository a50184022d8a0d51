"""A built-in rule that is written as a researcher's `defend(inputs)` is, and runs in the host's process.

Every host runs it, so it may use nothing whose last bit depends on the processor, such as `@` or `np.log`.
"""

import math
from itertools import count
from typing import Any, ClassVar, NamedTuple

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses.context import Context
from turncoat.defenses.inputs import ByCoordinate, Inputs, Request, applied
from turncoat.defenses.local import each_of
from turncoat.defenses.operations import Operations
from turncoat.defenses.pieces import Array, Doubles, Pieces, Scope
from turncoat.defenses.rule import Combined, Honest, Rule
from turncoat.defenses.suspicion import Report
from turncoat.spec.errors import Wavers
from turncoat.spec.layout import Floats, Layout
from turncoat.spec.memory import pack_state, unpack_state

SECTION = "defense"


class Given(NamedTuple):
    f: int
    workers: NDArray[np.int64]
    layout: Layout
    context: Context
    state: dict[str, Any]
    report: Report


class OnInputs(Rule, frozen=True):
    whole_only: ClassVar[bool] = True
    follows_shift: ClassVar[bool] = False

    @property
    def on_inputs(self) -> bool:
        return True

    def defend(self, inputs: Inputs, given: Given) -> Floats:
        raise NotImplementedError

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        words = f"the defense does not repeat itself: it has two results for step {context.step}"
        operations = Operations(pieces, start, context, lambda: Wavers(words))

        def call() -> None:
            turns, report = count(), Report(len(pieces))
            state = unpack_state(context.memory.get(SECTION, b""))

            def ask(request: Request, function: ByCoordinate | None) -> Array:
                return operations.answer(
                    next(turns),
                    request,
                    function
                    and (lambda here, order: each_of(lambda at: applied(function, here.unpadded(at)), order)),
                ).copy()

            inputs = Inputs(ask, np.arange(len(pieces)), pieces.layout.size)
            aggregate = self.defend(inputs, Given(f, pieces.workers, pieces.layout, context, state, report))
            operations.end(next(turns), aggregate, {SECTION: pack_state(state)}, report.figures)

        return operations.run(call, call)

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        return honest.times(math.inf)
