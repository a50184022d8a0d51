"""A sweep is a spec with a `[sweep]` table, and expands to one spec for each cell of its grid.

Every key under `[sweep]` is a key of the spec. A list is an axis, and any other value holds for the
whole grid. `control = true` adds each cell once more without its attacks. Each `[[sweep.case]]` is
the grid with some axes added or replaced. Cells that come out as the same experiment are run once.
"""

import copy
import itertools
import json
import math
import re
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

import msgspec
from blake3 import blake3

from turncoat.spec import Spec, SpecError, parse_assignment, read_toml, set_key, spec_from_dict
from turncoat.spec.load import without_later_defaults
from turncoat.spec.own_settings import files_of, keywords_of, orders_of
from turncoat.spec.schema import MAX_NAME_CHARS, OPEN_TABLES, REPEATED_TABLES, WorkerSpec
from turncoat.spec.settings import common_keys
from turncoat.spec.signatures import settings_in

MAX_CELLS = 1000
KEY_BYTES = 8

Choice = dict[str, Any]  # one value for each axis, by dotted key


@dataclass(frozen=True)
class Cell:
    spec: Spec  # its name says which cell it is
    former: "Cell | None" = None  # as 0.8.0 named it, with `audit.key` in full

    @property
    def key(self) -> str:
        """A name for the cell's folder, the same whenever its spec is."""
        return _fingerprint(self.spec)


def load_sweep(path: Path | str, sets: Iterable[str] = ()) -> list[Cell]:
    """Read a sweep, or a plain spec as a sweep of one cell, after applying each KEY=VALUE of `sets`."""
    return expand(read_toml(Path(path)), Path(path).parent, sets)


def is_sweep(tables: Mapping[str, Any]) -> bool:
    return any(key.lower() == "sweep" for key in tables)


def override_all(tables: dict[str, Any], changes: Iterable[tuple[str, Any]]) -> None:
    """Make the changes in place. A key that is set holds over every axis, but a later one of its own."""
    fixed: list[tuple[str, Any]] = []
    for given, value in changes:
        key = _spelled(given)
        _override(tables, key, copy.deepcopy(value))
        if not _within(key, "sweep"):
            fixed = [
                (each, had) for each, had in fixed if not _within(_target(each, [had]), _target(key, [value]))
            ]
            fixed.append((key, value))
            continue
        axis = _target(key.removeprefix("sweep."), value)
        fixed = [(each, had) for each, had in fixed if _target(each, [had]) != axis]
        grids = _take_grids(tables)
        for (each, had), grid in itertools.product(fixed, grids):
            if each not in grid and any(_within(each, outer) for outer in grid):
                grid[each] = [had]
        if grids:
            tables["sweep"] = grids


def _override(tables: dict[str, Any], key: str, value: Any) -> None:
    """Set a key in place for every cell, so that no axis sets it again. `sweep.KEY` sets an axis."""
    grids = _take_grids(tables)
    table, _, axis = key.partition(".")
    if table == "sweep" and axis:
        grids = [each for grid in grids or [{}] for each in _with_axes(grid, {axis: value})]
    elif table == "sweep":
        grids = _take_grids({key: value})
    else:
        set_key(tables, key, value)
        for grid in grids:
            for axis in [axis for axis in grid if _within(_target(axis, grid[axis]), _target(key, [value]))]:
                del grid[axis]
            # An axis may replace the whole table, or spell a built-in's setting in another case.
            if any(_within(key.lower(), axis.lower()) for axis in grid):
                grid[key] = [value]
    if grids:
        tables["sweep"] = grids


def expand(tables: Mapping[str, Any], base: Path | None, sets: Iterable[str] = ()) -> list[Cell]:
    """The cells of a sweep, all of one seed before the next, so that a whole table exists early.

    Without a `base`, no plug-in is read.
    """
    common = copy.deepcopy(dict(tables))
    override_all(common, map(parse_assignment, sets))
    grids = _take_grids(common)
    if not grids:
        return [Cell(spec_from_dict(common, base))]
    cells: dict[tuple[str, str, str], Cell] = {}
    keys: set[str] = set()
    parameters = cache(lambda file, function: settings_in(base / file, function, base) if base else set())

    def order_of(spec: Spec) -> str:
        keywords = keywords_of(spec, lambda where, function: parameters(files_of(spec)[where], function))
        return repr(orders_of(spec, keywords))

    def named(spec: Spec, label: str, experiment: object) -> Cell:
        if (cell := Cell(_named(spec, label))).key in keys:  # its name is cut before the difference
            cell = Cell(_named(spec, label, blake3(repr(experiment).encode()).hexdigest(KEY_BYTES)))
        keys.add(cell.key)
        return cell

    for grid in grids:
        for choice in _choices(grid):
            spec = _spec_of(common, choice, base)
            if (experiment := (_fingerprint(spec), spec.exchange.encoding, order_of(spec))) in cells:
                continue
            cell, label = named(spec, label_of(choice), experiment), label_of(choice, shows_key=True)
            is_renamed = label != label_of(choice)
            cells[experiment] = Cell(cell.spec, named(spec, label, experiment)) if is_renamed else cell
            if len(cells) > MAX_CELLS:
                raise SpecError("sweep", f"has more cells than the limit of {MAX_CELLS:,}.")
    seeds = list(dict.fromkeys(cell.spec.seed for cell in cells.values()))
    return sorted(cells.values(), key=lambda cell: seeds.index(cell.spec.seed))


