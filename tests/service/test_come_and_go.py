"""Machines join a running cluster and are removed from it, with faults in the middle."""

import signal
import socket
import subprocess
from contextlib import ExitStack, closing, suppress
from types import SimpleNamespace
from unittest.mock import Mock

import psutil
import pytest
from msgspec.structs import replace

from tests.command import COMMAND
from tests.service.lasting import ENDLESS, Lasting, lasting_cluster
from tests.service.test_scheduler import RUNNING, table_of
from tests.support import eventually
from turncoat import Run
from turncoat.ledger.cluster import (
    FIXED_PORTS,
    PORTS_PER_MACHINE,
    load_cluster,
    port_claim,
    reserve_ports,
    write_local_cluster,
)
from turncoat.queue.errors import Forbidden
from turncoat.queue.job import Pace
from turncoat.queue.machine.hosts import Hosts
from turncoat.queue.policy.outlook import Outlook
from turncoat.queue.policy.pool import Resources
from turncoat.queue.scheduling.scheduler import Scheduler
from turncoat.results.files import read_steps
from turncoat.system.claims import Claims
from turncoat.system.processes import read_processes

REMOVED = 4


@pytest.fixture
def without_3(tmp_path):
    cluster = load_cluster(write_local_cluster(tmp_path, 4))
    cluster.removed.append(3)
    return cluster


def changes_to(job, cluster, is_up, step=0, listed=()):
    table, paces = table_of([job]), {job.id: Pace(step, "running")}
    for machine, count in enumerate(listed):
        table.healths[machine] = replace(table.healths[0], listed=count)
    if not is_up:
        del table.healths[3]
    office = Scheduler(cluster, table, SimpleNamespace(index=0), None)
    office._mend(Outlook(cluster, table, [job], paces), [job], paces)
    return table.changes


@pytest.mark.parametrize(
    ("placed", "gib", "is_up", "moves"),
    [
        ((3, 1), 1, True, [((0, 1), (3,))]),
        ((3, 1), 1, False, [((0, 1), ())]),
        ((0, 3, 1, 2), 1, True, [((0, 1, 2), (3,))]),
        ((0, 3, 1, 2), 200, True, []),
        ((0, 3, 1, 2), 200, False, [((0, 1, 2), ())]),
        ((), 1, True, [((0, 1, 2), (3,))]),
        ((0, 1), 1, True, []),
    ],
)
def test_a_job_leaves_a_removed_machine_unless_only_that_has_the_memory(without_3, placed, gib, is_up, moves):
    changes = changes_to(replace(RUNNING, machines=placed, need=Resources(1, gib << 30)), without_3, is_up)
    assert [(change["machines"], change["leaving"]) for change in changes] == moves


@pytest.mark.parametrize(
    ("joined", "listed", "is_up", "moves"),
    [(True, 5, True, [(4,)]), (True, 4, True, []), (True, 4, False, [(0,)]), (False, 4, True, [(0,)])],
)
def test_a_job_on_a_removed_machine_that_works_waits_until_all_have_heard_of_a_joiner(
    without_3, joined, listed, is_up, moves
):
    """A machine that was appended to some cluster files may never be known to all."""
    without_3.machines.append(replace(without_3.machines[3], joined=joined))
    changes = changes_to(replace(RUNNING, machines=(3,)), without_3, is_up, listed=[5, listed, 5, 5, 5])
    assert [change["machines"] for change in changes] == moves


@pytest.mark.parametrize("is_up", [True, False])
@pytest.mark.parametrize("placed", [(), (0, 1, 2, 3)])
def test_no_job_starts_or_resumes_with_a_place_for_a_removed_machine(without_3, placed, is_up):
    job = replace(RUNNING, phase="paused", machines=placed, started=None, width=4, exact=True)
    table = table_of([job])
    if not is_up:
        del table.healths[3]
    assert Outlook(without_3, table, [job], {}).plan().start == {job.id: (0, 1, 2)}


@pytest.mark.parametrize(
    ("step", "is_up", "goes"), [(199, True, False), (200, True, True), (60, False, True)]
)
def test_a_leaving_host_stays_until_its_copies_are_outdated_or_it_dies(without_3, step, is_up, goes):
    job = replace(RUNNING, machines=(0, 1), leaving=(3,), left_at=200)
    assert changes_to(job, without_3, is_up, step) == [{"leaving": ()}] * goes


