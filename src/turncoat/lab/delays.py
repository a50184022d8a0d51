"""The room that `delayed` takes. Its past means lie in the run's memory, which every step logs whole."""

from collections.abc import Iterator

from msgspec.structs import replace

from turncoat.lab.attacks import make_attack
from turncoat.lab.attacks.copies import Delayed
from turncoat.spec import Spec, SpecError
from turncoat.spec.layout import Layout, most_shared, slices_for
from turncoat.spec.memory import MAX_MEMORY_BYTES

USUAL_BYTES = 8 << 20
FEWEST_MEANS = 4  # which take as much as the aggregate beside them


def with_delays_that_fit(spec: Spec, size: int, stored: Spec | None = None) -> Spec:
    """Give each `delayed` without an `every` the least that keeps its means small, for `size` parameters.

    That is the same under every defense, unless the run, which may be a `stored` one, has the flaw.
    """
    slices = slices_for(spec) if "padded_delays" in (run := stored or spec).flaws else most_shared(run)
    means, tables = max(FEWEST_MEANS, USUAL_BYTES // _mean_bytes(slices, size)), list(spec.attack)
    for index, attack in _delayed(spec):
        if attack.every is None:
            every = -(-(attack.delay - 1) // (means - 1))
            tables[index] = replace(tables[index], settings=tables[index].settings | {"every": every})
    return replace(spec, attack=tables)


def remembered_bytes(spec: Spec, size: int) -> int:
    """What a new run's `delayed` tables add to each of its states and logged aggregates."""
    means = sum(attack.kept_means() for _, attack in _delayed(with_delays_that_fit(spec, size)))
    return means * _mean_bytes(slices_for(spec), size)


def check_delays(spec: Spec, size: int) -> None:
    if (needed := remembered_bytes(spec, size)) >= MAX_MEMORY_BYTES:
        index, _ = next(_delayed(spec))
        raise SpecError(
            f"attack.{index}.every",
            f"would keep {needed >> 20:,} MiB of past means, and a run keeps under {MAX_MEMORY_BYTES >> 20}. "
            "Raise it, or use a smaller model.",
        )


def check_exact_delays(spec: Spec, size: int) -> None:
    """For a job from before 0.4.0, whose `delayed` kept every mean."""
    for index, attack in _delayed(with_delays_that_fit(spec, size)):
        if (attack.every or 1) > 1:
            raise SpecError(f"attack.{index}.every", "must now be 1 for the exact delay on this model.")


def _mean_bytes(slices: int, size: int) -> int:
    return Layout(slices, size, "int8").input_bytes


def _delayed(spec: Spec) -> Iterator[tuple[int, Delayed]]:
    """A roster would load the plug-ins."""
    for index, table in enumerate(spec.attack):
        if not table.file and isinstance(attack := make_attack(table, f"attack.{index}"), Delayed):
            yield index, attack
