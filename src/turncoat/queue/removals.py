"""Taking a machine out of a cluster, and taking it back."""

from turncoat.ledger.cluster import Cluster, Machine
from turncoat.queue.access import Grant
from turncoat.queue.errors import BadRequest, NotFound
from turncoat.queue.table import QueueTable


def remove_machine(cluster: Cluster, table: QueueTable, number: int, by: Grant | None) -> None:
    machines = _machines_with(cluster, number)
    if number in cluster.all_keepers:
        raise BadRequest(
            f"machine {number} is a keeper. `turncoat replace-keeper` gives its place to another machine, "
            "and `turncoat set-keepers` takes two of five away"
        )
    table.change_roster(lambda roster: roster.without(number, machines), by)


def restore_machine(cluster: Cluster, table: QueueTable, number: int, by: Grant | None) -> None:
    machines = _machines_with(cluster, number)
    for keeper in set(cluster.all_keepers) - {number}:
        if machines[keeper].shares_ports_with(machines[number]):
            raise BadRequest(f"keeper {keeper} now has the address and ports of machine {number}")
    table.change_roster(lambda roster: roster.with_restored(number), by)


def _machines_with(cluster: Cluster, number: int) -> list[Machine]:
    if number >= len(machines := cluster.reread().machines):
        raise NotFound(f"there is no machine {number}")
    return machines
