"""What makes another experiment although the spec is the same, and what does not although it differs."""

import os
import shutil

import numpy as np
import pytest
from blake3 import blake3

from tests.lab.small_runs import simulated, small_spec, verdict
from tests.plugins.files import write
from tests.plugins.test_files_by_seed import places
from tests.plugins.test_frozen_folder import AT_THE_TOP, IN_A_STEP, finished, make, outcome
from tests.service.made_runs import make_run
from turncoat import Run
from turncoat.bundle.changes import Changes
from turncoat.bundle.identity import differences
from turncoat.bundle.mended import mended_in
from turncoat.bundle.variables import counted, values_in
from turncoat.replay.branching import Fork
from turncoat.report.runs import read_run
from turncoat.simulate.command import simulate
from turncoat.spec import SpecError
from turncoat.training.arithmetic import KEPT_HEAP, NUMPY_KERNELS, PINNED
from turncoat.verify.command import CannotReproduce

TINY = {"workers": 4, "steps": 1}
SCALED = IN_A_STEP.format("os.environ.get('OWN_SCALE', 1)")


def test_a_variable_that_a_plug_in_names_counts(tmp_path, monkeypatch):
    finished(tmp_path, SCALED, "1")
    monkeypatch.setenv("OWN_SCALE", "2")
    assert "variable OWN_SCALE: is read by a plug-in" in str(outcome(tmp_path, SCALED, "1", steps=2))
    finished(tmp_path, SCALED, "2", seed=2)
    monkeypatch.setenv("UNREAD", "2")
    finished(tmp_path, SCALED, "2", seed=2), finished(tmp_path, SCALED, "3", seed=3)
    one, other, same = places([tmp_path / name for name in "123"])
    assert one != other == same
    monkeypatch.setenv("OWN_SCALE", "3")
    spec, run = small_spec(tmp_path, **TINY, defense={"file": "d.py"}), read_run(tmp_path / "2")
    assert [*Changes(run.spec, run.folder / "bundle", spec, tmp_path).by_part()] == ["defense"]


def test_no_secret_does_and_nothing_that_differs_between_processes(tmp_path):
    names = [*PINNED, *NUMPY_KERNELS, *KEPT_HEAP, "PYTHONHASHSEED", "SLURM_JOB_ID", "WANDB_API_KEY", "K"]
    file = write(tmp_path, "d", "\n".join(f"os.getenv({name!r})" for name in names))
    assert [*values_in([tmp_path / file])] == ["K"]


@pytest.mark.parametrize(
    "source",
    [
        AT_THE_TOP.format("dict(os.environ) and os.getenv('own_k'.upper(), 1)"),
        AT_THE_TOP.format("len(os.path.expandvars('$OWN_K'))"),
        AT_THE_TOP.format(
            "__import__('click').Argument(['k'], envvar='OWN_K').resolve_envvar_value(None) or 1"
        ),
        "def knob(name): return os.environ.get(name, 1)\n" + IN_A_STEP.format("knob('OWN_K')"),
        IN_A_STEP.format("len(os.environ.get('OWN_K', 'a'))"),
        IN_A_STEP.format("(lambda env: env.get('OWN_K', 1))(os.environ)"),
    ],
    ids=["computed", "expanded", "by a library", "by a helper in a step", "like a mode", "passed on"],
)
def test_a_variable_counts_however_it_is_read(tmp_path, monkeypatch, source):
    monkeypatch.setenv("UNREAD", "1")
    finished(tmp_path, source)
    monkeypatch.setenv("UNREAD", "2")
    assert not changed(tmp_path)
    monkeypatch.setenv("OWN_K", "2")
    assert changed(tmp_path) == "the environment variable OWN_K"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no check makes the calls of a defense")
def test_so_does_one_whose_name_only_a_step_puts_together(tmp_path, monkeypatch):
    finished(tmp_path, IN_A_STEP.format("os.getenv('own_k'.upper(), 1)"))
    monkeypatch.setenv("OWN_K", "2")
    assert changed(tmp_path)


