"""The ports of a cluster of one machine that lies within this process.

So `simulate` runs the leader and the host that `run` does, with `late = "wait"`. Nothing here decides
anything about a step. The clock stands still until all work is done, so nobody is ever late.
"""

from collections import deque
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from turncoat.ledger.files.items import StepFiles
from turncoat.protocol.agent import Agent
from turncoat.protocol.audit import Recheck
from turncoat.protocol.lead import Lead, Status
from turncoat.protocol.messages import Begin, Message, Preview, Propose, Seal, Ticket, Waited
from turncoat.protocol.ports import Readings, Setting, Version
from turncoat.protocol.record import ChainState, Conviction, encode_snapshot, last_momentum_checkpoint, quorum
from turncoat.protocol.statements import NOTHING, Statement, hash_of
from turncoat.protocol.timing import Timing
from turncoat.replay.engine import Engine
from turncoat.simulate.inputs import Inputs
from turncoat.simulate.referees import Referees
from turncoat.simulate.seal import SealWork
from turncoat.simulate.voices import Voices
from turncoat.spec.layout import Bytes
from turncoat.spec.memory import logged

MACHINE = 0
INCARNATION = 1
LONG_S = 3600.0  # longer than a leader waits before it looks into a stall


class LocalPorts:
    def __init__(
        self,
        engine: Engine,
        voices: Voices,
        head: Version,
        append: Callable[[StepFiles, dict[bytes, Bytes]], None],
        stopped: Callable[[], bool],
        ends: Sequence[int] = (),
    ) -> None:
        """The engine holds the `head`. `append` gets each committed step, and inputs to store at once."""
        self._engine, self._voices, self._head = engine, voices, head
        self._append, self._stopped = append, stopped
        self._now, self._status = 0.0, Status()
        self._posted: deque[Callable[[], None]] = deque()
        self._inputs = self._asked = Inputs(
            engine, voices, head.chain_state
        )  # the latter may be a step ahead
        self._stages: Iterator[bool] = iter(())
        self._snapshot: bytes | None = None
        spec = replace(engine.spec, exchange=replace(engine.spec.exchange, late="wait"))
        setting = Setting(
            spec, engine.layout.stripes, [1], [MACHINE], alone=True, ends=ends, first=engine.lab.first
        )
        self._agent = Agent(setting, Timing(), self, MACHINE, boot=0)
        self._host = self._agent.host
        self._owed: dict[
            bytes, Bytes
        ] = {}  # the momenta of a momentum checkpoint from which the run was extended
        if head.chain_state.step in ends and head.chain_state.step == last_momentum_checkpoint(
            spec, head.chain_state.step + 1
        ):
            had = filter(engine.has_momentum, set(range(spec.workers)) - head.chain_state.expelled(spec))
            self._owed = {head.chain_state.momenta[worker]: engine.momentum(worker).copy() for worker in had}

    def run(self) -> Status:
        self._agent.on_workers_started()
        self._read_head()
        self._work()
        if not (self._status.ended or self._stopped()):
            self._now += LONG_S
            self._agent.on_tick()
            self._work()
        if self._status.ended:
            return self._status
        return Status("stopped", "it was interrupted") if self._stopped() else self._stall()

    def _work(self) -> None:
        """Until there is nothing to do. Messages go before work, and a step's work before the next's."""
        while not self._status.ended:
            if self._posted:
                self._posted.popleft()()
            elif not (
                next(self._stages, False)
                or self._referees.deliver(self._host)
                or self._inputs.deliver(self._host)
                or self._begin_inputs()
            ):
                return

    def _stall(self) -> Status:
        inputs, workers, needed = self._inputs, self._engine.spec.workers, quorum(self._engine.spec.drawn)
        lacking, unusable = len(self._status.lacking) - len(inputs.held), len(inputs.unusable)
        return Status(
            "stalled",
            f"step {self._host.step + 1} has {workers - lacking} usable inputs and needs {needed} "
            f"of {workers}: {lacking - unusable} workers are convicted, and {unusable} "
            f"sent nothing that can be used",
            convictions=self._status.convictions,
        )

    def _post(self, handler: Callable[..., None], *args: Any) -> None:
        self._posted.append(partial(handler, *args))

    def now(self) -> float:
        return self._now

    def unacknowledged_s(self, machine: int) -> float:
        return 0.0

    def take_waits(self) -> Waited:
        return Waited()

    def take_segments(self) -> dict[int, tuple[int, int]]:
        return {}

    def gauges(self) -> Readings:
        return Readings(busy=0.0, sync_s=0.0)

    def send(self, machine: int, message: Message) -> None:
        self._post(self._agent.on_message, MACHINE, message)

    # The ledger

    def _read_head(self) -> None:
        self._post(
            self._agent.on_lead, Lead(step=self._head.chain_state.step, record_hash=self._head.record_hash)
        )

    def restore(self, version: Version | None) -> None:
        self._post(self._host.on_restored, self._head)
        self._post(self._host.on_restore_ended)
        self._read_head()

    def objection(self, step: int, convictions: Collection[Conviction]) -> str:
        return self._engine.lab.objection(step, convictions)

    def take_over(self, seen: Lead) -> None:
        self._post(self._agent.on_took_over, seen, True)

    def beat(self, epoch: int, status: Status) -> None:
        self._status = status

    def hash_snapshot(self, ticket: Ticket, version: Version) -> None:
        self._snapshot = encode_snapshot(version.chain_state, version.state)
        self._post(self._agent.on_snapshot_hashed, ticket, hash_of(self._snapshot))

    def store(self, propose: Propose, keeper: int, version: Version, inputs: Mapping[bytes, int]) -> None:
        """With no rival, a step that is stored is committed."""
        assert self._host.host_seal
        self._take_candidate()
        snapshot, self._snapshot = self._snapshot, None
        files = StepFiles(propose.record, propose.lab, logged(version.state), snapshot)
        owed, self._owed = self._owed, {}
        self._append(
            files, {digest: owed.get(digest, self._engine.momentum(w)) for digest, w in inputs.items()}
        )
        self._post(self._host.host_seal.on_stored, keeper, INCARNATION)

    def commit(
        self, ticket: Ticket, step: int, previous: bytes, record: bytes, acks: Mapping[int, int]
    ) -> None:
        self._post(self._agent.on_commit, ticket, True)

    # The workers. The engine has them all, and never loses a momentum.

    def place(self, workers: Collection[int]) -> None:
        pass

    def adopt(self, version: Version) -> None:
        self._inputs, self._engine.convicted = (
            self._inputs_on(version.chain_state),
            version.chain_state.convicted,
        )
        self._referees = Referees(self._engine, version.chain_state.step + 1, self._inputs.made)

    def tell_workers(self, moved_at: int) -> None:
        pass

    def has_input(self, worker: int, digest: bytes) -> bool:
        return digest != NOTHING

    def step_of_input(self, worker: int, digest: bytes) -> int | None:
        """A momentum checkpoint stores all, so only one that is owed counts as older than this step."""
        if digest in self._owed:
            return self._head.chain_state.step
        return self._host.step + 1 if self.has_input(worker, digest) else None

    def is_combining(self) -> bool:
        return False

    def stand_by(self, sources: Mapping[int, int]) -> None:
        raise AssertionError("there is no other machine")

    def recover_momenta(self, chain_state: ChainState, workers: Collection[int]) -> None:
        raise AssertionError("no momentum is lost")

    def copy_momenta(self, begin: Begin, version: Version, replay_from: int) -> None:
        raise AssertionError("there is no other machine")

    def lend_momentum(self, ticket: Ticket, machine: int, worker: int, digest: bytes) -> None:
        raise AssertionError("there is no other machine")

    def oldest_copy(self, chain_state: ChainState) -> int:
        return 0

    def ask_inputs(self, version: Version, momenta: Mapping[int, bytes], patience_s: float) -> float:
        self._inputs_on(version.chain_state).ask(momenta)
        return 0.0

    def cancel_inputs(self, workers: Collection[int]) -> None:
        self._asked.cancel(workers)

    def held(self, workers: Collection[int]) -> int:
        return len(self._asked.held.intersection(workers))

    def withheld(self) -> int:
        """Here silence is an answer that cannot be used."""
        return 0

    def is_at_work_on_inputs(self, workers: Collection[int]) -> bool:
        return False

    def is_at_work_on_seal(self, workers: Collection[int]) -> bool:
        return False

    def wind_up(self, begin: Begin, chain_state: ChainState) -> str:
        return ""

    def _inputs_on(self, chain_state: ChainState) -> Inputs:
        if self._inputs.basis == chain_state.basis:
            self._asked = self._inputs
        elif self._asked.basis != chain_state.basis:
            self._asked = Inputs(self._engine, self._voices, chain_state)
        return self._asked

    def _begin_inputs(self) -> bool:
        if self._inputs.has_begun or self._stopped():
            return False
        self._inputs.begin()
        return True

    def _go_ahead(self) -> None:
        if self._asked is not self._inputs and not self._stopped():
            self._take_candidate()
            self._asked.begin()

    def _take_candidate(self) -> None:
        host_seal = self._host.host_seal
        assert host_seal and host_seal.candidate
        if self._engine.step < host_seal.step:
            self._engine.adopt(host_seal.candidate.state)
            self._engine.admit(self._seal.workers)

    # The work of one ticket

    def abandon(self) -> None:
        """The leader ends a ticket only once all its work is done."""

    def dismiss(self) -> None:
        pass

    def preview(self, begin: Begin, version: Version, preview: Preview) -> None:
        self._asked.shown = preview.workers

    def combine(self, begin: Begin, version: Version, seal: Seal) -> None:
        self._seal = SealWork(self._engine, self._voices, self._referees, seal, self._inputs.sent)
        self._stages = self._seal.stages(self._host, self._go_ahead)

    def ask_peer(self, ticket: Ticket, version: Version, claim: Statement, lender: int | None) -> None:
        self._seal.audits.append(claim)

    def ask_owners(self, ticket: Ticket, claims: Collection[Statement]) -> None:
        self._seal.slices += claims

    def recheck_slice(self, ticket: Ticket, index: int) -> None:
        self._seal.disputed.append(index)

    def stand_in(self, ticket: Ticket, slices: range, truths: Collection[bytes]) -> None:
        self._seal.ownerless.append(slices)

    def recompute(self, version: Version, recheck: Recheck) -> None:
        self._referees.wanted.append(recheck)
