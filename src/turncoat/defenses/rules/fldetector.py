"""FLDetector (Zhang, Cao, Jia and Gong, 2022): drop the workers whose inputs do not follow from their last.

An honest input changes by about the Hessian times the model's move, and L-BFGS estimates that product from
the latest models and aggregates. A worker's score is its recent share of all the errors of that prediction.
Once the gap statistic finds more than one cluster of scores, the higher of two is dropped for good.

A share depends on who else is there. So all scores cover the same steps, in which a worker who could not be
predicted counts with the median share, and only the scores of those who are present are clustered.

Every worker's last input is part of each step's committed state, so of a large model it keeps only some
coordinates, evenly spaced.
"""

import math
from decimal import Context as Decimals
from decimal import Decimal
from typing import Annotated, Any, ClassVar, Literal

import numpy as np
from msgspec import Meta

from turncoat.defenses.inputs import Inputs
from turncoat.defenses.pieces import Doubles, over, total
from turncoat.defenses.rule import median_of, shares_of
from turncoat.defenses.rules.foolsgold import AUTO_VALUES
from turncoat.defenses.rules.on_inputs import Given, OnInputs
from turncoat.kernels.measures import multiply
from turncoat.spec import SpecError
from turncoat.spec.layout import Floats
from turncoat.spec.memory import MAX_MEMORY_BYTES
from turncoat.spec.schema import Positive
from turncoat.spec.seeds import generator

REFERENCES = 10  # uniform samples that the gap statistic compares the scores with
FEWEST_SCORES = 4
SHARE_BYTES = 16  # at most, in the state

Pair = tuple[Doubles, Doubles]  # a move of the model, and the change of the aggregate with it


