"""Which experiment a run is: all that bears on its result, but for its seed.

It is the spec's tables, in which a plug-in's settings count with their types, a `Part` for each plug-in, and
the examples with their scales. No place counts, so a folder may move. See journal/experiment-identity.md.
"""

import os
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from turncoat.bundle.code import Code
from turncoat.bundle.defaults import plainly_spelt, written_defaults
from turncoat.bundle.held import contents_held, held_by_table, plugin_places
from turncoat.bundle.listings import Surroundings, stored_in
from turncoat.bundle.mended import mended_in
from turncoat.defenses.tables import stage_tables
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.statements import hash_of
from turncoat.spec import Spec, spec_to_dict
from turncoat.spec.flaws import AFTER_0_6, flaws_of, is_sorted
from turncoat.spec.frozen.index import FOLDER, Frozen, read_index
from turncoat.spec.load import KEYS_OF_0_6, without_later_defaults
from turncoat.spec.own_settings import (
    NEVER_SORTED,
    keywords_of,
    orders_of,
    settings_of,
    with_types,
)
from turncoat.spec.schema import DECLARED, TASK_TABLES, Column
from turncoat.training.stored import ARRAYS_FOLDER, read_description

NO_BEARING = ("name", "seed", "storage", "evaluate_every", "metric", "files", *DECLARED)  # by contents
SHOWN_HASH_BYTES = 4
EXAMPLE_FILES = [
    f"{ARRAYS_FOLDER}/{name}.npy" for name in ("train_x", "train_y", "test_x", "test_y", "train_group")
]
SCALE_FILES = [f"{ARRAYS_FOLDER}/{name}.npy" for name in ("mean", "gain")]
UPLOADED = re.compile(r"\Afiles/[0-9]+/")  # the number depends on what else the submission held


class Part(NamedTuple):
    """What counts of a plug-in beside its own text and its settings' values. Each is empty if unknown."""

    read_files: frozenset[str] = frozenset()  # imported ones too
    listed_files: frozenset[str] = frozenset()
    found_files: frozenset[str] = frozenset()  # those that it asks for, and where links lead
    dates: frozenset[str] = frozenset()  # the order of its files by age
    order: frozenset[str] = frozenset()  # of its keywords, and of the keys inside its settings
    variables: frozenset[str] = frozenset()  # of the environment
    view: frozenset[str] = (
        frozenset()
    )  # whether its listings, dates and links were frozen, if it asks for any
    libraries: frozenset[str] = frozenset()  # their versions


def _orders(stored: Spec, bundle: Path, given: Spec | None = None) -> dict[str, dict[str, str]]:
    """Those that the run's plug-ins got, or would have got from the `given` spec."""
    spec = replace(given, flaws=stored.flaws) if given else stored
    with suppress(FileNotFoundError):
        for name in (each for each in NEVER_SORTED if not given and is_sorted(stored, each)):
            if (table := getattr(stored, name)).file:
                settings = getattr(read_description(bundle), name).settings
                spec = replace(spec, **{name: replace(table, settings=settings)})
    orders = orders_of(spec, keywords_of(stored, Code(stored, bundle).parameters))
    if is_sorted(stored, "data"):  # which nothing recorded, but its examples show
        orders.pop("data", None)
    return orders


def differences(stored: Spec, bundle: Path, given: Spec) -> Iterator[tuple[str, str, str]]:
    """Each key that differs, with words for its stored and its given value. It begins with its part."""
    unset = repr(None)
    for key, then, now in _differences(with_types(spec_to_dict(stored)), with_types(spec_to_dict(given))):
        if unset not in (then, now) or key not in written_defaults(given if then == unset else stored):
            yield key, then, now
    for key, _, _ in _differences(_orders(stored, bundle), _orders(stored, bundle, given)):
        yield key.rstrip("."), "another", "a table with its keys in one order"


def _differences(one: Any, other: Any, where: str = "") -> Iterator[tuple[str, str, str]]:
    if isinstance(one, list) and isinstance(other, list) and len(one) == len(other):
        one, other = dict(enumerate(one)), dict(enumerate(other))
    if isinstance(one, dict) and isinstance(other, dict):
        for key in one | other:
            yield from _differences(one.get(key), other.get(key), f"{where}.{key}".lstrip("."))
    elif one != other:
        yield where, repr(one), repr(other)


