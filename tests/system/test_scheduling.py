"""A worker leaves the cores to everyone else, and needs no privilege for it."""

import os
import subprocess
import sys


def test_a_process_that_gives_way_is_in_the_idle_class():
    program = "from turncoat.system.scheduling import *; give_way(); print(os.sched_getscheduler(0))"
    assert int(subprocess.check_output([sys.executable, "-c", program])) == os.SCHED_IDLE
