"""A plug-in's settings, as far as it could tell two apart: with their types, and the order inside them."""

import json
import re
from collections.abc import Mapping
from typing import Any

from turncoat.spec.load import spec_to_dict
from turncoat.spec.schema import OPEN_TABLES, TASK_TABLES, Spec
from turncoat.spec.settings import common_keys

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


def orders_of(spec: Spec) -> dict[str, dict[str, str]]:
    """By plug-in and setting. The settings themselves are keywords, and have no order."""

    def keys(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: keys(item) for key, item in value.items()}
        return [keys(item) for item in value] if isinstance(value, list | tuple) else None

    were_sorted = "sorted_tables" in spec.flaws
    return {
        where: {
            key: text
            for key, value in sorted(settings.items())
            if "{" in (text := json.dumps(keys(value), sort_keys=were_sorted and where != "model"))
        }
        for where, settings in settings_of(spec).items()
    }
