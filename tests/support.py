"""Waiting for real processes, and reading what they printed."""

import time

import psutil

from turncoat.ledger.cluster import PORTS_PER_MACHINE, reserve_ports

PATIENCE_S = 120  # only a hang takes this long, even on a busy small computer
CONTEXT_CHARS, TRACEBACK_CHARS = 300, 4000


def eventually(condition, patience_s=PATIENCE_S):
    """The first true value of `condition()`."""
    deadline = time.monotonic() + patience_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"still false after {patience_s} s"
        time.sleep(0.02)
    return value


def alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def read_if_there(path):
    """For a file in a cluster's folder, which may have moved since it was listed."""
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""


def assert_no_traceback(printed, source="the output"):
    """Fails with the traceback in its message, since pytest explains no assertion outside a test file."""
    before, word, after = printed.partition("Traceback")
    assert not word, f"{source} has a traceback:\n{before[-CONTEXT_CHARS:]}{word}{after[:TRACEBACK_CHARS]}"


def spare_port(cluster):
    """A free one that may stand beside those of the cluster's machines."""
    while True:
        [port] = reserve_ports(1)
        if all(abs(port - machine.port) >= PORTS_PER_MACHINE for machine in cluster.machines):
            return port
