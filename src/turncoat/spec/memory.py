"""What plug-ins and stateful defenses remember from step to step, and where a run's state holds it.

A *memory* has one section of bytes for each owner. It lies in extra rows behind the state's fixed ones,
so snapshots and hand-overs carry it as they carry the model. It does not follow from the aggregate, so
each step logs it behind that. A state without memory has no extra row.

The extra rows end in the memory's length and a mark. The mark is a signalling NaN, which no arithmetic
gives, so a state shows by itself where its fixed rows end.
"""

from collections.abc import Callable, Mapping
from typing import Any

import msgspec
import numpy as np

from turncoat.spec.errors import PluginError
from turncoat.spec.exact_values import array_extension, decoded, exact
from turncoat.spec.layout import Bytes, Floats

Buffer = bytes | memoryview
Memory = Mapping[str, Buffer]
Take = Callable[[tuple[int, int], type[np.float32]], Floats]

MAX_MEMORY_BYTES = 256 << 20
MARK = 0x7F8C0A75
TRAILER_BYTES = 8


def pack_state(state: dict[Any, Any], is_loose: bool = False) -> bytes:
    """A plug-in's `state` as its section. It `is_loose` with types in runs of releases up to 0.6.0."""
    try:
        return (
            msgspec.msgpack.encode(state if is_loose else exact(state, {}), enc_hook=_loosely)
            if state
            else b""
        )
    except (TypeError, ValueError, OverflowError, RecursionError) as error:
        kinds = "numbers, text, lists, tuples, sets, dicts and NumPy arrays"
        raise PluginError(f"A plug-in's `state` can hold only {kinds}: {error}.") from error


def unpack_state(section: Buffer) -> dict[Any, Any]:
    """A fresh copy, which its owner may change."""
    if not section:
        return {}
    state: dict[Any, Any] = decoded(section)
    return state


def _loosely(value: Any) -> Any:
    if isinstance(value, np.generic):
        return value.item()
    if not isinstance(value, np.ndarray):
        raise TypeError(f"it has a {type(value).__name__}")
    return array_extension(value)


def fixed_rows(state: Floats) -> Floats:
    """The aggregate, the model and the optimizer's slots."""
    return state[: len(state) - _rows_for(_memory_bytes(state), state)]


def most_extra_rows(width: int) -> int:
    """For a state whose rows have this many values."""
    return _rows_for(MAX_MEMORY_BYTES, np.empty((0, width), np.float32))


def memory_of(state: Floats) -> Memory:
    """Views of the state's sections."""
    packed = _packed(state)
    return msgspec.msgpack.decode(packed.data, type=dict[str, memoryview]) if len(packed) else {}


def next_state(before: Floats, changed: Memory, take: Take = np.empty) -> Floats:
    """Room for the next state, with the memory of `before` but for these sections, and nothing else set."""
    return _holding(before, _repacked(before, changed), take)


def logged(state: Floats) -> Buffer:
    """What a step logs of the state after it: the aggregate, then any memory."""
    return _joined(state[0], _packed(state).data)


def logged_bytes(state: Floats) -> int:
    return int(state[0].nbytes + _packed(state).nbytes)


def state_from_log(before: Floats, log: Buffer, take: Take = np.empty) -> Floats:
    """Room for the next state, with what `logged` gave of it."""
    state = _holding(before, memoryview(log).cast("B")[before[0].nbytes :], take)
    state[0] = np.frombuffer(log, np.float32, before.shape[1])
    return state


def _joined(aggregate: Floats, packed: Buffer) -> Buffer:
    values = aggregate.reshape(-1).data.cast("B")
    return b"".join([values, packed]) if packed else values


def _repacked(before: Floats, changed: Memory) -> bytes:
    memory = {name: section for name, section in sorted({**memory_of(before), **changed}.items()) if section}
    packed = msgspec.msgpack.encode(memory) if memory else b""
    if len(packed) > MAX_MEMORY_BYTES:
        raise PluginError(
            f"The `state` of {' and '.join(memory)} has grown to {len(packed) >> 20:,} MiB, "
            f"and a run keeps at most {MAX_MEMORY_BYTES >> 20} MiB."
        )
    return packed


def _holding(before: Floats, packed: Buffer, take: Take) -> Floats:
    fixed = len(fixed_rows(before))
    state = take((fixed + _rows_for(len(packed), before), before.shape[1]), np.float32)
    state[-1, -1] = 0  # reused room may end in a mark
    if packed:
        room = state[fixed:].reshape(-1).view(np.uint8)
        room[: len(packed)], room[len(packed) :] = np.frombuffer(packed, np.uint8), 0
        room[-TRAILER_BYTES:].view(np.uint32)[:] = len(packed), MARK
    return state


def _memory_bytes(state: Floats) -> int:
    size, mark = state[-1, -2:].view(np.uint32).tolist()
    return size if mark == MARK else 0


def _rows_for(size: int, state: Floats) -> int:
    return -(-(size + TRAILER_BYTES) // (state.shape[1] * state.itemsize)) if size else 0


def _packed(state: Floats) -> Bytes:
    return state[len(fixed_rows(state)) :].reshape(-1).view(np.uint8)[: _memory_bytes(state)]
