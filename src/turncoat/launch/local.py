"""`turncoat run`: begins or resumes a run in a folder, on a cluster made for it on this computer.

Everything that can be refused is refused before the folder is made. The bundle appears by one rename,
so a folder with a bundle is a run to resume, and one without holds nothing worth keeping.

Unless the machines are asked for, the last has the only host, and the three before it only a keeper each
(journal/one-host.md).
"""

import os
import secrets
import shutil
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, nullcontext, suppress
from functools import partial
from itertools import accumulate
from pathlib import Path

from msgspec.structs import replace

from turncoat.bundle.bundle import check_sources, check_spec, open_bundle, plugin_files, with_encoding
from turncoat.bundle.extending import check_extension, extend, prepare_to_extend, undone_if_it_fails
from turncoat.bundle.needs import check_folder, check_new_run, check_room, open_files
from turncoat.bundle.rot import refuse_rotten
from turncoat.faults.script import check_faults, scripts_machines
from turncoat.launch.launcher import FALSE_START_FILE, MACHINES_FOLDER, Cpus, Launcher, Watch
from turncoat.launch.reopening import give_momenta_back, take_end_back
from turncoat.launch.standby import standing_by
from turncoat.ledger.cluster import FILE_NAME as CLUSTER_FILE
from turncoat.ledger.cluster import (
    hosts_among,
    local_keepers,
    read_machines,
    write_local_cluster,
    write_machines,
)
from turncoat.ledger.local.moving import refresh_local_cluster
from turncoat.ledger.local.torn import StoppedCluster
from turncoat.ledger.quorum.member import check_etcd
from turncoat.ledger.quorum.wal import reserve_space
from turncoat.ledger.trust.keys import KEYS_FOLDER, TOKEN_FILE
from turncoat.ledger.trust.signing import drop_keys, keep_secret, passing_keys, signing_secret
from turncoat.process.clean_process import CleanProcess, despite_kills
from turncoat.protocol.lead import Status
from turncoat.protocol.manifest import FormatError
from turncoat.replay.branching import Fork, build_any_bundle, with_origin
from turncoat.replay.unprobed import refuse_other_bits
from turncoat.results.events import FILE_NAME as EVENTS_FILE
from turncoat.results.files import (
    BUNDLE,
    METRICS_FILE,
    STATUS_FILE,
    STEPS_FILE,
    SUMMARY_FILE,
    StepLine,
    Summary,
    read_metrics,
    read_summary,
    write_status,
)
from turncoat.spec import Spec, SpecError
from turncoat.spec.frozen.boundary import tidy_up
from turncoat.system.claims import Claims
from turncoat.system.files import FolderBusy, lock_folder, make_folder, salvage_lines, write_atomically
from turncoat.system.processes import PROCESSES_FILE, raise_open_files_limit
from turncoat.system.room import usable_cores

DEFAULT_MACHINES = 4
MAX_MACHINES = 64
OUR_NAMES = (BUNDLE, CLUSTER_FILE, KEYS_FOLDER, MACHINES_FOLDER, STATUS_FILE, EVENTS_FILE, PROCESSES_FILE)


def run(
    spec: Spec,
    base: Path,
    out: Path,
    machines: int | None = None,
    cores: Sequence[int] = (),
    watch: Watch = lambda status, progress: None,
    fork: Fork | None = None,
) -> Summary:
    """Run, resume or extend the experiment in `out`, whose files lie relative to `base`.

    `cores` gives each machine that many processors of its own. `watch` is called many times a second,
    and stops the run by returning True. Ctrl-C stops it too, and is then passed on.
    """
    out = out.resolve()
    cpus = _share_cpus(cores, machines)
    machines = len(cpus) or machines
    check_folder(out)
    spec = with_origin(spec, base, fork, out)

    def begin_or_resume() -> Summary:
        if (out / BUNDLE).exists():
            return _resume(spec, base, out, machines, cpus, watch)
        sizes = (DEFAULT_MACHINES, _default_hosts(spec)) if machines is None else (machines, machines)
        return _begin(spec, base, out, *sizes, cpus, watch, fork)

    try:
        return begin_or_resume() if plugin_files(spec) else despite_kills(begin_or_resume)
    finally:
        tidy_up(out)


