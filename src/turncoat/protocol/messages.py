"""What hosts and the leader say to each other.

Messages between two machines arrive in order, or the sender learns that its link broke. Each names
its attempt or ticket, and is dropped if that is no longer the receiver's.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike, NDArray

from turncoat.protocol.audit import Recheck, Subject
from turncoat.protocol.entries import EntryTable
from turncoat.protocol.lead import Status
from turncoat.protocol.record import Conviction, Outcome
from turncoat.protocol.statements import Signed


def as_bits(workers: ArrayLike) -> bytes:
    return np.packbits(np.bincount(np.array(workers, np.int64))).tobytes()


def workers_in(bits: bytes) -> NDArray[np.intp]:
    """In ascending order."""
    return np.flatnonzero(np.unpackbits(np.frombuffer(bits, np.uint8)).view(np.bool_))


class Attempt(NamedTuple):
    """A stretch of steps under one leader and one set of hosts. Later ones compare greater."""

    epoch: int
    number: int


class Ticket(NamedTuple):
    """One preview or seal. Later ones compare greater."""

    attempt: Attempt
    number: int


class Tagged(Struct, frozen=True, tag=True, array_like=True):
    pass


class Ping(Tagged, frozen=True):
    """From every host to every other."""

    boot: int  # changes when the host restarts
    epoch: int  # the highest that it knows
    leading: bool
    ready: bool  # its workers have started, it reads etcd, and it has caught up
    step: int  # of its committed version, or -1. Unlike `ready`, it cannot mislead by arriving late
    deaf: list[int]  # machines that it cannot hear or reach
    broken: Attempt | None  # an attempt in which it may have lost a message
    heard_ms: dict[int, int] = {}  # ago, of the machines that it has only just heard
    congested: bool = (
        False  # its links keep dropping packets, so silences are TCP's waits more often than not
    )
    still_s: float = 0.0  # for which it has not run, in all. Such silences are not its link's
    is_repeat: bool = False  # of its last, from within long work. So its `step` may be behind for now


class Probe(Tagged, frozen=True):
    """Times a link. The receiver sends it back."""

    sent_at: float
    ballast: bytes
    is_echo: bool = False


class Waited(Struct, frozen=True, array_like=True):
    """For how long a host's exchanges have waited."""

    stragglers_s: dict[int, float] = {}  # by machine, in rounds where at least half of the others were heard
    transits_s: dict[int, float] = {}  # by machine, while its frames were on their way here
    workers_s: float = 0.0  # for its own workers, before it could send its first frames


class Vitals(Tagged, frozen=True):
    """From every host to the leader, whether or not it is a member: how its machine has just been doing."""

    over_s: float
    still: float  # the share of that time in which the host did not run
    busy: float  # this and the next are `Readings`
    sync_s: float
    waited: Waited = Waited()
    echo_s: float = 0.0  # the quickest round trip of its probes, if it sent any
    segments: dict[int, tuple[int, int]] = {}  # as from `Ports.take_segments`
    recovers: bool = False  # this and the rest are `Readings` too
    reads_history: bool = False
    stolen: float = 0.0


# From the leader to hosts


class Prepare(Tagged, frozen=True):
    """Stand by for these workers. It is repeated for as long as it holds."""

    sources: dict[int, int]  # by worker, the machine where it runs
    is_due: bool = True  # they are to move as soon as they can


class Member(Struct, frozen=True, array_like=True):
    machine: int
    boot: int
    first_stripe: int
    end_stripe: int


class Begin(Tagged, frozen=True, dict=True):
    """Begins an attempt on top of a committed step, and ends all earlier attempts."""

    attempt: Attempt
    step: int
    record_hash: bytes
    members: list[Member]  # in the order of their stripes
    placement: list[int]  # the machine of each worker, which need not be a member
    topped_up: int = 0  # workers beyond the first draw, in the attempt's first step
    is_on_one_computer: bool = False  # as the leader knows. It decides the exchange, and what is packed
    moved_at: dict[int, int] = {}  # by machine, the last step after which workers may have moved to it
    handed_over: list[int] = []  # workers who move off a host that can send their momenta at once

    @cached_property
    def boots(self) -> dict[int, int]:
        return {member.machine: member.boot for member in self.members}

    @cached_property
    def workers_on(self) -> dict[int, list[int]]:
        """Ascending, for each machine that has any."""
        workers: dict[int, list[int]] = {}
        for worker, machine in enumerate(self.placement):
            workers.setdefault(machine, []).append(worker)
        return workers


