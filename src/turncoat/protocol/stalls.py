"""Says in a researcher's words what a step is waiting for."""

from collections.abc import Collection

from turncoat.protocol.audit import Case
from turncoat.protocol.input_deadline import InputDeadline
from turncoat.protocol.leader_seal import LeaderSeal
from turncoat.protocol.messages import Begin
from turncoat.protocol.record import Conviction, quorum

MAX_NAMED = 12
SILENT_ETCD_S = 0.5
CATCHING_UP, RECOVERING = "to catch up", "is being recovered"  # these waits end by themselves
AWAITS_SCORER = "waiting for the scorer, since the keepers hold every step that it has yet to score"
AT_WORK = "waiting for an attack's hook that is slow"
SLOW_PLUGIN = "waiting for a plug-in or an attack's hook that is slow"
REPEATING = "before the run ends, referees finish repeating a disputed input"
MENDING = f"before the run ends, a part of its last momentum checkpoint {RECOVERING}"


def named(noun: str, items: Collection[int]) -> str:
    shown = ", ".join(map(str, sorted(items)[:MAX_NAMED]))
    more = f" and {len(items) - MAX_NAMED} more" if len(items) > MAX_NAMED else ""
    return f"{noun}{'s' * (len(items) != 1)} {shown}{more}"


def missing_workers(case: Case, input_deadline: InputDeadline) -> set[int]:
    return (
        set(range(case.spec.workers)) - input_deadline.senders - input_deadline.malformed.keys() - case.barred
    )


def lacking(case: Case | None, input_deadline: InputDeadline | None) -> tuple[int, ...]:
    if case is None or input_deadline is None or not input_deadline.opened or input_deadline.with_lab:
        return ()
    excused = {entry.worker for entry in input_deadline.admissible(case.barred)} | case.undrawn
    return tuple(worker for worker in range(case.spec.workers) if worker not in excused)


def convictions(case: Case | None) -> tuple[Conviction, ...]:
    """Without their seals, which are large."""
    return tuple(Conviction(c.reason, c.signed, c.truth) for c in case.convictions.values()) if case else ()


def why_no_seal(begin: Begin, case: Case, input_deadline: InputDeadline | None) -> str:
    machines = {member.machine for member in begin.members}
    if input_deadline is None or not input_deadline.opened:
        behind = machines - set(input_deadline.reporting() if input_deadline else ())
        return f"waiting for {named('machine', behind)} {CATCHING_UP}"
    if input_deadline.with_lab:
        return "waiting for the lab to prepare its attack"
    if input_deadline.at_work:
        return f"{AT_WORK}; awaiting {named('worker', missing_workers(case, input_deadline))}"
    spec, usable = case.spec, len(input_deadline.admissible(case.barred))
    needs = f"{quorum(spec.drawn)} of {spec.drawn + case.topped_up}"
    if spec.exchange.late == "wait" and usable >= quorum(spec.drawn):
        needs = 'an answer from every worker, since late = "wait"'
    causes = [f"{usable} usable inputs, and a seal needs {needs}"]
    if missing := missing_workers(case, input_deadline):
        causes.append(f"awaiting {named('worker', missing)}")
    if input_deadline.held:
        causes.append(f"{input_deadline.held} of those are held back by the lab")
    if input_deadline.recovering:
        causes.append(f"the momentum of {input_deadline.recovering} {RECOVERING}")
    if away := {begin.placement[worker] for worker in missing} - machines:
        causes.append(f"{named('machine', away)} away")
    if input_deadline.malformed:
        causes.append(f"malformed input from {named('worker', input_deadline.malformed)}")
    if case.expelled:
        causes.append(f"{len(case.expelled)} convicted and expelled ({named('worker', case.expelled)})")
    return "; ".join(causes)


def why_no_commit(case: Case, leader_seal: LeaderSeal, committing_s: float | None) -> str:
    """`committing_s` is how long etcd has had the step, if it has."""
    if committing_s is not None:
        return (
            "etcd does not answer" if committing_s > SILENT_ETCD_S else "it was late, and is being committed"
        )
    if leader_seal.record_hash:
        refusals = "".join(f"; {reason}" for _, reason in sorted(leader_seal.refusals.items()))
        return f"waiting for a majority of the keepers to store the step{refusals}"
    if at_work := leader_seal.at_work.keys() & leader_seal.unreported:
        what = leader_seal.at_work[min(at_work)]
        machines = named("machine", [each for each in at_work if leader_seal.at_work[each] == what])
        return f"{what or SLOW_PLUGIN}, on {machines}"
    if leader_seal.unreported:
        return f"waiting for the slices, owners or peers of {named('machine', leader_seal.unreported)}"
    return "waiting for the audits" + (" of every input" if case.escalated else "")
