"""A job's way to etcd, if it runs researchers' code: through a process of its node that has the certificate.

etcd gives whoever shows that certificate every key, the queue's and the tokens' too. The relay passes on
only what stays within the caller's own run. It keeps nothing, so it may be killed at any time.
"""

import argparse
import contextlib
import socket
import threading
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from time import monotonic
from typing import Any

import msgspec

from turncoat.ledger.cluster import Cluster, load_cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import REPLIES_TO_RUNS, read_reply
from turncoat.ledger.gateway import Gateway, Refused
from turncoat.ledger.keyspace import KEEPERS, RunKeys
from turncoat.ledger.network.wire import Channel
from turncoat.ledger.trust.permit import SCOPE_BYTES, scope_of, secret_for
from turncoat.ledger.trust.relayed import PURPOSE, Caller, RelayedAnswer, RelayedCall
from turncoat.system.processes import raise_open_files_limit

# Any other field might widen the range, since etcd takes several spellings.
_FIELDS = {"key", "range_end", "value", "ignore_value", "limit", "min_mod_revision", "serializable"}
_FIELDS |= {"target", "result", "version", "mod_revision"}
_READ, _WRITES = "request_range", ("request_put", "request_delete_range")


def stays_within(run: str, path: str, request: Any) -> bool:
    """Besides its own keys a run reads the keepers', and may move etcd's lead off a slow one."""
    if path != "kv/txn":
        return path in REPLIES_TO_RUNS
    match request:
        case {"compare": [*conditions], "success": [*then], "failure": [*otherwise], **rest} if not rest:
            operations = [*({_READ: each} for each in conditions), *then, *otherwise]
            return all(_is_allowed(RunKeys(run), each) for each in operations)
    return False


def _is_allowed(keys: RunKeys, operation: Any) -> bool:
    match list(operation.items()) if isinstance(operation, dict) else None:
        case [(kind, {"key": bytes(key)} as fields)] if kind in (_READ, *_WRITES) and set(fields) <= _FIELDS:
            end = fields.get("range_end", key + b"\0")
            prefixes = [each.encode() for each in ([keys.all, KEEPERS] if kind == _READ else [keys.all])]
            spans = [(head := keys.head.encode(), head + b"\0"), *((p, p[:-1] + b"0") for p in prefixes)]
            return isinstance(end, bytes) and any(first <= key < end <= last for first, last in spans)
    return False


class Relay:
    def __init__(self, cluster: Cluster, name: str) -> None:
        self._cluster = cluster
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.bind(f"\0{name}")
        self._listener.listen(socket.SOMAXCONN)
        self._gateways: dict[Caller, tuple[Gateway, int]] = {}  # with the number of its connections
        self._lock = threading.Lock()

    def serve(self) -> None:
        while True:
            threading.Thread(target=self._converse, args=[self._listener.accept()[0]], daemon=True).start()

    def _converse(self, connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError, msgspec.DecodeError):
            scope = Channel.read_scope(connection, SCOPE_BYTES)
            channel = Channel.accept(connection, secret_for(self._cluster.secret, scope), PURPOSE)
            caller = msgspec.msgpack.decode(channel.receive()[0], type=Caller)
            if scope_of(caller.run) == scope:
                with self._gateway_of(caller) as gateway:
                    while True:
                        call = msgspec.msgpack.decode(channel.receive()[0], type=RelayedCall)
                        channel.send(msgspec.msgpack.encode(_answer(gateway, caller.run, call)))

    @contextlib.contextmanager
    def _gateway_of(self, caller: Caller) -> Iterator[Gateway]:
        """One for all threads of a client, with the budget and the suspicions that its own would have."""
        with self._lock:
            known = self._gateways.get(caller)
            gateway, count = known or (Gateway(self._cluster, caller.keepers, caller.crowd), 0)
            self._gateways[caller] = gateway, count + 1
        try:
            yield gateway
        finally:
            with self._lock:
                if count := self._gateways.pop(caller)[1] - 1:
                    self._gateways[caller] = gateway, count
                else:
                    gateway.close()


def _answer(gateway: Gateway, run: str, call: RelayedCall) -> RelayedAnswer:
    if not stays_within(run, call.path, call.request):
        return RelayedAnswer(error="a job may use only its own keys in etcd", is_refused=True)
    gateway.shunned = call.shunned
    body, check = msgspec.json.encode(call.request), partial(read_reply, REPLIES_TO_RUNS[call.path])
    try:
        return RelayedAnswer(
            gateway.call(f"/v3/{call.path}", body, call.deadline - monotonic(), call.repeatable, check)
        )
    except Unavailable as error:
        return RelayedAnswer(error=str(error), is_refused=isinstance(error, Refused))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--name", required=True)
    flags = parser.parse_args()
    raise_open_files_limit()
    Relay(load_cluster(flags.cluster), flags.name).serve()


if __name__ == "__main__":
    main()
