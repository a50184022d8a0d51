"""Every host ends up with its slices of exactly the inputs of the latest gather."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from turncoat.exchange import choice, stripes
from turncoat.exchange.group import Group
from turncoat.exchange.mailbox import Abandoned, Mailbox, Part, Refused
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
        self.begin_step([None] * len(MEMBERS))

    def begin_step(self, before):
        held = [self.layout.slices_of(each.first_stripe, each.end_stripe) for each in MEMBERS]
        self.bytes_sent = [0] * len(MEMBERS)
        self.stripes = [
            stripes.Stripes(self.layout, PLAIN_MEMORY, slices, before=gathered)
            for slices, gathered in zip(held, before, strict=True)
        ]

    def bits_sent(self):
        """For each value that travels if all workers have an input."""
        return 8 * sum(self.bytes_sent) / (WORKERS * self.layout.padded * 2 / 3)

    def gathered(self):
        return [each.gathered for each in self.stripes]

    def mesh(self, sender):
        def send_bulk(machine, header, parts):
            part = msgspec.msgpack.decode(header, type=Part)
            target = self.mailboxes[machine].allocate(sender, part)
            target[...] = np.concatenate(parts, axis=None).reshape(part.shape)
            self.bytes_sent[sender] += target.nbytes
            self.pieces_sent += len(part.shape) == 3 and (sender, machine) == (0, 1) and len(parts)
            self.mailboxes[machine].put(sender, part, target)

        def send_to_each(machines, header, parts):
            for machine in machines:
                send_bulk(machine, header, parts)

        return SimpleNamespace(send_bulk=send_bulk, send_to_each=send_to_each)

    def gather(self, inputs, copies=None):
        self.tickets += 1
        ticket = Ticket(Attempt(1, 1), self.tickets)

        def on(rank):
            self.mailboxes[rank].open(ticket)
            group = Group(self.mesh(rank), self.mailboxes[rank], self.layout, rank, self.begin, ticket)
            here = {w: data for w, data in inputs.items() if w % 3 == rank}
            pieces = self.stripes[rank].gather(group, here)
            known = {worker: (worker % 3, data) for worker, data in (copies or {}).items()}
            return self.stripes[rank].with_copies(group, pieces, here, known) if known else pieces

        with ThreadPoolExecutor(len(MEMBERS)) as pool:
            runs = [pool.submit(on, rank) for rank in range(len(MEMBERS))]  # `map` may cancel some
            return [run.result(timeout=60) for run in runs]

    def check_gather(self, inputs, copies=None):
        gathered, inputs = self.gather(inputs, copies), inputs | (copies or {})
        whole = np.stack([inputs[worker] for worker in sorted(inputs)])
        expected = self.layout.pieces(whole) * self.layout.scales(whole)[:, :, None]
        for pieces in gathered:
            assert pieces.workers.tolist() == sorted(inputs)
            for index, number in enumerate(pieces.slices):
                np.testing.assert_array_equal(pieces.decode(index), expected[:, number])


def new_input(layout, random):
    data = np.zeros(layout.input_bytes, np.uint8)
    layout.scales(data)[:] = random.uniform(1, 2, layout.slices)
    layout.pieces(data)[:] = random.integers(-100, 100, (layout.slices, layout.width))
    return data


def like(layout, data, random):
    """As the next step's input is, with momentum."""
    data = data.copy()
    layout.pieces(data)[:] += random.integers(-1, 2, (layout.slices, layout.width), np.int8)
    return data


@pytest.mark.parametrize("packs", [False, True])
@pytest.mark.parametrize("encoding", ["int8", "float32"])
def test_inputs_may_come_go_change_and_repeat_between_gathers(encoding, packs, monkeypatch):
    layout, random, inputs = Layout(WORKERS, 2000, encoding), np.random.default_rng(0), {}
    monkeypatch.setattr(stripes, "FRAME_BYTES", 3 * layout.input_bytes)
    monkeypatch.setattr(stripes, "BATCH_BYTES", 3 * layout.input_bytes)
    hosts = Hosts(layout, packs)
    for turn in range(60):
        if packs and turn % 3 == 0:
            hosts.begin_step(hosts.gathered())
            inputs = {worker: like(layout, data, random) for worker, data in inputs.items()}
        for worker in random.choice(WORKERS, random.integers(1, WORKERS), replace=False).tolist():
            change = random.choice(["new", "gone", "copy", "near copy"]) if len(inputs) > 1 else "new"
            if change == "new":
                inputs[worker] = new_input(layout, random)
            elif change == "gone":
                inputs.pop(worker, None)
            else:
                inputs[worker] = inputs[max(inputs)].copy()
                layout.pieces(inputs[worker])[random.integers(WORKERS), 1] += change == "near copy"
        hosts.check_gather(inputs)


