"""All that the state machines can do to the world. A real host, `simulate` and the tests each provide it.

No call blocks or calls back at once. Work ends later with a call of the handler that its docstring
names, on `Agent`, `Agent.host` or the `HostSeal` of the ticket, unless it has been abandoned by then.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Protocol

from turncoat.protocol.audit import Recheck
from turncoat.protocol.lead import Lead, Status
from turncoat.protocol.messages import Begin, Message, Preview, Propose, Seal, Ticket, Waited
from turncoat.protocol.participation import First, nobody
from turncoat.protocol.record import ChainState, Conviction, Outcome
from turncoat.protocol.statements import Statement
from turncoat.spec.schema import Spec


@dataclass(frozen=True)
class Setting:
    """What every machine of a run knows before it starts."""

    spec: Spec
    stripes: int
    capacities: Sequence[float]  # of each machine of the cluster
    keepers: Sequence[int]  # which need not be among the run's machines
    machines: Sequence[int] = ()  # the run's own, in the order of their workers. Empty if it has them all
    leaving: Sequence[int] = field(default=(), kw_only=True)  # removed, and so home to no worker
    ends: Sequence[int] = field(default=(), kw_only=True)  # its last step, and those before each extension
    first: First = field(default=nobody, kw_only=True, repr=False)  # in a step's line
    alone: bool = False  # one process is host and keeper, so no momentum is ever lost and no link is crossed
    is_on_one_computer: bool = field(default=False, kw_only=True)  # all of the run's machines
    keeps_models: bool = (
        False  # the hosts have the recent ones in memory, so a lost momentum is soon replayed
    )
    most_ahead: int = 0  # uncommitted steps that may lie under a candidate. Each holds a step's memory
    seals_early: bool = False  # a step may be previewed and sealed before the last has its verdicts
    heeds_convictions: bool = True  # a step's result may depend on who was convicted before it
    fan: int = (
        0  # machines to which each passes a seal's entries. This and the next follow the run's size if 0
    )
    report_s: float = 0.0  # between a host's reports on inputs that are still coming in


class Version(NamedTuple):
    """An immutable state, committed or candidate, and the chain's state there."""

    chain_state: ChainState
    state: Any  # opaque to the protocol
    record_hash: bytes = b""  # empty for a candidate
    model_hash: bytes = b""


class Built(NamedTuple):
    """What a host's combine gives."""

    state: Any
    outcome: Outcome
    truth: Callable[[int], bytes]  # gives the hash of a slice that it holds
    assumed: int  # attackers, by the defense
    took_s: float  # for the defense


class Readings(NamedTuple):
    busy: float  # the share of their time in which this machine's cores have just worked, for any program
    sync_s: float  # that its disk takes for a small durable write
    stolen: float = 0.0  # the share of their time that a hypervisor has withheld from the cores
    recovers: bool = False  # it has just sent, fetched or replayed momenta, or handed its state to a newcomer
    reads_history: bool = False  # from the keepers, for a replay


