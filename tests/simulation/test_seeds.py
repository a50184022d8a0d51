"""Every promise holds on every seed. `python -m tests.simulation SEED` replays one that fails."""

import os
import subprocess
import sys
from itertools import takewhile
from pathlib import Path
from random import Random

import pytest

from tests.simulation.faults import DISK_LOSSES, PASSING
from tests.simulation.scenario import (
    GUESSED_PIECES_SEEDS,
    GUESSING_SEEDS,
    ONE_COMPUTER_SEEDS,
    PATIENT_SEEDS,
    REHEARSING_SEEDS,
    TRAILING_SEEDS,
    make_scenario,
)
from tests.simulation.world import simulate

SEEDS = 2000
ALL_SEEDS = [*range(SEEDS), *PATIENT_SEEDS[100:300], *TRAILING_SEEDS[:300], *GUESSING_SEEDS[:300]]
ALL_SEEDS += [*ONE_COMPUTER_SEEDS[:150], *REHEARSING_SEEDS[0][:150], *REHEARSING_SEEDS[1][:50]]
ALL_SEEDS += GUESSED_PIECES_SEEDS[:100]
CHUNK = 25


@pytest.mark.parametrize("first", ALL_SEEDS[::CHUNK])
def test_the_promises_hold(first):
    for seed in range(first, first + CHUNK):
        try:
            simulate(make_scenario(seed))
        except Exception as error:
            error.add_note(f"replay it with: python -m tests.simulation {seed}")
            raise


@pytest.mark.parametrize("first", GUESSING_SEEDS[:300:100])
def test_they_hold_when_the_thread_that_combines_is_starved_after_its_candidate(first):
    for seed in range(first, first + 100):
        if starved := Random(f"lull {seed}").choice([0, 2, 10]):
            scenario = make_scenario(seed)
            scenario.traits = scenario.traits._replace(awaits_lull=False, starved=starved)
            print("seed", seed)
            simulate(scenario)


def test_a_member_cut_off_from_the_other_keepers_does_not_stall_a_step_that_stores_inputs():
    simulate(make_scenario(101048))


def test_a_stall_convicts_no_liar_whom_a_calm_run_that_waits_would_miss():
    simulate(make_scenario(911940))


def test_a_keeper_that_is_needed_is_served_by_a_member_that_hears_it():
    simulate(make_scenario(957445))


def test_a_guess_does_not_outlive_a_step_that_was_committed_without_its_host():
    simulate(make_scenario(6001153))


def test_the_seeds_reach_every_fault_conviction_and_ending():
    convictions = ["false_input", "false_slice", "false_accusation", "cover_up"]
    unseen = {*PASSING, *DISK_LOSSES, *convictions, "escalation", "finished", "stalled"}
    for seed in takewhile(lambda _: unseen, [1045, *range(SEEDS)]):  # the first has a rare cover-up
        world = simulate(make_scenario(seed), lambda _, who, what: who == "fault" and unseen.discard(what[0]))
        unseen.discard(world.ledger.lead.status.state)
        for record in world.records:
            unseen.difference_update(conviction.reason for conviction in record.convictions)
            if record.escalated:
                unseen.discard("escalation")
    assert not unseen


@pytest.mark.parametrize("seed", [3, 11, 42])
def test_a_seed_replays_exactly_in_any_process(seed):
    def transcript(hash_seed):
        return subprocess.check_output(
            [sys.executable, "-m", "tests.simulation", str(seed)],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            text=True,
        )

    first = transcript("1")
    assert "commits step 1" in first
    assert first == transcript("2")
