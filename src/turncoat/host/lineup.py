"""A job's machines. Its node tells a host of them as it starts, and of each change by a file."""

import contextlib
from pathlib import Path

import msgspec
from msgspec import Struct

from turncoat.ledger.cluster import Machine
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.system.files import write_atomically

FILE_NAME = "lineup"


class Lineup(Struct, frozen=True):
    machines: tuple[int, ...] = ()  # this and the next as in `Setting`
    leaving: tuple[int, ...] = ()
    listed: tuple[Machine, ...] = ()  # the cluster's, some of which its file may lack


def write_lineup(host_folder: Path, lineup: Lineup) -> None:
    data = msgspec.msgpack.encode(lineup)
    write_atomically(host_folder / FILE_NAME, hash_of(data) + data, durable=False)


def read_lineup(host_folder: Path) -> Lineup | None:
    """The latest change since this host started, if there is one and it is undamaged."""
    with contextlib.suppress(OSError):
        stored = (host_folder / FILE_NAME).read_bytes()
        if hash_of(data := stored[len(NOTHING) :]) == stored[: len(NOTHING)]:
            return msgspec.msgpack.decode(data, type=Lineup)
    return None
