"""A worker leaves the cores to everyone else, and needs no privilege for it."""

import os
import subprocess
import sys

from turncoat.system.scheduling import Spread


def test_a_process_that_gives_way_is_in_the_idle_class():
    program = "from turncoat.system.scheduling import *; give_way(); print(os.sched_getscheduler(0))"
    assert int(subprocess.check_output([sys.executable, "-c", program])) == os.SCHED_IDLE


def test_processes_wake_on_each_core_in_turn_and_are_free_afterwards():
    spread, woken_on = Spread(), []
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        for _ in spread.cores:
            with spread.waking(process.pid):
                woken_on += os.sched_getaffinity(process.pid)
            assert os.sched_getaffinity(process.pid) == spread.cores
    assert sorted(woken_on) == sorted(spread.cores)
