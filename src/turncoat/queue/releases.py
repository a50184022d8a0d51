"""Which release a cluster runs. Hosts of two releases cannot read each other's frames and records.

The board names the cluster's release, and only nodes of that one host, schedule and take submissions. So in
an upgrade the later nodes wait, while their keepers work. Once no earlier node is up, one of them puts its
release on the board. From then on a machine that was left out cannot hold up the others: it waits itself.
Up to 0.7.0 nodes know nothing of this, and what stops them is the board's format.
"""

import re

from msgspec.structs import replace

from turncoat.ledger.cluster import Cluster
from turncoat.queue.job import BOARD_FORMAT, Board
from turncoat.queue.table import QueueTable
from turncoat.system.release import RELEASE


def release_of(board: Board) -> str:
    return board.release if board.format == BOARD_FORMAT else ""


def why_waiting(table: QueueTable, machine: int) -> str:
    """Empty if this node is of the cluster's release."""
    if (current := release_of(table.board)) == RELEASE:
        return ""
    said = f"machine {machine} has release {RELEASE}, and the cluster runs {current or '0.7.0 or before'}"
    if _order(current) > _order(RELEASE):
        return f"{said}. It waits until it is upgraded"
    earlier = ", ".join(map(str, _earlier(table, machine)))
    return f"{said}. It waits until the other nodes are upgraded or stopped" + f": {earlier}" * bool(earlier)


def upgrade_if_due(cluster: Cluster, table: QueueTable, machine: int) -> None:
    """For a keeper's node that waits."""
    later = [k for k, health in table.up().items() if k in cluster.keepers and health.release == RELEASE]
    is_later = _order(release_of(table.board)) < _order(RELEASE)
    if is_later and len(later) >= cluster.majority and not _earlier(table, machine):
        table.write_board(replace(table.board, format=BOARD_FORMAT, release=RELEASE, machine=None))


def _earlier(table: QueueTable, machine: int) -> list[int]:
    up = table.up()
    return [k for k in sorted(up) if k != machine and _order(up[k].release) < _order(RELEASE)]


def _order(release: str) -> list[int]:
    return [int(number) for number in re.findall(r"\d+", release)]
