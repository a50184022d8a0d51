"""A host's calls to the ledger, one at a time for each kind, as in `node.ledger_calls` and
`node.restoring`.
"""

from functools import partial

from tests.simulation.arithmetic import initial_version, snapshot_hash, version_after
from tests.simulation.clock import Latest
from tests.simulation.ledger import Disk, StepFiles
from turncoat.protocol.record import stores_snapshot
from turncoat.protocol.statements import hash_of
from turncoat.protocol.timing import Timing

SNAPSHOT_GAIN = 2
RESTORE_WORK = 0.1  # for one step, in gradients


class LedgerCalls:
    def __init__(self, world, node):
        self._world, self._node, self._ledger, self._spec = world, node, world.ledger, world.spec
        self._beats, self._elections, self._commits = Latest(), Latest(), Latest()
        self._snapshots = Latest()
        self._uploads = {keeper: Latest() for keeper in world.ledger.keepers}
        self._rest = None  # between two reads

    def watch(self):
        if self._node.agent.wants_read:
            self._ledger.call(self._node, self._ledger.read, self._on_read)
        else:
            self._on_read(None)

    def take_over(self, seen):
        transaction = partial(self._ledger.take_over, seen, self._node.machine)
        self._call(self._elections, transaction, partial(self._on_took_over, seen))

    def beat(self, epoch, status):
        self._call(self._beats, partial(self._ledger.beat, epoch, status), lambda _: None)

    def commit(self, ticket, step, previous, record_hash, acks):
        transaction = partial(self._ledger.commit, ticket, step, previous, record_hash, dict(acks))
        self._call(self._commits, transaction, partial(self._node.agent.on_commit, ticket))

    def hash_snapshot(self, ticket, version):
        then = _ending(self._snapshots, partial(self._node.agent.on_snapshot_hashed, ticket))
        self._snapshots.submit(partial(self._node.work, 0.3, then, snapshot_hash(version)))

    def store(self, propose, keeper, version, digests, then):
        def on_answer(incarnation, reason):
            if incarnation is None or keeper in propose.keepers:
                then(incarnation, reason)

        step = version.chain_state.step
        written = Disk(inputs={(step, digest) for digest in digests})
        if keeper in propose.keepers:
            snapshot = version if stores_snapshot(self._spec, step) else None
            written.steps[hash_of(propose.record)] = StepFiles(propose.record, propose.lab, snapshot)
        thread = self._uploads[keeper]
        thread.submit(partial(self._ledger.put, self._node, keeper, written, _ending(thread, on_answer)))

    def restore(self, version):
        self._ledger.call(self._node, self._ledger.read, partial(self._start_restoring, version))

    def _on_read(self, lead):
        if lead:
            self._node.agent.on_lead(lead)
        self._rest = rest = object()
        self._node.process.later(Timing.poll_s, self._wake, rest)

    def _wake(self, rest):
        if rest and rest is self._rest:
            self._rest = None
            self.watch()

    def _on_took_over(self, seen, won):
        self._node.agent.on_took_over(seen, bool(won))
        if won is False:
            self._wake(self._rest)

    def _call(self, thread, transaction, then):
        thread.submit(partial(self._ledger.call, self._node, transaction, _ending(thread, then)))

    def _fetch(self, step):
        return self._ledger.find(self._ledger.chain[step], self._ledger.within_reach(self._node.machine))

    def _start_restoring(self, version, lead):
        if lead is None:
            self._node.agent.host.on_restore_ended()
            return
        for step in range(lead.step, (version.chain_state.step if version else 0) + SNAPSHOT_GAIN, -1):
            files = self._fetch(step)
            if files and files.snapshot:
                self._restored(files.snapshot, lead.step)
                return
        if version is None:
            self._restored(initial_version(self._spec), lead.step)
        else:
            self._restore_next(version, lead.step)

    def _restored(self, version, head):
        self._node.agent.host.on_restored(version)
        self._node.work(RESTORE_WORK, self._restore_next, version, head)

    def _restore_next(self, version, head):
        if version.chain_state.step < head and (files := self._fetch(version.chain_state.step + 1)):
            self._restored(version_after(version, files.record), head)
        else:
            self._node.agent.host.on_restore_ended()


def _ending(thread, then):
    def end(*answer):
        thread.done()
        then(*answer)

    return end
