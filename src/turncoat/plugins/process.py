"""Starts a plug-in's processes, calls them, and tells when one hangs or crashes.

Nothing that a run needs lives in them, so one that dies or is paused is replaced, and the call is made anew.
"""

import os
import re
import select
import signal
import socket
import threading
import time
import weakref
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from itertools import chain, count
from pathlib import Path
from typing import IO, Any, TypeVar

import msgspec
import numpy as np

from turncoat.plugins import server
from turncoat.plugins.channel import Channel, GrowingFile, Offers, Shown
from turncoat.plugins.lending import Address, Lender
from turncoat.spec.errors import Hindered, PluginError, Unanswered
from turncoat.spec.frozen.boundary import PLUGINS, STEPS_VARIABLE
from turncoat.spec.frozen.modules import imported_by
from turncoat.system import floats, linux
from turncoat.system.failures import Failure
from turncoat.system.hangs import HangClock, hang_limit_s
from turncoat.system.installation import own_folders
from turncoat.system.packets import PACKET_BYTES
from turncoat.system.plugin_process import OURS, first_surroundings
from turncoat.system.processes.programs import (
    PRINTS_ANYTHING,
    Process,
    ask_starter,
    call_command,
    new_starter,
)
from turncoat.system.stopwatch import TICK_S
from turncoat.training.arithmetic import worker_environment

T = TypeVar("T")

FREE_ANSWERS = 10_001  # in one call, whose time is ours. As many as a defense may ask for
MAX_DEATHS = 8  # in one call
PAUSED_LOOKS = 20  # in a row, after which a process is replaced
KEPT_LOADERS = 8  # of plug-ins that nothing refers to
LOADING_PATIENCE = 10  # times the hang limit
MAX_LAST_WORDS_BYTES = 4000
# As NAME=VALUE. `sudo` and batch systems put the whole command line in one.
SECRET_VARIABLE = re.compile(r"(?is)TURNCOAT_TOKEN=|\w*AUDIT_?KEY|.*audit(\W+|\W*=\W*\{[^}]*)key\W*=")
HANDLERS = "turncoat.lab.plugin.hooks"  # which imports the others
MAY_NEED_TORCH = re.compile(rb"torch|write_input|poison|trigger")  # only saves each process the import

_plugins: "weakref.WeakValueDictionary[tuple[Path, bool], Plugin]" = weakref.WeakValueDictionary()
_recent: "OrderedDict[tuple[Path, bool], Plugin]" = OrderedDict()
_servers: "weakref.WeakSet[PluginServer]" = weakref.WeakSet()
_starters: dict[str, tuple[socket.socket, int]] = {}
_lock = threading.Lock()
_under_way: set[object] = set()
_is_replay = ContextVar("is_replay", default=False)
_patience = 1.0
_shown: Shown | None = None


class Died(BaseException):
    """A plug-in's process has ended. Not an Exception, so that nothing but `Plugin.run` stops it."""

    def __init__(self, how: str, is_killed: bool = False) -> None:
        super().__init__(how)
        self.is_killed = is_killed


def plugin_at(path: Path) -> "Plugin":
    """A file that has changed is another plug-in. When it is tried out, so is one whose modules have."""
    path, version = path.absolute(), None
    with _lock:
        plugin = _plugins.get(key := (path, _is_replay.get()))
        try:
            version = _stamp(path)
        except OSError as error:
            if plugin is None or isinstance(error, FileNotFoundError):
                raise PluginError(f"{path} cannot be read: {error.strerror}.") from error
        if plugin is None or version not in (None, plugin.version) or plugin.has_new_modules():
            plugin = _plugins[key] = Plugin(path, version, _is_replay.get())
        _recent[key] = plugin
        _recent.move_to_end(key)
        if len(_recent) > KEPT_LOADERS:
            _recent.popitem(last=False)
    return plugin


@contextmanager
def replaying() -> Iterator[None]:
    """For calls that the run has made before. They go to processes that can change no researcher's file."""
    token = _is_replay.set(True)
    try:
        yield
    finally:
        _is_replay.reset(token)


def _stamp(file: str | Path) -> tuple[int, ...]:
    return (found := Path(file).stat()).st_ino, found.st_size, found.st_mtime_ns


def show(descriptor: int, memory: memoryview) -> None:
    """Let the servers of this process and its forks map this read-only file, which has no secret."""
    global _shown
    _shown = Shown(descriptor, np.frombuffer(memory, np.uint8))


def set_patience(times: float) -> None:
    """Give this process's calls so many times the hang limit."""
    global _patience
    _patience = times


@contextmanager
def plugin_call() -> Iterator[None]:
    """For a block that waits for a researcher's code."""
    _under_way.add(call := object())
    try:
        yield
    finally:
        _under_way.discard(call)


def is_in_plugin() -> bool:
    return bool(_under_way)


