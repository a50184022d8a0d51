"""A defense as a spec asks for it: first stages, a rule, a scope and a number of attackers to assume."""

from collections.abc import Collection
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Annotated, Any

import numpy as np
from msgspec import Meta, structs

from turncoat.defenses.context import Context
from turncoat.defenses.hook import INPUTS, OF_TASK, ROWS, Hook
from turncoat.defenses.local import LocalPieces, local
from turncoat.defenses.pieces import Doubles, Pieces, Scope
from turncoat.defenses.refining import grid_for, refined
from turncoat.defenses.rounding import Rounding
from turncoat.defenses.rule import Combined, Rule, Stage
from turncoat.defenses.rules.bulyan import Bulyan
from turncoat.defenses.rules.caf import CovarianceFilter
from turncoat.defenses.rules.centered_clip import CenteredClip
from turncoat.defenses.rules.dnc import DivideAndConquer
from turncoat.defenses.rules.flame import Flame
from turncoat.defenses.rules.fldetector import FLDetector
from turncoat.defenses.rules.fltrust import FLTrust
from turncoat.defenses.rules.foolsgold import FoolsGold
from turncoat.defenses.rules.geometric_median import GeometricMedian
from turncoat.defenses.rules.krum import Krum, MultiKrum
from turncoat.defenses.rules.mean import Mean
from turncoat.defenses.rules.mean_around_median import MeanAroundMedian
from turncoat.defenses.rules.median import Median
from turncoat.defenses.rules.norm_clip import NormClip
from turncoat.defenses.rules.plugin import Plugin
from turncoat.defenses.rules.rlr import RobustLearningRate
from turncoat.defenses.rules.signguard import SignGuard
from turncoat.defenses.rules.trimmed_mean import TrimmedMean
from turncoat.defenses.sharded import try_out
from turncoat.defenses.stages.clipping import AdaptiveClipping, NormClipping
from turncoat.defenses.stages.mixing import Bucketing, NearestNeighbourMixing
from turncoat.defenses.stages.plugin import PluginStage
from turncoat.defenses.store import Store
from turncoat.defenses.tables import stages_by_key
from turncoat.spec import Spec, SpecError, build, choose
from turncoat.spec.layout import Floats, Layout
from turncoat.spec.memory import Buffer
from turncoat.spec.schema import DefenseSpec, Precision, Table
from turncoat.spec.seeds import data_seed
from turncoat.training.state import make_optimizer

RULES: dict[str, type[Rule]] = {
    "mean": Mean,
    "median": Median,
    "trimmed_mean": TrimmedMean,
    "mean_around_median": MeanAroundMedian,
    "geometric_median": GeometricMedian,
    "centered_clip": CenteredClip,
    "norm_clip": NormClip,
    "krum": Krum,
    "multi_krum": MultiKrum,
    "bulyan": Bulyan,
    "fltrust": FLTrust,
    "foolsgold": FoolsGold,
    "dnc": DivideAndConquer,
    "signguard": SignGuard,
    "caf": CovarianceFilter,
    "flame": Flame,
    "fldetector": FLDetector,
    "rlr": RobustLearningRate,
}
STAGES: dict[str, type[Stage]] = {
    "bucketing": Bucketing,
    "nnm": NearestNeighbourMixing,
    "arc": AdaptiveClipping,
    "norm_clip": NormClipping,
}
DEFAULT_SCOPE: Scope = "whole"  # of a new run
MAX_STAGES = 8
ROWS_REMARK, SLOW_ROWS_VALUES, NUMPY_VALUES_PER_S = "exchange.rows", 1 << 26, 1e9
STORED_AT_ONCE_BYTES = 1 << 25  # by one thread. With fewer, Python's share of the work sets the pace


class RootSet(Table, frozen=True):
    root_size: Annotated[int, Meta(ge=1, le=4096)] = 100


