"""The hash that a check gave a job's examples. Receipts up to 0.6.0 lack it, but the job's files tell."""

import io

import msgspec
from blake3 import blake3

from turncoat.bundle.identity import EXAMPLE_FILES, shown
from turncoat.protocol.manifest import Manifest
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.job import Job
from turncoat.queue.submission import CHECKED_FILE, Submission
from turncoat.training.stored import MAX_HEADER_BYTES, read_header

BLOCK_BYTES = 1 << 20


def examples_of(jobs: list[Job], files: JobFiles) -> list[str]:
    """For jobs of one submission that has such hashes."""
    checked: list[str] = []
    if waiting := next((job for job in jobs if job.bundle is None), None):
        sent = msgspec.json.decode(files.need(waiting.package).read_bytes(), type=Submission)
        checked = msgspec.json.decode(sent.files[CHECKED_FILE], type=list[str])
    known: dict[tuple[str, ...], str] = {}

    def stored(bundle: str) -> str:
        manifest = msgspec.json.decode(files.need(bundle).read_bytes(), type=Manifest)
        arrays = tuple(manifest.files[name].hex() for name in EXAMPLE_FILES if name in manifest.files)
        if not (manifest.examples or arrays in known):
            known[arrays] = _hash_of_values(arrays, files)
        return manifest.examples or known[arrays]

    return [stored(it.bundle) if it.bundle else checked[int(it.id) - int(it.submission)] for it in jobs]


def _hash_of_values(arrays: tuple[str, ...], files: JobFiles) -> str:
    digest = blake3()
    for name in arrays:
        with files.need(name).open("rb") as file:
            read_header(header := io.BytesIO(file.read(MAX_HEADER_BYTES)))
            file.seek(header.tell())
            while block := file.read(BLOCK_BYTES):
                digest.update(block)
    return shown(digest.digest())