def _take_grids(tables: dict[str, Any]) -> list[dict[str, Any]]:
    """Remove the sweep's tables, and return each with dotted keys."""
    grids = []
    for key in [key for key in tables if key.lower() == "sweep"]:
        value = tables.pop(key)
        grids += value if isinstance(value, list) else [value]
    if not all(isinstance(grid, Mapping) for grid in grids):
        raise SpecError("sweep", "accepts a table, such as [sweep] with seed = [1, 2, 3] below it.")
    flat = [case for grid in grids for case in _cases(dict(dotted_items(grid)))]
    total = sum(math.prod(len(_values(axis)) for axis in grid.values()) for grid in flat)
    if total > MAX_CELLS:
        raise SpecError("sweep", f"has {total:,} cells, and the limit is {MAX_CELLS:,}.")
    return flat


def _cases(grid: dict[str, Any]) -> list[dict[str, Any]]:
    cases = grid.pop("case", [{}])
    if not (isinstance(cases, list) and cases and all(isinstance(case, Mapping) for case in cases)):
        raise SpecError("sweep.case", "accepts a list of tables. Write [[sweep.case]], with two brackets.")
    return [each for case in cases for each in _with_axes(grid, dict(dotted_items(case)))]


def _with_axes(grid: dict[str, Any], axes: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """A table without a name takes the grid's names, also if it stands beside one that has its own."""
    for key, axis in axes.items():
        nameless = [value for value in _values(axis) if value and not _has_a_name(value)]
        if key not in OPEN_TABLES or not nameless:
            continue
        if key in grid and _target(key, grid[key]) != key:
            grid = {_name_key(key) if each == key else each: values for each, values in grid.items()}
        has_names = any(_target(each, values) == _name_key(key) for each, values in grid.items())
        if has_names and (named := list(filter(_has_a_name, _values(axis)))):
            others = [value for value in _values(axis) if not _has_a_name(value)]
            for part in (named, others):
                yield from _with_axes(grid, axes | {key: part})
            return
    yield _merged(grid, axes)


def _merged(grid: dict[str, Any], axes: dict[str, Any]) -> dict[str, Any]:
    """The grid with these axes in place of those that set the same key, or the name of their table."""
    replaced = {_target(key, axis) for key, axis in axes.items()}
    replaced |= {_name_key(key) for key, axis in axes.items() if _has_a_name(_values(axis))}
    kept = {key: axis for key, axis in grid.items() if key in axes or _target(key, axis) not in replaced}
    merged = kept | axes
    setters: dict[str, str] = {}
    for key, axis in merged.items():
        if (other := setters.setdefault(_target(key, axis), key)) != key and not _names_a_file(key, other):
            raise SpecError(f"sweep.{key}", f"would undo sweep.{other}. Give each a [[sweep.case]].")
    return merged


def _names_a_file(one: str, other: str) -> bool:
    table = one.rpartition(".")[0]
    return {one, other} == {f"{table}.name", f"{table}.file"}


def _has_a_name(value: Any) -> bool:
    if isinstance(value, Mapping):
        return any(key.lower() in ("name", "file") for key in value)
    return any(map(_has_a_name, value)) if isinstance(value, list | tuple) else isinstance(value, str)


def _target(key: str, axis: Any) -> str:
    """The key that an axis sets, in full. A table's `file` stands in place of its `name`."""
    table, _, last = key.rpartition(".")
    if last == "file" and any(value is not None for value in _values(axis)):
        return f"{table}.name"
    return _name_key(key) if all(isinstance(value, str) for value in _values(axis)) else key


def _name_key(key: str) -> str:
    """The key that a bare name for this one sets."""
    if key not in OPEN_TABLES:
        return key
    return f"{key}.0.name" if key in REPEATED_TABLES else f"{key}.name"


def _spelled(key: str) -> str:
    """In lower case, but for what may be a plug-in's setting."""
    table, dot, rest = key.partition(".")
    if (table := table.lower()) == "sweep":
        return table + dot + _spelled(rest)
    parts = rest.split(".")
    first = next((part for part in parts if not part.isdecimal()), "")
    is_setting = table in OPEN_TABLES and first.lower() not in common_keys(OPEN_TABLES[table])
    return table + dot + (rest if is_setting else rest.lower())


def dotted_items(table: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for key, value in table.items():
        if isinstance(value, Mapping):
            yield from dotted_items(value, f"{prefix}{key}.")
        else:
            yield _spelled(f"{prefix}{key}"), value


def _within(key: str, outer: str) -> bool:
    return key == outer or key.startswith(f"{outer}.")


def _values(axis: Any) -> list[Any] | tuple[Any, ...] | range:
    if hasattr(axis, "tolist"):  # NumPy's numbers and arrays
        axis = axis.tolist()
    return axis if isinstance(axis, list | tuple | range) else [axis]


def _choices(grid: dict[str, Any]) -> Iterator[Choice]:
    control = grid.get("control", False)
    if not isinstance(control, bool):
        raise SpecError("sweep.control", "accepts true or false.")
    axes = {key: _values(axis) for key, axis in grid.items() if key != "control"}
    for key, values in axes.items():
        if not values:
            raise SpecError(f"sweep.{key}", "is an empty list. An axis needs at least one value.")
    for values_of_cell in itertools.product(*axes.values()):
        choice = dict(zip(axes, values_of_cell, strict=True))
        if control:
            yield {"attack": []} | {key: value for key, value in choice.items() if not _within(key, "attack")}
        yield choice


def _spec_of(common: dict[str, Any], choice: Choice, base: Path | None) -> Spec:
    tables = copy.deepcopy(common)
    done: list[str] = []
    try:
        for key in sorted(choice, key=lambda key: key.count(".")):  # whole tables before keys in them
            is_beside = any(_names_a_file(key, other) for other in done)
            set_key(tables, *_assignment(key, copy.deepcopy(choice[key])), is_beside=is_beside)
            done.append(key)
        return spec_from_dict(tables, base)
    except SpecError as error:
        raise SpecError(error.field, f"{error.message} (In the sweep's cell {label_of(choice)}.)") from error


def _assignment(key: str, value: Any) -> tuple[str, Any]:
    """Spell out the short forms: a bare name for a table, and one table for a list of them."""
    if key in OPEN_TABLES and isinstance(value, str):
        return _name_key(key), value
    if key in REPEATED_TABLES and isinstance(value, Mapping):
        return key, [value]
    return key, value


def _named(spec: Spec, label: str, mark: str = "") -> Spec:
    name = f"{spec.name}: {label}" if label else spec.name
    if len(name) > MAX_NAME_CHARS:
        suffix = f"… {mark or _fingerprint(spec)}"
        name = name[: MAX_NAME_CHARS - len(suffix)] + suffix
    return msgspec.structs.replace(spec, name=name)


def label_of(choice: Choice, shows_key: bool = False) -> str:
    shown = choice if shows_key else {key: _unkeyed(key, value) for key, value in choice.items()}
    return ", ".join(f"{key}={_text(value)}" for key, value in shown.items())


def unkeyed_name(spec: Spec) -> str:
    """Also of a cell that 0.8.0 named, where the name may be cut in the middle of the key."""
    if not (key := spec.audit.key):
        return spec.name
    starts = "|".join(re.escape(key[:length]) for length in range(min(len(key), MAX_NAME_CHARS), 0, -1))
    shown = rf"(audit\.key=|audit=\([^()]*?\b(?i:key)=)(?:{re.escape(key)}(?=, |\)|$)|(?:{starts})(?=…))"
    return re.sub(shown, lambda found: f"{found[1]}{_unkeyed('audit.key', key)}", spec.name)


def without_keys(text: str, keys: Iterable[str | None]) -> str:
    """A message may quote any start of what 0.8.0 wrote: a cell's name, or a row of its page's settings."""
    known = sorted(filter(None, keys), key=len, reverse=True)

    def hidden(found: re.Match[str]) -> str:
        starts = {key[:end]: key for key in known for end in range(1, len(key) + 1)}
        starts = {it: key for it, key in starts.items() if found[2].startswith(it)}
        start = max(starts, key=len, default="")
        rest = without_keys(found[2][len(start) :], known)
        return f"{found[1]}{_unkeyed('audit.key', starts[start]) if start else ''}{rest}"

    return re.sub(r"(?is)(audit\.key[= ]|audit=\([^()]*?\bkey=)(.*)", hidden, text)


def _unkeyed(key: str, value: Any) -> Any:
    """A cell's name goes into results and to trackers, where an attack may read it."""
    if key == "audit" and isinstance(value, Mapping):
        return {name: _unkeyed(f"audit.{name.lower()}", item) for name, item in value.items()}
    return f"#{blake3(str(value).encode()).hexdigest(4)}" if key == "audit.key" else value


def _text(value: Any) -> str:
    if isinstance(value, Mapping):
        settings = ", ".join(f"{key}={_text(item)}" for key, item in value.items() if key != "name")
        return f"{value.get('name', '')}({settings})" if settings else str(value.get("name", "default"))
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(_text, value))}]" if value else "none"
    return json.dumps(value) if isinstance(value, bool) else str(value)


def experiment_of(spec: Spec) -> str:
    """The same for two cells that differ only in their names, or in what was read from their plug-ins."""
    if spec.worker.local_optimizer == "own":
        spec = msgspec.structs.replace(
            spec, worker=msgspec.structs.replace(spec.worker, local_optimizer=WorkerSpec().local_optimizer)
        )
    return _fingerprint(msgspec.structs.replace(spec, name=""))


def _fingerprint(spec: Spec) -> str:
    tables = without_later_defaults(msgspec.to_builtins(spec.or_encoding("int8")))  # the earlier default
    return blake3(msgspec.json.encode(tables, order="sorted")).hexdigest(KEY_BYTES)
