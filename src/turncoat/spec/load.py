"""Reading a spec from TOML and `--set` flags, and writing it back as plain tables.

Only the shape is checked here. Whether a name and its settings make sense is for the package that
owns the name to say.
"""

import copy
import math
import os
import re
import tomllib
from collections.abc import Iterable, Mapping
from itertools import product
from pathlib import Path
from typing import Any

import msgspec

from turncoat.spec.errors import SpecError
from turncoat.spec.frozen.environment import OF_THE_MACHINE
from turncoat.spec.schema import (
    MIN_WORKERS,
    OPEN_TABLES,
    REPEATED_TABLES,
    DataSpec,
    LossSpec,
    OptimizerSpec,
    Spec,
    Table,
    WorkerSpec,
)
from turncoat.spec.settings import build, common_keys, dotted, shortened
from turncoat.spec.shadowed import LOCAL_KEYS, check_defaults
from turncoat.spec.signatures import defines

MAX_FILE_BYTES = 1 << 20
KEYED_VARIABLE, MAX_KEYED = "TURNCOAT_SPECS_WITH_KEYS", 4  # the latest that were read, one in each line
MAX_DEPTH = 16
MAX_DECLARED, VARIABLE = 64, re.compile(r"\w{1,255}", re.ASCII)
MAX_NAME_BYTES, MAX_PATH_BYTES = 255, 3072  # Linux takes 4,096, of which a job's folder needs some
NOT_TOML = (ValueError, RecursionError)  # a number of 5,000 digits raises no TOMLDecodeError
KEYS_OF_0_6 = (  # and those that have come to its tables since
    "compute",
    "worker",
    *(f"worker.{key}" for key in LOCAL_KEYS),
)
LATER_KEYS = (
    *KEYS_OF_0_6,
    "audit.key",
    "audit.outliers",
    "audit.slices",
    "data.among",
    "env",
    "evaluate_every",
    "exchange.precision",
    "files",
    "flaws",
    "loss",
    "metric",
    "optimizer.file",
    "origin",
    "outputs",
    "secrets",
    "storage.ended_mb",
    "storage.kept_mb",
)  # all that 0.3.3 did not have
PLUGIN_TABLE = re.compile(
    r"model|data|loss|optimizer|worker|defense|defense\.before(\.\d+)?|(attack|metric)\.\d+"
)
EITHER = ("name", "file")  # setting one in such a table takes out the other
INTEGERS = range(-(2**63), 2**63)  # what TOML allows


def load_spec(path: Path | str, sets: Iterable[str] = ()) -> Spec:
    """Read a spec file, then apply each KEY=VALUE of `sets`. Its files lie relative to its folder."""
    return spec_from_dict(read_toml(Path(path)), Path(path).parent, sets)


def read_toml(path: Path) -> dict[str, Any]:
    try:
        with path.open("rb") as file:
            data = file.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise SpecError(str(path), f"cannot be read: {error.strerror}.") from error
    if len(data) > MAX_FILE_BYTES:
        raise SpecError(str(path), f"is larger than the limit of {MAX_FILE_BYTES:,} bytes.")
    if b"audit" in data and b"key" in data:  # an attack of 0.5.0 may read all but what is hidden by name
        latest = [os.path.realpath(path), *os.environ.get(KEYED_VARIABLE, "").splitlines()]
        os.environ[KEYED_VARIABLE] = "\n".join([*dict.fromkeys(latest)][:MAX_KEYED])
    try:
        return tomllib.loads(text := data.decode("utf-8-sig"))
    except UnicodeDecodeError as error:
        raise SpecError(str(path), "is not UTF-8 text, which TOML requires. Save it as UTF-8.") from error
    except NOT_TOML as error:
        raise SpecError(str(path), f"is not valid TOML: {error}.{_quoted_line(text, error)}") from error


