"""A file that a plug-in reads is stored with the run, and no other contents ever take its place."""

import json
import os
import shutil
from pathlib import Path

import numpy as np
import pytest
import torch

import turncoat
from tests.lab.small_runs import small_spec
from tests.plugins.files import write
from turncoat.bundle.identity import experiment_of
from turncoat.bundle.read_files import contents_read
from turncoat.protocol.manifest import read_manifest
from turncoat.replay.branching import Fork
from turncoat.report.labels import place_runs
from turncoat.report.runs import read_run
from turncoat.simulate.command import simulate
from turncoat.spec import PluginError, SpecError
from turncoat.system import pins

DEFENSE = "def defend(rows):\n    return rows.mean(0) * float(open({!r}).read())"
ATTACK = """
from pathlib import Path
class Mine(CraftedAttack):
    table: str = ""
    def craft(self, view):
        return view.mean * float(Path(self.table).read_text())
attack = Mine
"""
MODEL = """
def build(shape, classes):
    class Scaled(nn.Linear):
        def forward(self, x):
            return super().forward(x) * float(np.load(os.path.join({!r}, "scale.npy")))
    return Scaled(shape[0], classes)
"""


@pytest.mark.cluster
def test_a_run_verifies_and_goes_on_whatever_becomes_of_the_files(experiment):
    folder = experiment.spec.parent
    files = factor, table, scale = [folder / name for name in ("factor", "table", "scale.npy")]
    factor.write_text("1.5"), table.write_text("-2"), np.save(scale, 0.5)
    write(folder, "d", DEFENSE.format(str(factor))), write(folder, "m", MODEL.format(str(folder)))
    experiment.add(f"[[attack]]\nfile = '{write(folder, 'a', ATTACK)}'\ncount = 2\ntable = '{table}'")
    flags = "--set=model={file='m.py'}", "--set=defense={file='d.py'}", "--set=exchange.late='wait'"
    expected = experiment.simulated_hash(*flags, "--set=steps=3")
    experiment.run(*flags, "--set=steps=2", "--machines=1")
    factor.write_text("2"), table.write_text("3"), np.save(scale, 4.0)
    assert turncoat.Run(experiment.out).verify([1, 2])
    said = experiment.run(*flags, "--set=steps=3", "--machines=1", code=2)
    assert f"{factor}: is read by a plug-in, and has other contents" in said
    for file in files:
        file.unlink()
    experiment.run(*flags, "--set=steps=3", "--machines=1")
    assert experiment.read("summary")["model_hash"] == expected


def defended(folder, source, out="run", **keys):
    spec = small_spec(folder, **{"steps": 1, "defense": {"file": write(folder, "d", source)}} | keys)
    return simulate(spec, folder, folder / out, cores=1)


def experiments(folder, *outs):
    return len(set(place_runs([read_run(folder / out) for out in outs])))


@pytest.mark.parametrize("size", [1, pins.MAX_COPIED_BYTES + 1])
def test_other_contents_make_another_experiment(tmp_path, size):
    source = DEFENSE.format(str(factor := tmp_path / "factor")).replace("read()", "read(1)")
    for text in "12":
        factor.write_text(text)
        os.truncate(factor, size)
        defended(tmp_path, source, text)
    assert experiments(tmp_path, "1", "2") == 2
    bundles = [tmp_path / out / "bundle" for out in "12"]
    assert len({experiment_of(read_manifest(each)[0], contents_read(each)) for each in bundles}) == 2
    with pytest.raises(SpecError, match="has other contents"):
        defended(tmp_path, source, "1")


def test_the_files_of_attacks_tell_only_the_attacks_apart(tmp_path):
    for out, (name, text) in enumerate([("weak", "1"), ("strong", "-3"), ("strong", "-4")]):
        (tmp_path / name).write_text(text)
        attack = [{"file": write(tmp_path, "a", ATTACK), "count": 2, "table": str(tmp_path / name)}]
        simulate(small_spec(tmp_path, steps=1, attack=attack), tmp_path, tmp_path / str(out), cores=1)
    places = place_runs([read_run(tmp_path / out) for out in "012"])
    assert len({place.attack for place in places}) == 3 and not any(place.variant for place in places)


def test_a_file_that_is_opened_for_update_and_never_written_is_pinned(tmp_path):
    (factor := tmp_path / "factor").write_bytes(b"1")
    source = f"K = float(np.memmap({str(factor)!r})[0])\ndef defend(rows): return rows.mean(0) / K"
    defended(tmp_path, source)
    factor.write_bytes(b"2")
    with pytest.raises(SpecError, match="has other contents"):
        defended(tmp_path, source, steps=2)


