"""A plug-in's open files are whole after each call. Flushing raises nothing that it would not meet."""

import bz2
import gzip
import lzma
import subprocess
import sys
import zipfile

import pytest

from tests.test_known_issues import holds, known

NOTING = """
import bz2, ctypes, gzip, io, lzma, os, sys, zipfile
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


def test_a_compressed_log_has_its_lines(tmp_path):
    lines = "(log := gzip.open(sys.argv[1], 'wt', compresslevel=0)).write('a whole line')"
    subprocess.run([sys.executable, "-c", NOTING.format(lines), tmp_path / "log"], check=True)
    assert b"a whole line" in (tmp_path / "log").read_bytes()


THREE_CALLS = """
log = {}
flush_written_files()
log.write("first\\n" * 5000)
log.flush()
flush_written_files()
flush_written_files()
if not os.fork():
    log.write("of a fork\\n")
    flush_written_files()
    os._exit(0)
os.wait()
log.write("last\\n")
{}
"""


@pytest.mark.parametrize("ending", ["", "log.close()", "flush_written_files(); log.close()"])
@pytest.mark.parametrize(
    ("name", "opening", "decode"),
    [
        ("log.gz", "gzip.open(sys.argv[1], 'at')", gzip.decompress),
        ("log.gz", "gzip.open(open(sys.argv[1], 'wb'), 'wt')", gzip.decompress),
        ("log.bz2", "bz2.open(sys.argv[1], 'at')", bz2.decompress),
        ("log.xz", "lzma.open(sys.argv[1], 'wt')", lzma.decompress),
        ("log", "io.TextIOWrapper(open(sys.argv[1], 'ab'))", bytes),
    ],
)
def test_a_wrapped_log_can_be_read_to_its_end(tmp_path, name, opening, decode, ending):
    lines = THREE_CALLS.format(opening, ending)
    subprocess.run([sys.executable, "-c", NOTING.format(lines), tmp_path / name], check=True)
    assert decode((tmp_path / name).read_bytes()) == b"first\n" * 5000 + b"of a fork\nlast\n"


@pytest.mark.parametrize("module", [gzip, bz2, lzma])
def test_forks_that_write_at_once_spoil_no_stream(tmp_path, module):
    lines = f"""
log = {module.__name__}.open(sys.argv[1], "at")
flush_written_files()
for fork in range(4):
    if not os.fork():
        for call in range(100):
            print(fork, call, file=log, flush=call % 2)
            flush_written_files()
            os.sched_yield()
        os._exit(0)
for _ in range(4): os.wait()
"""
    subprocess.run([sys.executable, "-c", NOTING.format(lines), tmp_path / "log.xz"], check=True)
    found = module.decompress((tmp_path / "log.xz").read_bytes()).decode().splitlines()
    assert sorted(found) == sorted(f"{fork} {call}" for fork in range(4) for call in range(100))


def test_what_is_compressed_in_memory_keeps_its_bytes(tmp_path):
    lines = """
log, packed = open(sys.argv[1], "wb"), io.BytesIO()
(packer := bz2.open(packed, "wb")).write(b"a")
flush_written_files()
packer.write(b"b")
packer.close()
log.write(packed.getvalue())
"""
    subprocess.run([sys.executable, "-c", NOTING.format(lines), tmp_path / "log"], check=True)
    assert (tmp_path / "log").read_bytes() == bz2.compress(b"ab")


def test_a_log_of_native_code_has_its_lines(tmp_path):
    lines = """
(libc := ctypes.CDLL(None)).fopen.restype = ctypes.c_void_p
libc.fputs(b"line", ctypes.c_void_p(libc.fopen(sys.argv[1].encode(), b"a")))
"""
    subprocess.run([sys.executable, "-c", NOTING.format(lines), tmp_path / "log"], check=True)
    assert (tmp_path / "log").read_text() == "line"


@known("only closing it writes its index")
def test_an_archive_that_stays_open_can_be_read(tmp_path):
    lines = "(log := zipfile.ZipFile(sys.argv[1], 'w')).writestr('name', 'line')"
    subprocess.run([sys.executable, "-c", NOTING.format(lines), tmp_path / "log"], check=True)
    holds(zipfile.is_zipfile(tmp_path / "log"))
