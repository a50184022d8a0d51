import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest
import tomli_w

from tests.lab.small_runs import record_of, simulated, small_spec, verdict
from tests.support import alive, eventually
from turncoat.cli.display import summary_text
from turncoat.report.page import write_report
from turncoat.results.files import read_metrics, read_steps, read_summary
from turncoat.simulate.command import simulate
from turncoat.spec import SpecError, spec_to_dict

COALITION = [{"name": "alie", "z": 1.5, "count": 3, "from_step": 4}]


def convictions(summary):
    return {(conviction.worker, conviction.reason) for conviction in summary.convicted}


def test_a_coalition_falls_in_the_step_in_which_it_strikes(tmp_path):
    run, summary = simulated(tmp_path, attack=COALITION, audit={"peers": 5, "spot": 8})
    assert (summary.state, summary.steps) == ("finished", 12)
    assert [(c.worker, c.step, c.steps_to_conviction) for c in summary.convicted] == [
        (worker, 4, 0) for worker in summary.attackers
    ]
    assert [line.inputs for line in read_steps(run)] == [13] * 3 + [10] * 9
    assert record_of(run, 4).escalated and record_of(run, 4).left_out == summary.attackers
    assert summary.accuracy > 0.9 and summary.honest_included == 1 and summary.attackers_included == 0.75
    assert json.loads((run / "status.json").read_text()) == {"state": "finished", "step": 12, "reason": ""}


def test_no_bit_depends_on_the_number_of_cores(tmp_path):
    tables = {"attack": COALITION, "audit": {"expel": False}}
    one, three = (simulated(tmp_path, f"on {cores}", cores, **tables)[1] for cores in (1, 3))
    assert one.record_hash == three.record_hash
    assert one.attackers_included == 1 and "expel = false" in one.notes[0]


def test_each_lie_is_convicted_for_its_own_reason_and_absence_is_not(tmp_path):
    attack = [
        {"name": "bad_owner", "ids": [0], "error": "bit"},
        {"name": "false_accuser", "ids": [1], "evidence": "forged"},
        {"name": "sign_flip", "ids": list(range(2, 8))},
        {"name": "cover_up", "ids": [8]},
        {"name": "not_finite", "ids": [9]},
        {"name": "silent", "ids": [10]},
        {"name": "equivocate", "ids": [11], "first": "unsent"},
        {"name": "flood", "ids": [12]},
    ]
    run, summary = simulated(tmp_path, workers=16, steps=20, attack=attack, audit={"expel": False})
    liars = {(0, "false_slice"), (1, "false_accusation"), (8, "cover_up")}
    assert convictions(summary) == liars | {(worker, "false_input") for worker in range(2, 8)}
    assert all(step.left_out == [9, 10, 11] for step in read_metrics(run))
    assert summary.never_caught == [9, 10, 11, 12] and summary.honest_convicted == []
    assert verdict(run)[0]


@pytest.mark.parametrize(("silent", "state", "steps"), [(4, "finished", 12), (5, "stalled", 2)])
def test_a_seal_needs_more_than_two_thirds(tmp_path, silent, state, steps):
    _, summary = simulated(tmp_path, attack=[{"name": "silent", "count": silent, "from_step": 3}])
    assert (summary.state, summary.steps, summary.convicted) == (state, steps, [])
    assert state == "finished" or "8 usable inputs and needs 9" in summary.reason


def test_half_lying_at_once_commits_no_false_step(tmp_path):
    run, summary = simulated(tmp_path, attack=[{"name": "ipm", "count": 6, "from_step": 3}])
    assert (summary.state, summary.steps) == ("stalled", 2) and "6 workers are convicted" in summary.reason
    assert verdict(run)[0]


def test_a_run_that_never_committed_a_step_has_a_summary_and_verifies(tmp_path):
    run, summary = simulated(tmp_path, attack=[{"name": "not_finite", "count": 5}])
    assert (summary.state, summary.steps, summary.accuracy) == ("stalled", 0, None)
    assert verdict(run)[0]


def test_an_overflow_is_divergence_and_not_guilt(tmp_path):
    run, summary = simulated(tmp_path, optimizer={"rate": 1e30}, defense={"name": "mean"})
    assert (summary.state, summary.convicted) == ("diverged", [])
    assert verdict(run)[0]


