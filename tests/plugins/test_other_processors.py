"""A machine computes for a run only if it has its bits for the root set and for every plug-in.

A library that gives MKL the other answer about the processor's maker stands in for a second processor.
"""

import os
import platform
import subprocess
import sys

import numpy as np
import pytest

from tests.makers import as_other_maker
from turncoat.training.arithmetic import PINNED
from turncoat.training.probes import ROOT, parts_to_probe, probe_parts, unlike_parts

PRODUCT = """
import torch

def factor():
    draws = torch.Generator().manual_seed(0)
    product = torch.randn(100, 784, generator=draws) @ torch.randn(784, 32, generator=draws)
    return 1 + int(product.view(torch.int32).sum()) % 9973 / 1e5
"""
PARTS = {
    "root": ('[defense]\nname = "fltrust"', ""),
    "defense": ('[defense]\nfile = "own.py"', "def defend(rows):\n    return rows.mean(0) * factor()"),
    "attack": (
        '[[attack]]\nfile = "own.py"\nids = [1]\nfrom_step = 2',
        "from turncoat.lab.attacks import CraftedAttack\n"
        "class attack(CraftedAttack):\n    def craft(self, view):\n        return view.mean * factor()",
    ),
}


@pytest.fixture(scope="session")
def other_maker(tmp_path_factory):
    if platform.machine() != "x86_64":
        pytest.skip("needs MKL")
    other, command = (
        as_other_maker(tmp_path_factory.mktemp("maker")),
        [sys.executable, "-c", PRODUCT + "print(factor())"],
    )
    if len({subprocess.check_output(command, env=os.environ | PINNED | each) for each in ({}, other)}) < 2:
        pytest.skip("the stand-in changes no bit here")
    return other


def with_part(experiment, part):
    table, code = PARTS[part]
    (experiment.spec.parent / "own.py").write_text(PRODUCT + code)
    experiment.add(table)
    return "--set=audit.expel=false", "--set=model.hidden=[500, 32]"


@pytest.mark.parametrize("part", PARTS)
def test_another_processor_neither_refutes_nor_extends_a_run(experiment, other_maker, part):
    simulate = "simulate", experiment.spec, "--out", experiment.out, "--cores=1", *with_part(experiment, part)
    experiment.turncoat(*simulate, "--set=steps=3")
    finished = experiment.read("summary")
    experiment._environment |= other_maker
    assert "probe of" in experiment.turncoat("verify", experiment.out, "--cores=1", code=3)
    assert "probe of" in experiment.turncoat(*simulate, "--set=steps=5", code=2)
    assert experiment.read("summary") == finished


@pytest.mark.cluster
@pytest.mark.parametrize("part", ["root", "attack"])
def test_a_host_on_another_processor_is_turned_away(experiment, other_maker, part):
    flags = *with_part(experiment, part), "--set=optimizer.worker_momentum=0"
    experiment.run(*flags, "--machines=1", "--set=steps=1")
    experiment._environment |= other_maker
    assert "arithmetic differs" in " ".join(experiment.run(*flags, "--set=steps=3", code=1).split())
    assert len(experiment.lines("steps")) == 1


def test_another_release_of_numpy_is_not_taken_for_the_run_s(tmp_path, monkeypatch):
    probes, name = probe_parts(["Python", "NumPy"], tmp_path, 0), f"NumPy {np.__version__}"
    assert not unlike_parts(probes, tmp_path, 0)
    monkeypatch.setattr(np, "__version__", "2.0.9")
    assert unlike_parts(probes, tmp_path, 0) == name


UNPROBED = """
import os
from turncoat.training import arithmetic, probes

if "LD_PRELOAD" in os.environ:
    arithmetic.made_with = lambda gpu="": "another maker's"
else:
    probes.parts_to_probe = lambda *_: []
"""


def test_a_run_without_probes_is_held_to_an_attack_that_rests_in_its_last_step(experiment, other_maker):
    simulate = "simulate", experiment.spec, "--out", experiment.out, *with_part(experiment, "attack")
    simulate += "--cores=1", "--set=attack.0.period=100", "--set=optimizer.worker_momentum=0"
    experiment.plant(UNPROBED)
    experiment.turncoat(*simulate, "--set=steps=30")
    experiment._environment |= other_maker
    assert "comes out otherwise" in experiment.turncoat(*simulate, "--set=steps=32", code=2)


@pytest.mark.parametrize(
    ("text", "needs_pytorch"),
    [
        ("import math\nimport numpy as np\nfrom turncoat.lab.attacks import Attack", False),
        ("def defend(rows):\n    import torch", True),
        ("from helper import rule", True),
        ("from . import rule", True),
        ("import importlib", True),
    ],
)
def test_pytorch_is_probed_unless_a_plug_in_cannot_reach_it(tmp_path, text, needs_pytorch):
    (plugin := tmp_path / "own.py").write_text(text)
    assert parts_to_probe([plugin], 0) == ["Python", "NumPy", *["PyTorch"] * needs_pytorch]
    assert (parts_to_probe([], 0), parts_to_probe([], 100)) == ([], [ROOT])
