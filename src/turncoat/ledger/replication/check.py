"""Checking every stored byte of every copy of a run.

A copy that was closed must hold exactly the files that the chain names. One that was not, because
its keeper crashed or still runs, may lag, end in a torn entry and hold files that never committed.
Even there a file that has a name is whole, and what its label calls whole is present.
"""

import contextlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path

from turncoat.ledger.errors import Damaged
from turncoat.ledger.files.floors import true_floor
from turncoat.ledger.files.items import Item, Outline, outline_of
from turncoat.ledger.files.store_reader import (
    ENTRY_BYTES,
    LABEL_NAME,
    LOG_NAME,
    SCRATCH_NAME,
    Label,
    StoreReader,
    read_label,
)
from turncoat.protocol.manifest import FormatError
from turncoat.system.files import PARTIAL_SUFFIX, names_in

Problem = tuple[int | None, str]
READERS = 4


class _Copy:
    def __init__(self, run_dir: Path, store_reader: StoreReader) -> None:
        self.store_reader = store_reader
        self.name = str(store_reader.folder.relative_to(run_dir))
        self.label: Label | None = None
        self.sound: dict[int, set[Item]] = defaultdict(set)
        self.changed: set[Item] = set()

    @property
    def closed(self) -> bool:
        return self.label is not None and self.label.closed

    @property
    def whole(self) -> int:
        return self.label.whole if self.label else 0

    @cached_property
    def floor(self) -> int:
        return true_floor(self.store_reader, self.label) if self.label else 0

    def check_bytes(self) -> Iterator[Problem]:
        """Check the label, and that each file is what its name says."""
        folder = self.store_reader.folder
        try:
            self.label = read_label(folder)
        except Damaged as error:
            if not all(name.endswith(PARTIAL_SUFFIX) for name in names_in(folder)):  # else just begun
                yield None, f"{self.name}: {error.problem}"
        items, strays = [], list[Problem]()
        for path in sorted(path for path in folder.rglob("*") if not path.is_dir()):
            item = Item.named(path.name)
            is_scratch = path.suffix == PARTIAL_SUFFIX and path.parent in (folder, folder / SCRATCH_NAME)
            is_next_label = is_scratch and path.name.startswith(f".{LABEL_NAME}.")  # to open the copy
            is_allowed = is_next_label or (is_scratch and not self.closed)
            if item and path == self.store_reader.path(item):
                items.append(item)
            elif path not in (folder / LABEL_NAME, folder / LOG_NAME) and not is_allowed:
                strays.append(
                    (item and item.step, f"{self.name}: {path.relative_to(folder)} does not belong here")
                )
        with ThreadPoolExecutor(READERS) as pool:
            verdicts = pool.map(lambda item: self.store_reader.read(item) is not None, items)
            for item, is_sound in zip(items, verdicts, strict=True):
                if is_sound:
                    self.sound[item.step].add(item)
                elif self.store_reader.path(item).exists():  # else a live keeper has just thinned it
                    self.changed.add(item)
                    yield item.step, f"{self.name}: the {item.kind} file does not match its hash"
        if self._was_opened():
            self.sound.clear()
            yield from self.check_bytes()
            return
        yield from strays
        if self.closed and self.store_reader.log_bytes() > self.whole * ENTRY_BYTES:
            yield self.whole + 1, f"{self.name}: the log of commits has bytes past its end"

    def _was_opened(self) -> bool:
        """Since its label was read: by a resume, or to thin what has now been scored."""
        with contextlib.suppress(Damaged):
            return self.closed and read_label(self.store_reader.folder) != self.label
        return False

    def must_hold(self, item: Item) -> bool:
        if not self.label or item.step > self.whole:
            return False
        if item.may_be_thinned(self.label.storage):
            return self.closed and item.step >= self.floor
        return True

    def check_step(self, step: int, named: Sequence[Item], is_complete: bool) -> Iterator[Problem]:
        held = self.sound.pop(step, set())
        for item in named:
            if self.must_hold(item) and item not in held and item not in self.changed:
                yield step, f"{self.name}: the {item.kind} file is missing"
        if self.closed and is_complete:
            for item in held.difference(named):
                yield step, f"{self.name}: no committed record names {item.name}"


def check_copies(run_dir: Path, store_readers: Sequence[StoreReader]) -> Iterator[Problem]:
    copies = [_Copy(run_dir, store_reader) for store_reader in store_readers]
    if not copies:
        yield None, f"{run_dir} holds no store of the run's steps"
        return
    logged = max(
        store_reader.last_step() for store_reader in store_readers
    )  # first, so that a live run's files are there
    for copy in copies:
        yield from copy.check_bytes()
    geneses = {copy.label.genesis for copy in copies if copy.label}
    if len(geneses) > 1:
        yield None, "the copies belong to different runs"
    if any(copy.closed for copy in copies):
        for stores in sorted(run_dir.glob("machines/*/store")):
            if not names_in(stores):
                yield None, f"{stores.relative_to(run_dir)}: the copy of the run is missing"
    previous = geneses.pop() if len(geneses) == 1 else None
    for step in range(1, max(logged, *(copy.whole for copy in copies if copy.closed), 0) + 1):
        problems: list[Problem] = []
        previous = _check_step(copies, step, previous, problems)
        yield from problems
    for copy in copies:
        if copy.closed:
            for item in sorted(item for items in copy.sound.values() for item in items):
                yield item.step, f"{copy.name}: no committed record names {item.name}"


def _check_step(copies: list[_Copy], step: int, previous: bytes | None, found: list[Problem]) -> bytes | None:
    """Add a step's problems to `found`, and return its record's hash if the copies agree on one."""
    commits = set()
    for copy in copies:
        if commit := copy.store_reader.commit(step):
            commits.add(commit)
        elif step <= copy.whole:
            found.append((step, f"{copy.name}: the entry in the log of commits is missing or changed"))
    if len(commits) != 1:
        found.append((step, "the copies' logs of commits disagree" if commits else "no copy logs its commit"))
        for copy in copies:
            copy.sound.pop(step, None)
        return None
    record = Item(step, "record", commits.pop().record_hash)
    named = [record]
    if outline := _find_outline(copies, record):
        named += outline.replay_items + outline.input_items
        if outline.step != step or previous not in (None, outline.previous):
            found.append((step, "the record does not follow the one before it"))
    storage = next((copy.label.storage for copy in copies if copy.label), None)
    for item in named:
        is_kept = storage is not None and not item.may_be_thinned(storage)
        is_held = any(item in copy.sound[step] or item in copy.changed for copy in copies)
        if is_kept and not is_held and not any(copy.must_hold(item) for copy in copies):
            found.append((step, f"the {item.kind} file is missing in every copy"))
    for copy in copies:
        found.extend(copy.check_step(step, named, is_complete=outline is not None))
    if not outline and any(record in copy.sound[step] or copy.store_reader.read(record) for copy in copies):
        found.append((step, "the committed record is malformed"))
    return record.hash


def _find_outline(copies: list[_Copy], record: Item) -> Outline | None:
    for copy in copies:
        if data := copy.store_reader.read(record):
            try:
                return outline_of(data)
            except FormatError:
                return None
    return None
