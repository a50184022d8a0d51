"""The frozen folder of a submission: how its author's computer takes it, and what a node demands of it."""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
from blake3 import blake3

from turncoat.bundle.bundle import plugin_files
from turncoat.bundle.declared import declare, versions_of
from turncoat.bundle.mentioned import hold_mentioned
from turncoat.bundle.survey import carried_paths, survey
from turncoat.spec import Spec, SpecError
from turncoat.spec.frozen.environment import other_values, unnamed
from turncoat.spec.frozen.index import HUBS, Frozen, in_hubs_cache


def take_snapshot(specs: Sequence[Spec], base: Path, seen: Frozen | None) -> Frozen | None:
    """Without the hashes. `seen` has what a check here saw each plug-in read."""
    if not (plugins := sorted({file for spec in specs for file in plugin_files(spec).values()})):
        return None
    named = sorted({name for spec in specs for name in spec.files})
    frozen = survey(base, plugins, named, carried_paths(specs))
    if seen:
        frozen.seen, frozen.absent, frozen.written = dict(seen.seen), seen.absent, seen.written
        frozen.listed, frozen.sought = seen.listed, seen.sought
        frozen.others, frozen.is_checked = seen.others | frozen.others, seen.is_checked
        frozen.folders = seen.folders | frozen.folders
    for spec in {msgspec.json.encode([each.defense, each.attack]): each for each in specs}.values():
        hold_mentioned(frozen, spec)
    frozen.withheld = sorted(unnamed(os.environ, frozen))
    declare(frozen, specs)
    of_steps = {file for spec in specs for where, file in plugin_files(spec).items() if where != "data"}
    for place in (frozen.plugins[file] for file in of_steps):
        modules = (Path(each) for each in frozen.imported[place] if each.endswith(".py"))
        frozen.versions[place] = versions_of(frozen, place, modules, specs)
    return frozen


def files_of(frozen: Frozen) -> dict[str, Path]:
    """Where this computer has each file that is to travel, by its place."""
    places = set[str]().union(*frozen.named.values(), *map(frozen.used_by, frozen.plugins.values()))
    return {place: in_hubs_cache(place) or Path(place) for place in sorted(places)}


def leave_hubs_out(frozen: Frozen) -> None:
    """A node then asks its own caches, and the author's trial says whether that gives the same."""
    for place, read in frozen.seen.items():
        frozen.seen[place] = [each for each in read if not each.startswith(f"{HUBS}/")]


def check_snapshot(stored: Mapping[str, bytes]) -> None:
    """On a node, for the files of that folder by their names. Raises SpecError."""
    if not stored:
        return
    try:
        [frozen] = (msgspec.json.decode(stored[it], type=Frozen) for it in stored if it.endswith(".json"))
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        raise SpecError("files", "the submission's frozen folder has no index that can be read.") from error
    unsound = {it for it, data in stored.items() if blake3(data).hexdigest() != it.removesuffix(".json")}
    places = [place for place, digest in frozen.files.items() if digest in unsound or digest not in stored]
    if name := min(places or unsound, default=None):
        raise SpecError("files", f"{name} changed as it was packed or sent. Submit it again.")
    for name in other_values(frozen, os.environ):  # from a client of 0.7.0
        said = f"this cluster and your computer differ in the variable {name}, which a plug-in reads."
        raise SpecError("", f"{said} Upgrade Turncoat where you submit, and name it in `env`.")
