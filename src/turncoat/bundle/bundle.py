"""A run's bundle: everything that its steps are a function of, fixed before the first.

The manifest names every other file by hash, and the same spec, run id and secret give the same bytes
on any machine with the same arithmetic, but for the manifest's word on where it was made. The bundle is
built beside its place and renamed into it.
"""

import os
import shutil
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager
from pathlib import Path, PurePosixPath
from typing import TYPE_CHECKING, TypeVar

from blake3 import blake3
from msgspec.structs import replace

from turncoat.bundle.changes import LIBRARY, VARIABLE, Changes
from turncoat.bundle.disk import with_storage_of, with_storage_that_fits
from turncoat.bundle.identity import (
    details_of,
    differences,
    experiment_of,
    meaning_of,
    mended_since_0_6,
    shown,
)
from turncoat.bundle.loaded import is_shadow_used, shadow_of_checks
from turncoat.bundle.rot import refuse_rotten
from turncoat.bundle.survey import carried_paths
from turncoat.bundle.unequal import remarks_on_weights, spread_of
from turncoat.bundle.watching import Watcher, watching
from turncoat.defenses import make_defense, plugin_files_of
from turncoat.defenses.defense import DEFAULT_SCOPE, with_scope_to_store
from turncoat.defenses.tables import with_stage_files
from turncoat.exchange.choice import may_use_sums
from turncoat.faults.script import vet_faults
from turncoat.lab.adversary import make_lab
from turncoat.lab.delays import check_delays, check_exact_delays, with_delays_that_fit
from turncoat.lab.roster import Roster
from turncoat.process.clean_process import CleanProcess, busy_with, run_apart, watched
from turncoat.protocol.manifest import (
    EXTENSIONS_FILE,
    FILE_NAME,
    Manifest,
    flaws_in,
    read_manifest,
)
from turncoat.protocol.statements import Signer, hash_of, key_seed
from turncoat.results.files import TAKEN_NAMES
from turncoat.spec import PluginError, Spec, SpecError
from turncoat.spec.flaws import EDITION, as_of
from turncoat.spec.frozen.boundary import PLUGINS
from turncoat.spec.frozen.index import FOLDER, read_index
from turncoat.spec.frozen.pinned import pin_as_submitted
from turncoat.spec.layout import WEIGHTED_MEANS, layout_of, shares_slices, stripes_for
from turncoat.spec.schema import (
    DECLARED,
    MAX_ROWS,
    TASK_TABLES,
    AttackSpec,
    DataSpec,
    DefenseSpec,
    LossSpec,
    MetricSpec,
    ModelSpec,
    OptimizerSpec,
    WorkerSpec,
)
from turncoat.spec.seeds import derive
from turncoat.spec.task import task_of
from turncoat.system import sandbox
from turncoat.system.files import PARTIAL_SUFFIX, make_folder, sync
from turncoat.training.arithmetic import VERSION, made_with
from turncoat.training.checked_task import CheckedTask
from turncoat.training.data.one_copy import note_copy
from turncoat.training.forked import in_fork
from turncoat.training.local_steps import vet_local_training
from turncoat.training.probes import parts_to_probe, probe_parts
from turncoat.training.state import initial_state, make_optimizer
from turncoat.training.stored import TRAINING_SET, BranchStart, Form, read_description
from turncoat.training.trial import Trials

if TYPE_CHECKING:
    from turncoat.training.prepare import TaskInfo

Pluggable = TypeVar(
    "Pluggable", ModelSpec, DataSpec, LossSpec, OptimizerSpec, WorkerSpec, DefenseSpec, AttackSpec, MetricSpec
)

AUDIT_KEY_BYTES = 16
PREPARE_PATIENCE = 10  # times the hang limit, since a data set may have to be fetched


