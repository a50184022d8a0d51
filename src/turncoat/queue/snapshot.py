"""The frozen folder of a submission: how its author's computer takes it, and what a node demands of it."""

import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from turncoat.bundle.bundle import plugin_files
from turncoat.bundle.mentioned import hold_mentioned
from turncoat.bundle.survey import carried_paths, survey
from turncoat.bundle.variables import (
    OF_A_COMPUTER,
    OF_A_PROCESS,
    held_below,
    slow_hash,
    value_of,
    variables_in,
    words_in,
)
from turncoat.spec import Spec, SpecError
from turncoat.spec.frozen.index import HUBS, Frozen, in_hubs_cache

TRIED = ("data", "model", "loss")  # a trial shows what the variables of libraries do to these
ASKING = frozenset({"environ", "environb", "getenv", "expandvars"})


def take_snapshot(specs: Sequence[Spec], base: Path, seen: Frozen | None) -> Frozen | None:
    """Without the hashes. `seen` has what a check here saw each plug-in read."""
    if not (plugins := sorted({file for spec in specs for file in plugin_files(spec).values()})):
        return None
    named = sorted({name for spec in specs for name in spec.files})
    frozen = survey(base, plugins, named, carried_paths(specs))
    if seen:
        frozen.seen, frozen.absent, frozen.written = dict(seen.seen), seen.absent, seen.written
        frozen.listed, frozen.sought, frozen.asked = seen.listed, seen.sought, seen.asked
        frozen.others, frozen.is_checked = seen.others | frozen.others, seen.is_checked
        frozen.folders = seen.folders | frozen.folders
    for spec in {msgspec.json.encode([each.defense, each.attack]): each for each in specs}.values():
        hold_mentioned(frozen, spec)
    frozen.variables = {name: _hash_of(name) for name in _variables_needed(specs, frozen)}
    return frozen


def _variables_needed(specs: Sequence[Spec], frozen: Frozen) -> Iterator[str]:
    """Those that are set here, and that the nodes must have alike."""

    def places(is_wanted: Callable[[str], bool]) -> set[str]:
        files = (file for spec in specs for where, file in plugin_files(spec).items() if is_wanted(where))
        return {frozen.plugins[file] for file in files}

    def named(is_wanted: Callable[[str], bool]) -> set[str]:
        return variables_in({module for place in places(is_wanted) for module in frozen.imported[place]})

    of_steps, of_data = places(lambda where: where != "data"), named(lambda where: where == "data")
    names = {name for name in named(TRIED.__contains__) if not OF_A_PROCESS.search(name)}
    names |= named(lambda where: where not in TRIED)
    names.update(*(frozen.asked.get(place, ()) for place in of_steps))
    held = set[str]().union(*frozen.named.values(), *map(frozen.used_by, of_steps))
    of_these = replace(frozen, files=dict.fromkeys(held, ""))
    for name in names.intersection(os.environ):
        is_place = (value := os.environ[name]).startswith("/")  # which may differ, unless it chooses files
        if not is_place or held_below(of_these, value) or (name not in of_data and Path(value).is_file()):
            yield name


def hides_variables(specs: Sequence[Spec], base: Path) -> bool:
    """Whether the plug-ins may read environment variables, which only a check can tell for sure."""
    frozen = take_snapshot(specs, base, None)
    words = words_in(files_of(frozen)) if frozen else set()
    return bool(words & ASKING) or any(value_of(name) for name in words.intersection(os.environ))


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
    for name in (name for name, digest in frozen.variables.items() if digest != _hash_of(name)):
        said = f"this cluster and your computer differ in the variable {name}, which a plug-in reads."
        raise SpecError("", f"{said} Pass it as a setting, or unset it where you submit.")


def _hash_of(variable: str) -> str:
    """Empty for one that is unset, or is no submitter's business."""
    value = None if OF_A_COMPUTER.search(variable) else os.environ.get(variable)
    return "" if value is None else slow_hash(variable, value)
