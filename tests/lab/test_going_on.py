"""A run that is extended, or branched with nothing changed, is the run that would have gone on."""

import shutil

import pytest

from tests.lab.small_runs import CORES, record_of, simulated, small_spec, verdict
from tests.training.bundles import EXAMPLES
from turncoat.replay.branching import Fork, parse_fork
from turncoat.results.files import read_steps
from turncoat.simulate.command import simulate
from turncoat.spec import SpecError

TABLES = {
    "optimizer": {"name": "adamw", "schedule": "cosine", "decay_steps": 12, "warmup": 2},
    "defense": {"name": "foolsgold"},
    "storage": {"snapshot_every": 4, "inputs_every": 5, "aggregates_mb": 0},
}


def models(run):
    return [line.model_hash for line in read_steps(run)]


def branch(base, fork, name="branch", **tables):
    return simulate(small_spec(base, **tables), base, base / name, cores=CORES, fork=fork)


@pytest.fixture(scope="module")
def whole(tmp_path_factory):
    return simulated(tmp_path_factory.mktemp("whole"), **TABLES)[0]


def test_an_extended_run_is_one_that_had_those_steps_from_the_start(tmp_path, whole):
    for steps in (5, 7, 12):
        run, summary = simulated(tmp_path, steps=steps, **TABLES)
        assert (summary.state, summary.steps) == ("finished", steps)
    assert models(run) == models(whole) and verdict(run, range(1, 13))[0]
    with pytest.raises(SpecError, match="steps: is 7, but"):
        simulated(tmp_path, steps=7, **TABLES)
    (run / "bundle" / "extensions.json").write_text("[7]")
    assert "only 7 steps" in verdict(run)[1]


def test_an_extension_stores_the_mark_that_was_the_last_step(tmp_path, whole):
    simulated(tmp_path, steps=5, **TABLES)
    run, _ = simulated(tmp_path, steps=8, **TABLES)
    marked = record_of(whole, 5).stored_inputs
    assert [record_of(run, step).stored_inputs for step in range(5, 9)] == [[], marked, [], []]
    sound, said = verdict(run, [6])
    assert sound and "replaying 3 steps" in said, said


def test_a_run_whose_rates_follow_its_length_is_not_extended(tmp_path):
    simulated(tmp_path, steps=2, optimizer={"schedule": "linear"})
    with pytest.raises(SpecError, match=r"decay_steps.*--from"):
        simulated(tmp_path, steps=4, optimizer={"schedule": "linear"})


def test_a_branch_of_a_branch_goes_on_as_their_origin_did_and_needs_neither(tmp_path, whole):
    branch(tmp_path, Fork(whole, 3), "first", steps=5, **TABLES)
    fork = Fork(tmp_path / "first", 4)
    summary = branch(tmp_path, fork, steps=5, **TABLES)
    assert models(tmp_path / "branch") == models(whole)[7:] and "follows step 4" in summary.notes[0]
    shutil.rmtree(fork.run)
    assert verdict(tmp_path / "branch")[0] and branch(tmp_path, fork, steps=5, **TABLES) == summary
    for other in (None, Fork(whole, 4)):
        with pytest.raises(SpecError, match="began from step 4"):
            branch(tmp_path, other, steps=5, **TABLES)


def test_a_branch_may_have_other_attackers_and_its_own_optimizer_and_loss(tmp_path, whole):
    for name in ("lion_optimizer.py", "focal_loss.py"):
        shutil.copy(EXAMPLES / name, tmp_path)
    own = {
        "optimizer": {"file": "lion_optimizer.py", "slots": 1, "rate": 0.01},
        "loss": {"file": "focal_loss.py"},
    }
    summary = branch(tmp_path, Fork(whole, 12), attack=[{"name": "sign_flip", "ids": [2, 5]}], **own)
    assert [each.worker for each in summary.convicted] == [2, 5] and summary.accuracy > 0.9
    assert verdict(tmp_path / "branch")[0]


@pytest.mark.parametrize(
    ("text", "tables", "words"),
    [
        ("{run}", {}, "such as"),
        ("{run}@0", {}, "1 to 12"),
        ("{run}@13", {}, "1 to 12"),
        ("{run}/bundle@1", {}, "not the folder of a run"),
        ("{run}@1", {"workers": 14}, "must keep the 13"),
    ],
)
def test_a_branch_that_cannot_be_is_refused_before_anything_is_made(tmp_path, whole, text, tables, words):
    with pytest.raises(SpecError, match=words):
        branch(tmp_path, parse_fork(text.format(run=whole)), **tables)
    assert not (tmp_path / "branch").exists()
