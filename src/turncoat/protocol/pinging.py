"""When a host pings whom, so that its control traffic does not grow with the machines.

The leader and each host ping each other at every `Timing.ping_s`. The other pairs do so half as often, in a
large run they take turns, and news is spread over a few ticks. A host pings one of those at every
`ping_s` too, who can then vouch for it.
"""

from collections.abc import Collection, Sequence

from turncoat.protocol.timing import Timing

FEW = 8  # pings to hosts that do not lead: in two `ping_s`, or in one tick if there is news
SURVEYED_A_TICK = 24


def slack_s(machines: int, timing: Timing) -> float:
    """How much longer than `ping_s` two hosts that do not lead are silent to each other."""
    return timing.ping_s * (2 * max(1.0, (machines - 1) / FEW) - 1)


def survey_s(machines: int, timing: Timing) -> float:
    """The least time between two looks at all machines, so that a tick costs no more among many."""
    return timing.tick_s * max(0, machines // SURVEYED_A_TICK - 1)


class Pinging:
    def __init__(self, machine: int, machines: Sequence[int], timing: Timing, now: float) -> None:
        self._timing, self._slack_s = timing, slack_s(len(machines), timing)
        self._due_at = {other: now for other in machines if other != machine}
        self._far_at = now  # when it last pinged one who is not close

    def take_due(self, now: float, close: Collection[int], has_news: bool) -> list[int]:
        """Whom to ping now. Those who are `close` hear often, and hear news at once."""
        if has_news:  # the first machines come first, since one of them is to replace a lost leader
            for rank, (other, due_at) in enumerate(self._due_at.items()):
                self._due_at[other] = min(due_at, now + rank // FEW * self._timing.tick_s)
        soon = now + self._timing.ping_s
        for other in close:
            if other in self._due_at and (has_news or self._due_at[other] > soon):
                self._due_at[other] = now
        if now - self._far_at >= self._timing.ping_s and (far := sorted(self._due_at.keys() - close)):
            self._due_at[min(far, key=self._due_at.__getitem__)] = now
        due = [other for other, due_at in self._due_at.items() if due_at <= now]
        for other in due:
            self._far_at = self._far_at if other in close else now
            self._due_at[other] = soon if other in close else soon + self._slack_s
        return due
