"""Which exchange a step takes. Both give the same bits.

The bytes of stripes fall as machines are added, and those of sums grow with the iterations, as do their
rounds of messages. journal/exchanges.md has the measurements behind the constants.
"""

from turncoat.defenses import Defense
from turncoat.spec import Spec, SpecError
from turncoat.spec.layout import Layout
from turncoat.worker.hooks import Lab

ROUND_BYTES_PER_PEER = 75_000  # that would take as long as a round of small messages
SUM_BYTES, GRID_SUM_BYTES = 3.0, 1.5  # of a packed value
FLOAT_BYTES, SHORT_BYTES = 4.0, 1.3
EXTRA_ROUNDS = 3  # whose time sums take beyond stripes, apart from the bytes and one for each iteration


def may_use_sums(spec: Spec, defense: Defense, lab: Lab) -> bool:
    obstacles = {
        "float32 inputs have no exact sums": spec.exchange.encoding == "float32",
        "the defense is not a weighted mean": not defense.weighted_mean,
        "an attack reads single pieces": lab.needs_stripes,
    }
    reasons = [reason for reason, applies in obstacles.items() if applies]
    if reasons and spec.exchange.path == "sums":
        raise SpecError("exchange.path", f'accepts "auto" or "stripes" here, because {reasons[0]}.')
    return not reasons and spec.exchange.path != "stripes" and "term_sums" not in spec.flaws


def are_stripes_quicker(layout: Layout, defense: Defense, machines: int, held: int) -> bool:
    """Between computers, where `held` workers wait for the lab's vector. What both send is left out."""
    precision, sums = defense.precision, defense.weighted_sums
    moments = 2 if held else 1  # the honest mean is always measured
    sum_bytes = (sums + moments) * (GRID_SUM_BYTES if precision == "grid" else SUM_BYTES)
    point_bytes = (sums - 1) * (SHORT_BYTES if precision == "short" else FLOAT_BYTES)
    piece_bytes = (layout.slices - held) / machines + bool(held)
    saved_bytes = (sum_bytes + point_bytes - piece_bytes) * layout.padded * (machines - 1) / machines
    return saved_bytes + (EXTRA_ROUNDS + sums) * ROUND_BYTES_PER_PEER * (machines - 1) > 0
