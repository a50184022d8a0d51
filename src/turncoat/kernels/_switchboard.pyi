from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")

# The states of a request
UNSENT: int
SENT: int
ANSWERED: int  # or never asked
# Notices about a line, which come in place of a token
UNASKED: int  # an error that answers no request, from a line that owes an answer without a claim
FLOODS: int
CLOSED: int

MAX_ANSWER_BYTES: int
JUNK_PER_REQUEST: int

def start(keys: bytes, threads: int, open_signed: int, examine: int, /) -> tuple[object, tuple[int, int]]:
    """A board with a line for each public key, and two descriptors that are readable when it has news.

    The last two are addresses. Its threads run until the process ends.
    """

def attach(board: object, line: int, socket: int, /) -> bool:
    """Lend a line this socket, or none for -1. Returns whether the last one owed an answer to a claim.

    The next socket is sent all that is unanswered.
    """

def ask(
    board: object,
    token: object,
    line: int,
    number: int,
    frame: bytes,
    kind: int = ...,
    claim: bytes = ...,
    shape: Any = None,
    source: Any = None,
    copy: Any = None,
    known: bytes = b"",
    /,
) -> None:
    """Queue a request. Its answer is checked against the encoded `claim`, if there is one.

    If it is authentic, `source` is examined into `copy`, unless its result is among the `known` digests.
    `shape` is a buffer that holds the `Shape` of c/examine.h.
    """

def flush(board: object, /) -> None:
    """Have the threads send what is queued, first to the lines that are asked for an audit."""

def slow_floods(board: object, frame_s: float, /) -> None:
    """From now on, a line that floods is not read for this long after each unasked frame."""

def pace(board: object, most_awake: int, /) -> None:
    """From now on, a line gets its requests only while fewer than so many have had theirs for under 6 ms."""

def is_queued(board: object, line: int, /) -> bool:
    """Whether all of its requests still wait for their turn."""

def state(board: object, line: int, number: int, /) -> int: ...
def withdraw(board: object, line: int, number: int, /) -> int:
    """Returns the request's state. One that was answered is still collected."""

def collect(board: object, bell: int, answer: Callable[..., T], /) -> list[tuple[int, Any, T]]:
    """The news: each a line, a token or a notice, and the answer if there is one."""

def address_of(array: Any, /) -> int:
    """Of a contiguous array."""

def pack_answer(
    number: int, result: bytes, signature: bytes, loss: float, finite: bool, error: bytes, /
) -> bytes:
    """A child process's frame. The result and the signature are cut, or filled with zeros, to their sizes."""
