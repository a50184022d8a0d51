"""Which exchange a step takes. Both give the same bits.

The bytes of stripes fall as machines are added, and those of sums grow with the iterations, as do their
rounds of messages. journal/exchanges.md has the measurements behind the constants.
"""

from turncoat.defenses import Defense
from turncoat.spec import Spec, SpecError
from turncoat.spec.layout import Layout
from turncoat.worker.hooks import Lab

ROUND_BYTES_PER_PEER = 60_000  # that would take as long as a round of small messages
MOMENT_BYTES, FINE_MOMENT_BYTES = 1.1, 2.0  # of a packed value: of many inputs on the grid, and otherwise
SUM_BYTES, FINE_SUM_BYTES = 1.0, 3.0  # likewise
POINT_BYTES, FINE_POINT_BYTES = 1.0, 4.0
SPARED_ROUNDS, SPARED_FOR_THE_LAB = 5, 5  # by sums of one iteration. Each further one takes two of them back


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
    is_coarse, sums = defense.precision == "grid" and layout.group > 1, defense.weighted_sums
    moments = 2 if held else 1  # the honest mean is always measured
    sum_bytes = moments * MOMENT_BYTES + sums * SUM_BYTES + (sums - 1) * POINT_BYTES
    if not is_coarse:
        sum_bytes = moments * FINE_MOMENT_BYTES + sums * FINE_SUM_BYTES + (sums - 1) * FINE_POINT_BYTES
    piece_bytes = (layout.slices - held) / machines + bool(held)
    saved_bytes = (sum_bytes - piece_bytes) * layout.padded * (machines - 1) / machines
    more_rounds = SPARED_ROUNDS + SPARED_FOR_THE_LAB * bool(held) - 2 * (sums - 1)
    return saved_bytes > more_rounds * ROUND_BYTES_PER_PEER * (machines - 1)
