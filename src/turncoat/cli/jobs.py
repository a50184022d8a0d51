"""`turncoat submit`, `queue`, `follow`, `fetch`, `cancel` and `delete`: a researcher's jobs on a cluster."""

import secrets
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from turncoat.cli.display import FetchDisplay, plain
from turncoat.cli.flags import AsJson, Sets, stoppable
from turncoat.cli.remote import Cluster, Token, connect
from turncoat.cli.tracking import Track, tracking_jobs
from turncoat.queue.errors import BadRequest, NotFound, NotNow, WrongState
from turncoat.queue.job import JobView
from turncoat.results.files import REPORT_FILE

if TYPE_CHECKING:
    from turncoat.client.client import Client

ENDED_SHOWN = 20
SUBMIT_PATIENCE_S = 60.0
FOLLOW_PATIENCE_S = 3600.0
COLUMN_WIDTH = 60

Id = Annotated[str, typer.Argument(metavar="ID", help="The job.")]
All = Annotated[bool, typer.Option("--all", help="Every job of the same submission, such as a whole sweep.")]


def submit(
    spec: Annotated[Path, typer.Argument(metavar="SPEC", help="A spec or a sweep.")],
    cluster: Cluster = None,
    token: Token = None,
    sets: Sets = None,
    key: Annotated[
        str | None, typer.Option(help="Submitting again under the same key queues nothing new.")
    ] = None,
    machines: Annotated[
        int | None,
        typer.Option(
            min=1, metavar="N", help="Run each job on N machines, not on as many as it can use well."
        ),
    ] = None,
) -> None:
    """Queue a spec or a sweep. The last line is the job's id, or for a sweep its first job's."""
    key = key or secrets.token_hex(16)
    client = connect(cluster, token, SUBMIT_PATIENCE_S)
    try:
        ids = client.submit(spec, sets or (), key, machines)
    except NotNow as error:
        raise NotNow(
            f"{error}\nIt may be queued. To try again and not run it twice, add --key {key}"
        ) from error
    if client.note:
        print(plain(client.note), file=sys.stderr)
    if len(ids) > 1:
        print(f"Queued {len(ids)} jobs, {ids[0]} to {ids[-1]}. With --all, the first id stands for all:")
    print(ids[0])


def queue(
    cluster: Cluster = None,
    token: Token = None,
    as_json: AsJson = False,
    owner: Annotated[str | None, typer.Option(metavar="NAME", help="Only this researcher's jobs.")] = None,
    everything: Annotated[
        bool, typer.Option("--all", help=f"Not only the last {ENDED_SHOWN} ended jobs. JSON always has all.")
    ] = False,
) -> None:
    """List the jobs: who waits for what, and for about how long."""
    client = connect(cluster, token)
    jobs = client.queue(owner, ended=None if as_json or everything else ENDED_SHOWN)
    if as_json:
        print(msgspec.json.encode(jobs).decode())
        return
    rows = [("ID", "OWNER", "NAME", "STATE", "STEP", "MACHINES", "NOTE")]
    rows += [
        (job.id, job.owner, job.name, job.state, f"{job.step}/{job.steps}", _machines_of(job), note_on(job))
        for job in jobs
    ]
    cells = [[plain(text).replace("\n", " ") for text in row] for row in rows]
    widths = [min(COLUMN_WIDTH, max(map(len, column))) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(text.ljust(width) for text, width in zip(row, widths, strict=True)).rstrip())


def follow(
    job_id: Id,
    cluster: Cluster = None,
    token: Token = None,
    as_json: AsJson = False,
    after: Annotated[
        int, typer.Option(min=0, metavar="STEP", help="Leave out the steps up to this one.")
    ] = 0,
    everything: All = False,
    track: Track = None,
) -> None:
    """Print each committed step and each change of state. Exits 1 unless the job finishes.

    With --json a step is a line of steps.jsonl, and a change of state is a line with `state`.
    With --all it prints only how each job ends.
    """
    client = connect(cluster, token, FOLLOW_PATIENCE_S)
    ids = [job.id for job in client.siblings(job_id)] if everything else [job_id]
    with tracking_jobs(track, ids, cluster, token):
        jobs = [
            _await(client, each, as_json) if everything else _follow(client, each, after, as_json)
            for each in ids
        ]
    raise typer.Exit(any(job is None or job.state != "finished" for job in jobs))


@contextmanager
def _unless_deleted(job_id: str) -> Iterator[None]:
    """For one of a list of jobs, which any deletion since has outdated."""
    try:
        yield
    except NotFound:
        print(f"job {job_id} has been deleted", file=sys.stderr)


def _await(client: "Client", job_id: str, as_json: bool) -> JobView | None:
    with _unless_deleted(job_id):
        _print_state(job := client.wait(job_id), as_json)
        return job
    return None


