"""What connections without a token, slow ones and malformed ones can do to a node."""

import asyncio
import json
import socket
import ssl
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import psutil
import pytest
import uvloop
from aiohttp import web

from tests.service.lasting import lasting_cluster
from tests.service.test_keys import ADDRESS, https_cluster, running_node
from tests.support import eventually
from turncoat.ledger.cluster import load_cluster
from turncoat.queue.access import client_tls, server_tls
from turncoat.queue.errors import NotNow
from turncoat.server.http import door, wire
from turncoat.system.processes import raise_open_files_limit


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with lasting_cluster(
        tmp_path_factory.mktemp("door"), "--machines", 1
    ) as cluster:  # no traceback is logged
        yield cluster


def connect(cluster, host="127.0.0.1"):
    port = load_cluster(cluster.out / "cluster.toml").machines[0].http_port
    return socket.create_connection((host, port), timeout=120)


def is_closed(link):
    link.setblocking(False)
    try:
        return not link.recv(1)
    except (BlockingIOError, ssl.SSLWantReadError):
        return False
    except ConnectionError:
        return True


@pytest.mark.cluster
def test_connections_that_never_finish_a_handshake_or_their_headers_are_closed(tmp_path):
    cluster = https_cluster(tmp_path)
    with running_node(cluster), ExitStack() as stack:
        links = [connect(cluster, ADDRESS)]
        links += [client_tls(None).wrap_socket(connect(cluster, ADDRESS)) for _ in range(2)]
        links[2].sendall(b"GET /api/me HTTP/1.1\r\nHost")
        for link in map(stack.enter_context, links):
            with suppress(ConnectionError):
                assert link.recv(1) == b""


@pytest.mark.cluster
def test_idle_handshakes_never_use_up_a_nodes_files_and_none_stays_open(tmp_path):
    raise_open_files_limit()
    cluster, tls = https_cluster(tmp_path), client_tls(None)
    with running_node(cluster), ExitStack() as stack:
        eventually((listing := cluster.out / "disk" / "node" / "processes.json").exists)
        node, links = psutil.Process(json.loads(listing.read_text())[0]["pid"]), []
        node.rlimit(psutil.RLIMIT_NOFILE, (1024, 1024))
        for _ in range(2000):
            links.append(stack.enter_context(tls.wrap_socket(connect(cluster, ADDRESS))))
            assert node.num_fds() < 1024
        [job] = cluster.admin.submit(cluster.spec)
        assert cluster.admin.wait(job).state == "finished"
        eventually(lambda: all(map(is_closed, links)) and node.num_fds() < 200, patience_s=70)


@pytest.mark.cluster
def test_strangers_make_room_for_others_and_push_out_nobody_with_a_token(cluster):
    raise_open_files_limit()
    body = json.dumps({"name": "patient"}).encode()
    headers = f"Host: x\r\nAuthorization: Bearer {cluster.token}\r\n"
    with ExitStack() as stack:
        known = stack.enter_context(connect(cluster))
        known.sendall(f"GET /api/me HTTP/1.1\r\n{headers}\r\n".encode())
        known.sendall(f"POST /api/tokens HTTP/1.1\r\n{headers}Content-Length: {len(body)}\r\n\r\n".encode())
        eventually(lambda: known.recv(1000).endswith(b"}"))
        strangers = []
        for _ in range(door.MAX_STRANGERS + 50):  # each has begun a request, so no idle limit closes it
            strangers.append(stack.enter_context(connect(cluster)))
            strangers[-1].sendall(b"POST /api/session HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n")
        assert cluster.request("GET", "/api/jobs", token=cluster.token)[0] == 200
        eventually(lambda: all(map(is_closed, strangers[:50])))
        assert not is_closed(strangers[-1])
        known.sendall(body)
        assert b" 200 " in known.recv(1000)


@pytest.mark.cluster
@pytest.mark.parametrize(
    "request_bytes",
    [
        b"GET /api/me HTTP/9\r\n\r\n",
        b"GET /api/me HTTP/1.1\r\nHost: x\r\nBad Header\r\n\r\n",
        b"GET /" + b"a" * 20_000 + b" HTTP/1.1\r\n\r\n",
        b"POST /api/session HTTP/1.1\r\nHost: x\r\nContent-Length: -1\r\n\r\n",
        b"POST /api/session HTTP/1.1\r\nHost: x\r\nContent-Encoding: gzip\r\nContent-Length: 4\r\n\r\nabcd",
        b"POST /api/session HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
    ],
    ids=range(6),
)
def test_malformed_http_gets_400_and_logs_no_traceback(cluster, request_bytes):
    with connect(cluster) as link:
        link.sendall(request_bytes)
        assert link.recv(1000).split()[1] == b"400"
    assert not [path for path in cluster.out.glob("*.log") if "Traceback" in path.read_text()]


def test_a_client_with_a_token_gets_a_whole_answer_although_it_reads_slowly(tmp_path, monkeypatch):
    monkeypatch.setattr(door, "IDLE_S", 5.0)
    cluster = load_cluster(https_cluster(tmp_path).out / "cluster.toml")
    address, entrance, body = (ADDRESS, cluster.machines[0].http_port), door.Door(), bytes(16 << 20)

    async def handle(request):
        entrance.know(request.protocol)
        request.transport.write(body)  # as much as a slow link leaves unsent when the connection falls idle
        request.protocol.force_close()
        return web.Response()

    def read_late():
        with client_tls(None).wrap_socket(socket.create_connection(address, 120)) as link:
            link.sendall(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n")
            first = link.recv(1)
            for _ in range(2):  # each lasts for the limit on a handshake
                with socket.create_connection(address, 120) as stranger, suppress(ConnectionError):
                    stranger.recv(1)
            return len(first) + sum(map(len, iter(lambda: link.recv(1 << 20), b"")))

    async def serve():
        async with entrance.open(address, server_tls(cluster), web.Server(handle)):
            return await asyncio.to_thread(read_late)

    assert uvloop.run(serve()) == len(body)


def test_a_body_that_trickles_is_given_up(tmp_path, monkeypatch):
    monkeypatch.setattr(wire, "BODY_S", 0.05)

    async def a_byte(_):
        return await asyncio.sleep(0.01, b" ")

    request = SimpleNamespace(
        read=asyncio.Event().wait, content=SimpleNamespace(read=a_byte), content_length=0
    )
    for reading in (wire.read_body(request, dict), wire.receive(request, tmp_path / "body", None)):
        with pytest.raises(NotNow, match="in time"):
            asyncio.run(reading)
