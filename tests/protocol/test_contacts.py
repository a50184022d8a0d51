from itertools import permutations
from random import Random

import pytest

from turncoat.protocol.contacts import Contacts
from turncoat.protocol.messages import Ping
from turncoat.protocol.timing import Timing

MACHINES = range(5)
BOOT = 7
STEP = 40
EVERYONE = dict.fromkeys(MACHINES, BOOT)


def contacts_of_first(deaf=(), unready=()):
    """Machine 0's view at time 0. `deaf` has pairs of a machine and one that it cannot hear."""
    contacts = Contacts(0, MACHINES, Timing())
    for machine in MACHINES:
        contacts.on_link(machine, True)
        unheard = [other for one, other in deaf if one == machine]
        contacts.on_ping(machine, Ping(BOOT, 1, False, machine not in unready, STEP, unheard, None), 0.0)
    return contacts


def test_a_machine_is_unheard_after_a_silence_or_while_its_link_is_down():
    contacts = contacts_of_first()
    contacts.on_link(2, False)
    assert contacts.unheard(0.1) == [2]
    assert contacts.unheard(Timing().silence_s) == [1, 2, 3, 4]


def test_a_pause_of_this_host_is_not_the_silence_of_others():
    contacts = contacts_of_first()
    contacts.excuse(10.0)
    assert contacts.unheard(10.1) == []


def test_a_newcomer_gets_in_only_when_it_is_ready_and_admitted():
    contacts, members = contacts_of_first(unready=[1, 4]), {0: BOOT, 1: BOOT}
    assert list(contacts.connected(members, 0.1, admit=False)) == [0, 1]
    assert list(contacts.connected(members, 0.1, admit=True)) == [0, 1, 2, 3]


def test_a_newcomer_that_calls_itself_ready_stays_out_if_the_head_has_long_moved_on():
    contacts = contacts_of_first()
    contacts.on_head(STEP, -3.0)
    contacts.on_head(STEP + 1, 0.2 - Timing().lag_s)
    assert list(contacts.connected({0: BOOT, 1: BOOT}, 0.1, admit=True)) == list(MACHINES)
    assert list(contacts.connected({0: BOOT, 1: BOOT}, 0.3, admit=True)) == [0, 1]


def test_a_machine_is_lost_only_if_most_are_heard_and_none_of_them_hears_it():
    contacts = contacts_of_first(deaf=[(0, 4), (1, 4), (2, 4)])
    contacts.on_link(4, False)
    assert not contacts.is_lost(4, 0.1)
    contacts.on_link(3, False)
    assert contacts.is_lost(4, 0.1)
    contacts.on_link(2, False)
    assert not contacts.is_lost(4, 0.1)


def test_a_machine_that_is_heard_but_hears_few_is_lost_too():
    assert contacts_of_first(deaf=[(4, 0), (4, 1), (4, 2), (3, 0)]).is_lost(4, 0.1)
    assert not contacts_of_first(deaf=[(4, 0), (4, 1), (4, 2)]).is_lost(4, 0.1)


def test_a_restarted_member_is_a_newcomer():
    assert 3 not in contacts_of_first().connected(EVERYONE | {3: BOOT - 1}, 0.1, admit=False)


def test_the_machine_that_is_cut_off_from_most_goes():
    contacts = contacts_of_first(deaf=[(1, 3), (2, 3)])
    assert list(contacts.connected(EVERYONE, 0.1, admit=True)) == [0, 1, 2, 4]


def test_a_newcomer_never_displaces_a_member():
    contacts = contacts_of_first(deaf=[(1, 3), (1, 4)])
    assert list(contacts.connected({0: BOOT, 1: BOOT}, 0.1, admit=True)) == [0, 1, 2]


def test_the_chosen_all_hear_each_other_and_stay_chosen():
    random, pairs = Random(0), [pair for pair in permutations(MACHINES, 2) if pair[0]]
    for _ in range(500):
        deaf = random.sample(pairs, random.randint(0, 6))
        contacts = contacts_of_first(deaf)
        chosen = contacts.connected(EVERYONE, 0.1, admit=True)
        assert 0 in chosen and not any(one in chosen and other in chosen for one, other in deaf)
        assert chosen.keys() <= contacts.connected(chosen, 0.1, admit=True).keys()


@pytest.mark.parametrize(
    ("gap_s", "silence_s"), [(0.05, Timing().least_silence_s), (0.2, Timing().silence_s)]
)
def test_a_leader_s_silence_counts_sooner_once_its_pings_have_been_punctual(gap_s, silence_s):
    contacts, now = contacts_of_first(), 0.0
    for _ in range(round(30 / gap_s)):
        now += gap_s
        for _ in range(round(gap_s / Timing.tick_s)):
            contacts.on_tick(Timing.tick_s)
        contacts.on_ping(1, Ping(BOOT, 1, True, True, STEP, [], None), now)
    assert contacts.hears(1, now + silence_s - 0.01) and not contacts.hears(1, now + silence_s + 0.01)


def test_of_two_that_cannot_hear_each_other_the_one_that_seems_slow_goes():
    for slow in (2, 3):
        kept = contacts_of_first(deaf=[(2, 3)]).connected(EVERYONE, 0.0, False, lambda m, s=slow: m == s)
        assert set(MACHINES) - kept.keys() == {slow}


def test_a_machine_that_only_others_have_heard_is_not_looked_at_for_death():
    contacts = Contacts(0, MACHINES, Timing(scale=4))
    contacts.on_ping(0, Ping(BOOT, 1, True, True, STEP, [], None), 0.0)
    contacts.on_link(1, True)
    contacts.on_ping(1, Ping(BOOT, 1, False, True, STEP, [], None, heard_ms={2: 10}), 0.0)
    contacts.look_for_dead(0.5, lambda machine: 0.5)
    assert contacts.unheard(0.5) == [1, 2, 3, 4]
