"""A keeper's copy of one run: taking new steps, following etcd, and fetching what it lacks.

A record is *sound* here when its whole checkpoint is durable here: it has its files, and either a
snapshot or a sound record before it. Only sound records are acknowledged. A keeper that was away
first copies the log of commits, then the checkpoint of the head, and older steps last, in the
background. What it read from its own disk counts only after it has been hashed.

A step's inputs come from many hosts at once, and can fill the link for seconds. So a keeper fetches
one from another keeper only when no host has sent it any of that step for a while.
"""

import contextlib
import logging
import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import takewhile
from pathlib import Path
from typing import Any

from turncoat.ledger import etcd
from turncoat.ledger.errors import Damaged, NoSuchRun, Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.files.items import Commit, Item, Kind, Outline, StepFiles, outline_of
from turncoat.ledger.files.store import Store
from turncoat.ledger.files.store_reader import LABEL_NAME
from turncoat.ledger.keyspace import MAX_UNLOGGED, Head, RunKeys, Setup, unpack, unpack_head
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.network.link_priority import Deference
from turncoat.ledger.network.messages import MAX_COMMITS, GetCommits, GetFloor
from turncoat.protocol.manifest import FormatError
from turncoat.protocol.statements import hash_of
from turncoat.system.files import sync

log = logging.getLogger(__name__)

CATCH_UP_WAIT_S = 0.5  # for another thread's catching up, before a step is refused
IN_FLIGHT_S = 0.5  # how long a committed step may still be on its way from the leader
QUIET_S = 2.0  # without an input from a host, before those of its step are fetched
FOLLOWED_S = 10.0  # after an aggregate is read, in which new files stay in the page cache for that reader
AWAIT_S = 0.5
POLL_S = 0.02
FEW_FILES = 4  # a keeper that lacks no more has missed a step or two, and lets no host go first
BATCH_STEPS = 32
BATCH_FILES = 256
BATCH_BYTES = 32 << 20
OTHER_HISTORY = "The disks are not of one moment: restore all of them from one backup of the stopped cluster"


