"""Attacks that send the honest mean, moved along one direction."""

import math
from collections.abc import Collection
from statistics import NormalDist
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, field

from turncoat.defenses.local import local
from turncoat.defenses.pieces import total
from turncoat.defenses.whole import distances_of
from turncoat.kernels.combine import scale_and_add
from turncoat.lab.attacks.base import CraftedAttack, Number, Range, Size
from turncoat.lab.attacks.encoded import clear_padding
from turncoat.lab.attacks.tuning import strongest_shift
from turncoat.lab.attacks.view import View, squared_lengths
from turncoat.spec.layout import Floats
from turncoat.spec.schema import Positive, Share, Spec
from turncoat.spec.seeds import derive

Direction = Literal["deviation", "mean", "sign"]

BY_DRAW = "the standard one for each step's draw"
Z_DIGITS = 6  # hides the last bits of the platform's logarithm
FARTHEST = 16  # inputs among which Min-Max sought its diameter, in runs with that flaw


def harmful(view: View, direction: Direction) -> Floats:
    """A direction that works against training."""
    if direction == "deviation":
        return -view.deviation
    return -view.mean if direction == "mean" else -np.sign(view.mean)


def unit(view: View, vector: Floats) -> Floats:
    """A vector scaled to length 1 over all slices, unless it is zero."""
    length = math.sqrt(view.total(squared_lengths(vector)))
    return (vector / np.float64(length or 1)).astype(np.float32)


