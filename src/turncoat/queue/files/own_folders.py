"""What a node has made in its `runs/` and `logs/`. Anything else there is left alone."""

import re
from pathlib import Path

from turncoat.faults.script import STRIKES_FILE
from turncoat.protocol import manifest
from turncoat.results.files import BUNDLE
from turncoat.system.files import PARTIAL_SUFFIX, names_in

_JOBS_RUN = re.compile(r"[1-9][0-9]*-[0-9a-f]{8}")
_OF_A_HOST = ("host.log", f"{BUNDLE}/{manifest.FILE_NAME}", BUNDLE + PARTIAL_SUFFIX, STRIKES_FILE)


def is_of_a_job(folder: Path) -> bool:
    """A seed and a date make such a name too, so its contents count. A fetched run has `machines/`."""
    if not _JOBS_RUN.fullmatch(folder.name) or not folder.is_dir() or (folder / "machines").exists():
        return False
    return any((folder / name).exists() for name in _OF_A_HOST) or not names_in(folder)
