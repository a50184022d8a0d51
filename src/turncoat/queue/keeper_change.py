"""Carries out a change of keepers, whose steps `ledger.quorum.change` decides.

`set-keepers` only says where to go. The keepers' nodes take every further step, and each node starts or stops
its own keeper. None of that reads a cluster file, or keeps anything that a restart would lose.
"""

import math
import time
from collections.abc import Collection
from contextlib import closing, suppress

from msgspec.structs import replace

from turncoat.launch.machine import Machine
from turncoat.ledger import etcd, known_keepers
from turncoat.ledger.cluster import Cluster, KeeperSet, read_machines, with_keepers, write_machines
from turncoat.ledger.errors import ClusterError, Unavailable
from turncoat.ledger.etcd import Etcd, Member
from turncoat.ledger.local.local_disks import why_down
from turncoat.ledger.quorum import change
from turncoat.ledger.quorum.member import check_etcd, keeper_named
from turncoat.ledger.replication import identity
from turncoat.ledger.replication.health import NOT_FOLLOWED, problem_of, survey
from turncoat.queue.files.peers import Peers, Silent
from turncoat.queue.files.readiness import NO_MACHINE, file_problems
from turncoat.queue.job import Health
from turncoat.queue.kept import HEALTH, decode, encode
from turncoat.queue.roster import ROSTER, read_roster
from turncoat.queue.scheduling.retention import handing_over
from turncoat.queue.table import FENCE
from turncoat.system.files import remove_folder
from turncoat.system.release import RELEASE

ASK_AROUND_EVERY_S = 3.0


def set_keepers(cluster: Cluster, numbers: Collection[int]) -> None:
    """Rewrites the cluster's file, and has the change begin. Safe to interrupt and to repeat."""
    wanted, listed = sorted(set(numbers)), read_machines(cluster.path)
    is_listed = wanted == [number for number, each in enumerate(listed) if each.keeper]
    if len(wanted) not in change.COUNTS:
        raise change.wrong_goal(cluster.keeper_set)
    if set(wanted) - set(range(len(listed))):
        raise ClusterError(f"a keeper must be in {cluster.path}, which has {len(listed)} machines")
    is_up = not why_down(cluster) and known_keepers.find_out(cluster)
    is_new = change.heading_for(known := cluster.keeper_set, wanted) != known
    if is_listed and not (is_new or known.version > 1 or cluster.former_keepers):
        raise change.wrong_goal(known)
    if not is_up:
        raise ClusterError("nothing was changed, since the keepers do not answer. Start the cluster first")
    with closing(Etcd(cluster)) as store:
        try:
            if is_new and not known.is_changing:
                _require_ready(cluster, store, wanted)
            if not is_listed:  # first, since a file that is ahead misleads nobody
                _rewrite(cluster, wanted)
            while (step := change.heading_for(known := _learn_surely(cluster, store), wanted)) != known:
                machines, count = (
                    cluster.machines[: step.everyone[-1] + 1],
                    known.first_count or len(known.keepers),
                )
                _store(cluster, store, known, replace(step, machines=machines, first_count=count))
        except Unavailable as error:
            raise ClusterError(f"the change may not have begun: {error}. Give the command again") from error


def _rewrite(cluster: Cluster, wanted: list[int]) -> None:
    machines = [replace(each, was_keeper=each.keeper) for each in read_machines(cluster.path)]
    try:
        write_machines(cluster.path, with_keepers(machines, wanted))
    except OSError as error:
        raise ClusterError(
            f"nothing was changed, since {cluster.path} cannot be written: {error.strerror}"
        ) from error


def _learn_surely(cluster: Cluster, store: Etcd) -> KeeperSet:
    return known_keepers.learn(cluster, store, store.read_surely(*known_keepers.READS).found)


def _store(cluster: Cluster, store: Etcd, before: KeeperSet, after: KeeperSet) -> None:
    """Every node hears of it by the roster. The fence voids what only earlier keepers have acknowledged."""
    roster, unchanged = read_roster(store)
    when, writes = known_keepers.storing(after)
    if after.keepers != before.keepers:
        also_when, also = handing_over(cluster, store, after.keepers)
        when, writes = when + also_when, writes + also
    store.write([*when, unchanged], [*writes, etcd.put(ROSTER, encode(roster)), etcd.put(FENCE, b"")])


