"""Jobs on a real cluster, from submission to a result that verifies, while nodes fail."""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from tests.cli.test_tracking import tensorboard_losses
from tests.command import COMMAND
from tests.service.lasting import ENDLESS, Lasting, lasting_cluster
from tests.support import eventually, spare_port
from turncoat import Client
from turncoat.ledger.cluster import generate_keys, load_cluster, write_local_cluster, write_machines
from turncoat.queue.errors import NoToken

pytestmark = pytest.mark.cluster

EXAMPLES = Path(__file__).parents[2] / "examples"
RAISES_LATER = """
calls = []

def defend(rows, f):
    calls.append(1)
    if len(calls) > 20:
        raise ValueError("my own bug")
    return rows.mean(axis=0)
"""


def with_cores(root, machines, cores):
    """The scheduler goes by the cluster file, so this decides how many jobs run at once."""
    write_local_cluster(root / "the cluster", machines, cores)
    return lasting_cluster(root)


def fetched(cluster, job):
    out = cluster.spec.with_name(f"job {job}")
    cluster.on("fetch", job, "--out", out)
    cluster.turncoat("verify", out, "--cores", 2)
    steps = [json.loads(line) for line in (out / "steps.jsonl").read_text().splitlines()]
    return json.loads((out / "summary.json").read_text()), steps


def kill(processes):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.kill()


@pytest.mark.quick
def test_a_job_with_a_plugin_runs_beside_one_that_fails(tmp_path):
    with with_cores(tmp_path, 3, cores=8) as cluster:
        shutil.copy(EXAMPLES / "winsorized_mean.py", cluster.spec.parent)
        cluster.spec.with_name("broken.py").write_text(RAISES_LATER)
        plugin = ("--set", "defense.file=winsorized_mean.py")
        [broken] = cluster.admin.submit(cluster.spec, ["defense.file=broken.py", "steps=100"], machines=3)
        job = cluster.on("submit", cluster.spec, *plugin, "--machines", 3).splitlines()[-1]
        lines = [json.loads(line) for line in cluster.on("follow", job, "--json").splitlines()]
        summary, steps = fetched(cluster, job)
        assert [line for line in lines if "state" not in line] == steps
        assert (lines[-1]["state"], summary["state"], summary["steps"]) == ("finished", "finished", 10)
        assert summary["model_hash"] == cluster.simulated_hash(*plugin)
        assert "my own bug" in cluster.on("follow", broken, code=1)
        assert cluster.admin.job(broken).state == "failed"


