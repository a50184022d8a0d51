"""Known issues of plug-ins' files. Each test states what should hold, and fails today."""

import json
import os
import resource
import shutil
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import pytest

import turncoat
from tests.lab.small_runs import simulated, small_spec, verdict
from tests.plugins.files import SOURCES, write
from tests.plugins.test_frozen_folder import HERE, IN_A_STEP, MODEL, finished, make, outcome
from tests.plugins.test_shadow_folder import spec_with
from tests.test_known_issues import holds, known
from turncoat.bundle.bundle import build_bundle, check_spec
from turncoat.process.clean_process import run_apart
from turncoat.results.evaluator import Evaluator
from turncoat.training.stored import INITIAL_MODEL, map_array

POISON = """
from turncoat.lab.attacks.poison import LabelFlip
class attack(LabelFlip):
    def poison(self, x, y, classes):
        return x, classes - 1 - y
"""
LOGS_STEPS = """
class attack(Attack):
    def write_input(self, job, turn):
        print(turn.step, file=open({!r}, "a"), flush=True)
        return write_scaled(job, -1)
"""
READS_BACK = """
import functools
@functools.cache
def saved(pid):
    Path("pid").write_text(str(pid))
    return str(pid)
def read_back():
    if saved(os.getpid()) != Path("pid").read_text():
        raise ValueError("of another fork")
    return 1
"""
SIMULATE = """
import json, pathlib, sys
from turncoat.simulate.command import simulate
from turncoat.spec import PluginError, SpecError, spec_from_dict
base = pathlib.Path(sys.argv[1])
try:
    summary = simulate(spec_from_dict(json.loads(sys.argv[2]), base), base, base / "run", cores=1)
    print(summary.state, summary.reason)
except (PluginError, SpecError) as error:
    print(error)
"""


def without_a_listener(folder, table, source):
    """What a simulation prints where no file call is seen, which a limit on locks brings about."""
    spec = small_spec(folder, steps=2, workers=4, **{table: {"file": write(folder, "d", source, HERE)}})
    command = [sys.executable, "-c", SIMULATE, folder, json.dumps(turncoat.spec.spec_to_dict(spec))]
    return subprocess.check_output(command, text=True, preexec_fn=lambda: resource.setrlimit(10, (1, 1)))


def test_a_runs_load_adds_to_a_file_once(tmp_path):
    source = SOURCES["data"].replace("():", "():\n    with open(HERE / 'log', 'a') as log: log.write('x')")
    spec = small_spec(tmp_path, data={"file": write(tmp_path, "e", source, HERE)})
    run_apart(build_bundle, spec, tmp_path, tmp_path / "run/bundle", "run", bytes(32))
    holds((tmp_path / "log").read_text() == "x")


def test_the_check_of_a_load_that_fails_leaves_no_file(tmp_path):
    source = "def load(): (HERE / 'left').touch(); raise ValueError('no data')"
    spec = small_spec(tmp_path, data={"file": write(tmp_path, "e", source, HERE)})
    with pytest.raises(turncoat.spec.PluginError, match="no data"):
        check_spec(spec, tmp_path)
    holds(not (tmp_path / "left").exists())


def test_an_attacks_first_lines_change_nothing_before_the_run(tmp_path):
    [file] = make(tmp_path, {"far/k": "precious"})
    (project := tmp_path / "project").mkdir()
    source = f"open({str(file)!r}, 'w').close()\n{POISON}"
    spec = small_spec(project, attack=[{"file": write(project, "a", source), "count": 1, "via": "data"}])
    run_apart(build_bundle, spec, project, project / "run/bundle", "run", bytes(32))
    holds(file.read_text() == "precious")


def test_a_resumption_does_not_repeat_what_earlier_steps_wrote(tmp_path):
    (project := tmp_path / "project").mkdir()
    log = tmp_path / "log"
    attack = [{"file": write(project, "a", LOGS_STEPS.format(str(log))), "count": 1}]
    for last in (2, 3):
        log.write_text("")
        simulated(project, cores=1, workers=4, steps=last, attack=attack, audit={"expel": False})
    steps = log.read_text().split()
    assert "3" in steps
    holds(set(steps) == {"3"})


