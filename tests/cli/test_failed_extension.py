"""An extension that fails takes nothing away from the finished run."""

import pytest

FAILING = """
import os

def defend(rows, step):
    if step >= int(os.environ.get("FAILS_FROM", 99)):
        raise ValueError("out of order")
    return rows.mean(0)
"""


def going_to(experiment, command):
    (experiment.spec.parent / "own.py").write_text(FAILING)
    experiment.add('[defense]\nfile = "own.py"')
    arguments = *command.split(), experiment.spec, "--out", experiment.out
    return lambda steps, code=0: experiment.turncoat(*arguments, f"--set=steps={steps}", code=code)


@pytest.mark.parametrize("command", ["simulate --cores=1", pytest.param("run", marks=pytest.mark.cluster)])
def test_one_that_commits_no_step_is_undone_and_can_be_tried_again(experiment, command):
    go_to = going_to(experiment, command)
    go_to(3)
    finished = experiment.read("summary")
    experiment._environment["FAILS_FROM"] = "4"
    assert "out of order" in go_to(6, code=1)
    assert (experiment.read("summary"), experiment.status()["state"]) == (finished, "finished")
    experiment.turncoat("verify", experiment.out, "--cores=1")
    del experiment._environment["FAILS_FROM"]
    go_to(5)
    assert experiment.read("summary")["steps"] == 5 and not list(experiment.out.glob("summary-*"))
    experiment.turncoat("verify", experiment.out, "--cores=1")


def test_one_that_fails_later_keeps_its_steps_and_the_earlier_summary(experiment):
    go_to = going_to(experiment, "simulate --cores=1")
    go_to(3)
    finished = experiment.read("summary")
    experiment._environment["FAILS_FROM"] = "5"
    go_to(6, code=1)
    assert experiment.read("summary-before-extension") == finished
    assert experiment.read("summary")["steps"] == 4