@pytest.mark.parametrize(
    ("name", "counts"),
    [("'own_k'.upper()", True), ("'OWN_{}'.format(chr(75))", True), ("'SGE_' + chr(75)", False)],
)
def test_it_counts_if_it_is_set_and_made_of_the_codes_texts(tmp_path, monkeypatch, name, counts):
    monkeypatch.setenv("OWN_K", "1"), monkeypatch.setenv("SGE_K", "1")
    (file := tmp_path / "d.py").write_text(f"'''The own k.'''\ndef later(): return os.getenv({name})")
    assert counted({}, {str(file): file}) == ["OWN_K"] * counts


@pytest.mark.parametrize(
    ("lines", "counts"),
    [
        ("for it in ('A', 'B'): os.environ.setdefault(it, 'info'.upper())", False),
        ("def knob(it): return os.getenv('EXP_' + it)", False),
        ("def knob(it):\n    name = it.upper()\n    return os.getenv(name)", True),
    ],
)
def test_a_word_of_the_code_counts_only_if_a_lookup_may_make_that_name(tmp_path, monkeypatch, lines, counts):
    monkeypatch.setenv("SEED", "1")
    (file := tmp_path / "d.py").write_text(f"CONFIG = dict.fromkeys(['seed'])\n{lines}")
    assert counted({}, {str(file): file}) == ["SEED"] * counts


@pytest.mark.parametrize(
    ("name", "text"), [("k.yaml", "$SGE_TASK_ID"), ("k.json", "$SGE_TASK_ID"), ("k", "")]
)
def test_a_logged_task_counts_if_a_file_names_it_too(tmp_path, name, text):
    files = make(tmp_path, {"d.py": "print(os.getenv('SGE_TASK_ID'))", name: text})
    assert counted({"SGE_TASK_ID": True}, {str(it): it for it in files}) == ["SGE_TASK_ID"] * bool(text)


def changed(folder):
    spec, run = small_spec(folder, **TINY, defense={"file": "d.py"}), read_run(folder / "run")
    return Changes(run.spec, run.folder / "bundle", spec, folder).first()


def test_a_path_counts_by_the_held_files_that_it_leads_to(tmp_path, monkeypatch):
    first, same, other = make(tmp_path, {"a/k": "1", "b/k": "1", "c/k": "2"})
    monkeypatch.setenv("OWN_TABLES", str(first.parent))
    finished(tmp_path, AT_THE_TOP.format("open(os.environ['OWN_TABLES'] + '/k').read()"))
    for file in (same, other):
        monkeypatch.setenv("OWN_TABLES", str(file.parent))
        assert bool(changed(tmp_path)) == (file == other)
    assert verdict(tmp_path / "run")[0]


def test_a_run_holds_no_value_and_verify_names_the_one_that_it_needs(tmp_path, monkeypatch):
    monkeypatch.setenv("OWN_RATE", "0.25"), monkeypatch.setenv("door", "hunter22")
    scale = "os.getenv('door') and os.getenv('OWN_RATE', '1') + os.getenv('OWN_SCALE', '1')"
    finished(tmp_path, IN_A_STEP.format(scale))
    stored = b"".join(each.read_bytes() for each in tmp_path.glob("run/**/*") if each.is_file())
    assert b"hunter22" not in stored and blake3(b"hunter22").hexdigest(8).encode() not in stored
    monkeypatch.setenv("OWN_SCALE", "2"), monkeypatch.delenv("OWN_RATE")
    with pytest.raises(CannotReproduce, match="variable OWN_RATE than"):
        verdict(tmp_path / "run")
    monkeypatch.setenv("OWN_RATE", "0.25"), monkeypatch.setenv("door", "other")
    assert verdict(tmp_path / "run")[0]


def test_a_path_counts_that_chooses_among_held_files(tmp_path, monkeypatch):
    source = IN_A_STEP.format("open(os.getenv('OWN_CONFIG', 'configs/a')).read()")
    for file in make(tmp_path, {"configs/a": "1", "configs/b": "2", "configs/c": "2"}):
        monkeypatch.setenv("OWN_CONFIG", str(file))
        finished(tmp_path, source, file.name, files=["configs"])
    one, other, same = places([tmp_path / name for name in "abc"])
    assert one != other == same
    monkeypatch.delenv("OWN_CONFIG")
    assert "variable OWN_CONFIG" in str(outcome(tmp_path, source, "b", files=["configs"], steps=2))