@dataclass(frozen=True)
class Defense:
    rule: Rule
    stages: tuple[Stage, ...]
    scope: Scope
    f: int
    root_size: int = 0  # examples in the root set, if it has one
    precision: Precision = "exact"  # of its weighted sums
    flaws: tuple[str, ...] = ()  # the spec's
    steps_before: int = 0  # that it made in a branch's origin
    seed: bytes | int = 0  # for what a plug-in draws
    reach: float = 1.0  # as in `Context`
    store: Store = field(default_factory=Store, compare=False)

    @property
    def whole_only(self) -> bool:
        return any(each.whole_only for each in _traits(self.rule, self.stages))

    @property
    def by_slices(self) -> bool:
        """Whether it measures lengths within each slice. A rule for each coordinate measures none."""
        return self.scope == "slice" and _has_scopes(self.rule, self.stages)

    @property
    def hooks(self) -> list[Hook]:
        return [each for each in _traits(self.rule, self.stages) if isinstance(each, Hook)]

    @property
    def is_run_twice(self) -> bool:
        """Whether one `combine` calls each of its plug-ins twice. On slices, owners make the second call."""
        return not self.hooks or (
            self.scope == "whole" and not any(hook.per_coordinate for hook in self.hooks)
        )

    @property
    def wanted(self) -> frozenset[str]:
        """The names of what its parts ask for. Any function of `Inputs` may measure by layers."""
        by_layers = {"sizes"} if self.rule.on_inputs else set()
        weights = {"examples"} if self.rule.by_examples else set()
        return self.rule.wanted.union(by_layers, weights, *(hook.wanted for hook in self.hooks))

    @property
    def knows_task(self) -> bool:
        """Then it has no meaning on a sample of the coordinates."""
        return bool(self.wanted & OF_TASK)

    def vet(self, workers: int, size: int, tries: bool = True) -> None:
        """The checks of a new run that a stored run is spared, for `size` parameters.

        It `tries` a function of `inputs` unless the first true call follows at once.
        """
        if isinstance(self.rule, FLDetector):
            self.rule.vet(workers, size)
        for each in self.hooks:
            each.vet(workers, size, self.assumed(workers), self.scope, "rows_named_inputs" not in self.flaws)
            if tries and each.first == INPUTS:
                try_out(each)

    def remarks(self, inputs: int, layout: Layout) -> dict[str, str]:
        """For the manifest: what a step costs, if a plug-in takes so many whole `rows` that it shows."""
        values = inputs * layout.size
        takers = [hook for hook in self.hooks if ROWS in hook.wanted and not hook.per_coordinate]
        if not takers or self.scope != "whole" or values < SLOW_ROWS_VALUES:
            return {}
        decoded, sent = 4e-9 * values, 1e-9 * values * layout.dtype.itemsize
        return {
            ROWS_REMARK: f"{takers[0].path.name} takes whole `rows`, so each step decodes {decoded:.1f} GB "
            f"twice, and NumPy needs about {values / NUMPY_VALUES_PER_S:.1f} s for each pass over them. "
            f"Several machines first send up to {sent:.1f} GB to each of two. "
            "`defend(inputs)` leaves them where they lie (docs/reference/plugins.md)"
        }

    @property
    def weighted_mean(self) -> bool:
        return self.rule.weighted_mean and not self.stages

    @property
    def may_sum(self) -> bool:
        """Whether it can run on the sums exchange."""
        return (self.rule.weighted_mean or self.rule.on_inputs) and not self.stages

    @property
    def weighted_sums(self) -> int:
        """How many it makes in a step, if it is a weighted mean."""
        return self.rule.iterations if isinstance(self.rule, CenteredClip) else 1

    @property
    def lab_rounding(self) -> Rounding:
        """Of the honest inputs' moments. Their partial sums travel as its own do, and their results never."""
        return Rounding(self.precision, True, self.flaws)

    @property
    def has_state(self) -> bool:
        """Whether it remembers anything from step to step."""
        traits = _traits(self.rule, self.stages)
        return any(
            isinstance(it, FoolsGold | FLDetector) or (isinstance(it, Hook) and "state" in it.wanted)
            for it in traits
        )

    @property
    def stored_stages(self) -> int:
        """How many of the stages must store their outputs."""
        return len(self.stages) - self.rule.by_order

    def tolerated(self, inputs: int) -> int:
        """The breakdown point: the most bad inputs under which a bound can hold."""
        return self.rule.tolerated(self.outputs(inputs))

    def most_assumed(self, inputs: int) -> int:
        """The largest f that it can run with. Before a mean, f is the stages' alone."""
        return (self.outputs(inputs) - 1) // 2 if isinstance(self.rule, Mean) else self.tolerated(inputs)

    def assumed(self, admitted: int) -> int:
        """How many attackers it assumes among this many inputs."""
        return min(self.f, self.most_assumed(admitted))

    def outputs(self, inputs: int) -> int:
        """How many inputs reach the rule."""
        for stage in self.stages:
            inputs = stage.outputs(inputs)
        return inputs


