"""Holds a plug-in to the pinned contents of the files that it reads, and pins those that are new.

`open` is replaced, and hands out the run's copy. Python's audit hook sees the other ways to open a file, such
as `os.open` and `import`, but cannot redirect them, so those insist that the file is as it was. Nothing sees
a plug-in ask whether a file exists, so a call fails if a file of its kind is gone and was not opened.
"""

import builtins
import errno
import io
import os
import site
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from contextvars import ContextVar
from functools import cache, partial
from importlib.util import source_from_cache
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

from msgspec.structs import replace

from turncoat.system.pins import ABSENT, IMPORT, NAMING, NOT_SUBMITTED, Pin, Pins, Submitted, digest_of

OF_THE_SYSTEM = ("/proc", "/sys", "/etc", "/usr/lib", "/usr/share", "/usr/local/lib", "/var/cache")
OF_PACKAGES = ("/site-packages/", "/dist-packages/")
CLOCK_OF_FILES = 5  # CLOCK_REALTIME_COARSE


class ChangedFile(RuntimeError):
    """The plug-in would not get what the run has had."""


class ReadFiles:
    """Those of one bundle, in this process."""

    def __init__(
        self, bundle: Path, pins: Pins, insists: bool = True, submitted: Submitted = NOT_SUBMITTED
    ) -> None:
        """A replay need not insist, since its results are compared with the run's."""
        self.pins, self._insists, self._submitted = pins, insists, submitted
        run = bundle.absolute().parent
        self._others = (*_installed(), *(f"{each}/" for each in (run, os.path.normpath(run), run.resolve())))
        self._began = time.clock_gettime_ns(CLOCK_OF_FILES)
        self._folder = _place_of(os.curdir)
        self._given: dict[str, int] = {}  # when each copy was last handed out
        self._not_missed: set[str] = set()  # gone, and opened all the same
        self._may_write: set[str] = set()
        self._refusals: list[ChangedFile] = []
        watch_files()

    def reads(self, name: str, reader: str, may_lack: bool = False) -> Pin | None:
        place = _place_of(name)
        name = name if _place_of(os.curdir) == self._folder else place
        if name not in self.pins.first and place not in self.pins.names and not self._is_users(place):
            return None
        self.pins.catch_up()
        name = self.pins.names.get(place, name)
        reader = IMPORT if name.endswith(".py") and not reader.endswith(NAMING) else reader
        if name not in self.pins.first:
            earlier = self._submitted.pins.get(name) or self._submitted.pins.get(place)
            if earlier and (may_lack or earlier.digest != ABSENT):
                self._pin_as_submitted(Pin(name, place, earlier.digest, reader))
            elif may_lack and reader != IMPORT and self.pins.noted_in and not os.access(name, os.F_OK):
                self.pins.note(Pin(name, place, ABSENT, reader))
            elif os.path.isfile(name) and not _has_changed(name, self._began):  # noqa: PTH113 (it never raises)
                self.pins.add(name, reader)
        elif name not in self.pins.read_by[reader]:
            self.pins.note(replace(self.pins.first[name], reader=reader))
        return self.pins.get(name)

    def _pin_as_submitted(self, pin: Pin) -> None:
        if not pin.reader.endswith(NAMING):
            self.pins.add_earlier(pin, self._submitted.copies.get(pin.digest))
        elif not os.access(pin.name, os.F_OK):
            raise self._changed(pin)  # a call that read it then has now gone on without it
        else:
            self.pins.add(pin.name, pin.reader)  # native code gets it as it is now

    def copy_for(self, name: str, call: "Call") -> Path | None:
        self._release_written()
        if call.began and self.pins.is_only_named(_place_of(name)) and _has_changed(name, call.began):
            self.pins.release(name)  # the call has had another program write it
        pin = self.reads(name, call.reader, may_lack=call.kind != "call")  # a step may wait for a file
        if pin and pin.digest == ABSENT:
            if not os.access(name, os.F_OK):
                self._may_write.add(pin.name)
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), name)
        if pin and (copy := self.pins.copy_of(pin)):
            self._given[pin.name] = time.monotonic_ns()
            if not os.access(pin.name, os.F_OK):
                self._not_missed.add(pin.name)
            return copy
        return None

    def insist_on(self, name: str, call: "Call") -> None:
        self._release_written()
        pin = self.reads(name, call.reader)
        if pin and self._insists and digest_of(name) not in (pin.digest, None):
            self._refusals.append(error := self._changed(pin))
            raise error

    def may_write(self, name: str, call: "Call") -> None:
        """As `np.memmap` does by default. The file is the plug-in's own only once it changes."""
        if pin := self.reads(name, call.reader):
            self._may_write.add(pin.name)
            self._release_written()

    def _release_written(self) -> None:
        for name in self._may_write.copy():
            if (pin := self.pins.get(name)) and digest_of(pin.place) not in (pin.digest, None):
                self.pins.release(pin.place)

    @contextmanager
    def checking(self, call: "Call") -> Iterator[None]:
        """A plug-in may also catch a refusal, and go on without the file."""
        began = time.monotonic_ns()
        try:
            yield
        finally:
            refusals, self._refusals = self._refusals, []
            self._release_written()
            self._may_write -= {
                name for name in self._may_write.copy() if self.pins.first[name].digest == ABSENT
            }
        if refusals:
            raise refusals[0]
        for name in self.pins.read_by[call.reader] - self._not_missed if self._insists else ():
            if os.access(name, os.F_OK):
                continue
            self.pins.catch_up()
            if (pin := self.pins.get(name)) and pin.digest != ABSENT and self._given.get(name, 0) < began:
                raise self._changed(pin)
            self._not_missed.add(name)
        self.pins.save(durable=True)

    def _changed(self, pin: Pin) -> ChangedFile:
        if self._submitted.pins.keys() & {pin.name, pin.place}:
            fate = f"has {'changed' if digest_of(pin.name) else 'gone'} since the job was submitted"
            return ChangedFile(f"{pin.place}, which a plug-in reads, {fate}. Submit it again.")
        return ChangedFile(what_became_of(pin, self.pins))

    def _is_users(self, place: str) -> bool:
        """Not so what belongs to the run, the system or a library."""
        with suppress(ValueError):
            place.encode()
            is_other = place.startswith(self._others) or any(each in place for each in OF_PACKAGES)
            return not is_other and "\0" not in place
        return False