def test_an_input_travels_once_however_many_send_it_and_however_often_it_is_gathered():
    layout, random = Layout(WORKERS, 2000), np.random.default_rng(0)
    hosts, honest = Hosts(layout), {worker: new_input(layout, random) for worker in (0, 1, 3)}
    hosts.gather(honest)
    assert hosts.pieces_sent == 2
    crafted = new_input(layout, random)
    hosts.gather(honest | {worker: crafted.copy() for worker in (6, 9, 12)})
    assert hosts.pieces_sent == 3


def test_copies_that_all_hosts_have_do_not_travel_and_spoil_no_later_gather():
    layout, random = Layout(WORKERS, 2000), np.random.default_rng(0)
    hosts, inputs = (
        Hosts(layout, packs=True),
        {worker: new_input(layout, random) for worker in range(WORKERS)},
    )
    copies = dict.fromkeys([0, 4, 20], inputs[0]) | {5: inputs[5]}
    honest = {worker: data for worker, data in inputs.items() if worker not in copies}
    (alone := Hosts(layout, packs=True)).gather(honest)
    hosts.check_gather(honest, copies)
    assert hosts.bytes_sent == alone.bytes_sent
    hosts.check_gather(inputs)


@pytest.mark.parametrize("seed", range(5))
def test_a_gather_may_be_abandoned_at_any_frame_on_any_hosts(seed, monkeypatch):
    layout, random = Layout(WORKERS, 2000), np.random.default_rng(seed)
    monkeypatch.setattr(stripes, "BATCH_BYTES", 3 * layout.input_bytes)
    hosts, inputs = (
        Hosts(layout, packs=True),
        {worker: new_input(layout, random) for worker in range(WORKERS)},
    )

    def get(mailbox, ticket, call, *given, sound=Mailbox.get):
        if (mailbox, call) in ends:
            raise Abandoned
        return sound(mailbox, ticket, call, *given)

    ends = set()
    monkeypatch.setattr(Mailbox, "get", get)
    for _ in range(8):
        hosts.check_gather(inputs)
        if random.integers(2):
            hosts.begin_step(hosts.gathered())
        guessed = {
            worker: like(layout, data, random) for worker, data in inputs.items() if random.random() < 0.9
        }
        ends.update((mailbox, random.integers(5)) for mailbox in hosts.mailboxes)
        with suppress(Abandoned):
            hosts.gather(guessed)
        ends.clear()
        inputs |= {worker: data for worker, data in guessed.items() if random.random() < 0.8}


def test_an_abandoned_thread_that_comes_late_leaves_the_matrix_alone():
    layout = Layout(WORKERS, 2000)
    hosts, inputs = Hosts(layout, packs=True), {0: new_input(layout, np.random.default_rng(0))}
    pieces, late = hosts.gather(inputs)[0], Mock(position=(hosts.tickets, 9), rank=0, cuts=[slice(3)])
    hosts.gather(inputs)
    with pytest.raises(Abandoned):
        hosts.stripes[0].with_copies(late, pieces, inputs, {1: (1, inputs[0])})
    with pytest.raises(Abandoned):
        hosts.stripes[0].gather(late, inputs)
    assert all(hosts.gathered())


class TwoSteps:
    """Hosts on different computers, who have gathered the first step's inputs."""

    def __init__(self):
        layout, random = Layout(WORKERS, 20_000), np.random.default_rng(0)
        self.hosts, first = Hosts(layout, packs=True), {w: new_input(layout, random) for w in range(WORKERS)}
        self.second = {worker: like(layout, data, random) for worker, data in first.items()}
        self.hosts.check_gather(first)
        self.first, self.before = first, self.hosts.gathered()

    def bits_of_the_second(self):
        self.hosts.begin_step(self.before)
        self.hosts.check_gather(self.second)
        return self.hosts.bits_sent()


