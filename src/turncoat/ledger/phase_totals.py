"""How long each machine's steps have taken in all, by phase. Hosts leave that in etcd for the follower."""

from collections import Counter

from msgspec import Struct

from turncoat.ledger import etcd
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.keyspace import RunKeys, pack, unpack

EVERY_S = 5.0  # between a host's writes, and between the follower's reads


class Totals(Struct, frozen=True):
    steps: int = 0
    last_step: int = 0
    phase_ms: dict[str, float] = {}  # in the order of a step
    inputs_ms: float = 0.0  # until the last input of the machine's own workers

    def __add__(self, later: "Totals") -> "Totals":
        phase_ms = Counter(self.phase_ms)
        phase_ms.update(later.phase_ms)
        last_step = max(self.last_step, later.last_step)
        return Totals(self.steps + later.steps, last_step, dict(phase_ms), self.inputs_ms + later.inputs_ms)

    def __sub__(self, earlier: "Totals") -> "Totals":
        phase_ms = {name: ms - earlier.phase_ms.get(name, 0.0) for name, ms in self.phase_ms.items()}
        return Totals(
            self.steps - earlier.steps, self.last_step, phase_ms, self.inputs_ms - earlier.inputs_ms
        )


class StoredTotals:
    """Its calls raise `Unavailable`."""

    def __init__(self, store: Etcd, keys: RunKeys) -> None:
        self._store, self._keys = store, keys

    def read(self, machine: int) -> Totals:
        entry = self._store.get(f"{self._keys.phases}{machine}")
        return unpack(entry, Totals) if entry else Totals()

    def read_all(self) -> dict[int, Totals]:
        prefix = self._keys.phases
        return {
            int(each.key.removeprefix(prefix)): unpack(each, Totals) for each in self._store.range(prefix)
        }

    def write(self, machine: int, totals: Totals) -> None:
        put = etcd.put(f"{self._keys.phases}{machine}", pack(totals))
        self._store.txn([etcd.exists(self._keys.setup)], [put], repeatable=True)