def test_hosts_are_told_and_go_on_when_a_jobs_last_machine_begins_to_leave(without_3, tmp_path):
    jobs = [replace(RUNNING, machines=(0, 1, 2, 3))]
    machine = Mock(index=0, folder=tmp_path)
    machine.host_state = lambda _: "running" if machine.start_host.called else "absent"
    hosts = Hosts(without_3, Mock(live_jobs=lambda: jobs), machine, Mock(folder_of=lambda _: tmp_path))
    hosts.tick(), hosts.tick()
    assert machine.start_host.called and not machine.stop_host.called
    jobs[0] = replace(RUNNING, machines=(0, 1, 2), leaving=(3,))
    hosts.tick()
    run, lineup = eventually(lambda: machine.change_lineup.call_args).args
    assert (run, lineup.machines, lineup.leaving) == (RUNNING.run, (0, 1, 2, 3), (3,))
    assert not machine.stop_host.called


@pytest.mark.cluster
def test_a_cluster_of_up_starts_a_restored_machine_again(tmp_path):
    with lasting_cluster(tmp_path, "--machines", "2") as lab:
        lab.admin.remove_machine(1)
        eventually(lambda: "has been removed" in (lab.out / "node1.log").read_text())
        lab.admin.restore_machine(1)
        eventually(lambda: (lab.out / "node1.log").read_text().count("machine 1 serves") > 1)
        eventually(lambda: [each.up for each in lab.admin.machines()] == [True, True])


@pytest.mark.cluster
def test_no_cluster_gets_a_removed_machines_ports_and_it_returns_once_another_program_frees_them(tmp_path):
    with lasting_cluster(tmp_path, "--machines", "2") as lab, closing(Claims()) as claims:
        machine, log = load_cluster(lab.out / "cluster.toml").machines[1], lab.out / "node1.log"
        lab.admin.remove_machine(1)
        eventually(lambda: "has been removed" in log.read_text())
        assert not claims.take(map(port_claim, range(machine.port, machine.port + PORTS_PER_MACHINE)))
        with socket.create_server((machine.address, machine.http_port)):
            lab.admin.restore_machine(1)
            eventually(lambda: str(machine.http_port) in log.read_text().rpartition("has been removed")[2])
            [job] = lab.admin.submit(lab.spec)
            lab.await_job(job, lambda job: job.state == "finished")
        eventually(lambda: log.read_text().count("machine 1 serves") > 1)
        eventually(lambda: [each.up for each in lab.admin.machines()] == [True, True])


