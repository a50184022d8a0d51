"""A node's relay to etcd (`ledger/trust/relay.py`). It starts with the first job that has plug-ins."""

import secrets
import threading
from pathlib import Path

from turncoat.process.supervised import Supervised
from turncoat.spec import Spec
from turncoat.system.processes.programs import module_command

_names: dict[Path, str] = {}  # by the machine's folder
_lock = threading.Lock()


def relay_for(spec: Spec, cluster_file: Path, disk: Path) -> str:
    """Its name. Empty for a job that runs no code but ours, and so may have the certificate."""
    from turncoat.bundle.bundle import plugin_files  # slow to import, and a node's keeper starts first

    if not plugin_files(spec):
        return ""
    with _lock:
        if disk not in _names:
            name = _names[disk] = f"turncoat-relay-{secrets.token_hex(16)}"
            command = module_command("turncoat.ledger.trust.relay", cluster=cluster_file, name=name)
            Supervised(command, disk / "relay.log").start()
        return _names[disk]
