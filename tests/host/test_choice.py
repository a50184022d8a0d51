"""`auto` takes the exchange that is quicker between computers."""

from dataclasses import replace

import pytest

from tests.defenses.made import defense_of
from turncoat.exchange.choice import are_stripes_quicker
from turncoat.spec.layout import Layout, group_for


@pytest.mark.parametrize(
    ("workers", "size", "iterations", "machines", "takes_stripes"),
    [
        (512, 2_000_000, 1, 16, False),
        (512, 2_000_000, 1, 32, False),
        (512, 2_000_000, 1, 64, False),
        (2048, 2_000_000, 1, 64, False),
        (512, 2_000_000, 3, 16, False),
        (512, 2_000_000, 3, 64, False),
        (512, 2_000_000, 8, 64, True),
        (512, 2_000_000, 20, 16, True),
        (4096, 2_000_000, 1, 128, False),
        (512, 60_000_000, 3, 16, False),
        (512, 60_000_000, 6, 32, True),
        (512, 60_000_000, 4, 64, True),
        (32, 60_000_000, 1, 16, True),
    ],
)
def test_stripes_win_with_many_machines_or_iterations(workers, size, iterations, machines, takes_stripes):
    defense = replace(defense_of(workers, iterations=iterations), precision="grid")
    layout = Layout(workers, size, group=group_for(workers, ()))
    assert are_stripes_quicker(layout, defense, machines, workers // 4) == takes_stripes
