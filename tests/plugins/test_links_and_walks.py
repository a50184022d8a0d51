"""Links, dates and walks in the frozen copy answer as the researcher's disk did, or refuse by name."""

import os
import shutil
import sqlite3
from contextlib import closing

import pytest

import turncoat
from tests.lab.small_runs import small_spec, verdict
from tests.plugins.test_frozen_folder import AT_THE_TOP, IN_A_STEP, finished, make, outcome
from tests.service.test_authors_task import check, loading, packed
from turncoat.bundle.held import contents_held
from turncoat.process.clean_process import run_apart
from turncoat.queue.machine.bundle_builder import seen_in_checks
from turncoat.queue.submission import pack
from turncoat.spec import PluginError, SpecError
from turncoat.spec.frozen.index import digest_of

MEAN = IN_A_STEP.format(1)


@pytest.mark.parametrize("files", [[], ["table"]])
def test_sqlite_opens_a_database_beside_the_code(tmp_path, files):
    with closing(sqlite3.connect(tmp_path / "table")) as table:
        table.executescript("create table sizes(k); insert into sizes values(2);")
    k = "__import__('sqlite3').connect('TABLE'.lower()).execute('select k from sizes').fetchone()[0]"
    finished(tmp_path, IN_A_STEP.format(k) if files else AT_THE_TOP.format(k), files=files)
    (tmp_path / "table").unlink()
    assert verdict(tmp_path / "run")[0]


CONNECT = "__import__('sqlite3').connect({}, isolation_level=None)"


@pytest.mark.parametrize(
    ("made", "name"),
    [
        ("create table more as select zeroblob(70000000)", "'TABLE'.lower()"),
        ("create table more as select zeroblob(70000000)", "'FILE:TABLE?mode=rw'.lower(), uri=True"),
        ("create table more(k)", "'TABLE'.lower()"),
        ("pragma journal_mode=wal; create table more(k)", "'TABLE'.lower()"),
        ("", "HERE / 'TABLE'.lower()"),
    ],
    ids=["large", "by an address", "small", "open elsewhere", "empty"],
)
def test_so_it_does_to_read_and_write_in_one_call(tmp_path, made, name):
    script = "create table if not exists more(k); insert into more values(1)"
    source = f"{CONNECT.format(name)}.executescript({script!r})\n{MEAN}"
    with closing(sqlite3.connect(tmp_path / "table")) as table:
        table.executescript(made)
        before = (tmp_path / "table").read_bytes()
        finished(tmp_path, source)
        assert contents_held(tmp_path / "run/bundle")[str(tmp_path / "table")] == digest_of(
            tmp_path / "table"
        )
        assert (tmp_path / "table").read_bytes() == before


def test_a_resume_notices_what_lies_in_a_databases_log(tmp_path):
    with closing(sqlite3.connect(tmp_path / "table")) as table:
        table.executescript("pragma journal_mode=wal; create table sizes as select 2 as k")
    source = AT_THE_TOP.format(CONNECT.format("'table'") + ".execute('select k from sizes').fetchone()[0]")
    finished(tmp_path, source)
    with closing(sqlite3.connect(tmp_path / "table")) as table:
        table.executescript("select k from sizes")
        finished(tmp_path, source)
        table.executescript("update sizes set k = 3")
        assert "table-wal: is read by a plug-in" in str(outcome(tmp_path, source))


def test_a_large_database_that_only_native_code_opens_is_asked_for_by_name(tmp_path):
    with closing(sqlite3.connect(tmp_path / "table")) as table:
        table.execute("create table more as select zeroblob(70000000)")
    source = CONNECT.format("''") + f".execute('ATTACH \"TABLE\" AS other'.lower())\n{MEAN}"
    assert 'Add "table" to' in outcome(tmp_path, source)
    finished(tmp_path, source, files=["table"])


def test_links_lead_where_they_led(tmp_path):
    make(tmp_path, {"blobs/b": "2", "snapshot/any": "", "project/near/k": "3", "project/near/unread": ""})
    project = tmp_path / "project"
    links = {
        "snapshot/k": "../blobs/b",
        "project/current": tmp_path / "snapshot",
        "project/near/latest": project / "near/k",
        "project/near/other": "unread",
        "thesis": project,
    }
    for name, text in links.items():
        (tmp_path / name).symlink_to(text)
    source = f"""
import shutil, tempfile
behind = (HERE / "current").resolve()
assert os.listdir(behind) == ["any", "k"] and (behind / "k").read_text() == "2"
assert (behind / "k").resolve().name == "b"
assert open(shutil.copy("near/latest", tempfile.mkdtemp(), follow_symlinks=False)).read() == "3"
assert os.popen("readlink near/latest").read().strip() == os.readlink("near/latest") == str(HERE / "near/k")
assert os.path.samefile("near/latest", "near/k") and os.path.samefile("current", behind)
assert not os.path.samefile("near/latest", "current/k")
assert Path({str(tmp_path / "thesis/near/k")!r}).resolve().read_text() == "3"
def defend(rows):
    assert os.path.samefile("near/" + "OTHER".lower(), "near/" + "UNREAD".lower())
    return rows.mean(0)
"""
    finished(project, source, files=["current"])
    (tmp_path / "thesis").unlink(), shutil.rmtree(tmp_path / "snapshot")
    assert turncoat.Run(project / "run").verify([1])


