"""How soon the state machines get over one fault, in simulated time and with the real time limits.

etcd's own elections are not simulated, so on real machines they come on top.
"""

from collections import Counter
from itertools import chain, pairwise, product
from random import Random
from statistics import mean

import pytest

from tests.simulation import ledger_calls
from tests.simulation.faults import LASTING, Fault, Faults
from tests.simulation.lab import Traits
from tests.simulation.ledger import Ledger
from tests.simulation.network import UNACKNOWLEDGED_S
from tests.simulation.node import Node
from tests.simulation.scenario import Scenario
from tests.simulation.workers import Liar
from tests.simulation.world import RESTART_S, World, simulate
from turncoat.protocol.lead import Status
from turncoat.protocol.leader import Leader
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import AuditSpec, ExchangeSpec, Spec

WORKERS = 16  # a seal needs 11
MOMENTS = ["Arrived", "Seal", "Report", "Propose", "Stored", "commit"]
FAULT_STEP = 6
SEEDS = range(3)
REPLAY_S = 0.18  # the most that a simulated one takes


def run(seed, steps, faults=(), liars=None, late="drop", expel=True):
    """Return the world and the events of eight machines."""
    audit, exchange = AuditSpec(peers=4, spot=2, expel=expel), ExchangeSpec(late=late)
    spec = Spec(workers=WORKERS, steps=steps, seed=seed, audit=audit, exchange=exchange)
    setting, events = Setting(spec, WORKERS, [1] * 8, [0, 1, 2]), []
    scenario = Scenario(seed, setting, Timing(), liars or {}, list(faults), Timing.tick_s, 0.04, 0.001, 0.003)
    return simulate(scenario, lambda time, actor, details: events.append((time, *details))), events


def commit_times(events):
    return [event[0] for event in events if event[1] == "commits step"]


# For each moment and seed, how long after the fault a step may lack workers.
MOST_OUT_S = {
    "kill_host": [
        (3.33, 3.33, 3.34),
        (3.39, 3.21, 3.26),
        (3.29, 3.38, 3.24),
        (3.3, 3.3, 3.35),
        (3.3, 3.29, 3.36),
        (3.31, 3.17, 3.12),
    ],
    "lose_power": [
        (3.46, 3.54, 3.49),
        (3.41, 3.5, 3.43),
        (3.53, 3.48, 3.5),
        (3.45, 3.5, 3.48),
        (3.52, 3.52, 3.49),
        (3.36, 3.45, 3.32),
    ],
    "freeze": [
        (3.54, 3.57, 3.53),
        (3.59, 3.52, 3.52),
        (3.51, 3.56, 3.56),
        (3.52, 3.57, 3.54),
        (3.6, 3.56, 3.6),
        (3.45, 3.49, 3.45),
    ],
}


@pytest.mark.parametrize("kind", ["kill_host", "lose_power", "freeze"])
def test_commits_resume_soon_without_a_machine_and_its_workers_return(kind):
    """After a power loss any new message gives a case other luck, so those are paired in order of size."""
    outs_s, limits_s = [], sorted(chain(*MOST_OUT_S[kind]))
    for moment, seed in product(MOMENTS, SEEDS):
        fault = Fault(kind, FAULT_STEP, moment, 0, 2.0, "any" if seed else "leader")
        world, events = run(seed, 49, [fault])
        assert max(after - before for before, after in pairwise(commit_times(events))) < 1.5
        last_short = max(record.step for record in world.records if record.left_out)
        out_s = commit_times(events)[last_short - 1] - next(event[0] for event in events if event[1] == kind)
        assert last_short < 49
        assert kind == "lose_power" or out_s <= MOST_OUT_S[kind][MOMENTS.index(moment)][seed]
        outs_s.append(out_s)
    assert all(out_s <= limit_s for out_s, limit_s in zip(sorted(outs_s), limits_s, strict=True))
    assert mean(outs_s) <= mean(limits_s) - 0.1


@pytest.mark.parametrize("kind", MOST_OUT_S)
def test_on_any_seed_workers_return_in_the_time_that_their_host_needs(kind):
    """Once it is heard, it reads etcd, waits for a step to end, and replays, also during a step."""
    workers_s, step_s = 0.4, 0.15
    heard_s = UNACKNOWLEDGED_S if kind == "lose_power" else 2.0 + RESTART_S + workers_s
    for seed in range(3, 15):
        world, events = run(seed, 55, [Fault(kind, FAULT_STEP, MOMENTS[seed % len(MOMENTS)], 0, 2.0)])
        assert max(after - before for before, after in pairwise(commit_times(events))) < 1.5
        last_short = max(record.step for record in world.records if record.left_out)
        out_s = commit_times(events)[last_short - 1] - next(event[0] for event in events if event[1] == kind)
        assert last_short < 55
        assert out_s < heard_s + Timing.poll_s + 2 * step_s + (1 + world.failed_replays) * REPLAY_S