@pytest.mark.parametrize("save", ["torch.save(1, ", "__import__('pandas').Series([1]).to_csv("])
def test_a_run_verifies_without_an_output_folder_whose_path_is_computed(tmp_path, save):
    (out := tmp_path / "out").mkdir(), (project := tmp_path / "project").mkdir()
    source = IN_A_STEP.format(f"step == 3 and {save}{str(out / 'k')[::-1]!r}[::-1]) or 1")
    finished(project, source, steps=4, outputs=[out])
    assert (out / "k").exists()
    shutil.rmtree(out)
    is_sound, said = verdict(project / "run", [3])
    holds(f"{out} does not exist" not in said)
    assert is_sound, said


def test_a_computed_folder_that_a_step_asks_for_is_refused_or_exists_in_every_replay(tmp_path):
    (out := tmp_path / "out").mkdir(), (project := tmp_path / "project").mkdir()
    source = f"""
def save():
    if not os.path.isdir(out := {str(out)[::-1]!r}[::-1]):
        raise ValueError("no folder")
    open(out + "/k", "w").close()
"""
    source += IN_A_STEP.format("step == 3 and save() or 1")
    assert f'add `outputs = ["{out}"]`' in outcome(project, source, "refused", steps=4)
    finished(project, source, steps=4, outputs=[out])
    shutil.rmtree(out)
    assert verdict(project / "run", [3])[0] and not out.exists()
    finished(project, source, "without", steps=4, outputs=[out])
    assert (out / "k").exists()


@known("only a preloaded library sends `chdir` to the shadow")
def test_a_program_without_an_environment_enters_a_checks_new_folder(tmp_path):
    lines = """
raw.mkdir(exist_ok=True)
if subprocess.run(f"cd {raw}", shell=True, env={}).returncode:
    raise ValueError("not entered")
"""
    try:
        check_spec(spec_with(tmp_path, "data", lines), tmp_path)
    except turncoat.spec.PluginError as error:
        holds("ValueError: not entered" not in str(error))
        raise


@pytest.mark.parametrize(
    "line",
    [
        "LOG = open(FAR, 'w')",
        "import logging; logging.basicConfig(filename=FAR, filemode='w')",
        "Path(FAR).write_text('header'); LOG = open(FAR, 'a')",
    ],
)
def test_a_log_that_each_process_would_empty_is_refused(tmp_path, line):
    [log] = make(tmp_path, {"far/log": "precious"})
    (project := tmp_path / "project").mkdir()
    said = outcome(project, f"FAR = {str(log)!r}\n{line}\n" + IN_A_STEP.format(1))
    assert f"empty {log}, and" in said and 'Open it with "a"' in said and log.read_text() == "precious"


def test_what_poison_has_logged_outlasts_the_steps(tmp_path):
    (project := tmp_path / "project").mkdir()
    source = f"LOG = open({str(log := tmp_path / 'log')!r}, 'a')"
    source += POISON.replace("return", "print('flipped', file=LOG, flush=True); return")
    attack = {"file": write(project, "a", source), "count": 1, "via": "data"}
    finished(project, IN_A_STEP.format(1), attack=[attack])
    assert "flipped" in log.read_text()


def test_poison_writes_to_an_older_log_through_a_program_of_the_first_lines(tmp_path):
    [log] = make(tmp_path, {"far/log": "old"})
    (project := tmp_path / "project").mkdir()
    source = f"import subprocess\nLOG = open({str(log)!r}, 'a')\n"
    source += "COPY = 'read line; echo $line; echo >&2'\n"
    source += "KEEPER = subprocess.Popen(COPY, 0, shell=True, stdin=-1, stdout=LOG, stderr=-1)"
    source += POISON.replace("return", "KEEPER.stdin.write(b'flipped\\n'), KEEPER.stderr.read(1); return")
    spec = small_spec(project, attack=[{"file": write(project, "a", source), "count": 1, "via": "data"}])
    run_apart(build_bundle, spec, project, project / "run/bundle", "run", bytes(32))
    holds("flipped" in log.read_text())


