"""Which etcd members to start on their own disks, when all have stopped. No I/O.

At most a minority of the disks is old or empty, so some disk holds every committed write, and by
Raft's election rule the one with the highest log does. Exactly a majority of the voters starts, that
disk among them. Every election then needs its vote, so no shorter log can win. The rest come back
as learners. Logs are ranked only if they are of one history.

While one of three keepers rejoins there are two voters, and both hold every committed write. If one
of those loses its disk, the other goes on alone until the rest have joined it.

A disk that was written at another address would dial the old ones, where its original may run. It never
starts as it is: the highest log moves `alone`.

Four of five may start without the fifth: see journal/keeper-identity.md. While the keepers change, one
that is joining or leaving need not answer if it has no vote, or is the fourth of four voters: any two
majorities of four share two disks, so one of them may be old.
"""

from collections.abc import Collection, Mapping
from itertools import combinations
from typing import NamedTuple

from turncoat.ledger.cluster import KeeperSet
from turncoat.ledger.network.messages import Report
from turncoat.ledger.quorum.wal import Disk


class RestartPlan(NamedTuple):
    start: list[int]  # keepers; none if it is not safe to start
    is_new: bool = False  # whether they wipe their disks and begin a cluster
    reason: str = ""
    is_alone: bool = False  # whether the one that starts drops the other voters
    term: int = 0  # to which those that start raise their own first
    moves: bool = False  # and takes a new address
    commit: int = 0  # up to which the first that starts marks its log as committed


def can_spare(missing: int, keepers: int) -> bool:
    """Whether those that do not answer, and one old disk that nobody can tell, are a minority."""
    return missing + 1 <= keepers // 2


def displaced(reports: Mapping[int, Report]) -> list[int]:
    """The keepers for which a machine answers that another knows to have been replaced."""
    return [
        keeper
        for keeper, own in reports.items()
        if any(other.replaced.get(keeper, 0) > own.replaced.get(keeper, 0) for other in reports.values())
    ]


def awaited(known: KeeperSet, reports: Mapping[int, Report]) -> Collection[int]:
    """Those that do not answer, and that a plan must allow for."""
    missing = set(known.everyone).difference(reports)
    disks = [each.disk for each in reports.values() if each.disk and each.disk.has_history]
    if disks and missing.isdisjoint(known.keepers):
        voters = max(disks, key=lambda disk: (disk.commit, disk.rank)).voters
        if len(voters - {disk.member for disk in disks}) <= (len(voters) == 4):
            return ()
    return missing


def plan_restart(reports: Mapping[int, Report], missing: int = 0) -> RestartPlan:
    """`reports` has every keeper but the `missing` ones, each with its etcd stopped."""
    if former := displaced(reports):  # its successor may have the only copy of a write
        return RestartPlan(
            [], reason=f"keeper {former[0]} has been replaced; copy the new cluster file to every machine"
        )
    plan, moved = _in_place(reports, missing), [keeper for keeper in reports if reports[keeper].has_moved]
    if plan.is_new or not plan.start or not moved or len(reports) + missing == 1:
        return plan
    if missing:  # which may be moving alone
        return RestartPlan([], reason=f"keepers {moved} have new addresses, so every keeper must answer")
    if set(moved).isdisjoint(plan.start):
        return plan
    rest = {keeper: report for keeper, report in reports.items() if keeper not in moved}
    if can_spare(len(moved), len(reports)) and (without := _in_place(rest, len(moved))).start:
        return without  # as they would if it fell silent, and then there would be two clusters
    return RestartPlan(plan.start[:1], is_alone=True, moves=True)


def _in_place(reports: Mapping[int, Report], missing: int) -> RestartPlan:
    keepers = len(reports) + missing
    disks = {k: report.disk for k, report in reports.items() if report.disk and report.disk.has_history}
    if not disks:
        if missing or any(report.has_stores for report in reports.values()):
            return RestartPlan(
                [], reason="the keepers hold runs, but none has a usable etcd folder; restore them"
            )
        return RestartPlan(sorted(reports), is_new=True)
    if not _are_akin(disks):
        kin = {k: sum(disk.is_akin(other) for other in disks.values()) for k, disk in disks.items()}
        strangers = ", ".join(str(keeper) for keeper in sorted(disks) if kin[keeper] < len(disks))
        disks = {keeper: disk for keeper, disk in disks.items() if kin[keeper] > keepers // 2}
        if missing or len(disks) <= keepers // 2 or not _are_akin(disks):
            reason = f"the disks of keepers {strangers} are of different clusters, or of copies of one"
            return RestartPlan([], reason=f"{reason}; start each machine on its own folder")
    newest = max(disks.values(), key=lambda disk: (disk.commit, disk.rank))
    voters = newest.voters
    disks |= {k: r.disk for k, r in reports.items() if r.disk and not r.disk.has_history}
    usable = [keeper for keeper, disk in disks.items() if disk.member in voters]
    needed = len(voters) // 2 + 1
    working = [k for k in usable if not (reports[k].fails_to_start or reports[k].lacks_room)]
    # A disk that etcd cannot run on still tells how far the others' logs must reach.
    reach = max((disks[keeper].index for keeper in working), default=0) >= newest.commit
    if len(voters) == 2 and len(working) == 1 < len(usable) and reach and not missing:
        return RestartPlan(working, is_alone=True)
    if len(working) >= needed and (reach or not any(reports[keeper].lacks_room for keeper in usable)):
        usable = working  # the others count as bad disks; otherwise they must try again
    if missing:
        return _without_the_missing(
            {keeper: disks[keeper] for keeper in usable}, len(voters), keepers, missing
        )
    if len(voters) == 2 and len(usable) == 1 and disks[usable[0]].rank == max(d.rank for d in disks.values()):
        return RestartPlan(usable, is_alone=True)
    if len(usable) < needed:
        lost = ", ".join(str(keeper) for keeper in sorted(reports) if keeper not in usable)
        return RestartPlan(
            [], reason=f"too many keepers ({lost}) have an old or empty disk; restore one of them"
        )
    best = max(usable, key=lambda keeper: (disks[keeper].rank, disks[keeper].commit))
    usable.remove(best)
    # A promotion may be committed without the best disk knowing, and it only asks whom it knows.
    usable.sort(key=lambda k: (disks[k].member in disks[best].voters, disks[k].rank, -k), reverse=True)
    # So may a removal, and then it would wait for more votes than start.
    is_unaware = not disks[best].voters <= voters and disks[best].index >= newest.commit
    return RestartPlan([best, *usable[: needed - 1]], commit=newest.commit * is_unaware)


def _without_the_missing(usable: Mapping[int, Disk], voters: int, keepers: int, missing: int) -> RestartPlan:
    """The missing member may be running, even as an old leader. So those that start leave its term behind."""
    start = sorted(usable, key=lambda k: (usable[k].rank, -k), reverse=True)[: keepers // 2 + 1]
    is_whole = voters == keepers == len(usable) + missing
    term = max((disk.current_term for disk in usable.values()), default=0)
    if is_whole and can_spare(missing, keepers):
        return RestartPlan(start, term=term + 1)
    return RestartPlan([], reason="the disks that answer may lack a committed write")


def _are_akin(disks: Mapping[int, Disk]) -> bool:
    return all(one.is_akin(other) for one, other in combinations(disks.values(), 2))
