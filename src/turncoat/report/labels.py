"""Where each run belongs in a comparison, worked out from the specs alone.

A run's place is its attack, its defense and its variant: whatever else differs between the runs. A
label leaves out what all runs share, and nothing more, so two runs have the same place only if they
are the same experiment under another seed or name.
"""

import json
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from turncoat.bundle.defaults import written_defaults
from turncoat.bundle.identity import (
    Part,
    bearing_tables,
    parts_of,
    pinned_parts,
    shown,
    stored_contents,
    stored_scales,
)
from turncoat.bundle.mended import mended_in
from turncoat.defenses.defense import DEFAULT_SCOPE, RULES, with_scope_to_store
from turncoat.defenses.rule import Rule
from turncoat.defenses.rules.on_inputs import OnInputs
from turncoat.defenses.tables import plugin_files_of
from turncoat.lab.attacks import ATTACKS
from turncoat.protocol.statements import hash_of
from turncoat.report.releases import Release
from turncoat.report.runs import StoredRun
from turncoat.results.files import BUNDLE
from turncoat.spec import Spec, spec_to_dict
from turncoat.spec.flaws import adds_integers
from turncoat.spec.frozen.index import FOLDER
from turncoat.spec.frozen.pinned import Pinned
from turncoat.spec.own_settings import UNSET, files_of, with_types
from turncoat.spec.schema import ComputeSpec

NO_ATTACK = "no attack"
EMPTY_BY_DEFAULT = ("attack", "fault", "flaws", "before")

Settings = dict[str, str]  # values as text, by dotted key
Variant = tuple[tuple[str, str], ...]


@dataclass(frozen=True)
class Place:
    attack: str
    defense: str
    variant: Variant


def place_runs(runs: Sequence[StoredRun]) -> list[Place]:
    flaws = _mended_in_some(runs)
    attacks, defenses, others = zip(*(_split(run, flaws) for run in runs), strict=True)
    _share_defaults(runs, list(zip(attacks, defenses, others, strict=True)))
    _share_paths(runs, others)
    _share_origins(runs, others)
    if _scope_is_an_axis(defenses):
        for run, defense, other in zip(runs, defenses, others, strict=True):
            other["defense.scope"] = defense.pop("scope", None) or _unwritten_scope(run)
    for defense in defenses:
        if defense.get("scope") == DEFAULT_SCOPE:  # which a run stores
            del defense["scope"]
    if all(_has_usual_instructions(run.spec.compute) for run in runs):
        for other in others:  # since they follow from the dtype
            del other["compute.instructions"]
    precisions = [other.pop("exchange.precision") for other in others]
    adding = [
        index
        for index, run in enumerate(runs)
        if adds_integers(run.spec) or (_may_take_inputs(run.spec) and run.reported_by > Release.V0_7)
    ]
    for index in adding if len({precisions[index] for index in adding}) > 1 else ():
        defenses[index]["exchange.precision"] = precisions[index]
    _tell_data_apart(runs, others)
    _tell_scales_apart(runs, others)
    _tell_origins_apart(runs, others)
    parts = _parts(runs)
    for aspect in Part._fields:
        _tell_parts_apart(aspect, parts, list(zip(attacks, defenses, others, strict=True)))
    attack_label = _labeller([table for tables in attacks for table in tables])
    defense_label = _labeller(defenses)
    varying = _varying(others)
    return [
        Place(
            attack=" + ".join(attack_label[_frozen(table)] for table in tables) or NO_ATTACK,
            defense=defense_label[_frozen(defense)],
            variant=tuple((key, other.get(key, UNSET)) for key in varying),
        )
        for tables, defense, other in zip(attacks, defenses, others, strict=True)
    ]


def variant_label(variant: Variant) -> str:
    return ", ".join(f"{key}={value}" for key, value in variant)


def variant_order(variant: Variant) -> tuple[int, list[str | float]]:
    """Variants nearest to the defaults come first."""
    defaults = flatten(spec_to_dict(Spec(workers=0, steps=0))) | {
        "defense.scope": DEFAULT_SCOPE,
        "data.among": "honest",
        "exchange.encoding": "int8",
    }
    return sum(defaults.get(key, UNSET) != value for key, value in variant), _natural(variant_label(variant))


