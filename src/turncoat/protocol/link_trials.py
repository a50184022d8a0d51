"""Tells a narrow link from one that is merely shared, with other programs or with a keeper.

Sharing delays many probes, but lets some through at full speed, and a narrow link lets none. So late small
probes are only a hint. If steps have also become longer, the machine and a few witnesses send large
probes, and its quickest is held against their quicker ones.
"""

import math
import statistics
from collections import deque
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from turncoat.protocol.messages import Vitals
from turncoat.protocol.timing import Timing

# Each counts from a multiple of the others' round trip, and so much more.
HINT_FACTOR, HINT_S, HINT_SHARE = 2.0, 0.01, 0.05  # or this share of a step
NARROW_FACTOR, NARROW_S = 2.0, 0.025
LIKELY_FACTOR, LIKELY_S = 1.5, 0.01  # once steps are crippled, or the link is named and so idle
HELD_UP_FACTOR, CRIPPLED_FACTOR = 1.25, 2.0  # times what a step took before the hints
CALM_SPELLS = 30  # the latest, of which that time is the median
WITNESSES = 3
ACQUITTALS = 3  # in a row end a trial; one quick probe gives two
LAPSE_REPORTS = 6  # without large probes to compare end one too, as when no witness is left
FRESH_REPORTS = 4  # for which a large probe counts, a cleared machine rests, and a calm spell lasts


class Echoes(NamedTuple):
    """The round trips of the others' small probes."""

    usual_s: float
    long_s: float


class Narrow(NamedTuple):
    """Round trips of large probes."""

    quickest_s: float
    usual_s: float


@dataclass
class _Link:
    steps_s: deque[float] = field(default_factory=lambda: deque(maxlen=FRESH_REPORTS))  # at its last reports
    calm_reports: int = 0  # in a row
    calm_steps_s: deque[float] = field(default_factory=lambda: deque(maxlen=CALM_SPELLS))
    is_on_trial: bool = False
    has_crippled: bool = False  # steps that it took part in, during this trial
    acquittals: int = 0
    idle_reports: int = 0  # of this trial, in a row
    hinted_at: float = -math.inf
    cleared_at: float = -math.inf
    large_s: tuple[float, ...] = ()  # of its last reports that had any
    large_at: float = -math.inf

    def has_slowed_steps(self, factor: float) -> bool:
        """A link that has never been without hints is taken to have."""
        calm_s = statistics.median_low(self.calm_steps_s or [0.0])
        return statistics.median_high(self.steps_s) > factor * calm_s

    @property
    def holds_up(self) -> bool:
        return self.steps_s[-1] == math.inf or self.has_slowed_steps(HELD_UP_FACTOR)


class LinkTrials:
    def __init__(self, timing: Timing, machines: Iterable[int]) -> None:
        self._fresh_s = FRESH_REPORTS * timing.vitals_s
        self._links = {machine: _Link() for machine in machines}

    def on_lineup(self, machines: Iterable[int]) -> None:
        self._links = {machine: self._links.get(machine) or _Link() for machine in machines}

    @property
    def suspects(self) -> list[int]:
        return [machine for machine, link in self._links.items() if link.is_on_trial]

    def is_on_trial(self, machine: int) -> bool:
        return machine in self._links and self._links[machine].is_on_trial

    def is_in_doubt(self, machine: int) -> bool:
        return self._links[machine].is_on_trial and not self._links[machine].acquittals

    def holds_up(self, machine: int) -> bool:
        return self._links[machine].holds_up

    def witnesses(self, healthy: Collection[int]) -> list[int]:
        return [m for m, link in self._links.items() if m in healthy and not link.is_on_trial][-WITNESSES:]

    def dismiss(self, machine: int) -> None:
        self._links[machine].is_on_trial, self._links[machine].hinted_at = False, -math.inf

    def on_vitals(
        self,
        machine: int,
        vitals: Vitals,
        others: Echoes,
        step_s: float | None,
        now: float,
        is_lossy: bool = False,
    ) -> None:
        """`step_s` is None for a machine that takes no part."""
        link = self._links[machine]
        link.steps_s.append(step_s or math.inf)
        if vitals.large_s:
            before = link.large_s[1 - FRESH_REPORTS :] if now - link.large_at < self._fresh_s else ()
            link.large_s, link.large_at = (*before, vitals.large_s), now
        late_s = vitals.echo_s - max(HINT_S, HINT_SHARE * (step_s or 0.0))
        has_hint = is_lossy or late_s > HINT_FACTOR * others.long_s
        # Where steps are known to have slowed, a weaker hint will do.
        if step_s and link.calm_steps_s and link.holds_up:
            has_hint |= late_s > HINT_FACTOR * others.usual_s
        link.hinted_at = now if has_hint else link.hinted_at
        if link.cleared_at < now - self._fresh_s < link.hinted_at:  # a link that is put out is idle at once
            link.is_on_trial |= link.holds_up
        has_crippled = bool(step_s and link.calm_steps_s) and link.has_slowed_steps(CRIPPLED_FACTOR)
        link.has_crippled = link.is_on_trial and (link.has_crippled or has_crippled)
        link.calm_reports = link.calm_reports + 1 if step_s and not (has_hint or link.is_on_trial) else 0
        if link.calm_reports and link.calm_reports % FRESH_REPORTS == 0:
            link.calm_steps_s.append(statistics.median_low(link.steps_s))

    def judge(self, machine: int, now: float, is_named: bool) -> Narrow | None:
        """A link that `is_named` stays on trial, since small probes say nothing of it while it is idle."""
        link = self._links[machine]
        link.is_on_trial |= is_named
        if not link.is_on_trial:
            link.idle_reports = 0
            return None
        fresh = [each for each in self._links.values() if now - each.large_at < self._fresh_s]
        others_s = [large_s for each in fresh if not each.is_on_trial for large_s in each.large_s[-2:]]
        if not (others_s and now - link.large_at < self._fresh_s):
            link.idle_reports += 1
            if link.idle_reports >= LAPSE_REPORTS and not is_named:
                self.dismiss(machine)
                link.idle_reports, link.cleared_at = 0, now
            return None
        link.idle_reports = 0
        own_s = link.large_s if is_named else link.large_s[-2:]  # each false sign would prolong its probation
        found = Narrow(min(own_s), sorted(others_s)[len(others_s) // 4])  # some went to shared peers
        is_worst = all(min(each.large_s[-2:]) <= found.quickest_s for each in fresh if each.is_on_trial)
        is_likely = is_named or (link.has_crippled and is_worst)  # one narrow link explains the steps
        factor, more_s = (LIKELY_FACTOR, LIKELY_S) if is_likely else (NARROW_FACTOR, NARROW_S)
        if found.quickest_s > factor * found.usual_s + more_s and (is_named or link.holds_up):
            link.acquittals = 0
            return found
        link.acquittals += 1
        if link.acquittals >= ACQUITTALS:
            link.is_on_trial, link.acquittals, link.hinted_at = is_named, 0, -math.inf
            if math.inf not in link.steps_s:  # one that was cleared while idle is tried again under load
                link.cleared_at = now
        return None
