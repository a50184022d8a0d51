"""When the machines that a fault struck took part again.

A commit with every input does not show it, because the workers of a machine that stays away restart on
the others. Nor does an adoption at home, because a host that is catching up adopts steps too. So a worker
is away from a step if its input was left out, or if another machine than its home has a log of it then.

A worker's home is its first machine. When the job's machines change, it becomes the one where the worker ran
most while just those machines ran workers. The old home counts too, until the worker has reached the new.
The same holds for a job that starts during a fault.
"""

import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import PurePath
from typing import NamedTuple

from checks.promises.evidence import Evidence, Fault, Step

RETURN_S = 10.0  # from a fault's end until its workers are back
MIRRORED_PARTS = 5  # TIME/runs/RUN/adopted/WORKER.log
UNDER_WAY_STEPS = 2  # may commit with inputs from before a fault
NOTED_LATE_S = 2.0  # a fault's start may be written down so much after it struck
UNNAMED = -1  # stands for the missing workers of a step that has no metrics


@dataclass(frozen=True)
class Return:
    """Seconds from a fault's end. Unless `seen`, the absence lasted at least so long."""

    after_s: float
    seen: bool
    may_have_moved: bool = False  # the inputs came back, and the record cannot say from where


class _Period(NamedTuple):
    first: int  # step
    whole: set[int]  # the steps in which all of the job's machines ran workers, and no other did
    added: set[str]  # machines


def machine_of(name: str) -> str | None:
    """The folder below workers/ that a mirror's copies were gathered in."""
    return next(iter(PurePath(name).parts[1:-MIRRORED_PARTS]), None)


def _whereabouts(evidence: Evidence) -> dict[int, dict[str, set[int]]]:
    """For each worker, the steps that each machine has a log of. Its first machine comes first."""
    copies = [(log, name) for name, log in evidence.adoptions.items() if log]
    found: dict[int, dict[str, set[int]]] = defaultdict(lambda: defaultdict(set))
    for log, name in sorted(copies, key=lambda copy: copy[0][0].step):
        if machine := machine_of(name):  # a worker adopts a step with a request for the next
            found[int(PurePath(name).stem)][machine].update(adoption.step + 1 for adoption in log)
    return found


def _periods(evidence: Evidence, ran: dict[int, dict[str, set[int]]]) -> Iterator[_Period]:
    """One for each change of the job's machines, and for its start if a fault met that."""
    hosts: dict[int, set[str]] = defaultdict(set)
    for machine, steps in (each for own in ran.values() for each in own.items()):
        for step in steps:
            hosts[step].add(machine)
    placements, times = evidence.placements(), [step.time for step in evidence.recall.steps]
    started = evidence.recall.started or math.inf
    if any(each.start < times[0] and started < each.end + RETURN_S for each in evidence.faults if times):
        placements = placements[:1] + placements  # some workers may have begun away from home
    firsts = [bisect(times, since) + 1 for since, _ in placements[1:]] + [len(times) + 1]
    for ((_, before), (_, after)), (first, end) in zip(pairwise(placements), pairwise(firsts), strict=False):
        listed = set(map(str, after))
        whole = {step for step in range(first, end) if hosts[step] == listed}
        yield _Period(first, whole, set(map(str, after - before)))


def _homes(own: dict[str, set[int]], periods: list[_Period]) -> list[tuple[int, set[str]]]:
    """From which step on which machines count as this worker's home."""
    homes = [(0, {next(iter(own))})]
    for first, whole, added in periods:
        before = homes[-1][1]
        home = max(own, key=lambda machine: len(own[machine] & whole))
        if arrived := min(own[home] & whole, default=None):
            homes += [(first, before | {home}), (arrived + 1, {home})]
        else:
            homes.append((first, before | added))
    return homes


def moved_workers(evidence: Evidence) -> dict[int, set[int]]:
    """By step, the workers that are known to have run away from home."""
    ran, moved = _whereabouts(evidence), defaultdict(set)
    periods = list(_periods(evidence, ran))
    for worker, own in ran.items():
        homes = _homes(own, periods)
        firsts, last = [first for first, _ in homes], max(map(max, own.values()))
        for machine, steps in own.items():
            unlogged = range(last, len(evidence.recall.steps) + 1)  # the history outlasts the copies
            for step in steps.union(unlogged if last in steps else ()):
                if machine not in homes[bisect(firsts, step) - 1][1]:
                    moved[step].add(worker)
    return moved


class Absences:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._moved = evidence, moved_workers(evidence)
        self._left_out = {line.step: line.left_out for line in evidence.metrics if line.left_out is not None}

    def left_out(self, step: Step) -> set[int]:
        """But for those whom their own script or a conviction may keep out."""
        evidence = self._evidence
        lacking = set(self._left_out.get(step.step, [UNNAMED] if step.inputs < evidence.drawn else []))
        convicted = (each.worker for each in evidence.recall.convicted if each.step <= step.step)
        return lacking.difference(evidence.truants, convicted)

    def away(self, step: Step) -> set[int]:
        return {*self.left_out(step), *self._moved.get(step.step, ())}

    def _away_since_the_last(self, fault: Fault, before: list[Step]) -> set[int]:
        """The workers whom an earlier fault's figure is still following, if that one is counted."""
        earlier = [other for other in self._evidence.faults if other.end <= fault.start]
        last = max(earlier, key=lambda other: other.end, default=None)
        aways = [self.away(step) for step in before if last and not last.disabling and step.time > last.end]
        return set.intersection(*aways) - {UNNAMED} if aways else set()

    def return_after(self, fault: Fault) -> Return:
        """Follows the workers that went away between this fault's start and the next's, or else all."""
        steps, until = self._evidence.recall.steps, self._evidence.next_start(fault)
        before = [step for step in steps if step.time <= fault.start]
        gone_already = self._away_since_the_last(fault, before)
        struck: set[int] = set()
        out_s, saw_move = 0.0, False
        for count, step in enumerate(steps[len(before) :], start=1):
            away = self.away(step)
            saw_move |= step.step in self._moved
            if step.time < until:
                struck |= away - gone_already
            if step.time <= fault.end or (not struck and count <= UNDER_WAY_STEPS):
                continue
            if struck and UNNAMED not in struck:
                away &= struck | {UNNAMED}
            if away:
                out_s = step.time - fault.end
            elif step.time > fault.start - NOTED_LATE_S + self._evidence.away_s and not saw_move:
                return Return(out_s, seen=False, may_have_moved=True)
            else:
                return Return(step.time - fault.end, seen=True)
        return Return(out_s, seen=False)
