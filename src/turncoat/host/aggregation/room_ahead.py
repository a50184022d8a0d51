"""How many steps the hosts may run ahead of the commits. See journal/trailing-commits.md."""

from collections import Counter
from dataclasses import replace

from turncoat.protocol.placement import place_workers
from turncoat.protocol.ports import Setting

MOST_AHEAD = 4
ROOM_BYTES = 400 << 20  # for those steps, on each machine. Only a slow commit makes a host take any of it
STATE_INPUTS = 16  # a state is about as large as so many inputs


def with_room_ahead(setting: Setting, input_bytes: int) -> Setting:
    """None with scripted faults, which would else undo steps well before the one that they name."""
    workers = max(Counter(place_workers(setting)).values())
    steps = ROOM_BYTES // ((workers + STATE_INPUTS) * input_bytes)
    return replace(setting, most_ahead=0 if setting.spec.fault else min(MOST_AHEAD, steps))
