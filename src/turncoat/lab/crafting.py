"""Calls the hooks that run on all hosts at once, `craft` and `learn`, and checks a plug-in's results.

Built-in code works on its host's slices, and a researcher's is shown all. A hook may make exchanges, so hosts
agree on whether to call it a second time.
"""

from dataclasses import replace

import numpy as np

from turncoat.defenses import squared_distance
from turncoat.lab.attacks.base import Attack, CraftedAttack
from turncoat.lab.attacks.encoded import stand_in
from turncoat.lab.attacks.view import SealedView, View, squared_lengths
from turncoat.lab.plugin import hooks
from turncoat.lab.plugin.guard import Guard
from turncoat.lab.plugin.whole import Whole, is_alone
from turncoat.lab.roster import Crafting
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Floats

LEAST_SHIFT = 1e-5  # of a vector's length. Less is the work of rounding


def crafted(crafting: Crafting, view: View) -> Floats:
    """(vectors, S, width). Values that overflow make a malformed input, which is the attacker's loss."""
    attack, guard = crafting.attack, crafting.coalition.guard
    shape = attack.vectors, *view.start.shape
    if not crafting.may_decline:
        with np.errstate(over="ignore", invalid="ignore"):
            return np.asarray(attack.craft(view), np.float32).reshape(shape)
    if is_lone := crafting.declines_alone and view.count == 1:
        view = replace(view, known_mean=view.input(0))  # without the rounding of sums
    if guard is None or guard.inherits("craft"):
        vectors = hooks.checked_craft(attack, crafting.coalition.table.name, view)
        overflows = _is_anywhere(view, vectors is not None and not np.isfinite(vectors).all())
    else:
        whole = Whole(guard, view, hooks.craft)
        vectors = whole.call(guard.name)
        if _is_anywhere(view, guard.is_due(vectors is None) or guard.drew or is_alone(view)):
            guard.repeat(lambda anew: _digest(whole.call(guard.name, anew=anew)), _digest(vectors))
        overflows = vectors is not None and not np.isfinite(vectors).all()
        vectors = None if vectors is None else vectors[:, view.slices.start : view.slices.stop]
    if vectors is None or overflows:
        return stand_in(view.slices, shape, declined=vectors is None)
    if is_lone and _is_unshifted(view, vectors):
        return stand_in(view.slices, shape, declined=True)
    return vectors


def _is_unshifted(view: View, vectors: Floats) -> bool:
    shifts = sum(squared_distance(vector, view.mean) for vector in vectors)
    shift, length = view.total(np.column_stack([shifts, squared_lengths(view.mean)]))
    return bool(shift <= LEAST_SHIFT**2 * length)


def learnt(attack: Attack, guard: Guard | None, view: SealedView) -> bytes:
    """The attack's state after this seal, as its section of the run's memory."""
    if guard is None or guard.inherits("learn"):
        return hooks.new_section(attack, view)
    whole = Whole(guard, view, hooks.learn)
    section: bytes = whole.call()
    if _is_anywhere(view, guard.is_due("learn") or guard.drew or is_alone(view)):
        guard.repeat(lambda anew: whole.call(anew=anew), section)
    return section


def remember(attack: CraftedAttack, guard: Guard | None, view: View) -> None:
    if guard is None or guard.inherits("craft"):
        attack.remember(view)
    else:
        Whole(guard, view, hooks.remember).call()


def _digest(vectors: Floats | None) -> bytes:
    return b"" if vectors is None else hash_of(vectors)


def _is_anywhere(view: View, fact: bool) -> bool:
    """Whether it holds on any host."""
    return bool(view.total(np.full((len(view.slices), 1), fact, np.float64))[0])
