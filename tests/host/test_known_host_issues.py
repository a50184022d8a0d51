"""Known issues of a run's processes. Each test states what should hold, and fails today."""

import os
from pathlib import Path

from tests.host.test_backlog import logged
from tests.test_known_issues import holds, known
from turncoat.worker.adoptions import last_adopted


@known("a sync for each worker and step would compete with etcd's")
def test_a_workers_log_is_on_the_disk_up_to_its_last_step(tmp_path, monkeypatch):
    def sync(descriptor):
        if Path(f"/proc/self/fd/{descriptor}").samefile(log):
            synced.append(last_adopted(log))

    log, synced = tmp_path / "0.log", []
    monkeypatch.setattr(os, "fsync", sync)
    monkeypatch.setattr(os, "fdatasync", sync)
    assert logged(tmp_path, [0], [1, 2])[-1].step == 2
    holds(2 in synced)
