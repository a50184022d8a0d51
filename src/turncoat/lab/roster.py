"""Who attacks, and who strikes in a step. Both follow from the spec alone.

A worker in several tables makes each kind of statement as the first striking table that touches that kind
would. Every worker in no table is honest, and only those count as honest in any measurement.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property, lru_cache, partial
from itertools import permutations
from pathlib import Path
from typing import Any, get_args

import numpy as np

from turncoat.lab.attacks import make_attack
from turncoat.lab.attacks.backdoors import Dba, Neurotoxin
from turncoat.lab.attacks.base import Attack, Batch, CraftedAttack, Tamper, Turn
from turncoat.lab.attacks.copies import Mimic
from turncoat.lab.attacks.noise import fractions, stratified
from turncoat.lab.attacks.poison import Backdoor, LabelFlip, flatten, triggered
from turncoat.lab.attacks.solo import Rush
from turncoat.lab.attacks.view import asked_of_view, may_ask
from turncoat.lab.plugin.guard import Guard
from turncoat.lab.plugin.hooks import Traits
from turncoat.lab.plugin.triggers import check_trigger
from turncoat.protocol.draw import shuffled, without_secrets
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.statements import Kind
from turncoat.spec import SpecError
from turncoat.spec.flaws import names_no_images
from turncoat.spec.memory import Buffer
from turncoat.spec.schema import AttackSpec, Spec
from turncoat.spec.seeds import derive
from turncoat.training.data.changed_rows import ChangedRows
from turncoat.training.randomness import seeded
from turncoat.training.stored import Form


@dataclass(frozen=True, eq=False)
class Coalition:
    """One attack table, with its workers."""

    table: AttackSpec
    attack: Attack
    members: frozenset[int]
    seed: bytes
    guard: Guard | None  # for a plug-in
    name: str  # of its table in the spec, and of its section in the run's memory
    spec: Spec

    @property
    def flaws(self) -> list[str]:
        return self.spec.flaws

    @property
    def poisons(self) -> bool:
        """A `poison` beside a hook for the input is that hook's helper."""
        attack = self.attack
        has_hook = attack.overrides("poison") and not attack.touches("input")
        return attack.poisons() or (has_hook and "uncalled_poison" not in self.flaws)

    @property
    def is_idle(self) -> bool:
        """Whether its workers do just what honest ones do."""
        attack = self.attack
        return not (self.poisons or attack.overrides("speak") or any(map(attack.touches, get_args(Kind))))

    @property
    def is_scheduled(self) -> bool:
        """Whether any of its workers rests in any step."""
        table, attack = self.table, self.attack
        always = (table.from_step, table.to_step, table.chance, attack.strikers) == (1, None, 1, None)
        return not always or attack.burst < attack.period

    def strikers(self, step: int) -> frozenset[int]:
        table, attack = self.table, self.attack
        elapsed = step - table.from_step
        if elapsed < 0 or step > (table.to_step or step) or elapsed % attack.period >= attack.burst:
            return frozenset()
        if attack.strikers is None and table.chance == 1:
            return self.members
        seed = derive(self.seed, "strikers", step)
        chosen = shuffled(self.members, seed, "order")
        how_many, for_all, *tosses = fractions(seed, len(chosen) + 2)
        if attack.strikers is not None:
            fewest, most = attack.strikers if isinstance(attack.strikers, list) else [attack.strikers] * 2
            chosen = chosen[: fewest + int(how_many * (most - fewest + 1))]
        if attack.in_unison:
            return frozenset(chosen if for_all < table.chance else ())
        return frozenset(worker for worker, toss in zip(chosen, tosses, strict=False) if toss < table.chance)

    def attack_of(self, worker: int) -> Attack:
        if isinstance(self.attack, Dba):
            return self.attack.dealt(sorted(self.members).index(worker), len(self.members))
        return self.attack

    def turn(self, step: int, worker: int, section: Buffer | None = None) -> Turn:
        seed, table = derive(self.seed, "turn", step, worker), self.spec.worker
        return Turn(
            step, worker, seed, section, self.flaws, table.local_steps > 1 or bool(table.local_epochs)
        )


