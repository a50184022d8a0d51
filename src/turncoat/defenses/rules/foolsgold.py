"""FoolsGold (Fung, Yoon and Beschastnikh, 2020).

A worker's history is the sum of its admitted inputs. Workers whose histories point the same way are
taken for one attacker, and lose their weight.

Every history is part of each step's committed state. So for a large model it covers only the vector's end,
where the output layer lies, which is the part that the paper compares for deep networks.
"""

import math
from decimal import Context as Decimals
from decimal import Decimal
from typing import Annotated, ClassVar, Literal

import numpy as np
from msgspec import Meta

from turncoat.defenses.context import Context, split_section, with_section
from turncoat.defenses.local import LocalPieces, local
from turncoat.defenses.pieces import Array, Doubles, Pieces, Scope, over
from turncoat.defenses.rule import Combined, Honest, Rule, shares_of
from turncoat.defenses.suspicion import suspected_by_weight
from turncoat.defenses.whole import cosines_of, decide_on_columns
from turncoat.spec.layout import Floats
from turncoat.spec.memory import pack_state, unpack_state
from turncoat.spec.schema import Positive

SECTION = "defense"
AUTO_VALUES = 1 << 21  # in all histories together
LARGEST = np.finfo(np.float32).max
SAME_WAY = 1e-6  # a cosine this near to 1 is rounding's work


class FoolsGold(Rule, frozen=True):
    whole_only: ClassVar[bool] = True
    by_worker: ClassVar[bool] = True
    follows_shift: ClassVar[bool] = False

    confidence: Annotated[float, Meta(gt=0, le=1e6)] = 1.0
    features: Positive | Literal["auto"] = "auto"

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        size, workers = pieces.layout.size, pieces.workers
        # A run has one slice for each worker.
        features = min(
            size, AUTO_VALUES // pieces.layout.workers if self.features == "auto" else self.features
        )

        def choose(sample: Floats) -> Array:
            old = unpack_state(context.memory.get(SECTION, b"")).get("history", sample[:0])
            history = np.pad(old, ((0, max(0, workers[-1] + 1 - len(old))), (0, 0)))
            with np.errstate(over="ignore"):
                history[workers] = sums = np.clip(history[workers] + sample, -LARGEST, LARGEST)
            weights = self._weigh(cosines_of(LocalPieces.of_rows(sums)))
            return with_section(weights, section=pack_state({"history": history}))

        (decision,) = decide_on_columns(local(pieces), lambda: np.arange(size - features, size), choose)
        weights, section = split_section(decision, len(pieces), np.float64)
        aggregate, suspicion = pieces.weighted_sum(weights[None]), suspected_by_weight(pieces, weights)
        return Combined(aggregate, weights[None], memory={SECTION: section}, suspicion=suspicion)

    def _weigh(self, cosines: Doubles) -> Doubles:
        np.fill_diagonal(cosines, 0)
        closest = cosines.max(axis=1)
        pardoned = cosines * np.minimum(over(closest[:, None], closest[None, :]), 1)
        unlike = 1 - pardoned.max(axis=1)
        unlike[unlike < SAME_WAY] = 0
        return shares_of(np.array([self._rate(share) for share in over(unlike, unlike.max()).tolist()]))

    def _rate(self, share: float) -> float:
        """The C library's logarithm may differ in its last bit between processors, and this one cannot."""
        if share in (0, 1):
            return share
        logit = float(Decimal(share / (1 - share)).ln(Decimals(prec=17)))
        return min(max(self.confidence * (logit + 0.5), 0), 1)

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        return honest.times(math.inf)
