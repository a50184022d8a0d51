from collections import Counter
from itertools import pairwise
from random import Random

from tests.protocol.made import make_spec
from turncoat.protocol.placement import (
    assign_owners,
    assign_stripes,
    most_stripes,
    place_workers,
    working_machines,
)
from turncoat.protocol.ports import Setting


def make_setting(workers, stripes, capacities):
    return Setting(make_spec(workers), stripes, capacities, [0])


def test_workers_are_shared_out_by_capacity():
    assert Counter(place_workers(make_setting(64, 8, [1, 2, 5]))) == {0: 8, 1: 16, 2: 40}


def test_only_the_workers_of_a_machine_that_is_gone_move():
    setting = make_setting(16, 8, [1, 1, 1, 1])
    home = place_workers(setting)
    assert place_workers(setting, members=[0, 3]) == home
    assert place_workers(setting, members=[0, 3], gone={1}) == [*home[:4], 0, 0, 3, 3, *home[8:]]


def test_a_run_keeps_to_its_own_machines_and_a_spare_gets_just_the_workers_of_the_one_it_replaces():
    def placed(machines):
        return place_workers(Setting(make_spec(6), 6, [1] * 16, [0, 1, 2], machines))

    assert placed([9, 4, 12]) == [9, 9, 4, 4, 12, 12]
    assert placed([9, 15, 12]) == [9, 9, 15, 15, 12, 12]


def test_any_members_hold_every_stripe_once_and_each_holds_some():
    random = Random(0)
    for _ in range(1000):
        capacities = [random.choice([0.1, 1, 3, 64]) for _ in range(random.randint(1, 12))]
        setting = make_setting(64, random.randint(1, 20), capacities)
        machines = working_machines(setting)
        members = assign_stripes(
            setting, dict.fromkeys(random.sample(machines, random.randint(1, len(machines))), 7)
        )
        assert (members[0].first_stripe, members[-1].end_stripe) == (0, setting.stripes)
        assert all(left.end_stripe == right.first_stripe for left, right in pairwise(members))
        assert all(member.first_stripe < member.end_stripe for member in members)


def test_a_machine_knows_the_most_stripes_that_the_loss_of_another_gives_it():
    assert [most_stripes(make_setting(64, 8, [1, 1, 2]), machine) for machine in range(3)] == [4, 4, 5]
    assert most_stripes(make_setting(64, 8, [1]), 0) == 8
    assert most_stripes(make_setting(2, 2, [1, 1, 1]), 2) == 0


def test_every_slice_has_an_owner_and_every_worker_a_slice():
    for count in range(1, 9):
        pairs = assign_owners(range(count), range(10, 14))
        assert {worker for worker, _ in pairs} == set(range(count))
        assert {index for _, index in pairs} == set(range(10, 14))
        assert len(set(pairs)) == len(pairs)
    assert assign_owners([], range(4)) == []


def test_workers_who_have_moved_stay_put_when_another_machine_comes_or_goes():
    setting = make_setting(64, 8, [1] * 4)
    moved = place_workers(setting, [0, 1, 2], {3})
    assert place_workers(setting, [0, 1], {3}, moved) == moved
    again = place_workers(setting, [0, 1], {2, 3}, moved)
    assert set(again) == {0, 1} and all(now == was for now, was in zip(again, moved, strict=True) if was != 2)
    assert place_workers(setting, [0, 1, 2, 3], (), again) == place_workers(setting)
