"""What the processes of a job are kept from."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import psutil
from platformdirs import user_cache_path

from turncoat.ledger.cluster import FILE_NAME as CLUSTER_FILE
from turncoat.ledger.network.link_priority import LOCK_FILE
from turncoat.ledger.trust.keys import KEYS_FOLDER, TOKEN_FILE
from turncoat.spec.flaws import EDITION
from turncoat.system.files import write_atomically
from turncoat.system.glance import glance
from turncoat.system.installation import HARMLESS_DEVICES, gpu_files, python_folders, secrets_folders
from turncoat.system.sandbox import Sandbox, temporary_folders

MARKER_FILE = "machine.json"
SHOWN_FOLDER = "for-hosts"  # in a machine's folder
DEVICES = Path("/dev")  # where root could read whole disks
LAST_UNBOUND_EDITION = 13  # such a job may write anywhere, as its plug-ins did when it was taken


def for_a_job(
    cluster_file: Path, disk: Path, folder: Path, edition: int = EDITION, blobs: Iterable[Path] = ()
) -> Sandbox:
    """It writes only its `folder`, and reads nothing else of the cluster's or a machine's but its `blobs`."""
    hidden, clusters = [disk], {cluster_file.parent, cluster_file.resolve().parent}
    for beside in clusters:
        hidden += [beside / KEYS_FOLDER, beside / TOKEN_FILE, beside / "machines", *beside.glob("*.log")]
    hidden += [link for each in hidden for link in _links_in(each)]
    hidden += [*_machines_beside(disk), *_runs_secrets(), DEVICES]
    with suppress(OSError):
        (disk / LOCK_FILE).touch()
    own, installed = (
        [folder, disk / LOCK_FILE, *HARMLESS_DEVICES, *gpu_files()],
        [*python_folders(), user_cache_path("turncoat")],
    )
    readable = [*installed, disk / SHOWN_FOLDER, *blobs]
    if edition <= LAST_UNBOUND_EDITION:
        return Sandbox(hidden, [*own, *readable, *temporary_folders()], labelled=[folder])
    return Sandbox(hidden, readable, own, [*installed, *clusters])


def show_cluster_file(cluster_file: Path, disk: Path) -> Path:
    """A copy that can be read in a sandbox, unlike a file that takes the place of the original."""
    shown = disk / SHOWN_FOLDER / CLUSTER_FILE
    try:
        contents = cluster_file.read_bytes()
        if not shown.exists() or shown.read_bytes() != contents:
            shown.parent.mkdir(exist_ok=True)
            write_atomically(shown, contents, durable=False)
    except OSError:
        with suppress(OSError):  # without one, a process goes by the machines that it was started with
            shown.unlink()
    return shown


def _runs_secrets() -> list[Path]:
    """Also the folder that a first run would make."""
    folders = list(secrets_folders())
    to_be = [folder for folder in folders if _can_be_written(folder)][:1]
    return [*to_be, *(folder for folder in folders if os.access(folder, os.F_OK))]


def _can_be_written(folder: Path) -> bool:
    return os.access(next(each for each in (folder, *folder.parents) if os.access(each, os.F_OK)), os.W_OK)


def _machines_beside(disk: Path) -> list[Path]:
    mounts = {each.mountpoint for each in psutil.disk_partitions(all=True)}
    entries = _entries(disk.parent.resolve())
    far = [Path(entry) for entry in entries if entry.is_symlink() or entry.path in mounts]
    near = set(map(Path, entries)).difference(far)
    return [*(path for folder in near for path in _machine_in(folder)), *glance(_machine_in, far)]


def _machine_in(folder: Path) -> list[Path]:
    return [folder, *_links_in(folder)] if os.access(folder / MARKER_FILE, os.F_OK) else []


def _links_in(folder: Path) -> list[Path]:
    """They lead to its other disks."""
    return [Path(entry) for entry in _entries(folder) if entry.is_symlink()]


def _entries(folder: Path) -> list[os.DirEntry[str]]:
    with suppress(OSError):
        return list(os.scandir(folder))
    return []
