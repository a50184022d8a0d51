"""The committed steps of a run, wherever they are kept.

A history finds a step's record by the log of commits and every other file by its record, and checks
each against its hash. `FolderHistory` reads the disks of a run; the client's history asks keepers.
"""

import functools
from abc import ABC, abstractmethod
from collections.abc import Iterator
from pathlib import Path

from turncoat.ledger.errors import Damaged
from turncoat.ledger.files.floors import true_floor
from turncoat.ledger.files.items import Commit, Item, Outline, outline_of
from turncoat.ledger.files.store_reader import Label, StoreReader, read_label
from turncoat.ledger.replication.check import Problem, check_copies

Buffer = bytes | memoryview
CACHED_STEPS = 8


class History(ABC):
    """Asking for a step that is not committed raises `LookupError`."""

    def __init__(self) -> None:
        self.step = functools.lru_cache(CACHED_STEPS)(self._load_step)

    @abstractmethod
    def head(self) -> tuple[int, bytes]:
        """The last committed step and its record's hash, which at step 0 is the genesis hash."""

    @abstractmethod
    def snapshots(self) -> list[int]:
        """The steps whose snapshot is kept, in ascending order."""

    @abstractmethod
    def commit(self, step: int) -> Commit: ...

    @abstractmethod
    def read(self, item: Item) -> Buffer | None:
        """The checked bytes of a committed step's file, or None if they are thinned."""

    def commit_time(self, step: int) -> float:
        return self.step(step)[0].time

    def record(self, step: int) -> bytes:
        return self.step(step)[1]

    def outline(self, step: int) -> Outline:
        return self.step(step)[2]

    def lab(self, step: int) -> bytes:
        return self._read_kept(self.outline(step).item("lab"))

    def aggregate(self, step: int) -> Buffer | None:
        return self.read(self.outline(step).item("aggregate"))

    def has_aggregate(self, step: int) -> bool:
        return self.aggregate(step) is not None

    def snapshot(self, step: int) -> Buffer | None:
        outline = self.outline(step)
        return self.read(outline.item("snapshot")) if outline.has_snapshot else None

    def input(self, step: int, digest: bytes) -> Buffer | None:
        """An input that is stored with the step, or None if its record lists no such input."""
        return self.read(Item(step, "input", digest)) if digest in self.outline(step).stored_inputs else None

    def _load_step(self, step: int) -> tuple[Commit, bytes, Outline]:
        commit = self.commit(step)
        record = self._read_kept(Item(step, "record", commit.record_hash))
        return commit, record, outline_of(record)

    def _read_kept(self, item: Item) -> bytes:
        data = self.read(item)
        if data is None:
            raise Damaged(item.step, f"its {item.kind} file is missing")
        return bytes(data)


class FolderHistory(History):
    """Reads every store under `machines/*/`, and raises `Damaged` only if none has a sound copy."""

    def __init__(self, run_dir: Path, run_id: str | None = None) -> None:
        super().__init__()
        self._run_dir = Path(run_dir)
        self._pattern = f"machines/*/store/{run_id or '*'}"
        self._true_floor = functools.cache(lambda folder, label: true_floor(StoreReader(folder), label))

    def head(self) -> tuple[int, bytes]:
        step = max((store_reader.last_step() for store_reader in self._store_readers()), default=0)
        if step:
            return step, self.commit(step).record_hash
        for label in self._labels():
            return 0, label.genesis
        raise Damaged(None, f"{self._run_dir} holds no store of the run's steps")

    def snapshots(self) -> list[int]:
        return sorted(
            {
                step
                for store_reader in self._store_readers()
                for step in store_reader.snapshots(store_reader.last_step())
            }
        )

    def commit(self, step: int) -> Commit:
        for store_reader in self._store_readers():
            if commit := store_reader.commit(step):
                return commit
        if 1 <= step <= max((store_reader.last_step() for store_reader in self._store_readers()), default=0):
            raise Damaged(step, "its entry in the log of commits is damaged in every copy")
        raise LookupError(f"step {step} is not committed")

    def read(self, item: Item) -> Buffer | None:
        store_readers = self._store_readers()
        for store_reader in store_readers:
            if (data := store_reader.read(item)) is not None:
                return data
        is_absent = not any(store_reader.path(item).exists() for store_reader in store_readers)
        if is_absent and any(self._may_have_thinned(store_reader, item) for store_reader in store_readers):
            return None
        raise Damaged(item.step, f"its {item.kind} file is missing or changed in every copy")

    def check_files(self) -> Iterator[Problem]:
        """Check every stored byte of every copy, and yield the step and a description of each problem."""
        return check_copies(self._run_dir, self._store_readers())

    def _store_readers(self) -> list[StoreReader]:
        return [StoreReader(folder) for folder in sorted(self._run_dir.glob(self._pattern))]

    def _may_have_thinned(self, store_reader: StoreReader, item: Item) -> bool:
        """The label of a copy that is not closed may not know how far it was thinned."""
        try:
            label = read_label(store_reader.folder)
        except Damaged:
            return False
        if not item.may_be_thinned(label.storage):
            return False
        return not label.closed or item.step < self._true_floor(store_reader.folder, label)

    def _labels(self) -> Iterator[Label]:
        for store_reader in self._store_readers():
            try:
                yield read_label(store_reader.folder)
            except Damaged:
                continue
