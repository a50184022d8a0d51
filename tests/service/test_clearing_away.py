"""A node that dies while it deletes a host's folder still knows the rest for its own."""

import os
from contextlib import suppress
from itertools import count
from types import SimpleNamespace

from turncoat.launch.machine import Machine
from turncoat.queue.files.own_folders import is_of_a_job


def test_a_half_deleted_folder_is_still_a_jobs(tmp_path, monkeypatch):
    def unlink(*arguments, usual=os.unlink, **options):
        usual(*arguments, **options)
        if next(unlinked) == dies_at:
            raise KeyboardInterrupt

    folder, names = tmp_path / "1-0123abcd", ("bundle/manifest.json", "bundle/x.npy", "parents-1/0", "note")
    machine = SimpleNamespace(_hosts={}, host_folder=lambda _: folder)
    for dies_at in range(len(names) + 1):
        for name in names:
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).touch()
        with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
            unlinked = count()
            patch.setattr(os, "unlink", unlink)
            Machine.forget(machine, folder.name)
        assert is_of_a_job(folder) == (dies_at < len(names))
        Machine.forget(machine, folder.name)
        assert not folder.exists()