def test_pieces_are_packed_against_the_last_ones():
    assert TwoSteps().bits_of_the_second() < 4


@pytest.mark.parametrize("rank", range(len(MEMBERS)))
def test_but_again_without_if_one_host_lacks_those_or_has_another_gather_s(rank, monkeypatch):
    steps, tries = TwoSteps(), {}
    steps.hosts.begin_step(steps.before)
    steps.hosts.check_gather(steps.second)

    def begin(gathering, exchange, group, *given, sound=stripes._Gathering.__init__):
        tries.setdefault(group.rank, []).append(steps.hosts.bytes_sent[group.rank])
        sound(gathering, exchange, group, *given)

    monkeypatch.setattr(stripes._Gathering, "__init__", begin)
    for gathered in (None, steps.hosts.gathered()[rank]):
        steps.before[rank] = gathered
        tries.clear()
        assert 7 + 2 < (bits := steps.bits_of_the_second()) < 9 + 5
        given_up = sum(before_the_second for _, before_the_second in tries.values())
        assert 7 < bits * (1 - given_up / sum(steps.hosts.bytes_sent)) < 9


@pytest.mark.parametrize("end", ["sender", "holder"])
def test_a_flipped_bit_in_a_last_piece_is_refused(end):
    steps = TwoSteps()
    sender, holder, _ = steps.before
    at_sender = steps.hosts.layout.pieces(sender.inputs[0])[MEMBERS[1].first_stripe]
    (at_sender if end == "sender" else holder.matrix[holder.row_of[0], 0])[5] ^= 4
    with pytest.raises(Refused) as refusal:
        steps.bits_of_the_second()
    assert 0 in refusal.value.senders


@pytest.mark.parametrize(
    ("attempt", "free_bytes", "is_kept"), [(1, 1 << 30, True), (2, 1 << 30, False), (1, 1 << 16, False)]
)
def test_the_last_pieces_serve_within_an_attempt_and_with_memory_to_spare(
    attempt, free_bytes, is_kept, monkeypatch
):
    steps = TwoSteps()
    hosts, group = steps.hosts, Mock(size=len(MEMBERS), held=[each._slices for each in steps.hosts.stripes])
    arena, lab = Mock(take=PLAIN_MEMORY.take, slots=np.zeros((1, hosts.layout.input_bytes), np.uint8)), Mock()
    exchanges = []
    for free in 1 << 30, free_bytes, 1 << 30:
        monkeypatch.setattr(choice, "free_memory_bytes", lambda free=free: free)
        exchanges.append(choice.Exchanges(Mock(), hosts.layout, Mock(may_sum=False), lab, arena, 0))

    def begin_step(attempt):
        for group.rank, each in enumerate(exchanges):
            hosts.stripes[group.rank] = each.exchange_for(Attempt(1, attempt), Mock(), group)

    begin_step(1)
    hosts.check_gather(steps.first)
    begin_step(attempt)
    hosts.bytes_sent = [0] * len(MEMBERS)
    hosts.check_gather(steps.second)
    assert hosts.bits_sent() < 4 if is_kept else 7 < hosts.bits_sent() < 9


def test_no_memory_is_taken_on_the_thread_that_makes_the_exchange():
    """That is the host's loop, and a host whose loop waits is taken for lost."""
    layout, taken = Layout(WORKERS, 2000), []
    arena = SimpleNamespace(take=lambda *asked: taken.append(asked) or PLAIN_MEMORY.take(*asked))
    hosts, random = Hosts(layout), np.random.default_rng(0)
    hosts.stripes[0] = stripes.Stripes(layout, arena, range(3), 99)
    assert not taken
    for worker in 0, 1:
        hosts.check_gather({worker: new_input(layout, random)})
    assert taken == [((WORKERS, 3, layout.width), layout.dtype, 99)]


def test_nothing_is_reserved_where_memory_is_short(monkeypatch):
    layout = Layout(512, 2_000_000)
    monkeypatch.setattr(stripes, "free_memory_bytes", lambda: 8 << 30)
    assert stripes.reserved_bytes(layout, 40) == 512 * 40 * layout.width
    assert stripes.reserved_bytes(layout, 171) == 0
