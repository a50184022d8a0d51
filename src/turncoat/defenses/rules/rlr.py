"""The robust learning rate (Ozdayi, Kantarcioglu and Gel, 2021).

The mean, with its sign turned in each coordinate on which too few inputs agree: where the sum of their signs
is less than the threshold in size. The paper asks for a threshold above the number of attackers.
"""

from typing import Literal

import numpy as np

from turncoat.defenses.inputs import Inputs
from turncoat.defenses.rule import Weights
from turncoat.defenses.rules.on_inputs import Given, OnInputs
from turncoat.spec import SpecError
from turncoat.spec.layout import Floats
from turncoat.spec.schema import Positive


class RobustLearningRate(OnInputs, frozen=True):
    threshold: Positive | Literal["auto"] = "auto"
    weights: Weights = "equal"

    @property
    def by_examples(self) -> bool:
        return self.weights == "examples"

    def check(self, inputs: int) -> None:
        if self.threshold != "auto" and self.threshold > inputs:
            raise SpecError("defense.threshold", f"accepts at most {inputs} with {inputs} inputs.")

    def defend(self, inputs: Inputs, given: Given) -> Floats:
        weights = given.context.examples()[given.workers] if self.by_examples else None
        votes, mean = inputs.by_coordinate(_sum_of_signs), inputs.mean(weights)
        return np.where(
            abs(votes) >= (given.f + 1 if self.threshold == "auto" else self.threshold), mean, -mean
        )


def _sum_of_signs(rows: Floats) -> Floats:
    signs = (rows > 0).view(np.int8) - (rows < 0).view(np.int8)
    return np.asarray(signs.sum(axis=0, dtype=np.int16), np.float32)
