"""Who may talk to a node, and where.

A researcher's token is random, and etcd holds only its hash. The administrator's token and the one
that nodes show each other are derived from the cluster's secret, so they work without a quorum.
"""

import hashlib
import hmac
import http.client
import secrets
import socket
import ssl
import threading
from collections.abc import Mapping
from contextlib import closing, suppress
from functools import lru_cache
from typing import Annotated

from msgspec import Meta, Struct

from turncoat.ledger.cluster import LOOPBACK, Cluster
from turncoat.ledger.trust.keys import HTTPS_NAME, ROTATED_NAME
from turncoat.queue.job import FORMAT
from turncoat.spec.seeds import derive

AUTHORITY_PATH = "/machines-ca.pem"
CLUSTER_HEADER = "Turncoat-Cluster"  # of an answer: `name_of_secret`
NODE_NAME = "node.turncoat.invalid"  # asked for in the TLS handshake, and never looked up
LONG_WAIT_S = 60.0  # for an answer. Meanwhile the node must show that it runs:
ASK_EVERY_S, SILENT_S = 5, 15
TOKEN_BYTES = 24
FINGERPRINT_DIGITS = 32


class Researcher(Struct, frozen=True, forbid_unknown_fields=True):
    name: Annotated[str, Meta(min_length=1, max_length=64)]
    admin: bool = False


class TokenChange(Researcher, frozen=True):
    """A request to make or revoke a token."""

    revision: int | None = None  # it is refused if any token was made or revoked since


class Grant(Struct, frozen=True):
    """A token as etcd stores it."""

    format: int
    researcher: Researcher
    token_hash: str
    made_under: str = ""  # names the cluster's secret of that time. Empty up to 0.3.3


ADMIN = Researcher("admin", admin=True)


def is_loopback(address: str) -> bool:
    """Only the usual two names, so that a cluster on 127.0.0.2 behaves like one on a network."""
    return address in (LOOPBACK, "localhost")


def uses_tls(cluster: Cluster) -> bool:
    return not all(is_loopback(machine.address) for machine in cluster.machines)


def url_of(cluster: Cluster, index: int) -> str:
    machine = cluster.machines[index]
    return f"{'https' if uses_tls(cluster) else 'http'}://{machine.address}:{machine.http_port}"


def server_tls(cluster: Cluster) -> ssl.SSLContext | None:
    """Shows the machines' certificate to a `NodeLink`, and the browsers' to anyone else.

    The second is read again when its file changes, because no node restarts for a new address.
    """
    if not uses_tls(cluster):
        return None
    https = cluster.keys_folder / HTTPS_NAME

    @lru_cache(1)
    def for_browsers(_changed_ns: int) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(https)
        return context

    def choose(link: ssl.SSLSocket | ssl.SSLObject, name: str | None, _: object) -> None:
        if name != NODE_NAME:
            with suppress(FileNotFoundError):  # in keys that 0.3.3 wrote
                link.context = for_browsers(https.stat().st_mtime_ns)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.cert_file, cluster.key_file)
    context.sni_callback = choose
    return context


