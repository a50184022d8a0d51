"""Reading requests and writing answers, within limits."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractContextManager, ExitStack, asynccontextmanager, suppress
from pathlib import Path
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError, HttpVersion11

from turncoat.queue.errors import BadRequest, NotNow, TooLarge

T = TypeVar("T")

MAX_BODY_BYTES = 1 << 16  # of any request but an upload
SILENCE_S = 30.0  # of a client, in an upload or a download
BODY_S = 60.0  # for a request's body, and a second more for each MIN_BYTES_PER_S that have come
MIN_BYTES_PER_S = 16 << 10
BLOCK_BYTES = 1 << 20
SIGN_OF_LIFE_S = 60.0
LEAVE_S = 0.5


def answer(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


async def read_body(request: web.Request, kind: type[T]) -> T:
    async with _reading():
        body = await request.read()
    try:
        return msgspec.json.decode(body, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise BadRequest(f"the request's body cannot be read: {error}") from error


def read_query(request: web.Request, kind: type[T]) -> T:
    try:
        return msgspec.convert(dict(request.query), kind, strict=False)
    except msgspec.ValidationError as error:
        raise BadRequest(f"the request's query cannot be read: {error}") from error


@asynccontextmanager
async def off_loop(make: Callable[[], AbstractContextManager[T]]) -> AsyncIterator[T]:
    """Make, enter and leave it on other threads, since the disk may hang."""
    held = ExitStack()

    def leave() -> None:
        with suppress(OSError):
            held.close()

    try:
        yield await asyncio.to_thread(lambda: held.enter_context(make()))
    finally:
        await asyncio.wait([asyncio.create_task(asyncio.to_thread(leave))], timeout=LEAVE_S)


async def receive(request: web.Request, path: Path, limit_bytes: int | None) -> None:
    """Write a request's body to a file."""

    def check(size: int) -> None:
        if limit_bytes is not None and size > limit_bytes:
            raise TooLarge(f"an upload holds at most {limit_bytes >> 20} MiB")

    check(request.content_length or 0)
    loop = asyncio.get_running_loop()
    began, size = loop.time(), 0
    async with off_loop(lambda: path.open("wb")) as file, _reading() as limit:
        while True:
            limit.reschedule(min(began + BODY_S + size / MIN_BYTES_PER_S, loop.time() + SILENCE_S))
            if not (block := await request.content.read(BLOCK_BYTES)):
                return await asyncio.to_thread(file.flush)
            check(size := size + len(block))
            limit.reschedule(began + BODY_S + size / MIN_BYTES_PER_S)
            await asyncio.to_thread(file.write, block)


@asynccontextmanager
async def showing_life(request: web.Request, longest_s: float) -> AsyncIterator[None]:
    """Keep a client waiting for that long with interim answers, which it skips (RFC 9110, 15.2)."""

    async def show() -> None:
        for _ in range(int(longest_s / SIGN_OF_LIFE_S)):
            await asyncio.sleep(SIGN_OF_LIFE_S)
            if request.version == HttpVersion11 and (link := request.transport) and not link.is_closing():
                link.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    showing = asyncio.create_task(show())
    try:
        yield
    finally:
        showing.cancel()


@asynccontextmanager
async def _reading() -> AsyncIterator[asyncio.Timeout]:
    try:
        async with asyncio.timeout(BODY_S) as limit:
            yield limit
    except TimeoutError as error:  # this node may have been paused, so the request is not to blame
        raise NotNow("the request's body did not come in time") from error
    except (web.RequestPayloadError, HttpProcessingError) as error:
        raise BadRequest(f"the request's body cannot be read: {error}") from error
