"""`turncoat bench`: a real run, timed from its commits, beside bare gradients for the same workers.

The run is given spare steps. After a warm-up, processor time is read at both ends of the timed steps.
Memory is read after them, while the run still goes, because reading it slows every process. Then the
run is stopped and the baseline has the computer to itself.
"""

import os
import statistics
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil
from msgspec import Struct

from turncoat.bench.baseline import time_bare_gradients
from turncoat.bench.roofline import time_stages, time_sync
from turncoat.host.health.phases import FILE_NAME as PHASES_FILE
from turncoat.host.health.phases import PHASES
from turncoat.launch import local
from turncoat.launch.launcher import Watch
from turncoat.ledger.cluster import FILE_NAME as CLUSTER_FILE
from turncoat.ledger.cluster import hosts_among, read_machines
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.lead import Status
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.record import decode_record
from turncoat.results.files import BUNDLE, Progress, read_steps
from turncoat.spec import Spec, SpecError
from turncoat.system.files import salvage_lines
from turncoat.system.processes import read_processes

WARM_UP_STEPS = 10
SPARE_STEPS = 500
GIVE_UP_S = 60.0  # of one stall

HEADLINE: dict[str, Any] = {
    "name": "headline",
    "seed": 1,
    "workers": 512,
    "steps": 200,
    "model": {"name": "mlp", "hidden": [1024, 1024, 128]},
    "optimizer": {"rate": 0.3, "warmup": 20},
    "defense": {"name": "centered_clip", "iterations": 1},
    "audit": {"expel": False},
    "attack": [{"name": "alie", "share": 0.25}],
}


class NotTimed(Exception):
    """The run ended or stalled before the last of the timed steps."""


class Figures(Struct, frozen=True, kw_only=True):
    workers: int
    parameters: int
    machines: int
    hosts: int
    cores: int
    steps: int  # timed
    first_commit_s: float
    steps_per_s: float
    median_step_ms: float
    p99_step_ms: float
    bare_step_ms: float  # the median of their fastest stretch
    ratio_to_bare: float  # of the medians
    phase_ms: dict[str, float]  # the median over steps and hosts
    roofline_ms: dict[str, float]  # each stage by itself, on all cores
    floor_ms: float  # their sum
    ratio_to_floor: float  # of the median
    sync_ms: float
    cpu_ms_per_input: float
    cpu_ms_per_step: dict[str, float]  # by role
    leader_share_of_core: float
    bytes_per_step: int  # sent from host to host
    memory_bytes: int  # proportional set size, over all processes
    honest_included: float | None
    attackers_included: float | None
    slices_by_owners: float | None
    audits_by_peers: float | None


class PhaseLine(Struct):
    step: int
    ms: dict[str, float]
    bytes: int
    leader_ms: float


class Reading(Struct):
    step: int
    time: float
    cpu_s: dict[tuple[str, int], float]  # by role and pid


class Meter:
    """Watches the run, reads its processes at both ends of the timed steps, and then stops it."""

    def __init__(self, out: Path, steps: int, watch: Watch) -> None:
        self._out = out
        self._steps = steps
        self._watch = watch
        self._moving_at = time.monotonic()
        self.readings: list[Reading] = []
        self.memory_bytes = 0

    def __call__(self, status: Status, progress: Progress) -> bool:
        self._watch(status, progress)
        if status.state != "stalled":
            self._moving_at = time.monotonic()
        elif time.monotonic() - self._moving_at > GIVE_UP_S:
            return True
        due = self.readings[0].step + self._steps if self.readings else WARM_UP_STEPS
        if progress.step >= due:
            self.readings.append(self._read(progress.step))
        if len(self.readings) < 2:
            return False
        for process in _everyone():
            with suppress(psutil.Error):
                self.memory_bytes += process.memory_full_info().pss
        return True

    def _read(self, step: int) -> Reading:
        roles = {os.getpid(): "launcher"} | {entry.pid: entry.role for entry in read_processes(self._out)}
        reading = Reading(step, time.monotonic(), {})
        for process in _everyone():
            with suppress(psutil.Error):
                spent = process.cpu_times()
                reading.cpu_s[roles.get(process.pid, "other"), process.pid] = spent.user + spent.system
        return reading


