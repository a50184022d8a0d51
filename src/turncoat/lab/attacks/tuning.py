"""Finds the shift that moves the deployed defense farthest from the honest mean.

A coarse grid over both signs comes first, because the damage has several peaks. Then the gaps beside the best
points are subdivided, because a peak is often the edge at which a defense starts to reject. Each try runs the
real defense on a sample: a few slices, or a miniature if the defense acts on whole vectors. A batch of tries
goes through the defense in one call, as if they were slices of one vector. A try is rounded as it would be
if sent, wherever the sample has whole slices, because rounding can carry it over such an edge.

A sample misplaces the many narrow peaks of some rules, and a plug-in may be one. So there every try is
on the whole vectors. Those tries start from the defense's state, which fits no sample. If a plug-in has
any, the best shifts are tried again from the state that they would leave.

DnC and bucketing draw anew for each try, and the best single try is only the luckiest. Against them the
shifts race: each is tried under several draws, and the half with the most harm on average goes on.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import cache, partial
from itertools import count, pairwise
from pathlib import Path

import numpy as np
from msgspec import structs

from turncoat.defenses import (
    Context,
    Defense,
    LocalPieces,
    combine,
    make_defense,
    plugin_files_of,
    squared_distance,
)
from turncoat.defenses.defense import with_scope_to_store
from turncoat.defenses.pieces import Array, Doubles, Scope
from turncoat.defenses.rules.dnc import DivideAndConquer
from turncoat.defenses.stages.mixing import Bucketing
from turncoat.kernels.codec import encode
from turncoat.kernels.parallel import parallel
from turncoat.lab.attacks.miniature import COORDINATES, Miniature, choose_length
from turncoat.lab.attacks.view import View
from turncoat.spec.layout import Floats, Layout
from turncoat.spec.memory import Memory
from turncoat.spec.schema import Encoding, Spec
from turncoat.system.floats import with_floats
from turncoat.worker.hooks import crafted_seed

SIZES = (0.25, 0.5, 1, 1.5, 2, 3, 4.5, 7, 12, 40, 1000)
GRID = (0, *SIZES, *(-size for size in SIZES))
BATCH = 8
ROUNDS = (4, 2, 1, 1, 1)  # how many of the best points share a batch of new neighbours
SAMPLED_SLICES = 4
RETREATS = (1, 0.95, 0.88, 0.8, 0.7, 0.55, 0.35, 0.15)  # shares of an estimate, tried on the whole vectors
BESIDE_STAND_INS = 0.9  # of a shift, since the true inputs move the edge at which it is rejected
JAGGED = ("caf", "signguard")  # DnC's peaks move with its own draw, which no try can know
PAST_THE_PEAK = 0.98  # of the most damage so far
BESIDE = (
    1 + 2.0**-16
)  # a try is not quite what is sent, so it gives away no draw that a defense makes from that
RACE_TRIES, WHOLE_RACE_TRIES = 32, 16  # in each round of a race
FEWEST_DRAWS = 4  # for each shift in a round
ZOOMS, ZOOM_CUTS = 2, 4  # races within the gaps beside the last winner, and the parts of each gap
STEADY = 0.01  # of the harm. A race ends once draws change it by less
FORESIGHT = 0.95  # the next step's weight beside this one's, against a plug-in that has state
FADING = 31 / 32  # the next step's inputs, as a share of these. A defense may divide by their change

Damage = Callable[[Sequence[float]], Doubles]


def strongest_shift(view: View, direction: Floats) -> float:
    """The t for which sending mean + t * direction does most harm."""
    if (shift := view.shift_from_host(direction)) is not None:
        return shift
    is_guess = view.unseen and not view.defense.weighted_mean
    return (BESIDE_STAND_INS if is_guess else 1) * _strongest(view.as_met(), direction)


def _strongest(view: View, direction: Floats) -> float:
    layout, rounds = view.pieces.layout, "unrounded_tries" not in view.spec.flaws
    find = _search_by_races if _draws(view, min(layout.size, COORDINATES)) else _search
    if view.defense.scope == "whole":
        tries, has_plugin = cache(partial(_WholeTries, view, direction)), plugin_files_of(view.spec.defense)
        has_state = view.defense.has_state and "forgetful_tries" not in view.spec.flaws
        if has_plugin and has_state:
            return find(tries().lasting_damage)
        if view.defense.knows_task:
            return find(tries().damage)
        is_exact = rounds and layout.size <= COORDINATES
        confirms = rounds and (has_state or not is_exact) and _can_confirm(view)
        may_be_jagged = view.spec.defense.name in JAGGED or has_plugin
        if confirms and may_be_jagged and "sampled_peaks" not in view.spec.flaws:
            return find(tries().damage)

        def search(small: Miniature) -> float:
            return find(_Trials(view, [small], "float32", [0] if is_exact else None).whole)

        shift = choose_length(view, direction, search, as_is=is_exact)
        return _confirmed(view, tries().damage, shift) if confirms else shift
    filled = -(-layout.size // layout.width)
    sampled = sorted({(2 * k + 1) * filled // (2 * SAMPLED_SLICES) for k in range(SAMPLED_SLICES)})
    here = [index - view.slices.start for index in sampled if index in view.slices]
    parts = [Miniature(view.rows(at), view.mean[at], direction[at], view.start[at]) for at in here]
    firsts = [view.slices[at] for at in here] if rounds else None
    trials = _Trials(view, parts, layout.encoding, firsts) if here else None
    return find(partial(_over_hosts, view, here, trials))


def copies_inputs(spec: Spec, size: int) -> bool:
    """Whether a built-in attack will try whole vectors, as far as is known without loading a plug-in."""
    tables = [
        [str(value).lower() for value in each.settings.values()] for each in spec.attack if not each.file
    ]
    tuned = [words for words in tables if "tuned" in words]
    if size <= COORDINATES or not tuned:
        return False
    if plugin_files_of(spec.defense):
        return spec.defense.scope != "slice"
    if all("coalition" in words for words in tuned):
        return False
    defense = make_defense(structs.replace(spec, defense=with_scope_to_store(spec, Path())), Path())
    return defense.scope == "whole" and _can_try(defense)


def _draws(view: View, size: int) -> bool:
    """Whether the defense draws at random, on vectors of this size."""
    rule = view.defense.rule
    samples = isinstance(rule, DivideAndConquer) and rule.coordinates < size
    return (samples or _shuffles(view.defense)) and "luckiest_draw" not in view.spec.flaws


def _shuffles(defense: Defense) -> bool:
    return any(isinstance(each, Bucketing) and each.shuffle for each in defense.stages)


def _can_try(defense: Defense) -> bool:
    """A weighted mean rejects nothing, and no attack knows the root set."""
    return not (defense.weighted_mean or defense.root_size)


def _can_confirm(view: View) -> bool:
    """A coalition does not know the others."""
    return _can_try(view.defense) and not _sees_drafts(view)


def _sees_drafts(view: View) -> bool:
    return bool(np.isin(view.senders, view.pieces.workers).any())


def _others(view: View) -> tuple[Array, Array]:
    """The workers beside the senders, and the rank of each one's input. Drafts stand for everybody else."""
    others = view.pieces.workers
    if _sees_drafts(view):
        others = np.setdiff1d(np.arange(view.spec.workers), view.senders)
        others = others[: max(1, view.spec.drawn - len(view.senders))]
    return others, np.arange(len(others)) % view.count


