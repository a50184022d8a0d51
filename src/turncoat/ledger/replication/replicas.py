"""All the runs that a keeper holds.

One read of etcd tells a sweep which heads have changed, and the live runs' new commits, so finished
runs cost nothing but their label, read once. A run is opened when it is written to or has work left, and
forgotten when it has been idle.
Three loops share the work: `sweep` follows live runs, `restore` fills in history, and `scrub` slowly
hashes everything and puts back what has rotted.
"""

import contextlib
import logging
import math
import threading
import time
from collections import deque
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from turncoat.ledger import etcd
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Damaged, NoSuchRun, Unavailable
from turncoat.ledger.etcd import Entry, Etcd
from turncoat.ledger.files.items import Item
from turncoat.ledger.files.store import store_folder
from turncoat.ledger.files.store_reader import ENTRY_BYTES, StoreReader, read_label
from turncoat.ledger.keyspace import HEADS, Head, RunKeys, Setup, Tombstone, unpack, unpack_head
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.network.link_priority import Deference
from turncoat.ledger.network.messages import GetCommits
from turncoat.ledger.replication.replica import OTHER_HISTORY, Replica
from turncoat.ledger.replication.scrubbing import Passes, ScrubPosition, steps_after
from turncoat.protocol.manifest import FormatError
from turncoat.system.disk import FULL
from turncoat.system.files import names_in, remove_folder

log = logging.getLogger(__name__)

IDLE_S = 60.0
BUSY_S = 5.0  # after a run was last used
RETRY_S = 0.5
LAG_S = 3.0  # a copy of a live run is always a moment behind; by more than this, it is being restored
TROUBLE_S = 10.0  # one that has not come up again for this long is over
SCRUB_BYTES_PER_S = 20e6
SCRUB_STEP_BYTES = 100_000  # what a step counts as, beyond its files
SCRUB_AGAIN_S = 2.0  # between tries to put back what no other keeper gave
MAX_SUSPECTS = 1024
TROUBLES = (Unavailable, OSError, FormatError)


class Owed(NamedTuple):
    """A head up to which a copy has yet to be completed."""

    step: int
    since: float  # the earliest that it can have committed


