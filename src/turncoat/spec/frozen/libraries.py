"""The versions of the installed libraries that a run's plug-ins import."""

import hashlib
from base64 import urlsafe_b64encode
from collections.abc import Iterable
from contextlib import suppress
from importlib.machinery import all_suffixes
from importlib.metadata import Distribution, distributions
from pathlib import Path

from turncoat.spec.frozen.index import Frozen


def installed_version(distribution: str) -> str:
    """`pip install --target --upgrade` leaves the old record beside the new one."""
    if not (found := list(distributions(name=distribution))):
        return ""
    beside = [each for each in found if each.locate_file("") == found[0].locate_file("")]
    if len(beside) == 1:
        return found[0].version
    beside.sort(key=_installed_at, reverse=True)
    return next(filter(_has_its_files, beside), beside[0]).version


def _installed_at(record: Distribution) -> float:
    own = (Path(str(file.locate())) for file in record.files or () if file.name == "RECORD")
    return max((file.stat().st_mtime for file in own if file.exists()), default=0.0)


def _has_its_files(record: Distribution) -> bool:
    with suppress(OSError):
        for file in record.files or ():
            if file.hash and ".." not in file.parts:  # scripts lie elsewhere
                digest = hashlib.new(file.hash.mode, file.read_binary()).digest()
                if urlsafe_b64encode(digest).rstrip(b"=").decode() != file.hash.value:
                    return False
        return True
    return False


def providers_of(modules: Iterable[str]) -> set[str]:
    """The libraries that install these, by their dotted names.

    `packages_distributions` misses compiled modules in Python 3.11, and gives all that share a namespace.
    """
    records = [(each, f"\n{each.read_text('RECORD') or ''}") for each in distributions()]

    def having(*starts: str) -> list[Distribution]:
        return [each for each, files in records if any(f"\n{start}" in files for start in starts)]

    def of(module: str) -> list[Distribution]:
        top, *below = parts = module.split(".")
        around: list[Distribution] = []
        for path in ("/".join(parts[: depth + 1]) for depth in range(len(below) + 1)):
            if found := having(*(f"{path}{it}{end}," for it in ("/__init__", "") for end in all_suffixes())):
                return found
            around = having(f"{path}/") or around
        declaring = [each for each, _ in records if top in (each.read_text("top_level.txt") or "").split()]
        return around or declaring or list(distributions(name=top))

    return {name for module in modules for each in of(module) if (name := each.metadata["Name"])}


def other_versions(frozen: Frozen, places: list[str] | None = None) -> list[str]:
    """Each that this machine lacks, as pip names it. By default those of all plug-ins."""
    wanted = (frozen.versions.get(place, {}) for place in places or frozen.plugins.values())
    pairs = {pair for versions in wanted for pair in versions.items()}
    return sorted(f"{name}=={then}" for name, then in pairs if installed_version(name) != then)
