"""What a seed stands for: a cluster, a spec, who lies how, and which faults strike when."""

import math
from dataclasses import dataclass, field, replace
from random import Random

from msgspec import structs

from tests.simulation.faults import DISK_LOSSES, LASTING, MOMENTS, PASSING, SLOW, Fault
from tests.simulation.lab import Traits
from tests.simulation.plots import bend
from tests.simulation.workers import Liar
from turncoat.protocol.ports import Setting
from turncoat.protocol.record import quorum
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, ExchangeSpec, OptimizerSpec, Spec, StorageSpec, WorkerSpec
from turncoat.spec.seeds import derive

LIES = ["false_input", "huge", "held", "bad_owner", "false_accuser", "cover_up"]  # a conviction may follow
ABSENCES = ["malformed", "silent"]
NUISANCES = ["slow", "hasty", "garbled"]
HONEST = frozenset()
PLOT_SHARE = 0.3
PATIENT_SEEDS = range(
    5_000_000, 6_000_000
)  # workers stay with an absent machine, which hides no lost message
GUESSING_SEEDS = range(6_000_000, 7_000_000)  # the lab holds some workers, and others spoil the guesses
ONE_COMPUTER_SEEDS = GUESSING_SEEDS[500_000:]  # the held workers wait for the guessed state
REHEARSING_SEEDS = GUESSING_SEEDS[250_000:500_000], ONE_COMPUTER_SEEDS[250_000:]
GUESSED_PIECES_SEEDS = GUESSING_SEEDS[100_000:200_000]
PARTIAL_SEEDS = range(7_000_000, 8_000_000)  # only some workers are drawn for a step
MOVING_SEEDS = range(8_000_000, 9_000_000)  # the workers of a machine that is down move at once
TRAILING_SEEDS = range(9_000_000, 10_000_000)  # a commit takes as long as several steps
FIRST_SLOW_SEED = 10_000_000  # from here on, a seed also has slow machines


@dataclass(frozen=True)
class OddTiming(Timing):
    """Limits that make rare paths common, or take away a safety net that would hide a lost message."""

    away_s: float = Timing.away_s
    stuck_s: float = Timing().stuck_s
    cold_floor_s: float = Timing().cold_floor_s


@dataclass(frozen=True)
class HastyTiming(OddTiming):
    """Work is taken off a slow machine and given back within a short run."""

    vitals_s = 0.1
    change_s = 0.1
    probation_s = absence_s = 1.0
    most_probation_s = 4.0


@dataclass
class Scenario:
    seed: int
    setting: Setting
    timing: Timing
    liars: dict[int, Liar]
    faults: list[Fault]
    tick_s: float
    gradient_s: float
    latency_s: float
    disk_s: float
    traits: Traits = field(default_factory=Traits)
    cores: int | None = None  # of each machine. If None, all its work goes side by side

    def habits(self, worker, step):
        liar = self.liars.get(worker)
        if liar and step >= liar.from_step and derive(self.seed, worker, step)[0] < 256 * liar.chance:
            return frozenset(liar.habits)
        return HONEST

    @property
    def must_finish(self):
        """Whether enough workers are left for a seal, even if every liar who can be expelled is."""
        return self._has_quorum_without(ABSENCES)

    @property
    def needs_slow_workers(self):
        return self.setting.spec.exchange.late == "wait" or not self._has_quorum_without([*ABSENCES, "slow"])

    def _has_quorum_without(self, habits):
        spec = self.setting.spec
        costly = {*habits, *(LIES if spec.audit.expel else ())}
        lost = sum(not costly.isdisjoint(liar.habits) for liar in self.liars.values())
        lost += sum(fault.kind == "stop_worker" and fault.lasts for fault in self.faults)
        return spec.workers - lost >= quorum(spec.workers)


