"""Lets a check see which environment variables are asked for, and gives a replay the run's."""

import os
import re
import sys
from collections.abc import Callable, Iterator, Mapping
from traceback import walk_stack

# Python's modules that read only the variables that their callers name.
PASSING_ON = frozenset({"os", "posixpath", "collections", "_collections_abc", "string"})
USUAL_PLACES = re.compile(r"(HOME|TMPDIR|TORCH_HOME|HUGGINGFACE_HUB_CACHE)$|XDG_")  # of any computer


def watch_variables(on_read: Callable[[str, str, bool], None]) -> None:
    """For good. Copying them all asks for none.

    `on_read` gets a name, the nearest caller outside Python's library, and whether that chose the name.
    """
    listed: dict[str, str] = {}

    class Watched(os._Environ[str]):
        def __iter__(self) -> Iterator[str]:
            return (listed.setdefault(name, name) for name in super().__iter__())

        def __getitem__(self, name: str) -> str:
            if isinstance(name, str) and listed.get(name) is not name:
                is_chosen = True
                for frame, _ in walk_stack(sys._getframe(1)):
                    module = str(frame.f_globals.get("__name__")).partition(".")[0]
                    if module not in sys.stdlib_module_names:
                        on_read(name, frame.f_code.co_filename, is_chosen)
                        break
                    is_chosen &= module in PASSING_ON
            return super().__getitem__(name)

        def __reduce__(self) -> tuple[type, tuple[dict[str, str]]]:
            return dict, (self.copy(),)

    os.environ.__class__ = Watched


def restore_variables(values: Mapping[str, str | None]) -> None:
    """One that was unset may now name a place that libraries need on this computer."""
    for name, value in values.items():
        if value is not None:
            os.environ[name] = value
        elif not USUAL_PLACES.match(name):
            os.environ.pop(name, None)
