"""Checking, verifying and reading a run change none of the researcher's files, whatever its plug-ins call."""

import json
import os
import resource
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import turncoat
from tests.lab.small_runs import small_spec
from tests.plugins.files import SOURCES, UNNOTED, write
from tests.plugins.test_frozen_folder import HERE, IN_A_STEP, MODEL, finished, make, outcome
from turncoat.bundle.bundle import build_bundle, check_spec
from turncoat.bundle.held import contents_held
from turncoat.process.clean_process import run_apart
from turncoat.queue.machine.authors_task import try_tasks
from turncoat.simulate.command import simulate
from turncoat.system.scratch import tidy

IN_PYTHON = {
    "open": "open(p, 'w').write('new')",
    "append": "open(p, 'a').write('new')",
    "update": "open(p, 'r+').write('new')",
    "create": "Path(p + '.new').write_text('new'); assert os.path.getsize(p + '.new') == 3",
    "replace": "Path(p + '.new').write_text('new'); os.replace(p + '.new', p)",
    "rename": "os.rename(p, p + '.old'); open(p, 'w')",
    "unlink": "os.unlink(p); open(p, 'w')",
    "truncate": "os.truncate(p, 1)",
    "chmod": "os.chmod(p, 0o700)",
    "touch": "Path(p).touch()",
    "mapping": "np.memmap(p, mode='r+')[:] = 7",
    "folder": "os.makedirs(p + '.d/e', exist_ok=True); os.rmdir(p + '.d/e')",
}
NATIVELY = {
    "save": "torch.save(1, p)",
    "creat": "os.write(libc.creat(p.encode(), 0o600), b'new')",
    "empty": "libc.open(p.encode(), os.O_RDONLY | os.O_TRUNC)",
    "shared": "torch.from_file(p, shared=True, size=4, dtype=torch.uint8).fill_(7)",
    "fchmod": "os.fchmod(libc.open(p.encode(), 0), 0o700)",
    "descriptor": "libc.chmod(b'/proc/self/fd/%d' % libc.open(p.encode(), os.O_PATH), 0o700)",
    "fchmodat2": "libc.syscall(452, -100, p.encode(), 0o700, 0)",
    "attribute": "libc.setxattr(p.encode(), b'user.k', b'1', 1, 0)",
    "hard": "libc.link(p.encode(), q := tempfile.mktemp().encode()) or open(q, 'w').write('new')",
    "soft": "os.symlink(os.path.abspath(p), q := tempfile.mktemp()); torch.save(1, q); os.chmod(q, 0o700)",
    "program": "subprocess.run(f'echo new > {p}; chmod 700 {p}; rm -f {p}', shell=True, check=True)",
}
PRELUDE = f"{HERE}\nimport ctypes, subprocess, tempfile\nlibc = ctypes.CDLL(None)"
CHECK = """
import sys, pathlib, msgspec
from turncoat.bundle.bundle import check_spec
from turncoat.spec import spec_from_dict
base = pathlib.Path(sys.argv[1])
check_spec(spec_from_dict(msgspec.json.decode(sys.argv[2]), base), base)
"""


class Disk:
    """A file for each call in each kind of place, and the lines that make those calls."""

    def __init__(self, top, memory, calls):
        self.project, self._folders = top / "project", [top / "project", top / "far", memory]
        places = {
            "relative": (self.project, "'{}'"),
            "beside": (self.project, "str(HERE / '{}')"),
            "absolute": (self.project, f"'{self.project}/{{}}'"),
            "far": (top / "far", f"'{top}/far/{{}}'"),
            "memory": (memory, f"'{memory}/{{}}'"),
        }
        cells = [(*places[place], f"{place}-{call}", calls[call]) for place in places for call in calls]
        self.files = [str(folder / name) for folder, _, name, _ in cells]
        self.lines = [f"p = {path.format(name)}; {code}" for _, path, name, code in cells]
        self.restore()

    def restore(self):
        make(Path("/"), dict.fromkeys(self.files, "precious"))

    def state(self):
        """Any change to a file, its mode or its names moves its ctime."""
        paths = [path for folder in self._folders for path in (folder, *folder.rglob("*"))]
        return {path: (path.lstat().st_ctime_ns, path.is_file() and path.read_bytes()) for path in paths}

    def spec(self, tables):
        top = "\n".join([PRELUDE, *self.lines])
        sources = {"model": MODEL.format(1), "defense": IN_A_STEP.format(1), "data": SOURCES["data"]}
        plugins = {table: {"file": write(self.project, table, sources[table], top)} for table in tables}
        far = [file for file in self.files if not file.startswith(str(self.project))]
        return small_spec(self.project, steps=1, workers=4, files=far, **plugins)


@pytest.mark.parametrize("table", ["model", "defense", "data"])
def test_a_check_changes_nothing(tmp_path, flag, table):
    disk = Disk(tmp_path, flag.parent, IN_PYTHON | NATIVELY)
    spec = disk.spec([table])
    before = disk.state()
    check_spec(spec, disk.project)
    if table == "data":  # whose call for a bundle is the run's own
        assert run_apart(try_tasks, [spec], disk.project)
    else:
        run_apart(build_bundle, spec, disk.project, tmp_path / "run/bundle", "run", bytes(32))
    assert disk.state() == before


