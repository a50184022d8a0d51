"""How many steps the hosts may run ahead of the commits. See journal/trailing-commits.md."""

from collections import Counter
from dataclasses import replace

from turncoat.protocol.placement import place_workers
from turncoat.protocol.ports import Setting

MOST_AHEAD = 4
ROOM_BYTES = 400 << 20  # for those steps, on each machine. Only a slow commit makes a host take any of it
FIRST_ROOM_BYTES = 1200 << 20  # if that is too little for one. It keeps a sync's time out of the step's
STATE_INPUTS = 16  # a state is about as large as so many inputs


def first_room_bytes(workers: int, input_bytes: int) -> int:
    """What a host of so many workers takes for its one step ahead, if that is more than the usual room."""
    step_bytes = (workers + STATE_INPUTS) * input_bytes
    return step_bytes if ROOM_BYTES < step_bytes <= FIRST_ROOM_BYTES else 0


def with_room_ahead(setting: Setting, input_bytes: int) -> Setting:
    """None with scripted faults, which would else undo steps well before the one that they name."""
    workers = max(Counter(place_workers(setting)).values())
    room_bytes = first_room_bytes(workers, input_bytes) or ROOM_BYTES
    steps = room_bytes // ((workers + STATE_INPUTS) * input_bytes)
    return replace(setting, most_ahead=0 if setting.spec.fault else min(MOST_AHEAD, steps))