@pytest.mark.parametrize("aim", ["leader", 1, 6])
@pytest.mark.parametrize("kind", sorted({*LASTING, "freeze", "cut_off_minority"} - {"partition"}))
def test_steps_commit_while_the_fault_of_a_minority_lasts(kind, aim):
    """Past the moment when its workers move."""
    world, events = run(0, 90, [Fault(kind, FAULT_STEP, "Seal", 0, None, aim)])
    assert len(world.records) == 90
    most_s = Timing().cold_floor_s + 0.2 if kind == "stop_worker" else 1.5  # a new worker is awaited so long
    assert max(after - before for before, after in pairwise(commit_times(events))) < most_s


def test_an_election_in_etcd_does_not_delay_the_successor_of_a_leader_that_nobody_hears(monkeypatch):
    """The first read after it shows the leader's last heartbeat, which then looks new."""

    def call(self, node, transaction, then):
        wait_s = max(0.0, electing_until[0] - self._world.clock.now)
        self._world.clock.after(wait_s, real_call, self, node, transaction, then)

    def freeze(self, machine):
        self._world.ledger.beat(self._world.ledger.lead.epoch, Status("running"))
        electing_until[0] = self._world.clock.now + 0.45
        return real_freeze(self, machine)

    real_call, real_freeze = Ledger.call, Faults.freeze
    monkeypatch.setattr(Ledger, "call", call)
    monkeypatch.setattr(Faults, "freeze", freeze)
    for seed in SEEDS:
        electing_until = [0.0]
        _, events = run(seed, 12, [Fault("freeze", FAULT_STEP, "Seal", 0, 2.0, "leader")])
        struck = next(event[0] for event in events if event[1] == "freeze")
        elected = [event[0] for event in events if "leads epoch" in event]
        assert elected[1] - struck < Timing().silence_s + Timing.ping_s


@pytest.mark.parametrize(
    ("kind", "duration_s"), [("freeze", 3.0), ("freeze", 8.0), ("cut_off_minority", 2.5)]
)
def test_nobody_waits_for_a_machine_that_wakes_far_behind(monkeypatch, kind, duration_s):
    """What it last read of etcd, and the pings that it had sent, are old when they arrive."""
    monkeypatch.setattr(ledger_calls, "RESTORE_WORK", 3)
    for seed in range(8):
        _, events = run(seed, 100, [Fault(kind, FAULT_STEP, "Seal", seed / 50, duration_s)])
        assert max(after - before for before, after in pairwise(commit_times(events))) < 1.5


@pytest.mark.parametrize("seed", SEEDS)
def test_a_machine_that_is_let_in_and_then_cannot_catch_up_is_put_out_again(monkeypatch, seed):
    """It never gets the newest step, so it is still behind when it is let in."""

    def lose_keepers(self, step):
        if self._node.agent.host.begin:
            cut_off.add(self)
        return None if self in cut_off or step == self._ledger.lead.step else fetch(self, step)

    fetch, cut_off = ledger_calls.LedgerCalls._fetch, set()
    monkeypatch.setattr(ledger_calls.LedgerCalls, "_fetch", lose_keepers)
    _, events = run(seed, 45, [Fault("pause_host", FAULT_STEP, "Seal", 0, 1.0)])
    assert cut_off and len(commit_times(events)) == 45
    assert max(after - before for before, after in pairwise(commit_times(events))) < 1.5


@pytest.mark.parametrize("seed", SEEDS)
def test_no_preview_is_begun_without_a_machine_that_could_be_admitted(monkeypatch, seed):
    """The attempt that admits it would abandon the preview, and its frames would queue behind that one's."""

    def preview(self, *args):
        sizes.add((len(self._membership.members), len(self._membership.able(admit=True))))
        real_preview(self, *args)

    real_preview, sizes = Leader._preview, set()
    monkeypatch.setattr(Leader, "_preview", preview)
    monkeypatch.setattr(World, "disk_s", lambda _: 0.05)  # so that inputs are in before a commit is
    run(seed, 20, [Fault("freeze", FAULT_STEP, "Seal", 0, 0.75)], {0: Liar(("held",), 1, 1.0)}, expel=False)
    assert (8, 8) in sizes and (7, 8) not in sizes