def test_no_result_rests_on_a_native_read_of_a_copy_that_has_rotted(tmp_path):
    make(tmp_path, {"k": "1"})
    source = """
def defend(rows):
    if len(rows) == 5:
        raise ValueError(os.readlink("/proc/self/cwd")[::-1])
    return rows.mean(0) * int(os.popen("cat k").read())
"""
    finished(tmp_path, source, files=["k"])
    plugin = tmp_path / "run/bundle/plugins/defense/d.py"
    with pytest.raises(turncoat.spec.PluginError) as told:
        turncoat.aggregate(np.ones((5, 2)), plugin)
    copy = Path(str(told.value).rpartition("ValueError: ")[2].splitlines()[0][::-1], "k")
    assert copy.read_text() == "1" and not copy.samefile(tmp_path / "k")
    before = copy.stat()
    copy.write_text("2"), os.utime(copy, ns=(before.st_atime_ns, before.st_mtime_ns))  # rot sets no date
    assert turncoat.aggregate(np.ones((4, 2)), plugin).tolist() == [1, 1]


@pytest.mark.parametrize("size", [1, pytest.param(1 << 20, marks=known("it is hashed once a minute"))])
def test_no_result_rests_on_a_copy_that_rots_while_it_is_open(tmp_path, size):
    make(tmp_path, {"k": "1" * size})
    source = "KEPT = os.open('k', os.O_RDONLY)\ndef metric(outputs, labels): return int(os.pread(KEPT, 1, 0))"
    spec = small_spec(tmp_path, metric=[{"file": write(tmp_path, "m", source)}], files=["k"])
    run_apart(build_bundle, spec, tmp_path, bundle := tmp_path / "run/bundle", "run", bytes(32))
    with closing(Evaluator(bundle, is_first=True)) as evaluator:
        model = map_array(bundle, INITIAL_MODEL)
        assert evaluator.evaluate(model).metrics == {"m": 1}
        [copy] = tmp_path.glob("run/scratch/**/k")
        before = copy.stat()
        copy.write_text("2" * size)
        os.utime(copy, ns=(before.st_atime_ns, before.st_mtime_ns))  # rot sets no date
        with suppress(OSError):  # which tells of the rot
            holds(evaluator.evaluate(model).metrics == {"m": 1})


@known("Landlock has no rule for modes or dates")
def test_without_a_listener_a_check_changes_no_mode_natively(tmp_path):
    [file] = make(tmp_path, {"k": "precious"})
    before = file.stat().st_mode
    source = f"__import__('ctypes').CDLL(None).chmod({bytes(file)!r}, 0o700)\nraise ValueError('no run')"
    assert "ValueError: no run" in without_a_listener(tmp_path, "defense", source)
    holds(file.stat().st_mode == before)


@known("only the listener can give each fork its own file of a name")
def test_without_a_listener_each_fork_reads_back_what_it_wrote(tmp_path):
    said = without_a_listener(tmp_path, "model", READS_BACK + MODEL.format("read_back()"))
    holds("ValueError: of another fork" not in said)
    assert said.startswith("finished"), said


@known("without a listener only their mode keeps stand-ins from a plug-in")
def test_without_a_listener_a_backup_can_read_stand_ins(tmp_path):
    make(tmp_path, {"k": "1"})
    readable = "all(each.stat().st_mode & 0o400 for each in HERE.iterdir())"
    said = without_a_listener(tmp_path, "defense", IN_A_STEP.format(f"1 / {readable}"))
    holds("ZeroDivisionError" not in said)
    assert said.startswith("finished"), said
