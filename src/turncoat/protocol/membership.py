"""The leader's choice of who takes part in an attempt, with which stripes and which workers."""

import math
from collections import Counter
from collections.abc import Callable, Mapping, Sequence

from turncoat.protocol.contacts import Contacts
from turncoat.protocol.host import Host
from turncoat.protocol.lead import Lead
from turncoat.protocol.link_outages import LinkOutages
from turncoat.protocol.messages import Attempt, Begin, Trial, Vitals
from turncoat.protocol.moves import Moves
from turncoat.protocol.placement import assign_stripes, place_workers, working_machines
from turncoat.protocol.ports import Ports, Setting
from turncoat.protocol.record import quorum
from turncoat.protocol.relief import Relief
from turncoat.protocol.timing import Timing

Boots = Mapping[int, int]  # by machine


class Membership:
    def __init__(
        self,
        setting: Setting,
        timing: Timing,
        ports: Ports,
        host: Host,
        contacts: Contacts,
        present_at: Mapping[int, float],
        placement: Sequence[int],
        seen: Lead,
        step_s: Callable[[], float],
    ) -> None:
        self._setting, self._timing, self._ports = setting, timing, ports
        self._host, self._contacts, self._step_s = host, contacts, step_s
        self._present_at = present_at  # when each machine last took part, as this one knows it
        self._placement = placement  # of the workers, under the leader before
        self._epoch = seen.epoch + 1
        self.begin: Begin | None = None
        self.relief = Relief(setting, timing, seen.status.slow, ports.now())
        self.moves = Moves(timing, contacts.pings)
        self._outages = LinkOutages(timing, contacts)
        self._spared: set[int] = set()  # the members whose stripes this attempt has taken
        self._enough_at = ports.now()
        self._keepers_serve_until = -math.inf  # a replay

    @property
    def members(self) -> dict[int, int]:
        return {member.machine: member.boot for member in self.begin.members} if self.begin else {}

    def has_enough_workers(self) -> bool:
        assert self.begin
        return self._host.has_enough_workers(self.begin)

    def able(self, admit: bool, keep: bool = True) -> dict[int, int]:
        """The hosts that can work together. Unless they may `keep` their places, members count as newcomers.

        A newcomer that seems slow, or whose workers are just moving, stays out unless it is needed.
        """
        now, benched, staying = self._ports.now(), self._benched, self._keeping_up() if keep else {}
        waiting = (self.relief.ailing() | self.moves.too_early(now)) - {*staying, self._contacts.machine}
        if waiting and self.begin and self.has_enough_workers():
            benched |= waiting
        staying = {machine: boot for machine, boot in staying.items() if machine not in benched}
        boots = self._contacts.connected(staying, now, admit, self.relief.suspicion)
        return {machine: boot for machine, boot in boots.items() if machine not in benched}

    def needs_attempt(self, boots: Boots, may_move: bool) -> bool:
        """Whether the members are not these, one has lost a message, or stripes or workers are to move."""
        begin, pings = self.begin, self._contacts.pings
        if begin is None or boots != self.members or any(pings[m].broken == begin.attempt for m in boots):
            return True
        if not may_move:
            return False
        gone = self._gone(boots)
        return self._spared != self.relief.without("stripes") or bool(gone and gone & set(begin.placement))

    def start(self, boots: Boots, step: int, record_hash: bytes, topped_up: int) -> None:
        """Begin an attempt on top of this step, and tell all who are heard."""
        attempt = Attempt(self._epoch, self.begin.attempt.number + 1 if self.begin else 1)
        before = self.begin.placement if self.begin else self._placement
        gone = self._gone(boots)
        placement = place_workers(self._setting, list(boots), gone, before)
        self.moves.on_gone(gone, before, self._ports.now())
        own, run = Counter(place_workers(self._setting)), Counter(placement)
        self.relief.burdens = {machine: run[machine] / max(1, own[machine]) for machine in run - own}
        self._spared = self.relief.without("stripes")
        members = assign_stripes(self._setting, boots, self._spared)
        self.begin = Begin(
            attempt,
            step,
            record_hash,
            members,
            placement,
            topped_up,
            self._setting.is_on_one_computer,
            self._moved_at(before, placement, step),
            self._handed_over(before, placement),
        )
        for machine in working_machines(self._setting):
            if self._contacts.hears(machine, self._ports.now()):
                self._ports.send(machine, self.begin)

    def _moved_at(self, before: Sequence[int], placement: Sequence[int], step: int) -> dict[int, int]:
        """A new leader that had no part in the last step cannot know where the workers were."""
        if not (self.begin or self._host.told_step >= step):
            return dict.fromkeys(placement, step)
        known = self.begin.moved_at if self.begin else self._host.moved_at
        return known | {
            machine: step for machine, was in zip(placement, before, strict=True) if machine != was
        }

    def _handed_over(self, before: Sequence[int], placement: Sequence[int]) -> list[int]:
        """A step waits for a transfer, but neither for a replay nor for a slow link or disk."""
        contacts, now = self._contacts, self._ports.now()
        heard = {m: ping.boot for m, ping in contacts.pings.items() if contacts.hears(m, now)}
        able = {m for m, boot in (self.members or heard).items() if heard.get(m) == boot}
        able -= self.moves.recovering | {
            slow.machine for slow in self.relief.slow if slow.part != "processor"
        }
        moved = [worker for worker, was in enumerate(before) if was != placement[worker]]
        replaying = {placement[w] for w in moved if before[w] not in able}  # each gets all of its at once
        return [worker for worker in moved if placement[worker] not in replaying]

    def is_useless(self) -> bool:
        """Whether workers have been too few for a while, and another leader might find more."""
        now, absent = self._ports.now(), self._absent(self.members)
        if not absent or self.has_enough_workers() or not self._another_may_do_better(absent):
            self._enough_at = now
        return now - self._enough_at > self._timing.resign_s

    def on_tick(self, now: float) -> None:
        if self._outages.is_due(now):
            for flapping in self._outages.look(self.members, self._benched, now):
                if flapping.machine in working_machines(self._setting):
                    self.relief.on_flapping(*flapping, now)

    def on_vitals(self, machine: int, vitals: Vitals, committed_at: float) -> None:
        now, step_s = self._ports.now(), self._step_s()
        wait_s = max(step_s, now - committed_at) if machine in self.members else None
        if vitals.reads_history:
            self._keepers_serve_until = now + 2 * self._timing.vitals_s
        serves = machine in self._setting.keepers and now < self._keepers_serve_until
        self.relief.grace_s = self._contacts.grace_s
        self.relief.on_vitals(machine, vitals, now, step_s, wait_s, vitals.recovers or serves)
        if machine in (suspects := self.relief.suspects):
            for each in machine, *self.relief.witnesses():
                self._ports.send(each, Trial(suspects))

    @property
    def _benched(self) -> set[int]:
        """Those too slow to take part. If this machine is one, another host takes over for that reason."""
        return self.relief.without("workers") - {self._contacts.machine}

    def _keeping_up(self) -> dict[int, int]:
        """The members who are worth waiting for. They may lag by a step's time more than a newcomer.

        One that is cut off from the keepers is not: it could store none of the inputs that it owes them.
        """
        timing, contacts = self._timing, self._contacts
        since, step_s = self._ports.now() - timing.lag_s, self._step_s()
        return {
            m: boot
            for m, boot in self.members.items()
            if contacts.at_work_at.get(m, -math.inf) > since
            or (contacts.in_step(m, since - max(contacts.silence_s(m), step_s)) and not contacts.is_blind(m))
        }

    def _absent(self, boots: Boots) -> list[int]:
        accounted = self._benched.union(boots)
        return [machine for machine in working_machines(self._setting) if machine not in accounted]

    def _gone(self, boots: Boots) -> set[int]:
        """The machines whose workers are to run elsewhere."""
        since, absent = self._ports.now() - self._timing.away_s, self._absent(boots)
        gone = self._benched.union(m for m in absent if self._present_at[m] <= since)
        return gone | self._gone_at_once(absent) if absent and self._setting.keeps_models else gone

    def _gone_at_once(self, absent: list[int]) -> set[int]:
        """Where a replay is quick, steps do not go on without the workers of a machine that is down."""
        contacts, now = self._contacts, self._ports.now()
        placement = self.begin.placement if self.begin else self._placement or place_workers(self._setting)
        goes_on = sum(machine not in absent for machine in placement) >= quorum(self._setting.spec.drawn)
        down = {m for m in absent if not (contacts.hears(m, now) and contacts.pings[m].ready)}
        return set(absent).difference(placement) | (down if goes_on else set())

    def _another_may_do_better(self, absent: list[int]) -> bool:
        """Whether the absent machines run half of the workers, or some member hears one of them."""
        assert self.begin
        placement, pings = self.begin.placement, self._contacts.pings
        if 2 * sum(machine in absent for machine in placement) >= len(placement):
            return True
        return any(set(absent).difference(pings[member.machine].deaf) for member in self.begin.members)
