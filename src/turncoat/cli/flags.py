"""Arguments that several commands take."""

import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from typing import Annotated

import typer

from turncoat.spec import SpecError

EXIT_FAILED = 1
EXIT_REFUSED = 2
EXIT_INTERRUPTED = 130

SpecFile = Annotated[Path, typer.Argument(metavar="SPEC", help="The experiment, as a TOML file.")]
RunFolder = Annotated[Path, typer.Argument(metavar="DIR", help="A run's folder.")]
Out = Annotated[Path, typer.Option(metavar="DIR", help="The run's folder. The same folder again resumes it.")]
Sets = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Change one key of the spec, as in attack.0.share=0.1."),
]
Machines = Annotated[
    int | None,
    typer.Option(
        metavar="N", help="Start so many machines here, each with a host (default: one host, three keepers)."
    ),
]
MachineCores = Annotated[
    str | None,
    typer.Option(
        metavar="N,N,...", help="Give each machine this many processors of its own, as in 2,2,4,24."
    ),
]
Cores = Annotated[
    int | None, typer.Option(min=1, metavar="N", help="How many processors to use (default all).")
]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def parse_cores(text: str | None) -> list[int]:
    try:
        return [] if text is None else [int(part) for part in text.split(",")]
    except ValueError:
        raise SpecError(
            "--cores", f'accepts one number for each machine, as in 2,2,4,24, not "{text}".'
        ) from None


def parse_steps(text: str, most: int) -> list[int]:
    """Read a list such as 1,7,40-60."""
    steps: set[int] = set()
    for part in text.split(","):
        ends = [end.strip() for end in part.split("-", 1)]
        if not all(end.isdecimal() for end in ends) or not 1 <= int(ends[0]) <= int(ends[-1]) <= most:
            raise SpecError("--steps", f'accepts steps from 1 to {most}, as in 1,7,40-60, not "{part}".')
        steps.update(range(int(ends[0]), int(ends[-1]) + 1))
    return sorted(steps)


@contextmanager
def stoppable(
    farewell: str = "Stopped. The same command goes on from the last committed step.",
) -> Iterator[None]:
    """End the command on SIGTERM, a closed terminal or Ctrl-C, even as a shell's background job.

    The first signal stops the work in good order, and the second kills it. Later ones are dropped, since
    they could only cut the killing short.
    """
    received = count(1)

    def interrupt(*_: object) -> None:
        if next(received) <= 2:
            raise KeyboardInterrupt

    signal.signal(signal.SIGINT, interrupt)
    signal.signal(signal.SIGTERM, interrupt)
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # as it is under nohup
        signal.signal(signal.SIGHUP, interrupt)
    try:
        yield
    except KeyboardInterrupt:
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # an exiting Python drops handlers, but not this
        print(farewell, file=sys.stderr)
        raise typer.Exit(EXIT_INTERRUPTED) from None
