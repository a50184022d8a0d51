"""How long ended jobs are kept, and the deletion of those that are older.

The setting lies in etcd, so it outlasts restarts and holds whichever machines are up. It has what each
machine was last told, and the longest counts: one stale command line cannot delete anything. Nor can a
removal: that machine counts until every keeper has been told another value than it had. So does a
former keeper. A new keeper that was told nothing takes over the setting.
"""

import statistics
import time
from collections.abc import Mapping, Sequence

import msgspec
from msgspec import Struct

from turncoat.ledger import etcd
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.etcd import Condition, Etcd, Operation
from turncoat.queue.job import FORMAT, KEEP_DAYS, Health
from turncoat.queue.scheduling.seen_time import Calendar
from turncoat.queue.table import CALENDAR, QueueTable

KEY = "queue/retention"
DAY_S = 86_400
DELETE_EVERY_S = 60.0


class RetentionSetting(Struct, frozen=True):
    format: int
    told: dict[int, float]  # days, by machine. A keeper that is missing has KEEP_DAYS
    outvoted: dict[int, list[int]] = {}  # by keeper: the machines that were removed when its value changed
    former: frozenset[int] = frozenset()  # keepers, which count as removed until they are told a new value

    def days(self, cluster: Cluster) -> float:
        told = dict.fromkeys(cluster.keepers, KEEP_DAYS) | self.told
        void = self._gone(cluster).intersection(*(self.outvoted.get(k, ()) for k in cluster.keepers))
        return max(days for machine, days in told.items() if machine not in void)

    def after(self, told: dict[int, float], cluster: Cluster) -> "RetentionSetting":
        changed = [k for k in cluster.keepers if k in told and told[k] != self.told.get(k)]
        former = self.former - {machine for machine, days in told.items() if days != self.told.get(machine)}
        gone = {*cluster.removed, *former}
        outvoted = {k: [m for m in removed if m in gone] for k, removed in self.outvoted.items()}
        outvoted |= dict.fromkeys(changed, sorted(gone))
        return RetentionSetting(FORMAT, self.told | told, outvoted, former)

    def for_keepers(self, keepers: Sequence[int], cluster: Cluster) -> "RetentionSetting":
        """As these take over from the cluster's. The days stay as they are."""
        days, gone = self.days(cluster), self._gone(cluster)
        before = dict.fromkeys(cluster.keepers, KEEP_DAYS) | self.told
        told = {machine: each for machine, each in before.items() if machine not in gone or each <= days}
        former = self.former.union(cluster.keepers).difference(keepers)
        return RetentionSetting(FORMAT, dict.fromkeys(keepers, days) | told, {}, former)

    def _gone(self, cluster: Cluster) -> set[int]:
        return {*cluster.removed, *self.former}


def handing_over(
    cluster: Cluster, store: Etcd, keepers: Sequence[int]
) -> tuple[list[Condition], list[Operation]]:
    """The part of the transaction that makes these the keepers."""
    entry = store.get(KEY)
    writes = (
        [etcd.put(KEY, msgspec.msgpack.encode(_decode(entry).for_keepers(keepers, cluster)))] if entry else []
    )
    return [etcd.revision_is(KEY, entry.mod_revision if entry else 0)], writes


def keep_for(cluster: Cluster, store: Etcd, days: float) -> None:
    """Replace whatever any machine was told."""
    setting = RetentionSetting(FORMAT, dict.fromkeys(cluster.keepers, days))
    while (entry := store.get(KEY)) is None or _decode(entry) != setting:
        _replace(store, entry, setting)


class Retention:
    """One node's part."""

    def __init__(self, cluster: Cluster, store: Etcd, machine: int, told_days: float | None) -> None:
        self._cluster, self._etcd, self._machine = cluster, store, machine
        self._told = {} if told_days is None else {machine: told_days}
        self._due_at = time.monotonic() + DELETE_EVERY_S
        self.days = KEEP_DAYS  # the cluster's, as last read

    def announce(self, healths: Mapping[int, Health]) -> None:
        """Store what this node was told. It must do so before it first reports its health.

        Up to 0.3.3 the keepers' last reports were all that held the setting, so it starts from those.
        """
        reported = {k: each.keep_days for k, each in healths.items() if k in self._cluster.keepers}
        if dates := [healths[keeper].time for keeper in reported if healths[keeper].time]:
            _note_first_date(self._etcd, statistics.median_low(dates))
        while True:
            entry = self._etcd.get(KEY)
            stored = _decode(entry) if entry else None
            wanted = (stored or RetentionSetting(FORMAT, reported)).after(self._told, self._cluster)
            if wanted == stored:
                self.days = wanted.days(self._cluster)
                return
            _replace(self._etcd, entry, wanted)

    def tick(self, table: QueueTable) -> None:
        """The scheduler's node deletes, a minute after it took office: by then `up` has stored its flag."""
        if (entry := self._etcd.get(KEY)) is None:
            return
        self.days = _decode(entry).days(self._cluster)
        in_office = table.in_touch and table.board.machine == self._machine
        if in_office and time.monotonic() < self._due_at:
            return
        self._due_at = time.monotonic() + DELETE_EVERY_S
        if in_office:
            delete_older_than(self.days, self._cluster, table)


def latest_time(cluster: Cluster, table: QueueTable) -> float:
    """From when a job that closes now is kept, so that a clock that is behind takes nothing off that."""
    times = [health.time for k, health in table.healths.items() if k in cluster.keepers]
    calendar, _ = table.calendar()
    return max(time.time(), calendar.date if calendar else 0.0, *times)


def delete_older_than(days: float, cluster: Cluster, table: QueueTable) -> None:
    """The time is the keepers' median, and counts only as far as it was seen to pass."""
    times = [health.time for machine, health in table.up().items() if machine in cluster.keepers]
    if len(times) < cluster.majority:
        return
    now = statistics.median_low(times)
    last, unchanged = table.calendar()
    calendar = (last or Calendar(FORMAT, now)).after_look(now)
    if not table.write_calendar(calendar, unchanged):
        return
    horizon = calendar.date_before(DAY_S * days)
    for job in table.jobs.values():
        if job.phase == "closed" and max(job.submitted, job.ended or now, job.closed) < horizon:
            table.change(job, phase="deleting")
    table.forget_receipts(horizon)


def _note_first_date(store: Etcd, date: float) -> None:
    """An earlier release kept no calendar, and the clock may be wrong at the first start of this one."""
    write = etcd.put(CALENDAR, msgspec.msgpack.encode(Calendar(FORMAT, date)))
    store.txn([etcd.version_is(CALENDAR, 0)], [write], repeatable=True)


def _replace(store: Etcd, entry: etcd.Entry | None, setting: RetentionSetting) -> None:
    unchanged = etcd.revision_is(KEY, entry.mod_revision if entry else 0)
    store.txn([unchanged], [etcd.put(KEY, msgspec.msgpack.encode(setting))], repeatable=True)


def _decode(entry: etcd.Entry) -> RetentionSetting:
    return msgspec.msgpack.decode(entry.value, type=RetentionSetting)
