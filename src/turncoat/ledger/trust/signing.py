"""Where the secret lies from which a run's workers get their keys.

Whoever has it can sign in any worker's name, and so forge a conviction. A job's follows from its cluster's
secret, as of when the job was prepared. Up to 0.4.0 it was that secret. The folder of `turncoat run` gets
passed around, so that run's secret lies among its user's own files, and the folder holds only keys that last
while the command runs.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import quote

from turncoat.ledger.cluster import LOOPBACK
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.trust.keys import (
    KEYS_FOLDER,
    RETIRED_FOLDER,
    ROTATED_NAME,
    SECRET_NAME,
    read_secret,
    remove_keys,
    retired_files,
    write_keys,
    write_secret,
)
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.statements import Signer, key_seed
from turncoat.spec.seeds import derive
from turncoat.system.installation import secrets_folders


def secret_of_job(clusters_secret: bytes, run: str) -> bytes:
    return derive(clusters_secret, "job", run)


def signing_secret(cluster_folder: Path, manifest: Manifest) -> bytes:
    keys = cluster_folder / KEYS_FOLDER
    for path in (keys / SECRET_NAME, *retired_files(keys), *_own_files(manifest.run)):
        if os.access(path, os.R_OK):
            for secret in (stored := read_secret(path), secret_of_job(stored, manifest.run)):
                if _signs(secret, manifest):
                    return secret
    if (keys / ROTATED_NAME).exists():
        raise ClusterError(
            f"the job was begun under a secret that is not in {keys / RETIRED_FOLDER}. Copy that folder "
            "from another machine or a backup, or cancel the job and submit it again"
        )
    raise ClusterError(
        "the run's workers' keys are not here: they stay with the user who began it. Copy the file "
        f"{next(_own_files(manifest.run))} from there, or go on in a new folder with `run --from DIR@STEP`"
    )


def keep_secret(run: str, secret: bytes | None = None) -> bytes:
    """Store a run's secret, or a new one, among the user's own files."""
    problems = []
    for path in _own_files(run):
        try:
            return write_secret(path, secret)
        except OSError as error:
            problems.append(str(error))
    raise ClusterError(
        f"cannot store the run's secret ({problems[0]}). Set XDG_STATE_HOME to a folder that you can write"
    )


def drop_keys(out: Path, manifest: Manifest) -> None:
    """Take `keys/` out of a run's folder. Up to 0.3.3 it had the run's secret, which is kept."""
    path = out / KEYS_FOLDER / SECRET_NAME
    if path.exists() and _signs(secret := read_secret(path), manifest):
        keep_secret(manifest.run, secret)
    remove_keys(out / KEYS_FOLDER)


@contextmanager
def passing_keys(out: Path) -> Iterator[None]:
    """Keys for the machines of `turncoat run` to know each other by."""
    write_keys(out / KEYS_FOLDER, [LOOPBACK])
    try:
        yield
    finally:
        with suppress(OSError):  # they are worth nothing any more
            remove_keys(out / KEYS_FOLDER)


def _own_files(run: str) -> Iterator[Path]:
    return (folder / f"{quote(run, safe='')}.secret" for folder in secrets_folders())


def _signs(secret: bytes, manifest: Manifest) -> bool:
    return Signer(key_seed(secret, manifest.run, 0)).public == manifest.public_keys[0]
