"""A table's own key never reaches a plug-in's setting of that name, so setting it is refused.

bundle/names.py sees every key that differs from its default. Only the table as it was written tells the
others from keys that were left out. Plug-ins do not run where a spec is read, so this reads their source.
"""

import ast
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import product
from pathlib import Path
from typing import Any

from msgspec.structs import fields

from turncoat.spec.errors import SpecError
from turncoat.spec.schema import DataSpec, OptimizerSpec, Table, WorkerSpec

MAX_NAMES = 200  # that are followed for one plug-in
# An attack's is a class.
FUNCTIONS: dict[type[Table], str] = {DataSpec: "load", OptimizerSpec: "update", WorkerSpec: "send"}


def shadowed(where: str, name: str, file: str, advice: str = "") -> SpecError:
    return SpecError(
        f"{where}.{name.lower()}",
        f"is a key of Turncoat's own, and would not reach `{name}` in {Path(file).name}. "
        f"Give that another name{advice}.",
    )


def check_defaults(cls: type[Table], written: Mapping[str, Any], where: str, path: Path, base: Path) -> None:
    defaults = {
        field.name: field.default
        for field in fields(cls)
        if isinstance(field.default, int | float | str) and field.name not in ("name", "momentum", "slots")
    }
    if {"name", *defaults} <= written.keys():  # as when a client has filled them in
        return
    if keys := {key for key, default in defaults.items() if written.get(key) == default}:
        for name in sorted(settings_in(path, FUNCTIONS.get(cls, "attack"), base)):
            if name.lower() in keys:
                raise shadowed(where, name, path.name, ", or leave the key out")


def settings_in(path: Path, name: str, base: Path) -> set[str]:
    return set(_Sources([path.parent, base, *map(Path, sys.path)]).settings(path, name))


class _Sources:
    """Follows a name through imports, assignments, wrappers and base classes to the settings behind it."""

    def __init__(self, roots: Sequence[Path]) -> None:
        self._roots, self._seen = roots, set[tuple[Path, str]]()

    def settings(self, path: Path, dotted: str) -> Iterator[str]:
        """Whatever is wrong with a file is told when it is loaded."""
        if (path, dotted) in self._seen or len(self._seen) > MAX_NAMES:
            return
        self._seen.add((path, dotted))
        with suppress(OSError, SyntaxError, ValueError, RecursionError):
            for node in _top_level(ast.parse(path.read_bytes())):
                yield from self._of_statement(node, path, dotted)

    def _of_statement(self, node: ast.AST, path: Path, dotted: str) -> Iterator[str]:
        name, *inner = dotted.split(".")
        behind: list[ast.expr] = []
        if isinstance(node, ast.FunctionDef) and node.name == dotted:
            yield from (each.arg for each in (*node.args.args, *node.args.kwonlyargs))
            calls = (each for each in ast.walk(node) if node.args.kwarg and isinstance(each, ast.Call))
            behind = [call.func for call in calls if any(each.arg is None for each in call.keywords)]
        elif isinstance(node, ast.ClassDef) and node.name == dotted:
            yield from (ast.unparse(each.target) for each in node.body if isinstance(each, ast.AnnAssign))
            behind = node.bases
        elif isinstance(node, ast.Assign) and dotted in map(ast.unparse, node.targets):
            behind = node.value.args if isinstance(node.value, ast.Call) else [node.value]
        elif isinstance(node, ast.Import):
            for each in node.names:
                if (each.asname or each.name.partition(".")[0]) == name:
                    module = each.name if each.asname else name
                    yield from self._imported(self._roots, [*module.split("."), *inner])
        elif isinstance(node, ast.ImportFrom):
            roots = path.absolute().parents[node.level - 1 : node.level] if node.level else self._roots
            for each in node.names:
                if (each.asname or each.name) in (name, "*"):
                    package = node.module.split(".") if node.module else []
                    yield from self._imported(roots, [*package, each.name if each.asname else name, *inner])
        for other in behind:
            yield from self.settings(path, ast.unparse(other))

    def _imported(self, roots: Sequence[Path], parts: list[str]) -> Iterator[str]:
        """Any beginning of `parts` may name the module."""
        for root, count in product(roots, range(len(parts) - 1, 0, -1)):
            module = root.joinpath(*parts[:count])
            for path in filter(Path.is_file, (module / "__init__.py", module.with_suffix(".py"))):
                return self.settings(path, ".".join(parts[count:]))
        return iter(())


def _top_level(node: ast.AST) -> Iterator[ast.AST]:
    """With what lies under an `if` or a `try`."""
    for each in ast.iter_child_nodes(node):
        yield each
        if not isinstance(each, ast.FunctionDef | ast.ClassDef | ast.expr):
            yield from _top_level(each)
