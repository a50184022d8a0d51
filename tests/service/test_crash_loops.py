"""A job whose hosts only crash goes to other machines, and fails once all have turned it away."""

import errno
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.host.test_crash_loop import supervising
from tests.service.test_scheduler import RUNNING, table_of
from turncoat.launch import machine as machines
from turncoat.launch.machine import Machine, SupervisedHost
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.process.exits import exit_code
from turncoat.process.supervised import Supervised
from turncoat.queue.job import Pace
from turncoat.queue.machine import crash_loops
from turncoat.queue.machine.crash_loops import CrashLoops
from turncoat.queue.policy.outlook import Outlook
from turncoat.queue.scheduling.scheduler import Scheduler
from turncoat.queue.table import Sighting
from turncoat.system import room


@pytest.mark.parametrize(
    ("code", "words", "meanwhile", "reason"),
    [
        (-11, "", "", "signal 11"),
        (1, "ValueError: no", "", "ValueError: no"),
        (1, "FileNotFoundError: [Errno 2] No such file or directory", "", "No such file"),
        (exit_code(OSError(12, "")), "OSError: [Errno 12] Cannot allocate memory", "", "allocate memory"),
        (-9, "", "the kernel kills", "ran out of memory"),
        (-9, "", "", ""),
        (exit_code(OSError(28, "")), "", "", ""),
        (1, "OSError: [Errno 28] as a plug-in may print", "", "may print"),
        (-11, "", "others commit", ""),
        (-11, "", "the keepers are away", ""),
    ],
)
def test_a_machine_turns_a_job_away_only_for_crashes_of_its_own_that_last(
    tmp_path, monkeypatch, code, words, meanwhile, reason
):
    with Machine(tmp_path / "cluster.toml", 0, tmp_path / "disk", keeper=False) as machine:
        pass
    for module in (machines, crash_loops):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(room, "KERNEL_COUNTS", tmp_path / "vmstat")
    host = SupervisedHost(
        tmp_path, tmp_path, Supervised([], tmp_path / "log"), SimpleNamespace(read_new=list)
    )
    host.child.last_logged = lambda: words
    machine._hosts[RUNNING.run], table, told = host, table_of([RUNNING]), []
    loops = CrashLoops(table, machine, SimpleNamespace(host_problem="", is_full=False))
    for now in range(10, 90, 10):
        (tmp_path / "vmstat").write_text(
            f"pgfault 5\noom_kill {now if meanwhile == 'the kernel kills' else 0}\n"
        )
        table.heads = {"1": Sighting(0, now - 15 if meanwhile == "others commit" else 0, False)}
        table.in_touch = meanwhile != "the keepers are away" or now != 40
        machine._on_host_exit(RUNNING.run, code)
        told.append(loops.given_up().get("1", ""))
    assert [bool(each) for each in told] == [False] * 6 + [bool(reason)] * 2 and reason in told[-1]


@pytest.mark.parametrize(("number", "counts"), [(errno.ENOENT, True), (errno.ENOSPC, False)])
def test_a_start_that_fails_is_a_crash_unless_its_error_may_pass(tmp_path, number, counts):
    machine, _ = supervising(tmp_path)
    machine._on_unstarted("run", False, OSError(number, "words"))
    assert len(machine.crashes("run")) == counts


def test_a_job_that_is_turned_away_tries_every_machine_and_then_fails_with_the_cause(tmp_path):
    cluster, job, tried, ends = load_cluster(write_local_cluster(tmp_path, 4)), RUNNING, [], []
    actions = SimpleNamespace(scorer_stopped=lambda job: False, is_scored=lambda job: True)
    while not ends:
        tried += job.machines
        table = table_of([job], **{f"m{job.machines[0]}": {"refused": {"1": "its host keeps crashing"}}})
        table.end = lambda job, *ending: ends.append(ending)
        office, paces = Scheduler(cluster, table, SimpleNamespace(index=0), actions), {"1": Pace()}
        office._attend(job)
        if office._mend(Outlook(cluster, table, [job], paces), [job], paces):
            job = replace(job, **table.changes[0])
        assert len(tried) <= 4
    assert sorted(tried) == [0, 1, 2, 3]
    assert ends == [("failed", "every machine was turned away: its host keeps crashing")]
