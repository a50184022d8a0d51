"""What a job's plug-ins wrote in its relative `outputs`, on the way from its machines to whoever fetches it.

Each process of a plug-in has its own folder below `scratch/`. A host's is set aside with its logs. As the job
closes, each machine packs what it has into one blob, which becomes one of the job's results. The job's code
chose every name there, so no link is followed.
"""

import os
import tarfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from turncoat.queue.errors import NotNow
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.files.peers import Peers, Silent
from turncoat.queue.job import Job
from turncoat.results.files import BUNDLE
from turncoat.spec.frozen.boundary import SCRATCH
from turncoat.spec.frozen.index import FOLDER, read_index
from turncoat.system.scratch import written_in

OUTPUTS = "outputs"  # in a fetched run
MOST_BYTES = 256 << 20  # of one job on one machine
PACK_S = 60.0


class Packed(Struct):
    blob: str = ""  # none if there is no file
    is_whole: bool = True


class Gathered(NamedTuple):
    results: dict[str, str]  # each with its blob, which is then here
    cut: set[int]  # machines that had too much
    silent: dict[int, str]  # and those that have handed nothing over, with why


def is_pack(result: str) -> bool:
    return result.startswith(f"{OUTPUTS}-")


def set_aside(host_folder: Path, logs: Path) -> None:
    with suppress(FileNotFoundError):
        (host_folder / SCRATCH).rename(logs / f"{SCRATCH}-{os.urandom(4).hex()}")


def pack(job_files: JobFiles, job: Job, machine: int) -> Packed:
    """This machine's, once its host has gone."""
    disk = job_files.folder.parent
    if (disk / "runs" / job.run).exists():
        raise NotNow("its host has yet to end")
    places = [*(disk / "logs" / job.run).glob(f"{SCRATCH}-*"), job_files.live_folder(job.run) / SCRATCH]
    processes = [each for place in filter(_is_folder, places) for each in filter(_is_folder, place.iterdir())]
    if not (processes and (frozen := read_index(job_files.complete_for_pages(job) / BUNDLE / FOLDER))):
        return Packed()
    room_bytes, is_whole = MOST_BYTES, True
    with job_files.blobs.scratch() as scratch:
        with tarfile.open(scratch / OUTPUTS, "w", dereference=True) as archive:
            for process in sorted(processes):
                for place, file in sorted(written_in(process).items()):
                    if not frozen.is_output(place):
                        continue
                    if (size := tarfile.RECORDSIZE + Path(file).stat().st_size) > room_bytes:
                        is_whole = False
                        continue
                    name = place.removeprefix(f"{frozen.folder}/").lstrip("/")
                    archive.add(file, f"{OUTPUTS}/{machine}/{process.name}/{name}")
                    room_bytes -= size
        return Packed(job_files.blobs.adopt(scratch / OUTPUTS) if room_bytes < MOST_BYTES else "", is_whole)


def gather(job_files: JobFiles, peers: Peers, job: Job, machines: list[int]) -> Gathered:
    found = Gathered({}, set(), {})
    for machine in machines:
        try:
            with peers.ask(machine, "POST", f"outputs/{job.id}", work_s=PACK_S) as answer:
                packed = msgspec.json.decode(answer.read(), type=Packed)
            if packed.blob:
                job_files.need(packed.blob, [machine])
                found.results[f"{OUTPUTS}-{machine}.tar"] = packed.blob
            found.cut.update([] if packed.is_whole else [machine])
        except (Silent, NotNow) as error:
            found.silent[machine] = str(error)
    return found


def files_in(packed: Path) -> Iterator[tuple[Path, bytes]]:
    with tarfile.open(packed) as archive:
        for member in archive:
            if contents := archive.extractfile(member):
                yield Path(member.name), contents.read()


def _is_folder(path: Path) -> bool:
    return path.is_dir() and not path.is_symlink()
