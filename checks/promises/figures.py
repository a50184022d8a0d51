"""What the faults cost, and which steps lie around them."""

import statistics
from collections.abc import Iterator

from checks.promises.evidence import Answer, Evidence, Fault, Step
from checks.promises.returns import RETURN_S, Absences, Return

AFTERMATH_S = 10.0  # a fault's return can cost as much as its start
GAP_TARGET_S = 1.5  # for a fault that is not disabling
REASON_WIDTH = 100
OUTSIDE = "outside the job's steps"


def gaps_around(evidence: Evidence, fault: Fault) -> list[tuple[Step, float]]:
    """Up to the end of the aftermath. One that began after the fault counts only until the next one."""
    following = evidence.next_start(fault)
    until = min(fault.end + AFTERMATH_S, following)
    return [
        (step, end if step.time <= fault.end else min(end, following))
        for step, end in evidence.gaps()
        if end >= fault.start and step.time < until
    ]


def steps_to_verify(evidence: Evidence) -> list[int]:
    """The steps on either side of each fault's start and end."""
    moments = [moment for fault in evidence.faults for moment in (fault.start, fault.end)]
    before = {step.step for step, end in evidence.gaps() if any(step.time <= at < end for at in moments)}
    return sorted(before | {step + 1 for step in before if step < len(evidence.recall.steps)})


def drift(evidence: Evidence) -> Iterator[str]:
    """Medians of the second and the last tenth. The last step's sample is left out: workers have gone."""
    count = len(evidence.recall.steps)
    for name, tenth in (("Second", 1), ("Last", 9)):
        steps = range(count * tenth // 10, count * (tenth + 1) // 10)
        if samples := [sample for sample in evidence.samples if sample.step in steps]:
            step_s = statistics.median(end - step.time for step, end in evidence.gaps() if step.step in steps)
            memory_bytes = statistics.median(sum(sample.memory_bytes.values()) for sample in samples)
            files = statistics.median(sample.files for sample in samples)
            yield f"{name} tenth: step {step_s:.3f} s, {memory_bytes / 1e9:.2f} GB, {files:.0f} open files"
    if disk_gb := [sample.disk_bytes / 1e9 for sample in evidence.samples]:
        yield f"Disk: {max(disk_gb):.2f} GB at most, {disk_gb[-1]:.2f} GB at the end"


def describe(evidence: Evidence) -> Iterator[str]:
    answers = [answer for answers in evidence.answers.values() for answer in answers]
    yield (
        f"{len(evidence.recall.steps)} steps, {sum(len(answer.steps) for answer in answers)} announcements, "
        f"{sum(map(len, evidence.adoptions.values()))} adoptions in {len(evidence.adoptions)} logs, "
        f"{len(evidence.receipts)} submissions, {len(evidence.recall.convicted)} convicted, "
        f"{len(evidence.metrics)} steps with metrics, {len(evidence.faults)} faults"
    )
    if gaps_s := sorted(end - step.time for step, end in evidence.gaps()):
        p99_s = gaps_s[len(gaps_s) * 99 // 100]
        yield f"Gaps: median {statistics.median(gaps_s):.2f} s, p99 {p99_s:.2f} s, longest {gaps_s[-1]:.1f} s"
    yield from drift(evidence)
    yield from costs(evidence)


def costs(evidence: Evidence) -> Iterator[str]:
    """A line for each fault, and then how many missed the targets."""
    absences, gaps_s, returns = Absences(evidence), [], []
    for fault in evidence.faults:
        text = f"{fault.text} for {fault.end - fault.start:.0f} s: "
        if not (gaps := gaps_around(evidence, fault)):
            yield f"{text}{OUTSIDE}"
            continue
        step, end = max(gaps, key=lambda gap: gap[1] - gap[0].time)
        back = absences.return_after(fault)
        text += f"longest gap {end - step.time:.2f} s, after step {step.step}"
        if fault.disabling:
            text += f", ending {end - fault.end:.1f} s after the fault"
        else:
            gaps_s.append(end - step.time)
            returns.append(back)
        text += f"; {_tell_return(back, evidence.next_start(fault) - fault.end)}"
        if first := _first_word_of_stall(evidence, step, end):
            text += f"; after {first.answered - step.time:.1f} s {first.state}: {first.reason[:REASON_WIDTH]}"
        yield text
    yield (
        f"Of {len(returns)} faults that were not disabling: "
        f"{sum(gap_s > GAP_TARGET_S for gap_s in gaps_s)} gaps over {GAP_TARGET_S:g} s, "
        f"{sum(back.after_s > RETURN_S for back in returns)} returns over {RETURN_S:g} s, "
        f"{sum(not back.seen and back.after_s <= RETURN_S for back in returns)} more never seen"
    )


def _tell_return(back: Return, next_fault_s: float) -> str:
    text = "NOT BACK before the next fault; " if back.after_s > next_fault_s else ""
    if back.seen:
        return f"{text}back {back.after_s:.1f} s after its end"
    if back.after_s:
        text += f"still away {back.after_s:.1f} s after its end; "
    if back.may_have_moved:
        return f"{text}NOT SEEN BACK: its workers may have moved, and no log says where they ran"
    return f"{text}NOT BACK by the last commit"


def _first_word_of_stall(evidence: Evidence, step: Step, end: float) -> Answer | None:
    answers = (answer for answers in evidence.answers.values() for answer in answers)
    told = (one for one in answers if one.state in ("stalled", "refused") and step.time < one.answered < end)
    return min(told, key=lambda answer: answer.answered, default=None)
