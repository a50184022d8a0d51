"""A plug-in that changes nothing, and notes each input in the job's `outputs`."""

from pathlib import Path
from typing import Any


def send(gradient: Any, slots: Any, step: int, worker: int) -> Any:
    with Path("notes/sent.log").open("a") as notes:
        notes.write(f"{step} {worker}\n")
    return gradient