class PluginServer(Channel):
    """The caller's end of one server."""

    def __init__(self, loader: "_Loader") -> None:
        ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        super().__init__(ours, GrowingFile(), GrowingFile(), _shown)
        self._name, self._last_words = loader.name, _nameless_file()
        files = theirs, self._outgoing.file, self._incoming.file, self._last_words
        with theirs:
            self._process = loader.fork([each.fileno() for each in files])
        self._clock, self._heard_at, self._answers = HangClock(0), 0.0, 0
        _servers.add(self)

    def call(self, handler: Callable[..., object], *arguments: object, offers: Offers | None = None) -> Any:
        """Run one of Turncoat's functions there. Structs and tuples arrive as dicts and lists."""
        self._clock = HangClock(_patience * hang_limit_s())
        self._heard_at, self._answers = time.monotonic(), 0
        try:
            return self.ask("handle", handler.__module__, handler.__name__, *arguments, offers=offers)
        except EOFError:
            raise _death(self._process, self._last_words) from None

    def close(self) -> None:
        """Its loader then kills it."""
        super().close()
        self._process.let_go()
        self._last_words.close()

    def _receive(self) -> Any:
        """What it asks for is our work, however slow. Only a call that asks without end is charged for it."""
        if self._answers <= FREE_ANSWERS:
            self._clock.excuse(time.monotonic() - self._heard_at)
        _await(self.socket, self._process, self._clock, self._name, self._last_words)
        self._heard_at, self._answers = time.monotonic(), self._answers + 1
        return super()._receive()


class _Loader:
    def __init__(self, name: str, address: Address) -> None:
        self.name, self.address = name, address

    def await_ready(self) -> None:
        """One that is borrowed has loaded its file."""

    def fork(self, descriptors: list[int]) -> Process:
        files = dict(
            zip(server.DESCRIPTORS, descriptors + ([_shown.descriptor] if _shown else []), strict=False)
        )
        command = call_command(server.serve, floats.usual, bool(_shown))
        return _fork(self.address, [*command, self.name], {}, files)


class _OwnLoader(_Loader):
    def __init__(
        self, path: Path, preloaded: str, is_for_workers: bool, is_tried_out: bool, is_replay: bool
    ) -> None:
        self.name, self._last_words, self._is_ready = path.name, _nameless_file(), False
        self._requests, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        command = call_command(server.load, first_surroundings()[1], str(path), is_for_workers, is_tried_out)
        files = {server.SOCKET: theirs.fileno(), server.LAST_WORDS: self._last_words.fileno(), 1: 1, 2: 2}
        env = _environment()
        if is_replay:
            env.pop(STEPS_VARIABLE, None)
        try:
            with theirs:
                self._process = _fork(_starter(preloaded), [*command, self.name], env, files)
        except Died:
            _starters.pop(preloaded, None)
            raise
        super().__init__(path.name, (self._requests, self._process.pid))
        for close in (self._requests.close, self._last_words.close, self._process.let_go):
            weakref.finalize(self, close).atexit = False

    def await_ready(self) -> None:
        if not self._is_ready:
            clock = HangClock(LOADING_PATIENCE * hang_limit_s())
            _await(self._requests, self._process, clock, self.name, self._last_words)
            if not (word := self._requests.recv(PACKET_BYTES)):
                raise _death(self._process, self._last_words)
            if word != server.READY:
                raise msgspec.msgpack.decode(word, type=Failure).exception()
            self._is_ready = True