class Ports(Protocol):
    def now(self) -> float: ...

    def gauges(self) -> Readings: ...

    def take_waits(self) -> Waited:
        """Since the last call."""

    def take_segments(self) -> dict[int, tuple[int, int]]:
        """By peer: the packets sent to it since the last call, and how many of those were sent again."""

    def unacknowledged_s(self, machine: int) -> float:
        """Since that machine last acknowledged a packet, which it does even while its host stands still."""

    def send(self, machine: int, message: Message) -> None:
        """Calls `Agent.on_message` there, which may be here. After a loss, `Agent.on_link` follows."""

    # The ledger. `Agent.on_lead` is also called with each read of etcd, in order.

    def objection(self, step: int, convictions: Collection[Conviction]) -> str:
        """Answers at once: why the run must fail rather than commit these convictions, if it must."""

    def take_over(self, seen: Lead) -> None:
        """`Agent.on_took_over`."""

    def beat(self, epoch: int, status: Status) -> None:
        """Write a heartbeat, or the run's end if the status is one. May be lost."""

    def commit(
        self, ticket: Ticket, step: int, previous: bytes, record: bytes, acks: Mapping[int, int]
    ) -> None:
        """`Agent.on_commit`."""

    def store(self, propose: Propose, keeper: int, version: Version, inputs: Mapping[bytes, int]) -> None:
        """Give a keeper these workers' inputs, and the step if the proposal names it. `HostSeal.on_stored`.

        Until then, `HostSeal.on_storing` whenever more of the step's inputs have reached the keeper.
        """

    def hash_snapshot(self, ticket: Ticket, version: Version) -> None:
        """`Agent.on_snapshot_hashed`."""

    def restore(self, version: Version | None) -> None:
        """Rebuild committed versions up to the head. `Host.on_restored` for each, then `on_restore_ended`."""

    # The workers here

    def place(self, workers: Collection[int]) -> None:
        """Run exactly these workers."""

    def stand_by(self, sources: Mapping[int, int]) -> None:
        """Get ready to run exactly these too, who now run on those machines. `StandingBy.on_ready`."""

    def adopt(self, version: Version) -> None:
        """The host goes on from this committed version. Its workers hear of that by `tell_workers`."""

    def tell_workers(self, moved_at: int) -> None:
        """Have them adopt the versions since the last call. Those up to `moved_at` they take as one whole."""

    def has_input(self, worker: int, digest: bytes) -> bool: ...

    def step_of_input(self, worker: int, digest: bytes) -> int | None:
        """The step for which this input was sent, if it is here."""

    def recover_momenta(self, chain_state: ChainState, workers: Collection[int]) -> None:
        """Fetch or replay these workers' momenta. `Host.on_momenta_recovered`, also if some are missing."""

    def copy_momenta(self, begin: Begin, version: Version, replay_from: int) -> None:
        """This version is committed: send the next few of its momenta to another member's disk."""

    def oldest_copy(self, chain_state: ChainState) -> int:
        """The step of the oldest such copy that a worker here rests on, or 0 if one has none."""

    def ask_inputs(self, version: Version, momenta: Mapping[int, bytes], patience_s: float) -> float:
        """`Host.on_input` for each worker that answers. A worker has one such request at most.

        Answers at once: for how long they have already been at work, on a guess of this version.
        """

    def cancel_inputs(self, workers: Collection[int]) -> None: ...

    def held(self, workers: Collection[int]) -> int:
        """How many of their requests the lab holds back. It does not say whose."""

    def withheld(self) -> int:
        """How many requests for inputs an attack has chosen never to answer. It does not say whose."""

    def is_at_work_on_inputs(self, workers: Collection[int]) -> bool:
        """Whether the lab is computing an input or a draft of theirs. It does not say whose.

        That ends by itself. It is not so of one that is late by its script, or by a fault.
        """

    def is_at_work_on_seal(self, workers: Collection[int]) -> bool:
        """Likewise for their slices and audits, for hooks that the end waits for, and for plug-ins here."""

    def is_combining(self) -> bool:
        """Whether the work of `combine` has done more than wait since the last call."""

    def wind_up(self, begin: Begin, chain_state: ChainState) -> str:
        """Only the last step is still to come. Answers at once: what work beside the steps it must await."""

    # The work of one ticket

    def abandon(self) -> None:
        """Give up all work begun below, so that no answer to it arrives."""

    def dismiss(self) -> None:
        """Likewise, but only for what owners, peers and referees have been asked."""

    def preview(self, begin: Begin, version: Version, preview: Preview) -> None:
        """With the other members, show inputs to the lab and release those held. `Host.on_previewed`."""

    def combine(self, begin: Begin, version: Version, seal: Seal) -> None:
        """With the other members, run the defense. `HostSeal.on_combined`, `on_built` and
        `on_noted` in turn.
        """

    def lend_momentum(self, ticket: Ticket, machine: int, worker: int, digest: bytes) -> None:
        """Send a momentum to the machine of the peer who audits its worker."""

    def ask_peer(self, ticket: Ticket, version: Version, claim: Statement, lender: int | None) -> None:
        """Have the claim's signer recompute its result, on a momentum from `lender` if any.
        `HostSeal.on_peer`.
        """

    def ask_owners(self, ticket: Ticket, claims: Sequence[Statement]) -> None:
        """Have each claim's signer combine its slice. `HostSeal.on_owner` for each."""

    def recheck_slice(self, ticket: Ticket, index: int) -> None:
        """Have a referee combine a slice. `HostSeal.on_slice_rechecked`."""

    def stand_in(self, ticket: Ticket, slices: range, truths: Sequence[bytes]) -> None:
        """Have a referee combine slices that have no owner, and compare. `HostSeal.on_stood_in`."""

    def recompute(self, version: Version, recheck: Recheck) -> None:
        """Have a referee recompute an input. `Host.on_recomputed`."""
