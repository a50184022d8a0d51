"""Which of a researcher's files a stored run holds."""

from pathlib import Path

from turncoat.spec.frozen.index import FOLDER, Frozen, read_index
from turncoat.spec.frozen.pinned import Pinned


def held_by_table(bundle: Path) -> dict[str, dict[str, str]]:
    """The hashes by place, but for the plug-ins' own. What the spec's `files` names has no table."""
    if not (frozen := read_index(bundle / FOLDER)):
        return Pinned(bundle).by_table()
    used = {table: frozen.used_by(place) - {place} for table, place in plugin_places(frozen).items()}
    used[""] = set[str]().union(*frozen.named.values())
    return {table: {place: frozen.files[place] for place in places} for table, places in used.items()}


def contents_held(bundle: Path) -> dict[str, str]:
    """But for the metrics', which bear on no step."""
    held = (each for table, each in held_by_table(bundle).items() if not table.startswith("metric"))
    return {place: digest for each in held for place, digest in each.items()}


def plugin_places(frozen: Frozen) -> dict[str, str]:
    """By table."""
    return {Path(name).parent.name: place for name, place in frozen.plugins.items()}