@pytest.mark.cluster
def test_machines_come_and_go_under_a_job_that_keeps_its_bits(tmp_path):
    def flags(port, folder=None):
        return ["node", "--join", f"127.0.0.1:{port}", "--folder", tmp_path / f"disks/{folder or port}"]

    def join(port):
        node = subprocess.Popen([*COMMAND, *flags(port), "--cores", "1", "--cluster", lab.out])
        nodes.enter_context(node)
        nodes.callback(node.kill)
        return node

    def up():
        return {each.machine: int(each.url.split(":")[2]) - 3 for each in lab.admin.machines() if each.up}

    def goes_on(machines):
        step = lab.await_job(job, lambda job: job.machines == machines).step
        lab.await_job(job, lambda job: job.step > step + 3)

    def kill_node(machine):
        psutil.Process(read_processes(lab.out / f"machines/{machine}/node")[0].pid).kill()

    with lasting_cluster(tmp_path, "--machines", "4") as lab, ExitStack() as nodes:
        before = (lab.out / "cluster.toml").read_bytes()
        [job] = lab.admin.submit(lab.spec, [ENDLESS, "optimizer.worker_momentum=0.9"], machines=1)
        goes_on([3])
        joined = {port: join(port) for port in reserve_ports(2)}
        ports = eventually(lambda: len(found := up()) == 6 and found)
        # Other tests' clusters look for ports, and `up` claims neither those of `--join` nor any while down.
        claims = nodes.enter_context(closing(Claims()))
        eventually(lambda: claims.take(port_claim(port + FIXED_PORTS) for port in ports.values()))

        assert "replace-keeper" in lab.on("machine", "remove", "1", code=2)
        assert "no machine 6" in lab.on("machine", "remove", "6", code=1)
        with pytest.raises(Forbidden):
            lab.researcher("ann").remove_machine(3)

        # The job's only machine leaves, and the scheduler dies meanwhile.
        assert lab.request("PUT", "/api/machines/3/removal", token=lab.token)[0] == 200
        lab.await_job(job, lambda job: job.machines == [4])
        kill_node(lab.scheduler())
        assert "is removed" in lab.on("machine", "remove", "3")
        goes_on([4])
        assert "replayed" not in next(tmp_path.glob(f"disks/{ports[4]}/runs/*/host.log")).read_text()

        # The next one freezes as it leaves, and wakes when it has been removed.
        lab.request("PUT", "/api/machines/4/removal", token=lab.token)
        frozen = [node := psutil.Process(joined[ports[4]].pid), *node.children(recursive=True)]
        signal_all(frozen, signal.SIGSTOP)
        lab.admin.remove_machine(4)
        goes_on([5])
        signal_all(frozen, signal.SIGCONT)
        assert joined[ports[4]].wait() == REMOVED
        assert "machine restore 4" in lab.on(*flags(ports[4], "empty"), code=REMOVED)
        assert "1 to 4" in lab.on("submit", lab.spec, "--machines", "5", code=2)

        # Everything restarts, the joined machine first.
        joined[ports[5]].kill()
        lab.on("down")
        join(ports[5])
        lab.on("up")
        eventually(lambda: list(up()) == [0, 1, 2, 5])
        assert len(lab.on("machine", "list").splitlines()) == 4
        lab.on("machine", "restore", "4")
        join(ports[4])
        eventually(lambda: list(up()) == [0, 1, 2, 4, 5])
        step = lab.admin.job(job).step
        lab.await_job(job, lambda job: job.step > step)

        lab.admin.cancel(job)
        last = read_steps(fetched := lab.admin.fetch(job, tmp_path / "out"))[-1]
        assert Run(fetched).verify([last.step]) and {line.inputs for line in read_steps(fetched)} == {6}
        assert (lab.out / "cluster.toml").read_bytes() == before


@pytest.mark.cluster
def test_a_removal_and_its_spare_restart_no_other_host_and_change_no_bit(tmp_path):
    def hosts():
        listed = (read_processes(folder) for folder in lab.out.glob("machines/*/runs/*"))
        return {each.machine: each.pid for entries in listed for each in entries if each.role == "host"}

    def workers_on(machine):
        folders = lab.out.glob(f"machines/{machine}/runs/*")
        return sum(each.role == "worker" for folder in folders for each in read_processes(folder))

    with lasting_cluster(tmp_path, "--machines", "5") as lab:
        sets = ["optimizer.worker_momentum=0.9"]
        [job] = lab.admin.submit(lab.spec, [ENDLESS, *sets], machines=4)
        machines = lab.await_job(job, lambda job: job.step > 3).machines
        [spare], removed = {*range(5)}.difference(machines), max(machines)
        staying = eventually(lambda: len(found := hosts()) == 4 and found)
        del staying[removed]
        lab.admin.remove_machine(removed)
        eventually(lambda: removed not in hosts() and workers_on(spare))
        step = lab.await_job(job, lambda job: spare in job.machines).step
        lab.await_job(job, lambda job: job.step > step + 3)
        assert staying.items() < hosts().items()
        lab.admin.cancel(job)
        last = read_steps(lab.admin.fetch(job, tmp_path / "out"))[-1]
    assert last.model_hash == lab.simulated_hash(*(f"--set={each}" for each in (*sets, f"steps={last.step}")))


def signal_all(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


@pytest.mark.parametrize(
    ("flags", "said"),
    [
        (["--join", "127.0.0.1:http"], "port"),
        (["--join", "127.0.0.2"], "127.0.0.1 reaches"),
        (["--join", "127.0.0.1", "--cores", "0"], "cores"),
        (["--cores", "2"], "goes with --join"),
    ],
)
def test_a_bad_join_is_refused_before_any_keeper_is_asked(tmp_path, flags, said):
    lab = Lasting(tmp_path)
    write_local_cluster(lab.out, 1)
    assert said in lab.on("node", "--folder", tmp_path / "disk", *flags, code=2)
