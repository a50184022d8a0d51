from collections.abc import Callable, Sequence
from typing import Any

# A lane's index is LANES_PER_PEER times its peer's, plus its kind, plus INCOMING if it is.
LANES_PER_PEER: int
INCOMING: int
MAIN: int
LARGE: int
BACKGROUND: int
SMALL_BYTES: int

def start(peers: int, large_threads: int, /) -> object:
    """Lanes, whose threads run until the process ends."""

def attach(
    lanes: object, lane: int, machine: int = ..., sockets: Sequence[int] = ..., key: bytes = ..., /
) -> int:
    """Drop a lane's connection and all that it holds, and give it these two sockets, if any.

    Returns a number for the new connection.
    """

def set_patience(lanes: object, patience_us: int, /) -> None:
    """The least time without an acknowledgement after which a lane turns to its other socket."""

def send(lanes: object, lane: int, is_bulk: bool, header: bytes, parts: Sequence[Any], /) -> int:
    """Queue a frame, on the large lane beside a main `lane` if it is large bulk, and return its size."""

def await_link(written_bytes: int, /) -> None:
    """For the background on other connections: count its last write, and wait until it may write again."""

def deliver(lanes: object, receiver: object, on_broken: Callable[[int, int], None], /) -> None:
    """Wait for news, and tell `receiver`. `on_broken` gets an outgoing lane's machine and connection."""

def tag(key: bytes, data: bytes, isa_limit: int, /) -> bytes:
    """The tag that these bytes get as the first of a connection, to compare with the definition."""
