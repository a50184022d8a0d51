"""A run's folder has one original of its arrays and frozen files, so rot in them is found but not mended."""

from hashlib import file_digest
from pathlib import Path

from blake3 import blake3

from turncoat.protocol.manifest import Manifest
from turncoat.spec import SpecError
from turncoat.spec.frozen.index import FOLDER
from turncoat.training.stored import ARRAYS_FOLDER, FIXED_TENSORS_FILE

ARRAYS = (f"{ARRAYS_FOLDER}/", FIXED_TENSORS_FILE, f"{FOLDER}/")  # how their names begin


def check_arrays(bundle: Path, manifest: Manifest, names: tuple[str, ...] = ARRAYS) -> None:
    """Raises OSError for one that cannot be read, or is not what the run began with."""
    for name, digest in manifest.files.items():
        if name.startswith(names):
            with (bundle / name).open("rb") as file:
                if file_digest(file, blake3).digest() != digest:  # type: ignore[type-var]
                    raise OSError(f"{bundle / name} has changed since the run began")


def refuse_rotten(
    bundle: Path, manifest: Manifest, flag: str = "--out", names: tuple[str, ...] = ARRAYS
) -> None:
    try:
        check_arrays(bundle, manifest, names)
    except OSError as error:
        raise SpecError(flag, f"{error}. Restore that file, or name another folder.") from error