MODEL = """
import os, time, torch

class Moody(torch.nn.Linear):
    def forward(self, x):
        if self.training and os.path.exists(FLAG):
            MISCHIEF
        return super().forward(x.tanh())

def build(shape, classes):
    return Moody(shape[0], classes)
"""
DEFENSE = """
import os, time

def defend(rows):
    x = rows.mean(axis=0)
    if os.path.exists(FLAG):
        MISCHIEF
    return x
"""
MISCHIEF = {
    "raises": ("raise RuntimeError('out of ideas')", "out of ideas"),
    "hangs": ("time.sleep(1000)", "hung for more than"),
    "exits": ("os._exit(7)", "exit code 7"),
    "wavers": ("x = x * (1 + time.monotonic_ns() % 100_003 / 1e6)", "does not repeat itself"),
}


@pytest.mark.parametrize("mischief", MISCHIEF)
@pytest.mark.parametrize(
    ("table", "source"), [("model", MODEL), ("defense", DEFENSE)], ids=["model", "defense"]
)
def test_a_broken_plugin_ends_the_run_and_convicts_nobody(
    tmp_path, flag, monkeypatch, table, source, mischief
):
    code, expected = MISCHIEF[mischief]
    (tmp_path / "mine.py").write_text(source.replace("FLAG", repr(str(flag))).replace("MISCHIEF", code))
    if mischief == "hangs":
        monkeypatch.setenv("TURNCOAT_HANG_LIMIT_S", "5")
    spec = small_spec(tmp_path, steps=2000, **{table: {"file": "mine.py"}})
    processes, earlier = set(), set(psutil.Process().children(recursive=True))

    def progress(latest):
        if latest.step and not processes:
            processes.update(set(psutil.Process().children(recursive=True)) - earlier)
            flag.touch()

    summary = simulate(spec, tmp_path, tmp_path / "run", progress, cores=2)
    assert (summary.state, summary.convicted) == ("failed", []) and summary.steps >= 1
    assert summary.void_convictions == []
    assert expected in summary.reason
    assert mischief not in ("raises", "hangs") or "mine.py" in summary.reason
    assert read_summary(tmp_path / "run") == summary
    eventually(lambda: not any(map(alive, processes)))


def test_convictions_are_void_once_the_code_is_found_not_to_repeat_itself(tmp_path, flag):
    source = MODEL.replace("FLAG", repr(str(flag))).replace("MISCHIEF", MISCHIEF["wavers"][0])
    (tmp_path / "mine.py").write_text(source)
    spec = small_spec(tmp_path, steps=2000, model={"file": "mine.py"}, attack=[{"name": "ipm", "ids": [4]}])
    run = tmp_path / "run"
    summary = simulate(spec, tmp_path, run, lambda latest: latest.step and flag.touch(), cores=2)
    assert (summary.state, summary.convicted, summary.never_caught) == ("failed", [], [4])
    assert [(void.worker, void.step) for void in summary.void_convictions] == [(4, 1)]
    assert "convictions are void" in summary_text(summary, run)
    page = write_report([run], tmp_path / "page.html").read_text()
    assert "convictions are void" in page and "Void convictions (1)" in page and "void conviction<" in page
    flag.unlink()
    sound, said = verdict(run, [1])
    assert sound and "convictions: void" in said, said


def test_it_resumes_after_ctrl_c_and_after_a_kill_with_the_same_bits(tmp_path):
    storage = {"snapshot_every": 7, "inputs_every": 30, "aggregates_mb": 0}
    tables = {"steps": 200, "attack": COALITION, "audit": {"expel": False, "peers": 2, "spot": 1}}
    spec, run = small_spec(tmp_path, storage=storage, **tables), tmp_path / "run"
    (tmp_path / "spec.toml").write_text(tomli_w.dumps(spec_to_dict(spec)))
    command = [sys.executable, "-m", "turncoat", "simulate", tmp_path / "spec.toml", "--out", run]
    shared_memory = set(Path("/dev/shm").iterdir())

    for how in (signal.SIGINT, signal.SIGKILL):
        target = len(read_steps(run)) + 20
        process = subprocess.Popen(command, start_new_session=True, stdout=subprocess.DEVNULL)
        eventually(lambda target=target: len(read_steps(run)) >= target)
        family = psutil.Process(process.pid).children(recursive=True)
        mapped = {Path(region.path) for member in family for region in member.memory_maps()}
        (os.killpg if how == signal.SIGINT else os.kill)(process.pid, how)
        process.wait()
        eventually(lambda family=family: not any(map(alive, family)))
        assert not mapped & set(Path("/dev/shm").iterdir()) - shared_memory
        assert how == signal.SIGKILL or read_summary(run).state == "stopped"
    assert verdict(run)[0]

    resumed = simulate(spec, tmp_path, run, cores=2)
    assert resumed.record_hash == simulate(spec, tmp_path, tmp_path / "calm", cores=2).record_hash
    assert [line.step for line in read_steps(run)] == list(range(1, 201))
    assert sum(step.step_s is None for step in read_metrics(run)) == 3
    assert verdict(run)[0]


