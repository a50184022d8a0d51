"""What plug-ins wrote on a machine reaches the keepers once, or the job says what is missing."""

import errno
import math
import os
import shutil
import time
from contextlib import closing
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.ledger.rig import Rig
from tests.service.test_download import nodes  # noqa: F401
from tests.service.test_job_files import blob_of, ended_job
from tests.service.test_upkeep import EMPTY
from tests.support import eventually
from turncoat.ledger.etcd import Etcd
from turncoat.queue.errors import NotNow
from turncoat.queue.files import outbox, outputs
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.files.outbox import Outbox, with_earlier_stays
from turncoat.queue.job import Health
from turncoat.queue.table import QueueTable
from turncoat.spec.frozen.index import Frozen, encode_index

pytestmark = pytest.mark.cluster


class Node:
    """The only keeper, with one running job. Its blobs outlive `disk`, as if others had them."""

    def __init__(self, cluster, folder):
        self.table, self.files = QueueTable(Etcd(cluster)), JobFiles(cluster, 0, folder)
        self.disk, self.is_at_work = folder / "outputs", False
        name, index = encode_index(Frozen(folder="/home", outputs=["/home/logs"]))
        manifest = replace(EMPTY, files={f"frozen/{name}": bytes.fromhex(blob_of(self.files.blobs, index))})
        fields = {"phase": "running", "outcome": None, "started": 1.0, "has_outputs": True, "machines": (3,)}
        fields["bundle"] = blob_of(self.files.blobs, manifest.encode())
        receipt = self.table.submit("ann", folder.name, lambda first: [replace(ended_job(first), **fields)])
        self.id = str(receipt.first)
        for job in self.table.jobs.values():
            if job.id != self.id:
                self.table.remove(job)
        self.restart()

    @property
    def job(self):
        return self.table.jobs[self.id]

    def restart(self):
        places, self.is_at_work = [self.disk / "scratch"], False
        self.outbox = Outbox(self.table, self.files, 0, "host", lambda _: places, lambda _: self.is_at_work)

    def begin(self):
        self.is_at_work = True
        self.outbox.begin(self.job)

    def write(self, name, text="x", process="p"):
        (file := self.disk / "scratch" / process / "home/logs" / name).parent.mkdir(
            parents=True, exist_ok=True
        )
        file.write_text(text)

    def leave(self):
        def is_done():
            self.outbox.tick()
            return not (self.job.outputs_due or [*self.disk.glob("*/*")])

        self.is_at_work = False
        eventually(is_done)

    def stored(self):
        packs = map(self.files.blobs.path, self.job.results.values())
        return [(path.name, data.decode()) for pack in packs for path, data in outputs.files_in(pack)]


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with closing(Rig(tmp_path_factory.mktemp("outbox"), keepers=1)) as rig:
        rig.start()
        rig.ready()
        yield rig


@pytest.fixture
def node(rig, tmp_path, monkeypatch):
    monkeypatch.setattr(outbox, "RETRY_S", 0.0)
    return Node(rig.cluster, tmp_path)


def test_each_stay_is_added_and_the_machine_is_needed_until_then(node):
    node.table.write_health(0, Health())
    for name in "ab":
        node.begin()
        node.write(name, name)
        assert node.table.jobs_on(0, 4) == [node.id] and node.outbox.needs_scratch(node.job)
        node.leave()
        assert not node.table.jobs_on(0, 4) and not node.outbox.needs_scratch(node.job)
    assert node.stored() == [("a", "a"), ("b", "b")] and not outputs.lack_of(node.job)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_lost_disk_is_named_although_the_machine_goes_on_with_the_job(node, restarts):
    node.begin()
    node.write("a")
    shutil.rmtree(node.disk)
    if restarts:
        node.restart()
    node.begin()
    node.write("b")
    node.leave()
    assert node.stored() == [("b", "x")]
    assert outputs.lack_of(node.job) == "its outputs lack whatever was on the lost disk of machine 0"


def test_after_a_crash_all_that_is_there_arrives_and_nobody_vouches_for_it(node):
    node.begin()
    node.write("a")
    node.restart()
    node.leave()
    assert node.stored() == [("a", "x")] and "crash" in outputs.lack_of(node.job)


def test_a_node_that_stops_without_the_keepers_leaves_them_whole_for_the_next(node, monkeypatch):
    def fail(_):
        raise NotNow("too few keepers")

    node.begin()
    node.write("a")
    node.is_at_work = False
    with monkeypatch.context() as patch:
        patch.setattr(node.files, "share", fail)
        node.outbox.close(time.monotonic() + 60)
    assert not node.stored()
    node.restart()
    node.leave()
    assert node.stored() == [("a", "x")] and not outputs.lack_of(node.job)


def test_an_old_disk_does_not_replace_what_was_handed_over(node, tmp_path):
    node.begin()
    node.write("a", "early")
    shutil.copytree(node.disk, tmp_path / "old")
    node.write("a", "early and late")
    node.leave()
    shutil.rmtree(node.disk)
    (tmp_path / "old").rename(node.disk)
    node.restart()
    node.leave()
    assert node.stored() == [("a", "early and late")] and not outputs.lack_of(node.job)


def test_a_machine_that_returns_after_the_end_completes_the_outputs_and_the_reason(node):
    node.begin()
    node.write("a")
    reason = outputs.with_lack("it was too slow", node.job)
    assert reason == "it was too slow; its outputs lack whatever is still on machine 0"
    assert node.table.change(node.job, phase="closed", outcome="failed", reason=reason)
    node.leave()
    assert node.stored() == [("a", "x")] and node.job.reason == "it was too slow"


