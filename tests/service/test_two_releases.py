"""In an upgrade the later nodes wait for the earlier ones, and afterwards the earlier ones wait."""

from pathlib import Path

import msgspec
import pytest

from tests.service.test_scheduler import table_of
from turncoat.ledger.checksums import with_checksum
from turncoat.ledger.cluster import Cluster, Machine
from turncoat.ledger.etcd import Entry
from turncoat.protocol.manifest import FormatError
from turncoat.queue.job import BOARD_FORMAT, Board
from turncoat.queue.kept import decode, encode
from turncoat.queue.releases import upgrade_if_due, why_waiting
from turncoat.system.release import RELEASE

CLUSTER = Cluster(Path(), [Machine(keeper=k < 3) for k in range(4)], b"")
OF_0_7 = msgspec.msgpack.encode({"format": 1, "machine": 0})


def entry_of(value):
    return Entry(b"board", with_checksum(b"board", value))


def table_with(board, releases):
    """A machine without a release is down."""
    table = table_of(**{f"m{k}": {"release": release} for k, release in releases.items()})
    table.board, table.write_board = board, lambda board: setattr(table, "board", board)
    for machine in table.healths.keys() - releases.keys():
        del table.healths[machine]
    return table


@pytest.mark.parametrize(
    ("releases", "said"),
    [
        ({0: "", 1: RELEASE, 2: RELEASE, 3: ""}, "upgraded or stopped: 0, 3"),
        ({0: RELEASE, 1: RELEASE, 2: RELEASE, 3: ""}, "upgraded or stopped: 3"),
        ({1: RELEASE, 3: RELEASE}, "runs 0.7.0 or before"),
        ({1: RELEASE, 2: RELEASE}, None),
    ],
)
def test_a_later_node_waits_until_no_earlier_one_is_up(releases, said):
    table = table_with(decode(entry_of(OF_0_7), Board, BOARD_FORMAT), releases)
    upgrade_if_due(CLUSTER, table, 1)
    assert said in why_waiting(table, 1) if said else not why_waiting(table, 1)


def test_a_machine_that_missed_the_upgrade_holds_up_nobody():
    assert not why_waiting(table_with(Board(), {0: RELEASE, 1: RELEASE, 3: ""}), 1)
    with pytest.raises(FormatError, match="this release reads format 1"):  # as 0.7.0 reads the board
        decode(entry_of(encode(Board())), Board)
    table = table_with(Board(release="99.0.0"), dict.fromkeys(range(4), RELEASE))
    upgrade_if_due(CLUSTER, table, 1)
    assert "the cluster runs 99.0.0. It waits until it is upgraded" in why_waiting(table, 1)