def _default_hosts(spec: Spec) -> int:
    needs_several = scripts_machines(spec) or open_files(spec, 1) > raise_open_files_limit()
    return DEFAULT_MACHINES if needs_several else 1


def _begin(
    spec: Spec, base: Path, out: Path, machines: int, hosts: int, cpus: Cpus, watch: Watch, fork: Fork | None
) -> Summary:
    _check_new(spec, out, machines)
    chain_state = standing_by(spec.flaws) if hosts < machines else nullcontext()
    with CleanProcess(flaws=spec.flaws) as preparer, chain_state as standby:
        size, _, _, saved, *_ = check_spec(spec, base, preparer)
        check = partial(
            check_room,
            size=size,
            machines=hosts,
            folder=out,
            keepers_apart=machines - hosts,
            activation_bytes=saved,
        )
        check_new_run(check, spec, size, partial(preparer.call, with_encoding, spec, base))
        check_etcd(local_keepers(machines))
        make_folder(out)
        with lock_folder(out):
            if (out / BUNDLE).exists():
                raise FolderBusy(f"Another turncoat command has just begun a run in {out}.")
            try:
                _write_cluster(out, machines, hosts, cpus)
                run_id = secrets.token_hex(8)
                secret = keep_secret(run_id)
                # Its keepers start while the bundle is prepared.
                with (
                    passing_keys(out),
                    _keeping_room(out, spec.steps),
                    Launcher(out, cpus, standby) as launcher,
                ):
                    preparer.call(
                        build_any_bundle, spec, base, out / BUNDLE, run_id, secret, fork and fork.run
                    )
                    preparer.kill()
                    return launcher.run(watch)
            finally:
                if not (out / BUNDLE).exists():
                    _remove_false_start(out)


def _resume(spec: Spec, base: Path, out: Path, machines: int | None, cpus: Cpus, watch: Watch) -> Summary:
    with lock_folder(out), undone_if_it_fails(out):
        manifest = open_bundle(spec, base, out / BUNDLE)
        assert manifest is not None
        if not (out / CLUSTER_FILE).exists():
            raise SpecError("--out", f"{out} holds a simulated or fetched run, which `run` cannot resume.")
        more_steps = spec.steps - manifest.spec.steps
        summary = None if more_steps else _final_summary(out, spec.steps)
        if not summary:
            refuse_rotten(out / BUNDLE, manifest)
        check_sources(spec, base, out / BUNDLE)
        if summary:
            with suppress(OSError):  # these only tidy up, and the folder may be read-only
                drop_keys(out, manifest)
                write_status(out, summary.state, summary.steps, summary.reason)
            return summary
        drop_keys(out, manifest)
        if more_steps:
            check_extension(out, manifest.spec)
        listed = read_machines(out / CLUSTER_FILE)
        had, hosts = len(listed), len(hosts_among(listed))
        if machines is not None and hosts < had:
            raise SpecError(
                "--machines", f"the run in {out} began without it or --cores, and resumes only so."
            )
        if machines not in (None, had):
            raise SpecError(
                "--machines", f"the run in {out} has {had} machines, and resumes only with those."
            )
        check_etcd(local_keepers(had), out.glob("machines/*"))
        signing_secret(out, manifest)  # refuses a run whose keys are elsewhere
        _check_not_torn(out, manifest.run)
        refuse_other_bits(out, manifest)
        if more_steps:
            prepare_to_extend(out)
        rest = replace(manifest.spec, steps=more_steps or 1)
        check_room(rest, manifest.size, hosts, out if more_steps else None, had - hosts)
        chain_state = standing_by(manifest.spec.flaws) if hosts < had else nullcontext()
        with chain_state as standby, passing_keys(out), closing(Claims()) as claims:
            refresh_local_cluster(out / CLUSTER_FILE, claims)
            if more_steps:
                give_momenta_back(out, manifest)
                take_end_back(out, cpus, manifest)
                extend(out, spec.steps)
            with _keeping_room(out, spec.steps), Launcher(out, cpus, standby) as launcher:
                return launcher.run(watch)


