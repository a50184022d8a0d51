"""The suite's own plug-in, on a small suite of its own."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.scheduling import UNMARKED

ROOT = Path(__file__).parents[1]
STARTS_ETCD = """
import subprocess, pytest
from turncoat.ledger.quorum.member import check_etcd, find_etcd

def start():
    subprocess.run([find_etcd(), "--data-dir=nowhere", "--version"], env={}, check=True)

@pytest.mark.cluster
def test_marked(): start()

@pytest.mark.cluster
@pytest.mark.quick
def test_chosen(): start()

def test_unmarked(): start()

def test_only_asks(): check_etcd(3)

@pytest.mark.xfail
def test_expected(): start(); assert False
"""
SHARES_CORES = """
import os, pathlib, time, pytest

@pytest.mark.parametrize("turn", range(6))
@pytest.mark.parametrize("cores", [1, pytest.param(2, marks=pytest.mark.cluster)])
def test_it(cores, turn):
    mine = [pathlib.Path(f"{os.getpid()}-{core}.taken") for core in range(cores)]
    for each in mine: each.touch()
    time.sleep(0.05)
    taken = [name for name in os.listdir() if name.endswith(".taken")]
    for each in mine: each.unlink()
    assert len(taken) <= 3
"""


@pytest.fixture
def printed(tmp_path, monkeypatch):
    (tmp_path / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.5.21\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")

    def run(source, *flags):
        (tmp_path / "test_small.py").write_text(source)
        command = [sys.executable, "-m", "pytest", "-c", ROOT / "pyproject.toml", "--rootdir=.", "-rpE"]
        command += ["--basetemp=temporary", *flags, "test_small.py"]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stdout

    return run


def test_a_test_that_starts_etcd_needs_the_mark_and_quick_leaves_out_only_marked_ones(printed):
    said = printed(STARTS_ETCD, "--quick")
    errors = [line.split()[1] for line in said.splitlines() if line.startswith("ERROR")]
    assert errors == ["test_small.py::test_unmarked", "test_small.py::test_expected"], said
    assert UNMARKED in said
    assert "1 deselected" in said and "PASSED test_small.py::test_chosen" in said


def test_no_more_cores_are_booked_than_there_are_workers(printed):
    assert " 12 passed" in printed(SHARES_CORES, "-n3")


def test_one_of_the_usable_cores_is_left_free(request, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {3, 4, 5})
    assert request.config.hook.pytest_xdist_auto_num_workers(config=request.config) == 2
