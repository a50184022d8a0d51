"""Clients that write down every answer. Each keeps to one node, so that no retry hides what a node said."""

import io
import itertools
import ssl
import threading
import time
import urllib.error
import urllib.request
from contextlib import closing, suppress
from functools import cache
from http.client import HTTPException
from pathlib import Path
from typing import Any

import msgspec

from checks.promises.evidence import CLIENTS, RECALL, RECEIPTS, Answer, Convicted, Recall, Receipt, Step
from turncoat.ledger.cluster import load_cluster
from turncoat.ledger.trust.keys import BROWSERS_CA_NAME, MACHINES_CA_NAME
from turncoat.queue.access import NodeLink, admin_token, client_tls, url_of
from turncoat.system.files import append_line, write_atomically

TIMEOUT_S = 4.0
SLOW_TIMEOUT_S = 30.0  # for a submission's check, or a view of a long run
PAUSE_S = 0.5
REREAD_EVERY = 40  # requests; then a client reads recent steps again, and the convictions
REREAD_STEPS = 50
SMALL_SPEC = {"workers": 4, "steps": 2, "model": {"hidden": [8]}}
FAILURES = (OSError, HTTPException)

Histories = dict[str, list[float]]  # the times of each job's commits


@cache
def _trusting(authority: str) -> ssl.SSLContext:
    return ssl.create_default_context(cadata=authority)


class Node:
    """Its address and the authority are read for each request, since `replace-keeper` changes both."""

    def __init__(self, cluster_file: Path, machine: int) -> None:
        self._cluster, self._machine = load_cluster(cluster_file), machine
        self._token = admin_token(self._cluster)

    def _headers(self, token: str | None) -> dict[str, str]:
        return {"Authorization": f"Bearer {token or self._token}", "Content-Type": "application/json"}

    def send(self, method: str, path: str, body: object, timeout_s: float, token: str | None = None) -> bytes:
        request = urllib.request.Request(
            url_of(self._cluster.reread(), self._machine) + path,
            msgspec.json.encode(body) if body else None,
            self._headers(token),
            method=method,
        )
        tls = _trusting((self._cluster.keys_folder / BROWSERS_CA_NAME).read_text())
        with urllib.request.urlopen(request, timeout=timeout_s, context=tls) as answer:
            return bytes(answer.read())

    def ask(self, path: str, body: object = None, timeout_s: float = TIMEOUT_S) -> Any:
        return msgspec.json.decode(self.send("PUT" if body else "GET", f"/api/{path}", body, timeout_s))

    def steps(self, job: str, after: int) -> Answer:
        asked = time.time()
        try:
            update = self.ask(f"jobs/{job}/steps?after={after}")
        except urllib.error.HTTPError as error:
            return Answer(asked, time.time(), "refused", error.read().decode(errors="replace"))
        except FAILURES as error:
            return Answer(asked, time.time(), "silent", str(error))
        steps = msgspec.convert(update["steps"], list[Step])
        view = update["job"]
        return Answer(asked, time.time(), view["state"], view["reason"], steps, machines=view["machines"])

    def convicted(self, job: str, timeout_s: float = TIMEOUT_S) -> list[Convicted]:
        return msgspec.convert(self.ask(f"jobs/{job}/view", None, timeout_s)["convicted"], list[Convicted])


class JoinedNode(Node):
    """One that the cluster file lacks, and that only the machines' authority vouches for."""

    def __init__(self, cluster_file: Path, address: str) -> None:
        super().__init__(cluster_file, 0)
        self._address = f"{address}:{self._cluster.machines[0].http_port}"
        authority = (self._cluster.keys_folder / MACHINES_CA_NAME).read_text()
        self._tls = client_tls(ssl.PEM_cert_to_DER_cert(authority))

    def send(self, method: str, path: str, body: object, timeout_s: float, token: str | None = None) -> bytes:
        with closing(NodeLink(self._address, timeout_s, self._tls)) as link:
            link.request(method, path, msgspec.json.encode(body) if body else None, self._headers(token))
            data = (answer := link.getresponse()).read()
        if answer.status != 200:
            raise urllib.error.HTTPError(path, answer.status, answer.reason, answer.headers, io.BytesIO(data))
        return data


