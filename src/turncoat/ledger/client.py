"""A run's ledger, as its hosts see it. Every call blocks, and any thread may make it.

A step's files go to the keepers first. One etcd transaction then moves the head, provided that the
head, the epoch, the keepers and the incarnations of those that acknowledged are as the leader knew them.
Each transaction here is safe to repeat, and recognises its own earlier success.
"""

import itertools
import secrets
import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import closing
from functools import partial
from typing import Any

from msgspec.structs import replace

from turncoat.ledger import etcd
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import NoSuchRun, Unavailable
from turncoat.ledger.etcd import Condition, Entry, Etcd, Operation, TransactionResult
from turncoat.ledger.files.history import Buffer, History
from turncoat.ledger.files.items import Commit, Item, StepFiles
from turncoat.ledger.keyspace import (
    COMMITS_KEPT,
    ELECTIONS_KEPT,
    KEEPER_LIST,
    Election,
    Head,
    Resumes,
    RunKeys,
    Setup,
    Tombstone,
    pack,
    still_incarnate,
    unpack,
    unpack_head,
)
from turncoat.ledger.network.calls import PATIENT_S, Keepers
from turncoat.ledger.network.messages import (
    GetCommits,
    GetDate,
    GetLacking,
    GetSnapshots,
    KeeperReply,
    PutAggregate,
    PutInputs,
    PutSnapshot,
    PutStep,
    Request,
)
from turncoat.ledger.network.packed_aggregate import pack_aggregate
from turncoat.ledger.phase_totals import StoredTotals
from turncoat.ledger.quorum.member import member_name
from turncoat.ledger.read_ahead import ReadAhead
from turncoat.ledger.run_clock import RunClock
from turncoat.protocol.lead import Lead, Status
from turncoat.spec.schema import StorageSpec
from turncoat.system.files import as_bytes

__all__ = ["Ledger", "NoSuchRun", "StepFiles", "Unavailable"]

PUT_PATIENCE_S = 3.0
FETCH_PATIENCE_S = 10.0  # a keeper may itself be waiting for one that has been paused
SLOWEST_DISK_BYTES_PER_S = 5e6
INPUT_BATCH_BYTES = 4 << 20  # small, so that a keeper sees them come even over a slow link
CONVICTIONS_A_BEAT = 8  # in turns, so that a long stall writes little
MAX_REASON_CHARACTERS = 8000


