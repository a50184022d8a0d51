"""One checker for each promise. They see what etcd, the disks and the workers saw, and trust no verdict."""

from collections import defaultdict

import msgspec

from tests.simulation.arithmetic import (
    advance,
    crafted_input,
    crafted_vectors,
    honest_input,
    pool,
    sight,
    slice_of,
    snapshot_hash,
    twins_in,
)
from turncoat.protocol.draw import make_draw
from turncoat.protocol.entries import contents_of
from turncoat.protocol.messages import Begin, Found, Propose
from turncoat.protocol.participation import line
from turncoat.protocol.record import decode_lab, quorum, stores_inputs, stores_snapshot
from turncoat.protocol.statements import NOTHING, hash_of

RECOVERY_S = 10.0  # from the end of the last fault to a commit, or to a status that says why there is none
SLOW_INPUTS_S = 10.0  # the most by which slow workers that a step cannot do without put that off
STALL_WATCH_S = 4.0  # for which a run that may stall is watched, to see that nothing wrong is committed


class Breach(Exception):
    def __init__(self, promise, what):
        super().__init__(f"{promise}: {what}")
        self.promise = promise


class Checker:
    def __init__(self, world):
        self.world, self.spec = world, world.spec

    def require(self, holds, what):
        if not holds:
            raise Breach(type(self).__name__, what)


class Durable(Checker):
    """A committed step is whole on a majority of the keepers, and stays so when one loses its disk."""

    def check(self, record, version):
        ledger = self.world.ledger
        holders = [m for m, keeper in ledger.keepers.items() if self._holds(keeper.disk, record, version)]
        self.require(
            len(holders) >= ledger.majority, f"step {record.step} is whole only on keepers {holders}"
        )
        if stores_inputs(self.spec, record.step):
            digests = {entry.digest for entry in record.entries}
            self.require(
                digests <= set(record.stored_inputs), f"step {record.step} does not store its inputs"
            )

    def _holds(self, disk, record, version):
        files = disk.steps.get(version.record_hash)
        if files is None or hash_of(files.lab) != record.lab:
            return False
        if stores_snapshot(self.spec, record.step):
            if not (
                files.snapshot and snapshot_hash(files.snapshot) == record.snapshot == snapshot_hash(version)
            ):
                return False
        elif record.snapshot != NOTHING:
            return False
        return all((record.step, digest) in disk.inputs for digest in record.stored_inputs)


class Ordered(Checker):
    """Every host applies the committed versions in order, and passes over some only by a snapshot.

    No worker is told of a step on two machines, unless one of them gives it that state as a whole.
    """

    def __init__(self, world):
        super().__init__(world)
        self.applied = {}  # the last step, by node
        self._untold, self._workers = defaultdict(list), defaultdict(dict)  # likewise
        self._told = set()  # workers, each with a step

    def on_placed(self, node, workers):
        """With each, whether it has joined: a new one takes the latest state as a whole."""
        has_latest = not self._untold[node]
        self._workers[node] = {
            w: self._workers[node].get(w, has_latest and node in self.applied) for w in workers
        }

    def on_told(self, node, moved_at):
        workers, steps = self._workers[node], [step for step in self._untold.pop(node, ()) if step > moved_at]
        told = {(worker, step) for worker, has_joined in workers.items() if has_joined for step in steps}
        self.require(not told & self._told, f"machine {node.machine} repeats {sorted(told & self._told)}")
        self._told |= told
        self._workers[node] = dict.fromkeys(workers, True)

    def on_commit(self, record, before):
        follows = (record.step, record.previous) == (before.chain_state.step + 1, before.record_hash)
        self.require(follows, f"the record of step {record.step} does not follow the head")

    def on_adopt(self, node, version):
        step, last, who = version.chain_state.step, self.applied.get(node, -1), f"machine {node.machine}"
        self.require(
            self.world.versions[step : step + 1] == [version], f"{who} applies an uncommitted step {step}"
        )
        in_turn = step == last + 1 or (step > last and stores_snapshot(self.spec, step))
        self.require(in_turn, f"{who} applies step {step} after step {last}")
        self.applied[node] = step
        self._untold[node] += [step] * (step == last + 1)