@pytest.mark.parametrize("name", ["other/k", "other", "nothing"])
def test_so_does_one_that_is_newly_set_and_a_replay_goes_without_it(tmp_path, monkeypatch, name):
    make(tmp_path, {"usual/k": "1", "other/k": "2"})
    finished(
        tmp_path, AT_THE_TOP.format("open(os.getenv('OWN_K', 'usual').removesuffix('/k') + '/k').read()")
    )
    monkeypatch.setenv("OWN_K", str(tmp_path / name))
    assert changed(tmp_path) == (None if name == "nothing" else "the environment variable OWN_K")
    assert verdict(tmp_path / "run")[0]


def test_any_replay_names_the_variable_that_it_needs(tmp_path, monkeypatch):
    monkeypatch.setenv("OWN_RATE", "3")
    source = (
        "def update(model, gradient, slots, rate): return model - gradient * float(os.getenv('OWN_RATE', 1))"
    )
    tables = {"workers": 4, "steps": 3, "optimizer": {"file": write(tmp_path, "o", source)}}
    run, _ = simulated(tmp_path, cores=1, **tables)
    monkeypatch.delenv("OWN_RATE")
    for ask in (Run(run).state_dict, Run(run).inputs):
        with pytest.raises(CannotReproduce, match="variable OWN_RATE than"):
            ask(2)
    with pytest.raises(SpecError, match="variable OWN_RATE than"):
        simulate(small_spec(tmp_path, **tables), tmp_path, tmp_path / "branch", cores=1, fork=Fork(run, 2))


def test_a_task_that_a_check_sees_read_counts_and_not_what_python_reads_unasked(tmp_path, monkeypatch):
    monkeypatch.setenv("SGE_TASK_ID", "1")
    source = "import argparse\nargparse.ArgumentParser().parse_args([])\nprint(os.getenv('SLURM_PROCID'))\n"
    finished(tmp_path, source + AT_THE_TOP.format("os.path.expandvars('$SGE_TASK_ID')"))
    for name in ("LANGUAGE", "COLUMNS", "SLURM_PROCID"):
        monkeypatch.setenv(name, "77")
    assert not changed(tmp_path)
    monkeypatch.setenv("SGE_TASK_ID", "2")
    assert changed(tmp_path) == "the environment variable SGE_TASK_ID"


@pytest.mark.parametrize(
    ("source", "names"),
    [
        ("os.getenv('DROP_PATH'), os.getenv('PATH'), os.getenv('LD_LIBRARY_PATH')", ["DROP_PATH"]),
        ("os.getenv('smtp_password'), os.getenv('DB_PASS'), os.getenv('LOW_PASS')", ["LOW_PASS"]),
        ("from os import environ as env\nenv['KEEP'], venv['NO']", ["KEEP"]),
        ("env = os.environ\nkeep(env.get('SGE_TASK_ID'))\nprint(env['SLURM_PROCID'])", ["SGE_TASK_ID"]),
        ("def knob(it): return os.getenv(it)\nknob('KEEP')\nprint(os.getenv('SGE_TASK_ID'))", ["KEEP"]),
        ("def knob(it): return os.getenv(it)\nknob('SGE_N')\nprint(os.getenv('SGE_N'))", ["SGE_N"]),
        ("for it in ('SLURM_JOB_ID', 'SGE_TASK_ID'): print(it, os.environ.get(it))", []),
        ("ALL = ['SGE_TASK_ID']\nprint({it: os.environ[it] for it in ALL})", []),
        ("for it in ('SGE_TASK_ID',): print(it), keep(os.environ.get(it))", ["SGE_TASK_ID"]),
        ("open(os.getenv('LOG', 'log'), 'a'), open(os.getenv('KEEP', 'a'))", ["KEEP"]),
        ("log.error(os.getenv('NOTE'))\nscore = error(rows, int(os.getenv('P')))", ["P"]),
        ("LOG = os.getenv('LOG')\nopen(LOG, 'a'), keep(LOG)", ["LOG"]),
        ("print(os.environ.setdefault('PATH', os.getenv('SGE_TASK_ID')))", ["SGE_TASK_ID"]),
    ],
)
def test_which_names_in_the_code_count(tmp_path, source, names):
    (tmp_path / "d.py").write_text(source)
    assert [*values_in([tmp_path / "d.py"])] == names


