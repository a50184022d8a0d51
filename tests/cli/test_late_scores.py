"""A scorer that is killed while it lags loses no point of a curve."""

import pytest

from tests.cli.test_promises import plug_in
from tests.service.test_client import SLOW_TO_SCORE
from tests.support import eventually
from turncoat.results.files import read_metrics

STEPS = 9
SETS = [f"steps={STEPS}", "evaluate_every=1", "storage={aggregates_mb=0, snapshot_every=2}"]


@pytest.mark.cluster
@pytest.mark.parametrize(("command", "size"), [("run", "--machines=1"), ("simulate", "--cores=1")])
def test_a_command_that_is_killed_before_it_has_scored_loses_no_point(experiment, tmp_path, command, size):
    (gate := tmp_path / "gate").touch()
    model = plug_in(experiment, "model", SLOW_TO_SCORE.format(gate=str(gate)))
    arguments = [
        command,
        experiment.spec,
        "--out",
        experiment.out,
        size,
        model,
        *(f"--set={s}" for s in SETS),
    ]
    experiment.start(*arguments)
    experiment.await_step(STEPS)
    experiment.kill_launched()
    eventually(lambda: not experiment.survivors())
    gate.unlink()

    experiment.turncoat(*arguments)
    assert [line["accuracy"] is not None for line in experiment.lines("metrics")] == [True] * STEPS
    kept = experiment.out.glob("machines/0/store/*/steps/*/*.aggregate.*")
    assert [int(path.name[:8]) for path in kept] == [STEPS]

    def curve(run):
        return [(line.loss, line.accuracy) for line in read_metrics(run)]

    calm = tmp_path / "calm"
    experiment.turncoat("simulate", experiment.spec, "--out", calm, "--cores=1", *arguments[5:])
    assert len(set(curve(calm))) == STEPS and curve(experiment.out) == curve(calm)