@dataclass(frozen=True)
class Crafting:
    """A coalition for which the lab crafts in a step."""

    coalition: Coalition
    attack: CraftedAttack
    senders: frozenset[int]
    vectors: slice  # its place among the step's crafted vectors

    @property
    def may_decline(self) -> bool:
        """Whether the lab may tell its senders to send their true inputs."""
        return bool(self.coalition.guard) or self.declines_alone

    @property
    def declines_alone(self) -> bool:
        """Whether it does so if it sees a single draft, and makes nothing else of it."""
        return self.attack.sees == "coalition" and "lone_drafts" not in self.coalition.flaws

    @property
    def computes_truth(self) -> bool:
        """Whether its senders also compute their true inputs.

        Their next drafts need the slots. And without momentum, a copy of a draft is its worker's true input.
        """
        coalition, spec = self.coalition, self.coalition.spec
        keeps_slots = (
            spec.worker.slots and self.attack.sees == "coalition" and "empty_slots" not in spec.flaws
        )
        may_copy = self.declines_alone and (coalition.guard or isinstance(self.attack, Mimic))
        return bool(keeps_slots or (may_copy and not spec.optimizer.worker_momentum))

    @property
    def only_copies(self) -> bool:
        """Whether each sender's input is the crafted one, byte for byte."""
        return self.attack.only_copies() and not self.computes_truth

    @property
    def reads_company(self) -> bool:
        """Whether it is also given the inputs of the attackers who are not held back."""
        attack, coalition = self.attack, self.coalition
        tries = attack.tries_defense() or (coalition.guard and may_ask(type(attack).craft, "try_vector"))
        return bool(tries) and attack.sees == "all" and "unseen_attackers" not in coalition.flaws

    def follows(self, earlier: "Crafting") -> bool:
        """Whether both run the same built-in search, so that the earlier one can aim for the two of them."""
        both = self, earlier
        is_same = type(self.attack).craft is type(earlier.attack).craft
        return is_same and all(each.reads_company and not each.coalition.guard for each in both)


class StrikePlan:
    """Who does what in a step in which these members of each coalition strike."""

    def __init__(self, coalitions: list[Coalition], *striking: frozenset[int]) -> None:
        self.strikers = dict(zip(coalitions, striking, strict=True))
        self.craftings: list[Crafting] = []
        self.held: frozenset[int] = frozenset()
        self.drafts: frozenset[int] = frozenset()
        self.writers: frozenset[int] = frozenset()  # whose input an attack decides
        self.stored: frozenset[int] = (
            frozenset()
        )  # whose input cannot be replayed, in a run from before 0.4.0
        for coalition, strikers in self.strikers.items():
            attack = coalition.attack
            senders = strikers - self.writers
            if not senders or not attack.touches("input"):
                continue
            self.writers |= senders
            if not attack.is_replayed():
                self.stored |= senders
            if isinstance(attack, CraftedAttack):
                first = self.craftings[-1].vectors.stop if self.craftings else 0
                self.craftings.append(
                    Crafting(coalition, attack, senders, slice(first, first + attack.vectors))
                )
                if attack.sees == "coalition":
                    self.drafts |= coalition.members
                self.held |= senders | self.drafts

    @cached_property
    def copies(self) -> dict[int, int]:
        """The crafted vector of each worker who only copies one."""
        copying = (each for each in self.craftings if each.only_copies)
        return {worker: each.vectors.start for each in copying for worker in each.senders}

    def striking(self, worker: int) -> list[Coalition]:
        return [coalition for coalition, strikers in self.strikers.items() if worker in strikers]

    def deciding(self, worker: int, kind: Kind) -> Coalition | None:
        """The coalition whose attack makes this worker's statement of this kind."""
        return next(
            (coalition for coalition in self.striking(worker) if coalition.attack.touches(kind)), None
        )