def _follow(client: "Client", job_id: str, after: int, as_json: bool) -> JobView:
    shown = None
    for update in client.follow(job_id, after):
        for line in update.steps:
            text = f"step {line.step}  inputs {line.inputs}  model {line.model_hash[:16]}"
            print(msgspec.json.encode(line).decode() if as_json else text)
        if shown != (shown := (update.job.state, update.job.reason)):
            _print_state(update.job, as_json)
        sys.stdout.flush()
    return update.job


def fetch(
    job_id: Id,
    out: Annotated[Path, typer.Option(metavar="DIR", help="A new or empty folder.")],
    cluster: Cluster = None,
    token: Token = None,
    everything: All = False,
) -> None:
    """Copy a job's run to a folder on which `verify` and `report` work.

    With --all, each ended job that is not there yet goes to DIR/ID, and one report shows all.
    """
    client = connect(cluster, token)
    if not everything:
        print(_fetch(client, job_id, out))
        return
    from turncoat.client.fetched import has_only_outputs, is_run_of

    client.write_planned(job_id, out)  # also before, in case the fetching is cut short
    others = []
    for job in client.siblings(job_id):
        if (folder := out / job.id).exists() and not (folder.is_dir() and not any(folder.iterdir())):
            if job.over and not job.step and folder.is_dir() and has_only_outputs(folder):
                continue
            if not (client.is_fetched(job, folder) if job.over else is_run_of(job, folder)):
                others.append(str(folder))
        elif not (job.over and _try_fetch(client, job.id, folder)):
            print(f"job {job.id} has no run to fetch: it is {job.state} at step {job.step}", file=sys.stderr)
    if others:
        what = "holds another run than its job's, or only a part of it"
        raise BadRequest(f"{', '.join(others)}: {what}. Move it away, and fetch again.")
    client.write_planned(job_id, out)
    from turncoat.report.page import write_report

    write_report([out], out / REPORT_FILE)
    print(out / REPORT_FILE)


def _try_fetch(client: "Client", job_id: str, out: Path) -> bool:
    """False for a job that never started, and has no outputs."""
    with suppress(WrongState):
        with _unless_deleted(job_id):
            _fetch(client, job_id, out)
        return True
    return False


def _fetch(client: "Client", job_id: str, out: Path) -> Path:
    from turncoat.client.fetched import has_only_outputs, lack_in

    with FetchDisplay(job_id) as display:
        folder = client.fetch(job_id, out, display.show)
    if has_only_outputs(folder):
        print(f"job {job_id} never started, so it has only outputs", file=sys.stderr)
    if lack := lack_in(folder):
        print(f"job {job_id}: {lack}", file=sys.stderr)
    return folder


def cancel(job_id: Id, cluster: Cluster = None, token: Token = None, everything: All = False) -> None:
    """Stop a job for good. Its committed steps can still be fetched."""
    client = connect(cluster, token)
    for job in client.cancel_all(job_id) if everything else [client.cancel(job_id)]:
        print(f"job {job.id} is cancelled")


def delete(job_id: Id, cluster: Cluster = None, token: Token = None, everything: All = False) -> None:
    """Delete an ended job and all that it stored."""
    client = connect(cluster, token)
    if not everything:
        client.delete(job_id)
    for each in client.delete_all(job_id) if everything else [job_id]:
        print(f"job {each} is deleted")


def note_on(job: JobView) -> str:
    notes = [job.reason.strip().rpartition("\n")[2]]
    if job.wait_s:
        notes.append(f"starts in about {_roughly(job.wait_s)}")
    if job.takes_s:
        notes.append(f"ends in about {_roughly((job.wait_s or 0) + job.takes_s)}")
    if job.steps_per_s and job.state == "running" and job.step < job.steps:
        notes.append(
            f"{job.steps_per_s:.1f} steps/s, about {_roughly((job.steps - job.step) / job.steps_per_s)} left"
        )
    if measure := job.measure:
        notes.append(f"{measure.name} {measure.value:{'.1%' if measure.is_share else '.4g'}}")
    return "; ".join(filter(None, [*notes, job.overflow]))


def _machines_of(job: JobView) -> str:
    return "" if job.over else ",".join(map(str, job.machines))


def _roughly(seconds: float) -> str:
    for unit, length_s in (("days", 86_400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * length_s:
            return f"{seconds / length_s:.0f} {unit}"
    return f"{seconds:.0f} s"


def _print_state(job: JobView, as_json: bool) -> None:
    reason = plain(job.reason)
    text = f"job {job.id}: {job.state}" + (f" ({reason})" if reason else "")
    print(msgspec.json.encode(job).decode() if as_json else text, flush=True)


def register(app: typer.Typer) -> None:
    for command in (submit, queue, follow, fetch, cancel, delete):
        app.command()(stoppable("Stopped.")(command))
