"""A look into a folder that may be on a file system that hangs, such as NFS without its server."""

import threading
import time
from collections.abc import Callable
from pathlib import Path

PATIENCE_S = 3.0

Look = Callable[[Path], list[Path]]

_lock = threading.Lock()
_looking: dict[tuple[Look, Path], tuple[threading.Thread, float]] = {}  # each with its deadline
_seen: dict[tuple[Look, Path], list[Path]] = {}


def glance(look: Look, folders: list[Path]) -> list[Path]:
    """What `look` finds in all. For one that hangs it is what it last found, and that costs one wait."""
    keys = [(look, folder) for folder in folders]
    _all_end(keys)
    return [path for key in keys for path in _seen.get(key, [])]


def hangs(look: Look, folder: Path) -> bool:
    return not _all_end([(look, folder)])


def _all_end(keys: list[tuple[Look, Path]]) -> bool:
    with _lock:
        for key in keys:
            if key not in _looking or not _looking[key][0].is_alive():
                thread = threading.Thread(target=_look, args=key, name="glance", daemon=True)
                thread.start()
                _looking[key] = thread, time.monotonic() + PATIENCE_S
        waits = [_looking[key] for key in keys]
    for thread, deadline in waits:
        thread.join(max(0.0, deadline - time.monotonic()))
    return not any(thread.is_alive() for thread, _ in waits)


def _look(look: Look, folder: Path) -> None:
    _seen[look, folder] = look(folder)
