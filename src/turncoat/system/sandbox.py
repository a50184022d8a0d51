"""Which files a process may open, enforced by Linux's Landlock (landlock(7)), which needs no root.

Landlock can only allow, and a rule holds for all that lies below its folder. So a folder with something
hidden in it is not allowed itself, but each of its other entries is, as they are when the rules are made.
Rules bind the calling thread and whatever it starts later, so a process enters them before it has threads.
It then cannot read the memory or the descriptors of any process outside, either. A job's cannot signal one,
and a filter of calls (c/outward_calls.h) keeps it from their limits and priorities, and from files' labels.
"""

import ctypes
import os
import secrets
import stat
import struct
import tempfile
from collections.abc import Collection, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path

from turncoat.system.hung_mounts import variables_around
from turncoat.system.labels import LIBRARY
from turncoat.system.scratch import OWNER_VARIABLE, TEMPORARY_NAME, new_scratch, remove_tree, temporary_root
from turncoat.system.truncation import refuse_truncation

ROOT, PROCESSES = Path("/"), Path("/proc")
SHARED_MEMORY = Path("/dev/shm")  # every job needs it, since the C library keeps semaphores there
TEMPORARY = (Path("/tmp"), Path("/var/tmp"), SHARED_MEMORY)
MARK = "TURNCOAT_IN_SANDBOX"  # in the environment
# Likewise, a path in each line: what may be written besides its own, and the exceptions there.
SHARED_VARIABLE, BARRED_VARIABLE = "TURNCOAT_SHARED", "TURNCOAT_BARRED"

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446  # the same on x86-64, Arm, POWER and RISC-V
_ASK_VERSION = _PATH_BENEATH = 1
_WRITE, _READ, _REFER, _TRUNCATE = 1 << 1, 1 << 2, 1 << 13, 1 << 14
_MAKE_DISK = 1 << 11  # of no use without a capability that is given up
_MAKE_OR_REMOVE = sum(1 << bit for bit in range(4, 13))
_MAKE_OR_REMOVE_PLAIN = sum(1 << bit for bit in (4, 5, 7, 8))  # files and folders
_OF_A_FILE = _READ | _WRITE | _TRUNCATE
_CHANGE = _WRITE | _TRUNCATE | _MAKE_OR_REMOVE | _REFER
_SINCE_VERSION = {_REFER: 2, _TRUNCATE: 3}
_SCOPE_SIGNAL, _SCOPES_SINCE = 1 << 1, 6
_PR_SET_NO_NEW_PRIVS = 38
_CAPABILITIES_VERSION = 0x20080522
# Over files' owners and modes, signals and limits. With others root could see past the rules.
_KEPT_CAPABILITIES = sum(1 << bit for bit in (0, 1, 3, 5, 24))
_OVERRIDE = 1 << 1

_libc = ctypes.CDLL(None, use_errno=True)
_syscall, _prctl, _capget, _capset = _libc.syscall, _libc.prctl, _libc.capget, _libc.capset
_refuse_outward_calls = ctypes.CDLL(str(LIBRARY), use_errno=True).turncoat_refuse_outward_calls


def landlock_version() -> int:
    """0 if the kernel is older than 5.13, or has Landlock turned off or filtered out."""
    with suppress(OSError):
        return _call(_CREATE_RULESET, 0, 0, _ASK_VERSION)
    return 0


def what_is_missing() -> str:
    """What jobs can do because this kernel is lacking something, and the remedy."""
    if not (version := landlock_version()):
        return (
            "this kernel offers no Landlock, so jobs' plug-ins can open keys/, change the node's and each "
            "other's files, and stop their processes. Use Linux 6.12 or later with it on"
        )
    if version < _SCOPES_SINCE:
        return (
            "this kernel's Landlock does not govern signals, so jobs' plug-ins can stop the node's and each "
            "other's processes. Use Linux 6.12 or later"
        )
    return ""


def temporary_folders() -> list[Path]:
    with suppress(FileNotFoundError):
        return [Path(tempfile.gettempdir()), *TEMPORARY]
    return list(TEMPORARY)


