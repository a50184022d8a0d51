"""Tokens, limits and users' text, on a cluster of one machine."""

import base64
import json
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.service.lasting import ENDLESS, lasting_cluster
from tests.support import eventually
from turncoat import Client
from turncoat.queue.errors import BadRequest, Forbidden, NotFound, NoToken, WrongState
from turncoat.queue.submission import MAX_BYTES
from turncoat.server.http import sessions
from turncoat.server.http.archive import MAX_AT_ONCE

HOSTILE = ['<script>alert("x")</script>', "../../etc/passwd", "=cmd|' /C calc'!A0", "a\x1b[2J\n[red]\\ é\0"]
TINY = {"workers": 4, "steps": 1}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with lasting_cluster(tmp_path_factory.mktemp("http"), "--machines", 1) as cluster:
        yield cluster


@pytest.mark.cluster
def test_nothing_is_read_or_changed_without_a_token(cluster):
    blob = "/peer/blobs/" + "0" * 64
    requests = [
        *(
            ("GET", f"/api/{path}")
            for path in ("jobs", "jobs/1", "jobs/1/steps", "jobs/1/archive", "jobs/1/view")
        ),
        *(
            ("GET", path)
            for path in ("/api/machines", "/api/tokens", "/api/me", "/metrics", "/%61pi/jobs", blob)
        ),
        ("PUT", "/api/submissions/key"),
        ("POST", "/api/jobs/1/cancel"),
        ("POST", "/api/submissions/1/cancel"),
        ("DELETE", "/api/jobs/1"),
        ("POST", "/api/tokens"),
        ("PUT", blob),
    ]
    for token in (None, "wrong", cluster.token[:-1]):
        assert {cluster.request(method, path, token=token)[0] for method, path in requests} == {401}
    assert cluster.request("GET", blob, token=cluster.token)[0] == 401
    assert cluster.request("GET", "/")[0] == 200


@pytest.mark.cluster
def test_a_token_works_until_it_is_replaced_or_revoked(cluster):
    first = cluster.on("token", "add", "eve").strip()
    assert Client(cluster.url(), first).queue() is not None
    with pytest.raises(Forbidden):
        Client(cluster.url(), first).add_token("friend")
    second = cluster.admin.add_token("eve")
    assert [cluster.request("GET", "/api/jobs", token=token)[0] for token in (first, second)] == [401, 200]
    cluster.on("token", "revoke", "eve")
    with pytest.raises(NoToken):
        Client(cluster.url(), second).queue()
    with pytest.raises(BadRequest):
        cluster.admin.add_token("admin")


@pytest.mark.cluster
def test_a_browsers_cookie_reads_but_changes_nothing(cluster):
    headers = cluster.request("POST", "/api/session", {"token": cluster.token})[2]
    cookie = {"Cookie": headers["Set-Cookie"].partition(";")[0]}
    assert cluster.request("GET", "/api/jobs", headers=cookie)[0] == 200
    assert cluster.request("POST", "/api/jobs/1/cancel", headers=cookie)[0] == 401
    assert cluster.request("GET", "/api/jobs", token=cookie["Cookie"].partition("=")[2])[0] == 401
    assert cluster.request("GET", "/api/jobs", headers={"Cookie": f"turncoat={cluster.token}"})[0] == 401
    cluster.request("DELETE", "/api/session", headers=cookie)
    assert cluster.request("GET", "/api/jobs", headers=cookie)[0] == 401


@pytest.mark.cluster
def test_a_session_needs_no_cookie_and_ends_with_its_token(cluster):
    sign_in = {"token": cluster.admin.add_token("sam"), "cookie": False}
    _, body, headers = cluster.request("POST", "/api/session", sign_in)
    session = {"Turncoat-Session": json.loads(body)["session"]}
    assert "Set-Cookie" not in headers
    assert cluster.request("GET", "/api/jobs", headers=session)[0] == 200
    cluster.admin.revoke_token("sam")
    assert cluster.request("GET", "/api/jobs", headers=session)[0] == 401


def test_sessions_end_when_idle_and_one_researcher_cannot_end_anothers(monkeypatch):
    known = sessions.Sessions()
    anns = known.begin("ann", "ann's token")
    bobs = [known.begin("bob", "bob's token") for _ in range(sessions.MAX_SESSIONS_EACH + 1)]
    assert [known.token_of(name) for name in (anns, *bobs[:2])] == ["ann's token", "", "bob's token"]
    monkeypatch.setattr(sessions, "IDLE_S", -1)
    assert known.token_of(anns) == ""


@pytest.mark.cluster
def test_only_the_owner_or_an_administrator_cancels_or_deletes(cluster):
    ann, bob = cluster.researcher("ann"), cluster.researcher("bob")
    first, second = (ann.submit(cluster.spec, [ENDLESS])[0] for _ in range(2))
    assert bob.job(first).owner == "ann"
    with pytest.raises(Forbidden):
        bob.cancel(first)
    with pytest.raises(WrongState, match="Cancel it first"):
        ann.delete(first)
    assert (
        ann.cancel(first).state
        == ann.cancel(first).state
        == cluster.admin.cancel(second).state
        == "cancelled"
    )
    with pytest.raises(Forbidden):
        bob.delete(first)
    ann.delete(first)
    with pytest.raises(NotFound):
        ann.job(first)

    def left():
        lists = (folders + files for at, folders, files in os.walk(cluster.out) if not at.endswith("/logs"))
        return [name for names in lists for name in names if name.startswith(f"{first}-")]

    eventually(lambda: not left())


