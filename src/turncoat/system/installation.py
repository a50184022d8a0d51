"""Where the programs and libraries of this computer lie, and where Turncoat keeps secrets outside a run."""

import os
import site
import sys
import sysconfig
from collections.abc import Iterator
from contextlib import suppress
from itertools import dropwhile
from pathlib import Path

from platformdirs import user_cache_path, user_config_path, user_state_path

WITHOUT_A_HOME = Path("/var/tmp")  # which, unlike /tmp, outlasts a reboot
SYSTEM = "/usr /lib /lib64 /bin /sbin /etc /etc/resolv.conf /proc /sys /var/cache /nix /snap /dev/shm"
HARMLESS_DEVICES = [Path("/dev", name) for name in ("null", "zero", "full", "random", "urandom")]
# What libraries keep for themselves in the user's cache and settings, and in the home folder.
KEPT_BY_LIBRARIES = ("matplotlib", "fontconfig", "torch_extensions")
KEPT_AT_HOME = (".fonts", ".local/share/fonts", ".nv", ".triton")
NAMING_FOLDERS = ("PATH", "LD_LIBRARY_PATH", "MPLCONFIGDIR", "TORCH_EXTENSIONS_DIR")
OUR_NEEDS = ("turncoat", "numpy", "torch")

_FIRST_PATH = sys.path[:]  # before any plug-in has changed it


def is_installed(folder: str) -> bool:
    """Whether this entry of an import path has libraries, not a researcher's own modules."""
    path = Path(folder)
    is_pythons = path.is_relative_to(sysconfig.get_path("stdlib")) or path.match("lib*/python3*.zip")
    with suppress(OSError):
        if any(each.suffix == ".dist-info" for each in path.iterdir()):
            return True
    has_ours = any(os.access(path / name / "__init__.py", os.F_OK) for name in OUR_NEEDS)
    return is_pythons or has_ours or any(part.endswith("-packages") for part in path.parts)


def own_folders() -> tuple[list[str], list[str]]:
    """The researcher's: those of PYTHONPATH, and those after the libraries, as of `pip install -e`."""
    given = os.environ.get("PYTHONPATH")
    early = [*map(os.path.abspath, given.split(os.pathsep))] if given else []
    after = dropwhile(lambda each: not each.endswith("-packages"), _FIRST_PATH)
    late = [each for each in (*after, *map(os.path.dirname, _editable())) if each not in early]
    own = [each for each in (*early, *late) if each.startswith("/") and not is_installed(each)]
    return [each for each in early if each in own], [each for each in late if each in own]


def _editable() -> list[str]:
    finders = [module for name, module in sys.modules.copy().items() if name.startswith("__editable__")]
    return [folder for finder in finders for folder in getattr(finder, "MAPPING", {}).values()]


def python_folders() -> list[Path]:
    folders = [sys.prefix, sys.base_prefix, *filter(None, sys.path), site.getusersitepackages()]
    return [*map(Path, folders), Path(__file__).parents[1]]


def gpu_files() -> list[Path]:
    return list(Path("/dev").glob("nvidia*"))


def installation() -> list[Path]:
    """With the libraries' own caches and settings."""
    searched = os.pathsep.join(os.environ.get(name, "") for name in NAMING_FOLDERS)
    folders = map(Path, [*SYSTEM.split(), *filter(os.path.isabs, searched.split(os.pathsep)), *_editable()])
    kept = [folder / name for folder in (user_cache_path(), user_config_path()) for name in KEPT_BY_LIBRARIES]
    with suppress(RuntimeError):  # a user without a home
        kept += [Path.home() / name for name in KEPT_AT_HOME]
    return [*folders, *python_folders(), *HARMLESS_DEVICES, *gpu_files(), *kept]


def compilers_caches() -> list[Path]:
    """Their programs work inside them, so no other folder can take their place."""
    caches = [Path(os.environ.get("TORCH_EXTENSIONS_DIR") or user_cache_path() / "torch_extensions")]
    with suppress(RuntimeError):  # a user without a home
        caches += [Path.home() / ".nv", Path.home() / ".triton"]
    return caches


def secrets_folders() -> Iterator[Path]:
    yield user_state_path("turncoat") / "runs"
    spare = WITHOUT_A_HOME / f"turncoat-{os.getuid()}"
    if not os.path.lexists(spare) or spare.lstat().st_uid == os.getuid():
        yield spare