class FLDetector(OnInputs, frozen=True):
    by_worker: ClassVar[bool] = True
    wanted: ClassVar[frozenset[str]] = frozenset({"model"})

    window: Annotated[int, Meta(ge=1, le=100)] = 10
    from_step: Positive = 50
    rule: Literal["mean", "median", "trimmed_mean"] = "mean"
    features: Positive | Literal["auto"] = "auto"

    def vet(self, workers: int, size: int) -> None:
        """Its state grows until the window is full, which may be late in a run."""
        needed = self._columns(workers, size) * (4 * workers + 16 * (self.window + 1))
        if (needed := needed + SHARE_BYTES * workers * self.window) >= MAX_MEMORY_BYTES:
            kept = f"{needed >> 20:,} MiB, and a run keeps under {MAX_MEMORY_BYTES >> 20}"
            raise SpecError(
                "defense.features", f"would have fldetector keep {kept}. Lower it, or the window."
            )

    def _columns(self, workers: int, size: int) -> int:
        return min(size, AUTO_VALUES // workers if self.features == "auto" else self.features)

    def defend(self, inputs: Inputs, given: Given) -> Floats:
        state, workers, step, size = (
            given.state,
            given.workers.tolist(),
            given.context.step,
            given.layout.size,
        )
        count = self._columns(given.layout.workers, size)
        columns = np.arange(count) * size // count
        model = given.context.model()[columns]
        is_stale = "stale_shares" in given.context.flaws
        scores = self._scores(state, workers, model, inputs.sample(columns), is_stale)

        has_window = any(len(recent) == self.window for recent in state["shares"].values())
        if step >= self.from_step and has_window and "dropped" not in state:
            judged = np.array([scores[worker] for worker in (scores if is_stale else workers)])
            uniform = generator(given.context.seed, "fldetector", step).random((REFERENCES, len(judged)))
            if (least := least_suspect_score(judged, uniform)) is not None:
                if not is_stale:  # the absent belong to the nearer cluster
                    parts = judged[judged < least], judged[judged >= least]
                    least = min(least, math.fsum(math.fsum(part) / len(part) for part in parts) / 2)
                state["dropped"] = [worker for worker, score in scores.items() if score >= least]
        flagged = np.isin(workers, state.get("dropped", []))
        given.report([scores.get(worker, 0) for worker in workers] if scores else None, flagged)

        kept = inputs.select(~flagged)
        most = max(0, len(kept) - 1) // 2
        trim = most if self.rule == "median" else min(most, max(0, given.f - int(flagged.sum())))
        aggregate = kept.mean() if self.rule == "mean" else kept.trimmed_mean(trim)
        self._remember(state, model, aggregate[columns])
        return aggregate

    def _scores(
        self, state: dict[str, Any], workers: list[int], model: Floats, rows: Floats, is_stale: bool
    ) -> dict[int, float]:
        """Of all workers who have one, also absent ones. Only those of the step before can be predicted."""
        shares, pairs = state.setdefault("shares", {}), state.get("pairs", [])
        known, now, then = np.intersect1d(workers, state.get("workers", []), return_indices=True)
        if medians := state.get("medians", []):
            shares |= {worker: [*medians] for worker in workers if worker not in shares}
        if len(known) and len(pairs) == self.window:
            change = hessian_times(pairs, model - state["before"][0])
            errors = [math.sqrt(_dot(each, each)) for each in state["rows"][then] + change - rows[now]]
            parts = shares_of(np.array(errors))
            latest = dict(zip(known.tolist(), parts.tolist(), strict=True))
            if not is_stale:
                median = float(median_of(parts))
                latest = dict.fromkeys([*shares, *workers], median) | latest
                state["medians"] = [*medians, median][-self.window :]
            for worker, share in latest.items():
                shares[worker] = [*shares.get(worker, []), share][-self.window :]
        state.update(workers=workers, rows=rows)
        return {worker: math.fsum(recent) / len(recent) for worker, recent in shares.items()}

    def _remember(self, state: dict[str, Any], model: Floats, aggregate: Floats) -> None:
        now = np.array([model, aggregate], np.float64)
        move, change = now - state.get("before", now)
        if _dot(move, change):
            state["pairs"] = [*state.get("pairs", []), (move, change)][-self.window :]
        state["before"] = now


def hessian_times(pairs: list[Pair], vector: Doubles) -> Doubles:
    """The vector times the BFGS matrix of these pairs, which begins as the last one's curvature."""
    moves = np.array([*(move for move, _ in pairs), vector])
    with np.errstate(all="ignore"):
        products = _dot(*pairs[-1]) / np.float64(_dot(pairs[-1][0], pairs[-1][0])) * moves
        for at, (move, change) in enumerate(pairs):
            bent, later = products[at], moves[at + 1 :]
            products[at + 1 :] += np.outer(over(multiply(later, change), _dot(change, move)), change)
            products[at + 1 :] -= np.outer(over(multiply(later, bent), _dot(bent, move)), bent)
    return np.where(abs(products[-1]) < np.finfo(np.float32).max, products[-1], 0)


def least_suspect_score(scores: Doubles, uniform: Doubles) -> float | None:
    """Where the higher of two clusters begins, unless the gap statistic is content with one."""
    if len(scores) < FEWEST_SCORES or not (extent := np.ptp(scores)):
        return None
    one, two, cut = _spreads((scores - scores.min()) / extent)
    if two > 0:
        spreads = np.array([_spreads(row)[:2] for row in uniform]).T
        gaps = [_log(ratio) for ratio in (total(spreads) / len(uniform) / [one, two]).tolist()]
        logs = np.array([_log(each) for each in spreads[1].tolist()])
        offsets = logs - total(logs) / len(uniform)
        if gaps[0] >= gaps[1] - math.sqrt(_dot(offsets, offsets) / len(uniform) * (1 + 1 / len(uniform))):
            return None
    return float(np.sort(scores)[cut])


def _spreads(values: Doubles) -> tuple[float, float, int]:
    """The sum of squared offsets within one cluster and within the best two, and the size of the lower."""
    offsets = np.sort(values) - total(values) / len(values)
    lower, one = np.arange(1, len(values)), _dot(offsets, offsets)
    explained = offsets.cumsum()[:-1] ** 2 * len(values) / (lower * (len(values) - lower))
    return one, one - float(explained.max()), 1 + int(explained.argmax())


def _dot(one: Doubles, other: Doubles) -> float:
    return float(multiply(one[None], other)[0])


def _log(value: float) -> float:
    return float(Decimal(value).ln(Decimals(prec=17)))
