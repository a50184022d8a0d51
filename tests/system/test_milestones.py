"""A process logs when each part of its start was ready."""

import re
import subprocess
import sys
import time

PROGRAM = """
import time
time.sleep(0.3)
from turncoat.system.milestones import reached, start_log
start_log()
for milestone in ("first", "second", "first"):
    reached(milestone)
"""


def test_each_milestone_is_logged_once_and_counts_from_the_start_of_the_process():
    began = time.monotonic()
    said = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True, check=True).stderr
    lines = re.findall(r"(\w+) after ([\d.]+) s", said)
    assert [milestone for milestone, _ in lines] == ["first", "second"]
    assert all(0.3 <= float(age_s) <= time.monotonic() - began + 0.1 for _, age_s in lines)
