"""One machine's side of a run: its host, its pings, and a leader for as long as it is elected.

A host takes over by raising the epoch in etcd, which succeeds only if nothing has changed there since
it looked. Timing decides who leads, but never what is committed.

Only the first few hosts stand ready to take over, and only they read etcd often, while no steps commit.
"""

import math

from msgspec.structs import replace

from turncoat.protocol.contacts import Contacts
from turncoat.protocol.host import Host
from turncoat.protocol.lead import Lead, Status
from turncoat.protocol.leader import Leader
from turncoat.protocol.messages import (
    Arrived,
    Attempt,
    Begin,
    Committed,
    CutShort,
    Fail,
    Finish,
    Found,
    Message,
    Ping,
    Prepare,
    Preview,
    Probe,
    Propose,
    Recompute,
    Relayed,
    Report,
    Seal,
    Serve,
    Stored,
    Ticket,
    Vitals,
)
from turncoat.protocol.pinging import FEW, Pinging, survey_s
from turncoat.protocol.placement import linked_machines, working_machines
from turncoat.protocol.ports import Ports, Setting
from turncoat.protocol.preparing import StandingBy
from turncoat.protocol.seal_relay import SealRelay
from turncoat.protocol.succession import Succession, has_proposal
from turncoat.protocol.timing import Timing
from turncoat.protocol.vitals import Monitor

PAUSE_S = 0.2  # a gap between ticks that shows this process was not running
CALM_S = 0.4  # after a commit, in which etcd can have no news for a host that took part
CALM_POLL_S = 1.0


