"""A worker runs behind its host, and needs no privilege for it."""

import os
import subprocess
import sys

from turncoat.system.scheduling import NICENESS, homes_for, spared_for_host


def test_a_process_that_gives_way_is_behind_its_parent_but_not_in_the_idle_class():
    program = (
        "from turncoat.system.scheduling import *; give_way(); print(os.sched_getscheduler(0), os.nice(0))"
    )
    policy, niceness = map(int, subprocess.check_output([sys.executable, "-c", program]).split())
    assert (policy, niceness) == (os.SCHED_BATCH, min(19, os.nice(0) + NICENESS))


def test_hosts_get_homes_apart_only_where_there_are_cores_enough(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(3, 16)))
    assert homes_for(3) == [[3, 4, 5, 6], [7, 8, 9, 10], [11, 12, 13, 14, 15]]
    assert homes_for(4) == [[], [], [], []]


def test_only_a_crowd_of_workers_on_many_cores_leaves_processors_to_its_host(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(3, 67)))
    shapes = (32, 512), (16, 512), (64, 4096), (8, 512), (32, 64)
    assert [spared_for_host(*shape) for shape in shapes] == [[3, 4], [3], [3, 4], [], []]