def _quoted_line(text: str, error: Exception) -> str:
    """The line that an error names, with escapes that show a look-alike of a space or a quote."""
    named = re.search(r"at line (\d+)", str(error))
    if not named:
        return ""
    line = text.split("\n")[int(named[1]) - 1].strip(" \r")
    return f" The line is: {shortened(line.encode('ascii', 'backslashreplace').decode())}"


def parse_assignment(assignment: str) -> tuple[str, Any]:
    """Split KEY=VALUE, where the value is TOML or else a bare word."""
    key, equals, text = (part.strip() for part in assignment.partition("="))
    if not (equals and text and all(key.split("."))):
        raise SpecError("--set", f'accepts KEY=VALUE, such as exchange.late=wait, not "{assignment}".')
    try:
        return key, tomllib.loads(f"value = {text}")["value"]
    except NOT_TOML:
        return key, text


def set_key(tables: dict[str, Any], key: str, value: Any, is_beside: bool = False) -> None:
    """Set a dotted key in place. A number picks an item of a list, or adds one just past its end.

    A `name` takes out its table's `file`, and the reverse, unless it `is_beside` it.
    """
    node: Any = tables
    where = ""
    parts = key.split(".")
    for depth, part in enumerate(parts, start=1):
        index: str | int
        if isinstance(node, list):
            if not part.isdecimal() or int(part) > len(node):
                raise SpecError(key, f"needs a position from 0 to {len(node)} after {where}, as in {where}.0")
            index = int(part)
            if index == len(node):
                node.append({})
        elif isinstance(node, dict):
            index = _spelling(node, part, where)
            if (
                depth == len(parts)
                and not is_beside
                and value is not None
                and index.lower() in EITHER
                and _may_have_plugin(where)
            ):
                for other in [name for name in node if name.lower() in EITHER]:
                    del node[other]
            node.setdefault(index, [] if not where and part.lower() in REPEATED_TABLES else {})
        else:
            raise SpecError(key, f"cannot be set, because {where} is not a table.")
        if depth == len(parts):
            node[index] = value
        else:
            node[index] = copy.copy(node[index])  # Python may have put one table in two places
        node, where = node[index], dotted(where, part)


def _may_have_plugin(where: str) -> bool:
    return bool(PLUGIN_TABLE.fullmatch(where.lower()))


def _is_common(key: str, where: str) -> bool:
    """Whether the table at `where` has that key whatever it names."""
    kind = OPEN_TABLES.get(where.lower().rstrip("0123456789").removesuffix("."))
    return key.lower() in (common_keys(kind) if kind else EITHER)


def _spelling(table: dict[str, Any], key: str, where: str) -> str:
    """How the table at `where` spells a key. A plug-in's own settings differ by their letter case."""
    is_exact = any(name.lower() == "file" for name in table) if _may_have_plugin(where) else "." in where
    if key in table or (is_exact and not _is_common(key, where) and not where.lower().startswith("fault.")):
        return key
    return next((name for name in table if name.lower() == key.lower()), key)


def spec_from_dict(tables: Mapping[str, Any], base: Path | None, sets: Iterable[str] = ()) -> Spec:
    """Validate the tables of a spec whose files lie relative to `base`, after each KEY=VALUE of `sets`."""
    tables = copy.deepcopy(dict(tables))
    for assignment in sets:
        set_key(tables, *parse_assignment(assignment))
    values = {}
    for key, value in _storable(tables, "").items():
        name = key.lower()
        if name == "sweep":
            raise SpecError(
                name, "makes this file a sweep. Give it to `turncoat sweep` or `turncoat submit`."
            )
        if name == "search":
            raise SpecError(name, "makes this file a search. Give it to `turncoat search`.")
        if name == "origin":
            raise SpecError(name, "is written by `--from RUN@STEP`, and no spec may set it.")
        if name == "flaws":
            raise SpecError(name, "are those of a run that an earlier release stored. No spec may set them.")
        if name in REPEATED_TABLES:
            if not isinstance(value, list):
                raise SpecError(name, f"accepts a list of tables. Write [[{name}]], with two brackets.")
            value = [
                _open_table(OPEN_TABLES[name], table, dotted(name, index), base)
                for index, table in enumerate(value)
            ]
        elif name in OPEN_TABLES:
            value = _open_table(OPEN_TABLES[name], value, name, base)
        values[key] = value
    data = next((table for table in values.values() if isinstance(table, DataSpec)), DataSpec())
    loss = next((key for key in values if key.lower() == "loss"), "loss")
    if str(data.settings.get("task")).lower() == "regression" and not tables.get(loss):
        values[loss] = LossSpec(name="mse")
    spec = build(Spec, values, "")
    _check_declared(spec)
    if spec.drawn < MIN_WORKERS:
        found = f"{spec.worker.participation:g} of {spec.workers} workers is {spec.drawn}"
        raise SpecError("worker.participation", f"must draw at least {MIN_WORKERS} workers, and {found}.")
    return spec


