"""Which steps are scored on the test set, and their models.

The steps follow from the run alone, never from a clock. Their models are got from the store,
which keeps all that they need until they are scored.
"""

from collections.abc import Callable
from pathlib import Path

from turncoat.ledger.files.history import History
from turncoat.ledger.files.versions import stored_version
from turncoat.protocol.ports import Version
from turncoat.results.evaluator import Evaluator
from turncoat.results.files import Evaluation
from turncoat.spec.layout import Floats
from turncoat.spec.schema import Spec
from turncoat.training.state import MODEL_ROW, optimizer_overflows
from turncoat.training.stored import map_array

FEWEST_POINTS, MOST_POINTS = 10, 200  # of a curve by default, before rounding
TRAINED_PER_TESTED = 10  # examples. A gradient costs over three forward passes, so scoring adds about 3%
ROUND_PERIODS: list[int] = [digit * 10**power for power in range(7) for digit in (1, 2, 5)]

Evaluate = Callable[[Floats], Evaluation]


def default_period(spec: Spec, test_count: int) -> int:
    """Steps between evaluations. It is a round number, so that the curves of different runs share steps."""
    affordable = TRAINED_PER_TESTED * test_count / (spec.drawn * spec.data.batch)
    wanted = min(spec.steps / FEWEST_POINTS, max(spec.steps / MOST_POINTS, affordable))
    return max(period for period in ROUND_PERIODS if period <= max(1, wanted))


def is_due(spec: Spec, test_count: int, step: int) -> bool:
    period = spec.evaluate_every or default_period(spec, test_count)
    return step % period == 0 or (step == 1 and not spec.evaluate_every)


class Evaluations:
    """Without an `evaluate`, an `Evaluator` makes them."""

    def __init__(self, spec: Spec, bundle: Path, evaluate: Evaluate | None) -> None:
        self._spec, self._bundle = spec, bundle
        self._test_count = len(map_array(bundle, "test_y"))
        self._evaluator, self._walker = Evaluator(bundle, True), Evaluator(bundle)  # each has its own modes
        self._evaluate = evaluate or self._evaluator.evaluate
        self._version: Version | None = None

    def is_due(self, step: int) -> bool:
        return is_due(self._spec, self._test_count, step)

    def of(self, history: History, step: int) -> Evaluation:
        """Empty if the step's model has been thinned, which releases up to 0.4.0 did too soon."""
        version = stored_version(
            self._spec, self._bundle, history, step, self._version, self._walker.advance_state
        )
        if version is None:
            return Evaluation()
        self._version = version
        evaluation = self._evaluate(version.state[MODEL_ROW].copy())
        return evaluation.with_optimizer(optimizer_overflows(version.state, self._bundle))

    def interrupt(self) -> None:
        self._evaluator.interrupt()
        self._walker.interrupt()

    def close(self) -> None:
        """Call it once `of` has returned."""
        self._evaluator.close()
        self._walker.close()
