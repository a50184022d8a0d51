"""Records what plug-ins get besides their files: the spec's variables and outputs, and their libraries."""

from collections.abc import Iterable, Sequence
from functools import partial
from pathlib import Path

from turncoat.bundle.held import plugin_places
from turncoat.bundle.listings import Surroundings, stored_in
from turncoat.bundle.reach import PLAIN_LIBRARIES, reach_of
from turncoat.spec import Spec, SpecError
from turncoat.spec.frozen.environment import slow_hash
from turncoat.spec.frozen.index import Frozen
from turncoat.spec.frozen.libraries import installed_version, providers_of
from turncoat.spec.own_settings import settings_of
from turncoat.system.plugin_process import first_surroundings


def declare(frozen: Frozen, specs: Sequence[Spec]) -> None:
    """A submission keeps its author's values, of which it has those of all its jobs."""
    values = first_surroundings()[0] if frozen.env is None else frozen.env
    frozen.env = {name: values.get(name) for name in sorted({it for spec in specs for it in spec.env})}
    frozen.passed = sorted({name for spec in specs for name in spec.secrets})
    frozen.variables = {name: "" if it is None else slow_hash(name, it) for name, it in frozen.env.items()}
    frozen.asked = {place: [*frozen.env] for place in frozen.plugins.values() if frozen.env}
    frozen.outputs = sorted({frozen.place_of(name) for spec in specs for name in spec.outputs})
    for place in frozen.outputs:
        if place in frozen.others:
            raise SpecError("outputs", f"accepts folders, and {place} is a file.")
        frozen.folders.setdefault(place, "unlisted")


def uncompared(frozen: Frozen, store: Path, spec: Spec) -> list[str]:
    """The folders whose entries could change without making another experiment. No step may list one."""
    stored, settings = partial(stored_in, store.parent), settings_of(spec)
    arounds = (Surroundings(frozen, stored, it, settings.get(at)) for at, it in plugin_places(frozen).items())
    listed = [each for around in arounds for each in around.listed]
    whole = [*(it.folder for it in listed if it.patterns is None), *map(frozen.place_of, frozen.named)]
    starts = tuple(f"{way}/" for each in whole for way in (each, frozen.real(each)))
    known = {it.folder for it in listed}.union(frozen.searched, *frozen.listed.values())
    folders = {each for each, kind in frozen.folders.items() if kind == "listed"} - known
    return sorted(it for it in folders if not (f"{it}/".startswith(starts) or frozen.is_output(it)))


def versions_of(frozen: Frozen, place: str, modules: Iterable[Path], specs: Iterable[Spec]) -> dict[str, str]:
    """Of what a plug-in's modules import. The run's probes answer for PyTorch and NumPy."""
    called = frozenset(["columns", *(spec.worker.function for spec in specs if spec.worker.file)])
    imports = reach_of(tuple(map(Path.read_bytes, modules)), called).modules
    held = [Path(each) for each in frozen.imported[place]]
    below = (it.relative_to(root) for it in held for root in frozen.searched if it.is_relative_to(root))
    own = {it.parts[0].partition(".")[0] for it in below} | {it.partition(".")[0] for it in frozen.packages}
    others = [it for it in imports if it.partition(".")[0] not in PLAIN_LIBRARIES | own]
    return {name: installed_version(name) for name in sorted(providers_of(others) if others else ())}
