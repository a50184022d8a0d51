"""Which of a researcher's files a stored run holds, and whether those have changed since."""

import os
from collections.abc import Mapping
from pathlib import Path

from turncoat.bundle.loaded import as_loaded
from turncoat.spec.frozen.index import FOLDER, HUBS, Frozen, digest_of, read_index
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


def changed_file(
    bundle: Path, base: Path, table: str | None = None, plugins: Mapping[str, str] | None = None
) -> str | None:
    """One that has other contents beside the spec in `base`, or has appeared. Not one that is gone.

    `plugins` has the files that the spec now names, by table.
    """
    frozen = read_index(bundle / FOLDER)
    absent = dict.fromkeys(filter(frozen.is_beside, frozen.absent), "") if frozen and table is None else {}
    expected = {
        (now, digest)
        for where, held in held_by_table(bundle).items()
        if table in (None, where)
        for place, digest in (absent | held).items()
        if not place.startswith(f"{HUBS}/")
        for now in (places_now(frozen, place, base, where, plugins or {}) if frozen else [place])
    }
    return next(
        (now for now, digest in sorted(expected) if digest_of(as_loaded(now)) not in (digest, None)), None
    )


def places_now(frozen: Frozen, place: str, base: Path, table: str, plugins: Mapping[str, str]) -> list[str]:
    """Where that table's plug-in may now find it. What lay beside the plug-in has moved with that."""
    by_spec = os.path.normpath(base.resolve() / frozen.shown(place))
    folder = os.path.dirname(plugin_places(frozen).get(table, ""))
    if not folder or table not in plugins:
        return [by_spec]
    moved = os.path.dirname(os.path.normpath(base.resolve() / plugins[table]))
    beside = os.path.normpath(os.path.join(moved, os.path.relpath(place, folder)))
    if moved == os.path.normpath(base.resolve() / frozen.shown(folder)) or not os.path.exists(beside):
        return [by_spec]
    is_its_own = Path(place).is_relative_to(folder) and not Path(frozen.folder).is_relative_to(folder)
    return [beside] if is_its_own else [beside, by_spec]


def plugin_places(frozen: Frozen) -> dict[str, str]:
    """By table."""
    return {Path(name).parent.name: place for name, place in frozen.plugins.items()}
