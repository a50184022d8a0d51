"""`--track`, which several commands take."""

from collections.abc import Iterable
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Annotated

import typer

from turncoat.tracking.order import Name, Order, tracking

Track = Annotated[Name | None, typer.Option(help="Send each committed step's metrics there, live.")]


def tracking_folders(
    tracker: Name | None, out: Path, folders: Iterable[Path]
) -> AbstractContextManager[None]:
    if tracker is None:
        return nullcontext()
    return tracking(Order(tracker, str(out.absolute()), [str(each.absolute()) for each in folders]))


def tracking_jobs(
    tracker: Name | None, jobs: list[str], cluster: str | None, token: str | None
) -> AbstractContextManager[None]:
    return (
        tracking(Order(tracker, ".", jobs=jobs, cluster=cluster, token=token)) if tracker else nullcontext()
    )
