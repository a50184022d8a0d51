"""A plug-in sees its author's files as they were when the run was made, or is told what it lacks."""

import shutil
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.numpy import save_file

import turncoat
from tests.lab.small_runs import small_spec
from tests.plugins.files import UNNOTED, write
from turncoat.replay.branching import Fork
from turncoat.simulate.command import simulate
from turncoat.spec import PluginError, SpecError

HERE = "from pathlib import Path; HERE = Path(__file__).parent"
IN_A_STEP = "def defend(rows, step):\n    return rows.mean(0) * float({})"
AT_THE_TOP = "K = float({})\ndef defend(rows): return K * rows.mean(0)"
NATIVE = "__import__('safetensors.numpy').numpy.load_file({!r})['k'][0]"
MODEL = """
def build(shape, classes):
    class Scaled(nn.Linear):
        def forward(self, x):
            return super().forward(x) * float({})
    return Scaled(shape[0], classes)
"""


def outcome(folder, source, out="run", table="defense", cores=1, **keys):
    """The summary, or the words of the refusal."""
    spec = small_spec(
        folder, **{"steps": 1, "workers": 4, table: {"file": write(folder, "d", source, HERE)}} | keys
    )
    try:
        summary = simulate(spec, folder, folder / out, cores=cores)
    except (PluginError, SpecError) as error:
        return str(error)
    return summary if summary.state == "finished" else summary.reason


def finished(*arguments, **keys):
    summary = outcome(*arguments, **keys)
    assert not isinstance(summary, str), summary
    return summary.model_hash


