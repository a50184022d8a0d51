"""The `turncoat` command.

Every other module of this package that has `register(app)` adds a group of commands. They import what
is slow to load inside the command, so that `status` and `--help` answer at once.
"""

import io
import pkgutil
import sys
from importlib import import_module
from importlib.metadata import version
from typing import Annotated, Any

import typer

import turncoat.cli
from turncoat.cli.display import plain
from turncoat.cli.flags import EXIT_FAILED, EXIT_REFUSED
from turncoat.ledger.errors import ClusterError
from turncoat.process.clean_process import Crashed
from turncoat.protocol.manifest import FormatError
from turncoat.queue.errors import BadRequest, RequestError, TooLarge
from turncoat.spec import PluginError, SpecError
from turncoat.system.files import FolderBusy

# What is the user's or the world's doing, and so gets a message and no traceback.
REFUSALS = (
    SpecError,
    PluginError,
    Crashed,
    ClusterError,
    FolderBusy,
    BadRequest,
    TooLarge,
    UnicodeEncodeError,
)
FAILURES = (OSError, FormatError, RequestError)


def print_version(asked: bool) -> None:
    if asked:
        print(f"turncoat {version('turncoat')}")
        raise typer.Exit


def options(
    _: Annotated[
        bool, typer.Option("--version", callback=print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    """Train one model across hundreds of workers, some of them malicious."""


def make_app() -> typer.Typer:
    app = typer.Typer(
        callback=options, no_args_is_help=True, pretty_exceptions_enable=False, rich_markup_mode=None
    )
    names = [found.name for found in pkgutil.iter_modules(turncoat.cli.__path__)]
    for name in sorted(names, key=lambda name: name != "runs"):  # what a newcomer needs comes first
        module = import_module(f"turncoat.cli.{name}")
        if hasattr(module, "register"):
            module.register(app)
    return app


class _Lossy(io.FileIO):
    """Standard error has only progress and notes, so no work ends for a reader that left or a full disk."""

    def write(self, data: Any) -> int:
        try:
            return super().write(data) or len(data)
        except OSError:
            return len(data)


def main() -> None:
    if (given := sys.__stderr__) and sys.stderr is given:
        lossy = io.BufferedWriter(_Lossy(given.fileno(), "w", closefd=False))
        sys.stderr = io.TextIOWrapper(lossy, given.encoding, given.errors, line_buffering=True)
    if isinstance(sys.stdout, io.TextIOWrapper):  # a name may have letters that the locale lacks
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        make_app()(prog_name="turncoat")
    except (*REFUSALS, *FAILURES) as error:
        print("turncoat:", plain(str(error)), file=sys.stderr)
        sys.exit(EXIT_REFUSED if isinstance(error, REFUSALS) else EXIT_FAILED)
