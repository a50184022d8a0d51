"""Puts an export's files into a folder that may also hold the researcher's.

A file is Turncoat's only while it has the hash that the last export recorded. No other is ever destroyed.
"""

import base64
import itertools
import logging
import os
import shutil
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from turncoat.results.files import REPORT_FILE
from turncoat.spec.frozen.index import digest_of
from turncoat.system.files import write_atomically

log = logging.getLogger(__name__)

RECORD_FILE = ".turncoat-export.json"  # the hashes by name
SEARCH_FIGURES = ("breakdown", "worst")


def move_in(draft: Path, names: Sequence[str], out: Path) -> None:
    """Replace the last export in `out` by these files of `draft`."""
    new = {name: digest_of(draft / name) for name in names}
    for name, digest in [*recorded_in(out).items(), *new.items()]:
        if digest_of(out / name) == digest:
            (out / name).unlink()
            with suppress(OSError):
                for folder in Path(name).parents[:-1]:
                    (out / folder).rmdir()
    if in_the_way := [name for name in names if os.path.lexists(out / name)]:
        folders = (out / f"replaced-{number}" for number in itertools.count(1))
        _move(out, in_the_way, aside := next(itertools.filterfalse(os.path.lexists, folders)))
        log.warning("Files that were in the export's way, and may be yours, are now in %s.", aside)
    write_atomically(out / RECORD_FILE, msgspec.json.encode(new) + b"\n", durable=False)
    _move(draft, names, out)


def recorded_in(out: Path) -> dict[str, str]:
    """None if the record is lost or damaged."""
    with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        record = msgspec.json.decode((out / RECORD_FILE).read_bytes(), type=dict[str, str])
        return {name: record[name] for name in record if (out / name).resolve().is_relative_to(out.resolve())}
    return {}


def search_figures(folder: Path, unedited: bool = False) -> list[Path]:
    """Those that the search's page shows. Any other file of such a name may be the researcher's."""
    shown = []
    for name in SEARCH_FIGURES:
        with suppress(OSError):
            svg = base64.b64encode((folder / f"{name}.svg").read_bytes()).decode() + '"' if unedited else ""
            link = f'download="{name}.svg" href="data:image/svg+xml;base64,{svg}'
            if link.encode() in (folder / REPORT_FILE).read_bytes():
                shown += [folder / f"{name}.svg", folder / f"{name}.pdf"]
    return shown


def _move(source: Path, names: Sequence[str], target: Path) -> None:
    for name in names:
        (target / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.move(source / name, target / name)
