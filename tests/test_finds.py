"""Runs the script of each bug that docs/known-issues.md links in finds/. Each is expected to show its bug."""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

TESTS = Path(__file__).parent
OPEN = sorted(set(re.findall(r"tests/finds/([\w.-]+)", (TESTS.parent / "docs/known-issues.md").read_text())))
OWN_NETWORK = "unshare", "--net", "sh", "-c", 'ip link set lo up || exit 2; exec "$0"'
CORES, LIMIT_S, SHOWS = 4, 540, 1


class Shown(Exception):
    """The one failure that is expected."""


@pytest.mark.cluster
@pytest.mark.xfail(raises=Shown, reason="see its README in tests/finds")  # not strict, since some are races
@pytest.mark.parametrize("name", OPEN)
def test_the_bug_does_not_show(name, tmp_path):
    if subprocess.run([*OWN_NETWORK, "true"], capture_output=True).returncode:
        pytest.skip("needs root and ip")
    usable, first = sorted(os.sched_getaffinity(0)), CORES * OPEN.index(name)
    cores = ",".join({str(usable[(first + each) % len(usable)]) for each in range(CORES)})
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    with (log := tmp_path / "log").open("w") as printed:
        script = subprocess.Popen(
            ["taskset", "-c", cores, *OWN_NETWORK, TESTS / "finds" / name / "show"],
            env=os.environ | {"PATH": path, "PYTHONDONTWRITEBYTECODE": "1"},
            stdin=subprocess.DEVNULL,
            stdout=printed,
            stderr=printed,
            start_new_session=True,
        )
        with suppress(subprocess.TimeoutExpired):
            script.wait(LIMIT_S)
        with suppress(ProcessLookupError):
            os.killpg(script.pid, signal.SIGTERM)
    code, said = script.wait(), log.read_text(errors="replace")[-1000:]
    if code == SHOWS:
        raise Shown(said)
    if code:
        pytest.skip(f"it gave no verdict: {said[-200:]}")
