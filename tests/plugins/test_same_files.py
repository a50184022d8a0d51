"""Each kind of plug-in gets a script's answers about its files, by each call, in each way of running it."""

import json
import os
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace

import turncoat
from tests.lab.small_runs import small_spec
from tests.plugins.files import write
from tests.plugins.test_frozen_folder import AT_THE_TOP, IN_A_STEP, finished, make, outcome
from tests.service.lasting import lasting_cluster
from turncoat.bundle.bundle import check_spec
from turncoat.bundle.held import plugin_places
from turncoat.client.client import Client
from turncoat.launch.local import run
from turncoat.results.files import read_summary
from turncoat.simulate.command import simulate
from turncoat.spec.frozen.index import read_index

ASKING = """
import ctypes, functools, glob, os, subprocess
from pathlib import Path

def said(*command):
    return subprocess.run(command, capture_output=True, text=True).stdout

def natively(path):
    with open(ctypes.CDLL(None).open(os.fsencode(path), 0)) as file:
        return file.read()

def answers(order=list):
    calls = {
        "read": lambda it: it.read_text(),
        "native read": natively,
        "size and date": lambda it: [it.stat().st_size, it.stat().st_mtime],
        "absence": lambda it: it.with_name("none").exists(),
        "listing": lambda it: order(os.listdir(it.parent)),
        "listed links": lambda it: [each.name for each in os.scandir(it.parent) if each.is_symlink()],
        "glob": lambda it: order(map(os.path.basename, glob.glob(f"{it.parent}/*"))),
        "link": lambda it: [it.is_symlink(), os.path.islink(it.parent), *it.resolve().parts[-2:]],
        "beside the target": lambda it: it.resolve().with_suffix(".json").read_text(),
    }
    places = {
        "relative": "near/k",
        "beside the module": Path(__file__).parent / "near/k",
        "absolute": f"{PROJECT}/near/k",
        "linked file": "near/latest",
        "absolute link": f"{PROJECT}/near/latest",
        "linked folder": "linked/k",
        "named elsewhere": "../far/k",
        "in a run's folder": "runs/" + max(os.listdir("runs")) + "/mine/k",
    }
    found = {f"{call}, {at}": ask(Path(it)) for call, ask in calls.items() for at, it in places.items()}
    listings = said("ls", "-U", *(f"{Path(it).parent}/" for it in places.values())).split("\\n\\n")
    found["program's listings"] = [order(each.splitlines()[1:]) for each in listings]
    found["program's reads"] = said("cat", *places.values())
    found["program's links"] = [it.split("/")[-2:] for it in said("realpath", *places.values()).splitlines()]
    return found | {"hub": Path(os.environ["TORCH_HOME"], "hub/k").read_text()}

@functools.cache
def check(*_):
    from expected import EXPECTED
    wrong = {cell: (found, EXPECTED[cell]) for cell, found in answers().items() if found != EXPECTED[cell]}
    assert not wrong, wrong
"""
KINDS = {
    "data": "def load(path): return ask() or dict(np.load(path))",
    "model": "def build(shape, classes): return ask() or nn.Linear(shape[0], classes)",
    "loss": "def loss(logits, labels): return ask() or nn.functional.cross_entropy(logits, labels)",
    "optimizer": "def update(model, gradient, slots, rate): return ask() or model - rate * gradient",
    "defense": "def defend(rows): return ask() or rows.mean(0)",
    "attack": "class attack(CraftedAttack):\n def craft(self, view): return ask() or -view.mean",
}
FIRST_LINES = "from asking import check; check(__file__); ask = lambda: check(__file__, 'called')"


def crowded(project, monkeypatch):
    """A spec with a plug-in of each kind, which fails unless it gets all the answers of a script."""
    for folder in ("near", "../behind", "../far", "runs/2/mine"):
        for at, file in enumerate(
            make(project, {f"{folder}/{it}": folder + it for it in [*"qkzamc", "k.json"]})
        ):
            os.utime(file, (1e9 + at, 1e9 + at))
    make(project, {"runs/1/any": "", "runs/2/bundle/manifest.json": "", "../torch/hub/k": "the author's"})
    (project / "near/latest").symlink_to("k"), (project / "linked").symlink_to(project.parent / "behind")
    monkeypatch.setenv("TORCH_HOME", str(project.parent / "torch"))
    make(project, {"asking.py": f"PROJECT = {str(project)!r}{ASKING}"})
    script = "import asking, json; print(json.dumps(asking.answers(sorted)))"
    expected = json.loads(subprocess.check_output([sys.executable, "-Bc", script], cwd=project))
    make(project, {"expected.py": f"EXPECTED = {expected!r}"})
    tables = {kind: {"file": write(project, kind, source, FIRST_LINES)} for kind, source in KINDS.items()}
    tables["data"]["path"], tables["attack"] = "data.npz", [tables["attack"] | {"count": 1}]
    return small_spec(project, workers=4, steps=2, files=["../far"], exchange={"late": "wait"}, **tables)


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def test_a_simulation_and_its_replay_on_another_disk_get_a_scripts_answers(tmp_path, flag, monkeypatch):
    spec = crowded(project := tmp_path / "author/project", monkeypatch)
    before = contents(project.parent)
    summary = simulate(spec, project, tmp_path / "run", cores=1)
    assert summary.state == "finished", summary.reason
    assert contents(project.parent) == before
    shutil.rmtree(project.parent), monkeypatch.setenv("TMPDIR", str(flag.parent))
    assert turncoat.Run(tmp_path / "run").verify([2]) and not project.parent.exists()