@contextmanager
def _keeping_room(out: Path, steps: int) -> Iterator[None]:
    """The keepers of a run that has not ended must start again, even if the disk has filled by then."""
    try:
        yield
    finally:
        with suppress(OSError):
            for folder in () if _final_summary(out, steps) else out.glob(f"{MACHINES_FOLDER}/*/etcd"):
                reserve_space(folder)


def _check_not_torn(out: Path, run_id: str) -> None:
    stopped, lines = StoppedCluster(out / CLUSTER_FILE), salvage_lines(out / STEPS_FILE, StepLine)
    announced = {line.step: line.record_hash for line in lines[-1:]}
    if problem := stopped.why_rolled_back(run_id, announced) or stopped.why_hollow(run_id):
        raise SpecError(
            "--out",
            f"{out} was copied while it ran, or has lost files: {problem}. Nothing was changed. Resume a "
            "copy that was made while it was stopped, or go on in a new folder with `run --from DIR@STEP`.",
        )


def _share_cpus(cores: Sequence[int], machines: int | None) -> list[list[int]]:
    usable = sorted(os.sched_getaffinity(0))
    if cores and machines not in (None, len(cores)):
        raise SpecError("--cores", f"accepts one number for each of the {machines} machines.")
    if cores and (min(cores) < 1 or sum(cores) > len(usable)):
        raise SpecError("--cores", f"accepts numbers from 1 that add up to at most {len(usable)}.")
    return [usable[end - count : end] for count, end in zip(cores, accumulate(cores), strict=True)]


def _check_new(spec: Spec, out: Path, machines: int) -> None:
    most = min(MAX_MACHINES, spec.workers)
    if not 1 <= machines <= most:
        raise SpecError("--machines", f"accepts 1 to {most} with {spec.workers} workers, not {machines}.")
    if not _is_false_start(out):
        for name in (*OUR_NAMES, STEPS_FILE, METRICS_FILE, SUMMARY_FILE):
            if (out / name).exists():
                raise SpecError("--out", f"{out} holds {name} and no run. Name a new or empty folder.")
    check_faults(spec, machines, range(local_keepers(machines)))


def _final_summary(out: Path, steps: int) -> Summary | None:
    """The summary of a run that is over, and of which every step has been measured."""
    with suppress(FileNotFoundError, FormatError):
        summary = read_summary(out)
        is_short = summary.state == "finished" and summary.steps < steps  # as releases up to 0.4.0 could say
        if Status(summary.state).ended and not is_short and len(read_metrics(out)) == summary.steps:
            return summary
    return None


def _write_cluster(out: Path, machines: int, hosts: int, cpus: Cpus) -> None:
    _remove_false_start(out)
    write_atomically(out / FALSE_START_FILE, b"")
    path = write_local_cluster(out, machines)
    if hosts < machines:
        *keepers, last = read_machines(path)
        write_machines(
            path, [*(replace(k, host=False) for k in keepers), replace(last, cores=usable_cores())]
        )
    elif cpus:
        sized = zip(read_machines(path), cpus, strict=True)
        write_machines(path, [replace(machine, cores=len(own)) for machine, own in sized])


def _is_false_start(out: Path) -> bool:
    """Its mark may be old, and a shared cluster may have taken the folder since."""
    is_lasting = (out / TOKEN_FILE).exists() or any(out.glob(f"{MACHINES_FOLDER}/*/node"))
    return (out / FALSE_START_FILE).exists() and not is_lasting


def _remove_false_start(out: Path) -> None:
    """Delete what a launcher made that never got as far as a bundle, and so as a step."""
    if _is_false_start(out):
        for path in (out / name for name in (*OUR_NAMES, FALSE_START_FILE)):
            if path.is_dir():
                shutil.rmtree(path)
            path.unlink(missing_ok=True)
