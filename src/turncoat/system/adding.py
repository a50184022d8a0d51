"""Adding floats with the same bits under every Python. From 3.12 on, `sum` compensates for rounding."""

from collections.abc import Iterable
from functools import reduce
from operator import add


def add_in_order(values: Iterable[float]) -> float:
    return reduce(add, values, 0)
