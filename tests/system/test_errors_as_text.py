"""A disk's error is known also once a library has made a text of it."""

import errno
import os
import shutil
from unittest.mock import Mock

import pytest

from turncoat.system.failures import errno_of


@pytest.mark.parametrize(("number", "found"), [(errno.ENOSPC,) * 2, (errno.EIO,) * 2, (errno.ENOENT, 0)])
def test_copytree_passes_a_disks_error_on(tmp_path, number, found):
    (tmp_path / "from").mkdir(), (tmp_path / "from/file").touch()
    failing = Mock(side_effect=OSError(number, os.strerror(number)))
    with pytest.raises(shutil.Error) as raised:
        shutil.copytree(tmp_path / "from", tmp_path / "to", copy_function=failing)
    assert errno_of(raised.value) == found
