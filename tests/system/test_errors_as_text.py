"""A disk's error is known also once a library has made a text of it."""

import errno
import os
import shutil
import subprocess
import sys
from unittest.mock import Mock

import pytest

from tests.test_known_issues import holds, known
from turncoat.system.failures import errno_of


@pytest.mark.parametrize(("number", "found"), [(errno.ENOSPC,) * 2, (errno.EIO,) * 2, (errno.ENOENT, 0)])
def test_copytree_passes_a_disks_error_on(tmp_path, number, found):
    (tmp_path / "from").mkdir(), (tmp_path / "from/file").touch()
    failing = Mock(side_effect=OSError(number, os.strerror(number)))
    with pytest.raises(shutil.Error) as raised:
        shutil.copytree(tmp_path / "from", tmp_path / "to", copy_function=failing)
    assert errno_of(raised.value) == found


SAVES = """
import os, sqlite3, numpy, torch, safetensors.torch
from turncoat.system.failures import errno_of

rows = numpy.zeros(100_000, "f4")
for save in (
    lambda: numpy.save("f", rows),
    lambda: rows.tofile("f", sep=","),
    lambda: torch.save(torch.tensor(rows), "f"),
    lambda: torch.save(torch.tensor(rows), "f", _use_new_zipfile_serialization=False),
    lambda: safetensors.torch.save_file({"rows": torch.tensor(rows)}, "f"),
    lambda: sqlite3.connect("f").execute("create table a as select zeroblob(400000)"),
    lambda: [numpy.zeros(1 << 14, "f4").tofile("ballast"), torch.save(torch.zeros(3), "f")],
):
    try:
        save()
    except Exception as error:
        print(errno_of(error))
    for name in os.listdir():
        os.unlink(name)
"""


def on_a_small_disk(folder, source):
    script = 'mount -t tmpfs -o size=64k none "$0" && cd "$0" && ulimit -c 0 && "$@"'
    mount = ["unshare", "-Urm", "sh", "-c", script, folder]
    if subprocess.call([*mount, "true"]):
        pytest.skip("it needs a file system of its own")
    return subprocess.run([*mount, sys.executable, "-c", source], stdout=subprocess.PIPE, check=False)


def test_libraries_that_save_a_file_tell_of_a_full_disk(tmp_path):
    assert list(map(int, on_a_small_disk(tmp_path, SAVES).stdout.split())) == [errno.ENOSPC] * 7


@known("PyTorch aborts the process, which passes for the plug-in's crash")
def test_so_does_torchscript(tmp_path):
    done = on_a_small_disk(tmp_path, "import torch; torch.jit.script(torch.nn.Linear(300, 300)).save('f')")
    assert done.returncode
    holds(done.returncode == 1)  # of an exception
