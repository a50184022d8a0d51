"""On a real cluster, nobody is blamed for the researcher's own code, and too many faults stall it visibly."""

import time

import pytest

from tests.support import eventually
from tests.trained import IS_TRAINED

pytestmark = pytest.mark.cluster

ENDLESS = "--set=steps=100000"

MODEL = """
import os, psutil, torch

ON_MACHINE_3 = any("--machine=3" in each.cmdline() for each in psutil.Process().parents()[:1])

class Model(torch.nn.Linear):
    def forward(self, x):
        is_trained = IS_TRAINED
        return super().forward(x) * ({factor})

def build(shape, classes):
    model = Model(shape[0], classes)
    torch.nn.init.zeros_(model.bias)
    return model
""".replace("IS_TRAINED", IS_TRAINED)
DEFENSE = """
import os

def defend(rows, start):
    is_trained = start.any()
    return rows.mean(0) * ({factor})
"""
# Each passes the checks before step 1, which see only the initial model.
UNREPEATABLE = {
    "unseeded": "1 + is_trained * int.from_bytes(os.urandom(3)) / 2**24",
    "by_process": "1 + is_trained * (os.getpid() % 4096) / 4096",
}


def plug_in(experiment, table, source):
    (experiment.spec.parent / "own.py").write_text(source)
    return f"--set={table}={{file='own.py'}}"


def await_reason(experiment, words):
    eventually(lambda: (now := experiment.status())["state"] == "stalled" and words in now["reason"])
    return experiment.status()


def test_a_machine_whose_arithmetic_differs_is_turned_away_with_the_reason(experiment):
    on_machine_3 = "1 + 1e-6 * ON_MACHINE_3"
    experiment.run(plug_in(experiment, "model", MODEL.format(factor=on_machine_3)))

    (event,) = [event for event in experiment.lines("events") if event["kind"] == "exit"]
    assert event["machine"] == 3
    assert "turned away: this machine's arithmetic differs" in event["text"]
    left_out = [line["left_out"] for line in experiment.lines("metrics")]
    moved_at = left_out.index([])  # its workers run on the others
    assert left_out == [[6, 7]] * moved_at + [[]] * (20 - moved_at)
    assert [path.parts[-4] for path in sorted(experiment.out.rglob("phases.jsonl"))] == ["0", "1", "2"]
    assert experiment.read("summary")["convicted"] == []
    experiment.turncoat("verify", experiment.out, "--cores", 2)


def test_a_machine_that_differs_only_after_its_probe_gets_nobody_convicted(experiment):
    on_machine_3 = "1 + 1e-3 * is_trained * ON_MACHINE_3"
    model = plug_in(experiment, "model", MODEL.format(factor=on_machine_3))
    experiment.run(model, "--set=audit.peers=8", "--set=exchange.late=wait", code=1)
    summary = experiment.read("summary")
    assert (summary["state"], summary["convicted"], summary["void_convictions"]) == ("failed", [], [])
    assert "Or the machine of worker" in summary["reason"]


@pytest.mark.quick
def test_a_false_accuser_is_convicted_and_no_host_minds_checking_a_borrowed_input(experiment):
    experiment.add('[[attack]]\nname = "false_accuser"\nids = [0, 5]\nfrom_step = 3\n')
    flags = "--set=audit.peers=8", "--set=exchange.late=wait"
    experiment.run(*flags)
    summary = experiment.read("summary")
    assert [(each["worker"], each["step"]) for each in summary["convicted"]] == [(0, 3), (5, 3)]
    assert summary["model_hash"] == experiment.simulated_hash(*flags)
    assert not [event for event in experiment.lines("events") if event["kind"] == "exit"]


@pytest.mark.parametrize("factor", UNREPEATABLE)
@pytest.mark.parametrize(
    ("table", "source"), [("model", MODEL), ("defense", DEFENSE)], ids=["model", "defense"]
)
def test_code_that_does_not_repeat_itself_ends_the_run_and_convicts_nobody(experiment, table, source, factor):
    printed = experiment.run(plug_in(experiment, table, source.format(factor=UNREPEATABLE[factor])), code=1)
    summary = experiment.read("summary")
    assert (summary["state"], summary["steps"], summary["convicted"]) == ("failed", 1, [])
    assert summary["void_convictions"] == []
    assert f"the {table} does not repeat itself" in summary["reason"]
    assert "does not repeat itself" in printed


def test_verify_names_the_cause_when_a_model_that_does_not_repeat_itself_gave_other_values(experiment):
    model = plug_in(experiment, "model", MODEL.format(factor=UNREPEATABLE["unseeded"]))
    experiment.run(model, code=1)
    printed = experiment.turncoat("verify", experiment.out, "--cores", 2, code=1)
    assert "because the run failed: the model does not repeat itself" in printed


@pytest.mark.usefixtures("any_hosts")
def test_one_worker_too_few_stalls_the_run_until_it_is_back(experiment):
    experiment.add('[[attack]]\nname = "silent"\nids = [1, 4]\n')
    experiment.launch(ENDLESS)
    experiment.await_step(5)
    (victim,) = experiment.listed(worker=6)
    victim.suspend()
    status = await_reason(experiment, "5 usable inputs, and a seal needs 6 of 8; awaiting workers 1, 4, 6")
    victim.resume()
    experiment.await_step(status["step"] + 5)
    eventually(lambda: experiment.status()["state"] == "running")
    assert {line["inputs"] for line in experiment.lines("steps")} == {6}
    assert not any(line["caught"] for line in experiment.lines("metrics"))


def test_a_machine_that_runs_an_eighth_of_the_time_is_named_and_its_workers_go_on_elsewhere(experiment):
    def is_relieved():
        host.suspend()
        time.sleep(0.35)
        host.resume()
        time.sleep(0.05)
        return any(each["taken"] == "workers" for each in experiment.read("status").get("slow", []))

    experiment.launch(ENDLESS)
    experiment.await_step(5)
    (host,) = experiment.listed(role="host", machine=3)
    eventually(is_relieved)
    status = experiment.status()
    assert [(each["machine"], each["part"]) for each in status["slow"]] == [(3, "processor")]
    assert "machine 3 has a slow processor" in status["reason"]
    relieved_at = len(experiment.lines("steps"))
    eventually(lambda: any(line["inputs"] == 8 for line in experiment.lines("steps")[relieved_at:]))


@pytest.mark.parametrize("liars", [4, 6], ids=["a third", "half"])
def test_no_step_commits_in_which_too_many_lie(experiment, liars):
    experiment.add(f'[[attack]]\nname = "alie"\nz = 0.5\ncount = {liars}\nfrom_step = 4\n')
    experiment.add('[[attack]]\nname = "cover_up"\nsame_as = 0\nfrom_step = 4\n')
    # Nine referees' checks among twelve cannot miss four liars.
    launcher = experiment.launch("--set=workers=12", "--set=audit.spot=9", "--set=exchange.late=drop")
    experiment.await_step(3)
    status = await_reason(experiment, f"{liars} convicted and expelled")
    assert f"{12 - liars} usable inputs, and a seal needs 9 of 12" in status["reason"]
    launcher.terminate()
    launcher.wait()
    assert status["step"] == experiment.read("summary")["steps"] == len(experiment.lines("steps")) == 3
    experiment.turncoat("verify", experiment.out, "--cores", 2)
