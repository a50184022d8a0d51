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
from turncoat.cli.tracking import Track, tracking_folders
from turncoat.results.files import REPORT_FILE
from turncoat.spec import SpecError, parse_assignment, read_toml
from turncoat.spec.sweep import MAX_CELLS, expand, override_all, unkeyed_name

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
    part: Annotated[
        str | None,
        typer.Option(
            "--shard", metavar="I/N", help="Run only every N-th cell from cell I, and write no report."
        ),
    ] = None,
    track: Track = None,
) -> None:
    """Simulate every cell of a sweep with no cluster, and write one report. The same command resumes."""
    tables, base = read_toml(spec_file), spec_file.absolute().parent
    override_all(tables, map(parse_assignment, sets or ()))
    every_cell = expand(tables, spec_file.parent)
    if part and export:
        raise SpecError(
            "--export", "needs all cells. Give it to a `sweep` without --shard, once all have ended."
        )

    from turncoat.simulate.batch import Ending, SweepNeeds, check_sweep, simulate_all
    from turncoat.simulate.sweep_folder import Shard, as_begun, folder_of

    shard = None if part is None else Shard(*_parse_shard(part))
    every_cell = as_begun(every_cell, out)
    if not (cells := shard.of(every_cell) if shard else every_cell):
        print(f"The sweep has {len(every_cell)} cells, and none is this shard's.", file=sys.stderr)
        return

    def tell(needs: SweepNeeds) -> None:
        if needs.kept_bytes and (dry_run or needs.most_bytes >= NOTABLE_BYTES):
            print(needs, file=sys.stderr)

    if dry_run:
        with flags.stoppable():
            tell(check_sweep(cells, base, out, cores, shard))
        print(plain("\n".join(f"{cell.key} {cell.spec.name}" for cell in cells)))
        return

    began, numbers = time.monotonic(), itertools.count(1)

    def show(ending: Ending) -> None:
        count = f"{next(numbers):{len(str(len(cells)))}}/{len(cells)}"
        line = f"{count}  {duration(time.monotonic() - began)}  {ending.state:8} {ending.result:>6}"
        reason = textwrap.indent(ending.reason, "    ")
        print(plain(f"{line}  {unkeyed_name(ending.cell.spec)}\n{reason}".rstrip()), file=sys.stderr)

    with flags.stoppable(), tracking_folders(track, out, (folder_of(it, out) for it in cells)), WaitDisplay():
        endings = simulate_all(every_cell, base, out, cores, show, tell, tables, shard)
    if not shard:
        _write_tables([ending.folder for ending in endings if ending.has_run], out, export)
    if lacking := sum(ending.state not in ("finished", "diverged") for ending in endings):
        print(
            f"{lacking} of {len(cells)} cells have no result. The same command tries again.", file=sys.stderr
        )
        raise typer.Exit(flags.EXIT_FAILED)


def _parse_shard(text: str) -> tuple[int, int]:
    first, _, every = (each.strip() for each in text.partition("/"))
    if not (first.isdecimal() and every.isdecimal() and int(first) < int(every) <= MAX_CELLS):
        raise SpecError(
            "--shard", f'accepts I/N, from 0/N to (N-1)/N with N up to {MAX_CELLS:,}, not "{text}".'
        )
    return int(first), int(every)


def _write_tables(runs: list[Path], out: Path, export: bool) -> None:
    from turncoat.bundle.planned import PLANNED_FILE
    from turncoat.report import exports
    from turncoat.report.page import write_report

    sources = [*runs, out / PLANNED_FILE]
    if export:
        exports.export(sources, out / EXPORT_FOLDER)
    print(write_report(sources, out / REPORT_FILE))


def register(app: typer.Typer) -> None:
    app.command()(sweep)
