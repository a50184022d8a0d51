"""Checks submissions and builds bundles, in clean processes, because both run researchers' code.

Each call has a process of its own, and calls with plug-ins take their turns apart from the rest. So a
plug-in can neither change nor hold up a job that has none.
"""

import os
import re
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import chain
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from turncoat.bundle.bundle import (
    PREPARE_PATIENCE,
    build_bundle,
    bundle_problems,
    check_here,
    plugin_files,
    watching_files,
    with_encoding,
)
from turncoat.bundle.identity import shown
from turncoat.bundle.watching import COPIES, FIRST_OUTPUTS, UPLOADED, Watcher
from turncoat.faults.script import check_faults, reaches_other_runs
from turncoat.launch.sandboxes import knowing
from turncoat.ledger.trust.signing import secret_of_job
from turncoat.process.clean_process import CleanProcess, Crashed, watched
from turncoat.protocol.manifest import read_manifest
from turncoat.queue.errors import NotNow
from turncoat.queue.job import Job
from turncoat.queue.machine.authors_task import check_trial
from turncoat.queue.machine.places import NOBODY, Asker, Places
from turncoat.queue.snapshot import check_snapshot, leave_hubs_out
from turncoat.queue.submission import CHECKED_FILE, MAX_FILES, Trial, file_settings, unpack
from turncoat.results.files import BUNDLE
from turncoat.spec import PluginError, Spec, SpecError, spec_from_dict, spec_to_dict
from turncoat.spec.flaws import EDITION, as_of
from turncoat.spec.frozen.boundary import SCRATCH
from turncoat.spec.frozen.index import ADVICE, HUBS, Frozen, read_index
from turncoat.spec.frozen.pinned import SUBMITTED_FILE
from turncoat.spec.load import check_path
from turncoat.spec.shadowed import LOCAL_KEYS
from turncoat.system.sandbox import Sandbox
from turncoat.system.scratch import remove_tree, written_in
from turncoat.training.checked_task import CheckedTask
from turncoat.training.data.draws import turns_of
from turncoat.training.data.sources import fetch_examples

T = TypeVar("T")

EDITION_0_7 = 69
QUOTED_PATH = re.compile(rb"""(["'])(/[^\0\n]{0,4096}?)\1""")


class Checked(Struct, frozen=True):
    spec: Spec
    size: int  # parameters
    gradient_s: float
    plugins: bool
    machines: int | None  # if its owner chose how many
    examples: str = ""  # their hash, if they may come from outside the submission
    data_bytes: int = 0
    activation_bytes: int = 0  # of one gradient


