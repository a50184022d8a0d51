"""A host that takes no part gets each aggregate in shares from the others' memory."""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from tests.support import eventually
from turncoat.host.catching_up.trailing import KEPT_STEPS, Shares, Trailing
from turncoat.protocol.ports import Version
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Layout
from turncoat.spec.memory import logged, next_state

LAYOUT, DONORS = Layout(7, 7000), 3


def version_at(step):
    state = next_state(np.zeros((2, LAYOUT.padded), np.float32), {"defense": b"x" * (step % 2) * 99})
    state[0] = np.random.default_rng(step).integers(-99, 99, LAYOUT.padded)
    return Version(SimpleNamespace(step=step), state)


class Donors:
    def __init__(self, step, lag_s=None):
        self.shares, self.down = [Shares(LAYOUT, 1000.0) for _ in range(DONORS)], set()
        self.adopt(step)
        self._trailing = Trailing(LAYOUT.slices, self, list(range(DONORS)), lag_s)
        eventually(lambda: all(each._wanted_until for each in self.shares))

    def adopt(self, step):
        for each in self.shares:
            each.on_adopted(version_at(step))

    def call(self, machine, share):
        if machine in self.down:
            return None
        reply, data = self.shares[machine].serve(share)
        return reply, b"" if data is None else data

    def gives(self, step):
        log = self._trailing.log_of(step, lambda _: hash_of(logged(version_at(step).state)))
        assert log is None or log == logged(version_at(step).state)
        return log is not None


def test_every_step_since_it_first_asked_comes_whole_and_with_any_memory():
    donors = Donors(5)
    donors.adopt(6)
    assert [donors.gives(step) for step in (4, 6, 5)] == [False, True, True]
    with ThreadPoolExecutor(1) as pool:
        coming = pool.submit(donors.gives, 7)
        donors.adopt(7)
    assert coming.result()
    donors.adopt(6 + KEPT_STEPS)
    assert [donors.gives(step) for step in (6, 7)] == [False, True]


@pytest.mark.parametrize("flaw", ["wrong", "silent"])
def test_the_keepers_stand_in_for_a_donor_that_fails(flaw):
    donors, wrong = Donors(5), version_at(6)
    wrong.state[0] += flaw == "wrong"
    donors.down.update([1] * (flaw == "silent"))
    for machine, each in enumerate(donors.shares):
        each.on_adopted(wrong if machine == 1 else version_at(6))
    assert not donors.gives(6)


def test_a_donor_that_is_lost_without_a_word_is_not_awaited_once_the_others_have_sent():
    donors = Donors(5, lag_s=0.01)
    donors.shares[0].on_adopted(version_at(6))
    assert not donors.gives(6)
    donors.adopt(6)
