"""The leader's choice of who takes part in an attempt, and with which workers.

A fault changes that at once. Any other change waits while steps go on: until the hosts stand by for the
workers who are to move, and then until the steps that are sealed have been committed. Machines that a
job takes on join together, and only then do the workers get their new homes.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import replace

from turncoat.protocol.contacts import Contacts
from turncoat.protocol.entries import EntryTable
from turncoat.protocol.host import Host
from turncoat.protocol.lead import Lead
from turncoat.protocol.link_outages import LinkOutages
from turncoat.protocol.messages import Attempt, Begin, Vitals
from turncoat.protocol.moves import Moves
from turncoat.protocol.placement import assign_stripes, place_workers, working_machines
from turncoat.protocol.ports import Ports, Setting
from turncoat.protocol.preparing import Movers, Preparations
from turncoat.protocol.record import quorum
from turncoat.protocol.relief import Relief
from turncoat.protocol.timing import Timing

Boots = Mapping[int, int]  # by machine

HELD_UP_STEPS = 3  # without a commit, after which no change waits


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
        self.relief = Relief(setting, timing, contacts.machine, seen.status.slow, ports.now())
        self.moves = Moves(timing, contacts.pings)
        self.preparations = Preparations(timing, ports)
        self._homed: Setting  # which the workers' homes follow. After a change, the one before for a while
        self._homes: list[int]
        self._rehome()
        self._running = Counter(placement or self._homes)
        self._joiners: set[int] = set()  # that were taken on, until all are ready or have had their time
        self._mustered_by = -math.inf
        self._replayed: set[int] = set()  # workers who have lost their host since the last commit
        self._recalled: set[int] = set()  # likewise, machines that were relieved and are needed
        self._planned: dict[tuple[frozenset[int], ...], Movers] = {}  # since the last commit
        self._outages = LinkOutages(timing, contacts)
        self._enough_at = self._committed_at = ports.now()
        self._keepers_serve_until = -math.inf  # a replay

    @property
    def members(self) -> dict[int, int]:
        return self.begin.boots if self.begin else {}

    @property
    def _placed(self) -> Sequence[int]:
        return self.begin.placement if self.begin else self._placement

    def has_enough_workers(self) -> bool:
        assert self.begin
        return self._host.has_enough_workers(self.begin)

    def able(self, admit: bool, keep: bool = True) -> dict[int, int]:
        """The hosts to work together next. Unless they may `keep` their places, members are newcomers."""
        boots = self._connected(admit, keep, self._benched | self._joiners)
        if self._benched and boots != self.members:
            self._recall_if_needed(boots)
        if not self._recalled <= self.members.keys():
            return self._connected(True, keep, self._benched | self._joiners)
        if boots == self.members or not (keep and self._may_wait()):
            return boots
        if admit and self.preparations.are_over(self._movers(boots), self._ports.now()):
            return boots
        lingering = self.members.keys() - self._unfit_to_send
        unprepared = boots.keys() - self.members.keys() - self._running.keys()
        return self._connected(admit, keep, self._benched - lingering | unprepared | self._joiners)

    def needs_attempt(self, boots: Boots, may_move: bool) -> bool:
        """Whether the members are not these, one has lost a message, or workers are to move."""
        begin, pings = self.begin, self._contacts.pings
        if begin is None or boots != self.members or any(pings[m].broken == begin.attempt for m in boots):
            return True
        if not may_move:
            return False
        if self._may_rehome(boots) and self._movers(boots):
            return True
        return not self._gone(boots).isdisjoint(self._running)

    def on_lineup(self, setting: Setting) -> None:
        now, machines, homed = self._ports.now(), working_machines(setting), self._homed
        joiners = {m for m in machines if m in self._joiners or m not in working_machines(self._setting)}
        self._joiners = joiners if self._running.keys().isdisjoint(setting.leaving) else set()
        self._homed = replace(setting, machines=working_machines(homed), leaving=homed.leaving)
        self._setting, self._mustered_by, self._planned = setting, now + self._timing.muster_s, {}
        self.relief.on_lineup(machines, now)

    def _rehome(self) -> None:
        self._homed, self._homes = self._setting, place_workers(self._setting)
        self._own = Counter(self._homes)

    def _may_rehome(self, boots: Boots) -> bool:
        if self._homed is self._setting or self._joiners:
            return False
        return not self._may_wait() or self.preparations.are_over(self._movers(boots), self._ports.now())

    def _connected(self, admit: bool, keep: bool, barred: set[int]) -> dict[int, int]:
        """A newcomer that seems slow, or whose workers are just moving, stays out unless it is needed."""
        now, staying = self._ports.now(), self._keeping_up() if keep else {}
        needed = {*staying, *self._recalled, self._contacts.machine}
        waiting = (self.relief.ailing() | self.moves.too_early(now)) - needed
        if waiting and self.begin and self.has_enough_workers():
            barred = barred | waiting
        staying = {machine: boot for machine, boot in staying.items() if machine not in barred}
        boots = self._contacts.connected(staying, now, admit, self._suspicion)
        return {machine: boot for machine, boot in boots.items() if machine not in barred}

    def _suspicion(self, machine: int) -> float:
        """Of two that cannot hear each other, the one with the workers stays, or they would never settle."""
        return self.relief.suspicion(machine) + (machine not in self._running)

    def _recall_if_needed(self, boots: Boots) -> None:
        """If the next step would have to await a replay, the machines that are in reserve step in."""
        if reserves := self._reserves():
            spec, there = self._setting.spec, self._givers_beside(boots)
            lost = {w for w, machine in enumerate(self._placed) if machine not in there} | self._replayed
            if spec.workers - len(lost) < quorum(spec.drawn):
                self._recalled = set(reserves)
                self.relief.forgive(reserves)

    def _may_wait(self) -> bool:
        limit_s = max(self._timing.stall_s * self._timing.scale, HELD_UP_STEPS * self._step_s())
        goes_on = self._ports.now() - self._committed_at < limit_s
        return goes_on and self.begin is not None and self.has_enough_workers()

    def _movers(self, boots: Boots) -> Movers:
        """Those whom an attempt of these hosts would take off one that can send their momenta."""
        if not self.begin:
            return {}
        key = gone, takers, givers = frozenset(self._gone(boots)), frozenset(boots), frozenset(self._givers())
        if key not in self._planned:
            before, setting = self.begin.placement, self._homed if self._joiners else self._setting
            placement = place_workers(setting, self._takers(boots), gone, before)
            self._planned[key] = _moves_between(before, placement, givers, takers)
        return self._planned[key]

    def _takers(self, machines: Collection[int]) -> list[int]:
        """The last are the first to get others' workers."""
        return sorted(machines, key=lambda machine: (-self.relief.strains.get(machine, 0.0), machine))

    def _reserves(self) -> Movers:
        """A machine that is relieved keeps its workers' momenta up to date, so that it could step in."""
        idle = self._benched - self._unfit_to_send - self.members.keys()
        if not (idle and self.begin and self._setting.keeps_models):
            return {}
        if (key := (frozenset(idle),)) not in self._planned:
            self._planned[key] = _moves_between(self.begin.placement, self._homes, self.members, idle)
        return self._planned[key]

    def _givers(self) -> set[int]:
        contacts, now = self._contacts, self._ports.now()
        heard = {m: ping.boot for m, ping in contacts.pings.items() if contacts.hears(m, now)}
        same = {m for m, boot in (self.members or heard).items() if heard.get(m) == boot}
        return same - self._unfit_to_send

    def _givers_beside(self, boots: Boots) -> set[int]:
        """These, and any that is only relieved. One that is put out may yet be heard here for a moment."""
        return (self._givers() & self._benched).union(boots)

    @property
    def _unfit_to_send(self) -> set[int]:
        return {slow.machine for slow in self.relief.slow if slow.part != "processor"}

    def start(self, boots: Boots, step: int, record_hash: bytes, topped_up: int) -> None:
        """Begin an attempt on top of this step, and tell all who are heard."""
        attempt = Attempt(self._epoch, self.begin.attempt.number + 1 if self.begin else 1)
        before = self._placed
        if self._may_rehome(boots):
            self._rehome()
        gone = self._gone(boots)
        placement = place_workers(self._homed, self._takers(boots.keys() - self._recalled), gone, before)
        self.moves.recovering.intersection_update(boots.keys() | self._givers())
        self.moves.on_gone(gone, before, self._ports.now())
        if placement != before:
            self.preparations.on_moved()
            there = self._givers_beside(boots)
            self._replayed |= {w for w, was in enumerate(before) if was not in there and was != placement[w]}
        self._running, self._planned = Counter(placement), {}
        self.begin = Begin(
            attempt,
            step,
            record_hash,
            assign_stripes(self._setting, boots),
            placement,
            topped_up,
            self._setting.is_on_one_computer,
            self._moved_at(before, placement, step),
            self._handed_over(before, placement),
        )
        self.relief.on_begin(self.begin, self._own, self._ports.now())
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
        able = self._givers() - self.moves.recovering
        moved = [worker for worker, was in enumerate(before) if was != placement[worker]]
        replaying = {placement[w] for w in moved if before[w] not in able}  # each gets all of its at once
        return [worker for worker in moved if placement[worker] not in replaying]

    def is_useless(self) -> bool:
        """Whether workers have been too few for a while, and another leader might find more."""
        now, absent = self._ports.now(), self._absent(self.members)
        if not absent or self.has_enough_workers() or not self._another_may_do_better(absent):
            self._enough_at = now
        return now - self._enough_at > self._timing.resign_s + self._contacts.grace_s

    def on_tick(self, now: float) -> None:
        if self._outages.is_due(now):
            for flapping in self._outages.look(self.members, self._benched, now):
                if flapping.machine in working_machines(self._setting):
                    self.relief.on_flapping(*flapping, now)
            self.relief.out_of_touch = self._outages.under_way
            self._prepare(now)

    def _prepare(self, now: float) -> None:
        if self._joiners:
            are_ready = self._joiners <= self._connected(True, True, set()).keys()
            if are_ready or now > self._mustered_by or not self._may_wait():
                self._joiners, self._planned = set(), {}
        if self.begin and (self._benched or self._own != self._running or self._homed is not self._setting):
            movers = self._movers(self._connected(True, True, self._benched | self._joiners))
            self.preparations.ask(movers, self._reserves(), now)

    def on_committed(self, entries: EntryTable, now: float) -> None:
        self._committed_at, self._planned, self._replayed, self._recalled = now, {}, set(), set()
        self.relief.committed_at = now
        self.moves.on_committed(entries, now)

    def on_vitals(self, machine: int, vitals: Vitals, typical_step_s: float) -> None:
        now = self._ports.now()
        if vitals.reads_history:
            self._keepers_serve_until = now + 2 * self._timing.vitals_s
        serves = machine in self._setting.keepers and now < self._keepers_serve_until
        self.relief.grace_s = self._contacts.grace_s
        self.relief.on_vitals(machine, vitals, now, typical_step_s, vitals.recovers or serves)

    @property
    def _benched(self) -> set[int]:
        """Those too slow to take part. If this machine is one, another host takes over for that reason."""
        return self.relief.relieved() - {self._contacts.machine}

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
        gone = {m for m in absent if self._present_at[m] <= since or m not in self._running}
        gone |= self._benched.difference(boots)
        if self._homed is not self._setting or not self.begin:
            gone |= {*self._own, *self._running}.difference(working_machines(self._setting))
        return gone | self._down(absent) if absent and self._setting.keeps_models else gone

    def _down(self, absent: list[int]) -> set[int]:
        """Where a replay is quick, steps do not go on without the workers of a machine that is down."""
        contacts, now, spec = self._contacts, self._ports.now(), self._setting.spec
        away = min(sum(counts[m] for m in absent) for counts in (self._own, self._running))
        if spec.workers - away < quorum(spec.drawn):  # which relief must not bring about
            return set()
        return {m for m in absent if not (contacts.hears(m, now) and contacts.pings[m].ready)}

    def _another_may_do_better(self, absent: list[int]) -> bool:
        """Whether the absent machines run half of the workers, or some member hears one of them."""
        assert self.begin
        placement, pings = self.begin.placement, self._contacts.pings
        if 2 * sum(machine in absent for machine in placement) >= len(placement):
            return True
        return any(set(absent).difference(pings[member.machine].deaf) for member in self.begin.members)


def _moves_between(
    before: Sequence[int], after: Sequence[int], givers: Collection[int], takers: Collection[int]
) -> Movers:
    movers = defaultdict[int, dict[int, int]](dict)
    for worker, (giver, taker) in enumerate(zip(before, after, strict=True)):
        if giver != taker and giver in givers and taker in takers:
            movers[taker][worker] = giver
    return dict(movers)
