"""A defense, an attack and an optimizer have processes of their own, which may hang, crash or be killed."""

import os
import signal
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import psutil
import pytest

import turncoat
from tests.attacks.scene import WORKERS, Scene
from tests.cli.test_promises import plug_in
from tests.lab.small_runs import simulated, verdict
from tests.support import alive, eventually
from turncoat.plugins.process import MAX_DEATHS, plugin_at
from turncoat.spec import PluginError
from turncoat.system import hangs

ROWS = np.arange(12, dtype=np.float32).reshape(3, 4)
ONCE = """
import os
def is_first(flag):
    try:
        os.mkdir(flag)
    except FileExistsError:
        return False
    return True
"""
CRAFTING = (
    "from turncoat.lab.attacks import CraftedAttack\nclass attack(CraftedAttack):\n    def craft(self, view):"
)


def defended(folder, body, top="", name="mine"):
    (path := folder / f"{name}.py").write_text(
        f"import ctypes, os, time\n{top}\ndef defend(rows):\n    {body}"
    )
    return lambda rows=ROWS: turncoat.aggregate(rows, path)


def test_a_patch_by_any_means_reaches_no_other_plug_in_nor_the_caller(tmp_path):
    import colorsys

    body = "return rows[0] * 0 + colorsys.ONE_THIRD"
    patching = defended(tmp_path, body, "import colorsys\nvars(colorsys)['ONE_THIRD'] *= 6", "patching")
    other = defended(tmp_path, body, "import colorsys", "other")
    for _ in range(5):
        assert (patching()[0], 3 * other()[0], colorsys.ONE_THIRD) == (2, 1, 1 / 3)


def test_every_kind_has_its_own_process_in_a_whole_run(tmp_path):
    own = "import sys\nassert vars(sys).setdefault('plug_in', {0!r}) == {0!r}\n"
    sources = {
        "model": "from torch import nn\ndef build(shape, classes): return nn.Linear(shape[0], classes)",
        "defense": "PER_COORDINATE = True\ndef defend(rows): return rows.mean(0)",
        "optimizer": "def update(model, gradient, slots, rate): return model - rate * gradient",
        "crafting": f"{CRAFTING} return -view.mean",
        "writing": "from turncoat.lab.attacks import *\nclass attack(Attack):\n"
        "    def write_input(self, job, turn): return write_scaled(job, -1, lambda x, y: (-x, y))",
    }
    for name, source in sources.items():
        (tmp_path / f"{name}.py").write_text(own.format(name) + source)
    tables = {name: {"file": f"{name}.py"} for name in ("model", "defense", "optimizer")}
    attack = [{"file": f"{name}.py", "count": 1} for name in ("crafting", "writing")]
    run, summary = simulated(tmp_path, cores=1, steps=3, attack=attack, audit={"expel": False}, **tables)
    assert summary.state == "finished" and summary.strikes == 6 and verdict(run, [3])[0]


def test_it_gets_no_token(tmp_path, monkeypatch):
    monkeypatch.setenv("TURNCOAT_TOKEN", "secret")
    assert not defended(tmp_path, "return rows[0] * ('TURNCOAT_TOKEN' in os.environ)")().any()


@pytest.mark.parametrize("end", ["SIGKILL", "SIGTERM", "SIGSEGV", "SIGSTOP"])
def test_a_process_that_is_lost_in_a_call_is_replaced(tmp_path, end):
    lost = f"is_first({str(tmp_path / 'flag')!r}) and os.kill(os.getpid(), {getattr(signal, end)})"
    result = defended(tmp_path, f"rows *= 2; {lost}; return rows.mean(0)", ONCE)()
    assert (tmp_path / "flag").exists() and list(result) == [8, 10, 12, 14]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_all_its_processes_may_be_lost_between_calls(tmp_path, fault):
    call = defended(tmp_path, "return rows[0]")
    call()
    starters = [
        each for each in psutil.Process().children() if alive(each) and "starter" in each.cmdline()[0]
    ]
    theirs = starters + [each for starter in starters for each in starter.children(recursive=True)]
    assert len(theirs) >= 4
    for process in theirs:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(fault)
    assert list(call()) == [0, 1, 2, 3]


def test_many_idle_processes_that_are_lost_at_once_count_as_one(tmp_path):
    call = defended(tmp_path, "return rows[0]")
    plugin = plugin_at(tmp_path / "mine.py")
    with ExitStack() as held:
        pids = [held.enter_context(plugin.server()).call(os.getpid) for _ in range(MAX_DEATHS + 1)]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    assert list(call()) == [0, 1, 2, 3]


def test_hosts_call_anew_together_when_one_loses_its_process_between_questions(tmp_path):
    (tmp_path / "mine.py").write_text(
        f"""{ONCE}{CRAFTING}
        far = view.distances(view.mean).max()
        if is_first({str(tmp_path / "flag")!r}):
            os.kill(os.getpid(), 9)
        return view.input(1) / far
"""
    )
    scene = Scene({"file": "mine.py"}, "int8", tmp_path)
    parts = scene.on_forked_hosts((0, 5, 10, WORKERS), lambda lab, *given: lab.craft(1, *given)[0])
    assert np.concatenate(parts).tobytes() == scene.lab.craft(1, scene.pieces(), scene.start)[0].tobytes()