def standard_z(workers: int, attackers: int, flaws: Collection[str] = ()) -> float:
    """The largest shift at which enough honest inputs lie beyond the attackers to give them a majority.

    No shift gives one or two attackers that. They go half an input past the middle, the least that others do.
    """
    honest = max(workers - attackers, 2)
    supporters = min(max(workers // 2 + 1 - attackers, 1), honest - 1)
    passed = max(honest - supporters, 0 if "vanishing_z" in flaws else (honest + 1) / 2)
    return round(NormalDist().inv_cdf(passed / honest), Z_DIGITS)


def _auto_z(view: View) -> float:
    spec = view.spec
    drawn = len(view.senders) + view.resting * ("z_of_strikers" not in spec.flaws)
    return standard_z(spec.drawn, drawn if spec.is_partial else view.coalition_size, spec.flaws)


class Alie(CraftedAttack, kw_only=True):
    """A Little Is Enough: the mean minus `z` deviations, in each coordinate."""

    z: Number | Literal["auto", "tuned"] = "auto"

    def needs_pieces(self) -> bool:
        return self.z == "tuned"

    def tries_defense(self) -> bool:
        return self.z == "tuned"

    def conventions(self, spec: Spec, attackers: int) -> str:
        auto = BY_DRAW if spec.is_partial else standard_z(spec.workers, attackers, spec.flaws)
        z = auto if self.z == "auto" else self.z
        return f"mean - z * sample deviation, with z = {z}"

    def craft(self, view: View) -> Floats:
        if self.z == "tuned":
            z = -strongest_shift(view, view.deviation)
        else:
            z = _auto_z(view) if self.z == "auto" else self.z
        return scale_and_add(-z, view.deviation.ravel(), view.mean.ravel()).reshape(view.start.shape)


class Sleeper(Alie, kw_only=True):
    """ALIE by a few at a time. The default shift is as long as an honest input's own."""

    z: Number | Literal["auto", "tuned"] = 1.0
    strikers: Positive | Range | None = field(default_factory=lambda: [1, 4])


class Ipm(CraftedAttack, kw_only=True):
    """Inner product manipulation: the mean times minus `factor`."""

    factor: Number | Literal["tuned"] = 2.0

    def needs_pieces(self) -> bool:
        return self.factor == "tuned"

    def tries_defense(self) -> bool:
        return self.factor == "tuned"

    def conventions(self, spec: Spec, attackers: int) -> str:
        return f"-factor * mean, with factor = {self.factor}"

    def craft(self, view: View) -> Floats:
        factor = -1 - strongest_shift(view, view.mean) if self.factor == "tuned" else self.factor
        return view.mean * np.float32(-factor)


class MinSum(CraftedAttack, kw_only=True):
    """The longest shift whose sum of squared distances to the honest inputs is within theirs.

    That sum grows with the distance from the mean alone, so the shift is as long as the farthest input's.
    """

    direction: Direction = "deviation"

    def needs_pieces(self) -> bool:
        return False

    def craft(self, view: View) -> Floats:
        length = math.sqrt(view.total(view.distances(view.mean)).max())
        return view.mean + np.float32(length) * unit(view, harmful(view, self.direction))


class MinMax(CraftedAttack, kw_only=True):
    """The longest shift that is no farther from any honest input than two honest inputs are from each other.

    Each input limits the length by a quadratic, whose terms two passes over the inputs give.
    """

    direction: Direction = "deviation"

    def craft(self, view: View) -> Floats:
        from_mean = view.total(view.distances(view.mean))
        reach = math.sqrt(from_mean.max())
        if not reach:
            return view.mean
        probe = np.float32(reach) * unit(view, harmful(view, self.direction))
        from_probe = view.total(view.distances(view.mean + probe))
        pieces = local(view.pieces)
        if "sampled_diameter" in view.spec.flaws:
            pieces = pieces.select(np.sort(np.argsort(-from_mean, kind="stable")[:FARTHEST]))
        diameter = distances_of(pieces).max()
        # With the shift t * probe, an input's squared distance is from_mean + 2 * slope * t + (reach * t)².
        square = reach * reach
        slopes = (from_probe - from_mean - square) / 2
        roots = (np.sqrt(slopes * slopes + square * np.maximum(diameter - from_mean, 0)) - slopes) / square
        return view.mean + np.float32(roots.min()) * probe


class Center(CraftedAttack, kw_only=True):
    """Aims at centered clipping: starts from the last aggregate, and goes as far as is not clipped."""

    direction: Literal["away", "deviation", "mean", "sign"] = "away"  # "away" is from the honest mean
    reach: Size = 1.0  # in clipping radii

    def needs_pieces(self) -> bool:
        return False

    def craft(self, view: View) -> Floats:
        way = view.start - view.mean if self.direction == "away" else harmful(view, self.direction)
        radius = getattr(view.defense.rule, "radius", None)
        is_sliced = view.defense.scope == "slice" and "center_by_slices" in view.spec.flaws
        if not (view.defense.by_slices or is_sliced):
            if not isinstance(radius, int | float):
                radius = math.sqrt(np.median(view.total(view.distances(view.start))))
            return view.start + np.float32(self.reach * radius) * unit(view, way)
        if not isinstance(radius, int | float):
            radius = np.sqrt(np.median(view.distances(view.start), axis=1))
        lengths = np.sqrt(squared_lengths(way))
        factors = self.reach * radius / np.where(lengths > 0, lengths, 1)
        crafted: Floats = view.start + (way * factors[:, None]).astype(np.float32)
        return crafted


class Rop(CraftedAttack, kw_only=True):
    """Relocated orthogonal perturbation, from Özfatura et al., "Byzantines can also Learn from History".

    Centered clipping accepts whatever lies near the last aggregate. So the attack starts there, and steps
    aside, at an angle to a mix of that aggregate and the honest mean.
    """

    z: Size | Literal["auto"] = "auto"  # the length of the step aside
    relocation: Share = 1.0  # the last aggregate's part in the starting point; the rest is the mean
    reference: Share = 0.9  # its part in the direction from which the angle counts
    angle: Annotated[float, Meta(ge=0, le=360)] = 270.0  # degrees

    def needs_pieces(self) -> bool:
        return False

    def conventions(self, spec: Spec, attackers: int) -> str:
        auto = BY_DRAW if spec.is_partial else f"{standard_z(spec.workers, attackers, spec.flaws):g}"
        length = auto if self.z == "auto" else f"{self.z:g}"
        return f"a step of length {length}, from the vector of ones made orthogonal"

    def craft(self, view: View) -> Floats:
        def mixed(share: float) -> Floats:
            return np.float32(share) * view.start + np.float32(1 - share) * view.mean

        along, ones = unit(view, mixed(self.reference)), np.ones_like(view.start)
        clear_padding(view.pieces.layout, view.slices, ones)
        aside = unit(view, ones - np.float32(view.total(total(along.astype(np.float64)))) * along)
        length, angle = _auto_z(view) if self.z == "auto" else self.z, math.radians(self.angle)
        sine, cosine = (np.float32(length * round(f(angle), Z_DIGITS)) for f in (math.sin, math.cos))
        crafted: Floats = mixed(self.relocation) + sine * aside + cosine * along
        return crafted


class RandomDirection(CraftedAttack, kw_only=True):
    """One random direction for all, `factor` times as long as the honest mean."""

    factor: Annotated[float, Meta(ge=0, le=1e30)] = 10.0
    fresh: bool = False  # draw a new direction in each step

    def needs_pieces(self) -> bool:
        return False

    def craft(self, view: View) -> Floats:
        direction = view.noise(derive(view.seed, "direction", view.step if self.fresh else 0))
        length = self.factor * math.sqrt(view.total(squared_lengths(view.mean)))
        return np.float32(length) * unit(view, direction)