def test_one_name_in_the_folders_of_two_plug_ins_is_two_files(tmp_path):
    tops = []
    for text in "12":
        (folder := tmp_path / text).mkdir(), (folder / "factor").write_text(text)
        tops.append(f"os.chdir({str(folder)!r})\nassert open('factor').read() == {text!r}\n")
    model = write(tmp_path, "m", tops[0] + "def build(shape, classes): return nn.Linear(shape[0], classes)")
    source = tops[1] + "def defend(rows): return rows.mean(0)"
    assert defended(tmp_path, source, model={"file": model}).state == "finished"
    (tmp_path / "2/factor").write_text("3")
    assert turncoat.Run(tmp_path / "run").verify([1])
    with pytest.raises(SpecError, match="2/factor: is read by a plug-in"):
        defended(tmp_path, source, model={"file": model})


def test_an_optional_file_stays_missing_for_the_run_that_lacked_it(tmp_path):
    source = f"""
try:
    K = float(open({str(factor := tmp_path / "factor")!r}).read())
except FileNotFoundError:
    K = 1
def defend(rows): return K * rows.mean(0)
"""
    defended(tmp_path, source, "without")
    factor.write_text("2")
    defended(tmp_path, source, "with")
    assert experiments(tmp_path, "without", "with") == 2
    assert turncoat.Run(tmp_path / "without").verify([1])
    with pytest.raises(SpecError, match="has other contents"):
        defended(tmp_path, source, "without")


def test_a_branch_is_refused_if_a_file_of_its_model_has_changed(tmp_path):
    np.save(tmp_path / "scale.npy", 0.5)
    spec = small_spec(tmp_path, steps=1, model={"file": write(tmp_path, "m", MODEL.format(str(tmp_path)))})
    simulate(spec, tmp_path, tmp_path / "run", cores=1)
    np.save(tmp_path / "scale.npy", 2.0)
    with pytest.raises(SpecError, match=r"scale\.npy, which a plug-in reads, has changed"):
        simulate(spec, tmp_path, tmp_path / "branch", cores=1, fork=Fork(tmp_path / "run", 1))


def test_a_copy_of_a_project_is_held_to_its_own_files(tmp_path, monkeypatch):
    (first := tmp_path / "first").mkdir(), (first / "factor").write_text("1")
    monkeypatch.chdir(first)
    defended(first, DEFENSE.format("factor"))
    monkeypatch.chdir(second := shutil.copytree(first, tmp_path / "second"))
    (second / "factor").write_text("2")
    with pytest.raises(SpecError, match="second/factor: is read by a plug-in"):
        defended(second, DEFENSE.format("factor"))
    assert defended(monkeypatch.chdir(first) or first, DEFENSE.format("factor")).state == "finished"


@pytest.mark.cluster
def test_a_file_whose_name_a_step_computes_is_stored(experiment):
    folder = experiment.spec.parent
    (factor := folder / "factor.1").write_text("1.5")
    source = DEFENSE.format(str(folder)).replace(").read", " + '/factor.%d' % len('1')).read")
    flags = f"--set=defense={{file='{write(folder, 'd', source)}'}}", "--set=exchange.late='wait'"
    expected = experiment.simulated_hash(*flags, "--set=steps=3")
    experiment.run(*flags, "--set=steps=2", "--machines=1")
    factor.write_text("2")
    assert turncoat.Run(experiment.out).verify([2])
    assert turncoat.Run(experiment.out.with_name("simulated")).verify([3])
    assert f"{factor}: is read by a plug-in" in experiment.run(*flags, "--set=steps=3", code=2)
    factor.unlink()
    experiment.run(*flags, "--set=steps=3")
    assert experiment.read("summary")["model_hash"] == expected


@pytest.mark.parametrize("at_top", [True, False])
def test_imported_code_is_pinned(tmp_path, capsys, at_top):
    (helper := tmp_path / "own_helper.py").write_text("K = 2")
    top = f"import sys; sys.path.insert(0, {str(tmp_path)!r})\n" + "import own_helper\n" * at_top
    source = top + "def defend(rows):\n    import own_helper\n    return own_helper.K * rows.mean(0)"
    defended(tmp_path, source)
    helper.write_text("K = 2  # as before")
    assert turncoat.Run(tmp_path / "run").verify([1])
    helper.write_text("K = 30")
    assert not turncoat.Run(tmp_path / "run").verify([1])
    assert f"{helper}, which a plug-in reads, has changed" in capsys.readouterr().out
    with pytest.raises(SpecError, match=r"own_helper\.py: is read by a plug-in"):
        defended(tmp_path, source, steps=2)


