"""The commands that work on one run's folder: run, simulate, status and verify."""

import sys
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from turncoat.cli import flags
from turncoat.cli.display import ProgressDisplay, plain, summary_text
from turncoat.cli.tracking import Track, tracking_folders
from turncoat.protocol.lead import Status
from turncoat.results.files import BUNDLE, REPORT_FILE, Progress, Summary
from turncoat.spec import Spec, SpecError, load_spec
from turncoat.spec.schema import MAX_STEPS
from turncoat.tracking.order import Name

if TYPE_CHECKING:
    from turncoat.replay.branching import Fork

EXIT_CANNOT_REPRODUCE = 3

From = Annotated[
    str | None, typer.Option("--from", metavar="RUN@STEP", help="Begin where that run stood after that step.")
]


def register(app: typer.Typer) -> None:
    for command in (run, simulate, status, verify):
        app.command()(command)


def run(
    spec_file: flags.SpecFile,
    out: flags.Out,
    machines: flags.Machines = None,
    cores: flags.MachineCores = None,
    sets: flags.Sets = None,
    origin: From = None,
    track: Track = None,
) -> None:
    """Run an experiment on a whole cluster, started on this computer. With more steps, extend it."""
    spec = load_spec(spec_file, sets or ())
    from turncoat.launch import local

    base, sizes, fork = spec_file.absolute().parent, flags.parse_cores(cores), _fork(origin)
    _conduct(spec, out, track, lambda show: local.run(spec, base, out, machines, sizes, show, fork))


def simulate(
    spec_file: flags.SpecFile,
    out: flags.Out,
    cores: flags.Cores = None,
    sets: flags.Sets = None,
    origin: From = None,
    track: Track = None,
) -> None:
    """Run an experiment with the same arithmetic and audits, and no cluster."""
    spec = load_spec(spec_file, sets or ())
    from turncoat.simulate.command import simulate

    base, running, fork = spec_file.absolute().parent, Status("running"), _fork(origin)
    _conduct(
        spec,
        out,
        track,
        lambda show: simulate(spec, base, out, lambda progress: show(running, progress), cores, fork),
    )


def _fork(text: str | None) -> "Fork | None":
    from turncoat.replay.branching import parse_fork

    return None if text is None else parse_fork(text)


def _conduct(
    spec: Spec, out: Path, track: Name | None, work: Callable[[Callable[[Status, Progress], None]], Summary]
) -> None:
    with flags.stoppable(), tracking_folders(track, out, [out]), ProgressDisplay(spec) as display:
        say_cost = cache(partial(_say_cost, out / BUNDLE, display))

        def show(status: Status, progress: Progress) -> None:
            if (out / BUNDLE).is_dir():
                say_cost()
            display.show(status, progress)

        summary = work(show)
    print(summary_text(summary, out))
    if summary.state != "finished":
        raise typer.Exit(flags.EXIT_FAILED)


def _say_cost(bundle: Path, display: ProgressDisplay) -> None:
    from turncoat.defenses.defense import ROWS_REMARK
    from turncoat.protocol.manifest import read_manifest

    if remark := read_manifest(bundle)[0].conventions.get(ROWS_REMARK):
        display.say(f"{remark}.")


def status(folder: flags.RunFolder, as_json: flags.AsJson = False) -> None:
    """Say how a run is doing: its state, its last committed step, and why it waits or ended."""
    from turncoat.results.status import read_status

    found = read_status(folder)
    if as_json:
        print(msgspec.json.encode(found).decode())
    else:
        print(plain(f"{found.state} at step {found.step}" + (f": {found.reason}" if found.reason else "")))


def verify(
    folder: flags.RunFolder,
    steps: Annotated[
        str | None,
        typer.Option(metavar="1,7,40-60", help="The steps to recompute (default: a sample and the last)."),
    ] = None,
    cores: flags.Cores = None,
) -> None:
    """Check a run's chain and convictions, and recompute steps. Of a sweep, check the tables too."""
    from turncoat.bundle.planned import PLANNED_FILE
    from turncoat.process.clean_process import CannotReproduce

    if any((folder / name).is_dir() for name in (BUNDLE, "machines")):
        if (folder / REPORT_FILE).exists() or any(folder.glob("*.csv")) or any(folder.glob("*/*.csv")):
            from turncoat.report.sweep_check import verify_reported_run as check  # loads Matplotlib
        else:
            from turncoat.verify.command import verify as check  # type: ignore[assignment]
    elif (folder / PLANNED_FILE).is_file() or any(folder.glob(f"*/{BUNDLE}")):
        from turncoat.report.sweep_check import verify_sweep
        from turncoat.search.check import check_search

        check = partial(verify_sweep, check_search=check_search)
    else:
        raise SpecError(str(folder), "is not the folder of a run, nor of a sweep.")
    chosen = None if steps is None else flags.parse_steps(steps, MAX_STEPS)
    try:
        sound = check(folder, chosen, lambda line: print(plain(line), flush=True), cores)
    except CannotReproduce as error:
        print(plain(str(error)), file=sys.stderr)
        raise typer.Exit(EXIT_CANNOT_REPRODUCE) from None
    if not sound:
        raise typer.Exit(flags.EXIT_FAILED)
