"""The jobs of a submission with their specs, so that a report can place those that have no run to show."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache

import msgspec
from aiohttp import web
from msgspec.structs import replace

from turncoat.bundle.bundle import plugin_files
from turncoat.bundle.planned import Planned, PlannedRuns, plan
from turncoat.protocol.manifest import Manifest
from turncoat.queue.errors import NotFound
from turncoat.queue.files.job_files import JobFiles, keeps_package
from turncoat.queue.job import Job, JobView
from turncoat.queue.submission import unpack
from turncoat.server.http.context import CONTEXT, Context
from turncoat.server.http.wire import answer
from turncoat.spec import Spec, SpecError, spec_from_dict
from turncoat.spec.schema import DefenseSpec

KEPT_PACKAGES = 8
UNKNOWN = "unknown"  # the defense of a job whose spec is gone, or is one that only an earlier release took

routes = web.RouteTableDef()


@routes.get("/api/submissions/{id}/planned")
async def list_planned(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    return answer(PlannedRuns(await planned_runs(context, await jobs_of(context, request.match_info["id"]))))


async def jobs_of(context: Context, submission: str) -> list[JobView]:
    if jobs := await context.jobs(submission):
        return jobs
    raise NotFound(f"there is no submission {submission!r}")


async def planned_runs(context: Context, views: Sequence[JobView]) -> list[Planned]:
    """Each one's folder is its job's id."""

    def planned(view: JobView) -> Planned:
        found = replace(_planned(context.job_files, job := context.job(view.id)), edition=job.edition)
        return replace(found, folder=view.id, state=view.state, reason=view.reason if view.over else "")

    return await asyncio.to_thread(list, map(planned, views))


def is_known(planned: Planned) -> bool:
    return planned.spec.defense.name != UNKNOWN or bool(planned.plugins)


def _planned(job_files: JobFiles, job: Job) -> Planned:
    if job.bundle:
        manifest = msgspec.json.decode(job_files.need(job.bundle).read_bytes(), type=Manifest)
        plugins = {file: manifest.files[file] for file in plugin_files(manifest.spec).values()}
        return Planned(folder="", state="", spec=manifest.spec, plugins=plugins)
    has_package = keeps_package(job) or job_files.blobs.has(job.package)
    readable = _unpacked(job_files, job.package) if has_package else {}
    if planned := readable.get(int(job.id) - int(job.submission)):
        return planned
    spec = Spec(workers=job.workers, steps=job.steps, name=job.name, defense=DefenseSpec(name=UNKNOWN))
    return Planned(folder="", state="", spec=spec, plugins={})


@lru_cache(KEPT_PACKAGES)
def _unpacked(job_files: JobFiles, package: str) -> dict[int, Planned]:
    """By their places in the submission."""
    readable = {}
    with job_files.blobs.scratch() as base, suppress(SpecError):
        for place, tables in enumerate(unpack(job_files.need(package), base).specs):
            with suppress(SpecError):
                readable[place] = plan(spec_from_dict(tables, base), base, "", "")
    return readable
