"""The parameters of a plug-in's function or class, told from its source by those who may not run it."""

import ast
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from itertools import product
from pathlib import Path

MAX_NAMES = 200  # that are followed for one plug-in
IN_ORDER = "**"  # among the parameters, if the function may see the order of any other keywords
_FOUND = ""  # among them, once a definition was reached

Function = ast.FunctionDef | ast.Lambda


def settings_in(path: Path, name: str, base: Path) -> set[str]:
    return Sources([path.parent, base, *map(Path, sys.path)], _read).parameters(path, name)


def defines(path: Path, name: str, base: Path) -> bool:
    return settings_in(path, name, base) != {IN_ORDER}


def _read(path: Path) -> bytes | None:
    with suppress(OSError):
        return path.read_bytes() if path.is_file() else None
    return None


class Sources:
    """Follows a name through imports, assignments, wrappers, factories and base classes."""

    def __init__(self, roots: Sequence[Path], read: Callable[[Path], bytes | None]) -> None:
        self._roots, self._read, self._seen = roots, read, set[tuple[Path, str, int]]()

    def parameters(self, path: Path, name: str) -> set[str]:
        found = set(self._of_name(path, name, 0))
        return found - {_FOUND} if _FOUND in found else found | {IN_ORDER}

    def _of_name(self, path: Path, dotted: str, calls: int) -> Iterator[str]:
        """Of what it gives after so many `calls`. Whatever is wrong with a file is told when it is loaded."""
        if (path, dotted, calls) in self._seen or len(self._seen) > MAX_NAMES:
            return
        self._seen.add((path, dotted, calls))
        with suppress(SyntaxError, ValueError, RecursionError):
            for node in _top_level(ast.parse(self._read(path) or b"")):
                yield from self._of_statement(node, path, dotted, calls)

    def _of_statement(self, node: ast.AST, path: Path, dotted: str, calls: int) -> Iterator[str]:
        name, *inner = dotted.split(".")
        if isinstance(node, ast.FunctionDef) and node.name == dotted:
            yield from self._of_function(node, path, calls)
        elif isinstance(node, ast.ClassDef) and node.name == name:
            yield from self._of_class(node, path, inner, calls)
        elif isinstance(node, ast.Assign) and name in map(ast.unparse, node.targets):
            yield from self._of_value(node.value, path, calls, inner)
        elif isinstance(node, ast.Import):
            for each in node.names:
                if (each.asname or each.name.partition(".")[0]) == name:
                    module = each.name if each.asname else name
                    yield from self._imported(self._roots, [*module.split("."), *inner], calls)
        elif isinstance(node, ast.ImportFrom):
            roots = path.absolute().parents[node.level - 1 : node.level] if node.level else self._roots
            for each in node.names:
                if (each.asname or each.name) in (name, "*"):
                    package = node.module.split(".") if node.module else []
                    there = each.name if each.asname else name
                    yield from self._imported(roots, [*package, there, *inner], calls)

    def _of_class(self, node: ast.ClassDef, path: Path, inner: list[str], calls: int) -> Iterator[str]:
        """Of its fields, of an instance that is called, or of a method."""
        if inner or calls:
            method, left = (".".join(inner), calls) if inner else ("__call__", calls - 1)
            for each in _top_level(node):
                yield from self._of_statement(each, path, method, left)
        else:
            yield _FOUND
            yield from (ast.unparse(each.target) for each in node.body if isinstance(each, ast.AnnAssign))
        for base in node.bases:
            yield from self._of_value(base, path, calls, inner)

    def _of_function(self, node: Function, path: Path, calls: int) -> Iterator[str]:
        if calls:
            body = list(_top_level(node))
            results = [each.value for each in body if isinstance(each, ast.Return) and each.value]
            for result in [node.body] if isinstance(node, ast.Lambda) else results:
                yield from self._of_value(result, path, calls - 1, [], body)
            return
        yield from (_FOUND, *(each.arg for each in (*node.args.args, *node.args.kwonlyargs)))
        if node.args.kwarg:
            yield from [IN_ORDER] * _may_iterate(node, node.args.kwarg.arg)
            for call in (each for each in ast.walk(node) if isinstance(each, ast.Call)):
                if any(each.arg is None for each in call.keywords):
                    yield from self._of_value(call.func, path, 0, [])

    def _of_value(
        self, node: ast.expr, path: Path, calls: int, inner: list[str], local: Sequence[ast.AST] = ()
    ) -> Iterator[str]:
        """Or of its attribute `inner`. A call may make the function, or wrap one of its arguments."""
        if isinstance(node, ast.Lambda):
            yield from self._of_function(node, path, calls)
        elif isinstance(node, ast.Attribute):
            yield from self._of_value(node.value, path, calls, [node.attr, *inner], local)
        elif isinstance(node, ast.Name):
            dotted = ".".join([node.id, *inner])
            for each in local:
                yield from self._of_statement(each, path, dotted, calls)
            yield from self._of_name(path, dotted, calls)
        elif isinstance(node, ast.Call):
            yield from self._of_value(node.func, path, calls + (not inner), inner, local)
            for argument in node.args:
                yield from self._of_value(argument, path, calls, inner, local)

    def _imported(self, roots: Sequence[Path], parts: list[str], calls: int) -> Iterator[str]:
        """Any beginning of `parts` may name the module. Python's own wrappers add no parameter."""
        for root, count in product(roots, range(len(parts) - 1, 0, -1) if parts[0] != "functools" else ()):
            module = root.joinpath(*parts[:count])
            for path in (module / "__init__.py", module.with_suffix(".py")):
                if self._read(path) is not None:
                    return self._of_name(path, ".".join(parts[count:]), calls)
        return iter(())


def _may_iterate(function: Function, keywords: str) -> bool:
    """Whether it does more with them than look some up."""
    uses = 0
    for node in ast.walk(function):
        match node:
            case ast.Name(id=name) if name == keywords:
                uses += 1
            case (
                ast.Subscript(value=ast.Name(id=name))
                | ast.Attribute(value=ast.Name(id=name), attr="get" | "pop" | "setdefault")
                | ast.Compare(ops=[ast.In() | ast.NotIn()], comparators=[ast.Name(id=name)])
            ) if name == keywords:
                uses -= 1
    return uses > 0


def _top_level(node: ast.AST) -> Iterator[ast.AST]:
    """With what lies under an `if` or a `try`."""
    for each in ast.iter_child_nodes(node):
        yield each
        if not isinstance(each, ast.FunctionDef | ast.ClassDef | ast.expr):
            yield from _top_level(each)