class _WholeTries:
    """Runs the defense on the whole inputs, from its state. The mean stands for the root set's gradient."""

    def __init__(self, view: View, direction: Floats) -> None:
        root = view.gather(view.mean) if view.defense.root_size else view.mean
        memory = {} if "forgetful_tries" in view.spec.flaws else view.context.memory
        self._context = replace(view.context, step=view.step, memory=memory, root=root.ravel)
        self._view, self._direction = replace(view, known_mean=view.mean), direction
        self._most = 0.0  # lasting harm so far
        if _sees_drafts(view):
            workers, ranks = _others(view)
            others = view.pieces.select(ranks)
            others.workers = workers
            self._view = replace(self._view, company=others)

    def damage(self, shifts: Sequence[float]) -> Doubles:
        return np.array([self._try(shift, self._context)[0] for shift in shifts])

    def lasting_damage(self, shifts: Sequence[float]) -> Doubles:
        """A shift that is accepted now may have its senders shut out from the next step on.

        That can only lessen its harm, so it is asked only of those that might be the best.
        """
        harms, context = np.sqrt(self.damage(shifts)), self._context
        for at in np.argsort(-harms, kind="stable"):
            if harms[at] <= self._most:
                break
            memory = {**context.memory, **self._try(shifts[at], context)[1]}
            then = self._try(shifts[at], replace(context, step=context.step + 1, memory=memory), FADING)[0]
            harms[at] -= FORESIGHT * max(harms[at] - math.sqrt(then), 0)
            self._most = max(self._most, harms[at])
        return np.square(harms)

    @with_floats()
    def _try(self, shift: float, context: Context, factor: float = 1) -> tuple[float, Memory]:
        """The aggregate's squared distance from the mean, and the new state. `factor` scales all inputs."""
        view, mean = self._view, self._view.mean
        pieces = view.pieces_with(mean + np.float32(shift * BESIDE) * self._direction)
        if factor != 1:
            pieces, mean = pieces.scaled(np.full((1, len(pieces)), factor)), np.float32(factor) * mean
            context = replace(context, model=lambda: np.float32(factor) * view.context.model())
        combined = combine(view.defense, pieces, view.start, context)
        return float(view.total(squared_distance(combined.aggregate, mean))) / factor**2, combined.memory


