"""When a late step shows as a stall, and whom it blames."""

from functools import reduce

from turncoat.protocol.leader import SLOW_STEPS
from turncoat.protocol.stalls import why_no_commit
from turncoat.protocol.step_time import StepTime


def patience_s(*steps_s):
    return reduce(lambda time, took_s: time.after(took_s, 0.4), steps_s, StepTime()).patience_s(SLOW_STEPS)


def test_a_few_slow_steps_excuse_another_and_no_longer_gap():
    assert 2.2 < patience_s(*[0.1] * 40, *[2.2] * 8) < 5


def test_steps_that_stay_slow_become_the_usual_ones():
    assert patience_s(*[0.1] * 40, *[2.0] * 20) == patience_s(2.0, 2.0, 2.0) == 10


def test_etcd_is_blamed_only_once_it_has_had_time_to_answer():
    assert "etcd" not in why_no_commit(None, None, 0.01)
    assert why_no_commit(None, None, 1.0) == "etcd does not answer"
