"""A table's own key never reaches a plug-in's setting of that name, so setting it is refused.

bundle/names.py sees every key that differs from its default. Only the table as it was written tells the
others from keys that were left out. Plug-ins do not run where a spec is read, so this reads their source.
"""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

from msgspec.structs import fields

from turncoat.spec.errors import SpecError
from turncoat.spec.schema import DataSpec, OptimizerSpec, Table, WorkerSpec
from turncoat.spec.signatures import settings_in

# An attack's is a class.
FUNCTIONS: dict[type[Table], str] = {DataSpec: "load", OptimizerSpec: "update", WorkerSpec: "send"}
LOCAL_KEYS = ("local_epochs", "local_optimizer", "local_momentum", "proximal")  # which no client fills in


def shadowed(where: str, name: str, file: str, advice: str = "") -> SpecError:
    return SpecError(
        f"{where}.{name.lower()}",
        f"is a key of Turncoat's own, and would not reach `{name}` in {Path(file).name}. "
        f"Give that another name{advice}.",
    )


def check_defaults(cls: type[Table], written: Mapping[str, Any], where: str, path: Path, base: Path) -> None:
    defaults = {
        field.name: field.default
        for field in fields(cls)
        if isinstance(field.default, int | float | str) and field.name not in ("name", "momentum", "slots")
    }
    if {"name", *defaults}.difference(LOCAL_KEYS) <= written.keys():  # as when a client has filled them in
        return
    if keys := {key for key, default in defaults.items() if written.get(key) == default}:
        function = "train" if written.get("local_optimizer") == "own" else FUNCTIONS.get(cls, "attack")
        for name in sorted(settings_in(path, function, base)):
            if name.lower() in keys:
                raise shadowed(where, name, path.name, ", or leave the key out")
