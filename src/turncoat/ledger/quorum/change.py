"""The steps by which three keepers become five, or five three. No I/O.

Each step follows from the `KeeperSet` in etcd, etcd's members and the keepers' reports. So any keeper can
take the next one, after any restart. A commit counts only `keepers`, and fails if they have changed.

To five: the two are `joining`. They enter etcd one at a time, as learners first, and copy everything. Only
then do they become `keepers`. Any three of the five take in one that has each earlier step.

To three: those are the `keepers` at once, and the two are `leaving`. They still serve their files. Their
members are taken out of etcd one at a time. They are let go once all three hold every earlier step, and only
after that do they stop and delete `etcd/`.

A change is called off by swapping `joining` and `leaving`. See journal/changing-a-cluster.md.
"""

from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from turncoat.ledger.cluster import KeeperSet, Machine
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.etcd import Member
from turncoat.ledger.network.messages import Report
from turncoat.ledger.quorum.member import keeper_named

COUNTS = {3, 5}


def heading_for(known: KeeperSet, wanted: Collection[int]) -> KeeperSet:
    """What `set-keepers` makes of it. That is the same if it is heading there already."""
    goal, keepers, version = set(wanted), set(known.keepers), known.version + 1
    if goal == set(known.wanted):
        return known
    if known.is_changing:
        if goal != {*known.keepers, *known.leaving}:
            raise ClusterError(
                f"the keepers are still changing to {known.wanted}. Wait until `turncoat keepers` shows "
                f"all ready, or go back to {sorted({*known.keepers, *known.leaving})}"
            )
        return replace(known, joining=known.leaving, leaving=known.joining, version=version)
    if {len(goal), len(keepers)} != COUNTS or not (goal < keepers or keepers < goal):
        raise wrong_goal(known)
    if keepers < goal:
        return replace(known, joining=sorted(goal - keepers), version=version)
    return replace(known, keepers=sorted(goal), leaving=sorted(keepers - goal), version=version)


def wrong_goal(known: KeeperSet) -> ClusterError:
    return ClusterError(f"the keepers are {known.keepers}. Name those and two more, or three of five")


def is_remembered(known: KeeperSet, reports: Mapping[int, Report]) -> bool:
    """Whether a restart without a quorum will hear of it. Before that, nobody may join etcd or stop."""
    kept = [reports[keeper].keeper_set for keeper in known.keepers if keeper in reports]
    return sum(each is not None and each.version >= known.version for each in kept) > len(known.keepers) // 2


def machine_of(member: Member, machines: Sequence[Machine]) -> int | None:
    """One that has never started has no name."""
    if member.name:
        return keeper_named(member.name)
    return next((index for index, each in enumerate(machines) if each.peer_url in member.peer_urls), None)


def surplus(known: KeeperSet, members: Sequence[Member], machines: Sequence[Machine]) -> list[Member]:
    """Those of machines that are leaving, or that an earlier release has left behind."""
    return [each for each in members if machine_of(each, machines) not in (None, *known.wanted)]


def member_to_remove(
    known: KeeperSet, members: Sequence[Member], machines: Sequence[Machine], reports: Mapping[int, Report]
) -> Member | None:
    """Dead ones go first, as they only raise the quorum. A live one is needed until all that stay vote."""

    def votes(member: Member) -> bool:
        report = reports.get(machine_of(member, machines))  # type: ignore[arg-type]
        return bool(report and report.ready and not member.is_learner)

    voters = [each for each in members if not each.is_learner]
    all_vote = {machine_of(each, machines) for each in voters if votes(each)} >= set(known.wanted)
    for member in sorted(surplus(known, members, machines), key=votes):
        rest = [each for each in voters if each != member]
        if member.is_learner or (sum(map(votes, rest)) > len(rest) // 2 and (all_vote or not votes(member))):
            return member
    return None


def completed(
    known: KeeperSet, members: Sequence[Member], machines: Sequence[Machine], reports: Mapping[int, Report]
) -> KeeperSet | None:
    """The end of the change, once the wanted keepers are etcd's only members and hold all earlier steps."""
    voters = [machine_of(each, machines) for each in members if not each.is_learner]
    if not known.is_changing or len(members) != len(known.wanted) or set(voters) != set(known.wanted):
        return None
    if all(k in reports and reports[k].ready and reports[k].whole_at == known.version for k in known.wanted):
        return replace(known, keepers=known.wanted, joining=[], leaving=[], version=known.version + 1)
    return None
