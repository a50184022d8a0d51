"""No host goes on with values that are not as another sent them."""

from contextlib import suppress
from functools import partial
from itertools import count
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from tests.host.mispacking import pack_wrongly
from tests.host.test_rounds import Moment
from turncoat.exchange.mailbox import Mailbox, Refused
from turncoat.host.copies import momentum_copies
from turncoat.host.copies.copy_server import CopyServer
from turncoat.host.copies.momentum_copies import Copy, CopyFolder, CopyReply, Get, Holders, Newest, Put
from turncoat.host.health.spoilt_frames import MOST_ATTEMPTS, SpoiltFrames
from turncoat.ledger.network import parcels
from turncoat.ledger.network.packed_aggregate import pack_aggregate, unpack_aggregate
from turncoat.ledger.network.parcels import Spoilt, checksum_of
from turncoat.protocol.messages import Attempt
from turncoat.protocol.statements import hash_of

SMALL = "workers=128", "model.hidden=[8]", "defense.iterations=2"
FEW_BYTES = 1 << 20  # whose checksum one thread makes
COPY = Copy(1, 0, 1, hash_of(b"a momentum"))


@pytest.fixture(scope="module", params=["sums", "stripes"])
def moment(request, tmp_path_factory):
    return Moment(tmp_path_factory.mktemp("spoilt"), 2, *SMALL, f"exchange.path={request.param}")


def refusals(moment, plant):
    """Spoils the first chance in one step, the second in the next, and so on. Returns how many there are."""
    for victim in count():
        chances = count()
        plant(lambda: next(chances) == victim)  # noqa: B023
        with suppress(Refused):
            moment.among(2)
            assert next(chances) == victim, "the hosts went on with spoilt values"
            return victim


def test_a_flipped_bit_in_any_frame_of_a_step_is_refused(moment, monkeypatch):
    def plant(is_victim, sound=Mailbox.put):
        def put(mailbox, machine, part, array):
            if machine == 1 and array.size and is_victim():
                array.reshape(-1).view(np.uint8)[array.nbytes // 2] ^= 1
            sound(mailbox, machine, part, array)

        monkeypatch.setattr(Mailbox, "put", put)

    assert refusals(moment, plant) >= 8


def test_so_is_any_vector_that_is_packed_wrongly(moment, monkeypatch):
    def plant(is_victim, sound=parcels.pack_rows):
        monkeypatch.setattr(parcels, "pack_rows", partial(pack_wrongly, sound, lambda *_: is_victim()))

    assert refusals(moment, plant) >= 4


@pytest.mark.parametrize("size", [1, FEW_BYTES - 1, FEW_BYTES, 3 * FEW_BYTES + 5])
def test_a_checksum_covers_every_byte_wherever_they_lie(size):
    random = np.random.default_rng(size)
    data = random.integers(256, size=size + 1, dtype=np.uint8)[1:]
    assert (sound := checksum_of([data])) == checksum_of([data.copy()])
    assert (
        sound
        == checksum_of(np.split(data, np.sort(random.integers(size, size=9))))
        != checksum_of([data, bytes(1)])
    )
    for at in (0, -1, *random.integers(size, size=50)):
        spoilt = data.copy()
        spoilt[at] ^= 128
        assert checksum_of([spoilt]) != sound


def test_a_packed_aggregate_comes_out_as_it_was_or_not_at_all():
    data = np.arange(256, dtype=np.float32).tobytes()
    packing, parts = pack_aggregate(memoryview(data), (2, 128))
    for at in range(packing.size):
        payload = bytearray(b"".join(parts))
        payload[at] ^= 1
        with suppress(Spoilt):
            assert unpack_aggregate(packing, memoryview(payload)) == data


@pytest.mark.parametrize("sent", [b"a momentum", b"a patent"])
@pytest.mark.parametrize(("call", "reply"), [(Get(COPY), CopyReply()), (Newest(0), CopyReply(copies=[COPY]))])
def test_a_fetched_copy_counts_only_with_its_digest(call, reply, sent, monkeypatch):
    channel = Mock(**{"receive.return_value": (msgspec.msgpack.encode(reply), sent)})
    monkeypatch.setattr(momentum_copies, "visit", lambda *_: channel)
    assert bool(Holders(None, lambda: None).call(1, call)) == (sent == b"a momentum")


@pytest.mark.parametrize("sent", [b"a momentum", b"a patent"])
def test_a_holder_confirms_only_a_copy_with_its_digest(sent, tmp_path):
    channel = Mock(**{"receive.side_effect": [(msgspec.msgpack.encode(Put(COPY)), sent), OSError]})
    with suppress(OSError):
        CopyServer(None, folder := CopyFolder(tmp_path), None, None, None, None).serve(channel)
    reply = msgspec.msgpack.decode(channel.send.call_args.args[0], type=CopyReply)
    assert (not reply.error) == bool(folder.copies()) == (sent == b"a momentum")


def test_only_a_fault_that_lets_no_step_commit_ends_the_run():
    frames = SpoiltFrames(0, give_up := Mock(), fail := Mock())
    for step in range(1, 10):
        frames.on_adopted(step)
        for number in 2 * [*range(MOST_ATTEMPTS - 1)]:
            frames.on_spoilt(Attempt(step, number), [2])
            give_up.assert_called_with(Attempt(step, number))
    fail.assert_not_called()
    frames.on_spoilt(Attempt(10, 0), [2])
    assert "from machine 2 fail their checksum on machine 0" in fail.call_args.args[0]