def watching_files(
    specs: Sequence[Spec], base: Path, is_for_job: bool = False
) -> AbstractContextManager[Watcher | None]:
    """For a block that tries the plug-ins where they lie."""
    paths = {base / file: file for spec in specs for file in plugin_files(spec).values()}
    return watching(base, paths, specs, (), is_for_job, carried_paths(specs) * is_for_job)


def check_settings(spec: Spec, base: Path) -> None:
    """The quick checks: all but the model's and the data's."""
    vet_faults(spec)
    with watching_files([spec], base):
        vet_local_training(spec)
        make_optimizer(spec).vet()
        Roster(spec, base).vet()
        may_use_sums(spec, make_defense(spec, base), lab := make_lab(spec, base))
    if spec.workers > MAX_ROWS and (lab.needs_stripes or not shares_slices(spec.defense)):
        defenses = f"{', '.join(WEIGHTED_MEANS)}, on whole vectors and with no first stage"
        reason = f"More need one of the defenses {defenses}, and attacks that read no single input"
        raise SpecError("workers", f"accepts at most {MAX_ROWS:,} here. {reason}.")


def check_spec(spec: Spec, base: Path, process: CleanProcess | None = None) -> CheckedTask:
    """Refuse a spec that cannot run.

    Building its bundle in the same `process` saves loading PyTorch twice.
    """
    return (process.call if process else run_apart)(check_here, spec, base)


def check_here(spec: Spec, base: Path, tasks: dict[bytes, CheckedTask] | None = None) -> CheckedTask:
    """`check_spec`, for a process that is clean already. Specs that share `tasks` have each tried once."""
    tasks = {} if tasks is None else tasks
    with watching_files([spec], base) as watcher:
        with watched():
            check_settings(spec, base)
        if (task := task_of(spec, with_steps=True)) not in tasks:
            tasks[task] = _check_task(spec, base, watcher)
        check_with_task_here(spec, base, *tasks[task][:2])
    return tasks[task]


def check_task_here(spec: Spec, base: Path) -> CheckedTask:
    """The slow checks, the model's and the data's, for a process that is clean already."""
    with watching_files([spec], base) as watcher:
        return _check_task(spec, base, watcher)


def _check_task(spec: Spec, base: Path, watcher: Watcher | None) -> CheckedTask:
    with watched(PREPARE_PATIENCE), busy_with("checking the data and the model"):
        from turncoat.bundle.trials import trials_of  # loads PyTorch
        from turncoat.training.prepare import check_task

        task = check_task(spec, base, TAKEN_NAMES, trials := trials_of(spec, base, watcher))
        files_bytes = max(watcher.needed_bytes() if watcher else 0, trials.files_bytes if trials else 0)
        return task._replace(files_bytes=files_bytes)


def check_with_task_here(spec: Spec, base: Path, size: int, form: Form) -> None:
    """The checks that need to know the model's size or the data, for a process that is clean already."""
    with watched(PREPARE_PATIENCE), watching_files([spec], base):
        from turncoat.bundle.names import check_names  # loads PyTorch

        check_names(spec, base)
        Roster(spec, base).check_backdoors(form)
        check_delays(spec, size)
        make_defense(replace(spec, defense=with_scope_to_store(spec, base)), base).vet(spec.drawn, size)


def with_encoding(spec: Spec, base: Path) -> Spec:
    """A checked spec with the encoding that its bundle will have, for a process that is clean already."""
    with watched(PREPARE_PATIENCE), watching_files([spec], base) as watcher:
        from turncoat.bundle.trials import trials_of  # loads PyTorch
        from turncoat.training.prepare import encoding_of

        return spec.or_encoding(encoding_of(spec, base, trials_of(spec, base, watcher)))


