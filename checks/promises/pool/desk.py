"""The pool's clients. Each request goes to one node, and is written down with its answer."""

import base64
import itertools
import os
import threading
import time
import urllib.error
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Any

import msgspec
import tomli_w

from checks.promises import clients
from checks.promises.evidence import CLIENTS, FAULTS, METRICS, WORKERS
from checks.promises.local import ENDED, MIRROR_EVERY_S
from checks.promises.machines import Machines, address
from checks.promises.mirror import Mirror
from checks.promises.pool.jobs import Tables, plugins_of
from checks.promises.pool.record import (
    ADMIN,
    CHANGED,
    FETCHES,
    JOBS,
    REQUESTS,
    REVOKED,
    RUN,
    SPEC,
    STRANGER,
    Fetch,
    Request,
)
from turncoat import Client
from turncoat.queue.errors import RequestError
from turncoat.system.files import append_line

PATIENCE_S = 120.0
RETRY_S, LOOK_EVERY_S = 0.5, 2.0
LINGER_S = 6.0  # for which an ended job is still followed
THREADS = 1000
PROOFS = 2  # of each job


class Desk:
    def __init__(self, machines: Machines, record: Path) -> None:
        self._machines, self.record = machines, record
        self._nodes = [clients.Node(machines.cluster_file, k) for k in range(machines.listed_count)]
        joiners = range(machines.listed_count, machines.count)
        self._nodes += [clients.JoinedNode(machines.cluster_file, address(k)) for k in joiners]
        self._attended, self._turns = list[int](), itertools.count()
        self.admin = Client(machines.cluster_file, patience_s=PATIENCE_S)
        self._tokens: dict[str, str | None] = {ADMIN: None}
        self._threads, self._work = ThreadPoolExecutor(THREADS), list[Future[None]]()
        self._mirrors: dict[str, list[Mirror]] = {}
        self._writing, self.mirroring, self.closed = threading.Lock(), threading.Lock(), threading.Event()
        self.views: dict[str, dict[str, Any]] = {}  # the latest of each job

    def meanwhile(self, work: Callable[..., None], *arguments: object) -> Future[None]:
        self._work.append(future := self._threads.submit(work, *arguments))
        return future

    def close(self) -> None:
        """Raises whatever a client has raised."""
        self.closed.set()
        for future in self._work:
            future.result()

    def write(self, name: str, line: object) -> None:
        with self._writing:
            append_line(self.record / name, msgspec.json.encode(line))

    def ask(self, who: str, machine: int, method: str, path: str, sent: object = None) -> Request:
        asked, timeout_s = (
            time.time(),
            clients.TIMEOUT_S if method == "GET" and "jobs/" not in path else clients.SLOW_TIMEOUT_S,
        )
        try:
            status, data = 200, self._nodes[machine].send(method, path, sent, timeout_s, self._tokens[who])
        except urllib.error.HTTPError as error:
            status, data = error.code, b""
            with suppress(*clients.FAILURES):
                data = error.read()
        except clients.FAILURES as error:
            status, data = 0, str(error).encode()
        body = msgspec.json.decode(data) if data.startswith(b"{") else data.decode(errors="replace")
        request = Request(who, machine, method, path, asked, time.time(), status, body, sent)
        self.write(REQUESTS, request)
        return request

    def insist(self, who: str, method: str, path: str, sent: object = None) -> Request:
        """Asks one node after another, until one gives an answer other than 503."""
        deadline = time.time() + PATIENCE_S
        while (request := self.ask(who, self._next_node(), method, path, sent)).status in (0, 503):
            if time.time() > deadline:
                break
            time.sleep(RETRY_S)
        return request

    def _next_node(self) -> int:
        return self._attended[next(self._turns) % len(self._attended)]

    def admit(self, researchers: list[str]) -> None:
        self._tokens |= {name: self.admin.add_token(name) for name in (*researchers, STRANGER, REVOKED)}
        self.admin.revoke_token(REVOKED)

    def attend(self, machine: int) -> None:
        """From its node's first answer until the desk closes, it is asked for everything."""

        def answers() -> bool:
            with suppress(*clients.FAILURES):
                return bool(self._nodes[machine].ask("jobs"))
            return False

        self.wait(answers, PATIENCE_S)
        self._attended.append(machine)
        self.meanwhile(self._look, machine)

    def _look(self, machine: int) -> None:
        for count in itertools.count(machine):
            if (listing := self.ask(ADMIN, machine, "GET", "/api/jobs")).status == 200:
                self.views |= {view["id"]: view for view in listing.body["jobs"]}
            self.ask(ADMIN, machine, "GET", "/api/machines")
            if count % 5 == 0:
                self.ask(ADMIN, machine, "GET", "/metrics")
                self.ask(ADMIN, machine, "GET", "/api/jobs?owner=dan&ended=2")
                self.ask(REVOKED, machine, "GET", "/api/jobs")
            if self.closed.wait(LOOK_EVERY_S):
                return

    def submit(self, who: str, spec: Tables, machines: int | None = None) -> str | None:
        """Sends it twice, and then another experiment under its key. The job is followed to its end."""
        files = plugins_of(spec)
        body = {
            "format": 1,
            "specs": [spec],
            "trials": [],
            "files": {k: base64.b64encode(v).decode() for k, v in files.items()},
        }
        body |= {"machines": machines} if machines else {}
        path = f"/api/submissions/{spec['name']}"
        if (receipt := self.insist(who, "PUT", path, body)).status != 200:
            return None
        [job] = receipt.body["jobs"]
        (folder := self.record / JOBS / job / CLIENTS).mkdir(parents=True)
        for name, data in (files | {SPEC: tomli_w.dumps(spec).encode()}).items():
            (folder.parent / name).write_bytes(data)
        (folder.parent / FAULTS).symlink_to(Path("..", "..", FAULTS))
        self.meanwhile(self._follow, job)
        self.insist(who, "PUT", path, body)
        other = spec | {"name": f"{spec['name']}-{CHANGED}", "steps": spec["steps"] + 1}
        self.insist(who, "PUT", path, body | {"specs": [other]})
        self.insist(STRANGER, "POST", f"/api/jobs/{job}/cancel")
        return str(job)

    def delete(self, who: str, job: str) -> None:
        """It is refused while its results are being stored."""
        self.insist(STRANGER, "DELETE", f"/api/jobs/{job}")
        self.wait(lambda: self.insist(who, "DELETE", f"/api/jobs/{job}").status != 409, PATIENCE_S)

    def has_ended(self, job: str) -> bool:
        return self.views.get(job, {}).get("state") in ENDED

    def _has_closed(self, job: str) -> bool:
        """A cancelled job is listed as ended before that."""
        if not self.has_ended(job):
            return False
        path = f"/api/jobs/{job}/steps?after={self.views[job]['step']}"
        request = self.ask(ADMIN, self._next_node(), "GET", path)
        return request.status == 404 or (request.status == 200 and request.body["job"]["state"] in ENDED)

    def wait(self, condition: Callable[[], object], limit_s: float) -> None:
        """The rules tell what did not happen in time."""
        deadline = time.time() + limit_s
        while not condition() and time.time() < deadline and not self.closed.wait(RETRY_S):
            pass

    def _follow(self, job: str) -> None:
        folder, stop, ended = self.record / JOBS / job, threading.Event(), None
        places = range(self._machines.count)
        self._mirrors[job] = [
            Mirror(self._machines.disk(k), folder / WORKERS / str(k), job, False) for k in places
        ]
        followed = 0
        try:
            while not self.closed.is_set() and (not ended or time.time() < ended + LINGER_S):
                for k in self._attended[followed:]:
                    path, followed = folder / CLIENTS / f"machine-{k}.jsonl", followed + 1
                    self.meanwhile(clients.follow, self._nodes[k], job, path, stop)
                self.closed.wait(MIRROR_EVERY_S)
                self._mirror(job)
                ended = ended or (time.time() if self._has_closed(job) else None)
        finally:
            stop.set()

    def _mirror(self, job: str) -> None:
        with self.mirroring:
            for mirror in self._mirrors[job]:
                with suppress(OSError) if self._machines.images else nullcontext():  # its disk may be dead
                    mirror.catch_up()

    def mirror_all(self) -> None:
        for job in list(self._mirrors):
            self._mirror(job)

    def fetch(self, job: str, name: str) -> None:
        asked, error, folder = time.time(), "", Path(JOBS, job, name)
        try:
            Client(self._machines.cluster_file, patience_s=PATIENCE_S).fetch(job, self.record / folder)
        except RequestError as raised:
            error = repr(raised)
        self.write(FETCHES, Fetch(job, str(folder), asked, time.time(), error))

    def gather(self, job: str, histories: clients.Histories) -> None:
        """Completes the job's record folder."""
        folder, deadline = self.record / JOBS / job, time.time() + PATIENCE_S
        if self.has_ended(job):
            self.wait(lambda: self._has_closed(job), PATIENCE_S)
        self._mirror(job)
        while True:
            try:
                clients.recall(self._nodes[self._next_node()], job, folder, histories)
                break
            except clients.FAILURES:
                if time.time() > deadline:
                    raise
                time.sleep(RETRY_S)
        if (page := self.insist(ADMIN, "GET", f"/api/jobs/{job}/view")).status == 200:
            for each in page.body["convicted"][:PROOFS]:
                self.insist(ADMIN, "GET", f"/api/jobs/{job}/proofs/{each['worker']}")
        if self.views[job]["started"]:
            self.fetch(job, RUN)
        with suppress(FileNotFoundError):
            os.link(folder / RUN / METRICS, folder / METRICS)
