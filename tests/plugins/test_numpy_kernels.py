"""A plug-in's NumPy has the same kernels whatever the shell says. A run of 0.5.0 keeps the shell's."""

import os
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from tests.defenses.test_recomputing import EDITION_OF_0_5
from tests.lab.small_runs import CORES, small_spec, verdict
from tests.spec.test_flaws import prepared
from turncoat.kernels import isa
from turncoat.launch import local
from turncoat.replay.branching import Fork
from turncoat.replay.rebuild import state_after
from turncoat.simulate.command import simulate

pytestmark = pytest.mark.skipif("avx2" not in isa.available(), reason="there is one set of kernels")

KERNELS = """
import zlib
import numpy as np

def kernels():
    a = np.random.default_rng(0).random((64, 300))
    return zlib.crc32(b"".join(x.tobytes() for x in (a @ a.T, np.exp(a), np.argsort(a.round(1)))))
"""
PLUGINS = {
    "data": "def load():\n    CHECK\n    return {'x': np.eye(40, 8, dtype='f'), 'y': np.arange(40) % 2}",
    "model": "import torch\ndef build(shape, classes):\n    CHECK\n    return torch.nn.Linear(8, classes)",
    "optimizer": "def update(model, gradient, slots, rate):\n    CHECK\n    return model - rate * gradient",
    "defense": "def defend(rows):\n    CHECK\n    return rows.mean(0)",
}


def use_shell(monkeypatch, core, has_avx2):
    """Returns what a program of this shell computes."""
    found = np.show_config("dicts")["SIMD Extensions"]["found"]
    off = [name for name in found if not has_avx2 or "AVX512" in name or name == "X86_V4"]
    monkeypatch.setenv("OPENBLAS_CORETYPE", core)
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    monkeypatch.setenv("NPY_DISABLE_CPU_FEATURES", " ".join(off))
    return int(subprocess.check_output([sys.executable, "-c", f"{KERNELS}print(kernels())"], env=os.environ))


def spec_that_needs(base, kernels):
    for kind, source in PLUGINS.items():
        (base / f"{kind}.py").write_text(KERNELS + source.replace("CHECK", f"assert kernels() == {kernels}"))
    plugins = {kind: {"file": f"{kind}.py"} for kind in PLUGINS}
    return small_spec(base, workers=4, steps=2, exchange={"late": "wait"}, **plugins)


@pytest.mark.parametrize("shell", ["old", "enabling", "silent"])
def test_a_new_run_has_the_kernels_of_avx2(tmp_path, monkeypatch, shell):
    spec = spec_that_needs(tmp_path, use_shell(monkeypatch, "Haswell", has_avx2=True))
    use_shell(monkeypatch, "Nehalem", has_avx2=False)
    if shell != "old":
        monkeypatch.delenv("OPENBLAS_CORETYPE")
        monkeypatch.delenv("NPY_DISABLE_CPU_FEATURES")
    if shell == "enabling":
        monkeypatch.setenv(
            "NPY_ENABLE_CPU_FEATURES", np.show_config("dicts")["SIMD Extensions"]["baseline"][0]
        )
    assert simulate(spec, tmp_path, tmp_path / "run", cores=CORES).state == "finished"


def test_an_earlier_simulation_is_extended_verified_and_branched_with_the_shells(tmp_path, monkeypatch):
    spec, run = spec_that_needs(tmp_path, use_shell(monkeypatch, "Nehalem", has_avx2=False)), tmp_path / "run"
    simulate(replace(spec, flaws=["unpinned_numpy"]), tmp_path, run, cores=CORES)
    longer = simulate(replace(spec, steps=4), tmp_path, run, cores=CORES)
    branch = simulate(spec, tmp_path, tmp_path / "branch", cores=CORES, fork=Fork(run, 2))
    assert (longer.state, longer.model_hash) == ("finished", branch.model_hash)
    assert verdict(run, [1, 4])[0] and state_after(run, 3).any()


@pytest.mark.cluster
def test_an_earlier_run_is_extended_and_an_earlier_job_prepared_with_the_shells(tmp_path, monkeypatch):
    spec, run = spec_that_needs(tmp_path, use_shell(monkeypatch, "Nehalem", has_avx2=False)), tmp_path / "run"
    local.run(replace(spec, flaws=["unpinned_numpy"]), tmp_path, run, 1)
    summary = local.run(replace(spec, steps=4), tmp_path, run, 1)
    assert (summary.state, summary.steps) == ("finished", 4) and summary.accuracy is not None
    assert prepared(tmp_path, spec, defaults_of_0_4=True, edition=EDITION_OF_0_5).is_dir()
