"""The environment variables that a plug-in's code may read, since no check makes all of its calls."""

import ast
import re
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

# Which task of a scheduler's array this is. Some only log it, and others choose their settings by it.
OF_A_TASK = re.compile(r"^(SLURM|PBS|SGE|LSB|OAR|FLUX|AWS_BATCH)_|^JOB_COMPLETION_INDEX$")
LIKE_A_NAME = re.compile(r"[A-Z][A-Z0-9_]*")
WORD, PREFIX = re.compile(r"[A-Za-z0-9]+"), re.compile(r"([A-Za-z]\w*_)([{%]|$)")
EXPANDED = re.compile(r"\$\{?(\w+)")
SOURCES, ASKING = ("environ", "getenv"), re.compile(r"\.(get|setdefault|pop)$")
SHOWING = frozenset({"debug", "info", "warning", "error", "write", "basicConfig"})
SAVING = frozenset({"save", "savez", "savetxt", "savefig", "to_csv", "write_text", "mkdir", "makedirs"})
PASSING_ON = frozenset({"int", "str", "format", "join", "zfill", "Path", "expandvars"})
PARTS = ast.FormattedValue | ast.JoinedStr | ast.BinOp | ast.keyword | ast.Attribute
COLLECTIONS = ast.Tuple | ast.List | ast.Dict | ast.ListComp | ast.DictComp | ast.GeneratorExp


def named_in(modules: Iterable[str | Path]) -> set[str]:
    """If one of them computes a name or passes the environment on, each of their texts may be that."""
    flow = _Flow(modules)
    found = {str(key.value) for key in flow.keys if isinstance(key, ast.Constant)}
    logged = flow.only_logged(found)
    if flow.is_computed:
        found.update(filter(LIKE_A_NAME.fullmatch, flow.texts.values()))
    return found - logged


def composed_in(modules: Iterable[str | Path], names: Iterable[str]) -> set[str]:
    """Those that the modules may put together: from their words, or after a prefix such as "EXP_"."""
    flow = _Flow(modules)
    making = [each for key in flow.keys for each in flow.making(key)]
    is_joined = any(isinstance(each, ast.BinOp | ast.JoinedStr | ast.Call) for each in making)
    raises = any(isinstance(each, ast.Attribute) and each.attr == "upper" for each in making)
    found = (text for text in flow.texts.values() if flow.is_computed and len(text.split()) == 1)
    texts = {text.upper() if raises else text for text in found}
    words = {word for text in texts for word in WORD.findall(text) if is_joined}
    prefixes = tuple(start[1] for text in texts if (start := PREFIX.match(text)))
    fitting = (it for it in names if it.startswith(prefixes) or words >= {*it.split("_")})
    return {name for name in fitting if not OF_A_TASK.match(name)}


def only_logged_in(modules: Iterable[str | Path]) -> set[str]:
    return _Flow(modules).only_logged()


class _Flow:
    def __init__(self, modules: Iterable[str | Path]) -> None:
        nodes = [node for module in modules for node in _nodes(module)]
        self._above = {each: node for node in nodes for each in ast.iter_child_nodes(node)}
        self._aliases: set[str] = set()
        self.texts: dict[ast.AST, str] = {}
        for node in nodes:
            match node:
                case ast.Constant(str(text)):
                    self.texts[node] = text
                case ast.alias(name, str(alias)) if name in SOURCES:
                    self._aliases.add(alias)
                case ast.Assign([target], value) | ast.AnnAssign(target, _, ast.expr() as value):
                    if self._asks(value) and _dotted(target):
                        self._aliases.add(_dotted(target).rpartition(".")[2])
        self.keys = [key for node in nodes if (key := self.key_of(node))]
        self.is_computed = not all(isinstance(key, ast.Constant) for key in self.keys)
        calls = (node for node in nodes if isinstance(node, ast.Call))
        passed = (each for call in calls for each in (*call.args, *(it.value for it in call.keywords)))
        self.is_computed |= any(map(self._asks, passed))

    def _asks(self, node: ast.AST) -> bool:
        name = ASKING.sub("", _dotted(node)).rpartition(".")[2]
        return name.endswith(SOURCES) or name in self._aliases

    def key_of(self, node: ast.AST) -> ast.AST | None:
        """The variable's name, if this asks for one."""
        match node:
            case ast.Subscript(of, key, ast.Load()) | ast.Call(of, [key, *_]) | ast.Compare(key, _, [of]):
                return key if self._asks(of) else None
        return None

    def making(self, key: ast.AST) -> Iterator[ast.AST]:
        """The parts of a lookup's key, and of what is assigned to the names in it."""
        yield from (parts := [*ast.walk(key)])
        names = {each.id for each in parts if isinstance(each, ast.Name)}
        for node, above in self._above.items():
            if isinstance(above, ast.Assign) and node in above.targets and _dotted(node) in names:
                yield from ast.walk(above.value)

    def only_logged(self, also: Collection[str] = ()) -> set[str]:
        """The scheduler's variables and `also` those, if the code names them for no other purpose."""
        shown: dict[str, bool] = {}
        for node, text in self.texts.items():
            for name in (it for it in (text, *EXPANDED.findall(text)) if it in also or OF_A_TASK.match(it)):
                shown[name] = shown.get(name, True) and self.is_only_shown(node)
        return {name for name in shown if shown[name]}

    def is_only_shown(self, node: ast.AST, passed: frozenset[str] = frozenset()) -> bool:
        """Whether its value, and all that is made of it, goes only to prints, logs and saved files."""
        match above := self._above[node]:
            case _ if self.key_of(above) is node:
                return self.is_only_shown(above, passed)
            case ast.Call(function, arguments):
                name = _dotted(function).rpartition(".")[2]
                modes = {each.value for each in arguments if isinstance(each, ast.Constant)}
                if name in ("print", "FileHandler") or (name == "open" and modes & {"w", "a", "wb", "ab"}):
                    return True
                if name in SHOWING | SAVING:  # unless its result is used, as that of `error(rows, p)`
                    return isinstance(self._above[above], ast.Expr)
                return name in PASSING_ON and self.is_only_shown(above, passed)
            case (
                ast.Assign([ast.Name(name)]) | ast.For(ast.Name(name)) | ast.comprehension(ast.Name(name))
            ) if not isinstance(self._above[above], ast.ClassDef):
                uses = [each for each in self._above if _is_use(each, name)]
                return name in passed or (
                    bool(uses) and all(self.is_only_shown(each, passed | {name}) for each in uses)
                )
            case ast.BoolOp(ast.Or(), [_, ast.Constant()]):
                return self.is_only_shown(above, passed)
        return isinstance(above, PARTS | COLLECTIONS) and self.is_only_shown(above, passed)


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
