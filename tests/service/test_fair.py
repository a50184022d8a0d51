import random
from collections import Counter
from dataclasses import dataclass, field, replace

import pytest

from turncoat.queue.policy import fair
from turncoat.queue.policy.forecast import forecast
from turncoat.queue.policy.pool import PAYBACK, STUCK_S, Capacity, MachinePool, Resources, ScheduledJob

CLUSTER = Capacity([8], {0: 100e9}, 100e9)
POOL = Capacity([8] * 16, dict.fromkeys(range(16), 100e9), 100e9, keepers=[0, 1, 2])
RESTART_S = 2.0
TURN_S = PAYBACK * RESTART_S


def task(id, owner, cores, remaining_s=100.0, memory=1, disk=0, width=1, **more):
    return ScheduledJob(
        id, owner, Resources(cores, memory * 1e9, disk * 1e9), width, remaining_s, RESTART_S, **more
    )


def running(*arguments, machines=(0,), worked_s=99, **more):
    return task(*arguments, machines=machines, width=len(machines), worked_s=worked_s, **more)


def load_of(job):
    return job.need.cores / job.width / 8


@dataclass
class World:
    """Runs the scheduler once a second over jobs that need a given running time."""

    capacity: Capacity = CLUSTER
    now: int = 0
    jobs: dict = field(default_factory=dict)
    left: dict = field(default_factory=dict)
    since: dict = field(default_factory=dict)
    first_start: dict = field(default_factory=dict)
    ended: dict = field(default_factory=dict)
    usage: dict = field(default_factory=dict)
    pauses: int = 0

    def submit(self, owner, cores, length_s, width=1, **more):
        id = str(len(self.jobs))
        self.jobs[id], self.left[id] = task(id, owner, cores, width=width, **more), length_s
        return id

    def tasks(self):
        def now(id):
            worked_s = self.now - self.since.get(id, self.now) - RESTART_S
            return replace(self.jobs[id], remaining_s=self.left[id], worked_s=worked_s)

        return [now(id) for id in self.left if id not in self.since], [now(id) for id in self.since]

    def run(self, seconds):
        for _ in range(seconds):
            decided = fair.plan(*self.tasks(), [], self.capacity, self.usage)
            heaviest = max((self.usage.get(self.jobs[id].owner, 0) for id in self.since), default=0)
            for id, machines in decided.start.items():
                self.check_room(id, machines, heaviest)
                assert len(set(machines)) == self.jobs[id].width
                assert self.jobs[id].machines in ((), machines)
                self.jobs[id], self.since[id] = replace(self.jobs[id], machines=machines), self.now
                self.first_start.setdefault(id, self.now)
            for id in decided.pause:
                assert min(self.now - self.since.pop(id), self.left[id]) >= TURN_S
                self.left[id] += RESTART_S
                self.pauses += 1
            self.check_loads()
            self.usage = fair.charge(self.usage, self.tasks()[1], self.capacity, 1)
            self.now += 1
            for id in list(self.since):
                self.left[id] -= 1
                if not self.left[id]:
                    del self.left[id], self.since[id]
                    self.ended[id] = self.now

    def check_loads(self):
        """Only brief and small jobs overbook a machine, and only so far."""
        everyone, the_rest = Counter(), Counter()
        for each in self.tasks()[1]:
            everyone.update(dict.fromkeys(each.machines, load_of(each)))
            if each.remaining_s > fair.BRIEF_S and load_of(each) > fair.SMALL_LOAD:
                the_rest.update(dict.fromkeys(each.machines, load_of(each)))
        assert max(everyone.values(), default=0) <= fair.LIGHT_LIMIT
        assert max(the_rest.values(), default=0) <= 1

    def check_room(self, id, machines, heaviest):
        """Each start is held to its limit in docs/operating/cluster.md. No other change adds load."""
        job, loads = self.jobs[id], Counter()
        for other in self.since:
            loads.update(dict.fromkeys(self.jobs[other].machines, load_of(self.jobs[other])))
        is_light, is_brief = self.usage.get(job.owner, 0) < heaviest / 2, self.left[id] <= 60
        is_little = is_brief or job.is_small or load_of(job) <= 0.25
        limit = 1.5 if is_light and is_little else 1.25 if is_brief else 1
        assert max(loads[machine] for machine in machines) + load_of(job) <= limit


