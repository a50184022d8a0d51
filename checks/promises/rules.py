"""One rule for each promise. A rule yields a sentence for each breach that the evidence shows.

The recalled history is the reference: whatever a client was told or a worker adopted must be in it.
"""

import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import PurePath

from checks.promises.evidence import Answer, Evidence, Fault
from checks.promises.pauses import pause_after
from checks.promises.returns import RETURN_S, UNNAMED, Absences, machine_of
from turncoat.worker.adoptions import Rejoin

PROGRESS_S = 10.0  # the longest wait for a commit while enough machines are there
RESUME_S = 30.0  # the same after a disabling fault, which may end with every process starting anew
VISIBLE_S = 5.0  # after this long without a commit, no node may call the job running
AHEAD_STEPS = 5  # by which a worker's inputs may run ahead of its adoptions
WANTED_ENDS = ("finished", "cancelled")
UNWANTED_ENDS = ("failed", "diverged")
MIRROR_S = 10.0  # by which one machine's copies may end before another's


def complete(evidence: Evidence) -> Iterator[str]:
    """An empty record breaks no promise, and must not pass for that."""
    if not evidence.recall.steps:
        yield "no step was committed"
    if not any(answer.steps for answers in evidence.answers.values() for answer in answers):
        yield "no client was told of a step"
    if not evidence.metrics:
        yield "no step has metrics"
    if evidence.has_submitted and not evidence.receipts:
        yield "no submission was acknowledged"
    logged = {int(PurePath(name).stem) for name, log in evidence.adoptions.items() if log}
    if missing := set(range(evidence.workers)) - logged:
        yield f"{len(missing)} workers have no log, the first being {min(missing)}"


def durable(evidence: Evidence) -> Iterator[str]:
    recall = evidence.recall
    history = {step.step: step for step in recall.steps}
    for client, answers in evidence.answers.items():
        for answer in (answer for answer in answers if answer.answered < recall.asked):
            for told in answer.steps:
                if told.step not in history:
                    yield f"step {told.step}, announced to {client}, is lost"
                elif told != history[told.step]:
                    yield f"step {told.step} changed: {client} was told {told}, and now {history[told.step]}"
    for receipt in (receipt for receipt in evidence.receipts if receipt.time < recall.asked):
        ids = [job.id for job in recall.jobs if job.name == receipt.name]
        if ids != [receipt.id]:
            yield f"submission {receipt.name} was acknowledged as job {receipt.id}, and the queue has {ids}"


def _rejoins_by_machine(evidence: Evidence) -> dict[str | None, Counter[Rejoin]]:
    """Copies of one log overlap, so a rejoin counts as often as the copy with the most has it."""
    found: dict[str | None, Counter[Rejoin]] = defaultdict(Counter)
    for name, rejoins in evidence.rejoins.items():
        found[machine_of(name)] |= Counter(rejoins)
    return found


def ordered(evidence: Evidence) -> Iterator[str]:
    steps = evidence.recall.steps
    if [step.step for step in steps] != list(range(1, len(steps) + 1)):
        yield "the history has a gap or a repeat"
    hashes = {step.step: (bytes.fromhex(step.record_hash), bytes.fromhex(step.model_hash)) for step in steps}
    initial = set()
    rejoins = _rejoins_by_machine(evidence)
    for name, log in evidence.adoptions.items():
        last, worker, logged = None, int(PurePath(name).stem), rejoins[machine_of(name)]
        used: Counter[int] = Counter()  # each start of the process excuses one rejoin
        for step, record, model, joined in log:
            if step == 0:
                initial.add((record, model))
            elif step not in hashes:
                yield f"{name} adopted step {step}, which is not committed"
            elif not (hashes[step][0].startswith(record) and hashes[step][1].startswith(model)):
                yield f"{name} adopted a step {step} that is not the committed one"
            if last is not None and step != last + 1:
                # A new process takes a whole state, which may be its last. A host takes only later ones.
                is_new = step >= last and used[step] < logged[Rejoin(step, worker)]
                is_carried = step > last and logged[Rejoin(step)] > 0
                if not (joined and (is_new or is_carried)):
                    yield f"{name} went from step {last} to step {step}, and no logged rejoin explains it"
            used[step] += joined
            last = step
    if len(initial) > 1:
        yield "workers started from different states"
    yield from _over_all_machines(evidence)


