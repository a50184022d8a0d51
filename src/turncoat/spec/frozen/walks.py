"""Keeps caches and runs out of a search through the whole project, but not out of a look at them.

Their files come and go, so each run would make the next another experiment.
"""

import os
import re
import sys
from traceback import walk_stack
from types import CodeType, FrameType

from turncoat.spec.frozen.index import Frozen

RECURSIVE = re.compile(r"_?f?walk|_rlistdir|_iterate_directories|select_recursive\w*|_?copytree")


class Walks:
    def __init__(self, frozen: Frozen) -> None:
        tops = {frozen.folder, *map(os.path.dirname, frozen.plugins.values())}
        self._tops = tops.union(map(frozen.real, tops))
        self._caches, self._with_runs = {*frozen.caches}, {*frozen.caches, *frozen.runs}
        named = {*map(frozen.place_of, frozen.named)}
        named |= {run for run in frozen.runs if any(each.startswith(f"{run}/") for each in named)}
        for skipped in (self._caches, self._with_runs):
            skipped -= named.union(map(frozen.real, named))
        self._from_a_top: set[frozenset[tuple[CodeType, int]]] = set()  # each by where it is called

    def skipped_in(self, folder: str) -> set[str]:
        """The places that the listing which is about to be made leaves out."""
        frames = _callers()
        if not any(_is_standard(each) and RECURSIVE.fullmatch(each.f_code.co_name) for each in frames):
            return self._caches if any(map(_globs_all_folders, frames)) else set()
        walk = frozenset((each.f_code, each.f_lineno) for each in frames if not _is_standard(each))
        if folder in self._tops:
            self._from_a_top.add(walk)
        return self._with_runs if walk in self._from_a_top else self._caches


def is_recursing() -> bool:
    """Whether the function that lists has called itself."""
    codes = [each.f_code for each in _callers() if not _is_standard(each)]
    return bool(codes) and codes[0] in codes[1:]


def _globs_all_folders(frame: FrameType) -> bool:
    """As with "*/*.npy", which names none."""
    is_glob = _package(frame) == "pathlib" and frame.f_code.co_name == "glob"
    return is_glob and {*str(frame.f_locals.get("pattern")).split("/")[:-1]} == {"*"}


def _callers() -> list[FrameType]:
    return [frame for frame, _ in walk_stack(sys._getframe(1)) if _package(frame) != "turncoat"]


def _is_standard(frame: FrameType) -> bool:
    return _package(frame) in sys.stdlib_module_names


def _package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]
