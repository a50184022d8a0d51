"""The leader's judgement of which machines to take the work off, by what they cost.

A machine is *charged* the time for which the others waited for it, once most of them had been heard. Several
stragglers share that time, and a load that all share charges nobody. Without the machine the others would do
its work, so only the charge beyond that share adds to its *debt*, and a smaller one pays the debt off.
It is relieved once the debt exceeds the cost of a change. After a probation, which doubles each time, it is
tried again, unless its gauges still show the cause.

Workers can be slow on purpose. So a wait for them counts only as far as the machine's gauges explain it.
"""

import math
import statistics
from collections import Counter, deque
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from turncoat.protocol.causes import Cause, Causes
from turncoat.protocol.lead import Slow, Taken
from turncoat.protocol.messages import Begin, Vitals, Waited
from turncoat.protocol.placement import working_machines
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing

# `Timing` has the cost of a change, and the probation.
CHANGE_STEPS = 2.0  # that a change costs, if that is more
LEADER_SHARE = 0.5  # of that, for a link that stalls the run, or makes the leader put sound machines out
RETRIAL_SHARE = 0.3  # likewise for a machine that is back and still robbed. Its probation then doubles twice
LEAST_SHARE = 0.1  # by which any relief lengthens a step, since stripes and groups of workers move whole
TRANSIT_FACTOR = 2.0  # times the usual, for which frames may travel while the slowest of the others do
LEAST_LOSS = 0.2  # of its speed, from which a machine's gauges count
CROWDED_LOSS = 7 / 8  # likewise on crowded cores, where sound hosts differ widely and frames wait for a core
BLAME_FACTOR = 4.0  # times their loss, up to which slow transfers are put down to them
CALM_RATE = 0.5  # at which time without any charge pays a debt off
MOSTLY = 0.5  # of the time
FRESH_REPORTS = 4  # for which a host's waits and a cause count
HUNG_SYNC_S = 1.5  # its workers then wait for their logs, and no seal may come to show them late
EARLY_SHARE = 0.75  # of the debt or the probation, from which a machine goes or comes with another
RESTED_PROBATIONS = 10  # after which a machine's past is forgotten


class Account(NamedTuple):
    """Of a machine's latest report. All but the debt are shares of its time."""

    in_rounds: float = 0.0  # the hosts waited for its frames
    in_transit: float = 0.0  # the frames to it or from it were on their way, beyond the others' time
    for_inputs: float = 0.0  # the leader waited for its inputs, or went on without them
    explained: float = 0.0  # by its gauges
    charge: float = 0.0
    debt_s: float = 0.0


@dataclass
class _Chart:
    """One machine's recent history."""

    reported_at: float
    vitals: Vitals | None = None
    account: Account = field(default_factory=Account)
    transit: float = 0.0  # the share of that report's time for which the median sender's frames travelled
    awaited_s: float = 0.0  # by the leader, since its last report
    input_s: float = 0.0  # until half of its inputs were in, at the last seal
    causes: deque[Cause | None] = field(default_factory=lambda: deque([None] * FRESH_REPORTS, FRESH_REPORTS))
    was_left_out: bool = False  # half of them, at any seal since its last report
    bad_syncs: float = 0  # reports, less those without at the `CALM_RATE`
    has_bad_sync: bool = False  # the latest
    slow: Slow | None = None
    changed_at: float = -math.inf  # when it was last named or let off, or its named link lost packets
    times: int = 0  # that it has been named without a long rest between, with failed tries twice

    @property
    def loss(self) -> float:
        """Of its speed, by the gauges of half of its latest reports."""
        return statistics.median_high(cause.loss if cause else 0.0 for cause in self.causes)

    @property
    def is_out(self) -> bool:
        return self.slow is not None and self.slow.taken == "workers"


