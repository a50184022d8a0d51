"""A closed copy of a run's store, as a stream of files that needs no disk on its way."""

from collections.abc import Iterator
from pathlib import Path

from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.history import Buffer, History
from turncoat.ledger.files.items import Item
from turncoat.ledger.files.store_reader import LABEL_NAME, LOG_NAME, Label, StoreReader, encode_entry
from turncoat.spec.schema import StorageSpec

TRIES = 5


def copied_files(
    history: History, genesis: bytes, storage: StorageSpec, folder: Path
) -> Iterator[tuple[Path, Buffer]]:
    """Each file of a copy in `folder`, up to the present head, whose checkpoint comes first.

    If a run under way thins that meanwhile, the copy goes on to the run's newest snapshot instead.
    """
    store_reader, last, floor = StoreReader(folder), history.head()[0], 0
    sent: set[Item] = set()
    steps = range(_checkpoint_from(history, last), last + 1)
    for item in (item for step in steps for item in history.outline(step).replay_items):
        if (data := history.read(item)) is None:
            last, files = _newest_checkpoint(history, last)
            sent.update(files)
            yield from zip(map(store_reader.path, files), files.values(), strict=True)
            break
        sent.add(item)
        yield store_reader.path(item), data
    entries = []
    for step in range(last, 0, -1):
        commit, record, outline = history.step(step)
        entries.append(encode_entry(step, commit))
        yield store_reader.path(Item(step, "record", commit.record_hash)), record
        for item in outline.replay_items + outline.input_items:
            if item in sent or (step < floor and item.may_be_thinned(storage)):
                continue
            if (data := history.read(item)) is None:
                floor = max(floor, step + 1)
            else:
                yield store_reader.path(item), data
    yield folder / LOG_NAME, b"".join(reversed(entries))
    label = Label(genesis=genesis, storage=storage, whole=last, floor=floor, closed=True)
    yield folder / LABEL_NAME, label.encode()


def _checkpoint_from(history: History, head: int) -> int:
    """By the records, since a keeper that is behind lists other snapshots."""
    return next((step for step in range(head, 0, -1) if history.outline(step).has_snapshot), 1)


def _newest_checkpoint(history: History, after: int) -> tuple[int, dict[Item, Buffer]]:
    """A snapshot's step and files. All are read before any is sent, so no slow reader can lose them."""
    for _ in range(TRIES):
        if (step := _checkpoint_from(history, history.head()[0])) > after:
            items = history.outline(step).replay_items
            files = {item: data for item in items if (data := history.read(item)) is not None}
            if len(files) == len(items):
                return step, files
    raise Unavailable(f"the checkpoint of step {after} has been thinned, and no later one can be read")