def test_a_machine_that_returns_between_a_preview_and_its_seal_waits_for_the_commit(monkeypatch):
    def start(self, boots):
        input_deadline = self._input_deadline() if self._begin else None
        if len(boots) > len(self._membership.members) > 0 and self._progress_at < self._ports.now():
            previewed.append(bool(input_deadline and input_deadline.previewing))
        real_start(self, boots)

    real_start, previewed = Leader._start, []
    monkeypatch.setattr(Leader, "_start", start)
    for seed in range(12):
        fault = Fault("freeze", FAULT_STEP, "Seal", 0, 0.7 + seed / 40)
        world, _ = run(seed, 30, [fault], {0: Liar(("held",), 1, 1.0)}, expel=False)
        assert world.records[-1].left_out == []
    assert not any(previewed)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_calm_run_leaves_nobody_out_and_workers_do_their_own_checking(seed):
    world, _ = run(seed, 20)
    assert world.ledger.lead.epoch == 1
    for record in world.records:
        assert (record.left_out, record.tally.slices_by_owners, record.tally.audits_by_peers) == (
            [],
            WORKERS,
            4,
        )


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(("silent", "state"), [(5, "finished"), (6, "stalled")])
def test_silence_stalls_a_run_only_from_a_third_on_and_visibly(silent, state, seed):
    liars = dict.fromkeys(Random(seed).sample(range(WORKERS), silent), Liar(("silent",), FAULT_STEP, 1.0))
    world, events = run(seed, 12, liars=liars)
    assert world.ledger.lead.status.state == state
    if state == "stalled":
        time, status = next(e for e in events if isinstance(e[1], Status) and e[1].state == "stalled")
        assert time - commit_times(events)[-1] < 5
        assert "10 usable inputs, and a seal needs 11 of 16" in status.reason


PLANTED = [*((seed, 0) for seed in SEEDS), (0, 1), (1, 2), (2, 3)]


@pytest.mark.parametrize(
    ("seed", "failures", "success"), [(*each, odds) for each in PLANTED for odds in (1, 0.9, 0.5)]
)
def test_a_machine_that_returns_empty_does_not_restart_the_replay_of_its_moved_workers(
    monkeypatch, seed, failures, success
):
    """A replay that fails costs its own time, and no more."""

    def recover_momenta(self, chain_state, workers):
        """It is quick if a live machine has them."""
        nodes = self._world.nodes.values()
        at_hand = all(any(node.inputs.has(w, chain_state.momenta[w]) for node in nodes) for w in workers)
        tries[self.machine] += not at_hand
        if at_hand or tries[self.machine] > failures:
            self.process.later(0 if at_hand else replay_s, real, self, chain_state, workers)
        else:
            self.process.later(replay_s, self.agent.host.on_momenta_recovered, workers)

    real, replay_s, tries = Node.recover_momenta, 4.0, Counter()
    monkeypatch.setattr(Node, "recover_momenta", recover_momenta)
    monkeypatch.setattr("tests.simulation.node.REPLAY_SUCCESS", success)  # of those that are not planted
    fault = Fault("lose_power", FAULT_STEP, "Seal", 0, Timing.away_s + 2, 5)
    world, events = run(seed, steps := 150 + 80 * failures + 120 * (success < 1), [fault])
    if world.failed_replays > 2:  # the same run, with the steps that so many take
        tries.clear()
        world, events = run(seed, steps + 80 * world.failed_replays, [fault])
    short = [
        time for time, record in zip(commit_times(events), world.records, strict=True) if record.left_out
    ]
    back = next(time for time in commit_times(events) if time > short[0] and time not in short)
    failed = world.failed_replays + sum(min(count, failures) for count in tries.values())
    failed = failed if world.failed_replays else failures
    assert back - short[0] < Timing.away_s + (1 + failed) * replay_s + 0.5
    assert world.records[-1].left_out == [] and 5 in world.nodes[5].agent.host.begin.placement


def test_a_run_that_waits_for_a_machine_says_so_and_keeps_its_leader():
    world, events = run(0, 8, [Fault("kill_host", FAULT_STEP, "Seal", 0, 15.0, "leader")], late="wait")
    reasons = [event[1].reason for event in events if isinstance(event[1], Status)]
    assert any("needs an answer from every worker" in reason and "away" in reason for reason in reasons)
    assert world.ledger.lead.epoch == 2


