"""Tells when a job's process can no longer look up the other machines' names.

Beside a hidden folder, such as /etc/turncoat/keys, a sandbox allows each file only as it was at the start.
One that takes its place cannot be read, and no rule can be added later. So the process must start again.
"""

import ipaddress
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from turncoat.ledger.cluster import Cluster
from turncoat.system.sandbox import Sandbox

RESOLVER_FILES = [Path("/etc", name) for name in ("hosts", "resolv.conf", "nsswitch.conf")]


def watch_resolver(cluster: Cluster, sandbox: Sandbox) -> Callable[[], bool] | None:
    """What says whether one of those files has been replaced from now on. None if that would not matter."""
    if all(_is_number(machine.address) for machine in cluster.machines):
        return None
    split = {folder for path in sandbox.hidden for folder in path.absolute().parents}

    def inodes() -> dict[Path, int]:
        found = {}
        for path in map(Path.resolve, RESOLVER_FILES):
            with suppress(OSError):
                if path.parent in split:
                    found[path] = path.stat().st_ino  # which the sandbox keeps from being used again
        return found

    allowed = inodes()
    return lambda: not inodes().items() <= allowed.items()


def _is_number(address: str) -> bool:
    with suppress(ValueError):
        return bool(ipaddress.ip_address(address))
    return False
