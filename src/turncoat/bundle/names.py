"""Refuses a new run in which a name could mean two things: a plug-in's or Turncoat's."""

import inspect
from collections.abc import Collection, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import fields

from turncoat.bundle.loaded import with_outputs
from turncoat.bundle.reach import reach_of
from turncoat.defenses import RULES, plugin_files_of
from turncoat.lab.attacks import ATTACKS
from turncoat.lab.plugin.guard import Guard
from turncoat.spec import Spec, SpecError, load_plugin, plugin_errors
from turncoat.spec.frozen.boundary import bind
from turncoat.spec.frozen.index import Frozen
from turncoat.spec.frozen.modules import imported_by
from turncoat.spec.shadowed import LOCAL_KEYS, shadowed
from turncoat.training.data.sources import SOURCES
from turncoat.training.forked import in_fork
from turncoat.training.losses import LOSSES
from turncoat.training.metrics import METRICS, OwnKeys
from turncoat.training.models import MODELS
from turncoat.training.optimizers import OPTIMIZERS
from turncoat.training.own_optimizer import keys_of_schedule
from turncoat.training.repeating import Function

ANY_KEYWORD = "**"
OF_DATA = ("normalize", "tokens", "ignore_label", "augment_keeps_targets", "labels_equal_tokens")
known_names: dict[tuple[Path, str], list[str]] = {}  # or each check would wait for the file's imports


def check_names(spec: Spec, base: Path) -> None:
    """For a clean process."""
    outputs = [Frozen(folder=str(base.resolve())).place_of(each) for each in spec.outputs]
    for where, table, built_in, function, arguments, ours in (
        ("model", spec.model, MODELS, "build", 2, ()),
        ("data", spec.data, SOURCES, "load", 0, OF_DATA),
        ("loss", spec.loss, LOSSES, "loss", 2, ()),
        ("optimizer", spec.optimizer, OPTIMIZERS, "update", 4, keys_of_schedule(spec.optimizer.settings)),
        ("worker", spec.worker, (), spec.worker.function, 2, ()),
        ("defense", spec.defense, RULES, "defend", 1, ("before", "root_size")),
    ):
        if table.file:
            _check_name(where, table, built_in)
            passed_on = {"optimizer": "momentum", "worker": "slots", "defense": "f"}.get(where)
            listed = _names_in_fork if where in ("model", "data", "loss", "worker") else _names
            with with_outputs(outputs if where == "data" else [], shadow=True):
                names = {*listed(base / table.file, function, arguments)} - {passed_on}
            if where == "worker" and ANY_KEYWORD in names:
                names |= _spelt_by(base / table.file, function, base) & {*LOCAL_KEYS}
            _check_settings(where, table, names, ours)
    for index, metric in enumerate(spec.metric):
        if metric.file:
            _check_name(f"metric.{index}", metric, METRICS)
            names = {*_names_in_fork(base / metric.file, "metric", 2)}
            _check_settings(f"metric.{index}", metric, names, OwnKeys.__struct_fields__)
    for index, attack in enumerate(spec.attack):
        if attack.file:
            _check_name(f"attack.{index}", attack, ATTACKS)
            _check_settings(
                f"attack.{index}", attack, Guard(attack, base, f"attack.{index}").traits.settings, ()
            )
    for where, file in plugin_files_of(spec.defense).items():
        f = _parameters(base / file, "defend" if where == "defense" else "stage", 1).get("f")
        if f and f.default not in (f.empty, None) and spec.defense.f is None:
            reason = f"has a default in {Path(file).name}, which Turncoat's `f` would replace"
            raise SpecError("defense.f", f"{reason}. Set it here, or remove the default.")


def _check_name(where: str, table: Any, built_in: Collection[str]) -> None:
    if table.name != Path(table.file).stem and table.name.lower() in built_in:
        raise SpecError(
            f"{where}.name",
            f'is the built-in "{table.name}", and {where}.file is {Path(table.file).name}. Keep only one.',
        )


def _check_settings(where: str, table: Any, names: Collection[str], ours: Collection[str]) -> None:
    """A key that is set for Turncoat never reaches a parameter of that name."""
    defaults = {field.name: field.default for field in fields(table)}
    defaults |= {"name": Path(table.file).stem, "settings": table.settings}
    taken = {key for key, default in defaults.items() if getattr(table, key) != default}
    for name in sorted(names):
        if name.lower() in taken or (name in ours and name in table.settings):
            raise shadowed(where, name, table.file)


def _spelt_by(path: Path, function: str, base: Path) -> frozenset[str]:
    """The names and texts in its code, by which it may seek a setting among any keywords."""
    modules = imported_by([str(path)], [str(path.parent), str(base)])
    sources = tuple(Path(each).read_bytes() for each in modules if each.endswith(".py"))
    reach = reach_of(sources, frozenset([function]))
    return reach.names | reach.all_texts


def _names_in_fork(path: Path, function: str, arguments: int) -> list[str]:
    if (path, function) not in known_names:
        known_names[path, function] = in_fork(partial(_names, path, function, arguments), list[str])
    return known_names[path, function]


def _names(path: Path, function: str, arguments: int) -> list[str]:
    if function == "load":
        bind(path, "data")
    return list(_parameters(path, function, arguments))


def _parameters(path: Path, function: str, arguments: int) -> Mapping[str, inspect.Parameter]:
    """Those that may be settings, which follow so many `arguments`."""
    with plugin_errors():
        is_apart = function in ("update", "defend", "stage")
        signature = (
            Function(path, function).signature if is_apart else inspect.signature(load_plugin(path, function))
        )
    parameters = list(signature.parameters.values())[arguments:]
    return {ANY_KEYWORD if each.kind == each.VAR_KEYWORD else each.name: each for each in parameters}
