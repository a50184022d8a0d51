"""A plug-in's settings, as far as it could tell two apart: with their types and their order."""

import json
import re
from collections.abc import Callable, Collection, Mapping
from typing import Any

from turncoat.spec.flaws import is_sorted
from turncoat.spec.load import spec_to_dict
from turncoat.spec.schema import OPEN_TABLES, TASK_TABLES, Spec
from turncoat.spec.settings import common_keys
from turncoat.spec.signatures import IN_ORDER

# An attack is a class, whose fields have no order.
FUNCTIONS = {
    "model": "build",
    "data": "load",
    "loss": "loss",
    "optimizer": "update",
    "defense": "defend",
    "defense.before": "stage",
    "metric": "metric",
}
NEVER_SORTED = ("model", "loss", "worker")  # they got their settings from the task's file, not the manifest
UNSET = "unset"
LIKE_A_VALUE = re.compile(rf'true|false|null|{UNSET}|-?[0-9][0-9.e+-]*|["\[{{].*', re.DOTALL)


class Typed(str):
    """A value as JSON, so that 1, 1.0, true and "1" all differ."""

    __repr__ = str.__str__


def typed(value: Any) -> Any:
    if value and isinstance(value, dict):
        return {key: typed(item) for key, item in value.items()}
    if value and isinstance(value, list) and all(isinstance(item, dict) for item in value):
        return [typed(item) for item in value]
    if value is None or (isinstance(value, str) and not LIKE_A_VALUE.fullmatch(value)):
        return value
    return Typed(json.dumps(value, ensure_ascii=False, sort_keys=True))


def with_types(tables: dict[str, Any]) -> dict[str, Any]:
    """In place. A built-in converts its settings, so there 1 is 1.0."""
    for where, table in plugin_tables(tables).items():
        table.update({key: typed(value) for key, value in own_settings(where, table).items()})
    return tables


def plugin_tables(tables: dict[str, Any]) -> dict[str, dict[str, Any]]:
    """Of a spec as `spec_to_dict` gives it, by their dotted keys."""
    found = {name: tables[name] for name in (*TASK_TABLES, "defense") if name in tables}
    before = tables["defense"].get("before", [])
    lists = {"defense.before": before if isinstance(before, list | tuple) else [before]}
    for name, each in (lists | {name: tables.get(name, ()) for name in ("attack", "metric")}).items():
        found |= {f"{name}.{index}": table for index, table in enumerate(each) if isinstance(table, dict)}
    return {where: table for where, table in found.items() if isinstance(table.get("file"), str)}


def own_settings(where: str, table: Mapping[str, Any]) -> dict[str, Any]:
    ours = common_keys(OPEN_TABLES[where.partition(".")[0]]) + ["before"] * (where == "defense")
    return {key: value for key, value in table.items() if key not in ours}


def settings_of(spec: Spec) -> dict[str, dict[str, Any]]:
    return {where: own_settings(where, table) for where, table in plugin_tables(spec_to_dict(spec)).items()}


def files_of(spec: Spec) -> dict[str, str]:
    return {where: table["file"] for where, table in plugin_tables(spec_to_dict(spec)).items()}


def keywords_of(spec: Spec, parameters: Callable[[str, str], set[str]]) -> dict[str, set[str]]:
    """By plug-in, the settings whose order it may see: those that go to its `**keywords`.

    `parameters` gives those of a table's function.
    """
    found = {}
    for where, settings in settings_of(spec).items():
        function = spec.worker.function if where == "worker" else FUNCTIONS.get(where.rstrip(".0123456789"))
        if function and len(settings) > 1 and IN_ORDER in (named := parameters(where, function)):
            found[where] = settings.keys() - named
    return found


def orders_of(spec: Spec, keywords: Mapping[str, Collection[str]]) -> dict[str, dict[str, str]]:
    """By plug-in and setting. That of its `keywords` has no setting's name."""

    def keys(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: keys(item) for key, item in value.items()}
        return [keys(item) for item in value] if isinstance(value, list | tuple) else None

    orders = {}
    for where, settings in settings_of(spec).items():
        if len(its := [key for key in settings if key in keywords.get(where, ())]) > 1:
            settings[""] = dict.fromkeys(its)
        was_sorted = where not in NEVER_SORTED and is_sorted(spec, where.partition(".")[0])
        texts = {key: json.dumps(keys(settings[key]), sort_keys=was_sorted) for key in sorted(settings)}
        orders[where] = {key: text for key, text in texts.items() if "{" in text}
    return orders
