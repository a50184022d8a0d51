"""How long a replay will take, by the pace of its first steps."""

from collections.abc import Sequence
from datetime import timedelta

from turncoat.replay.plan import Work

FIRST_AFTER_S = 3.0  # the first moments go to loading, and say little
EVERY_S = 30.0


class Progress:
    def __init__(self, plan: Sequence[Work], now: float) -> None:
        self._left, self._done = sum(map(_cost, plan)), 0
        self._began_at, self._due_at = now, now + FIRST_AFTER_S

    def after(self, work: Work, now: float) -> str:
        """What to say, if anything. A replay that soon ends is not worth a word."""
        self._left, self._done = self._left - _cost(work), self._done + _cost(work)
        left_s = (now - self._began_at) * self._left / self._done
        if now < self._due_at or left_s < EVERY_S:
            return ""
        self._due_at = now + EVERY_S
        return f"replayed up to step {work.step}, and about {timedelta(seconds=round(left_s))} is left"


def _cost(work: Work) -> int:
    """In gradients. Applying an aggregate counts as one."""
    return 1 + int.from_bytes(work.inputs).bit_count()
