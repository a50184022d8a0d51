"""A closed copy of a run's store, as a stream of files that needs no disk on its way."""

from collections.abc import Iterator
from pathlib import Path

from turncoat.ledger.files.history import Buffer, History
from turncoat.ledger.files.items import Item
from turncoat.ledger.files.store_reader import LABEL_NAME, LOG_NAME, Label, StoreReader, encode_entry
from turncoat.spec.schema import StorageSpec


def copied_files(
    history: History, genesis: bytes, storage: StorageSpec, folder: Path
) -> Iterator[tuple[Path, Buffer]]:
    """Each file of a copy in `folder`, up to the present head.

    The newest steps come first, so that a run under way does not thin their checkpoint meanwhile.
    """
    store_reader, last, floor = StoreReader(folder), history.head()[0], 0
    entries = []
    for step in range(last, 0, -1):
        commit, record, outline = history.step(step)
        entries.append(encode_entry(step, commit))
        yield store_reader.path(Item(step, "record", commit.record_hash)), record
        for item in outline.replay_items + outline.input_items:
            if step < floor and item.may_be_thinned(storage):
                continue
            if (data := history.read(item)) is None:
                floor = max(floor, step + 1)
            else:
                yield store_reader.path(item), data
    yield folder / LOG_NAME, b"".join(reversed(entries))
    label = Label(genesis=genesis, storage=storage, whole=last, floor=floor, closed=True)
    yield folder / LABEL_NAME, label.encode()