def _over_all_machines(evidence: Evidence) -> Iterator[str]:
    """No worker applies a step on two machines, and its logs go on for as long as its inputs are admitted."""
    names: dict[int, list[str]] = defaultdict(list)
    for name, log in evidence.adoptions.items():
        if log:
            names[int(PurePath(name).stem)].append(name)
    ends = {worker: max(evidence.adoptions[name][-1].step for name in own) for worker, own in names.items()}
    times = {step.step: step.time for step in evidence.recall.steps}
    mirrored = times.get(statistics.median_low(ends.values() or [0]), 0.0) - MIRROR_S
    logged = [line for line in evidence.metrics if times.get(line.step, mirrored) < mirrored]
    for worker, own in names.items():
        applied_on: dict[int, str | None] = {}
        for name in own:
            machine = machine_of(name)
            for each in evidence.adoptions[name]:
                if not each.joined and applied_on.setdefault(each.step, machine) != machine:
                    yield f"worker {worker} applied step {each.step} on two machines"
        if evidence.participation == 1 and worker not in evidence.attackers:
            admitted = (
                line.step for line in logged if line.left_out is not None and worker not in line.left_out
            )
            if (last := max(admitted, default=0)) > ends[worker] + AHEAD_STEPS:
                yield f"worker {worker} sent an input for step {last}, and its logs end at {ends[worker]}"


def fair(evidence: Evidence) -> Iterator[str]:
    seen = {found for answers in evidence.answers.values() for one in answers for found in one.convicted}
    for found in seen | set(evidence.recall.convicted):
        if found.worker not in evidence.attackers:
            yield f"honest worker {found.worker} was convicted in step {found.step} ({found.reason})"
    for worker, count in Counter(found.worker for found in seen | set(evidence.recall.convicted)).items():
        if count > 1:
            yield f"worker {worker} has {count} different first convictions"
    for line in evidence.metrics:
        for worker in set(line.caught) - evidence.attackers:
            yield f"honest worker {worker} was caught in step {line.step}"


def bounded(evidence: Evidence) -> Iterator[str]:
    """The half of Recomputable that needs no recomputation. `turncoat verify` holds the other."""
    for step in evidence.recall.steps:
        if step.inputs <= 2 * evidence.drawn // 3:
            yield f"step {step.step} was committed with only {step.inputs} inputs"
    for line in evidence.metrics:
        if line.bound is not None and line.distance is not None and not line.distance <= line.bound:
            yield f"step {line.step} lies {line.distance} from the honest mean, over its bound {line.bound}"


def _excuses(evidence: Evidence) -> Iterator[tuple[float, float, float]]:
    """From when and until when a fault may stop the job, and how soon after that a commit is due."""
    for fault in evidence.faults:
        if fault.disabling:
            yield fault.start, fault.end, RESUME_S
        elif evidence.waits_for_all:
            moved = fault.end if fault.pauses_worker else fault.start + evidence.away_s
            yield fault.start, min(fault.end, moved), PROGRESS_S


def live(evidence: Evidence) -> Iterator[str]:
    if (outcome := evidence.recall.outcome) and not outcome.startswith(WANTED_ENDS):
        yield f"the job ended early, so later faults tested nothing ({outcome})"
    submitted = {receipt.id for receipt in evidence.receipts}
    for job in evidence.recall.jobs:
        if job.id in submitted and job.state in UNWANTED_ENDS:
            yield f"small job {job.id} has {job.state}"
    for step, end in evidence.gaps():
        pause = pause_after(evidence, step, end)
        yield from pause.breaches if pause else ()
        if end > (due := _due(evidence, step.time, pause.signs if pause else [])):
            yield f"no commit for {end - step.time:.1f} s after step {step.step}, {end - due:.1f} s too long"
    if (started := evidence.recall.started) is not None:
        for first in evidence.recall.steps[:1]:
            if first.time > _due(evidence, started, [started]):
                yield f"the first step came {first.time - started:.1f} s after the job had started"
    yield from _late_returns(evidence)
    yield from _long_absences(evidence)


