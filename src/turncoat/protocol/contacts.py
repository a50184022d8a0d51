"""Who hears whom, as one host knows it, and the choice of a fully connected set of hosts.

One connection may stall for a TCP timeout while its machine is well. So a short silence counts only if no
other host has heard that machine either. On full links all of them may stall, several times over.
"""

import math
from collections import deque
from collections.abc import Callable, Collection, Mapping, Sequence
from itertools import islice, takewhile

from turncoat.protocol.crowding import Crowding
from turncoat.protocol.messages import Ping
from turncoat.protocol.pinging import slack_s
from turncoat.protocol.timing import Timing

MAX_HEADS = 1024  # reads of etcd come at most every `Timing.poll_s`
GAP_FACTOR = 3  # times the longest recent gap, of pings or of this host's ticks, is silence
GAP_HALF_LIFE_S = 10.0
YOUNG_S = 15.0  # a host that has just started stands still now and then


class Contacts:
    def __init__(self, machine: int, machines: Sequence[int], timing: Timing) -> None:
        self.machine = machine
        self._machines = machines
        self._timing = timing
        self._slack_s = slack_s(len(machines), timing)
        self.leaders: set[int] = set()  # whose latest ping says so
        self.pings: dict[int, Ping] = {}  # the latest from each machine, this one included
        self._heard_at: dict[int, float] = {}
        self._alive_at: dict[int, float] = {}  # when any host last heard each
        self._young_until: dict[int, float] = {}  # of hosts that have restarted
        self.still_s = 0.0  # for which this host has not run, in all
        self._crowding = Crowding(machines, timing)
        self.regained_at: dict[int, float] = {}  # each one's first ping after a silence or a new connection
        self.at_work_at: dict[int, float] = {}  # each one's latest ping from within long work
        self._relinked: set[int] = set()  # since their last ping
        self._reachable = {machine}
        self._dead: set[int] = set()  # until their next ping
        self._gap_s = timing.silence_s / GAP_FACTOR
        self._gaps_s: dict[int, float] = {}  # in the news of each machine. They count once it pings again
        self._heads: deque[tuple[float, int]] = deque(maxlen=MAX_HEADS)  # when each was first read
        self._read_at = self._reading_since = -math.inf  # this host's latest read of etcd, and their spell
        self._ready_at: dict[int, float] = {}  # when each machine last said so

    @property
    def grace_s(self) -> float:
        return self._crowding.grace_s

    @property
    def is_crowded(self) -> bool:
        return self._crowding.holds_up(self.machine)

    @property
    def listed(self) -> dict[int, Ping]:
        """The pings of the machines that the run has now."""
        return {machine: self.pings[machine] for machine in self._machines if machine in self.pings}

    def on_lineup(self, machines: Sequence[int]) -> None:
        self._machines, self._slack_s = machines, slack_s(len(machines), self._timing)
        self._crowding.on_lineup(machines)

    def on_ping(self, machine: int, ping: Ping, now: float) -> None:
        if self.pings.get(machine, ping).boot != ping.boot:
            self._young_until[machine] = now + YOUNG_S
        if machine in self._relinked or now - self._heard_at.get(machine, now) > self._timing.dead_s:
            self.regained_at[machine] = now
            self._relinked.discard(machine)
        self._on_alive(machine, now, now)
        self._note_gap(self._gaps_s.pop(machine, 0.0))
        self._dead.discard(machine)
        self._crowding.on_told(machine, self.still_s if machine == self.machine else ping.still_s)
        self.pings[machine] = ping
        self._heard_at[machine] = now
        if ping.is_repeat:
            self.at_work_at[machine] = now
        if ping.ready:
            self._ready_at[machine] = now
        (self.leaders.add if ping.leading else self.leaders.discard)(machine)
        for other in ping.heard_ms if self.machine in self.leaders else self.leaders & ping.heard_ms.keys():
            self._on_alive(other, now - ping.heard_ms[other] / 1000, now)

    def _on_alive(self, machine: int, time: float, now: float) -> None:
        last = self._alive_at.get(machine, -math.inf)
        if time > last:
            self._alive_at[machine] = time
            if machine != self.machine and self._is_punctual(machine, now):
                self._gaps_s[machine] = max(now - last, self._gaps_s.get(machine, 0.0))

    def just_heard_ms(self, now: float) -> dict[int, int]:
        ages_s = ((m, now - time) for m, time in self._heard_at.items() if m != self.machine)
        return {
            machine: math.ceil(1000 * age_s) for machine, age_s in ages_s if age_s < 2 * self._timing.ping_s
        }

    def on_tick(self, gap_s: float) -> None:
        self.still_s += gap_s if gap_s > 2 * self._timing.ping_s else 0.0
        self._crowding.on_tick(gap_s)
        self._gap_s *= 0.5 ** (gap_s / GAP_HALF_LIFE_S)
        self._note_gap(gap_s + 2 * self._timing.ping_s / GAP_FACTOR)

    def look_for_dead(self, now: float, unacknowledged_s: Callable[[int], float]) -> None:
        """A large model's host, or one on crowded cores, may stand still for seconds. Its kernel does not."""
        dead_s = self._timing.dead_s
        quiet = (m for m, time in self._alive_at.items() if now - time > dead_s and m != self.machine)
        pinged = (m for m in quiet if m in self.pings and self._pings_often(m) and not self._is_congested(m))
        self._dead.update(m for m in pinged if unacknowledged_s(m) > dead_s)

    def _note_gap(self, gap_s: float) -> None:
        """A longer one was a fault, and says nothing of how punctual pings are."""
        if gap_s < self._timing.silence_s:
            self._gap_s = max(self._gap_s, gap_s)

    def on_head(self, step: int, now: float) -> None:
        if now - self._read_at > self._timing.in_step_s:
            self._reading_since = now
        self._read_at = now
        if not self._heads or step > self._heads[-1][1]:
            self._heads.append((now, step))

    def on_link(self, machine: int, up: bool) -> None:
        (self._reachable.add if up else self._reachable.discard)(machine)
        (self._relinked.add if up else self._relinked.discard)(machine)

    def excuse(self, paused_s: float) -> None:
        """This host did not run for a while, so the others' silence in that time is not theirs.

        Half of the grace is for that already. Pauses that keep coming must not excuse a silence for ever.
        """
        paused_s = max(0.0, paused_s - self.grace_s / 2)
        self._heard_at = {machine: time + paused_s for machine, time in self._heard_at.items()}
        self._alive_at = {machine: time + paused_s for machine, time in self._alive_at.items()}
        self._heads = deque(((time + paused_s, step) for time, step in self._heads), MAX_HEADS)

    def hears(self, machine: int, now: float) -> bool:
        if machine not in self._reachable or machine not in self._heard_at or machine in self._dead:
            return False
        timing, silent_s = self._timing, now - self._heard_at[machine] - self.grace_s
        if machine == self.machine or silent_s < timing.least_silence_s:
            return True
        if self._is_congested(machine):
            return silent_s < timing.congested_silence_s + self._slack_s
        if self._pings_often(machine):
            limit_s = max(timing.least_silence_s, GAP_FACTOR * self._gap_s) + self.grace_s
            is_alive = now - self._alive_at[machine] < limit_s or not self._is_punctual(machine, now)
            return is_alive and silent_s < timing.silence_s
        return silent_s < timing.silence_s + self._slack_s - timing.ping_s

    def silence_s(self, machine: int) -> float:
        """How old the latest word of a healthy machine may be."""
        timing = self._timing
        return self.grace_s + (
            timing.congested_silence_s if self._is_congested(machine) else timing.silence_s
        )

    def _is_congested(self, machine: int) -> bool:
        return self.pings[machine].congested or self.pings[self.machine].congested

    def _is_punctual(self, machine: int, now: float) -> bool:
        is_young = now < self._young_until.get(machine, now)
        return machine in self.pings and not is_young and self._pings_often(machine)

    def _pings_often(self, machine: int) -> bool:
        """Whether it leads, or knows that this host does."""
        theirs, mine = self.pings[machine], self.pings[self.machine]
        return theirs.leading or (mine.leading and theirs.epoch >= mine.epoch)

    def is_ready(self) -> bool:
        return self.pings[self.machine].ready

    def unheard(self, now: float) -> list[int]:
        return [m for m in self._machines if m != self.machine and not self.hears(m, now)]

    def is_lost(self, machine: int, now: float) -> bool:
        """Whether this host talks with most machines, and none of them with that one, in both directions."""
        if self._talks_with(machine, now):
            return False
        partners = [m for m in self._machines if self._talks_with(m, now)]
        ignored = set(self.pings[machine].deaf if self.hears(machine, now) else ())
        is_shunned = all(m in ignored or machine in self.pings[m].deaf for m in partners)
        return 2 * len(partners) > len(self._machines) and is_shunned

    def out_of_touch(self, now: float) -> set[int]:
        """For the leader: whose pings are overdue or do not get through, even if they count as heard."""
        since = now - self._timing.dead_s * self._timing.scale - self.grace_s
        late = {m for m, time in self._heard_at.items() if time < since and self._pings_often(m)}
        return {m for m in self.listed if m in late or not self._talks_with(m, now)}

    def _talks_with(self, machine: int, now: float) -> bool:
        return self.hears(machine, now) and self.machine not in self.pings[machine].deaf

    def is_among_first(self, count: int, now: float) -> bool:
        """Whether fewer than `count` of the machines before this one are heard and ready."""
        before = takewhile(lambda m: m != self.machine, self._machines)
        able = (m for m in before if self.hears(m, now) and self.pings[m].ready)
        return len(list(islice(able, count))) < count

    def in_step(self, machine: int, since: float) -> bool:
        """Whether a machine has every step that this host knew to be committed at that time."""
        step = self.pings[machine].step
        for time, head in reversed(self._heads):
            if step >= head or time <= since:
                return step >= head
        return True

    def is_blind(self, machine: int) -> bool:
        """Whether a machine has not been ready for a while, in which etcd did answer this one."""
        since = max(self._reading_since, self._ready_at.get(machine, -math.inf))
        return not self.pings[machine].ready and self._read_at - since > self._timing.in_step_s + self.grace_s

    def connected(
        self,
        members: Mapping[int, int],
        now: float,
        admit: bool,
        suspicion: Callable[[int], float] = lambda _: 0.0,
    ) -> dict[int, int]:
        """The boots of hosts that all hear each other, this one among them.

        `members` stay if they can. Others come in only if `admit`, and once they are ready and in step.
        `suspicion` is how slow a machine seems.
        """
        chosen = {self.machine}
        for machine in self._machines:
            if self.hears(machine, now):
                ping = self.pings[machine]
                may_join = (
                    admit and ping.ready and self.in_step(machine, now - self._timing.lag_s - self.grace_s)
                )
                if members.get(machine) == ping.boot or may_join:
                    chosen.add(machine)
        while conflicts := self.conflicts(chosen):
            # A newcomer goes first, then whoever is cut off from most, seems slowest, or spoke longest ago.
            ranks = {
                m: (m not in members, count, suspicion(m), -self._heard_at[m])
                for m, count in conflicts.items()
            }
            chosen.remove(max(ranks, key=ranks.__getitem__))
        return {machine: self.pings[machine].boot for machine in sorted(chosen)}

    def conflicts(self, chosen: Collection[int]) -> dict[int, int]:
        """How many broken pairs each host other than this one is in."""
        conflicts: dict[int, int] = {}
        for machine in sorted(chosen):
            for other in self.pings[machine].deaf if machine != self.machine else ():
                if other in chosen:
                    for end in {machine, other} - {self.machine}:
                        conflicts[end] = conflicts.get(end, 0) + 1
        return conflicts
