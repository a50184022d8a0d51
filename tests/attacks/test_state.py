"""Attacks that learn from committed steps, and try vectors against the defense."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.attacks.scene import WORKERS, Scene
from tests.attacks.test_plugin_runs import QUIET, attacked, steps_struck
from tests.lab.small_runs import record_of, verdict
from turncoat.defenses import combine
from turncoat.kernels.codec import encode_input
from turncoat.lab.attacks.view import may_read_pieces
from turncoat.spec import SpecError
from turncoat.worker.hooks import AT_FIRST, Before, crafted_seed

EXAMPLES = Path(__file__).parents[2] / "examples"
REACTS = """
class Mine(Attack):
    def learn(self, view, state):
        state["drift"] = 0.5 * state.get("drift", 0) + view.gather(view.aggregate)
        if view.members & view.audited:
            state["audited"] = view.step

    def write_input(self, job, turn):
        if turn.step == 1 or turn.state.get("audited") == turn.step - 1:
            return DECLINE
        encode_input(job.task.layout, -turn.state["drift"].ravel(), job.out, turn.seed)
        return 0.0
"""


def test_an_attack_reacts_to_past_audits_and_its_state_is_replayed(tmp_path):
    audit = {"expel": False, "peers": 1, "spot": 1, "outliers": 0}
    storage = {"aggregates_mb": 0, "snapshot_every": 4}
    run, summary = attacked(tmp_path, REACTS, steps=16, audit=audit, storage=storage)
    draws = [record_of(run, step).draw for step in range(1, 16)]
    calm = [step for step, draw in enumerate(draws, 2) if not {3, 7} & {draw.peers[0][1], *draw.spot}]
    assert summary.state == "finished" and 0 < len(calm) < 15
    assert steps_struck(run) == {step: [3, 7] for step in calm}
    assert verdict(run, [6, 16])[0]


def test_an_attack_is_told_the_convicted_and_counts_no_expelled_worker_as_a_sender(tmp_path):
    source = """
class Mine(CraftedAttack):
    def craft(self, view):
        assert (view.convicted, view.senders) == (({3}, [7]) if view.step > 2 else (set(), [3, 7]))
        return DECLINE
    def own(self, turn, result):
        return result + 1 if (turn.step, turn.worker) == (2, 3) else result
"""
    run, summary = attacked(tmp_path, source, steps=5, audit=QUIET)
    assert (summary.state, steps_struck(run)) == ("finished", {2: [3]})
    assert verdict(run, [5])[0]


@pytest.mark.cluster
@pytest.mark.quick
def test_a_run_with_a_learning_attack_survives_a_crash_with_the_simulations_bits(experiment):
    shutil.copy(EXAMPLES / "wary_attack.py", experiment.spec.parent)
    head = "from turncoat.kernels.codec import encode_input\nfrom turncoat.lab.attacks import DECLINE, Attack"
    experiment.spec.with_name("reacts.py").write_text(f"{head}\n{REACTS}\nattack = Mine")
    experiment.add('[[attack]]\nfile = "wary_attack.py"\ncount = 1\nrest = 1')
    experiment.add('[[attack]]\nfile = "reacts.py"\ncount = 1')
    experiment.add('[[fault]]\naction = "kill"\ntarget = "leader"\nstep = 8')
    flags = [
        f"--set={each}"
        for each in ("exchange.late=wait", "audit.expel=false", "audit.peers=1", "audit.spot=1")
    ]
    experiment.run("--machines=3", *flags)
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)
    assert 0 < experiment.read("summary")["strikes"] < 2 * 19
    experiment.turncoat("verify", experiment.out, "--steps", "1-20", "--cores", 2)


@pytest.mark.parametrize("defense", ["centered_clip", "multi_krum", "median"])
@pytest.mark.parametrize("encoding", ["int8", "float32"])
def test_a_try_gives_the_aggregate_that_sending_the_vector_gives(encoding, defense):
    scene = Scene({"name": "alie", "ids": [0, 4, 19]}, encoding, defense={"name": defense, "scope": "whole"})
    lab, [coalition] = scene.lab, scene.lab.roster.coalitions
    honest = np.array(sorted(lab.roster.honest))

    def tried(lab, pieces, start):
        view = lab.view(coalition, 2, pieces.select(honest), start, AT_FIRST, coalition.members)
        return view.try_vector(view.mean - view.deviation), view.mean - view.deviation

    (whole, vector), parts = tried(lab, scene.pieces(), scene.start), scene.on_hosts([0, 7, WORKERS], tried)
    for worker in coalition.members:
        encode_input(scene.layout, vector.ravel(), scene.inputs[worker], crafted_seed(2, 0))
    real = combine(lab.defense, scene.pieces(), scene.start)
    assert np.concatenate([part.aggregate for part, _ in parts]).tobytes() == real.aggregate.tobytes()
    assert whole.aggregate.tobytes() == real.aggregate.tobytes() and whole.weight == parts[0][0].weight
    assert whole.weight == (
        None if real.weights is None else pytest.approx(real.weights[0, [0, 4, 19]].sum())
    )


def test_a_run_from_before_keys_goes_on_counting_the_expelled_as_senders():
    def crafted(before, **audit):
        scene = Scene({"name": "alie", "z": "tuned"}, defense={"name": "krum"}, audit=audit)
        return scene.lab.craft(1, scene.pieces(), scene.start, before)[0].tobytes()

    after = Before(convicted=[15, 16, 17, 18])
    assert crafted(after) == crafted(AT_FIRST) == crafted(AT_FIRST, key="a") != crafted(after, key="a")


def test_a_hook_that_no_replay_could_repeat_is_refused_before_the_run(tmp_path):
    source = "class Mine(CraftedAttack):\n    def remember(self, view): pass"
    with pytest.raises(SpecError, match="defines remember"):
        attacked(tmp_path, source)


def test_only_a_hook_that_plainly_reads_no_piece_may_take_the_sums_exchange():
    assert not may_read_pieces(lambda self, view: view.mean - view.total(view.distances(view.start)))
    assert may_read_pieces(lambda self, view: view.rows(0))
    assert may_read_pieces(lambda self, view: self.helper(view))
    assert may_read_pieces(lambda self, view: [view.rows(at) for at in range(2)])