class Agent:
    def __init__(self, setting: Setting, timing: Timing, ports: Ports, machine: int, boot: int) -> None:
        self._setting, self._timing, self._ports = setting, timing, ports
        self._machine, self._boot = machine, boot
        self._machines, linked = working_machines(setting), linked_machines(setting)
        self._peers = set(linked) - {machine}
        self._known = {machine, *linked}  # at any time
        self.host = Host(setting, ports, machine, boot)
        self.relay = SealRelay(setting, ports, self.host)
        self.leader: Leader | None = None
        self._succession: Succession | None = None  # between an election and its `leader`
        self.standing_by = StandingBy(timing, ports)
        self.lead: Lead | None = None  # the latest read of etcd
        self._contacts = Contacts(machine, linked, timing)
        self._monitor = Monitor(timing, ports, machine, self._machines)
        self._epoch = 0  # the highest seen anywhere
        self._placement: list[int] = []  # in the latest attempt, with or without this host
        self._last_words: dict[int, Ping] = {}  # of those whom the leader did not hear then
        self._broken: Attempt | None = None
        self._failure: Status | None = None
        self._workers_started = self._taking_over = self._took_part = False
        self._has_tried = False  # to take over, since the latest read

        now = ports.now()
        self._started_at = self._ticked_at = self._changed_at = self._read_at = self._holdoff_until = now
        self._pinging = Pinging(machine, linked, timing, now)
        self._has_link_news = False
        self.wants_read = True  # of etcd; another thread asks
        self._unwanted_at = now  # the next read begins later than this
        self._committed_at = self._chores_at = self._surveyed_at = -math.inf
        self._reads: list[tuple[float, int]] = []  # recent heads, each with the earliest time it can be from
        self._present_at = dict.fromkeys(self._machines, now)
        self._ping()

    @property
    def ready(self) -> bool:
        """Whether this host could join an attempt: its workers run, it reads etcd, and it has caught up."""
        oldest = self._ports.now() - self._timing.blind_s - self.grace_s
        caught_up = any(time > oldest and self.host.step >= step for time, step in self._reads)
        return self._workers_started and caught_up and self._machine in self._machines

    @property
    def grace_s(self) -> float:
        return self._contacts.grace_s

    @property
    def is_crowded(self) -> bool:
        return self._contacts.is_crowded

    @property
    def is_benched(self) -> bool:
        slow = self.lead.status.slow if self.lead else ()
        return any((each.machine, each.taken) == (self._machine, "workers") for each in slow)

    def donors(self, step: int) -> list[int]:
        """The machines that could hand over this step or a later one, the least burdened first."""
        now, contacts = self._ports.now(), self._contacts
        heard = {m: ping for m, ping in contacts.pings.items() if contacts.hears(m, now)}
        able = [m for m, ping in heard.items() if ping.step >= step and self._machine not in ping.deaf]
        able = [m for m in able if heard[m] is not self._last_words.get(m)]
        after_this = sorted(set(able) - {self._machine}, key=lambda m: (m < self._machine, m))
        slow, keepers = self.slow_links(), self._setting.keepers
        return sorted(
            after_this, key=lambda m: (m in slow, not heard[m].ready, heard[m].leading, m in keepers)
        )

    def slow_links(self) -> set[int]:
        return {each.machine for each in self.lead.status.slow if each.part == "link"} if self.lead else set()

    def on_workers_started(self) -> None:
        self._workers_started = True

    def on_lineup(self, setting: Setting) -> None:
        """The run has other machines. Hosts hear of that one by one, and the leader's lineup counts."""
        now, machine, timing = self._ports.now(), self._machine, self._timing
        self._setting, self._machines, linked = setting, working_machines(setting), linked_machines(setting)
        self._peers, self._known = set(linked) - {machine}, self._known.union(linked)
        self._present_at.update({other: now for other in self._machines if other not in self._present_at})
        self._contacts.on_lineup(linked)
        self._monitor = Monitor(timing, self._ports, machine, self._machines)
        self._pinging = Pinging(machine, linked, timing, now)
        self.host.on_lineup(setting)
        if machine not in self._machines:
            self.leader = self._succession = None
        elif self.leader:
            self.leader.on_lineup(setting)

    def on_failure(self, status: Status) -> None:
        """The run's own code failed here. The leader, whoever that is by then, is told until it ends."""
        self._failure = self._failure or status
        self._tell_failure()

    def on_tick(self) -> None:
        now = self._ports.now()
        gap_s, self._ticked_at = now - self._ticked_at, now
        self._contacts.on_tick(gap_s)
        if gap_s > PAUSE_S:
            self._contacts.excuse(gap_s)
            self._present_at.update([(machine, time + gap_s) for machine, time in self._present_at.items()])
        if self._timing.least_silence_s + self.grace_s > self._timing.dead_s:
            self._contacts.look_for_dead(now, self._ports.unacknowledged_s)
        self._ping()
        self._plan_read(now)
        if (lead := self.lead) and lead.leader is not None and self._contacts.is_lost(lead.leader, now):
            self._take_over(lead, now)
        self.host.on_tick()
        self.standing_by.on_tick(now, self.grace_s)
        if self._machine in self._machines:
            self._monitor.on_tick(gap_s, self.lead, self._contacts.hears, self.host.begin is not None)
        if self._succession and self._succession.is_overdue:
            self._lead_from(self._succession.seen)
        elif self.leader:
            self.leader.on_tick()
            if self.leader.resigned:
                self._holdoff_until = now + self._timing.holdoff_s
                self.leader = None

    def on_link(self, machine: int, up: bool) -> None:
        """The links to a machine came up, or one broke and may have lost messages."""
        self._contacts.on_link(machine, up)
        self._monitor.on_link(machine)
        begin = self.host.begin
        if not up and begin and any(member.machine == machine for member in begin.members):
            self._broken = begin.attempt
        self._has_link_news = True

    def on_lost_frame(self, attempt: Attempt) -> None:
        if self.host.begin and self.host.begin.attempt == attempt:
            self._broken = attempt

    def on_ping(self, machine: int, ping: Ping, came_at: float) -> None:
        self._contacts.on_ping(machine, ping, came_at)
        self._see_epoch(ping.epoch)

    def on_message(self, machine: int, message: Message) -> None:
        host = self.host
        match message:
            case Ping():
                self.on_ping(machine, message, self._ports.now())
            case Arrived() | Report() if self.leader:  # these are most of the rest
                self.leader.on_message(machine, message)
            case Probe():
                self._monitor.on_probe(machine, message)
            case Vitals():
                if self.leader:
                    self.leader.on_vitals(machine, message)
            case Prepare():
                self.standing_by.on_prepare(machine, message)
            case Begin():
                self._on_begin(machine, message)
            case Preview():
                host.on_preview(message)
            case Seal():
                self.relay.on_seal(message)
            case Relayed():
                self.relay.on_entries(message)
            case Recompute():
                self.relay.on_recompute(message)
            case CutShort(ticket):
                self.relay.on_cut_short(ticket)
            case Propose():
                host.on_propose(message)
                if (host_seal := host.host_seal_of(message.ticket)) and host_seal.failure:  # after its report
                    self.on_failure(host_seal.failure)
            case Serve(propose):
                if host_seal := host.host_seal_of(propose.ticket):
                    host_seal.on_serve(propose)
            case Finish(ticket):
                if host_seal := host.host_seal_of(ticket):
                    host_seal.on_finish(machine)
            case Stored() if self._succession:
                self._succession.on_stored(message)
            case Committed():
                host.on_committed(message)
                if host.step == message.step < self._setting.spec.steps:
                    self._committed_at = self._ports.now()
            case _:
                if isinstance(message, Found):
                    host.on_found(message)
                if self.leader:
                    self.leader.on_message(machine, message)

    def _on_begin(self, leader: int, begin: Begin) -> None:
        self._see_epoch(begin.attempt.epoch)
        if begin.attempt.epoch < self._epoch:
            return
        if not self._known.issuperset(member.machine for member in begin.members):
            self._broken = begin.attempt
            return
        self._took_part, self._placement = True, begin.placement
        pings = self._contacts.pings
        self._last_words = {m: pings[m] for m in pings.keys() & pings[leader].deaf} if leader in pings else {}
        self.host.on_begin(leader, begin)
        if self.host.begin:
            self.standing_by.on_placed(self.host.workers)
        unheard = self._contacts.unheard(self._ports.now())
        if any(member.machine in unheard for member in begin.members):
            self._broken = begin.attempt  # what is sent to a member while its link is down is lost

    def on_commit(self, ticket: Ticket, committed: bool | None) -> None:
        if (succession := self._succession) and succession.ticket == ticket:
            self._succession = None  # if the outcome is unknown, the next read of etcd settles who leads
            if committed:
                self.host.on_committed(Committed((after := succession.after).step, after.record_hash))
                self._succeed(after)
        elif self.leader:
            self.leader.on_commit(ticket, committed)
            if self.leader.deposed:
                self.leader = None

    def on_snapshot_hashed(self, ticket: Ticket, snapshot: bytes) -> None:
        if self.leader:
            self.leader.on_snapshot_hashed(ticket, snapshot)

    def on_lead(self, lead: Lead) -> None:
        now, last = self._ports.now(), self.lead
        if last is None or (lead.epoch, lead.step, lead.beat) != (last.epoch, last.step, last.beat):
            self._changed_at = now
        self.lead, self._has_tried = lead, False
        kept_s = self._timing.in_step_s + self.grace_s + self._unwanted_at - self._read_at
        self._reads = [read for read in self._reads if now - read[0] < kept_s]
        self._reads.append((self._unwanted_at, lead.step))  # it may have been under way for all of a pause
        self._read_at = self._unwanted_at = now
        self._contacts.on_head(lead.step, now)
        self._see_epoch(lead.epoch)
        self.host.on_lead(lead, overdue=self._reads[0][1])
        self._take_over(lead, now)

    def on_took_over(self, seen: Lead, won: bool) -> None:
        self._taking_over = False
        if won and seen.epoch + 1 >= self._epoch and self._machine in self._machines:
            self._epoch = seen.epoch + 1
            self._succeed(seen)

    def _succeed(self, seen: Lead) -> None:
        if has_proposal(self.host, seen):
            self._succession = Succession(self._setting, self._timing, self._ports, self.host, seen)
            self._ping()
        else:
            self._lead_from(seen)

    def _lead_from(self, seen: Lead) -> None:
        known = self.host, self._contacts, self._present_at, self._placement, seen
        self._succession, self.leader = None, Leader(self._setting, self._timing, self._ports, *known)
        self._ping()
        self.leader.on_tick()

    @property
    def _is_leading(self) -> bool:
        return bool(self.leader or self._succession)

    def _plan_read(self, now: float) -> None:
        self.wants_read = now - self._read_at >= self._read_gap_s(now)
        if not self.wants_read:
            self._unwanted_at = now

    def _read_gap_s(self, now: float) -> float:
        """The least time between reads of etcd, which come no closer than `Timing.poll_s` anyway."""
        lead, begin, contacts = self.lead, self.host.begin, self._contacts
        is_under_way = now - self._committed_at < CALM_S and self.host.step < self._setting.spec.steps
        if self.leader and not self._peers and is_under_way:  # it has nobody's lag to judge
            return CALM_POLL_S
        if lead is None or self.leader or (begin and not self.ready):
            return 0.0
        is_led = lead.epoch == self._epoch and lead.leader in contacts.leaders
        if is_led and lead.leader is not None and contacts.hears(lead.leader, now):
            if now - self._committed_at < CALM_S:
                return CALM_POLL_S
            if begin is None or all(member.machine != self._machine for member in begin.members):
                return 0.0  # it chases the head
        if self.ready and contacts.is_among_first(FEW, now):
            return 0.0
        return min(CALM_POLL_S, self._timing.poll_s * (len(self._machines) / FEW - 1))

    def _take_over(self, lead: Lead, now: float) -> None:
        if not self._has_tried and self._should_take_over(lead, now):
            self._taking_over = self._has_tried = True
            self._ports.take_over(lead)

    def _should_take_over(self, lead: Lead, now: float) -> bool:
        if self._is_leading or self._taking_over or lead.status.ended or now < self._holdoff_until:
            return False
        if not (self.ready and self._mustered(now)):
            return False
        changed_at = self._changed_at + self.grace_s  # a leader's beats wait for a core too
        if lead.leader != self._machine and not self._contacts.is_among_first(FEW, now):
            return self._read_at - changed_at >= 2 * self._timing.usurp_s  # none of those has
        slow = {each.machine for each in lead.status.slow if each.taken != "nothing"}
        if self._machine in slow:  # it leads only if nobody else does
            return now - changed_at >= self._timing.usurp_s
        if lead.leader in slow:
            return True
        if lead.leader is None or lead.leader == self._machine or self._contacts.is_lost(lead.leader, now):
            return True
        alive = self._contacts.hears(lead.leader, now) and self._contacts.pings[lead.leader].leading
        return now - changed_at >= (self._timing.usurp_s if alive else self._timing.silence_s)

    def _mustered(self, now: float) -> bool:
        """A run that starts or resumes does not leave out the machines that merely start more slowly."""
        # At first they must fetch the model too, and a late one's momenta would have to be replayed.
        waited_s = (now - self._started_at) / (1.0 if self.host.step > 0 else self._timing.scale)
        if self._took_part or waited_s > self._timing.muster_s:
            return True
        unheard = self._contacts.unheard(now)
        lacks_links = any(ping.deaf for ping in self._contacts.listed.values())
        haste = min(1.0, self._timing.scale / 2) if self._setting.leaving else 1.0  # all restart together
        if (unheard or lacks_links) and waited_s < haste * self._timing.muster_unheard_s:
            return False
        others = (m for m in self._machines if m != self._machine and m not in unheard)
        return all(self._contacts.pings[machine].ready for machine in others)

    def _see_epoch(self, epoch: int) -> None:
        self._epoch = max(self._epoch, epoch)
        if self.leader and self.leader.epoch < self._epoch:
            self.leader = None
        if self._succession and self._succession.ticket.attempt.epoch < self._epoch:
            self._succession = None

    def _ping(self) -> None:
        """Those who are due."""
        now, contacts, leading = self._ports.now(), self._contacts, self._is_leading
        told = contacts.pings.get(self._machine)
        if (
            told is None
            or self._has_link_news
            or now - self._surveyed_at >= survey_s(len(self._machines), self._timing)
        ):
            self._surveyed_at, unheard = now, contacts.unheard(now)
        else:
            unheard = told.deaf
        ping = Ping(self._boot, self._epoch, leading, self.ready, self.host.step, unheard, self._broken)
        ping = replace(ping, congested=self._monitor.is_congested)
        has_news = self._has_link_news or told is None or replace(told, step=ping.step) != ping
        self._has_link_news = False
        contacts.on_ping(self._machine, ping, now)
        due = self._pinging.take_due(now, self._peers if leading else contacts.leaders, has_news)
        if due:
            ping = replace(
                ping, heard_ms={} if leading else contacts.just_heard_ms(now), still_s=contacts.still_s
            )
        for machine in due:
            self._ports.send(machine, ping)
        if now - self._chores_at >= self._timing.ping_s:
            self._chores_at = now
            self._note_presence(now)
            self._tell_failure()

    def repeat_ping(self) -> None:
        """From within long work on the loop. This host has read no message meanwhile, so it has no news."""
        contacts = self._contacts
        ping = replace(contacts.pings[self._machine], still_s=contacts.still_s, is_repeat=True)
        close = self._peers if self._is_leading else contacts.leaders
        for machine in self._pinging.take_due(self._ports.now(), close, has_news=False):
            self._ports.send(machine, ping)

    def _note_presence(self, now: float) -> None:
        # Two machines that cannot hear each other may take turns in attempts that are too small to seal.
        if (begin := self.host.begin) and self.host.has_enough_workers(begin):
            self._present_at.update((member.machine, now) for member in begin.members)

    def _tell_failure(self) -> None:
        """The attempt's leader must hear it before this host's report, even if etcd has yet to name it."""
        elected = self.lead.leader if self.lead else None
        leader = self.host.leader if self.host.begin else elected
        if self._failure and leader is not None and leader in self._machines:
            self._ports.send(leader, Fail(self._failure))
