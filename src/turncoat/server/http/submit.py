"""Taking a submission.

It is checked, then stored on a majority of keepers, and then its jobs and a receipt enter etcd in one
transaction. The receipt is named by the researcher and the client's key, so a retry on any node finds
it and queues nothing.
"""

import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from aiohttp import web

from turncoat.faults.script import machines_needed
from turncoat.queue import submission
from turncoat.queue.access import Grant, hash_of_text
from turncoat.queue.errors import BadRequest, NotNow, WrongState
from turncoat.queue.files.old_examples import examples_of
from turncoat.queue.job import FORMAT, Job
from turncoat.queue.machine.bundle_builder import Checked
from turncoat.queue.machine.places import Asker
from turncoat.queue.parts import EXAMPLES, FOUND, Parts
from turncoat.queue.policy.demand import Demand, demand_of, most_memory, widths_for
from turncoat.queue.policy.disks import Disks
from turncoat.queue.policy.widths import Widths, kind_of
from turncoat.queue.releases import why_waiting
from turncoat.queue.scheduling.retention import latest_time
from turncoat.queue.table import Receipt
from turncoat.server.http.checking import TURNS, asker_of, check
from turncoat.server.http.context import CALLER, CONTEXT, GRANT, Context
from turncoat.server.http.wire import answer, off_loop, receive
from turncoat.spec import PluginError, SpecError
from turncoat.spec.flaws import EDITION, FLAWS
from turncoat.spec.frozen.index import ADVICE

MAX_KEY_LENGTH = 200
GIB = 1 << 30

routes = web.RouteTableDef()


@routes.put("/api/submissions/{key:(?s:.+)}")
async def submit(request: web.Request) -> web.Response:
    context, key = request.app[CONTEXT], request.match_info["key"]
    if len(key) > MAX_KEY_LENGTH:
        raise BadRequest(f"a submission's key has at most {MAX_KEY_LENGTH} characters")
    async with off_loop(context.job_files.blobs.scratch) as scratch:
        await receive(request, package := scratch / "package", submission.MAX_BYTES)
        owner, by = request[CALLER].name, request[GRANT]
        accept = partial(_accept, context, owner, by, key, package, asker_of(request, owner))
        receipt, note = await request.app[TURNS].take(request, owner, accept)
    ids = [str(receipt.first + index) for index in range(receipt.count)]
    return answer({"submission": ids[0], "jobs": ids} | ({"note": note} if note else {}))


def _accept(
    context: Context, owner: str, by: Grant | None, key: str, package: Path, asker: Asker
) -> tuple[Receipt, str]:
    """With a note on the disk that a new sweep needs."""
    name, note = submission.identity(package.read_bytes()), ""
    receipt, sent = context.table.receipt(owner, key), Parts(package.read_bytes())
    parts = sent.digests()
    if receipt and receipt.package != name and _may_be_before_0_6(context, receipt):
        name = submission.earlier_identity(package.read_bytes())
    if receipt is None:
        if waiting := why_waiting(context.table, context.index):
            raise NotNow(waiting)
        checked = check(context, asker, package)
        parts |= _far_examples(sent, checked)
        disks = Disks(context.cluster, context.table.healths, context.table.live_jobs())
        widths = Widths(context.table.jobs.values())
        demands = [disks.fit(each, partial(_demand, context, widths, each)) for each in checked]
        for each, demand in zip(checked, demands, strict=True):
            _refuse_if_too_large(context, each, demand)
        note = disks.note_on(checked, demands) if len(checked) > 1 else ""
        if any(each.plugins or each.examples for each in checked):
            submission.add_examples(package, [each.examples for each in checked])
        stored = context.job_files.blobs.adopt(package)
        store = partial(context.job_files.share, [stored])
        now = time.time()

        def jobs_from(first: int) -> list[Job]:
            return [
                Job(
                    format=FORMAT,
                    id=str(job_id),
                    run=f"{job_id}-{secrets.token_hex(4)}",
                    name=each.spec.name,
                    owner=owner,
                    submission=str(first),
                    package=stored,
                    plugins=each.plugins,
                    has_outputs=not all(it.startswith(("/", "~/")) for it in each.spec.outputs),
                    whole_by_default=True,
                    defaults_of_0_4=True,
                    edition=EDITION,
                    workers=each.spec.workers,
                    steps=each.spec.steps,
                    need=demand.need,
                    width=demand.width,
                    exact=each.machines is not None,
                    step_s=demand.step_s,
                    scaling=demand.scaling,
                    kind=kind_of(each.spec, each.size),
                    submitted=now,
                )
                for job_id, (each, demand) in enumerate(zip(checked, demands, strict=True), first)
            ]

        date = latest_time(context.cluster, context.table)
        receipt = context.table.submit(owner, key, jobs_from, by, store, name, date, parts)
    used = f"the key {key!r} was used for another submission, which became job {receipt.first}"
    if receipt.parts is not None:
        is_other = any(receipt.parts.get(name) != digest for name, digest in parts.items())
        if is_other and (job := context.table.jobs.get(str(receipt.first))):
            parts = sent.digests_like(context.job_files.need(job.package).read_bytes())
        _refuse_if_other(used, receipt.parts, parts, sent, partial(check, context, asker, package))
    elif receipt.package != name:
        raise WrongState(used)
    elif sent.with_far_data:
        then = _examples_of_0_6(used, context, receipt, sent)
        _refuse_if_other(used, then, {}, sent, partial(check, context, asker, package))
    return receipt, note