@pytest.mark.cluster
def test_a_retried_submission_is_queued_once_even_after_its_deletion(cluster):
    token = cluster.admin.add_token("retrier")

    def submit(*sets):
        return Client(cluster.url(), token, patience_s=120).submit(
            cluster.spec, [ENDLESS, *sets], key="a/b c"
        )

    with ThreadPoolExecutor(4) as pool:
        [[job]] = {tuple(ids) for ids in pool.map(lambda _: submit(), range(4))}
    assert [each.id for each in cluster.admin.queue(owner="retrier")] == [job]
    with pytest.raises(WrongState, match="another submission"):
        submit("seed=5")
    cluster.admin.cancel(job)
    cluster.admin.delete(job)
    assert submit() == [job]
    assert not cluster.admin.queue(owner="retrier")


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("sets", "words"),
    [
        (["defense.name=centred_clip"], "centered_clip"),
        (["data.path=missing.npz"], "data.path"),
        (["steps=10000000", "storage.inputs_every=1", "model.hidden=[4000,4000]"], "the whole cluster has"),
        (['fault=[{target="keeper",action="kill",step=2}]'], "shared cluster"),
    ],
)
def test_a_spec_that_cannot_run_is_refused_and_nothing_is_queued(cluster, sets, words):
    token = cluster.admin.add_token("careless")
    flags = [part for each in sets for part in ("--set", each)]
    assert words in cluster.on("submit", cluster.spec, "--token", token, *flags, code=2)
    assert not cluster.admin.queue(owner="careless")


@pytest.mark.cluster
def test_a_submission_cannot_name_files_outside_itself(cluster):
    text = base64.b64encode(b"x = 1").decode()
    bodies = [
        {"format": 1, "specs": [TINY], "files": {name: text}} for name in ("../x.py", "/x.py", "a/../..")
    ]
    bodies += [{"format": 1, "specs": [TINY | {"defense": {"file": __file__}}]}]
    bodies += [{"format": 2, "specs": [TINY]}, {"format": 1, "specs": []}, "{", "[" * 100_000]
    for body in bodies:
        assert cluster.request("PUT", "/api/submissions/bad", body, cluster.token)[0] == 400, body


@pytest.mark.cluster
def test_sizes_have_limits(cluster):
    huge = {"Content-Length": str(MAX_BYTES + 1)}
    assert cluster.request("PUT", "/api/submissions/big", None, cluster.token, huge)[0] == 413
    assert cluster.request("POST", "/api/session", "x" * 100_000)[0] == 413
    assert cluster.request("GET", "/api/jobs/1/steps?wait=9999", token=cluster.token)[0] == 400


@pytest.mark.cluster
def test_names_stay_text(cluster):
    jobs = {}
    for name in HOSTILE:
        [jobs[name]] = cluster.researcher(name).submit(cluster.spec, [ENDLESS, f"name={json.dumps(name)}"])
    listed = {job["id"]: job for job in json.loads(cluster.on("queue", "--json"))}
    assert [(listed[job]["name"], listed[job]["owner"]) for job in jobs.values()] == [(n, n) for n in HOSTILE]
    table = cluster.on("queue")
    assert all(name in table for name in HOSTILE[:3])
    assert "\x1b" not in table
    assert all(line.split()[0].isdecimal() for line in table.splitlines()[1:])

    def owners_in_metrics():
        families = text_string_to_metric_families(cluster.request("GET", "/metrics", token=cluster.token)[1])
        return {sample.labels.get("owner") for family in families for sample in family.samples}

    for name, job in jobs.items():
        eventually(lambda: name in owners_in_metrics())  # noqa: B023
        cluster.admin.cancel(job)
    assert not [
        path for path in cluster.out.parent.rglob("*") if path.name == "passwd" or "script" in path.name
    ]


@pytest.mark.cluster
def test_runs_are_fetched_side_by_side_without_the_nodes_disk_and_within_a_limit(cluster, tmp_path):
    ann = cluster.researcher("fetcher")
    [job] = ann.submit(cluster.spec, ["model.hidden=[512,512]", "steps=30"])  # more than sockets buffer
    assert ann.wait(job).state == "finished"
    with ExitStack() as stack:
        for before in range(MAX_AT_ONCE + 1):
            link = stack.enter_context(closing(HTTPConnection(cluster.url().removeprefix("http://"))))
            link.request(
                "GET", f"/api/jobs/{job}/archive", None, {"Authorization": f"Bearer {cluster.token}"}
            )
            answer = stack.enter_context(link.getresponse())
            assert answer.status == (200 if before < MAX_AT_ONCE else 503)
        assert b"its limit" in answer.read()
        assert not list(cluster.out.glob("machines/*/node/**/label"))
    sizes = []
    run = ann.fetch(job, tmp_path / "run", sizes.append)
    assert sizes == sorted(sizes)
    assert sizes[-1] > sum(path.stat().st_size for path in run.rglob("*") if path.is_file())
    cluster.turncoat("verify", run, "--cores", 2)


@pytest.mark.cluster
def test_a_fault_on_a_machine_that_the_job_cannot_have_is_refused(cluster):
    fault = 'fault=[{action="kill",target="host",machine=%d,step=2}]'
    for number, machines in ((1, 1), (99, None)):
        with pytest.raises(BadRequest, match=r"fault\.machine"):
            cluster.admin.submit(cluster.spec, [fault % number], machines=machines)
