"""A `load` that is killed may have left half a cache, which no silent second try may read."""

import errno
import fcntl
import os
import shutil
import stat

import pytest

from tests.lab.small_runs import simulated
from tests.plugins.files import write
from tests.plugins.test_frozen_folder import HERE
from turncoat.bundle.loaded import turn_in
from turncoat.process.clean_process import Killed
from turncoat.spec import SpecError

CACHING = """
def load():
    if not (cache := HERE / "cache").exists():
        with cache.open("w") as file:
            print(*range(100), file=file, flush=True)
            if os.readlink(f"/proc/self/fd/{file.fileno()}") == str(cache):  # and not a check's shadow
                os.kill(os.getpid(), 9)
            print(*range(100), file=file)
    y = np.array(cache.read_text().split(), int) % 2
    return dict(x=np.eye(2)[y], y=y)
"""


def test_a_simulation_does_not_begin_again_after_it(tmp_path):
    with pytest.raises(Killed, match="half a file"):
        simulated(tmp_path, cores=1, workers=4, steps=1, data={"file": write(tmp_path, "e", CACHING, HERE)})
    assert len((tmp_path / "cache").read_text().split()) == 100


IN_PARTS = """
def load():
    if not (cache := HERE.parent / "far/cache").exists():
        cache.mkdir(parents=True)
        for part in "ab":
            with (cache / part).open("w") as file:
                print(*range(100), file=file, flush=True)
                is_real = os.readlink(f"/proc/self/fd/{file.fileno()}") == str(cache / part)
            if is_real and (HERE.parent / "kill").exists():
                os.kill(os.getpid(), 9)
    y = np.array([it for part in cache.iterdir() for it in part.read_text().split()], int) % 2
    assert len(y) == 200
    return dict(x=np.eye(2)[y], y=y)
"""


@pytest.mark.parametrize("outputs", [[], ["../far"]])
def test_no_later_command_reads_it_until_it_is_deleted(tmp_path, outputs):
    def simulate():
        return simulated(
            project,
            outputs=outputs,
            cores=1,
            workers=4,
            steps=1,
            data={"file": write(project, "e", IN_PARTS, HERE)},
        )

    (project := tmp_path / "project").mkdir()
    (tmp_path / "kill").touch()
    with pytest.raises(Killed):
        simulate()
    (tmp_path / "kill").unlink()
    for _ in range(2):
        with pytest.raises(SpecError, match=f"left {tmp_path}/far half written"):
            simulate()
    shutil.rmtree(tmp_path / "far")
    simulate()
    assert sorted(part.name for part in (tmp_path / "far/cache").iterdir()) == ["a", "b"]


def test_loads_take_turns_where_a_folder_cannot_be_locked(tmp_path, monkeypatch):
    def as_on_nfs(descriptor, kind, flock=fcntl.flock):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(errno.EBADF, "only a file that is open for writing")
        try:
            flock(descriptor, kind | fcntl.LOCK_NB)
        except BlockingIOError:
            waits.append(kind)

    waits = []
    monkeypatch.setattr(fcntl, "flock", as_on_nfs)
    with turn_in(str(tmp_path), is_alone=True), turn_in(str(tmp_path), is_alone=False):
        assert waits == [fcntl.LOCK_SH]