@pytest.mark.parametrize(
    ("body", "said"),
    [
        ("ctypes.string_at(0)", r'(?s)signal 11.*mine\.py", line 4'),
        ("os._exit(0)", "exit code 0"),
        ("print('ConnectionRefusedError: [Errno 111] Connection refused'); os._exit(1)", "exit code 1"),
        ("os.kill(os.getpid(), 9)", "killed before it answers"),
    ],
)
def test_one_that_always_crashes_is_named(tmp_path, body, said):
    with pytest.raises(PluginError, match=said) as error:
        defended(tmp_path, body)()
    assert str(error.value).startswith("mine.py")


def test_a_top_level_that_crashes_is_named(tmp_path):
    with pytest.raises(PluginError, match=r"(?s)mine\.py crashes.*exit code 3"):
        defended(tmp_path, "return rows[0]", "os._exit(3)")()


@pytest.mark.parametrize(
    "body", ["time.sleep(1000)", "ctypes.PyDLL(None).pause()", "while True: time.sleep(1)"]
)
def test_one_that_sleeps_for_good_ends_before_the_hang_limit_and_leaves_no_process(
    tmp_path, monkeypatch, body
):
    monkeypatch.setattr(hangs, "sleep_limit_s", lambda: 1)
    note = f"os.mkdir({str(tmp_path)!r} + f'/pid {{os.getpid()}}')\n    "
    with pytest.raises(PluginError, match=r'(?s)mine\.py", line 5.*asleep'):
        defended(tmp_path, note + body)()
    [noted] = tmp_path.glob("pid *")
    eventually(lambda: not psutil.pid_exists(int(noted.name.split()[1])))


def test_the_limit_is_for_one_call_and_not_for_a_step(tmp_path, monkeypatch):
    slow = "if rows.shape[1] > 1000: time.sleep(0.25)\n    return rows[0]"
    call = defended(tmp_path, slow, "PER_COORDINATE = True")
    call()
    monkeypatch.setenv(hangs.HANG_LIMIT_VARIABLE, "1.5")
    assert call(np.ones((3, 8 * 4096), np.float32)).all()
    with pytest.raises(PluginError, match=r"hung for more than 1\.5 s"):
        defended(tmp_path, "while True: pass", name="busy")()


def test_a_hook_that_asks_for_ever_hangs(tmp_path, monkeypatch):
    (tmp_path / "mine.py").write_text(f"{CRAFTING}\n        while True: view.distances(view.mean)")
    scene = Scene({"file": "mine.py"}, folder=tmp_path)
    monkeypatch.setenv(hangs.HANG_LIMIT_VARIABLE, "0.5")
    with pytest.raises(PluginError, match="hung"):
        scene.craft()


def test_a_top_level_may_start_threads_and_leave_a_file_open(tmp_path):
    top = """
from concurrent.futures import ThreadPoolExecutor
POOL, FILE = ThreadPoolExecutor(1), open(os.__file__, "rb", buffering=0)
POOL.submit(int).result()
def length(): return FILE.seek(0) or len(FILE.read())
"""
    assert (
        defended(tmp_path, "return rows[0] * 0 + POOL.submit(length).result()", top)()[0]
        == Path(os.__file__).stat().st_size
    )


@pytest.mark.parametrize("draw", ["np.random.random()", "random.random()", "torch.rand(()).item()"])
def test_a_top_level_that_draws_unseeded_does_not_repeat_itself(tmp_path, draw):
    with pytest.raises(PluginError, match="does not repeat itself"):
        defended(tmp_path, "return rows[0] + DRAWN", f"import numpy as np, random, torch\nDRAWN = {draw}")()


def test_an_edited_file_is_loaded_anew(tmp_path):
    assert defended(tmp_path, "return rows[0]")()[0] == 0
    assert defended(tmp_path, "return rows[-1]")()[0] == 8


def test_a_subclass_of_a_tuned_attack_tries_a_defense_plug_in_as_the_built_in_one_does(tmp_path):
    (tmp_path / "d.py").write_text("import numpy as np\ndef defend(rows): return np.median(rows, 0)")
    (tmp_path / "a.py").write_text(
        "from turncoat.lab.attacks.shifts import Alie\n"
        "class attack(Alie):\n    def craft(self, view): return super().craft(view)"
    )
    own, built_in = (
        Scene(table | {"z": "tuned"}, "int8", tmp_path, defense={"file": "d.py"}).craft()
        for table in ({"file": "a.py"}, {"name": "alie"})
    )
    assert own.tobytes() == built_in.tobytes()


def holding_the_gil(experiment):
    body = "if step == 2: ctypes.PyDLL(None).sleep(10)"
    return plug_in(
        experiment, "defense", f"import ctypes\ndef defend(rows, step):\n    {body}\n    return rows[0]"
    )


@pytest.mark.cluster
def test_a_defense_that_holds_the_gil_beyond_the_limit_fails_the_run(experiment):
    experiment._environment["TURNCOAT_HANG_LIMIT_S"] = "3"
    experiment.run(holding_the_gil(experiment), "--set=steps=2", "--machines=1", code=1)
    assert len(experiment.lines("steps")) == 1 and "own.py hung" in experiment.read("summary")["reason"]


@pytest.mark.cluster
def test_a_defense_that_holds_the_gil_for_seconds_goes_on(experiment):
    experiment.run(holding_the_gil(experiment), "--set=steps=2", "--machines=4")
    first_commit = experiment.lines("steps")[0]["time"]
    leaders = [each for each in experiment.lines("events") if each["kind"] == "leader"]
    assert len(experiment.lines("steps")) == 2 and sum(each["time"] > first_commit for each in leaders) <= 1
