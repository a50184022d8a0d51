"""What a researcher's commands do with ordinary, odd input, and when they are cut short."""

import io
import json
import os
import shutil
import signal
import subprocess
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from tests.command import COMMAND
from tests.service.lasting import SPEC, lasting_cluster
from tests.service.test_keys import https_cluster, running_node
from tests.support import eventually
from tests.test_known_issues import LARGE_STATE
from tests.trained import IS_TRAINED
from turncoat import Client, Experiment, SpecError
from turncoat.bundle.planned import plan, read_planned, write_planned
from turncoat.client.connection import Connection
from turncoat.ledger.cluster import load_cluster
from turncoat.ledger.etcd import Etcd
from turncoat.process.clean_process import Crashed
from turncoat.queue.errors import BadRequest, Forbidden, NotFound, NotNow, NoToken, WrongState
from turncoat.queue.files.blobs import Blobs
from turncoat.queue.machine.places import Asker
from turncoat.queue.submission import pack, unpack
from turncoat.queue.table import QueueTable
from turncoat.server.http import checking
from turncoat.system.files import names_in

SLOW_TO_SCORE = """
import os, time, torch

class Model(torch.nn.Linear):
    def forward(self, x):
        while len(x) > 32 and IS_TRAINED and os.path.exists({gate!r}):  # the test set, once trained
            time.sleep(0.05)
        return super().forward(x)

def build(shape, classes):
    model = Model(shape[0], classes)
    torch.nn.init.zeros_(model.bias)
    return model
""".replace("IS_TRAINED", IS_TRAINED)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with lasting_cluster(tmp_path_factory.mktemp("client"), "--machines", 1) as cluster:
        yield cluster


def spec_with_data(folder):
    return Experiment(**SPEC | {"data": {"name": "arrays", "path": folder}}).spec


def test_a_submission_carries_linked_and_empty_folders(tmp_path):
    for folder in ("data/a", "data/empty", "elsewhere/b"):
        (tmp_path / folder).mkdir(parents=True)
    for file in ("data/a/1", "elsewhere/b/2"):
        (tmp_path / file).write_text(file)
    (tmp_path / "data/b").symlink_to("../elsewhere/b")
    (tmp_path / "package").write_bytes(pack([spec_with_data("data")], tmp_path))
    [spec] = unpack(tmp_path / "package", tmp_path / "out").specs
    data = tmp_path / "out" / spec["data"]["path"]
    assert sorted(str(path.relative_to(data)) for path in data.rglob("*")) == [
        "a",
        "a/1",
        "b",
        "b/2",
        "empty",
    ]
    assert (data / "b/2").read_text() == "elsewhere/b/2"


@pytest.mark.parametrize("make", [lambda at: at.symlink_to("gone"), lambda at: at.symlink_to("."), os.mkfifo])
def test_data_that_cannot_be_carried_is_refused_by_name(tmp_path, make):
    (tmp_path / "data").mkdir()
    make(tmp_path / "data" / "odd")
    with pytest.raises(SpecError, match="odd"):
        pack([spec_with_data("data")], tmp_path)


@pytest.mark.cluster
def test_a_key_is_any_text(cluster):
    admin, keys = cluster.admin, ["sweep-{seed: 1}", json.dumps({"a": [1]}, indent=1), "}{/"]
    jobs = [admin.submit(cluster.spec, key=key) for key in keys]
    assert [admin.submit(cluster.spec, key=key) for key in keys] == jobs
    assert len({job for [job] in jobs}) == len(keys)


@pytest.mark.cluster
def test_a_list_of_addresses_may_be_longer_than_a_files_name(cluster):
    addresses = ",".join([cluster.url().removeprefix("http://")] * 400)
    assert Client(addresses, cluster.token, patience_s=120).machines()


@pytest.mark.cluster
def test_delete_all_takes_all_or_nothing_and_the_first_id_outlasts_its_job(cluster, tmp_path):
    ann = cluster.researcher("sweeper")
    spec = Experiment.load(cluster.spec)
    jobs = ann.submit_all([spec.set(steps=steps).spec for steps in (2, 2, 20_000)], cluster.spec.parent)
    assert [ann.wait(job).state for job in jobs[:2]] == ["finished"] * 2
    assert "none was deleted" in cluster.on("delete", jobs[0], "--all", code=1)
    assert [job.id for job in ann.queue(owner="sweeper")] == jobs
    ann.delete(jobs[0])
    cluster.on("cancel", jobs[0], "--all")
    cluster.on("fetch", jobs[0], "--all", "--out", tmp_path / "sweep")
    assert (tmp_path / "sweep" / jobs[1] / "summary.json").exists()
    cluster.on("delete", jobs[0], "--all")
    assert not ann.queue(owner="sweeper")


