"""Errors that a host keeps meeting and must not end the run for, left where its supervisor shows them."""

import logging
import threading
import time
from contextlib import suppress
from pathlib import Path

from turncoat.spec.errors import as_reason
from turncoat.system.files import write_atomically

log = logging.getLogger(__name__)

TROUBLE_FILE = "trouble.txt"
LASTING_S = 5.0  # from the first failure; a change of leader among the keepers is over sooner
MAX_CAUSE_LENGTH = 300
CATCH_UP, RECOVER = "catch up", "get a lost momentum back"


class Troubles:
    """Blocks, and is safe on any thread."""

    def __init__(self, folder: Path) -> None:
        self._path, self._lock = folder / TROUBLE_FILE, threading.Lock()
        self._failing_since: dict[str, float] = {}  # this and the next are by task
        self._lasting: dict[str, str] = {}
        self._write()

    def on_failure(self, task: str, cause: str) -> None:
        with self._lock:
            now, text = time.monotonic(), f"cannot {task} ({as_reason(cause)[-MAX_CAUSE_LENGTH:]})"
            if (
                now - self._failing_since.setdefault(task, now) >= LASTING_S
                and self._lasting.get(task) != text
            ):
                if task not in self._lasting:
                    log.warning("the host %s", text)
                self._lasting[task] = text
                self._write()

    def on_over(self, task: str) -> None:
        """It has been done, or is not needed any more."""
        with self._lock:
            self._failing_since.pop(task, None)
            if self._lasting.pop(task, None):
                self._write()

    def _write(self) -> None:
        with suppress(OSError):  # a full disk is told of by the keepers or the node
            if self._lasting:
                write_atomically(self._path, " and ".join(self._lasting.values()).encode(), durable=False)
            else:
                self._path.unlink(missing_ok=True)


def read_trouble(folder: Path) -> str:
    with suppress(OSError):
        return (folder / TROUBLE_FILE).read_text(errors="replace")
    return ""
