"""Scratch folders go whatever modes a plug-in has left in them."""

import subprocess
import sys

AS_A_USER = """
import os, pathlib
from turncoat.system.scratch import TEMPORARY_NAME, tidy
os.seteuid(os.geteuid() or 65534)
root, kept = pathlib.Path(f"{TEMPORARY_NAME}{os.getuid()}"), pathlib.Path("kept")
(inner := root / "check/data/part").mkdir(parents=True), kept.mkdir(0o500)
(inner / "k").touch(), (inner / "link").symlink_to("../../../../kept")
inner.chmod(0), inner.parent.chmod(0o555)
tidy(root)
assert not os.listdir(root) and kept.stat().st_mode & 0o777 == 0o500
"""


def test_a_read_only_copy_is_tidied(tmp_path):
    tmp_path.chmod(0o777)
    subprocess.run([sys.executable, "-c", AS_A_USER], cwd=tmp_path, check=True)
