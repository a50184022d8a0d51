"""Tokens beside late, lost and concurrent requests, and without a quorum."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection

import pytest

from tests.service.lasting import SPEC, lasting_cluster
from tests.support import eventually
from turncoat import Client
from turncoat.client.connection import ANSWER_S, Connection
from turncoat.ledger import etcd
from turncoat.ledger.cluster import load_cluster
from turncoat.queue.access import Researcher, new_token
from turncoat.queue.errors import BadRequest, NotFound
from turncoat.queue.kept import grant_key, writes_of
from turncoat.server.http.tokens import MAX_TOKENS

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with lasting_cluster(tmp_path_factory.mktemp("tokens"), "--machines", 4) as cluster:
        yield cluster


def link_to(cluster, machine):
    return closing(HTTPConnection(cluster.url(machine).removeprefix("http://"), timeout=120))


def status(cluster, machine, path, token, body=None):
    """Unlike `cluster.request`, it takes 503 for an answer."""
    with suppress(OSError), link_to(cluster, machine) as link:
        link.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {token}"})
        return link.getresponse().status


def pids(cluster, machines, roles):
    listed = json.loads((cluster.out / "processes.json").read_text())
    return [each["pid"] for each in listed if each["machine"] in machines and each["role"] in roles]


@contextmanager
def paused(cluster, machines):
    stopped = pids(cluster, machines, ("node", "keeper", "etcd"))
    try:
        for pid in stopped:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in stopped:
            os.kill(pid, signal.SIGCONT)


def test_an_abandoned_try_that_arrives_late_changes_no_token(cluster, monkeypatch):
    admin, sent, send = cluster.admin, [], Connection.send

    def recording(self, method, path, read, body=None, *more):
        sent.extend([(path, body)] if method == "POST" else [])
        return send(self, method, path, read, body, *more)

    monkeypatch.setattr(Connection, "send", recording)
    admin.add_token("ann")
    admin.revoke_token("ann")
    late = list(sent)
    token = admin.add_token("ann")
    for path, body in late:
        cluster.request("POST", path, body, cluster.token, machine=3)
        assert cluster.request("GET", "/api/jobs", token=token)[0] == 200


def test_a_token_is_made_although_each_answer_takes_longer_than_a_first_try_waits(cluster, monkeypatch):
    admin, attempt, posts = cluster.admin, Connection._try, []

    def slow(self, url, method, path, read, body, timeout_s):
        answer = attempt(self, url, method, path, read, body, 120)
        if method == "POST" and timeout_s <= ANSWER_S:
            posts.append(path)
            assert len(posts) < 3
            raise TimeoutError
        return answer

    monkeypatch.setattr(Connection, "_try", slow)
    assert cluster.request("GET", "/api/jobs", token=admin.add_token("patient"))[0] == 200


def test_a_revocation_whose_answer_is_lost_succeeds(cluster, monkeypatch):
    admin, attempt, lost = cluster.admin, Connection._try, []
    token = admin.add_token("bob")

    def losing(self, url, method, path, *more):
        answer = attempt(self, url, method, path, *more)
        if path.endswith("/revoke") and not lost:
            lost.append(path)
            raise ConnectionResetError
        return answer

    monkeypatch.setattr(Connection, "_try", losing)
    admin.revoke_token("bob")
    assert lost and cluster.request("GET", "/api/jobs", token=token)[0] == 401
    with pytest.raises(NotFound):
        admin.revoke_token("bob")


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("POST", "/api/tokens", {"name": "mallory", "admin": True}),
        ("POST", "/api/tokens/revoke", {"name": "cat"}),
        ("PUT", "/api/submissions/late", {"format": 1, "specs": [SPEC | {"data": {}}]}),
    ],
)
def test_a_request_that_was_begun_before_its_token_was_revoked_does_nothing(cluster, method, path, body):
    admin, data = cluster.admin, json.dumps(body).encode()
    admin.add_token("cat")
    headers = {"Authorization": f"Bearer {admin.add_token('eve', admin=True)}"}
    with link_to(cluster, 1) as link:
        link.request(method, path, None, headers | {"Content-Length": str(len(data))})
        assert cluster.request("GET", "/api/jobs", headers=headers, machine=1)[0] == 200
        admin.revoke_token("eve")
        before = admin.tokens()
        link.send(data)
        assert link.getresponse().status == 401
    assert admin.tokens() == before and not admin.queue()


def test_tokens_made_through_many_nodes_at_once_keep_the_limit(cluster):
    admin, known = cluster.admin, load_cluster(cluster.out / "cluster.toml")
    names = [f"filler {k}" for k in range(MAX_TOKENS - 4 - len(admin.tokens()))]
    store = etcd.Etcd(known)
    grants = {grant_key(name): new_token(known, Researcher(name))[1] for name in names}
    store.txn([], writes_of(grants), repeatable=True, timeout_s=60)

    def add(k):
        with suppress(BadRequest):
            return Client(cluster.url(k % 4), cluster.token, patience_s=120).add_token(f"last {k}")

    with ThreadPoolExecutor(12) as pool:
        assert len(list(filter(None, pool.map(add, range(12))))) == 4
    assert len(admin.tokens()) == MAX_TOKENS
    assert admin.add_token(names[0])
    store.txn([], writes_of(dict.fromkeys(grants)), repeatable=True, timeout_s=60)


def test_without_a_quorum_a_token_reads_only_the_health_and_only_on_a_keepers_word(tmp_path):
    with lasting_cluster(tmp_path, "--machines", 4) as cluster:
        admin = cluster.admin
        revoked, token = admin.add_token("revoked"), admin.add_token("prometheus")
        admin.revoke_token("revoked")
        kept = cluster.out / "machines" / "2" / "node" / "grants.json"

        def is_kept():
            with suppress(FileNotFoundError):
                return list(json.loads(kept.read_text())["grants"]) == ["prometheus"]

        eventually(is_kept)
        sign_in = json.dumps({"token": token})
        with paused(cluster, (0, 1)):
            assert (
                status(cluster, 3, "/api/me", token) == status(cluster, 3, "/api/session", "", sign_in) == 503
            )
            for pid in pids(cluster, (2, 3), ("node",)):
                os.kill(pid, signal.SIGKILL)
            for machine in (2, 3):
                for path in ("/metrics", "/api/machines"):
                    eventually(lambda: status(cluster, machine, path, token) == 200)  # noqa: B023
                assert status(cluster, machine, "/metrics", revoked) == 503
        eventually(lambda: status(cluster, 3, "/api/jobs", token) == 200)
        with paused(cluster, (0, 1, 2)):
            assert status(cluster, 3, "/metrics", token) == 503
            assert status(cluster, 3, "/metrics", cluster.token) == 200
