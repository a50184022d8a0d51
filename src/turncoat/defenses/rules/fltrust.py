"""FLTrust (Cao, Fang, Liu and Gong, 2021).

An input's trust is its cosine with the gradient on a small clean root set, or 0 if that is negative.
The result is the mean of the inputs by trust, each stretched to that gradient's length.
"""

from typing import ClassVar

import numpy as np

from turncoat.defenses.context import Context
from turncoat.defenses.local import local
from turncoat.defenses.pieces import Doubles, Pieces, Scope, over
from turncoat.defenses.rule import Combined, Honest, Rule, shares_of
from turncoat.defenses.suspicion import suspected
from turncoat.defenses.whole import norms_of, products_with
from turncoat.spec.layout import Floats


class FLTrust(Rule, frozen=True):
    whole_only: ClassVar[bool] = True
    follows_shift: ClassVar[bool] = False
    uses_root: ClassVar[bool] = True

    def apply(self, pieces: Pieces, start: Floats, f: int, scope: Scope, context: Context) -> Combined:
        here = local(pieces)
        norms, (products, root_norm) = norms_of(here), products_with(here, context.root)
        trust = shares_of(np.maximum(over(products, norms), 0))
        weights = over(trust * root_norm, norms)[None]
        suspicion = suspected(pieces, scope, 0 - over(products, norms * root_norm), trust == 0)
        return Combined(pieces.weighted_sum(weights), weights, np.array([root_norm]), suspicion=suspicion)

    def bound(self, honest: Honest, f: int, combined: Combined) -> Doubles:
        """The result is no longer than the root's gradient, however many are bad."""
        assert combined.radius is not None
        return honest.norm + combined.radius
