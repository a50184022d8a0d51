"""Outside a run nothing is frozen, so a plug-in is loaded anew when what it was loaded with has changed."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from turncoat.plugins.process import Plugin

_read: dict[str, list[int]] = {}  # in a loader: the stamps of what the plug-in's first lines opened or listed


def retire_if_stale(plugin: "Plugin") -> None:
    """Call it before each use. `plugin_at` then gives a current one."""
    is_stale = plugin.environment != dict(os.environ)
    if is_stale or any(_stamp(os.fsdecode(path)) != stamp for path, stamp in plugin.fact(_stamps)):
        plugin.version = "stale"


@contextmanager
def noting_reads(folder: Path) -> Iterator[None]:
    """The plug-in's `folder` counts too, since no event shows that it asks whether a file exists."""
    is_noting, installed = True, (f"{sys.prefix}/lib/", f"{sys.base_prefix}/lib/", "/proc/", "/sys/", "/dev/")

    def note(path: Any) -> None:
        if isinstance(path, str | bytes | os.PathLike):
            with suppress(OSError):
                if not (name := str(Path(os.fsdecode(path)).absolute())).startswith(installed):
                    _read.setdefault(name, _stamp(name))

    def on_event(event: str, told: tuple[Any, ...]) -> None:
        if is_noting and event == "open" and told[2] & os.O_ACCMODE == os.O_RDONLY:
            note(told[0])
        elif is_noting and event in ("os.listdir", "os.scandir"):
            note(told[0] or ".")

    note(folder)
    sys.addaudithook(on_event)
    try:
        yield
    finally:
        is_noting = False


def _stamps() -> list[tuple[bytes, list[int]]]:
    return [(os.fsencode(path), stamp) for path, stamp in _read.items()]


def _stamp(path: str) -> list[int]:
    with suppress(OSError, ValueError):
        return [(found := Path(path).stat()).st_ino, found.st_size, found.st_mtime_ns]
    return []
