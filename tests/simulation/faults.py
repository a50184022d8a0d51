"""The faults. Each is a generator that strikes, yields while it lasts, and then undoes itself."""

from typing import NamedTuple

from tests.simulation.ledger import Disk
from tests.simulation.network import UNACKNOWLEDGED_S

# A fault is set off by the first message of one of these types in its step, or by an event in etcd.
MOMENTS = [
    "Begin",
    "Arrived",
    "Preview",
    "Seal",
    "Heard",
    "Recompute",
    "Found",
    "Report",
    "Propose",
    "Stored",
]
MOMENTS += ["Stored", "commit", "Committed", "elected"]
LASTING = ["lose_power", "pause_host", "slow_down", "cut_link", "partition", "fill_disk", "stop_worker"]
PASSING = [*LASTING, "kill_host", "stop_host", "black_out", "freeze", "stutter", "reset_link", "reset_lane"]
PASSING += ["stop_etcd", "upset_etcd", "kill_keeper", "stop_workers", "stop_referees"]
DISK_LOSSES = ["old_disk", "empty_disk"]
SLOW = ["throttle", "crowd", "cap_link", "cap_disk"]
RETRY_S = 0.2
CAPPED_BYTES_PER_S = 10e6


class Fault(NamedTuple):
    kind: str
    step: int
    moment: str  # if its step has none, it strikes as the next step begins
    delay_s: float
    duration_s: float | None
    aim: str | int = "any"  # or "leader", which "any" also favours, or a machine

    @property
    def lasts(self):
        return self.duration_s is None


