"""Which of a researcher's files a stored run holds, and whether those have changed since."""

import os
from pathlib import Path

from blake3 import blake3

from turncoat.bundle.loaded import as_loaded
from turncoat.spec.frozen.index import FOLDER, HUBS, digest_of, read_index
from turncoat.spec.frozen.pinned import Pinned


def held_by_table(bundle: Path) -> dict[str, dict[str, str]]:
    """The hashes by place, but for the plug-ins' own. What the spec's `files` names has no table."""
    if not (frozen := read_index(bundle / FOLDER)):
        return Pinned(bundle).by_table()
    used = {Path(name).parent.name: frozen.used_by(place) - {place} for name, place in frozen.plugins.items()}
    used[""] = set[str]().union(*frozen.named.values())
    return {table: {place: frozen.files[place] for place in places} for table, places in used.items()}


def contents_held(bundle: Path) -> dict[str, str]:
    return {place: digest for each in held_by_table(bundle).values() for place, digest in each.items()}


def contents_by_table(bundle: Path) -> dict[str, set[str]]:
    """Their last names and hashes. Those of a frozen folder count as one, since all are fixed at once."""
    tables = held_by_table(bundle).items()
    found = {table: {f"{Path(place).name}:{each[place]}" for place in each} for table, each in tables}
    if (bundle / FOLDER).exists():
        return {table: {blake3(" ".join(sorted(each)).encode()).hexdigest()} for table, each in found.items()}
    return found


def changed_file(bundle: Path, base: Path, table: str | None = None) -> str | None:
    """One that has other contents beside the spec in `base`, or has appeared. Not one that is gone."""
    frozen = read_index(bundle / FOLDER)
    held = contents_held(bundle) if table is None else held_by_table(bundle).get(table, {})
    if frozen and table is None:
        held = dict.fromkeys(filter(frozen.is_beside, frozen.absent), "") | held
    for place, digest in sorted(held.items()):
        now = os.path.normpath(base.resolve() / frozen.shown(place)) if frozen else place
        if not place.startswith(f"{HUBS}/") and digest_of(as_loaded(now)) not in (digest, None):
            return now
    return None
