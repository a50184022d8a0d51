"""Which experiment a run is: all that bears on its result, but for its seed."""

import re
from collections.abc import Collection, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from turncoat.defenses.tables import stage_tables
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.statements import hash_of
from turncoat.spec import Spec, spec_to_dict
from turncoat.spec.flaws import flaws_of
from turncoat.spec.load import KEYS_OF_0_6, without_later_defaults
from turncoat.spec.schema import TASK_TABLES
from turncoat.training.stored import ARRAYS_FOLDER

NO_BEARING = ("name", "seed", "storage", "evaluate_every", "metric", "files")  # whose contents count
SHOWN_HASH_BYTES = 4
EXAMPLE_FILES = [
    f"{ARRAYS_FOLDER}/{name}.npy" for name in ("train_x", "train_y", "test_x", "test_y", "train_group")
]
UPLOADED = re.compile(r"\Afiles/[0-9]+/")  # the number depends on what else the submission held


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
    return tables | {"arithmetic": manifest.arithmetic}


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


def experiment_of(manifest: Manifest, read: Mapping[str, str]) -> str:
    """`read` has the hashes of the files that it holds for its plug-ins."""
    contents = manifest.examples if manifest.spec.data.file else stored_contents(manifest)
    tables = without_later_defaults(bearing_tables(manifest, manifest.spec.flaws), KEYS_OF_0_6)
    return shown(hash_of(msgspec.json.encode([tables, contents, *sorted(read.values())], order="sorted")))


def shown(digest: bytes) -> str:
    return digest[:SHOWN_HASH_BYTES].hex()
