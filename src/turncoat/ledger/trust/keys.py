"""A cluster's `keys/` folder: one secret, and the certificates of `certificates.py`.

Every write is safe to interrupt: `write_keys` completes whatever it finds.
"""

import os
import secrets
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from turncoat.ledger.errors import ClusterError
from turncoat.system.files import PARTIAL_SUFFIX, make_folder, write_atomically

KEYS_FOLDER = "keys"
TOKEN_FILE = "admin.token"  # beside it, if `up` made the cluster
TOKEN_VARIABLE = "TURNCOAT_TOKEN"
SECRET_NAME = "secret"
RETIRED_FOLDER = "retired"  # earlier secrets, which only give the workers' keys of jobs begun under them
ROTATED_NAME = "rotated"  # exists once the first secret has been retired
MACHINES_CA_NAME, CERT_NAME, KEY_NAME = "machines-ca.pem", "node.pem", "node.key"
BROWSERS_CA_NAME, HTTPS_NAME = "ca.pem", "https.pem"  # the second has a certificate and its key
SECRET_BYTES = 32
PRIVATE = 0o600


def read_secret(path: Path) -> bytes:
    try:
        secret = bytes.fromhex(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise ClusterError(
            f"cannot read the cluster's secret ({error}). Copy {KEYS_FOLDER}/ from another machine "
            "of the cluster; for a new cluster, `turncoat keys CLUSTER_FILE` makes it"
        ) from error
    if len(secret) != SECRET_BYTES:
        raise ClusterError(f"{path} must hold {2 * SECRET_BYTES} hexadecimal digits")
    return secret


def _other_owner(folder: Path) -> tuple[int, int] | None:
    """The nodes' user and group, if root works in their folder. They must still read what it writes."""
    found = folder.stat()
    return (found.st_uid, found.st_gid) if found.st_uid and not os.geteuid() else None


def _write(path: Path, data: bytes, mode: int = 0o666) -> None:
    write_atomically(path, data, mode=mode, owner=_other_owner(path.parent))


def write_secret(path: Path, secret: bytes | None = None) -> bytes:
    """A new one, unless one is given."""
    secret = secret or secrets.token_bytes(SECRET_BYTES)
    is_new = not path.parent.exists()
    make_folder(path.parent)
    if is_new and path.parent.name == RETIRED_FOLDER and (owner := _other_owner(path.parent.parent)):
        os.chown(path.parent, *owner, follow_symlinks=False)
    path.parent.chmod(0o700)
    _write(path, f"{secret.hex()}\n".encode(), mode=PRIVATE)
    return secret


def write_keys(folder: Path, addresses: Collection[str]) -> bool:
    """Issue certificates for the addresses, keeping the secret. Returns whether browsers' are new."""
    from turncoat.ledger.trust import certificates  # slow to import, and hosts never need it

    secret_file, https = folder / SECRET_NAME, folder / HTTPS_NAME
    if not (secret_file.exists() or (folder / ROTATED_NAME).exists()) and any(
        path.is_file() for path in folder.glob("[!.]*")
    ):
        raise ClusterError(
            f"{folder} has files but no `{SECRET_NAME}`, so it may be another program's. "
            "Move it away, or put the cluster's secret back"
        )
    secret = read_secret(secret_file) if secret_file.exists() else write_secret(secret_file)
    folder.chmod(0o700)
    issued = certificates.for_machines(secret, addresses)
    _write(folder / KEY_NAME, issued.key, mode=PRIVATE)
    _write(folder / MACHINES_CA_NAME, issued.authority)
    _write(folder / CERT_NAME, issued.certificate)
    whole = https.exists() and (folder / BROWSERS_CA_NAME).exists()
    if whole and certificates.still_serves(https.read_bytes(), addresses):
        return False
    issued = certificates.for_browsers(addresses)
    _write(folder / BROWSERS_CA_NAME, issued.authority)
    _write(https, issued.certificate + issued.key, mode=PRIVATE)
    return True


def remove_keys(folder: Path) -> None:
    """Only what `write_keys` wrote. The secret goes last, since it shows whose the others are."""
    if (folder / SECRET_NAME).exists():
        for name in (KEY_NAME, MACHINES_CA_NAME, CERT_NAME, BROWSERS_CA_NAME, HTTPS_NAME, SECRET_NAME):
            for path in (*folder.glob(f".{name}.*{PARTIAL_SUFFIX}"), folder / name):
                path.unlink(missing_ok=True)
        with suppress(OSError):
            folder.rmdir()


def retire_secret(folder: Path) -> None:
    """Put the keys out of use, so that `write_keys` makes all of them anew."""
    secret = read_secret(folder / SECRET_NAME)
    last = max((int(path.name) for path in retired_files(folder) if path.name.isdecimal()), default=0)
    write_secret(folder / RETIRED_FOLDER / str(last + 1), secret)
    _write(folder / ROTATED_NAME, b"")
    (folder / HTTPS_NAME).unlink(missing_ok=True)
    (folder / SECRET_NAME).unlink()


def retired_files(folder: Path) -> list[Path]:
    return sorted((folder / RETIRED_FOLDER).glob("[0-9]*"))
