"""A researcher's function as a rule or a first stage: what it asks for by name, and how it gets that.

A function of `rows` gives values, and any other gives one number for each input. On whole vectors the
hosts measure what it asks for together. Then two of them call it, and tell everyone the answer and the
new `state`. Owners cannot repeat that call, so the second is what shows a function that wavers
between machines.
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
from turncoat.defenses.local import LocalPieces
from turncoat.defenses.pieces import Array, Scope
from turncoat.spec import PluginError, SpecError
from turncoat.spec.errors import suggestion
from turncoat.spec.layout import Floats
from turncoat.spec.memory import Buffer, Memory, Take, pack_state, unpack_state
from turncoat.spec.seeds import derive
from turncoat.training.repeating import Function, PluginCall

ROWS, DISTANCES = "rows", "distances"
OF_ROOT = frozenset({"root", "root_products", "root_norm"})
MEASURED = frozenset({DISTANCES, "products", "norms", "root_products", "sample"})  # as a first parameter
IN_A_SLICE = frozenset({"f", "step", "workers"})
OFFERED = MEASURED | OF_ROOT | IN_A_SLICE | {ROWS, "start", "state"}
MAX_WHOLE_VALUES = 1 << 30  # of the `rows` that one host gathers
TRIAL_COLUMNS = 128
CALLS = 2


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
        cls, path: Path, settings: dict[str, Any], where: str, follows: int, is_stage: bool = False
    ) -> "Hook":
        name = "stage" if is_stage else "defend"
        own = _function(path, name)
        if not (parameters := own.signature.parameters):
            raise PluginError(f'"{name}" in {path} must be a function of `{ROWS}` or of `{DISTANCES}`.')
        head, *others = parameters.values()
        first = head.name if head.name in MEASURED else ROWS
        if head.name in OFFERED - MEASURED - {ROWS}:
            leads = ", ".join(f"`{each}`" for each in (ROWS, *sorted(MEASURED)))
            raise PluginError(f'The first parameter of "{name}" in {path} must be one of {leads}.')
        always = {"f", "start"} if first == ROWS else {"f"}
        named = frozenset(
            one.name
            for one in others
            if one.name in always
            or (one.name in OFFERED and one.name not in settings and one.default is one.empty)
        )
        _check_settings([one for one in others if one.name not in named], settings, path, where)
        per_coordinate = own.is_set("PER_COORDINATE")
        columns = _function(path, "columns") if "sample" in {first, *named} and not per_coordinate else None
        hook = cls(where, path, own, columns, settings, first, named, per_coordinate, is_stage, follows)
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
        return "workers" in self.wanted

    def vet(self, workers: int, size: int, f: int, scope: Scope) -> None:
        """Refuse for a new run what would not be run as its author means it."""
        for one in self.own.signature.parameters.values():
            if one.name in OFFERED - self.wanted and one.name not in self.settings:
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
    ) -> tuple[Array, Memory]:
        """The slices here of its values, (S, ..., width), or its (S or 1, m) numbers. And its new section."""
        if self.follows and "alike_stages" not in context.flaws:
            context = replace(context, seed=derive(context.seed, "follows", self.follows))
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
            return np.stack(self.own.call_each(on_slice, context.step, seeds)), {}

        def on_pairs(pairs: Array) -> Array:
            given = {**known, DISTANCES: pairs}
            return self.own.call(
                lambda call: self._call(call, given, len(pairs))[0], context.step, context.seed
            )

        return pieces.decide_on_pairs(scope, on_pairs, context.fine_pairs), {}

    def _on_slice(
        self, pieces: LocalPieces, start: Floats, known: dict[str, Any], index: int, call: PluginCall
    ) -> Array:
        """The function never sees the zeros that pad the vector."""
        width = pieces.layout.width
        size = min(width, pieces.layout.size - pieces.slices[index] * width)
        result = np.zeros(self._shape(len(pieces), width), np.float32)
        if size > 0:
            rows = pieces.block.decode(index, call.lend) if size == width else pieces.decode(index)[:, :size]
            given = {**known, ROWS: rows, "start": start[index, :size]}
            result[..., :size] = self._call(call, given, len(rows))[0]
        return result

    def _on_whole(
        self, pieces: LocalPieces, start: Floats, known: dict[str, Any], context: Context
    ) -> tuple[Array, Memory]:
        layout, wanted, step = pieces.layout, self.wanted, context.step
        known = known | self._measure(pieces, start, context)

        def decide(values: Callable[[Take], Floats], call: PluginCall) -> Array:
            given = {**known, ROWS if ROWS in wanted else "sample": values(call.lend)}
            if ROWS in wanted and "sample" in wanted:
                given["sample"] = given[ROWS][:, self._columns(layout.size, context)]
            if "root" in wanted:
                given["root"] = context.root()[: layout.size]
            section, is_loose = context.memory.get(self.where, b""), "loose_defense_state" in context.flaws
            return with_section(*self._call(call, given, len(pieces), section, is_loose))

        def choose(values: Callable[[Take], Floats]) -> Array:
            return self.own.call(partial(decide, values), step, context.seed)

        if ROWS in wanted:
            decision, again = whole.decide_on_rows(pieces, choose, CALLS)
        else:
            columns = partial(self._columns, layout.size, context)
            decision, again = whole.decide_on_columns(pieces, columns, lambda v: choose(lambda *_: v), CALLS)
        if again is not decision and not np.array_equal(decision, again):
            raise self.own.wavers(step)
        shape = self._shape(len(pieces), layout.size)
        answer, section = split_section(decision, int(np.prod(shape)), self._dtype)
        answer = answer.reshape(shape)
        return pieces.slices_of(answer) if self.first == ROWS else answer[None], {self.where: section}

    def _measure(self, pieces: LocalPieces, start: Floats, context: Context) -> dict[str, Any]:
        """What takes all hosts. Each makes the same calls."""
        wanted = self.wanted
        measured: dict[str, Any] = {}
        if DISTANCES in wanted:
            measured[DISTANCES] = whole.distances_of(pieces, context.fine_pairs)
        if wanted & {"norms", "products"}:
            norms = measured["norms"] = whole.norms_of(pieces)
        if "products" in wanted:
            measured["products"] = whole.cosines_of(pieces, norms) * np.outer(norms, norms)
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
    ) -> tuple[Array, bytes]:
        """Its result, and its new section."""
        given = {name: offered[name] for name in self.wanted - {"state"}}
        shape = self._shape(inputs, given[self.first].shape[-1])
        first, dtype = given.pop(self.first), np.dtype(self._dtype).str
        result, kept = call(
            _ask, first, given | self.settings, section, "state" in self.wanted, dtype, is_loose
        )
        what = f'"{self.own.name}" in {self.path.name}'
        if result.shape != shape:
            raise PluginError(f"{what} must return an array of shape {shape}, not {result.shape}.")
        if not np.isfinite(result).all():
            raise PluginError(f"{what} returned a value that is not finite, from finite inputs.")
        return result, kept


def _function(path: Path, name: str) -> Function:
    advice = "Keep all that it remembers in `state`, and make any random generator inside the call."
    return Function(path, name, "the defense", advice)


def _ask(
    function: Callable[..., Any],
    first: Array,
    given: dict[str, Any],
    section: bytes,
    has_state: bool,
    dtype: str,
    is_loose: bool,
) -> tuple[Array, bytes]:
    """This and the next run in the plug-in's process."""
    state = unpack_state(section)
    answer = function(first, **given, **({"state": state} if has_state else {}))
    return np.atleast_1d(np.asarray(answer, dtype)), pack_state(state, is_loose)


def _ask_columns(function: Callable[..., Any], given: dict[str, Any]) -> Array:
    columns = np.asarray(function(**given))
    return columns if columns.dtype.kind in "iu" else np.zeros(1)


def _check_settings(
    parameters: list[inspect.Parameter], settings: dict[str, Any], path: Path, where: str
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
            advice = suggestion(name, OFFERED)
            raise SpecError(f"{where}.{name}", f"is missing. {path.name} has no default for it.{advice}")