def label_order(label: str) -> tuple[bool, list[str | float]]:
    """Controls come first."""
    return label not in (NO_ATTACK, "mean"), _natural(label)


def settings_of(spec: Spec) -> Settings:
    """For a page or a tracker. Those may lie where an attack can read, so they get no `audit.key`."""
    return {key: value for key, value in flatten(spec_to_dict(spec)).items() if key != "audit.key"}


def shared_settings(runs: Sequence[StoredRun]) -> Settings:
    flat = [settings_of(run.spec) | {"name": run.name} for run in runs]
    varying = _varying(flat)
    return {key: value for key, value in flat[0].items() if key not in varying}


def flatten(table: Mapping[str, Any], prefix: str = "") -> Settings:
    flat: Settings = {}
    for key, value in table.items():
        if value == [] and key in EMPTY_BY_DEFAULT:
            continue
        if value and isinstance(value, list) and all(isinstance(item, Mapping) for item in value):
            value = dict(enumerate(value))
        if value and isinstance(value, Mapping):
            flat |= flatten(value, f"{prefix}{key}.")
        elif value is not None:
            flat[f"{prefix}{key}"] = _text(value)
    return flat


def _text(value: Any) -> str:
    if isinstance(value, float):
        return json.dumps(value or 0).removesuffix(".0").replace("e+", "e")
    return value if isinstance(value, str) else json.dumps(value, ensure_ascii=False)


def _mended_in_some(runs: Sequence[StoredRun]) -> set[str]:
    """Only these flaws tell runs apart. Any other follows from the rest of a spec."""
    had = {flaw for run in runs for flaw in run.spec.flaws}
    mended: set[str] = set()
    for run in runs:
        mended.update(mended_in(run.manifest, run.folder / BUNDLE, had - mended))
    return mended


def _split(run: StoredRun, flaws: set[str]) -> tuple[list[Settings], Settings, Settings]:
    """The settings of a run's attacks, of its defense, and of all else."""
    tables = with_types(bearing_tables(run.manifest, flaws))
    for table in (tables["defense"], *tables["attack"]):
        if "file" in table and table["name"].lower() in {*RULES, *ATTACKS}:
            table["name"] += " plug-in"
    attacks, defense = [flatten(table) for table in tables.pop("attack")], flatten(tables.pop("defense"))
    return attacks, defense, flatten(tables)


def _share_defaults(
    runs: Sequence[StoredRun], splits: Sequence[tuple[list[Settings], Settings, Settings]]
) -> None:
    """Give a default that some run has written out to all tables of that name."""
    written: dict[tuple[str | None, ...], Settings] = defaultdict(dict)
    tables = []
    for run, (attacks, defense, other) in zip(runs, splits, strict=True):
        usual = [key.rpartition(".") for key in sorted(written_defaults(run.spec))]
        own = {"model": other, "data": other, "defense": defense}
        for where, table in (own | {f"attack.{at}": it for at, it in enumerate(attacks)}).items():
            start = f"{where}." * (table is other)
            its = written[where.partition(".")[0], table.get(f"{start}name"), table.get(f"{start}file")]
            keys = (start + key for place, _, key in usual if place == where)
            its |= {key: table[key] for key in keys if key in table}
            tables.append((table, its))
    for table, its in tables:
        table |= {key: value for key, value in its.items() if key not in table}


def _share_paths(runs: Sequence[StoredRun], others: Sequence[Settings]) -> None:
    """Give the shortest `data.path` to all runs that had the same examples from files of one name."""
    alike, renamed = defaultdict(list), {}
    for run, other in zip(runs, others, strict=True):
        if "data.path" in other and not run.planned:
            contents = run.manifest.examples or stored_contents(run.manifest)
            alike[Path(other["data.path"]).name, contents].append(other)
    for group in alike.values():
        path = min(sorted(other["data.path"] for other in group), key=len)
        for other in group:
            renamed[other["data.path"]] = path
            other["data.path"] = path
    for run, other in zip(runs, others, strict=True):
        if run.planned and other.get("data.path") in renamed:
            other["data.path"] = renamed[other["data.path"]]


