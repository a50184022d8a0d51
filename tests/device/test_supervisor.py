"""How the supervisor watches a device process."""

import errno
import subprocess
from types import SimpleNamespace
from unittest.mock import Mock

import psutil

from tests.support import eventually
from turncoat.device.supervisor import Supervisor
from turncoat.system.watchdog import Watchdog


def test_it_sees_a_pause_without_opening_a_file(monkeypatch):
    """Its parent, which answers for a plug-in's files, may just be dying."""
    with subprocess.Popen(["sleep", "600"]) as process:
        try:
            (paused := psutil.Process(process.pid)).suspend()
            eventually(lambda: paused.status() == psutil.STATUS_STOPPED)
            child = SimpleNamespace(pid=process.pid, watchdog=Watchdog(), paused_s=0.0)
            with monkeypatch.context() as patch:
                patch.setattr("builtins.open", Mock(side_effect=OSError(errno.ENOSYS, "nobody answers")))
                for _ in range(2):
                    Supervisor._look(SimpleNamespace(_children=[child]), 0, 0.5)
            assert child.paused_s == 1
        finally:
            process.kill()