def make_scenario(seed):
    random = Random(seed)
    spec = _spec(random, seed)
    machines = random.choice([3, 3, 3, 4, 4, 5, 6])
    keepers = sorted(random.sample(range(machines), 5 if machines >= 5 and random.random() < 0.6 else 3))
    capacities = [random.choice([1, 1, 1, 2, 5]) for _ in range(machines)]
    faults = _faults(random, spec)
    scenario = Scenario(
        seed,
        Setting(spec, spec.workers, capacities, keepers),
        _timing(random, faults),
        _liars(random, spec),
        faults,
        tick_s=random.choice([Timing.tick_s, 0.03, 0.05, 0.05, 0.1, 0.1]),
        gradient_s=random.choice([0.005, 0.03, 0.1]),
        latency_s=random.choice([0.0002, 0.002, 0.01]),
        disk_s=random.choice([0.001, 0.005, 0.02]),
    )
    if random.random() < PLOT_SHARE:
        bend(random, scenario)
    scenario.setting = _as_if_large(Random(f"ahead {seed}"), scenario.setting)
    scenario.traits = _traits(Random(f"traits {seed}"), scenario.setting)
    if seed in GUESSING_SEEDS:
        scenario.liars = _spoilers(random, scenario.setting.spec)
        scenario.traits = scenario.traits._replace(awaits_lull=seed % 7 < 4)
    if any(seed in seeds for seeds in REHEARSING_SEEDS):
        scenario.traits = scenario.traits._replace(rehearses=not scenario.traits.has_drafts)
    if seed in GUESSED_PIECES_SEEDS:
        scenario.traits = scenario.traits._replace(stripes_from=seed % 11 // 9 * 2, guesses_pieces=True)
    if seed in ONE_COMPUTER_SEEDS:
        scenario.setting = replace(scenario.setting, is_on_one_computer=True)
    if seed in PATIENT_SEEDS:
        scenario.timing = OddTiming(away_s=60.0)
    if seed in MOVING_SEEDS or seed in TRAILING_SEEDS[1::3] or seed in GUESSING_SEEDS[::5]:
        scenario.setting = replace(scenario.setting, keeps_models=True)
    if seed in TRAILING_SEEDS or seed in GUESSING_SEEDS[::2]:
        scenario.setting = replace(scenario.setting, most_ahead=random.randint(1, 4))
        scenario.gradient_s, scenario.latency_s, scenario.disk_s = 0.004, 0.0003, 0.02
    if seed in PARTIAL_SEEDS or seed in TRAILING_SEEDS[2::3] or seed in GUESSING_SEEDS[::3]:
        spec = scenario.setting.spec
        worker = WorkerSpec(participation=random.randint(4, max(4, spec.workers // 2 + 1)) / spec.workers)
        scenario.setting = replace(scenario.setting, spec=structs.replace(spec, worker=worker))
    return _with_slow_machines(random, scenario) if seed >= FIRST_SLOW_SEED else scenario


def _as_if_large(random, setting):
    most_ahead, fan, report_s = map(random.choice, ([0, 1, 4, 4], [0, 1, 2], [0.0, 0.05]))
    return replace(
        setting,
        most_ahead=most_ahead,
        fan=fan,
        report_s=report_s,
        seals_early=random.random() < 0.7,
        heeds_convictions=setting.spec.audit.expel or random.random() < 0.3,
    )


def _traits(random, setting):
    is_plain = setting.seals_early or random.random() < 0.3
    return Traits(
        stripes_from=random.choice([None, None, None, None, 0, 2]),
        may_craft_in_vain=is_plain,
        learns=setting.heeds_convictions and random.random() < 0.3,
        has_drafts=not is_plain and random.random() < 0.5,
    )


def _spoilers(random, spec):
    """As many liars as the run must bear, and a slow worker. Most only copy the lab's vectors."""
    known = [h for h in (*LIES, *ABSENCES, "slow", "slow") if (h, spec.exchange.late) != ("silent", "wait")]
    workers = random.sample(range(spec.workers), spec.workers - quorum(spec.workers) + 1)
    liars = dict.fromkeys(
        workers[2:], Liar(("held",), random.choice([1, 1, 3]), random.choice([0.7, 1.0, 1.0]))
    )
    habits = (*random.choice([(), (), ("held",)]), random.choice(known))
    liars[workers[0]] = Liar(habits, random.randint(1, spec.steps), 0.4)
    liars[workers[1]] = Liar(random.choice([("slow",), ("slow", "held")]), 1, random.choice([0.0, 0.3]))
    return dict(sorted(liars.items()))


def _with_slow_machines(random, scenario):
    def fault():
        step, duration_s = random.randint(1, scenario.setting.spec.steps), 6 * random.random()
        return Fault(random.choice(SLOW), min(step, random.choice([1, step])), "Arrived", 0, duration_s)

    old = scenario.timing
    timing = HastyTiming(away_s=old.away_s, stuck_s=old.stuck_s, cold_floor_s=old.cold_floor_s)
    faults = [*scenario.faults, *(fault() for _ in range(random.randint(1, 3)))]
    return replace(scenario, timing=timing, faults=faults, tick_s=Timing.tick_s)


def _spec(random, seed):
    return Spec(
        workers=random.choice([4, 5, 7, 7, 9, 10, 13]),
        steps=random.randint(4, 12),
        seed=seed,
        optimizer=OptimizerSpec(worker_momentum=random.choice([0.0, 0.9, 0.9])),
        audit=AuditSpec(
            peers=random.choice([0, 2, 4, 32]),
            spot=random.choice([0, 1, 2, 16]),
            escalate=random.random() < 0.6,
            expel=random.random() < 0.7,
        ),
        exchange=ExchangeSpec(late=random.choice(["drop", "drop", "wait"])),
        storage=StorageSpec(
            inputs_every=random.choice([1, 3, 4000]), snapshot_every=random.choice([2, 5, 50])
        ),
    )


def _timing(random, faults):
    if random.random() < 0.25:
        return Timing()
    # After two lasting faults, only a new attempt may give a keeper a host that can reach it.
    needs_net = sum(fault.lasts for fault in faults) > 1
    return OddTiming(
        away_s=random.choice([0.5, 2.0, 5.0]),
        stuck_s=random.choice([0.2, 2.0] if needs_net else [0.2, math.inf, math.inf]),
        cold_floor_s=random.choice([Timing.floor_s, 1.0]),
    )


def _liars(random, spec):
    most = spec.workers - quorum(spec.workers)
    count = random.choice([0, 1, most, most, most, random.randint(most + 1, spec.workers - 1)])
    known = [*LIES, *ABSENCES, *NUISANCES]
    if spec.exchange.late == "wait":
        known.remove("silent")  # a spec that withholds inputs is refused in this mode

    def liar():
        habits = tuple(random.sample(known, random.choice([1, 1, 2, 3])))
        return Liar(habits, random.randint(1, spec.steps), random.choice([0.4, 1.0, 1.0]))

    coalition = liar() if random.random() < 0.4 else None
    return {worker: coalition or liar() for worker in sorted(random.sample(range(spec.workers), count))}


def _faults(random, spec):
    def fault(kind, duration_s):
        delay_s = random.choice([0, 0, 0.003, 0.03, 0.3, 1.5]) * random.random()
        return Fault(kind, random.choice(steps), random.choice(MOMENTS), delay_s, duration_s)

    steps = [random.randint(1, spec.steps) for _ in range(3)]  # few, so that faults overlap
    faults, kinds = [], PASSING + DISK_LOSSES
    if random.random() < 0.15:
        waits = spec.exchange.late == "wait"
        faults.append(fault(random.choice([k for k in LASTING if not (waits and k == "stop_worker")]), None))
        if faults[0].kind in ("cut_link", "fill_disk") and random.random() < 0.5:
            faults.append(fault("cut_link", None))
        kinds = PASSING  # a second keeper lost for good would be a majority of three
    kinds = random.sample(kinds, random.randint(1, 6))
    for _ in range(random.choice([1, 2, 3, 5, 8, 16])):
        faults.append(fault(random.choice(kinds), random.choice([0.1, 0.7, 0.7, 1.5, 5]) * random.random()))
    return faults