def _due(evidence: Evidence, since: float, signs: list[float]) -> float:
    """When the next commit is due. A gap gets each grace once: a further fault only stops the clock."""
    due, granted_s, stopped_until = since + PROGRESS_S, 0.0, since
    excuses = [(*each, False) for each in _excuses(evidence)] + [(at, at, RESUME_S, True) for at in signs]
    for start, until, grace_s, is_sign in sorted(excuses):
        if start > due or until < since:
            continue
        if is_sign:
            due, granted_s = max(due, until + grace_s), 0.0
        elif grace_s > granted_s:
            due, granted_s = max(due, until + grace_s), grace_s
        else:
            due = min(due + max(0.0, until - max(start, stopped_until)), max(due, until + grace_s))
        stopped_until = max(stopped_until, until)
    return due


def _late_returns(evidence: Evidence) -> Iterator[str]:
    """A spare may take a machine's place for good, so one that never returns counts if inputs lack."""
    absences = Absences(evidence)
    is_lacking = any(absences.left_out(step) for step in evidence.recall.steps[-1:])
    for fault in evidence.faults:
        due = fault.end + RETURN_S
        is_alone = not any(other.start < due and other.end > fault.end for other in evidence.faults)
        if is_alone and not fault.disabling and _meets_the_steps(evidence, fault):
            back = absences.return_after(fault)
            if back.after_s > RETURN_S and (back.seen or is_lacking):
                yield f"workers were still away {back.after_s:.1f} s after this had ended: {fault.text}"


def _meets_the_steps(evidence: Evidence, fault: Fault) -> bool:
    """A shared cluster's faults also come before a job, and strike machines that it is not on."""
    placed = evidence.placed_during(fault)
    is_elsewhere = fault.machines and placed and all(each.isdisjoint(fault.machines) for each in placed)
    return not is_elsewhere and any(first.time < fault.end for first in evidence.recall.steps[:1])


def _long_absences(evidence: Evidence) -> Iterator[str]:
    """Workers who are left out for as long as a return may take, with no fault to return from."""
    absences, since, told = Absences(evidence), dict[int, float](), set[int]()
    for step in evidence.recall.steps:
        since = {worker: since.get(worker, step.time) for worker in absences.left_out(step) - {UNNAMED}}
        told &= since.keys()
        late = {worker for worker, time in since.items() if step.time - time > RETURN_S} - told
        if late and not any(
            fault.start < step.time < fault.end + (RESUME_S if fault.disabling else RETURN_S)
            for fault in evidence.faults
        ):
            told |= late
            yield f"{len(late)} workers were left out for over {RETURN_S:g} s, up to step {step.step}"


def _hides_a_stall(evidence: Evidence, answer: Answer) -> bool:
    if answer.state == "silent":
        return not any(
            each.start <= answer.answered and answer.asked <= each.end + RESUME_S for each in evidence.faults
        )
    return answer.state not in WANTED_ENDS and (answer.state == "running" or not answer.reason)


def visible(evidence: Evidence) -> Iterator[str]:
    """An answer that announces the next step came after the stall, whatever the two clocks say."""
    for step, end in evidence.gaps():
        if end - step.time <= VISIBLE_S:
            continue
        for client, answers in evidence.answers.items():
            hiding = [
                answer
                for answer in answers
                if step.time + VISIBLE_S < answer.asked <= answer.answered < end
                and not any(told.step > step.step for told in answer.steps)
                and _hides_a_stall(evidence, answer)
            ]
            if hiding:
                waited_s = hiding[-1].asked - step.time
                yield (
                    f"{waited_s:.1f} s after step {step.step}, {client} was told "
                    f"{hiding[-1].state!r} with the reason {hiding[-1].reason!r}"
                )


RULES: dict[str, Callable[[Evidence], Iterator[str]]] = {
    "Complete record": complete,
    "Durable": durable,
    "Ordered": ordered,
    "Fair": fair,
    "Bounded": bounded,
    "Live": live,
    "Stalls are visible": visible,
}
