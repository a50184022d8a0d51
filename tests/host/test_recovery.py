"""Nobody waits for a replay of momenta, and none goes on, once it is of no use."""

import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from tests.support import eventually
from turncoat.exchange.mesh import Directory
from turncoat.host.catching_up import recovery
from turncoat.host.catching_up.recovery import Recovery
from turncoat.host.copies import copy_server
from turncoat.host.copies.copy_server import CopyServer
from turncoat.host.copies.momentum_copies import Copy, CopyFolder, CopyReply
from turncoat.protocol.messages import Attempt, Begin, Member
from turncoat.protocol.record import ChainState
from turncoat.spec.schema import Spec

STEP, MOMENTUM, OLDER = 70, b"parent", b"older"


class EndlessHolders:
    """Their replay never ends."""

    def __init__(self):
        self.answered, self.rebuilding, self.asked = [0, 1], {}, threading.Event()
        self.existing = {OLDER: [(Copy(50, 0, 50, OLDER), 1)]}

    def look(self):
        self.copies = dict(self.existing)

    def call(self, machine, rebuild):
        self.asked.set()
        return CopyReply(rebuilding=list(rebuild.momenta.values())), b""

    def fetch(self, digest):
        return (self.copies[digest][0][0], digest) if digest in self.copies else None

    def close(self):
        pass


@pytest.mark.parametrize("is_outdated", [False, True])
def test_a_replay_is_not_awaited_once_the_momentum_turns_up_or_is_outdated(is_outdated, monkeypatch):
    monkeypatch.setattr(recovery, "RETRY_S", 0)
    holders, inputs = EndlessHolders(), SimpleNamespace(take=lambda *sent: sent)
    lacking = Recovery(Spec(workers=4, steps=100), 1, 0, [0, 0, 1, 1], inputs, None, lambda: holders, None)
    with ThreadPoolExecutor(1) as pool:
        found = pool.submit(lacking.obtain, STEP, {0: MOMENTUM}, is_past=False)
        holders.asked.wait()
        if is_outdated:
            chain_state = ChainState(step=STEP + 1, basis=b"", momenta=[b"newer"] * 4, convicted=[])
            lacking.on_committed(chain_state, Begin(Attempt(1, 1), 0, b"", [Member(0, 0, 0, 1)], [0] * 4))
        else:
            holders.existing[MOMENTUM] = [(Copy(STEP, 0, STEP, MOMENTUM), 1)]
    assert found.result() == ([] if is_outdated else [(STEP, (0, MOMENTUM, MOMENTUM))])


def test_a_momentum_does_not_take_the_step_of_a_later_input_with_the_same_bytes():
    holders, inputs = EndlessHolders(), SimpleNamespace(take=lambda *sent: sent)
    holders.existing[MOMENTUM] = [(Copy(STEP + 1, 3, STEP + 1, MOMENTUM), 1)]
    lacking = Recovery(Spec(workers=4, steps=100), 1, 0, [0, 0, 1, 1], inputs, None, lambda: holders, None)
    assert lacking.obtain(STEP, {0: MOMENTUM}, is_past=False) == [(STEP, (0, MOMENTUM, MOMENTUM))]


@pytest.mark.parametrize("limit", ["UNASKED_S", "LONG_S"])
def test_a_replay_is_given_up_when_unasked_for_or_when_another_holder_returns(limit, tmp_path, monkeypatch):
    def replay(step, workers, directory, on_momentum, on_stage, is_useful):
        verdicts.append(is_useful())
        ports[1] = 1
        verdicts.append(is_useful())
        monkeypatch.setattr(copy_server, limit, 0)
        verdicts.append(is_useful())

    verdicts, ports = [], {0: 0}
    for name in "UNASKED_S", "LONG_S":
        monkeypatch.setattr(copy_server, name, 1e9)
    server = CopyServer(None, CopyFolder(tmp_path), None, replay, lambda: Directory("run", dict(ports)), None)
    eventually(lambda: not server._rebuild(STEP, {0: MOMENTUM}))
    assert verdicts[:3] == [True, True, False]
