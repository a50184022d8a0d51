"""Flushing a plug-in's open files raises nothing that the plug-in itself would not meet."""

import subprocess
import sys

from tests.test_known_issues import holds, known

NOTING = """
import gzip, os, sys
from turncoat.spec.frozen.open_logs import flush_written_files, note_written_files
note_written_files()
{}
flush_written_files()
os._exit(0)
"""


def test_a_closed_pipe_and_a_full_disk_keep_no_other_log_from_its_lines(tmp_path):
    lines = """
reading, writing = os.pipe()
os.close(reading)
logs = [open(writing, "w"), open("/dev/full", "w"), open(sys.argv[1], "w")]
for log in logs: log.write("line")
"""
    subprocess.run([sys.executable, "-c", NOTING.format(lines), tmp_path / "log"], check=True)
    assert (tmp_path / "log").read_text() == "line"


@known("only the file beneath the compressor is flushed")
def test_a_compressed_log_has_its_lines(tmp_path):
    lines = "(log := gzip.open(sys.argv[1], 'wt', compresslevel=0)).write('a whole line')"
    subprocess.run([sys.executable, "-c", NOTING.format(lines), tmp_path / "log"], check=True)
    holds(b"a whole line" in (tmp_path / "log").read_bytes())
