"""Hashes all of a keeper's blobs anew for whoever asks whether it is ready.

A pass that outlasts its call goes on, and holds for the calls that follow, or no large store would be ready.
"""

import logging
import threading
import time
from collections.abc import Collection

from turncoat.queue.files.blobs import Blobs

log = logging.getLogger(__name__)

HOLDS_S = 600.0  # after a long pass, or as long again as it took: the other keepers' may end later


class Rehashing:
    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._lock = threading.Lock()
        self._thread: threading.Thread | None = None
        self._began = self._ended = 0.0
        self._is_long = False

    def since(self, names: Collection[str], wait_s: float) -> float:
        """Hash these, wait so long for that, and return the time from which a hashing counts."""
        with self._lock:
            if not (self._thread and self._thread.is_alive()):
                now, holds_s = time.monotonic(), max(HOLDS_S, self._ended - self._began)
                is_new = not self._is_long or now > self._ended + holds_s
                if is_new:
                    self._began, self._is_long = now, False
                self._thread = threading.Thread(target=self._hash, args=(names, is_new), daemon=True)
                self._thread.start()
            thread, began = self._thread, self._began
        thread.join(wait_s)
        with self._lock:
            self._is_long |= thread.is_alive() and began == self._began
        return began

    def _hash(self, names: Collection[str], is_new: bool) -> None:
        for name in set(names) - self._blobs.hashed(self._began):
            try:
                self._blobs.has_sound(name)
            except OSError as error:
                log.warning("the blob %s could not be hashed: %s", name, error)
        if is_new:
            self._ended = time.monotonic()
