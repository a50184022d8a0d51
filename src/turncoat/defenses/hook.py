"""A researcher's function as a rule or a first stage: what it asks for by name, and how it gets that.

A function of `inputs` is run by sharded.py. One of `rows` gives values, and any other gives one number for
each input. On whole vectors the hosts measure what it asks for together. Then two of them call it, and tell
everyone the answer and the new `state`. Owners cannot repeat that call, so the second is what shows a
function that wavers between machines.
"""

import inspect
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses import whole
from turncoat.defenses.context import Context, split_section, with_section
from turncoat.defenses.inputs import as_vector
from turncoat.defenses.local import LocalPieces
from turncoat.defenses.pieces import Array, Doubles, Pieces, Scope
from turncoat.defenses.suspicion import Report, Suspicion, suspicion_of
from turncoat.plugins import server
from turncoat.spec import PluginError, SpecError
from turncoat.spec.errors import suggestion
from turncoat.spec.layout import Floats
from turncoat.spec.memory import Buffer, Memory, pack_state, unpack_state
from turncoat.spec.seeds import derive
from turncoat.training.repeating import Function, PluginCall

ROWS, INPUTS, DISTANCES = "rows", "inputs", "distances"
OF_ROOT = frozenset({"root", "root_products", "root_norm", "root_loss"})
MEASURED = frozenset({DISTANCES, "products", "norms", "root_products", "sample"})  # as a first parameter
IN_A_SLICE = frozenset({"f", "step", "workers"})
OF_TASK = frozenset({"model", "sizes", "examples", "root_loss"})
BESIDE_INPUTS = IN_A_SLICE | OF_TASK | {"root", "start", "state", "report"}
OFFERED = MEASURED | OF_ROOT | BESIDE_INPUTS | {ROWS}
MADE_THERE = frozenset({"state", "report", "root_loss"})  # in the plug-in's process
MAX_WHOLE_VALUES = 1 << 30  # of the `rows` that one host gathers
TRIAL_COLUMNS = 128
CALLS = 2
NAME_IT_ROWS = "`inputs` is no array. To get the inputs as one, name the first parameter `rows`."