def test_a_cache_keeps_no_seeds_apart_and_may_be_deleted(tmp_path):
    source = f"""
CACHE = {str(cache := tmp_path / "cache.pt")!r}
def defend(rows):
    if not os.path.exists(CACHE):
        torch.save(torch.tensor(2.0), CACHE)
    return float(torch.load(CACHE)) * rows.mean(0)
"""
    for seed in (1, 2):
        defended(tmp_path, source, str(seed), seed=seed)
    assert experiments(tmp_path, "1", "2") == 1
    cache.unlink()
    assert defended(tmp_path, source, "2", seed=2, steps=2).state == "finished"


@pytest.mark.parametrize(
    ("save", "load"),
    [
        ("torch.load(FILE), torch.save(step, FILE)", "torch.load(FILE)"),
        ("os.system(f'echo {step} > {FILE}')", "int(open(FILE).read())"),
    ],
    ids=["PyTorch", "another program"],
)
def test_a_plug_in_reads_back_what_native_code_has_written_for_it(tmp_path, save, load):
    torch.save(0, file := tmp_path / "scratch")
    source = f"""
FILE = {str(file)!r}
def defend(rows, step):
    {save}
    assert {load} == step
    return rows.mean(0)
"""
    assert defended(tmp_path, source, steps=2).state == "finished"


def test_few_of_many_small_files_are_copied_and_all_are_pinned(tmp_path):
    for number in range(count := pins.MAX_COPIES + 5):
        (tmp_path / f"{number}.txt").write_text(str(number))
    top = f"K = sum(int(open({str(tmp_path)!r} + f'/{{n}}.txt').read()) for n in range({count}))"
    defended(tmp_path, top + "\ndef defend(rows): return rows.mean(0) / K")
    assert len(contents_read(tmp_path / "run/bundle")) == count
    assert len(list((tmp_path / "run/bundle/read").iterdir())) == pins.MAX_COPIES + 1


def test_a_plug_in_cannot_go_on_by_catching_a_refusal(tmp_path):
    (factor := tmp_path / "factor").write_text("2")
    source = f"""
def defend(rows, step):
    if step == 2:
        os.system("echo 3 > {factor}")
    try:
        return float(np.loadtxt({str(factor)!r})) * rows.mean(0)
    except Exception:
        return rows.mean(0)
"""
    summary = defended(tmp_path, source, steps=2)
    assert summary.steps == 1 and f"{factor}, which a plug-in reads, has changed" in summary.reason


def test_a_plug_ins_own_log_is_not_frozen(tmp_path):
    (log := tmp_path / "log").write_text("[]")
    source = f"""
import json
def defend(rows, step):
    steps = json.load(open({str(log)!r}))
    with open({str(log)!r}, "w") as file:
        json.dump(steps + [step], file)
    return rows.mean(0)
"""
    spec = small_spec(tmp_path, steps=2, defense={"file": write(tmp_path, "d", source)})
    simulate(spec, tmp_path, tmp_path / "run", cores=1)
    assert set(json.loads(log.read_text())) == {1, 2}


def test_a_file_that_cannot_be_given_from_the_run_must_be_as_it_was(tmp_path, capsys):
    (factor := tmp_path / "factor").write_text("1")
    source = DEFENSE.format(str(factor)).replace("open(", "np.loadtxt(").replace(".read()", "")
    spec = small_spec(tmp_path, steps=1, defense={"file": write(tmp_path, "d", source)})
    simulate(spec, tmp_path, tmp_path / "run", cores=1)
    factor.write_text("2")
    assert not turncoat.Run(tmp_path / "run").verify([1])
    copy = tmp_path / "run/bundle/read" / contents_read(tmp_path / "run/bundle")[str(factor)]
    assert f"has changed since the run began. Restore it from {copy}" in capsys.readouterr().out
    factor.write_bytes(copy.read_bytes())
    assert turncoat.Run(tmp_path / "run").verify([1])