def test_a_full_disk_keeps_them_until_there_is_room(node, monkeypatch):
    def fail(*_):
        tries.append(node.outbox.needs_scratch(node.job))
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    tries = []
    node.begin()
    node.write("a")
    node.is_at_work = False
    with monkeypatch.context() as patch:
        patch.setattr(Path, "rename", fail)
        eventually(lambda: node.outbox.tick() or tries)
    node.leave()
    assert tries[0] and node.stored() == [("a", "x")] and not outputs.lack_of(node.job)


def test_what_an_earlier_release_left_arrives_too(node):
    node.write("a")
    node.leave()
    assert node.stored() == [("a", "x")] and not outputs.lack_of(node.job)


@pytest.mark.parametrize("has_written", [False, True])
def test_a_job_that_an_earlier_release_started_awaits_every_machine_also_after_its_end(node, has_written):
    node.table.amend(node.id, partial(with_earlier_stays, SimpleNamespace(members=[0], keepers=[])))
    reason = outputs.with_lack("", node.job)
    assert reason == "its outputs lack whatever is still on machines 0, 3"
    assert node.table.change(node.job, phase="closed", outcome="finished", reason=reason)
    if has_written:
        node.write("a")
    assert node.outbox.needs_scratch(node.job) == has_written
    eventually(lambda: node.outbox.tick() or not node.table.owed_by(0))
    assert node.stored() == [("a", "x")] * has_written
    assert node.job.reason == "its outputs lack whatever is still on machine 3"


def test_a_job_that_this_release_starts_awaits_only_its_own_stays(node):
    assert node.table.change(node.job, phase="queued", started=None) and node.table.start(node.job, (0,))
    assert with_earlier_stays(SimpleNamespace(members=[0], keepers=[0]), node.job) is None


def test_a_machine_whose_disk_has_died_is_needed_only_until_the_job_closes(node):
    node.begin()
    node.table.write_health(0, Health(can_host=False))
    node.table.refresh()
    assert node.table.jobs_on(0, 4) == [node.id]
    assert node.table.change(node.job, phase="closed", outcome="finished")
    assert not node.table.jobs_on(0, 4)


@pytest.mark.parametrize(
    "room",
    [2, pytest.param(1, marks=pytest.mark.xfail(strict=True, reason="no keeper has room for the pack"))],
)
def test_outputs_that_have_filled_the_only_keepers_disk_arrive(node, monkeypatch, room):
    def scratch(plain=node.files.blobs.scratch):
        if len([*node.disk.glob("**/logs/*")]) > room:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return plain()

    monkeypatch.setattr(outputs, "MOST_BYTES", 2)
    node.files.complete(node.job)
    node.begin()
    for name in "abcd":
        node.write(name)
    monkeypatch.setattr(node.files.blobs, "scratch", scratch)
    node.is_at_work = False
    node.outbox.close(time.monotonic() + 60)
    assert node.stored() == [("a", "x"), ("b", "x")] and "beyond" in outputs.lack_of(node.job)


@pytest.mark.parametrize("machine", [0, 3], ids=["a keeper", "no keeper"])
def test_a_disk_that_stays_full_sends_each_stay_to_a_majority(node, nodes, monkeypatch, machine):  # noqa: F811
    for keeper in (1, 2):
        nodes.serve(keeper)
    own, node.files = node.files, nodes.job_files[machine]
    for name in own.blobs.names():
        blob_of(node.files.blobs, own.blobs.path(name).read_bytes())
    monkeypatch.setattr(node.files.blobs, "scratch", Mock(side_effect=OSError(errno.ENOSPC, "it is full")))
    monkeypatch.setattr(outputs, "MOST_BYTES", 2)
    node.disk = node.files.folder / "outputs"
    node.restart()
    for names in ("a", "bcd"):
        node.begin()
        for name in names:
            node.write(name)
        node.leave()
    for node.files in nodes.job_files[1:3]:
        assert node.stored() == [("a", "x"), ("b", "x")] and "beyond" in outputs.lack_of(node.job)


def test_a_keeper_with_a_full_disk_is_not_counted(nodes, monkeypatch):  # noqa: F811
    nodes.serve(1)
    monkeypatch.setattr(nodes.job_files[0].blobs, "scratch", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    with pytest.raises(NotNow, match="machine 0 has a full disk"):
        nodes.job_files[0].share([b"a pack"])


def test_the_limit_counts_the_files_own_bytes_over_all_stays(node, monkeypatch):
    monkeypatch.setattr(outputs, "MOST_BYTES", 1000)
    node.begin()
    for number in range(100):
        node.write(str(number), "0123456789")
    node.leave()
    assert len(node.stored()) == 100 and not outputs.lack_of(node.job)
    node.begin()
    node.write("more")
    node.leave()
    assert len(node.stored()) == 100 and "beyond 256 MiB" in outputs.lack_of(node.job)


def test_a_deleted_jobs_go_without_being_stored(node):
    node.begin()
    node.write("a")
    node.table.change(node.job, phase="deleting", ended=math.pi)
    eventually(lambda: node.outbox.tick() or not [*node.disk.glob("host/*")])
    assert not (node.stored() or node.table.owed_by(0) or node.outbox.needs_scratch(node.job))
