"""A client's way to a cluster: any node that answers, with every request safe to send again.

The client learns the other nodes from the first one that it reaches. A token for a cluster that speaks
HTTPS ends with the fingerprint of the authority of its machines, so a token and one address are
all that a researcher needs, and the token is sent only to a node that proves to be of that cluster.
On loopback nothing is proved, and another cluster or program may have the port of a machine that is away.
So a node's answers name its cluster, and a refusal without that name counts only if most addresses give one.
"""

import http.client
import os
import secrets
import ssl
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec

from turncoat.ledger.cluster import FILE_NAME as CLUSTER_FILE
from turncoat.ledger.cluster import Cluster, load_cluster
from turncoat.ledger.local.local_disks import why_down
from turncoat.ledger.trust.keys import TOKEN_VARIABLE
from turncoat.queue.access import (
    AUTHORITY_PATH,
    CLUSTER_HEADER,
    NodeLink,
    admin_token,
    client_tls,
    is_loopback,
    name_of_secret,
    pinned_fingerprint,
    read_authority,
    url_of,
)
from turncoat.queue.errors import BY_STATUS, BadRequest, NotNow, NoToken, RequestError
from turncoat.queue.job import MachineView

T = TypeVar("T")

CLUSTER_VARIABLE = "TURNCOAT_CLUSTER"
MACHINES_PATH = "/api/machines"
PATIENCE_S = 30.0
ANSWER_S = 3.0  # for the first try of each node; every round allows as much more
RETRY_S = 0.2
MAX_AUTHORITY_BYTES = 1 << 16


class _Machines(msgspec.Struct):
    machines: list[MachineView]
    quorum: bool


class _Problem(msgspec.Struct):
    error: str


class _Caller(msgspec.Struct):
    name: str


class _Stranger(ConnectionError):
    """What answers may not be of this cluster. Its one argument is the error to raise if it is."""


def _decode(kind: type[T], answer: http.client.HTTPResponse) -> T:
    return msgspec.json.decode(answer.read(), type=kind)


def _urls_of(cluster: Cluster) -> list[str]:
    return [url_of(cluster, index) for index in range(len(cluster.machines))]


