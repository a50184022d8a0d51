"""The audits of one step, from the draw to the record.

A `Case` outlives the seals of its step. The leader repeats:

1. `seal` the inputs that are not `barred`, and have the drawn peers and the owners do their work;
2. pass on what they signed, and have referees recompute whatever is `wanted`, until it is `settled`;
3. seal again while `must_reseal`, and otherwise take the `record`.
"""

from collections.abc import Collection, Iterable, Sequence
from itertools import count
from typing import NamedTuple, cast

from msgspec.structs import replace

from turncoat.protocol.draw import make_draw, shuffled
from turncoat.protocol.entries import Entry, EntryTable
from turncoat.protocol.participation import First, nobody, undrawn
from turncoat.protocol.record import (
    OWNED,
    ChainState,
    Conviction,
    Draw,
    Outcome,
    Reason,
    Record,
    Tally,
    quorum,
)
from turncoat.protocol.statements import NOTHING, Signed
from turncoat.spec.schema import Spec
from turncoat.system.failures import carried

MALFORMED_CHECKS = 2  # malformed inputs recomputed per seal, to tell a model that raises from a broken worker
ESCALATED_AT_ONCE = 1024  # inputs. Tens of thousands would silence the leader for longer than hosts bear
MOST_OPEN = 8 * ESCALATED_AT_ONCE  # and so would as many turns in a row
NOT_REPEATABLE = "does not repeat itself"  # in the reason of every run that fails for that


class Ending(Exception):
    """The run cannot go on, and nobody is to blame."""


@carried("experiment")
class Diverged(Ending):
    """Inputs overflow, and too few are left for a seal."""


@carried("experiment")
class NotRepeatable(Ending):
    """Two clean processes got different results from the same function."""


class Subject(NamedTuple):
    """An input to recompute."""

    worker: int
    momentum: bytes


class Recheck(NamedTuple):
    subject: Subject
    again: bool  # it must go to another process than the first time
    accuser: int | None = None  # it must be on this worker's machine, whose arithmetic may differ

    @property
    def beside(self) -> int:
        """The worker on whose machine it is recomputed."""
        return self.subject.worker if self.accuser is None else self.accuser


