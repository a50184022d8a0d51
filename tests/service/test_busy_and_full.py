"""What a node answers while one researcher's checks take long, and while the keepers' disks are full."""

import asyncio
import errno
import io
import threading
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request

from turncoat.ledger.errors import Unavailable
from turncoat.ledger.network.messages import Report
from turncoat.ledger.replication import health
from turncoat.queue.files.blobs import Blobs
from turncoat.queue.machine.places import Asker
from turncoat.server.http import away_keepers, checking
from turncoat.server.http.context import CONTEXT
from turncoat.server.http.server import answer_errors


def test_one_researchers_forwarded_checks_leave_room_for_anothers(tmp_path, monkeypatch):
    def forwarded(asker):
        def ask(keeper, method, path, *_, **__):
            paths.append(path)
            return io.BytesIO(msgspec.msgpack.encode({}))

        paths, table = [], SimpleNamespace(up=lambda: [0], refresh=list)
        monkeypatch.setattr(checking, "Peers", lambda *_: SimpleNamespace(keepers=lambda: [0], ask=ask))
        checking.check(
            SimpleNamespace(index=9, cluster=SimpleNamespace(keepers=[0]), table=table), Asker(asker), None
        )
        return make_mocked_request("PUT", f"/peer/{paths[0]}", app=app)

    def check_here(context, asker, package):
        if package is None:
            raise OSError("this node lacks the data")
        if package.read_text() == "slow":
            assert others_done.wait(60)
        return []

    async def receive(request, path, _):
        path.write_text("quick" if request is bobs else "slow")

    async def ask_all():
        slow = [asyncio.create_task(checking.check_for_a_peer(each)) for each in anns]
        await asyncio.create_task(checking.check_for_a_peer(bobs))
        assert not any(task.done() for task in slow)
        others_done.set()
        await asyncio.gather(*slow)

    app = {
        CONTEXT: SimpleNamespace(job_files=SimpleNamespace(blobs=Blobs(tmp_path))),
        checking.TURNS: checking.Turns(),
    }
    monkeypatch.setattr(checking, "_check_here", check_here)
    monkeypatch.setattr(checking, "receive", receive)
    anns, bobs = [forwarded("ann") for _ in range(checking.THREADS_EACH)], forwarded("bob")
    others_done = threading.Event()
    asyncio.run(ask_all())


@pytest.mark.parametrize(
    "error", [Unavailable("no quorum"), OSError(errno.ENOSPC, "No space left", "/a/path")]
)
def test_an_answer_of_503_says_when_disks_are_full(monkeypatch, error):
    async def handler(_):
        raise error

    reports = {keeper: Report(role="waiting", is_full=True) for keeper in range(3)}
    monkeypatch.setattr(health, "survey", lambda _: reports)
    monkeypatch.setattr(away_keepers, "WAIT_S", None)
    away = away_keepers.AwayKeepers(SimpleNamespace(keepers=[0, 1, 2]))
    app = {CONTEXT: SimpleNamespace(index=0, folder=Path("node")), away_keepers.AWAY_KEEPERS: away}
    answer = asyncio.run(answer_errors(make_mocked_request("GET", "/api/jobs", app=app), handler))
    assert answer.status == 503 and b"disk is full" in answer.body and b"/a/path" not in answer.body