def make(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    return [folder / name for name in files]


def test_every_way_to_import_a_neighbour_works_and_outlasts_it(tmp_path):
    modules = {
        "layers.py": "from nets.deep import A",
        "nets/__init__.py": "",
        "nets/deep.py": "from .wide import A",
        "nets/wide.py": "A = 2",
        "late.py": "B = 3",
        "named.py": "C = 5",
        "computed7.py": "D = 7",
        "lib/far.py": "E = 11",
    }
    files = make(tmp_path, modules)
    source = f"""
import importlib, sys
sys.path.insert(0, {str(tmp_path / "lib")!r})
from layers import A
from far import E
D = importlib.import_module("computed" + str(7)).D
def defend(rows):
    from late import B
    return rows.mean(0) * (A * B * importlib.import_module("named").C * D * E / 2310)
"""
    assert finished(tmp_path, source) == finished(tmp_path, IN_A_STEP.format(1), "plain")
    files[4].write_text("B = 30")
    assert "late.py: is read by a plug-in, and has other contents" in outcome(tmp_path, source, steps=2)
    files[4].unlink(), files[0].unlink(), shutil.rmtree(tmp_path / "nets"), shutil.rmtree(tmp_path / "lib")
    finished(tmp_path, source, steps=2)
    assert turncoat.Run(tmp_path / "run").verify([1, 2])


def test_a_plug_in_in_a_package_imports_relatively(tmp_path):
    make(tmp_path, {"pkg/rule.py": "from .k import K\n" + IN_A_STEP.format("K"), "pkg/k.py": "K = 1"})
    finished(tmp_path, "", defense={"file": "pkg/rule.py"})


@pytest.mark.cluster
def test_a_run_verifies_and_goes_on_whatever_becomes_of_the_files(experiment):
    folder = experiment.spec.parent
    factor, table = make(folder, {"factor": "1.5", "tables/1": "-2"})
    save_file({"k": np.array([0.5])}, scale := folder / "scale.safetensors")
    write(folder, "d", AT_THE_TOP.format(f"np.loadtxt({str(factor)!r})"))
    write(folder, "m", MODEL.format(NATIVE.format("scale.safetensors")))
    hook = "def craft(self, view): return view.mean * float(next(HERE.glob('tables/*')).read_text())"
    write(folder, "a", f"class attack(CraftedAttack):\n {hook}", HERE)
    experiment.add("[[attack]]\nfile = 'a.py'\ncount = 2")
    sets = "model={file='m.py'}", "defense={file='d.py'}", "exchange.late='wait'", "files=['tables']"
    flags = [f"--set={each}" for each in sets]
    expected = experiment.simulated_hash(*flags, "--set=steps=3")
    experiment.run(*flags, "--set=steps=2", "--machines=1")
    factor.write_text("2"), table.write_text("3"), save_file({"k": np.array([4.0])}, scale)
    assert turncoat.Run(experiment.out).verify([1, 2])
    said = experiment.run(*flags, "--set=steps=3", "--machines=1", code=2)
    assert f"{factor}: is read by a plug-in, and has other contents" in said
    factor.unlink(), scale.unlink(), shutil.rmtree(table.parent)
    experiment.run(*flags, "--set=steps=3", "--machines=1")
    assert experiment.read("summary")["model_hash"] == expected
    assert not (experiment.out / "scratch").exists()


READS = {  # by names that are computed, or the files would be held unasked
    "relative": "np.loadtxt('SUB/k'.lower())",
    "absolute": "open(FOLDER + '/SUB/k'.lower()).read()",
    "looked for": "(HERE / 'SUB/k'.lower()).read_text() if (HERE / 'SUB/k'.lower()).exists() else 1",
    "globbed": "sum(float(each.read_text()) for each in HERE.rglob('k'))",
    "caught": "caught()",
    "thread": "ThreadPoolExecutor(1).submit(caught).result()",
    "native": NATIVE.replace("{!r}", "'SUB/k.safetensors'.lower()"),
}
HELPERS = """
from concurrent.futures import ThreadPoolExecutor
def caught():
    try:
        return open("SUB/k".lower()).read()
    except Exception:
        return 1
"""


@pytest.mark.parametrize("way", READS)
def test_a_step_that_reads_another_file_is_told_what_to_add_and_that_mends_it(tmp_path, way):
    make(tmp_path, {"sub/k": "2"}), save_file({"k": np.array([2.0])}, tmp_path / "sub/k.safetensors")
    source = f"FOLDER = {str(tmp_path)!r}{HELPERS}" + IN_A_STEP.format(f"1 if step < 2 else {READS[way]}")
    name = "sub/k.safetensors" if way == "native" else "sub/k"
    said = outcome(tmp_path, source, steps=2)
    assert f'"{name}"' in said and "to the spec's `files`" in said
    finished(tmp_path, source, "mended", steps=2, files=[name])


@pytest.mark.parametrize(
    "read", ["open({!r}).read()", "os.path.exists(HERE / '../k') and open('../k').read()"]
)
def test_a_file_elsewhere_is_refused_by_the_check_until_it_is_named(tmp_path, read):
    [file] = make(tmp_path, {"k": "2"})
    (folder := tmp_path / "project").mkdir()
    source = AT_THE_TOP.format(read.format(str(file)))
    assert 'Add "../k" to the spec\'s `files`' in outcome(folder, source)
    finished(folder, source, files=["../k"])
    file.write_text("3")
    assert turncoat.Run(folder / "run").verify([1])


def test_native_code_and_other_programs_read_no_file_elsewhere(tmp_path, tmp_path_factory):
    [file] = make(tmp_path_factory.mktemp("far"), {"k": "2"})
    fails = f"__import__('ctypes').CDLL(None).open({bytes(file)!r}, 0) < 0 and os.system('cat {file}')"
    finished(tmp_path, f"{UNNOTED}\nassert {fails}\n" + IN_A_STEP.format(1))


def test_a_file_in_the_commands_folder_does_not_look_absent(tmp_path, tmp_path_factory, monkeypatch):
    monkeypatch.chdir(make(tmp_path_factory.mktemp("far"), {"k": "2"})[0].parent)
    assert "starts at the spec's folder" in outcome(tmp_path, AT_THE_TOP.format("1 + os.path.exists('k')"))


def test_a_folder_too_large_to_list_does_not_look_empty(tmp_path):
    make(tmp_path, {f"many/{number}": "" for number in range(2001)})
    assert 'Add "many"' in outcome(tmp_path, AT_THE_TOP.format("1 + len(list(HERE.glob('many/*')))"))
    assert "at most 2,000 files" in outcome(tmp_path, IN_A_STEP.format(1), files=["many"])


@pytest.mark.parametrize("is_there", [True, False])
def test_a_file_that_appears_or_goes_later_changes_nothing(tmp_path, is_there):
    flag = tmp_path / "flag"
    flag.touch() if is_there else None
    source = IN_A_STEP.format(
        f"1 + os.path.exists({str(flag)!r}) + 2 * os.path.exists('flag') + 4 * len(list(HERE.glob('fl*')))"
    )
    assert finished(tmp_path, source) == finished(tmp_path, IN_A_STEP.format(1 + 7 * is_there), "plain")
    flag.unlink() if is_there else flag.touch()
    assert turncoat.Run(tmp_path / "run").verify([1])


def test_a_copy_of_a_project_is_held_to_its_own_files(tmp_path):
    make(first := tmp_path / "first", {"k": "1"})
    finished(first, source := AT_THE_TOP.format("np.memmap('k')[0] / 49"))
    (shutil.copytree(first, second := tmp_path / "second") / "k").write_text("2")
    assert "second/k: is read by a plug-in" in outcome(second, source)
    finished(first, source)


def test_a_branch_is_refused_if_a_file_of_its_model_has_changed(tmp_path):
    np.save(tmp_path / "scale.npy", 0.5)
    spec = small_spec(
        tmp_path, steps=1, model={"file": write(tmp_path, "m", MODEL.format("np.load('scale.npy')"))}
    )
    simulate(spec, tmp_path, tmp_path / "run", cores=1)
    simulate(spec, tmp_path, tmp_path / "first", cores=1, fork=Fork(tmp_path / "run", 1))
    np.save(tmp_path / "scale.npy", 2.0)
    with pytest.raises(SpecError, match=r"scale\.npy has changed"):
        simulate(spec, tmp_path, tmp_path / "second", cores=1, fork=Fork(tmp_path / "run", 1))


def test_logs_plots_and_caches_are_written_and_stop_no_extension(tmp_path):
    log, notes = make(tmp_path, {"log": "old\n", "notes": "1"})
    torch.save(0, tmp_path / "native.pt")
    source = f"""
import tempfile
from PIL import Image
NOTES = open("notes").read()
print(NOTES, "more", file=open("notes", "w"), flush=True)
def defend(rows, step):
    print(step, file=open({str(log)!r}, "a"), flush=True)
    print(step, file=open("log", "a"), flush=True)
    Image.new("L", (1, 1)).save({str(tmp_path / "plot.png")!r})
    torch.save(step, "native.pt")
    assert torch.load("native.pt") == step
    if not os.path.exists("cache.npy"):
        np.save("cache.npy", 2.0)
    with tempfile.NamedTemporaryFile() as file:
        open(file.name).read()
    return len(NOTES) * float(np.load("cache.npy")) * rows.mean(0)
"""
    for steps in (1, 2):
        finished(tmp_path, source, steps=steps)
    assert {"old", "1", "2"} == set(log.read_text().split()) and (tmp_path / "plot.png").stat().st_size
    assert notes.read_text() == "1" and not (tmp_path / "cache.npy").exists()
    kept = [file for file in (tmp_path / "run/scratch").rglob("*") if file.is_file()]
    assert {file.name for file in kept} == {"log", "notes", "native.pt", "cache.npy"}


@pytest.mark.parametrize("name", ["spec.toml", "earlier/bundle/manifest.json", "link"])
def test_no_file_with_the_audit_key_is_held_or_read(tmp_path, name):
    finished(tmp_path, IN_A_STEP.format(1), "earlier")
    make(tmp_path, {"spec.toml": "workers = 4\nsteps = 1\n[audit]\nkey = 'a'"})
    (tmp_path / "link").symlink_to("spec.toml")
    assert "accepts no spec, manifest or key" in outcome(tmp_path, IN_A_STEP.format(1), files=[name])
    fails = f"os.system('cat {name}') and os.system('cat {tmp_path / name}')"
    finished(tmp_path, f"{UNNOTED}\nassert {fails}\n" + IN_A_STEP.format(1), files=["."])


@pytest.mark.parametrize("rotten", ["file", "index"])
def test_rot_in_the_frozen_folder_is_never_used_nor_the_plug_ins_error(tmp_path, rotten):
    make(tmp_path, {"k": "1.5"})
    finished(tmp_path, source := AT_THE_TOP.format("open('k').read()"))
    stored = (tmp_path / "run/bundle/frozen").iterdir()
    file = next(each for each in stored if (each.read_text() == "1.5" if rotten == "file" else each.suffix))
    file.write_text(file.read_text().replace("1", "2"))
    with pytest.raises(OSError, match="is not what the run began with"):
        turncoat.aggregate(np.ones((4, 2)), tmp_path / "run/bundle/plugins/defense/d.py")
    assert "Restore that file" in outcome(tmp_path, source, steps=2)


def test_weights_from_a_hubs_cache_are_held_so_that_no_hub_is_needed(tmp_path, tmp_path_factory, monkeypatch):
    monkeypatch.setenv("TORCH_HOME", str(cache := tmp_path_factory.mktemp("cache")))
    torch.save(torch.tensor(0.5), weights := tmp_path_factory.mktemp("hub") / "weights.pt")
    download = f"torch.hub.load_state_dict_from_url({weights.as_uri()!r})"
    fetching = f"""
def fetch(url, to, *_, **__):
    torch.save(torch.tensor(0.5), to) if os.access({str(weights)!r}, os.F_OK) else 1 / 0
torch.hub.download_url_to_file = fetch
"""
    finished(tmp_path, source := fetching + MODEL.format(download), table="model")
    assert Path(cache, "hub/checkpoints/weights.pt").exists()
    shutil.rmtree(cache), weights.unlink()
    finished(tmp_path, source, table="model", steps=2)
    assert turncoat.Run(tmp_path / "run").verify([1, 2])
