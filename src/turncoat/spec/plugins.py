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
from turncoat.spec.frozen.boundary import begin_call, first_lines, refused_read, source_of
from turncoat.spec.old_patches import compile_noting, has_passing_patches, patching
from turncoat.spec.seeds import derive
from turncoat.system import sandbox
from turncoat.system.plugin_process import give_to_plugins, passing_settings

COPIES_AT_ONCE = 8  # fresh modules that pickle can find by their names

_copies = cycle(range(COPIES_AT_ONCE))


def load_plugin(path: Path, attribute: str, default: Any = None) -> Any:
    """Return what the file at `path` defines as `attribute`, or any `default`. It runs once in a process."""
    defined = vars(module_of(path))
    if attribute not in defined and default is None:
        raise PluginError(f'{path} does not define "{attribute}".{suggestion(attribute, defined)}')
    return defined.get(attribute, default)


def module_of(path: Path, anew: bool = False) -> ModuleType:
    """`anew` gives a module of its own, in which no call has left anything behind."""
    give_to_plugins()
    is_noted, source = has_passing_patches(path), source_of(path)
    name = f"turncoat_plugin_{derive(source.text, source.file).hex()[:16]}"
    name += f"_anew_{next(_copies)}" if anew else ""
    if name in sys.modules and not anew:
        return sys.modules[name]
    package = source.enter()
    module = sys.modules[name] = ModuleType(name)  # dataclasses look their module up as it runs
    vars(module).update(__file__=source.file, __package__=package or None)
    try:
        with running(), first_lines(), patching(for_good=True):
            if is_noted:
                exec(compile_noting(source.text, source.file, vars(module)), vars(module))
            else:
                exec(compile(source.text, source.file, "exec", dont_inherit=True), vars(module))
    except BaseException:
        del sys.modules[name]
        raise
    return module


@contextmanager
def running() -> Iterator[None]:
    """For a researcher's code, in a process that is its own."""
    with passing_settings(), plugin_errors():
        yield


@contextmanager
def plugin_errors() -> Iterator[None]:
    """Turn whatever a researcher's code raises into a `PluginError` with its traceback."""
    begin_call()
    try:
        yield
    except (PluginError, SpecError):
        raise
    except BaseException as error:
        is_ours = type(error).__module__.startswith("turncoat.") and not isinstance(error, Exception)
        if is_ours or (isinstance(error, KeyboardInterrupt) and _may_be_interrupted()):
            raise  # it is meant to unwind their code
        told = traceback.format_exc()
        if isinstance(error, PermissionError) and sandbox.MARK in os.environ:
            told = f"{told.rstrip()} (it runs in a sandbox: see docs/reference/plugins.md)\n"
        raise PluginError(refused_read(told)) from error
    if told := refused_read():
        raise PluginError(told)


def _may_be_interrupted() -> bool:
    """Whether Ctrl-C would raise here."""
    is_main = threading.current_thread() is threading.main_thread()
    return is_main and signal.getsignal(signal.SIGINT) is not signal.SIG_IGN