def parts_of(spec: Spec, bundle: Path) -> dict[str, Part]:
    """Of a stored run, by table. What the spec's `files` names has no table."""
    frozen, held, settings = read_index(bundle / FOLDER), held_by_table(bundle), settings_of(spec)
    orders, parts = _orders(spec, bundle), {}
    for where in sorted(held.keys() | orders.keys()):
        part = Part(frozenset(by_name(held.get(where, {}))))
        if frozen and (place := plugin_places(frozen).get(where)):
            part = part_of(frozen, partial(stored_in, bundle), place, settings.get(where))
            if frozen.env is not None:  # so it is known that it has none
                part = part._replace(
                    variables=part.variables or _one([]), libraries=part.libraries or _one([])
                )
        elif frozen:
            part = Part(_one(sorted(part.read_files)))
        parts[where] = part._replace(order=_one(orders[where]) if orders.get(where) else frozenset())
    return parts


def part_of(frozen: Frozen, stored: Callable[[str], bytes], place: str, settings: object) -> Part:
    """Of a plug-in in a run's or a submission's frozen folder, but for the order."""
    around = Surroundings(frozen, stored, place, settings)
    ranks = [{it: str(rank) for rank, it in enumerate(each)} for each in (around.by_date, around.by_change)]
    variables = around.variables
    has_view = around.asks_beyond_contents(frozen.targets if frozen.is_ordered else None)
    return Part(
        read_files=_one(by_name({each: frozen.files.get(each, "") for each in around.used - {place}})),
        listed_files=_one([sorted(found) for each in around.listed if (found := around.entries(each))]),
        found_files=_one(by_name(around.answers)) if frozen.is_ordered else frozenset(),
        dates=_one([*map(by_name, ranks)]) if frozen.dates else frozenset(),
        variables=_one(sorted(it for it in variables.items() if it[1])) if variables else frozenset(),
        view=_one(frozen.is_ordered) if has_view else frozenset(),
        libraries=_one(versions) if (versions := frozen.versions.get(place)) else frozenset(),
    )


def _one(value: object) -> frozenset[str]:
    return frozenset([_digest(value)])


def pinned_parts(spec: Spec, bundle: Path, has_ended: bool, caches: Collection[str]) -> dict[str, Part]:
    """`parts_of` a run of 0.5.0. It holds all that it reads only once it has ended.

    `caches` are the names of files that some such run has written, and a later one may have read.
    """
    held, parts = held_by_table(bundle), parts_of(spec, bundle)
    for where in {"", *parts}:
        files = by_name(
            {it: digest for it, digest in held.get(where, {}).items() if Path(it).name not in caches}
        )
        part = parts.get(where, Part())
        parts[where] = part._replace(read_files=frozenset(files + [_digest(files)] * has_ended))
    return parts


def by_name(digests: Mapping[str, str]) -> list[str]:
    """Each file's hash, with as much of its place as tells it from the others."""
    namesakes = defaultdict(list)
    for place in digests:
        namesakes[Path(place).name].append(Path(place).parent)
    roots = {name: os.path.commonpath(folders) for name, folders in namesakes.items()}
    return sorted(f"{it.removeprefix(roots[Path(it).name])}:{digests[it]}" for it in digests)


def columns_of(manifest: Manifest, bundle: Path) -> list[Column]:
    """The manifest's, each with a `code` that covers its plug-in's `Part`."""
    parts = parts_of(manifest.spec, bundle) if any(each.code for each in manifest.columns) else {}

    def code(column: Column) -> str:
        tables = (
            f"metric.{at}" for at, each in enumerate(manifest.spec.metric) if each.name == column.metric
        )
        more = [
            it
            for table in tables
            for each in _known(parts.get(table, Part()))
            for it in sorted(each - NOTHING)
        ]
        return _digest([column.code, more])[: len(column.code)] if more else column.code

    return [replace(each, code=code(each)) for each in manifest.columns]


def bearing_tables(manifest: Manifest, flaws: Collection[str]) -> dict[str, Any]:
    """With those of its flaws that are among `flaws`."""
    spec = manifest.spec
    tables = {key: value for key, value in spec_to_dict(spec).items() if key not in NO_BEARING}
    tables["audit"].pop("key", None)  # like the seed
    stages = stage_tables(tables["defense"])
    for table in (*(tables[name] for name in TASK_TABLES), tables["defense"], *stages, *tables["attack"]):
        if table.get("file") in manifest.files:  # a plug-in is known by its code, not by its path
            table["file"] = shown(manifest.files[table["file"]])
    if isinstance(path := tables["data"].get("path"), str):
        tables["data"]["path"] = UPLOADED.sub("", path)
    tables["data"].setdefault("among", "all")
    tables["exchange"].setdefault("precision", "exact")
    _place_flaws(spec, flaws, tables)
    if origin := spec.origin:  # a branch of 0.4.0 is known only by the very run that it came from
        experiment = manifest.trunk or origin.record_hash[: 2 * SHOWN_HASH_BYTES]
        tables["origin"] = {"step": origin.steps_before, "experiment": experiment}
    return tables