def _check_declared(spec: Spec) -> None:
    for key, names in (("env", spec.env), ("secrets", spec.secrets)):
        if len(names) > MAX_DECLARED or not all(map(VARIABLE.fullmatch, names)):
            raise SpecError(key, f'accepts up to {MAX_DECLARED} names of variables, such as ["SCALE"].')
    if len(spec.outputs) > MAX_DECLARED or not all(spec.outputs):
        raise SpecError("outputs", f"accepts the paths of up to {MAX_DECLARED} folders.")
    for path in spec.outputs:
        check_path("outputs", path)
    for name in spec.env:
        if name in spec.secrets:
            raise SpecError("env", f"would record {name}, which is among the `secrets`. Name it only once.")
        if OF_THE_MACHINE.fullmatch(name):
            raise SpecError("env", f"cannot record {name}, which plug-ins get from their machine. Remove it.")


def check_path(field: str, path: Any) -> None:
    """Refuse what no file can be called, which would else pass for a fault of the machine."""
    if isinstance(path, str):
        name = path.encode(errors="replace")
        if b"\0" in name or len(name) > MAX_PATH_BYTES or max(map(len, name.split(b"/"))) > MAX_NAME_BYTES:
            limits = f"{MAX_PATH_BYTES} bytes, with {MAX_NAME_BYTES} in each name"
            raise SpecError(field, f"accepts a path of at most {limits}, and no NUL.")


def _check_file(field: str, file: Any, base: Path | None) -> None:
    check_path(field, file)
    if base and isinstance(file, str) and not (base / file).is_file():
        raise SpecError(field, f"{base / file} is not a file.")


def _open_table(cls: type[Table], table: Any, where: str, base: Path | None) -> Table:
    if not isinstance(table, dict):
        raise SpecError(
            where, f'accepts a table, such as [{where.split(".")[0]}] with name = "..." below it.'
        )
    keys = common_keys(cls)
    common = {key.lower(): value for key, value in table.items() if key.lower() in keys}
    # A plug-in's settings are its own arguments, and so keep their case.
    spell = str if "file" in common else str.lower
    settings = {spell(key): value for key, value in table.items() if key.lower() not in keys}
    if len(common) + len(settings) < len(table):
        raise SpecError(where, "has one key twice, in different letter case.")
    file = common.get("file")
    _check_file(dotted(where, "file"), file, base)
    if where == "defense":
        before = settings.get("before")
        for index, stage in enumerate(before if isinstance(before, list) else [before]):
            if isinstance(stage, dict):
                _check_file(f"{where}.before.{index}.file", stage.get("file"), base)
    if where == "data":
        check_path("data.path", settings.get("path"))
    if isinstance(file, str):
        if base:
            if cls is WorkerSpec and defines(base / file, "train", base) > defines(base / file, "send", base):
                _take_own_training(common, file)
            check_defaults(cls, common, where, base / file, base)
        common.setdefault("name", Path(file).stem)
        if cls is OptimizerSpec and common.get("momentum") == 0:  # which the plug-in is given, unlike none
            settings["momentum"] = 0
    elif cls is WorkerSpec:
        build(Table, settings, where)
        for key in filter(common.get, ("name", "slots")):
            raise SpecError(dotted(where, key), "applies only to a plug-in, and worker.file names none.")
    elif isinstance(common.get("name"), str):
        common["name"] = common["name"].lower()
    return build(cls, {**common, "settings": settings}, where)