class Preview(Tagged, frozen=True, dict=True):
    """The lab may see these inputs, and must then send those that it holds back.

    It may come as soon as every member has a candidate for the step before.
    """

    ticket: Ticket
    step: int
    shown: bytes  # as from `as_bits`

    @classmethod
    def of(cls, ticket: Ticket, step: int, workers: ArrayLike) -> "Preview":
        return cls(ticket, step, as_bits(workers))

    @cached_property
    def workers(self) -> list[int]:
        return list(workers_in(self.shown).tolist())

    def near(self, ascending: list[int]) -> list[int]:
        """Of its workers, at least those from the first of these to the last."""
        first, last = (ascending[0] // 8, ascending[-1] // 8) if ascending else (0, 0)
        return list((workers_in(self.shown[first : last + 1]) + 8 * first).tolist())


class Alike(Struct, frozen=True, array_like=True):
    """The entries of workers who sent one input."""

    workers: bytes  # as from `as_bits`
    digest: bytes
    norm: float


class Seal(Tagged, frozen=True):
    """It too may come as soon as every member has a candidate for the step before."""

    ticket: Ticket
    step: int
    entries: EntryTable  # empty on the way, if they are `Relayed`
    peers: list[tuple[int, int]]
    patience_s: float  # how long to wait for owners and peers
    contents: bytes  # `contents_of` the entries
    convicted: int = 0  # how many it takes to have been, in the steps before
    preview: Ticket | None = None  # if its entries are those of that preview, and these
    added: list[Alike] = []


class Relayed(Tagged, frozen=True):
    """The entries of a preview or a large seal, which hosts pass on to each other."""

    ticket: Ticket
    entries: EntryTable
    onward: list[int]  # the machines that are to get them through the receiver


class Recompute(Tagged, frozen=True):
    attempt: Attempt
    step: int
    rechecks: list[Recheck]


class CutShort(Tagged, frozen=True):
    """A plug-in has failed on this seal, so a host may never get the candidate that starts its deadline."""

    ticket: Ticket


class Propose(Tagged, frozen=True):
    """The record is large, so it and the lab's file go only to hosts that serve keepers."""

    ticket: Ticket
    record: bytes
    lab: bytes
    keepers: list[int]  # those to whom this host takes the step
    record_hash: bytes
    basis: bytes
    convicted_bits: bytes  # as from `as_bits`
    replay_from: int | None

    @property
    def convicted(self) -> list[int]:
        return list(workers_in(self.convicted_bits).tolist())


class Serve(Tagged, frozen=True):
    """The same proposal with other `keepers`, since a host could not give it to one."""

    propose: Propose


class Finish(Tagged, frozen=True):
    """From the next leader, who wants to hear what the keepers have stored of this ticket's proposal."""

    ticket: Ticket


class Committed(Tagged, frozen=True):
    step: int
    record_hash: bytes


class Found(Tagged, frozen=True):
    """Convictions of a step that is not committed yet. Hosts hand them back to the next leader."""

    step: int
    convictions: list[Conviction]  # `with_each_seal_once`
    notes: list[bytes]  # of the seals that false slices were about


# From hosts to the leader


class Arrived(Tagged, frozen=True):
    """Inputs accepted since the last such message, and how many are still to come."""

    attempt: Attempt
    step: int
    basis: bytes
    entries: EntryTable
    malformed: list[Subject]
    pending: int  # not counting those held back, nor the late
    awaited: int  # those among the pending who are not backed off
    expected: int  # those among the pending who are not lastingly absent
    held: int
    previewed: bool
    cold: bool
    returning: int = 0  # those among the pending who are backed off, but have answered lately
    late: list[int] = []  # workers who missed the preview, whether or not they have answered since
    recovering: int = 0  # workers who are not asked until their momentum has been fetched or replayed
    at_work: bool = False  # see `Ports.is_at_work_on_inputs`. Also while a plug-in works on the preview
    withheld: int = 0  # see `Ports.withheld`. Counted only once the step has stalled
    open_s: float = 0.0  # since this attempt asked for the inputs
    halfway_s: float | None = None  # from then until half were in, if no report said so at once
    answer_s: float = 0.0  # the longest that a drawn worker has lately taken here, or 0 if none has answered


class Prepared(Tagged, frozen=True):
    """The host stands by for these workers."""

    workers: list[int]


class AtWork(Tagged, frozen=True):
    """A host's report still waits for the lab or a plug-in. Repeated for as long as it does."""

    ticket: Ticket
    winding_up: str = ""  # or else for this, from `Ports.wind_up`


class Combining(Tagged, frozen=True):
    """A host's own work on a seal is slow, but goes on. Repeated likewise."""

    ticket: Ticket


class Heard(Tagged, frozen=True):
    """What drawn peers signed, or None for those who were silent."""

    ticket: Ticket
    answers: list[tuple[int, Signed | None]]


class Result(NamedTuple):
    recheck: Recheck
    digest: bytes
    finite: bool  # or else the model may have diverged. An overflow on poisoned data does not count


class Recomputed(Tagged, frozen=True):
    attempt: Attempt
    step: int
    results: list[Result]


class Report(Tagged, frozen=True):
    """A host has built the candidate, and each of its slices has a verdict."""

    ticket: Ticket
    outcome: Outcome
    assumed: int
    note: bytes
    owned: bytes  # as in the record
    false_slices: list[tuple[Signed, bytes]]  # each with the true hash
    stored_inputs: list[bytes]
    oldest_copy: int = 0  # see `Ports.oldest_copy`


class Stored(Tagged, frozen=True):
    """A keeper has synced a proposal with every host's inputs, or `reason` names it and says why not."""

    ticket: Ticket
    keeper: int
    incarnation: int | None
    reason: str
    moving: bool = False  # more of the step's inputs have just reached the keeper


class SealFailed(Tagged, frozen=True):
    """A plug-in raised or hung on this seal. That ends the run unless the audits find a false input in it."""

    ticket: Ticket
    status: Status


class Fail(Tagged, frozen=True):
    """The run's own code raised, hangs or does not repeat itself."""

    status: Status


ToHost = (
    Prepare | Begin | Preview | Seal | Relayed | Recompute | CutShort | Propose | Serve | Finish | Committed
)
ToLeader = Prepared | Arrived | AtWork | Combining | Heard | Recomputed | Report | Stored | SealFailed | Fail
Message = Ping | Probe | Vitals | Found | ToHost | ToLeader
