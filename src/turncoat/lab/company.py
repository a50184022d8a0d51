"""The other attackers' inputs, for an attack that tries the defense before all of them are sent."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from turncoat.defenses import LocalPieces, Pieces
from turncoat.defenses.pieces import Array
from turncoat.kernels.codec import encode
from turncoat.lab.attacks import make_attack
from turncoat.lab.attacks.base import CraftedAttack
from turncoat.lab.attacks.encoded import clear_padding
from turncoat.lab.attacks.view import View
from turncoat.lab.roster import Crafting
from turncoat.spec.layout import Floats
from turncoat.spec.schema import Spec
from turncoat.worker.hooks import crafted_seed

WRITING = "write_input", "vary_crafted", "jittered"


class Made(NamedTuple):
    """What the lab has crafted for a table in this step."""

    crafting: Crafting
    senders: frozenset[int]
    vectors: Sequence[Floats]


def with_company(view: View, pieces: Pieces, held: frozenset[int], made: Sequence[Made]) -> View:
    """`pieces` are of those who have sent, and `held` are those who will."""
    company, unseen = pieces, held.difference(view.senders)
    known = [each for each in made if each.senders and _is_foreseeable(each.crafting)]
    if known and isinstance(pieces, LocalPieces):
        company, settled = _with_made(pieces, view.step, known)
        unseen -= settled
    is_more = len(company) > view.count
    return replace(view, company=company if is_more else None, unseen=sorted(unseen))


def copies_company(spec: Spec) -> bool:
    """Whether a built-in attack will try the defense beside another built-in table that crafts."""
    tables = [each for each in spec.attack if not each.file]
    if len(tables) < 2:
        return False
    attacks = [make_attack(table, f"attack.{spec.attack.index(table)}") for table in tables]
    crafters = [each for each in attacks if isinstance(each, CraftedAttack)]
    return len(crafters) > 1 and any(each.tries_defense() and each.sees == "all" for each in crafters)


def _is_foreseeable(crafting: Crafting) -> bool:
    """A plug-in's own way to write an input runs only in its workers."""
    guard = crafting.coalition.guard
    return guard is None or guard.traits.own.isdisjoint(WRITING)


def _with_made(pieces: LocalPieces, step: int, made: Sequence[Made]) -> tuple[LocalPieces, set[int]]:
    """Also says whose input is now known, if only to be malformed and so absent."""
    groups = [(each, group) for each in made for group in _sending_alike(each)]
    first = len(pieces)
    values, scales = pieces.copy_with_spare_slots(len(groups))
    handed = {each.crafting.vectors.start: _as_handed(pieces, step, each) for each in made}
    for slot, (each, group) in enumerate(groups, first):
        vectors = handed[each.crafting.vectors.start]
        if each.crafting.attack.only_copies():
            values[:, slot], scales[:, slot] = vectors[0]
        else:
            _write(pieces, step, each.crafting, group[0], vectors, (values[:, slot], scales[:, slot]))
    spoilt = pieces.whole(np.isnan(scales[:, first:]).astype(np.float64))
    slots = dict(zip(pieces.workers.tolist(), range(first), strict=True))
    settled: set[int] = set()
    for slot, ((each, group), count) in enumerate(zip(groups, spoilt.tolist(), strict=True), first):
        declines = each.crafting.may_decline and count == pieces.layout.slices
        settled.update(() if declines else group)
        slots.update({} if count else dict.fromkeys(group, slot))
    workers, rows = zip(*sorted(slots.items()), strict=True)
    return LocalPieces(pieces.layout, pieces.slices, values, scales, rows, workers, pieces.link), settled


def _sending_alike(made: Made) -> list[list[int]]:
    senders = sorted(made.senders)
    return [senders] if made.crafting.attack.only_copies() else [[worker] for worker in senders]


def _as_handed(pieces: LocalPieces, step: int, made: Made) -> list[tuple[Array, Floats]]:
    """The values and scales of each vector, as the workers get them."""
    handed = []
    for index, vector in enumerate(made.vectors, made.crafting.vectors.start):
        values, scales = np.empty(vector.shape, pieces.layout.dtype), np.empty(len(vector), np.float32)
        encode(vector, scales, values, crafted_seed(step, index), pieces.slices.start)
        handed.append((values, scales))
    return handed


def _write(
    pieces: LocalPieces,
    step: int,
    crafting: Crafting,
    worker: int,
    vectors: Sequence[tuple[Array, Floats]],
    out: tuple[Array, Floats],
) -> None:
    """The slices here of what this worker will make of the vectors."""
    turn = crafting.coalition.turn(step, worker)
    for stripe in pieces.stripes():
        part = slice(stripe.start, stripe.stop)
        slices = pieces.slices[part]
        with np.errstate(over="ignore", invalid="ignore"):
            decoded = [values[part] * scales[part, None] for values, scales in vectors]
            own = crafting.attack.vary_crafted(turn, slices, *decoded)
        clear_padding(pieces.layout, slices, own)
        encode(own, out[1][part], out[0][part], turn.seed, slices.start)
