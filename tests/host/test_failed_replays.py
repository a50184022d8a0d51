"""No replay of lost momenta is tried again in the same way for ever."""

import errno
import math
import os
import signal
from collections import Counter
from itertools import count
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from tests.support import eventually
from turncoat.exchange.mesh import Directory
from turncoat.host.catching_up import recovery
from turncoat.host.catching_up.recovery import FAILURES, Recovery
from turncoat.host.copies import copy_server, momentum_copies
from turncoat.host.copies.copy_server import CopyServer
from turncoat.host.copies.momentum_copies import Copy, CopyFolder, CopyReply, Get, Holders
from turncoat.host.copies.rolling_copy import RollingCopy
from turncoat.host.health import troubles
from turncoat.host.real_ports import RealPorts
from turncoat.kernels.examine import Examined
from turncoat.launch.machine import Machine
from turncoat.ledger.errors import Unavailable
from turncoat.process.clean_process import Crashed, Hung, Killed, run_apart
from turncoat.process.fork_pool import ForkPool
from turncoat.protocol.statements import hash_of
from turncoat.replay.recrafting import recraft
from turncoat.spec.errors import PluginError
from turncoat.spec.schema import Spec

SPEC, STEP, MOMENTUM = Spec(workers=6, steps=100), 70, b"parent"
HOMES, DIGEST = [0, 0, 1, 1, 2, 2], hash_of(MOMENTUM)
INBOX = SimpleNamespace(post=lambda call, *args: call(*args), ask=lambda call, *args: call(*args))
INPUTS = SimpleNamespace(
    copies=list, add=lambda *_: None, find=lambda *_: None, take=lambda worker, digest, data: data
)


class Hosts(Holders):
    """Three real servers, of which those in `errors` fail every replay. Worker 2 lacks its momentum."""

    def __init__(self, tmp_path, errors):
        directory = Directory("run", dict.fromkeys(HOMES, 0))
        super().__init__(None, lambda: directory)
        self.replays, self.reasons = Counter(), []
        self.folders = [CopyFolder(tmp_path / str(machine)) for machine in range(3)]
        self._servers = [
            CopyServer(INPUTS, folder, INBOX, self._replay(m, errors.get(m)), lambda: directory, None)
            for m, folder in enumerate(self.folders)
        ]
        self.recovery = Recovery(SPEC, 1, 1, HOMES, INPUTS, INBOX, lambda: self, self.reasons.append)

    def _replay(self, machine, error):
        def replay(step, workers, directory, on_momentum, on_stage, is_useful):
            self.replays[machine] += 1
            if error:
                raise error
            on_momentum(Copy(step, 2, step, DIGEST), MOMENTUM)
            on_stage(workers)

        return replay

    def _call(self, machine, call, *parts):
        sent = []
        channel = SimpleNamespace(
            receive=lambda: (msgspec.msgpack.encode(call), b""), send=lambda *frame: sent.extend(frame)
        )
        self._servers[machine]._serve_one(channel)
        return msgspec.msgpack.decode(sent[0], type=CopyReply), sent[1]

    def obtain(self, tries, is_past=False):
        found = (self.recovery.obtain(STEP, {2: DIGEST}, is_past) for _ in range(tries))
        return next(filter(None, found), None)


@pytest.fixture(autouse=True)
def no_pauses(monkeypatch):
    monkeypatch.setattr(recovery, "RETRY_S", 0)
    monkeypatch.setattr(copy_server, "RETRY_S", 0)
    monkeypatch.setattr(copy_server, "GATHER_S", 0)
    monkeypatch.setattr(copy_server, "PATIENCE_S", 300)


def test_a_replayed_momentum_is_handed_on_from_a_full_disk_and_freed_later(tmp_path, monkeypatch):
    def write(*args, **options):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(momentum_copies, "write_atomically", write)
    hosts = Hosts(tmp_path, {})
    assert hosts.obtain(tries=1) == [(STEP, MOMENTUM)]
    hosts.folders[1].thin(STEP + 1, STEP + 1, [], 0)
    assert hosts.folders[1].copies() == []


