"""Which machine runs which workers and holds which stripes. No result depends on either."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from itertools import accumulate, pairwise

from turncoat.protocol.messages import Member
from turncoat.protocol.ports import Setting
from turncoat.spec.layout import group_for
from turncoat.system.adding import add_in_order

RUN_SLICES = 16  # in one job of a referee, which is replaced if it takes 20 times as long as usual


def borders(total: int, weights: Sequence[float]) -> list[int]:
    """Cut range(total) into one run per weight, in proportion, and none empty if there is enough."""
    cuts, whole = [0], add_in_order(weights)
    for index, weight in enumerate(accumulate(weights), start=1):
        room = total - (len(weights) - index)
        cuts.append(max(cuts[-1], min(max(round(total * weight / whole), cuts[-1] + 1), room)))
    return cuts


def working_machines(setting: Setting) -> Sequence[int]:
    """The machines that take part. Every host needs a stripe, so a very small run leaves the last idle."""
    return (setting.machines or range(len(setting.capacities)))[: setting.stripes]


def linked_machines(setting: Setting) -> Sequence[int]:
    """Those, and any that are leaving. One without a stripe still hands over its momenta and copies."""
    return list(dict.fromkeys([*working_machines(setting), *leavers_of(setting)]))


def leavers_of(setting: Setting) -> list[int]:
    """Those whose hosts still run."""
    return [machine for machine in setting.machines if machine in setting.leaving]


def place_workers(
    setting: Setting, members: Sequence[int] = (), gone: Collection[int] = (), before: Sequence[int] = ()
) -> list[int]:
    """Each worker's machine: its home, or if that is gone where it was `before`, or else a member.

    A group of workers whose sum is rounded as one stays together.
    """
    workers = setting.spec.workers
    size = group_for(workers, setting.spec.flaws) or 1
    homes = [machine for machine in working_machines(setting) if machine not in setting.leaving]
    placement = _share(setting, -(-workers // size), homes)
    if before:
        pairs = zip(placement, before[::size], strict=True)
        placement = [last if home in gone else home for home, last in pairs]
    homeless = [
        group for group, machine in enumerate(placement) if machine in gone or machine in setting.leaving
    ]
    members = [machine for machine in members if machine not in setting.leaving] or members
    loads, takers = Counter(placement), []
    for _ in homeless:  # of equals the last, since the first are keepers or get the odd stripes
        takers.append(min(reversed(members), key=lambda m: (loads[m] + 1) / setting.capacities[m]))
        loads[takers[-1]] += 1
    for group, machine in zip(homeless, sorted(takers), strict=True):
        placement[group] = machine
    return [placement[worker // size] for worker in range(workers)]


def assign_stripes(setting: Setting, boots: Mapping[int, int]) -> list[Member]:
    machines = sorted(boots)
    weights = [setting.capacities[machine] for machine in machines]
    cuts = borders(setting.stripes, weights)
    counts = [end - first for first, end in pairwise(cuts)]
    for weight in set(weights):  # a keeper's link has more to carry, so its equals get the odd stripes
        equals = [i for i in range(len(machines)) if weights[i] == weight]
        shares = sorted(counts[i] for i in equals)
        for i in sorted(equals, key=lambda i: machines[i] in setting.keepers):
            counts[i] = shares.pop()
    cuts = [0, *accumulate(counts)]
    return [Member(machine, boots[machine], cuts[i], cuts[i + 1]) for i, machine in enumerate(machines)]


def most_stripes(setting: Setting, machine: int) -> int:
    """That a machine holds while at most one other is away."""
    machines = working_machines(setting)
    choices = ({m: 0 for m in machines if m != away or m == machine} for away in machines)
    members = (member for boots in choices for member in assign_stripes(setting, boots))
    return max(
        (each.end_stripe - each.first_stripe for each in members if each.machine == machine), default=0
    )


def assign_owners(workers: Sequence[int], slices: Sequence[int]) -> list[tuple[int, int]]:
    """Pairs of worker and slice that use each of both at least once, so that any liar is asked."""
    count = max(len(workers), len(slices)) if workers else 0
    return [(workers[i % len(workers)], slices[i % len(slices)]) for i in range(count)]


def ownerless_runs(slices: range, owned: Collection[int], redone: Collection[int]) -> list[range]:
    """The slices that are not `owned`, as a referee gets them. One that is `redone` from pieces is alone."""
    cuts = {index + end for index in (*owned, *redone) if index in slices for end in (0, 1)}
    ends = sorted({*cuts, *slices[::RUN_SLICES], slices.stop})
    return [range(first, end) for first, end in pairwise(ends) if first not in owned]


def _share(setting: Setting, count: int, machines: Sequence[int]) -> list[int]:
    cuts = borders(count, [setting.capacities[machine] for machine in machines])
    return [machine for i, machine in enumerate(machines) for _ in range(cuts[i], cuts[i + 1])]
