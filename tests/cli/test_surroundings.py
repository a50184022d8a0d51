"""Commands whose helpers, output or folder fail them at a moment when no step is at stake."""

import errno
import json
import os
import subprocess
from unittest.mock import Mock

import pytest

from tests.command import COMMAND
from tests.support import PATIENCE_S, eventually
from turncoat.host.health.crash_loop import MAX_CRASHES
from turncoat.launch import local
from turncoat.spec import load_spec

KILLS_ITS_CHECK = """
import os, sys

def kill(event, arguments):
    if event == "import" and arguments[0] == "turncoat.training.prepare" and os.path.exists({flag!r}):
        {once} and os.unlink({flag!r})
        os.kill(os.getpid(), 9)

if "clean_process" in " ".join(sys.orig_argv):
    sys.addaudithook(kill)
"""
CANNOT_FORK = """
import errno, os, sys

def refuse(event, _):
    if event == "os.fork" and "fork_server_main" in sys.argv[0] and os.path.exists({flag!r}):
        raise OSError(errno.EAGAIN, os.strerror(errno.EAGAIN))

sys.addaudithook(refuse)

from turncoat.launch import crashes

crashes.PATIENCE_S = 0
"""


def closed_pipe():
    reader, writer = os.pipe()
    os.close(reader)
    return writer


@pytest.mark.parametrize(
    ("command", "output"),
    [
        pytest.param("run", closed_pipe, marks=pytest.mark.cluster),
        ("simulate", lambda: os.open("/dev/full", os.O_WRONLY)),
    ],
    ids=["a closed pipe", "a full disk"],
)
def test_a_run_finishes_although_its_progress_cannot_be_shown(experiment, command, output):
    with os.fdopen(output(), "wb") as errors:
        words = [*COMMAND, command, experiment.spec, "--out", experiment.out]
        done = subprocess.run(words, stdout=subprocess.PIPE, stderr=errors, timeout=2 * PATIENCE_S)
    assert done.returncode == 0 and b"finished after 20 steps" in done.stdout
    assert experiment.read("summary")["state"] == "finished"


@pytest.mark.cluster
def test_a_finished_run_gives_its_result_from_a_read_only_disk(experiment, monkeypatch):
    arguments = load_spec(experiment.spec), experiment.spec.parent, experiment.out
    summary = local.run(*arguments)
    for name in ("write_status", "drop_keys"):
        monkeypatch.setattr(local, name, Mock(side_effect=OSError(errno.EROFS, "Read-only file system")))
    assert local.run(*arguments) == summary


@pytest.mark.parametrize("command", [pytest.param("run", marks=pytest.mark.cluster), "sweep"])
def test_a_check_that_is_killed_starts_again(experiment, flag, command):
    flag.touch()
    experiment.plant(KILLS_ITS_CHECK.format(flag=str(flag), once=True))
    experiment.add("[sweep]\nseed = [1]" * (command == "sweep"))
    experiment.turncoat(command, experiment.spec, "--out", experiment.out)
    [summary] = experiment.out.rglob("summary.json")
    assert not flag.exists() and json.loads(summary.read_text())["state"] == "finished"


@pytest.mark.parametrize("command", ["run", "sweep"])
def test_but_not_if_a_plugin_may_have_left_half_a_file(experiment, flag, command):
    flag.touch()
    experiment.plant(KILLS_ITS_CHECK.format(flag=str(flag), once=True))
    experiment.spec.with_name("mine.py").write_text("def defend(rows): return rows[0]")
    experiment.add('[defense]\nfile = "mine.py"\n' + "[sweep]\nseed = [1]" * (command == "sweep"))
    assert "signal 9" in experiment.turncoat(command, experiment.spec, "--out", experiment.out, code=2)


def test_one_that_is_always_killed_is_given_up(experiment, flag):
    flag.touch()
    experiment.plant(KILLS_ITS_CHECK.format(flag=str(flag), once=False))
    experiment.add("[sweep]\nseed = [1]")
    assert "signal 9" in experiment.turncoat("sweep", experiment.spec, "--out", experiment.out, code=2)


@pytest.mark.cluster
def test_a_run_waits_while_its_fork_server_cannot_fork_and_says_why(experiment, flag):
    def exits():
        assert launcher.poll() is None, experiment.logs()
        return [line["text"] for line in experiment.lines("events") if line["kind"] == "exit"]

    flag.touch()
    experiment.plant(CANNOT_FORK.format(flag=str(flag)))
    launcher = experiment.launch("--machines=1")
    eventually(lambda: len(exits()) > MAX_CRASHES + 1, 3 * PATIENCE_S)
    assert all(os.strerror(errno.EAGAIN) in text for text in exits())
    flag.unlink()
    assert launcher.wait(PATIENCE_S) == 0, experiment.logs()
