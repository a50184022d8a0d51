"""A table's own key never reaches a plug-in's setting of that name, so setting it is refused.

bundle/names.py sees every key that differs from its default. Only the table as it was written tells the
others from keys that were left out. Plug-ins do not run where a spec is read, so this reads their source.
"""

import ast
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec.structs import fields

from turncoat.spec.errors import SpecError
from turncoat.spec.schema import DataSpec, OptimizerSpec, Table, WorkerSpec

# An attack's is a class.
FUNCTIONS: dict[type[Table], str] = {DataSpec: "load", OptimizerSpec: "update", WorkerSpec: "send"}


def shadowed(where: str, name: str, file: str, advice: str = "") -> SpecError:
    return SpecError(
        f"{where}.{name.lower()}",
        f"is a key of Turncoat's own, and would not reach `{name}` in {Path(file).name}. "
        f"Give that another name{advice}.",
    )


def check_defaults(cls: type[Table], written: Mapping[str, Any], where: str, path: Path) -> None:
    defaults = {
        field.name: field.default
        for field in fields(cls)
        if isinstance(field.default, int | float | str) and field.name not in ("name", "momentum", "slots")
    }
    if {"name", *defaults} <= written.keys():  # as when a client has filled them in
        return
    if keys := {key for key, default in defaults.items() if written.get(key) == default}:
        for name in sorted(settings_in(path, FUNCTIONS.get(cls))):
            if name.lower() in keys:
                raise shadowed(where, name, path.name, ", or leave the key out")


def settings_in(path: Path, function: str | None) -> set[str]:
    """Whatever is wrong with the file is told when it is loaded."""
    names = set()
    with suppress(OSError, SyntaxError, ValueError, RecursionError):
        for node in (tree := ast.parse(path.read_bytes())).body:
            if isinstance(node, ast.FunctionDef) and node.name == function:
                names |= {each.arg for each in (*node.args.args, *node.args.kwonlyargs)}
            elif isinstance(node, ast.ClassDef) and function is None and _is_attack(node, tree):
                targets = (each.target for each in node.body if isinstance(each, ast.AnnAssign))
                names |= {each.id for each in targets if isinstance(each, ast.Name)}
    return names


def _is_attack(kind: ast.ClassDef, tree: ast.Module) -> bool:
    """Whether it is named `attack`, or is given that name or is the base of any class."""
    uses = (node.bases for node in tree.body if isinstance(node, ast.ClassDef))
    used = {ast.unparse(base) for bases in uses for base in bases}
    return kind.name in ("attack", *used) or f"attack = {kind.name}" in map(ast.unparse, tree.body)