def test_jobs_run_together_while_they_fit():
    decided = fair.plan([task(str(k), "ann", 3) for k in range(4)], [], [], CLUSTER, {})
    assert list(decided.start) == ["0", "1"]
    assert decided.waits == {"2": "waits for cores", "3": "waits behind its owner's job 2"}


@pytest.mark.parametrize("left_s", [1, 1e6])
def test_a_job_that_lacks_disk_claims_no_room_since_no_pause_frees_any(left_s):
    waiting = [task("large", "bob", 1, 1e6, disk=60), task("small", "carol", 8 - 1, 1e6, disk=1)]
    held = [running("long", "ann", 1, left_s, disk=60)]
    decided = fair.plan(waiting, held, [], CLUSTER, {"ann": 0.5})
    assert (list(decided.start), decided.pause, decided.waits) == (["small"], {}, {"large": "waits for disk"})


@pytest.mark.parametrize("resource", ["memory", "disk"])
def test_memory_and_disk_limit_too(resource):
    decided = fair.plan([task(str(k), "ann", 1, **{resource: 60}) for k in range(2)], [], [], CLUSTER, {})
    assert (decided.start, decided.waits) == ({"0": (0,)}, {"1": f"waits for {resource}"})


def test_a_burst_of_starts_is_spread_over_researchers():
    waiting = [task(f"{owner}{k}", owner, 2) for owner in "ab" for k in range(4)]
    assert list(fair.plan(waiting, [], [], CLUSTER, {}).start) == ["a0", "b0", "a1", "b1"]


def test_a_job_that_fits_nowhere_says_why_and_blocks_nothing():
    decided = fair.plan([task("0", "ann", 1, memory=101), task("1", "ann", 1)], [], [], CLUSTER, {})
    assert list(decided.start) == ["1"]
    assert "more memory" in decided.waits["0"]


def test_a_job_that_is_stopping_keeps_its_room_and_nothing_more_is_paused():
    staying, leaving = [running("0", "ann", 4)], [running("1", "ann", 4)]
    decided = fair.plan([task("2", "bob", 4)], staying, leaving, CLUSTER, {"ann": 0.5})
    assert (decided.start, decided.pause) == ({}, {})


def test_only_as_many_jobs_pause_as_are_needed():
    rivals = [running("0", "ann", 1), running("1", "cy", 7)]
    decided = fair.plan([task("2", "bob", 4)], rivals, [], CLUSTER, {"ann": 0.5, "cy": 0.4})
    assert decided.pause == {"1": "2"}


def test_a_stuck_job_gives_way_even_to_its_owners_next():
    stuck = running("0", "ann", 8, remaining_s=1, worked_s=0, silent_s=STUCK_S)
    assert fair.plan([task("1", "ann", 8)], [stuck], [], CLUSTER, {"ann": 1}).pause == {"0": "1"}


def test_a_stuck_job_that_gave_way_does_not_take_its_room_back():
    stuck, rival, usage = (
        running("0", "ann", 2, silent_s=STUCK_S),
        task("1", "bob", 8),
        {"ann": 0.1, "bob": 1},
    )
    assert fair.plan([rival], [stuck], [], CLUSTER, usage).pause == {"0": "1"}
    paused = replace(stuck, worked_s=0.0, silent_s=0.0, setbacks=1)
    assert "1" in fair.plan([rival, paused], [], [], CLUSTER, usage).start
    assert "0" in fair.plan([paused, rival], [], [], CLUSTER, usage).start  # before one that came later


@pytest.mark.parametrize("length_s", [5, 40, 100_000])
def test_a_light_user_starts_within_seconds_behind_200_jobs(length_s):
    world = World()
    for _ in range(200):
        world.submit("heavy", 4, length_s)
    world.run(61)
    light = world.submit("light", 8, 20)
    world.run(60)
    assert world.first_start[light] - 61 <= 18
    assert light in world.ended


def test_a_large_job_is_not_starved_by_a_stream_of_small_ones():
    world, chance = World(usage={"large": 0.3}), random.Random(1)
    large = world.submit("large", 8, 300)
    while large not in world.ended and world.now < 20_000:
        while len(world.left) < 14:
            world.submit(f"small{chance.randrange(5)}", 1, chance.randrange(3, 30))
        world.run(1)
    assert large in world.ended


