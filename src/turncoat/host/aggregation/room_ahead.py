"""How many steps the hosts may run ahead of the commits. See journal/trailing-commits.md."""

from collections import Counter
from dataclasses import replace

from turncoat.protocol.placement import place_workers
from turncoat.protocol.ports import Setting

MOST_AHEAD = 4
ROOM_BYTES = 400 << 20  # for those steps, on each machine. Only a slow commit makes a host take any of it
LARGE_STEP_BYTES = 1200 << 20  # up to which a step that does not fit there gets room all the same
LARGE_AHEAD = 2  # its checks take as long as a step, and its sync follows. See journal/right-of-way.md
STATE_INPUTS = 16  # a state is about as large as so many inputs


def large_room_bytes(workers: int, input_bytes: int) -> int:
    """What a host of so many workers takes for its steps ahead, if one is more than the usual room."""
    step_bytes = (workers + STATE_INPUTS) * input_bytes
    return LARGE_AHEAD * step_bytes if ROOM_BYTES < step_bytes <= LARGE_STEP_BYTES else 0


def with_room_ahead(setting: Setting, input_bytes: int) -> Setting:
    """None with scripted faults, which would else undo steps well before the one that they name."""
    workers = max(Counter(place_workers(setting)).values())
    room_bytes = large_room_bytes(workers, input_bytes) or ROOM_BYTES
    steps = room_bytes // ((workers + STATE_INPUTS) * input_bytes)
    return replace(setting, most_ahead=0 if setting.spec.fault else min(MOST_AHEAD, steps))