def make_defense(spec: Spec, folder: Path, seed: bytes | None = None) -> Defense:
    """The spec's defense. A plug-in's file lies in `folder`. Without its secrets it needs the data `seed`."""
    defense, exchange = defense_for(spec.defense, spec.drawn, folder, spec.flaws), spec.exchange
    if spec.defense.f == "attackers":
        defense = replace(defense, f=min(spec.attackers_drawn, defense.most_assumed(spec.drawn)))
    defense = replace(
        defense, flaws=tuple(spec.flaws), steps_before=spec.origin.defenses_before if spec.origin else 0
    )
    if spec.is_partial and isinstance(defense.rule, FLDetector):
        reason = "it predicts each input from that of the step before, so all workers must take part"
        raise SpecError("worker.participation", f"accepts only 1 with fldetector: {reason}.")
    if isinstance(defense.rule, Flame):
        reach = (
            1.0
            if spec.worker.function == "train"
            else (spec.worker.local_rate or 0) * spec.worker.local_length
        )
        defense = replace(defense, reach=reach or make_optimizer(spec).full_rate)
    if "unseeded_defense" not in spec.flaws:
        defense = replace(defense, seed=seed or data_seed(spec.seed))
    if exchange.precision and exchange.encoding != "float32" and defense.may_sum:
        return replace(defense, precision=exchange.precision)
    return defense


def without_attacks(spec: Spec, folder: Path) -> Spec:
    """With the same defense, although that may follow from the number of attackers."""
    table = spec.defense
    if table.f == "attackers":
        table = structs.replace(table, f=make_defense(spec, folder).f)
    return structs.replace(spec, attack=[], defense=table)


def with_scope_to_store(spec: Spec, folder: Path) -> DefenseSpec:
    """The table as a new run stores it: on whole vectors, unless it says otherwise.

    A stored table without a scope keeps the meaning it always had, which for most rules is "slice".
    """
    unwritten = make_defense(spec, folder)
    if spec.defense.scope or unwritten.scope == "whole" or not _has_scopes(unwritten.rule, unwritten.stages):
        return spec.defense
    return structs.replace(spec.defense, scope=DEFAULT_SCOPE)


