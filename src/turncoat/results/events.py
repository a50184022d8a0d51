"""events.jsonl: what happened to a run besides its steps, as seen by whoever supervises it."""

import threading
import time
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import UNSET, Struct, UnsetType, field

from turncoat.protocol.lead import State
from turncoat.protocol.record import Conviction
from turncoat.system.disk import FULL
from turncoat.system.files import append_line, salvage_lines

FILE_NAME = "events.jsonl"
MAX_UNWRITTEN = 10_000

_writing = threading.Lock()
_unwritten: "dict[Path, deque[Event]]" = {}  # by folder


class Timing(Struct, frozen=True, omit_defaults=True):
    """Means over the steps so far."""

    phase_ms: tuple[tuple[str, float], ...]
    inputs_ms: tuple[tuple[int, float], ...]  # until a machine's last input, from the slowest machine on
    median_inputs_ms: float
    machines: int
    after_step: int = 0  # if they are not of all
    lately: "Timing | None" = None  # if the last steps differ


class Event(Struct, frozen=True, kw_only=True):
    time: float = field(default_factory=time.time)
    kind: Literal["state", "fault", "exit", "leader", "conviction", "slow", "timing"]
    step: int | None = None  # the last committed; for a fault or a conviction, the step in which it came
    state: State | None = None  # lasts until the next event of the kind "state"
    machine: int | None = None
    text: str = ""
    proof: bytes | UnsetType = UNSET  # a `Conviction` of a stalled step
    timing: Timing | UnsetType = UNSET


def log_event(folder: Path, event: Event) -> None:
    """A full disk must not stop the supervisor. What it refuses is kept, in order, for the next call."""
    with _writing:
        _unwritten.setdefault(folder, deque(maxlen=MAX_UNWRITTEN)).append(event)
    log_unwritten(folder)


def log_unwritten(folder: Path) -> None:
    with _writing:
        try:
            while waiting := _unwritten.get(folder):
                append_line(folder / FILE_NAME, msgspec.json.encode(waiting[0]))
                waiting.popleft()
        except OSError as error:
            if error.errno in FULL:
                return
        _unwritten.pop(folder, None)


def conviction_event(conviction: Conviction) -> Event:
    text = f"worker {conviction.worker}: {conviction.reason}"
    step, proof = conviction.signed.statement.step, msgspec.msgpack.encode(conviction)
    return Event(kind="conviction", step=step, text=text, proof=proof)


def convictions_in(events: Iterable[Event], step: int) -> dict[int, Conviction]:
    """By worker. Once that step has committed, its record decides."""
    found = {}
    for event in events:
        if event.step == step and event.proof:
            with suppress(msgspec.DecodeError):
                conviction = msgspec.msgpack.decode(event.proof, type=Conviction)
                found[conviction.worker] = conviction
    return dict(sorted(found.items()))


def read_events(folder: Path) -> list[Event]:
    return salvage_lines(folder / FILE_NAME, Event)
