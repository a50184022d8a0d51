"""What a branch inherits from its origin: every part that its spec does not change.

bundle/identity.py says which parts differ. A plug-in's file may have any name.
Attacks, audits and convictions are no part: they start afresh.
What a running branch must know of this is in its `Origin`, and the rest in its bundle.
"""

import dataclasses
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import asdict, replace

from turncoat.bundle.bundle import plugin_files
from turncoat.bundle.changes import Changes
from turncoat.bundle.identity import differences
from turncoat.defenses import RULES, STAGES
from turncoat.defenses.defense import RootSet, assumed_by
from turncoat.defenses.tables import stages_by_key
from turncoat.lab.attacks.encoded import zero_input
from turncoat.protocol.statements import hash_of
from turncoat.spec import Spec, SpecError, build, choose
from turncoat.spec.flaws import flaws_of
from turncoat.spec.layout import SHARED_SLICES, Bytes, Floats, Layout, slices_for
from turncoat.spec.memory import fixed_rows, memory_of, next_state
from turncoat.spec.schema import DataSpec, Origin
from turncoat.training.state import MODEL_ROW, make_optimizer, state_rows

PARTS = ("model", "data", "loss", "optimizer", "worker", "defense")
# What these two remember is their own under any settings, so only these keys make another of them.
KNOWN_BY = {"optimizer": ("name", "file"), "worker": ("file", "slots")}


class Inheritance:
    """Of a branch `spec`, whose files lie in `base`, from the run `theirs` with that `bundle`."""

    def __init__(self, spec: Spec, base: Path, theirs: Spec, bundle: Path) -> None:
        self._spec, self._theirs, self._bundle = spec.or_encoding(theirs.exchange.encoding), theirs, bundle
        others = {*_other_parts(theirs, bundle, spec, base)}
        self._changes = Changes(theirs, bundle, spec, base)
        self._changed = self._changes.by_part()
        self.kept = set(PARTS).difference(others, self._changed)

    def check(self, run: Path) -> None:
        spec, theirs = self._spec, self._theirs
        for field, given, had in (
            ("compute.instructions", spec.compute.instructions, theirs.compute.instructions),
            ("workers", spec.workers, theirs.workers),
            ("exchange.encoding", spec.exchange.encoding, theirs.exchange.encoding),
        ):
            if given != had:
                raise SpecError(field, f"is {given!r}, and a branch must keep the {had!r} of {run}.")
        if changed := self._changed.get("model"):
            raise SpecError("model", f"a branch must keep that of {run}, and {changed} has changed since.")
        if "model" not in self.kept:
            code = f"the code in bundle/{theirs.model.file}" if theirs.model.file else repr(theirs.model.name)
            raise SpecError(
                "model", f"a branch must keep that of {run}: {code} with {theirs.model.settings}."
            )
        if part := min(self.kept & self._changes.with_another_view(), default=""):
            said = f"uses listings, dates or links, which were others in {run}, a run of release 0.6.0."
            raise SpecError(f"{part}.file", f"{said} Repeat that run, and branch from the new one.")

    def branch(self, step: int, record_hash: str) -> Spec:
        """The spec, placed after that step of its origin."""
        spec, theirs = self._spec, self._theirs
        before = theirs.origin or Origin(name="", step=0, record_hash="", steps_before=0, updates_before=0)
        ours, had = make_optimizer(spec), make_optimizer(theirs)
        keeps_plan = "optimizer" in self.kept and ours.settings.schedule == had.settings.schedule
        keeps_plan &= ours.settings.follows_length
        origin = Origin(
            name=theirs.name,
            step=step,
            record_hash=record_hash,
            steps_before=step + before.steps_before,
            updates_before=step + before.updates_before if "optimizer" in self.kept else 0,
            defenses_before=step + before.defenses_before if "defense" in self.kept else 0,
            sends_from=before.sends_from if "worker" in self.kept else step + before.steps_before,
            planned_updates=(had.settings.decay_steps or had.planned_updates) if keeps_plan else None,
            slices=slices_for(theirs) if theirs.workers > SHARED_SLICES else None,
        )
        overruled = set()  # a setting that is changed must take effect
        if spec.optimizer.settings != theirs.optimizer.settings:
            overruled |= {"lost_optimizer_settings", "sorted_optimizer"}
        if spec.worker.local_rate != theirs.worker.local_rate:
            overruled.add("rate_of_its_own")
        if spec.data.settings.get("channels") != theirs.data.settings.get("channels"):
            overruled.add("guessed_channels")
        flaws = [
            flaw.name for flaw in flaws_of(theirs) if flaw.part in self.kept and flaw.name not in overruled
        ]
        spec = replace(spec, origin=origin, flaws=flaws)
        if keeps_plan and not make_optimizer(spec).rate(origin.updates_before + 1):
            raise SpecError(
                "optimizer.decay_steps",
                f"is missing. The schedule has the rate at 0 after step {step}, so the branch would learn "
                f"nothing. Set it to {origin.updates_before + spec.steps:,} to plan the rates anew.",
            )
        return spec

    @property
    def unset_keys(self) -> set[str]:
        """Those that an earlier release's run left unset, which means the default of its time."""
        theirs = self._theirs
        values: dict[str, str | None] = {"data.among": theirs.data.among}
        if "defense" in self.kept:
            values["defense.scope"] = theirs.defense.scope
        return {key for key, value in values.items() if value is None}

    @property
    def keeps_split(self) -> bool:
        """Whether the workers keep their shards, whoever attacks now and whatever the seed."""
        ours, had = self._spec.data, self._theirs.data
        among = had.among or "all"
        is_among_same = ours.among == among if ours.among else had.among != "all"
        return (ours.split, ours.alpha) == (had.split, had.alpha) and is_among_same

    def momentum(self, layout: Layout, theirs: Bytes) -> Bytes:
        """A worker's momentum, from an input of that `layout`, with its slots if the plug-in stays."""
        ours = dataclasses.replace(layout, slots=self._spec.worker.slots)
        if not (ours.slots or layout.slots):
            return theirs
        momentum = zero_input(ours)
        if self._theirs.optimizer.worker_momentum:
            ours.scales(momentum)[:], ours.pieces(momentum)[:] = layout.scales(theirs), layout.pieces(theirs)
        if "worker" in self.kept:
            ours.kept(momentum)[:] = layout.kept(theirs)
        return momentum

    def state(self, theirs: Floats) -> Floats:
        """The last aggregate and the model, with what the optimizer and the defense remember if they stay."""
        rows, had = np.zeros((state_rows(self._spec), theirs.shape[1]), np.float32), fixed_rows(theirs)
        kept = min(len(rows), len(had)) if "optimizer" in self.kept else MODEL_ROW + 1
        rows[:kept] = had[:kept]
        memory = memory_of(theirs) if "defense" in self.kept else {}
        start = next_state(rows, {name: part for name, part in memory.items() if name.startswith("defense")})
        start[: len(rows)] = rows
        return start


