"""What the processes of a job are kept from."""

import os
import sys
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from platformdirs import user_cache_path

from turncoat.launch.pinned_files import watch_pinned
from turncoat.launch.resolver_files import watch_resolver
from turncoat.ledger.cluster import FILE_NAME as CLUSTER_FILE
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.network.link_priority import LOCK_FILE
from turncoat.ledger.trust.keys import KEYS_FOLDER, TOKEN_FILE
from turncoat.spec.flaws import EDITION
from turncoat.system.files import write_atomically
from turncoat.system.glance import glance
from turncoat.system.hung_mounts import first_on_the_way, hung_mounts, mount_points, within_reach
from turncoat.system.installation import (
    HARMLESS_DEVICES,
    gpu_files,
    python_folders,
    secrets_folders,
    users_folders,
)
from turncoat.system.sandbox import SHARED_MEMORY, Sandbox, temporary_folders

MARKER_FILE = "machine.json"
SHOWN_FOLDER = "for-hosts"  # in a machine's folder
DEVICES = Path("/dev")  # where root could read whole disks
MOST_NAMED = 200
LAST_UNBOUND_EDITION = 13  # such a job may write anywhere, as its plug-ins did when it was taken
LAST_SHARING_EDITION = 69  # and such a one in all temporary folders


def for_a_job(
    cluster_file: Path, disk: Path, folder: Path, edition: int = EDITION, blobs: Iterable[Path] = ()
) -> Sandbox:
    """It writes only its `folder`, and reads nothing else of the cluster's or a machine's but its `blobs`."""
    hidden, clusters = [disk], {cluster_file.parent, cluster_file.resolve().parent}
    for beside in clusters:
        hidden += [beside / KEYS_FOLDER, beside / TOKEN_FILE, beside / "machines", *beside.glob("*.log")]
    hidden += [link for each in hidden for link in _links_in(each)]
    hung = _hung_and_unneeded([cluster_file, disk]) if edition > LAST_UNBOUND_EDITION else []
    hidden += [*_machines_beside(disk), *_runs_secrets(hung), *hung, DEVICES]
    with suppress(OSError):
        (disk / LOCK_FILE).touch()
    own, installed = (
        [folder, disk / LOCK_FILE, *HARMLESS_DEVICES, *gpu_files()],
        within_reach([*python_folders(), user_cache_path("turncoat")], hung),
    )
    readable = [*installed, disk / SHOWN_FOLDER, *blobs]
    if edition <= LAST_UNBOUND_EDITION:
        return Sandbox(hidden, [*own, *readable, *temporary_folders()], labelled=[folder])
    temporary = [SHARED_MEMORY] if edition > LAST_SHARING_EDITION else None
    return Sandbox(hidden, readable, own, [*installed, *clusters], hung=hung, temporary=temporary)


def knowing(sandbox: Sandbox, named: Iterable[Path]) -> Sandbox:
    """A rule needs a name. In a folder that cannot be listed, the paths that a job has `named` give some."""
    if not (unlisted := set(filter(_is_unlistable, sandbox.split_folders()))):
        return sandbox
    paths = glance(_real, list(dict.fromkeys(named))[:MOST_NAMED])
    entries = {each for path in paths for each in (path, *path.parents) if each.parent in unlisted}
    return replace(
        sandbox, known=[entry for entry in entries if entry.suffix != ".log" and not _machine_in(entry)]
    )


def _is_unlistable(folder: Path) -> bool:
    try:
        os.scandir(folder).close()
    except OSError as error:
        return isinstance(error, PermissionError)
    return False


def _real(path: Path) -> list[Path]:
    return [Path(os.path.realpath(path))]


def watch_rules(cluster: Cluster, sandbox: Sandbox, disk: Path) -> Callable[[], bool]:
    """What says whether a process that starts in the sandbox now has come to need new rules."""
    watches = list(filter(None, [watch_resolver(cluster, sandbox), watch_pinned(sandbox, disk)]))
    return lambda: any(watch() for watch in watches)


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


def _hung_and_unneeded(own: list[Path]) -> list[Path]:
    """A home folder that hangs is hidden whole, since the secrets in it cannot be told from the rest."""
    if not (hung := hung_mounts(users_folders())):
        return []
    needed = [*own, *map(Path, [__file__, sys.executable, *filter(None, sys.path)]), *temporary_folders()]
    return sorted(hung - {first_on_the_way(path, hung.__contains__) for path in needed})


def _runs_secrets(hung: Collection[Path]) -> list[Path]:
    """Also the folder that a first run would make."""
    folders = within_reach(secrets_folders(), hung)
    to_be = [folder for folder in folders if _can_be_written(folder)][:1]
    return [*to_be, *(folder for folder in folders if os.access(folder, os.F_OK))]


def _can_be_written(folder: Path) -> bool:
    return os.access(next(each for each in (folder, *folder.parents) if os.access(each, os.F_OK)), os.W_OK)


def _machines_beside(disk: Path) -> list[Path]:
    mounts = set(map(str, mount_points()))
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