@pytest.mark.parametrize(("scale", "waits"), [(1.0, False), (2.0, True)])
def test_the_first_step_of_a_large_model_waits_longer_for_a_machine_that_fetches_it(scale, waits):
    setting = Setting(Spec(workers=WORKERS, steps=3), WORKERS, [1] * 8, [0, 1, 2])
    world = World(Scenario(0, setting, Timing(scale), {}, [], Timing.tick_s, 0.04, 0.001, 0.003))
    world.take_down(5, 0, saves_inputs=False)
    world.clock.after(1.25 * Timing.muster_unheard_s, world.bring_up, 5)
    world.clock.run_for(1.25 * Timing.muster_unheard_s)
    assert bool(world.records) != waits
    world.clock.run_for(2.0)
    assert len(world.records) == 3


@pytest.mark.parametrize(("step", "is_awaited"), [(3, True), (4, True), (12, False)])
def test_new_workers_get_time_for_fresh_memory_until_four_inputs_have_been_in_use(step, is_awaited):
    world, _ = run(0, 16, [Fault("stop_worker", step, "commit", 0, 1.0)])
    assert any(record.left_out for record in world.records) != is_awaited


@pytest.mark.parametrize(("scale", "gradient_s", "calm_from"), [(2.5, 2.0, 0), (7.5, 6.0, 0), (1.0, 3.0, 2)])
def test_slow_steps_are_no_stall(request, scale, gradient_s, calm_from):
    """Only a small model's first steps can be too slow to tell."""
    if gradient_s > 3:
        request.getfixturevalue("slow_steps")
    setting, events = Setting(Spec(workers=4, steps=6), 4, [1] * 3, [0, 1, 2]), []
    scenario = Scenario(0, setting, Timing(scale), {}, [], 0.1, gradient_s, 0.001, 0.003)
    simulate(scenario, lambda time, actor, details: events.append((time, *details)))
    since = [0.0, *commit_times(events)][calm_from]
    assert "stalled" not in {e[1].state for e in events if isinstance(e[1], Status) and e[0] > since}


@pytest.mark.parametrize("is_lost", [False, True], ids=["slow", "lost on one host"])
@pytest.mark.usefixtures("slow_steps")
def test_a_preview_is_given_up_only_if_no_plug_in_keeps_a_host_from_it(monkeypatch, is_lost):
    def preview(self, begin, *args):
        if begin.attempt != (1, 1):
            done(self, begin, *args)
        elif not is_lost:
            crafting.add(self.machine)
            self.process.later(15.0, done, self, begin, *args)
        elif self.machine != 1:  # the others wait for that host, within their calls
            crafting.add(self.machine)

    def done(self, *args):
        crafting.discard(self.machine)
        real(self, *args)

    real, crafting = Node.preview, set()
    monkeypatch.setattr(Node, "preview", preview)
    monkeypatch.setattr(Node, "is_at_work_on_seal", lambda self, _: self.machine in crafting)
    setting = Setting(Spec(workers=4, steps=1), 4, [1] * 3, [0, 1, 2])
    world = simulate(
        Scenario(0, setting, Timing(), {0: Liar(("held",), 1, 1.0)}, [], 0.1, 0.04, 0.001, 0.003)
    )
    assert world.nodes[0].agent.host.begin.attempt == (1, 1 + is_lost)


@pytest.mark.usefixtures("slow_steps")
def test_a_seal_is_not_given_up_while_a_plug_in_works_on_it(monkeypatch):
    def combine(self, begin, version, seal):
        calls[self.machine] += 1
        self.process.later(15.0, done, self, begin, version, seal)

    def done(self, *args):
        calls[self.machine] -= 1
        real(self, *args)

    real, calls = Node.combine, Counter()
    monkeypatch.setattr(Node, "combine", combine)
    monkeypatch.setattr(Node, "is_at_work_on_seal", lambda self, _: calls[self.machine] > 0)
    setting = Setting(Spec(workers=4, steps=1), 4, [1] * 3, [0, 1, 2])
    world = simulate(Scenario(0, setting, Timing(), {}, [], 0.1, 0.04, 0.001, 0.003))
    assert world.nodes[0].agent.host.begin.attempt == (1, 1)


def test_a_seal_whose_thread_is_only_slow_is_not_made_again():
    setting = Setting(Spec(workers=4, steps=2, audit=AuditSpec(peers=1, spot=1)), 4, [1] * 3, [0, 1, 2])
    traits = Traits(starved=3 * Timing().stuck_s / 0.04)
    world = World(Scenario(0, setting, Timing(), {}, [], 0.05, 0.04, 0.001, 0.003, traits))
    world.clock.run_for(5 * Timing().stuck_s)
    assert world.records and world.nodes[0].agent.host.begin.attempt == (1, 1)
