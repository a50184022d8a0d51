"""How a process comes to be. Each dies with its parent (journal/starting-processes.md).

`fork` gives a copy of this process, for work that needs its memory. `spawn` runs any command, such as etcd.
`programs.start_program` runs one of our own: as a fork of a starter if there is one, or else by `spawn`.
The package `process` builds on these.
"""

from turncoat.system.processes.children import die_with_parent, fork, raise_open_files_limit, spawn
from turncoat.system.processes.listing import (
    PROCESSES_FILE,
    ProcessEntry,
    Role,
    read_processes,
    write_processes,
)

__all__ = [
    "PROCESSES_FILE",
    "ProcessEntry",
    "Role",
    "die_with_parent",
    "fork",
    "raise_open_files_limit",
    "read_processes",
    "spawn",
    "write_processes",
]