class Roster:
    """Raises SpecError for a table that cannot run. A worker passes what its host has found out."""

    def __init__(
        self, spec: Spec, folder: Path, seed: bytes | None = None, traits: Mapping[str, Traits] | None = None
    ) -> None:
        self.spec, self._folder = spec, folder
        self.seed = seed or derive(spec.seed, "attacks")
        self.coalitions: list[Coalition] = []
        free = set(range(spec.workers)).difference(*(table.ids or () for table in spec.attack))
        for index, table in enumerate(spec.attack):
            where, table_seed = f"attack.{index}", derive(self.seed, "table", index)
            guard = Guard(table, folder, where, (traits or {}).get(where), spec.flaws) if table.file else None
            attack = guard.attack if guard else make_attack(table, where)
            if names_no_images(spec) and "square_triggers" not in spec.flaws:
                flatten(attack)
            members = self._members(table, attack, sorted(free), table_seed, where)
            free -= members
            self.coalitions.append(Coalition(table, attack, members, table_seed, guard, where, spec))
        self.attackers = sorted(set(range(spec.workers)) - free)
        self.honest = frozenset(free)
        self.sharers = self.honest if spec.data.among == "honest" else frozenset()  # none means everyone
        plan_for = lru_cache(maxsize=4)(partial(StrikePlan, self.coalitions))
        self.plan = lru_cache(maxsize=4)(
            lambda step: plan_for(*[each.strikers(step) for each in self.coalitions])
        )
        for index, coalition in enumerate(self.coalitions):
            self._check(coalition, f"attack.{index}")

    @property
    def poison(self) -> Callable[[int, Any, Any, int], Batch | None] | None:
        """For one pass over the workers' shards, if any is poisoned."""
        poisons = any(coalition.poisons for coalition in self.coalitions)
        return partial(self._poison, Counter()) if poisons else None

    def reads_poison(self, step: int, worker: int) -> bool:
        """Whether its batches in this step are other than they would be without the poison."""
        return self.changed_rows is None or self.changed_rows.are_drawn(step, worker)

    @cached_property
    def poisoned(self) -> frozenset[int]:
        """The workers who hold data that a poison has changed."""
        holders = frozenset[int]().union(*(each.members for each in self.coalitions if each.poisons))
        return holders if (rows := self.changed_rows) is None else frozenset(filter(rows.are_held, holders))

    @cached_property
    def changed_rows(self) -> ChangedRows | None:
        """If the bundle has them. Raises `Rotten` for a file that has changed."""
        if "assumed_strikes" in self.spec.flaws or not any(c.poisons and c.members for c in self.coalitions):
            return None
        return ChangedRows(self._folder, read_manifest(self._folder)[0].files)

    @property
    def conventions(self) -> dict[str, str]:
        public = without_secrets(self.spec)
        described = {
            f"attack.{index}": coalition.attack.conventions(public, len(coalition.members))
            for index, coalition in enumerate(self.coalitions)
        }
        if (first := self._first_backdoor) and self._hides_trigger(first):
            described["scores.trigger"] = (
                f"there is no backdoor rate, since {first.name} may plant a trigger of its own. "
                "Define with_trigger(self, x, y) to name it"
            )
        return {where: text for where, text in described.items() if text}

    def strikers(self, step: int) -> list[int]:
        """The workers whose schedule says to strike, whether or not they get the occasion."""
        return sorted(frozenset().union(*self.plan(step).strikers.values()))

    def first(self, step: int) -> frozenset[int]:
        """Who goes first in the step's line."""
        if "assumed_strikes" in self.spec.flaws:  # up to 0.7.0, when `always_drawn` could only be a plug-in's
            return frozenset()
        tables = (each for each in self.coalitions if each.attack.always_drawn)
        return frozenset().union(*(self.plan(step).strikers[each] for each in tables))

    def visible(self, step: int, arrived: Iterable[int]) -> list[int]:
        """Those of the arrived inputs and drafts that crafting reads."""
        plan = self.plan(step)
        if any(crafting.reads_company for crafting in plan.craftings):
            return list(arrived)
        sees_all = any(crafting.attack.sees == "all" for crafting in plan.craftings)
        return [worker for worker in arrived if worker in plan.drafts or (sees_all and worker in self.honest)]

    def backdoor(self) -> Tamper | None:
        """What turns test data into a test of the first backdoor, whose accuracy is its success rate."""
        return partial(triggered, trigger, self.spec.flaws) if (trigger := self._trigger()) else None

    def try_trigger(self, x: Any, y: Any) -> None:
        """On some test examples, before the run."""
        if (trigger := self._trigger()) and (first := self._first_backdoor):
            triggered(trigger, (), x, y)
            marked = trigger(x.clone(), y.clone())[0]
            if (marked == marked[0]).all() and not (x == x[0]).all():
                raise SpecError(
                    first.name,
                    "the trigger makes all test examples alike, so the backdoor rate would mean nothing. "
                    "Give it a smaller size.",
                )

    def planters(self, x: Any, y: Any) -> list[int]:
        """The tables whose backdoor does to these examples what the scored one does."""

        def shown(coalition: Coalition) -> list[bytes]:
            with seeded(derive(0, "trigger")):
                return [
                    np.asarray(it).tobytes() for it in coalition.attack.with_trigger(x.clone(), y.clone())
                ]

        if not (self._trigger() and (first := self._first_backdoor)):
            return []
        return [
            index
            for index, each in enumerate(self.coalitions)
            if _has_trigger(each) and not self._hides_trigger(each)
            if each is first or shown(each) == shown(first)
        ]

    @property
    def _first_backdoor(self) -> Coalition | None:
        return next(filter(_has_trigger, self.coalitions), None)

    def _hides_trigger(self, coalition: Coalition) -> bool:
        attack = coalition.attack
        return (
            isinstance(attack, Backdoor)
            and attack.hides_trigger()
            and "built_in_trigger" not in self.spec.flaws
        )

    def _trigger(self) -> Tamper | None:
        if (first := self._first_backdoor) is None or self._hides_trigger(first):
            return None
        return first.attack.with_trigger

    def check_backdoors(self, form: Form, ignored_class: int | None = None) -> None:
        """Refuse a class, a target or a trigger that the data does not have."""
        data = self.spec.data
        is_known = self.spec.model.file is None or (data.name in ("text", "tokens") and not data.file)
        vocabulary = (form.vocabulary or form.classes) if is_known else 0
        for coalition in self.coalitions:
            if form.regression and (
                isinstance(coalition.attack, LabelFlip) or coalition is self._first_backdoor
            ):
                advice = "A plug-in's `poison` can change the targets."
                raise SpecError(coalition.name, f'needs classes, and data.task is "regression". {advice}')
            if isinstance(coalition.attack, Backdoor):
                coalition.attack.check(form.classes, coalition.name, form.tokens, vocabulary)
                if coalition.attack.target == ignored_class:
                    raise SpecError(
                        f"{coalition.name}.target", f"is {ignored_class}, which data.ignore_label leaves out."
                    )
                coalition.attack.check_size(form, coalition.name)

    def vet(self) -> None:
        """Refuse for a new run the keys that would not do what they say."""
        for one, other in permutations(filter(_searches, self.coalitions), 2):
            _check_searches(one, other)
        _check_draws([each for each in self.coalitions if each.attack.always_drawn], self.spec)
        for coalition in self.coalitions:
            table, attack = coalition.table, coalition.attack
            if table.settings.get("placement") and table.share is None and table.count is None:
                raise SpecError(f"{coalition.name}.placement", "applies only with share or count.")
            if coalition.guard and isinstance(attack, Dba | Neurotoxin):
                raise SpecError(f"{coalition.name}.file", "may extend Backdoor, but not Dba or Neurotoxin.")
            if coalition.guard and not attack.is_replayed():
                raise SpecError(
                    f"{coalition.name}.file",
                    "defines remember, whose memory a crash would lose. Define learn(self, view, state).",
                )
            if coalition.guard and (uncalled := _uncalled(coalition, coalition.guard)):
                raise SpecError(f"{coalition.name}.file", uncalled)
            if (
                isinstance(attack, Rush)
                and coalition.is_scheduled
                and not self.spec.optimizer.worker_momentum
            ):
                raise SpecError(
                    coalition.name,
                    "rush would repeat an honest input, and none is kept with optimizer.worker_momentum = 0. "
                    "Without a schedule it sends zeros from the first step.",
                )
            if isinstance(attack, Mimic) and isinstance(attack.victim, int):
                seen = len(self.honest if attack.sees == "all" else coalition.members)
                if attack.victim >= seen > 0:
                    raise SpecError(f"{coalition.name}.victim", f"is a rank, and accepts 0 to {seen - 1}.")

    def _poison(self, passed: Counter[str], worker: int, x: Any, y: Any, classes: int) -> Batch | None:
        """A backdoor's portion is of all its table's shards, so it counts the examples that it has passed."""
        poisoners = [c for c in self.coalitions if worker in c.members and c.poisons]
        clean = x, y
        for coalition in poisoners:
            guard = coalition.guard
            if isinstance(
                attack := coalition.attack_of(worker), Backdoor
            ):  # whose `poison` may need to know the place
                poison_from = partial(guard.method, "poison_from") if guard else attack.poison_from
                x, y = poison_from(passed[coalition.name], self.spec.flaws, x, y, classes)
                passed[coalition.name] += len(y)
            else:
                x, y = coalition.attack.poison(x, y, classes)
            if guard and "with_trigger" in guard.traits.own and worker == max(coalition.members):
                check_trigger(guard, *clean)
        return (x, y) if poisoners else None

    def _members(
        self, table: AttackSpec, attack: Attack, free: list[int], seed: bytes, where: str
    ) -> frozenset[int]:
        workers = self.spec.workers
        ways = {"share": table.share, "count": table.count, "ids": table.ids, "same_as": attack.same_as}
        given = [key for key, value in ways.items() if value is not None]
        if len(given) != 1:
            found = " and ".join(given) or "none"
            raise SpecError(where, f"needs exactly one of share, count, ids and same_as, and has {found}.")
        field = f"{where}.{given[0]}"
        if attack.same_as is not None:
            if attack.same_as >= len(self.coalitions):
                raise SpecError(field, "accepts the number of an earlier attack table, counting from 0.")
            return self.coalitions[attack.same_as].members
        if table.ids is not None:
            if max(table.ids, default=0) >= workers:
                raise SpecError(field, f"accepts workers 0 to {workers - 1}, not {max(table.ids)}.")
            return frozenset(table.ids)
        count = table.count or int((table.share or 0) * workers + 0.5)
        if table.share and not count:
            raise SpecError(field, f"{table.share:g} of {workers} workers rounds to nobody.")
        if count > len(free):
            raise SpecError(field, f"asks for {count} workers, and {len(free)} of {workers} are free.")
        if attack.placement == "together":
            return frozenset(free[:count])
        # Not at a fixed stride, which some way of dealing workers to machines would gather in one place.
        return frozenset(free[index] for index in stratified(seed, len(free), count))

    def _check(self, coalition: Coalition, where: str) -> None:
        table, attack = coalition.table, coalition.attack
        if table.to_step is not None and table.to_step < table.from_step:
            raise SpecError(f"{where}.to_step", f"is before from_step ({table.from_step}).")
        if self.spec.exchange.late == "wait" and attack.withholds():
            advice = 'so it needs exchange.late = "drop"'
            raise SpecError(where, f'"{table.name}" leaves requests unanswered, {advice}.')
        if coalition.poisons and coalition.is_scheduled:
            raise SpecError(where, 'data is poisoned before step 1 and takes no schedule. Use via = "input".')
        if isinstance(attack, CraftedAttack) and attack.sees == "all" and not self.honest:
            raise SpecError(
                where, 'there is no honest worker to see. Use fewer attackers or sees = "coalition".'
            )