@pytest.mark.cluster
def test_cancel_all_asks_for_no_job_by_itself_and_only_the_owner_may(cluster, monkeypatch):
    ann, spec = cluster.researcher("regretful"), Experiment.load(cluster.spec).set(steps=20_000)
    jobs = ann.submit_all([spec.set(seed=seed).spec for seed in range(6)], cluster.spec.parent)
    ann.cancel(jobs[4])
    monkeypatch.delattr(Client, "cancel")
    with pytest.raises(Forbidden):
        cluster.researcher("stranger").cancel_all(jobs[0])
    assert [job.id for job in ann.cancel_all(jobs[1])] == [jobs[index] for index in (5, 3, 2, 1, 0)]
    assert {job.state for job in ann.siblings(jobs[0])} == {"cancelled"}
    assert ann.cancel_all(jobs[0]) == []


@pytest.mark.cluster
def test_disk_is_set_aside_for_a_plug_ins_state_once_it_shows(cluster, tmp_path):
    def set_aside():
        table.refresh()
        return table.jobs[job].need.disk_bytes

    (defense := tmp_path / "mine.py").write_text(LARGE_STATE)
    machines = load_cluster(cluster.out / "cluster.toml")
    table, storage = QueueTable(Etcd(machines)), "storage={snapshot_every=10,keep_every=10}"
    settings = [f"defense={{file={json.dumps(str(defense))}}}", "steps=20000", storage]
    [job] = cluster.admin.submit(cluster.spec, settings)
    try:
        eventually(lambda: set_aside() > len(machines.keepers) * 2000 * 800_000)  # its kept snapshots
    finally:
        cluster.admin.cancel(job)


@pytest.mark.cluster
def test_a_job_whose_results_are_being_stored_cannot_be_deleted(cluster, tmp_path, flag, monkeypatch):
    gate = flag
    (tmp_path / "model.py").write_text(SLOW_TO_SCORE.format(gate=str(gate)))
    gate.touch()
    admin = cluster.admin
    [job] = admin.submit(cluster.spec, [f"model={{file={json.dumps(str(tmp_path / 'model.py'))}}}"])
    cluster.await_job(job, lambda job: "being stored" in job.reason)
    with pytest.raises(WrongState, match="has not ended"):
        admin.delete(job)
    attempt, refusals = Connection.send, []

    def send(*arguments):
        try:
            return attempt(*arguments)
        except NotNow as error:
            refusals.append(error)
            gate.unlink(missing_ok=True)
            raise

    monkeypatch.setattr(Connection, "send", send)
    assert (Client(cluster.out, patience_s=10).fetch(job, tmp_path / "run") / "summary.json").exists()
    assert refusals
    assert admin.wait(job).state == "finished"


@pytest.mark.cluster
def test_a_cancelled_job_is_deleted_only_once_its_results_are_stored(cluster, tmp_path, flag):
    (tmp_path / "model.py").write_text(SLOW_TO_SCORE.format(gate=str(flag)))
    flag.touch()
    model = f"model={{file={json.dumps(str(tmp_path / 'model.py'))}}}"
    [job] = cluster.admin.submit(cluster.spec, [model, "steps=20000"])
    cluster.await_job(job, lambda job: job.step)
    cluster.admin.cancel(job)
    status, text, _ = cluster.request("DELETE", f"/api/jobs/{job}", token=cluster.token)
    flag.unlink()
    assert status == 409 and "being stored" in text
    cluster.admin.delete(job)
    assert job not in [each.id for each in cluster.admin.queue()]


@pytest.mark.cluster
def test_a_fetch_that_is_ended_leaves_nothing_for_good(cluster, tmp_path):
    [job] = cluster.admin.submit(cluster.spec)
    cluster.admin.wait(job)
    stopping = "import os, sys; from turncoat.cli import display, main; "
    stopping += (
        "display.FetchDisplay.show = lambda *_, n=int(sys.argv.pop()): os.kill(os.getpid(), n); main.main()"
    )
    fetch = [COMMAND[0], "-c", stopping, "fetch", job, "--cluster", cluster.out, "--out", tmp_path / "run"]
    assert subprocess.run([*fetch, str(signal.SIGTERM.value)]).returncode == 130
    assert not names_in(tmp_path)
    assert subprocess.run([*fetch, str(signal.SIGKILL.value)]).returncode == -signal.SIGKILL
    cluster.admin.fetch(job, tmp_path / "run")
    assert names_in(tmp_path) == ["run"]


