"""A spec's tables as TOML, with every key in its place. `tomli_w` moves tables last, which renames cells."""

from collections.abc import Iterator, Mapping
from typing import Any

import tomli_w


def toml_text(tables: Mapping[str, Any]) -> str:
    """Raises TypeError for a value that TOML has no word for, such as None."""
    sections = {key: value for key, value in tables.items() if _is_section(value)}
    lines = [*_assignments({key: value for key, value in tables.items() if key not in sections})]
    for key, value in sections.items():
        heading = f"[{_key(key)}]" if isinstance(value, Mapping) else f"[[{_key(key)}]]"
        for table in [value] if isinstance(value, Mapping) else value:
            lines += ["", heading, *_assignments(table)]
    return "".join(f"{line}\n" for line in lines)


def _is_section(value: Any) -> bool:
    if isinstance(value, list | tuple):
        return bool(value) and all(isinstance(each, Mapping) for each in value)
    return isinstance(value, Mapping)


def _assignments(table: Mapping[str, Any]) -> Iterator[str]:
    return (f"{_key(key)} = {_value(value)}" for key, value in table.items())


def _key(key: str) -> str:
    return tomli_w.dumps({key: 0}).removesuffix(" = 0\n")


def _value(value: Any) -> str:
    if hasattr(value, "tolist"):  # NumPy's numbers and arrays
        value = value.tolist()
    if isinstance(value, Mapping):
        return f"{{ {', '.join(_assignments(value))} }}"
    if isinstance(value, list | tuple | range):
        return f"[{', '.join(map(_value, value))}]"
    return tomli_w.dumps({"v": value}).removeprefix("v = ").removesuffix("\n")