@pytest.mark.parametrize("lacking", ["root", "a listener"])
def test_nor_does_it_without(tmp_path, flag, lacking):
    disk = Disk(tmp_path, flag.parent, IN_PYTHON | (NATIVELY if lacking == "root" else {}))
    tables = turncoat.spec.spec_to_dict(disk.spec(["defense"]))
    command = [sys.executable, "-c", CHECK, disk.project, json.dumps(tables)]
    if lacking == "root" and not os.geteuid():
        command = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", *command]
    limits = (1, 1) if lacking == "a listener" else resource.getrlimit(10)
    before = disk.state()
    subprocess.run(command, check=True, preexec_fn=lambda: resource.setrlimit(10, limits))
    assert disk.state() == before


def test_what_no_call_is_seen_to_write_is_refused(tmp_path):
    [file] = make(tmp_path, {"k": "precious"})
    unseen = f"{PRELUDE}\n{UNNOTED}\nlibc.prctl(4, 0)\nlibc.truncate(b'k', 0), libc.unlink({bytes(file)!r})"
    spec = small_spec(tmp_path, defense={"file": write(tmp_path, "d", IN_A_STEP.format(1), unseen)})
    check_spec(spec, tmp_path)
    assert file.read_text() == "precious"


def test_verifying_changes_nothing(tmp_path, flag):
    disk, run = Disk(tmp_path, flag.parent, IN_PYTHON | NATIVELY), tmp_path / "run"
    calls = "".join(f"\n    {line}" for line in disk.lines)
    source = f"def defend(rows):{calls}\n    return rows.mean(0)"
    tables = {"steps": 1, "workers": 4, "files": disk.files, "outputs": [tmp_path]}
    spec = small_spec(disk.project, defense={"file": write(disk.project, "d", source, PRELUDE)}, **tables)
    summary = simulate(spec, disk.project, run, cores=1)
    assert summary.state == "finished", summary.reason
    assert (tmp_path / "far/far-open").read_text() == "new"
    disk.restore()
    before = disk.state()
    assert turncoat.Run(run).verify([1])
    assert disk.state() == before


def test_no_replay_repeats_what_a_model_saves(tmp_path):
    log, run = tmp_path / "log", tmp_path / "project/run"
    run.parent.mkdir()
    finished(run.parent, MODEL.format(f"print(file=open({str(log)!r}, 'a')) or 1"), table="model", steps=2)
    log.unlink()
    assert turncoat.Run(run).inputs(2) and turncoat.Run(run).state_dict(1)
    assert not log.exists()


def test_a_run_verifies_where_the_folder_of_its_output_is_lacking(tmp_path):
    (out := tmp_path / "out").mkdir(), (project := tmp_path / "project").mkdir()
    source = "def defend(rows, out): torch.save(1, f'{out}/k'), open(f'{out}/log', 'a'); return rows[0]"
    finished(project, source, defense={"file": "d.py", "out": str(out)})
    shutil.rmtree(out)
    assert turncoat.Run(project / "run").verify([1]) and not out.exists()


def test_a_file_that_native_code_reads_and_then_saves_over_is_held_as_it_was(tmp_path):
    [file] = make(tmp_path, {"k": "2"})
    finished(tmp_path, "K = os.popen('cat k; echo 3 > k').read()" + MODEL.format("K"), table="model")
    assert file.read_text() == "2" and str(file) in contents_held(tmp_path / "run/bundle")


def test_a_step_finds_the_dates_of_its_files_and_may_copy_them_with_those(tmp_path):
    for file, date in zip(make(tmp_path, {"k/a": "0", "k/b": "1", "k/c": "0"}), (10, 30, 20), strict=True):
        os.utime(file, (date, date))
    source = """
def defend(rows):
    __import__("shutil").copy2(max(sorted(HERE.glob("k/*")), key=os.path.getmtime), "work")
    print(2, file=open("work", "a"), flush=True)
    assert int(open("work").read()) == 12
    return rows[0]
"""
    finished(tmp_path, source, files=["k"])
    assert {file.name for file in (tmp_path / "run/scratch").rglob("*") if file.is_file()} == {"work"}


def test_tidying_deletes_only_what_was_recorded(tmp_path):
    [mine] = make(tmp_path, {"scratch/corpus/k": "dated 0, as from an archive"})
    os.utime(mine, (0, 0)), (empty := tmp_path / "scratch/empty").mkdir()
    source = IN_A_STEP.format("Path('output').touch() or os.utime('output', (0, 0)) or 1")
    finished(tmp_path, source, out := "machines/four/runs/cell")
    tidy(tmp_path / "scratch")
    assert mine.exists() and empty.exists()
    assert {file.name for file in (tmp_path / out / "scratch").rglob("*") if file.is_file()} == {"output"}


def test_a_backup_can_read_a_stand_in_at_any_time_and_a_plug_in_under_no_name(tmp_path):
    make(tmp_path, {"k": "1"})
    source = """
def defend(rows):
    assert all(each.stat().st_mode & 0o400 for each in HERE.iterdir())
    os.system("cd $TMPDIR; ln -sf $OLDPWD/K alias; cat alias".replace("K", chr(107)))
    return rows[0]
"""
    said = outcome(tmp_path, source)
    assert 'Add "k"' in said and "AssertionError" not in said
