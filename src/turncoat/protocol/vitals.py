"""What a host measures of its own machine, for the leader to compare with the others.

No worker has a say in any of it. The link is timed by probes to one peer after another, which queue
behind the run's own traffic just as its frames do. Large ones are sent only when the leader asks.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable, Collection, Sequence
from itertools import cycle

from turncoat.protocol.lead import Lead
from turncoat.protocol.link_losses import LEAST_SHARE
from turncoat.protocol.messages import Probe, Trial, Vitals
from turncoat.protocol.ports import Ports
from turncoat.protocol.timing import Timing

LATE_TICKS = 3  # a shorter gap between ticks is the host's own work
SMALL_BYTES, LARGE_BYTES = 1 << 16, 1 << 21  # a capped link may let a burst of 1 MiB pass
SMALL_PROBES, SUSPECT_PROBES, WITNESS_PROBES = 5, 2, 1  # for each report
TRIAL_REPORTS = 2  # after the leader last asked
LOST_REPORTS = 10  # after which a probe is given up
RECENT_REPORTS, CONGESTED_REPORTS = 20, 3  # among them with losses


class _Probes:
    """Those of one size."""

    def __init__(self, timing: Timing, ports: Ports, peers: Sequence[int], size: int) -> None:
        self._timing, self._ports, self._size = timing, ports, size
        self._peers, self._turns = peers, cycle(peers)
        self._probed_at = -math.inf
        self._sent_at: dict[int, float] = {}  # of the probe that a peer has not answered
        self._echoes_s: dict[int, float] = {}  # by peer

    def send_if_due(self, per_report: int, is_fit: Callable[[int], bool]) -> None:
        now = self._ports.now()
        if now - self._probed_at >= self._timing.vitals_s / per_report:
            self._probed_at, turns = now, (next(self._turns) for _ in self._peers)
            if (peer := next((m for m in turns if m not in self._sent_at and is_fit(m)), None)) is not None:
                self._sent_at[peer] = now
                self._ports.send(peer, Probe(now, bytes(self._size)))

    def on_echo(self, machine: int, probe: Probe) -> None:
        if len(probe.ballast) == self._size and self._sent_at.get(machine) == probe.sent_at:
            self._echoes_s[machine] = self._ports.now() - self._sent_at.pop(machine)

    def forget(self, machine: int) -> None:
        self._sent_at.pop(machine, None)

    def take_s(self) -> list[float]:
        """The round trips since the last call, in order, or a zero. An overdue one counts as it stands."""
        now, report_s = self._ports.now(), self._timing.vitals_s
        overdue = {peer: now - at for peer, at in self._sent_at.items() if now - at > report_s / 2}
        echoes_s, self._echoes_s = [*self._echoes_s.values(), *overdue.values()], {}
        self._sent_at = {m: at for m, at in self._sent_at.items() if now - at < LOST_REPORTS * report_s}
        return sorted(echoes_s) or [0.0]


class Monitor:
    def __init__(self, timing: Timing, ports: Ports, machine: int, machines: Sequence[int]) -> None:
        self._timing, self._ports, self._machine = timing, ports, machine
        self._machines = machines  # etcd may still name a leader whose place a spare has taken
        after = sorted(set(machines) - {machine}, key=lambda other: (other < machine, other))
        self._small = _Probes(timing, ports, after, SMALL_BYTES)
        self._large = _Probes(timing, ports, after, LARGE_BYTES)
        self._began_at = ports.now()
        # A host that starts and catches up is not slow.
        self._settled_at = ports.now() + timing.absence_s * timing.scale
        self._still_s = 0.0
        self._suspects: Collection[int] = ()
        self._trial_until = -math.inf
        self._had_losses: deque[bool] = deque(maxlen=RECENT_REPORTS)
        self.is_congested = False

    def on_probe(self, machine: int, probe: Probe) -> None:
        if probe.is_echo:
            self._small.on_echo(machine, probe)
            self._large.on_echo(machine, probe)
        else:
            self._ports.send(machine, Probe(probe.sent_at, probe.ballast, is_echo=True))

    def on_trial(self, trial: Trial) -> None:
        self._suspects = trial.suspects
        self._trial_until = self._ports.now() + TRIAL_REPORTS * self._timing.vitals_s

    def on_tick(
        self, gap_s: float, lead: Lead | None, hears: Callable[[int, float], bool], is_member: bool
    ) -> None:
        now, timing, slow = self._ports.now(), self._timing, lead.status.slow if lead else ()
        if is_member:
            self._settled_at = min(self._settled_at, now)
        if now < self._settled_at:
            self._began_at = now
            return
        if gap_s > LATE_TICKS * timing.tick_s:
            self._still_s += gap_s - timing.tick_s
        leader = lead.leader if lead else None
        if now - self._began_at >= timing.vitals_s and leader is not None and leader in self._machines:
            self._ports.send(leader, self._report(now))
        suspects = self._suspects if now < self._trial_until else ()

        def is_fit(peer: int) -> bool:
            return peer not in suspects and all(each.machine != peer for each in slow) and hears(peer, now)

        self._small.send_if_due(SMALL_PROBES, is_fit)
        if suspects:
            self._large.send_if_due(SUSPECT_PROBES if self._machine in suspects else WITNESS_PROBES, is_fit)

    def on_link(self, machine: int) -> None:
        self._small.forget(machine)
        self._large.forget(machine)

    def _report(self, now: float) -> Vitals:
        over_s, echoes_s, readings = now - self._began_at, self._small.take_s(), self._ports.gauges()
        vitals = Vitals(
            over_s,
            min(1.0, max(self._still_s / over_s, readings.stolen)),  # theft comes in pauses too short to see
            statistics.median_low(echoes_s),
            echoes_s[-2:][0],
            self._large.take_s()[0],
            readings.busy,
            readings.sync_s,
            self._ports.take_segments(),
            readings.recovers,
            readings.reads_history,
        )
        self._began_at, self._still_s = now, 0.0
        sent, resent = (sum(counts[each] for counts in vitals.segments.values()) for each in (0, 1))
        self._had_losses.append(resent > LEAST_SHARE * sent)
        self.is_congested = sum(self._had_losses) >= CONGESTED_REPORTS
        return vitals
