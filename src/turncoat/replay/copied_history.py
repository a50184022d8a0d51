"""What a replay of lost momenta reads: the hosts' copies first, and then the keepers' history.

All of it is asked for ahead of its use, several files at a time, since each takes a round trip.
"""

from collections import OrderedDict
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

from turncoat.host.copies.momentum_copies import SNAPSHOT, Holders
from turncoat.ledger.errors import Missing
from turncoat.ledger.files.history import Buffer, History
from turncoat.ledger.files.items import Commit, Item, Outline
from turncoat.protocol.record import COPY_PERIOD
from turncoat.replay.plan import COPIED, Work
from turncoat.spec.layout import Bytes

READERS = 4
READ_AHEAD_BYTES = 64 << 20  # of aggregates, but at least two
RECORDS_AHEAD = 8
KEPT_RECORDS = 3 * COPY_PERIOD
KEPT_LAB_BYTES = 1 << 18  # a larger lab file has inputs in it


class _Small(NamedTuple):
    step: tuple[Commit, bytes, Outline]
    lab: bytes | None


class CopiedHistory(History):
    """Of a run under way, with the hosts' copies as further stored inputs. For one thread."""

    def __init__(self, kept: History, holders: Holders) -> None:
        super().__init__()
        self._kept, self._holders = kept, holders
        held = (copy.step for each in holders.copies.values() for copy, _ in each if copy.worker == SNAPSHOT)
        self._snapshots = sorted({*kept.snapshots(), *held})
        self._unthinned_from: int | None = None
        self._readers, self._record_readers = ThreadPoolExecutor(READERS), ThreadPoolExecutor(READERS)
        self.recrafted: dict[bytes, Bytes] = {}  # by digest; they count as copies
        self._small: OrderedDict[int, Future[_Small]] = OrderedDict()
        self._coming: dict[Item, Future[Buffer | None]] = {}
        self._is_planning = True  # which walks backwards
        self._has_looked = False  # for the hosts' copies again, since the plan was begun

    def head(self) -> tuple[int, bytes]:
        return self._kept.head()

    def snapshots(self) -> list[int]:
        return self._snapshots

    def commit(self, step: int) -> Commit:
        return self.step(step)[0]

    def lab(self, step: int) -> bytes:
        lab = self._ask_small(step).result().lab
        return super().lab(step) if lab is None else lab

    def read(self, item: Item) -> Buffer | None:
        coming = self._coming.pop(item, None)
        return coming.result() if coming else self._fetch(item)

    def has_aggregate(self, step: int) -> bool:
        """Keepers thin the oldest first, so one fetch answers for all the steps since a snapshot.

        A lost file, or a keeper that is far behind, can make that wrong. `has` is certain.
        """
        if self.outline(step).outcome.aggregate in self._holders.copies:
            return True
        if self._unthinned_from is None or step < self._unthinned_from:
            first = 1 + max((each for each in self._snapshots if each < step), default=0)
            if self._from_keepers(self._kept.outline(first).item("aggregate")) is None:
                return super().has_aggregate(step)
            self._unthinned_from = first
        return True

    def has(self, item: Item) -> bool:
        return (item.step == COPIED and item.hash in self.recrafted) or self.read(item) is not None

    def begin_plan(self) -> None:
        self._is_planning, self._has_looked = True, False
        self._coming.clear()

    def input(self, step: int, digest: bytes) -> Buffer | None:
        if step != COPIED:
            return super().input(step, digest)
        if digest in self.recrafted:
            return self.recrafted[digest].data
        return self.read(Item(COPIED, "input", digest))

    def reading_ahead(self, plan: Sequence[Work], aggregate_bytes: int) -> Iterator[Work]:
        self._is_planning = False
        ahead, asked = max(2, min(RECORDS_AHEAD, READ_AHEAD_BYTES // aggregate_bytes)), 0
        for index, work in enumerate(plan):
            for later in plan[index : index + 2 * RECORDS_AHEAD]:
                self._ask_small(later.step)
            for later in plan[asked : index + 1 + ahead]:
                for item in self._large_items(later) - self._coming.keys():
                    self._coming[item] = self._readers.submit(self._fetch, item)
            asked = index + 1 + ahead
            yield work

    def _large_items(self, work: Work) -> set[Item]:
        outline, copied = self.outline(work.step), {d for at, d in work.stored.values() if at == COPIED}
        items = {Item(COPIED, "input", digest) for digest in copied - self.recrafted.keys()}
        if work.snapshot:
            items.add(outline.item("snapshot"))
        if work.advance and not work.combine:
            items.add(outline.item("aggregate"))
        return items

    def _fetch(self, item: Item) -> Buffer | None:
        if not (found := self._holders.fetch(item.hash)) and item.step != COPIED:
            if (data := self._from_keepers(item)) is not None:
                return data
            if not (self._is_planning and self._has_looked):  # each look waits for every silent host
                self._holders.look()  # the keepers may have left it to the hosts since the last
                self._has_looked, found = True, self._holders.fetch(item.hash)
        return found[1] if found else None

    def _from_keepers(self, item: Item) -> Buffer | None:
        """What no keeper has is as good as thinned: waiting would not bring it back."""
        try:
            return self._kept.read(item)
        except Missing:
            return None

    def _load_step(self, step: int) -> tuple[Commit, bytes, Outline]:
        asked = self._ask_small(step)
        for earlier in range(step - 1, max(0, step - RECORDS_AHEAD), -1) if self._is_planning else ():
            self._ask_small(earlier)
        return asked.result().step

    def _ask_small(self, step: int) -> Future[_Small]:
        if step not in self._small:
            self._small[step] = self._record_readers.submit(self._read_small, step)
        self._small.move_to_end(step)
        if len(self._small) > KEPT_RECORDS:
            self._small.popitem(last=False)
        return self._small[step]

    def _read_small(self, step: int) -> _Small:
        loaded, lab = self._kept.step(step), self._kept.lab(step)
        return _Small(loaded, lab if len(lab) <= KEPT_LAB_BYTES else None)
