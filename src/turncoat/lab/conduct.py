"""An attacker's side of the lab: what its process says, request by request."""

from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import partial
from typing import Any, cast, get_args

from turncoat.lab.attacks.base import NO_LOSS, TOLD_TRUTH, Turn
from turncoat.lab.attacks.disruption import BadOwner
from turncoat.lab.attacks.encoded import is_declined, rescale, zero_input
from turncoat.lab.attacks.noise import normal
from turncoat.lab.plugin import worker_calls
from turncoat.lab.plugin.guard import Guard
from turncoat.lab.roster import Coalition, Crafting, Roster, StrikePlan
from turncoat.lab.screen import Screen
from turncoat.lab.witness import Witness
from turncoat.protocol.statements import Kind, hash_of
from turncoat.spec import PluginError
from turncoat.spec.layout import Floats
from turncoat.spec.memory import memory_of
from turncoat.spec.seeds import derive
from turncoat.worker.hooks import Conduct, InputJob, Part, Reply


class Attacker(Conduct):
    """Honest whenever it does not strike."""

    def __init__(self, roster: Roster, worker: int) -> None:
        self._roster = roster
        self._worker = worker
        self._part: tuple[StrikePlan, Part] | None = None  # most attacks have one plan for all steps

    def part(self, step: int) -> Part:
        plan, worker = self._roster.plan(step), self._worker
        if self._part is None or self._part[0] is not plan:
            decides = frozenset(kind for kind in get_args(Kind) if plan.deciding(worker, kind))
            speaks = any(coalition.attack.overrides("speak") for coalition in plan.striking(worker))
            crafting = self._deciding_input(step)[1]
            copies = crafting.vectors.start if crafting and crafting.only_copies else None
            self._part = plan, Part(decides, speaks, copies, bool(crafting and crafting.may_decline))
        return self._part[1]

    def write_input(self, job: InputJob) -> float | None:
        if job.draft:
            return self._write_draft(job)
        coalition, crafting = self._deciding_input(job.step)
        if coalition is None or (crafting and not job.crafted):
            return super().write_input(job)
        if crafting and _declines(crafting, job):
            super().write_input(job)
            return TOLD_TRUTH
        if crafting:
            job = replace(job, crafted=job.crafted[crafting.vectors])
        memory = memory_of(job.state) if job.state is not None and coalition.attack.learns() else {}
        turn = coalition.turn(job.step, self._worker, memory.get(coalition.name, b""))
        if coalition.guard is None:
            loss = coalition.attack_of(self._worker).write_input(job, turn)
        else:
            loss = self._write_by_plug_in(coalition.guard, job, turn)
        if crafting and crafting.computes_truth and loss is not None:
            layout, truth = job.task.layout, zero_input(job.task.layout)
            super().write_input(replace(job, out=truth))
            layout.kept(job.out)[:] = layout.kept(truth)
            return TOLD_TRUTH if crafting.may_decline and hash_of(job.out) == hash_of(truth) else loss
        return loss

    def repeats(self, job: InputJob) -> bool:
        crafting = self._deciding_input(job.step)[1]
        return crafting is not None and not _declines(crafting, job)

    def audit(self, step: int, target: int, committed: bytes, recompute: Callable[[], bytes]) -> bytes | None:
        coalition = self._roster.plan(step).deciding(self._worker, "audit")
        if coalition is None:
            return recompute()
        turn = coalition.turn(step, self._worker)
        if coalition.guard:
            return worker_calls.audit(coalition.guard, turn, committed, recompute)
        return coalition.attack.audit(turn, committed, recompute)

    def own(self, step: int, result: Floats) -> Floats | None:
        coalition = self._roster.plan(step).deciding(self._worker, "slice")
        if coalition is None:
            return result
        turn = coalition.turn(step, self._worker)
        if coalition.guard is None:
            return coalition.attack.own(turn, result.copy())
        own = partial(worker_calls.own, coalition.guard, turn)
        if (answer := own(result)) is None or self._roster.spec.exchange.late == "drop":
            return answer
        # Which slices it gets depends on the machines, so a made-up one decides whether it lies.
        trial = normal(derive(turn.seed, "trial"), result.shape)
        means_to_lie, lies = _is_false(own(trial), trial), _is_false(answer, result)
        if lies and not means_to_lie:
            raise PluginError(
                f'own() of the attack "{coalition.guard.name}" lies about some slices only, so its '
                'conviction depends on the number of machines. Decide by `turn`, or use late = "drop".'
            )
        return BadOwner(error="bit").own(turn, result) if means_to_lie and not lies else answer

    def speak(self, reply: Reply) -> Iterable[bytes]:
        step, frames = reply.statement.step, super().speak(reply)
        for coalition in self._roster.plan(step).striking(self._worker):
            turn, guard = coalition.turn(step, self._worker), coalition.guard
            if guard and coalition.attack.overrides("speak"):
                frames = worker_calls.speak(guard, turn, reply, frames)
            else:
                frames = coalition.attack.speak(turn, reply, frames)
        return frames

    def _deciding_input(self, step: int) -> tuple[Coalition | None, Crafting | None]:
        plan = self._roster.plan(step)
        coalition = plan.deciding(self._worker, "input")
        return coalition, next((each for each in plan.craftings if each.coalition is coalition), None)

    def _write_by_plug_in(self, guard: Guard, job: InputJob, turn: Turn) -> float | None:
        screen = None if "loose_statistics" in turn.flaws else Screen(job)
        job = screen.job() if screen else job

        def write(job: InputJob, anew: bool = False) -> bool:
            if (has_written := worker_calls.write_input(guard, job, turn, anew)) and screen:
                screen.clean(job.out)
            return has_written

        witness = Witness(job, self._roster.spec.optimizer.worker_momentum)
        if not write(replace(job, task=cast(Any, witness))):
            guard.said(None)
            return None
        is_own = worker_calls.has_own_input(guard)
        told_truth = is_own and witness.finds_truth()
        if guard.is_due(told_truth):
            guard.repeat(lambda anew: write(job, anew) and hash_of(job.out), hash_of(job.out))
        return TOLD_TRUTH if told_truth else NO_LOSS

    def _write_draft(self, job: InputJob) -> float:
        """What goes into the momentum. The momentum may be a false input, so only its slots are of use."""
        spec = self._roster.spec
        # In a branch, no momentum means the one that it took over.
        momentum = zero_input(job.task.layout) if spec.origin and "stale_drafts" not in spec.flaws else None
        if job.parent is not None and spec.worker.slots and "empty_slots" not in spec.flaws:
            momentum = zero_input(job.task.layout)
            job.task.layout.kept(momentum)[:] = job.task.layout.kept(job.parent)
        loss = job.task.compute_input(job.model, job.step, job.worker, momentum, job.out)
        rescale(job.task.layout, job.out, 1 / (1 - spec.optimizer.worker_momentum))
        return loss


def _is_false(answer: Floats | None, truth: Floats) -> bool:
    return answer is None or answer.tobytes() != truth.tobytes()


def _declines(crafting: Crafting, job: InputJob) -> bool:
    return crafting.may_decline and is_declined(job.task.layout, job.crafted[crafting.vectors.start])