@dataclass(frozen=True)
class Sandbox:
    """What is named as readable or own is so even inside something hidden."""

    hidden: Collection[Path]
    readable: Collection[Path] = ()  # besides all that is not hidden
    own: Collection[Path] | None = None  # all it may write besides temporary files. None: anything
    fixed: Collection[Path] = ()  # not to be written, even in a temporary folder
    labelled: Collection[Path] = ()  # its folders inside something hidden, if it may write anything
    hung: Collection[Path] = ()  # mounts among the hidden, into which nothing is to look
    known: Collection[Path] = ()  # entries of folders that cannot be listed. They open nothing hidden
    temporary: Collection[Path] | None = None  # the temporary folders that it may write. None: the system's
    name: str = field(default_factory=lambda: secrets.token_hex(3), compare=False)  # of its scratch folders

    @contextmanager
    def for_a_process(self) -> Iterator["Sandbox"]:
        """With a new temporary folder of its own, unless it has the system's or their disk is full."""
        with ExitStack() as kept:
            own = []
            if self.temporary is not None:
                with suppress(OSError):
                    folder, descriptor = new_scratch(temporary_root(), self.name)
                    kept.callback(os.close, descriptor)
                    kept.callback(remove_tree, folder)
                    own = [folder]
            yield replace(self, temporary=[*own, *(self.temporary or ())]) if own else self

    def environment(self) -> dict[str, str]:
        """Has the `MARK`, and names a temporary folder in which new files can be made and read."""
        shut = _resolved([*self.hidden, *self.fixed])
        marks = {MARK: "1", OWNER_VARIABLE: self.name if self.temporary is None else ""}
        shared = _resolved([*temporary_folders(), *([ROOT] if self.own is None else [])])
        barred = {it for it in shut if any(map(it.is_relative_to, shared))}
        barred -= {above for root in shared for above in root.parents}
        for name, paths in ((SHARED_VARIABLE, shared), (BARRED_VARIABLE, sorted(barred))):
            marks[name] = "\n".join(map(str, paths))
        marks |= variables_around(self.hung)
        for folder in _resolved([*self._temporary, *(self.own or self.readable)]):
            if os.access(folder, os.W_OK) and not any(path.is_relative_to(folder) for path in shut):
                return marks | {"TMPDIR": str(folder)}
        return marks

    def may_label(self, real: Path) -> bool:
        """Only what it may write. Of the scratch folders among the temporary files, only its own."""
        own, shared, shut = self._places
        if not real.is_absolute() or real.is_char_device() or real.is_block_device():
            return False
        if str(real).startswith("/memfd:"):  # Landlock lets it open none of a process outside
            return True
        if any(map(real.is_relative_to, own)):
            return real not in own  # which the node has made
        _, is_scratch, below = f"{real}/".partition(f"/{TEMPORARY_NAME}{os.getuid()}/")
        if is_scratch and not below.startswith(self.name):
            return False
        if not (root := max(filter(real.is_relative_to, shared), default=None)):
            return False
        within = (each for each in shut if each.is_relative_to(root))
        return real != root and not any(real.is_relative_to(it) or it.is_relative_to(real) for it in within)

    def split_folders(self) -> set[Path]:
        """Those whose entries each have a rule."""
        return {folder for path in self._places[2] for folder in path.parents}

    @property
    def _temporary(self) -> Collection[Path]:
        return temporary_folders() if self.temporary is None else self.temporary

    @cached_property
    def _places(self) -> tuple[list[Path], ...]:
        own = self.labelled if self.own is None else self.own
        shared = [*self._temporary, *([ROOT] if self.own is None else [])]
        return tuple(map(_resolved, (own, shared, [*self.hidden, *self.fixed])))

    @contextmanager
    def rules(self, outputs: Collection[int] = ()) -> Iterator[int]:
        """For `enter`, on a kernel that has Landlock. `outputs` can be opened again, as /dev/stdout does."""
        handled = _known(_READ | (_REFER if self.own is None else _CHANGE))
        scopes = _SCOPE_SIGNAL * (landlock_version() >= _SCOPES_SINCE)
        rules = _call(_CREATE_RULESET, struct.pack("=3Q", handled, 0, scopes), 24, 0)
        try:
            for path, rights in self._grants(_resolved(self.hidden)):
                _allow(rules, path, rights & handled)
            for output in outputs:
                _add(rules, output, (_WRITE | _TRUNCATE) & handled)
            yield rules
        finally:
            os.close(rules)

    def _grants(self, hidden: list[Path]) -> Iterator[tuple[Path, int]]:
        for root in _resolved([ROOT, *self.readable]):
            yield from ((path, _READ) for path in _all_but(hidden, root, self.known))
        if self.own is None:
            yield ROOT, _REFER  # which never lets a file move to where it could be read
            return
        # No links are made there or moved in, since whoever is outside would follow them. Nor is a folder
        # moved in, since it would gain a right, the one that temporary folders lack.
        in_own = _OF_A_FILE | _MAKE_OR_REMOVE_PLAIN | _REFER | _MAKE_DISK
        yield from ((path, in_own) for path in _resolved(self.own))
        shut = [*hidden, *_resolved(self.fixed)]
        for root in _resolved(self._temporary):
            yield from ((path, _READ | _CHANGE & ~_MAKE_DISK) for path in _all_but(shut, root, self.known))


def enter(rules: int) -> None:
    """Bind this process, which must have one thread, and all that it starts, for good."""
    _keep_only(_KEPT_CAPABILITIES)
    _restrict(rules)
    _checked(_refuse_outward_calls())
    if landlock_version() < _SINCE_VERSION[_TRUNCATE]:
        refuse_truncation()


