"""The lab's two entrances to a run: `make_lab` beside each host, and `make_conduct` in each worker.

A host's lab crafts on its own slices only, and a slice's bits do not depend on where it lies. It then
measures the seal, reusing the honest mean if crafting saw the same inputs. It never loads PyTorch.
"""

import itertools
import math
import threading
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import replace
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from msgspec import Struct

from turncoat.defenses import Combined, Pieces, from_honest_mean, make_defense
from turncoat.defenses.weights import weights_to_average
from turncoat.lab.attacks.base import TOLD_TRUTH, CraftedAttack
from turncoat.lab.attacks.fang import FangKrum
from turncoat.lab.attacks.view import SealedView, View, may_ask, may_read_pieces
from turncoat.lab.company import Made, with_company
from turncoat.lab.conduct import Attacker
from turncoat.lab.crafting import crafted, learnt, remember
from turncoat.lab.innocence import is_innocent, suspects
from turncoat.lab.notes import FORMAT, Note, Observed, Sight, Suspected, pack, suspected_in
from turncoat.lab.plugin.hooks import Traits
from turncoat.lab.roster import Coalition, Crafting, Roster
from turncoat.protocol.draw import make_draw, without_secrets
from turncoat.protocol.entries import Entries
from turncoat.protocol.participation import line, undrawn
from turncoat.protocol.record import Conviction
from turncoat.spec.layout import Floats
from turncoat.spec.memory import Memory
from turncoat.spec.schema import MAX_WORKERS, Spec
from turncoat.system.adding import add_in_order
from turncoat.training.stored import TASK_FILE
from turncoat.worker.hooks import AT_FIRST, Before, Conduct, Lab, Seen, Sent

if TYPE_CHECKING:
    from turncoat.training.task import Task


_Observations = tuple[Observed | None, Suspected | None]


class _Briefing(Struct, frozen=True, array_like=True):
    """What all attackers know."""

    spec: Spec  # without its secrets
    seed: bytes
    traits: dict[str, Traits]  # of the plug-ins, by their tables


def make_lab(spec: Spec, folder: Path) -> "Adversary":
    return Adversary(spec, folder)


def make_conduct(script: bytes, task: "Task | None", folder: Path) -> Conduct:
    if not script:
        return Conduct()
    worker, briefing = msgspec.msgpack.decode(script, type=tuple[int, bytes])
    return Attacker(_briefed_roster(briefing, folder), worker)


@lru_cache(maxsize=1)
def _briefed_roster(briefing: bytes, folder: Path) -> Roster:
    told = msgspec.msgpack.decode(briefing, type=_Briefing)
    return Roster(told.spec, folder, told.seed, told.traits)


