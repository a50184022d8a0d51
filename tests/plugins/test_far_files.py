"""No result depends on a file that the run does not hold, whatever code asks for it and wherever it lies."""

import os
import resource
import shutil
import subprocess
import sys

import pytest

import turncoat
from tests.plugins.files import write
from tests.plugins.test_frozen_folder import AT_THE_TOP, HERE, IN_A_STEP, MODEL, finished, make, outcome
from tests.service.lasting import lasting_cluster
from turncoat.queue.errors import BadRequest
from turncoat.results.files import read_summary

HELPERS = """
import ctypes, glob, subprocess
FAR, libc = {!r}, ctypes.CDLL(None)

def natively(path):
    return (file := libc.open(os.fsencode(path), 0)) >= 0 and os.read(file, 9) == b"1"

def in_python(path):
    try:
        return open(path).read() == "1"
    except OSError:
        return False

def by_program(*command):
    return not subprocess.run(command, start_new_session=True).returncode
"""
LOOKS = ["os.path.exists(FAR)", "(not libc.access(FAR.encode(), 4))", "by_program('stat', FAR)"]
READS = ["natively(FAR)", "natively('../far/k')", "by_program('cat', FAR)"]
LISTINGS = ["len(glob.glob(FAR[:-1] + '*'))", "by_program('sh', '-c', f'test {FAR[:-1]}? = {FAR}')"]
LOGGING = """
OUT = Path(FAR).resolve()
def defend(rows, step):
    from matplotlib.figure import Figure
    import pandas
    os.makedirs(out := OUT / str(step), exist_ok=True)
    pandas.Series([step]).to_csv(out / "log", mode="a", header=not (out / "log").exists())
    Figure((1, 1)).savefig(out / "plot.png"), torch.save(step, f"{out}/step.pt")
    return rows.mean(0)
"""
NESTED = """
import ctypes, os, sys
from turncoat.system.file_calls import FileCalls, leave_unnoted

if not os.getuid():
    os.setuid(65534), ctypes.CDLL(None).prctl(4, 1)  # as if it had begun without root
top = sys.argv[1]
outer = FileCalls(f"{top}/copies/outer", ["/proc", f"{top}/bundle"], [], False)
if not os.fork():
    leave_unnoted()
    os.path.exists("/ours")
    inner = FileCalls(f"{top}/copies/inner", [], [], False)
    os.path.exists("/inner")
    print([call.path for call in inner.lately()], open("/held").read(), flush=True)
    open("/link")
os.wait(), os.path.exists("/outer")
print([call.path for call in outer.lately()])
"""


@pytest.fixture
def project(tmp_path):
    (tmp_path / "project").mkdir(), (tmp_path / "far").mkdir()
    return tmp_path / "project"


def asking(project, form, *ways):
    return HELPERS.format(str(project.parent / "far/k")) + form.format(" + ".join(["1", *ways]))


@pytest.mark.parametrize("form", [AT_THE_TOP, IN_A_STEP], ids=["at the top", "in a step"])
def test_a_run_verifies_after_a_file_that_its_defense_looks_for_has_appeared(project, form):
    finished(project, asking(project, form, *LOOKS, *READS, "in_python(FAR)", "in_python('../far/k')"))
    make(project, {"../far/k": "1"})
    assert turncoat.Run(project / "run").verify([1])


@pytest.mark.parametrize("way", [*LOOKS, *READS, *LISTINGS])
def test_a_step_that_finds_a_far_file_fails_and_says_what_to_add(project, way):
    make(project, {"../far/k": "1"})
    name = "../far" if way in LISTINGS else "../far/k"
    assert f'Add "{name}" to the spec\'s `files`' in outcome(project, asking(project, IN_A_STEP, way))


def test_every_way_finds_a_far_file_that_is_held_even_once_it_has_gone(project):
    [file] = make(project, {"../far/k": "1"})
    source = asking(project, IN_A_STEP.format("1 / ({} == 9)"), *LOOKS, *READS, *LISTINGS)
    finished(project, source, files=["../far"])
    file.unlink(), file.parent.rmdir()
    assert turncoat.Run(project / "run").verify([1])


