"""A task's way to its device processes (see the package `device`).

The first call starts their supervisor, whose door all later forks inherit. Each process makes its own
connections, by passing a socket through that door. A request is a pure function, so if its device process
ends it is simply made again, and the caller is only late.
"""

import contextlib
import os
import select
import signal
import socket
import time
from collections.abc import Callable, Iterator
from functools import cached_property
from itertools import count
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace
from numpy.typing import NDArray

from turncoat.kernels._switchboard import address_of
from turncoat.spec.errors import Hindered, SpecError
from turncoat.spec.layout import Floats
from turncoat.spec.schema import ComputeSpec
from turncoat.system import linux
from turncoat.system.gpus import gpu_names, with_gpus
from turncoat.system.hangs import hang_limit_s, held_up
from turncoat.system.packets import receive_whole, send_whole
from turncoat.system.processes.programs import module_command, start_program
from turncoat.system.sandbox import MARK
from turncoat.system.stopwatch import TICK_S
from turncoat.training.arithmetic import worker_environment
from turncoat.training.device_frames import (
    AUDITS,
    BOARD_BYTES,
    INPUTS,
    ONE_SCORE,
    Array,
    Ask,
    Board,
    Setup,
    Told,
    Wanted,
    refusal,
)
from turncoat.training.stored import Description, Digests

PROCESSOR = "the processor"  # as a kind of device
MAX_CRASHES = 5  # of device processes, while one request waits
MAX_KILLS = 8  # likewise. They must also go on for the hang limit
PATIENCE = 5  # times the hang limit, for which a request waits for a device with room

_told = msgspec.msgpack.Decoder(Told)


def kind_here(compute: ComputeSpec) -> str:
    """The kind of device that this machine has for such a task, or else its refusal. It loads PyTorch."""
    import torch

    if compute.device != "cuda":
        return "" if compute.device == "cpu" else PROCESSOR
    if not (kinds := sorted(set(gpu_names()))):
        raise refusal('is "cuda", and this machine has no NVIDIA GPU that CUDA can use.')
    if len(kinds) > 1:
        raise refusal(f"needs GPUs of one kind, not {' and '.join(kinds)}. Choose with CUDA_VISIBLE_DEVICES.")
    if not torch.version.cuda:
        raise refusal(
            f'is "cuda", and PyTorch {torch.__version__} was built without it. See docs/reference/gpu.md.'
        )
    return kinds[0]


