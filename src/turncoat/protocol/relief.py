"""The leader's judgement of which machines are slow, and of how much work to take off each.

A machine is slow only beside the median of the others, so a load that all share blames nobody. It must
stay so for a while to lose its stripes, and for longer to lose its workers. A slow processor loses either
only once it has cost the steps more than the change would. It gets both back after a probation, which doubles
each time that it soon turns out slow again.

Late inputs count only on a machine whose own gauges show the cause, so no worker can make one look slow.
Nor does a report count for a time in which its machine did the work of a recovery.
On crowded cores every gauge times the wait for a core, so only a hung disk or hardly running is a sign.
"""

import math
import statistics
from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from turncoat.protocol.lead import Part, Slow, Taken
from turncoat.protocol.link_losses import LinkLosses
from turncoat.protocol.link_trials import Echoes, LinkTrials
from turncoat.protocol.messages import Vitals
from turncoat.protocol.placement import working_machines
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing

LEAST_MACHINES = 3  # of two, either could be the cause
# A sign counts from these multiples of the others' figure, and shares of a step's time.
STILL_FACTOR = 1.7
CROWDED_STILL_FACTOR = 8.0  # likewise on crowded cores, where sound hosts differ widely
ROBBED_SHARE, STILL_REPORTS = 0.08, 5  # with so much less of its time, slow probes are the processor's doing
INPUT_FACTOR, INPUT_SHARE, BUSY_FACTOR = 1.75, 0.1, 2.5
SYNC_FACTOR, SYNC_SHARE, LEAST_SYNC_S = 4.0, 0.25, 0.05
HUNG_SYNC_S = 1.5  # its workers then wait for their logs, and no seal may come to show them late
FULL, SPARE = 0.9, 0.8  # shares of their time for which a crowded machine's cores are busy, and the others'
CHANGE_STEPS, LEAST_CHANGE_S = 2.0, 0.4  # that it costs to take work off a machine and to give it back
MOST_FOR_PROCESSORS = 1 / 8  # of the machines, or one
CALM_REPORTS, LEAST_CALM_REPORTS = 60, 6
RESTED_PROBATIONS = 10  # without a sign, after which a machine's past is forgotten
SETBACK = 2  # seconds of a probation that one second of signs undoes


class Sign(NamedTuple):
    part: Part
    detail: str
    holds_up: bool = True  # whether steps wait for it
    is_hung: bool = False
    ago_s: float | None = None  # if it lingers after its cause: since that was last seen


class Usual(NamedTuple):
    """The medians over the machines that are not known to be slow."""

    still: float
    echo_s: float
    long_echo_s: float
    busy: float
    input_s: float


@dataclass
class _Chart:
    """One machine's recent history."""

    reported_at: float
    vitals: Vitals | None = None
    input_s: float = 0.0  # until half of its inputs were in, at the quicker of the last two seals
    last_input_s: float = 0.0
    slow: Slow | None = None
    is_ailing: bool = False
    score_s: float = 0.0  # rises while it shows a sign, and falls at half that rate while it does not
    well_s: float = 0.0  # time without signs, less the setbacks
    times: int = 0  # that it has been found slow, without a long rest between
    toll_s: float = 0.0  # that steps have lost during its signs, since it last gave up work
    calm_steps_s: deque[float] = field(default_factory=lambda: deque(maxlen=CALM_REPORTS))  # without signs
    stills: deque[float] = field(default_factory=lambda: deque(maxlen=STILL_REPORTS))

    @property
    def is_named_for_link(self) -> bool:
        return self.slow is not None and self.slow.part == "link"

    @property
    def is_worth_a_change(self) -> bool:
        """It always is if its inputs may miss the deadline, since steps then do not wait for them."""
        if len(self.calm_steps_s) < LEAST_CALM_REPORTS or 2 * self.input_s > max(
            Timing.floor_s, self._calm_s
        ):
            return True
        return self.toll_s >= max(LEAST_CHANGE_S, CHANGE_STEPS * self._calm_s)

    @property
    def _calm_s(self) -> float:
        return statistics.median_low(self.calm_steps_s)

    def on_step(self, step_s: float, over_s: float, has_sign: bool) -> None:
        if not has_sign:
            self.calm_steps_s.append(step_s)
        elif self.calm_steps_s:
            self.toll_s += over_s * (1 - self._calm_s / step_s)
        if not (has_sign or self.score_s):
            self.toll_s = 0.0


