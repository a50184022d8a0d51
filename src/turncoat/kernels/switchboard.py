"""A host's lines to its child processes, served by threads that never take the GIL (c/switchboard.c).

They send the requests, drop every frame but the first answer to one, check its signature and examine its
input. The loop gets finished answers, in batches. `_switchboard.pyi` describes the calls.
"""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, TypeVar

from nacl import _sodium

from turncoat.kernels import _switchboard
from turncoat.kernels.examine import ffi, lib

T = TypeVar("T")


class Switchboard:
    def __init__(self, keys: Sequence[bytes], threads: int) -> None:
        functions = _sodium.ffi.addressof(_sodium.lib, "crypto_sign_open"), ffi.addressof(lib, "examine")
        addresses = (int(ffi.cast("uintptr_t", function)) for function in functions)
        self._board, self._bells = _switchboard.start(b"".join(keys), threads, *addresses)
        self.attach = partial(_switchboard.attach, self._board)
        self.ask = partial(_switchboard.ask, self._board)
        self.flush = partial(_switchboard.flush, self._board)
        self.slow_floods = partial(_switchboard.slow_floods, self._board)
        self.pace = partial(_switchboard.pace, self._board)
        self.is_queued = partial(_switchboard.is_queued, self._board)
        self.state = partial(_switchboard.state, self._board)
        self.withdraw = partial(_switchboard.withdraw, self._board)

    def listen(self, answer: Callable[..., T], on_news: Callable[[int, Any, T], None]) -> None:
        def collect(bell: int) -> None:
            for line, token, said in _switchboard.collect(self._board, bell, answer):
                on_news(line, token, said)

        for bell in self._bells:
            asyncio.get_running_loop().add_reader(bell, collect, bell)
