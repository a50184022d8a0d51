"""The machines that have joined a running cluster, and those that were removed from it.

The cluster file has the first machines, and no node writes it. What has changed since lies under one key of
etcd, which every node reads with the queue. Jobs name their machines, so no number is ever given to another.
Each step of a change of keepers writes it too, which makes every node read those anew.
"""

from collections.abc import Callable, Sequence

from msgspec import Struct
from msgspec.structs import replace

from turncoat.ledger import etcd
from turncoat.ledger.cluster import MAX_MACHINES, Cluster, Machine, check_next_machine
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.etcd import Condition, Etcd
from turncoat.queue.job import FORMAT, Health
from turncoat.queue.kept import HEALTH, decode, encode

ROSTER = "queue/roster"


class MachineRoster(Struct, frozen=True):
    format: int
    machines: list[Machine] = []  # all, up to the last that joined or was removed
    removed: frozenset[int] = frozenset()
    dropped: frozenset[int] = (
        frozenset()
    )  # of those, the ones that stayed silent, and may return by themselves

    def apply(self, cluster: Cluster) -> None:
        cluster.take_in(self.machines)
        cluster.dropped[:], cluster.removed[:] = sorted(self.dropped), sorted(self.removed)

    def without(self, number: int, known: Sequence[Machine]) -> "MachineRoster":
        """It lists that machine, whose number thus stays taken if it is deleted from the cluster file."""
        machines = [*self.machines, *known[len(self.machines) : number + 1]]
        return replace(
            self, machines=machines, removed=self.removed | {number}, dropped=self.dropped - {number}
        )

    def with_dropped(self, number: int, known: Sequence[Machine]) -> "MachineRoster":
        if number in self.removed:
            return self
        return replace(self.without(number, known), dropped=self.dropped | {number})

    def with_returned(self, number: int) -> "MachineRoster":
        return self.with_restored(number) if number in self.dropped else self

    def with_restored(self, number: int) -> "MachineRoster":
        return replace(self, removed=self.removed - {number}, dropped=self.dropped - {number})


def read_roster(store: Etcd) -> tuple[MachineRoster, Condition]:
    """And the condition that it has not changed."""
    entry = store.get(ROSTER)
    unchanged = etcd.revision_is(ROSTER, entry.mod_revision if entry else 0)
    return decode(entry, MachineRoster) if entry else MachineRoster(FORMAT), unchanged


def join(cluster: Cluster, store: Etcd, machine: Machine, check: Callable[[int], None]) -> int:
    """The number of the machine at that address and port. A new one is added if its number passes `check`.

    One at the address of a machine that has joined and been dropped takes its number, with cores of its own.
    """
    while True:
        healths = {keeper: store.get(f"{HEALTH}{keeper}") for keeper in cluster.keepers}
        roster, unchanged = read_roster(store)  # second, so that it has every joiner that they count
        roster.apply(cluster)
        places = [(each.address, each.port) for each in cluster.machines]
        if (place := (machine.address, machine.port)) in places:
            known = cluster.machines[number := places.index(place)]
            if number not in roster.dropped or not known.joined or known.cores == machine.cores:
                return number
            check(number)
            machines = [replace(machine, joined=True) if each is known else each for each in cluster.machines]
            _write(store, replace(roster, machines=machines), unchanged)
            continue
        for keeper, entry in healths.items():
            if entry and decode(entry, Health).listed > len(cluster.machines):
                raise ClusterError(f"{cluster.path} is out of date. Copy that of machine {keeper}")
        if len(cluster.machines) >= MAX_MACHINES:
            raise ClusterError(f"a cluster has at most {MAX_MACHINES} machines, with those that were removed")
        if (number := len(cluster.machines)) in roster.removed:  # 0.6.0 did not list it
            raise ClusterError(
                f"{cluster.path} lacks machine {number}, which was removed. Put its table back"
            )
        check_next_machine(cluster.machines, machine, cluster.path)
        check(number)
        _write(store, replace(roster, machines=[*cluster.machines, replace(machine, joined=True)]), unchanged)


def _write(store: Etcd, roster: MachineRoster, unchanged: Condition) -> None:
    store.txn([unchanged], [etcd.put(ROSTER, encode(roster))], repeatable=True)
