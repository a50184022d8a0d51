"""A plug-in's open files are flushed after each call. That harms none, and raises nothing."""

import bz2
import lzma
import random
import subprocess
import sys
import zipfile
import zlib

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


@known("only the file beneath it is flushed")
@pytest.mark.parametrize(
    "opening",
    [
        "gzip.open(sys.argv[1], 'wt', compresslevel=0)",
        "io.TextIOWrapper(io.BufferedWriter(gzip.open(sys.argv[1], 'ab', compresslevel=0)))",
        "io.TextIOWrapper(open(sys.argv[1], 'ab'))",
    ],
)
def test_a_compressed_or_wrapped_log_has_its_lines(tmp_path, opening):
    lines = f"(log := {opening}).write('a whole line')"
    subprocess.run([sys.executable, "-c", NOTING.format(lines), tmp_path / "log"], check=True)
    holds(b"a whole line" in (tmp_path / "log").read_bytes())


@pytest.mark.parametrize(
    ("module", "stream"),
    [("gzip", zlib.decompressobj(31)), ("bz2", bz2.BZ2Decompressor()), ("lzma", lzma.LZMADecompressor())],
)
def test_a_file_that_is_closed_in_a_later_call_is_one_stream(tmp_path, module, stream):
    lines = f"""
with {module}.open(sys.argv[1], "wb") as log:
    for call in range(3):
        log.write(b"a")
        flush_written_files()
"""
    subprocess.run([sys.executable, "-c", NOTING.format(lines), tmp_path / "log.xz"], check=True)
    assert stream.decompress((tmp_path / "log.xz").read_bytes()) == b"aaa" and stream.eof


def test_a_file_that_a_thread_is_saving_stays_whole(tmp_path):
    lines = """
import random, threading
def save():
    with gzip.open(sys.argv[1], "wb") as file:
        for part in range(20):
            file.write(random.Random(part).randbytes(100_000))
(saver := threading.Thread(target=save)).start()
while saver.is_alive():
    flush_written_files()
"""
    subprocess.run([sys.executable, "-c", NOTING.format(lines), tmp_path / "log"], check=True)
    saved = b"".join(random.Random(part).randbytes(100_000) for part in range(20))
    assert zlib.decompress((tmp_path / "log").read_bytes(), 31) == saved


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