def _share_origins(runs: Sequence[StoredRun], others: Sequence[Settings]) -> None:
    """Name each origin by its meaning. A branch of 0.6.0 has none, but a later one may tell it."""
    meanings = dict(sorted((it.manifest.trunk, it.manifest.trunk_meaning) for it in runs))
    for other in others:
        if meaning := meanings.get(other.get("origin.experiment", "")):
            other["origin.experiment"] = meaning


def _tell_data_apart(runs: Sequence[StoredRun], others: Sequence[Settings]) -> None:
    """Give `data.contents` to the runs that name their data alike and yet were given other examples.

    A plug-in's examples may follow the seed, so those that it gives under a fixed one are compared. Runs
    of 0.4.0 lack these, and can be told apart only where one seed was given different examples.
    """
    for group in _namesakes(runs, others, "data."):
        old = [run for run, _ in group if not (run.planned or run.manifest.examples)]
        contents = [run.manifest.examples or stored_contents(run.manifest) for run, _ in group]
        differ = len(set(contents)) > 1
        if old and old[0].spec.data.file:
            given = {(run.spec.seed, stored_contents(run.manifest)) for run, _ in group if not run.planned}
            known = {run.manifest.examples for run, _ in group} - {""}
            differ = len(known) > 1 or len(given) > len({seed for seed, _ in given})
        for (_, other), each in zip(group, contents, strict=True) if differ else ():
            other["data.contents"] = each


def _tell_scales_apart(runs: Sequence[StoredRun], others: Sequence[Settings]) -> None:
    """Give `data.scales` to the runs whose stored examples are the same, but stand for other values."""
    for group in _namesakes(runs, others, "data."):
        begun = [run for run, _ in group if not run.planned]
        scales = {run.source: stored_scales(run.manifest, run.folder / BUNDLE) for run in begun}
        kinds = {(stored_contents(run.manifest), scales[run.source]) for run in begun}
        for run, other in group if len(kinds) > len(dict(kinds)) else ():
            other["data.scales"] = scales.get(run.source, UNSET)


def _tell_origins_apart(runs: Sequence[StoredRun], others: Sequence[Settings]) -> None:
    for group in _namesakes(runs, others, "origin."):
        if len({run.manifest.trunk_details for run, _ in group if run.spec.origin} - {""}) > 1:
            for run, other in group:
                other["origin.experiment"] += run.manifest.trunk_details
        if len({tuple(run.manifest.trunk_mended) for run, _ in group if run.spec.origin}) > 1:
            for run, other in group:
                other["origin.mended"] = " ".join(run.manifest.trunk_mended) or UNSET


def _namesakes(
    runs: Sequence[StoredRun], others: Sequence[Settings], prefix: str
) -> list[list[tuple[StoredRun, Settings]]]:
    """The groups that agree in all keys that begin so."""
    groups = defaultdict(list)
    for run, other in zip(runs, others, strict=True):
        groups[_frozen({key: other[key] for key in other if key.startswith(prefix)})].append((run, other))
    return list(groups.values())


def _parts(runs: Sequence[StoredRun]) -> list[dict[str, Part]]:
    def is_pinned(run: StoredRun) -> bool:
        has_files = run.manifest.edition and files_of(run.spec).keys() - {"data"} and not run.planned
        return bool(has_files) and not (run.folder / BUNDLE / FOLDER).exists()

    caches = {
        Path(each).name for run in filter(is_pinned, runs) for each in Pinned(run.folder / BUNDLE).written
    }
    return [
        pinned_parts(run.spec, run.folder / BUNDLE, run.state == "finished", caches)
        if is_pinned(run)
        else parts_of(run.spec, run.folder / BUNDLE)
        for run in runs
    ]