@pytest.mark.parametrize(
    ("lines", "counts"),
    [
        ("print('task', {})", False),
        ("TASK = int({} or 0)\nLOG = open(f'log-{{TASK}}', 'a')\nlogger.info('%d', TASK)", False),
        ("KEEP = [1, 2][int({})]", True),
        ("TASK = {}\nprint(TASK)\ndef defend(rows): return rows[int(TASK)]", True),
        ("print(configure({}))", True),
        ("class attack(Alie):\n    z = int({})\n    print(z)", True),
    ],
)
def test_the_task_of_an_array_counts_unless_it_is_only_shown(tmp_path, lines, counts):
    for name in ("SLURM_ARRAY_TASK_ID", "SLURM_PROCID", "SGE_TASK_ID", "PBS_ARRAY_INDEX"):
        (tmp_path / "d.py").write_text(lines.format(f"os.environ.get({name!r})"))
        assert [*values_in([tmp_path / "d.py"])] == [name] * counts


@pytest.mark.parametrize(
    ("scale", "counts"),
    [
        ("max(Path('tables').glob('*.txt'), key=os.path.getmtime).read_text()", False),
        ("sum(it.endswith('.txt') for it in os.listdir('tables'))", False),
        ("len(os.listdir('tables'))", True),
    ],
)
def test_an_editors_files_count_only_for_a_plug_in_that_takes_any(tmp_path, scale, counts):
    *_, swap = make(tmp_path, dict.fromkeys(["tables/old/a.txt", "tables/a.txt", "tables/.a.txt.swp"], "1"))
    os.utime(tmp_path / "tables/old", (1e9, 1e9))
    finished(tmp_path, AT_THE_TOP.format(scale))
    swap.rename(tmp_path / "tables/old/.DS_Store")
    assert bool(changed(tmp_path)) == counts


def test_the_date_of_a_folder_counts_for_a_plug_in_that_may_take_it(tmp_path):
    make(tmp_path, dict.fromkeys(["saved/1/k.txt", "saved/2/k.txt", "saved/0"], "1"))
    os.utime(tmp_path / "saved/1", (1e9, 1e9))
    finished(tmp_path, IN_A_STEP.format("max(Path('saved').iterdir(), key=os.path.getmtime).name"))
    os.utime(tmp_path / "saved/1", (4e9, 4e9))
    assert changed(tmp_path)


@pytest.mark.parametrize(
    ("count", "lost"),
    [
        ("len(os.listdir('ok'))", ["ok/1"]),
        ("len(os.listdir('ok'))", ["ok/1", "ok/2"]),
        ("len([it.read_text() for it in HERE.glob('*.ok')])", ["1.ok"]),
        ("len([*HERE.glob('*.ok')])", ["1.ok", "2.ok"]),
    ],
)
def test_a_listed_folder_has_changed_if_it_has_lost_an_entry_and_not_if_it_is_gone(tmp_path, count, lost):
    make(tmp_path, dict.fromkeys(["ok/1", "ok/2", "1.ok", "2.ok"], ""))
    finished(tmp_path, source := AT_THE_TOP.format(count))
    for name in lost:
        (tmp_path / name).unlink()
    assert f"{lost[0]}: is read by a plug-in" in str(outcome(tmp_path, source))
    shutil.rmtree(tmp_path / "ok")
    (only_code := tmp_path / "moved").mkdir()
    finished(only_code if "HERE" in count else tmp_path, source, tmp_path / "run")


def test_a_path_counts_by_where_it_leads(tmp_path):
    def ran(name, path):
        return simulated(tmp_path, name, 1, **TINY, data={"name": "arrays", "path": path})[0]

    runs = [ran("1", "data.npz"), ran("2", f"{tmp_path}/data.npz"), ran("1", "./data.npz")]
    assert ran("2", "data.npz") and len(set(places(runs))) == 1
    with pytest.raises(SpecError, match=r"data\.path"):
        ran("1", "other/data.npz")
    (tmp_path / "other").mkdir()
    np.savez(tmp_path / "other/data.npz", x=np.eye(40), y=np.arange(40) % 2)
    assert len(set(places([*runs, ran("3", "other/data.npz")]))) == 2


