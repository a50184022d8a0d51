"""What a node has made in its `runs/` and `logs/`. Anything else there is left alone."""

import re
from pathlib import Path

_JOBS_RUN = re.compile(r"[0-9]+-[0-9a-f]{8}")


def is_of_a_job(folder: Path) -> bool:
    """A run that was fetched, or just named alike, has `machines/`."""
    return bool(_JOBS_RUN.fullmatch(folder.name)) and not (folder / "machines").exists()