def read_only(readable: Collection[Path], hidden: Collection[Path]) -> list[Path]:
    """Let this thread, and all that it starts, read nothing else. Returns the files and folders that it can.

    Root is also held to the modes of files, unless it could then not get to another user's that it needs.
    """
    roots, shut = _resolved(readable), _resolved(hidden)
    allowed = [path for root in roots for path in _all_but(shut, root)]
    needs_override = any(map(_is_anothers, {each for root in roots for each in (root, *root.parents)}))
    kept = _KEPT_CAPABILITIES & ~(0 if needs_override else _OVERRIDE)
    with _then_reading_only(allowed):
        _keep_only(kept)
    return allowed


@contextmanager
def then_hiding_processes() -> Iterator[None]:
    """After the block this thread, and all that it starts, can open no other process's files in /proc."""
    general = (each for each in PROCESSES.iterdir() if not each.name.isdigit())
    allowed = [*_all_but([PROCESSES], ROOT), *general, PROCESSES / str(os.getpid())]
    with _then_reading_only(allowed):
        yield


@contextmanager
def _then_reading_only(allowed: Collection[Path]) -> Iterator[None]:
    if not landlock_version():
        yield
        return
    rules = _call(_CREATE_RULESET, struct.pack("=Q", _known(_READ | _REFER)), 8, 0)
    for path, rights in [(ROOT, _known(_REFER)), *((path, _READ) for path in allowed)]:
        _allow(rules, path, rights)
    yield
    _restrict(rules)
    os.close(rules)


def change_only(own: Collection[Path]) -> list[Path]:
    """Let this thread, and all that it starts, change no other file. Returns their real paths."""
    roots = _resolved(own)
    if landlock_version():
        rules = _call(_CREATE_RULESET, struct.pack("=Q", _known(_CHANGE)), 8, 0)
        for path in roots:
            _allow(rules, path, _known(_CHANGE))
        _restrict(rules)
        os.close(rules)
    return roots


def _is_anothers(path: Path) -> bool:
    with suppress(OSError):
        return (found := path.stat()).st_uid != os.geteuid() and not found.st_mode & stat.S_IROTH
    return False


def _known(rights: int) -> int:
    return rights & ~sum(right for right, since in _SINCE_VERSION.items() if landlock_version() < since)


def _keep_only(capabilities: int) -> None:
    header, sets = (ctypes.c_uint32 * 2)(_CAPABILITIES_VERSION, 0), (ctypes.c_uint32 * 6)()
    _checked(_capget(header, sets))
    sets[:] = [*(each & capabilities for each in sets[:3]), 0, 0, 0]
    _checked(_capset(header, sets))


def _restrict(rules: int) -> None:
    _checked(_prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))))
    _call(_RESTRICT_SELF, rules, 0)


def _resolved(paths: Collection[Path]) -> list[Path]:
    return list(dict.fromkeys(map(_real, paths)))


def _real(path: Path) -> Path:
    with suppress(OSError), _place_of(path) as descriptor:
        return Path(f"/proc/self/fd/{descriptor}").readlink()
    return Path(os.path.realpath(path))


@contextmanager
def _place_of(path: Path, flags: int = 0) -> Iterator[int]:
    """Unlike `stat`, this asks nothing of a file system that is mounted there, which may hang."""
    descriptor = os.open(path, os.O_PATH | flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _all_but(shut: Collection[Path], root: Path, known: Collection[Path] = ()) -> Iterator[Path]:
    below = [path for path in shut if path.is_relative_to(root)]
    if not below:
        yield root
    elif root not in below:
        ways = {path.relative_to(root).parts[0] for path in below}
        names = ways | {path.name for path in known if path.parent == root}
        with suppress(OSError), os.scandir(root) as entries:
            names = {entry.name for entry in entries}
        for name in names:
            yield from _all_but(below, root / name, known) if name in ways else [root / name]


def _allow(rules: int, path: Path, rights: int) -> None:
    """A link's rule allows nothing: what counts is where it leads. After an error the path stays shut."""
    with suppress(OSError), _place_of(path, os.O_NOFOLLOW) as descriptor:
        _add(rules, descriptor, rights)


def _add(rules: int, descriptor: int, rights: int) -> None:
    for each in (rights, rights & _OF_A_FILE):  # only a folder takes the rights of one
        with suppress(OSError):
            _call(_ADD_RULE, rules, _PATH_BENEATH, struct.pack("=Qi", each, descriptor), 0)
            return


def _call(*arguments: int | bytes) -> int:
    return _checked(_syscall(*(ctypes.c_long(a) if isinstance(a, int) else a for a in arguments)))


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), f"cannot make a sandbox: {os.strerror(ctypes.get_errno())}")
    return result
