"""When the machines that a fault struck took part again.

A commit with every input does not show it, because the workers of a machine that stays away restart on
the others. Nor does an adoption at home, because a host that is catching up adopts steps too. So a worker
is away from a step if its input was left out, or if another machine than its first has a log of it then.
"""

from collections import defaultdict
from dataclasses import dataclass
from pathlib import PurePath
from typing import TYPE_CHECKING

from checks.promises.evidence import Evidence, Fault, Step

if TYPE_CHECKING:
    from turncoat.lab.roster import Roster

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


def truants_of(roster: "Roster") -> set[int]:
    """The attackers who withhold, delay or flood, or send nothing usable. A plug-in's `speak` may, too."""
    from turncoat.lab.attacks import disruption, solo  # slow to import

    return {
        worker
        for each in roster.coalitions
        if each.attack.withholds()
        or isinstance(each.attack, disruption.Slow | disruption.Flood | solo.NotFinite)
        or (each.guard and "speak" in each.guard.traits.own)
        for worker in each.members
    }


def machine_of(name: str) -> str | None:
    """The folder below workers/ that a mirror's copies were gathered in."""
    return next(iter(PurePath(name).parts[1:-MIRRORED_PARTS]), None)


def moved_workers(evidence: Evidence) -> dict[int, set[int]]:
    """By step, the workers that are known to have run away from home."""
    copies = [(name, log) for name, log in evidence.adoptions.items() if log and machine_of(name)]
    homes: dict[int, str | None] = {}
    latest: dict[int, tuple[int, bool]] = {}  # each worker's last adoption, and whether it was elsewhere
    moved = defaultdict(set)
    for name, log in sorted(copies, key=lambda copy: copy[1][0].step):
        worker, machine = int(PurePath(name).stem), machine_of(name)
        is_elsewhere = homes.setdefault(worker, machine) != machine
        latest[worker] = max(latest.get(worker, (0, False)), (log[-1].step, is_elsewhere))
        for adoption in log if is_elsewhere else ():
            moved[adoption.step + 1].add(worker)  # a worker adopts a step with a request for the next
    for worker, (last, is_elsewhere) in latest.items():
        for step in evidence.recall.steps[last:] if is_elsewhere else ():  # the history outlasts the copies
            moved[step.step].add(worker)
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
