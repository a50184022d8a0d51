"""Where the programs and libraries of this computer lie, and where Turncoat keeps secrets outside a run."""

import os
import site
import sys
import sysconfig
from collections.abc import Iterator
from contextlib import suppress
from importlib.metadata import Distribution
from itertools import dropwhile
from pathlib import Path

from platformdirs import user_cache_path, user_config_path, user_state_path

WITHOUT_A_HOME = Path("/var/tmp")  # which, unlike /tmp, outlasts a reboot
NO_HOME = "/nonexistent"  # holds the home of a job whose user's own hangs
SYSTEM = "/usr /lib /lib64 /bin /sbin /etc /etc/resolv.conf /proc /sys /var/cache /nix /snap /dev/shm"
HARMLESS_DEVICES = [Path("/dev", name) for name in ("null", "zero", "full", "random", "urandom")]
# What libraries keep for themselves in the user's cache and settings, and in the home folder.
KEPT_BY_LIBRARIES = ("matplotlib", "fontconfig", "torch_extensions")
KEPT_AT_HOME = (".fonts", ".local/share/fonts", ".nv", ".triton")
NAMING_FOLDERS = ("PATH", "LD_LIBRARY_PATH", "MPLCONFIGDIR", "TORCH_EXTENSIONS_DIR")
OUR_NEEDS = ("turncoat", "numpy", "torch")

_FIRST_PATH = sys.path[:]  # before any plug-in has changed it


def is_installed(folder: str) -> bool:
    """Whether this entry of an import path has libraries."""
    return _is_for_libraries(folder) or bool(_records(folder))


def _is_pythons(folder: str) -> bool:
    return Path(folder).is_relative_to(sysconfig.get_path("stdlib")) or Path(folder).match(
        "lib*/python3*.zip"
    )


def _is_for_libraries(folder: str) -> bool:
    path = Path(folder)
    has_ours = any(os.access(path / name / "__init__.py", os.F_OK) for name in OUR_NEEDS)
    return _is_pythons(folder) or has_ours or any(part.endswith("-packages") for part in path.parts)


def _records(folder: str) -> list[Path]:
    with suppress(OSError):
        return [each for each in Path(folder).iterdir() if each.suffix == ".dist-info"]
    return []


def libraries_in(folder: str) -> list[str]:
    """The entries that an installer put there, as `pip install --target` does beside a researcher's own."""
    files = (file for record in _records(folder) for file in Distribution.at(record).files or ())
    return sorted(
        {f"{folder}/{file.parts[0]}" for file in files if file.parts} | {*map(str, _records(folder))}
    )


def python_path() -> list[str]:
    given = os.environ.get("PYTHONPATH")
    return [*map(os.path.abspath, given.split(os.pathsep))] if given else []


def own_folders() -> tuple[list[str], list[str]]:
    """The researcher's: those of PYTHONPATH, and those after the libraries, as of `pip install -e`."""
    early = python_path()
    after = dropwhile(lambda each: not each.endswith("-packages"), _FIRST_PATH)
    late = [each for each in (*after, *map(os.path.dirname, _editable().values())) if each not in early]
    own = [each for each in (*early, *late) if each.startswith("/") and not _is_for_libraries(each)]
    return [each for each in early if each in own], [each for each in late if each in own]


def renamed_packages() -> dict[str, str]:
    """The folders of those from `pip install -e` that no import path leads to, by their names."""
    packages = (
        (name, folder) for name, folder in _editable().items() if name.partition(".")[0] not in OUR_NEEDS
    )
    return {name: folder for name, folder in packages if Path(folder).name != name and Path(folder).is_dir()}


def _editable() -> dict[str, str]:
    finders = [module for name, module in sys.modules.copy().items() if name.startswith("__editable__")]
    return {name: folder for finder in finders for name, folder in getattr(finder, "MAPPING", {}).items()}


def python_folders() -> list[Path]:
    folders = [sys.prefix, sys.base_prefix, *filter(None, sys.path)]
    if not os.environ.get("HOME", "").startswith(f"{NO_HOME}/"):  # `site` remembers the home of the starter
        folders.append(site.getusersitepackages())
    return [*map(Path, folders), Path(__file__).parents[1]]


def gpu_files() -> list[Path]:
    return list(Path("/dev").glob("nvidia*"))


def installation() -> list[Path]:
    """With the libraries' own caches and settings."""
    searched = os.pathsep.join(os.environ.get(name, "") for name in NAMING_FOLDERS)
    folders = map(
        Path, [*SYSTEM.split(), *filter(os.path.isabs, searched.split(os.pathsep)), *_editable().values()]
    )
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


def users_folders() -> list[Path]:
    """Where any process may look for what its user keeps, though none needs it."""
    kept = [user_state_path("turncoat") / "runs", user_cache_path("turncoat"), user_config_path()]
    with suppress(RuntimeError):  # a user without a home
        kept.append(Path.home())
    return kept


def secrets_folders() -> Iterator[Path]:
    yield user_state_path("turncoat") / "runs"
    spare = WITHOUT_A_HOME / f"turncoat-{os.getuid()}"
    if not os.path.lexists(spare) or spare.lstat().st_uid == os.getuid():
        yield spare