class Connection:
    def __init__(self, cluster: str | Path | None, token: str | None, patience_s: float) -> None:
        self.patience_s = patience_s
        self._tls: ssl.SSLContext | None = None
        self._token = (token or os.environ.get(TOKEN_VARIABLE, "")).strip()
        where = str(cluster or os.environ.get(CLUSTER_VARIABLE, ""))
        if not where:
            raise BadRequest(f"name a cluster, with --cluster or {CLUSTER_VARIABLE}")
        file = Path(where, CLUSTER_FILE) if os.path.isdir(where) else Path(where)  # noqa: PTH112
        self._knows_all = os.path.isfile(file)  # noqa: PTH113 - `Path` raises for a long list of addresses
        self._cluster = load_cluster(file) if self._knows_all else None
        self._name = name_of_secret(self._cluster) if self._cluster else None
        if self._cluster:
            self._urls = _urls_of(self._cluster)
            self._token = self._token or admin_token(self._cluster)
        else:
            self._urls = [self._url_from(address.strip()) for address in where.split(",")]
        if not (self._token and self._token.isascii() and self._token.isprintable()):
            raise NoToken(f"give your token, with --token or {TOKEN_VARIABLE}")

    def machines(self) -> list[MachineView]:
        """A node that is cut off tells of the past, so its word stands only if no keeper has a quorum."""
        seen = self.seen_by_one()
        if not seen.quorum:
            urls = [machine.url for machine in seen.machines if machine.keeper]
            with ThreadPoolExecutor() as pool:
                for url, current in zip(urls, pool.map(self._current_at, urls), strict=True):
                    if current:
                        self._prefer(url)
                        return current
        return seen.machines

    def seen_by_one(self) -> _Machines:
        """By the first node that answers."""
        seen = self.ask("GET", MACHINES_PATH, _Machines, known=True)
        self._urls += [machine.url for machine in seen.machines if machine.url not in self._urls]
        self._knows_all = True
        return seen

    def _current_at(self, url: str) -> list[MachineView]:
        with suppress(OSError, http.client.HTTPException, RequestError):
            seen = self._try(url, "GET", MACHINES_PATH, partial(_decode, _Machines), None, ANSWER_S)
            return seen.machines if seen.quorum else []
        return []

    def prefer_any_keeper(self) -> None:
        """Go on with a keeper's node that is drawn at random, so that heavy requests spread out."""
        if urls := [machine.url for machine in self.machines() if machine.keeper and machine.up]:
            self._prefer(secrets.choice(urls))

    def _prefer(self, url: str) -> None:
        self._urls.insert(0, self._urls.pop(self._urls.index(url)))

    def ask(
        self,
        method: str,
        path: str,
        kind: type[T],
        body: bytes | None = None,
        work_s: float = 0.0,
        known: bool = False,
    ) -> T:
        if not (self._knows_all or known):
            self.seen_by_one()
        return self.send(method, path, partial(_decode, kind), body, work_s)

    def send(
        self,
        method: str,
        path: str,
        read: Callable[[http.client.HTTPResponse], T],
        body: bytes | None = None,
        work_s: float = 0.0,
    ) -> T:
        """Try the nodes in turn. `work_s` is how long a healthy node may take over this request."""
        deadline = time.monotonic() + self.patience_s
        problems: dict[str, str] = {}
        strangers: dict[str, RequestError] = {}
        rounds = 0
        while True:
            rounds += 1
            if down := self._follow_file():
                problems = dict.fromkeys(self._urls[:1], down)
            for url in [] if down else list(self._urls):
                try:
                    if work_s > ANSWER_S:  # do not wait that long for a node that is paused
                        self._try(url, "GET", "/api/me", partial(_decode, _Caller), None, ANSWER_S * rounds)
                    return self._try(url, method, path, read, body, ANSWER_S * rounds + work_s)
                except (OSError, http.client.HTTPException, NotNow) as error:
                    problems[url] = str(error) or type(error).__name__
                    self._urls.append(self._urls.pop(self._urls.index(url)))
                    strangers.update({url: error.args[0]} if isinstance(error, _Stranger) else {})
            if len(strangers) > len(self._urls) / 2:  # fewer may be nodes that missed a rotation
                raise strangers[min(strangers)]
            if time.monotonic() > deadline:
                raise NotNow("no node can answer: " + "; ".join(f"{u}: {p}" for u, p in problems.items()))
            time.sleep(RETRY_S)

    def _follow_file(self) -> str:
        """Says so if the cluster is stopped. A copy of it may have its ports, now or after it has moved."""
        if not (before := self._cluster):
            return ""
        down, self._cluster = why_down(before.reread()), before.reread()
        if self._cluster.machines != before.machines:
            self._urls = _urls_of(self._cluster)
        return down

    def _try(
        self,
        url: str,
        method: str,
        path: str,
        read: Callable[[http.client.HTTPResponse], T],
        body: bytes | None,
        timeout_s: float,
    ) -> T:
        link = self._open(url, timeout_s)
        try:
            headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
            link.request(method, path, body, headers)
            answer = link.getresponse()
            name = answer.getheader(CLUSTER_HEADER)
            if answer.status == http.HTTPStatus.OK:
                result, self._name = read(answer), self._name or name
                return result
            error = BY_STATUS.get(answer.status, RequestError)(_decode(_Problem, answer).error)
            if isinstance(error, NotNow) or (name and not isinstance(error, NoToken)):
                raise error  # another cluster would have refused the token
        except msgspec.DecodeError as problem:
            error = RequestError(f"{url} does not answer like a turncoat node of this release: {problem}")
        finally:
            link.close()
        is_ours = url.startswith("https:") or (name and name == self._name)
        if not (is_ours or name or isinstance(error, NoToken) or path == MACHINES_PATH):
            self._try(url, "GET", MACHINES_PATH, partial(_decode, _Machines), None, timeout_s)
            raise error  # of a node of 0.8.0, which sends no name
        raise error if is_ours else _Stranger(error)

    def _open(self, url: str, timeout_s: float) -> http.client.HTTPConnection:
        parts = urlsplit(url)
        if parts.scheme == "http":
            return NodeLink(parts.netloc, timeout_s, None)
        self._tls = self._tls or self._trust(parts.netloc, timeout_s)
        return NodeLink(parts.netloc, timeout_s, self._tls)

    def _trust(self, address: str, timeout_s: float) -> ssl.SSLContext:
        """Get the authority's certificate from a node that is not trusted yet, and hold it to the token."""
        link = NodeLink(address, timeout_s, client_tls(None))
        try:
            link.request("GET", AUTHORITY_PATH)
            certificate = link.getresponse().read(MAX_AUTHORITY_BYTES)
        finally:
            link.close()
        try:
            authority, fingerprint = read_authority(certificate)
        except ValueError as error:
            raise ConnectionError("it sent no certificate") from error
        if fingerprint != pinned_fingerprint(self._token):
            raise _Stranger(
                NoToken(f"the token was not issued by the cluster at {address}, or its keys were rotated")
            )
        return client_tls(authority)

    def _url_from(self, address: str) -> str:
        default = "https" if pinned_fingerprint(self._token) else "http"
        try:
            parts = urlsplit(address if "://" in address else f"{default}://{address}")
            host, port = parts.hostname, parts.port
        except ValueError:
            host = port = None
        if not (host and port and parts.scheme in ("http", "https")):
            raise BadRequest(
                f"--cluster accepts a cluster's folder, its {CLUSTER_FILE} or HOST:PORT, not {address!r}"
            )
        if parts.scheme == "http" and not is_loopback(host):
            raise NoToken(
                f"{host} is reached over HTTPS, with a whole token from that cluster in {TOKEN_VARIABLE}"
            )
        return f"{parts.scheme}://{parts.netloc}"
