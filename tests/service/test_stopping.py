"""A node that stops in the middle of its work leaves no process and no traceback."""

import asyncio
import socket
import subprocess
import sys
import time
from multiprocessing.connection import Connection
from types import SimpleNamespace

import msgspec
import pytest
import uvloop
from aiohttp import web

from tests.service.lasting import lasting_cluster
from tests.support import PATIENCE_S, eventually
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.queue.kept import Kept
from turncoat.server.http import server
from turncoat.system.processes.programs import module_command
from turncoat.worker.fork_server import READY

GATED = """
import pathlib, sys, time

def defend(rows, f):
    return rows.mean(0)

gate = pathlib.Path({gate!r})
if ".bundle.partial" in sys.argv[0] and not gate.exists():
    gate.touch()
    time.sleep(600)
"""


@pytest.mark.cluster
def test_a_job_that_is_being_prepared_at_down_runs_after_up(tmp_path, flag):
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        (cluster.spec.parent / "gated.py").write_text(GATED.format(gate=str(flag)))
        [job] = cluster.admin.submit(cluster.spec, ["defense.file=gated.py"])
        eventually(flag.exists)
        cluster.on("down")
        assert not cluster.survivors()
        cluster.on("up")
        assert cluster.await_job(job, lambda job: job.over).state == "finished"


@pytest.mark.parametrize("calls", [0, 1])
def test_a_clean_process_whose_caller_has_gone_ends_without_a_word(tmp_path, calls):
    mine, theirs = socket.socketpair()
    with Connection(mine.detach()) as caller:
        for _ in range(calls):
            caller.send_bytes(msgspec.msgpack.encode(["turncoat.process.clean_process", "hang_limit_s", []]))
    with (
        theirs,
        (tmp_path / "last words").open("wb") as last_words,
        (tmp_path / "watchdog").open("w+b") as watchdog,
    ):
        files = theirs.fileno(), last_words.fileno(), watchdog.fileno()
        program = f"from turncoat.process.clean_process import serve; serve(*{files})"
        done = subprocess.run([sys.executable, "-c", program], pass_fds=files, capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")


@pytest.mark.parametrize("unread", [0, 1])
def test_a_fork_server_whose_host_has_gone_ends_without_a_word(unread):
    host, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with theirs:
        with host:
            for _ in range(unread):
                theirs.send(READY)
        command = [*module_command("turncoat.launch.fork_server_main"), str(theirs.fileno())]
        done = subprocess.run(command, pass_fds=[theirs.fileno()], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")


@pytest.mark.parametrize("takes_s", [0.8 * server.SHUTDOWN_S, 10 * PATIENCE_S])
def test_a_request_that_lasts_until_the_servers_time_is_up_is_no_error(
    tmp_path, monkeypatch, caplog, takes_s
):
    """The loop stands still, as on a busy machine, so that the first request ends with the time."""
    cluster = load_cluster(write_local_cluster(tmp_path, 1))
    table = SimpleNamespace(kept=Kept())
    arrived, routes = asyncio.Event(), web.RouteTableDef()

    @routes.get("/slow")
    async def slow(_):
        arrived.set()
        asyncio.get_running_loop().call_later(server.SHUTDOWN_S / 2, time.sleep, server.SHUTDOWN_S)
        await asyncio.sleep(takes_s)
        return web.Response()

    async def ask_and_stop():
        async with server.serving(SimpleNamespace(cluster=cluster, index=0, table=table, folder=tmp_path)):
            _, writer = await asyncio.open_connection("127.0.0.1", cluster.machines[0].http_port)
            writer.write(b"GET /slow HTTP/1.1\r\nHost: here\r\n\r\n")
            await arrived.wait()
        writer.close()

    monkeypatch.setattr(server.peers, "routes", routes)
    uvloop.run(ask_and_stop())
    assert not caplog.records
