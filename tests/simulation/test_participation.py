"""Every promise holds when only some workers are drawn, and a draw that lacks its quorum is topped up."""

import math
from collections import defaultdict
from itertools import chain, pairwise

import pytest

from tests.simulation.faults import Fault, Faults
from tests.simulation.scenario import PARTIAL_SEEDS, Scenario, make_scenario
from tests.simulation.workers import Liar, Workers
from tests.simulation.world import simulate
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.messages import Begin
from turncoat.protocol.participation import line
from turncoat.protocol.ports import Setting
from turncoat.protocol.timing import Timing
from turncoat.spec.schema import ExchangeSpec, Spec, WorkerSpec

CHUNK = 25
WORKERS, DRAWN, QUORUM, STEPS = 40, 6, 5, 10


def scenario(habits=(), late="drop", gradient_s=0.03):
    """The liars are just under a third, and the first in the line of step 4."""
    worker = WorkerSpec(participation=DRAWN / WORKERS)
    spec = Spec(workers=WORKERS, steps=STEPS, worker=worker, exchange=ExchangeSpec(late=late))
    liars = dict.fromkeys(line(spec, 4)[:13], Liar(habits, 4, 1.0)) if habits else {}
    setting = Setting(spec, WORKERS, [1] * 4, [0, 1, 2])
    return Scenario(0, setting, Timing(), liars, [], Timing.tick_s, gradient_s, 0.002, 0.002)


@pytest.mark.parametrize("first", PARTIAL_SEEDS[:400:CHUNK])
def test_the_promises_hold(first):
    for seed in range(first, first + CHUNK):
        try:
            simulate(make_scenario(seed))
        except Exception as error:
            error.add_note(f"replay it with: python -m tests.simulation {seed}")
            raise


def test_waits_for_the_silent_do_not_lengthen_the_next_ones():
    simulate(make_scenario(7003581))


def test_only_the_drawn_sign_and_each_owns_one_slice_and_referees_check_the_rest(monkeypatch):
    def noting(self, slices, agreed):
        runs[self.step].append(slices), on_stood_in(self, slices, agreed)

    runs, on_stood_in = defaultdict(list), HostSeal.on_stood_in
    monkeypatch.setattr(HostSeal, "on_stood_in", noting)
    world = simulate(scenario())
    for record in world.records:
        signed = [statement for statement in world.truths if statement.step == record.step]
        assert {each.signer for each in signed} == set(line(world.spec, record.step)[:DRAWN])
        assert len(record.entries) == record.tally.slices_by_owners == DRAWN
        owned = [each.subject for each in signed if each.kind == "slice"]
        assert sorted(chain(owned, *runs[record.step])) == list(range(WORKERS))
        assert len(runs[record.step]) <= 4 + DRAWN + 2 * math.ceil(world.spec.audit.slices)


@pytest.mark.parametrize(
    ("habits", "late"),
    [
        *((habits, "drop") for habits in [("silent",), ("held", "silent")]),
        *(
            (habits, late)
            for habits in [("malformed",), ("false_input",), ("held",), ("held", "malformed")]
            for late in ("drop", "wait")
        ),
    ],
)
def test_a_draw_of_liars_alone_is_topped_up_just_to_its_quorum(habits, late):
    world = simulate(scenario(habits, late))
    record = world.records[3]
    assert len(world.records) == STEPS
    assert (len(record.entries), record.left_out) == (QUORUM, sorted(world.scenario.liars))


def test_a_top_up_is_taken_back_if_the_first_draw_was_only_slow():
    topped_up = set()

    def listen(_, __, details):
        if isinstance(details[-1], Begin):
            topped_up.add(details[-1].topped_up)

    slow = scenario(gradient_s=0.001)
    with pytest.MonkeyPatch.context() as patch:
        ask = Workers.ask

        def slowly(self, request, *crafted):
            is_slow = (request.claim.kind, request.claim.step) == ("input", 9)
            self._node.process.later(1.5 * is_slow, ask, self, request, *crafted)

        patch.setattr(Workers, "ask", slowly)
        world = simulate(slow, listen)
    assert max(topped_up) and [len(record.drawn) for record in world.records] == [DRAWN] * STEPS


@pytest.mark.parametrize(("workers", "drawn"), [(100, 4), (250, 5)])
def test_a_line_of_silent_workers_holds_its_step_for_only_a_few_waits(workers, drawn):
    spec, commits = Spec(workers=workers, steps=6, worker=WorkerSpec(participation=drawn / workers)), []
    silent = line(spec, 5)[2 * drawn // 3 :][: workers // 4]
    liars, setting = (
        dict.fromkeys(silent, Liar(("silent",), 5, 1.0)),
        Setting(spec, workers, [1] * 4, [0, 1, 2]),
    )
    world = simulate(
        Scenario(0, setting, Timing(), liars, [], Timing.tick_s, 0.01, 0.002, 0.002),
        lambda time, _, details: details[0] == "commits step" and commits.append(time),
    )
    assert world.records[4].left_out == sorted(silent) and len(world.records[4].entries) == 2 * drawn // 3 + 1
    assert max(after - before for before, after in pairwise(commits)) < 10


@pytest.mark.parametrize(
    ("step", "heard"),
    [
        (1, 3),
        (5, 3),
        (5, 0),
        pytest.param(1, 0, marks=pytest.mark.xfail(strict=True, reason="nothing tells it from a slow model")),
    ],
)
def test_so_it_does_in_a_leaders_first_step(step, heard):
    spec, commits = Spec(workers=250, steps=step, worker=WorkerSpec(participation=0.02)), [0.0]
    liars = dict.fromkeys(line(spec, step)[heard:][:62], Liar(("silent",), step, 1.0))
    faults = [Fault("kill_host", step - 1, "commit", 0.1, 0.1, "leader")] * (step > 1)
    world = simulate(
        Scenario(
            0,
            Setting(spec, 250, [1] * 4, [0, 1, 2]),
            Timing(),
            liars,
            faults,
            Timing.tick_s,
            0.01,
            0.002,
            0.002,
        ),
        lambda time, _, details: details[0] == "commits step" and commits.append(time),
    )
    assert world.ledger.lead.epoch == 1 + len(faults) and set(world.records[-1].left_out) >= liars.keys()
    assert commits[-1] - commits[-2] < 10


def test_a_leader_whose_draws_have_their_quorum_outlasts_a_cut_link(monkeypatch):
    spec = Spec(workers=WORKERS, steps=150, worker=WorkerSpec(participation=DRAWN / WORKERS))
    liars = dict.fromkeys(range(0, 39, 3), Liar(("false_input",), 1, 1.0))
    monkeypatch.setattr(Faults, "_other", lambda *_: 3)
    setting, cut = Setting(spec, WORKERS, [1] * 4, [0, 1, 2]), Fault("cut_link", 40, "commit", 0, 10, 2)
    world = simulate(Scenario(0, setting, Timing(), liars, [cut], Timing.tick_s, 0.03, 0.002, 0.002))
    assert len(world.versions[40].chain_state.convicted) > 8 and world.ledger.lead.epoch == 1