class Relief:
    def __init__(
        self, setting: Setting, timing: Timing, leader: int, known: Iterable[Slow], now: float
    ) -> None:
        """`known` are those that the leader before had found."""
        self._timing, self._leader = timing, leader
        self._charts = {machine: _Chart(now) for machine in working_machines(setting)}
        for slow in known:
            if slow.machine in self._charts:
                self._charts[slow.machine] = _Chart(now, slow=slow, changed_at=now, times=1 + slow.doublings)
        self._causes = Causes(setting.keepers)
        self._shares: dict[int, float] = {}  # of the work, by member
        self._burdens: dict[int, float] = {}  # how many times its own workers a machine runs, if more
        self._usual_input_s = 0.0
        self._evicted_at: dict[int, float] = {}
        self.strains: dict[int, float] = {}  # by their gauges, as of the last relief, so that plans hold
        self.out_of_touch: Collection[int] = ()  # in an outage that has yet to be counted
        self.committed_at = now  # the last step
        self.grace_s = 0.0  # as in `Crowding`
        self._stock_at = now - timing.vitals_s
        self._publish()

    def on_lineup(self, machines: Iterable[int], now: float) -> None:
        self._charts = {machine: self._charts.get(machine) or _Chart(now) for machine in machines}
        self._publish()

    def on_begin(self, begin: Begin, homes: Mapping[int, int], now: float) -> None:
        """`homes` has how many workers each machine is home to."""
        self._evicted_at.update(
            dict.fromkeys(self._shares.keys() - begin.boots.keys() - self.relieved(), now)
        )
        running, stripes = Counter(begin.placement), begin.members[-1].end_stripe
        self._shares = {
            each.machine: max(
                (each.end_stripe - each.first_stripe) / stripes, running[each.machine] / len(begin.placement)
            )
            for each in begin.members
        }
        self._burdens = {m: max(1.0, count / max(1, homes.get(m, 0))) for m, count in running.items()}

    @property
    def accounts(self) -> dict[int, Account]:
        return {machine: chart.account for machine, chart in self._charts.items()}

    def relieved(self) -> set[int]:
        return {slow.machine for slow in self.slow if slow.taken == "workers"}

    def ailing(self) -> set[int]:
        """Those who have lately cost more than their share, and still show a cause."""
        return {m for m, chart in self._charts.items() if chart.account.debt_s and self._explained(chart)}

    def suspicion(self, machine: int) -> float:
        return chart.account.debt_s if (chart := self._charts.get(machine)) else 0.0

    def on_awaited(self, machines: Collection[int], spell_s: float) -> None:
        """The leader has waited for these members' inputs."""
        if 2 * len(machines) < len(self._shares):
            for machine in self._charts.keys() & machines:
                self._charts[machine].awaited_s += spell_s / len(machines)

    def on_inputs(self, halfway_s: Mapping[int, float]) -> None:
        times_s = {machine: took_s / self._burdens.get(machine, 1.0) for machine, took_s in halfway_s.items()}
        self._usual_input_s = _middle(times_s.values())
        for machine, chart in self._charts.items():
            chart.input_s = times_s.get(machine, 0.0)
            chart.was_left_out |= chart.input_s == math.inf

    def on_vitals(
        self, machine: int, vitals: Vitals, now: float, step_s: float, is_excused: bool = False
    ) -> None:
        """A report `is_excused` if its machine did the work of a recovery."""
        if (chart := self._charts.get(machine)) is None:  # a very small run leaves it idle
            return
        # One long pause counts as one report, and so do the reports that have piled up behind one cut.
        reports = FRESH_REPORTS if chart.account.charge > MOSTLY else 1
        spell_s = min(now - chart.reported_at, reports * self._timing.vitals_s)
        chart.vitals, chart.reported_at = vitals, now
        awaited_s, chart.awaited_s = chart.awaited_s, 0.0
        chart.transit = _middle(vitals.waited.transits_s.values()) / vitals.over_s
        self._causes.on_echo(machine, vitals.echo_s)
        if now - self._stock_at >= self._timing.vitals_s:
            self._take_stock(now)
        self._look_at_disk(machine, chart, vitals, now, step_s, is_excused)
        is_stalled = now - self.committed_at > CHANGE_STEPS * step_s + self._timing.dead_s + self.grace_s
        chokes = bool(step_s) and is_stalled and machine in self._shares and self._causes.is_choked(machine)
        misleads = chokes or (machine == self._leader and self._misleads(now))
        if chart.is_out:  # it has no inputs to time
            chart.causes.append(
                self._causes.theft(vitals) or self._causes.worst(machine, vitals, step_s, 1.0)
            )
        elif is_excused and not misleads:
            chart.causes.append(None)
        else:
            input_loss = (
                1 - self._usual_input_s / chart.input_s if chart.input_s > self._usual_input_s else 0.0
            )
            chart.causes.append(self._causes.worst(machine, vitals, step_s, input_loss))
            has_paused = vitals.over_s > self._timing.vitals_s + max(step_s, self._timing.dead_s)
            cannot_join = machine not in self._shares and self._explained(chart) > MOSTLY
            is_missed = has_paused or misleads or cannot_join or chart.input_s == math.inf
            self._charge(machine, vitals, 1.0 if is_missed else awaited_s / vitals.over_s, spell_s, now)
            change_s = self._change_s(step_s)
            share = RETRIAL_SHARE if self._is_still_robbed(chart, now) else LEADER_SHARE if misleads else 1
            if chart.account.debt_s >= share * change_s:
                nearly = [m for m, c in self._charts.items() if c.account.debt_s >= EARLY_SHARE * change_s]
                for each in machine, *nearly:
                    self._name(each, self._blame(self._charts[each]), "workers", now)
        if self._may_return(machine, now):
            self._let_off([machine], now)

    def on_flapping(self, machine: int, outages: int, over_s: float, now: float) -> None:
        """It loses its workers at once, and its probation begins anew."""
        detail = f"it flaps or drops large packets: {outages} outages in {over_s:.0f} s"
        self._charts[machine].reported_at = self._charts[machine].changed_at = now
        self._name(machine, Cause("link", detail, 1.0), "workers", now)

    def forgive(self, machines: Iterable[int] = ()) -> None:
        """Give the work back, to these or to all but the leader, who has it. Slow is better than stalled."""
        for machine in machines or self._charts.keys() - {self._leader}:
            self._charts[machine].slow, self._charts[machine].account = None, Account()
        self._publish()

    # The rule

    def _charge(self, machine: int, vitals: Vitals, for_inputs: float, spell_s: float, now: float) -> None:
        chart, since = self._charts[machine], now - FRESH_REPORTS * self._timing.vitals_s
        fresh = (c for m, c in self._charts.items() if m != machine and c.reported_at > since)
        others = [(c.vitals, c.transit) for c in fresh if c.vitals and _has_waited(c.vitals.waited)]
        in_rounds = _middle(v.waited.stragglers_s.get(machine, 0.0) / v.over_s for v, _ in others)
        outward = _middle(v.waited.transits_s.get(machine, 0.0) / v.over_s for v, _ in others)
        is_telling = len(others) > 1 and not self.grace_s  # of two, either could be the cause
        usual = _middle(transit for _, transit in others) if is_telling else math.inf
        in_transit = max(0.0, max(outward, chart.transit) - TRANSIT_FACTOR * usual)
        workers = (
            vitals.waited.workers_s / vitals.over_s
        )  # both the hosts and the leader have waited for those
        waited = max(in_rounds, for_inputs + max(0.0, in_rounds - workers))
        explained = self._explained(chart)
        charge = min(1.0, max(in_transit, min(waited, explained)))
        debt_s = max(
            0.0, chart.account.debt_s + spell_s * (self._gain(machine, charge) if charge else -CALM_RATE)
        )
        chart.account = Account(in_rounds, in_transit, for_inputs, explained, charge, debt_s)

    def _explained(self, chart: _Chart) -> float:
        loss = cause.loss if (cause := chart.causes[-1]) else 0.0
        return loss if loss >= (CROWDED_LOSS if self.grace_s else LEAST_LOSS) else 0.0

    def _gain(self, machine: int, charge: float) -> float:
        """The share of the time that its relief would save, alone or with others that are as slow."""
        usual = 1 / (len(self._charts) - len(self.relieved()))  # since those who are only away will be back
        share = usual * (self._shares[machine] * len(self._shares) if machine in self._shares else 1)
        others = sorted((c.account.charge for m, c in self._charts.items() if m != machine), reverse=True)
        gains, saved = [], 0.0
        for count, each in enumerate([charge, *others][: max(1, self._room())], 1):
            saved += min(each, charge)
            gains.append(min(1.0, saved) - max(LEAST_SHARE, count * share))
        return max(gains)

    def _change_s(self, step_s: float) -> float:
        return max(self._timing.change_s * self._timing.scale, CHANGE_STEPS * step_s)

    def _misleads(self, now: float) -> bool:
        """Whether the leader's own link may be why it put out a member that still reports."""
        is_bad = self._charts[self._leader].account.in_transit > MOSTLY or self._causes.packets(self._leader)
        since = now - FRESH_REPORTS * self._timing.vitals_s
        heard = (since < self._evicted_at.get(m, since) < c.reported_at for m, c in self._charts.items())
        return bool(is_bad) and any(heard)

    def _is_still_robbed(self, chart: _Chart, now: float) -> bool:
        """Just after its return. Theft hardly shows on an idle machine, so most such tries fail."""
        is_tried = chart.times and not chart.slow and now - chart.changed_at < 2 * self._timing.probation_s
        return bool(is_tried and chart.vitals and chart.vitals.stolen >= LEAST_LOSS)

    def _blame(self, chart: _Chart) -> Cause:
        """Frames are slow too while the processor at either end is."""
        causes = sorted(filter(None, chart.causes), key=lambda cause: cause.loss)[-2:]
        in_transit = min(1.0, chart.account.in_transit)
        if causes and BLAME_FACTOR * causes[0].loss >= in_transit and causes[-1].loss >= LEAST_LOSS / 2:
            return causes[-1]
        return Cause("link", f"steps wait for its transfers {in_transit:.0%} of the time", in_transit)

    def _look_at_disk(
        self, machine: int, chart: _Chart, vitals: Vitals, now: float, step_s: float, is_excused: bool
    ) -> None:
        """No host waits for a keeper that holds up etcd, nor for workers whose logs make them miss steps.

        Of two machines, only a hang is surely its own.
        """
        was_left_out, chart.was_left_out = chart.was_left_out, False
        is_hung = vitals.sync_s > HUNG_SYNC_S * self._timing.scale + self.grace_s
        counts = is_hung or chart.slow or not (is_excused or self.grace_s or len(self._charts) == 2)
        cause = self._causes.disk(machine, vitals, step_s) if counts else None
        enough, chart.has_bad_sync = (FRESH_REPORTS - 1) * self._timing.scale, cause is not None
        chart.bad_syncs = min(enough, chart.bad_syncs + 1) if cause else max(0, chart.bad_syncs - CALM_RATE)
        if cause and chart.bad_syncs >= enough:
            self._name(machine, cause, "workers" if is_hung or was_left_out else "nothing", now)

    # Going and coming

    def _room(self) -> int:
        """For more to be named. They stay a minority."""
        return (len(self._charts) - 1) // 2 - len(self.slow)

    def _name(self, machine: int, cause: Cause, taken: Taken, now: float) -> None:
        chart = self._charts[machine]
        has_room = self._room() + (len(self._charts) == 2 and cause.part == "disk") > 0
        if chart.is_out or (chart.slow.taken == taken if chart.slow else not has_room):
            return
        chart.times += (not chart.slow) + self._is_still_robbed(chart, now)
        chart.slow, chart.changed_at = Slow(machine, cause.part, taken, cause.detail, chart.times - 1), now
        if taken == "workers":
            chart.account = Account()
            self._causes.forget(machine)
            self.strains = {m: each.loss for m, each in self._charts.items() if each.loss >= LEAST_LOSS / 2}
            self._let_off([], now)
        self._publish()

    def _may_return(self, machine: int, now: float, share: float = 1.0) -> bool:
        chart, timing = self._charts[machine], self._timing
        probation_s = min(timing.probation_s * 2 ** (chart.times - 1), timing.most_probation_s)
        if not chart.slow or now - chart.changed_at < share * probation_s or chart.has_bad_sync:
            return False
        is_narrow = chart.slow.part == "link" and self._causes.is_narrow(machine, self._leader)
        return not (is_narrow or machine in self.out_of_touch or (chart.is_out and chart.loss >= LEAST_LOSS))

    def _let_off(self, machines: Iterable[int], now: float) -> None:
        """These, and all who are nearly due, since one change costs less than two."""
        for machine in [*machines, *(m for m in self._charts if self._may_return(m, now, EARLY_SHARE))]:
            chart = self._charts[machine]
            chart.slow, chart.changed_at, chart.bad_syncs = None, now, 0
        self._publish()

    def _publish(self) -> None:
        self.slow = tuple(chart.slow for _, chart in sorted(self._charts.items()) if chart.slow)

    def _take_stock(self, now: float) -> None:
        for chart in self._charts.values():
            if now - chart.reported_at > self._timing.absence_s:  # it is away, which is another matter
                chart.slow, chart.vitals, chart.account = None, None, Account()
            if not chart.slow and now - chart.changed_at > RESTED_PROBATIONS * self._timing.probation_s:
                chart.times = 0
        self._publish()
        latest = {machine: chart.vitals for machine, chart in self._charts.items() if chart.vitals}
        self._causes.take_stock(latest, {slow.machine for slow in self.slow})
        for chart in (self._charts[machine] for machine in self._causes.losing() if machine in latest):
            if chart.slow and chart.slow.part == "link":  # its probation begins anew
                chart.changed_at = max(chart.changed_at, chart.reported_at)
        self._stock_at = now


def _has_waited(waited: Waited) -> bool:
    return bool(waited.transits_s or waited.stragglers_s)


def _middle(values: Iterable[float]) -> float:
    return statistics.median_low([*values] or [0.0])
