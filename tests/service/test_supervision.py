"""Restarts, and how a run's state is judged from outside."""

import os
import shutil
import sys
from types import SimpleNamespace

import psutil
import pytest

from tests.support import alive, eventually
from turncoat.launch import resolver_files
from turncoat.launch.machine import Machine, copy_bundle
from turncoat.launch.sandboxes import show_cluster_file
from turncoat.process.supervised import StartTerms, Supervised
from turncoat.protocol.lead import Lead, Status
from turncoat.results.files import write_status
from turncoat.results.follow import SILENCE_S, START_S, Heard, judge
from turncoat.results.status import read_status
from turncoat.system.files import lock_folder
from turncoat.system.sandbox import Sandbox


@pytest.fixture
def supervise(tmp_path):
    children = []

    def supervise(program, **options):
        children.append(Supervised([sys.executable, "-c", program], tmp_path / "child.log", **options))
        children[-1].start()
        return children[-1]

    yield supervise
    for child in children:
        child.stop(0)
        child.join()


def test_a_killed_child_starts_again_without_what_it_left_behind(supervise):
    child = supervise("import subprocess; subprocess.run(['sleep', '600'])")
    first = psutil.Process(eventually(lambda: child.pid))
    (grandchild,) = eventually(first.children)
    first.kill()
    eventually(lambda: child.pid not in (None, first.pid) and not alive(grandchild))
    assert child.trouble is None


def test_a_crash_loop_is_told_with_its_last_words(supervise):
    child = supervise("raise OSError('no room')")
    assert eventually(lambda: child.trouble) == "OSError: no room"


@pytest.mark.cluster
def test_a_machine_says_why_its_keeper_exited(tmp_path):
    events = []
    with Machine(tmp_path / "missing.toml", 0, tmp_path / "disk", keeper=True, notify=events.append):
        assert "missing.toml" in eventually(lambda: events)[0].text


def test_a_sandbox_is_shown_each_new_cluster_file(tmp_path):
    (file := tmp_path / "cluster.toml").write_text("old")
    with Machine(file, 0, tmp_path / "disk", keeper=False) as machine:
        shown = show_cluster_file(file, machine.folder)
        file.write_text("new")
        eventually(lambda: shown.read_text() == "new")


def test_a_child_that_is_done_stays_down(supervise):
    codes = []
    child = supervise("exit(3)", exited=lambda code: codes.append(code) or True)
    child.join()
    assert codes == [3]


def test_a_child_that_ignores_the_request_to_stop_is_killed(supervise):
    child = supervise(
        "import signal; signal.signal(15, signal.SIG_IGN); print(1, flush=True); signal.pause()"
    )
    eventually(child.last_logged)
    child.stop(grace_s=0.1)
    child.join()
    assert child.pid is None


def test_an_unforeseen_error_before_a_start_is_shown_and_tried_again(tmp_path):
    child = Supervised(["true"], tmp_path / "child.log", lambda: 1 / 0)
    child.start()
    assert "ZeroDivisionError" in eventually(lambda: child.trouble or (child.done and "done"))
    child.stop(0.0)


def test_a_sandboxed_process_starts_again_when_a_file_that_names_machines_is_replaced(tmp_path, monkeypatch):
    def prepare():
        return StartTerms(sandbox, b"", are_outdated=resolver_files.watch_resolver(at("rack1"), sandbox))

    def at(address):
        return SimpleNamespace(machines=[SimpleNamespace(address=address)])

    (etc := tmp_path / "etc").mkdir()
    hosts, sandbox = etc / "hosts", Sandbox([etc / "turncoat/keys"])
    monkeypatch.setattr(resolver_files, "RESOLVER_FILES", [hosts])
    assert resolver_files.watch_resolver(at("10.0.0.1"), sandbox) is None
    hosts.write_text("old")
    code = f"import signal; print(open({str(hosts)!r}).read(), flush=True); signal.pause()"
    child = Supervised([sys.executable, "-c", code], tmp_path / "child.log", prepare)
    child.start()
    try:
        eventually(lambda: child.last_logged() == "old")
        (etc / "new").write_text("new")
        (etc / "new").replace(hosts)
        eventually(lambda: child.last_logged() == "new")
    finally:
        child.stop(0.0)
        child.join()


def test_a_damaged_copy_of_the_bundle_is_repaired(tmp_path):
    original, copy = tmp_path / "original", tmp_path / "copy"
    (original / "data").mkdir(parents=True)
    (original / "data" / "x").write_bytes(b"right")
    assert [copy_bundle(original, copy), copy_bundle(original, copy)] == [True, False]
    (copy / "data" / "x").write_bytes(b"wrong")
    assert copy_bundle(original, copy)
    assert (copy / "data" / "x").read_bytes() == b"right"


@pytest.mark.parametrize("is_absolute", [False, True])
def test_a_restored_hosts_link_leads_to_its_own_disk(tmp_path, is_absolute):
    old, new = tmp_path / "old", tmp_path / "new"
    (old / "live").mkdir(parents=True)
    (old / "blob").write_bytes(b"tokens")
    (old / "live/x").symlink_to("../blob")
    copy_bundle(old / "live", old / "run/bundle", "x")
    if is_absolute:  # as up to 0.6.0
        (old / "run/bundle/x").unlink()
        (old / "run/bundle/x").symlink_to(old / "blob")
    shutil.copytree(old, new, symlinks=True)
    assert copy_bundle(new / "live", new / "run/bundle", "x") == is_absolute
    assert (new / "run/bundle/x").resolve() == new / "blob"


def lead(beat, state="running", reason="", step=7, epoch=1):
    return Lead(step=step, record_hash=b"", epoch=epoch, beat=beat, status=Status(state, reason))


def test_a_resumed_run_is_starting_until_it_commits():
    heard = Heard(0, 0).after(lead(1), 1).after(lead(1), 9)
    assert judge(heard, 9, []) == Status("starting")
    assert judge(heard.after(lead(2, epoch=2), 9), 9, []) == Status("starting")
    assert judge(heard.after(lead(2, step=8), 9), 9, []) == Status("running")
    assert judge(heard.after(lead(1), START_S + 1), START_S + 1, []).state == "stalled"


def test_a_new_leader_that_repeats_running_does_not_hide_a_stall():
    heard = Heard(0, 0).after(lead(1), 0).after(lead(1, step=8), 0.1).after(lead(2, step=8, epoch=2), 1)
    assert judge(heard, 1, []) == Status("running")
    heard = heard.after(lead(3, step=8, epoch=2), 5)
    assert judge(heard, 5, []).state == "stalled"
    assert judge(heard.after(lead(3, step=9, epoch=2), 9), 9, []) == Status("running")


def test_silence_is_a_stall_and_says_whose():
    heard, later = Heard(0, 0).after(lead(1), 0).after(lead(2), 1), 1.1 + SILENCE_S
    assert "ledger" in judge(heard, later, []).reason
    assert judge(heard.after(lead(2), later), later, ["why"]) == Status(
        "stalled", "no host leads the run; why"
    )
    assert judge(heard.after(lead(3, "stalled", "too few"), later), later, []) == Status("stalled", "too few")


def test_status_believes_its_file_only_while_a_launcher_holds_the_folder_and_is_awake(tmp_path):
    (tmp_path / "cluster.toml").touch()
    write_status(tmp_path, "running", 7)
    with lock_folder(tmp_path):
        assert read_status(tmp_path).state == "running"
        os.utime(tmp_path / "status.json", (0, 0))
        assert read_status(tmp_path).state == "stalled"
    assert (read_status(tmp_path).state, read_status(tmp_path).step) == ("stopped", 7)
