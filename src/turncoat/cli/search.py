"""`turncoat search`."""

import sys
import textwrap
import time
from pathlib import Path
from typing import Annotated

import typer

from turncoat.cli import flags
from turncoat.cli.display import WaitDisplay, duration, plain
from turncoat.results.files import REPORT_FILE
from turncoat.spec import parse_assignment, read_toml
from turncoat.spec.sweep import label_of


def search(
    spec_file: Annotated[Path, typer.Argument(metavar="SPEC", help="A spec with a [search] table.")],
    out: Annotated[Path, typer.Option(metavar="DIR", help="Holds every run, search.json and the report.")],
    cores: flags.Cores = None,
    sets: flags.Sets = None,
) -> None:
    """Find an attack's most harmful settings, or the share that breaks a defense. It resumes."""
    tables, began = read_toml(spec_file), time.monotonic()

    from turncoat.search import command
    from turncoat.search.question import questions_of
    from turncoat.simulate.batch import Ending

    def show(ending: Ending) -> None:
        spec, reason = ending.cell.spec, textwrap.indent(ending.reason, "    ")
        line = f"{duration(time.monotonic() - began)}  {ending.state:8} {ending.result:>6}"
        print(plain(f"{line}  {spec.name}, seed={spec.seed}\n{reason}".rstrip()), file=sys.stderr)

    questions = questions_of(tables, spec_file.absolute().parent, map(parse_assignment, sets or ()))
    with flags.stoppable(), WaitDisplay():
        findings = command.search(questions, out, cores, show)
    for each in findings:
        value = "" if each.value is None else f" gives {each.measure} {each.value:.4g}"
        answer = label_of(each.settings) + value if each.settings else "nothing was found"
        print(plain("\n    ".join([f"{each.name}: {answer}", *each.notes])), file=sys.stderr)
    print(out / REPORT_FILE)
    if not all(each.is_whole for each in findings):
        print("Some runs have no result. The same command tries again.", file=sys.stderr)
        raise typer.Exit(flags.EXIT_FAILED)


def register(app: typer.Typer) -> None:
    app.command()(search)
