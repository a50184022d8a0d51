"""A lost momentum travels along the hosts that keep the models, here with threads in place of processes."""

import socket
import threading
import time
from collections import Counter
from itertools import product
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from tests.support import eventually
from turncoat.exchange.mesh import Directory
from turncoat.host.catching_up import understudies
from turncoat.host.catching_up.quick_replay import QuickReplay
from turncoat.host.copies.copy_server import CopyServer
from turncoat.host.copies.momentum_copies import Copy, CopyFolder, CopyReply, Holders
from turncoat.host.copies.recent_models import RecentModels
from turncoat.host.health.gauges import RecoveryWork
from turncoat.protocol.model_turns import KEPT_STEPS, is_turn_of, kept_bytes, shifts_for
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState
from turncoat.protocol.statements import NOTHING, hash_of
from turncoat.spec.layout import Layout
from turncoat.spec.schema import Spec
from turncoat.worker import understudy
from turncoat.worker.arena import Arena, ArenaView

MACHINES, SHIFTS, WORKERS, LAYOUT = 8, 4, 4, Layout(4, 64)
INBOX, INPUTS = SimpleNamespace(ask=lambda call: call()), SimpleNamespace(copies=list)


def hash_input(model, step, worker, momentum, out):
    out[:] = np.random.default_rng([int(model[0]), step, worker]).integers(256, size=len(out))
    out += 0 if momentum is None else np.roll(momentum, 1)
    return hash_of(out), 0.0, 0.0


class Hosts(Holders):
    """After `head` steps, with copies of step `copied` on machine 0. Worker 1 misses every third step."""

    def __init__(self, tmp_path, copied, head, lie_at=None, scale=100.0):
        super().__init__(None, lambda: Directory("run", dict.fromkeys(range(MACHINES), 0)))
        self._arena, self.down, self.advances = Arena(LAYOUT), set(), Counter()
        recent = [RecentModels(self._arena, rank, SHIFTS) for rank in range(MACHINES)]
        crews = [understudies.Understudies(each, self._arena, self._fork, 2, scale) for each in recent]
        self.quick = [QuickReplay(crew, INPUTS, lambda: self) for crew in crews]
        self.work = [RecoveryWork(1e6) for _ in range(MACHINES)]
        folders = [CopyFolder(tmp_path / str(machine)) for machine in range(MACHINES)]
        parts = zip(folders, self.quick, self.work, strict=True)
        self._servers = [
            CopyServer(INPUTS, folder, INBOX, None, None, None, 1, *rest) for folder, *rest in parts
        ]
        momenta = [None] * WORKERS
        for step in range(head + 1):
            for worker in range(WORKERS) if step else ():
                if worker != 1 or step % 3:
                    out = np.empty(LAYOUT.input_bytes, np.uint8)
                    hash_input(
                        [7 * (step - 1) + ((step, worker) == lie_at)], step, worker, momenta[worker], out
                    )
                    momenta[worker] = out
                if step == copied:
                    folders[0].write(
                        Copy(step, worker, step, hash_of(momenta[worker])), momenta[worker], False
                    )
            self.momenta = [NOTHING if each is None else hash_of(each) for each in momenta]
            chain_state = ChainState(step=step, basis=b"", momenta=self.momenta, convicted=[])
            state = self._arena.share(np.full((2, LAYOUT.padded), 7 * step, np.float32))
            for each in self.quick:
                each.on_adopted(Version(chain_state, state))
        self._head = head

    def _fork(self):
        ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        task, view = (
            SimpleNamespace(layout=LAYOUT, hash_input=hash_input),
            ArenaView(self._arena.read_only_descriptor),
        )

        def serve():
            with theirs:
                understudy.serve(task, view, theirs)

        threading.Thread(target=serve, daemon=True).start()
        return ours

    def call(self, machine, call, *parts):
        if machine in self.down:
            return None
        sent, frame = [], (msgspec.msgpack.encode(call), b"")
        self.advances[machine] += type(call).__name__ == "Advance"
        self._servers[machine]._serve_one(
            SimpleNamespace(receive=lambda: frame, send=lambda *each: sent.extend(each))
        )
        reply = msgspec.msgpack.decode(sent[0], type=CopyReply)
        return None if reply.error else (reply, sent[1])

    def replayed(self, lost_meanwhile=()):
        """The workers whose momenta can be fetched afterwards."""
        self.look()
        self.down.update(lost_meanwhile)
        self.quick[0].replay(self, self._head, dict(enumerate(self.momenta)))
        self.look()
        found = [
            w
            for w, digest in enumerate(self.momenta)
            if (got := self.fetch(digest)) and hash_of(got[1]) == digest
        ]
        for each in self.quick:
            each.understudies.tidy()
        return found


