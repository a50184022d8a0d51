"""What a frozen plug-in learns of its folder besides its files' contents: listings, links and dates.

A check sees which folders it lists, but makes no calls of a defense or an attack, and none of later steps. So
if code that it can reach lists at all, the folders that it names or reads from count too. A folder with
modules also has specs and logs, so there only files of the kinds that the plug-in seeks count.
"""

import os
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from fnmatch import fnmatchcase
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from turncoat.bundle.mentioned import strings_in
from turncoat.bundle.reach import has_other_libraries, reach_of
from turncoat.bundle.variables import meaning_of
from turncoat.spec.frozen.index import FOLDER, Frozen

LISTS = frozenset({"glob", "iglob", "rglob", "listdir", "scandir", "iterdir", "walk", "fwalk"})
DATES = frozenset({"getmtime", "st_mtime", "st_mtime_ns"})
CHANGE_DATES = frozenset({"getctime", "st_ctime", "st_ctime_ns"})
RESOLVES = frozenset({"resolve", "realpath", "readlink", "is_symlink", "islink"})
SORTS = frozenset({"sorted", "sort"})
PATTERN = re.compile(r"[\w.-]*\*[\w.*-]*\w|\w[\w.-]*\*")
SUFFIX = re.compile(r"\.[A-Za-z]\w*")
OF_EDITORS = re.compile(r"\..*\.sw[a-p]|.*~|#.*#|(\.#|\._|\.~lock\.|~\$|\.nfs).*|\.DS_Store|Thumbs\.db")


class Listed(NamedTuple):
    folder: str
    patterns: tuple[str, ...] | None = None  # None for all below it

    def entries(self, frozen: Frozen) -> set[str]:
        """By their paths inside the folder. Runs are none, or each would make the next another experiment."""
        start = f"{self.folder}/"
        runs = tuple(f"{each}/" for each in frozen.runs if each.startswith(start))
        places = {*frozen.others, *(each for each, kind in frozen.folders.items() if kind == "listed")}
        inside = (each for each in places - {*frozen.secrets} if each.startswith(start))
        found = {each.removeprefix(start) for each in inside if not f"{each}/".startswith(runs)}
        if self.patterns is None:
            return found
        return {
            each for each in found if "/" not in each and any(fnmatchcase(each, it) for it in self.patterns)
        }