@pytest.mark.cluster
def test_a_fetched_run_is_on_the_disk_before_the_job_can_be_deleted(cluster, tmp_path, monkeypatch):
    [job] = cluster.admin.submit(cluster.spec)
    cluster.admin.wait(job)
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    for out in (tmp_path, tmp_path / "new"):
        cluster.admin.fetch(job, out)
        assert {path.stat().st_ino for path in (tmp_path, out, *out.rglob("*"))} <= synced


@pytest.mark.cluster
def test_a_node_with_other_keys_is_passed_over(tmp_path):
    for name in ("ours", "stale"):
        (tmp_path / name).mkdir()
    ours, stale = https_cluster(tmp_path / "ours"), https_cluster(tmp_path / "stale")
    with running_node(ours), running_node(stale):
        token = ours.admin.add_token("ann")
        assert Client(f"{stale.url()},{ours.url()}", token, patience_s=120).queue() == []
        with pytest.raises(NoToken, match="not issued"):
            Client(stale.url(), token, patience_s=120).queue()


def test_a_check_whose_process_is_killed_is_made_again(tmp_path):
    outcomes = [["sound"], Crashed("signal 9")]

    def check(*_):
        if isinstance(outcome := outcomes.pop(), Crashed):
            raise outcome
        return outcome

    keeper = SimpleNamespace(
        index=0,
        folder=tmp_path,
        cluster=SimpleNamespace(keepers=[0]),
        job_files=SimpleNamespace(blobs=Blobs(tmp_path)),
        bundle_builder=SimpleNamespace(check=check),
    )
    assert checking.check(keeper, Asker("ann"), tmp_path / "package") == ["sound"]
    outcomes += [Crashed("signal 11")] * checking.TRIES
    with pytest.raises(BadRequest, match="signal 11"):
        checking.check(keeper, Asker("ann"), tmp_path / "package")


def test_a_node_reads_who_is_up_before_it_asks_a_keeper_to_check(tmp_path, monkeypatch):
    up, told = {}, io.BytesIO(msgspec.msgpack.encode({"refusal": "the keeper's word"}))
    monkeypatch.setattr(checking, "_check_here", Mock(side_effect=OSError))
    monkeypatch.setattr(
        checking, "Peers", lambda *_: SimpleNamespace(keepers=lambda: [0], ask=lambda *_, **__: told)
    )
    table = SimpleNamespace(up=up.copy, refresh=lambda: up.update({0: None}))
    with pytest.raises(BadRequest, match="keeper's word"):
        checking.check(
            SimpleNamespace(index=9, cluster=SimpleNamespace(keepers=[0]), table=table),
            Asker("ann"),
            tmp_path,
        )


@pytest.mark.cluster
def test_a_node_that_lacks_the_data_asks_a_keeper(tmp_path):
    """Each node has a working folder of its own, and the data lies in the keepers' alone."""
    cluster = https_cluster(tmp_path, 4)
    nodes = []
    try:
        for machine in range(4):
            (folder := tmp_path / f"cwd-{machine}").mkdir()
            if machine < 3:
                shutil.copy(tmp_path / "shared data" / "blobs.npz", folder)
            node = ["node", "--cluster", cluster.out, "--machine", str(machine), "--folder", folder / "disk"]
            nodes.append(subprocess.Popen([*COMMAND, *node], cwd=folder))
        eventually(lambda: all(machine.up for machine in cluster.admin.machines()))
        ann = cluster.researcher("ann", machine=3)
        [job] = ann.submit(cluster.spec, ["data.path=/proc/self/cwd/blobs.npz"])
        assert ann.wait(job).state == "finished"
        with pytest.raises(BadRequest, match=r"data\.path"):
            ann.submit(cluster.spec, ["data.path=/proc/self/cwd/none.npz"])
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()


def test_a_planned_job_that_has_been_deleted_is_no_longer_called_running(tmp_path):
    spec, client = Experiment(workers=8, steps=1).spec, Client("127.0.0.1:1", "token")
    write_planned(tmp_path, [plan(spec, tmp_path, "2", "running"), plan(spec, tmp_path, "3", "failed")])
    client._connection = Mock(**{"ask.return_value.runs": []})
    client.siblings, client.job = (
        lambda _: [SimpleNamespace(id="1", submission="1")],
        Mock(side_effect=NotFound),
    )
    client.write_planned("1", tmp_path)
    assert [run.state for run in read_planned(tmp_path / "planned.json")] == ["deleted", "failed"]


def test_a_key_may_be_a_number_and_machines_numpys():
    client = Client("127.0.0.1:1", "token")
    client._connection = Mock()
    Experiment(workers=8, steps=1).submit(client, key=0, machines=np.int64(2))
    _, path, _, body, _ = client._connection.ask.call_args.args
    assert (path, json.loads(body)["machines"]) == ("/api/submissions/0", 2)
