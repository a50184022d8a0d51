"""The cluster's health, for people and for Prometheus. Every node gives the figures of the whole cluster."""

import asyncio
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import product
from typing import get_args

from aiohttp import web
from msgspec.structs import replace
from prometheus_client import CollectorRegistry, Gauge, generate_latest
from prometheus_client.exposition import CONTENT_TYPE_LATEST

from turncoat.protocol.lead import Part
from turncoat.queue.errors import Forbidden, WrongState
from turncoat.queue.files.peers import Peers, Silent
from turncoat.queue.job import JobState, MachineView
from turncoat.queue.policy.outlook import view_machines
from turncoat.queue.removals import remove_machine, restore_machine
from turncoat.server.http.context import CALLER, CONTEXT, GRANT, Context
from turncoat.server.http.wire import answer

MACHINE_FIGURES = {
    "up": "Whether the machine's node has reported in the last seconds, or without a quorum answers",
    "scheduler": "Whether the machine is the scheduler",
    "load": "Share of processor time in use",
    "memory_free_bytes": "Memory to spare",
    "disk_free_bytes": "Disk to spare",
}
JOB_FIGURES = {"step": "Last committed step", "steps": "Steps in the spec", "steps_per_s": "Recent speed"}
CALLS_AT_ONCE = 64
ROLL_FRESH_S = 1.0
REMOVAL_PATH = "/api/machines/{machine:[0-9]{1,9}}/removal"

routes = web.RouteTableDef()


class RollCall:
    """Which nodes answer this one. Machines report through etcd, so without a quorum only this tells."""

    def __init__(self, context: Context) -> None:
        self._context, self._peers = context, Peers(context.cluster, context.index)
        self._calling = asyncio.Lock()
        self._present: dict[int, bool] = {}
        self._called_at = -ROLL_FRESH_S

    async def machines(self) -> list[MachineView]:
        machines = view_machines(self._context.cluster, self._context.table)
        if any(machine.up for machine in machines):
            return machines
        numbers = {machine.machine for machine in machines}
        async with self._calling:
            if time.monotonic() - self._called_at >= ROLL_FRESH_S or numbers - self._present.keys():
                self._present = await asyncio.to_thread(self._call, numbers)
                self._called_at = time.monotonic()
        return [replace(machine, up=self._present[machine.machine]) for machine in machines]

    def _call(self, numbers: set[int]) -> dict[int, bool]:
        with ThreadPoolExecutor(CALLS_AT_ONCE) as pool:
            return dict(zip(numbers, pool.map(self._answers, numbers), strict=True))

    def _answers(self, machine: int) -> bool:
        with suppress(Silent), self._peers.ask(machine, "GET", "present"):
            return True
        return machine == self._context.index


ROLL_CALL = web.AppKey("roll call", RollCall)


@routes.get("/peer/present")
async def answer_roll_call(_: web.Request) -> web.Response:
    return answer({})


@routes.get("/api/machines")
async def list_machines(request: web.Request) -> web.Response:
    quorum = bool(request.app[CONTEXT].table.up())
    return answer({"machines": await request.app[ROLL_CALL].machines(), "quorum": quorum})


@routes.get(REMOVAL_PATH)
async def watch_removal(request: web.Request) -> web.Response:
    context, machine = request.app[CONTEXT], int(request.match_info["machine"])
    if machine not in context.cluster.removed:
        raise WrongState(f"machine {machine} is not removed, or has been restored")
    return answer({"jobs": context.table.jobs_on(machine, len(context.cluster.machines))})


@routes.put(REMOVAL_PATH)
@routes.delete(REMOVAL_PATH)
async def remove_or_restore(request: web.Request) -> web.StreamResponse:
    context, machine = request.app[CONTEXT], int(request.match_info["machine"])
    if not request[CALLER].admin:
        raise Forbidden("only an administrator can remove or restore a machine")
    change = remove_machine if (removes := request.method == "PUT") else restore_machine
    await asyncio.to_thread(change, context.cluster, context.table, machine, request[GRANT])
    return await watch_removal(request) if removes else answer({})


@routes.get("/metrics")
async def metrics(request: web.Request) -> web.Response:
    context, registry = request.app[CONTEXT], CollectorRegistry()
    jobs, machines = await context.jobs(), await request.app[ROLL_CALL].machines()

    def gauge(name: str, meaning: str, *labels: str) -> Gauge:
        return Gauge(f"turncoat_{name}", meaning, labels, registry=registry)

    gauge("quorum", "Whether this node has heard from etcd in the last seconds").set(context.table.in_touch)
    for figure, meaning in MACHINE_FIGURES.items():
        series = gauge(f"machine_{figure}", meaning, "machine")
        for machine in machines:
            series.labels(machine.machine).set(getattr(machine, figure))
    series = gauge("machine_slow", "Whether a running job finds this part of it slow", "machine", "part")
    for machine, part in product(machines, get_args(Part)):
        series.labels(machine.machine, part).set(any(each.part == part for each in machine.slow))
    counts, series = Counter(job.state for job in jobs), gauge("jobs", "Jobs in each state", "state")
    for state in get_args(JobState):
        series.labels(state).set(counts[state])
    for figure, meaning in JOB_FIGURES.items():
        series = gauge(f"job_{figure}", meaning, "id", "owner")
        for job in jobs:
            if job.started and not job.over:
                series.labels(job.id, job.owner).set(getattr(job, figure) or 0)
    series = gauge("usage", "Share of the cluster that a researcher held, over about an hour", "owner")
    for owner, usage in context.table.board.usage.items():
        series.labels(owner).set(usage)
    return web.Response(body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE_LATEST})