def open_bundle(
    spec: Spec, base: Path, folder: Path, hashes: dict[str, bytes] | None = None
) -> Manifest | None:
    """The manifest in `folder`, if there is one. Raises SpecError if it is another experiment's.

    A spec that only has more steps is the same experiment, to be extended.
    `hashes` stand for its plug-ins' files, where those are not at hand.
    """
    if not folder.exists():
        return None
    manifest, _ = read_manifest(folder)
    index = (name for name in manifest.files if name.startswith(f"{FOLDER}/") and name.endswith(".json"))
    refuse_rotten(folder, manifest, names=tuple(index))
    spec = replace(spec, steps=min(spec.steps, manifest.spec.steps))
    if not (frozen := read_index(folder / FOLDER)) or frozen.env is None:  # they bear on no step of this run
        spec = replace(spec, **{key: getattr(manifest.spec, key) for key in DECLARED})
    stored_scope, scope = manifest.spec.defense.scope, spec.defense.scope
    if stored_scope and not scope:
        spec = replace(spec, defense=replace(spec.defense, scope=DEFAULT_SCOPE))
    elif scope and not stored_scope and scope == make_defense(manifest.spec, folder).scope:
        spec = replace(spec, defense=replace(spec.defense, scope=None))
    if spec.audit.key is None:
        spec = with_audit_key(spec, manifest.spec.audit.key)
    if (spec.data.among, manifest.spec.data.among) in ((None, "honest"), ("all", None)):
        spec = replace(spec, data=replace(spec.data, among=manifest.spec.data.among))
    if spec.exchange.precision in (None, manifest.spec.exchange.precision or "exact"):
        spec = spec.with_exchange(precision=manifest.spec.exchange.precision)
    spec = spec.or_encoding(manifest.spec.exchange.encoding)
    if not manifest.edition and spec.optimizer.file:  # its release took a momentum of 0 for none
        settings = {key: value for key, value in spec.optimizer.settings.items() if key != "momentum"}
        spec = replace(spec, optimizer=replace(spec.optimizer, settings=settings))
    spec = with_storage_of(spec, manifest.spec.storage)
    if with_delays_that_fit(manifest.spec, manifest.size) == manifest.spec:
        spec = with_delays_that_fit(spec, manifest.size, manifest.spec)
    advice = "To resume it, give the same spec. For a new experiment, name another folder."
    for field, stored, given in differences(manifest.spec, folder, _bundled(spec)):
        if field in {f"{where}.name" for where in plugin_files(spec).keys() & plugin_files(manifest.spec)}:
            continue  # a plug-in is known by its code
        if field == "data.path" and _data_place(spec, base) == _data_place(manifest.spec, base):
            continue
        raise SpecError(field, f"is {given}, but the run in {folder.parent} has {stored}. {advice}")
    for where, file in plugin_files(spec).items():
        if (_hash_file(base / file) if hashes is None else hashes.get(file)) != manifest.files.get(
            _place(where, file)
        ):
            raise SpecError(f"{where}.file", f"has changed since the run in {folder.parent} began. {advice}")
    return manifest


def _data_place(spec: Spec, base: Path) -> object:
    path = spec.data.settings.get("path")
    return os.path.realpath(base / Path(path).expanduser()) if isinstance(path, str) else repr(path)


def check_sources(spec: Spec, base: Path, folder: Path) -> None:
    """Refuse to go on with the run whose bundle is `folder`, if the spec's files now give another task."""
    if spec.data.file or spec.model.file or _may_choose_anew(spec, read_manifest(folder)[0]):
        run_apart(check_sources_here, spec, base, folder, flaws=flaws_in(folder))
    else:
        check_sources_here(spec, base, folder)