@pytest.mark.cluster
def test_a_run_gets_them(tmp_path, monkeypatch):
    spec = crowded(project := tmp_path / "author/project", monkeypatch)
    summary = run(spec, project, tmp_path / "run", machines=1)
    assert summary.state == "finished", summary.reason


@pytest.mark.cluster
def test_a_job_gets_them_on_a_node_without_the_authors_disk(tmp_path, monkeypatch):
    make(tmp_path, {"nodes/hub/k": "the node's"}), monkeypatch.setenv("TORCH_HOME", str(tmp_path / "nodes"))
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        spec = crowded(project := tmp_path / "author/project", monkeypatch)
        before, put = contents(project.parent), Client._put

        def put_and_leave(*arguments):
            assert contents(project.parent) == before
            shutil.rmtree(project.parent)
            return put(*arguments)

        monkeypatch.setattr(Client, "_put", put_and_leave)
        [job] = cluster.admin.submit_all([spec], project)
        assert (ended := cluster.admin.wait(job)).state == "finished", ended.reason
        assert read_summary(cluster.admin.fetch(job, tmp_path / "run")).steps == 2


def test_the_index_has_what_a_plug_in_listed_and_sought_and_not_what_imports_did(tmp_path):
    make(
        tmp_path,
        {"a/1": "", "a/2": "", "b/1": "", "helper.py": "def unused(): __import__('os').listdir('b')"},
    )
    asks = "len(os.listdir('a')) + os.path.exists('none') + os.path.exists('b/1')"
    finished(tmp_path, "import helper\n" + AT_THE_TOP.format(asks))
    place = plugin_places(frozen := read_index(tmp_path / "run/bundle/frozen"))["defense"]
    assert [frozen.entries(folder) for folder in frozen.listed[place]] == [["1", "2"]]
    answers = {frozen.shown(path): frozen.answer(path) for path in frozen.sought[place]}
    assert answers.items() >= {("none", "absent"), ("b/1", "file")}


@pytest.mark.parametrize("above", ["", "../"])
def test_a_repository_does_not_look_absent_and_stops_no_walk(tmp_path, above):
    make(project := tmp_path / "project", {"sub/k": "1", f"{above}.git/HEAD": "main", "venv/pyvenv.cfg": ""})
    walk = "assert len([*HERE.rglob('k*')]) == 1 and 'venv' in os.listdir()\n"
    said = outcome(project, walk + IN_A_STEP.format(f"1 + os.system('cat {above}.git/HEAD')"))
    assert f'Add "{above}.git/HEAD"' in said


def test_a_held_file_is_found_from_the_home_of_whoever_replays(tmp_path, monkeypatch):
    make(tmp_path, {"mine/.k": "2", "project/any": ""}), monkeypatch.setenv("HOME", str(tmp_path / "mine"))
    source = IN_A_STEP.format("it.read_text() if (it := Path.home() / '.k').exists() else 1")
    finished(tmp_path / "project", source, files=["~/.k"])
    monkeypatch.setenv("HOME", str(tmp_path / "theirs"))
    assert turncoat.Run(tmp_path / "project/run").verify([1])


def test_a_program_is_not_told_that_a_runs_folder_is_empty(tmp_path):
    make(tmp_path, {"runs/1/bundle/manifest.json": "", "runs/1/k": ""})
    assert 'Add "runs/1"' in outcome(tmp_path, AT_THE_TOP.format("len(os.popen('find runs').read())"))


def test_the_load_of_an_earlier_run_keeps_its_disks_order(tmp_path):
    make(tmp_path, {f"raw/{name}": "" for name in "qkzamcwbxe"})
    order = [each.name for each in (tmp_path / "raw").iterdir()]
    source = f"def load(path):\n assert os.listdir('raw') == {order}\n return dict(np.load(path))"
    data = {"file": write(tmp_path, "e", source), "path": "data.npz"}
    assert check_spec(replace(small_spec(tmp_path, data=data), flaws=["disk_order"]), tmp_path)


SIGNALLED = """
import os, pickle, signal, sys
from turncoat.system.file_calls import FileCalls
FileCalls(f"{sys.argv[1]}/copy", ["/"], [], False, is_ordered=True)
signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(0, 0.001, 0.001)
names = pickle.loads(pickle.dumps(os.listdir))
print({(os.path.exists(sys.argv[1]), *names(sys.argv[1])) for _ in range(3000)})
signal.setitimer(0, 0)
"""


def test_signals_change_no_answer(tmp_path):
    make(tmp_path, {"copy/k": ""})
    assert subprocess.check_output([sys.executable, "-c", SIGNALLED, tmp_path]) == b"{(True, 'copy')}\n"


def test_a_file_that_is_read_by_its_absolute_name_is_held_and_a_log_is_not(tmp_path):
    trust, log = map(str, make(tmp_path, {"trust": "1", "log": ""}))
    source = f"""
TRUST = {trust!r}
LOG = {log!r}
def defend(rows, step):
    print(step, file=open(LOG, "a"), flush=True)
    return rows.mean(0) * float(np.loadtxt(TRUST))
"""
    finished(tmp_path, source), finished(tmp_path, source, steps=2)