def defense_for(table: DefenseSpec, workers: int, folder: Path, flaws: Collection[str] = ()) -> Defense:
    """Unless told, a defense assumes as many attackers as a run can outlive, or as it can itself."""
    settings = dict(table.settings)
    stages = _make_stages(settings.pop("before", []), folder)
    root = {"root_size": settings.pop("root_size")} if "root_size" in settings else {}
    if table.file is None:
        rule = build(choose(RULES, table.name, "defense.name"), settings, "defense")
    else:
        knows_inputs = "rows_named_inputs" not in flaws
        hook = Hook.load(
            folder / table.file, settings, "defense", _plugins_among(stages), False, knows_inputs
        )
        rule = Plugin(hook=hook)
    uses_root = any(each.uses_root for each in _traits(rule, stages))
    if root and not uses_root:
        raise SpecError("defense.root_size", "is only for a defense that uses a root set, such as fltrust.")
    _check_workers_known(rule, stages)
    defense = Defense(
        rule,
        stages,
        _scope(rule, stages, table.scope),
        assumed_by(table, workers),
        build(RootSet, root, "defense").root_size if uses_root else 0,
    )
    most = defense.most_assumed(workers)
    if isinstance(table.f, int) and table.f > most and (stages or not isinstance(rule, Mean)):
        what = f"{table.name} after these first stages" if stages else table.name
        raise SpecError(
            "defense.f", f"is {table.f}, but {what} can assume at most {most} attackers among {workers}."
        )
    rule.check(defense.outputs(workers))
    return defense


def assumed_by(table: DefenseSpec, workers: int) -> int:
    return table.f if isinstance(table.f, int) else (workers - 1) // 3


def _traits(rule: Rule, stages: tuple[Stage, ...]) -> list[Rule | Stage | Hook]:
    """For each part in its turn, what says what it needs. Of a plug-in only its function can."""
    parts: list[Rule | Stage] = [*stages, rule]
    return [part.hook if isinstance(part, Plugin | PluginStage) else part for part in parts]


def _check_workers_known(rule: Rule, stages: tuple[Stage, ...]) -> None:
    traits = _traits(rule, stages)
    for index, each in enumerate(traits):
        if isinstance(each, Bucketing) and (rule.by_examples or any(it.by_worker for it in traits[index:])):
            raise SpecError(
                f"defense.before.{index}",
                "accepts no bucketing here: what follows needs each input's worker.",
            )


def _has_scopes(rule: Rule, stages: tuple[Stage, ...]) -> bool:
    return bool(stages) or not (rule.hook if isinstance(rule, Plugin) else rule).per_coordinate


def _scope(rule: Rule, stages: tuple[Stage, ...], asked: Scope | None) -> Scope:
    if any(each.whole_only for each in _traits(rule, stages)):
        if asked == "slice":
            raise SpecError("defense.scope", 'accepts only "whole" here: this defense needs whole vectors.')
        return "whole"
    if not _has_scopes(rule, stages):
        return "slice"
    if isinstance(rule, Plugin) and rule.hook.first == ROWS:
        return asked or "slice"
    prefers_whole = rule.prefers_whole or any(stage.prefers_whole for stage in stages)
    return asked or ("whole" if prefers_whole else "slice")


def _plugins_among(stages: list[Stage] | tuple[Stage, ...]) -> int:
    return sum(isinstance(stage, PluginStage) for stage in stages)


def _make_stages(before: Any, folder: Path) -> tuple[Stage, ...]:
    tables = stages_by_key(before)
    if len(tables) > MAX_STAGES:
        raise SpecError("defense.before", f"accepts at most {MAX_STAGES} stages.")
    stages: list[Stage] = []
    for where, settings in tables.items():
        match settings.pop("name", None), settings.pop("file", None):
            case str(name), None:
                stages.append(build(choose(STAGES, name.lower(), where), settings, where))
            case None, str(file):
                hook = Hook.load(folder / file, settings, where, _plugins_among(stages), is_stage=True)
                stages.append(PluginStage(hook=hook))
            case _:
                raise SpecError(
                    where,
                    f"accepts a name, or a table with settings and a file or a name: {', '.join(STAGES)}.",
                )
    return tuple(stages)


