"""A model is tried once, for as long as nothing changes that the trial rests on."""

import time

import pytest

from tests.lab.small_runs import simulated, small_spec
from tests.support import eventually
from turncoat import PluginError, SpecError
from turncoat.bundle.bundle import check_spec
from turncoat.process import clean_process

MODEL = """
import os, sys, traceback, torch
import helper

class Net(torch.nn.Linear):
    def forward(self, x):
        if any("stray_state" in at.f_code.co_filename for at, _ in traceback.walk_stack(sys._getframe())):
            print("<tried>", flush=True)
        return super().forward(x.tanh())

def build(shape, classes, keeps=False):
    model = Net(shape[0], classes)
    if keeps or helper.KEEPS or open("k").read() == "1" or os.path.exists("new") or os.listdir("empty"):
        model.view = model.weight.data
    return model
"""


@pytest.fixture
def base(tmp_path):
    (base := tmp_path / "project").mkdir(), (base / "empty").mkdir()
    for name, text in {"model.py": MODEL, "helper.py": "KEEPS = 0", "k": "0"}.items():
        (base / name).write_text(text)
    return base


def test_a_run_with_another_seed_makes_no_trial_and_a_kept_one_changes_no_result(base, capfd, monkeypatch):
    def hash_of(name, seed):
        summary = simulated(base, f"../{name}", workers=4, steps=2, seed=seed, model={"file": "model.py"})[1]
        return summary.model_hash, "".join(capfd.readouterr()).count("<tried>")

    tries = hash_of("first", 1)[1]
    kept, more_tries = hash_of("second", 2)
    assert tries and not more_tries
    base.with_name("a file").touch()
    monkeypatch.setenv("XDG_STATE_HOME", str(base.with_name("a file") / "nowhere"))
    assert hash_of("third", 2) == (kept, 2 * tries)  # in the check, and again for the bundle


def test_any_change_that_the_model_can_see_has_it_tried_again(base, capfd):
    changes = {
        "helper.py": "KEEPS = 1",
        "k": "1",
        "new": "",
        "empty/new": "",
        "model.py": MODEL + "helper.KEEPS = 1",
    }
    spec = small_spec(base, model={"file": "model.py"})
    with clean_process.CleanProcess() as process:
        for name, text in changes.items():
            eventually(
                lambda: time.time() > max(each.stat().st_ctime for each in [base, *base.rglob("*")]) + 0.05
            )
            check_spec(spec, base, process), capfd.readouterr()
            check_spec(spec, base, process)
            assert "<tried>" not in capfd.readouterr().out, name
            before = (base / name).read_text() if (base / name).exists() else None
            (base / name).write_text(text)
            with pytest.raises(SpecError, match="keeps a view"):
                check_spec(spec, base, process)
            (base / name).unlink() if before is None else (base / name).write_text(before)
        with pytest.raises(SpecError, match="keeps a view"):
            check_spec(small_spec(base, model={"file": "model.py", "keeps": True}), base, process)


def test_a_caller_hears_what_it_waits_for(base, monkeypatch):
    monkeypatch.setattr(clean_process, "hearers_of_waits", [(heard := set()).add])
    (base / "helper.py").write_text(f"import time\nKEEPS = time.sleep({4 * clean_process.TICK_S})")
    check_spec(small_spec(base, model={"file": "model.py"}), base)
    assert heard == {"checking the data and the model"}


def test_a_simulation_whose_model_differs_at_each_load_is_refused_and_leaves_no_folder(base):
    source = MODEL.replace("x.tanh()", "x.tanh() + DRAWN") + "DRAWN = int.from_bytes(os.urandom(4)) / 2**32"
    (base / "model.py").write_text(source)
    with pytest.raises(PluginError, match="does not repeat itself"):
        simulated(base, "../run", workers=4, steps=1, model={"file": "model.py"})
    assert not (base.parent / "run").exists()