def check_sources_here(spec: Spec, base: Path, folder: Path) -> None:
    from turncoat.training.unchanged import data_has_changed, model_has_changed

    manifest, _ = read_manifest(folder)
    spec = replace(spec, flaws=manifest.spec.flaws)
    since = f"than when the run in {folder.parent} began. For a new experiment, name another folder."
    with watched(PREPARE_PATIENCE), busy_with("comparing the data and the model with the run's"):
        with watching(base, {base / file: file for file in filter(None, [spec.data.file])}, ()):
            if data_has_changed(spec, base, folder):
                advice = "To go on with the data that the run holds, restore the file or move it away."
                field = "data.file" if spec.data.file else "data.path"
                raise SpecError(field, f"has changed: it gives other examples {since} {advice}")
        if changed := Changes(manifest.spec, folder, spec, base).first():
            if changed.startswith(LIBRARY):
                raise SpecError(changed, f"is missing, so a plug-in finds other code {since} Or install it.")
            undo = "unset it" if changed.startswith(VARIABLE) else "move it away"
            advice = f"Or restore it, or {undo} if it is new."
            raise SpecError(changed, f"is read by a plug-in, and has other contents {since} {advice}")
        if model_has_changed(spec, folder):
            raise SpecError("model.file", f"builds another initial model {since}")
    if _may_choose_anew(spec, manifest):
        chosen = with_encoding(spec, base).exchange.encoding
        if chosen != manifest.spec.exchange.encoding:
            raise SpecError("exchange.encoding", f'"auto" takes {chosen!r}, which is another {since}')


def _may_choose_anew(spec: Spec, stored: Manifest) -> bool:
    """Whether "auto" has taken the place of a named encoding. Up to 0.5.0 the default was int8."""
    if spec.exchange.encoding != "auto" or stored.spec.origin:
        return False
    if stored.spec.exchange.encoding != "int8":
        return "exchange.encoding" not in stored.conventions
    return stored.names_encoding or bool(spec.worker.file and "term_sums" not in stored.spec.flaws)


def build_bundle(
    spec: Spec,
    base: Path,
    folder: Path,
    run_id: str,
    secret: bytes,
    whole_by_default: bool = True,
    defaults_of_0_4: bool = True,
    start: BranchStart | None = None,
    durable: bool = True,
    edition: int = EDITION,
    freezes: bool = True,
    is_loaded_next: bool = False,
) -> Manifest:
    """Write a checked spec's bundle, in a clean process.

    The defaults, the edition and `freezes` are for jobs of earlier releases. If its model `is_loaded_next`,
    the caller finds out whether that gives the probe from the frozen files.
    """
    unset, names_encoding = start.unset_keys if start else (), spec.exchange.encoding != "auto"
    if defaults_of_0_4 and spec.audit.key is None:
        spec = with_audit_key(spec, derive(secret, "audit key", run_id)[:AUDIT_KEY_BYTES].hex())
    if defaults_of_0_4 and spec.data.among is None and "data.among" not in unset:
        spec = replace(spec, data=replace(spec.data, among="honest"))
    is_before_0_6 = "term_sums" in as_of(edition, replace(spec, flaws=[])).flaws
    if defaults_of_0_4 and spec.exchange.precision is None:
        spec = spec.with_exchange(precision=start.spec.exchange.precision if start else "grid")
    spec = spec.or_encoding("int8") if is_before_0_6 else spec
    draft = folder.with_name(f".{folder.name}{PARTIAL_SUFFIX}")
    shutil.rmtree(draft, ignore_errors=True)
    make_folder(draft)
    try:
        with watched(PREPARE_PATIENCE), busy_with("storing the data and the model, and probing the gradient"):
            files = {_place(where, file): file for where, file in plugin_files(spec).items()}
            spec = _copy_plugins(draft, given := spec, base)
            pin_as_submitted(base, draft)
            paths = {draft / name: file for name, file in files.items() if freezes}
            with watching(base, paths, [given], [start.bundle] if start else []) as watcher:
                if whole_by_default and "defense.scope" not in unset:
                    spec = replace(spec, defense=with_scope_to_store(spec, draft))
                from turncoat.bundle.trials import trials_of  # loads PyTorch

                trials = trials_of(as_of(edition, given), base, watcher)
                spec = _able_to_begin(as_of(edition, spec))
                spec, task = _fill(draft, spec, base, start, not defaults_of_0_4, trials)
                if watcher and (of_steps := {name: files[name] for name in files if name != spec.data.file}):
                    watcher.learn()
                    watcher.freeze(draft, of_steps, given)
                if watcher:
                    watcher.keep_written(draft, files)
            if task.examples != task.stored_examples and sandbox.MARK not in os.environ:
                from turncoat.training.prepare import with_settled_source

                has_written = is_shadow_used()
                shadow_of_checks.cache_clear()  # so that it finds what the run's own call has left
                with watching_files([given], base):
                    task = with_settled_source(replace(spec, data=given.data), base, task, has_written)
            if spec.has_own_gradient and (task.device or not is_loaded_next):
                _try_frozen(draft, task.probe)
            if task.device:
                from turncoat.training.prepare import move_to_device

                task = move_to_device(draft, task)
            manifest = _write_manifest(draft, spec, task, run_id, secret, start, names_encoding)
        for path in [*draft.rglob("*"), draft] if durable else ():
            sync(path)
        draft.rename(folder)
    finally:
        shutil.rmtree(draft, ignore_errors=True)
    note_copy(folder / TRAINING_SET, manifest.files[TRAINING_SET])
    sync(folder.parent)
    return manifest