def _tell_parts_apart(
    aspect: str, parts: Sequence[dict[str, Part]], splits: Sequence[tuple[list[Settings], Settings, Settings]]
) -> None:
    """Give that key to the tables that are alike, and whose plug-ins yet differ in it.

    It is no difference if less is known of one, as of a run of 0.5.0 that ended early.
    """
    alike: dict[tuple[str, Variant], list[tuple[Settings, frozenset[str]]]] = defaultdict(list)
    for its, (attacks, defense, other) in zip(parts, splits, strict=True):
        read = {table: getattr(its[table], aspect) for table in its if not table.startswith("metric")}
        whole = json.dumps([attacks, defense, other], sort_keys=True)
        alike[whole, ()].append((other, frozenset(read.pop("", ()))))
        for index, table in enumerate(attacks):
            alike["attack", _frozen(table)].append((table, frozenset(read.pop(f"attack.{index}", ()))))
        of_defense = {name: read.pop(name) for name in list(read) if name.startswith("defense")}
        alike["defense", _frozen(defense)].append((defense, _joined(of_defense)))
        code = {key: other[key] for key in other if key.startswith(("model.", "loss.", "worker."))}
        code |= {key: "" for key in ("data.file", "optimizer.file") if key in other}
        alike["other", _frozen(code)].append((other, _joined(read)))
    for group in alike.values():
        kinds = {own for _, own in group}
        for table, own in group:
            if odd := frozenset().union(*(own - theirs for theirs in kinds if theirs - own)):
                table[aspect] = shown(hash_of(" ".join([table.get(aspect, ""), *sorted(odd)]).encode()))


def _joined(by_table: Mapping[str, frozenset[str]]) -> frozenset[str]:
    return frozenset(f"{table} {each}" for table, its in by_table.items() for each in its)


def _has_usual_instructions(table: ComputeSpec) -> bool:
    return table.instructions == ComputeSpec(dtype=table.dtype).instructions


def _may_take_inputs(spec: Spec) -> bool:
    """Then `exchange.precision` rounds its sums. Of a plug-in, only the code could tell."""
    table = spec.defense
    may = (
        "rows_named_inputs" not in spec.flaws
        if table.file
        else issubclass(RULES.get(table.name, Rule), OnInputs)
    )
    return may and not table.settings.get("before") and spec.exchange.encoding != "float32"


def _scope_is_an_axis(defenses: Sequence[Settings]) -> bool:
    """Whether some defense appears under both scopes."""
    return len({_frozen({**table, "scope": ""}) for table in defenses}) < len(set(map(_frozen, defenses)))


def _unwritten_scope(run: StoredRun) -> str:
    """A run that a new one would store otherwise is from before `whole` was the default."""
    if plugin_files_of(run.spec.defense):  # only their code could tell
        return UNSET
    return "slice" if with_scope_to_store(run.spec, run.folder).scope else DEFAULT_SCOPE


def _labeller(tables: Sequence[Settings]) -> dict[Variant, str]:
    """A label for each table: its name, and each setting that not all tables have alike."""
    distinct = list({_frozen(table): table for table in tables}.values())
    varying = set(_varying(distinct))
    labels = {}
    for table in distinct:
        namesakes = [other for other in distinct if other["name"] == table["name"]]
        hidden = {"name"} | {"file", "flaws"}.difference(_varying(namesakes))
        shown = ", ".join(f"{key}={value}" for key, value in table.items() if key in varying - hidden)
        labels[_frozen(table)] = f"{table['name']} ({shown})" if shown else table["name"]
    return labels


def _varying(tables: Sequence[Settings]) -> list[str]:
    keys = dict.fromkeys(key for table in tables for key in table)
    return [key for key in keys if len({table.get(key) for table in tables}) > 1]


def _frozen(table: Settings) -> Variant:
    return tuple(sorted(table.items()))


def _natural(text: str) -> list[str | float]:
    """Sorts numbers inside text by their value."""
    parts = re.split(r"([0-9]+(?:\.[0-9]+)?(?:e-?[0-9]+)?)", text)
    return [float(part) if index % 2 else part for index, part in enumerate(parts)]
