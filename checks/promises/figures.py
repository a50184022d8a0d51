"""What the faults cost, and which steps lie around them."""

import math
import statistics
from collections.abc import Iterator

from checks.promises.evidence import Evidence, Fault, Step

AFTERMATH_S = 10.0  # a fault's return can cost as much as its start
REASON_WIDTH = 100


def next_start(evidence: Evidence, fault: Fault) -> float:
    return min((other.start for other in evidence.faults if other.start > fault.end), default=math.inf)


def gaps_around(evidence: Evidence, fault: Fault) -> list[tuple[Step, float]]:
    """Up to the end of the aftermath, or the next fault's start."""
    until = min(fault.end + AFTERMATH_S, next_start(evidence, fault))
    return [(step, end) for step, end in evidence.gaps() if end >= fault.start and step.time < until]


def return_s(evidence: Evidence, fault: Fault) -> float | None:
    """From a fault's end to the next commit with every worker's input, unless another fault came first."""
    until = next_start(evidence, fault)
    full = (step.time for step in evidence.recall.steps if step.inputs == evidence.workers)
    return next((time - fault.end for time in full if fault.end < time < until), None)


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
    for fault in evidence.faults:
        if not (gaps := gaps_around(evidence, fault)):
            continue
        step, end = max(gaps, key=lambda gap: gap[1] - gap[0].time)
        text = f"{fault.text} for {fault.end - fault.start:.0f} s: "
        text += f"longest gap {end - step.time:.2f} s, after step {step.step}"
        if fault.disabling:
            text += f", ending {end - fault.end:.1f} s after the fault"
        elif (back_s := return_s(evidence, fault)) is not None:
            text += f"; all inputs in {back_s:.1f} s after its end"
        told = [
            one for one in answers if one.state in ("stalled", "refused") and step.time < one.answered < end
        ]
        if first := min(told, key=lambda answer: answer.answered, default=None):
            text += f"; after {first.answered - step.time:.1f} s {first.state}: {first.reason[:REASON_WIDTH]}"
        yield text
