"""`turncoat report`."""

from pathlib import Path
from typing import Annotated

import typer

from turncoat.cli.flags import stoppable
from turncoat.results.files import REPORT_FILE
from turncoat.spec import SpecError


def report(
    folders: Annotated[
        list[Path], typer.Argument(metavar="DIR...", help="Folders of runs, or folders that hold such.")
    ],
    out: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE", help=f"The page. Default: {REPORT_FILE} in DIR, or here when there are several."
        ),
    ] = None,
    export: Annotated[
        Path | None,
        typer.Option(
            metavar="FOLDER", help="Also write CSV and LaTeX tables, figures and TensorBoard events."
        ),
    ] = None,
) -> None:
    """Write one self-contained HTML page, for one run or comparing several."""
    page = out or (folders[0] if len(folders) == 1 else Path()) / REPORT_FILE
    if page.is_dir():
        raise SpecError("--out", f"accepts a file, such as {page / REPORT_FILE}, and {page} is a folder.")
    if export and export.exists() and not export.is_dir():
        raise SpecError("--export", f"accepts a folder, and {export} is a file.")

    from turncoat.report import exports
    from turncoat.report.page import write_report

    write_report(folders, page)
    if export:
        print(f"{len(exports.export(folders, export))} files in {export}")
    print(page)


def pack(
    folder: Annotated[
        Path, typer.Argument(metavar="DIR", help="The folder of a sweep, or of `fetch --all`.")
    ],
    out: Annotated[
        Path | None, typer.Option(metavar="FILE", help="The archive. Default: DIR.tar.gz.")
    ] = None,
) -> None:
    """Pack a sweep's spec, runs and tables into one archive, which stores shared files once."""
    from turncoat.report import packing

    with stoppable("Stopped."):
        print(packing.pack(folder, out))


def register(app: typer.Typer) -> None:
    for command in (report, pack):
        app.command()(command)
