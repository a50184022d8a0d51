"""Stores a large array once for all of a user's runs on one file system.

Their files are hard links, so each run's folder is whole, and the space is free once the last run is deleted.
The user's cache holds only signposts to the copies, by hash. None is trusted: a linked file is hashed.
"""

import io
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from hashlib import file_digest
from pathlib import Path

import numpy as np
from blake3 import blake3
from platformdirs import user_cache_path

from turncoat.system.files import FolderBusy, lock_folder
from turncoat.system.room import require_disk
from turncoat.system.watchdog import note_progress
from turncoat.training.data.names import Array, blocks_of

SLOWEST_BYTES_PER_S = 20e6  # of another run that is writing the same array. A slower one is not waited for
LEAST_WAIT_S = 10.0


def write_once(path: Path, array: Array) -> None:
    """As a .npy file. The array may be larger than memory."""
    digest = blake3()
    for part in _parts(array):
        digest.update(part)
    signposts = _signposts(digest.digest())
    path.parent.mkdir(parents=True, exist_ok=True)
    with ExitStack() as held:
        if not _link(path, signposts):
            _await_turn(held, signposts, LEAST_WAIT_S + array.nbytes / SLOWEST_BYTES_PER_S)
            if not _link(path, signposts):
                require_disk(path.parent, array.nbytes)
                with path.open("xb") as file:
                    file.writelines(_parts(array))
        note_copy(path, digest.digest())


def note_copy(path: Path, digest: bytes) -> None:
    """Call it again once the file has moved. Only a file of `write_once` gets a signpost."""
    with suppress(OSError):
        place = path.resolve()
        (_signposts(digest) / blake3(os.fsencode(place)).hexdigest(16)).symlink_to(place)


def _signposts(digest: bytes) -> Path:
    return user_cache_path("turncoat") / "copies" / digest.hex()


def _parts(array: Array) -> Iterator[bytes]:
    described = np.lib.format.header_data_from_array_1_0(array) | {"fortran_order": False}
    np.lib.format.write_array_header_1_0(header := io.BytesIO(), described)
    yield header.getvalue()
    for block in blocks_of(array):
        note_progress()
        yield block.tobytes()


def _await_turn(held: ExitStack, signposts: Path, most_s: float) -> None:
    """Or the cells of a sweep, which start together, would each write a copy."""
    deadline = time.monotonic() + most_s
    with suppress(OSError):  # as in a job's sandbox. A node stores equal files once by itself
        signposts.mkdir(parents=True, exist_ok=True)
        while time.monotonic() < deadline:
            note_progress()
            with suppress(FolderBusy):
                return held.enter_context(lock_folder(signposts))


def _link(path: Path, signposts: Path) -> bool:
    known: list[Path] = []
    with suppress(OSError):
        known += signposts.glob("[!.]*")
    for signpost in known:
        with suppress(OSError):  # as on another file system
            if signpost.is_file():
                path.hardlink_to(signpost.resolve())
                with path.open("rb") as file:
                    if file_digest(file, blake3).hexdigest() == signposts.name:  # type: ignore[type-var]
                        return True
            signpost.unlink()
        path.unlink(missing_ok=True)
    return False