def _confirmed(view: View, damage_of: Damage, estimate: float) -> float:
    """An estimate may lie beyond what the defense accepts. Retreat from it until that does less harm."""
    best, most = estimate, -1.0
    if _draws(view, view.pieces.layout.size):
        return _race(damage_of, [share * estimate for share in RETREATS], WHOLE_RACE_TRIES, count(1))
    for shift in (share * estimate for share in RETREATS):
        [damage] = damage_of([shift])
        if damage > most:
            best, most = shift, damage
        elif damage < PAST_THE_PEAK * most:
            break
    return best


def _over_hosts(view: View, here: list[int], trials: "_Trials | None", shifts: Sequence[float]) -> Doubles:
    per_slice = np.zeros((len(view.slices), len(shifts)))
    if trials:
        per_slice[here] = trials.by_part(shifts)
    return view.total(per_slice)


def _search(damage: Damage) -> float:
    tried = dict(zip(GRID, damage(GRID), strict=True))

    def ranked() -> list[float]:
        return sorted(tried, key=lambda shift: (-tried[shift], abs(shift)))

    for peaks in ROUNDS:
        best = ranked()[:peaks]
        gaps = [(low, high) for low, high in pairwise(sorted(tried)) if low in best or high in best]
        cuts = BATCH // len(gaps) + 1
        fresh = [low + (high - low) * cut / cuts for low, high in gaps for cut in range(1, cuts)]
        tried.update(zip(fresh, damage(fresh), strict=True))
    return float(ranked()[0])


def _search_by_races(damage: Damage) -> float:
    shifts, draws = sorted(GRID), count(1)
    for _ in range(ZOOMS):
        at = shifts.index(_race(damage, shifts, RACE_TRIES, draws))
        gaps = pairwise(shifts[max(0, at - 1) : at + 2])
        shifts = sorted({float(each) for gap in gaps for each in np.linspace(*gap, ZOOM_CUTS + 1)})
    return _race(damage, shifts, RACE_TRIES, draws)