@pytest.mark.parametrize("is_there", [True, False])
def test_a_run_keeps_the_answers_that_its_check_got(project, is_there):
    [file] = make(project, {"../far/k": "1"})
    None if is_there else file.unlink()
    source = asking(project, MODEL.format(f"1 / ({{}} == {1 + 3 * is_there})"), *LOOKS)
    finished(project, source, table="model")
    file.unlink() if is_there else file.touch()
    finished(project, source, table="model", steps=2)


def test_a_folder_that_the_check_found_is_still_found_once_it_has_gone(project):
    (folder := project.parent / "far/k").mkdir()
    finished(project, asking(project, AT_THE_TOP.format("1 / ({} == 4)"), *LOOKS))
    folder.rmdir()
    assert turncoat.Run(project / "run").verify([1])


@pytest.mark.parametrize("is_there", [True, False])
def test_a_folder_that_the_check_asked_for_can_be_written_in_whatever_becomes_of_it(project, is_there):
    folder = project.parent / "far/k"
    folder.mkdir() if is_there else None
    finished(project, source := HELPERS.format(str(folder)) + LOGGING, outputs=[folder])
    shutil.rmtree(folder) if is_there else None
    finished(project, source, steps=2, outputs=[folder])
    assert (folder / "2/log").exists() and turncoat.Run(project / "run").verify([1, 2])


@pytest.mark.parametrize("name", [".cache/mine/k", ".config/k", ".k", ".cache/huggingface/hub/k"])
def test_the_users_cache_and_settings_are_files_like_any_other(project, monkeypatch, name):
    [file] = make(home := project.with_name("home"), {name: "1"})
    monkeypatch.setenv("HOME", str(home))
    for variable in ("XDG_CACHE_HOME", "XDG_CONFIG_HOME", "HF_HOME", "HF_HUB_CACHE"):
        monkeypatch.delenv(variable, raising=False)
    source = asking(project, IN_A_STEP, f"in_python(os.path.expanduser('~/{name}'))")
    assert f"{name}\" to the spec's `files`" in outcome(project, source)
    if name == ".config/k":
        finished(project, source, "mended", files=[f"~/{name}"])
        file.write_text("2")
        assert turncoat.Run(project / "mended").verify([1])


def test_logs_and_plots_may_be_asked_for_and_verify_leaves_them_alone(project):
    source = f"""
from matplotlib.figure import Figure
import pandas
OUT = {str(out := project.parent / "far/out")!r}
def defend(rows, step):
    if not os.path.exists(OUT):
        os.makedirs(OUT)
    if not os.path.exists(f"{{OUT}}/log"):
        Path(OUT, "log").write_text("step\\n")
    pandas.Series([step]).to_csv(f"{{OUT}}/log", mode="a", header=False, index=False)
    Figure((1, 1)).savefig(f"{{OUT}}/plot.png")
    assert os.path.getsize(f"{{OUT}}/plot.png")
    return rows.mean(0)
"""
    finished(project, source, steps=2, outputs=[out])
    assert sorted(lines := (out / "log").read_text().split())[-2:] == ["2", "step"] and "1" in lines
    assert turncoat.Run(project / "run").verify([2]) and (out / "log").read_text().split() == lines


def test_a_plug_in_below_anothers_process_has_its_own_notes_and_none_of_its_rights(flag):
    top = flag.parent
    make(top, {"copies/inner/held": "1", "bundle/manifest": "key"}), top.chmod(0o755)
    (top / "copies/inner/link").symlink_to(top / "bundle/manifest")
    done = subprocess.run([sys.executable, "-c", NESTED, top], capture_output=True, text=True)
    assert "Permission denied: '/link'" in done.stderr, done.stderr
    assert done.stdout == "['/inner'] 1\n['/outer']\n"


def test_a_paused_loader_holds_up_no_call_that_opens_a_file(project, flag):
    pause = f"""
def pause_once():
    if not os.path.exists({str(flag)!r}):
        Path({str(flag)!r}).touch(), os.kill(os.getppid(), 19)
        while os.path.exists("/usr"): pass
"""
    finished(project, pause + IN_A_STEP.format("pause_once() or 1"))