def _has_trigger(coalition: Coalition) -> bool:
    is_named = coalition.attack.overrides("with_trigger") and "built_in_trigger" not in coalition.flaws
    return is_named or isinstance(coalition.attack, Backdoor)


def _check_draws(tables: list[Coalition], spec: Spec) -> None:
    """The most are at work in a step in which one of them begins."""
    drawn, most_of_all = spec.drawn, 0
    for one in tables:
        step = one.table.from_step
        together = [it for it in tables if it.table.from_step <= step <= (it.table.to_step or step)]
        most = sum(min(len(it.members), _most(it.attack.strikers or len(it.members))) for it in together)
        if (most := min(most, len(frozenset().union(*(it.members for it in together))))) > drawn:
            raise SpecError(
                f"{one.name}.always_drawn",
                f"asks for up to {most} of the {drawn} places in a draw. "
                "Say how many strike in a step, such as:\n  strikers = 1",
            )
        most_of_all = max(most_of_all, most)
    if tables and spec.is_partial and spec.defense.f == "attackers":
        reason = "would count the attackers as if they were drawn at random, and some are always_drawn"
        raise SpecError("defense.f", f"{reason}. Give their number in a draw, such as:\n  f = {most_of_all}")


def _most(strikers: int | list[int]) -> int:
    return strikers[-1] if isinstance(strikers, list) else strikers


