"""The least by which a counted measure can differ between two runs: one example, input, worker or step."""

from contextlib import suppress

from turncoat.report.runs import StoredRun
from turncoat.results.due_steps import default_period, followed_ends, period_at
from turncoat.results.files import BUNDLE
from turncoat.spec.schema import Column
from turncoat.training.stored import map_array


def none(_: StoredRun) -> float:
    return 0.0


def one(_: StoredRun) -> float:
    return 1.0


def example(run: StoredRun) -> float:
    return 1 / _test_set(run)[1]


def triggered_example(run: StoredRun) -> float:
    """Those of the backdoor's own label, which may be half, do not count."""
    return 2 * example(run)


def label_of(column: Column, _: StoredRun) -> float:
    return 1 / column.labels if column.is_share and column.labels else 0.0


def evaluation(run: StoredRun) -> float:
    if run.summary and followed_ends(run.spec, run.manifest.planters):
        return period_at(run.summary.backdoor_lifespan or 0)
    return run.spec.evaluate_every or default_period(run.spec, _test_set(run)[0])


def attacker(run: StoredRun) -> float:
    return 1 / max(1, len(run.summary.attackers) if run.summary else 0)


def input_of_a_step(run: StoredRun) -> float:
    return 1 / run.spec.drawn


def attackers_input(run: StoredRun) -> float:
    return attacker(run) * _turn(run)


def honest_input(run: StoredRun) -> float:
    return _turn(run) / max(1, run.spec.workers - (len(run.summary.attackers) if run.summary else 0))


def _turn(run: StoredRun) -> float:
    """One of the steps in which a worker takes part."""
    return min(1.0, run.spec.workers / (run.spec.drawn * run.spec.steps))


def _test_set(run: StoredRun) -> tuple[int, int]:
    """Its examples and its labels."""
    with suppress(OSError, ValueError):  # a copy for reports may lack the data. A table shows thousandths
        labels = map_array(run.folder / BUNDLE, "test_y")
        return len(labels), max(1, labels.size)
    return 1000, 1000
