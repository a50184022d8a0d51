"""For runs that 0.5.0 began, in which a plug-in's patch to a library ends with the call that made it.

Such a plug-in is compiled with a note before each assignment to an attribute, and around each call that gives
all of PyTorch's modules a hook. Its top level, `build` and an attack's `__post_init__` patch for good.
"""

import ast
import builtins
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import cache, partial
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any, TypeVar

T = TypeVar("T")

OWN_PATCHES = "own_patches"  # an empty file beside the folders of such a run's plug-ins

_ABSENT = object()
_NOTE, _NOTE_HOOK = "__note_patch__", "__note_hook__"
_ADDS_HOOK = "register_module_"

_undoing: ExitStack | None = None


@cache
def has_passing_patches(plugin: Path) -> bool:
    return (plugin.absolute().parent.parent / OWN_PATCHES).exists()


@contextmanager
def patching(for_good: bool = False) -> Iterator[None]:
    """For a call of any plug-in. It does nothing to those of other runs."""
    global _undoing
    outer = _undoing
    with ExitStack() as own:
        _undoing = None if for_good else own
        try:
            yield
        finally:
            _undoing = outer


def compile_noting(text: bytes, file: str, names: dict[str, Any]) -> CodeType:
    """For a module with these global names, to which it adds."""
    tree = ast.parse(text, file)
    for node in list(ast.walk(tree)):
        match node:
            case ast.Attribute(value, name, ast.Store() | ast.Del()) if getattr(value, "id", "") != "self":
                node.value = ast.Call(ast.Name(_NOTE, ast.Load()), [value, ast.Constant(name)], [])
            case ast.Call(ast.Name(called) | ast.Attribute(_, called)) if called.startswith(_ADDS_HOOK):
                node.func, node.args = ast.Name(_NOTE_HOOK, ast.Load()), [node.func, *node.args]
    noting = {change.__name__: partial(_noting, change) for change in (setattr, delattr)}
    names |= {_NOTE: _note, _NOTE_HOOK: _noting_hook, "__builtins__": vars(builtins) | noting}
    return compile(ast.fix_missing_locations(tree), file, "exec", dont_inherit=True)


def _noting(change: Callable[..., None], target: object, name: str, /, *value: object) -> None:
    change(_note(target, name), name, *value)


def _noting_hook(register: Callable[..., Any], /, *arguments: Any, **named: Any) -> Any:
    handle = register(*arguments, **named)
    if _undoing is not None and hasattr(handle, "remove"):
        _undoing.callback(handle.remove)
    return handle


def _note(target: T, name: str) -> T:
    """What is set in `sys` or in Turncoat is meant for the process, and a plug-in's own is no library."""
    if _undoing is not None and isinstance(target, ModuleType | type) and target is not sys:
        module = target.__module__ if isinstance(target, type) else target.__name__
        if not str(module).startswith(("turncoat.", "turncoat_plugin_")):
            _undoing.callback(_put_back, target, name, vars(target).get(name, _ABSENT))
    return target


def _put_back(target: object, name: str, value: object) -> None:
    if vars(target).get(name, _ABSENT) is value:
        return
    if value is _ABSENT:
        delattr(target, name)
    else:
        setattr(target, name, value)
