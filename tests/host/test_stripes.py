"""Every host ends up with its slices of exactly the inputs of the latest gather."""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from turncoat.exchange import stripes
from turncoat.exchange.group import Group
from turncoat.exchange.mailbox import Mailbox, Part
from turncoat.protocol.messages import Attempt, Member, Ticket
from turncoat.spec.layout import Layout

WORKERS = 23
MEMBERS = [Member(0, 1, 0, 3), Member(1, 1, 3, 15), Member(2, 1, 15, WORKERS)]
PLAIN_MEMORY = SimpleNamespace(take=lambda shape, dtype, at_least: np.empty(shape, dtype))


class Hosts:
    """Three hosts on threads, whose frames go straight into each other's mailboxes."""

    def __init__(self, layout, packs=False):
        self.layout, self.tickets, self.pieces_sent = layout, 0, 0
        self.begin = SimpleNamespace(members=MEMBERS, is_on_one_computer=not packs)
        self.mailboxes = [Mailbox() for _ in MEMBERS]
        self.stripes = [
            stripes.Stripes(layout, PLAIN_MEMORY, layout.slices_of(each.first_stripe, each.end_stripe))
            for each in MEMBERS
        ]

    def mesh(self, sender):
        def send_bulk(machine, header, parts):
            part = msgspec.msgpack.decode(header, type=Part)
            target = self.mailboxes[machine].allocate(sender, part)
            target[...] = np.concatenate(parts, axis=None).reshape(part.shape)
            self.pieces_sent += len(part.shape) == 3 and (sender, machine) == (0, 1) and len(parts)
            self.mailboxes[machine].put(sender, part, target)

        def send_to_each(machines, header, parts):
            for machine in machines:
                send_bulk(machine, header, parts)

        return SimpleNamespace(send_bulk=send_bulk, send_to_each=send_to_each)

    def gather(self, inputs):
        self.tickets += 1
        ticket = Ticket(Attempt(1, 1), self.tickets)

        def on(rank):
            self.mailboxes[rank].open(ticket)
            group = Group(self.mesh(rank), self.mailboxes[rank], self.layout, rank, self.begin, ticket)
            here = {w: data for w, data in inputs.items() if w % 3 == rank}
            return self.stripes[rank].gather(group, here)

        with ThreadPoolExecutor(len(MEMBERS)) as pool:
            return list(pool.map(on, range(len(MEMBERS)), timeout=60))


def new_input(layout, random):
    data = np.zeros(layout.input_bytes, np.uint8)
    layout.scales(data)[:] = random.uniform(1, 2, layout.slices)
    layout.pieces(data)[:] = random.integers(-100, 100, (layout.slices, layout.width))
    return data


@pytest.mark.parametrize("encoding", ["int8", "float32"])
def test_inputs_may_come_go_change_and_repeat_between_gathers(encoding, monkeypatch):
    layout, random, inputs = Layout(WORKERS, 2000, encoding), np.random.default_rng(0), {}
    monkeypatch.setattr(stripes, "FRAME_BYTES", 3 * layout.input_bytes)
    hosts = Hosts(layout)
    for _ in range(60):
        for worker in random.choice(WORKERS, random.integers(1, WORKERS), replace=False).tolist():
            change = random.choice(["new", "gone", "copy", "near copy"]) if len(inputs) > 1 else "new"
            if change == "new":
                inputs[worker] = new_input(layout, random)
            elif change == "gone":
                inputs.pop(worker, None)
            else:
                inputs[worker] = inputs[max(inputs)].copy()
                layout.pieces(inputs[worker])[random.integers(WORKERS), 1] += change == "near copy"
        whole = np.stack([inputs[worker] for worker in sorted(inputs)])
        expected = layout.pieces(whole) * layout.scales(whole)[:, :, None]
        for pieces in hosts.gather(inputs):
            assert pieces.workers.tolist() == sorted(inputs)
            for index, number in enumerate(pieces.slices):
                np.testing.assert_array_equal(pieces.decode(index), expected[:, number])


def test_an_input_travels_once_however_many_send_it_and_however_often_it_is_gathered():
    layout, random = Layout(WORKERS, 2000), np.random.default_rng(0)
    hosts, honest = Hosts(layout), {worker: new_input(layout, random) for worker in (0, 1, 3)}
    hosts.gather(honest)
    assert hosts.pieces_sent == 2
    crafted = new_input(layout, random)
    hosts.gather(honest | {worker: crafted.copy() for worker in (6, 9, 12)})
    assert hosts.pieces_sent == 3


def test_no_memory_is_taken_on_the_thread_that_makes_the_exchange():
    """That is the host's loop, and a host whose loop waits is taken for lost."""
    layout, taken = Layout(WORKERS, 2000), []
    exchange = stripes.Stripes(
        layout, SimpleNamespace(take=lambda *asked: taken.append(asked) or []), range(3), 99
    )
    assert not taken
    assert exchange.matrix is exchange.matrix
    assert taken == [((WORKERS, 3, layout.width), layout.dtype, 99)]


def test_nothing_is_reserved_where_memory_is_short(monkeypatch):
    layout = Layout(512, 2_000_000)
    monkeypatch.setattr(stripes, "free_memory_bytes", lambda: 8 << 30)
    assert stripes.reserved_bytes(layout, 40) == 512 * 40 * layout.width
    assert stripes.reserved_bytes(layout, 171) == 0
