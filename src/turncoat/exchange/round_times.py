"""When this host sent its part of each round of an exchange, and how long it waited for the others'."""

import time
from dataclasses import dataclass

from turncoat.protocol.messages import Ticket

MOST_ROUNDS = 24  # of one step, so that a defense of many iterations makes no long line


@dataclass
class RoundTime:
    purpose: str = ""
    sent_at: float | None = None  # its last frame was queued
    ended_at: float | None = None  # its last frame came
    waited_s: float = 0.0
    last: int | None = None  # the machine whose frame that was


class RoundTimes:
    def __init__(self) -> None:
        self._steps: dict[int, dict[tuple[Ticket, int], RoundTime]] = {}

    def on_sent(self, step: int, ticket: Ticket, call: int) -> None:
        self._round(step, ticket, call).sent_at = time.monotonic()

    def on_received(
        self, step: int, ticket: Ticket, call: int, purpose: str, since: float, last: int | None
    ) -> None:
        """After a wait `since` then. `last` is None if no frame had to be waited for."""
        round_ = self._round(step, ticket, call)
        round_.purpose, round_.ended_at = purpose, (now := time.monotonic())
        if last is not None:
            round_.waited_s, round_.last = round_.waited_s + now - since, last

    def take(self, step: int) -> list[RoundTime]:
        """Those that ended, in order. Earlier steps' are dropped."""
        rounds = list(self._steps.get(step, {}).values())
        self._steps = {later: each for later, each in self._steps.items() if later > step}
        return [each for each in rounds if each.ended_at is not None]

    def _round(self, step: int, ticket: Ticket, call: int) -> RoundTime:
        rounds = self._steps.setdefault(step, {})
        if len(rounds) < MOST_ROUNDS:
            rounds.setdefault((ticket, call), RoundTime())
        return rounds.get((ticket, call)) or RoundTime()
