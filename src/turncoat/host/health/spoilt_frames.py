"""What a host does about values that are not as another sent them: as for a lost frame, it begins anew."""

import logging
from collections.abc import Callable, Sequence

from turncoat.protocol.messages import Attempt

log = logging.getLogger(__name__)

MOST_ATTEMPTS = 5  # that end so with no commit in between


class SpoiltFrames:
    def __init__(self, machine: int, give_up: Callable[[Attempt], None], fail: Callable[[str], None]) -> None:
        self._machine, self._give_up, self._fail = machine, give_up, fail
        self._step, self._attempts = 0, set[Attempt]()

    def on_adopted(self, step: int) -> None:
        self._step = step
        self._attempts.clear()

    def on_spoilt(self, attempt: Attempt, senders: Sequence[int]) -> None:
        names = " or ".join(map(str, sorted(senders)))
        what = f"values from machine {names} fail their checksum on machine {self._machine}"
        log.warning("%s, after step %d", what, self._step)
        self._attempts.add(attempt)
        if len(self._attempts) < MOST_ATTEMPTS:
            self._give_up(attempt)
        else:
            self._fail(
                f"{what}, in {MOST_ATTEMPTS} attempts to go on from step {self._step}. "
                "Either one of these machines or Turncoat itself is faulty"
            )