class BundleBuilder:
    """Its calls block, and any thread may make them. `sandbox` is that for work in a folder, by edition."""

    def __init__(self, sandbox: Callable[[Path, int], Sandbox | None] = lambda *_: None) -> None:
        self._sandbox = sandbox
        self._places = {plugins: Places() for plugins in (False, True)}

    def check(self, package: Path, base: Path, asker: Asker = NOBODY) -> list[Checked]:
        """Unpack a submission into `base` and check each of its specs. Raises SpecError."""
        submission = unpack(package, base)
        submission.check_its_client()
        at_top = {name.split("/")[0] for name in (*submission.files, *(submission.folders or ()))}
        if len(submission.files) > MAX_FILES or at_top & {CHECKED_FILE, SUBMITTED_FILE}:
            raise SpecError(
                "files", f"accepts at most {MAX_FILES}, and none named {CHECKED_FILE} or {SUBMITTED_FILE}."
            )
        start = f"{UPLOADED}/"
        check_snapshot(
            {it.removeprefix(start): data for it, data in submission.files.items() if it.startswith(start)}
        )
        specs = [_spec_within(tables, base) for tables in submission.specs]
        plugins = [any(key == "file" for _, key in file_settings(spec_to_dict(spec))) for spec in specs]
        for spec in specs:
            fetch_examples(spec.data)
        sandbox, trials = _knowing(self._sandbox(base, EDITION), specs, base), submission.trials or []
        costs = self._call(asker, any(plugins), sandbox, check_all, specs, base, trials)
        return [
            Checked(spec, size, step_s, has_plugins, submission.machines or None, examples, *sizes)
            for (spec, size, step_s, *sizes, examples), has_plugins in zip(costs, plugins, strict=True)
        ]

    def prepare(self, job: Job, package: Path, scratch: Path, secret: bytes) -> Path:
        """Build a job's bundle somewhere in `scratch`, as the release that took the job would have.

        Its plug-ins' outputs are then in `SCRATCH` there, also if it fails.
        """
        if job.edition > EDITION:
            raise SpecError("", "A later release took this job. Upgrade every machine, and submit it again.")
        try:
            return self._prepare(job, package, scratch, secret)
        except (SpecError, PluginError) as error:
            if job.edition == EDITION:
                raise
            advice = "An earlier release took this job. Check its spec against this one, and submit it again."
            raise SpecError("", f"{str(error).rstrip()}\n{advice}") from error

    def _prepare(self, job: Job, package: Path, scratch: Path, secret: bytes) -> Path:
        base = scratch / "files"
        submission, at = unpack(package, base), int(job.id) - int(job.submission)
        spec = _as_submitted(submission.specs[at], base, job.edition)
        with _keeping_outputs(spec, base, scratch):
            return self._build(job, spec, submission.trial_of(at), at, base, secret)

    def _build(self, job: Job, spec: Spec, trial: Trial | None, at: int, base: Path, secret: bytes) -> Path:
        scratch = base.parent
        is_checked = (base / CHECKED_FILE).exists()
        whole = job.whole_by_default or spec.defense.name == "geometric_median"  # which was so in 0.2.0
        durable = False  # only the files that become new blobs are synced
        freezes = is_checked or (base / UPLOADED).exists()  # unless an earlier release took it
        options = whole, job.defaults_of_0_4, None, durable, job.edition, freezes
        bundle, own_secret = scratch / BUNDLE, secret_of_job(secret, job.run)
        fetch_examples(spec.data)
        sandbox, flaws = (
            _knowing(self._sandbox(scratch, job.edition), [spec], base),
            as_of(job.edition, spec).flaws,
        )
        self._call(
            NOBODY,
            job.plugins,
            sandbox,
            build_bundle,
            spec,
            base,
            bundle,
            job.run,
            own_secret,
            *options,
            flaws=flaws,
        )
        then = msgspec.json.decode((base / CHECKED_FILE).read_bytes())[at] if is_checked else ""
        if then and then != read_manifest(bundle)[0].examples:
            self._call(NOBODY, job.plugins, sandbox, check_examples, spec, base, bundle, then)
        if (spec.model.file or spec.loss.file) and trial:
            self._call(NOBODY, job.plugins, sandbox, check_trial, as_of(job.edition, spec), base, trial)
        # A manifest names its files by hash, and the nodes would hand over any job's.
        if job.plugins and (problem := next(bundle_problems(bundle, *read_manifest(bundle)), None)):
            raise PluginError(f"The job's files were changed as it was prepared: {problem}.")
        if plugin_files(spec) and not plugin_files(read_manifest(bundle)[0].spec):  # it would get no relay
            raise PluginError("The job's manifest was changed as it was prepared: it names no plug-in.")
        return bundle

    def _call(
        self,
        asker: Asker,
        plugins: bool,
        sandbox: Sandbox | None,
        function: Callable[..., T],
        *arguments: object,
        flaws: Collection[str] = (),
    ) -> T:
        with (
            self._places[plugins].take(asker) as is_in_the_way,
            CleanProcess(sandbox, is_in_the_way, flaws) as process,
        ):
            try:
                return process.call(function, *arguments)
            except (SpecError, PluginError, Crashed) as error:
                if sandbox and sandbox.hung:  # the job may only lack a file there
                    raise NotNow(f"{min(sandbox.hung)} does not answer on this machine: {error}") from error
                raise


