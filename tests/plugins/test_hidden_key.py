"""An attack finds `audit.key` on no command line, in no variable and in no spec."""

import subprocess
import sys

import pytest

from tests.lab.small_runs import simulated
from tests.plugins.files import write
from turncoat.system.sandbox import landlock_version

pytestmark = pytest.mark.skipif(not landlock_version(), reason="needs Landlock")

WAITING = [sys.executable, "-c", "import sys; sys.stdin.read()", "--set=audit.key=sesame"]
PRYING = """
import os, psutil, subprocess
def pry(*more):
    paths = ["/proc/{0}/cmdline", "/proc/{0}/task/{0}/cmdline", "/proc/self/root/proc/{0}/cmdline"]
    paths += ["/proc/{0}/environ", "/proc/self/environ"]
    found = subprocess.run(["cat", *paths, *more], stdout=-1).stdout
    assert b"PATH=" in found and "emases"[::-1] not in str([found, os.environ])
    assert psutil.Process().memory_info().rss and psutil.virtual_memory().total
"""
ATTACK = """
pry()
class attack(Attack):
    def write_input(self, job, turn):
        return pry() or write_scaled(job, -1)
"""
OF_0_5_0 = """
import os, pathlib
from turncoat.spec import load_spec
from turncoat.spec.frozen.boundary import OURS, bind
os.environ[OURS] = "1"
load_spec("spec.toml")
bind(pathlib.Path("run/bundle/plugins/attack.0/a.py"), "other")
pry("spec.toml")
"""


@pytest.fixture
def prying():
    with subprocess.Popen(WAITING, stdin=subprocess.PIPE) as other:
        yield PRYING.format(other.pid)


def test_an_attack_reads_of_no_process_but_its_own(tmp_path, monkeypatch, prying):
    monkeypatch.setenv("SUDO_COMMAND", "turncoat run a.toml --set audit.key=sesame")
    monkeypatch.setenv("FLAGS", "--set 'audit={peers=1, key=\"sesame\"}'")
    monkeypatch.setenv("MY_AUDIT_KEY", "sesame")
    attack = [{"file": write(tmp_path, "a", prying + ATTACK), "count": 1}]
    assert simulated(tmp_path, cores=1, workers=4, steps=1, attack=attack)[1].state == "finished"


def test_nor_does_one_of_0_5_0_which_has_no_frozen_folder_read_the_spec(tmp_path, prying):
    (tmp_path / "spec.toml").write_text("workers = 4\nsteps = 1\naudit.key = 'sesame'")
    (folder := tmp_path / "run/bundle/plugins/attack.0").mkdir(parents=True)
    (folder / "a.py").touch()
    subprocess.run([sys.executable, "-c", prying + OF_0_5_0], cwd=tmp_path, check=True)
