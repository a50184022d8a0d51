"""Finds the researcher's modules that a plug-in imports, from its text alone."""

import ast
import os
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from importlib.machinery import EXTENSION_SUFFIXES
from pathlib import Path

from turncoat.spec.frozen.index import Frozen
from turncoat.system.installation import is_installed

ENDS = [start + end for start in ("/__init__", "") for end in (*EXTENSION_SUFFIXES, ".py")]  # as Python tries
MAX_CLIMB = 4  # folders above a file that it may put on `sys.path`


def imported_by(
    places: Iterable[str], roots: list[str], added: set[str] | None = None, frozen: Frozen | None = None
) -> list[str]:
    """With the modules that they import, at their tops or anywhere else, and so on.

    What is not in `roots` is sought in the folders that they may add to `sys.path`, which go into `added`.
    """
    found, added, elsewhere = list(places), set() if added is None else added, set[str]()
    libraries, packages = (frozen.libraries, frozen.packages) if frozen else ([], {})
    installed = tuple(f"{each}/" for each in libraries)
    for place in found:
        files: list[str] = []
        with suppress(OSError, SyntaxError, ValueError, RecursionError):  # loading it will tell
            nodes = list(ast.walk(ast.parse(Path(place).read_bytes() if place.endswith(".py") else "")))
            added.update(_may_be_added(nodes, Path(place), roots))
            for level, name in imports_among(nodes):
                if level:
                    files += filter(os.path.isfile, (f"{up}/__init__.py" for up in Path(place).parents))
                    files += _modules(map(str, Path(place).parents[level - 1 : level]), name)
                elif name.partition(".")[0] not in sys.stdlib_module_names:
                    files += (near := _modules(roots, name) + _of_packages(packages, name))
                    elsewhere.update(() if near else [name])
        if place == found[-1]:
            files += [file for name in elsewhere for folder in added for file in _modules([folder], name)]
        found += sorted({file for file in files if not f"{file}/".startswith(installed)}.difference(found))
    return sorted(found)


def imports_among(nodes: list[ast.AST]) -> Iterator[tuple[int, str]]:
    for node in nodes:
        match node:
            case ast.Import(names):
                yield from ((0, each.name) for each in names)
            case ast.ImportFrom(module, names, level):
                yield from ((level, f"{module or ''}.{each.name}") for each in names)
            case ast.Call(ast.Name(called) | ast.Attribute(_, called), [ast.Constant(str(name)), *_]):
                if called in ("import_module", "__import__"):
                    yield len(name) - len(name.lstrip(".")), name


def _modules(folders: Iterable[str], name: str) -> list[str]:
    """With its packages, in the first of these folders that has any."""
    parts = name.strip(".").split(".")
    for folder in folders:
        stems = (os.path.join(folder, *parts[: depth + 1]) for depth in range(len(parts)))
        if files := [stem + end for stem in stems for end in ENDS if os.path.isfile(stem + end)]:
            return files
    return []


def _of_packages(packages: dict[str, str], name: str) -> list[str]:
    files: list[str] = []
    for package, folder in packages.items():
        if f"{name}.".startswith(f"{package}."):
            files += filter(os.path.isfile, [f"{folder}/__init__.py"])
            files += _modules([folder], name.removeprefix(package)) if name != package else []
    return files


def _may_be_added(nodes: list[ast.AST], file: Path, roots: list[str]) -> set[str]:
    """Every folder that its strings lead to. If that misses one, the import says what to add to `files`."""
    attributes = (ast.unparse(node) for node in nodes if isinstance(node, ast.Attribute))
    if not any(each in ("sys.path", "site.addsitedir") for each in attributes):
        return set()
    folders = {*roots, *map(str, file.parents[:MAX_CLIMB])}
    constants = [node for node in nodes if isinstance(node, ast.Constant)]
    for node in sorted(constants, key=lambda node: (node.lineno, node.col_offset)):
        if isinstance(node.value, str) and node.value.isprintable():
            reached = {os.path.normpath(Path(each, os.path.expanduser(node.value))) for each in folders}
            folders.update(each for each in reached if os.path.isdir(each) or each == node.value)
    return {each for each in folders if not is_installed(each)}
