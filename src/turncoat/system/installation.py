"""Where the programs and libraries of this computer lie, and where Turncoat keeps secrets outside a run."""

import os
import site
import sys
from collections.abc import Iterator
from pathlib import Path

from platformdirs import user_cache_path, user_config_path, user_state_path

WITHOUT_A_HOME = Path("/var/tmp")  # which, unlike /tmp, outlasts a reboot
SYSTEM = "/usr /lib /lib64 /bin /sbin /etc /etc/resolv.conf /proc /sys /var/cache /nix /snap /dev/shm"
HARMLESS_DEVICES = [Path("/dev", name) for name in ("null", "zero", "full", "random", "urandom")]


def python_folders() -> list[Path]:
    folders = [sys.prefix, sys.base_prefix, *filter(None, sys.path), site.getusersitepackages()]
    return [*map(Path, folders), Path(__file__).parents[1]]


def installation() -> list[Path]:
    """With the libraries' own caches and settings."""
    searched = os.pathsep.join(os.environ.get(name, "") for name in ("PATH", "LD_LIBRARY_PATH", "HF_HOME"))
    finders = [module for name, module in sys.modules.copy().items() if name.startswith("__editable__")]
    editable = [folder for finder in finders for folder in getattr(finder, "MAPPING", {}).values()]
    folders = map(Path, [*SYSTEM.split(), *filter(os.path.isabs, searched.split(os.pathsep)), *editable])
    return [*folders, *python_folders(), *HARMLESS_DEVICES, user_cache_path(), user_config_path()]


def secrets_folders() -> Iterator[Path]:
    yield user_state_path("turncoat") / "runs"
    spare = WITHOUT_A_HOME / f"turncoat-{os.getuid()}"
    if not os.path.lexists(spare) or spare.lstat().st_uid == os.getuid():
        yield spare
