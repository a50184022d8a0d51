"""The leader's work on one seal: hosts' reports, the record, and keepers' acknowledgements."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import islice

from msgspec.structs import replace

from turncoat.protocol.audit import NOT_REPEATABLE, Case, NotRepeatable
from turncoat.protocol.lead import Status
from turncoat.protocol.messages import Attempt, Begin, Ping, Propose, Report, Serve, Stored, Ticket, as_bits
from turncoat.protocol.ports import Setting
from turncoat.protocol.record import COPY_PERIOD, ChainState, encode_lab, encode_record
from turncoat.protocol.stage import Stage
from turncoat.protocol.statements import hash_of

TURN_S = 0.5  # the least for which a host serves a keeper, since one that is down refuses at once


class Servers:
    """Which host takes the steps to each keeper."""

    def __init__(self, pings: Mapping[int, Ping]) -> None:
        self._pings = pings
        self._turns = Counter[int]()  # this and the next are by keeper
        self._turned_at: dict[int, float] = {}

    def of(self, keeper: int, machines: Sequence[int], attempt: Attempt) -> int:
        """Its own machine if that takes part. Else members take turns: those who hear it, if any do."""
        if keeper in machines:
            return keeper
        able = [machine for machine in machines if keeper not in self._pings[machine].deaf] or machines
        return able[(keeper + sum(attempt) + self._turns[keeper]) % len(able)]

    def on_refusal(self, keeper: int, now: float) -> None:
        """The fault may be in the link from that host alone."""
        if now - self._turned_at.get(keeper, -math.inf) >= TURN_S:
            self._turns[keeper] += 1
            self._turned_at[keeper] = now


class LeaderSeal:
    def __init__(self, setting: Setting, begin: Begin, ticket: Ticket, case: Case, choice: Servers) -> None:
        self.ticket, self.case, self.stage = ticket, case, Stage.SEALED
        self._machines = [member.machine for member in begin.members]
        self._spec, self._alone, self._step = setting.spec, setting.alone, case.step
        self._has_all_workers = set(self._machines).issuperset(begin.workers_on)
        self._keepers, self._choice = setting.keepers, choice
        self._servers: dict[int, int] = {}  # by keeper, once proposed
        self._whole: Propose | None = None  # likewise
        self._reports: dict[int, Report] = {}
        self._acks: dict[int, int] = {}
        self.refusals: dict[int, str] = {}
        self._receiving: set[int] = set()  # those of them to which files are still moving
        self.at_work: dict[int, str] = {}  # by machine, what its last `AtWork` said
        self.failure: Status | None = None  # the first that a host has told
        self.next_case: Case | None = None  # on top of its candidate
        self.is_overtaken = False  # by a preview or a seal of that, which a conviction here would make void
        self.record_hash: bytes | None = None  # once proposed
        self.after: ChainState | None = None  # likewise

    @property
    def unreported(self) -> list[int]:
        return [machine for machine in self._machines if machine not in self._reports]

    @property
    def ends_attempt(self) -> bool:
        """Whether hosts have begun the next step without its convictions: in the lab, or in the draw."""
        moves_line = self._spec.is_partial and self._spec.audit.expel
        return bool(self.case.convictions) and (self.is_overtaken or moves_line)

    @property
    def reports(self) -> list[Report]:
        return [self._reports[machine] for machine in self._machines]

    def on_report(self, machine: int, report: Report) -> None:
        for other, earlier in islice(self._reports.items(), 1):
            if earlier.outcome != report.outcome:
                raise NotRepeatable(
                    f"machines {other} and {machine} built different states at step {self._step}, so the "
                    f"arithmetic {NOT_REPEATABLE}: a plug-in, a machine or Turncoat itself is faulty"
                )
        self._reports[machine] = report
        if len(self._reports) == len(self._machines):
            self.stage = Stage.REPORTED

    def propose(
        self, previous: bytes, snapshot: bytes, built: ChainState | None = None
    ) -> dict[int, Propose]:
        """Make the record, and return what to tell each member. `built` is as in `Case.chain_state_after`."""
        case, reports = self.case, self.reports
        lab = encode_lab(case.notes)
        record = case.record(
            previous,
            reports[0].outcome,
            lab=hash_of(lab),
            assumed=reports[0].assumed,
            owned=b"".join(report.owned for report in reports),
            snapshot=snapshot,
            stored_inputs=[digest for report in reports for digest in report.stored_inputs],
        )
        record = replace(record, replay_from=self._replay_from())
        data, after = encode_record(record), case.chain_state_after(record.outcome, built)
        self.stage, self.record_hash, self.after = Stage.PROPOSED, hash_of(data), after
        brief = Propose(
            self.ticket,
            b"",
            b"",
            [],
            self.record_hash,
            after.basis,
            as_bits(after.convicted),
            record.replay_from,
        )
        self._whole = replace(brief, record=data, lab=lab)
        self._servers = {keeper: self._server_of(keeper) for keeper in self._keepers}
        return dict.fromkeys(self._machines, brief) | {m: self._proposal(m) for m in self._servers.values()}

    def _server_of(self, keeper: int) -> int:
        return self._choice.of(keeper, self._machines, self.ticket.attempt)

    def _proposal(self, machine: int) -> Propose:
        assert self._whole
        return replace(self._whole, keepers=[k for k, server in self._servers.items() if server == machine])

    def _replay_from(self) -> int | None:
        """The period before the oldest copy's: its holder may be lost, or a crafted momentum be older."""
        spec = self._spec
        if self._alone or not spec.has_momentum or self._step == spec.steps:
            return None
        oldest = min(report.oldest_copy for report in self.reports) if self._has_all_workers else 0
        return max(0, oldest // COPY_PERIOD - 1) * COPY_PERIOD

    def on_stored(self, machine: int, stored: Stored, now: float) -> dict[int, Serve]:
        """What to tell whom, if the keeper gets another server. The one before may still succeed."""
        keeper = stored.keeper
        if stored.incarnation is not None:
            self.refusals.pop(keeper, None)
            self._acks[keeper] = stored.incarnation
        if machine != self._servers[keeper] or keeper in self._acks:
            return {}
        self.refusals[keeper] = stored.reason
        self._receiving.discard(keeper)
        if stored.moving:
            self._receiving.add(keeper)
            return {}
        self._choice.on_refusal(keeper, now)
        self._servers[keeper] = heir = self._server_of(keeper)
        return {each: Serve(self._proposal(each)) for each in (machine, heir) if heir != machine}

    def is_refused(self) -> bool:
        """Whether most keepers failed to take the step, when they were last tried."""
        return 2 * len(self.refusals.keys() - self._receiving) > len(self._keepers)

    def majority(self) -> dict[int, int] | None:
        """The incarnations of the keepers that hold the whole step, once they are a majority."""
        return dict(self._acks) if 2 * len(self._acks) > len(self._keepers) else None
