"""Ordinary ways to use files give what they would outside a run, or an error that says how to mend it."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from tests.lab.small_runs import small_spec
from tests.plugins.files import write
from tests.plugins.test_frozen_folder import AT_THE_TOP, IN_A_STEP, MODEL, NATIVE, finished, make, outcome
from tests.service.lasting import lasting_cluster
from tests.service.test_submitted_files import held, submitted
from turncoat.bundle.held import contents_held
from turncoat.results.files import read_summary

CAUGHT = f"""
def caught():
    try:
        return {NATIVE.replace("{!r}", "'k' + '.st'")}
    except Exception:
        return 1
"""
WRITES_A_VOCABULARY = """
def load(k):
    Path("vocabulary").write_text(str(k))
    return dict(x=np.random.rand(100, 2), y=np.arange(100) % 2)
"""


@pytest.mark.parametrize("read", ["caught()", "1 + bool(os.system('cat k.s? >/dev/null'))"])
def test_a_native_read_fails_its_call_even_if_the_error_is_swallowed(tmp_path, read):
    save_file({"k": np.array([2.0])}, tmp_path / "k.st")
    source = CAUGHT + IN_A_STEP.format(read)
    assert 'Add "k.st" to the spec\'s `files`, and run it into a new folder' in outcome(tmp_path, source)
    finished(tmp_path, source, "mended", files=["k.st"])


def test_what_a_defense_or_an_attack_mentions_is_held_unasked(tmp_path):
    texts = {"configs/k": "1", "of_settings": "1", "of_attack": "1"}
    files = make(tmp_path, texts | {"other/k": "2", "log": ""})[:3]
    source = """
def defend(rows, name):
    print(file=open("log", "a"))
    return rows.mean(0) * float((HERE / "configs" / "k").read_text()) * float(open(name).read())
"""
    hook = "def craft(self, view): return view.mean * float(open('of_attack').read())"
    attack = {"file": write(tmp_path, "a", f"class attack(CraftedAttack):\n {hook}"), "count": 1}
    tables = {"defense": {"file": "d.py", "name": "d", "table": "of_settings"}, "attack": [attack]}
    finished(tmp_path, source.replace("name", "table"), **tables)
    assert contents_held(tmp_path / "run/bundle").keys() == set(map(str, files))
    assert held(submitted(tmp_path, small_spec(tmp_path, **tables))()).keys() == set(map(str, files))


def test_a_refusal_begins_with_the_advice_and_shows_only_the_plug_ins_frames(tmp_path):
    [file] = make(tmp_path, {"k1": "2"})
    said = outcome(tmp_path, IN_A_STEP.format("open(f'k{step}').read()"))
    assert f'{file} for its plug-ins. Add "k1"' in said.splitlines()[0]
    assert said.count('  File "') == 1 and "in defend" in said


@pytest.mark.parametrize(
    "look", ["len(glob.glob('../k'))", "os.access('../k', os.R_OK)", "os.path.exists('../.k')"]
)
def test_a_file_above_the_folder_never_looks_absent(tmp_path, look):
    make(tmp_path, {"k": "", ".k": "", "project/other": ""})
    source = "import glob\n" + AT_THE_TOP.format(f"1 + {look}")
    assert "k\" to the spec's `files`" in outcome(tmp_path / "project", source)
    finished(tmp_path / "project", source + "\nassert K == 2", files=["../k", "../.k"])


def test_a_hidden_folder_is_seen_and_every_look_gets_the_first_days_answer(tmp_path):
    flag = make(tmp_path, {"flag": "", ".assets/k": "1"})[0]
    source = f"""
assert ".assets" in os.listdir() and [each.read_text() for each in HERE.rglob("k")] == ["1"]
assert os.path.lexists({str(flag)!r}) and os.access({str(flag)!r}, os.F_OK)
assert Path({str(flag)!r}).resolve().name == "flag"
""" + IN_A_STEP.format(1)
    finished(tmp_path, source)
    flag.unlink()
    finished(tmp_path, source, steps=2)


@pytest.mark.parametrize("is_there", [True, False])
def test_a_log_can_be_opened_with_a_plus(tmp_path, is_there):
    log = tmp_path / "log"
    log.touch() if is_there else None
    source = f"LOG = {str(log)!r}\n" + IN_A_STEP.format("print(step, file=open(LOG, 'a+'), flush=True) or 1")
    for steps in (1, 2):
        finished(tmp_path, source, steps=steps)
    assert set(log.read_text().split()) == {"1", "2"}


def test_a_cache_at_an_absolute_path_is_told_to_be_relative(tmp_path):
    cache = str(tmp_path / "k.pt")
    said = outcome(tmp_path, AT_THE_TOP.format(f"torch.save(1, {cache!r}) or torch.load({cache!r})"))
    assert "give it a relative path" in said


def test_a_model_gets_what_the_data_plug_in_has_just_written(tmp_path):
    data = {"file": write(tmp_path, "e", WRITES_A_VOCABULARY, "from pathlib import Path")}
    model = "K = open('vocabulary').read()" + MODEL.format("K")
    for k in "12":
        finished(tmp_path, model, k, "model", data=data | {"k": k})
        assert held(tmp_path / k / "bundle") == {str(tmp_path / "vocabulary"): k}
    tables = {"model": {"file": "d.py"}, "files": ["vocabulary"]}
    prepare = submitted(tmp_path, small_spec(tmp_path, data=data | {"k": 3}, **tables))
    assert held(prepare()) == {str(tmp_path / "vocabulary"): "3"}


def test_a_program_beside_a_plug_in_can_be_run(tmp_path):
    make(tmp_path, {"k.sh": "#!/bin/sh\necho 2"})[0].chmod(0o755)
    model = "K = __import__('subprocess').check_output('./k.sh')" + MODEL.format("K")
    finished(tmp_path, model, table="model")
    assert 'Add "k.sh"' in outcome(tmp_path, IN_A_STEP.format("1 + os.system('./k.s?')"), "unheld")


def test_no_advice_is_to_add_the_spec(tmp_path):
    make(tmp_path, {"spec.toml": "workers = 4\nsteps = 1"})
    said = outcome(tmp_path, AT_THE_TOP.format("len(open('spec.toml').read())"))
    assert "No plug-in may read" in said and "`files`" not in said


def test_a_defense_gets_no_copy_of_the_models_weights(tmp_path):
    np.save(tmp_path / "weights.npy", np.ones(1 << 20))
    model = write(tmp_path, "m", "K = np.load('weights.npy')[0]" + MODEL.format("K"))
    source = IN_A_STEP.format("1 / all(each.stat().st_blocks < 1000 for each in HERE.glob('*.npy'))")
    finished(tmp_path, source, model={"file": model})


@pytest.mark.cluster
def test_a_job_gets_a_file_that_another_program_reads_with_a_default(tmp_path):
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        make(folder := cluster.spec.parent, {"k": "2"})
        model = "K = os.popen('grep 2 k').read() or 1" + MODEL.format("K")
        sets = [f"model={{file='{write(folder, 'm', model)}'}}", "steps=1", "workers=4"]
        expected = cluster.simulated_hash(*(f"--set={each}" for each in sets))
        [job] = cluster.admin.submit(cluster.spec, sets)
        assert cluster.admin.wait(job).state == "finished"
        assert read_summary(cluster.admin.fetch(job, tmp_path / "run")).model_hash == expected