def test_a_replay_that_fails_goes_to_the_next_machine(tmp_path):
    hosts = Hosts(tmp_path, {1: Crashed("a bad library"), 2: OSError("read-only")})
    assert hosts.obtain(tries=3) == [(STEP, MOMENTUM)]
    assert (hosts.replays, hosts.reasons) == ({1: 1, 2: 1, 0: 1}, [])


@pytest.mark.parametrize(
    ("error", "is_past", "ends"),
    [
        (PluginError("KeyError: 'audited'"), False, True),
        (Crashed("IndexError"), False, True),
        (Crashed("IndexError"), True, False),
        (Killed("signal 9"), False, False),
        (OSError("no keeper answers"), False, False),
    ],
)
def test_only_an_error_of_the_code_that_keeps_a_worker_out_ends_the_run(tmp_path, error, is_past, ends):
    hosts = Hosts(tmp_path, dict.fromkeys(HOMES, error))
    assert hosts.obtain(FAILURES - 1, is_past) is None and hosts.reasons == []
    assert hosts.obtain(1, is_past) is None
    assert [str(error) in reason for reason in hosts.reasons] == [True] * ends


@pytest.mark.parametrize(
    ("error", "commits", "leaves"),
    [
        (Killed("signal 9"), False, True),
        (Killed("signal 9"), True, False),
        (Unavailable("away"), False, False),
    ],
)
def test_a_host_steps_out_once_the_run_has_long_stood_still_for_replays_without_room(
    tmp_path, monkeypatch, error, commits, leaves
):
    hosts, left = Hosts(tmp_path, dict.fromkeys(HOMES, error)), []
    hosts.recovery._leave = left.append
    assert hosts.obtain(2 * FAILURES) is None and left == []
    if commits:
        hosts.recovery.on_committed(Mock(step=STEP), Mock(members=[Mock(machine=0)]))
    monkeypatch.setattr(recovery, "GIVE_UP_S", 0)
    assert hosts.obtain(1) is None and hosts.reasons == []
    assert [str(error) in reason for reason in left] == [True] * leaves


def withholding(hosts, machines, times=math.inf):
    """They list their copies, and the first so many calls for one fail, as on a disk that hangs."""

    def call(machine, call, *parts):
        if isinstance(call, Get) and machine in machines and next(calls) < times:
            return None
        return real(machine, call, *parts)

    real, calls, hosts._call = hosts._call, count(), call
    hosts.folders[1].write(Copy(STEP, 2, STEP, DIGEST), MOMENTUM)
    return hosts


@pytest.mark.parametrize(
    ("machines", "times", "replays"),
    [({1}, 1, {}), ({1}, math.inf, {2: 1}), ({1, 2}, math.inf, {2: 1, 0: 1})],
)
def test_a_copy_that_keeps_failing_to_come_is_replayed_elsewhere(tmp_path, machines, times, replays):
    hosts = withholding(Hosts(tmp_path, {}), machines, times)
    assert hosts.obtain(tries=6) == [(STEP, MOMENTUM)]
    assert (hosts.replays, hosts.reasons) == (replays, [])


@pytest.mark.parametrize("is_past", [False, True])
def test_a_host_that_can_fetch_no_copy_says_so_and_in_the_end_steps_out(tmp_path, monkeypatch, is_past):
    monkeypatch.setattr(troubles, "LASTING_S", 0)
    hosts, left = withholding(Hosts(tmp_path, {}), set(HOMES)), []
    hosts.recovery._leave, hosts.recovery._troubles = left.append, troubles.Troubles(tmp_path)
    for _ in range(12):
        hosts.recovery._recover(SimpleNamespace(step=STEP, momenta={2: DIGEST}), [2], lambda: None)
    assert "machines [0, 1, 2] do not send it" in troubles.read_trouble(tmp_path) and left == []
    monkeypatch.setattr(recovery, "GIVE_UP_S", 0)
    assert hosts.obtain(1, is_past) is None and (hosts.replays, hosts.reasons) == ({2: 1, 0: 1}, [])
    assert ["do not send it" in reason for reason in left] == [True] * (not is_past)


