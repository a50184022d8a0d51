"""Going from three keepers to five, or back, while jobs run.

One transaction names the new keepers. Every node hears of it with the roster, and restarts its hosts, which
from then on commit on a majority of those. One set holds the other, so any majority of the new keepers still
has each committed step: three of five take in one of the three.

Keepers read the cluster file, so each node's `KeeperTender` waits until that has been copied. New keepers
then join as empty ones do, and former ones stop and are taken out of etcd. Last, those that stay restart, one
at a time and only while all others are ready.
"""

from collections.abc import Collection
from contextlib import closing, suppress

from msgspec.structs import replace

from turncoat.launch.machine import Machine
from turncoat.ledger import etcd
from turncoat.ledger.cluster import Cluster, read_machines, with_keepers, write_machines
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.keyspace import KEEPER_LIST, pack, unpack
from turncoat.ledger.quorum.member import check_etcd, keeper_named
from turncoat.ledger.replication import identity
from turncoat.ledger.replication.health import NOT_FOLLOWED, problem_of, survey
from turncoat.queue.files.peers import Peers, Silent
from turncoat.queue.files.readiness import NO_MACHINE, file_problems
from turncoat.queue.job import Health
from turncoat.queue.kept import HEALTH, decode, encode
from turncoat.queue.roster import ROSTER, read_roster
from turncoat.system.files import remove_folder
from turncoat.system.release import RELEASE

COUNTS = {3, 5}


def set_keepers(cluster: Cluster, numbers: Collection[int]) -> None:
    """Has the cluster change, and rewrites its file. Safe to repeat."""
    before, wanted = cluster.keepers, sorted(set(numbers))
    fewer, more = sorted((set(before), set(wanted)), key=len)
    if {len(fewer), len(more)} != COUNTS or not fewer < more:
        raise ClusterError(f"the keepers are {before}. Name those and two more, or three of five")
    if more - set(range(len(cluster.machines))):
        raise ClusterError(f"a keeper must be in {cluster.path}, which has {len(cluster.machines)} machines")
    with closing(Etcd(cluster)) as store:
        while (entry := store.get(KEEPER_LIST)) is None or unpack(entry, list[int]) != wanted:
            if entry is None or unpack(entry, list[int]) != before:
                raise ClusterError(f"{cluster.path} is out of date. Copy that of a keeper")
            roster, unchanged = read_roster(store)
            joined = (number for number, machine in enumerate(roster.machines) if machine.joined)
            if unfit := {*roster.removed, *joined}.intersection(wanted):
                raise ClusterError(f"machine {min(unfit)} was removed, or came with --join")
            _require_ready(cluster, store, wanted)
            writes = [
                etcd.put(KEEPER_LIST, pack(wanted)),
                etcd.put(ROSTER, encode(replace(roster, keepers=wanted))),
            ]
            store.write([unchanged, etcd.revision_is(KEEPER_LIST, entry.mod_revision)], writes)
    machines = [replace(each, was_keeper=each.keeper) for each in cluster.machines]
    write_machines(cluster.path, with_keepers(machines, wanted))


def _require_ready(cluster: Cluster, store: Etcd, wanted: list[int]) -> None:
    reports, staying = survey(cluster), [keeper for keeper in wanted if keeper in cluster.keepers]
    problems = {keeper: problem_of(reports.get(keeper), with_copies=True) for keeper in staying}
    for keeper in staying:
        if not problems[keeper] and reports[keeper].keepers != cluster.keepers:
            problems[keeper] = NOT_FOLLOWED
    for machine in wanted:
        problems[machine] = problems.get(machine) or _problem_of_node(cluster, store, machine)
    problems |= {} if any(problems.values()) else file_problems(cluster, staying)
    if said := "; ".join(f"machine {k}: {problem}" for k, problem in sorted(problems.items()) if problem):
        raise ClusterError(f"nothing was changed, since not all are ready. {said}")


def _problem_of_node(cluster: Cluster, store: Etcd, machine: int) -> str:
    with suppress(Silent), Peers(cluster, NO_MACHINE).ask(machine, "GET", "present"):
        entry = store.get(f"{HEALTH}{machine}")
        return "" if entry and decode(entry, Health).release == RELEASE else f"it does not run {RELEASE}"
    return "its node does not answer"


class KeeperTender:
    """Makes one machine's keeper follow a change. `cluster` has the keepers that etcd names."""

    def __init__(self, cluster: Cluster, machine: Machine, store: Etcd) -> None:
        self._cluster, self._machine, self._store = cluster, machine, store
        self._asked = cluster.keepers
        # A former keeper's node may have been down meanwhile.
        self._followed = None if cluster.machines[machine.index].was_keeper else cluster.keepers
        self.problem = ""

    def tick(self) -> None:
        cluster, machine, keepers = self._cluster, self._machine, self._cluster.keepers
        if keepers != self._asked:
            self._store.ask_from_now(cluster, machine.index)
            self._asked = keepers
        if keepers == self._followed:
            return
        if machine.index not in keepers:
            machine.drop_keeper()
            remove_folder(machine.folder / "etcd")  # first, since it too says whose the disk is
            (machine.folder / identity.FILE).unlink(missing_ok=True)
        if [number for number, each in enumerate(read_machines(cluster.path)) if each.keeper] != keepers:
            self.problem = f"machine {machine.index} waits for the cluster file with the keepers {keepers}"
            return
        self.problem = ""
        if machine.index not in keepers or self._has_followed(keepers):
            self._followed = keepers

    def _has_followed(self, keepers: list[int]) -> bool:
        machine = self._machine
        if not machine.has_keeper:
            check_etcd(len(keepers), [machine.folder])
            machine.start_keeper()
            return True
        if machine.index not in (reports := survey(self._cluster)):
            return False
        outdated = [keeper for keeper in keepers if keeper in reports and reports[keeper].keepers != keepers]
        if machine.index not in outdated:
            return True
        if machine.index == outdated[0] and all(k in reports and reports[k].ready for k in keepers):
            if former := [each for each in self._store.members() if keeper_named(each.name) not in keepers]:
                self._store.remove(former[0])
            else:
                machine.drop_keeper()
                machine.start_keeper()
        return False
