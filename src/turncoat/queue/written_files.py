"""Which of a job's pinned files its plug-ins wrote, like a log, so that they tell no experiments apart.

Only the machines that made its steps know. Without a machine's word a file stays pinned.
"""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from turncoat.queue.peers import Peers, Silent
from turncoat.system.pins import NOTES, Pin, Pins


def written_here(disk: Path, run: str) -> list[str]:
    """The notes move from the first folder to the second once the host has left."""
    return Pins([disk / "runs" / run / NOTES, disk / "logs" / run]).written()


def written_by(run: str, bundle: Path, peers: Peers, machines: Iterable[int]) -> list[Pin]:
    pins, written = Pins.of(bundle).read(), set[str]()
    for machine in machines if pins else ():
        with suppress(Silent, msgspec.DecodeError), peers.ask(machine, "GET", f"written/{run}") as answer:
            written.update(msgspec.json.decode(answer.read(), type=list[str]))
    return [Pin(pin.name, pin.place) for pin in pins if written & {pin.name, pin.place}]
