"""An extension that fails takes nothing away from the finished run."""

import os
from contextlib import suppress
from itertools import count
from pathlib import Path

import pytest

from turncoat.bundle.fallback import complete_falling_back, fall_back, keep_fallback

FAILING = """
import os

def defend(rows, step):
    if step >= int(os.environ.get("TURNCOAT_TEST_FAILS_FROM", 99)):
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
    experiment._environment["TURNCOAT_TEST_FAILS_FROM"] = "4"
    assert "out of order" in go_to(6, code=1)
    assert (experiment.read("summary"), experiment.status()["state"]) == (finished, "finished")
    experiment.turncoat("verify", experiment.out, "--cores=1")
    del experiment._environment["TURNCOAT_TEST_FAILS_FROM"]
    go_to(5)
    assert experiment.read("summary")["steps"] == 5 and not list(experiment.out.glob("*extension*"))
    experiment.turncoat("verify", experiment.out, "--cores=1")


@pytest.mark.parametrize("command", ["simulate --cores=1", pytest.param("run", marks=pytest.mark.cluster)])
def test_one_that_fails_later_leaves_the_run_finished_and_keeps_its_steps_beside_it(experiment, command):
    go_to = going_to(experiment, command)
    go_to(3)
    finished = experiment.read("summary")
    experiment._environment["TURNCOAT_TEST_FAILS_FROM"] = "5"
    assert "failed-extension-1" in go_to(6, code=1)
    assert (experiment.read("summary"), experiment.status()["state"]) == (finished, "finished")
    assert experiment.read("failed-extension-1/summary")["steps"] == 4
    for folder in experiment.out, experiment.out / "failed-extension-1":
        experiment.turncoat("verify", folder, "--cores=1")


def test_falling_back_is_completed_after_a_crash_at_any_rename(tmp_path, monkeypatch):
    def fill(folder, text):
        for name in names:
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_text(text)

    def files(folder):
        return {
            str(each.relative_to(folder)): each.read_text() for each in folder.rglob("*") if each.is_file()
        }

    def crashing(source, target, usual=Path.rename):
        if next(renames) == crash_at:
            raise KeyboardInterrupt
        return usual(source, target)

    names = "summary.json", "steps.jsonl", "machines/0/store/r/steps/0/3.aggregate.ab"
    monkeypatch.setattr(Path, "rename", crashing)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    for crash_at in count(1):
        renames = count()
        fill(out := tmp_path / str(crash_at), "finished")
        (out / "bundle").mkdir()
        keep_fallback(out)
        fill(out, "failed")
        (out / "bundle/extensions.json").write_text("failed")
        with suppress(KeyboardInterrupt):
            fall_back(out)
            break
        complete_falling_back(out)
        failed = {f"failed-extension-1/{name}": "failed" for name in (*names, "bundle/extensions.json")}
        assert files(out) == dict.fromkeys(names, "finished") | failed
    assert crash_at > 10


@pytest.mark.parametrize("linked", ["machines", "machines/0"])
@pytest.mark.parametrize("is_relative", [False, True])
def test_the_run_comes_back_also_if_its_store_lies_behind_a_link(tmp_path, linked, is_relative):
    out, elsewhere = tmp_path / "run", tmp_path / "larger disk"
    for folder in (out / "bundle", (out / linked).parent, elsewhere):
        folder.mkdir(parents=True, exist_ok=True)
    (out / linked).symlink_to(os.path.relpath(elsewhere, (out / linked).parent) if is_relative else elsewhere)
    (elsewhere / "head").write_text("finished")
    keep_fallback(out)
    (elsewhere / "head").write_text("extended")
    failed = fall_back(out)
    assert [(run / linked / "head").read_text() for run in (out, failed)] == ["finished", "extended"]
