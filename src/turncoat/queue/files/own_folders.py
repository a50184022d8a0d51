"""What a node has made in its `runs/` and `logs/`. Anything else there is left alone."""

import re
import time
from pathlib import Path

from turncoat.faults.script import STRIKES_FILE
from turncoat.protocol import manifest
from turncoat.results.files import BUNDLE
from turncoat.system.files import PARTIAL_SUFFIX, names_in

_JOBS_RUN = re.compile(r"[1-9][0-9]*-[0-9a-f]{8}")
_OF_A_HOST = ("host.log", f"{BUNDLE}/{manifest.FILE_NAME}", BUNDLE + PARTIAL_SUFFIX, STRIKES_FILE)


def is_of_a_job(folder: Path, empty_for_s: float = 0.0) -> bool:
    """A seed and a date make such a name too, so its contents count. A fetched run has `machines/`.

    An empty one counts once it has been so for that long, since whoever made it may be about to fill it.
    """
    if not _JOBS_RUN.fullmatch(folder.name) or not folder.is_dir() or (folder / "machines").exists():
        return False
    if any((folder / name).exists() for name in _OF_A_HOST):
        return True
    return not names_in(folder) and (
        not empty_for_s or abs(time.time() - folder.stat().st_mtime) >= empty_for_s
    )