class Fair(Checker):
    """Only those who signed something false are convicted, and then a new seal does not acquit them."""

    def __init__(self, world):
        super().__init__(world)
        self._told = defaultdict(set)  # the convicted that a host has heard of, by node and step
        self._owed = defaultdict(set)  # those that a leader has been told or has told, by epoch and step

    def on_message(self, sender, node, message):
        if isinstance(message, Found):
            for conviction in message.convictions:
                self._check(conviction)
                self._told[node, message.step].add(conviction.worker)
        elif isinstance(message, Begin) and any(member.machine == node.machine for member in message.members):
            self._owed[message.attempt, message.step + 1] |= self._told[node, message.step + 1]

    def on_commit(self, ticket, record):
        for conviction in record.convictions:
            self._check(conviction)
        liars = {
            s.signer for s, truth in self.world.truths.items() if s.step == record.step and s.result != truth
        }
        self.require(liars.issuperset(record.caught), f"step {record.step} names an honest worker as caught")
        forgotten = self._owed[ticket.attempt, record.step] - {c.worker for c in record.convictions}
        self.require(not forgotten, f"step {record.step} forgets the conviction of {sorted(forgotten)}")

    def _check(self, conviction):
        statement, who = conviction.signed.statement, f"worker {conviction.worker}"
        truth = self.world.truths.get(statement)
        self.require(truth is not None, f"{who} is convicted for what it never signed")
        self.require(statement.result != truth, f"{who} is convicted for a true statement")
        bases = [version.chain_state.basis for version in self.world.versions]
        self.require(statement.basis in bases, f"{who} is convicted on top of a step that is not committed")
        self.require(conviction.truth == truth, f"the proof against {who} names a false truth")
        needed = 1 if statement.kind == "slice" else 2  # for a slice, the host is the other
        self.require(self.world.recomputations[truth] >= needed, f"{who} is convicted on one recomputation")


