"""Events that a full disk refuses are written, in order, once it has room."""

import errno
import os
import resource
import signal

import pytest

from turncoat.results import events
from turncoat.results.events import Event, log_event, read_events
from turncoat.system.processes import fork


@pytest.mark.parametrize("missing_bytes", [1, 2, 30, None])
def test_none_is_lost_or_repeated_wherever_the_room_ends(tmp_path, missing_bytes):
    """A limit on the size of files cuts a write short, as a full disk does."""

    def log():
        log_event(tmp_path, logged[0])
        size = (tmp_path / events.FILE_NAME).stat().st_size
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        events.FULL = (errno.ENOSPC, errno.EFBIG)
        resource.setrlimit(resource.RLIMIT_FSIZE, (2 * size - (missing_bytes or size), before[1]))
        for event in logged[1:3]:
            log_event(tmp_path, event)
        resource.setrlimit(resource.RLIMIT_FSIZE, before)
        log_event(tmp_path, logged[3])

    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    logged = [Event(time=1.0, kind="leader", step=step) for step in range(4)]
    assert os.waitpid(fork(log), 0)[1] == 0
    assert read_events(tmp_path) == logged