def _everyone() -> list[psutil.Process]:
    return [psutil.Process(), *psutil.Process().children(recursive=True)]


def bench(
    spec: Spec, base: Path, out: Path, machines: int | None, cores: Sequence[int], watch: Watch
) -> Figures:
    """Time `spec.steps` steps of a new run in `out`."""
    if cores and sum(cores) != (usable := len(os.sched_getaffinity(0))):
        raise SpecError("--cores", f"must add up to the {usable} processors that the baseline will use.")
    if (out / BUNDLE).exists():
        raise SpecError("--out", f"{out} holds a run already. Name a new folder.")
    longer = msgspec.structs.replace(spec, steps=WARM_UP_STEPS + spec.steps + SPARE_STEPS)
    meter = Meter(out, spec.steps, watch)
    began = time.time()
    summary = local.run(longer, base, out, machines, cores, meter)
    if len(meter.readings) < 2:
        raise NotTimed(
            f"The run {summary.state} at step {summary.steps}, so it was not timed. {summary.reason}"
        )
    first, last = meter.readings
    steps, span_s = last.step - first.step, last.time - first.time

    commits = [line.time for line in read_steps(out)]
    step_ms = 1000 * np.diff(commits[first.step - 1 : last.step])
    bare_ms = 1000 * time_bare_gradients(out / BUNDLE)
    manifest, listed = read_manifest(out / BUNDLE)[0], read_machines(out / CLUSTER_FILE)
    hosts = len(hosts_among(listed))
    distinct = len({entry.digest for entry in decode_record(FolderHistory(out).record(last.step)).entries})
    logs = out.glob(f"machines/*/runs/*/{PHASES_FILE}")
    lines = [
        line for log in logs for line in salvage_lines(log, PhaseLine) if first.step < line.step <= last.step
    ]
    phases = {phase: statistics.median(line.ms[phase] for line in lines) for phase in PHASES}
    cpu_ms: defaultdict[str, float] = defaultdict(float)
    for (role, pid), spent_s in last.cpu_s.items():
        cpu_ms[role] += (spent_s - first.cpu_s.get((role, pid), 0.0)) / span_s * float(step_ms.mean())
    roofline_ms = time_stages(out / BUNDLE, last.step, distinct, hosts)
    floor_ms = sum(roofline_ms.values())

    return Figures(
        workers=spec.workers,
        parameters=manifest.size,
        machines=len(listed),
        hosts=hosts,
        cores=len(os.sched_getaffinity(0)),
        steps=steps,
        first_commit_s=commits[0] - began,
        steps_per_s=1000 / float(step_ms.mean()),
        median_step_ms=float(np.median(step_ms)),
        p99_step_ms=float(np.quantile(step_ms, 0.99, method="higher")),
        bare_step_ms=bare_ms,
        ratio_to_bare=float(np.median(step_ms)) / bare_ms,
        phase_ms=phases,
        roofline_ms=roofline_ms,
        floor_ms=floor_ms,
        ratio_to_floor=float(np.median(step_ms)) / floor_ms,
        sync_ms=time_sync(out, 4 * manifest.layout.padded),
        cpu_ms_per_input=sum(cpu_ms.values()) / spec.workers,
        cpu_ms_per_step=dict(sorted(cpu_ms.items(), key=lambda item: -item[1])),
        leader_share_of_core=sum(line.leader_ms for line in lines) / float(step_ms.sum()),
        bytes_per_step=sum(line.bytes for line in lines) // steps,
        memory_bytes=meter.memory_bytes,
        honest_included=summary.honest_included,
        attackers_included=summary.attackers_included,
        slices_by_owners=summary.slices_by_owners,
        audits_by_peers=summary.audits_by_peers,
    )
