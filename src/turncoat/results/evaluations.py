"""The scores of the steps that are due.

Their models are got from the store, which keeps all that they need until they are scored.
"""

from collections.abc import Callable
from pathlib import Path

from turncoat.ledger.files.history import History
from turncoat.ledger.files.versions import stored_version
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.ports import Version
from turncoat.results.due_steps import is_due
from turncoat.results.evaluator import Evaluator
from turncoat.results.files import Evaluation
from turncoat.spec.layout import Floats
from turncoat.training.state import MODEL_ROW, optimizer_overflows
from turncoat.training.stored import map_array

Evaluate = Callable[[Floats], Evaluation]


class Evaluations:
    """Without an `evaluate`, an `Evaluator` makes them."""

    def __init__(self, manifest: Manifest, bundle: Path, evaluate: Evaluate | None) -> None:
        self._spec, self._planters, self._bundle = manifest.spec, manifest.planters, bundle
        self._test_count = len(map_array(bundle, "test_y"))
        self._evaluator, self._walker = Evaluator(bundle, True), Evaluator(bundle)  # each has its own modes
        self._evaluate = evaluate or self._evaluator.evaluate
        self._version: Version | None = None

    def is_due(self, step: int) -> bool:
        return is_due(self._spec, self._planters, self._test_count, step)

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