def follow(node: Node, job: str, path: Path, stop: threading.Event) -> None:
    last = 0
    for count in itertools.count(1):
        rereading = count % REREAD_EVERY == 0
        answer = node.steps(job, max(0, last - REREAD_STEPS) if rereading else last)
        last = max([last, *(step.step for step in answer.steps)])
        if rereading and answer.steps:
            with suppress(*FAILURES):  # the next request records how this node fails
                answer = msgspec.structs.replace(answer, convicted=node.convicted(job))
        append_line(path, msgspec.json.encode(answer))
        if stop.wait(PAUSE_S):
            return


def submit(nodes: list[Node], path: Path, every_s: float, stop: threading.Event) -> None:
    """Sends each submission to one node after another, until two have acknowledged it."""
    turns = itertools.cycle(nodes)
    while not stop.wait(every_s):
        path.touch()
        name, receipts = f"probe-{time.time_ns()}", 0
        body = {"format": 1, "specs": [{"name": name, **SMALL_SPEC}], "machines": min(len(nodes), 4)}
        while receipts < 2 and not stop.wait(PAUSE_S):
            try:
                [job] = next(turns).ask(f"submissions/{name}", body, SLOW_TIMEOUT_S)["jobs"]
            except FAILURES:
                continue
            append_line(path, msgspec.json.encode(Receipt(name, job, time.time())))
            receipts += 1


def watch(cluster_file: Path, job: str, record: Path, submit_every_s: float, stop: threading.Event) -> None:
    (record / CLIENTS).mkdir(parents=True, exist_ok=True)
    nodes = [Node(cluster_file, machine) for machine in range(len(load_cluster(cluster_file).machines))]
    threads = [
        threading.Thread(target=follow, args=(node, job, record / CLIENTS / f"machine-{k}.jsonl", stop))
        for k, node in enumerate(nodes)
    ]
    if submit_every_s:
        threads.append(threading.Thread(target=submit, args=(nodes, record / RECEIPTS, submit_every_s, stop)))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def _history(node: Node, job: str, until: float) -> tuple[list[Step], dict[str, Any]]:
    """The job's steps, at least as far as they went at that time, and the job as it then is."""
    steps: list[Step] = []
    while True:
        update = node.ask(f"jobs/{job}/steps?after={len(steps)}", None, SLOW_TIMEOUT_S)
        steps += msgspec.convert(update["steps"], list[Step])
        if not update["steps"] or steps[-1].time >= until:
            return steps, update["job"]


def recall(node: Node, job: str, record: Path, known: Histories | None = None) -> None:
    """Reads the whole history, at least as far as it went when this began. `known` keeps other jobs'."""
    asked, known = time.time(), {} if known is None else known
    steps, view = _history(node, job, asked)
    jobs = msgspec.convert(node.ask("jobs")["jobs"], list[Receipt])
    for index, other in enumerate(jobs):
        if other.owner != view["owner"] and other.started and (other.ended or asked) > view["submitted"]:
            if other.id not in known:
                known[other.id] = [step.time for step in _history(node, other.id, asked)[0]]
            jobs[index] = msgspec.structs.replace(other, commits=known[other.id])
    outcome = f"{view['state']}: {view['reason']}" if view["ended"] else ""
    times = view["started"], view["ended"] if view["state"] == "cancelled" else None
    convicted = node.convicted(job, SLOW_TIMEOUT_S) if steps else []  # a job that never started has no view
    found = Recall(asked, steps, jobs, convicted, outcome, view["owner"], *times)
    record.mkdir(parents=True, exist_ok=True)
    write_atomically(record / RECALL, msgspec.json.encode(found))