@contextmanager
def _keeping_outputs(spec: Spec, base: Path, scratch: Path) -> Iterator[None]:
    """Those of trials count only if the block fails, since they may then tell why."""
    uploaded = read_index(base / UPLOADED) if spec.outputs else None
    frozen = Frozen(folder=uploaded.folder if uploaded else str(base.resolve()))
    frozen.outputs = [*map(frozen.place_of, spec.outputs)]
    try:
        yield
    except Exception:
        with suppress(OSError):  # which must not hide the cause
            remove_tree(scratch / FIRST_OUTPUTS)
            copies = [*base.glob(f"{COPIES}/*"), *scratch.glob(f"{SCRATCH}/*")]
            for copy in (each for each in copies if each.resolve().is_relative_to(scratch.resolve())):
                for name, file in frozen.outputs_among(written_in(copy)):
                    kept = scratch / FIRST_OUTPUTS / f"prepare-{copy.name}" / name
                    kept.parent.mkdir(parents=True, exist_ok=True)
                    Path(file).rename(kept)
        raise
    finally:
        remove_tree(scratch / SCRATCH)
        with suppress(FileNotFoundError):
            (scratch / FIRST_OUTPUTS).rename(scratch / SCRATCH)


def _knowing(sandbox: Sandbox | None, specs: list[Spec], base: Path) -> Sandbox | None:
    def named() -> Iterator[Path]:
        sources = (file.read_bytes() for file in base.rglob("*.py") if file.is_file())
        for text in chain([msgspec.json.encode([*map(spec_to_dict, specs)])], sources):
            yield from (Path(os.fsdecode(path)) for _, path in QUOTED_PATH.findall(text))

    return sandbox and knowing(sandbox, named())


def check_all(
    specs: list[Spec], base: Path, trials: Sequence[Trial] = ()
) -> list[tuple[Spec, int, float, int, int, str]]:
    """Runs in a clean process, and returns each spec's costs and the hash of its examples."""
    sources = {msgspec.json.encode(spec.data): spec for spec in specs}
    with watching_files(specs, base) as watcher, _with_authors_hubs(watcher):
        costs = _costs(specs, base)
        hashes = {source: _examples(spec, base) for source, spec in sources.items()}
    for trial in trials:
        if tried := [specs[at] for at in trial.specs if 0 <= at < len(specs)]:
            check_trial(tried[0], base, trial)
    return [(*cost, hashes[msgspec.json.encode(spec.data)]) for spec, cost in zip(specs, costs, strict=True)]


@contextmanager
def _with_authors_hubs(watcher: Watcher | None) -> Iterator[None]:
    """On this advice a client sends all that its own check reads."""
    lacking = SpecError(
        "files", f"the submission lacks what its plug-ins read from a hub. Add that {ADVICE}."
    )
    try:
        yield
    except (SpecError, PluginError) as error:
        if watcher and watcher.lacks_hubs() and ADVICE not in str(error):
            raise lacking from error
        raise
    if watcher and watcher.lacks_hubs():
        raise lacking


def _examples(spec: Spec, base: Path) -> str:
    from turncoat.training.prepare import hash_of_source  # loads PyTorch

    if not (spec.data.file or Path(str(spec.data.settings.get("path"))).is_absolute()):
        return ""
    with watched(PREPARE_PATIENCE):
        return shown(hash_of_source(spec, base))


def check_examples(spec: Spec, base: Path, bundle: Path, submitted: str) -> None:
    """Runs in a clean process. A data plug-in that never gives the same twice says nothing of any file."""
    with watching_files([spec], base):
        now = read_manifest(bundle)[0].examples or _examples(spec, base)
        if now != submitted and now == _examples(spec, base):
            raise SpecError("data", "gives other examples than when the job was submitted. Submit it again.")


