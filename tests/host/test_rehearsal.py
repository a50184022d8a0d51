"""A result that has travelled with the crafted vector counts only if it is the true one."""

import threading

import pytest

from tests.host.test_rounds import Moment
from tests.host.test_spoilt_frames import refusals
from turncoat.exchange import rehearsal, sums
from turncoat.exchange.balance import Miscomputed
from turncoat.exchange.mailbox import Mailbox
from turncoat.exchange.rehearsal import Rehearsal

SMALL = "workers=128", "model.hidden=[8]"


@pytest.fixture(scope="module")
def near(tmp_path_factory):
    return Moment(tmp_path_factory.mktemp("near"), 3, *SMALL)


@pytest.fixture(scope="module")
def far(tmp_path_factory):
    """Within the radius the copies would weigh more, and the others the same."""
    attack = "attack=[{name='ipm', share=0.25, factor=30}]"
    return Moment(tmp_path_factory.mktemp("far"), 3, *SMALL, attack, "defense.radius=3")


def test_it_saves_a_round(near):
    assert near.among(3)[0] == 3


def test_a_vector_beyond_the_radius_takes_the_fourth_and_gets_the_same_bits(far):
    assert far.among(3)[0] == 4


def test_hosts_that_trusted_every_rehearsal_would_get_other_bits(far, monkeypatch):
    for module in rehearsal, sums:
        monkeypatch.setattr(module, "asked", lambda *_: None)
    with pytest.raises(AssertionError, match="other bits"):
        far.among(3)


def test_a_flipped_bit_anywhere_in_the_joint_frame_is_refused(near, monkeypatch):
    def plant(is_victim, sound=Mailbox.put):
        def put(mailbox, machine, part, array):
            for at in (
                range(0, array.size, array.size // 8) if (machine, part.purpose) == (1, "2 joins") else ()
            ):
                array[at] ^= is_victim()
            sound(mailbox, machine, part, array)

        monkeypatch.setattr(Mailbox, "put", put)

    assert refusals(near, plant) >= 8


@pytest.mark.parametrize("wrong", ["result", "riders"])
def test_every_host_finds_one_hosts_fault_in_a_rehearsal(near, wrong, monkeypatch):
    once = threading.Semaphore()

    def run(self, start, sound=Rehearsal.run):
        rehearsed = sound(self, start)
        if once.acquire(blocking=False):
            (rehearsed.result if wrong == "result" else rehearsed.riders[0])[0, 0] *= 1.001
        return rehearsed

    monkeypatch.setattr(Rehearsal, "run", run)
    with pytest.raises(Miscomputed, match="two results"):
        near.among(3, checks_bits=False)
