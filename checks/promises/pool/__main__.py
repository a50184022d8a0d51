"""Run from the repository's root: unshare -rn python -m checks.promises.pool --help."""

import signal
import statistics
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from checks.promises import figures
from checks.promises import rules as job_rules
from checks.promises.evidence import read_lines
from checks.promises.machines import KEEPERS, Machines
from checks.promises.pool import results, rules, scripted
from checks.promises.pool.load import MACHINES, Load
from checks.promises.pool.record import BUSY, ROUGH, Cases, Pool, read_pool
from checks.promises.pool.rough import DECLARED_CORES, RoughLoad

LINK_MBIT_S = 10_000.0
BREACHES_SHOWN, SATURATED = 10, 95.0


def describe(pool: Pool) -> Iterator[str]:
    states = Counter(views[-1][1].state for views in pool.views.values())
    steps = sum(len(job.recall.steps) for job in pool.jobs.values())
    told = sum(len(one.steps) for job in pool.jobs.values() for each in job.answers.values() for one in each)
    adoptions = sum(len(log) for job in pool.jobs.values() for log in job.adoptions.values())
    yield f"{len(pool.faults)} faults, jobs {dict(states)}"
    yield f"{steps} steps, {told} announcements, {adoptions} adoptions"
    yield f"Other requests, by status: {dict(Counter(request.status for request in pool.requests))}"
    if seconds := read_lines(pool.folder / BUSY, tuple[float, float, float]):
        _, busy, stolen = zip(*seconds, strict=True)
        yield (
            f"Cores: {statistics.fmean(busy):.0f}% busy with the {statistics.fmean(stolen):.0f}% stolen, "
            f"and over {SATURATED:g}% in {sum(share > SATURATED for share in busy)} of {len(busy)} s"
        )
    for job, evidence in pool.jobs.items():
        if evidence.workers > results.SMALL_WORKERS:
            yield f"Job {job}, on {' then '.join(str(sorted(each)) for _, each in evidence.placements())}:"
            yield from (f"  {line}" for line in figures.describe(evidence) if figures.OUTSIDE not in line)


def of_each_job(pool: Pool, promise: str) -> Cases:
    for job, evidence in pool.jobs.items():
        if evidence.recall.steps or not evidence.recall.cancelled:
            breaches = list(
                job_rules.RULES[promise](
                    scripted.with_own_faults(pool, job) if promise == "Live" else evidence
                )
            )
            yield from [(False, f"job {job}: {breach}") for breach in breaches] or [(True, "")]


def tell(promise: str, cases: Cases) -> bool:
    found = list(cases)
    breaches = [text for holds, text in found if not holds]
    print(
        f"{promise}: {f'BROKEN in {len(breaches)} of' if breaches else 'holds in'} {len(found)} cases",
        flush=True,
    )
    for breach in breaches[:: len(breaches) // BREACHES_SHOWN + 1]:
        print(f"  {breach}")
    return not breaches


def main(
    folder: Annotated[Path, typer.Argument(help="Is made, and gets the disks and record/.")],
    seed: int = 1,
    main_steps: Annotated[int, typer.Option(min=1, help="Of examples/main.toml.")] = 1000,
    rough: Annotated[
        int, typer.Option(min=0, help="Run the rough load instead, and deal its deck so many times.")
    ] = 0,
    keepers: Annotated[int, typer.Option(min=3, max=5, help="Of the rough load.")] = KEEPERS,
    recorded: Annotated[
        bool, typer.Option("--recorded", help="Only judge the folder's record again.")
    ] = False,
    recompute: Annotated[bool, typer.Option(help="Verify and simulate.")] = True,
) -> None:
    """Put a pool under load and faults, and hold the record to each promise. Exits 1 on any breach."""
    record = folder.absolute() / "record"
    if not recorded:
        folder.mkdir(parents=True)
        record.mkdir()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # so that no disk stays frozen
        if rough:
            (record / ROUGH).touch()
            count = max(MACHINES, keepers + 1)
            machines = Machines(
                folder.absolute(), count, LINK_MBIT_S, keepers=keepers, cores=DECLARED_CORES, last_joins=True
            )
            with machines.on_images():
                RoughLoad(machines, record, seed).run(rough)
        else:
            machines = Machines(folder.absolute(), MACHINES, LINK_MBIT_S)
            try:
                Load(machines, record, seed).run(main_steps)
            finally:
                machines.stop()
    pool = read_pool(record)
    print(*describe(pool), sep="\n")
    verdicts = [tell(promise, of_each_job(pool, promise)) for promise in job_rules.RULES]
    for promise, rule in (rules.RULES | results.RULES | (results.RECOMPUTING if recompute else {})).items():
        verdicts.append(tell(promise, rule(pool)))
    raise typer.Exit(not all(verdicts))


if __name__ == "__main__":
    typer.run(main)
