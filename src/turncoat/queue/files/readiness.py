"""Asks the keepers' nodes whether they hold the files of every job."""

from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import msgspec

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.protocol.stalls import named
from turncoat.queue.files.peers import Peers, Silent
from turncoat.queue.kept import LAST

WORK_S = 10.0
NO_MACHINE = -1


def file_problems(cluster: Cluster, keepers: Collection[int]) -> dict[int, str]:
    """For each of these keepers "" if it does. A cluster that never had a job needs no nodes."""
    try:
        with closing(Etcd(cluster)) as store:
            if not keepers or store.get(LAST) is None:
                return dict.fromkeys(keepers, "")
    except Unavailable as error:
        return dict.fromkeys(keepers, f"the queue cannot be read ({error})")
    peers = Peers(cluster, NO_MACHINE)

    def ask(keeper: int) -> str:
        try:
            with peers.ask(keeper, "GET", "lacking", work_s=WORK_S) as answer:
                jobs = msgspec.json.decode(answer.read(), type=list[int])
        except (Silent, msgspec.DecodeError) as error:
            return f"its node does not say which jobs' files it has ({error})"
        return f"checking or restoring the files of {named('job', jobs)}" if jobs else ""

    with ThreadPoolExecutor(len(keepers)) as pool:
        return dict(zip(keepers, pool.map(ask, keepers), strict=True))
