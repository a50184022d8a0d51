"""Calls the hooks that run on all hosts at once, `craft` and `learn`, and checks a plug-in's results.

Built-in code works on its host's slices, and a researcher's is shown all. A hook may make exchanges, so hosts
agree on whether to call it a second time.
"""

import numpy as np

from turncoat.lab.attacks.base import Attack, CraftedAttack
from turncoat.lab.attacks.encoded import stand_in
from turncoat.lab.attacks.view import SealedView, View
from turncoat.lab.plugin import hooks
from turncoat.lab.plugin.guard import Guard
from turncoat.lab.plugin.whole import Whole, is_alone
from turncoat.protocol.statements import hash_of
from turncoat.spec.layout import Floats


def crafted(attack: CraftedAttack, guard: Guard | None, view: View) -> Floats:
    """(vectors, S, width). Values that overflow make a malformed input, which is the attacker's loss."""
    shape = attack.vectors, *view.start.shape
    if guard is None:
        with np.errstate(over="ignore", invalid="ignore"):
            return np.asarray(attack.craft(view), np.float32).reshape(shape)
    if guard.inherits("craft"):
        vectors = hooks.checked_craft(attack, guard.name, view)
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
    return vectors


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
