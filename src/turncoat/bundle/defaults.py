"""The settings of built-ins that a spec might as well have left out."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

from msgspec.structs import fields, replace

from turncoat.defenses import RULES
from turncoat.lab.attacks import ATTACKS
from turncoat.spec import Spec, SpecError, build
from turncoat.training.data.sources import SOURCES, Arrays
from turncoat.training.model_keys import MODEL_KEYS

OF_ANY_DATA = ("normalize", "tokens")  # which a plug-in never gets
OF_ANY_DEFENSE = ("before", "root_size")
COUNTS_IF_WRITTEN = "data.ignore_label"  # attacks ask whether it is


def written_defaults(spec: Spec) -> set[str]:
    """Their dotted keys."""
    found = set()
    for where, kind, settings in _built_ins(spec):
        with suppress(SpecError):  # which a check tells
            if kind and settings:
                built = build(kind, settings, where)
                usual = {it.encode_name for it in fields(kind) if getattr(built, it.name) == it.default}
                found |= {f"{where}.{key}" for key in settings if key.lower() in usual}
    return {key for key in found if key.lower() != COUNTS_IF_WRITTEN}


def plainly_spelt(spec: Spec) -> Spec:
    """Without its written defaults, and with 2.0 where a built-in takes 2 for that."""
    usual, floats = written_defaults(spec), set()
    for where, kind, settings in _built_ins(spec):
        with suppress(SpecError):
            if kind and settings:
                built = build(kind, settings, where)
                taken = {it.encode_name for it in fields(kind) if type(getattr(built, it.name)) is float}
                floats |= {f"{where}.{key}" for key in settings if key.lower() in taken}

    def plain(where: str, table: Any) -> Any:
        kept = {key: value for key, value in table.settings.items() if f"{where}.{key}" not in usual}
        return replace(
            table, settings={k: float(v) if f"{where}.{k}" in floats else v for k, v in kept.items()}
        )

    tables = {name: plain(name, getattr(spec, name)) for name in ("model", "data", "defense")}
    return replace(spec, attack=[plain(f"attack.{at}", it) for at, it in enumerate(spec.attack)], **tables)


def _built_ins(spec: Spec) -> Iterator[tuple[str, Any, Mapping[str, Any]]]:
    model, data, defense = spec.model, spec.data, spec.defense
    if not model.file:
        yield "model", MODEL_KEYS.get(model.name), model.settings
    if data.file:
        yield "data", Arrays, {k: v for k, v in data.settings.items() if k in OF_ANY_DATA} | {"path": ""}
    else:
        yield "data", SOURCES.get(data.name), data.settings
    if not defense.file:
        own = {key: value for key, value in defense.settings.items() if key not in OF_ANY_DEFENSE}
        yield "defense", RULES.get(defense.name), own
    for at, attack in enumerate(spec.attack):
        if not attack.file:
            yield f"attack.{at}", ATTACKS.get(attack.name), attack.settings
