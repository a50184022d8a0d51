"""The checker's commands. Run from the repository's root: python -m checks.promises --help."""

import signal
import threading
from pathlib import Path
from typing import Annotated

import typer

from checks.promises import clients, figures
from checks.promises.evidence import RECALL, WORKERS, read_job
from checks.promises.mirror import Mirror
from checks.promises.rules import RULES

BREACHES_SHOWN = 10

app = typer.Typer(no_args_is_help=True, add_completion=False, rich_markup_mode=None)
Record = Annotated[Path, typer.Argument(help="The record folder.")]
ClusterFile = Annotated[Path, typer.Option(exists=True, dir_okay=False, help="With keys/ beside it.")]
SpecFile = Annotated[Path, typer.Option(exists=True, dir_okay=False, help="The job's spec.")]
Sets = Annotated[list[str] | None, typer.Option("--set", help="As given to `turncoat submit`.")]
NodeFolder = Annotated[Path, typer.Option(help="The node's --folder.")]
Job = Annotated[str, typer.Option(help="The job's id.")]


@app.command()
def watch(record: Record, cluster: ClusterFile, job: Job, submit_every_s: float = 20.0) -> None:
    """Follow a job on every node and submit small ones (none with 0), until Ctrl-C or SIGTERM."""
    clients.watch(cluster, job, record, submit_every_s, _until_signalled())


@app.command()
def mirror(record: Record, folder: NodeFolder, job: Job) -> None:
    """Keep copies of one machine's logs, until Ctrl-C or SIGTERM."""
    Mirror(folder, record / WORKERS, job).run(_until_signalled())


@app.command()
def recall(record: Record, cluster: ClusterFile, job: Job, machine: int = 0) -> None:
    """Ask one node for the whole history, the queue and the convictions. Gather the mirrors first."""
    clients.recall(clients.Node(cluster, machine), job, record)


@app.command()
def check(record: Record, spec: SpecFile, sets: Sets = None) -> None:
    """Hold the record against each promise. Exits 1 on any breach."""
    if not (record / RECALL).exists():
        raise typer.BadParameter(f"{record} has no {RECALL}. Run `recall` first.")
    evidence, broken = read_job(record, spec, sets or []), False
    print(*figures.describe(evidence), sep="\n")
    print("Steps to verify:", ",".join(map(str, figures.steps_to_verify(evidence))))
    for promise, rule in RULES.items():
        breaches = list(rule(evidence))
        broken |= bool(breaches)
        print(f"{promise}: {f'BROKEN {len(breaches)} times' if breaches else 'holds'}")
        for breach in breaches[:BREACHES_SHOWN]:
            print(f"  {breach}")
    raise typer.Exit(broken)


def _until_signalled() -> threading.Event:
    stop = threading.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: stop.set())
    return stop


if __name__ == "__main__":
    app()