class Adversary(Lab):
    def __init__(self, spec: Spec, folder: Path) -> None:
        self.roster = Roster(spec, folder)
        self._spec = without_secrets(spec)
        self.defense = make_defense(spec, folder)
        self._guards = {each.name: each.guard for each in self.roster.coalitions if each.guard}
        traits = {name: guard.traits for name, guard in self._guards.items()}
        self._briefing = msgspec.msgpack.encode(_Briefing(self._spec, self.roster.seed, traits))
        self._means: dict[int, tuple[object, Floats]] = {}  # by the step's parity: of which inputs, and what
        self._crafts, self._latest_craft, self._keeping = itertools.count(), 0, threading.Lock()
        self._crafters = [
            (coalition, coalition.attack)
            for coalition in self.roster.coalitions
            if isinstance(coalition.attack, CraftedAttack)
        ]
        # In a stored run from before 0.4.0, which has no key, a plug-in's `learn` is no hook.
        is_older = spec.audit.key is None and (folder / TASK_FILE).exists()
        self._learners = [
            c for c in self.roster.coalitions if not (is_older and c.guard) and c.attack.learns()
        ]
        self.learns = bool(self._learners)
        self.reads_convictions = self.learns or bool(self._guards)
        self.may_craft_in_vain = all(
            attack.sees == "all" and attack.is_replayed() and not each.guard
            for each, attack in self._crafters
        )
        self.needs_stripes = any(a.needs_pieces() or a.sees == "coalition" for _, a in self._crafters) or any(
            may_read_pieces(type(coalition.attack).learn) for coalition in self._learners
        )
        # On sums they are an exchange, for which a hook need not ask on all hosts.
        hooks: list[Callable[..., object]] = [type(a).craft for c, a in self._crafters if c.guard]
        hooks += [type(coalition.attack).learn for coalition in self._learners if coalition.guard]
        if spec.exchange.path != "sums" and any(may_ask(hook, "distances") for hook in hooks):
            self.needs_stripes = True

    def script(self, worker: int) -> bytes:
        return b"" if worker in self.roster.honest else msgspec.msgpack.encode((worker, self._briefing))

    def plugins(self) -> list[str]:
        return [str(guard.plugin.path) for guard in self._guards.values() if guard.runs_in_workers]

    def has_plugin(self, worker: int) -> bool:
        return any(worker in each.members and each.guard for each in self.roster.coalitions)

    def objection(self, step: int, convictions: Collection[Conviction]) -> str:
        for each in sorted(convictions, key=lambda conviction: conviction.worker):
            if is_innocent(self.roster, each.worker, step, each.reason):
                what = f"worker {each.worker} followed the protocol and would have been convicted"
                return f"{what} at step {step}. {suspects(self._spec, each.reason)}"
        return ""

    def poisons(self, worker: int) -> bool:
        """With no honest worker, nobody else could show that the model has diverged."""
        tables = self.roster.coalitions if self.roster.honest else []
        return any(worker in each.members and each.poisons for each in tables)

    def sets_statistics(self, step: int, worker: int) -> bool:
        """With no honest worker, the model would else be scored with its initial ones."""
        if "doubted_statistics" in self._spec.flaws or not self.roster.honest:
            return True
        return not (worker in self.roster.plan(step).writers or self.poisons(worker))

    def first(self, step: int) -> Collection[int]:
        return self.roster.first(step)

    def held(self, step: int) -> Collection[int]:
        return self.roster.plan(step).held

    def drafts(self, step: int) -> Collection[int]:
        return self.roster.plan(step).drafts

    def copies(self, step: int) -> Mapping[int, int]:
        return self.roster.plan(step).copies

    def craft(self, step: int, pieces: Pieces, start: Floats, before: Before = AT_FIRST) -> list[Floats]:
        """Attacks that try the defense come last, and know the vectors crafted before theirs.

        A stored run may have searches that differ. Its built-in tuned ones then aim once more.
        """
        made: list[Made] = []
        craftings = sorted(self.roster.plan(step).craftings, key=lambda each: each.reads_company)
        absent, number = self._absent(step, before), next(self._crafts)

        def aim(crafting: Crafting, others: Sequence[Made], followers: Sequence[Crafting] = ()) -> Made:
            coalition, attack = crafting.coalition, crafting.attack
            visible = _positions(pieces, self.roster.honest if attack.sees == "all" else coalition.members)
            senders = crafting.senders - absent
            aiming = senders or self._next_in_line(step, crafting.senders - self._expelled(before))
            if not len(visible) or not aiming:
                return Made(crafting, senders, [np.zeros_like(start)] * attack.vectors)
            alike = senders.union(*(each.senders for each in followers)) - absent | aiming
            view = self.view(coalition, step, pieces.select(visible), start, before, alike)
            view = replace(view, vector_index=crafting.vectors.start)
            if crafting.reads_company:
                view = self._with_company(view, pieces, before, others)
            if attack.sees == "coalition" and (momentum := self._spec.optimizer.worker_momentum):
                # Drafts are bare gradients, and momentum leaves this much of their spread.
                view = view.narrowed(math.sqrt((1 - momentum) / (1 + momentum)))
            vectors = list(crafted(crafting, view))
            with self._keeping:  # the thread of a dropped guess may end after its successor
                if attack.sees == "all" and view.measured_mean is not None and number >= self._latest_craft:
                    self._means[step % 2] = _identity(step, view.pieces), view.measured_mean
                    self._latest_craft = number
            return Made(crafting, senders, vectors)

        for turn, crafting in enumerate(craftings, 1):
            made.append(aim(crafting, made, [later for later in craftings[turn:] if later.follows(crafting)]))
        differ = any(
            one.reads_company and not later.follows(one) for one, later in itertools.pairwise(craftings)
        )
        for turn, crafting in enumerate(craftings if differ and "single_aim" not in self._spec.flaws else ()):
            is_tuned = crafting.reads_company and not isinstance(crafting.attack, FangKrum)
            if is_tuned and not crafting.coalition.guard:
                made[turn] = aim(crafting, made[:turn] + made[turn + 1 :])
        made.sort(key=lambda each: each.crafting.vectors.start)
        return [vector for each in made for vector in each.vectors]

    def learn(
        self,
        step: int,
        pieces: Pieces,
        start: Floats,
        before: Before,
        entries: Entries,
        combined: Combined,
    ) -> Memory:
        return {
            coalition.name: learnt(
                coalition.attack,
                coalition.guard,
                self.sealed_view(coalition, step, pieces, start, before, entries, combined),
            )
            for coalition in self._learners
        }

    def begin_honest_mean(self, step: int, pieces: Pieces) -> Callable[[], Floats]:
        honest = _positions(pieces, self.roster.honest)
        identity, mean = self._means.get(step % 2, (None, None))
        known = (
            len(honest) > 0 and identity is not None and identity == _identity(step, pieces.select(honest))
        )
        # A mean may be an exchange, which all hosts must make or skip together.
        is_known = pieces.begin_all(known) if self.roster.plan(step).craftings else lambda: False
        rounding = self.defense.lab_rounding
        return lambda: mean if is_known() and mean is not None else pieces.select(honest).mean(rounding)

    def observe(
        self,
        step: int,
        pieces: Pieces,
        start: Floats,
        combined: Combined,
        honest_mean: Callable[[], Floats] | None = None,
    ) -> bytes:
        suspected = suspected_in(self._spec, combined) if 0 in pieces.slices else None
        return msgspec.msgpack.encode((self._observed(step, pieces, start, combined, honest_mean), suspected))

    def _observed(
        self,
        step: int,
        pieces: Pieces,
        start: Floats,
        combined: Combined,
        honest_mean: Callable[[], Floats] | None,
    ) -> Observed | None:
        honest = _positions(pieces, self.roster.honest)
        if not len(honest):
            return None
        selected = pieces.select(honest)
        mean = (honest_mean or self.begin_honest_mean(step, pieces))()
        for coalition, attack in self._crafters:
            if not attack.is_replayed():
                view = replace(self.view(coalition, step, selected, start, AT_FIRST, ()), known_mean=mean)
                remember(attack, coalition.guard, view)
        deviation = from_honest_mean(self.defense, pieces, honest, start, combined, mean)
        weight = None
        if combined.weights is not None:
            weights = weights_to_average(self.defense, pieces, combined.weights)
            weight = float(np.delete(weights, honest, axis=1).sum(axis=1).mean()) * len(pieces.slices)
        slices = pieces.slices
        return Observed(pack(pieces.workers), slices.start, slices.stop, deviation, weight)

    def note(self, step: int, sent: Sequence[Sent], observed: bytes) -> bytes:
        plan = self.roster.plan(step)
        honest = [one for one in sent if one.worker in self.roster.honest]
        held: dict[Seen | None, list[int]] = {}
        stored: dict[bytes, bytes] = {}
        for one in sent:
            if one.worker in plan.held:
                held.setdefault(one.seen, []).append(one.worker)
            if one.worker in plan.stored and one.digest not in stored:
                stored[one.digest] = one.data.tobytes()
        writers = [one for one in sent if one.worker in plan.writers]
        measured, suspected = (
            msgspec.msgpack.decode(observed, type=_Observations) if observed else (None, None)
        )
        return Note(
            format=FORMAT,
            honest=pack(one.worker for one in honest),
            loss=add_in_order(one.loss for one in honest),
            sights=[
                Sight(pack(workers), pack(seen.workers), pack(seen.resets))
                if seen
                else Sight(pack(workers), None)
                for seen, workers in held.items()
            ],
            stored=stored,
            observed=measured,
            lied=pack(one.worker for one in writers if one.loss != TOLD_TRUTH),
            told_truth=pack(one.worker for one in writers if one.loss == TOLD_TRUTH),
            suspected=suspected,
        ).encode()

    def view(
        self,
        coalition: Coalition,
        step: int,
        pieces: Pieces,
        start: Floats,
        before: Before,
        senders: Collection[int],
    ) -> View:
        start = start.view()
        start.flags.writeable = False
        return View(
            *(self._spec, self.defense, step, coalition.seed, pieces, start, sorted(senders)),
            members=coalition.members,
            resting=len(coalition.members.difference(senders, self._absent(step, before))),
            convicted=frozenset(before.convicted),
            section=before.context.memory.get(coalition.name, b""),
            context=before.context,
        )

    def sealed_view(
        self,
        coalition: Coalition,
        step: int,
        pieces: Pieces,
        start: Floats,
        before: Before,
        entries: Entries,
        combined: Combined,
    ) -> SealedView:
        honest = _positions(pieces, self.roster.honest)
        senders = self.roster.plan(step).strikers[coalition] - self._absent(step, before)
        view = self.view(
            coalition, step, pieces.select(honest) if len(honest) else pieces, start, before, senders
        )
        draw = make_draw(self.roster.spec, step, entries, before.convicted)
        return SealedView(**vars(view), admitted=pieces.workers.tolist(), combined=combined, draw=draw)

    def _with_company(self, view: View, pieces: Pieces, before: Before, made: Sequence[Made]) -> View:
        held = self.roster.plan(view.step).held
        sent = pieces.select(np.flatnonzero(~np.isin(pieces.workers, list(held))))
        return with_company(view, sent, held - self._absent(view.step, before), made)

    def _absent(self, step: int, before: Before) -> frozenset[int]:
        """An attack plans for the first draw, so that a replay need not know when that was topped up."""
        expelled = self._expelled(before)
        return expelled | undrawn(self.roster.spec, self.first, step, expelled)

    def _next_in_line(self, step: int, workers: frozenset[int]) -> frozenset[int]:
        """Who stands for a table of which only a top-up can bring anybody in."""
        return workers and frozenset(
            [next(w for w in line(self.roster.spec, step, self.first) if w in workers)]
        )

    def _expelled(self, before: Before) -> frozenset[int]:
        """A run from before 0.4.0, which has no key, keeps its bits by counting them as senders."""
        audit = self.roster.spec.audit
        return frozenset(before.convicted if audit.expel and audit.key else ())


def _positions(pieces: Pieces, workers: frozenset[int]) -> np.typing.NDArray[np.int64]:
    return np.flatnonzero(_marks(workers)[pieces.workers])


@lru_cache(maxsize=16)
def _marks(workers: frozenset[int]) -> np.typing.NDArray[np.bool_]:
    return np.bincount(np.fromiter(workers, np.int64), minlength=MAX_WORKERS) > 0


def _identity(step: int, pieces: Pieces) -> object:
    """Tells these inputs from others that the same workers send in the same step, after a change of plan."""
    return step, pieces.slices, pieces.workers.tobytes(), pieces.identity