class Served:
    def __init__(self, folder: Path, description: Description, digests: Digests | None) -> None:
        self._folder, self._description, self._digests = folder.absolute(), description, digests
        self.gpu = description.gpu
        self._files: list[int] = []
        self._maps: list[tuple[int, int, int, int]] = []  # an address and a size, with their file and offset
        self._noted = 0, 0
        self._purpose = INPUTS  # of all requests but audits
        self._is_on_trial = False
        self._door: socket.socket | None = None
        self._connections: dict[tuple[int, bytes], socket.socket] = {}  # by process and purpose
        self.listener: int | None = None  # a socket that gets the pids of the device processes

    @cached_property
    def why_not_here(self) -> str:
        try:
            kind, wanted = kind_here(self._description.compute), self._description.device
        except SpecError as error:
            return error.message
        return "" if kind == wanted else f"the run was made on {wanted}, and this machine has {kind}."

    def share(self, file: int, memory: memoryview | None = None, offset: int = 0) -> None:
        """Arrays in this mapping are not copied. The file must have been named before the first request."""
        if file not in self._files:
            self._files.append(file)
        if memory is not None:
            self._maps.append((address_of(memory), memory.nbytes, file, offset))

    def note(self, model: Floats, edition: int) -> None:
        """Let a device keep this shared model. No other bytes at its place may ever have that edition."""
        self._noted = address_of(model), edition

    def about(self, wants: Wanted, model: Floats, x: NDArray[Any], y: NDArray[Any], seed: bytes) -> Ask:
        edition = self._noted[1] if self._noted[0] == address_of(model) else 0
        return Ask(wants, self.lent(model), edition, Array.carrying(x), Array.carrying(y), seed)

    def placed(self, array: NDArray[Any]) -> Array | None:
        for start, size, file, offset in self._maps if array.flags.c_contiguous else ():
            if 0 <= (at := address_of(array) - start) <= size - array.nbytes:
                return Array(array.dtype.str, array.shape, memoryview(b""), file, offset + at)
        return None

    def lent(self, array: NDArray[Any]) -> Array:
        return self.placed(array) or Array.carrying(array)

    def forward(self, model: Floats, seed: bytes) -> Callable[[NDArray[Any]], NDArray[Any]]:
        """From examples to logits, in evaluation mode. The model travels once."""
        holder = None

        def logits(x: NDArray[Any]) -> NDArray[Any]:
            nonlocal holder
            told = self.ask(Ask("logits", self.lent(model), 0, Array.carrying(x), None, seed), holder=holder)
            holder = self._connections[os.getpid(), self._purpose]
            return told.arrays[0].carried().copy()

        return logits

    def ask(self, ask: Ask, audits: bool = False, holder: socket.socket | None = None) -> Told:
        """`audits` go to another process than any input came from. The connection `holder` has the model."""
        key = os.getpid(), AUDITS if audits else self._purpose
        if self._door is None:
            self._start()
        if not self._is_on_trial:
            self._board.on_served()
        crashes, shortages = self._board.crashes, self._board.shortages
        deadline = time.monotonic() + (0 if self._is_on_trial else PATIENCE * hang_limit_s())
        killed_until = time.monotonic() + hang_limit_s()
        for losses in count(1):
            with contextlib.suppress(ConnectionError):
                connection = self._connections.get(key) or self._connect(key)
                send_whole(
                    connection,
                    msgspec.msgpack.encode(replace(ask, model=None) if connection is holder else ask),
                )
                if frame := _answer_on(connection):
                    if (told := _told.decode(frame)).failure:
                        raise told.failure.exception()
                    return told
            if lost := self._connections.pop(key, None):
                lost.close()
            board = self._board
            if board.crashes - crashes >= MAX_CRASHES or (
                board.shortages > shortages and time.monotonic() > deadline
            ):
                raise refusal(board.cause)
            kills = losses - (board.crashes - crashes) - (board.shortages - shortages)
            if kills >= MAX_KILLS and time.monotonic() > killed_until:
                break
        raise Hindered(f"the device process is killed before it answers, perhaps for memory: {kills} times")

    @contextlib.contextmanager
    def on_trial(self) -> Iterator[None]:
        self._is_on_trial = True
        try:
            yield
        finally:
            self._is_on_trial = False

    @contextlib.contextmanager
    def for_one_score(self) -> Iterator[None]:
        """A fork that is made in the block gets a new device process, from this process's supervisor."""
        if self._door is None:
            self._start()
        self._purpose = ONE_SCORE
        try:
            yield
        finally:
            self._purpose = INPUTS

    def _connect(self, key: tuple[int, bytes]) -> socket.socket:
        assert self._door
        self._connections[key], theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        try:
            with theirs:
                socket.send_fds(self._door, [key[1]], [theirs.fileno()])
        except ConnectionError:  # the supervisor has gone, and all forks must share the next
            if self._owner != os.getpid():
                os.kill(self._owner, signal.SIGKILL)
                os.kill(os.getpid(), signal.SIGKILL)
            if (code := self._supervisor.wait()) != -signal.SIGKILL:
                raise refusal(f"the device's supervisor ended with code {code}.") from None
            self._start()
            raise
        return self._connections[key]

    def _start(self) -> None:
        if self.why_not_here:
            raise refusal(self.why_not_here)
        env = with_gpus(worker_environment()) | {"CUBLAS_WORKSPACE_CONFIG": ":4096:8"}
        if MARK in env:  # a job shares no compiled code with others
            env["TRITON_CACHE_DIR"] = str(self._folder.parent / "triton")
        self._door, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with theirs, os.fdopen(linux.memory_file("turncoat-board"), "rb") as page:
            os.ftruncate(page.fileno(), BOARD_BYTES)
            self._board, self._owner = Board(page.fileno()), os.getpid()
            digests = dict(self._digests) if self._digests else None
            files = theirs.fileno(), page.fileno()
            self._supervisor = start_program(
                module_command("turncoat.device.supervisor"),
                pass_fds=[*files, *self._files, *filter(None, [self.listener])],
                env=env,
                cold=True,
                handed=msgspec.msgpack.encode(
                    Setup(bytes(self._folder), digests, *files, self._files, self.listener)
                ),
            )


def _answer_on(connection: socket.socket) -> bytes:
    """Whether the device hangs is for its supervisor to say."""
    (waiting := select.poll()).register(connection, select.POLLIN)
    with contextlib.nullcontext() if waiting.poll(1000 * TICK_S) else held_up():
        return receive_whole(connection)
