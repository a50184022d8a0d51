"""The steps in which a process without a past repeats one honest input (journal/models-state.md).

State that a plug-in begins to keep late may be alike in all processes that have served the run. A replay
has none of it, and neither has a new fork of the process that loaded the model.
"""

import math

SHARE = 0.1
GOLDEN = (math.sqrt(5) - 1) / 2
ADVICE = "A model may keep only caches of its present weights, and a worker's step only its `slots`"


def is_sampled(step: int, steps: int) -> bool:
    """The gaps are at most 13 steps. Even ones would always miss state that is renewed at the same rate."""
    return step in (1, steps) or step * GOLDEN % 1 < SHARE
