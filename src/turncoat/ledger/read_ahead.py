"""A history for whoever reads every step in order, as a scorer does.

Most of a small step's cost to such a reader is the round trip for each file. So with a small file it gets
those of the same kind for the next committed steps, in one answer.
"""

import threading
from collections import OrderedDict
from collections.abc import Callable, Sequence
from contextlib import suppress

from turncoat.ledger.files.history import Buffer, History
from turncoat.ledger.files.items import Commit, Item, outline_of
from turncoat.protocol.manifest import FormatError

AHEAD_STEPS = 32
SMALL_BYTES = 1 << 18
KEPT_BYTES = 16 << 20
KEPT_COMMITS = 2048  # more than a run may be ahead of its scores, unless its budget is large


class ReadAhead(History):
    """Thread-safe. `known` gives a commit if that costs no call, and `fetch` some of the files asked for."""

    def __init__(
        self,
        source: History,
        known: Callable[[int], Commit | None],
        fetch: Callable[[Sequence[Item]], dict[Item, memoryview]],
    ) -> None:
        super().__init__()
        self._source, self._known, self._fetch = source, known, fetch
        self._lock = threading.Lock()
        self._commits = OrderedDict[int, Commit]()
        self._files, self._kept_bytes = OrderedDict[Item, bytes](), 0
        self._is_small = dict.fromkeys(("record", "lab", "aggregate"), False)  # as the last of each kind was

    def head(self) -> tuple[int, bytes]:
        return self._source.head()

    def snapshots(self) -> list[int]:
        return self._source.snapshots()

    def commit(self, step: int) -> Commit:
        if (commit := self._commits.get(step)) is None:
            commit = self._source.commit(step)
            with self._lock:
                self._commits[step] = commit
                if len(self._commits) > KEPT_COMMITS:
                    self._commits.popitem(last=False)
        return commit

    def read(self, item: Item) -> Buffer | None:
        if item not in self._files and self._is_small.get(item.kind):
            self._keep(self._fetch([item, *self._after(item)]))
        if (kept := self._files.get(item)) is not None:
            return kept
        data = self._source.read(item)
        if data is not None and item.kind in self._is_small:
            self._is_small[item.kind] = len(data) <= SMALL_BYTES
        return data

    def _after(self, item: Item) -> list[Item]:
        items = []
        for step in range(item.step + 1, item.step + AHEAD_STEPS):
            if not (commit := self._commits.get(step) or self._known(step)):
                break
            record = Item(step, "record", commit.record_hash)
            if item.kind == "record":
                items.append(record)
            elif item.kind != "input" and (data := self._files.get(record)):
                with suppress(FormatError):  # which is met in its turn
                    items.append(outline_of(data).item(item.kind))
        return [each for each in items if each not in self._files]

    def _keep(self, files: dict[Item, memoryview]) -> None:
        with self._lock:
            for item in sorted(files.keys() - self._files.keys()):
                self._files[item] = bytes(files[item])
                self._kept_bytes += len(files[item])
            while self._kept_bytes > KEPT_BYTES:
                self._kept_bytes -= len(self._files.popitem(last=False)[1])
