"""What a run's processes are given in place of `keys/`, since they run researchers' code.

Its secret opens the run's hosts, and the run's own files at the keepers. Nothing else follows from it.
The certificate for etcd opens everything there, so a job with plug-ins gets a relay in its place.
"""

import os
from pathlib import Path

from msgspec import Struct

from turncoat.ledger.cluster import Cluster, Machine
from turncoat.spec.seeds import derive

SCOPE_BYTES = 32
EVERYTHING = bytes(SCOPE_BYTES)


class Permit(Struct, frozen=True):
    cluster_file: bytes
    machines: list[Machine]
    run: str
    secret: bytes
    tls: tuple[bytes, bytes] | None  # these two as in `Cluster`
    relay: str

    def cluster(self) -> Cluster:
        path = Path(os.fsdecode(self.cluster_file))
        return Cluster(path, self.machines, self.secret, self.run, self.tls, self.relay)


def permit_for(cluster: Cluster, run: str, cluster_file: Path, relay: str = "") -> Permit:
    """`cluster_file` is where its holder looks for changes to the machines."""
    tls = cluster.ca_file.read_bytes(), cluster.cert_file.read_bytes() + cluster.key_file.read_bytes()
    secret = secret_for(cluster.secret, scope_of(run))
    return Permit(os.fsencode(cluster_file), cluster.machines, run, secret, None if relay else tls, relay)


def scope_of(run: str | None) -> bytes:
    """How a caller tells a keeper which secret it has."""
    return EVERYTHING if run is None else derive(run.encode(), "scope")


def secret_for(clusters_secret: bytes, scope: bytes) -> bytes:
    return clusters_secret if scope == EVERYTHING else derive(clusters_secret, "permit", scope)