class Call(NamedTuple):
    files: ReadFiles
    table: str
    kind: str = "call"
    began: int = 0  # by the clock of files, where that is known

    @property
    def reader(self) -> str:
        return f"{self.table} {self.kind}"


current: ContextVar[Call | None] = ContextVar("read_files", default=None)
imported: set[str] = set()  # by plug-ins' calls in this process, which opens each module only once
_of_imports: ContextVar[Call | None] = ContextVar("files_of_imports", default=None)
_is_early_import = ContextVar("is_early_import", default=False)  # as in a check, before there are pins
_read_early: set[str] = set()  # by such imports, as places
_written_early: set[str] = set()

_open = io.open


@contextmanager
def calling(kind: str) -> Iterator[None]:
    """For a call of the `current` plug-in. Those of one `kind` are taken to read the same files."""
    modules, outer = len(sys.modules), current.get()
    call = outer and outer._replace(kind=kind, began=time.clock_gettime_ns(CLOCK_OF_FILES))
    with _unseen(), call.files.checking(call) if call else nullcontext():
        current.set(call)
        try:
            yield
        finally:
            current.set(None)
            if len(sys.modules) > modules:
                imported.update(list(sys.modules)[modules:])


@contextmanager
def pinning_imports(files: ReadFiles) -> Iterator[None]:
    """For a block that runs a data plug-in, which may be the first to import another plug-in's helper."""
    outer = _of_imports.set(Call(files, "", IMPORT.strip()))
    try:
        yield
    finally:
        _of_imports.reset(outer)


def import_pinning(*arguments: Any, **named: Any) -> ModuleType:
    """`__import__`. A module runs once in a process, so what it reads is pinned whoever imports it."""
    call = current.get() or _of_imports.get()
    outer, was_early = current.set(call), _is_early_import.set(not call)
    try:
        return builtins.__import__(*arguments, **named)
    finally:
        current.reset(outer)
        _is_early_import.reset(was_early)


def read_by_early_imports() -> list[str]:
    """Since `watch_files`. Code is left to `imported`, since a library may read that of its callers."""
    return sorted(name for name in _read_early - _written_early if not name.endswith(".py"))