def _able_to_begin(spec: Spec) -> Spec:
    """Without the flaw that changes only last bits, and by which a host and its owners would disagree."""
    return replace(spec, flaws=[flaw for flaw in spec.flaws if flaw != "slices_at_hand"])


def with_audit_key(spec: Spec, key: str | None) -> Spec:
    return replace(spec, audit=replace(spec.audit, key=key))


def bundle_problems(
    folder: Path, manifest: Manifest, genesis: bytes, is_hosts: bool = False
) -> Iterator[str]:
    """Release 0.5.0 left the manifest out of a host's copy, if the run has an attack plug-in."""
    found, expected = _hash_files(folder), manifest.files | {FILE_NAME: genesis}
    if is_hosts and manifest.spec.has_own_attack:
        found.setdefault(FILE_NAME, genesis)
    for name in sorted((found.keys() | expected.keys()) - {EXTENSIONS_FILE}):
        if name not in expected:
            yield f"{name} does not belong in the bundle"
        elif found.get(name) != expected[name]:
            yield f"the bundle's {name} is {'changed' if name in found else 'missing'}"


def _copy_plugins(folder: Path, given: Spec, base: Path) -> Spec:
    for where, file in plugin_files(given).items():
        copy = folder / _place(where, file)
        copy.parent.mkdir(parents=True)
        shutil.copyfile(base / file, copy)
    return _bundled(given)


def _fill(
    folder: Path, spec: Spec, base: Path, start: BranchStart | None, before_0_4: bool, trials: Trials | None
) -> tuple[Spec, "TaskInfo"]:
    from turncoat.training.prepare import prepare_task, refuse_read_statistics  # loads PyTorch

    roster = Roster(spec, folder)
    task = prepare_task(spec, folder, roster.poison, base, roster.sharers, start, before_0_4, trials)
    description = read_description(folder)
    spec = spec.or_encoding(description.encoding)
    roster.check_backdoors(description.form, description.handling.ignored_class)
    roster.try_trigger(*task.some_tests)
    if roster.attackers and "doubted_statistics" not in spec.flaws:
        refuse_read_statistics(spec, folder)
    spec = with_storage_that_fits(spec, task.size)
    if before_0_4:
        check_exact_delays(spec, task.size)
    else:
        make_defense(spec, folder).vet(spec.drawn, task.size)
    return with_delays_that_fit(spec, task.size), task


