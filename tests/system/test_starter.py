"""Programs forked from a starter behave as if they had been started anew."""

import subprocess
import sys

import psutil
import pytest

from tests.support import alive, eventually

PRELUDE = """
import os, signal, sys, time
from turncoat.system.processes import programs
programs.keep_warm("colorsys", os.environ)

def start(program, **options):
    program = "import os, sys, time; " + program
    return programs.start_program([sys.executable, "-P", "-c", program, "an argument"], **options)
"""
NESTED = """
from turncoat.system.processes import programs
inner = programs.start_program([sys.executable, "-P", "-c", "import time; time.sleep(600)"])
print(os.getpid(), inner.pid, flush=True)
time.sleep(600)
"""


def launch(program):
    return subprocess.Popen([sys.executable, "-c", PRELUDE + program], stdout=subprocess.PIPE, text=True)


def test_a_fork_gets_its_arguments_descriptors_and_log_and_tells_how_it_ended(tmp_path):
    program = f"""
read, write = os.pipe()
with open({str(tmp_path / "log")!r}, "wb") as log:
    seen = "[sys.argv[1:], os.environ['A'], 'colorsys' in sys.modules]"
    says = f"os.write({{write}}, repr({{seen}}).encode()); 1 / 0"
    first = start(says, outputs=[log.fileno()] * 2, pass_fds=[write], env={{"A": "b"}})
second, third = start("sys.exit(3)"), start("time.sleep(600)")
third.send_signal(signal.SIGTERM)
print(os.read(read, 99).decode(), first.wait(), second.wait(), third.wait())
"""
    assert launch(program).communicate()[0] == "[['an argument'], 'b', True] 1 3 -15\n"
    assert "ZeroDivisionError" in (tmp_path / "log").read_text()


def test_what_a_fork_starts_is_its_descendant_and_all_die_with_the_first_process():
    first = launch(f"outer = start({NESTED!r}, leads=True); time.sleep(600)")
    outer, inner = (psutil.Process(int(pid)) for pid in first.stdout.readline().split())
    assert inner in outer.children(recursive=True)
    eventually(lambda: "import time; time.sleep(600)" in " ".join(inner.cmdline()))
    everyone = psutil.Process(first.pid).children(recursive=True)
    outer.suspend()
    first.kill()
    first.communicate()
    eventually(lambda: not any(map(alive, everyone)))


def test_a_starter_that_is_killed_takes_its_forks_along_and_is_replaced():
    program = """
import psutil
lost = start("time.sleep(600)")
psutil.Process(lost.pid).parent().kill()
print(lost.wait(), start("sys.exit(7)").wait())
"""
    assert launch(program).communicate()[0] == "-9 7\n"


def test_a_fork_gets_an_environment_that_fits_in_no_packet():
    program = """
large = {f"V{number}": "x" * 100 for number in range(9000)}
print(start("sys.exit(len(os.environ['V8999']))", env=large).wait())
"""
    assert launch(program).communicate()[0] == "100\n"


@pytest.mark.parametrize("is_forked", [False, True])
def test_a_paused_starter_is_woken_by_whoever_waits_for_it(is_forked):
    program = """
import psutil, signal
from turncoat.system.processes.programs import start_program
first = start_program([sys.executable, "-P", "-c", "import time; time.sleep(600)"])
(starter := psutil.Process(first.pid).parent()).suspend()
second = start_program([sys.executable, "-P", "-c", "raise SystemExit(7)"]).wait()
starter.suspend()
first.send_signal(signal.SIGTERM)
first.await_exit()
print(first.wait(), second)
"""
    command = (
        sys.executable,
        "-c",
        PRELUDE + (f"start({program!r}, leads=True).wait()" if is_forked else program),
    )
    assert subprocess.check_output(command, timeout=120) == b"-15 7\n"


def test_a_fork_whose_own_starter_is_killed_can_still_start_programs():
    inner = """
import psutil
from turncoat.system.processes import programs
[starter] = psutil.Process().children()
starter.kill()
starter.wait()
print(programs.start_program([sys.executable, "-P", "-c", "raise SystemExit(7)"]).wait())
"""
    assert launch(f"start({inner!r}, leads=True).wait()").communicate()[0] == "7\n"


def test_a_forked_starters_garbage_closes_no_descriptor_of_its_processes():
    program = """
import gc, os, socket, sys
from turncoat.system.processes import programs, starter

gc.disable()
cycle = [socket.socket()]
cycle.append(cycle)
number = cycle[0].fileno()
del cycle
starter.fork_starter()
gc.collect()
os.dup2(1, number)
child = f"import gc, os; gc.collect(); os.fstat({number})"
sys.exit(programs.start_program([sys.executable, "-P", "-c", child], pass_fds=[number]).wait())
"""
    subprocess.run([sys.executable, "-c", program], check=True)


def test_a_process_can_exit_while_its_starter_is_being_started():
    program = """
import threading
from turncoat.system.processes import programs

has_begun = threading.Event()
programs._start = lambda *_: (has_begun.set(), threading.Event().wait())
programs.keep_warm("json", {})
has_begun.wait()
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=30)


def test_a_fork_ends_with_its_work_however_that_ends():
    program = """
import os, sys
from turncoat.system.processes import fork

for work in (lambda: None, lambda: 3, lambda: 1 / 0, sys.exit):
    print(os.waitstatus_to_exitcode(os.waitpid(fork(work), 0)[1]), flush=True)
"""
    ran = subprocess.run([sys.executable, "-c", program], check=True, capture_output=True, text=True)
    assert ran.stdout.split() == ["0", "3", "1", "1"] and "ZeroDivisionError" in ran.stderr


def test_a_fork_that_has_entered_a_sandbox_still_dies_with_its_starter(tmp_path):
    (tmp_path / "own").mkdir()
    first = launch(f"""
from pathlib import Path
from turncoat.system.sandbox import Sandbox
limits = Sandbox([Path({str(tmp_path)!r})], own=[Path({str(tmp_path / "own")!r})], fixed=[])
inside = start("print(os.getpid(), flush=True); time.sleep(600)", sandbox=limits)
time.sleep(600)
""")
    inside = psutil.Process(int(first.stdout.readline()))
    try:
        inside.parent().kill()
        eventually(lambda: not alive(inside))
    finally:
        first.kill()
        first.communicate()
