"""The manifest that a planned run would have had, so that a report puts it in the cell that lacks it.

What only preparing settles is taken from the stored runs that are most like it.
"""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from turncoat.bundle.planned import Planned
from turncoat.defenses.defense import DEFAULT_SCOPE, with_scope_to_store
from turncoat.defenses.tables import plugin_files_of, with_stage_files
from turncoat.lab.delays import with_delays_that_fit
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.statements import NOTHING
from turncoat.spec import Spec, SpecError
from turncoat.spec.flaws import as_of
from turncoat.spec.schema import DefenseSpec


def likely_manifest(planned: Planned, stored: Sequence[Manifest]) -> Manifest:
    spec = replace(planned.spec, defense=with_stage_files(planned.spec.defense, lambda _, file: file))
    spec = replace(spec, defense=_with_scope(spec, stored))
    if spec.data.among is None and (not stored or any(each.spec.data.among for each in stored)):
        spec = replace(spec, data=replace(spec.data, among="honest"))
    nothing = Manifest(
        run="", spec=spec, size=0, arithmetic=0, probe=NOTHING, model=NOTHING, public_keys=[], files={}
    )
    like = max(stored, key=lambda each: _likeness(each.spec, spec), default=nothing)
    spec = spec.with_exchange(precision=spec.exchange.precision or like.spec.exchange.precision)
    spec = spec.or_encoding(like.spec.exchange.encoding)
    if like.size and like.spec.exchange.precision:  # which earlier releases left out, as they did `every`
        with suppress(SpecError):
            spec = with_delays_that_fit(spec, like.size)
    spec = as_of(like.edition if planned.edition is None else planned.edition, spec) if stored else spec
    return replace(like, run="", spec=spec, files=like.files | planned.plugins, public_keys=[])


def _likeness(one: Spec, other: Spec) -> tuple[bool, ...]:
    sources = [(each.data.name, each.data.settings) for each in (one, other)]
    models = [(each.model.name, each.model.settings) for each in (one, other)]
    trials = [(each.data.batch, each.optimizer.worker_momentum, each.loss.name) for each in (one, other)]
    return (
        sources[0] == sources[1],
        models[0] == models[1],
        one.workers == other.workers,
        one.worker.name == other.worker.name,
        trials[0] == trials[1],
    )


def _with_scope(spec: Spec, stored: Sequence[Manifest]) -> DefenseSpec:
    """A report runs no plug-in, and a rule that stores no scope is the same under both."""
    table = spec.defense
    twins = (each.spec.defense for each in stored if _rule_of(each.spec.defense) == _rule_of(table))
    if table.scope or any(twin.scope is None for twin in twins):
        return table
    if not plugin_files_of(table):
        with suppress(SpecError):
            return with_scope_to_store(spec, Path())
    return replace(table, scope=DEFAULT_SCOPE)


def _rule_of(table: DefenseSpec) -> object:
    return table.name, with_stage_files(table, lambda _, file: Path(file).name).settings
