"""Guards of a host that the manual states, and that no run shows unless they fail."""

import mmap
import os

import numpy as np
import pytest

from tests.host.test_repeats import TRUE, Bench
from turncoat.host.audits import referees
from turncoat.spec.layout import Layout
from turncoat.worker.arena import Arena


def test_a_worker_cannot_write_its_hosts_memory_even_if_it_opens_it_anew():
    arena = Arena(Layout(4, 100))
    (kept := arena.take((8,), np.uint8))[:] = 7
    with open(f"/proc/self/fd/{arena.read_only_descriptor}", "r+b", buffering=0) as file:  # noqa: PTH123
        for change in (
            lambda: file.write(bytes(4096)),
            lambda: mmap.mmap(file.fileno(), 4096),
            lambda: os.ftruncate(file.fileno(), 0),
        ):
            with pytest.raises(PermissionError):
                change()
    assert (kept == 7).all()


def test_a_silent_referees_job_goes_to_another(monkeypatch):
    bench = Bench(monkeypatch)
    monkeypatch.setattr(referees.Child, "restart", lambda child: setattr(child, "pid", None))
    bench.dispute("audit")
    bench.now = 0.1
    bench.answer([TRUE])
    bench.dispute("audit", 1)
    [silent] = bench.asked
    while bench.asked == [silent]:
        bench.now += 0.01
        bench.referees.on_tick(0.0)
        assert bench.now < 0.1 + 20 * 0.1 + 0.05
    assert [each.pid != silent.pid for each in bench.asked] == [True]
    assert bench.answer([TRUE]) == 1 and bench.heard == [TRUE, TRUE] and not bench.failures
