"""processes.json, which names the processes of a run or a cluster."""

from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from turncoat.system.files import write_atomically

PROCESSES_FILE = "processes.json"

Role = Literal["node", "host", "keeper", "etcd", "worker", "referee", "device"]


class ProcessEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    """One item of processes.json."""

    role: Role
    machine: int
    pid: int
    worker: int | None = None
    leader: bool = False


def write_processes(folder: Path, entries: Iterable[ProcessEntry]) -> None:
    write_atomically(folder / PROCESSES_FILE, msgspec.json.encode(list(entries)) + b"\n", durable=False)


def read_processes(folder: Path) -> list[ProcessEntry]:
    """The entries of a folder's processes.json: none if it cannot be read, or a power loss emptied it."""
    try:
        return msgspec.json.decode((folder / PROCESSES_FILE).read_bytes(), type=list[ProcessEntry])
    except (OSError, msgspec.DecodeError):
        return []