def _race(damage: Damage, shifts: Sequence[float], tries: int, draws: Iterator[int]) -> float:
    """A draw follows from the inputs' norms, so a shift meets another if it is a trifle longer."""
    left, harms = np.array(shifts), np.empty((len(shifts), 0))
    while len(left) > 1:
        factors = [1 + (BESIDE - 1) * next(draws) for _ in range(max(FEWEST_DRAWS, tries // len(left)))]
        found = np.sqrt(damage(np.outer(left, factors).ravel().tolist()))
        harms = np.hstack([harms, found.reshape(len(left), -1)])
        ranks = np.lexsort([abs(left), -harms.mean(1)])[: (len(left) + 1) // 2]
        left, harms = left[ranks], harms[ranks]
        if np.ptp(harms, 1).max() <= STEADY * harms[0].mean():
            break
    return float(left[0])


class _Trials:
    """A copy of each part for every try of a batch. All senders share the slot after the honest pieces."""

    def __init__(
        self, view: View, parts: Sequence[Miniature], encoding: Encoding, firsts: Sequence[int] | None
    ) -> None:
        """`firsts` are the slices at which the parts begin, unless those are samples."""
        self._layout, self._firsts = view.pieces.layout, firsts
        self._sent_seed = crafted_seed(view.step, view.vector_index)
        self._defense, self._seed, self._encoding, self._step = view.defense, view.seed, encoding, view.step
        self._beside = BESIDE if _shuffles(view.defense) and firsts is not None else 1
        self._parts, self._examples = len(parts), view.context.examples
        self._mean = np.stack([part.mean for part in parts] * BATCH)
        self._way = np.stack([part.way for part in parts] * BATCH)
        self._start = np.stack([part.start for part in parts] * BATCH)
        self._values = np.empty((len(self._mean), view.count + 1, self._mean.shape[1]), encoding)
        self._scales = np.empty(self._values.shape[:2], np.float32)

        def fill(first: int, end: int) -> None:
            for at in range(first, end):
                encode(parts[at % len(parts)].rows, self._scales[at, :-1], self._values[at, :-1], view.seed)

        parallel(fill, len(self._values))
        others, ranks = _others(view)
        workers = np.concatenate([others, view.senders])
        slots = np.append(ranks, [view.count] * len(view.senders))
        order = np.argsort(workers, kind="stable")
        self._workers, self._slots = workers[order], slots[order]

    def whole(self, shifts: Sequence[float]) -> Doubles:
        return self.by_part(shifts).reshape(-1)

    def by_part(self, shifts: Sequence[float]) -> Doubles:
        """(parts, shifts) squared distances of the aggregate from the honest mean."""
        batches = [self._batch(shifts[first : first + BATCH]) for first in range(0, len(shifts), BATCH)]
        return np.concatenate(batches).reshape(len(shifts), self._parts).T

    def _batch(self, shifts: Sequence[float]) -> Doubles:
        count = len(shifts) * self._parts
        values, scales, mean = self._values[:count], self._scales[:count], self._mean[:count]
        lengths = np.multiply(shifts, self._beside).astype(np.float32)
        crafted = mean + np.repeat(lengths, self._parts)[:, None] * self._way[:count]
        refused = ~np.isfinite(crafted).all(axis=1)  # no host would admit it, so it does no harm
        crafted[refused] = 0
        for at in range(count):
            row = (
                crafted[at]
                if self._firsts is None
                else self._as_sent(crafted[at], self._firsts[at % self._parts])
            )
            encode(row[None], scales[at, -1:], values[at, -1:], self._seed)
        if self._defense.whole_only:
            aggregate = np.concatenate([self._combine(slice(at, at + 1), "whole") for at in range(count)])
        else:
            aggregate = self._combine(slice(count), "slice")
        return np.where(refused, 0, squared_distance(aggregate, mean))

    def _as_sent(self, crafted: Floats, first: int) -> Floats:
        width = self._layout.width
        slices = np.pad(crafted, (0, -len(crafted) % width)).reshape(-1, width)
        scales, pieces = np.empty(len(slices), np.float32), np.empty(slices.shape, self._layout.dtype)
        encode(slices, scales, pieces, self._sent_seed, first)
        sent: Floats = pieces * np.nan_to_num(scales)[:, None]
        return sent.ravel()[: len(crafted)]

    def _combine(self, tries: slice, scope: Scope) -> Floats:
        """The mean stands in for the root set's gradient."""
        mean, values, scales = self._mean[tries], self._values[tries], self._scales[tries]
        is_exact = scope == "whole" and self._firsts is not None  # so its padding is no part of it
        size = self._layout.size if is_exact else mean.size
        layout = Layout(len(mean), size, self._encoding, group=self._layout.group)
        pieces = LocalPieces(layout, range(len(mean)), values, scales, self._slots, self._workers)
        context = Context(self._step, root=mean.ravel, has_true_slices=False, examples=self._examples)
        return combine(replace(self._defense, scope=scope), pieces, self._start[tries], context).aggregate
