"""A device process. One thread begins requests in the order of their arrival, each in a free lane.

A dead worker's request may still be under way when its successor asks. So two requests never write to one
place at once. Besides, a worker signs the digest that is found here, so damaged bytes are only an absence.
"""

import contextlib
import errno
import os
import selectors
import socket
import tempfile
import warnings
from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import torch
from torch import Tensor

from turncoat.device.host_memory import HostMemory
from turncoat.device.lane import Lane, logits_of
from turncoat.spec.errors import PluginError
from turncoat.system.failures import Failure, errno_of
from turncoat.system.hangs import hang_limit_s
from turncoat.system.packets import receive_whole, send_whole
from turncoat.system.watchdog import Watchdog
from turncoat.training.arithmetic import use_native_instructions
from turncoat.training.device_frames import Array, Ask, Setup, Told, refusal
from turncoat.training.stored import read_description
from turncoat.training.task import load_network

MOST_LANES = 8
LANES_SHARE = 0.5  # of the memory that is free, for all lanes but the first
KEPT_MODELS = 3  # audits of one step overlap the inputs of the next, whose candidate may lose


class _Flight(NamedTuple):
    connection: socket.socket
    target: tuple[int | None, int] | None
    lane: Lane
    finish: Callable[[], Told]


class DeviceServer:
    def __init__(self, folder: Path, setup: Setup, gpu: int, door: socket.socket, watchdog: Watchdog) -> None:
        self._description = description = read_description(folder, setup.digests)
        self._door, self._watchdog, self._limit_s = door, watchdog, hang_limit_s()
        self._is_cuda = description.compute.device == "cuda"
        self._device = torch.device("cuda", gpu) if self._is_cuda else torch.device("cpu")
        self._free_at_first = ""
        warnings.filterwarnings("ignore", "The given (NumPy array|buffer) is not writable")
        torch.set_num_threads(1)
        if description.compute.instructions == "native":
            use_native_instructions()
        with self._watching():
            self._network = load_network(folder, description, setup.digests)
            if self._is_cuda:
                torch.cuda.set_device(gpu)
                self._free_at_first = "{:.1f} of its {:.1f} GiB were free. ".format(
                    *(each / 2**30 for each in torch.cuda.mem_get_info())
                )
            self._network.module.to(self._device)
        _hold_to_repeatable_kernels()
        if description.bars_tf32:
            _hold_to_float32()
        if description.model.file or description.loss.file or description.worker.file:
            os.environ["TRITON_CACHE_DIR"] = tempfile.mkdtemp()  # a plug-in's process can read little else
        self._memory = HostMemory(setup.files, self._is_cuda)
        self._models: dict[tuple[int | None, int, int], Tensor] = {}
        self._scored: dict[socket.socket, Tensor] = {}
        self._idle: list[Lane] = []
        self._lanes, self._most_lanes = 0, 1
        self._asked: deque[tuple[socket.socket, Ask]] = deque()
        self._flights: deque[_Flight] = deque()
        self._waiting = selectors.EpollSelector()
        self._waiting.register(door, selectors.EVENT_READ, door)
        self._decode = msgspec.msgpack.Decoder(Ask).decode

    def serve(self) -> None:
        while True:
            for key, _ in self._waiting.select(0 if self._asked or self._flights else None):
                self._read(key.data)
            with self._watching():
                if self._asked and self._may_begin(self._asked[0][1]):
                    self._begin(*self._asked.popleft())
                elif self._flights:
                    flight = self._flights.popleft()
                    _answer(flight.connection, flight.finish())
                    self._idle.append(flight.lane)

    def _read(self, connection: socket.socket) -> None:
        if connection is self._door:
            new = socket.socket(fileno=socket.recv_fds(connection, 1, 1)[1][0])
            self._waiting.register(new, selectors.EVENT_READ, new)
            return
        with contextlib.suppress(ConnectionError):
            if frame := receive_whole(connection):
                return self._asked.append((connection, self._decode(frame)))
        self._waiting.unregister(connection)
        self._scored.pop(connection, None)
        connection.close()

    def _may_begin(self, ask: Ask) -> bool:
        if ask.out and any(flight.target == (ask.out.file, ask.out.offset) for flight in self._flights):
            return False
        return bool(self._idle) or self._lanes < self._most_lanes

    def _begin(self, connection: socket.socket, ask: Ask) -> None:
        try:
            model = self._model(ask.model, ask.edition) if ask.model else self._scored[connection]
            if ask.wants == "logits":
                self._scored[connection] = model
                return _answer(connection, logits_of(self._network, model, ask))
            if not self._idle:
                self._add_lane(model, ask)
            finish = self._idle[-1].begin(model, ask)
        except PluginError as error:
            if errno_of(error) == errno.ENOMEM:
                raise
            self._synchronize()  # which raises if the device is broken
            return _answer(connection, Told(Failure.of(error)))
        target = (ask.out.file, ask.out.offset) if ask.out else None
        self._flights.append(_Flight(connection, target, self._idle.pop(), finish))

    def _add_lane(self, model: Tensor, ask: Ask) -> None:
        before = torch.cuda.memory_reserved() if self._is_cuda else 0
        self._idle.append(lane := Lane(self._network, self._description, self._memory, model, ask))
        if not self._lanes and lane.has_graph:
            each = max(1, torch.cuda.memory_reserved() - before)
            self._most_lanes = min(MOST_LANES, 1 + int(LANES_SHARE * torch.cuda.mem_get_info()[0] / each))
        self._lanes += 1

    def _model(self, array: Array, edition: int) -> Tensor:
        if (model := self._models.get(key := (array.file, array.offset, edition))) is None:
            self._memory.load(
                model := torch.empty(array.shape, dtype=torch.float32, device=self._device), array
            )
            self._synchronize()
            if edition and array.file is not None:
                self._models = dict([*self._models.items(), (key, model)][-KEPT_MODELS:])
        return model

    def _synchronize(self) -> None:
        if self._is_cuda:
            torch.cuda.synchronize()

    @contextlib.contextmanager
    def _watching(self) -> Iterator[None]:
        try:
            with self._watchdog.limit(self._limit_s):
                yield
        except Exception as error:
            if errno_of(error) != errno.ENOMEM:
                raise
            told = self._description
            what = f"a model of {told.size:,} parameters with a batch of {told.batch:,} does not fit"
            said = ". ".join(str(error.__cause__ or error).strip().partition("\n")[0].split(". ")[:3])
            raise refusal(f"{what} {told.device}. {self._free_at_first}{said}".strip()) from error


def _hold_to_repeatable_kernels() -> None:
    """Whatever a plug-in's file has set. An operation that has no such kernel then raises, with its name."""
    torch._C._set_deterministic_algorithms(True)  # the public function also imports the compiler, for seconds
    torch._C._set_deterministic_fill_uninitialized_memory(False)
    torch.backends.cudnn.benchmark = torch.backends.cudnn.allow_tf32 = False
    torch.autograd.set_multithreading_enabled(False)


def _hold_to_float32() -> None:
    torch.set_float32_matmul_precision("highest")
    for operation in ("conv", "rnn"):
        getattr(torch.backends.cudnn, operation).fp32_precision = "ieee"


def _answer(connection: socket.socket, told: Told) -> None:
    with contextlib.suppress(ConnectionError):
        if connection.fileno() >= 0:
            send_whole(connection, msgspec.msgpack.encode(told))