def what_became_of(pin: Pin, pins: Pins) -> str:
    if pin.digest == ABSENT:
        return (
            f"{_place_of(pin.name)}, which a plug-in reads, has appeared since the run began. Move it away."
        )
    fate = "has changed since the run began" if digest_of(pin.name) else "is gone"
    source = f" from {copy}" if (copy := pins.copy_of(pin)) else ""
    return f"{Path(pin.name).absolute()}, which a plug-in reads, {fate}. Restore it{source}."


def name_of(file: object) -> str:
    """Compiled code stands for its source."""
    name = _plain_name(file)
    with suppress(ValueError):
        return source_from_cache(name) if name.endswith(".pyc") else name
    return name


def _plain_name(file: object, folder_descriptor: int = -1) -> str:
    if not isinstance(file, str | bytes | os.PathLike):
        return ""
    name = os.fsdecode(file)
    if folder_descriptor >= 0:
        name = str(Path(os.path.realpath(f"/proc/self/fd/{folder_descriptor}"), name))
    plain = os.path.normpath(name)
    with suppress(OSError, ValueError):  # after a link, ".." leads to the folder above its target
        if os.pardir in Path(name).parts and (real := os.path.realpath(name)) != os.path.realpath(plain):
            return real
    return plain


def _place_of(name: str) -> str:
    with suppress(FileNotFoundError):  # the working folder has been removed
        return str(Path(name).absolute())
    return name


def _has_changed(name: str, since: int) -> bool:
    with suppress(OSError):
        return Path(name).stat().st_ctime_ns >= since
    return False


def _installed() -> list[str]:
    folders = [
        *OF_THE_SYSTEM,
        sys.prefix,
        sys.base_prefix,
        *site.getsitepackages(),
        Path(__file__).parents[1],
    ]
    return [*(f"{folder}/" for folder in folders), f"{os.path.expanduser('~')}/."]  # noqa: PTH111 (it never raises)


@contextmanager
def _unseen() -> Iterator[None]:
    """For our own use of files."""
    outer = current.set(None)
    try:
        yield
    finally:
        current.reset(outer)


def _open_copy(file: Any, mode: str = "r", *arguments: Any, **named: Any) -> Any:
    if (call := current.get()) and set(mode) <= set("rbt") and not named.get("opener"):
        with _unseen():
            name = name_of(file)
            if name and not os.fsdecode(file).endswith(".pyc"):
                file = call.files.copy_for(name, call) or file
    return _open(file, mode, *arguments, **named)


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event in ("open", "os.rename", "os.remove") and (call := current.get()):
        with _unseen():
            _watch_torch_save()
            if event != "open":  # its paths, and then the folder of each
                count = len(arguments) // 2
                for name in filter(None, map(_plain_name, arguments[:count], arguments[count:])):
                    call.files.pins.release(name)
            elif name := name_of(arguments[0]):
                if arguments[2] & (os.O_WRONLY | os.O_CREAT | os.O_TRUNC):
                    call.files.pins.release(_plain_name(arguments[0]))
                elif arguments[2] & os.O_RDWR:
                    call.files.may_write(name, call)
                else:
                    call.files.insist_on(name, call)
    elif event == "open" and _is_early_import.get():
        if arguments[2] & (os.O_WRONLY | os.O_RDWR):
            _written_early.add(_place_of(_plain_name(arguments[0])))
        else:
            _read_early.add(_place_of(name_of(arguments[0])))
    elif event == "os.rename" and _is_early_import.get():
        _written_early.add(_place_of(_plain_name(arguments[1])))


def _watch_torch_save() -> None:
    """It writes in native code, which tells no audit hook."""
    module = sys.modules.get("torch.serialization")
    own = getattr(module, "_open_zipfile_writer", None)
    if own and not isinstance(own, partial):
        vars(module)["_open_zipfile_writer"] = partial(_open_telling, own)


def _open_telling(opener: Any, file: object) -> Any:
    _audit("open", (file, "w", os.O_WRONLY))
    return opener(file)


@cache
def watch_files() -> None:
    """For good, so only in a process that needs it."""
    served = partial(_open_copy)  # which, like `open`, does not become a method of a class that holds it
    vars(builtins)["open"] = vars(io)["open"] = served
    sys.addaudithook(_audit)
