"""Jobs on a real cluster whose disks rot or are lost, and whose helpers are paused or crash."""

import shutil
from contextlib import closing, suppress

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from tests.service.lasting import ENDLESS
from tests.service.test_cluster import fetched, with_cores
from tests.service.test_job_logs import go_on, results, running_job, scorers
from tests.support import eventually
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import load_cluster
from turncoat.ledger.etcd import Etcd
from turncoat.queue.files.readiness import file_problems
from turncoat.queue.table import QueueTable
from turncoat.results.events import read_events
from turncoat.results.files import read_metrics
from turncoat.spec.schema import StorageSpec

pytestmark = pytest.mark.cluster

RAISES_IN_SCORING = """
from torch import nn

class Model(nn.Linear):
    def forward(self, x):
        if not self.training and self.bias.any():
            raise ValueError("my own bug " + "x" * 3_000_000)
        return super().forward(x)

def build(shape, classes):
    model = Model(shape[0], classes)
    nn.init.zeros_(model.bias)
    return model
"""


@pytest.fixture(scope="module")
def alone(tmp_path_factory):
    with with_cores(tmp_path_factory.mktemp("alone"), 1, cores=0.1) as cluster:
        yield cluster


def ended(cluster, job):
    return cluster.await_job(job, lambda view: view.over)


def spoil_labels(folder):
    labels = np.load(next(folder.rglob("test_y.npy")), mmap_mode="r+")
    labels[:] = (labels + 1) % 4
    labels.flush()


def table_of(cluster):
    table = QueueTable(Etcd(load_cluster(cluster.out / "cluster.toml")))
    table.refresh()
    return table


def test_rotten_files_reach_no_client_and_no_job_and_a_keeper_is_not_ready_without_its_node(tmp_path):
    with with_cores(tmp_path, 3, cores=1) as cluster:
        [first] = cluster.admin.submit(cluster.spec, machines=3)
        accuracy = ended(cluster, first).accuracy
        eventually(lambda: len(list(cluster.out.glob("machines/*/node/ended/*/bundle/manifest.json"))) == 3)
        scheduler = cluster.scheduler()
        [folder] = cluster.out.glob(f"machines/{scheduler}/node/ended/*")
        summary = (folder / "summary.json").read_text()
        (folder / "summary.json").write_text(summary.replace('"accuracy": ', '"accuracy": -'))
        (folder / "metrics.jsonl").unlink()
        out = cluster.researcher("ann", scheduler).fetch(first, tmp_path / "first")
        view = cluster.request("GET", f"/api/jobs/{first}/view", token=cluster.token, machine=scheduler)[1]
        assert (out / "summary.json").read_text() == summary and f'"accuracy":{accuracy}' in view

        spoil_labels(folder)
        [second] = cluster.admin.submit(cluster.spec, machines=3)
        assert ended(cluster, second).accuracy == accuracy

        [third] = cluster.admin.submit(cluster.spec, [ENDLESS, "evaluate_every=5"])
        go_on(cluster, third)
        [live] = cluster.out.glob(f"machines/{cluster.scheduler()}/node/live/{third}-*")
        eventually(lambda: any(line.accuracy for line in read_metrics(live)))
        spoil_labels(live)
        results(cluster, third)

        listed = load_cluster(cluster.out / "cluster.toml")
        eventually(lambda: not any(file_problems(listed, listed.keepers).values()))
        [node] = cluster.listed(role="node", machine=2)
        node.suspend()
        try:
            assert "jobs' files" in cluster.turncoat("keepers", listed.path, code=1)
        finally:
            node.resume()


def test_saved_logs_outlive_the_schedulers_folder_and_it_leaves_office_when_it_cannot_write(tmp_path):
    with running_job(tmp_path, 3) as (cluster, job, _):
        scheduler = cluster.scheduler()
        disk = cluster.out / "machines" / str(scheduler)
        saved = read_events(next(cluster.out.glob(f"machines/{(scheduler + 1) % 3}/node/live/*")))
        shutil.rmtree(next(disk.glob("node/live/*")).rename(tmp_path / "gone"))
        eventually(lambda: any(read_events(each)[: len(saved)] == saved for each in disk.glob("node/live/*")))

        def spoil():
            (disk / "node" / "probe").unlink(missing_ok=True)
            with suppress(FileExistsError):
                (disk / "node" / "probe").mkdir()
                return True

        eventually(spoil)
        eventually(lambda: cluster.scheduler() != scheduler)
        assert read_events(results(cluster, job))[: len(saved)] == saved


def test_a_paused_job_shows_its_last_step_and_its_logs_are_saved(alone):
    [job] = alone.researcher("ann").submit(alone.spec, [ENDLESS])
    go_on(alone, job)
    [rival] = alone.researcher("bob").submit(alone.spec, ["steps=300"])
    alone.await_job(rival, lambda view: view.step)
    for host in alone.listed(role="host"):
        host.suspend()
    table = table_of(alone)
    with closing(Ledger(load_cluster(alone.out / "cluster.toml"), table.jobs[job].run)) as ledger:
        assert (alone.admin.job(job).state, alone.admin.job(job).step) == ("paused", ledger.read().step)
    [steps] = alone.out.glob(f"machines/0/node/live/{job}-*/steps.jsonl")
    eventually(lambda: table_of(alone).jobs[job].logs[-1].steps == steps.read_bytes().count(b"\n"))
    for each in (job, rival):
        alone.admin.cancel(each)
    assert fetched(alone, job)[0]["state"] == "stopped"


def test_a_paused_starter_or_scorer_is_woken(alone):
    [node] = alone.listed(role="node")
    [starter] = eventually(lambda: [each for each in node.children() if "turncoat-starter" in each.cmdline()])
    [job] = alone.admin.submit(alone.spec, [ENDLESS])
    go_on(alone, job)
    paused = [starter, *scorers(alone)]
    for process in paused:
        process.suspend()
    alone.admin.cancel(job)
    assert fetched(alone, job)[0]["state"] == "stopped"
    assert starter.status() != psutil.STATUS_STOPPED


def test_a_job_whose_last_scoring_raises_at_length_fails_and_can_be_fetched(alone):
    alone.spec.with_name("model.py").write_text(RAISES_IN_SCORING)
    [job] = alone.admin.submit(alone.spec, ['model={file="model.py"}', "evaluate_every=1000"])
    view = ended(alone, job)
    assert view.state == "failed" and "could not be scored" in view.reason and len(view.reason) <= 4000
    assert (alone.admin.fetch(job, alone.spec.with_name("failed")) / "summary.json").exists()


def test_a_job_runs_although_an_earlier_try_opened_its_run_with_a_bundle_that_is_gone(alone):
    [first] = alone.admin.submit(alone.spec)
    accuracy, table = ended(alone, first).accuracy, table_of(alone)
    number = str(table.kept.last_id + 1)
    with closing(Ledger(load_cluster(alone.out / "cluster.toml"), f"{number}-0")) as ledger:
        ledger.create(bytes(32), StorageSpec())
    fresh = {"phase": "queued", "bundle": None, "outcome": None, "started": None, "step": 0, "results": {}}
    job = replace(table.jobs[first], id=number, submission=number, run=f"{number}-0", **fresh)
    table.submit("ann", "again", lambda _: [job])
    assert ended(alone, number).accuracy == accuracy