def _other_parts(theirs: Spec, bundle: Path, spec: Spec, base: Path) -> Iterator[str]:
    """Those that differ in their tables or in their plug-ins' own code."""
    ours, had = _code_of(spec, base), _code_of(theirs, bundle)
    yield from (where.partition(".")[0] for where, _ in ours.items() ^ had.items())
    names = {f"{where}.{key}" for where in ours.keys() & had for key in ("name", "file")}
    for field, _, _ in differences(_spelled_out(theirs), bundle, _spelled_out(spec)):
        part, _, key = field.partition(".")
        if field not in names and key in KNOWN_BY.get(part, [key]):
            yield part
    if "optimizer" in ours and state_rows(spec) != state_rows(theirs):
        yield "optimizer"


def _code_of(spec: Spec, folder: Path) -> dict[str, bytes]:
    for where, file in plugin_files(spec).items():
        if not (folder / file).is_file():
            raise SpecError(f"{where}.file", f"{folder / file} is not a file.")
    return {where: hash_of((folder / file).read_bytes()) for where, file in plugin_files(spec).items()}


def _spelled_out(spec: Spec) -> Spec:
    """With the defense's defaults, and of the data only how it is read. A job's path has another folder."""

    def filled(where: str, name: Any, settings: dict[str, Any], known: Mapping[str, Any]) -> dict[str, Any]:
        return asdict(build(choose(known, str(name).lower(), where), settings, where))

    def stage(where: str, table: dict[str, Any]) -> dict[str, Any]:
        name = str(table.pop("name", "")).lower()
        return table if "file" in table else {"name": name} | filled(where, name, table, STAGES)

    table, own = spec.defense, dict(spec.defense.settings)
    shared = {
        "before": [stage(*each) for each in stages_by_key(own.pop("before", [])).items()],
        "root_size": own.pop("root_size", RootSet().root_size),
    }
    settings = (own if table.file else filled("defense", table.name, own, RULES)) | shared
    is_usual = table.f == assumed_by(replace(table, f=None), spec.drawn)
    path = {"path": Path(str(spec.data.settings.get("path"))).name}
    return replace(
        spec,
        data=DataSpec(name=spec.data.name, file=spec.data.file, settings=spec.data.settings | path),
        defense=replace(table, settings=settings, scope=None, f=None if is_usual else table.f),
    )