class Recomputable(Checker):
    """A record's aggregate and proofs follow from what is logged, and no audited lie is in the aggregate."""

    def __init__(self, world):
        super().__init__(world)
        self._proposed = set()

    def on_message(self, message):
        if isinstance(message, Propose):
            self._proposed.add((message.basis, *message.convicted))

    def on_draw_shown(self, version):
        """A worker who knew a draw while the step under it is judged could have it dropped by a lie."""
        chain_state = version.chain_state
        is_judged = (
            version in self.world.versions or (chain_state.basis, *chain_state.convicted) in self._proposed
        )
        self.require(is_judged, f"a peer learns the draw of step {chain_state.step + 1} too soon")

    def on_commit(self, record, before, lab):
        spec, chain_state, step = self.spec, before.chain_state, f"step {record.step}"
        inputs = [(entry.worker, entry.digest) for entry in record.entries]
        pooled = pool(self.world.scenario, before, inputs, twins_in(record.entries))
        state = advance(before.state, [slice_of(pooled, index) for index in range(spec.workers)])
        self.require(record.outcome == state, f"{step} is not the aggregate of its inputs")
        workers = [entry.worker for entry in record.entries]
        self.require(len(set(workers)) >= quorum(spec.drawn), f"{step} has only the inputs of {workers}")
        barred = chain_state.after_record(record).expelled(spec) - {c.worker for c in record.convictions}
        barred |= {c.worker for c in record.convictions if c.reason == "false_input" and spec.audit.expel}
        self.require(barred.isdisjoint(workers), f"{step} admits an expelled worker")
        self._check_drawn(record, before)
        self._check_audits(record, before)
        self._check_replay_bound(record, before)
        self._check_sight(record, before)

        noted = defaultdict(set)
        for contents, slices in map(msgspec.msgpack.decode, decode_lab(lab)):
            noted[contents].update(slices)
        seals = [(contents_of(record.entries), record.entries)]
        seals += [(c.signed.statement.given, c.seal) for c in record.convictions if c.reason == "false_slice"]
        for contents, entries in seals:
            provable = (
                contents_of(entries or record.entries) == contents and len(noted[contents]) == spec.workers
            )
            self.require(provable, f"{step} lacks the entries or the notes of a seal that it rests on")

    def _check_drawn(self, record, before):
        """Those in the record are the first in line, and no fewer than the spec draws."""
        expelled = before.chain_state.expelled(self.spec)
        waiting = [worker for worker in line(self.spec, record.step) if worker not in expelled]
        drawn = {*record.left_out, *(entry.worker for entry in record.entries)}
        first = set(waiting[: max(len(drawn), self.spec.drawn)])
        self.require(drawn == first, f"step {record.step} drew {sorted(drawn)}, not {sorted(first)}")

    def _check_sight(self, record, before):
        """An attack saw exactly the other inputs that were admitted, but for those convicted since."""
        habits, step = self.world.scenario.habits, record.step
        held = [entry for entry in record.entries if "held" in habits(entry.worker, step)]
        others = [(entry.worker, entry.digest) for entry in record.entries if entry not in held]
        if held and not (self.spec.audit.expel and record.convictions):
            vectors = crafted_vectors(self.spec, sight(self.world.scenario.setting, before, others))
            for entry in held:
                follows = entry.digest == crafted_input(vectors, entry.worker, habits(entry.worker, step))
                self.require(
                    follows, f"in step {step} worker {entry.worker} saw other inputs than the seal's"
                )

    def _check_replay_bound(self, record, before):
        """An input builds on nothing from before the last step that stored inputs, unless that is stored."""
        records, every = self.world.records, self.spec.storage.inputs_every
        stored = {digest for each in records for digest in each.stored_inputs}
        since = records[(record.step - 1) // every * every :]
        at_hand = {NOTHING, *stored, *(entry.digest for each in since for entry in each.entries)}
        for entry in record.entries:
            self.require(not entry.reset, f"step {record.step} resets the momentum of worker {entry.worker}")
            momentum = before.chain_state.momentum(self.spec, entry.worker)
            self.require(
                momentum in at_hand, f"step {record.step} needs an old input of worker {entry.worker}"
            )

    def _check_audits(self, record, before):
        spec, chain_state, step = self.spec, before.chain_state, f"step {record.step}"
        false = set()
        for entry in record.entries:
            statement = chain_state.commitment(spec, entry).statement
            self.require(
                statement in self.world.truths, f"{step} has an input that {entry.worker} never signed"
            )
            if entry.digest != honest_input(before, entry.worker, statement.given):
                false.add(entry.worker)
        draw = make_draw(spec, record.step, record.entries, chain_state.convicted)
        self.require(record.draw == draw, f"{step} has another draw than its inputs give")
        audited = {*draw.spot, *draw.outliers, *(false if record.escalated else ())}
        audited |= {t for a, t in draw.peers if "cover_up" not in self.world.scenario.habits(a, record.step)}
        slipped = (false & audited) - (set() if spec.audit.expel else set(record.caught))
        self.require(not slipped, f"{step} admits the audited false inputs of {sorted(slipped)}")
        if (
            spec.audit.expel
            and spec.audit.escalate
            and any(c.reason == "false_input" for c in record.convictions)
        ):
            self.require(not false, f"{step} found one false input, and admits those of {sorted(false)}")

    def compare(self, calm):
        """Under late = "wait", faults change no bit of a model and no conviction."""
        for mine, theirs in zip(self.world.versions, calm.versions, strict=False):
            same = (mine.state, mine.chain_state) == (theirs.state, theirs.chain_state)
            self.require(same, f"step {mine.chain_state.step} differs from that of a calm run")


class Live(Checker):
    """With enough workers a run commits soon after each fault, and finishes. Otherwise it says why not."""

    def __init__(self, world):
        super().__init__(world)
        self.committed_at = 0.0
        self.decisions = {}  # by the ticket of each preview and seal
        scenario = world.scenario
        lasting = any(fault.lasts for fault in scenario.faults)
        self._limit_s = RECOVERY_S + lasting * scenario.timing.away_s
        self._slow_until = 0.0

    def on_slow_input(self, wait_s):
        """A worker who holds back an input that is needed is a fault, which ends as it is sent."""
        if self.world.scenario.needs_slow_workers:
            self._slow_until = max(self._slow_until, self.world.clock.now + wait_s)

    def on_slowed(self, more_s):
        """So is a slow machine, for the time that it adds to a starved thread's work, if that is long."""
        if more_s > RECOVERY_S / 2:
            self._slow_until = max(self._slow_until, self.world.clock.now + more_s)

    def on_decided(self, ticket, decision):
        """Members who differ wait for each other until the leader gives the attempt up."""
        first = self.decisions.setdefault(ticket, decision)
        self.require(decision == first, f"members answer {ticket} with {first} and with {decision}")

    def is_over(self):
        world, status = self.world, self.world.ledger.lead.status
        if status.ended:
            complete = status.state == "finished" and world.ledger.lead.step == self.spec.steps
            self.require(complete, f"the run ends at step {world.ledger.lead.step} as {status}")
            return True
        if world.faults.passing:
            return False
        since = max(self.committed_at, world.faults.changed_at)
        waited_s = world.clock.now - since
        may_stall = not (world.scenario.must_finish and world.ledger.is_healthy())
        if may_stall and status.state == "stalled" and waited_s > STALL_WATCH_S:
            return True
        limit_s = self._limit_s + min(SLOW_INPUTS_S, max(0.0, self._slow_until - since))
        self.require(waited_s < limit_s, f"no commit for {waited_s:.0f} s, with {status}")
        return False
