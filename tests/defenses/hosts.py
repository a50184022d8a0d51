"""Several holders of stripes, each on a thread of its own, and owners who are told their decisions."""

import threading
from concurrent.futures import ThreadPoolExecutor

from tests.defenses.made import holding
from turncoat.defenses import Context, combine
from turncoat.defenses.pieces import add_in_order


class Meeting:
    def __init__(self, board, barrier, rank):
        self.board, self.barrier, self.rank, self.plans = board, barrier, rank, []

    def everyone(self, mine):
        self.board[self.rank] = mine
        self.barrier.wait()
        parts = list(self.board)
        self.barrier.wait()
        return parts

    def agree(self, measure, choose):
        self.plans.append(
            choose(add_in_order(each for part in self.everyone(list(measure())) for each in part))
        )
        return self.plans[-1]

    def collect(self, part, choose, copies):
        self.plans.append(choose(self.everyone(part())))
        return [self.plans[-1]] * copies

    def tell(self, known):
        self.plans.append(known)
        return known

    all_gather = everyone


class Told:
    def __init__(self, plans):
        self.plans = iter(plans)

    def agree(self, measure, choose):
        return next(self.plans)

    def collect(self, part, choose, copies):
        return [next(self.plans)] * copies

    def tell(self, known):
        return next(self.plans)


def assert_same_bits_everywhere(defense, layout, inputs, start, context, expected):
    """Three hosts, and the owners of some slices, get the `expected` result."""
    borders = [0, layout.stripes // 5, layout.stripes // 2, layout.stripes]
    board, barrier = [None] * 3, threading.Barrier(3, timeout=60)
    links = [Meeting(board, barrier, rank) for rank in range(3)]

    def check(slices, link, context):
        combined = combine(defense, holding(layout, inputs, slices, link), start[slices], context)
        assert combined.aggregate.tobytes() == expected.aggregate[slices].tobytes()
        assert combined.memory == expected.memory or (isinstance(link, Told) and defense.rule.on_inputs)

    with ThreadPoolExecutor(3) as threads:
        list(threads.map(lambda k: check(layout.slices_of(*borders[k : k + 2]), links[k], context), range(3)))
    for index in (0, layout.slices // 2, layout.slices - 1):
        check(range(index, index + 1), Told(links[0].plans), Context(context.step))
