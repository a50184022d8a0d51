"""Writing one copy of a run.

Files are immutable and may arrive before their step commits. The log then says which record won,
and `settle` removes what lost. Old aggregates are thinned to a budget, and their files are written
over instead of freed, because syncing blocks that a file already has is much faster.

One thread at a time may call the methods that change the log, the floor or the label. `write` may
run beside them.
"""

import contextlib
import os
import shutil
import time
from collections import deque
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from turncoat.ledger.backlog import first_needed
from turncoat.ledger.errors import ROT, Damaged
from turncoat.ledger.files.cache import RecentFiles
from turncoat.ledger.files.floors import checkpoint_of, earlier_floor, window_start
from turncoat.ledger.files.items import Commit, Item, Kind, Outline, StepFiles, outline_of
from turncoat.ledger.files.store_reader import (
    ENTRY_BYTES,
    LABEL_NAME,
    LOG_NAME,
    SCRATCH_NAME,
    STEPS_NAME,
    STEPS_PER_FOLDER,
    Label,
    StoreReader,
    encode_entry,
    read_around_rot,
    read_label,
)
from turncoat.ledger.files.window import first_with_room, is_short_of_room
from turncoat.protocol.manifest import FormatError
from turncoat.protocol.statements import hash_of
from turncoat.spec.schema import StorageSpec
from turncoat.system import files
from turncoat.system.disk import FULL
from turncoat.system.files import PARTIAL_SUFFIX, make_folder, sync
from turncoat.system.room import require_disk

MAX_SPARES: dict[Kind, int] = {"aggregate": 64, "snapshot": 2}
SAVE_LABEL_EVERY = 256  # steps; bounds what is checked again after a crash
LEFT_STEPS = 1000  # that are searched at a time for files that a crash kept from being thinned


def store_folder(machine_folder: Path, run_id: str) -> Path:
    return machine_folder / "store" / run_id