class Relief:
    def __init__(self, setting: Setting, timing: Timing, known: Iterable[Slow], now: float) -> None:
        """`known` are those that the leader before had found."""
        self._timing, self._keepers = timing, setting.keepers
        # A large model's own work holds a host up for longer, and each change costs a longer step.
        self._slow_s, self._hopeless_s = timing.slow_s * timing.scale, timing.hopeless_s * timing.scale
        self._charts = {machine: _Chart(now) for machine in working_machines(setting)}
        for slow in known:
            if slow.machine in self._charts:
                self._charts[slow.machine] = _Chart(now, slow=slow, score_s=self._slow_s, times=1)
        self._trials = LinkTrials(timing, self._charts)
        self._losses = LinkLosses(timing)
        self.burdens: dict[int, float] = {}  # how many times its own workers a machine runs, if more
        self.grace_s = 0.0  # as in `Crowding`
        self._usual: Usual | None = None
        self._usual_at = now - timing.vitals_s
        self._publish()

    def on_lineup(self, machines: Iterable[int], now: float) -> None:
        self._charts = {machine: self._charts.get(machine) or _Chart(now) for machine in machines}
        self._trials.on_lineup(self._charts)
        self._publish()

    def without(self, taken: Taken) -> set[int]:
        return {slow.machine for slow in self.slow if slow.taken == taken}

    def ailing(self) -> set[int]:
        """Those whose latest report says that steps would wait for them, or may."""
        return {machine for machine, chart in self._charts.items() if chart.is_ailing}

    @property
    def suspects(self) -> list[int]:
        """Those whose link is on trial."""
        return self._trials.suspects

    def is_on_trial(self, machine: int) -> bool:
        return self._trials.is_on_trial(machine)

    def witnesses(self) -> list[int]:
        since = self._usual_at - 2 * self._timing.vitals_s
        charts = self._charts.items()
        return self._trials.witnesses({m for m, c in charts if c.reported_at > since and not c.slow})

    def suspicion(self, machine: int) -> float:
        chart = self._charts.get(machine)
        return chart.score_s + chart.is_ailing * self._timing.vitals_s if chart else 0.0

    def on_inputs(self, halfway_s: Mapping[int, float]) -> None:
        for machine, chart in self._charts.items():
            took_s = halfway_s.get(machine, 0.0) / self.burdens.get(machine, 1.0)
            chart.input_s, chart.last_input_s = min(took_s, chart.last_input_s or took_s), took_s

    def on_vitals(
        self,
        machine: int,
        vitals: Vitals,
        now: float,
        step_s: float,
        wait_s: float | None,
        is_excused: bool = False,
    ) -> None:
        """`wait_s` counts the step under way too, and is None if the machine takes no part in it."""
        if (chart := self._charts.get(machine)) is None:  # a very small run leaves it idle
            return
        chart.reported_at = now
        if is_excused and not chart.slow and vitals.sync_s <= self._hung_sync_s:
            chart.is_ailing = False
            return self._trials.dismiss(machine)
        chart.vitals = vitals
        chart.stills.append(vitals.still)
        if now - self._usual_at >= self._timing.vitals_s:
            self._take_stock(now)
        before, sign = chart.slow, None
        self._losses.on_vitals(machine, vitals.segments, now)
        if self.grace_s and vitals.sync_s <= self._hung_sync_s:
            self._trials.dismiss(machine)
            sign = _starved(vitals, self._usual, CROWDED_STILL_FACTOR) if self._usual else None
        elif usual := self._usual:
            others = Echoes(usual.echo_s, usual.long_echo_s)
            is_lossy = bool(self._losses.judge(machine, chart.is_named_for_link))
            self._trials.on_vitals(machine, vitals, others, wait_s, now, is_lossy)
            sign = self._sign(machine, vitals, usual, step_s)
        elif self._is_pair and vitals.sync_s > self._hung_sync_s:
            sign = self._disk_sign(machine, vitals, step_s, is_late=False)
        chart.is_ailing = sign.holds_up if sign else not before and self._trials.is_in_doubt(machine)
        if wait_s and step_s:
            chart.on_step(wait_s, vitals.over_s, sign is not None)
        others = sum(
            s.part == "processor" and s.taken != "nothing" for s in self.slow if s.machine != machine
        )
        may_go = chart.is_worth_a_change and others < max(1, MOST_FOR_PROCESSORS * len(self._charts))
        if sign and sign.part == "processor" and wait_s and not may_go:
            self._on_sign(machine, chart, sign._replace(holds_up=False), vitals.over_s)
        elif sign:
            self._on_sign(machine, chart, sign, vitals.over_s)
        else:
            self._on_no_sign(chart, vitals.over_s)
        if chart.slow is not before:
            self._publish()

    def on_flapping(self, machine: int, outages: int, over_s: float, now: float) -> None:
        """It loses its workers at once, and its probation begins anew."""
        detail = f"it flaps or drops large packets: {outages} outages in {over_s:.0f} s"
        chart = self._charts[machine]
        chart.reported_at, chart.score_s, chart.well_s = now, self._hopeless_s, 0.0
        self._on_sign(machine, chart, Sign("link", detail, is_hung=True), 0.0)
        self._publish()

    def forgive(self, machines: Iterable[int] = ()) -> None:
        """Give all work back, to these or to all. Slow is better than stalled."""
        for machine in machines or self._charts:
            self._charts[machine].slow, self._charts[machine].score_s = None, 0.0
        self._publish()

    @property
    def _is_pair(self) -> bool:
        """Of which only a hung disk is surely its own machine's."""
        return len(self._charts) == 2

    @property
    def _hung_sync_s(self) -> float:
        return HUNG_SYNC_S * self._timing.scale + self.grace_s

    def _publish(self) -> None:
        self.slow = tuple(chart.slow for _, chart in sorted(self._charts.items()) if chart.slow)

    def _take_stock(self, now: float) -> None:
        for machine, chart in self._charts.items():
            if now - chart.reported_at > self._timing.absence_s:  # it is away, which is another matter
                self._trials.dismiss(machine)
                chart.slow, chart.vitals, chart.score_s = None, None, 0.0
        self._publish()
        healthy = [(c.vitals, c.input_s) for c in self._charts.values() if c.vitals and not c.slow]
        self._usual, self._usual_at = None, now
        if healthy and len(healthy) + len(self.slow) >= LEAST_MACHINES:
            rows = ((v.still, v.echo_s, v.long_echo_s, v.busy, input_s) for v, input_s in healthy)
            columns = zip(*rows, strict=True)
            self._usual = Usual(*map(statistics.median, columns))

    def _sign(self, machine: int, vitals: Vitals, usual: Usual, step_s: float) -> Sign | None:
        chart = self._charts[machine]
        if starved := _starved(vitals, usual, STILL_FACTOR):
            self._trials.dismiss(machine)  # its probes time its pauses
            return starved
        is_named = chart.is_named_for_link
        if narrow := self._trials.judge(machine, chart.reported_at, is_named):
            if (still := statistics.median_high(chart.stills)) > usual.still + ROBBED_SHARE and not is_named:
                return Sign("processor", f"it runs {1 - still:.0%} of the time, which delays its answers")
            return Sign("link", _beside("a large probe's round trip takes", *narrow))
        if (lossy := self._losses.judge(machine, is_named)) and (is_named or self._trials.holds_up(machine)):
            detail = f"it loses {lossy.share:.1%} of its packets, and others {lossy.usual:.1%}"
            return Sign("link", detail, ago_s=lossy.ago_s)
        # A machine without workers has no inputs to time, so there the cause alone keeps it out.
        is_out = chart.slow is not None and chart.slow.taken == "workers" and chart.slow.part != "link"
        is_slower = 0 < INPUT_FACTOR * usual.input_s < chart.input_s
        is_late = is_out or (is_slower and chart.input_s > usual.input_s + INPUT_SHARE * step_s)
        if (is_out or is_slower) and vitals.still > usual.still + 2 * ROBBED_SHARE:
            return Sign("processor", f"it runs {1 - vitals.still:.0%} of the time, which delays its inputs")
        if is_late and vitals.busy >= min(FULL, BUSY_FACTOR * usual.busy) and usual.busy <= SPARE:
            return Sign(
                "processor", f"its cores are {vitals.busy:.0%} busy, and the others' {usual.busy:.0%}"
            )
        return self._disk_sign(machine, vitals, step_s, is_late)

    def _disk_sign(self, machine: int, vitals: Vitals, step_s: float, is_late: bool) -> Sign | None:
        if vitals.sync_s > max(LEAST_SYNC_S, SYNC_SHARE * step_s):
            usual_s = self._usual_sync_s(machine)
            if vitals.sync_s > SYNC_FACTOR * usual_s:
                is_hung = vitals.sync_s > self._hung_sync_s
                return Sign(
                    "disk", _beside("a sync takes", vitals.sync_s, usual_s), is_late or is_hung, is_hung
                )
        return None

    def _usual_sync_s(self, machine: int) -> float:
        """Keepers' disks are busy and the others' are not, so each is held against its own kind."""
        others = {m: c.vitals.sync_s for m, c in self._charts.items() if c.vitals and m != machine}
        alike = [s for m, s in others.items() if (m in self._keepers) == (machine in self._keepers)]
        return statistics.median(alike or others.values() or [math.inf])

    def _on_sign(self, machine: int, chart: _Chart, sign: Sign, over_s: float) -> None:
        """One long pause is one sign, and is not enough."""
        timing, before = self._timing, chart.slow
        chart.score_s = min(chart.score_s + min(over_s, 2 * timing.vitals_s), self._hopeless_s)
        chart.well_s = max(0.0, chart.well_s - SETBACK * over_s) if sign.ago_s is None else sign.ago_s
        is_minority = 2 * (len(self.slow) + 1) < len(self._charts) + (self._is_pair and sign.part == "disk")
        if chart.score_s < self._slow_s or not (before or is_minority):
            return
        taken: Taken = before.taken if before else "nothing"
        if sign.is_hung:
            taken = "workers"
        elif sign.holds_up and taken == "nothing":
            taken, chart.score_s = "stripes", self._slow_s
        elif sign.holds_up and chart.score_s >= self._hopeless_s:
            taken = "workers"
        if not before or taken != before.taken:
            chart.slow, chart.well_s = Slow(machine, sign.part, taken, sign.detail), 0.0
            chart.times += not before
            if taken != "nothing":
                chart.toll_s = 0.0

    def _on_no_sign(self, chart: _Chart, over_s: float) -> None:
        timing = self._timing
        chart.score_s, chart.well_s = max(0.0, chart.score_s - over_s / 2), chart.well_s + over_s
        if chart.slow:
            if chart.well_s >= min(timing.probation_s * 2 ** (chart.times - 1), timing.most_probation_s):
                chart.slow, chart.well_s = None, 0.0
        elif chart.well_s > RESTED_PROBATIONS * timing.probation_s:
            chart.times = 0


def _starved(vitals: Vitals, usual: Usual, factor: float) -> Sign | None:
    is_starved = (1 - vitals.still) * factor < 1 - usual.still
    return Sign("processor", f"it runs {1 - vitals.still:.0%} of the time") if is_starved else None


def _beside(what: str, own_s: float, usual_s: float) -> str:
    return f"{what} {1000 * own_s:.0f} ms, and elsewhere {1000 * usual_s:.0f} ms"
