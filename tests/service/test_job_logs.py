"""A job's logs say what happened to the job, whichever schedulers wrote them."""

import time
from contextlib import closing, contextmanager

import pytest

from tests.service.lasting import ENDLESS
from tests.service.test_cluster import kill, with_cores
from tests.support import eventually
from turncoat import Run
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import load_cluster
from turncoat.results.events import read_events
from turncoat.results.files import read_metrics, read_steps

pytestmark = pytest.mark.cluster

STALL_S = 4


def go_on(cluster, job):
    step = cluster.admin.job(job).step
    cluster.await_job(job, lambda view: view.state == "running" and view.step > step + 20)


@contextmanager
def running_job(root, machines, cores=1):
    """The cluster, a job that its scheduler has logged as running, and the job's ledger."""
    with with_cores(root, machines, cores) as cluster:
        [job] = cluster.researcher("ann").submit(cluster.spec, [ENDLESS])
        go_on(cluster, job)

        def copies():
            folders = list(cluster.out.glob("machines/*/node/live/*"))
            running = [any(event.state == "running" for event in read_events(each)) for each in folders]
            return sum(running) == machines and folders

        with closing(
            Ledger(load_cluster(cluster.out / "cluster.toml"), eventually(copies)[0].name)
        ) as ledger:
            yield cluster, job, ledger


def results(cluster, job):
    go_on(cluster, job)
    cluster.admin.cancel(job)
    folder = cluster.admin.fetch(job, cluster.spec.with_name("result"))
    assert Run(folder).verify()
    return folder


def resumed(folder):
    return [line.step for line in read_steps(folder) if line.resumed]


def started_again(events):
    states = [event.state for event in events]
    is_late = any(event.step for event in events if event.state == "starting")
    return is_late or "starting" in states[states.index("running") :]


def scorers(cluster):
    return [each for each in cluster.survivors() if "turncoat.queue.watch" in (each.info["cmdline"] or ())]


def replace_scheduler(cluster):
    """Returns once the new one has a scorer."""
    victim, [scorer] = cluster.scheduler(), scorers(cluster)
    [node] = cluster.listed(role="node", machine=victim)
    node.suspend()
    scorer.kill()
    eventually(lambda: cluster.scheduler() != victim and scorers(cluster))
    node.resume()


def test_a_stall_in_which_the_scheduler_changes_is_a_slow_step(tmp_path):
    with running_job(tmp_path, 3) as (cluster, job, _):
        hosts = cluster.listed(role="host")
        for host in hosts:
            host.suspend()
        replace_scheduler(cluster)
        time.sleep(STALL_S)
        for host in hosts:
            host.resume()
        folder = results(cluster, job)
    assert resumed(folder) == []
    assert Run(folder).summary.longest_step_s > STALL_S
    assert not started_again(read_events(folder))


def test_a_new_scheduler_logs_the_leaders_that_nobody_saw_and_no_start(tmp_path):
    with running_job(tmp_path, 3) as (cluster, job, ledger):
        scorers(cluster)[0].suspend()
        leaders = {}
        for _ in range(3):
            go_on(cluster, job)
            lead = ledger.read()
            leaders[lead.epoch] = lead.leader
            kill(cluster.listed(role="host", machine=lead.leader))
            eventually(lambda: ledger.read().epoch not in leaders)
        replace_scheduler(cluster)
        events = read_events(results(cluster, job))
        epochs = ledger.read().epoch
    logged = [(int(event.text.split()[-1]), event.machine) for event in events if event.kind == "leader"]
    assert [epoch for epoch, _ in logged] == list(range(1, epochs + 1))
    assert leaders.items() <= dict(logged).items()
    assert not started_again(events)


def test_the_step_after_a_pause_is_a_resume_even_if_the_logs_are_lost(tmp_path):
    with running_job(tmp_path, 1, cores=0.1) as (cluster, job, ledger):
        [short] = cluster.researcher("bob").submit(cluster.spec)
        cluster.await_job(short, lambda view: view.step)
        paused_after = ledger.read().step
        go_on(cluster, job)
        [scorer] = scorers(cluster)
        scorer.suspend()
        for log in cluster.out.glob(f"machines/0/node/live/{job}-*/*.jsonl"):
            log.unlink()
        scorer.kill()
        folder = results(cluster, job)
    assert resumed(folder) == [paused_after + 1]
    assert [step.step for step in read_metrics(folder) if step.step_s is None] == [1, paused_after + 1]


@pytest.mark.parametrize("machines", [1, 3])
def test_down_and_up_is_a_resume_and_the_crash_of_everything_is_a_slow_step(tmp_path, machines):
    with running_job(tmp_path, machines) as (cluster, job, _):
        cluster.on("down")
        down_at = time.time()
        cluster.on("up")
        go_on(cluster, job)
        kill(cluster.survivors())
        time.sleep(STALL_S)
        cluster.on("up")
        folder = results(cluster, job)
    assert resumed(folder) == [next(line.step for line in read_steps(folder) if line.time > down_at)]
    assert Run(folder).summary.longest_step_s > STALL_S


def test_restarting_one_node_at_a_time_is_no_resume(tmp_path):
    with running_job(tmp_path, 3) as (cluster, job, _):
        for machine in range(3):
            [node] = cluster.listed(role="node", machine=machine)
            node.terminate()
            node.wait()
            eventually(lambda: len(cluster.listed(role="host")) == 3)
            go_on(cluster, job)
        assert resumed(results(cluster, job)) == []