def test_files_and_folders_have_both_of_their_dates(tmp_path):
    names = ["saved/9", "saved/9/k", "saved/10", "saved/10/k", f"{tmp_path}/far", f"{tmp_path}/far/k"]
    make(project := tmp_path / "project", dict.fromkeys(names[1::2], ""))
    for at, name in enumerate(names):
        os.utime(project / name, (1e9 + at, 1e9 + at))
    dates = [(it.st_mtime, it.st_ctime, it.st_ctime_ns) for it in ((project / it).stat() for it in names)]
    source = f"""
def dates(found): return [(it.st_mtime, it.st_ctime, it.st_ctime_ns) for it in found]
assert dates(map(os.stat, {names})) == {dates}, dates(map(os.stat, {names}))
assert dates(it.stat() for it in os.scandir("saved")) == {[dates[2], dates[0]]}
"""
    finished(project, source + MEAN)


@pytest.mark.parametrize("cache", [".cache", "tagged"])
def test_a_cache_never_looks_empty(tmp_path, cache):
    make(tmp_path, {f"{cache}/k": "", "tagged/CACHEDIR.TAG": ""})
    source = f"assert not [*HERE.glob('k*')] and [*(HERE / {cache!r}).glob('k*')]\n" + MEAN
    assert f'Add "{cache}"' in outcome(tmp_path, source)
    finished(tmp_path, "assert [*HERE.rglob('k*')]\n" + source, out="named", files=[cache])


def test_only_a_search_of_the_whole_project_skips_runs(tmp_path, tmp_path_factory, monkeypatch):
    monkeypatch.setattr("turncoat.bundle.survey.MAX_IN_RUNS", 8)
    runs = ["runs/a/bundle/manifest.json", "runs/a/k.json", "big/bundle/manifest.json"]
    make(
        tmp_path,
        dict.fromkeys(
            [*runs, "k.json", ".cache/k.json", "tables/.cache/k", *(f"big/x/{n}" for n in range(9))], ""
        ),
    )
    source = """
import glob, shutil, tempfile
assert not [*Path("tables").glob("*/k")] and shutil.copytree("tables", f"{tempfile.mkdtemp()}/copy")
assert [*HERE.rglob("*.json")] == [*HERE.rglob("k.json")] == [HERE / "k.json"]
assert glob.glob("**/*.json", recursive=True) == ["k.json"]
assert (walked := [folder for folder, _, files in os.walk(".") if files]) == ["."], walked
assert [*map(str, Path("runs").rglob("*.json"))] == glob.glob("runs/*/*.json") == ["runs/a/k.json"]
"""
    finished(tmp_path, source + MEAN, out=tmp_path_factory.mktemp("elsewhere") / "run")


def test_what_was_asked_of_the_home_folder_holds_for_another(tmp_path, monkeypatch):
    make(tmp_path, {"mine/flag": "", "mine/tables/a": "", "theirs/none": "", "mine/project/any": ""})
    monkeypatch.setenv("HOME", str(tmp_path / "mine"))
    source = """
assert (Path.home() / "flag").exists() and not (Path.home() / "none").exists()
assert [each.name for each in (Path.home() / "tables").glob("*")] == ["a"]
"""
    finished(tmp_path / "mine/project", source + MEAN, files=["~/tables"])
    monkeypatch.setenv("HOME", str(tmp_path / "theirs"))
    assert turncoat.Run(tmp_path / "mine/project/run").verify([1])


def test_a_step_saves_through_a_temporary_file(tmp_path):
    make(tmp_path, {"saved/old": "", "project/any": ""})
    save = f"save_file({{'k': rows[0].copy()}}, {str(tmp_path / 'saved/new')!r}) or 1"
    finished(tmp_path / "project", "from safetensors.numpy import save_file\n" + IN_A_STEP.format(save))
    assert sorted(each.name for each in (tmp_path / "saved").iterdir()) == ["new", "old"]
    assert turncoat.Run(tmp_path / "project/run").verify([1])


def test_a_jobs_load_skips_no_cache_that_a_local_one_walks(tmp_path):
    make(tmp_path, {"raw/v1/k": "", "raw/v2/k": "", "raw/v2/CACHEDIR.TAG": ""})
    data = loading(tmp_path, "assert len([*Path('raw').rglob('k*')]) == 2")
    spec = small_spec(tmp_path, data=data)
    (tmp_path / "package").write_bytes(pack([spec], tmp_path))
    with pytest.raises((PluginError, SpecError), match='Add "raw/v2"'):
        check(tmp_path)
    shutil.rmtree(tmp_path / "checked")
    packed(tmp_path, data=data, files=["raw/v2"]), check(tmp_path)


