"""Which hosts keep which recent models in memory, for the replay of lost momenta.

The hosts form a few shifts, which take turns by runs of steps. So every model is on several machines, and a
momentum that is replayed changes machines only a few times.
"""

from turncoat.protocol.record import COPY_PERIOD
from turncoat.spec.layout import Layout
from turncoat.spec.schema import Spec

KEPT_STEPS = COPY_PERIOD + 14  # a worker that has just moved is copied up to 12 steps late
FOLLOWED_STEPS = 8  # whose models a host keeps while it stands by for workers
LEAST_MACHINES = 5
USUAL_SHIFTS, USUAL_SHIFT = 4, 4  # and machines in each. More shifts take less memory, and a replay longer
ROOM_BYTES, ROOM_INPUTS = 1 << 28, 2.25  # of a host: these bytes, or so many inputs for each of its workers


def shifts_for(spec: Spec, layout: Layout, machines: int) -> int:
    """0 if no models are kept: machines are few, or each model cannot be on two of them."""
    if machines < LEAST_MACHINES or not spec.has_momentum:
        return 0
    room_bytes = max(ROOM_BYTES, ROOM_INPUTS * layout.input_bytes * spec.workers / machines)
    choices = range(min(USUAL_SHIFTS, max(2, machines // USUAL_SHIFT)), machines // 2 + 1)
    return next((shifts for shifts in choices if kept_bytes(layout, shifts) <= room_bytes), 0)


def may_follow(layout: Layout) -> bool:
    """Whether a host without a shift has room to keep the momenta of workers up to date before they come."""
    return 4 * layout.padded * FOLLOWED_STEPS <= ROOM_BYTES


def kept_bytes(layout: Layout, shifts: int) -> int:
    """On each host."""
    return 4 * layout.padded * -(-KEPT_STEPS // shifts) if shifts else 0


def is_turn_of(rank: int, step: int, shifts: int) -> bool:
    return step // -(-KEPT_STEPS // shifts) % shifts == rank % shifts
