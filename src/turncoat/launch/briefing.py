"""What a host is handed as it starts, so that it needs no file with a key in it."""

from msgspec import Struct

from turncoat.host.lineup import Lineup
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.trust.permit import Permit
from turncoat.ledger.trust.signing import signing_secret
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.statements import key_seed


class Briefing(Struct, frozen=True):
    permit: Permit
    manifest: Manifest
    genesis: bytes
    worker_keys: list[bytes]  # not their secret, which for a job of an earlier release is the cluster's
    lineup: Lineup  # empty unless the run is a job


def brief(cluster: Cluster, permit: Permit, manifest: Manifest, genesis: bytes, lineup: Lineup) -> Briefing:
    if manifest.run != permit.run:
        raise ClusterError(f"the bundle of run {permit.run} is that of run {manifest.run}")
    secret = signing_secret(cluster.path.parent, manifest)
    keys = [key_seed(secret, permit.run, worker) for worker in range(manifest.spec.workers)]
    return Briefing(permit, manifest, genesis, keys, lineup)
