"""The default layout, of one host and three keepers: faults cost time, and never a bit or a long replay."""

import os
import shutil
import signal
from collections import defaultdict

import pytest

from tests.cli.test_momenta import ATTACKS, host_logs, replayed_steps
from tests.support import eventually
from turncoat.host.copies.momentum_copies import FOLDER, Copy
from turncoat.launch import local
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.record import COPY_PERIOD, decode_record
from turncoat.spec import spec_from_dict

HOST = 3
EXACT = "--set=exchange.late=wait", "--set=audit.expel=false", "--set=workers=12"
ENDLESS = "--set=steps=1000000"
THINNED = "[storage]\naggregates_mb = 0\nsnapshot_every = 10\n"
SHARES_FORKS = """
import sys

if "fork_server_main" in " ".join(sys.orig_argv):
    from turncoat.worker import fork_server

    fork_server.MANY_WORKERS = 0
"""


@pytest.fixture
def experiment(experiment):
    experiment.machines = None
    return experiment


def go_on(experiment):
    experiment.await_step(len(experiment.lines("steps")) + 30)


def assert_ends_with_the_bits_of_a_simulation(experiment, launcher):
    launcher.terminate()
    launcher.wait()
    summary = experiment.read("summary")
    assert experiment.survivors() == [] and summary["honest_convicted"] == []
    assert summary["model_hash"] == experiment.simulated_hash(*EXACT, f"--set=steps={summary['steps']}")
    experiment.turncoat("verify", experiment.out, "--cores", 2)


@pytest.mark.parametrize(
    ("table", "hosts"),
    [
        ({"target": "worker"}, 1),
        ({"target": "referee"}, 1),
        ({"target": "worker", "machine": 0}, 4),
        *(({"target": target}, 4) for target in ("host", "leader", "keeper", "etcd", "machine")),
    ],
)
def test_only_a_spec_that_scripts_a_machine_gets_four_hosts(tmp_path, table, hosts):
    fault = {"action": "kill", "step": 2, **table}
    assert (
        local._default_hosts(spec_from_dict({"workers": 8, "steps": 9, "fault": [fault]}, tmp_path)) == hosts
    )


def test_so_does_one_whose_workers_are_too_many_for_the_open_files_of_one(tmp_path, monkeypatch):
    monkeypatch.setattr(local, "raise_open_files_limit", lambda: 1024)
    specs = (spec_from_dict({"workers": workers, "steps": 9}, tmp_path) for workers in (256, 512))
    assert list(map(local._default_hosts, specs)) == [1, 4]


@pytest.mark.cluster
def test_a_run_has_one_host_and_three_keepers_and_is_extended_only_so(experiment):
    experiment.run(*EXACT, "--set=steps=12")
    assert [path.parts[-4] for path in experiment.out.rglob("host.log")] == [str(HOST)]
    assert sorted(path.parts[-4] for path in experiment.out.glob("machines/*/store/*/commits")) == list("012")
    assert "--machines" in experiment.run(*EXACT, "--machines=4", code=2)
    experiment.run(*EXACT)
    assert "lost momenta" not in host_logs(experiment) and not list(experiment.out.glob(f"**/{FOLDER}/*"))
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*EXACT)
    assert experiment.survivors() == []


@pytest.mark.cluster
def test_workers_outlast_any_of_the_processes_that_share_their_forks(experiment):
    def later_forkers():
        """Each worker that the first has forked is drawn again."""
        workers = experiment.listed(role="worker")
        later = {w.parent() for w in workers if w.parent().cmdline() == w.parent().parent().cmdline()}
        if not later:
            workers[0].kill()
            go_on(experiment)
        return later

    experiment.plant(SHARES_FORKS)
    launcher = experiment.launch(*EXACT, ENDLESS)
    go_on(experiment)
    for forker in eventually(later_forkers):
        forker.kill()
    go_on(experiment)
    assert_ends_with_the_bits_of_a_simulation(experiment, launcher)


@pytest.mark.cluster
def test_the_inputs_of_a_mark_are_stored_although_the_host_dies_owing_them(experiment):
    def stored():
        return {d for step in range(100, history.head()[0] + 1) for d in history.outline(step).stored_inputs}

    history = FolderHistory(experiment.out)
    experiment.add(THINNED + "inputs_every = 100\n" + ATTACKS)
    experiment.launch(*EXACT, ENDLESS)
    experiment.await_step(101)
    experiment.listed(role="host")[0].kill()
    eventually(lambda: history.head()[0] >= 100)
    eventually(lambda: {entry.digest for entry in decode_record(history.record(100)).entries} <= stored())


@pytest.mark.cluster
def test_the_host_is_killed_paused_and_wiped_and_a_keeper_too(experiment):
    def replace_host(strike):
        (host,) = experiment.listed(role="host")
        strike(host)
        eventually(lambda: not host.is_running())
        eventually(lambda: experiment.listed(role="host", leader=True))
        go_on(experiment)

    def wipe(machine):
        (experiment.out / "machines" / str(machine)).rename(experiment.out.with_name(f"lost-{machine}"))

    experiment.add(THINNED + ATTACKS)
    launcher = experiment.launch(*EXACT, ENDLESS)
    go_on(experiment)
    replace_host(lambda host: host.kill())
    replace_host(lambda host: os.killpg(host.pid, signal.SIGSTOP))
    replace_host(lambda host: host.parent().kill())  # its starter
    logs = host_logs(experiment)
    assert logs.count("has lost momenta back") == 3 and not replayed_steps(logs), logs
    replace_host(lambda host: wipe(HOST))
    experiment.listed(role="keeper", machine=0)[0].kill()
    wipe(0)
    go_on(experiment)
    assert_ends_with_the_bits_of_a_simulation(experiment, launcher)


@pytest.mark.cluster
@pytest.mark.parametrize("lost", [HOST, 1], ids=["the host's", "a keeper's"])
def test_after_a_power_loss_that_takes_one_disk_momenta_are_replayed_from_recent_copies(experiment, lost):
    def copied_steps():
        steps = defaultdict(list)
        for copy in filter(None, (Copy.named(p.name) for p in experiment.out.glob(f"*/*/*/*/{FOLDER}/*"))):
            steps[copy.worker].append(copy.step)
        return steps

    experiment.add(THINNED + '[[attack]]\nname = "alie"\nids = [1, 6]\n')
    experiment.launch(*EXACT, ENDLESS)
    experiment.await_step(8 * COPY_PERIOD)
    eventually(lambda: min(map(min, copied_steps().values())) > COPY_PERIOD)  # so the start is thinned
    experiment.kill_launched()
    eventually(lambda: not experiment.survivors())
    shutil.rmtree(experiment.out / "machines" / str(lost))

    launcher = experiment.launch(*EXACT, ENDLESS)
    eventually(lambda: replayed_steps(host_logs(experiment)))
    go_on(experiment)
    assert max(replayed_steps(logs := host_logs(experiment))) <= 6 * COPY_PERIOD and "failed" not in logs, (
        logs
    )
    assert_ends_with_the_bits_of_a_simulation(experiment, launcher)
