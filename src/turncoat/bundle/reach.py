"""The code that a plug-in can reach: its modules, without the functions and classes that nothing names."""

import ast
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from typing import NamedTuple

from turncoat.bundle.mentioned import texts_of
from turncoat.spec.frozen.modules import imports_among
from turncoat.spec.own_settings import FUNCTIONS

PLAIN_LIBRARIES = frozenset({*sys.stdlib_module_names, "numpy", "torch", "turncoat"})
AS_A_SCRIPT = "__name__ == '__main__'"


class Reach(NamedTuple):
    names: frozenset[str]  # of variables and attributes
    texts: frozenset[str]  # but for those on lines that write
    all_texts: frozenset[str]
    modules: frozenset[str]  # that it imports, by their dotted names

    @property
    def imports(self) -> frozenset[str]:
        """The top-level ones."""
        return frozenset(name.partition(".")[0] for name in self.modules)


@lru_cache(maxsize=64)
def reach_of(modules: tuple[bytes, ...], settings: frozenset[str]) -> Reach:
    """A text or a setting may name a function too, and a decorator may register one."""
    waiting, unnamed = list[ast.stmt](), defaultdict[str, list[ast.stmt]](list)
    for node in (each for module in modules for each in _statements(module)):
        if isinstance(node, ast.FunctionDef | ast.ClassDef) and not node.decorator_list:
            unnamed[node.name].append(node)
        elif not (isinstance(node, ast.If) and ast.unparse(node.test) == AS_A_SCRIPT and not node.orelse):
            waiting.append(node)
    names, texts = {"attack", *FUNCTIONS.values()}, set(settings)
    constants, imports = set(settings), set[str]()
    while waiting := waiting + [it for name in unnamed.keys() & (names | texts) for it in unnamed.pop(name)]:
        nodes = [*ast.walk(node := waiting.pop())]
        imports.update(name for level, name in imports_among(nodes) if not level)
        for each in nodes:
            match each:
                case ast.Name(id=name) | ast.Attribute(attr=name) | ast.alias(name=name, asname=str()):
                    names.add(name)
                case ast.Constant(str(text)):
                    constants.add(text)
        with suppress(RecursionError, ValueError):
            texts.update(texts_of(ast.unparse(node).encode()))
    return Reach(frozenset(names), frozenset(texts), frozenset(constants), frozenset(imports))


def _statements(module: bytes) -> Iterator[ast.stmt]:
    with suppress(SyntaxError, ValueError, RecursionError):  # loading it will tell
        yield from ast.parse(module).body


def has_other_libraries(modules: Iterable[bytes], places: Iterable[str]) -> bool:
    """Whether the modules at these places import one of which we know nothing."""
    own = {part for each in places for part in each.removesuffix(".py").split("/")}
    return bool({name for module in modules for name in _packages(module)} - own - PLAIN_LIBRARIES)


def _packages(module: bytes) -> Iterator[str]:
    with suppress(SyntaxError, ValueError, RecursionError):
        for node in ast.walk(ast.parse(module)):
            if isinstance(node, ast.Import):
                yield from (each.name.partition(".")[0] for each in node.names)
            elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
                yield node.module.partition(".")[0]
