"""An error on its way to another process: its kind, whose fault it is, its errno, and a text for people.

The class that is raised decides the kind and the blame. Nothing reads the text, which may be a plug-in's.
"""

import errno
import re
import traceback
from collections.abc import Callable
from typing import Literal, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from turncoat.system.disk import FULL, UNREADABLE

E = TypeVar("E", bound=type[Exception])
Blame = Literal["experiment", "machine", "turncoat"]

MAX_REASON_CHARACTERS = 4000
# What libraries tell only in words. These are looked for in their own exceptions, where those are raised.
_UNNUMBERED = {
    errno.ENOMEM: re.compile(
        r"Cannot allocate memory|can't allocate memory|std::bad_alloc|can't start new thread|ALLOC_FAILED"
        r"|failed to map segment from shared object|cannot map zero-fill pages|CUDA\b.*out of memory"
    ),
    errno.ENOSPC: re.compile(
        r"No usable temporary directory|database or disk is full"
        r"|^\d+ requested and \d+ written|^problem writing element \d+ to file"  # NumPy
        r"|unexpected pos \d+ vs \d+|^basic_ios::clear: iostream error|failed with No space left"  # PyTorch
        r"|\(os error (28|122)\)"  # libraries in Rust
    ),
}

_kinds: dict[type[Exception], Blame] = {OSError: "machine"}


def carried(blame: Blame) -> Callable[[E], E]:
    """For a class of errors that keep their type between processes. Their arguments must be texts."""

    def note(kind: E) -> E:
        _kinds[kind] = blame
        return kind

    return note


class Failure(Struct, frozen=True, array_like=True):
    text: str
    kind: str = "PluginError"
    blame: Blame = "experiment"
    errno: int = 0
    arguments: tuple[str, ...] = ()  # of an exception that has several

    def __str__(self) -> str:
        return self.text

    @classmethod
    def of(cls, error: BaseException, also: tuple[type[Exception], ...] = ()) -> "Failure":
        """An error that is neither `carried` nor among `also` was not foreseen, and brings its traceback."""
        number = errno_of(error)
        kind = next((each for each in type(error).__mro__ if each in _kinds or each in also), Exception)
        blame = _kinds.get(kind, "machine" if number == errno.ENOMEM else "turncoat")
        if number in (*FULL, *UNREADABLE):
            blame = "machine"
        if kind is Exception:
            return cls(as_reason("".join(traceback.format_exception(error))), "Crashed", blame, number)
        has_several = len(error.args) > 1 and not isinstance(error, OSError)
        arguments = tuple(as_reason(str(each)) for each in error.args if has_several)
        return cls(as_reason(str(error)), kind.__name__, blame, number, arguments)

    def is_a(self, kind: type[Exception]) -> bool:
        return any(each.__name__ == self.kind and issubclass(each, kind) for each in list(_kinds))

    def saying(self, text: str) -> "Failure":
        return replace(self, text=as_reason(text))

    def exception(self, also: tuple[type[Exception], ...] = ()) -> Exception:
        kinds = {kind.__name__: kind for kind in (*_kinds, *also)}
        error = kinds.get(self.kind, RuntimeError)(*self.arguments or [self.text])
        error.errno = self.errno or None  # type: ignore[attr-defined]
        return error


def errno_of(error: BaseException | None) -> int:
    """Its own, or else its cause's, or that of a disk whose error was being handled. Otherwise 0."""
    seen, is_cause = set[int](), True
    while error is not None and id(error) not in seen:
        seen.add(id(error))
        if (number := _own_errno(error)) and (is_cause or number in (*FULL, *UNREADABLE)):
            return number
        is_cause &= error.__cause__ is not None
        error = error.__context__ if error.__cause__ is None else error.__cause__
    return 0


def _own_errno(error: BaseException) -> int:
    if isinstance(error, MemoryError):
        return errno.ENOMEM
    is_ours = type(error).__module__.startswith("turncoat.")
    said = "" if is_ours else " ".join(each for each in error.args if isinstance(each, str))
    for known, words in _UNNUMBERED.items():
        if words.search(said):
            return known
    if isinstance(error, OSError) and error.errno is None and not is_ours:  # as `copytree` passes them on
        told = map(int, re.findall(r"\[Errno (\d{1,4})\]", str(error.args)))
        return next((each for each in told if each in (*FULL, *UNREADABLE)), 0)
    number = getattr(error, "errno", 0) if is_ours or isinstance(error, OSError) else 0
    return int(number) if isinstance(number, int) and abs(number) < 1 << 15 else 0


def as_reason(text: str) -> str:
    """An error's text, fit to be sent and stored. It may be huge, or name a file that is not UTF-8."""
    text, half = text.encode(errors="backslashreplace").decode(), (MAX_REASON_CHARACTERS - 5) // 2
    if len(text) > MAX_REASON_CHARACTERS:  # a traceback says most at its ends
        return f"{text[:half]}\n...\n{text[-half:]}"
    return text
