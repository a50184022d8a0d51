"""Checks of plug-ins that hang keep their own client waiting, and nobody else's."""

import asyncio
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.lab.small_runs import small_spec
from tests.support import PATIENCE_S, eventually
from turncoat.process.clean_process import Killed
from turncoat.queue import access
from turncoat.queue.access import NodeLink
from turncoat.queue.machine import places as places_module
from turncoat.queue.machine.bundle_builder import BundleBuilder
from turncoat.queue.machine.places import PLACES, PLACES_EACH, Asker, Places
from turncoat.queue.submission import pack
from turncoat.server.http import checking, wire

HANGS = """
import time

def load(path):
    print("begun", flush=True)
    time.sleep(3600)
"""


def test_a_place_is_given_up_only_if_its_client_has_gone_and_another_waits():
    places, gone = Places(), set()
    with ExitStack() as held:
        askers = [Asker("ann", lambda k=k: k in gone) for k in range(PLACES_EACH)]
        in_the_way = [held.enter_context(places.take(asker)) for asker in askers]
        gone.add(0)
        with places.take(Asker("bob")):
            assert PLACES == PLACES_EACH + 1 and not any(each() for each in in_the_way)
        (again := threading.Thread(target=lambda: places.take(Asker("ann")).__enter__())).start()
        eventually(in_the_way[0])
        assert not any(each() for each in in_the_way[1:])
    again.join()


def test_a_hanging_check_without_a_client_is_killed_for_the_next(tmp_path, monkeypatch, capfd):
    monkeypatch.setattr(places_module, "PLACES", 1)
    builder = BundleBuilder()

    def check(name, source, asker):
        (tmp_path / f"{name}.py").write_text(source)
        spec = small_spec(tmp_path, data={"file": f"{name}.py", "path": "data.npz"})
        (package := tmp_path / f"{name}.package").write_bytes(pack([spec], tmp_path))
        return builder.check(package, tmp_path / name, asker)

    with ThreadPoolExecutor(1) as threads:
        hanging = threads.submit(check, "hangs", HANGS, Asker("ann", lambda: True))
        eventually(lambda: "begun" in Path("/proc/self/fd/1").read_text())
        assert check("sound", "import numpy\ndef load(path): return dict(numpy.load(path))", Asker("bob"))
        with pytest.raises(Killed):
            hanging.result()


def test_a_node_shows_life_during_a_long_check_and_its_client_gets_the_verdict(monkeypatch):
    def check():
        assert may_end.wait(PATIENCE_S)
        return "it hung"

    async def handle(request):
        return web.Response(text=await checking.Turns().take(request, "ann", check))

    def ask(port):
        with closing(NodeLink(f"127.0.0.1:{port}", PATIENCE_S, None)) as link:
            link.request("PUT", "/")
            eventually(lambda: link.sock.recv(100, socket.MSG_PEEK).count(b" 100 Continue") > 1)
            may_end.set()
            answer = link.getresponse()
            return answer.status, answer.read()

    async def serve():
        async with RawTestServer(handle) as server:
            return await asyncio.to_thread(ask, server.port)

    monkeypatch.setattr(wire, "SIGN_OF_LIFE_S", 0.05)
    may_end = threading.Event()
    assert asyncio.run(serve()) == (200, b"it hung")


@pytest.mark.parametrize("is_paused", [True, False])
def test_a_long_wait_for_an_answer_lasts_only_while_its_node_runs(monkeypatch, is_paused):
    """The kernel accepts a paused node's connections, and nothing answers them."""
    monkeypatch.setattr(access, "ASK_EVERY_S", 1)
    monkeypatch.setattr(access, "SILENT_S", 0.1 if is_paused else 50)

    def answer(link, status):
        with link:
            link.recv(1000)
            link.sendall(b"HTTP/1.1 %d -\r\nContent-Length: 0\r\n\r\n" % status)

    with socket.create_server(("127.0.0.1", 0)) as node, ThreadPoolExecutor(1) as pool:
        node.settimeout(PATIENCE_S)
        with closing(NodeLink(f"127.0.0.1:{node.getsockname()[1]}", 2 * PATIENCE_S + 60, None)) as link:
            link.request("PUT", "/")
            asked, (checking, _) = pool.submit(link.getresponse), node.accept()
            if not is_paused:
                answer(node.accept()[0], 401)
                answer(node.accept()[0], 401)
                answer(checking, 200)
                assert asked.result(PATIENCE_S).status == 200
                return
            with checking, pytest.raises(ConnectionError):
                asked.result(PATIENCE_S)


def test_so_does_an_upload(monkeypatch):
    monkeypatch.setattr(access, "ASK_EVERY_S", 1)
    monkeypatch.setattr(access, "SILENT_S", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as paused:
        link = NodeLink(f"127.0.0.1:{paused.getsockname()[1]}", 60, None)
        with closing(link), pytest.raises(ConnectionError):
            link.request("PUT", "/", bytes(64 << 20))
