"""A defense applied to an array or a tensor, for notebooks and for comparing with other tools.

The rows are cut into slices where they lie, and go through the kernels that runs use, as float32.
"""

import os
import sys
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import structs

from turncoat.defenses.context import Context
from turncoat.defenses.defense import Defense, combine, defense_for
from turncoat.defenses.hook import OF_ROOT, OF_TASK
from turncoat.defenses.local import LocalPieces
from turncoat.defenses.pieces import Array
from turncoat.defenses.tables import plugin_files_of
from turncoat.kernels.parallel import set_threads
from turncoat.plugins.process import plugin_at
from turncoat.plugins.renewal import retire_if_stale
from turncoat.spec import SpecError, build
from turncoat.spec.layout import Floats, Layout
from turncoat.spec.memory import Memory
from turncoat.spec.schema import MAX_ROWS, DefenseSpec
from turncoat.system.floats import with_floats
from turncoat.system.room import usable_cores

VALUES_WORTH_THREADS = 1 << 20
LARGEST = float(np.finfo(np.float32).max)
ITERATIONS_TO_SETTLE = 300  # the geometric median stops as soon as it has


@with_floats()
def aggregate(
    rows: Any,
    name: str | os.PathLike[str],
    f: int | None = None,
    *,
    root: Any = None,
    state: dict[str, bytes] | None = None,
    step: int = 1,
    model: Any = None,
    sizes: Any = None,
    examples: Any = None,
    root_loss: Any = None,
    **settings: Any,
) -> Any:
    """Combine the n rows of an n × d array or tensor, as whole vectors, into one of the same kind.

    `name` is a rule's or a plug-in file's. `f` is how many attackers to assume, by default as in a run.
    `settings` are those of the spec's `[defense]` table, with `start` for the last aggregate (zero if not
    given). As in a run, a row with a value that is not finite in float32 is left out, as one of the f.

    `root` stands for the gradient on the root set. A defense that remembers does so in `state`: give it one
    dict, empty at first, at every call. `model`, `sizes`, `examples` and `root_loss` are for a defense
    that asks for them.
    """
    given = _as_array(rows, "rows")
    if given.ndim != 2 or not given.size or len(given) > MAX_ROWS:
        raise SpecError("rows", f"accepts an n × d array with 1 to {MAX_ROWS} rows, not shape {given.shape}.")
    name, size = os.fspath(name), given.shape[1]
    start = _take_start(settings, name.lower(), size)
    if name.lower() in ("foolsgold", "fldetector"):
        settings.setdefault("features", size)
    if name.lower() == "flame" and model is None:  # so the rows' own cosines count
        model = np.zeros(size, np.float32)
    plain = {
        key: value.item() if isinstance(value, np.generic) else value
        for key, value in {"f": f, **settings}.items()
    }
    common = {"file": name} if name.endswith(".py") else {"name": name.lower()}
    common |= {"scope": plain.pop("scope", "whole"), "f": plain.pop("f")}
    table = build(DefenseSpec, {**common, "settings": plain}, "defense")
    if table.f == "attackers":
        raise SpecError("f", "accepts a number here. Only a run knows its attackers.")
    for file in plugin_files_of(table).values():
        retire_if_stale(plugin_at(Path(file)))
    defense = defense_for(table, len(given), Path())
    of_task = {"model": model, "sizes": sizes, "examples": examples, "root_loss": root_loss}
    wanted = defense.wanted
    if own := {key: value for key, value in of_task.items() if value is not None and key not in wanted}:
        defense = defense_for(structs.replace(table, settings=table.settings | own), len(given), Path())
    defense.vet(len(given), size, tries=False)
    if (defense.rule.uses_root or bool(wanted & OF_ROOT - OF_TASK)) == (root is None):
        raise SpecError("root", "is needed by a defense that uses a root set, and accepted by no other.")
    gradient = None if root is None else _as_vector(root, "root", size)
    context = Context(step, state or {}, lambda: np.asarray(gradient, np.float32), sizes=[size].copy)
    context = _with_task(context, {key: of_task[key] for key in wanted & OF_TASK}, given)
    if common["scope"] != "whole":
        raise SpecError(
            "defense.scope", 'accepts only "whole" here. To work slice by slice, pass each slice.'
        )
    if given.size >= VALUES_WORTH_THREADS:
        set_threads(usable_cores())
    with np.errstate(over="ignore", invalid="ignore"):
        result, memory = _aggregate(defense, given, start, context)
    if state is not None:
        state.update({owner: bytes(section) for owner, section in memory.items()})
    result = result.astype(given.dtype if given.dtype.kind == "f" else np.float64, copy=False)
    if not _is_tensor(rows):
        return result
    tensor = sys.modules["torch"].from_numpy(result)
    return tensor.to(rows.device, rows.dtype if rows.is_floating_point() else tensor.dtype)


