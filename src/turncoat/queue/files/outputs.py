"""What a job's plug-ins wrote in its relative `outputs`, as the keepers store it.

Each machine has one *pack* among the job's results: a compressed tar stream without an end, so that a later
hand-over only appends. It is made in memory, since the outputs may have filled the disk. The job's code chose
every name there, so no link is followed.
"""

import gzip
import io
import os
import tarfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3
from msgspec.structs import replace

from turncoat.queue.errors import OUTPUTS_LACK
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.job import Job, Loss

OUTPUTS = "outputs"  # in a fetched run
MOST_BYTES, MOST_FILES = 256 << 20, 1_000_000  # of one job from one machine
_AWAY = "whatever is still on {}"
_LOSSES: dict[Loss, str] = {
    "wiped": "whatever was on the lost disk of {}",
    "cut": f"what is beyond {MOST_BYTES >> 20} MiB or {MOST_FILES:,} files on {{}}",
    "unreadable": "files that cannot be read on {}",
    "crashed": "any writes that a crash has undone on {}",
}


class Pack(NamedTuple):
    machine: int
    before: str | None  # the blob that it goes on from
    blobs: list[bytes]  # its own contents, unless it adds nothing
    size: tuple[int, int]  # the bytes and the number of all its files
    losses: set[Loss]

    def added_to(self, job: Job) -> Job:
        if self.blobs:
            results = job.results | {_name_of(self.machine): blake3(self.blobs[0]).hexdigest()}
            job = replace(job, results=results, outputs_size=job.outputs_size | {self.machine: self.size})
        lost = {each: tuple(sorted({*job.outputs_lost.get(each, ()), self.machine})) for each in self.losses}
        return replace(job, outputs_lost=job.outputs_lost | lost)

    def follows(self, job: Job) -> bool:
        return job.results.get(_name_of(self.machine)) == self.before


def is_pack(result: str) -> bool:
    return result.startswith(f"{OUTPUTS}-")


def beyond_limit(job: Job, machine: int, files: Iterable[tuple[str, str]]) -> set[str]:
    """Those for which that machine's pack has no room."""
    (size, count), beyond = job.outputs_size.get(machine, (0, 0)), set()
    for _, file in files:
        if (more := size + os.lstat(file).st_size) > MOST_BYTES or count == MOST_FILES:
            beyond.add(file)
        else:
            size, count = more, count + 1
    return beyond


def pack(job_files: JobFiles, job: Job, machine: int, files: list[tuple[str, str]]) -> Pack:
    """That machine's, with these files too. Each comes with its name, as `/PROCESS/PATH`."""
    before, losses = job.results.get(_name_of(machine)), set[Loss]()
    beyond = beyond_limit(job, machine, files)
    size, count = first = job.outputs_size.get(machine, (0, 0))
    with io.BytesIO(job_files.read(before) if before and files else b"") as packed:
        packed.seek(0, os.SEEK_END)
        with gzip.GzipFile(fileobj=packed, mode="wb", compresslevel=1, mtime=0) as archive:
            for name, file in files:
                if file in beyond:
                    losses.add("cut")
                    continue
                try:
                    data = Path(file).read_bytes()
                except PermissionError:
                    losses.add("unreadable")
                    continue
                member = tarfile.TarInfo(f"{OUTPUTS}/{machine}{name}")
                member.size = len(data)
                archive.writelines([member.tobuf(), data, bytes(-len(data) % tarfile.BLOCKSIZE)])
                size, count = size + len(data), count + 1
        blobs = [packed.getvalue()] if (size, count) != first else []
    return Pack(machine, before, blobs, (size, count), losses)


def files_in(packed: Path) -> Iterator[tuple[Path, bytes]]:
    with tarfile.open(packed) as archive:
        while member := archive.next():
            if contents := archive.extractfile(member):
                yield Path(member.name), contents.read()
            archive.members.clear()  # type: ignore[attr-defined]


def lack_of(job: Job) -> str:
    """For a job that closes or has closed. Empty if its outputs are whole."""
    lacks = [(_AWAY, sorted({*job.outputs_due.values()}))]
    lacks += [(text, [*job.outputs_lost.get(loss, ())]) for loss, text in _LOSSES.items()]
    said = [
        text.format(f"machine{'s' * (len(machines) > 1)} {', '.join(map(str, machines))}")
        for text, machines in lacks
        if machines
    ]
    return f"{OUTPUTS_LACK} {', and '.join(said)}" if said else ""


def with_lack(reason: str, job: Job) -> str:
    return "; ".join(filter(None, [reason, lack_of(job)]))


def _name_of(machine: int) -> str:
    return f"{OUTPUTS}-{machine}.tar.gz"
