"""The disks of a cluster on this computer, which lie in `machines/` beside its file.

A copy of such a folder has its original's ports and keys. Only the locks on the disks, and the file
that the keepers were started with, tell which of the two is the one that answers.
"""

from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from turncoat.ledger.cluster import LOOPBACK, Cluster, Machine
from turncoat.system.files import is_locked


def disk_of(cluster_file: Path, machine: int) -> Path:
    return cluster_file.parent / "machines" / str(machine)


def keepers_here(cluster_file: Path, machines: Sequence[Machine]) -> list[int]:
    """With any that a change of keepers has not let go yet."""
    return [
        k for k, each in enumerate(machines) if each.keeper or (disk_of(cluster_file, k) / "etcd").is_dir()
    ]


def has_disks(cluster_file: Path, machines: Sequence[Machine]) -> bool:
    """Whether all machines are this computer, and most keepers have used their disk here."""
    used = [(disk_of(cluster_file, k) / "keeper").is_dir() for k, each in enumerate(machines) if each.keeper]
    return 2 * sum(used) > len(used) and all(each.address in (LOOPBACK, "localhost") for each in machines)


def is_in_use(cluster_file: Path, machines: Sequence[Machine]) -> bool:
    """Whether a node or a keeper runs on any of them."""
    for machine in range(len(machines)):
        with suppress(FileNotFoundError):
            if is_locked(disk := disk_of(cluster_file, machine)) or is_locked(disk / "keeper"):
                return True
    return False


def answers_elsewhere(cluster: Cluster) -> bool:
    """Whether keepers run under this very file, as `node` lets them on any folder."""
    from turncoat.ledger.network.calls import Keepers  # slow, and a client seldom gets here

    with closing(Keepers(cluster)) as keepers:
        reports = keepers.reports(cluster.keepers)
    return any(report.cluster_file == str(cluster.path.resolve()) for report in reports.values())


def why_down(cluster: Cluster) -> str:
    """Empty unless the cluster is known to be stopped, so that what answers at its ports is another."""
    with suppress(OSError):  # whoever may not look at the disks must go by the ports
        file, machines = cluster.path, cluster.machines
        if has_disks(file, machines) and not is_in_use(file, machines) and not answers_elsewhere(cluster):
            return f"the cluster in {file.parent} is not up"
    return ""
