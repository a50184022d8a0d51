"""The versions of the installed libraries that a run's plug-ins import."""

from importlib.metadata import PackageNotFoundError, version

from turncoat.spec.frozen.index import Frozen


def installed_version(distribution: str) -> str:
    try:
        return version(distribution)
    except PackageNotFoundError:
        return ""


def other_versions(frozen: Frozen, places: list[str] | None = None) -> list[str]:
    """Each that this machine lacks, as pip names it. By default those of all plug-ins."""
    wanted = (frozen.versions.get(place, {}) for place in places or frozen.plugins.values())
    pairs = {pair for versions in wanted for pair in versions.items()}
    return sorted(f"{name}=={then}" for name, then in pairs if installed_version(name) != then)
