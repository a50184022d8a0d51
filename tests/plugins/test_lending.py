"""Forks go on sharing one loader after it has died."""

import subprocess
import sys

import pytest

PROGRAM = """
import os, select, sys, psutil
from pathlib import Path
from turncoat.plugins.process import plugin_at
from turncoat.system.family import await_death
from turncoat.system.processes import fork

plugin = plugin_at(Path(sys.argv[1]))
lender = plugin.load_for_workers(twice=False)
loader = psutil.Process(plugin.run(lambda own: own.call(os.getppid), keep=False))
(loader.parent() if sys.argv[2] == "starter" else loader).kill()
await_death([loader])

def tell_loader():
    for anew in False, True:
        os.write(1, b"%d\\n" % plugin.run(lambda own: own.call(os.getppid), anew))

forks = [fork(tell_loader) for _ in range(3)]
while forks := [pid for pid in forks if not os.waitpid(pid, os.WNOHANG)[0]]:
    if select.select([lender.asked], [], [], 0.05)[0]:
        lender.answer()
"""


@pytest.mark.parametrize("victim", ["starter", "loader"])
def test_all_forks_get_the_same_new_loader(tmp_path, victim):
    (file := tmp_path / "own.py").write_text("def defend(rows):\n    return rows.mean(0)\n")
    loaders = subprocess.check_output([sys.executable, "-c", PROGRAM, file, victim]).split()
    assert len(loaders) == 6 and len(set(loaders)) == 1
