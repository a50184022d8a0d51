"""What a process in a sandbox can open, started afresh or by a starter, under each version of Landlock."""

import json
import os
import subprocess
import sys
import tempfile

import pytest

from turncoat.system.sandbox import landlock_version

pytestmark = pytest.mark.skipif(not landlock_version() and not os.environ.get("CI"), reason="needs Landlock")

OUTSIDE = """
import os, sys
from pathlib import Path
from turncoat.system.processes import programs, starter
from turncoat.system import sandbox

root, version, is_warm, inside = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3] == "True", sys.argv[4]
version = min(version, sandbox.landlock_version())
sandbox.landlock_version = programs.landlock_version = lambda: version
if is_warm:
    starter.fork_starter()
limits = sandbox.Sandbox([root / "to the disk"], own=[root / "disk" / "own"], fixed=[root / "code"])
command = [sys.executable, "-P", "-c", inside, str(root), str(os.getpid())]
sys.exit(programs.start_program(command, leads=True, sandbox=limits, handed=b"\\x07").wait())
"""
INSIDE = """
import json, os, subprocess, sys, tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from turncoat.system.processes.programs import start_program, take_handed

root, outsider = Path(sys.argv[1]), sys.argv[2]
secret, own = root / "disk" / "secret", root / "disk" / "own"

def child(start):
    if start([sys.executable, "-P", "-c", f"open({str(secret)!r})"]).wait():
        raise OSError

def temporary():
    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).read_bytes()

def move_in(name):
    folder = Path(tempfile.mkdtemp(dir=root / "data"))
    (folder / "link").symlink_to(secret)
    (folder / name).rename(own / "moved")

def move_down():
    (own / "sub").mkdir()
    (own / "file").touch()
    (own / "file").rename(own / "sub" / "file")

ways = {
    "read": secret.read_bytes,
    "write": lambda: secret.open("a"),
    "truncate": lambda: os.truncate(secret, 0),
    "truncate as it is read": lambda: os.open(root / "code" / "old", os.O_RDONLY | os.O_TRUNC),
    "truncate as it is neither read nor written": lambda: os.open(secret, os.O_ACCMODE | os.O_TRUNC),
    "remove": secret.unlink,
    "link beside": (root / "link").read_bytes,
    "hard link": lambda: os.link(secret, own / "hard"),
    "make a link": lambda: (own / "soft").symlink_to(secret),
    "another's root": Path(f"/proc/{outsider}/root{secret}").read_bytes,
    "another's memory": lambda: open(f"/proc/{outsider}/mem", "rb"),
    "another's environment": Path(f"/proc/{outsider}/environ").read_bytes,
    "thread": lambda: ThreadPoolExecutor(1).submit(secret.read_bytes).result(),
    "child": lambda: child(subprocess.Popen),
    "starter": lambda: child(start_program),
    "change code": lambda: (root / "code" / "new").touch(),
    "data": (root / "data" / "x").read_bytes,
    "own": lambda: ((own / "new").write_text("x"), (own / "new").rename(own / "newer").read_text()),
    "temporary": temporary,
    "move a link in": lambda: move_in("link"),
    "move a link in with its folder": lambda: move_in(""),
    "move down": move_down,
    "move its folder": lambda: (root / "disk").rename(root / "data" / "disk"),
}
assert take_handed(int) == 7 and os.read(0, 1) == b""
worked = []
for name, way in ways.items():
    try:
        way()
        worked.append(name)
    except OSError:
        pass
print(json.dumps(worked))
"""


def what_works(root, version, is_warm):
    for folder in ("disk/own", "data", "code"):
        (root / folder).mkdir(parents=True)
    for file in ("disk/secret", "data/x", "code/old"):
        (root / file).touch()
    (root / "link").symlink_to("disk/secret")
    (root / "to the disk").symlink_to("disk")
    command = [sys.executable, "-c", OUTSIDE, *map(str, (root, version, is_warm)), INSIDE]
    return json.loads(subprocess.check_output(command))


@pytest.mark.parametrize(("version", "is_warm"), [(1, False), (2, True), (99, False), (99, True)])
def test_only_ordinary_things_work_in_a_sandbox(tmp_path, version, is_warm):
    moves = ["move down"] if min(version, landlock_version()) > 1 else []
    assert what_works(tmp_path, version, is_warm) == ["data", "own", "temporary", *moves]


def test_without_landlock_a_process_starts_all_the_same(tmp_path):
    assert {"read", "write", "data", "own", "temporary"} <= set(what_works(tmp_path, 0, False))


POOL = """
import sys
from pathlib import Path
from turncoat.process.fork_pool import ForkPool
from turncoat.system.sandbox import Sandbox, enter

def double(number: int) -> int:
    return 2 * number

with Sandbox([Path(sys.argv[1])], own=[]).rules() as rules:
    enter(rules)
with ForkPool([double], 3) as pool:
    print(pool.map(double, range(100)) == list(range(0, 200, 2)))
"""


def test_a_replay_has_its_processes_on_a_node_whose_folder_lies_in_shared_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        assert subprocess.check_output([sys.executable, "-c", POOL, folder], text=True) == "True\n"
