"""In a check, a plug-in finds what it has made and misses what it has removed."""

import shutil
import subprocess

import pytest

from tests.lab.small_runs import small_spec
from tests.plugins.files import SOURCES, write
from tests.plugins.test_frozen_folder import MODEL, make
from turncoat.bundle.bundle import check_spec
from turncoat.process.clean_process import run_apart
from turncoat.queue.machine.authors_task import try_tasks
from turncoat.spec import PluginError, SpecError

PRELUDE = "import os, shutil, subprocess, numpy as np, torch\nfrom pathlib import Path\nraw = Path({!r})\n"
CHANGES = """
def listed(folder):
    return sorted(str(each.relative_to(folder)) for each in folder.rglob("*"))

if not (raw / "new").exists():
    (raw / "new").write_text("1"), (raw / "bad").unlink(), (raw / "old").rename(raw / "moved")
    shutil.rmtree(raw / "stale"), (raw / "stale").mkdir()
    assert subprocess.run(["rmdir", raw / "many"]).returncode
    for number in range(1000, 3000):
        (raw / f"many/{number}").touch()
assert sorted(os.listdir(raw)) == os.popen(f"ls {raw}").read().split() == ["many", "moved", "new", "stale"]
assert not any((raw / name).exists() for name in ("bad", "old/in/k", "stale/in/k"))
assert listed(raw / "moved") == ["in", "in/k"] and (raw / "moved/in/k").read_text() == "precious"
assert not listed(raw / "stale") and sorted(map(int, os.listdir(raw / "many"))) == [*range(3000)]
"""


def spec_with(project, table, lines, source=None, raw=None):
    source = source or (SOURCES["data"] if table == "data" else MODEL.format(1))
    top = PRELUDE.format(str(raw or project / "raw")) + lines
    return small_spec(project, steps=1, workers=4, **{table: {"file": write(project, table, source, top)}})


@pytest.mark.parametrize(
    "line",
    ["os.makedirs(raw / 'a', exist_ok=True)", "subprocess.run(['mkdir', '-p', raw / 'a'], check=True)"],
)
def test_a_model_finds_its_new_folder(tmp_path, line):
    check_spec(spec_with(tmp_path, "model", f"{line}\n{line}\nassert (raw / 'a').is_dir()"), tmp_path)
    assert not (tmp_path / "raw").exists()


@pytest.mark.parametrize("folder", ["raw", "linked"])
def test_a_load_lists_its_own_changes(tmp_path, folder):
    names = ["bad", "old/in/k", "stale/in/k", *(f"many/{number}" for number in range(1500))]
    make(tmp_path / folder, dict.fromkeys(names, "precious"))
    if folder != "raw":
        (tmp_path / "raw").symlink_to(folder)
    (project := tmp_path / "project").mkdir()  # whose own files a trial lists from its frozen copy
    spec = spec_with(project, "data", CHANGES, raw=tmp_path / "raw")
    before = sorted(tmp_path.rglob("*"))
    check_spec(spec, project)
    assert run_apart(try_tasks, [spec], project)
    assert sorted(tmp_path.rglob("*")) == before


def test_a_load_that_fails_in_a_check_is_not_let_out(tmp_path):
    spec = spec_with(tmp_path, "data", "", "def load():\n    raw.touch()\n    raise ValueError('broken')")
    with pytest.raises((PluginError, SpecError), match="broken"):
        check_spec(spec, tmp_path)
    assert not (tmp_path / "raw").exists()


def test_a_loads_program_can_enter_its_new_folder(tmp_path):
    lines = "subprocess.run(f'mkdir -p {raw} && cd {raw}', shell=True, check=True)"
    check_spec(spec_with(tmp_path, "data", lines), tmp_path)


@pytest.mark.parametrize(
    "command",
    [
        "mkdir raw && cd raw && tar xf ../all.tar && cd .. && cat set/k",
        "mkdir raw && tar xf all.tar -C raw",
        "mkdir -p raw/set && cp set/k raw/set",
        "mkdir raw && cp -a set raw",
        "git clone -q set raw/set",
    ],
)
def test_a_loads_programs_fill_a_new_folder(tmp_path, command):
    if not shutil.which(command.split()[0]):
        pytest.skip("needs that program")
    make(tmp_path, {"set/k": "precious"})
    commit = "git init -q && git add k && git -c user.name=a -c user.email=a@b commit -qm k"
    subprocess.run(f"tar cf all.tar set && cd set && {commit}", shell=True, cwd=tmp_path)
    lines = f"raw.exists() or subprocess.run({command!r}, shell=True, check=True)\n"
    spec = spec_with(tmp_path, "data", lines + "assert (raw / 'set/k').read_text() == 'precious'")
    check_spec(spec, tmp_path)
    assert not (tmp_path / "raw").exists()