class Faults:
    def __init__(self, world):
        self._world, self._random = world, world.random
        self._machines = range(len(world.scenario.setting.capacities))
        self._due = list(world.scenario.faults)
        self._old_disks = {}
        self._disk_is_lost = False
        self.passing = 0  # faults that are set off and will end
        self.changed_at = 0.0

    def at(self, step, moment):
        over = min(step - 1, self._world.ledger.lead.step)
        for fault in [f for f in self._due if f.step <= over or (f.step, f.moment) == (step, moment)]:
            self._due.remove(fault)
            self.passing += 1
            self._world.clock.after(fault.delay_s, self._strike, fault)
        if moment == "commit" and self._random.random() < 0.3:
            self._old_disks = {m: keeper.disk.copy() for m, keeper in self._world.ledger.keepers.items()}

    def _strike(self, fault):
        leader = self._world.ledger.lead.leader
        aimed = leader is not None and (fault.aim == "leader" or self._random.random() < 0.4)
        machine = leader if aimed else self._random.choice(self._machines)
        machine = fault.aim if isinstance(fault.aim, int) else machine
        self._world.log("fault", fault.kind, "on", machine, "for", fault.duration_s)
        self._lasts = fault.lasts
        course = getattr(self, fault.kind)(machine)
        next(course)
        if fault.lasts:
            self.passing, self.changed_at = self.passing - 1, self._world.clock.now
        else:
            self._world.clock.after(fault.duration_s, self._undo, fault, course)

    def _undo(self, fault, course):
        if next(course, "over") != "over":
            self._world.clock.after(RETRY_S, self._undo, fault, course)
            return
        self._world.log("fault", fault.kind, "is over")
        self.passing, self.changed_at = self.passing - 1, self._world.clock.now

    def _other(self, machine):
        return self._random.choice([other for other in self._machines if other != machine])

    def _keeper(self, machine):
        keepers = self._world.ledger.keepers
        return machine if machine in keepers else self._random.choice(list(keepers))

    # Processes

    def kill_host(self, machine, notice_s=0.25, saves_inputs=False):
        self._world.take_down(machine, notice_s, saves_inputs)
        yield
        self._world.bring_up(machine)

    def stop_host(self, machine):
        return self.kill_host(machine, saves_inputs=True)

    def lose_power(self, machine):
        return _together(self.kill_host(machine, UNACKNOWLEDGED_S), self._stop_keeper(machine))

    def black_out(self, machine):
        return _together(*(self.lose_power(each) for each in self._machines))

    def pause_host(self, machine):
        node = self._world.nodes.get(machine)
        if node:
            node.process.pause()
        yield
        if node:
            node.process.resume()

    def freeze(self, machine):
        return _together(self.pause_host(machine), self._stop_keeper(machine))

    def stutter(self, machine, paused_s=(0.05, 0.7), running_s=(0, 0.2)):
        def twitch(course):
            if next(course, "over") != "over":
                self._world.clock.after(self._random.uniform(*paused_s), twitch, course)
            elif stuttering:
                self._world.clock.after(self._random.uniform(*running_s), twitch, self.pause_host(machine))

        stuttering = True
        twitch(self.pause_host(machine))
        yield
        stuttering = False

    def slow_down(self, machine):
        yield from _raised(self._world.slowness, machine, self._random.choice([3, 10]))

    def throttle(self, machine):
        """It runs an eighth of the time."""
        period_s = self._random.choice([0.1, 0.2, 1.0])
        return self.stutter(machine, [period_s * 7 / 8] * 2, [period_s / 8] * 2)

    def crowd(self, machine):
        return _raised(self._world.slowness, machine, 5)

    def stop_worker(self, machine):
        """Pause or kill it. Its host sees the same either way, since a new process gets the same requests."""
        return _raised(self._world.stopped_workers, self._random.randrange(self._world.spec.workers))

    def stop_workers(self, machine):
        return _together(*(self.stop_worker(machine) for _ in range(self._world.spec.workers // 2)))

    def stop_referees(self, machine):
        return _raised(self._world.stopped_referees, machine)

    # The network

    def _ways(self, pairs):
        if self._random.random() < 0.6:
            pairs += [(target, source) for source, target in pairs]
        elif self._random.random() < 0.5:
            pairs = [(target, source) for source, target in pairs]
        return pairs

    def _cut(self, pairs):
        pairs = self._ways(pairs)
        self._world.log("fault", "cuts", pairs)
        self._world.network.cut(pairs)
        yield
        self._world.network.heal(pairs)

    def cut_link(self, machine):
        return self._cut([(machine, self._other(machine))])

    def partition(self, machine):
        side = {machine} if self._lasts else {machine, self._random.choice(self._machines)}
        return self._cut_off(side)

    def cut_off_minority(self, machine):
        """A partition that leaves the rest a majority of the keepers."""
        keepers = self._world.ledger.keepers
        others = [other for other in self._machines if not (machine in keepers and other in keepers)]
        return self._cut_off({machine, self._random.choice([machine, *others])})

    def _cut_off(self, side):
        return self._cut([(a, b) for a in sorted(side) for b in self._machines if b not in side])

    def cap_link(self, machine):
        caps, ways = self._world.network.caps, self._random.choice([["in"], ["out"], ["in", "out"]])
        caps.update({(machine, way): CAPPED_BYTES_PER_S for way in ways})
        yield
        for way in ways:
            caps.pop((machine, way), None)

    def flap_link(self, machine, others=None):
        def flip(is_down):
            if is_down or flapping:
                (network.heal if is_down else network.cut)(pairs)
                self._world.clock.after(up_s if is_down else down_s, flip, not is_down)

        pairs = self._ways([(machine, other) for other in others or self._machines if other != machine])
        down_s, up_s = self._random.choice([0.7, 1.0, 2.0]), self._random.choice([0.6, 1.0, 2.0])
        network, flapping = self._world.network, True
        flip(False)
        yield
        flapping = False

    def flap_pair(self, machine):
        return self.flap_link(machine, [(machine + 1) % len(self._machines)])

    def drop_large(self, machine):
        pairs = self._ways([(machine, other) for other in self._machines if other != machine])
        return _together(*(_raised(self._world.network.only_small, pair) for pair in pairs))

    def reset_link(self, machine):
        pair = self._random.sample([machine, self._other(machine)], 2)
        self._world.network.reset([tuple(pair)], self._random.uniform(0, 0.4))
        yield

    def reset_lane(self, machine):
        source, target = self._random.sample([machine, self._other(machine)], 2)
        node = self._world.nodes.get(source)
        if node and target in node.links:
            self._random.choice(node.links[target]).reset(self._random.uniform(0, 0.4))
        yield

    # The ledger

    def stop_etcd(self, machine):
        return _raised(vars(self._world.ledger), "outages")

    def upset_etcd(self, machine):
        return _raised(vars(self._world.ledger), "flaky")

    def _stop_keeper(self, machine):
        keeper = self._world.ledger.keepers.get(machine)
        if keeper is None:
            yield
        else:
            keeper.lives += 1
            yield from _raised(vars(keeper), "down")

    def kill_keeper(self, machine):
        return self._stop_keeper(self._keeper(machine))

    def fill_disk(self, machine):
        return _raised(vars(self._world.ledger.keepers[self._keeper(machine)]), "full")

    def cap_disk(self, machine):
        return _raised(self._world.disk_slowness, machine, 100)

    def old_disk(self, machine):
        machine = self._keeper(machine)
        return self._change_disk(machine, self._old_disks.get(machine, Disk()).copy())

    def empty_disk(self, machine):
        return self._change_disk(self._keeper(machine), Disk())

    def _change_disk(self, machine, disk):
        if self._disk_is_lost:  # one at a time, until its copies are restored
            yield
            return
        self._disk_is_lost, stop = True, self._stop_keeper(machine)
        yield next(stop)
        while not self._world.ledger.rejoin(machine, disk):
            yield
        next(stop, None)
        self._disk_is_lost = False
        self._world.on_disk_changed()


def _raised(counts, key, by=1):
    counts[key] += by
    yield
    counts[key] -= by


def _together(*courses):
    for course in courses:
        next(course)
    yield
    for course in courses:
        next(course, None)