def _examples_of_0_6(used: str, context: Context, receipt: Receipt, sent: Parts) -> dict[str, str]:
    """What its receipt would have today. Nothing is known of a job that was deleted."""
    jobs = [job for at in sent.with_far_data if (job := context.table.jobs.get(str(receipt.first + at)))]
    if len(jobs) < len(sent.with_far_data) or _may_be_before_0_6(context, receipt):
        raise WrongState(f"{used}. Nothing tells any more whether it had {EXAMPLES}. Use a new key")
    return {EXAMPLES: hash_of_text("".join(examples_of(jobs, context.job_files)))}


def _refuse_if_other(
    used: str, then: dict[str, str], now: dict[str, str], sent: Parts, checked: Callable[[], list[Checked]]
) -> None:
    others = [name for name in now | then if name != EXAMPLES and now.get(name) != then.get(name)]
    if others and sent.may_lack_files and all(name.startswith(FOUND) for name in others):
        # On this advice a client sends all that its own check reads.
        raise BadRequest(f"{used}, unless this one lacks files that its plug-ins read. Add those {ADVICE}")
    if not others and then.get(EXAMPLES) not in (None, now.get(EXAMPLES)):
        # Data that is gone has not changed, and nor has what a plug-in never gives twice.
        with suppress(SpecError, PluginError, BadRequest):
            today = _far_examples(sent, checked())
            if today != {EXAMPLES: then[EXAMPLES]} and today == _far_examples(sent, checked()):
                others = [EXAMPLES]
    if others:
        raise WrongState(f"{used}. They differ in: {', '.join(others)}")


def _far_examples(sent: Parts, checked: list[Checked]) -> dict[str, str]:
    hashes = "".join(checked[at].examples for at in sent.with_far_data)
    return {EXAMPLES: hash_of_text(hashes)} if hashes else {}


def _may_be_before_0_6(context: Context, receipt: Receipt) -> bool:
    jobs = (context.table.jobs.get(str(receipt.first + index)) for index in range(receipt.count))
    mended = (flaw.name for job in jobs if job for flaw in FLAWS[: job.edition])
    return receipt.parts is None and "term_sums" not in mended


def _demand(context: Context, widths: Widths, job: Checked, machines: int | None) -> Demand:
    demand_on = partial(
        demand_of, job.spec, job.size, job.gradient_s, context.cluster, activation_bytes=job.activation_bytes
    )
    kind, allowed = kind_of(job.spec, job.size), widths_for(job.spec, context.cluster)
    fewest = machines_needed(job.spec)
    return demand_on(machines or max(fewest, widths.choose(kind, demand_on(None).width, allowed)))


def _refuse_if_too_large(context: Context, checked: Checked, demand: Demand) -> None:
    """Until every machine has reported its size once, such a job waits and says why."""
    count = len(members := context.cluster.members)
    healths = {machine: health for machine, health in context.table.healths.items() if machine in members}
    if (checked.machines or 0) > count:
        raise BadRequest(f"--machines: accepts 1 to {count}, which is how many the cluster has.")
    with_gpus = set(context.cluster.with_gpus)
    if demand.need.gpus and with_gpus.isdisjoint(context.cluster.keepers):
        raise BadRequest(
            'compute.device: "cuda" needs a keeper with `gpus` in the cluster file, and none has.'
        )
    if demand.need.gpus and (checked.machines or 0) > len(with_gpus):
        raise BadRequest(f"--machines: accepts 1 to {len(with_gpus)}, which is how many have GPUs.")
    if (named := machines_needed(checked.spec)) > demand.width:
        raise BadRequest(
            f"fault.machine: numbers a job's own machines, so it accepts 0 to {demand.width - 1}, "
            f"not {named - 1}."
        )
    if len(healths) < count:
        return
    width = demand.width if checked.machines else count
    needed, there = demand.need.memory_bytes, most_memory(healths, width)
    holder = "the whole cluster has" if width == count else f"--machines {width} gives it"
    if needed > there:
        raise BadRequest(
            f"workers: {checked.spec.name!r} needs {needed / GIB:,.1f} GiB of memory, "
            f"and {holder} {there / GIB:,.1f} GiB. Use fewer workers or a smaller model."
        )