def _place_flaws(spec: Spec, flaws: Collection[str], tables: dict[str, Any]) -> None:
    """That of an attack or a defense lies in its table, so that the runs can still be compared."""
    tables["flaws"] = None
    for flaw in (each for each in flaws_of(spec) if each.effect and each.name in flaws):
        places = [tables["defense"]] if flaw.part == "defense" else []
        if flaw.part == "attack":
            attacks = zip(spec.attack, tables["attack"], strict=True)
            places = [table for each, table in attacks if flaw.touches(replace(spec, attack=[each]))]
        for table in places or [tables]:
            table["flaws"] = f"{table.get('flaws') or ''} {flaw.name}".lstrip()


def stored_contents(manifest: Manifest) -> str:
    """Of the examples. A data plug-in's may follow the seed."""
    return shown(hash_of(b"".join(manifest.files.get(name, b"") for name in EXAMPLE_FILES)))


def stored_scales(manifest: Manifest, bundle: Path) -> str:
    """What lies between the stored examples and the data's own units."""
    scales: list[object] = [manifest.files.get(name) for name in SCALE_FILES]
    with suppress(FileNotFoundError):
        handling = read_description(bundle).handling
        scales += [*handling.target_mean, *handling.target_deviation]
    return _digest(scales)[: 2 * SHOWN_HASH_BYTES]


def experiment_of(manifest: Manifest, bundle: Path) -> str:
    """For its branches. Stored ones have this hash, so all that is new belongs in `details_of`."""
    contents = manifest.examples if manifest.spec.data.file else stored_contents(manifest)
    tables = without_later_defaults(bearing_tables(manifest, {*manifest.spec.flaws} - AFTER_0_6), KEYS_OF_0_6)
    tables["arithmetic"] = manifest.arithmetic
    return _digest([tables, contents, *sorted(contents_held(bundle).values())])[: 2 * SHOWN_HASH_BYTES]


def meaning_of(manifest: Manifest, bundle: Path) -> str:
    """The `experiment_of` a run that spells the same spec, and those of its origins, in the plainest way."""
    spec, trunk = plainly_spelt(manifest.spec), manifest.trunk_meaning or manifest.trunk
    if isinstance(path := spec.data.settings.get("path"), str) and (manifest.examples or not spec.data.file):
        settings = {**spec.data.settings, "path": Path(path).name}  # the examples tell which file it is
        spec = replace(spec, data=replace(spec.data, settings=settings))
    return experiment_of(replace(manifest, spec=spec, trunk=trunk), bundle)


def details_of(manifest: Manifest, bundle: Path) -> str:
    """What `experiment_of` leaves out. A data plug-in's scales may follow the seed."""
    parts = {it: part for it, part in parts_of(manifest.spec, bundle).items() if not it.startswith("metric")}
    found = {it: known for it, part in parts.items() if (known := frozenset().union(*_known(part)) - NOTHING)}
    scales = "" if manifest.spec.data.file else stored_scales(manifest, bundle)
    return _digest([found, scales, manifest.trunk_details])[: 2 * SHOWN_HASH_BYTES]


def mended_since_0_6(manifest: Manifest, bundle: Path) -> list[str]:
    """What sets it and its origins apart from their likes of that release, for its branches."""
    return sorted({*manifest.trunk_mended, *mended_in(manifest, bundle, AFTER_0_6)})


def _known(part: Part) -> Part:
    """For a hash, which cannot leave open whether a run of 0.6.0 had a link to resolve."""
    return part if part.view == _one(True) else part._replace(view=frozenset())


def _digest(value: object) -> str:
    return hash_of(msgspec.json.encode(value, order="sorted")).hex()


NOTHING = {_digest([]), _digest([[], []])}  # in a `Part`. A run of 0.6.0 has no word of it


def shown(digest: bytes) -> str:
    return digest[:SHOWN_HASH_BYTES].hex()
