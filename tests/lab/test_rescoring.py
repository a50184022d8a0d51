"""Slow scores are repeated side by side, and each is held to its own step's line."""

import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.lab.small_runs import simulated
from tests.support import PATIENCE_S
from turncoat.spec.schema import MetricSpec
from turncoat.training.state import MODEL_ROW, initial_state
from turncoat.verify import rescoring
from turncoat.verify.stored_files import StoredFiles, evaluation_of


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    return simulated(tmp_path_factory.mktemp("rescoring"), evaluate_every=1)[0]


def test_slow_scores_are_made_side_by_side_and_a_wrong_one_is_named(run, monkeypatch):
    files, together = StoredFiles(run), threading.Barrier(3)
    calls = iter(range(1000))

    def evaluate(model):
        if next(calls) in (2, 3, 4):
            together.wait(PATIENCE_S)
        logged = evaluation_of(files.metrics[int(model[0]) - 1])
        return replace(logged, loss=logged.loss + bool(model[0] == 7))

    monkeypatch.setattr(rescoring, "Evaluator", lambda _: SimpleNamespace(evaluate=evaluate))
    monkeypatch.setattr(rescoring, "SLOW_S", 0)
    scores, state = rescoring.Rescoring(files, 3), initial_state(files.manifest.spec, files.bundle)
    for step in range(1, files.head + 1):
        state[MODEL_ROW, 0] = step
        scores.on_state(step, state)
    [problem] = scores.problems()
    assert problem.startswith("step 7: metrics.jsonl gives loss") and scores.count == files.head


@pytest.mark.parametrize(
    ("cores", "free_bytes", "metrics", "expected"),
    [
        (32, 1 << 40, [], 8),
        (3, 1 << 40, [], 1),
        (32, 1 << 30, [], 1),
        (32, 1 << 40, [MetricSpec(name="mine", file="mine.py")], 1),
    ],
)
def test_evaluators_need_cores_and_memory_and_no_metric_plug_in(
    run, cores, free_bytes, metrics, expected, monkeypatch
):
    monkeypatch.setattr(rescoring, "free_memory_bytes", lambda: free_bytes)
    files = StoredFiles(run)
    files.manifest = replace(files.manifest, spec=replace(files.manifest.spec, metric=metrics))
    assert rescoring.evaluators_for(files, cores) == expected
