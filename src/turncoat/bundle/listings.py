"""What a frozen plug-in may find beyond the files that a check saw it read, as by listing a folder.

It is told from the stored code and settings, since no check makes a defense's calls. A folder with modules
also has specs and logs, so there only files of the kinds that the plug-in seeks count.
"""

import os
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path
from typing import NamedTuple

from turncoat.bundle.mentioned import strings_in, texts_of
from turncoat.spec.frozen.index import FOLDER, Frozen

LISTS = re.compile(rb"\b([ir]?glob|listdir|scandir|iterdir|walk)\(")
PATTERN = re.compile(r"[\w.-]*\*[\w.*-]*\w|\w[\w.-]*\*")


class Listed(NamedTuple):
    folder: str
    patterns: tuple[str, ...] | None = None  # None for all below it

    def entries(self, frozen: Frozen) -> set[str]:
        """By their paths inside the folder."""
        start = f"{self.folder}/"
        places = {*frozen.others, *(each for each, kind in frozen.folders.items() if kind == "listed")}
        found = {each.removeprefix(start) for each in places - {*frozen.secrets} if each.startswith(start)}
        if self.patterns is None:
            return found
        return {
            each for each in found if "/" not in each and any(fnmatchcase(each, it) for it in self.patterns)
        }


def listed_by(
    frozen: Frozen, stored: Callable[[str], bytes], place: str, settings: object
) -> Iterator[Listed]:
    """If its code lists at all: the folders that it names, and those from which it reads.

    `stored` gives a file by its hash.
    """
    if not any(map(LISTS.search, modules := _modules(frozen, stored, place))):
        return
    words, starts = _words(modules, settings), {str(Path(place).parent), frozen.folder}
    read = frozen.used_by(place).difference(imported := frozen.imported[place])
    with_modules, with_read = starts.union(map(os.path.dirname, imported)), {*map(os.path.dirname, read)}
    for folder in (each for each, kind in sorted(frozen.folders.items()) if kind == "listed"):
        if folder in with_modules:
            kinds = (f"*{Path(each).suffix}" for each in read if str(Path(each).parent) == folder)
            yield Listed(folder, tuple(filter(PATTERN.fullmatch, words.union(kinds))))
        elif folder in with_read or any(
            words.issuperset(os.path.relpath(folder, it).split("/")) for it in starts
        ):
            yield Listed(folder)


def spare_for(frozen: Frozen, stored: Callable[[str], bytes], place: str, settings: object) -> set[str]:
    """What a job holds only for others of its submission: its plug-in neither opened nor names these."""
    unopened = frozen.used_by(place).intersection(frozen.unopened)
    words = _words(_modules(frozen, stored, place), settings) if unopened else set()
    return {each for each in unopened if words.isdisjoint({Path(each).name, Path(each).stem})}


def _modules(frozen: Frozen, stored: Callable[[str], bytes], place: str) -> list[bytes]:
    return [stored(frozen.files[each]) for each in frozen.imported.get(place, ()) if each in frozen.files]


def _words(modules: list[bytes], settings: object) -> set[str]:
    texts = [*strings_in(settings), *(text for module in modules for text in texts_of(module))]
    return {part for text in texts for part in text.split("/")}


def stored_in(bundle: Path, digest: str) -> bytes:
    with suppress(OSError):  # which `verify` tells
        return (bundle / FOLDER / digest).read_bytes()
    return b""