class Replica:
    def __init__(
        self, run: str, folder: Path, setup: Setup, client: Etcd, peers: Keepers, deference: Deference
    ) -> None:
        self.run = run
        self.store = Store(folder, setup.genesis, setup.storage)
        self.ended = False  # as of the last time it asked etcd
        self.used_at = time.monotonic()
        self.aggregate_read_at = -math.inf
        self._scored: int | None = None  # None if no scorer has claimed the run's steps
        self._held = 0  # the step up to which hosts hold the window
        self._keys, self._etcd, self._peers = RunKeys(run), client, peers
        self._pace = deference.pace
        self._sound = {setup.genesis: 0}  # record hashes, and their steps
        self._secured = 0  # a committed step whose record is sound
        self._put_at = 0.0
        self._ahead: dict[Kind, Item] = {}  # the last of each that this process synced before its record
        self._inputs_at: dict[int, float] = {}  # when a host last sent inputs, for recent steps
        self._ledger_lock = threading.RLock()  # for the store's log, floor and label
        self._checkpoint_lock = threading.Lock()  # for securing a checkpoint, and for thinning
        self._writers_lock = threading.Lock()  # so that nothing is written into a closed copy
        self._writers = 0
        self._is_dropped = False

    @property
    def is_complete(self) -> bool:
        return self.store.whole == self.store.logged

    @property
    def needs_work(self) -> bool:
        label = self.store.label
        is_to_close = self._is_over or (self.ended and not label.closed)
        return not label.ended and (is_to_close or self._secured < self.store.logged)

    @property
    def _is_over(self) -> bool:
        """Whether it has ended and been scored, so that it is thinned for the last time."""
        return self.ended and (self._scored is None or self._scored >= self.store.logged)

    def is_intact(self) -> bool:
        """Whether the folder is still the one that this object knows."""
        logged = self.store.logged  # first, because another thread may be adding to the log
        return (self.store.folder / LABEL_NAME).exists() and self.store.log_length() >= logged

    def drop(self) -> None:
        self._is_dropped = True

    def put_ahead(self, step: int, kind: Kind, data: memoryview) -> None:
        item = Item(step, kind, hash_of(data))
        if step > self.store.logged and not self.ended:
            self._write({item: data})
            self._ahead[kind] = item

    def put_step(self, files: StepFiles) -> bytes | None:
        """Returns None once the step is sound, or the hash of a file that was left out in vain."""
        self._put_at = time.monotonic()
        outline, contents = outline_of(files.record), files.by_item()
        record, _, *large = contents
        if outline.step > self._secured and not self.ended:
            self._fetch_inputs(outline.step, outline.input_items)
            with self._writing():
                for item in (item for item in large if not len(contents[item])):
                    if item != self._ahead.get(item.kind) or not self.store.path(item).exists():
                        return item.hash
                    del contents[item]
                self._put(outline.step, contents)
        if outline.step > self.store.logged + MAX_UNLOGGED:
            self.learn()
        if outline.step <= self.store.logged:
            if self._commit(outline.step).record_hash != record.hash:
                raise Unavailable(f"another record has won step {outline.step}")
            if outline.step <= self._secured or self.ended:
                return None
        elif self.ended:
            raise Unavailable(f"run {self.run} has ended")
        elif outline.step > self.store.logged + MAX_UNLOGGED:
            raise Unavailable(f"step {outline.step} is too far ahead of the last commit")
        if not outline.has_snapshot and not self._is_sound(outline.previous, outline.step - 1):
            self.learn()
            self.secure()
            if outline.step > self._secured and not self._is_sound(outline.previous, outline.step - 1):
                raise Unavailable(f"catching up: it lacks the record before step {outline.step}")
        self._sound[record.hash] = outline.step
        return None

    def put_inputs(self, step: int, inputs: Mapping[bytes, Any]) -> None:
        self._put(step, {Item(step, "input", digest): data for digest, data in inputs.items()})
        recent = {other: at for other, at in self._inputs_at.items() if self._is_arriving(other)}
        self._inputs_at = recent | {step: time.monotonic()}

    def lacking(self, step: int, digests: Sequence[bytes], wait: bool) -> list[bytes]:
        """With `wait`, spend a moment on getting them first."""
        items = list(self._missing(Item(step, "input", digest) for digest in digests))
        until = time.monotonic() + wait * AWAIT_S
        while items and time.monotonic() < until:
            if self._is_arriving(step):
                time.sleep(POLL_S)
            else:
                in_time = takewhile(lambda _: time.monotonic() < until and not self._is_arriving(step), items)
                self._fetch_inputs(step, in_time)
            items = list(self._missing(items))
        return [item.hash for item in items]

    def learn(self, read: Callable[..., etcd.TransactionResult] | None = None) -> None:
        """Bring the log of commits up to etcd's head."""
        self.take_answers((read or self._etcd.read)(*self.questions()).found)

    def questions(self) -> list[etcd.Operation]:
        keys = self._keys
        single = keys.head, keys.end, keys.scored, keys.held
        return [keys.commits_after(self.store.logged), *map(etcd.get, single)]

    def take_answers(self, answers: Sequence[etcd.Found]) -> None:
        recent, heads, ends, scored, held = answers
        head = unpack_head(heads.entries[0]) if heads.entries else None
        if not isinstance(head, Head):
            raise NoSuchRun(f"run {self.run} has been deleted")
        known = self._keys.unpack_commits(recent)
        with self._ledger_lock:
            if scored.entries:
                self._scored = max(self._scored or 0, unpack(scored.entries[0], int))
            if held.entries:
                self._held = max(self._held, unpack(held.entries[0], int))
            while (first := self.store.logged + 1) <= head.step:
                self._require_kept()
                if first in known:
                    self.store.log([known[step] for step in range(first, head.step + 1)])
                else:
                    self.store.log(self._fetch_commits(first, min(MAX_COMMITS, head.step + 1 - first)))
            self.ended = self.ended or bool(ends.entries)

    def secure(self) -> None:
        """Make the last logged step sound."""
        with self._checkpoint():
            head = self.store.logged
            missing: list[Item] = []
            folders: set[Path] = set()
            step = head
            while step and (record := self._commit(step).record_hash) not in self._sound:
                outline = self._outline(Item(step, "record", record))
                missing += [item for item in outline.replay_items if self.store.read(item) is None]
                folders.add(self.store.path(outline.item("lab")).parent)
                step = 0 if outline.has_snapshot else step - 1
            missing.reverse()
            if self._restore(self._pace(missing) if len(missing) > FEW_FILES else missing):
                raise Unavailable("catching up: the checkpoint has moved on")
            for folder in folders | {folder.parent for folder in folders}:
                sync(folder)  # the process that named these files may have died before it did
            self._secured = head
            self._sound[self._commit(head).record_hash if head else self.store.label.genesis] = head
            for record, step in list(self._sound.items()):
                if step < head:
                    self._sound.pop(record, None)

    def follow(self, patient: bool = True) -> None:
        """Secure the logged head and thin behind it. With patience, leave it to a step on its way."""
        head = self.store.logged
        is_expected = patient and time.monotonic() - self._put_at < IN_FLIGHT_S
        if head > self._secured and (not is_expected or self._commit(head).record_hash in self._sound):
            self.secure()
        with self._checkpoint(), self._ledger_lock:
            self._require_kept()
            if not self.store.label.ended:
                self.store.thin(self._secured, self._scored, ended=self.ended, held=self._held)

    def make_room(self) -> None:
        """Thin as far as another keeper has. That needs no checkpoint here: a majority has a later one."""
        floor = max((reply.floor for reply, _ in self._peers.answers(GetFloor(self.run), {})), default=0)
        with self._checkpoint(), self._ledger_lock:
            self._require_kept()
            self.store.raise_floor(min(floor, self.store.logged), for_room=True)

    def fill(self, patient: bool = True) -> bool:
        """Complete some of the steps after `whole`, and say whether more of them can be at once.

        With patience, stop at a step whose inputs the hosts are still sending.
        """
        steps = range(self.store.whole + 1, min(self._secured, self.store.whole + BATCH_STEPS) + 1)
        records = [Item(step, "record", self._commit(step).record_hash) for step in steps]
        self._restore_small(records)
        self._restore(self._missing(records))
        outlines = [self._outline(record) for record in records]
        if patient:
            outlines = list(takewhile(lambda outline: not self._awaits_hosts(outline), outlines))
        wanted = [item for each in outlines for item in self.store.wanted(each)]
        self._restore_small(wanted)
        thinned = self._restore(self._pace(self._missing(wanted)))
        if thinned:
            self._thin_past(thinned)
        with self._checkpoint(), self._ledger_lock:
            self._require_kept()
            if (left := outlines[max(0, self.store.whole + 1 - steps.start) :]) and (
                left[0].step == self.store.whole + 1
            ):
                self.store.settle(*left)
        return self.store.whole < self._secured and len(outlines) == len(records)

    def snapshots(self) -> list[int]:
        """The kept snapshots. Those that this copy has yet to fetch count too, as others have them."""
        self.learn()
        store, storage = self.store, self.store.label.storage
        steps = set(store.snapshots(store.logged))
        for every in (storage.keep_every, storage.inputs_every, storage.snapshot_every):
            for step in range(store.logged // every * every, store.whole, -every):
                if step not in steps and not store.is_thinned(Item(step, "snapshot", b"")):
                    outline = self._outline(Item(step, "record", self._commit(step).record_hash))
                    steps.update([step] if outline.has_snapshot else [])
        return sorted(steps)

    def scrub(self, step: int) -> int:
        """Hash a settled step's files, restore those that are lost or changed, and count the bytes."""
        outline = self._outline(Item(step, "record", self._commit(step).record_hash))
        if step == 1:
            with self._ledger_lock:
                self._require_kept()
                self.store.mend_label()
        size = 0
        for item in self.store.wanted(outline):
            if (data := self.store.read(item)) is not None:
                size += len(data)
            elif step > self.store.whole and not self.store.path(item).exists():
                continue  # `fill` has yet to fetch it
            elif not self.store.is_thinned(item):
                log.warning("run %s: restoring the %s of step %d", self.run, item.kind, step)
                self._distrust(item)
                if self._restore([item]):
                    self.learn()
                    self.secure()
                    self._thin_past(item)
        return size

    def thin_ended(self) -> None:
        """0.4.0 closed a run that ended early with all that it kept for replays."""
        with self._checkpoint(), self._ledger_lock:
            self._require_kept()
            last = self.store.outline(self.store.logged) if self.store.label.ended else None
            if last and last.replay_from is not None:
                self.store.thin(
                    last.step, self._scored, ended=True
                )  # which opens the copy, and `close` comes again

    def close(self) -> None:
        with self._checkpoint(), self._ledger_lock:
            self._require_kept()
            if self.ended and not self.store.label.ended:
                self.store.thin(self._secured, self._scored, ended=True)
            with self._writers_lock:
                if self._writers:
                    raise Unavailable("a file is still being written")
                self.store.close(self._is_over)

    def rest(self) -> None:
        with self._ledger_lock:
            self.store.rest()

    def _thin_past(self, item: Item) -> None:
        """For a file that this copy lacks, and another keeper has thinned."""
        with self._checkpoint(), self._ledger_lock:
            self._require_kept()
            self.store.thin(self._secured, self._scored, at_least=item.step + 1)
        if not self.store.is_thinned(item):
            raise Unavailable("catching up: the checkpoint has moved on")

    def _missing(self, items: Iterable[Item]) -> Iterator[Item]:
        """Lazy, so that a file that arrives while others are fetched is not fetched as well."""
        return (item for item in items if not self.store.path(item).exists())

    def _is_arriving(self, step: int) -> bool:
        return step in (times := self._inputs_at) and time.monotonic() - times[step] < QUIET_S

    def _awaits_hosts(self, outline: Outline) -> bool:
        return self._is_arriving(outline.step) and any(self._missing(outline.input_items))

    def _fetch_inputs(self, step: int, items: Iterable[Item]) -> None:
        try:
            self._restore(self._missing(items))
        except Unavailable as error:
            raise Unavailable(f"not every input of step {step} has arrived yet") from error

    def _put(self, step: int, contents: Mapping[Item, Any]) -> None:
        for item, data in contents.items():
            if hash_of(data) != item.hash:
                raise FormatError(f"the {item.kind} of step {step} does not match its hash")
        self._write(contents)

    def _write(self, contents: Mapping[Item, Any]) -> None:
        self._require_kept()
        with self._writing():
            self.store.write(contents, cached=time.monotonic() - self.aggregate_read_at < FOLLOWED_S)
        for step in {item.step for item in contents}:
            is_late = step <= self.store.whole or step < self.store.floor  # its step was tidied meanwhile
            if is_late and (outline := self.store.outline(step)):
                self.store.remove_losers(outline)

    def _is_sound(self, record: bytes, step: int) -> bool:
        if self._sound.get(record) != step:
            return False
        if step and not self.store.path(Item(step, "record", record)).exists():
            self._distrust(Item(step, "record", record))
            return False
        return True

    def _distrust(self, lost: Item) -> None:
        """After a loss near the head, have the checkpoint hashed again before the next acknowledgement."""
        if lost.step >= self._secured - self.store.label.storage.snapshot_every:
            self._sound, self._secured = {}, 0

    def _commit(self, step: int) -> Commit:
        if not (commit := self.store.commit(step)):
            commit = self._fetch_commits(step, 1)[0]
            with self._ledger_lock:
                self.store.mend_log(step, commit)
        return commit

    def _fetch_commits(self, first: int, count: int) -> list[Commit]:
        request = GetCommits(self.run, first, count)
        return self._peers.first(request, lambda reply, _: bool(reply.commits), f"step {first}")[0].commits

    def _outline(self, record: Item) -> Outline:
        if (data := self.store.read(record)) is None:
            data = bytes(self._peers.fetch(self.run, record) or b"")
            self._write({record: data})
        outline, before = outline_of(data), self.store.commit(record.step - 1)
        if before and before.record_hash != outline.previous:
            raise Damaged(record.step, f"it does not follow this copy's log. {OTHER_HISTORY}")
        return outline

    def _restore(self, items: Iterable[Item]) -> Item | None:
        """Copy files from other keepers, and return the latest that they have thinned, if any."""
        batch: dict[Item, memoryview] = {}
        thinned = []
        try:
            for item in items:
                if (data := self._peers.fetch(self.run, item)) is None:
                    thinned.append(item)
                    continue
                batch[item] = data
                if sum(map(len, batch.values())) >= BATCH_BYTES:
                    full, batch = batch, {}
                    self._write(full)
        finally:
            if batch:  # also if the next file cannot be had, or these would come again with every try
                self._write(batch)
        return max(thinned, default=None)

    def _restore_small(self, items: Sequence[Item]) -> None:
        """Most of a history is small files. With a round trip each, a quick run outpaces their copying."""
        lacking = list(self._missing(items))
        while lacking:
            [batch] = self._pace([lacking[:BATCH_FILES]])
            if not (found := self._peers.fetch_small(self.run, batch)):
                return
            self._write(found)
            lacking = [item for item in lacking if item not in found]

    def _require_kept(self) -> None:
        if self._is_dropped:
            raise Unavailable(f"its copy of run {self.run} has been removed")

    @contextlib.contextmanager
    def _writing(self) -> Iterator[None]:
        with self._writers_lock:
            self._writers += 1
        try:
            if self.store.label.closed:
                with self._ledger_lock:
                    self.store.reopen()
            yield
        finally:
            with self._writers_lock:
                self._writers -= 1

    @contextlib.contextmanager
    def _checkpoint(self) -> Iterator[None]:
        if not self._checkpoint_lock.acquire(timeout=CATCH_UP_WAIT_S):
            raise Unavailable("catching up")
        try:
            yield
        finally:
            self._checkpoint_lock.release()
