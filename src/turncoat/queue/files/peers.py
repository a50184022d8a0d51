"""Requests from one node to the others. A node that just failed to answer is asked last."""

import http.client
import io
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from turncoat.ledger.cluster import Cluster
from turncoat.queue.access import NodeLink, client_tls, node_token, read_authority, uses_tls

ANSWER_S = 1.5
TRANSFER_S = 20.0  # of silence, which includes a receiver's fsync
SHUN_S = 5.0
BLOCK_BYTES = 1 << 20
FROM_KEEPERS, FAN_OUT = (
    6,
    3,
)  # how many of a job's machines get its files from the keepers, and from each other


class Silent(Exception):
    """A node did not answer, or answered with an error."""


class Stuck(Silent):
    """A file did not get through."""


def size_of(file: Path | bytes) -> int:
    return len(file) if isinstance(file, bytes) else file.stat().st_size


class Peers:
    def __init__(self, cluster: Cluster, index: int) -> None:
        self._cluster = cluster
        self._index = index
        self._token = node_token(cluster)
        self._tls = client_tls(read_authority(cluster.ca_file.read_bytes())[0]) if uses_tls(cluster) else None
        self._failed_at: dict[int, float] = {}

    def keepers(self) -> list[int]:
        """The other keepers, in the order in which to ask them."""
        return self.ordered(self._cluster.keepers_from(self._index))

    def holders(self) -> list[int]:
        """Likewise, with those that are joining or leaving, which may be asked but never counted."""
        return self.ordered(self._cluster.holders_from(self._index))

    def plain(self, count: int) -> list[int]:
        """The next machines after this one that are no keepers."""
        following = sorted({*self._cluster.members} - {self._index}, key=lambda m: (m < self._index, m))
        return [machine for machine in following if machine not in self._cluster.keepers][:count]

    def upstream(self, machines: Sequence[int]) -> list[int]:
        """Through which of a job's machines its files reach this one, nearest first."""
        keepers = self._cluster.keepers
        plain = [machine for machine in machines if machine not in keepers]
        rank, chain = plain.index(self._index) if self._index in plain else 0, []
        while rank >= FROM_KEEPERS:
            rank = (rank - FROM_KEEPERS) // FAN_OUT
            chain.append(plain[rank])
        return chain

    def ordered(self, machines: Iterable[int]) -> list[int]:
        return sorted((machine for machine in machines if machine != self._index), key=self.shunned)

    def shunned(self, machine: int) -> bool:
        return machine in self._failed_at and time.monotonic() - self._failed_at[machine] < SHUN_S

    @contextmanager
    def ask(
        self,
        machine: int,
        method: str,
        path: str,
        file: Path | bytes | None = None,
        span: range | None = None,
        work_s: float = 0.0,
        data: bytes | None = None,
    ) -> Iterator[http.client.HTTPResponse]:
        """The answer, unless it is a node's error. The block may read it, and must not do much else."""
        peer = self._cluster.current(machine)
        timeout_s = work_s + (TRANSFER_S if file else ANSWER_S)
        link = NodeLink(f"{peer.address}:{peer.http_port}", timeout_s, self._tls)
        link.blocksize = BLOCK_BYTES
        headers = {"Authorization": f"Bearer {self._token}"}
        if span:
            headers["Range"] = f"bytes={span[0]}-{span[-1]}"
        try:
            if file is None:
                link.request(method, f"/peer/{path}", data, headers)
            else:
                with io.BytesIO(file) if isinstance(file, bytes) else file.open("rb") as body:
                    length = {"Content-Length": str(size_of(file))}
                    link.request(method, f"/peer/{path}", body, headers | length)
            answer = link.getresponse()
            if answer.status >= http.HTTPStatus.BAD_REQUEST and answer.status != http.HTTPStatus.NOT_FOUND:
                raise Silent(f"machine {machine}: {answer.read().decode(errors='replace')}")
            yield answer
        except (OSError, http.client.HTTPException) as error:
            self._failed_at[machine] = time.monotonic()
            kind = Stuck if file and isinstance(error, TimeoutError) else Silent
            raise kind(f"machine {machine}: {error}") from error
        finally:
            link.close()