class Replicas:
    def __init__(self, cluster: Cluster, keeper: int, folder: Path) -> None:
        self._cluster, self._keeper, self._folder = cluster, keeper, folder
        self._etcd = Etcd(cluster, keeper)
        self._peers = Keepers(cluster, keeper, others_only=True)
        self._deference = Deference(folder)
        self._lock = threading.Lock()  # for opening and removing, and for changing `_owed`
        self._open: dict[str, Replica] = {}
        self._revision = 0  # heads are swept up to here
        self._behind: dict[str, float] = {}  # runs that `restore` has work on, and when to try next
        self._unlearned: set[str] = set()  # of those, the ones whose log may be behind the swept head
        self._owed: dict[str, deque[Owed]] = {}  # by run, oldest first
        self._swept_at = -math.inf
        self._deleted: dict[str, float] = {}  # removed again for a while, as a write may be under way
        self._heads: dict[str, int] = {}  # of every run that it should hold, as swept
        self._listed_ns: int | None = None  # when the folder of all stores had last changed, as swept
        self._suspects: deque[ScrubPosition] = deque(maxlen=MAX_SUSPECTS)  # steps that a read found bad
        self._unsound: dict[ScrubPosition, str] = {}  # steps that the scrub could not put right, and why
        self.rolled_back: set[str] = set()  # runs of which it has logged steps that etcd does not know
        self._heard: dict[str, int] = {}  # how far other keepers had logged, until etcd knows it
        self._trouble, self._trouble_at = "", 0.0

    @property
    def trouble(self) -> str:
        """What keeps it from completing a copy at present, if anything."""
        is_recent = time.monotonic() - self._trouble_at < TROUBLE_S
        return (self._trouble if is_recent else "") or next(iter(self._unsound.copy().values()), "")

    @property
    def behind(self) -> int:
        """Of how many runs it lacks files that it should have by now."""
        return self._lacking_since(time.monotonic() - LAG_S) + (not self._revision)

    def holds_all_before(self, moment: float) -> bool:
        """Every step that had committed by then."""
        return self._swept_at > moment and not self._lacking_since(moment)

    def _lacking_since(self, moment: float) -> int:
        return sum(
            any(head.since < moment and not self._holds(run, head.step) for head in list(heads))
            for run, heads in list(self._owed.items())
        )

    @property
    def is_idle(self) -> bool:
        return not self._behind and not self._busy()

    def has_any(self) -> bool:
        return bool(names_in(self._folder / "store"))

    def logged(self) -> dict[str, int]:
        readers = {
            run: StoreReader(store_folder(self._folder, run)) for run in names_in(self._folder / "store")
        }
        return {run: each.last_step() for run, each in readers.items() if _may_go_on(each)}

    def hear(self, logged: Mapping[str, int]) -> None:
        """In a backup of a running cluster, any one store may be all that is ahead of etcd."""
        self._heard |= {run: max(step, self._heard.get(run, 0)) for run, step in logged.items()}

    def store_reader(self, run: str) -> StoreReader:
        RunKeys(run)  # refuses an id that is not a plain name
        return StoreReader(store_folder(self._folder, run))

    def read(self, run: str, item: Item) -> bytes | None:
        if item.kind == "aggregate" and (replica := self._open.get(run)):
            replica.aggregate_read_at = time.monotonic()
        return self.store_reader(run).read(item)

    def is_thinned(self, run: str, item: Item) -> bool:
        if replica := self._open.get(run):
            return replica.store.is_thinned(item)
        with contextlib.suppress(Damaged):
            label = read_label(self.store_reader(run).folder)
            return item.step < label.floor and item.may_be_thinned(label.storage)
        return False

    def floor(self, run: str) -> int:
        return 0 if run in self.rolled_back else read_label(self.store_reader(run).folder).floor

    def open(self, run: str) -> Replica:
        replica = self._open.get(run)
        if replica and replica.is_intact():
            if run in self._heard:
                self._setup(run)
            replica.used_at = time.monotonic()
            return replica
        setup = self._setup(run)
        with self._lock:
            if (current := self._open.get(run)) and current is not replica:
                return current
            if replica:
                log.warning("run %s: its folder has changed under this keeper", run)
                replica.drop()
                self._owed.setdefault(run, deque()).appendleft(Owed(replica.store.logged, -math.inf))
            folder = self.store_reader(run).folder
            self._unlearned.add(run)  # first, or it could be thinned before it knows what is scored
            self._open[run] = opened = Replica(run, folder, setup, self._etcd, self._peers, self._deference)
            if not opened.store.label.ended:
                self._behind.setdefault(run, 0.0)
            if run not in self._owed and opened.store.whole < self._heads.get(run, 0):
                self._owed[run] = deque([Owed(self._heads[run], -math.inf)])
            return opened

    def suspect(self, run: str, step: int) -> None:
        """Have a step scrubbed next, because a read found a file of it missing or changed."""
        self._suspects.append(ScrubPosition(run, step))

    def sweep(self, locally: bool = False, also: str = etcd.UNUSED_KEY) -> Entry | None:
        """Returns the key `also`, which so costs no read of its own."""
        read = self._etcd.read_locally if locally else self._etcd.read
        began = time.monotonic()
        live = [replica for replica in self._busy() if not (replica.ended or replica.store.label.ended)]
        questions = [question for replica in live for question in replica.questions()]
        result = read(etcd.get_prefix(HEADS, self._revision + 1), etcd.get(also), *questions)
        each = len(questions) // max(1, len(live))
        answers = {replica: result.found[2 + each * n :][:each] for n, replica in enumerate(live)}
        for entry in result.found[0].entries:
            run, head = entry.key.removeprefix(HEADS), unpack_head(entry)
            if isinstance(head, Tombstone):
                if self._revision or self.store_reader(run).folder.exists():
                    self._deleted[run] = time.monotonic()
                self._remove(run)
                continue
            if run in self._open or self._revision or not self._has_ended_at(run, head):
                with self._lock:
                    self._owed.setdefault(run, deque()).append(Owed(head.step, self._swept_at))
                if replica := self._open.get(run):
                    self._keep_up(replica, answers.get(replica))
                else:
                    self._unlearned.add(run)
                self._behind.setdefault(run, 0.0)
            self._heads[run] = head.step
        self._notice_missing()
        for run, heard_at in list(self._deleted.items()):
            self._remove(run)
            if time.monotonic() - heard_at > IDLE_S:
                del self._deleted[run]
        self._revision, self._swept_at = max(self._revision, result.revision), began
        self._forget_paid()
        for run, replica in list(self._open.items()):
            if replica.needs_work:
                self._behind.setdefault(run, 0.0)
            elif time.monotonic() - replica.used_at > IDLE_S and run not in self._behind:
                replica.rest()
                if replica.store.label.ended:
                    with self._lock:
                        self._open.pop(run, None)
        return next(iter(result.found[1].entries), None)

    def restore(self) -> bool:
        """Work on one run that is behind, those in use first. False if none is due."""
        now = time.monotonic()
        due = [run for run, when in list(self._behind.items()) if when <= now]
        if not due:
            return False
        run = next((run for run in due if run in self._open), due[0])
        self._behind.pop(run, None)
        try:
            replica = self.open(run)
            self._behind.pop(run, None)
            if run in self._unlearned:
                self._unlearned.discard(run)
                replica.learn()
            replica.follow(patient=not replica.ended)
            if replica.fill(patient=not replica.ended):
                self._behind[run] = 0.0
            elif not replica.is_complete:
                self._behind[run] = now + RETRY_S
            elif replica.ended:
                replica.close()
                self._release_commits(replica)
            self._trouble = ""
        except NoSuchRun:
            pass
        except TROUBLES as error:
            self._complain(run, error)
            if isinstance(error, OSError) and error.errno in FULL and (full := self._open.get(run)):
                with contextlib.suppress(*TROUBLES):
                    full.make_room()
            self._unlearned.add(run)
            self._behind[run] = time.monotonic() + RETRY_S
        return True

    def scrub(self, stop: threading.Event) -> None:
        passes = Passes(self._folder / "keeper" / "scrub.json", self._heads.copy)
        place, again_at = None, 0.0
        while not stop.is_set():
            if not place and self._unsound and time.monotonic() > again_at:
                place, again_at = next(iter(self._unsound.copy()), None), time.monotonic() + SCRUB_AGAIN_S
            if not place and self._revision:
                place = self._suspects.popleft() if self._suspects else passes.next()
            was_unsound = place in self._unsound
            if place and (size := self._scrub_step(place)) is not None:
                if was_unsound and place not in self._unsound:  # so the others' cause may be gone too
                    again_at = 0.0
                place = None
                stop.wait(size / SCRUB_BYTES_PER_S)
            else:
                stop.wait(RETRY_S)
        passes.save()

    def scrub_now(
        self, done: ScrubPosition, for_s: float, stop: threading.Event
    ) -> tuple[ScrubPosition, int]:
        """Returns how far it came, and how many steps are left. Raises at one that it cannot put right."""
        entries = self._etcd.read_surely(etcd.get_prefix(HEADS)).found[0].entries  # the sweep's may be old
        heads = {entry.key.removeprefix(HEADS): unpack_head(entry) for entry in entries}
        rest = steps_after({run: head.step for run, head in heads.items() if isinstance(head, Head)}, done)
        left, deadline = sum(map(len, rest.values())), time.monotonic() + for_s
        for done in (ScrubPosition(run, step) for run, steps in rest.items() for step in steps):
            try:
                if (replica := self.open(done.run)).store.logged < done.step:
                    replica.learn(self._etcd.read_surely)
                replica.scrub(done.step)
            except NoSuchRun:
                pass
            except TROUBLES as error:
                self.suspect(*done)
                raise Unavailable(f"run {done.run}: {error}") from error
            left -= 1
            if time.monotonic() > deadline or stop.is_set():
                break
        return done, left

    def finish(self, is_fenced: bool, deadline: float) -> None:
        """Complete and close the copies of a keeper that is stopping.

        Unless it `is_fenced`, so that nothing it acknowledged can commit any more, a run that has
        not ended keeps its uncommitted files and stays open.
        """
        with contextlib.suppress(Unavailable):
            self.sweep(locally=not is_fenced)
        live = [run for run, replica in list(self._open.items()) if not replica.store.label.ended]
        for run in [*live, *(self._behind.keys() - self._open.keys() if is_fenced else ())]:
            try:
                if time.monotonic() > deadline and run not in self._open:
                    continue
                replica = self._open.get(run) or self.open(run)
                replica.learn(self._etcd.read_surely if is_fenced else self._etcd.read_locally)
                replica.follow(patient=False)
                while replica.fill(patient=False) and time.monotonic() < deadline:
                    pass
                replica.rest()
                if is_fenced or replica.ended:
                    replica.close()
            except TROUBLES as error:
                self._complain(run, error)

    def _setup(self, run: str) -> Setup:
        """Refuses a run of which any log is ahead of etcd's head, since steps would be committed twice."""
        keys, store_reader = RunKeys(run), self.store_reader(run)
        logged, heard = (
            store_reader.last_step(),
            self._heard.get(run, 0),
        )  # first, so that the head is no older
        for read in (self._etcd.read, self._etcd.read_surely):
            setups, heads, ends = read(etcd.get(keys.setup), etcd.get(keys.head), etcd.get(keys.end)).found
            if not setups.entries or not isinstance(head := unpack_head(heads.entries[0]), Head):
                raise NoSuchRun(f"run {run} has been deleted, or was never created")
            mine = store_reader.commit(head.step)
            agrees = logged <= head.step and (not mine or mine.record_hash == head.record_hash)
            is_sound = agrees and run not in self.rolled_back
            if is_sound and (heard <= head.step or ends.entries):
                if self._heard.get(run) == heard:
                    self._heard.pop(run, None)
                return unpack(setups.entries[0], Setup)
        if is_sound:
            raise Damaged(
                None, f"another copy has steps up to {heard} that etcd does not know. {OTHER_HISTORY}"
            )
        self.rolled_back.add(run)
        raise Damaged(None, f"this copy has steps up to {logged} that etcd does not know. {OTHER_HISTORY}")

    def _scrub_step(self, place: ScrubPosition) -> int | None:
        """The bytes that it counts as, or None if etcd does not answer."""
        replica, size = None, 0
        try:
            if place.run in self._heads and place.run not in self.rolled_back:
                replica = self.open(place.run)
                size = replica.scrub(place.step) if place.step <= replica.store.logged else 0
                if place.step == 1 and replica.store.label.ended:  # the last of its steps in a pass
                    replica.thin_ended()
        except NoSuchRun:
            pass
        except TROUBLES as error:
            if not replica and isinstance(error, Unavailable):
                return None
            self._unsound.pop(place, None)  # to the end of the line
            self._unsound[place] = self._complain(place.run, error)
            return int(RETRY_S * SCRUB_BYTES_PER_S)
        self._unsound.pop(place, None)
        return size + SCRUB_STEP_BYTES

    def _notice_missing(self) -> None:
        """A run whose whole folder has gone is owed again."""
        stores, changed_ns = self._folder / "store", 0
        with contextlib.suppress(FileNotFoundError):
            changed_ns = stores.stat().st_mtime_ns
        if changed_ns == self._listed_ns:
            return
        is_settled = abs(time.time_ns() - changed_ns) > 1e9  # or another change could get the same time
        self._listed_ns = changed_ns if is_settled else None
        for run in self._heads.keys() - names_in(stores):
            with self._lock:
                if (run in self._open or run not in self._owed) and not (stores / run).exists():
                    if replica := self._open.pop(run, None):
                        replica.drop()
                    self._owed.setdefault(run, deque()).appendleft(Owed(self._heads[run], -math.inf))
                    self._behind.setdefault(run, 0.0)

    def _keep_up(self, replica: Replica, answers: list[etcd.Found] | None) -> None:
        """The quick work on a live run, which must not wait behind the restoring of others."""
        replica.used_at = time.monotonic()
        try:
            replica.take_answers(answers or self._etcd.read(*replica.questions()).found)
            replica.follow()
        except TROUBLES as error:
            self._unlearned.add(replica.run)
            self._complain(replica.run, error)

    def _busy(self) -> list[Replica]:
        return [each for each in list(self._open.values()) if time.monotonic() - each.used_at < BUSY_S]

    def _holds(self, run: str, step: int) -> bool:
        replica = self._open.get(run)
        return replica is not None and replica.store.whole >= step

    def _forget_paid(self) -> None:
        with self._lock:
            for run, heads in list(self._owed.items()):
                while heads and self._holds(run, heads[0].step):
                    heads.popleft()
                if not heads:
                    del self._owed[run]

    def _has_ended_at(self, run: str, head: Head) -> bool:
        store_reader = self.store_reader(run)
        try:
            label = read_label(store_reader.folder)
        except FormatError:
            return False
        return (
            label.ended and label.whole == head.step and store_reader.log_bytes() == head.step * ENTRY_BYTES
        )

    def _remove(self, run: str) -> None:
        with self._lock:
            if replica := self._open.pop(run, None):
                replica.drop()
            self._behind.pop(run, None)
            self._owed.pop(run, None)
            self._heads.pop(run, None)
            self._unlearned.discard(run)
            remove_folder(self.store_reader(run).folder)

    def _release_commits(self, replica: Replica) -> None:
        """Delete an ended run's last commits from etcd, once a majority has them in its log."""
        prefix, known = RunKeys(replica.run).commits, self._cluster.keeper_set
        if not self._etcd.range(prefix) or self._keeper not in known.keepers:
            return
        holders, request = 1, GetCommits(replica.run, replica.store.logged, 1, learn=True)
        for reply, _ in self._peers.answers(request, {}, known.keepers):
            holders += bool(reply.commits)
            if holders >= self._cluster.majority:
                break
        if holders >= self._cluster.majority:
            self._etcd.txn([], [etcd.delete_prefix(prefix)], repeatable=True)

    def _complain(self, run: str, error: Exception) -> str:
        trouble = f"run {run}: {getattr(error, 'strerror', None) or error}"
        if trouble not in (self.trouble, self._trouble):
            log.warning("%s", trouble)
        self._trouble, self._trouble_at = trouble, time.monotonic()
        return trouble


def _may_go_on(store_reader: StoreReader) -> bool:
    try:
        return not read_label(store_reader.folder).ended
    except FormatError:
        return True
