"""Only a step on which a host crashes again and again ends the run."""

import pytest

from turncoat.host.health.crash_loop import CRASH_FILE, MAX_CRASHES, CrashLoop

SEGFAULT = "was killed by signal 11"


def verdicts(folder, lives):
    for head, works, crash in lives:
        loop = CrashLoop(folder)
        yield loop.on_head(head)
        if works:
            loop.on_work()
        if crash:
            (folder / CRASH_FILE).write_text(crash)


@pytest.mark.parametrize(
    "crash",
    [
        SEGFAULT,
        "exited with code 1 (FileNotFoundError: [Errno 2] No such file or directory: 'table')",
        "exited with code 1 (PermissionError: [Errno 13] Permission denied: 'table')",
    ],
)
def test_crashes_on_one_step_end_the_run(tmp_path, crash):
    *before, last = verdicts(tmp_path, [(9, True, crash)] * (MAX_CRASHES + 1))
    assert not any(before) and "step 10" in last and crash in last


@pytest.mark.parametrize(
    "lives",
    [
        [(9, True, None)] * 20,
        [(9, False, SEGFAULT)] * 20,
        [(head, True, SEGFAULT) for head in range(20)],
        [(9, True, "exited with code 70 (OSError: [Errno 28] No space left on device)")] * 20,
    ],
    ids=["killed", "before any work", "the run goes on", "a full disk"],
)
def test_other_deaths_do_not(tmp_path, lives):
    assert not any(verdicts(tmp_path, lives))


@pytest.mark.parametrize(
    "words",
    [
        "OSError: [Errno 122] Disk quota exceeded",
        "FileNotFoundError: [Errno 2] No usable temporary directory found in ['/tmp']",
        "OSError: [Errno 30] Read-only file system",
        "PermissionError: [Errno 13] Permission denied: 'steps'",
        "OSError: [Errno 5] Input/output error",
        "OSError: [Errno 12] Cannot allocate memory",
        "OSError: [Errno 24] Too many open files",
        "OSError: [Errno 98] Address already in use",
        "socket.gaierror: [Errno -3] Temporary failure in name resolution",
    ],
)
def test_an_error_of_the_machine_ends_nothing(tmp_path, words):
    assert not any(verdicts(tmp_path, [(9, True, f"exited with code 70 ({words})")] * 20))


@pytest.mark.xfail(strict=True, reason="nothing tells a plug-in's lost peer from the host's")
def test_a_plug_in_that_exits_for_a_refused_connection_ends_the_run(tmp_path):
    crash = "exited with code 1 (ConnectionRefusedError: [Errno 111] Connection refused)"
    assert any(verdicts(tmp_path, [(9, True, crash)] * 20))