class Case:
    def __init__(self, spec: Spec, chain_state: ChainState, first: First = nobody) -> None:
        self.spec, self._first = spec, first
        self.chain_state = chain_state  # before the step
        self.step = chain_state.step + 1
        self.entries = EntryTable()  # the latest seal
        self._listed: list[Entry] = []  # the same, once a conviction is about it
        self.contents = NOTHING  # its hash
        self.draw = Draw(NOTHING, [], [], [])
        self.convictions: dict[int, Conviction] = {}  # only grows
        self.shared: set[int] = set()  # those of them that the hosts have been told
        self.notes: list[bytes] = []  # the hosts', on each of its seals
        self.caught: set[int] = set()
        self.escalated = False
        self._convicted_before = set(chain_state.convicted)
        self._truths: dict[Subject, list[bytes]] = {}  # what referees got; all equal
        self._cleared: dict[int, bytes] = {}  # the digests of inputs that they have found true
        self._overflowing: set[int] = set()  # workers whose true input is malformed
        self.top_up(0)

    def top_up(self, workers: int) -> None:
        """Begin again with so many workers beyond the first draw. Convictions stay."""
        self.topped_up, self.entries = workers, EntryTable()
        self.undrawn = undrawn(
            self.spec, self._first, self.step, self.chain_state.expelled(self.spec), workers
        )
        self._barred: set[int] | None = None
        self.suspend()

    def suspend(self) -> None:
        """Drop the latest seal and all that is asked about it. Convictions and referees' results stay."""
        self._commitments: dict[int, Signed] = {}
        self._agreed: dict[int, list[Signed]] = {}  # peers' confirmations that no referee has tested
        self._peers: dict[int, int] = {}  # auditors who may still speak, and their targets
        self._answered_by_peers = 0
        self._open: dict[Subject, list[Signed]] = {}  # statements that await a verdict
        self._turns: dict[Subject, int] = {}  # in which they were opened
        self._next_turn = count().__next__
        self._news: set[Subject] = set()  # since they were last judged
        self._asked: set[Recheck] = set()
        self._answered: set[Recheck] = set()
        self._false_inputs: set[int] = set()
        self._unquestioned: list[int] = []  # the rest of an escalation

    @property
    def expelled(self) -> set[int]:
        return self._convicted_before | self.convictions.keys() if self.spec.audit.expel else set()

    @property
    def barred(self) -> set[int]:
        """Workers who may not be in the next seal."""
        if self._barred is None:
            self._barred = self.expelled | self.undrawn
        return self._barred

    @property
    def settled(self) -> bool:
        """Whether every drawn audit, dispute and escalation of this seal has its verdict."""
        return not (self._peers or self._open or self._unquestioned)

    @property
    def must_reseal(self) -> bool:
        return self.spec.audit.expel and bool(self._false_inputs)

    def seal(self, entries: Iterable[Entry], malformed: Iterable[Subject] = ()) -> Draw:
        self.suspend()
        if self.spec.exchange.late == "wait" and not self.entries:
            self._cleared.clear()
            self._truths.clear()  # an input examined in a stall must not be audited more than in a calm run
        self.entries = (
            entries if isinstance(entries, EntryTable) else EntryTable.joined([EntryTable.of([*entries])])
        )
        self.contents, self._listed = self.entries.contents(), []
        self.draw = make_draw(self.spec, self.step, self.entries, self._convicted_before, self.contents)
        self._peers = dict(self.draw.peers)
        if self.escalated:
            self._escalate()
        for worker in () if self.escalated else self.draw.spot + self.draw.outliers:
            self._question(worker)
        self._malformed = subjects = {subject.worker: subject for subject in malformed}
        chosen = shuffled(subjects, self.draw.seed, "malformed")[:MALFORMED_CHECKS] if subjects else []
        self.examine(subjects[worker] for worker in chosen)
        return self.draw

    def rest_on(self, chain_state: ChainState) -> None:
        """It was sealed before the last step's convictions were known. They change only the outliers."""
        if chain_state.convicted != self.chain_state.convicted:
            self.chain_state, self._convicted_before = chain_state, set(chain_state.convicted)
            self._barred = None
            self.seal(self.entries, self._malformed.values())

    def subject(self, worker: int) -> Subject:
        """The input that a sealed worker should have sent."""
        return Subject(worker, self._commitment(worker).statement.given)

    def examine(self, malformed: Iterable[Subject]) -> None:
        """Have referees find out whether these inputs are malformed because training has diverged."""
        for subject in malformed:
            self._reopen(subject, [])

    def is_hopeless(self, malformed: Collection[int], withheld: int = 0) -> bool:
        """Whether too few workers are left for a seal, however long it waits."""
        return self.spec.workers - len(self.expelled.union(malformed)) - withheld < quorum(self.spec.drawn)

    def check_divergence(self, malformed: Collection[int], withheld: int = 0) -> None:
        """A few overflows say nothing about the model, since a worker's data can cause its own."""
        overflowing = [worker for worker in self._overflowing if worker in malformed]
        if overflowing and self.is_hopeless(malformed, withheld):
            raise Diverged(f"the honest input of worker {min(overflowing)} overflows at step {self.step}")

    def wanted(self) -> list[Recheck]:
        """Give every verdict that can be given, and return the recomputations not yet asked for."""
        if self._unquestioned and len(self._open) < MOST_OPEN:
            for worker in self._unquestioned[:ESCALATED_AT_ONCE]:
                self._question(worker)
            del self._unquestioned[:ESCALATED_AT_ONCE]
        if not self._news:
            return []
        escalated, news, self._news = self.escalated, self._news, set()
        in_turn = sorted(filter(self._open.__contains__, news), key=self._turns.__getitem__)
        fresh = [recheck for recheck in map(self._judge, in_turn) if recheck and recheck not in self._asked]
        self._asked.update(fresh)
        if has_escalated := self.escalated and not escalated:
            self._escalate()
        if has_escalated or (self._unquestioned and not self._open):  # which no answer would go on with
            fresh += self.wanted()
        return fresh

    def _escalate(self) -> None:
        sealed = zip(self.entries.ids, self.entries.digests.tolist(), strict=True)
        self._unquestioned = [worker for worker, digest in sealed if self._cleared.get(worker) != digest]

    def on_peer(self, auditor: int, signed: Signed | None) -> None:
        """Take a drawn auditor's authentic answer to its request, or its silence."""
        target = self._peers.pop(auditor, None)
        if target is None:
            return
        if signed is None:
            self._question(target)
            return
        self._answered_by_peers += 1
        subject, result = self.subject(target), signed.statement.result
        if (
            result != self._commitment(target).statement.result
            or subject in self._open
            or subject in self._truths
        ):
            self._question(target).append(signed)
        else:
            self._agreed.setdefault(target, []).append(signed)

    def on_recomputed(self, recheck: Recheck, digest: bytes, finite: bool) -> None:
        if recheck not in self._asked:
            return
        subject = recheck.subject
        if not finite:
            self._overflowing.add(subject.worker)
        truths = self._truths.setdefault(subject, [])
        if truths and truths[0] != digest:
            raise NotRepeatable(
                f"the model {NOT_REPEATABLE}: two referees got different inputs "
                f"for worker {subject.worker} at step {self.step}"
                + ("" if recheck.accuser is None else f". Or the machine of worker {recheck.accuser} differs")
            )
        self._answered.add(recheck)
        self._news.add(subject)
        if len(truths) == int(recheck.again):
            truths.append(digest)

    def on_false_slice(self, signed: Signed, truth: bytes) -> None:
        """Take an owner's statement that its host contradicts, and a referee too for a first offence."""
        self._listed = self._listed or list(self.entries)
        self._convict(Conviction("false_slice", signed, truth, self._listed))

    def restore(self, convictions: Iterable[Conviction]) -> None:
        """Take over convictions that an earlier leader reached for this step."""
        for conviction in convictions:
            self._convict(conviction)

    def chain_state_after(self, outcome: Outcome, built: ChainState | None = None) -> ChainState:
        """What a host has `built` on this seal lacks only convictions, and saves a pass over the entries."""
        if built:
            return replace(built, convicted=self.chain_state.convicted_with(self.convictions))
        return self.chain_state.after(self.entries, outcome, list(self.convictions), self.contents)

    def record(
        self,
        previous: bytes,
        outcome: Outcome,
        *,
        lab: bytes,
        assumed: int,
        owned: bytes,
        snapshot: bytes = NOTHING,
        stored_inputs: Sequence[bytes] = (),
    ) -> Record:
        assert self.settled and not self.must_reseal
        contents, absent = self.contents, self.entries.lacking(self.spec.workers)
        excused = self.chain_state.expelled(self.spec) | self.undrawn if absent else set()
        return Record(
            step=self.step,
            previous=previous,
            outcome=outcome,
            snapshot=snapshot,
            lab=lab,
            entries=cast(list[Entry], self.entries),  # see `encode_record`
            left_out=[worker for worker in absent if worker not in excused],
            draw=self.draw,
            escalated=self.escalated,
            assumed=assumed,
            convictions=[
                Conviction(c.reason, c.signed, c.truth) if c.signed.statement.given == contents else c
                for _, c in sorted(self.convictions.items())
            ],
            caught=sorted(self.caught),
            tally=Tally(len(owned) // OWNED.size, self._answered_by_peers),
            owned=owned,
            stored_inputs=sorted(set(stored_inputs)),
        )

    def _commitment(self, worker: int) -> Signed:
        if worker not in self._commitments:
            entry = self.entries.entry_of(worker)
            assert entry
            self._commitments[worker] = self.chain_state.commitment(self.spec, entry)
        return self._commitments[worker]

    def _question(self, worker: int) -> list[Signed]:
        """Put a sealed input before the referees, with every statement made about it."""
        statements = self._reopen(self.subject(worker), [self._commitment(worker)])
        statements += self._agreed.pop(worker, [])
        return statements

    def _reopen(self, subject: Subject, statements: list[Signed]) -> list[Signed]:
        """It is to be judged again, on these statements if it has none."""
        self._news.add(subject)
        if subject not in self._open:
            self._open[subject], self._turns[subject] = statements, self._next_turn()
        return self._open[subject]

    def _judge(self, subject: Subject) -> Recheck | None:
        """Close a subject, or return the recomputation that it still needs."""
        truths = self._truths.get(subject)
        if not truths:
            return Recheck(subject, again=False)
        false = [signed for signed in self._open[subject] if signed.statement.result != truths[0]]
        first_offences = [each for each in false if each.statement.signer not in self._convicted_before]
        for signed in first_offences:
            beside_accuser = Recheck(subject, again=True, accuser=signed.statement.signer)
            if self._reason(signed) == "false_accusation" and beside_accuser not in self._answered:
                return beside_accuser
        if first_offences and len(truths) < 2:
            return Recheck(subject, again=True)
        if any(each.statement.kind == "input" and each not in false for each in self._open.pop(subject)):
            self._cleared[subject.worker] = truths[0]
        for signed in false:
            self._convict(Conviction(self._reason(signed), signed, truths[0]))
            if signed.statement.kind == "input":
                self._false_inputs.add(subject.worker)
        return None

    def _reason(self, signed: Signed) -> Reason:
        statement = signed.statement
        if statement.kind == "input":
            return "false_input"
        covers = statement.result == self._commitment(statement.subject).statement.result
        return "cover_up" if covers else "false_accusation"

    def _convict(self, conviction: Conviction) -> None:
        self.caught.add(conviction.worker)
        if conviction.worker not in self._convicted_before:
            self.convictions.setdefault(conviction.worker, conviction)
            if self.spec.audit.expel and self._barred is not None:
                self._barred.add(conviction.worker)
        if conviction.reason == "false_input" and self.spec.audit.expel and self.spec.audit.escalate:
            self.escalated = True
