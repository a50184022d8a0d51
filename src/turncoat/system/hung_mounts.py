"""File systems that do not answer, such as NFS without its server, and the paths that lead into them."""

import os
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path

import psutil

from turncoat.system.glance import hangs
from turncoat.system.installation import NO_HOME

MOST_LINKS = 40  # that Linux follows in one path


def mount_points() -> dict[Path, str]:
    """Each with the name of its device."""
    return {Path(each.mountpoint): each.device for each in psutil.disk_partitions(all=True)}


def hung_mounts(paths: Iterable[Path]) -> set[Path]:
    """Those on the ways to these paths."""
    mounts = mount_points().keys() - {Path("/")}
    is_hung = cache(lambda folder: folder in mounts and hangs(_ask, folder))
    return {mount for path in paths if (mount := first_on_the_way(path, is_hung))}


def within_reach(paths: Iterable[Path], hung: Collection[Path]) -> list[Path]:
    return [path for path in paths if not (hung and first_on_the_way(path, hung.__contains__))]


def variables_around(hung: Collection[Path]) -> dict[str, str]:
    """With these, programs look for a home, caches and other programs on none of those mounts."""
    if not hung:
        return {}
    homes = (
        name for name in os.environ if name.endswith("_HOME") and name.startswith(("XDG_", "HF_", "TORCH_"))
    )
    places = {name: os.environ[name] for name in homes} | {"HOME": os.path.expanduser("~")}  # noqa: PTH111
    lost = [name for name, place in places.items() if not within_reach([Path(place)], hung)]
    programs = os.pathsep.join(map(str, within_reach(map(Path, os.get_exec_path()), hung)))
    return {name: f"{NO_HOME}/{name.lower()}" for name in lost} | {"PATH": programs}


def first_on_the_way(path: Path, stops: Callable[[Path], bool]) -> Path | None:
    """The first folder that `stops` a lookup of the path, which asks nothing of that folder."""
    real, names, links = Path("/"), list(path.absolute().parts), 0
    while names and links <= MOST_LINKS:
        place = Path(os.path.normpath(real / names.pop(0)))
        if stops(place):
            return place
        try:
            names[:0], links = place.readlink().parts, links + 1
        except OSError:
            real = place
    return None


def _ask(mount: Path) -> list[Path]:
    """No cache answers this for the server. An error is an answer."""
    with suppress(OSError):
        os.statvfs(mount)
    return []
