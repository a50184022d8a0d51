"""What a host measures of its own machine and of its waits for the others, for the leader to compare.

A link that has been named carries no steps. So it and the leader's are timed by probes, to one peer after
another. Each host also trades full packets with the leader, so that a link which drops those falls silent.
"""

import math
from collections import deque
from collections.abc import Callable, Sequence
from itertools import cycle

from turncoat.protocol.causes import LOSSY_SHARE
from turncoat.protocol.lead import Lead
from turncoat.protocol.messages import Probe, Vitals
from turncoat.protocol.ports import Ports
from turncoat.protocol.timing import Timing

LATE_TICKS = 3  # a shorter gap between ticks is the host's own work
PROBE_BYTES = 1 << 21  # a capped link may let a burst of 1 MiB pass
PACKET_BYTES, PACKETS = 9000, 2  # for each report
LOST_REPORTS = 10  # after which a probe is given up
RECENT_REPORTS, CONGESTED_REPORTS = 20, 3  # among them with losses


class _Probes:
    """One is under way at a time, and at most two in a report's."""

    def __init__(self, timing: Timing, ports: Ports, peers: Sequence[int]) -> None:
        self._report_s, self._ports = timing.vitals_s, ports
        self._peers, self._turns = peers, cycle(peers)
        self._sent_at = -math.inf
        self._peer: int | None = None  # who has not answered
        self._echoes_s: list[float] = []

    def send_if_due(self, is_fit: Callable[[int], bool]) -> None:
        now = self._ports.now()
        if self._peer is None and now - self._sent_at >= self._report_s / 2:
            self._sent_at, turns = now, (next(self._turns) for _ in self._peers)
            self._peer = next(filter(is_fit, turns), None)
            if self._peer is not None:
                self._ports.send(self._peer, Probe(now, bytes(PROBE_BYTES)))

    def on_echo(self, machine: int, probe: Probe) -> None:
        if (machine, probe.sent_at) == (self._peer, self._sent_at):
            self._peer = None
            self._echoes_s.append(self._ports.now() - probe.sent_at)

    def forget(self, machine: int) -> None:
        self._peer = None if machine == self._peer else self._peer

    def take_s(self) -> float:
        """The quickest round trip since the last call, or 0. An overdue one counts as it stands."""
        open_s = 0.0 if self._peer is None else self._ports.now() - self._sent_at
        echoes_s, self._echoes_s = self._echoes_s, []
        if open_s > LOST_REPORTS * self._report_s:
            self._peer = None
        return min(echoes_s, default=open_s if open_s > self._report_s else 0.0)


class Monitor:
    def __init__(self, timing: Timing, ports: Ports, machine: int, machines: Sequence[int]) -> None:
        self._timing, self._ports, self._machine = timing, ports, machine
        self._machines = machines  # etcd may still name a leader whose place a spare has taken
        after = sorted(set(machines) - {machine}, key=lambda other: (other < machine, other))
        self._probes = _Probes(timing, ports, after)
        self._packet_at = -math.inf
        self._began_at = ports.now()
        # A host that starts and catches up is not slow.
        self._settled_at = ports.now() + timing.absence_s * timing.scale
        self._still_s = 0.0
        self._had_losses: deque[bool] = deque(maxlen=RECENT_REPORTS)
        self.is_congested = False

    def on_probe(self, machine: int, probe: Probe) -> None:
        if probe.is_echo:
            self._probes.on_echo(machine, probe)
        else:
            self._ports.send(machine, Probe(probe.sent_at, probe.ballast, is_echo=True))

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
        is_due = now - self._packet_at >= timing.vitals_s / PACKETS
        if is_due and leader is not None and leader != self._machine and hears(leader, now):
            self._packet_at = now
            self._ports.send(leader, Probe(now, bytes(PACKET_BYTES)))
        links = [each.machine for each in slow if each.part == "link"]
        if links and self._machine in (leader, *links):
            self._probes.send_if_due(lambda m: all(each.machine != m for each in slow) and hears(m, now))

    def on_link(self, machine: int) -> None:
        self._probes.forget(machine)

    def _report(self, now: float) -> Vitals:
        over_s, readings = now - self._began_at, self._ports.gauges()
        vitals = Vitals(
            over_s,
            min(1.0, max(self._still_s / over_s, readings.stolen)),  # theft comes in pauses too short to see
            readings.busy,
            readings.sync_s,
            self._ports.take_waits(),
            self._probes.take_s(),
            self._ports.take_segments(),
            readings.recovers,
            readings.reads_history,
            readings.stolen,
        )
        self._began_at, self._still_s = now, 0.0
        sent, resent = (sum(counts[each] for counts in vitals.segments.values()) for each in (0, 1))
        self._had_losses.append(resent > LOSSY_SHARE * sent)
        self.is_congested = sum(self._had_losses) >= CONGESTED_REPORTS
        return vitals
