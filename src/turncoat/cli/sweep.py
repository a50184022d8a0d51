"""`turncoat sweep`."""

import itertools
import sys
import textwrap
import time
from pathlib import Path
from typing import Annotated

import typer

from turncoat.cli import flags
from turncoat.cli.display import WaitDisplay, duration, plain
from turncoat.cli.report import REPORT_FILE
from turncoat.spec.sweep import load_sweep

EXPORT_FOLDER = "export"
NOTABLE_BYTES = 10**7  # the least that a figure of the disk can show


def sweep(
    spec_file: Annotated[Path, typer.Argument(metavar="SPEC", help="A spec with a [sweep] table.")],
    out: Annotated[Path, typer.Option(metavar="DIR", help="Holds every cell's run, and the report.")],
    cores: flags.Cores = None,
    sets: flags.Sets = None,
    export: Annotated[
        bool, typer.Option("--export", help="Also write the files of `report --export`.")
    ] = False,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only check and list the cells.")] = False,
) -> None:
    """Simulate every cell of a sweep with no cluster, and write one report. The same command resumes."""
    cells, base = load_sweep(spec_file, sets or ()), spec_file.absolute().parent

    from turncoat.simulate.batch import Ending, SweepNeeds, check_sweep, simulate_all

    def tell(needs: SweepNeeds) -> None:
        if needs.kept_bytes and (dry_run or needs.most_bytes >= NOTABLE_BYTES):
            print(needs, file=sys.stderr)

    if dry_run:
        with flags.stoppable():
            tell(check_sweep(cells, base, out, cores))
        print(plain("\n".join(f"{cell.key} {cell.spec.name}" for cell in cells)))
        return

    began, numbers = time.monotonic(), itertools.count(1)

    def show(ending: Ending) -> None:
        count = f"{next(numbers):{len(str(len(cells)))}}/{len(cells)}"
        line = f"{count}  {duration(time.monotonic() - began)}  {ending.state:8} {ending.result:>6}"
        reason = textwrap.indent(ending.reason, "    ")
        print(plain(f"{line}  {ending.cell.spec.name}\n{reason}".rstrip()), file=sys.stderr)

    with flags.stoppable(), WaitDisplay():
        endings = simulate_all(cells, base, out, cores, show, tell)

    from turncoat.bundle.planned import PLANNED_FILE
    from turncoat.report import exports
    from turncoat.report.page import write_report

    sources = [*(ending.folder for ending in endings if ending.has_run), out / PLANNED_FILE]
    if export:
        exports.export(sources, out / EXPORT_FOLDER)
    print(write_report(sources, out / REPORT_FILE))
    if lacking := sum(ending.state not in ("finished", "diverged") for ending in endings):
        print(
            f"{lacking} of {len(cells)} cells have no result. The same command tries again.", file=sys.stderr
        )
        raise typer.Exit(flags.EXIT_FAILED)


def register(app: typer.Typer) -> None:
    app.command()(sweep)
