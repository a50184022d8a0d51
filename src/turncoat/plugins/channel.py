"""Calls between two processes, in both directions and nested, with their arrays in shared memory.

Each side writes its messages into a file in memory of its own, and the socket only says where one lies.
A message is MessagePack, so neither side can make the other run anything but what it offers.
"""

import math
import mmap
import os
import socket
import struct
import sys
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import DTypeLike, NDArray

from turncoat.spec.layout import aligned
from turncoat.system import linux
from turncoat.system.failures import Failure

Offers = Mapping[str, Callable[..., Any]]

MISUSE = ValueError, TypeError, IndexError  # of what is offered, which the caller may catch
_CALL, _RETURN, _RAISE = range(3)
_ARRAY, _LENT, _SHOWN, _TENSOR, _RANGE = range(5)  # extensions of MessagePack
_PLACE = struct.Struct("=QQ")


class Shown(NamedTuple):
    """A file in memory that both sides have mapped read-only."""

    descriptor: int
    memory: NDArray[np.uint8]


class GrowingFile:
    """A file in memory that only grows."""

    def __init__(self, descriptor: int | None = None) -> None:
        if descriptor is None:
            descriptor = linux.memory_file("turncoat-plugin", sealable=True)
            linux.add_seals(descriptor, linux.SEAL_SHRINK)
        self.file = os.fdopen(descriptor, "r+b", buffering=0)
        self._memory: mmap.mmap | bytes = b""
        self.used = self.kept = 0  # bytes, and those of them that outlast a message

    def at(self, offset: int, shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
        if offset + math.prod(shape) * np.dtype(dtype).itemsize >= len(self._memory):
            self._memory = mmap.mmap(self.file.fileno(), 0)
        return np.frombuffer(self._memory, dtype, math.prod(shape), offset).reshape(shape)

    def close(self) -> None:
        """Its memory goes now, or with the last array. A later collection would stall some other thread."""
        self.file.close()
        self._memory = b""

    def take(self, shape: tuple[int, ...], dtype: DTypeLike) -> tuple[int, NDArray[Any]]:
        offset = aligned(self.used)
        self.used = offset + math.prod(shape) * np.dtype(dtype).itemsize
        if self.used >= len(self._memory):
            self.file.truncate(max(aligned(self.used + 1, 1 << 20), os.fstat(self.file.fileno()).st_size))
        return offset, self.at(offset, shape, dtype)


class Channel:
    """One end, for one thread at a time. It raises `EOFError` once the other has gone."""

    def __init__(
        self, sock: socket.socket, outgoing: GrowingFile, incoming: GrowingFile, shown: Shown | None
    ) -> None:
        self.socket, self._outgoing, self._incoming, self._shown = sock, outgoing, incoming, shown
        self._kept: dict[object, tuple[int, NDArray[Any]]] = {}
        self._placed: dict[int, tuple[int, int, NDArray[Any]]] = {}  # by identity, for the next message
        self._encoder = msgspec.msgpack.Encoder(enc_hook=self._pack)
        self._decoder = msgspec.msgpack.Decoder(ext_hook=self._unpack)

    def lend(self, shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
        """An array for the next message, which is not copied. The other side has it until it answers."""
        offset, array = self._outgoing.take(shape, dtype)
        self._placed[id(array)] = _LENT, offset, array
        return array

    def board(self, shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
        """As `lend`, but both sides keep it. The same arguments give the same array."""
        if (key := (shape, dtype)) not in self._kept:
            self._kept[key] = self._outgoing.take(shape, dtype)
            self._outgoing.kept = self._outgoing.used
        offset, array = self._kept[key]
        self._placed[id(array)] = _LENT, offset, array
        return array

    def point_to(self, array: object) -> bool:
        """Whether it lies in what is shown. The next message then has it read-only, without a copy."""
        if not (self._shown and isinstance(array, np.ndarray) and array.flags.contiguous):
            return False
        offset = array.ctypes.data - self._shown.memory.ctypes.data
        if is_inside := 0 <= offset < len(self._shown.memory):
            self._placed[id(array)] = _SHOWN, offset, array
        return bool(is_inside)

    def ask(self, name: str, *arguments: object, offers: Offers | None = None) -> Any:
        """Call what the other side offers by this name. Meanwhile it may call these `offers`."""
        self._send(_CALL, name, arguments)
        return self.serve(offers or {})

    def serve(self, offers: Offers) -> Any:
        """Answer calls until the result of our own comes."""
        while True:
            kind, name, value = self._receive()
            if kind == _RETURN:
                return value
            if kind == _RAISE:
                raise msgspec.convert(value, Failure).exception(MISUSE)
            self._answer(offers[name], value)

    def close(self) -> None:
        self._kept.clear()
        self._placed.clear()
        for each in (self._outgoing, self._incoming, self.socket):
            each.close()

    def _answer(self, offer: Callable[..., Any], arguments: list[Any]) -> None:
        """Any other error leaves the other side waiting, so the channel must then be closed."""
        try:
            result = offer(*arguments)
        except MISUSE as error:
            return self._send_error(error)
        self._send_result(result)

    def _send_result(self, result: object) -> None:
        self._send(_RETURN, "", result)

    def _send_error(self, error: Exception) -> None:
        self._send(_RAISE, "", Failure.of(error, MISUSE))

    def _send(self, *message: object) -> None:
        try:
            body = self._encoder.encode(message)
            offset, room = self._outgoing.take((len(body),), np.uint8)
        finally:
            self._outgoing.used = self._outgoing.kept
            self._placed.clear()
        room.data[:] = body
        try:
            self.socket.send(_PLACE.pack(offset, len(body)))
        except ConnectionError:
            raise EOFError from None

    def _receive(self) -> Any:
        try:
            offset, size = _PLACE.unpack(self.socket.recv(_PLACE.size))
        except (ConnectionError, struct.error):
            raise EOFError from None
        return self._decoder.decode(self._incoming.at(offset, (size,), np.uint8).tobytes())

    def _pack(self, value: Any) -> Any:
        if isinstance(value, np.generic):
            return value.item()
        if isinstance(value, range):
            return msgspec.msgpack.Ext(_RANGE, msgspec.msgpack.encode((value.start, value.stop)))
        kind = _ARRAY
        if (torch := sys.modules.get("torch")) and torch.is_tensor(value):
            kind, value = _TENSOR, value.detach().numpy()
        if not isinstance(value, np.ndarray) or value.dtype.kind not in "biuf":
            raise TypeError(f"a {type(value).__name__} cannot pass between a plug-in and Turncoat")
        if id(value) in self._placed:
            kind, offset, _ = self._placed[id(value)]
        else:
            offset, room = self._outgoing.take(value.shape, value.dtype)
            room[...] = value
        return msgspec.msgpack.Ext(kind, msgspec.msgpack.encode((offset, value.shape, value.dtype.str)))

    def _unpack(self, kind: int, data: memoryview) -> Any:
        fields = msgspec.msgpack.decode(data)
        if kind == _RANGE:
            return range(*fields)
        if kind == _SHOWN and self._shown:
            offset, shape, dtype = fields
            return np.frombuffer(self._shown.memory, dtype, math.prod(shape), offset).reshape(shape)
        array = self._incoming.at(*fields)
        if kind == _TENSOR:
            import torch

            return torch.tensor(array)
        return array if kind == _LENT else array.copy()