def test_where_no_calls_can_be_seen_a_stand_in_is_still_not_read(project):
    make(project, {"j": "1"})
    source = asking(project, IN_A_STEP, "1 / (libc.open(b'J'.lower(), 0) < 0)")
    if not (child := os.fork()):
        try:
            resource.setrlimit(10, (1, 1))
            said = outcome(project, source)
            print(said, flush=True)
            os._exit(isinstance(said, str) and 'Add "k"' not in said)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0


@pytest.mark.cluster
def test_a_job_gets_its_authors_answers_or_is_refused(project):
    [file] = make(project, {"../far/k": "1"})
    (folder := file.with_name("k3")).mkdir()
    more = "natively(FAR + '2')", "2 * os.path.isdir(FAR + '3')"
    with lasting_cluster(project, "--machines", 1) as cluster:
        sets = ["model={file='m.py'}", "steps=1", "workers=4"]
        write(cluster.spec.parent, "m", asking(project, MODEL, "natively(FAR)"))
        with pytest.raises(BadRequest, match="far/k\" to the spec's `files`"):
            cluster.admin.submit(cluster.spec, sets)
        write(cluster.spec.parent, "m", asking(project, MODEL, *LOOKS[:2], *more))
        expected = cluster.simulated_hash(*(f"--set={each}" for each in sets))
        [job] = cluster.admin.submit(cluster.spec, sets)
        file.rename(file.with_name("k2")), folder.rmdir()
        assert cluster.admin.wait(job).state == "finished"
        assert read_summary(cluster.admin.fetch(job, project / "run")).model_hash == expected


@pytest.mark.cluster
def test_a_jobs_step_is_not_told_what_its_node_lacks_but_may_log_there(project, flag):
    with lasting_cluster(project, "--machines", 1) as cluster:

        def ended(source, *more):
            write(cluster.spec.parent, "d", source, HERE)
            sets = ["defense={file='d.py'}", "steps=1", "workers=4", *more]
            [job] = cluster.admin.submit(cluster.spec, sets)
            return cluster.admin.wait(job)

        for way in (LOOKS[0], READS[0]):
            job = ended(asking(project, IN_A_STEP, way))
            assert job.state == "failed" and "far/k\" to the spec's `files`" in job.reason
        job = ended(HELPERS.format(str(flag)) + LOGGING, f"outputs=['{flag}']")
        assert job.state == "finished" and (flag / "1/step.pt").exists(), job.reason


@pytest.mark.parametrize("path", ["FAR", "FAR[:-1] + 'j'", "FAR[:-1] + '.j'"])
def test_a_run_verifies_after_a_folder_that_only_its_steps_ask_for_has_appeared(project, path):
    finished(project, source := asking(project, IN_A_STEP, f"os.path.exists({path})"))
    make(project.parent / "far", dict.fromkeys(["k/k", "j/k", ".j/k"], ""))
    assert turncoat.Run(project / "run").verify([1])
    assert "add `outputs = [" in outcome(project, source, steps=2)


@pytest.mark.parametrize("way", ["os.mkdir(FAR + '3') or 0", "libc.access(FAR.encode() + b'2', 0)"])
def test_a_step_may_neither_make_nor_natively_find_an_unrecorded_folder(project, way):
    (project.parent / "far/k2").mkdir()
    assert f'add `outputs = ["{project.parent}/far/k' in outcome(project, asking(project, IN_A_STEP, way))


def test_a_folder_that_the_first_lines_make_is_an_output(project):
    lines = "os.makedirs(FAR + '/logs', exist_ok=True)\n"
    step = "os.makedirs(f'{FAR}/logs/{step}', exist_ok=True) or torch.save(1, f'{FAR}/logs/{step}/k') or 1"
    finished(project, asking(project, lines + IN_A_STEP.format("{}"), f"({step})"), steps=2)
    assert (project.parent / "far/k/logs/2/k").exists() and turncoat.Run(project / "run").verify([2])


def test_each_run_keeps_its_own_relative_outputs(project):
    source = IN_A_STEP.format("torch.save(step, 'logs/k') or 1")
    for out in "12":
        finished(project, source, out, outputs=["logs"])
        assert any((project / out).glob("scratch/**/logs/k"))
