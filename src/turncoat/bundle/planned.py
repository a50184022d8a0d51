"""The runs that a sweep or a submission is meant to have, so that a report can show those that it lacks.

A defense whose runs all crashed before their first step must not vanish from a comparison.
"""

from collections.abc import Iterable
from pathlib import Path

import msgspec
from msgspec import Struct

from turncoat.bundle.bundle import plugin_files
from turncoat.protocol.manifest import FormatError
from turncoat.protocol.statements import Hash, hash_of
from turncoat.spec import Spec
from turncoat.system.files import write_atomically

PLANNED_FILE = "planned.json"


class Planned(Struct, frozen=True, kw_only=True):
    """It counts only while its folder holds no run."""

    folder: str  # relative to the file that lists it
    state: str
    reason: str = ""
    spec: Spec
    plugins: dict[str, Hash]  # by the names that the spec gives them
    edition: int | None = None  # of the release to which it was submitted


class PlannedRuns(Struct, frozen=True):
    runs: list[Planned]


def plan(spec: Spec, base: Path, folder: str, state: str, reason: str = "") -> Planned:
    plugins = {file: hash_of((base / file).read_bytes()) for file in plugin_files(spec).values()}
    return Planned(folder=folder, state=state, reason=reason, spec=spec, plugins=plugins)


def write_planned(folder: Path, runs: Iterable[Planned]) -> None:
    write_atomically(folder / PLANNED_FILE, msgspec.json.encode(PlannedRuns(list(runs))) + b"\n")


def read_planned(file: Path) -> list[Planned]:
    try:
        return msgspec.json.decode(file.read_bytes(), type=PlannedRuns).runs
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise FormatError(f"{file} is damaged: {error}") from error