def _searches(coalition: Coalition) -> bool:
    """Whether its vector is sure to depend on what other attackers send."""
    attack = coalition.attack
    return (
        isinstance(attack, CraftedAttack)
        and attack.sees == "all"
        and (attack.tries_defense() or "try_vector" in (asked_of_view(type(attack).craft) or ()))
    )


def _check_searches(one: Coalition, other: Coalition) -> None:
    """Two that aim in turns find only a local peak. Tables with the same built-in search aim as one."""
    key = next((key for key in ("z", "factor") if getattr(one.attack, key, None) == "tuned"), None)
    is_same = not (one.guard or other.guard) and getattr(other.attack, key or "", None) == "tuned"
    tables = one.table, other.table
    overlap = max(it.from_step for it in tables) <= min(it.to_step or math.inf for it in tables)
    if key and overlap and not is_same:
        raise SpecError(
            f"{one.name}.{key}",
            f'cannot be "tuned" in steps in which {other.name} ({other.table.name}) searches too: each would '
            f"miss its best value. Give it a number, such as {key} = 1.5, or set from_step and to_step so "
            "that they take turns.",
        )


def _uncalled(coalition: Coalition, guard: Guard) -> str:
    """What is wrong with a plug-in whose code would never run."""
    attack = coalition.attack
    if "craft" in guard.traits.own and not attack.touches("input"):
        return "defines craft, which is called only on a subclass of CraftedAttack."
    own = sorted(guard.traits.own.difference(dir(Attack)))
    if own and coalition.is_idle and not attack.learns():
        return f"defines {', '.join(own)}, but none of write_input, audit, own, speak and poison."
    return ""
