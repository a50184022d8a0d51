"""The environment variables that a plug-in's code may read, since no check makes all of its calls."""

import ast
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

# Which task of a scheduler's array this is. Some only log it, and others choose their settings by it.
OF_A_TASK = re.compile(r"^(SLURM|PBS|SGE|LSB|OAR|FLUX|AWS_BATCH)_|^JOB_COMPLETION_INDEX$")
LIKE_A_NAME = re.compile(r"[A-Z][A-Z0-9_]*")
ASKING = ("environ", "environ.get", "environ.setdefault", "environ.pop", "getenv")
SHOWING = frozenset({"print", "debug", "info", "warning", "error", "write", "basicConfig", "FileHandler"})
SAVING = frozenset({"save", "savez", "savetxt", "savefig", "to_csv", "write_text", "mkdir", "makedirs"})
PASSING_ON = frozenset({"int", "str", "format", "join", "zfill", "Path"})


def named_in(modules: Iterable[str | Path]) -> set[str]:
    """If one of them computes a name, each of their texts may be that."""
    nodes = [node for module in modules for node in _nodes(module)]
    flow, found, is_computed = _Flow(nodes), set(), False
    for node in nodes:
        match node:
            case ast.Subscript(of, key, ast.Load()) | ast.Call(of, [key, *_]) | ast.Compare(key, _, [of]):
                if not isinstance(of, ast.Name | ast.Attribute) or not _dotted(of).endswith(ASKING):
                    continue
                if not isinstance(key, ast.Constant):
                    is_computed = True
                elif not (OF_A_TASK.match(name := str(key.value)) and flow.is_only_shown(node)):
                    found.add(name)
    texts = {it.value for it in nodes if isinstance(it, ast.Constant) and isinstance(it.value, str)}
    return found.union(filter(LIKE_A_NAME.fullmatch, texts if is_computed else ()))


class _Flow:
    def __init__(self, nodes: list[ast.AST]) -> None:
        self._above = {each: node for node in nodes for each in ast.iter_child_nodes(node)}

    def is_only_shown(self, node: ast.AST, passed: frozenset[str] = frozenset()) -> bool:
        """Whether its value, and all that is made of it, goes only to prints, logs and saved files."""
        match above := self._above[node]:
            case ast.Call(function, arguments):
                name = _dotted(function).rpartition(".")[2]
                modes = {each.value for each in arguments if isinstance(each, ast.Constant)}
                if name in SHOWING | SAVING or (name == "open" and modes & {"w", "a", "wb", "ab"}):
                    return True
                return name in PASSING_ON and self.is_only_shown(above, passed)
            case ast.Assign([ast.Name(name)]) if not isinstance(self._above[above], ast.ClassDef):
                uses = [each for each in self._above if _is_use(each, name)]
                return name in passed or (
                    bool(uses) and all(self.is_only_shown(each, passed | {name}) for each in uses)
                )
            case ast.BoolOp(ast.Or(), [_, ast.Constant()]):
                return self.is_only_shown(above, passed)
        is_part = isinstance(
            above, ast.FormattedValue | ast.JoinedStr | ast.BinOp | ast.keyword | ast.Attribute
        )
        return is_part and self.is_only_shown(above, passed)


def _is_use(node: ast.AST, name: str) -> bool:
    match node:
        case ast.Name(used, ast.Load()) | ast.Attribute(_, used, ast.Load()) | ast.alias(used, str()):
            return used == name
    return False


def _dotted(node: ast.AST) -> str:
    if isinstance(node, ast.Attribute):
        return f"{_dotted(node.value)}.{node.attr}"
    return node.id if isinstance(node, ast.Name) else ""


def _nodes(module: str | Path) -> Iterator[ast.AST]:
    with suppress(OSError, SyntaxError, ValueError, RecursionError):  # loading it will tell
        yield from ast.walk(ast.parse(Path(module).read_bytes()))