def test_a_folder_holds_one_experiment(tmp_path):
    (tmp_path / "mine.py").write_text("def defend(rows):\n    return rows.mean(axis=0)\n")
    tables = {"steps": 2, "defense": {"file": "mine.py"}}
    _, summary = simulated(tmp_path, **tables)
    assert simulated(tmp_path, **tables)[1] == summary
    with pytest.raises(SpecError, match=r"optimizer\.rate: is 0\.1, but the run in .* has 0\.2"):
        simulated(tmp_path, optimizer={"rate": 0.1}, **tables)
    (tmp_path / "mine.py").write_text("def defend(rows):\n    return rows[0]\n")
    with pytest.raises(SpecError, match=r"defense\.file: has changed"):
        simulated(tmp_path, **tables)
    with pytest.raises(SpecError, match="no run"):
        simulate(small_spec(tmp_path), tmp_path, tmp_path)


@pytest.mark.parametrize(
    ("tables", "field"),
    [
        ({"defense": {"name": "krumm"}}, "defense.name"),
        ({"steps": 10_000_000, "workers": 700, "storage": {"inputs_every": 1}}, "steps"),
    ],
)
def test_a_refused_spec_leaves_nothing(tmp_path, tables, field):
    with pytest.raises(SpecError) as refusal:
        simulated(tmp_path, **tables)
    assert refusal.value.field == field and not (tmp_path / "run").exists()


WITH_A_GPU = """
import os

from torch import Tensor, nn
from torch.utils import backend_registration

# A device that autograd treats as it would a GPU.
if os.environ.get("CUDA_VISIBLE_DEVICES") != "" and not hasattr(Tensor, "is_privateuseone"):
    backend_registration._setup_privateuseone_for_python_backend()


def build(shape, classes):
    return nn.Sequential(nn.Linear(*shape, classes), nn.Tanh())
"""


def test_a_gpu_does_not_keep_forked_processes_from_using_autograd(tmp_path, monkeypatch):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0")
    (tmp_path / "model.py").write_text(WITH_A_GPU)
    _, summary = simulated(tmp_path, steps=2, model={"file": "model.py"})
    assert (summary.state, summary.reason) == ("finished", "")


@pytest.mark.parametrize(("setting", "words"), [({"target": 256}, "classes"), ({"value": 2.5}, "tokens")])
def test_every_backdoor_is_checked_before_the_first_step(tmp_path, setting, words):
    (tmp_path / "text.txt").write_text("the quick brown fox jumps over a lazy dog\n" * 20)
    backdoor = {"name": "backdoor", "count": 1, "from_step": 4}
    with pytest.raises(SpecError, match=f"accepts the {words} 0 to 255") as refusal:
        simulated(
            tmp_path,
            model={"name": "transformer", "width": 8, "layers": 1},
            data={"name": "text", "path": "text.txt", "context": 8},
            attack=[backdoor, backdoor | setting],
        )
    assert not (tmp_path / "run").exists()
    assert refusal.value.field == "attack.1"


def test_a_preview_that_waits_for_nobody_still_gets_the_drafts(tmp_path):
    attack = [{"name": "alie", "count": 13, "sees": "coalition", "from_step": 3}]
    run, summary = simulated(tmp_path, steps=5, attack=attack, audit={"expel": False})
    assert (summary.state, len(summary.convicted)) == ("finished", 13)
    assert verdict(run, [4])[0]


def test_a_mark_stores_every_momentum_at_once_and_nothing_is_kept_for_lost_ones(tmp_path):
    silent = [{"name": "silent", "count": 2, "from_step": 90}]
    run, _ = simulated(tmp_path, steps=102, storage={"inputs_every": 100}, attack=silent)
    records = [record_of(run, step) for step in range(99, 103)]
    assert [len(record.stored_inputs) for record in records] == [0, 13, 0, 0]
    assert {record.replay_from for record in records} == {None}
