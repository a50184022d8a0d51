"""Importing a researcher's own Python file, and running its code.

The file is compiled from its bytes, so no cache folder appears in a run's bundle, and two files of
one name never share a module.
"""

import os
import signal
import sys
import threading
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import cycle
from pathlib import Path
from types import ModuleType
from typing import Any

from turncoat.spec.errors import PluginError, SpecError, suggestion
from turncoat.spec.seeds import derive
from turncoat.system import sandbox
from turncoat.system.plugin_process import give_to_plugins, passing_settings
from turncoat.system.read_files import Call, ChangedFile, ReadFiles

PLUGINS = "plugins"  # in a bundle, with a folder for each table
COPIES_AT_ONCE = 8  # fresh modules that pickle can find by their names

_copies = cycle(range(COPIES_AT_ONCE))
_files_given: dict[Path, ReadFiles | None] = {}
_calls_given: dict[Path, Call] = {}


def load_plugin(path: Path, attribute: str, default: Any = None) -> Any:
    """Return what the file at `path` defines as `attribute`, or any `default`. It runs once in a process."""
    defined = vars(module_of(path))
    if attribute not in defined and default is None:
        raise PluginError(f'{path} does not define "{attribute}".{suggestion(attribute, defined)}')
    return defined.get(attribute, default)


def module_of(path: Path, anew: bool = False) -> ModuleType:
    """`anew` gives a module of its own, in which no call has left anything behind."""
    give_to_plugins()
    source, name = _read(path)
    name += f"_anew_{next(_copies)}" if anew else ""
    if name in sys.modules and not anew:
        return sys.modules[name]
    module = sys.modules[name] = ModuleType(name)  # dataclasses look their module up as it runs
    vars(module).update(__file__=str(path.absolute()))
    try:
        with running():
            exec(compile(source, path, "exec", dont_inherit=True), vars(module))
    except BaseException:
        del sys.modules[name]
        raise
    return module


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


@contextmanager
def running() -> Iterator[None]:
    """For a researcher's code, in a process that is its own."""
    with passing_settings(), plugin_errors():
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