def _require_ready(cluster: Cluster, store: Etcd, wanted: list[int]) -> None:
    (roster := read_roster(store)[0]).apply(cluster)
    joined = (number for number, machine in enumerate(roster.machines) if machine.joined)
    if unfit := {*roster.removed, *joined}.intersection(wanted):
        raise ClusterError(f"machine {min(unfit)} was removed, or came with --join")
    reports, staying = survey(cluster), [keeper for keeper in wanted if keeper in cluster.keepers]
    problems = {keeper: problem_of(reports.get(keeper), with_copies=True) for keeper in staying}
    for keeper in staying:
        if not problems[keeper] and reports[keeper].keepers != cluster.keepers:
            problems[keeper] = NOT_FOLLOWED
    for machine in {*wanted, *reports}:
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
    """One node's part. `cluster` follows etcd with each reading of the queue."""

    def __init__(self, cluster: Cluster, machine: Machine, store: Etcd) -> None:
        self._cluster, self._machine, self._store = cluster, machine, store
        self._memory = known_keepers.Memory(cluster, machine.folder / known_keepers.OF_NODE)
        self._asked_at = -math.inf

    def tick(self, is_in_touch: bool) -> None:
        cluster, machine = self._cluster, self._machine
        if not is_in_touch and time.monotonic() - self._asked_at > ASK_AROUND_EVERY_S:
            known_keepers.ask_around(cluster)
            self._asked_at = time.monotonic()
        self._memory.keep()
        if machine.index in cluster.all_keepers:
            self._start()
            if is_in_touch:
                self._take_step()
        elif machine.has_keeper or any((machine.folder / name).exists() for name in ("etcd", identity.FILE)):
            if is_in_touch:
                self._retire()
            else:
                self._start()  # the others may not know yet that it has left, and wait for it

    def _start(self) -> None:
        if not self._machine.has_keeper:
            check_etcd(len(self._cluster.keepers), [self._machine.folder])
            self._machine.start_keeper()

    def _take_step(self) -> None:
        cluster, members = self._cluster, self._store.members()
        if not (
            cluster.keeper_set.is_changing or change.surplus(cluster.keeper_set, members, cluster.machines)
        ):
            return
        known, reports = (
            _learn_surely(cluster, self._store),
            survey(cluster),
        )  # later, so that it knows them all
        if member := change.member_to_remove(known, members, cluster.machines, reports):
            self._relieve(member, [each for each in members if keeper_named(each.name) in known.keepers])
            self._store.remove(member)
        elif (last := change.completed(known, members, cluster.machines, reports)) and not any(
            file_problems(cluster, known.wanted).values()
        ):
            _store(cluster, self._store, known, last)

    def _relieve(self, member: Member, heirs: list[Member]) -> None:
        """If it leads etcd, its removal would hold up every write until the next election."""
        if (keeper := keeper_named(member.name)) in self._cluster.keeper_set.leaving:
            with suppress(Unavailable), closing(Etcd(self._cluster, keeper, only=True)) as own:
                if (voters := [each for each in heirs if not each.is_learner]) and own.leads():
                    own.hand_over(voters[0])

    def _retire(self) -> None:
        """Its member has left before it stops, and it has stopped before its disk is touched."""
        cluster, machine = self._cluster, self._machine
        reports = survey(cluster)  # first, so that a next change has no time to make it a member again
        is_member = any(keeper_named(each.name) == machine.index for each in self._store.members())
        known = _learn_surely(cluster, self._store)
        if is_member or machine.index in known.everyone or not change.is_remembered(known, reports):
            return
        if machine.has_keeper:
            machine.drop_keeper()  # and the next tick looks again
        else:
            remove_folder(machine.folder / "etcd")  # first, since it too says whose the disk is
            (machine.folder / identity.FILE).unlink(missing_ok=True)
