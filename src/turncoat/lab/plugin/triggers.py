"""A trigger that is planted in the data must be the one that the scorer, in another process, will show."""

from contextlib import suppress
from typing import Any

import numpy as np

from turncoat.lab.plugin import hooks
from turncoat.lab.plugin.guard import Guard
from turncoat.spec import PluginError
from turncoat.spec.seeds import derive
from turncoat.training.randomness import carried_states, seeded

TRIED_EXAMPLES = 256


def check_trigger(guard: Guard, x: Any, y: Any) -> None:
    """Compare the process that has just poisoned this shard with one that has only loaded the file."""
    with seeded(derive(0, "trigger")):
        sample, states = (x[:TRIED_EXAMPLES], y[:TRIED_EXAMPLES]), carried_states()
    results = set()
    with suppress(PluginError):  # which may come of these examples
        for anew in (False, True):
            match guard.ask(hooks.method, "with_trigger", sample, {}, states, anew=anew)[0]:
                case shown, labels:
                    results.add((np.asarray(shown).tobytes(), np.asarray(labels).tobytes()))
    if len(results) > 1:
        raise guard.wavers()
