"""Holds a job's pause to the scheduler's rules, as docs/operating/cluster.md states them."""

import math
import re
from typing import NamedTuple

from checks.promises.evidence import Answer, Evidence, Receipt, Step

LEAST_TURN_S = 10.0  # of commits before a pause
NOTICE_S = 10.0  # from the last commit to a client's word of the pause
START_S = 30.0  # from then to the start of the job that it gave way to
LONGEST_PAUSE_S = 70 * 60.0  # in ln 3 hours, a rival of its size has come to twice its owner's usage


class Pause(NamedTuple):
    breaches: list[str]
    signs: list[float]  # times at which the turn passed on, or another's job started, committed or ended


def pause_after(evidence: Evidence, step: Step, end: float) -> Pause | None:
    """Of the gap from this step to `end`, if a client was told in it that the job is paused."""
    if end - step.time < 1 or not (told := _told_paused(evidence, step.time, end)):
        return None
    first, what = told[0], f"the pause after step {step.step}"
    others = {job.id: job for job in evidence.recall.jobs if job.owner != evidence.recall.owner}
    named = re.search(r"gave way to job (\w+)", first.reason)
    if not named or named[1] not in others:
        return Pause([f"{what} is for no other researcher's job ({first.reason})"], [])
    rival, breaches = others[named[1]], []
    if first.asked - step.time > NOTICE_S:
        return Pause([], [])  # the job had stalled, which a pause does not excuse
    if (turn_s := first.answered - _turn_began(evidence, step)) < LEAST_TURN_S:
        breaches.append(f"{what} ends a turn of only {turn_s:.1f} s")
    later = [job for job in others.values() if job is rival or (job.started or 0) > step.time]
    passed_on = min(max(first.asked, step.time), rival.ended or math.inf)
    signs = [passed_on, *(time for job in later for time in _signs_of(job, step.time))]
    if min([*_signs_of(rival, step.time), end]) > first.answered + START_S:
        breaches.append(f"{what} is for job {rival.id}, which did not start")
    if end - step.time > LONGEST_PAUSE_S:
        breaches.append(f"{what} lasts {(end - step.time) / 60:.0f} minutes")
    return Pause(breaches, signs)


def _signs_of(job: Receipt, since: float) -> list[float]:
    return [time for time in (job.started, *job.commits, job.ended) if time and time > since]


def _told_paused(evidence: Evidence, since: float, until: float) -> list[Answer]:
    answers = (answer for answers in evidence.answers.values() for answer in answers)
    told = (one for one in answers if one.state == "paused" and since < one.answered and one.asked < until)
    return sorted(told, key=lambda answer: answer.asked)


def _turn_began(evidence: Evidence, last: Step) -> float:
    """The time of the first commit since the pause before."""
    earlier = [one for one in _told_paused(evidence, -math.inf, last.time) if one.answered < last.time - 1]
    since = earlier[-1].asked if earlier else -math.inf
    return next(step.time for step in evidence.recall.steps if step.time > since)