def recrafted(tmp_path, vectors, write_input, sent):
    """What the shortcut makes of the copies that a host keeps of these vectors."""
    folder, arrays = CopyFolder(tmp_path), [np.frombuffer(vector, np.uint8) for vector in vectors]
    rolling = RollingCopy(SPEC, 0, None, folder, None, None)
    rolling.on_crafted(STEP, [Examined(array, hash_of(array), 1.0) for array in arrays], [0])
    eventually(lambda: len(folder.copies()) == len(vectors))
    hosts = Hosts(tmp_path, {})
    hosts._servers[0]._folder = folder
    hosts.look()
    task, conduct = SimpleNamespace(initial_momentum=lambda _: None), SimpleNamespace(write_input=write_input)
    engine = SimpleNamespace(task=task, state=[0, 0], conducts={2: conduct})
    return [out.tobytes() for out in recraft(engine, hosts, {2: (STEP, hash_of(sent))}).values()]


def test_equal_crafted_vectors_keep_their_places(tmp_path):
    def write_input(job):
        job.out[:] = job.crafted[2] + 1

    assert recrafted(tmp_path, [b"aa", b"aa", b"bb"], write_input, b"cc") == [b"cc"]


@pytest.mark.parametrize("error", [KeyError("audited"), PluginError("no momentum"), SystemExit()])
def test_an_error_in_the_shortcut_leaves_the_input_to_the_full_replay(tmp_path, error):
    def write_input(job):
        raise error

    assert recrafted(tmp_path, [b"aa"], write_input, b"cc") == []


def signalled(number: int) -> int:
    os.kill(os.getpid(), number)
    return number


def signalled_in_a_pool(number: int) -> int:
    with ForkPool([signalled], 1) as pool:
        return pool.map(signalled, [number])[0]


@pytest.mark.parametrize(
    ("function", "number", "kind"),
    [
        (signalled_in_a_pool, signal.SIGKILL, Killed),
        (signalled_in_a_pool, signal.SIGALRM, Hung),
        (signalled_in_a_pool, signal.SIGSEGV, Crashed),
        (signalled, signal.SIGTERM, Killed),
    ],
)
def test_the_host_learns_whether_a_replay_was_killed_from_outside(
    monkeypatch, request, function, number, kind
):
    monkeypatch.setenv("PYTHONPATH", str(request.config.rootpath))
    with pytest.raises(Crashed) as raised:
        run_apart(function, int(number))
    assert raised.type is kind


def test_a_replay_that_fails_on_every_machine_shows_its_cause_until_it_succeeds(tmp_path, monkeypatch):
    monkeypatch.setattr(troubles, "LASTING_S", 0)
    hosts = Hosts(tmp_path, dict.fromkeys(HOMES, Killed("signal 9")))
    hosts.recovery._troubles = troubles.Troubles(tmp_path)
    chain_state = SimpleNamespace(step=STEP, momenta={2: DIGEST})
    machine, host = Machine.__new__(Machine), Mock(folder=tmp_path, **{"child.trouble": None})
    machine.index, machine._hosts = 1, {"run": host}

    hosts.recovery._recover(chain_state, [2], lambda: None)
    cause = "cannot get a lost momentum back (its replay failed on machine 1: signal 9)"
    assert machine.host_troubles() == {"run": f"the host of machine 1 {cause}"}
    hosts.folders[0].write(Copy(STEP, 2, STEP, DIGEST), MOMENTUM)
    hosts.recovery._recover(chain_state, [2], lambda: None)
    assert machine.host_troubles() == {}


def test_a_host_that_cannot_catch_up_says_why(tmp_path, monkeypatch):
    monkeypatch.setattr(troubles, "LASTING_S", 0)
    ports = Mock(_troubles=troubles.Troubles(tmp_path), **{"_config.machine_folder": tmp_path})
    ports._restoring.versions_after.side_effect = [Unavailable("no keeper has step 7"), []]
    RealPorts._restore(ports, [None])
    assert troubles.read_trouble(tmp_path) == "cannot catch up (no keeper has step 7)"
    RealPorts._restore(ports, [None])
    assert troubles.read_trouble(tmp_path) == ""
