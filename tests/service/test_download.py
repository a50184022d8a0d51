"""A node with an empty disk gets a job's files from whichever nodes can send them."""

import asyncio
import random
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.service.test_job_files import blob_of, ended_job
from tests.support import eventually
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.queue.errors import NotNow
from turncoat.queue.files import job_files, peers
from turncoat.queue.files.download import PIECE_BYTES
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.files.upkeep import Upkeep
from turncoat.queue.table import QueueTable
from turncoat.results.files import BUNDLE
from turncoat.server.http.server import serving
from turncoat.spec import Spec

KEEPERS, PLAIN, RETURNING = [0, 1], [3, 4], 2
SIZES = {"empty": 0, "small": 10, "one piece": PIECE_BYTES, "large": 7 * PIECE_BYTES + 1}
FILES = {path: random.Random(size).randbytes(size) for path, size in SIZES.items()}
MANIFEST = Manifest(
    run="1-0",
    spec=Spec(workers=4, steps=1),
    size=1,
    arithmetic=1,
    probe=NOTHING,
    model=NOTHING,
    public_keys=[],
    files={path: hash_of(data) for path, data in FILES.items()},
).encode()
JOB = replace(ended_job(1), phase="running", outcome=None, bundle=hash_of(MANIFEST).hex())


class Nodes:
    """Machines' depots. Only those that are told to serve answer."""

    def __init__(self, folder, loop, servers, count):
        self._loop, self._servers = loop, servers
        self.cluster = load_cluster(write_local_cluster(folder, count))
        self.job_files = [JobFiles(self.cluster, index, folder / str(index)) for index in range(count)]

    def serve(self, index, paths=FILES):
        for data in (MANIFEST, *(FILES[path] for path in paths)):
            blob_of(self.job_files[index].blobs, data)
        files = self.job_files[index]
        context = SimpleNamespace(
            cluster=self.cluster, index=index, job_files=files, table=QueueTable(None), folder=files.folder
        )
        started = self._servers.enter_async_context(serving(context))
        asyncio.run_coroutine_threadsafe(started, self._loop).result()

    def fetched(self):
        folder = self.job_files[RETURNING].complete(JOB) / BUNDLE
        return {path: (folder / path).read_bytes() for path in FILES}


@pytest.fixture
def nodes(request, tmp_path, monkeypatch):
    monkeypatch.setattr(peers, "ANSWER_S", 3600)
    loop, servers = asyncio.new_event_loop(), AsyncExitStack()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    yield Nodes(tmp_path, loop, servers, getattr(request, "param", 5))
    asyncio.run_coroutine_threadsafe(servers.aclose(), loop).result()
    loop.call_soon_threadsafe(loop.stop)


def test_a_large_file_comes_from_every_node_that_has_it(nodes, monkeypatch):
    asked, ask = set(), peers.Peers.ask

    def noting(self, machine, *request, span):
        asked.update([machine] if span[0] else [])
        return ask(self, machine, *request, span=span)

    monkeypatch.setattr(peers.Peers, "ask", noting)
    for index in KEEPERS + PLAIN:
        nodes.serve(index)
    assert nodes.fetched() == FILES
    assert asked == {*KEEPERS, *PLAIN}


@pytest.mark.parametrize("sender", [KEEPERS[1], PLAIN[1]])
def test_nodes_that_never_answer_are_not_waited_for(nodes, sender):
    nodes.serve(sender)
    machines = [nodes.cluster.machines[index] for index in {*KEEPERS, *PLAIN} - {sender}]
    silent = [socket.create_server((machine.address, machine.http_port)) for machine in machines]
    try:
        assert nodes.fetched() == FILES
    finally:
        for each in silent:
            each.close()


def test_nodes_that_each_lack_some_files_make_up_for_each_other(nodes):
    nodes.serve(KEEPERS[0], ["small"])
    nodes.serve(PLAIN[0], ["one piece"])
    with pytest.raises(NotNow, match="no keeper has"):
        nodes.fetched()
    assert not nodes.job_files[RETURNING].holds(JOB)
    nodes.serve(KEEPERS[1], ["large"])
    assert nodes.fetched() == FILES


@pytest.mark.parametrize("damage", [lambda data: data[::-1], lambda data: data[: len(data) // 2]])
def test_one_sound_copy_on_a_keeper_is_enough(nodes, damage):
    for index in KEEPERS + PLAIN:
        nodes.serve(index)
    for index in (KEEPERS[0], *PLAIN):
        for data in (MANIFEST, *FILES.values()):
            nodes.job_files[index].blobs.path(hash_of(data).hex()).write_bytes(damage(data))
    assert nodes.fetched() == FILES


@pytest.mark.parametrize("nodes", [16], indirect=True)
def test_a_large_jobs_files_spread_down_a_tree_and_around_a_machine_that_is_down(nodes, monkeypatch):
    def noting(self, machine, method, path, span=None):
        if span and span[0] and machine in nodes.cluster.keepers:
            served_by_keepers.add(self._index)
        if method == "HEAD":
            waiting.add(self._index)
        return ask(self, machine, method, path, span=span)

    served_by_keepers, waiting, ask, down = set(), set(), peers.Peers.ask, 4
    monkeypatch.setattr(peers.Peers, "ask", noting)
    monkeypatch.setattr(job_files, "UPSTREAM_S", 3600)
    job, first, later = replace(JOB, machines=list(range(16))), [3, 5, 6, 7, 8], range(9, 16)
    for index in set(range(16)) - {down}:
        nodes.serve(index, FILES if index in nodes.cluster.keepers else ())
    with ThreadPoolExecutor(16) as pool:
        folders = [pool.submit(nodes.job_files[index].complete, job) for index in later]
        eventually(lambda: waiting == set(later) and all(each.done() for each in folders[3:6]))
        folders += [pool.submit(nodes.job_files[index].complete, job) for index in first]
        for folder in folders:
            assert {path: (folder.result() / BUNDLE / path).read_bytes() for path in FILES} == FILES
    assert served_by_keepers <= {*first, 12, 13, 14}


@pytest.mark.parametrize("nodes", [16], indirect=True)
def test_no_machine_waits_for_a_package_that_the_one_above_will_never_get(nodes, monkeypatch):
    """That one first hears of the job once it is prepared. Only keepers need the package."""
    asked, job = [], replace(JOB, machines=list(range(16)), bundle=None, package=hash_of(b"").hex())
    monkeypatch.setattr(JobFiles, "_get_from_above", lambda *call: asked.append(call))
    table = SimpleNamespace(live_jobs=lambda: [job])
    Upkeep(nodes.cluster, 15, table, nodes.job_files[15], threading.Event()).restore_live()
    assert not asked