class Surroundings:
    """Of the plug-in at `place`. `stored` gives a file by its hash."""

    def __init__(self, frozen: Frozen, stored: Callable[[str], bytes], place: str, settings: object) -> None:
        self._frozen, self._place, self._imported = frozen, place, frozen.imported.get(place, [])
        modules = tuple(stored(frozen.files[each]) for each in self._imported if each in frozen.files)
        self._reach = reach_of(modules, frozenset(strings_in(settings)))
        self._is_unwatched = frozen.is_ordered and place not in frozen.listed  # as in most submissions
        self._modules = modules
        self._words = {part for text in self._reach.texts for part in text.split("/")}
        self._read = self.used.difference(*frozen.imported.values())  # others may share its process

    def names(self, place: str) -> bool:
        return not self._words.isdisjoint({Path(place).name, Path(place).stem})

    def leads_to(self, place: str) -> bool:
        """Whether it imports that, or names each part of the way from its own folder or the spec's."""
        ways = (
            os.path.relpath(place, it).split("/") for it in (Path(self._place).parent, self._frozen.folder)
        )
        return place in self._imported or any(map(self._words.issuperset, ways))

    @cached_property
    def used(self) -> set[str]:
        """Not what a job holds only for others of its submission."""
        unopened = set(self._frozen.unopened)
        return {it for it in self._frozen.used_by(self._place) if it not in unopened or self.names(it)}

    @cached_property
    def listed(self) -> list[Listed]:
        found: list[Listed] = []
        for each in self._folders():
            if not any(it.patterns is None and each.folder.startswith(f"{it.folder}/") for it in found):
                found.append(each)
        return found

    def entries(self, listed: Listed, frozen: Frozen | None = None) -> set[str]:
        """What an editor leaves for a while is none, if the plug-in picks other kinds of file."""
        kinds = self._patterns.union(f"*{Path(each).suffix}" for each in self._read_in(listed))

        def counts(name: str) -> bool:
            return not (kinds and OF_EDITORS.fullmatch(name)) or any(fnmatchcase(name, it) for it in kinds)

        return {each for each in listed.entries(frozen or self._frozen) if counts(Path(each).name)}

    def _read_in(self, listed: Listed) -> list[str]:
        return [each for each in self._read if Path(listed.folder).name in Path(each).parent.parts]

    @cached_property
    def _patterns(self) -> set[str]:
        suffixes = filter(SUFFIX.fullmatch, self._words)
        return {*filter(PATTERN.fullmatch, self._words), *(f"*{each}" for each in suffixes)}

    @property
    def answers(self) -> dict[str, str]:
        """The links and unread files that it names, and that a check saw it find."""
        sought = filter(self.names, {*self._frozen.sought.get(self._place, ())} - {*self._frozen.written})
        answers = {each: self._frozen.answer(each) or "" for each in sought}
        return {
            each: answer
            for each, answer in answers.items()
            if answer.startswith("link") or (answer == "file" and each not in self.used)
        }

    @property
    def variables(self) -> dict[str, str]:
        """The hashes of the environment variables that it names, or that a check saw it read."""
        names = self._reach.all_texts.union(self._frozen.asked.get(self._place, ()))
        return {it: meaning_of(self._frozen, it, self.used) for it in self._frozen.variables if it in names}

    @property
    def by_date(self) -> list[str]:
        """What it reads or finds, oldest first, if it asks for dates."""
        return [] if DATES.isdisjoint(self._reach.names) else self._ordered_by(self._frozen.dates)

    @property
    def by_change(self) -> list[str]:
        """Likewise, if it asks for times of change."""
        asks = not CHANGE_DATES.isdisjoint(self._reach.names)
        return self._ordered_by(self._frozen.change_dates) if asks else []

    def asks_beyond_contents(self, links: Iterable[str] | None, trusts_sorting: bool = False) -> bool:
        """For a listing, a date or one of the `links`, which 0.6.0 gave otherwise. None means any."""
        names = self._reach.names
        lists = names & LISTS and not (trusts_sorting and names & SORTS)
        resolves = names & RESOLVES and (links is None or any(map(self.names, links)))
        return bool(lists or resolves or names & (DATES | CHANGE_DATES))

    def _ordered_by(self, dates: dict[str, int]) -> list[str]:
        listed = (f"{each.folder}/{name}" for each in self.listed for name in self.entries(each))
        found = dates.keys() & {*self._read, *self.answers, *listed}
        return sorted(found - self._passed_by(found), key=lambda it: (dates[it], it))

    def _passed_by(self, found: set[str]) -> set[str]:
        """The folders beside files that it picks, if nothing says that it picks them too."""
        patterns = self._patterns | ({"*", "**"} & self._words)
        picked = {it for it in found if any(fnmatchcase(Path(it).name, each) for each in patterns)}
        picked |= (seen := self._read | found.intersection(self._frozen.sought.get(self._place, ())))
        may_descend = LISTS & self._reach.names - {"glob", "iglob"}
        entered = {str(above) for each in (picked if may_descend else seen) for above in Path(each).parents}
        with_files = {*map(os.path.dirname, picked.difference(self._frozen.folders))}
        folders = found.intersection(self._frozen.folders) - picked - entered
        return {it for it in folders if str(Path(it).parent) in with_files and not self.names(it)}

    def _folders(self) -> Iterator[Listed]:
        frozen, lists = self._frozen, not LISTS.isdisjoint(self._reach.names)
        starts, seen = {str(Path(self._place).parent), frozen.folder}, frozen.listed.get(self._place, ())
        with_modules = starts.union(map(os.path.dirname, self.used - self._read))
        with_read = {*map(os.path.dirname, self._read)}
        may_list = lists or (self._is_unwatched and has_other_libraries(self._modules, self._imported))
        for folder in (each for each, kind in sorted(frozen.folders.items()) if kind == "listed"):
            if folder not in with_modules:
                if folder in seen or (may_list and (folder in with_read or self.leads_to(folder))):
                    yield Listed(folder)
            elif lists:
                kinds = (f"*{Path(each).suffix}" for each in self._read if str(Path(each).parent) == folder)
                yield Listed(folder, tuple(filter(PATTERN.fullmatch, self._words.union(kinds))))


def stored_in(bundle: Path, digest: str) -> bytes:
    with suppress(OSError):  # which `verify` tells
        return (bundle / FOLDER / digest).read_bytes()
    return b""
