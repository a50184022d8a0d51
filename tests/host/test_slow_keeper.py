import queue
import threading
from unittest.mock import Mock, create_autospec

import numpy as np

from tests.support import eventually
from turncoat.host.ledger_calls import LedgerCalls
from turncoat.ledger.client import Ledger
from turncoat.protocol.lead import Lead, Slow, Status
from turncoat.spec.schema import Spec


def test_a_keeper_that_reads_that_it_is_slow_is_asked_last_and_gives_up_the_lead_of_etcd():
    handovers = queue.SimpleQueue()
    ledger = create_autospec(Ledger, instance=True)
    status = Status(slow=(Slow(1, "link", "workers", "200 Mbit/s"),))
    ledger.read.return_value = Lead(step=1, record_hash=b"", status=status)
    ledger.step_down.side_effect = lambda *arguments: handovers.put(arguments)
    wanted = iter([True])

    def is_wanted():
        return next(wanted, False) or threading.Event().wait()  # the watch has no end, so it is parked

    LedgerCalls(ledger, Mock(), [0, 1, 2], Mock(), Mock()).watch(1, 5000, Mock(), is_wanted)
    assert handovers.get(timeout=20) == (1, {1})
    ledger.shun.assert_called_once_with({1})


def test_a_store_that_another_displaces_is_refused_so_that_it_is_tried_again():
    def put_step(*_, **__):
        is_busy.set()
        may_end.wait()
        return 1

    is_busy, may_end, answers = threading.Event(), threading.Event(), {}
    ledger, inbox = Mock(put_step=put_step), Mock(post=lambda call, *args: call(*args))
    calls = LedgerCalls(ledger, Spec(workers=4, steps=9), [0], inbox, Mock())
    calls._move_inputs = lambda *_: ()
    for step in 1, 3, 2:  # as when the leader hands an earlier step to this host
        version = Mock(chain_state=Mock(step=step), state=np.zeros((2, 64), np.float32))
        calls.store(
            Mock(keepers=[0]), 0, version, {}, Mock(), lambda ack, _, step=step: answers.update({step: ack})
        )
        is_busy.wait()
    may_end.set()
    eventually(lambda: answers == {1: 1, 2: 1, 3: None})
