"""Rot in etcd's log is not taken for the torn write of a crash, and nothing cuts a log at it."""

import contextlib
import random
import shutil
from unittest import mock

import pytest

from tests.ledger.rig import Rig, Writer, eventually
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.quorum import wal
from turncoat.ledger.quorum.database import read_database
from turncoat.ledger.quorum.wal import commit_whole_log, raise_term, read_disk, release_space, usable
from turncoat.ledger.replication.health import survey

pytestmark = pytest.mark.cluster


def log_of(folder):
    (segment,) = folder.glob("member/wal/*.wal")
    return segment


def flipped(data, at, bit=0):
    return data[:at] + bytes([data[at] ^ 1 << bit]) + data[at + 1 :]


def in_the_middle(data):
    frames = wal._frames(data)
    return frames[len(frames) // 2]


DAMAGES = {
    "a bit of a record": lambda data: flipped(data, in_the_middle(data).stop - 2),
    "a bit of a length": lambda data: flipped(data, in_the_middle(data).start - 5),
    "a zeroed sector": lambda data: data[: (at := len(data) // 1024 * 512)] + bytes(512) + data[at + 512 :],
    "a lost end": lambda data: data[: in_the_middle(data).start - 8],
}


@pytest.fixture(scope="module")
def stopped(tmp_path_factory):
    with contextlib.closing(Rig(tmp_path_factory.mktemp("stopped"), 1)) as rig:
        rig.start()
        rig.ready()
        Writer(rig.cluster).write(40)
        rig.stop()
    return rig.disk(0) / "etcd"


@pytest.fixture
def folder(stopped, tmp_path):
    return shutil.copytree(stopped, tmp_path / "etcd")


@pytest.mark.parametrize("tail", [10, wal.TAIL_RECORDS], ids=["long log", "short log"])
@pytest.mark.parametrize("damage", DAMAGES)
def test_a_log_that_has_lost_entries_counts_as_empty_and_is_never_cut(folder, damage, tail):
    sound, segment = read_disk(folder), log_of(folder)
    segment.write_bytes(damaged := DAMAGES[damage](segment.read_bytes()))
    with mock.patch.object(wal, "TAIL_RECORDS", tail):
        assert [usable(read_disk(folder), keepers) for keepers in (1, 3)] == [None, None]
        for rewrite in (lambda: commit_whole_log(folder, sound), lambda: raise_term(folder, sound, 99)):
            with pytest.raises(Unavailable, match="damaged"):
                rewrite()
    assert segment.read_bytes() == damaged


def test_freeing_space_keeps_what_follows_a_zeroed_sector(folder):
    segment = log_of(folder)
    at = in_the_middle(data := segment.read_bytes()).start - 8
    segment.write_bytes(damaged := data[:at] + bytes(512) + data[at + 512 :])
    release_space(folder)
    assert segment.read_bytes() == damaged


def test_no_flipped_bit_leaves_a_usable_log_that_is_behind_its_database(folder):
    segment, applied, draw = log_of(folder), read_database(folder).applied, random.Random(0)
    data, refused = segment.read_bytes(), 0
    for _ in range(300):
        segment.write_bytes(flipped(data, draw.randrange(len(data)), draw.randrange(8)) + bytes(4096))
        disk = usable(read_disk(folder), 1)
        assert disk is None or disk.index >= applied
        refused += disk is None
    assert refused > 200


def test_a_corrupt_record_shows_before_the_database_has_applied_it(folder):
    (folder / "member/snap/db").write_bytes(b"")
    assert usable(read_disk(folder), 3)
    log_of(folder).write_bytes(DAMAGES["a bit of a record"](log_of(folder).read_bytes()))
    assert "is corrupt" in read_disk(folder).damage


@pytest.mark.parametrize("later_sectors", [b"", b"\7" * 512], ids=["in order", "out of order"])
def test_a_torn_last_write_is_no_damage_and_is_cut_off(folder, later_sectors):
    sound, segment = read_disk(folder), log_of(folder)
    begun = (
        segment.read_bytes() + (2000).to_bytes(8, "little") + b"\x08\x02\x10\x07\x1a\xc9\x0f" + b"\7" * 1993
    )
    segment.write_bytes(begun[: len(begun) // 512 * 512 - 1024] + bytes(512) + later_sectors + bytes(4096))
    assert read_disk(folder) == sound
    raise_term(folder, sound, 99)
    assert (read_disk(folder).current_term, read_disk(folder).rank) == (99, sound.rank)


def test_a_keeper_with_a_rotten_log_says_so_and_is_restored_from_the_others(rig):
    writer = Writer(rig.cluster)
    writer.write(20)
    rig.ready()
    rig.stop()
    segment = log_of(rig.disk(0) / "etcd")
    segment.write_bytes(DAMAGES["a bit of a record"](segment.read_bytes()))
    rig.start(0)
    assert "is corrupt" in eventually(lambda: survey(rig.cluster).get(0)).reason
    rig.start(1, 2)
    writer.write(3)
    rig.ready()
    rig.stop()
    rig.check_copies(writer)