class Store(StoreReader):
    def __init__(self, folder: Path, genesis: bytes, storage: StorageSpec) -> None:
        """Open a copy, or start one. A torn tail is cut off, and a damaged label written anew."""
        super().__init__(folder)
        self._scratch = folder / SCRATCH_NAME
        self._spares = {kind: deque[Path]() for kind in MAX_SPARES}  # thinned files, to be written over
        self._synced: set[Path] = set()  # folders whose names are known to be durable
        self._recent = RecentFiles(storage.aggregates_mb * 10**6)
        self._earlier_floor: int | None = None  # as of the first thinning
        try:
            self.label = read_label(folder)
        except Damaged:
            self.label = Label(genesis=genesis, storage=storage)
            make_folder(folder)
            files.write_atomically(folder / LABEL_NAME, self.label.encode())
        if self.label.genesis != genesis:
            raise FormatError(f"{folder} holds another run")
        self._remove_scratch()
        self.logged = self._sound_length()  # the last step in the log
        self.whole = min(self.label.whole, self.logged)
        self.floor = min(self.label.floor, self.logged)
        if self.whole < self.label.whole or self.log_bytes() != self.logged * ENTRY_BYTES:
            self._save_label()
            self._write_log(self.logged + 1, [], truncate=True)
        if not self.label.closed:
            self._finish_thinning()

    def head(self) -> tuple[int, bytes]:
        if not self.logged:
            return 0, self.label.genesis
        if not (commit := self.commit(self.logged)):
            raise Damaged(self.logged, "its entry in the log of commits is damaged")
        return self.logged, commit.record_hash

    def append(
        self, step: StepFiles, inputs: Mapping[bytes, Any] | None = None, scored: int | None = None
    ) -> None:
        """Store and commit the next step, for a writer that decides alone which record wins."""
        outline = outline_of(step.record)
        if (outline.step - 1, outline.previous) != self.head():
            raise FormatError(f"the record of step {outline.step} does not follow step {self.logged}")
        given = inputs or {}
        self.write(step.by_item() | {item: given[item.hash] for item in outline.input_items})
        self.log([Commit(hash_of(step.record), time.time())])
        self.settle(outline)
        self.thin(self.logged, scored)

    def write(self, contents: Mapping[Item, Any], cached: bool = True) -> None:
        """Return once the files are durable. Their hashes are the caller's to check."""
        self.reopen()
        sizes = {item: files.as_bytes(data).nbytes for item, data in contents.items()}
        try:
            require_disk(self.folder, sum(sizes.values()))
        except OSError:
            self.free_spares()
            require_disk(self.folder, sum(sizes.values()))
        paths = {item: self.path(item) for item in contents}
        for folder in {self._scratch, *(path.parent for path in paths.values())}:
            make_folder(folder)
            if folder not in self._synced:  # whoever made it may not have got that far
                sync(folder.parent)
                self._synced.add(folder)
        scratch = {paths[item]: self._scratch_for(item, data) for item, data in contents.items()}
        files.write_files({paths[item]: data for item, data in contents.items()}, scratch, cached)
        for item, size in sizes.items() if cached else ():
            self._recent.add(paths[item], size)

    def log(self, commits: Sequence[Commit]) -> None:
        """Add the next steps' commits to the log."""
        self.reopen()
        self._write_log(self.logged + 1, commits)
        self.logged += len(commits)

    def mend_log(self, step: int, commit: Commit) -> None:
        try:
            self._write_log(step, [commit])
        except OSError as error:
            if error.errno not in ROT:
                raise
            with (self.folder / LOG_NAME).open("rb", buffering=0) as log:  # onto other blocks
                readable = read_around_rot(log.fileno(), self.log_bytes(), 0)
            files.write_atomically(self.folder / LOG_NAME, readable)
            self._write_log(step, [commit])

    def wanted(self, outline: Outline) -> list[Item]:
        """The files that this copy should hold for a committed step, apart from its record."""
        items = outline.replay_items + outline.input_items
        return [item for item in items if not self.is_thinned(item)]

    def is_thinned(self, item: Item) -> bool:
        return item.step < self.floor and item.may_be_thinned(self.label.storage)

    def settle(self, *outlines: Outline) -> None:
        """Note that the steps after `whole` have all their files, and remove those of records that lost."""
        self.remove_losers(*outlines)
        self.whole = outlines[-1].step
        if self.whole >= self.label.whole + SAVE_LABEL_EVERY:
            self._save_label()

    def remove_losers(self, *outlines: Outline) -> None:
        """Of steps in a row."""
        first, keep = outlines[0].step, dict[int, set[Item]]()
        for outline, commit in zip(outlines, self.commits(first, len(outlines)), strict=True):
            if commit:
                keep[outline.step] = {Item(outline.step, "record", commit.record_hash), *self.wanted(outline)}
        for item in self.items(first, outlines[-1].step):
            if item not in keep.get(item.step, (item,)):
                self.path(item).unlink(missing_ok=True)

    def thin(
        self, head: int, scored: int | None, at_least: int = 0, ended: bool = False, held: int = 0
    ) -> None:
        """Thin to the budget, but never past the checkpoint of `head`, which this copy must hold.

        Nor past what the steps after `scored` need, nor, until the run has `ended`, past what its record
        keeps for the replay of lost momenta. When short of room, it leaves that to the hosts up to `held`.
        """
        storage = self.label.storage
        if not (checkpoint := checkpoint_of(self, storage, head)):
            return
        budget_mb = storage.ended_mb if ended and storage.ended_mb is not None else storage.aggregates_mb
        floor = checkpoint.floor_within(budget_mb, storage, head)
        is_short = is_short_of_room(self.folder, checkpoint.aggregate_bytes)
        if not ended and (outline := self.outline(head)):
            first = first_with_room(self.folder, checkpoint.aggregate_bytes, storage, head)
            floor = min(floor, max(window_start(storage, outline), first, held if is_short else 0))
        if self._earlier_floor is None:  # a label that was lost, or is of 0.6.0, may not have it
            self._earlier_floor = earlier_floor(self, storage, head)
        floor = max(floor, self._earlier_floor)
        if scored is not None and scored < head:
            floor = min(floor, first_needed(storage, scored))
        self.raise_floor(min(checkpoint.step, max(at_least, floor)), for_room=ended or is_short)

    def raise_floor(self, floor: int, for_room: bool = False) -> None:
        """The label has the floor before any file goes, unless only their going makes room for a label."""
        if floor <= self.floor:
            return
        before, self.floor = self.floor, floor
        try:
            self._save_label()
            make_folder(self._scratch)
        except OSError as error:
            if error.errno not in FULL:
                self.floor = before
                raise
            self._remove_thinned(before, for_room=True)
            self._save_label()
        else:
            self._remove_thinned(before, for_room)

    def _remove_thinned(self, first: int, for_room: bool) -> None:
        spares: dict[Path, Item] = {}
        counts = {kind: len(each) for kind, each in self._spares.items()}
        for item in filter(self.is_thinned, sorted(self.items(first, self.floor - 1))):
            with contextlib.suppress(FileNotFoundError):
                if not for_room and counts[item.kind] < MAX_SPARES[item.kind]:
                    spares[self.path(item).rename(files.scratch_path(self._scratch))] = item
                    counts[item.kind] += 1
                else:
                    self.path(item).unlink()
        for folder in {self.path(item).parent for item in spares.values()}:
            sync(folder)  # or a power loss could bring the old name back over new bytes
        for path, item in spares.items():
            self._spares[item.kind].append(path)

    def rest(self) -> None:
        """Free the disk that only a run under way has a use for, and bring the label up to date."""
        self.free_spares()
        if self.whole != self.label.whole:
            self._save_label()

    def free_spares(self) -> None:
        for spares in self._spares.values():
            with contextlib.suppress(IndexError):
                while True:
                    spares.popleft().unlink(missing_ok=True)

    def reopen(self) -> None:
        if self.label.closed:
            self._save_label()

    def close(self, ended: bool = False) -> None:
        """Remove every stray byte and label the copy complete, unless it lacks files.

        No record that is here beyond the log may be able to commit any more.
        """
        if self.whole < self.logged:
            self._save_label()
            return
        if self.label.closed and self.label.ended >= ended:
            return
        for item in self.items(self.logged + 1, self.logged + STEPS_PER_FOLDER):
            self.path(item).unlink()
        self._remove_scratch()
        for name in files.names_in(self.folder / STEPS_NAME):
            sync(self.folder / STEPS_NAME / name)  # so that no removed file comes back
        self._save_label(closed=True, ended=ended)

    def _finish_thinning(self) -> None:
        """The oldest files go first, so what a crash has left lies just before the floor."""
        for last in range(self.floor, 0, -LEFT_STEPS):
            if not (left := list(filter(self.is_thinned, self.items(max(0, last - LEFT_STEPS), last)))):
                return
            for item in left:
                self.path(item).unlink(missing_ok=True)

    def _sound_length(self) -> int:
        length = self.log_length()
        trusted = min(self.label.whole, length)
        tail = self.commits(trusted + 1, length - trusted)
        return trusted + (tail.index(None) if None in tail else len(tail))

    def _write_log(self, first: int, commits: Sequence[Commit], truncate: bool = False) -> None:
        path = self._log
        is_new = not path.exists()
        data = b"".join(encode_entry(step, commit) for step, commit in enumerate(commits, first))
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
        try:
            if truncate:
                os.ftruncate(descriptor, (first - 1) * ENTRY_BYTES)
            files.write_all(descriptor, memoryview(data), (first - 1) * ENTRY_BYTES)
            os.fdatasync(descriptor)
        finally:
            os.close(descriptor)
        if is_new:
            sync(self.folder)

    def mend_label(self) -> None:
        """One that is gone stays so, since that is how a lost folder is noticed."""
        try:
            read_label(self.folder)
        except Damaged:
            if (self.folder / LABEL_NAME).exists():
                files.write_atomically(self.folder / LABEL_NAME, self.label.encode())

    def _save_label(self, closed: bool = False, ended: bool = False) -> None:
        label = replace(self.label, whole=self.whole, floor=self.floor, closed=closed, ended=ended)
        make_folder(self.folder)
        files.write_atomically(self.folder / LABEL_NAME, label.encode())
        self.label = label

    def _scratch_for(self, item: Item, data: Any) -> Path:
        if item.kind in self._spares:
            with contextlib.suppress(IndexError, FileNotFoundError):
                spare = self._spares[item.kind].popleft()
                if spare.stat().st_size != (size := files.as_bytes(data).nbytes):
                    os.truncate(spare, size)
                return spare
        return files.scratch_path(self._scratch)

    def _remove_scratch(self) -> None:
        for spares in self._spares.values():
            spares.clear()
        shutil.rmtree(self._scratch, ignore_errors=True)
        for path in self.folder.glob(f"*{PARTIAL_SUFFIX}"):
            path.unlink()