def client_tls(authority: bytes | None) -> ssl.SSLContext:
    """Trusts the machines' authority, in DER. Without one it trusts anybody, and must send no token."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False  # the authority signs only this cluster's nodes, under any name
    if authority is None:
        context.verify_mode = ssl.CERT_NONE
    else:
        context.load_verify_locations(cadata=authority)
    return context


class NodeLink(http.client.HTTPConnection):
    """From turncoat to a node. It rests on nothing that expires, or that changes with the addresses."""

    def __init__(self, address: str, timeout_s: float, tls: ssl.SSLContext | None) -> None:
        super().__init__(address, timeout=timeout_s)
        self._tls, self._answered = tls, threading.Event()

    def connect(self) -> None:
        """Neither a pause nor a power loss of the node closes the connection. A long wait looks for both."""
        super().connect()
        if (self.timeout or 0) >= LONG_WAIT_S:
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                self.sock.setsockopt(socket.IPPROTO_TCP, option, ASK_EVERY_S)
            self._answered = threading.Event()
            watched = self.sock.dup(), self._answered
            threading.Thread(target=self._watch, args=watched, name="link", daemon=True).start()
        if self._tls:
            self.sock = self._tls.wrap_socket(self.sock, server_hostname=NODE_NAME)

    def getresponse(self) -> http.client.HTTPResponse:
        try:
            return super().getresponse()
        finally:
            self._answered.set()

    def close(self) -> None:
        self._answered.set()
        super().close()

    def _watch(self, waiting: socket.socket, answered: threading.Event) -> None:
        with waiting, suppress(OSError):
            while not answered.wait(ASK_EVERY_S):
                if self._is_silent() and not answered.is_set():
                    return waiting.shutdown(socket.SHUT_RDWR)

    def _is_silent(self) -> bool:
        """Any answer will do, and so will a refusal."""
        with closing(NodeLink(f"[{self.host}]:{self.port}", SILENT_S, self._tls)) as link:
            try:
                link.request("GET", "/api/me")
                link.getresponse()
            except (OSError, http.client.HTTPException) as error:
                return isinstance(error, TimeoutError)
        return False


def read_authority(pem: bytes) -> tuple[bytes, str]:
    """The first certificate in DER, and the fingerprint of its key, which outlasts a reissue."""
    from cryptography import x509
    from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

    certificate = x509.load_pem_x509_certificate(pem)
    key = certificate.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return certificate.public_bytes(Encoding.DER), hash_of_text(key.hex())[:FINGERPRINT_DIGITS]


def pinned_fingerprint(token: str) -> str:
    return token.partition(".")[2]


def hash_of_text(text: str) -> str:
    return hashlib.sha256(text.encode(errors="backslashreplace")).hexdigest()


def admin_token(cluster: Cluster) -> str:
    return _with_fingerprint(cluster, _admin_secret(cluster))


def node_token(cluster: Cluster) -> str:
    return derive(cluster.secret, "node token").hex()


def new_token(cluster: Cluster, researcher: Researcher) -> tuple[str, Grant]:
    secret = secrets.token_hex(TOKEN_BYTES)
    return _with_fingerprint(cluster, secret), Grant(
        FORMAT, researcher, hash_of_text(secret), name_of_secret(cluster)
    )


def is_admin_token(cluster: Cluster, token: str) -> bool:
    return same_secret(token.partition(".")[0], _admin_secret(cluster))


def grant_of(cluster: Cluster, token: str, grants: Mapping[str, Grant]) -> Grant | None:
    token_hash = hash_of_text(token.partition(".")[0])
    return next((grant for grant in in_force(cluster, grants) if grant.token_hash == token_hash), None)


def in_force(cluster: Cluster, grants: Mapping[str, Grant]) -> list[Grant]:
    """A rotation ends all tokens, since whoever had the old keys could make any."""
    current = names_in_force(cluster)
    return [grant for grant in grants.values() if grant.made_under in current]


def same_secret(given: str, expected: str) -> bool:
    return hmac.compare_digest(hash_of_text(given), hash_of_text(expected))


def names_in_force(cluster: Cluster) -> set[str]:
    """Of the secret. Earlier releases stored none, which will do until the first rotation."""
    return {name_of_secret(cluster)} | (set() if (cluster.keys_folder / ROTATED_NAME).exists() else {""})


def name_of_secret(cluster: Cluster) -> str:
    return derive(cluster.secret, "name").hex()[:FINGERPRINT_DIGITS]


def _admin_secret(cluster: Cluster) -> str:
    return derive(cluster.secret, "admin token")[:TOKEN_BYTES].hex()


def _with_fingerprint(cluster: Cluster, secret: str) -> str:
    return f"{secret}.{read_authority(cluster.ca_file.read_bytes())[1]}" if uses_tls(cluster) else secret
