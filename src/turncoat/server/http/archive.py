"""A job's run as one folder, on which `verify` and `report` work, sent as a tar stream.

The results are taken before the steps, so the store never has fewer steps than they speak of. The
steps go from the keepers straight to the client. They and the files are held against their hashes on the way.
A job that ended without a run has only what its plug-ins wrote as it was prepared.
"""

import asyncio
import logging
import tarfile
import time
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain, filterfalse
from pathlib import Path

import msgspec
from aiohttp import web
from blake3 import blake3

from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.copying import copied_files
from turncoat.ledger.files.history import Buffer, History
from turncoat.ledger.files.store import store_folder
from turncoat.protocol.manifest import FormatError, read_manifest
from turncoat.queue.errors import BEING_STORED, FETCHED_EARLY, LACK_FILE, NotNow
from turncoat.queue.files import outputs
from turncoat.queue.files.job_logs import LOGS
from turncoat.queue.job import Job
from turncoat.results.files import BUNDLE, METRICS_FILE, STATUS_FILE, STEPS_FILE, RunStatus, reconcile
from turncoat.server.http.context import CONTEXT
from turncoat.server.http.run_folders import run_folder
from turncoat.server.http.wire import BLOCK_BYTES, SILENCE_S

log = logging.getLogger(__name__)

MAX_AT_ONCE = 16  # from one node
GATHER_S = 1.0  # for which small files are gathered into one batch
END = bytes(2 * tarfile.BLOCKSIZE)

routes = web.RouteTableDef()


@routes.get("/api/jobs/{id}/archive", allow_head=False)
async def send_archive(request: web.Request) -> web.StreamResponse:
    context = request.app[CONTEXT]
    job = context.job(request.match_info["id"])
    if job.phase == "closing":
        raise NotNow(f"job {job.id}'s {BEING_STORED}")
    has_only_outputs = job.results and not job.live and (job.bundle is None or job.started is None)
    folder = None if has_only_outputs else await run_folder(request, job.id)
    if context.archives >= MAX_AT_ONCE:
        raise NotNow(f"it is sending {MAX_AT_ONCE} runs already, which is its limit")
    context.archives += 1
    try:
        if folder is None:
            packs = await asyncio.to_thread(list, map(context.job_files.need, job.results.values()))
            return await _send(request, chain(_outputs(job, packs), [END]))
        await asyncio.to_thread(context.job_files.complete, job)
        bundle, step = context.job_files.bundle_of(job), context.view_now(job).step
        return await _send(request, _archive(job, step, folder, bundle, context.history(job.id)))
    finally:
        context.archives -= 1


async def _send(request: web.Request, parts: Iterator[Buffer]) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": "application/x-tar"})
    await response.prepare(request)
    batches = _batches(parts)
    try:
        while batch := await asyncio.to_thread(next, batches, None):
            for part in batch:
                for start in range(0, len(part), BLOCK_BYTES):
                    async with asyncio.timeout(SILENCE_S):
                        await response.write(memoryview(part)[start : start + BLOCK_BYTES])
    except Exception as error:
        is_expected = isinstance(error, Unavailable | OSError | FormatError)
        log.warning("%s broke off: %r", request.path, error, exc_info=not is_expected)
        if request.transport is not None:
            request.transport.abort()  # the only way left to say that the stream is not whole
    return response


def _archive(
    job: Job, step: int, folder: Path, bundle: Mapping[str, str], history: History
) -> Iterator[Buffer]:
    for name, data in _results(job, step, folder).items():
        yield from _member(Path(name), len(data), [data])
    for name, blob in sorted(bundle.items()):
        yield from _member(Path(name), (folder / name).stat().st_size, _read(folder / name, blob))
    if not job.live:
        yield from _outputs(job, [folder / name for name in filter(outputs.is_pack, job.results)])
    manifest, genesis = read_manifest(folder / BUNDLE)
    store = store_folder(Path("machines", "0"), manifest.run)
    for path, stored in copied_files(history, genesis, manifest.spec.storage, store):
        yield from _member(path, len(stored), [stored])
    yield END


def _outputs(job: Job, packs: Iterable[Path]) -> Iterator[Buffer]:
    if lack := outputs.lack_of(job):
        yield from _member(Path(LACK_FILE), len(lack) + 1, [f"{lack}\n".encode()])
    for pack in packs:
        for path, data in outputs.files_in(pack):
            yield from _member(path, len(data), [data])


def _results(job: Job, step: int, folder: Path) -> dict[str, bytes]:
    status = RunStatus(state="stopped", step=step, reason=f"{FETCHED_EARLY} {job.id} was {job.phase}")
    results = {STATUS_FILE: msgspec.json.encode(status) + b"\n"}
    for name in LOGS if job.live else filterfalse(outputs.is_pack, job.results):
        if not job.live or (folder / name).exists():
            data = (
                (folder / name).read_bytes()
                if job.live
                else b"".join(_read(folder / name, job.results[name]))
            )
            results[name] = data[: data.rfind(b"\n") + 1]
    if METRICS_FILE in results:  # a log may be ahead of another, or of an earlier release
        logs = reconcile(results.get(STEPS_FILE, b""), results[METRICS_FILE])
        results[STEPS_FILE], results[METRICS_FILE] = logs
    return results


def _read(path: Path, blob: str) -> Iterator[bytes]:
    digest = blake3()
    with path.open("rb") as file:
        while block := file.read(BLOCK_BYTES):
            digest.update(block)
            yield block
    if digest.hexdigest() != blob:
        raise FormatError(f"{path.name} was damaged while it was sent")


def _member(path: Path, size: int, contents: Iterable[Buffer]) -> Iterator[Buffer]:
    member = tarfile.TarInfo(str(path))
    member.size, member.mtime = size, int(time.time())
    yield member.tobuf()
    yield from contents
    yield bytes(-size % tarfile.BLOCKSIZE)


def _batches(parts: Iterable[Buffer]) -> Iterator[list[Buffer]]:
    """Enough parts at a time to be worth a change of thread."""
    batch: list[Buffer] = []
    size, due = 0, time.monotonic() + GATHER_S
    for part in parts:
        batch.append(part)
        size += len(part)
        if size >= BLOCK_BYTES or time.monotonic() > due:
            yield batch
            batch, size, due = [], 0, time.monotonic() + GATHER_S
    yield batch
