"""What runs in a plug-in's processes.

A *loader* comes from a new interpreter, so it has no secret of its caller's, nor any other plug-in. It loads
the file once, and then forks a *server* for each thread or process that calls it. A server runs Turncoat's
*handlers*, which call the researcher's code.
"""

import faulthandler
import fcntl
import gc
import importlib
import mmap
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable
from contextlib import nullcontext, suppress
from functools import cache
from pathlib import Path
from types import ModuleType
from typing import Any

import msgspec
import numpy as np
from numpy.typing import DTypeLike, NDArray

from turncoat.plugins.channel import Channel, GrowingFile, Offers, Shown
from turncoat.plugins.renewal import noting_reads
from turncoat.spec.errors import PluginError, SpecError
from turncoat.spec.frozen.boundary import bind
from turncoat.spec.old_patches import patching
from turncoat.spec.plugins import load_plugin, module_of, plugin_errors
from turncoat.system.failures import Failure
from turncoat.system.floats import make_usual
from turncoat.system.processes.starter import Starter
from turncoat.system.scheduling import give_way
from turncoat.training.randomness import seed_globals

SOCKET, INCOMING, OUTGOING, LAST_WORDS, SHOWN = DESCRIPTORS = range(900, 905)  # above a plug-in's own files
READY = b"ready"
WHERE = signal.SIGUSR2  # has a process write its stack among its last words

_path = Path()
_is_unshareable = False
_caller: Channel  # these two are set in a server
_pid: int
_asking = threading.RLock()


def load(folder: str, path: str, is_for_workers: bool, is_tried_out: bool) -> None:
    """A loader's program. An error of the file is raised again in each server, which can tell it."""
    global _path, _is_unshareable
    _path, sock = Path(path), _settle(SOCKET, LAST_WORDS)
    with suppress(OSError):
        os.chdir(folder)
    if is_for_workers:
        give_way()
    try:
        bind(_path, "other")
        read = _files_being_read()
        with noting_reads(_path.parent) if is_tried_out else nullcontext():
            module_of(_path)
        # A fork would lack those threads, and share its place in those files.
        _is_unshareable = threading.active_count() > 1 or bool(_files_being_read() - read)
    except (PluginError, SpecError):
        pass
    except OSError as error:  # of this machine, since the plug-in's own come as a PluginError
        sock.send(msgspec.msgpack.encode(Failure.of(OSError(error.errno, f"{error.strerror}: {path}"))))
        return
    _flush()
    gc.freeze()  # or the servers' collections would copy every page of objects that they share
    sock.send(READY)
    Starter(sock).serve()


def serve(callers_floats: bytes, shows: bool) -> None:
    """A server's program."""
    global _caller, _pid
    if callers_floats:
        make_usual(callers_floats)
    sock = _settle(*DESCRIPTORS[: None if shows else -1])
    memory = np.frombuffer(mmap.mmap(SHOWN, 0, prot=mmap.PROT_READ), np.uint8) if shows else None
    shown = None if memory is None else Shown(SHOWN, memory)
    _caller, _pid = _Server(sock, GrowingFile(OUTGOING), GrowingFile(INCOMING), shown), os.getpid()
    with suppress(EOFError):
        _caller.serve({"handle": _handle})


def ask(name: str, *arguments: object, offers: Offers | None = None) -> Any:
    """Call what the caller offers, from any thread of a handler."""
    if os.getpid() != _pid:
        raise PluginError("Only the process in which a hook was called can use its `view` or `job`.")
    with _asking:
        return _caller.ask(name, *arguments, offers=offers)


def lend(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """`Channel.lend`, for the next question or the handler's result. No other thread may ask meanwhile."""
    return _caller.lend(shape, dtype)


def is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


def path() -> Path:
    return _path


@cache
def module() -> ModuleType:
    if _is_unshareable:
        with suppress(PluginError):  # of a top level that can run only once in a process
            return module_of(_path, anew=True)
    return module_of(_path)


def defined(name: str) -> Any:
    names = vars(module())
    return names[name] if name in names else load_plugin(_path, name)  # which says that it is missing


class _Server(Channel):
    def _answer(self, offer: Callable[..., Any], arguments: list[Any]) -> None:
        try:
            with plugin_errors():
                result = offer(*arguments)
            _flush()
            with plugin_errors():  # for a result that cannot travel
                self._send_result(result)
        except (PluginError, SpecError) as error:
            _flush()
            self._send_error(error)


def _handle(module: str, name: str, *arguments: object) -> object:
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)  # whatever the last call has set
    with patching():
        return getattr(importlib.import_module(module), name)(*arguments)


def _settle(*descriptors: int) -> socket.socket:
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    seed_globals(os.urandom(32))  # or what is unseeded would look repeatable in forks of one process
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the caller decides what Ctrl-C means
    faulthandler.enable(LAST_WORDS)
    faulthandler.register(WHERE, LAST_WORDS, chain=True)
    return socket.socket(fileno=SOCKET)


def _files_being_read() -> set[Path]:
    found = set()
    for link in Path("/proc/self/fd").iterdir():
        with suppress(OSError):
            if link.is_file() and fcntl.fcntl(int(link.name), fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY:
                found.add(link.readlink())
    return found


def _flush() -> None:
    for stream in (sys.stdout, sys.stderr):
        with suppress(Exception):
            stream.flush()
