"""Turning a table into a Struct, one key at a time, so that a refusal names the key and what it accepts.

msgspec decides what is valid. This module forgives what cannot change the meaning (letter case, `1e3`
for a count), and words the refusal from the field's type.
"""

import json
from collections.abc import Callable, Mapping
from functools import lru_cache
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from turncoat.spec.errors import SpecError, suggestion
from turncoat.spec.schema import OPEN_TABLES

S = TypeVar("S", bound=msgspec.Struct)

MAX_SHOWN_CHARS = 60

_fields_of: Callable[[Any], tuple[msgspec.structs.FieldInfo, ...]] = lru_cache(msgspec.structs.fields)


def build(cls: type[S], settings: Mapping[str, Any], where: str) -> S:
    """Make `cls` from the keys of the table `where`, such as "defense" or "attack.0"."""
    fields = {field.encode_name: field for field in _fields_of(cls)}
    given: dict[str, Any] = {}
    for key, value in settings.items():
        name = key if key in fields else key.lower()
        if name not in fields:
            raise _unknown_key(key, list(fields), where)
        if name in given:
            raise SpecError(dotted(where, name), "is given twice.")
        given[name] = value
    values = {}
    for name, field in fields.items():
        if name in given:
            values[field.name] = _convert(given[name], field.type, dotted(where, name))
        elif field.required:
            accepted = describe(inspect.type_info(field.type))
            raise SpecError(dotted(where, name), f"is missing. It accepts {accepted}.")
    try:
        return cls(**values)
    except SpecError:
        raise
    except ValueError as error:  # from __post_init__
        raise SpecError(where, str(error)) from error


def dotted(where: str, key: str | int) -> str:
    return f"{where}.{key}" if where else str(key)


def shortened(text: str) -> str:
    return text if len(text) <= MAX_SHOWN_CHARS else text[:MAX_SHOWN_CHARS] + "..."


def common_keys(table: type[msgspec.Struct]) -> list[str]:
    """The keys that an open table has whatever it names."""
    return [name for name in table.__struct_fields__ if name != "settings"]


def _unknown_key(key: str, own: list[str], where: str) -> SpecError:
    table = OPEN_TABLES.get(where.rstrip("0123456789").removesuffix("."))
    known = list(dict.fromkeys([*(common_keys(table) if table else []), *own]))
    listed = ", ".join(known) or "none"
    return SpecError(dotted(where, key), f"is not a known key.{suggestion(key, known)} Keys here: {listed}.")


def _convert(value: Any, annotation: Any, where: str) -> Any:
    kind = inspect.type_info(annotation)
    if isinstance(kind, inspect.StructType) and isinstance(value, Mapping):
        return build(kind.cls, value, where)
    for reading in (value, _plain(value)):
        try:
            return msgspec.convert(reading, annotation)
        except msgspec.ValidationError as error:
            cause = error
    if _holds_tables(kind) and isinstance(value, list | Mapping):
        raise SpecError(where, f"{cause}.")
    shown = shortened(json.dumps(value, default=str, ensure_ascii=False))
    hint = suggestion(value, _words(kind)) if isinstance(value, str) else ""
    raise SpecError(where, f"accepts {describe(kind)}, not {shown}.{hint}")


def _plain(value: Any) -> Any:
    """The same value in its plainest spelling."""
    if isinstance(value, str):
        return value.lower()
    if isinstance(value, float) and value.is_integer():
        return int(value)
    if isinstance(value, list):
        return [_plain(item) for item in value]
    return value


def _holds_tables(kind: inspect.Type) -> bool:
    if isinstance(kind, inspect.UnionType):
        return any(_holds_tables(member) for member in kind.types)
    if isinstance(kind, inspect.CollectionType):
        return _holds_tables(kind.item_type)
    return isinstance(kind, inspect.StructType)


def _words(kind: inspect.Type) -> list[str]:
    if isinstance(kind, inspect.UnionType):
        return [word for member in kind.types for word in _words(member)]
    values = kind.values if isinstance(kind, inspect.LiteralType) else ()
    return [value for value in values if isinstance(value, str)]


def describe(kind: inspect.Type) -> str:
    """What a type accepts, in words."""
    match kind:
        case inspect.Metadata():
            return (kind.extra_json_schema or {}).get("description") or describe(kind.type)
        case inspect.UnionType():
            return " or ".join(describe(one) for one in kind.types if not isinstance(one, inspect.NoneType))
        case inspect.LiteralType():
            return " or ".join(json.dumps(value) for value in kind.values)
        case inspect.BoolType():
            return "true or false"
        case inspect.IntType() | inspect.FloatType():
            noun = "a whole number" if isinstance(kind, inspect.IntType) else "a number"
            limits = {"at least": kind.ge, "above": kind.gt, "at most": kind.le, "below": kind.lt}
            bounds = " and ".join(f"{words} {limit}" for words, limit in limits.items() if limit is not None)
            return f"{noun} ({bounds})" if bounds else noun
        case inspect.StrType():
            return "text in quotes" + (f" (at most {kind.max_length} characters)" if kind.max_length else "")
        case inspect.CollectionType():
            limits = {"at least": kind.min_length, "at most": kind.max_length}
            bounds = " and ".join(f"{words} {limit}" for words, limit in limits.items() if limit)
            return f"a list{f' of {bounds} items' if bounds else ''}, each item {describe(kind.item_type)}"
        case inspect.StructType() | inspect.DictType():
            return "a table"
    return "another kind of value"
