"""Importing a researcher's own Python file, and running its code.

The file is compiled from its bytes, so no cache folder appears in a run's bundle, and two files of
one name never share a module.
"""

import builtins
import os
import signal
import sys
import threading
import traceback
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import cycle
from pathlib import Path
from types import ModuleType
from typing import Any

from turncoat.spec.errors import PluginError, SpecError, suggestion
from turncoat.spec.seeds import derive
from turncoat.system import sandbox
from turncoat.system.forks import plain_forks
from turncoat.system.modes import FILES, SURROUNDINGS, Modes, as_at_first, holding
from turncoat.system.patches import compile_noting
from turncoat.system.pins import FOLDER, Pins
from turncoat.system.read_files import Call, ChangedFile, ReadFiles, calling, import_pinning

_FIRST_FOLDERS = list(sys.path)
PLUGINS = "plugins"  # in a bundle, with a folder for each table
OWN_PATCHES = "own_patches"  # an empty file among those, unless the run has the flaw `shared_patches`
COPIES_AT_ONCE = 8  # fresh modules that pickle can find by their names

_copies = cycle(range(COPIES_AT_ONCE))
_modes: dict[Path, dict[str, Any]] = defaultdict(dict)
_files_given: dict[Path, ReadFiles | None] = {}
_calls_given: dict[Path, Call] = {}
_modes_of_packages: dict[str, dict[str, Any]] = defaultdict(dict)


def load_plugin(path: Path, attribute: str, default: Any = None) -> Any:
    """Return what the file at `path` defines as `attribute`, or any `default`. It runs once in a process."""
    defined = vars(module_of(path))
    if attribute not in defined and default is None:
        raise PluginError(f'{path} does not define "{attribute}".{suggestion(attribute, defined)}')
    return defined.get(attribute, default)


def module_of(path: Path, anew: bool = False) -> ModuleType:
    """`anew` gives a module of its own, in which no call has left anything behind."""
    source, name = _read(path)
    name += f"_anew_{next(_copies)}" if anew else ""
    modes = modes_of(path)
    if name in sys.modules and not anew:
        with holding(modes):  # which an earlier release's run spreads from here
            return sys.modules[name]
    if not anew:
        modes.clear()
        modes |= _files_of(path)
    module = sys.modules[name] = ModuleType(name)  # dataclasses look their module up as it runs
    built_in = vars(builtins) | {"__import__": _import}
    vars(module).update(__file__=str(path.absolute()), __builtins__=built_in)
    try:
        with running({FILES: modes.get(FILES)}, None if anew else modes, "top"):
            if _shares_patches(path):
                code = compile(source, path, "exec", dont_inherit=True)
            else:
                code = compile_noting(source, path, vars(module), built_in)
            exec(code, vars(module))
    except BaseException:
        del sys.modules[name]
        raise
    built_in["__import__"] = import_pinning if "load" in vars(module) else builtins.__import__
    return module


def _shares_patches(path: Path) -> bool:
    plugins = path.absolute().parent.parent
    return plugins.name == PLUGINS and not (plugins / OWN_PATCHES).exists()


def _files_of(path: Path) -> Modes:
    """The files that its bundle holds for it. All that a data plug-in has read is in the arrays."""
    if call := _calls_given.get(_identity(path)):
        return {FILES: call}
    table = path.absolute().parent
    if table.parent.name != PLUGINS or table.name == "data":
        return {}
    files = _files_given.get(bundle := table.parent.parent)
    if bundle not in _files_given and (bundle / FOLDER).is_dir():
        files = ReadFiles(bundle, Pins.of(bundle, may_note=True))
    return {FILES: Call(files, table.name)} if files else {}


@contextmanager
def files_given(bundle: Path, files: ReadFiles | None) -> Iterator[None]:
    """In place of its own, for the bundle's plug-ins that the block loads."""
    _files_given[bundle.absolute()] = files
    try:
        yield
    finally:
        del _files_given[bundle.absolute()]


def give_files(path: Path, files: ReadFiles, table: str) -> None:
    """To a plug-in that lies in no bundle, before this process loads it."""
    _calls_given[_identity(path)] = Call(files, table)


def _read(path: Path) -> tuple[bytes, str]:
    """The file's source, and the name of its module."""
    try:
        source = path.read_bytes()
    except OSError as error:
        raise PluginError(f"{path} cannot be read: {error.strerror}.") from error
    return source, f"turncoat_plugin_{derive(source, str(_identity(path))).hex()[:16]}"


def _identity(path: Path) -> Path:
    """Two links to one file are two plug-ins, as their copies in a host's bundle are."""
    return path.parent.resolve() / path.name


def _import(name: str, *arguments: Any, **named: Any) -> ModuleType:
    """What a package sets as it is imported holds for each plug-in that imports it, not just the first."""
    with as_at_first(_modes_of_packages[name.partition(".")[0]]):
        return import_pinning(name, *arguments, **named)


def modes_of(path: Path) -> dict[str, Any]:
    """What the file has set in this process so far."""
    return _modes[_identity(path)]


def forget_plugin(path: Path) -> None:
    """Have the file run again when it is next needed, as it would in another process."""
    sys.modules.pop(_read(path)[1], None)


def has_own_imports() -> bool:
    """Whether plug-ins may have imported from folders of their own choice, which a new process lacks."""
    edits = (edit for modes in _modes.values() for edit in modes.get(SURROUNDINGS, ()))
    return sys.path != _FIRST_FOLDERS or any(edit.kind != "set" for edit in edits)


@contextmanager
def running(modes: Modes, noted: dict[str, Any] | None = None, kind: str = "call") -> Iterator[None]:
    """For a researcher's code: it has its own `modes`, and leaves the process as it was."""
    with holding(modes, noted), plain_forks(), plugin_errors(), calling(kind):
        yield


@contextmanager
def plugin_errors() -> Iterator[None]:
    """Turn whatever a researcher's code raises into a `PluginError` with its traceback."""
    try:
        yield
    except (PluginError, SpecError):
        raise
    except ChangedFile as error:
        raise PluginError(str(error)) from error
    except BaseException as error:
        is_ours = type(error).__module__.startswith("turncoat.") and not isinstance(error, Exception)
        if is_ours or (isinstance(error, KeyboardInterrupt) and _may_be_interrupted()):
            raise  # it is meant to unwind their code
        told = traceback.format_exc()
        if isinstance(error, PermissionError) and sandbox.MARK in os.environ:
            told = f"{told.rstrip()} (it runs in a sandbox: see docs/plugins.md)\n"
        raise PluginError(told) from error


def _may_be_interrupted() -> bool:
    """Whether Ctrl-C would raise here."""
    is_main = threading.current_thread() is threading.main_thread()
    return is_main and signal.getsignal(signal.SIGINT) is not signal.SIG_IGN