@pytest.mark.quick
def test_a_sweep_is_one_submission_and_one_report(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with with_cores(tmp_path, 1, cores=4) as cluster:
        cluster.add("[sweep]\nseed = [1, 2]\n")
        first = cluster.on("submit", cluster.spec).splitlines()[-1]
        assert cluster.on("follow", first, "--all", "--track=tensorboard").count("finished") == 2
        assert [step for step, _ in tensorboard_losses(tmp_path)] == [*range(1, 11)] * 2
        cluster.on("fetch", first, "--all", "--out", tmp_path / "sweep")
        assert sorted(path.name for path in (tmp_path / "sweep").iterdir()) == ["1", "2", "report.html"]
        assert "report.html: its tables follow" in cluster.turncoat("verify", tmp_path / "sweep", "--steps=1")


def test_a_long_run_pauses_for_a_newcomer_and_loses_nothing(tmp_path):
    with with_cores(tmp_path, 1, cores=0.1) as cluster:
        ann, bob = cluster.researcher("ann"), cluster.researcher("bob")
        [long], [behind] = (ann.submit(cluster.spec, [ENDLESS]) for _ in range(2))
        cluster.await_job(long, lambda job: job.step)
        assert ann.job(behind).reason == "waits for cores"
        assert ann.job(behind).wait_s > 0
        [short] = bob.submit(cluster.spec)
        paused = cluster.await_job(long, lambda job: job.state == "paused")
        assert f"gave way to job {short}" in paused.reason
        assert bob.wait(short).state == "finished"
        cluster.await_job(long, lambda job: job.state == "running" and job.step > paused.step + 20)
        assert ann.cancel(behind).started is None
        cluster.turncoat("verify", ann.fetch(long, tmp_path / "so far"), "--cores", 2)
        ann.cancel(long)
        summary, steps = fetched(cluster, long)
        assert (summary["state"], summary["steps"]) == ("stopped", ann.job(long).step)
        assert {step["inputs"] for step in steps} == {6}


def test_a_job_survives_the_loss_of_its_scheduler_its_disk_and_every_process(tmp_path):
    steps = ("--set", "steps=600")
    with with_cores(tmp_path, 3, cores=1) as cluster, ThreadPoolExecutor(1) as pool:
        client = cluster.researcher("ann", cluster.scheduler())
        [job], [waiting] = client.submit(cluster.spec, steps[1:], machines=3), client.submit(cluster.spec)
        following = pool.submit(lambda: [line for update in client.follow(job) for line in update.steps])

        seen = cluster.await_job(job, lambda view: view.step).step
        victim = cluster.scheduler()
        [node] = cluster.listed(role="node", machine=victim)
        node.suspend()
        kill(node.children(recursive=True))
        eventually(lambda: cluster.scheduler() != victim)
        shutil.rmtree(cluster.out / "machines" / str(victim))
        node.kill()
        seen = cluster.await_job(job, lambda view: view.step > seen + 100).step
        kill(cluster.survivors())
        cluster.on("up")

        assert [cluster.admin.wait(each).state for each in (job, waiting)] == ["finished"] * 2
        summary, stored = fetched(cluster, job)
        assert [line.record_hash for line in following.result()] == [step["record_hash"] for step in stored]
        assert summary["model_hash"] == cluster.simulated_hash(*steps)
        eventually(lambda: len(list(cluster.out.glob(f"machines/*/node/ended/{job}-*/summary.json"))) == 3)


def test_nodes_with_addresses_of_their_own_speak_https_and_a_token_names_its_cluster(tmp_path):
    cluster = Lasting(tmp_path)
    file = write_local_cluster(cluster.out, 2)
    write_machines(file, [replace(each, address="127.0.0.2") for each in load_cluster(file).machines])
    generate_keys(file)
    flags = [["--cluster", file, "--machine", str(k), "--folder", tmp_path / str(k)] for k in range(2)]
    nodes = [subprocess.Popen([*COMMAND, "node", *each]) for each in flags]
    try:
        token = cluster.admin.add_token("ann")
        assert cluster.url(1).startswith("https://")
        client = Client(cluster.url(1).removeprefix("https://"), token, patience_s=120)
        [job] = client.submit(cluster.spec, machines=2)
        assert client.wait(job).state == "finished"
        assert (client.fetch(job, tmp_path / "out") / "summary.json").exists()
        with pytest.raises(NoToken, match="not issued by"):
            Client(cluster.url(1), token.partition(".")[0] + "." + "0" * 32).queue()
    finally:
        for node in nodes:
            node.terminate()
        assert [node.wait() for node in nodes] == [0, 0]


def test_nodes_name_a_replaced_keepers_new_address_and_its_old_node_is_shut_out(tmp_path):
    cluster = Lasting(tmp_path)
    file = write_local_cluster(cluster.out, 3, 3)
    old_file = shutil.copytree(cluster.out, tmp_path / "old") / file.name
    port = spare_port(load_cluster(file))

    def node(file, machine, disk):
        return ["node", "--cluster", file, "--machine", str(machine), "--folder", tmp_path / disk]

    nodes = [subprocess.Popen([*COMMAND, *node(file, k, str(k))]) for k in range(3)]
    try:
        [job] = cluster.admin.submit(cluster.spec, [ENDLESS])
        cluster.await_job(job, lambda job: job.step > 0)
        nodes[1].terminate()
        nodes[1].wait()
        cluster.turncoat("replace-keeper", file, 1, "--port", port)
        nodes[1] = subprocess.Popen([*COMMAND, *node(file, 1, "new")])
        eventually(lambda: subprocess.run([*COMMAND, "keepers", file]).returncode == 0)
        assert Client(cluster.url(0), cluster.admin.add_token("ann")).machines()[1].url == cluster.url(1)

        shutil.rmtree(tmp_path / "1" / "runs")
        assert "turncoat: keeper 1 has been replaced" in cluster.turncoat(*node(old_file, 1, "1"), code=2)
        assert not (tmp_path / "1" / "runs").exists()
        step = cluster.admin.job(job).step
        cluster.await_job(job, lambda job: job.step > step + 5)
    finally:
        for each in nodes:
            each.terminate()
        assert [each.wait() for each in nodes] == [0, 0, 0]