@pytest.mark.parametrize(
    "source",
    [
        "HEADER = open(LOG).readline()\ndef log(line): print(line, file=open(LOG, 'a'), flush=True)",
        "import logging\nopen(__file__).read()\ndef log(line): logging.FileHandler(LOG, 'w').close()",
    ],
    ids=["appended", "written anew"],
)
def test_a_log_from_an_earlier_run_stops_no_extension(tmp_path, source):
    (log := tmp_path / "log").write_text("step\n")
    source = f"LOG = {str(log)!r}\n{source}\ndef defend(rows, step): return log(step) or rows.mean(0)"
    for steps in (1, 2):
        spec = small_spec(tmp_path, steps=steps, defense={"file": write(tmp_path, "d", source)})
        assert simulate(spec, tmp_path, tmp_path / "run", cores=1).state == "finished"
    assert log.read_text() != "step\n" and not contents_read(tmp_path / "run/bundle")


def test_a_plug_in_that_writes_a_log_has_its_other_files_stored(tmp_path):
    (factor := tmp_path / "factor").write_text("1"), (tmp_path / "factor.log").write_text("")
    source = DEFENSE.format(str(factor)) + f"\nLOG = open({str(factor)!r} + '.log', 'a')"
    defended(tmp_path, source)
    assert list(contents_read(tmp_path / "run/bundle")) == [str(factor)]


@pytest.mark.parametrize(
    "use",
    ["K = factor()\ndef defend(rows): return K", "def defend(rows): return factor()"],
    ids=["top", "step"],
)
def test_a_plug_in_that_asks_whether_its_file_exists_never_goes_on_without_it(tmp_path, capsys, use):
    (factor := tmp_path / "factor").write_text("2")
    source = f"""
def factor(): return float(open({str(factor)!r}).read()) if os.path.exists({str(factor)!r}) else 1
{use} * rows.mean(0)
"""
    defended(tmp_path, source)
    factor.unlink()
    gone = f"{factor}, which a plug-in reads, is gone. Restore it from "
    assert not turncoat.Run(tmp_path / "run").verify([1]) and gone in capsys.readouterr().out
    try:
        said = defended(tmp_path, source, steps=2).reason
    except PluginError as error:
        said = str(error)
    assert gone in said
    factor.write_bytes(Path(said.partition(gone)[2].rstrip(".")).read_bytes())
    assert defended(tmp_path, source, steps=2).state == "finished"
    assert turncoat.Run(tmp_path / "run").verify([2])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only `open` knows of the run's copies")
def test_a_plug_in_that_asks_whether_its_file_exists_gets_the_copy(tmp_path):
    (factor := tmp_path / "factor").write_text("2")
    source = f"""
K = float(open({str(factor)!r}).read()) if os.path.exists({str(factor)!r}) else 1
def defend(rows): return K * rows.mean(0)
"""
    defended(tmp_path, source)
    factor.unlink()
    assert turncoat.Run(tmp_path / "run").verify([1])


def test_neither_bytecode_nor_a_namesake_in_a_temporary_folder_unpins_a_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("factor").write_text("2"), Path("own_helper.py").write_text("K = 2")
    source = f"""
import shutil, sys, tempfile
sys.path.insert(0, {str(tmp_path)!r})
with tempfile.TemporaryDirectory() as folder:
    shutil.copy("factor", folder)
def defend(rows):
    sys.dont_write_bytecode = False
    import own_helper
    return rows.mean(0)
"""
    defended(tmp_path, source)
    assert list(tmp_path.glob("__pycache__/own_helper.*"))
    assert set(contents_read(tmp_path / "run/bundle")) == {"factor", str(tmp_path / "own_helper.py")}


def test_a_path_that_climbs_out_of_a_link_gets_the_file_that_it_leads_to(tmp_path):
    (code := tmp_path / "project/code").mkdir(parents=True), (tmp_path / "link").symlink_to(code)
    code.with_name("factor").write_text("1"), (tmp_path / "factor").write_text("no number")
    assert defended(tmp_path, DEFENSE.format(f"{tmp_path}/link/../factor")).state == "finished"


def test_what_a_helper_read_as_the_check_imported_it_is_pinned_but_not_what_it_wrote(tmp_path):
    (factor := tmp_path / "factor").write_text("1")
    (helper := tmp_path / "common.py").write_text(f"""
from pathlib import Path
K = float(Path({str(factor)!r}).read_text())
(log := Path({str(tmp_path / "log")!r})).write_text("imported"), log.read_text()
""")
    top = f"import sys; sys.path.insert(0, {str(tmp_path)!r}); import common"
    defended(tmp_path, f"{top}\ndef defend(rows): return common.K * rows.mean(0)", "out")
    assert contents_read(tmp_path / "out" / "bundle").keys() == {str(factor), str(helper)}