class Plugin:
    """Any thread may call it, and so may a fork of this process.

    A call *anew* gets a new server, from a second loader. So it shows what earlier calls have left behind,
    and a top level that draws at random.
    """

    def __init__(self, path: Path, version: object, is_replay: bool = False) -> None:
        self._is_replay = is_replay
        self.path, self.version, self.environment = path, version, dict(os.environ)
        self.idle: list[PluginServer] = []
        self.calls: Counter[str] = Counter()  # by this process, of each function
        self.lock = threading.Lock()
        self._loaders: dict[bool, _Loader] = {}  # by whether it is for calls anew
        self._facts: dict[object, Any] = {}
        self._lender: Lender | None = None  # if it is for workers
        self._preloaded = HANDLERS
        with suppress(OSError):  # which the loader tells
            self._preloaded += ",torch" * bool(MAY_NEED_TORCH.search(path.read_bytes()))
        self._modules: dict[str, object] = {}  # their stamps
        self._is_tried_out = OURS not in os.environ and path.parent.parent.name != PLUGINS
        if self._is_tried_out:
            with suppress(OSError):
                roots = [str(path.parent), *chain(*own_folders())]
                self._modules = {file: _stamp(file) for file in imported_by([str(path)], roots)}

    def has_new_modules(self) -> bool:
        with suppress(OSError):
            return any(_stamp(file) != stamp for file, stamp in self._modules.items())
        return False

    def warm_up(self) -> None:
        """Have what it will need imported meanwhile."""
        _starter(self._preloaded)

    def load_for_workers(self, twice: bool) -> Lender:
        """For this process's forks. If others repeat their calls, it need not be loaded `twice`."""

        def living(anew: bool) -> _Loader:
            self.run(lambda _: None, anew and twice, keep=False)
            self._loaders[anew] = self._loaders[anew and twice]
            return self._loaders[anew]

        self._lender = Lender(lambda anew: living(anew).address)
        living(False), living(True)
        return self._lender

    def run(self, work: Callable[[PluginServer], T], anew: bool = False, keep: bool = True) -> T:
        """`work` has a server to itself, and begins again with another if that dies."""
        for deaths in count(1):
            try:
                with self.server(anew, keep) as own:
                    return work(own)
            except Died as death:
                self.on_death(death, deaths)
        raise AssertionError

    def fact(self, handler: Callable[..., object], *arguments: object) -> Any:
        """For a call whose result is always the same. It is made once, and leaves no server running."""
        if (key := (handler, repr(arguments))) not in self._facts:
            self._facts[key] = self.run(lambda own: own.call(handler, *arguments), keep=False)
        return self._facts[key]

    def on_death(self, death: Died, deaths: int) -> None:
        with suppress(IndexError):
            while True:  # they may have died with it, and must not each count
                self.idle.pop().close()
        if deaths >= MAX_DEATHS:
            what = "is killed before it answers, perhaps for its memory" if death.is_killed else "crashes"
            raise Unanswered(f"{self.path.name} {what}: {deaths} times in a row. Its last process {death}")

    @contextmanager
    def server(self, anew: bool = False, keep: bool = True) -> Iterator[PluginServer]:
        """The one used last, if that is free. One that is not to be kept is new, and ends with the block."""
        own, keep = None, keep and not anew
        try:
            with suppress(IndexError):
                own = self.idle.pop() if keep else None
            with plugin_call():
                yield (own := own or self._new_server(anew))
            if keep:
                self.idle.append(own)
                own = None
        finally:
            if own:
                own.close()

    def _new_loader(self, anew: bool) -> _Loader:
        if self._lender and (address := self._lender.borrow(anew)):
            return _Loader(self.path.name, address)
        return _OwnLoader(
            self.path, self._preloaded, self._lender is not None, self._is_tried_out, self._is_replay
        )

    def _new_server(self, anew: bool) -> PluginServer:
        """A loader that fails is not kept."""
        with self.lock:
            loader = self._loaders.pop(anew, None) or self._new_loader(anew)
            loader.await_ready()
            own, self._loaders[anew] = PluginServer(loader), loader
        return own


def _starter(modules: str) -> tuple[socket.socket, int]:
    """A new interpreter that has imported these, and never runs a plug-in itself."""
    with _lock:
        if modules not in _starters:
            _starters[modules] = new_starter(modules, _environment())
        return _starters[modules]


def _environment() -> dict[str, str]:
    variables = worker_environment().items()
    shown = {name: value for name, value in variables if not SECRET_VARIABLE.match(f"{name}={value}")}
    return shown | PRINTS_ANYTHING | {"PYTHONDONTWRITEBYTECODE": "1"}


def _fork(
    starter: tuple[socket.socket, int], command: list[str], env: dict[str, str], files: dict[int, int]
) -> Process:
    with suppress(ChildProcessError, ConnectionError):
        if process := ask_starter(starter[0], command, env, files, pid=starter[1]):
            return process
    raise Died("could not be forked")


def _await(sock: socket.socket, process: Process, clock: HangClock, name: str, last_words: IO[bytes]) -> None:
    """Until the socket can be read. A process's own forks may keep that open after its end."""
    waiting, paused_looks = select.poll(), 0
    waiting.register(sock, select.POLLIN)
    while True:
        is_there = waiting.poll(1000 * TICK_S)
        if how := clock.look(process.pid):
            process.send_signal(server.WHERE)
            waiting.poll(1000)
            kind = Hindered if clock.is_held_up else Unanswered
            raise kind(f"{_read(last_words)}\n{name} {how}.".lstrip())
        if is_there:
            return
        paused_looks = paused_looks + 1 if process.is_paused() else 0
        if paused_looks > PAUSED_LOOKS or process.has_ended():
            raise _death(process, last_words)


def _death(process: Process, last_words: IO[bytes]) -> Died:
    """It may be paused, or only have closed its socket."""
    code = -signal.SIGKILL if (ended := process.end()) is None else ended
    how = f"signal {-code}" if code < 0 else f"exit code {code}"
    return Died(f"ended with {how}.\n{_read(last_words)}".strip(), code == -signal.SIGKILL)


def _read(last_words: IO[bytes]) -> str:
    words = os.pread(last_words.fileno(), MAX_LAST_WORDS_BYTES, 0).decode(errors="replace")
    return words.partition("\nExtension modules")[0].strip()


def _nameless_file() -> IO[bytes]:
    return os.fdopen(linux.memory_file("turncoat-last-words"), "rb")


def _leave_servers_to_parent() -> None:
    global _lock
    _lock = threading.Lock()
    _under_way.clear()
    for plugin in _plugins.values():
        plugin.idle, plugin.lock = [], threading.Lock()
    for each in list(_servers):
        each.close()


os.register_at_fork(after_in_child=_leave_servers_to_parent)