def combine(defense: Defense, pieces: Pieces, start: Floats, context: Context | None = None) -> Combined:
    """Run the defense on some slices, and change nothing. `start` is their part of the last aggregate."""
    f, context = defense.assumed(len(pieces)), context or Context()
    context = replace(
        context,
        step=context.step + defense.steps_before,
        flaws=defense.flaws,
        seed=defense.seed,
        reach=defense.reach,
    )
    if not defense.stages:
        return _rounded(defense, pieces, start, f, context)
    here = local(pieces)
    if defense.scope == "whole" or not any(stage.copies for stage in defense.stages[: defense.stored_stages]):
        return _chain(defense, here, start, f, context)
    # A few slices at a time, so that what the stages make is never held for all slices at once.
    slice_bytes = len(here) * here.layout.width * np.dtype(np.float32).itemsize
    count = max(1, STORED_AT_ONCE_BYTES // slice_bytes)
    parts = here.each_slice(
        lambda at: _chain(defense, here.part(at, count), start[at : at + count], f, context), count
    )
    aggregate = np.concatenate([part.aggregate for part in parts])
    return Combined(
        aggregate, _join([part.weights for part in parts]), _join([part.radius for part in parts])
    )


def grid_of(defense: Defense, pieces: Pieces, start: Floats) -> Rounding | None:
    """How the rule's sums are rounded at first, if on the grid."""
    return grid_for(pieces, start, Rounding(defense.precision, False, defense.flaws), defense.weighted_sums)


def _rounded(defense: Defense, pieces: Pieces, start: Floats, f: int, context: Context) -> Combined:
    """The rule alone. A weighted mean is made again more finely until its error is small beside it."""

    def apply(rounding: Rounding) -> Combined:
        return defense.rule.apply(pieces, start, f, defense.scope, replace(context, rounding=rounding))

    layout, plain = pieces.layout, Rounding(defense.precision, False, defense.flaws)
    if not (defense.weighted_mean and layout.encoding == "int8" and layout.group and context.has_true_slices):
        return apply(plain)
    grid = grid_of(defense, pieces, start)
    return refined(pieces, plain, grid, context.twins, apply, lambda combined: combined.aggregate)


def _chain(defense: Defense, pieces: LocalPieces, start: Floats, f: int, context: Context) -> Combined:
    pulls, workers = [], pieces.workers
    memory: dict[str, Buffer] = {}
    only_adds = defense.rule.weighted_mean and defense.scope == "whole" and "made_means" not in defense.flaws
    only_adds &= context.has_true_slices and pieces.layout.group > 0
    for index, stage in enumerate(defense.stages):
        store = defense.store if index < defense.stored_stages else None
        told = replace(context, only_adds=only_adds and index == len(defense.stages) - 1)
        staged = stage.apply(pieces, start, f, defense.scope, told, store)
        pieces = staged.pieces
        pulls.append(staged.pull)
        memory |= staged.memory
        rest = replace(defense, stages=defense.stages[index + 1 :], f=f)
        f = rest.assumed(len(pieces))  # which is lower only if a plug-in has dropped inputs
    combined = defense.rule.apply(pieces, start, f, defense.scope, context)
    weights = combined.weights
    for pull in reversed(pulls):
        weights = None if weights is None or pull is None else pull(weights)
    if any(isinstance(stage, Bucketing) for stage in defense.stages):  # no bucket is a worker
        combined = replace(combined, suspicion=None)
    elif suspicion := combined.suspicion:
        has_dropped = len(pieces) < len(workers)
        may_drop = any(isinstance(it, PluginStage) and it.hook.first != ROWS for it in defense.stages)
        if may_drop and "unreported_drops" not in defense.flaws:
            suspicion = suspicion.with_blanks(has_dropped)
        combined = replace(combined, suspicion=suspicion.among(workers) if has_dropped else suspicion)
    return replace(combined, weights=weights, distances=None, memory={**memory, **combined.memory})


def _join(parts: list[Doubles | None]) -> Doubles | None:
    present = [part for part in parts if part is not None]
    return np.concatenate(present) if present else None