@dataclass(frozen=True)
class Hook:
    where: str  # its table in the spec, which also names its section of the memory
    path: Path
    own: Function
    columns: Function | None  # if it takes a `sample`
    settings: dict[str, Any]
    first: str  # what its first parameter gets
    named: frozenset[str]  # what it gets by name
    per_coordinate: bool
    is_stage: bool
    follows: int  # so many other plug-ins of its defense

    @classmethod
    def load(
        cls,
        path: Path,
        settings: dict[str, Any],
        where: str,
        follows: int,
        is_stage: bool = False,
        knows_inputs: bool = False,
    ) -> "Hook":
        """Unless it `knows_inputs`, that is a name like any other."""
        name = "stage" if is_stage else "defend"
        own = _function(path, name)
        if not (parameters := own.signature.parameters):
            raise PluginError(f'"{name}" in {path} must be a function of `{ROWS}` or of `{DISTANCES}`.')
        head, *others = parameters.values()
        first = head.name if head.name in MEASURED or (head.name == INPUTS and knows_inputs) else ROWS
        offered = BESIDE_INPUTS if first == INPUTS else OFFERED - ({"report"} if is_stage else set())
        if head.name in OFFERED - MEASURED - OF_TASK - {ROWS, "report"}:
            leads = ", ".join(f"`{each}`" for each in (ROWS, *sorted(MEASURED)))
            raise PluginError(f'The first parameter of "{name}" in {path} must be one of {leads}.')
        always = {"f", "start"} if first == ROWS else {"f"}
        named = frozenset(
            one.name
            for one in others
            if one.name in always
            or (one.name in offered and one.name not in settings and one.default is one.empty)
        )
        _check_settings([one for one in others if one.name not in named], settings, path, where, offered)
        per_coordinate = own.is_set("PER_COORDINATE")
        columns = _function(path, "columns") if "sample" in {first, *named} and not per_coordinate else None
        hook = cls(where, path, own, columns, settings, first, named, per_coordinate, is_stage, follows)
        if per_coordinate and first == INPUTS:
            raise PluginError(f"{path} sets PER_COORDINATE, but takes `inputs`. {NAME_IT_ROWS}")
        if per_coordinate and (first != ROWS or hook.whole_only):
            raise PluginError(f"{path} sets PER_COORDINATE, but asks for more than its own coordinates.")
        return hook

    @property
    def wanted(self) -> frozenset[str]:
        return self.named | {self.first}

    @property
    def whole_only(self) -> bool:
        in_a_slice = IN_A_SLICE | {"start"} if self.first == ROWS else IN_A_SLICE
        by_slices = self.first == ROWS or (self.first == DISTANCES and not self.is_stage)
        return not (by_slices and self.named <= in_a_slice)

    @property
    def uses_root(self) -> bool:
        return bool(self.wanted & OF_ROOT)

    @property
    def by_worker(self) -> bool:
        return bool(self.wanted & {"workers", "examples"})

    def vet(self, workers: int, size: int, f: int, scope: Scope, knows_inputs: bool) -> None:
        """Refuse for a new run what would not be run as its author means it."""
        parameters = self.own.signature.parameters
        if self.is_stage and knows_inputs and next(iter(parameters)) == INPUTS:
            raise PluginError(
                f'"stage" in {self.path.name} cannot take `inputs`. Name its first parameter `rows`.'
            )
        unclear = BESIDE_INPUTS if self.first == INPUTS else OFFERED - OF_TASK - {"report"}
        for one in parameters.values():
            if one.name in unclear - self.wanted and one.name not in self.settings:
                raise SpecError(
                    f"{self.where}.{one.name}",
                    f"has a default in {self.path.name}, so it may be a setting or Turncoat's "
                    f"`{one.name}`. Set it here, or remove the default.",
                )
        if self.per_coordinate:
            self._check_per_coordinate(workers, f)
        elif ROWS in self.wanted and scope == "whole" and workers * size > MAX_WHOLE_VALUES:
            raise SpecError(
                f"{self.where}.file",
                f"takes whole `rows`, which accepts at most {MAX_WHOLE_VALUES:,} values, not {workers:,} × "
                f"{size:,}. Take `products` or a `sample`, or set PER_COORDINATE if that is true of it.",
            )

    def _check_per_coordinate(self, workers: int, f: int) -> None:
        values = np.random.default_rng(0).normal(size=(workers + 1, TRIAL_COLUMNS)).astype(np.float32)
        offered = {"f": f, "step": 1, "workers": np.arange(workers)}

        def tried(part: Floats, call: PluginCall) -> Array:
            return self._call(call, {**offered, ROWS: part[1:], "start": part[0]}, workers)[0]

        together, *parts = (
            self.own.call(partial(tried, part), 1, 0)
            for part in (values, *np.split(values, [1, TRIAL_COLUMNS // 3], axis=1))
        )
        if not np.allclose(together, np.concatenate(parts, axis=-1), rtol=1e-4, atol=1e-5):
            raise PluginError(
                f"{self.path} sets PER_COORDINATE, but its result for a coordinate depends on the others."
            )

    def run(
        self, pieces: LocalPieces, start: Floats, f: int, scope: Scope, context: Context
    ) -> tuple[Array, Memory, Suspicion | None]:
        """The slices here of its values, (S, ..., width), or its (S or 1, m) numbers. And its new section."""
        context = self.seeded(context)
        known = {"f": f, "step": context.step, "workers": pieces.workers}
        if scope == "whole" and not self.per_coordinate:
            return self._on_whole(pieces, start, known, context)
        if self.first == ROWS:
            on_slice = partial(self._on_slice, pieces, start, known)
            draws_alike = (
                self.per_coordinate or not context.has_true_slices or "unseeded_defense" in context.flaws
            )
            seeds = [
                context.seed if draws_alike else derive(context.seed, "slice", at) for at in pieces.slices
            ]
            return np.stack(self.own.call_each(on_slice, context.step, seeds)), {}, None

        def on_pairs(pairs: Array) -> Array:
            given = {**known, DISTANCES: pairs}
            return self.own.call(
                lambda call: self._call(call, given, len(pairs))[0], context.step, context.seed
            )

        return pieces.decide_on_pairs(scope, on_pairs, context.fine_pairs), {}, None

    def seeded(self, context: Context) -> Context:
        if self.follows and "alike_stages" not in context.flaws:
            return replace(context, seed=derive(context.seed, "follows", self.follows))
        return context

    def of_task(self, pieces: Pieces, context: Context) -> dict[str, Any]:
        """What it wants that every holder knows without an exchange."""
        size = pieces.layout.size
        offered: dict[str, Callable[[], object]] = {
            "root": lambda: context.root()[:size],
            "model": lambda: context.model()[:size],
            "sizes": lambda: list(context.sizes()),
            "examples": lambda: context.examples()[pieces.workers],
        }
        return {name: give() for name, give in offered.items() if name in self.wanted}

    def _on_slice(
        self, pieces: LocalPieces, start: Floats, known: dict[str, Any], index: int, call: PluginCall
    ) -> Array:
        """The function never sees the zeros that pad the vector."""
        width = pieces.layout.width
        size = min(width, pieces.layout.size - pieces.slices[index] * width)
        result = np.zeros(self._shape(len(pieces), width), np.float32)
        if size > 0:
            rows = pieces.unpadded(index, call.lend)
            given = {**known, ROWS: rows, "start": start[index, :size]}
            result[..., :size] = self._call(call, given, len(rows))[0]
        return result

    def _on_whole(
        self, pieces: LocalPieces, start: Floats, known: dict[str, Any], context: Context
    ) -> tuple[Array, Memory, Suspicion | None]:
        layout, wanted, step = pieces.layout, self.wanted, context.step
        known = known | self._measure(pieces, start, context)

        def decide(values: whole.Decode, call: PluginCall) -> Array:
            given = {**known, ROWS if ROWS in wanted else "sample": values(call.lend)}
            if ROWS in wanted and "sample" in wanted:
                given["sample"] = given[ROWS][:, self._columns(layout.size, context)]
            call.offers = {"root_loss": lambda vector: context.root_loss(as_vector(vector, layout.size))}
            section, is_loose = context.memory.get(self.where, b""), "loose_defense_state" in context.flaws
            given |= self.of_task(pieces, context)
            result, kept, figures = self._call(call, given, len(pieces), section, is_loose)
            return with_section(figures, result, section=kept)

        def on_rows(values: whole.Decode, is_second: bool) -> Array:
            return self.own.call_beside(partial(decide, values), step, context.seed, is_second)

        def on_sample(sample: Floats) -> Array:
            return self.own.call(partial(decide, lambda *_: sample), step, context.seed)

        if ROWS in wanted:
            decision, again = whole.decide_on_rows(pieces, on_rows)
        else:
            columns = partial(self._columns, layout.size, context)
            decision, again = whole.decide_on_columns(pieces, columns, on_sample, CALLS)
        if again is not decision and not np.array_equal(decision, again):
            raise self.own.wavers(step)
        shape = self._shape(len(pieces), layout.size)
        figures = np.frombuffer(decision, np.float64, 2 * len(pieces))
        answer, section = split_section(decision[figures.nbytes :], int(np.prod(shape)), self._dtype)
        answer = pieces.slices_of(answer.reshape(shape)) if self.first == ROWS else answer[None]
        return answer, {self.where: section}, suspicion_of(pieces.workers, figures)

    def _measure(self, pieces: LocalPieces, start: Floats, context: Context) -> dict[str, Any]:
        """What takes all hosts. Each makes the same calls."""
        wanted = self.wanted
        measured: dict[str, Any] = {}
        if DISTANCES in wanted:
            measured[DISTANCES] = whole.distances_of(pieces, context.fine_pairs)
        if wanted & {"norms", "products"}:
            norms = measured["norms"] = whole.norms_of(pieces)
        if "products" in wanted:
            measured["products"] = whole.cosines_of(pieces, norms, lambda each: each * np.outer(norms, norms))
        if wanted & {"root_products", "root_norm"}:
            measured["root_products"], measured["root_norm"] = whole.products_with(pieces, context.root)
        if "start" in wanted:
            measured["start"] = pieces.collect(lambda: start, np.concatenate)[0].reshape(-1)[
                : pieces.layout.size
            ]
        return measured

    def _columns(self, size: int, context: Context) -> NDArray[np.int64]:
        if self.columns is None:
            return np.zeros(0, np.int64)
        offered = {**self.settings, "size": size, "step": context.step}
        given = {name: offered[name] for name in offered.keys() & self.columns.signature.parameters}
        columns = self.columns.call(lambda call: call(_ask_columns, given), context.step, context.seed)
        if columns.ndim != 1 or columns.dtype.kind not in "iu" or not np.isin(columns // size, 0).all():
            raise PluginError(f'"columns" in {self.path.name} must return integers from 0 to {size - 1}.')
        return columns.astype(np.int64)

    @property
    def _dtype(self) -> type[np.generic]:
        return np.float32 if self.first == ROWS else np.float64

    def _shape(self, inputs: int, size: int) -> tuple[int, ...]:
        if self.first != ROWS:
            return (inputs,)
        return (inputs, size) if self.is_stage else (size,)

    def _call(
        self,
        call: PluginCall,
        offered: dict[str, Any],
        inputs: int,
        section: Buffer = b"",
        is_loose: bool = False,
    ) -> tuple[Array, bytes, Doubles]:
        """Its result, its new section, and the figures of its report."""
        given = {name: offered[name] for name in self.wanted - MADE_THERE}
        shape = self._shape(inputs, given[self.first].shape[-1])
        first, dtype = given.pop(self.first), np.dtype(self._dtype).str
        result, kept, figures = call(
            _ask, first, given | self.settings, section, sorted(self.wanted & MADE_THERE), dtype, is_loose
        )
        what = f'"{self.own.name}" in {self.path.name}'
        if result.shape != shape:
            raise PluginError(f"{what} must return an array of shape {shape}, not {result.shape}.")
        if not np.isfinite(result).all():
            raise PluginError(f"{what} returned a value that is not finite, from finite inputs.")
        return result, kept, figures


def _function(path: Path, name: str) -> Function:
    advice = "Keep all that it remembers in `state`, and make any random generator inside the call."
    return Function(path, name, "the defense", advice)


def _ask(
    function: Callable[..., Any],
    first: Array,
    given: dict[str, Any],
    section: bytes,
    wanted: list[str],
    dtype: str,
    is_loose: bool,
) -> tuple[Array, bytes, Doubles]:
    """This and the next run in the plug-in's process."""
    state, report = unpack_state(section), Report(len(first))
    made = {"state": state, "report": report, "root_loss": _root_loss}
    answer = function(first, **given, **{name: made[name] for name in wanted})
    return np.atleast_1d(np.asarray(answer, dtype)), pack_state(state, is_loose), report.figures


def _root_loss(parameters: Any) -> float:
    return float(server.ask("root_loss", np.asarray(parameters, np.float32)))


def _ask_columns(function: Callable[..., Any], given: dict[str, Any]) -> Array:
    columns = np.asarray(function(**given))
    return columns if columns.dtype.kind in "iu" else np.zeros(1)


def _check_settings(
    parameters: list[inspect.Parameter],
    settings: dict[str, Any],
    path: Path,
    where: str,
    offered: frozenset[str],
) -> None:
    named = {one.name: one for one in parameters if one.kind in (one.POSITIONAL_OR_KEYWORD, one.KEYWORD_ONLY)}
    takes_any = any(one.kind is one.VAR_KEYWORD for one in parameters)
    for key in settings:
        if key not in named and not takes_any:
            listed = ", ".join(named) or "none"
            raise SpecError(
                f"{where}.{key}",
                f"is not a setting of {path.name}.{suggestion(key, named)} It has: {listed}.",
            )
    for name, parameter in named.items():
        if parameter.default is parameter.empty and name not in settings:
            advice = f"{suggestion(name, offered)} Turncoat offers it: {', '.join(sorted(offered))}."
            raise SpecError(f"{where}.{name}", f"is missing. {path.name} has no default for it.{advice}")