@pytest.mark.parametrize(
    ("part", "table", "key", "default", "other"),
    [
        ("model", {}, "dropout", 0, 0.5),
        ("model", {"name": "cnn"}, "hidden", [576], [1024, 1024, 128]),
        ("data", {"name": "arrays", "path": "d.npz"}, "normalize", True, False),
        ("data", {"file": "d.py"}, "tokens", False, True),
        ("defense", {"name": "dnc"}, "iterations", 1, 2),
        ("attack", {"name": "alie", "count": 2}, "from_step", 1, 2),
    ],
)
def test_a_default_may_be_written_out(tmp_path, part, table, key, default, other):
    def made(name, **more):
        tables = {part: [table | more] if part == "attack" else table | more}
        return make_run(tmp_path / name, files={"d.py": bytes(32)}, **tables)

    runs = [made("unset"), made("written", **{key: default}), made("other", **{key: other})]
    one, same, another = places(runs)
    assert one == same != another
    for stored in runs:
        for given in runs:
            found = any(differences(read_run(stored).spec, stored, read_run(given).spec))
            assert found == ((stored == runs[2]) != (given == runs[2]))


def test_so_may_one_of_a_branchs_origin(tmp_path):
    def branch(origin, name):
        spec = small_spec(tmp_path, **TINY, **plain)
        simulate(spec, tmp_path, tmp_path / name, cores=1, fork=Fork(origin, 1))
        return tmp_path / name

    plain = {"data": {"name": "arrays", "path": "data.npz"}, "defense": {"name": "dnc", "fraction": 0.0}}
    spelt = {"name": "arrays", "path": "./data.npz", "normalize": True}
    origins = [
        plain,
        {"data": spelt, "defense": {"name": "dnc", "fraction": 0, "iterations": 1}},
        plain | {"defense": {"name": "dnc", "fraction": 0.0, "iterations": 2}},
    ]
    runs = [
        branch(simulated(tmp_path, f"origin {at}", 1, **TINY, **tables)[0], f"branch {at}")
        for at, tables in enumerate(origins)
    ]
    one, same, another = places(runs)
    assert one == same != another
    assert len(set(places([branch(run, f"of {run.name}") for run in runs[:2]]))) == 1


@pytest.mark.parametrize(("shift", "bears"), [(0, False), (0.5, False), (-128.0, True)])
def test_a_crops_flaw_bears_only_on_centred_pictures(tmp_path, shift, bears):
    x = np.random.default_rng(0).integers(0, 256, (60, 3, 8, 8), np.uint8)
    np.savez(tmp_path / "d.npz", x=x + shift, y=np.arange(60) % 2)
    run, _ = simulated(
        tmp_path, cores=1, **TINY, data={"name": "arrays", "path": "d.npz", "augment": ["crop"]}
    )
    assert bool(mended_in(read_run(run).manifest, run / "bundle", ["zero_as_black"])) == bears


@pytest.mark.parametrize("clients", [4, 20])
def test_that_of_dealing_bears_only_with_a_client_for_each_worker(tmp_path, clients):
    np.savez(tmp_path / "d.npz", x=np.eye(100), y=np.arange(100) % 3, group=np.arange(100) % clients)
    data = {"name": "arrays", "path": "d.npz", "split": "groups"}
    run, _ = simulated(tmp_path, cores=1, **TINY, data=data, attack=[{"name": "sign_flip", "count": 1}])
    assert bool(mended_in(read_run(run).manifest, run / "bundle", ["redealt_clients"])) == (clients == 4)


def test_settings_count_as_variables_and_secrets_and_a_schedulers_do_not(tmp_path):
    settings = {"TUKEY_C", "TOKENIZER", "MAX_TOKENS", "NUM_USERS", "GHOST_BATCH"}
    others = {
        "WANDB_API_KEY",
        "OPENAIKEY",
        "API_KEY2",
        "MY_TOKEN2",
        "API_TOKENS",
        "PGUSER",
        "PGHOST",
        "SLURM_RESTART_COUNT",
    }
    (tmp_path / "d.py").write_text("\n".join(f"os.getenv({name!r})" for name in settings | others))
    assert values_in([tmp_path / "d.py"]).keys() == settings