@pytest.mark.xfail(reason="native code gets the copy's own times of change")
def test_a_program_gets_the_time_of_change(tmp_path):
    [file] = make(tmp_path, {"k": ""})
    said = "os.popen('stat -Lc %.9Z k').read().replace('.', '')"
    finished(tmp_path, f"assert int({said}) == {file.stat().st_ctime_ns}\n" + MEAN)


@pytest.mark.parametrize(
    "lines",
    [
        "__import__('shutil').rmtree(HERE / 'plots')",
        "[it] = os.scandir('plots')\nn = it.stat().st_size\nos.unlink(it)\nassert it.stat().st_size == n",
    ],
    ids=["clears a folder", "keeps an entry's status"],
)
def test_a_plug_in_prunes_its_own_output(tmp_path, lines):
    make(tmp_path, {"plots/old.png": "1"})
    finished(tmp_path, f"{lines}\n{MEAN}")


def test_a_walk_enters_a_run_that_has_a_named_file(tmp_path):
    finished(tmp_path, MEAN, "runs/pilot")
    make(tmp_path, {"runs/pilot/tuned.txt": "1"})
    finished(tmp_path, f"assert list(Path().rglob('tuned.*'))\n{MEAN}", files=["runs/pilot/tuned.txt"])


def test_what_a_walk_skips_follows_from_its_own_start(tmp_path):
    make(tmp_path, dict.fromkeys(["runs/a/bundle/manifest.json", "runs/a/k", "k"], ""))
    source = """
import glob
for search in (
    lambda top: Path(top).rglob("k"),
    lambda top: Path().glob(f"{top}/**/k"),
    lambda top: glob.iglob(f"{top}/**/k", recursive=True),
    lambda top: (f"{folder}/k" for folder, _, files in os.walk(top) if "k" in files),
):
    assert [os.path.normpath(it) for top in (".", "runs") for it in search(top)] == ["k", "runs/a/k"]
    assert [os.path.normpath(it) for _ in search(".") for it in search("runs")] == ["runs/a/k"]
"""
    finished(tmp_path, source + MEAN)


def test_no_way_to_walk_meets_a_hidden_cache(tmp_path):
    make(tmp_path, dict.fromkeys(["saved/a/k", "saved/.cache/hub/k", "saved/.ipynb_checkpoints/k"], ""))
    source = """
assert len([it for part in Path("saved").iterdir() for it in part.glob("k*")]) == 1
for each in (found := ["saved"]):
    found += [it.path for it in os.scandir(each) if it.is_dir()]
assert found == ["saved", "saved/a"] and os.path.isdir("saved/.cache")
"""
    finished(tmp_path, source + MEAN, files=["saved"])
    source = "assert len([*Path('saved').rglob('k*')]) == 2\n"
    finished(tmp_path, source + MEAN, out="named", files=[*map(str, make(tmp_path, {"saved/.cache/k": ""}))])


@pytest.mark.parametrize("mark", ["env/pyvenv.cfg", ".git/HEAD", ".ipynb_checkpoints/a.ipynb"])
def test_a_job_is_refused_only_if_its_load_misses_something_in_a_tools_folder(tmp_path, mark):
    [_, file] = make(tmp_path, {"raw/k": "", f"raw/{mark}": ""})
    data = loading(tmp_path, "arrays['train_x'] += len([*Path('raw').rglob('k*')])")
    specs = [packed(tmp_path, data=data)]
    (tmp_path / "package").write_bytes(pack(specs, tmp_path, seen=run_apart(seen_in_checks, specs, tmp_path)))
    check(tmp_path)
    file.with_name("k").touch()
    with pytest.raises(SpecError, match=f'Add "raw/{file.parent.name}"'):
        packed(tmp_path, data=data)


COPIES_LINKS = """
import shutil, tempfile
for folder in (".", None):
    copy = shutil.copytree("tables", tempfile.mkdtemp(dir=folder) + "/copy", symlinks=True)
    assert open(f"{copy}/latest/k").read() == "3"
"""


def test_a_link_is_copied_before_its_target(tmp_path):
    make(tmp_path, {"tables/v1/k": "3"})
    (tmp_path / "tables/latest").symlink_to("v1")
    finished(tmp_path, COPIES_LINKS + MEAN, files=["tables"])
    assert turncoat.Run(tmp_path / "run").verify([1])


def test_an_entry_has_the_inode_of_its_status(tmp_path):
    make(tmp_path, {"tables/k": ""})
    finished(tmp_path, f"[it] = os.scandir('tables')\nassert it.inode() == os.stat(it).st_ino\n{MEAN}")
