"""Turncoat runs under a Python that was built on an old system, as conda-forge's is."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from turncoat.system import linux

LACKING = re.compile(
    r"\b(os\.(memfd_create|pidfd_open|copy_file_range|MFD_|RWF_|P_PIDFD)|fcntl\.F_\w*SEAL|signal\.pidfd_"
    r"|socket\.TCP_NOTSENT_LOWAT|mmap\.MADV_FREE|select\.EPOLLEXCLUSIVE)"
)


def test_the_source_uses_nothing_that_such_a_python_lacks():
    sources = Path(linux.__file__).parents[1].rglob("*.py")
    assert [path.name for path in sources if LACKING.search(path.read_text())] == []


def test_a_process_is_signalled_by_its_descriptor_until_it_is_gone():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
        linux.pidfd_send_signal(pidfd := linux.pidfd_open(child.pid), signal.SIGKILL)
        assert child.wait() == -signal.SIGKILL
    with pytest.raises(ProcessLookupError):
        linux.pidfd_send_signal(pidfd, signal.SIGKILL)
    for descriptor in (pidfd, linux.memory_file("some")):
        assert not os.get_inheritable(descriptor)
        os.close(descriptor)