def _aggregate(defense: Defense, rows: Array, start: Array | None, context: Context) -> tuple[Array, Memory]:
    pieces = LocalPieces.of_rows(np.asarray(rows, np.float32))
    size = pieces.layout.size
    if defense.weighted_mean and rows.dtype == np.float32:
        # A finite sum with a share of every row shows that all are finite, which saves a pass.
        combined = combine(defense, pieces, _by_slice(pieces.layout, start), context)
        if combined.weights is not None and combined.weights.all() and np.isfinite(combined.aggregate).all():
            return combined.aggregate.ravel()[:size], {}
    finite = np.flatnonzero(np.isfinite(pieces.distances(None)).all(axis=0))
    if not len(finite):
        raise SpecError("rows", "has no row whose values are all finite in float32.")
    defense = replace(defense, f=max(0, defense.f - (len(rows) - len(finite))))
    pieces = pieces.select(finite)
    origin = np.zeros(size, np.float32)
    start = origin if start is None else start
    follows_shift = defense.rule.follows_shift and all(stage.follows_shift for stage in defense.stages)
    if rows.dtype != np.float32 and follows_shift and not defense.rule.by_examples:
        # float32 could not tell close points far from zero apart, so they are moved near zero first.
        origin = start if defense.rule.uses_start else pieces.median().ravel()[:size]
        moved = np.subtract(rows[finite], origin, dtype=np.float64)
        pieces = LocalPieces.of_rows(moved.clip(-LARGEST, LARGEST, out=moved).astype(np.float32))
    combined = combine(defense, pieces, _by_slice(pieces.layout, start - origin), context)
    return np.add(combined.aggregate.ravel()[:size], origin, dtype=np.float64), combined.memory


def _with_task(context: Context, given: dict[str, Any], rows: Array) -> Context:
    """Without `sizes`, the vector is one layer."""
    count, size = rows.shape
    for key, value in given.items():
        if value is None and key != "sizes":
            raise SpecError(key, "is needed by this defense.")
    if "model" in given:
        context = replace(context, model=_as_vector(given["model"], "model", size).astype(np.float32).copy)
    if given.get("sizes") is not None:
        sizes = _as_array(given["sizes"], "sizes")
        if sizes.ndim != 1 or sizes.dtype.kind == "f" or (sizes < 0).any() or sizes.sum() != size:
            raise SpecError("sizes", f"accepts lengths that add up to {size}.")
        context = replace(context, sizes=sizes.tolist)
    if "examples" in given:
        examples = _as_array(given["examples"], "examples")
        if examples.shape != (count,) or examples.dtype.kind == "f" or (examples < 0).any():
            raise SpecError("examples", f"accepts {count} counts, one for each row.")
        context = replace(context, examples=examples.astype(np.int64).copy)
    if "root_loss" in given:
        if not callable(given["root_loss"]):
            raise SpecError("root_loss", "accepts a function from a vector of parameters to a number.")
        context = replace(context, root_loss=lambda vector: float(given["root_loss"](vector.copy())))
    return context


def _by_slice(layout: Layout, vector: Array | None) -> Floats:
    padded = np.zeros(layout.padded, np.float32)
    if vector is not None:  # zeros that nobody writes cost no time
        padded[: layout.size] = vector
    return padded.reshape(layout.slices, layout.width)


def _take_start(settings: dict[str, Any], name: str, size: int) -> Array | None:
    """Remove a starting point from the settings, and give the geometric median its own defaults."""
    has_start = settings.get("start") is not None and not isinstance(settings["start"], str)
    start = _as_vector(settings.pop("start"), "start", size) if has_start else None
    if settings.get("start", "") is None:
        del settings["start"]
    if name == "geometric_median":
        settings.setdefault("iterations", ITERATIONS_TO_SETTLE)
        settings.setdefault("start", "previous" if has_start else "median")
    return start


def _as_vector(value: Any, where: str, size: int) -> Array:
    vector = _as_array(value, where)
    if vector.shape != (size,) or not (np.abs(vector) <= LARGEST).all():
        raise SpecError(where, f"accepts {size} values that are finite in float32, one for each column.")
    return vector


def _is_tensor(value: Any) -> bool:
    return "torch" in sys.modules and isinstance(value, sys.modules["torch"].Tensor)


def _as_array(value: Any, where: str) -> Array:
    if _is_tensor(value):
        value = value.detach().cpu()
        value = value.float() if value.element_size() < np.dtype(np.float32).itemsize else value
        value = value.numpy()
    try:
        array = np.asarray(value)
    except ValueError as error:
        raise SpecError(where, f"is not an array: {error}") from error
    if array.dtype.kind not in "fiu":
        raise SpecError(where, f"accepts real numbers, not {array.dtype}.")
    return array
