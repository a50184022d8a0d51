"""A link that flaps, or passes only small packets, is named and loses its work, and nothing else is."""

import pytest

from tests.simulation.faults import Fault
from tests.simulation.scenario import FIRST_SLOW_SEED, make_scenario
from tests.simulation.test_slow_machines import FAULT_STEP, KEEPER, PLAIN, Watched
from tests.simulation.world import simulate
from turncoat.protocol import link_outages
from turncoat.protocol.contacts import Contacts
from turncoat.protocol.link_outages import LinkOutages

KINDS = ["flap_link", "drop_large"]


def check_relieved(kind, aim, seed=0):
    run = Watched(48, [Fault(kind, FAULT_STEP, "Seal", 0, 30.0, aim)], seed=seed)
    ((struck_at, machine),) = run.struck
    assert {each[:2] for named in run.story for each in named} == {(machine, "link")}
    assert run.story[-2:] == [[(machine, "link", "workers")], []] and run.story.count([]) == 2
    assert run.speed(struck_at + 18, struck_at + 30) > 0.8
    assert machine in run.world.nodes[machine].agent.host.begin.placement
    assert run.world.records[-1].left_out == []


def check_blameless(kind):
    run = Watched(22, [Fault(kind, step, "Seal", 0, 1.0, PLAIN) for step in range(20, 180, 40)])
    assert len(run.struck) == 4 and run.story == [[]]


@pytest.mark.parametrize("aim", [PLAIN, KEEPER, "leader"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_link_that_keeps_dropping_out_loses_its_work_until_it_is_well(kind, aim):
    check_relieved(kind, aim, seed=len(kind + str(aim)))


def test_it_is_named_also_if_it_is_never_in_touch_for_long(monkeypatch):
    monkeypatch.setattr(link_outages, "OVER_S", 5.0)
    check_relieved("drop_large", PLAIN)


def test_of_a_pair_that_keeps_losing_touch_one_is_named():
    run = Watched(25, [Fault("flap_pair", FAULT_STEP, "Seal", 0, 30.0, PLAIN)])
    assert run.story[1:] in ([[(machine, "link", "workers")]] for machine in (PLAIN, PLAIN + 1))
    assert run.speed(18, 25) > 0.8


@pytest.mark.parametrize("kind", ["freeze", "kill_host"])
def test_a_host_that_keeps_pausing_or_crashing_has_no_bad_link(kind):
    check_blameless(kind)


@pytest.mark.parametrize("kind", KINDS)
def test_a_planted_bug_that_forgets_outages_is_caught(kind, monkeypatch):
    monkeypatch.setattr(LinkOutages, "_is_worst", lambda self, link, now: link.outages_at.clear())
    with pytest.raises(AssertionError):
        check_relieved(kind, PLAIN, seed=len(kind + str(PLAIN)))


def test_a_planted_bug_that_takes_pauses_for_outages_is_caught(monkeypatch):
    monkeypatch.setattr(Contacts, "still_s", property(lambda _: 0.0, lambda *_: None), raising=False)
    with pytest.raises(AssertionError):
        check_blameless("freeze")


@pytest.mark.parametrize("kind", KINDS)
def test_the_promises_hold_on_such_links(kind):
    for seed in range(FIRST_SLOW_SEED, FIRST_SLOW_SEED + 20):
        scenario = make_scenario(seed)
        scenario.faults.append(Fault(kind, 1 + seed % 3, "Arrived", 0, 12.0))
        simulate(scenario)