class Ledger:
    """`machine` is where the caller runs, so that it asks its own keeper first.

    A caller who `follows` the run reads every step, in order and for as long as the run goes on.
    """

    def __init__(
        self, cluster: Cluster, run_id: str, machine: int | None = None, follows: bool = False
    ) -> None:
        self._cluster, self._follows = cluster, follows
        self._run = run_id
        self._keys = RunKeys(run_id)
        self._etcd = Etcd(cluster, machine)
        self._leader_etcd = Etcd(cluster, machine, urgent=True)  # for the writes, which few hosts make
        self._keepers = Keepers(cluster, machine)
        self._recent: dict[int, Commit] | None = None  # kept up with each read, once a history wants it
        self._clock: RunClock | None = None  # since this caller last took over
        self._is_placed: list[Condition] = []  # likewise
        self._beats = itertools.count()
        self.phase_totals = StoredTotals(self._etcd, self._keys)
        self._stored_leads_s: dict[int, float] = {}  # of that clock

    def create(self, genesis_hash: bytes, storage: StorageSpec, is_scored: bool = False) -> None:
        keys, setup = self._keys, Setup(genesis_hash, storage)
        writes = [etcd.put(keys.head, pack(Head(0, genesis_hash))), etcd.put(keys.setup, pack(setup))]
        writes += [etcd.put(keys.scored, pack(0))] if is_scored else []
        result = self._txn([etcd.version_is(keys.head, 0)], writes, [etcd.get(keys.setup)])
        if not result.has_won:
            if not result.found[0].entries:
                raise NoSuchRun(f"run {self._run} has been deleted")
            if unpack(result.found[0].entries[0], Setup) != setup:
                raise ValueError(f"the ledger holds another run with the id {self._run}")

    def read(self) -> Lead:
        """The head, the leader and the status as they are now."""
        keys = self._keys
        head, others = self._head_with(keys.lead)
        entries = {entry.key: entry for entry in others}
        epoch, beat = entries.get(keys.epoch), entries.get(keys.beat)
        status = entries.get(keys.end, beat)
        return Lead(
            step=head.step,
            record_hash=head.record_hash,
            epoch=epoch.version if epoch else 0,
            leader=unpack(epoch, tuple[int, bytes])[0] if epoch else None,
            beat=beat.mod_revision if beat else 0,
            status=unpack(status, Status) if status else Status(),
        )

    def shun(self, keepers: Collection[int]) -> None:
        self._etcd.shun(keepers)

    def step_down(self, keeper: int, unfit: Collection[int]) -> None:
        """If this keeper leads etcd, every write waits for it. Then have it hand over to one that is fit."""
        own = Etcd(self._cluster, keeper, only=True)
        with closing(own):
            if own.leads():
                fit = {member_name(each) for each in self._cluster.keepers if each not in unfit}
                if heirs := [each for each in own.members() if each.name in fit and not each.is_learner]:
                    own.hand_over(secrets.choice(heirs))

    def elections(self) -> list[Election]:
        """The newest, in order. Releases up to 0.3.2 kept none."""
        return [unpack(entry, Election) for entry in self._etcd.range(self._keys.elections)]

    def resumes(self) -> Resumes:
        head, entries = self._head_with(self._keys.resumes)
        return Resumes(head.step, frozenset(unpack(entry, int) for entry in entries))

    def scored(self) -> int | None:
        """The last step whose scores are safe. Releases up to 0.4.0 noted none."""
        entry = self._etcd.get(self._keys.scored)
        return unpack(entry, int) if entry else None

    def note_scored(self, step: int) -> None:
        self._raise(self._keys.scored, step)

    def held(self) -> int:
        """The step up to which hosts hold the window."""
        entry = self._etcd.get(self._keys.held)
        return unpack(entry, int) if entry else 0

    def note_held(self, step: int) -> None:
        self._raise(self._keys.held, step)

    def _raise(self, key: str, step: int) -> None:
        keys = self._keys
        while (entry := self._etcd.get(key)) is None or unpack(entry, int) < step:
            unchanged = etcd.revision_is(key, entry.mod_revision if entry else 0)
            when, setup = [etcd.exists(keys.setup), unchanged], [etcd.get(keys.setup)]
            result = self._etcd.txn(when, keys.note(key, step), setup, repeatable=True)
            if result.has_won or not result.found[0].entries:
                return

    def take_over(self, seen: Lead, machine: int) -> bool:
        """Raise the epoch by one, if the run has not ended and nothing has changed since `seen`."""
        keys, claim = self._keys, pack((machine, secrets.token_bytes(8)))
        self._is_placed = [etcd.version_is(keys.barred(machine), 0)]
        unchanged = [
            *self._leading(seen.epoch),
            etcd.value_is(keys.head, pack(Head(seen.step, seen.record_hash))),
            etcd.revision_is(keys.beat, seen.beat),
        ]
        epoch = seen.epoch + 1
        writes = [
            etcd.put(keys.epoch, claim),
            etcd.put(keys.election(epoch), pack(Election(epoch, machine, seen.step, time.time()))),
            etcd.delete(keys.election(epoch - ELECTIONS_KEPT)),
        ]
        last_commit = keys.commit(seen.step)
        reads = [etcd.get(keys.epoch), etcd.get(keys.clock), etcd.get(last_commit)]
        result = self._txn(unchanged, [*writes, *reads], reads)
        found = {entry.key: entry for each in result.found for entry in each.entries}
        if keys.epoch not in found or found[keys.epoch].value != claim:
            return False
        self._stored_leads_s = unpack(found[keys.clock], dict[int, float]) if keys.clock in found else {}
        not_before = unpack(found[last_commit], Commit).time if last_commit in found else 0.0
        self._clock = RunClock(self._cluster.keepers, self._clocks_of, self._stored_leads_s, not_before)
        return True

    def beat(self, epoch: int, status: Status) -> bool:
        if len(found := status.convictions) > CONVICTIONS_A_BEAT:
            first = next(self._beats) * CONVICTIONS_A_BEAT % len(found)
            status = replace(status, convictions=(found + found)[first : first + CONVICTIONS_A_BEAT])
        return self._txn(self._leading(epoch), [etcd.put(self._keys.beat, _pack_status(status))]).has_won

    def commit(
        self, epoch: int, step: int, previous: bytes, record_hash: bytes, acks: dict[int, int]
    ) -> bool:
        """Whether this record is the step's. `acks` maps keepers to what `put_step` returned."""
        if len(acks.keys() & self._cluster.keepers) < self._cluster.majority:
            raise ValueError(f"a commit needs {self._cluster.majority} keepers, not {sorted(acks)}")
        keys = self._keys
        expected = [
            *self._leading(epoch),
            etcd.value_is(keys.head, pack(Head(step - 1, previous))),
            *still_incarnate(acks),
            etcd.value_is(KEEPER_LIST, pack(self._cluster.keepers)),
        ]
        clock = self._clock
        now, leads_s = (clock.now(), clock.leads_s()) if clock else (time.time(), self._stored_leads_s)
        writes = [
            etcd.put(keys.head, pack(Head(step, record_hash))),
            etcd.put(keys.commit(step), pack(Commit(record_hash, now))),
            etcd.delete(keys.commit(step - COMMITS_KEPT)),
        ]
        if leads_s != self._stored_leads_s:
            writes.append(etcd.put(keys.clock, pack(leads_s)))
        result = self._txn(expected, writes, [etcd.get(keys.head)])
        if result.has_won:
            self._stored_leads_s = leads_s
            return True
        head = unpack_head(result.found[0].entries[0]) if result.found[0].entries else None
        if not isinstance(head, Head) or head.step < step:
            return False
        winner = head if head.step == step else self.history().commit(step)
        return winner.record_hash == record_hash

    def end(self, epoch: int, status: Status) -> bool:
        """Record how the run ended. A status that is not final, such as "stopped", is only a beat."""
        if not status.ended:
            return self.beat(epoch, status)
        keys, value = self._keys, _pack_status(status)
        result = self._txn(self._leading(epoch), keys.ending(value), [etcd.get(keys.end)])
        return result.has_won or any(entry.value == value for entry in result.found[0].entries)

    def put_aggregate(
        self, keeper: int, step: int, aggregate: Any, shape: tuple[int, int] | None = None
    ) -> None:
        """Store a candidate's aggregate while it is audited, so that `put_step` has little left to do.

        Given the `shape` of its slices, it travels packed if it can.
        """
        data = as_bytes(aggregate)
        packing, parts = pack_aggregate(data, shape) if shape else (None, [data])
        self._put(keeper, PutAggregate(self._run, step, packing), parts, data.nbytes)

    def put_snapshot(self, keeper: int, step: int, parts: Iterable[Any]) -> None:
        """Likewise."""
        self._put(keeper, PutSnapshot(self._run, step), list(map(as_bytes, parts)))

    def reopen(self, steps: int) -> None:
        """Let a run that has all its `steps` go on. Keepers remember its end, until they start again."""
        keys = self._keys
        if (lead := self.read()).status.state in ("finished", "failed") and lead.step == steps:
            writes = [etcd.delete(keys.end), etcd.delete(keys.beat), etcd.touch(keys.head)]
            self._txn([etcd.version_is(keys.epoch, lead.epoch)], writes)

    def put_step(self, keeper: int, files: StepFiles, is_ahead: bool = False) -> int:
        """Return the keeper's incarnation once it has synced the step and its whole checkpoint.

        If a candidate `is_ahead`, the aggregate and snapshot are sent only if the keeper has other ones.
        """
        sent = (
            files._replace(aggregate=b"", snapshot=None if files.snapshot is None else b"")
            if is_ahead
            else files
        )
        in_parts = [file if isinstance(file, tuple) else (file,) for file in sent if file is not None]
        sizes = [sum(as_bytes(part).nbytes for part in file) for file in in_parts]
        parts = [as_bytes(part) for file in in_parts for part in file]
        reply = self._put(keeper, PutStep(self._run, sizes), parts)
        return self.put_step(keeper, files) if is_ahead and reply.lacking else reply.incarnation

    def put_inputs(self, keeper: int, step: int, inputs: Mapping[bytes, Any]) -> None:
        """Store inputs that the step's record will list, before the step itself is put."""
        parts = [as_bytes(buffer) for buffer in inputs.values()]
        self._put(keeper, PutInputs(self._run, step, list(inputs), [part.nbytes for part in parts]), parts)

    def send_inputs(self, keeper: int, step: int, inputs: Mapping[bytes, Any]) -> Iterator[int]:
        """Put those that the keeper lacks, a few at a time, and yield how many are left after each put."""
        left = self._lacking(keeper, GetLacking(self._run, step, list(inputs))) if inputs else []
        while left:
            count = max(1, INPUT_BATCH_BYTES // as_bytes(inputs[left[0]]).nbytes)
            self.put_inputs(keeper, step, {digest: inputs[digest] for digest in left[:count]})
            # Attackers on many hosts may share one input, and the keeper may have fetched some.
            left = self._lacking(keeper, GetLacking(self._run, step, left[count:])) if left[count:] else []
            yield len(left)

    def await_inputs(self, keeper: int, step: int, digests: list[bytes]) -> list[bytes]:
        """Give the keeper a moment to get these inputs from whoever has them, and return what it lacks."""
        return self._lacking(keeper, GetLacking(self._run, step, digests, wait=True))

    def announce(self, machine: int, port: int) -> dict[int, int]:
        """Say where this machine's host listens, and return where each machine's last did.

        A port from before the cluster moved is left out: a copy's host, with the same keys, may be there.
        """
        hosts = self._keys.hosts
        writes = [etcd.put(f"{hosts}{machine}", pack(port)), etcd.get_prefix(hosts)]
        found = self._etcd.txn(self._under_way(), writes, repeatable=True).found
        ports = {int(e.key.removeprefix(hosts)): unpack(e, int) for each in found for e in each.entries}
        machines = enumerate(self._cluster.reread().machines)
        return {index: ports[index] for index, each in machines if ports.get(index, 0) in each.host_ports}

    def recent_commit(self, step: int) -> Commit | None:
        """From the reads so far. It spares whoever follows the run a keeper's read of etcd for each step."""
        self._recent = self._recent or {}
        return self._recent.get(step)

    def history(self) -> History:
        kept = _KeptHistory(self, self._run, self._keepers)
        fetch = partial(self._keepers.fetch_small, self._run)
        return ReadAhead(kept, self.recent_commit, fetch) if self._follows else kept

    def delete(self) -> None:
        """Delete the run for good. Each keeper frees its disk as soon as it hears, however late."""
        tombstone = pack(Tombstone(time.time()))
        self._txn([], [etcd.put(self._keys.head, tombstone), etcd.delete_prefix(self._keys.all)])

    def close(self) -> None:
        self._etcd.close()
        self._leader_etcd.close()
        self._keepers.close()

    def _head_with(self, prefix: str) -> tuple[Head, list[Entry]]:
        keys, recent = self._keys, self._recent
        news = [] if recent is None else [keys.commits_after(max(recent, default=0))]
        heads, others, *commits = self._etcd.read(etcd.get(keys.head), etcd.get_prefix(prefix), *news).found
        if recent is not None:
            self._recent = dict(sorted((recent | keys.unpack_commits(commits[0])).items())[-COMMITS_KEPT:])
        head = unpack_head(heads.entries[0]) if heads.entries else None
        if not isinstance(head, Head):
            raise NoSuchRun(f"run {self._run} has {'been deleted' if head else 'not been created'}")
        return head, others.entries

    def _under_way(self) -> list[Condition]:
        return [etcd.exists(self._keys.setup), etcd.version_is(self._keys.end, 0)]

    def _leading(self, epoch: int) -> list[Condition]:
        return [*self._under_way(), *self._is_placed, etcd.version_is(self._keys.epoch, epoch)]

    def _txn(self, when: list[Condition], then: list[Operation], or_else: Any = ()) -> TransactionResult:
        return self._leader_etcd.txn(when, then, or_else, repeatable=True)

    def _clocks_of(self, keeper: int) -> dict[int, float]:
        reply = self._keepers.call(keeper, GetDate(), patience_s=PATIENT_S)[0]
        return {keeper: reply.date} | reply.steady_s

    def _lacking(self, keeper: int, request: GetLacking) -> list[bytes]:
        patience_s = FETCH_PATIENCE_S if request.wait else PUT_PATIENCE_S
        return self._keepers.call(keeper, request, patience_s=patience_s)[0].lacking

    def _put(
        self, keeper: int, request: Request, parts: list[memoryview], stored_bytes: int = 0
    ) -> KeeperReply:
        stored_bytes = stored_bytes or sum(part.nbytes for part in parts)
        patience_s = PUT_PATIENCE_S + stored_bytes / SLOWEST_DISK_BYTES_PER_S
        return self._keepers.call(keeper, request, *parts, patience_s=patience_s)[0]


def _pack_status(status: Status) -> bytes:
    reason, half = status.reason, MAX_REASON_CHARACTERS // 2
    if len(reason) > MAX_REASON_CHARACTERS:  # a traceback says most at its ends
        reason = f"{reason[:half]}\n...\n{reason[-half:]}"
    return pack(replace(status, reason=reason))


class _KeptHistory(History):
    """Raises `Unavailable` when no keeper that answers has what is asked for."""

    def __init__(self, ledger: Ledger, run: str, keepers: Keepers) -> None:
        super().__init__()
        self._ledger, self._run, self._keepers = ledger, run, keepers

    def head(self) -> tuple[int, bytes]:
        lead = self._ledger.read()
        return lead.step, lead.record_hash

    def snapshots(self) -> list[int]:
        reply, _ = self._keepers.first(
            GetSnapshots(self._run), lambda reply, _: reply.found, "the run's checkpoint"
        )
        return reply.steps

    def commit(self, step: int) -> Commit:
        if recent := self._ledger.recent_commit(step):
            return recent
        request = GetCommits(self._run, step, 1, learn=True)
        try:
            return self._keepers.first(request, lambda reply, _: bool(reply.commits), f"step {step}")[
                0
            ].commits[0]
        except Unavailable:
            if not 1 <= step <= self.head()[0]:
                raise LookupError(f"step {step} is not committed") from None
            raise

    def read(self, item: Item) -> Buffer | None:
        return self._keepers.fetch(self._run, item)
