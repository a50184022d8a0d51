import pytest
from msgspec.structs import replace

from tests.service.test_depot import ended_job
from turncoat.service.queue.job import Pace
from turncoat.service.queue.outlook import pace_now
from turncoat.service.queue.table import Sighting

JOB = replace(ended_job(1), phase="running", outcome=None, steps=1000, step_s=0.25)


@pytest.mark.parametrize(
    ("told", "moved", "silent_s", "state", "words"),
    [
        (Pace(400, "running"), True, 0.2, "running", ""),
        (Pace(400, "running"), True, 3.5, "stalled", "since step 405"),
        (Pace(405, "starting"), True, 3.5, "stalled", "since step 405"),
        (Pace(400, "starting"), True, 0.2, "running", ""),
        (Pace(405, "stalled", "too few inputs"), True, 3.5, "stalled", "too few inputs"),
        (Pace(400, "stalled", "too few inputs"), True, 0.2, "running", ""),
        (Pace(400, "running"), False, 1.0, "starting", "resume after step 405"),
    ],
)
def test_a_node_believes_the_ledger_over_an_old_word_of_the_scheduler(told, moved, silent_s, state, words):
    pace = pace_now(JOB, told, Sighting(405, 0.0, moved), now=silent_s)
    assert (pace.step, pace.state) == (405, state)
    assert words in pace.reason
    assert bool(pace.reason) == (state != "running")


def test_a_commit_that_a_node_sees_late_does_not_hide_a_stall():
    head = Sighting(405, 0.0, True).after(JOB, 406, last_read_at=0.1, now=9.0)
    assert pace_now(JOB, Pace(400, "running"), head, now=9.6).state == "stalled"


@pytest.mark.parametrize("moved", [False, True], ids=["restart", "stall"])
def test_running_is_said_only_a_moment_after_the_first_new_commit(moved):
    head = Sighting(405, 0.0, moved).after(JOB, 406, last_read_at=8.9, now=9.0)
    assert pace_now(JOB, Pace(400, "running"), head, now=9.1).state == "starting"
    head = head.after(JOB, 407, last_read_at=9.5, now=9.6)
    assert pace_now(JOB, Pace(400, "running"), head, now=9.6).state == "running"