def _take_own_training(worker: dict[str, Any], file: str) -> None:
    if str(worker.setdefault("local_optimizer", "own")).lower() != "own":
        raise SpecError("worker.local_optimizer", f"has no effect on train() in {file}. Leave it out.")


def _storable(value: Any, where: str, depth: int = 0, is_own: bool = False) -> Any:
    """A copy of `value` that a manifest's JSON gives back unchanged.

    None leaves a key unset, except in what `is_own` to a plug-in, to which it could mean something else.
    """
    if depth > MAX_DEPTH:
        raise SpecError(where, f"is nested more than {MAX_DEPTH} deep.")
    if isinstance(value, Mapping):
        for key in value if is_own else ():
            if not isinstance(key, str):
                advice = "Write it as text, or give a list of pairs."
                raise SpecError(where, f"has the key {key!r}, and a spec stores only text as keys. {advice}")
        given = {str(key): item for key, item in value.items()}
        has_plugin = _may_have_plugin(where) and any(key.lower() == "file" and given[key] for key in given)
        own = {
            key for key in given if is_own or (has_plugin and not _is_common(key, where) and key != "before")
        }
        return {
            key: _storable(item, dotted(where, key), depth + 1, key in own)
            for key, item in given.items()
            if item is not None or key in own
        }
    if isinstance(value, list | tuple | range):
        return [_storable(item, dotted(where, index), depth + 1, is_own) for index, item in enumerate(value)]
    if isinstance(value, Path):
        return str(value)
    if hasattr(value, "tolist"):  # NumPy's numbers and arrays
        return _storable(value.tolist(), where, depth + 1)
    if isinstance(value, float) and not math.isfinite(value):
        raise SpecError(where, f"accepts only finite numbers, not {value}.")
    if isinstance(value, int) and value not in INTEGERS:
        raise SpecError(where, "accepts only whole numbers that fit in 64 bits.")
    if value is None:
        raise SpecError(where, "accepts no None, since TOML has none. Leave the key out for its default.")
    if not isinstance(value, int | float | str):
        raise SpecError(where, f"accepts no {type(value).__name__}. Put text in quotes.")
    return value


def spec_to_dict(spec: Spec) -> dict[str, Any]:
    """The tables that a spec file would hold, with every default filled in."""
    tables: dict[str, Any] = msgspec.to_builtins(spec)
    del tables["flaws"]
    for name in OPEN_TABLES:
        if name in REPEATED_TABLES:
            tables[name] = [_flat(table) for table in tables[name]]
        else:
            tables[name] = _flat(tables[name])
    for name in ("audit", "exchange", "storage"):
        tables[name] = _without_unset(tables[name])
    return _without_unset(tables)


def _without_unset(table: dict[str, Any]) -> dict[str, Any]:
    """TOML has no null."""
    return {key: value for key, value in table.items() if value is not None}


def without_later_defaults(tables: dict[str, Any], keys: Iterable[str] = LATER_KEYS) -> dict[str, Any]:
    """Drop the keys that came after 0.3.3 where they have their defaults, in place.

    Submissions and a sweep's cells are known by a hash of their tables, which must not change with a release.
    """
    plain = Spec(workers=0, steps=0)
    for key, defaults in product(keys, (msgspec.to_builtins(plain), spec_to_dict(plain))):
        table, _, name = key.rpartition(".")
        given, default = (tables.get(table, {}), defaults[table]) if table else (tables, defaults)
        if given.get(name) == default.get(name):
            given.pop(name, None)
    return tables


def _flat(table: dict[str, Any]) -> dict[str, Any]:
    common = {key: value for key, value in table.items() if key != "settings" and value is not None}
    if "file" in common and common.get("momentum") == 0:
        del common["momentum"]
    return {**common, **table["settings"]}