def seen_in_checks(specs: list[Spec], base: Path) -> Frozen | None:
    """Runs in a clean process of a client, and returns what the plug-ins read and seek on its disk."""
    errors, tasks = list[str](), dict[bytes, CheckedTask]()
    with watching_files(specs, base, is_for_job=True) as watcher:
        if not watcher:
            return None
        kinds = {
            msgspec.json.encode(
                [s.model, s.data, s.loss, s.optimizer, s.worker, s.defense, s.attack, s.metric]
            ): s
            for s in specs
        }
        for spec in kinds.values():
            try:
                check_here(spec, base, tasks)
            except (SpecError, PluginError) as error:  # the cluster's check decides
                errors.append(str(error))
        watcher.forget_loaded()
    frozen = watcher.frozen
    frozen.is_checked = not any(ADVICE in each for each in errors)
    for read in frozen.seen.values():
        read[:] = [each for each in read if each.startswith(f"{HUBS}/") or Path(each).exists()]
    has_data_sets = any("/datasets--" in each for read in frozen.seen.values() for each in read)
    if errors or has_data_sets:  # whose library has a second cache
        leave_hubs_out(frozen)
    return frozen


def _costs(specs: list[Spec], base: Path) -> list[tuple[Spec, int, float, int, int]]:
    """Each spec with its encoding, its size, an input's time, and the bytes of data and activations."""
    from turncoat.training.cost import cost_of  # loads PyTorch

    costs, known, tasks = [], {}, dict[bytes, CheckedTask]()
    for spec in specs:
        try:
            check_faults(spec)
            if reaches_other_runs(spec):
                raise SpecError("fault", "on a shared cluster accepts only faults that harm no other job.")
            task = check_here(spec, base, tasks)
            size, data_bytes = task.size, task.data_bytes + task.fixed_bytes
            if (kind := msgspec.json.encode([spec.model, spec.data, spec.compute.device, size])) not in known:
                with watched(PREPARE_PATIENCE):
                    known[kind] = cost_of(spec, base, size, task.activation_bytes)
            input_s = known[kind].gradient_s * turns_of(
                spec.worker, spec.data.batch, task.examples // spec.workers
            )
            costs.append((with_encoding(spec, base), size, input_s, data_bytes, known[kind].activation_bytes))
        except SpecError as error:
            where = f" (in {spec.name!r})" if len(specs) > 1 else ""
            raise SpecError(error.field, error.message + where) from error
    return costs


def _without_filled_in_momentum(tables: dict[str, Any]) -> dict[str, Any]:
    """A job that has waited since 0.4.0 has every default, also a momentum never meant for a plug-in."""
    match tables.get("optimizer"):
        case {"momentum": float(0.0), **rest} if {"file", "name", "warmup", "worker_momentum"} <= rest.keys():
            return tables | {"optimizer": rest}
    return tables


def _as_submitted(tables: dict[str, Any], base: Path, edition: int) -> Spec:
    """Up to 0.7.0 a worker's plug-in was a `send`, and its settings could have the names of `LOCAL_KEYS`."""
    if edition > EDITION_0_7 or not (worker := tables.get("worker")):
        return _spec_within(tables, base)
    taken = {key for key in worker if key.lower() in LOCAL_KEYS}
    spec = _spec_within(tables | {"worker": {key: worker[key] for key in worker if key not in taken}}, base)
    settings = {key: worker[key] for key in worker if key in taken or key in spec.worker.settings}
    return replace(spec, worker=replace(spec.worker, local_optimizer="sgd", settings=settings))


def _spec_within(tables: dict[str, Any], base: Path) -> Spec:
    """A spec whose plug-ins all came with it."""
    base.mkdir(exist_ok=True)
    spec = spec_from_dict(_without_filled_in_momentum(tables), base)
    for table, key in file_settings(spec_to_dict(spec)):
        check_path(key, table[key])
        if table[key].startswith("~") or not (base / table[key]).resolve().is_relative_to(base.resolve()):
            raise SpecError(key, f"accepts only files of the submission, not {table[key]!r}.")
    return spec