def _write_manifest(
    folder: Path,
    spec: Spec,
    task: "TaskInfo",
    run_id: str,
    secret: bytes,
    start: BranchStart | None,
    names_encoding: bool,
) -> Manifest:
    root_size, roster = (defense := make_defense(spec, folder)).root_size, Roster(spec, folder)
    remarks = (
        task.remarks
        | remarks_on_weights(spec, folder)
        | defense.remarks(spec.drawn, layout_of(spec, task.size))
    )
    manifest = Manifest(
        run=run_id,
        spec=spec,
        size=task.size,
        statistics=read_description(folder).statistics,
        norms=read_description(folder).norms,
        arithmetic=1 if "term_sums" in spec.flaws else VERSION,
        probe=task.probe,
        model=hash_of(initial_state(spec, folder)[1]),
        public_keys=[Signer(key_seed(secret, run_id, worker)).public for worker in range(spec.workers)],
        files=_hash_files(folder),
        conventions=roster.conventions | remarks,
        made_with=made_with(read_description(folder).gpu),
        most_stripes=stripes_for(spec.workers),
        edition=EDITION,
        trunk=experiment_of(read_manifest(start.bundle)[0], start.bundle) if start else "",
        trunk_meaning=meaning_of(read_manifest(start.bundle)[0], start.bundle) if start else "",
        trunk_details=details_of(read_manifest(start.bundle)[0], start.bundle) if start else "",
        trunk_mended=mended_since_0_6(read_manifest(start.bundle)[0], start.bundle) if start else [],
        trunk_seeds=list(read_manifest(start.bundle)[0].seeds) if start else [],
        examples=shown(task.examples),
        names_encoding=names_encoding,
        spread=spread_of(spec, folder),
        columns=task.columns,
        planters=roster.planters(*task.some_tests),
        probes=probe_parts(parts_to_probe(plugins_of_steps(spec, folder), root_size), folder, root_size),
    )
    (folder / FILE_NAME).write_bytes(manifest.encode())
    return manifest


def _try_frozen(folder: Path, probe: bytes) -> None:
    """As a machine will, which has none of the researcher's files, and runs their top level anew."""
    from turncoat.training.task import WAVERS, Task  # loads PyTorch

    if in_fork(lambda: Task(folder).probe(), bytes) != probe:
        raise PluginError(WAVERS)


def plugin_files(spec: Spec) -> dict[str, str]:
    """The plug-in files, by the table that names each."""
    files = {name: getattr(spec, name).file for name in TASK_TABLES} | plugin_files_of(spec.defense)
    files |= {f"attack.{index}": table.file for index, table in enumerate(spec.attack)}
    files |= {f"metric.{index}": table.file for index, table in enumerate(spec.metric)}
    return {where: file for where, file in files.items() if file}


def plugins_of_steps(spec: Spec, bundle: Path) -> list[Path]:
    """Those whose bits a step depends on."""
    files = plugin_files(spec)
    return [bundle / files[where] for where in files if where.partition(".")[0] not in ("data", "metric")]


def _place(where: str, file: str) -> str:
    return f"{PLUGINS}/{where}/{PurePosixPath(file).name}"


def _bundled(spec: Spec) -> Spec:
    """The spec with its plug-ins' places in the bundle."""

    def moved(where: str, table: Pluggable) -> Pluggable:
        return replace(table, file=_place(where, table.file)) if table.file else table

    return replace(
        spec,
        model=moved("model", spec.model),
        data=moved("data", spec.data),
        loss=moved("loss", spec.loss),
        optimizer=moved("optimizer", spec.optimizer),
        worker=moved("worker", spec.worker),
        defense=moved("defense", with_stage_files(spec.defense, _place)),
        attack=[moved(f"attack.{index}", table) for index, table in enumerate(spec.attack)],
        metric=[moved(f"metric.{index}", table) for index, table in enumerate(spec.metric)],
    )


def _hash_file(path: Path) -> bytes:
    return blake3().update_mmap(path).digest()


def _hash_files(folder: Path) -> dict[str, bytes]:
    files = (path for path in sorted(folder.rglob("*")) if not path.is_dir())
    return {path.relative_to(folder).as_posix(): _hash_file(path) for path in files}
