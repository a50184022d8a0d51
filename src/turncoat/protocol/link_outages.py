"""Tells whose link keeps dropping out, from how often the leader loses touch with a host that is running.

A link that passes only small packets looks the same. Its connections come up, choke on the next probe or
frame, and come up again. Either machine seems well whenever it is heard, and would be let in each time.
"""

import math
from collections import defaultdict, deque
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from turncoat.protocol.contacts import Contacts
from turncoat.protocol.timing import Timing

OUTAGES, WINDOW_S = 3, 60.0  # and as many more for each that a third of the others had
OVER_S = 0.15  # in touch, before an outage is over
SETTLING_S = 2.0  # after a silence with another cause, in which hosts may still disagree on who is heard
LOOKS_BACK = 10  # at pauses before an outage shows


class Flapping(NamedTuple):
    machine: int
    outages: int
    over_s: float


@dataclass
class _Link:
    boot: int | None = None
    counts_from: float = math.inf
    stills_s: deque[float] = field(default_factory=lambda: deque([0.0], LOOKS_BACK))  # of both ends
    lost_at: float | None = None  # while an outage lasts
    missed_at: float = -math.inf
    outages_at: list[float] = field(default_factory=list)
    regained_at: float = -math.inf

    def was_back_unseen(self, regained_at: float) -> bool:
        """Whether it returns a second time in one outage, as when it chokes as soon as it is connected."""
        before, self.regained_at = self.regained_at, regained_at
        return (self.lost_at or math.inf) < before < regained_at - SETTLING_S


class LinkOutages:
    def __init__(self, timing: Timing, contacts: Contacts) -> None:
        self._timing, self._contacts = timing, contacts
        self._links: dict[int, _Link] = defaultdict(_Link)
        self._members: Collection[int] = ()
        self._looked_at = -math.inf

    @property
    def under_way(self) -> set[int]:
        return {machine for machine, link in self._links.items() if link.lost_at is not None}

    def is_due(self, now: float) -> bool:
        return now - self._looked_at >= self._timing.ping_s

    def look(self, members: Collection[int], benched: set[int], now: float) -> Iterator[Flapping]:
        """Those that have just ended one outage too many, or are `benched` and still miss a member."""
        contacts, before, pings = self._contacts, self._members, self._contacts.listed
        self._members, self._looked_at = members, now
        missing = contacts.out_of_touch(now)
        is_own_fault = 2 * len(missing) >= len(pings)
        if left := set(before).difference(members):
            missing |= left & contacts.conflicts(set(before) - missing).keys()
        benched = benched & pings.keys()  # the leader before may have benched one that has gone
        at_odds = benched and benched & contacts.conflicts(benched.union(members) - missing).keys()
        for machine, ping in pings.items():
            link, still_s = self._links[machine], ping.still_s + contacts.still_s
            is_over = link.was_back_unseen(contacts.regained_at.get(machine, -math.inf))
            if (machine in missing and not is_over) or is_own_fault:
                link.lost_at, link.missed_at = link.lost_at or now, now
                link.boot = None if is_own_fault else link.boot
            elif is_over or now - link.missed_at >= OVER_S:
                is_news = self._on_touch(link, ping.boot, still_s, now) or machine in at_odds
                if is_news and self._is_worst(link, now):
                    yield Flapping(machine, len(link.outages_at), now - link.outages_at[0])

    def _on_touch(self, link: _Link, boot: int, still_s: float, now: float) -> bool:
        """Whether that ends an outage which no restart or pause explains."""
        lost_at, link.lost_at = link.lost_at, None
        paused_s = still_s - link.stills_s[0]
        paused_s *= 1 if self._contacts.grace_s else 2  # on crowded cores every outage has some pauses
        link.stills_s.append(still_s)
        if boot != link.boot or (lost_at and paused_s > link.missed_at - lost_at + Timing.dead_s):
            link.boot, link.counts_from = boot, now + SETTLING_S
        if lost_at is None or lost_at < link.counts_from:
            return False
        link.outages_at = [time for time in link.outages_at if now - time < WINDOW_S] + [lost_at]
        return True

    def _is_worst(self, link: _Link, now: float) -> bool:
        others = (each.outages_at for each in self._links.values() if each is not link)
        counts = sorted((sum(now - time < WINDOW_S for time in each) for each in others), reverse=True)
        return len(link.outages_at) >= OUTAGES * (1 + counts[len(counts) // 3])
