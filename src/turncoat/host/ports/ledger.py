"""The calls to etcd and the keepers."""

from collections.abc import Callable, Collection, Mapping
from functools import partial

from turncoat.host.health.phase_sharing import PhaseSharing
from turncoat.host.ledger_calls import LedgerCalls
from turncoat.host.ports.base import Config
from turncoat.host.ports.network import NetworkPorts
from turncoat.ledger.client import Ledger
from turncoat.protocol.host_seal import HostSeal
from turncoat.protocol.lead import Lead, Status
from turncoat.protocol.messages import (
    Propose,
    Ticket,
)
from turncoat.protocol.ports import Version
from turncoat.protocol.record import Conviction


class LedgerPorts(NetworkPorts):
    def __init__(
        self, config: Config, on_started: Callable[[], None], leave: Callable[[str | None], None]
    ) -> None:
        super().__init__(config, on_started, leave)
        manifest, spec, cluster = self._manifest, self._manifest.spec, config.cluster
        self._ledger = Ledger(cluster, manifest.run, self._machine)
        self.phase_sharing = PhaseSharing(self.phases, self._ledger.phase_totals, self._machine)
        here = cluster.machines[self._machine].address
        distant = [keeper for keeper in cluster.keepers if cluster.machines[keeper].address != here]
        self._ledger_calls = LedgerCalls(
            self._ledger,
            spec,
            cluster.keepers,
            self._inbox,
            self._timeline,
            distant,
            len(config.machines) == 1,
        )
        self._has_distant_keepers = bool(distant)

    def objection(self, step: int, convictions: Collection[Conviction]) -> str:
        return self._lab.objection(step, convictions)

    def take_over(self, seen: Lead) -> None:
        self._ledger_calls.take_over(seen, self._machine, partial(self.agent.on_took_over, seen))

    def beat(self, epoch: int, status: Status) -> None:
        self._ledger_calls.beat(epoch, status)

    def commit(
        self, ticket: Ticket, step: int, previous: bytes, record: bytes, acks: Mapping[int, int]
    ) -> None:
        then = partial(self._as_leader, self.agent.on_commit, ticket)
        self._ledger_calls.commit(ticket.attempt.epoch, step, previous, record, acks, then)

    def store(self, propose: Propose, keeper: int, version: Version, inputs: Mapping[bytes, int]) -> None:
        found = {digest: self.inputs.find(worker, digest) for digest, worker in inputs.items()}
        present = {digest: data for digest, data in found.items() if data is not None}
        assert len(present) == len(found)
        then = partial(self._on_host_seal, propose.ticket, HostSeal.on_stored, keeper)
        on_progress = partial(self._on_host_seal, propose.ticket, HostSeal.on_storing, keeper)
        self._ledger_calls.store(propose, keeper, version, present, on_progress, then)

    def hash_snapshot(self, ticket: Ticket, version: Version) -> None:
        self._ledger_calls.hash_snapshot(version, partial(self.agent.on_snapshot_hashed, ticket))