@pytest.mark.parametrize("has_large", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_forty_sweeps_at_once_pause_nothing_and_each_begins_before_any_goes_on(seed, has_large):
    world, chance = World(), random.Random(seed)
    if has_large:
        world.submit("ann", 8, 10**6)
        world.run(60)
    lengths_s = [[chance.randrange(20, 60) for _ in range(3)] for _ in range(40)]
    sweeps = [[world.submit(f"r{k}", 1, s, is_small=True) for s in own] for k, own in enumerate(lengths_s)]
    world.run(2500)
    assert (len(world.ended), world.pauses) == (120, 0)
    firsts, seconds = ([world.first_start[sweep[k]] for sweep in sweeps] for k in (0, 1))
    assert max(firsts) <= min(seconds)


@pytest.mark.parametrize(
    ("light_users", "is_beside_small", "starts"), [(1, True, 1), (2, True, 0), (2, False, 1)]
)
def test_a_rush_of_light_users_does_not_crowd_small_jobs(light_users, is_beside_small, starts):
    waiting = [task(str(k), f"r{k}", 6, is_small=True) for k in range(light_users)]
    there = running("there", "ann", 5, worked_s=1, is_small=is_beside_small)
    other = running("other", "ann", 1, worked_s=1, is_small=not is_beside_small)
    decided = fair.plan(waiting, [there, other], [], CLUSTER, {"ann": 0.01})
    assert (len(decided.start), decided.pause) == (starts, {})


def test_two_long_runs_share_equally_and_seldom_swap():
    world = World()
    first, second = world.submit("ann", 8, 40_000), world.submit("bob", 8, 40_000)
    world.run(30_000)
    assert abs(world.left[first] - world.left[second]) < 3000
    assert world.pauses < 25


@pytest.mark.parametrize("seed", range(5))
def test_every_job_ends_and_the_cluster_is_kept_busy(seed):
    world, chance = World(), random.Random(seed)
    for _ in range(120):
        owner = f"heavy{chance.randrange(3)}" if chance.random() < 0.8 else f"light{chance.randrange(20)}"
        world.submit(owner, chance.choice([1, 1, 2, 2, 4, 8]), chance.randrange(5, 60))
    least_s = sum(world.jobs[id].need.cores * left for id, left in world.left.items()) / 8
    world.run(int(least_s / 0.8))
    assert not world.left


def test_the_forecast_is_close_for_equal_jobs():
    world = World()
    ids = [world.submit(owner, 8, 100) for owner in ["ann"] * 8 + ["bob"] * 3]
    world.run(1)
    expected = forecast(*world.tasks(), CLUSTER, world.usage)
    world.run(1200)
    assert expected[ids[7]] == pytest.approx(world.first_start[ids[7]], rel=0.1)
    assert expected[ids[8]] == pytest.approx(world.first_start[ids[8]], abs=5)


@pytest.mark.parametrize("seed", range(3))
def test_the_forecast_is_close_for_mixed_jobs_on_a_pool(seed):
    world, chance = World(POOL), random.Random(seed)
    for _ in range(60):
        owner = f"heavy{chance.randrange(3)}" if chance.random() < 0.8 else f"light{chance.randrange(20)}"
        world.submit(owner, chance.choice([2, 13, 13, 26]), chance.randrange(10, 200), width=4)
    world.run(20)
    expected = forecast(*world.tasks(), POOL, world.usage)
    world.run(1000)
    errors = sorted(
        abs(20 + s - world.first_start[id]) / (10 + s)
        for id, s in expected.items()
        if not world.first_start[id] < 20
    )
    assert len(errors) > 20
    assert world.pauses < 30
    assert errors[len(errors) // 2] < 0.2, errors
    assert errors[len(errors) * 9 // 10] < 1, errors


def test_the_forecast_reaches_the_end_of_a_long_line():
    waiting = [task(str(k), "ann", 8) for k in range(1000)]
    assert forecast(waiting, [], CLUSTER, {}) == pytest.approx({str(k): 100 * k for k in range(1000)})


def test_jobs_go_side_by_side_then_share_machines_evenly_and_use_the_keepers_last():
    decided = fair.plan([task(str(k), "ann", 13, width=4) for k in range(9)], [], [], POOL, {})
    placed = list(decided.start.values())
    assert placed[:4] == [(3, 4, 5, 6), (7, 8, 9, 10), (11, 12, 13, 14), (0, 1, 2, 15)]
    assert Counter(machine for machines in placed for machine in machines) == dict.fromkeys(range(16), 2)
    assert decided.waits == {"8": "waits for cores"}


def test_a_brief_job_shares_a_full_machine_and_pauses_nothing():
    main = [running("0", "ann", 8, remaining_s=9999)]
    for newcomer in task("1", "ann", 2, 5), task("1", "bob", 4, 5), task("1", "bob", 2, 9999):
        decided = fair.plan([newcomer], main, [], CLUSTER, {"ann": 0.5})
        assert (list(decided.start), decided.pause) == (["1"], {})


@pytest.mark.parametrize(("worked_s", "remaining_s", "paused"), [(9, 99, 0), (99, 9, 0), (10, 10, 1)])
def test_a_job_is_paused_only_with_work_behind_it_and_ahead_of_it(worked_s, remaining_s, paused):
    rival = running("0", "ann", 8, remaining_s, worked_s=worked_s)
    assert len(fair.plan([task("1", "bob", 8)], [rival], [], CLUSTER, {"ann": 0.5}).pause) == paused


def test_only_jobs_on_the_claimed_machines_pause():
    rivals = [running(str(k), "ann", 32, machines=tuple(range(4 * k, 4 * k + 4))) for k in range(4)]
    paused = task("9", "bob", 32, width=4, machines=(8, 9, 10, 11))
    assert fair.plan([paused], rivals, [], POOL, {"ann": 0.5}).pause == {"2": "9"}


def without(*machines):
    return replace(POOL, memory_bytes={m: size for m, size in POOL.memory_bytes.items() if m not in machines})


def test_the_least_busy_spare_takes_a_lost_machines_place_and_no_other_changes():
    job, other = running("0", "ann", 13, machines=(3, 4, 5, 6)), running("1", "bob", 13, machines=(7, 8))
    assert MachinePool(without(4), [job, other]).mend(replace(job, unfit=(9,)), {4}).machines == (3, 10, 5, 6)
    assert fair.plan([job], [other], [], without(4), {}).start == {"0": (3, 9, 5, 6)}
    assert MachinePool(without(*range(3), 4, *range(7, 16)), [job]).mend(job, {4}) == job


def test_with_too_few_machines_up_only_a_long_job_keeps_places_for_the_others():
    waiting = [task("short", "ann", 1, 30, width=4), task("long", "bob", 1, 9999, width=4)]
    decided = fair.plan(waiting, [], [], without(*range(3, 16)), {})
    assert decided.start == {"short": (0, 1, 2), "long": (0, 1, 2, 3)}


def test_a_job_gets_more_machines_if_it_needs_their_memory_unless_its_owner_chose():
    large = task("0", "ann", 1, memory=550, width=4)
    assert len(fair.plan([large], [], [], POOL, {}).start["0"]) == 6
    assert "more memory" in fair.plan([replace(large, exact=True)], [], [], POOL, {}).waits["0"]


def test_among_newcomers_the_smallest_job_goes_first():
    waiting = [task("large", "ann", 8, 999), task("small", "bob", 8, 5)]
    assert list(fair.plan(waiting, [], [], CLUSTER, {}).start) == ["small"]


def test_a_slow_machine_gets_a_new_job_or_is_a_spare_only_if_there_is_no_other():
    pool, job = replace(POOL, ailing=[3, 7]), running("0", "ann", 1, machines=(3, 4, 5, 6))
    assert fair.plan([task("1", "ann", 1, width=4)], [], [], pool, {}).start == {"1": (4, 5, 6, 8)}
    assert 3 in fair.plan([task("1", "ann", 1, width=15)], [], [], pool, {}).start["1"]
    assert MachinePool(pool, [job]).mend(job, {3}).machines == (8, 4, 5, 6)


@pytest.mark.parametrize("used_before", [0.0, 1e-5])
def test_a_newcomers_large_job_does_not_wait_for_the_usage_of_many_small_ones_to_grow(used_before):
    world = World(usage={"newcomer": used_before})
    for owner in "abcdefgh":
        world.submit(owner, 1, 10_000)
    world.run(5)
    job = world.submit("newcomer", 8, 10_000)
    world.run(15)
    assert job in world.first_start