@pytest.fixture(autouse=True)
def keep_nothing(monkeypatch):
    monkeypatch.setattr(understudies, "KEPT_S", 0)
    monkeypatch.setattr(understudies, "open_process", lambda *_: None)  # it would be this one


@pytest.mark.parametrize(("copied", "head"), [(0, 1), (0, 40), (50, 52), (62, 62 + KEPT_STEPS - 1)])
def test_momenta_come_back_bit_for_bit_and_nothing_is_left(tmp_path, copied, head):
    hosts = Hosts(tmp_path, copied, head)
    assert hosts.replayed() == [0, 1, 2, 3]
    assert all(each.understudies.is_empty for each in hosts.quick)
    assert max(len(each.recent.steps()) for each in hosts.quick) <= KEPT_STEPS // SHIFTS


def test_a_result_outlasts_a_slower_replay_beside_it_but_not_its_workers_next_input(tmp_path, monkeypatch):
    hosts, late = Hosts(tmp_path, 50, 110), SimpleNamespace(monotonic=lambda: time.monotonic() + 3600)
    monkeypatch.setattr(understudies, "KEPT_S", 5.0)
    hosts.look()
    hosts.quick[0].replay(hosts, 110, dict(enumerate(hosts.momenta)))
    monkeypatch.setattr(understudies, "time", late)
    for each in hosts.quick:
        each.recent.latest = msgspec.structs.replace(each.recent.latest, momenta=[*hosts.momenta[:3], b"new"])
        each.understudies.tidy()
    hosts.look()
    assert [bool(hosts.fetch(digest)) for digest in hosts.momenta] == [True, True, True, False]
    assert sum(len(each.understudies.copies()) for each in hosts.quick) == 3


def test_all_machines_share_a_long_replay_and_just_those_that_worked_say_so(tmp_path):
    long, short = Hosts(tmp_path / "long", 50, 110), Hosts(tmp_path / "short", 50, 60)
    assert long.replayed() == short.replayed()
    assert all(long.advances[machine] for machine in range(MACHINES))
    assert [machine for machine, work in enumerate(short.work) if work.read()[0]] == [0, 3, 7]


@pytest.mark.parametrize(("lost", "found"), [([3, 5], [0, 1, 2, 3]), ([3, 7], [])])
def test_a_replay_needs_one_host_of_each_shift(tmp_path, lost, found):
    assert Hosts(tmp_path, 50, 110).replayed(lost) == found


def test_a_lie_and_a_copy_that_is_too_old_are_left_to_the_full_replay(tmp_path):
    assert Hosts(tmp_path / "lie", 50, 90, lie_at=(70, 2)).replayed() == [0, 1, 3]
    assert Hosts(tmp_path / "old", 50, 50 + KEPT_STEPS).replayed() == []


def test_an_input_may_take_many_times_as_long_as_a_call(tmp_path, monkeypatch):
    def slowly(model, step, worker, *rest, real=hash_input):
        made[step, worker] += 1
        eventually(lambda: made[step, worker] > 1 or worker or hosts.advances.total() > WORKERS + 6)
        return real(model, step, worker, *rest)

    hosts, made = Hosts(tmp_path, 50, 51, scale=0.5), Counter()
    monkeypatch.setitem(globals(), "hash_input", slowly)
    monkeypatch.setattr(
        understudies.HangClock, "look", lambda clock, _: setattr(clock, "charged_s", time.monotonic())
    )
    assert hosts.replayed() == [0, 1, 2, 3] and made[51, 0] == 1


def test_an_understudy_that_stands_still_is_given_up(tmp_path, monkeypatch):
    hosts, over = Hosts(tmp_path, 50, 52, scale=0.01), threading.Event()
    monkeypatch.setattr(understudy, "serve", lambda task, view, sock: sock.send(b"0") and over.wait())
    assert hosts.replayed() == []
    over.set()


def test_every_model_is_on_two_machines_or_none_is_kept():
    for workers, size, machines in product([16, 512, 4096], [10**4, 2 * 10**6, 6 * 10**7], range(1, 70)):
        if shifts := shifts_for(Spec(workers=workers, steps=1), layout := Layout(workers, size), machines):
            assert (
                min(sum(is_turn_of(rank, step, shifts) for rank in range(machines)) for step in range(200))
                >= 2
            )
            assert kept_bytes(layout, shifts) <= max(1 << 28, 2.25 * workers / machines * layout.input_bytes)
    sizes = 2 * 10**6, 6 * 10**7
    assert [shifts_for(Spec(workers=512, steps=1), Layout(512, size), 16) for size in sizes] == [4, 4]
