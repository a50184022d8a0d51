"""The steps of a run's folder, with those that its keepers had stored and not yet logged when they died.

A step commits in etcd, and the scorer may list it before any keeper has added it to its log of commits.
Such a step is checked like any other. Only a copy that was never closed can hold its files.
"""

from collections.abc import Iterator, Sequence
from pathlib import Path

from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.files.items import Commit, Item, outline_of
from turncoat.ledger.replication.check import Problem
from turncoat.results.files import Metrics, StepLine


class ListedHistory(FolderHistory):
    def __init__(self, run: Path) -> None:
        super().__init__(run)
        self.unlogged: dict[int, Commit] = {}

    @property
    def is_closed(self) -> bool:
        return all(label.closed for label in self._labels())

    def take_listed(self, lines: Sequence[StepLine], metrics: Sequence[Metrics]) -> None:
        """Go on past the logs, as far as the store has a chain of records that these files list."""
        if any(label.ended for label in self._labels()):
            return
        head, previous = self.head()
        for step in range(head + 1, max(len(lines), len(metrics)) + 1):
            hashes = list(self._records_after(previous, step))
            if step <= len(lines):
                hashes = [each for each in hashes if each.hex() == lines[step - 1].record_hash]
            if not hashes:
                return
            previous, listed = hashes[0], lines[step - 1] if step <= len(lines) else metrics[step - 1]
            self.unlogged[step] = Commit(previous, listed.time)

    def head(self) -> tuple[int, bytes]:
        step = max(self.unlogged, default=0)
        return (step, self.unlogged[step].record_hash) if step else super().head()

    def commit(self, step: int) -> Commit:
        return self.unlogged.get(step) or super().commit(step)

    def check_unlogged(self) -> Iterator[Problem]:
        for step in self.unlogged:
            outline = self.outline(step)
            for item in (*outline.replay_items, *outline.input_items):
                if not self._holds(item):
                    yield step, f"the {item.kind} file is missing in every copy"

    def _holds(self, item: Item) -> bool:
        return any(store_reader.read(item) is not None for store_reader in self._store_readers())

    def _records_after(self, previous: bytes, step: int) -> Iterator[bytes]:
        for store_reader in self._store_readers():
            for item in store_reader.items(step, step, "record"):
                outline = outline_of(record) if (record := store_reader.read(item)) else None
                if outline and (outline.step, outline.previous) == (step, previous):
                    yield item.hash
