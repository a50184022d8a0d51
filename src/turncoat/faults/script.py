"""Faults that a spec scripts: what happens, to whom, at which step and phase, and for how long.

The host strikes, because only it knows when a phase begins. It logs the strike first, so that it fires
once however often the step is tried again. The machine's supervisor reads that log and does what the
victim cannot do for itself: it wakes the paused, keeps the killed down, and wipes disks.
"""

import os
import secrets
import signal
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import psutil
from msgspec import Meta, Struct

from turncoat.faults.noted import Note, write_note
from turncoat.ledger import etcd
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.keyspace import RunKeys
from turncoat.spec import Spec, SpecError, build
from turncoat.spec.schema import Count, Positive, Table
from turncoat.spec.seeds import generator
from turncoat.system.files import append_line, salvage_lines, sync
from turncoat.system.processes import read_processes
from turncoat.worker.hooks import Phase, Roles

STRIKES_FILE = "faults.jsonl"
CLAIM_TIMEOUT_S = 20.0  # the host waits at its phase meanwhile, and without etcd no step would commit anyway

Action = Literal["kill", "terminate", "pause", "slow", "wipe"]
Target = Literal["worker", "owner", "auditor", "referee", "host", "leader", "keeper", "etcd", "machine"]

WORKER_TARGETS = ("worker", "owner", "auditor")
SUPERVISED_TARGETS = ("host", "leader", "keeper", "machine")  # those that the supervisor can keep down
SHARED_TARGETS = ("keeper", "etcd", "machine")  # by the runs of one cluster
SIGNALS = {
    "kill": signal.SIGKILL,
    "terminate": signal.SIGTERM,
    "pause": signal.SIGSTOP,
    "slow": signal.SIGSTOP,
    "wipe": signal.SIGKILL,
}


class Fault(Table, frozen=True, kw_only=True):
    action: Action
    target: Target
    step: Positive
    phase: Phase = "send"
    seconds: Annotated[float, Meta(ge=0, le=86_400)] = 0.0
    every: Positive | None = None
    to_step: Positive | None = None
    machine: Count | Literal["leader", "all"] | None = None  # None: drawn anew for each strike
    worker: Count | None = None  # None: drawn anew for each strike
    count: Positive = 1
    speed: Annotated[float, Meta(gt=0, lt=1)] = 0.25  # the share of the time that a slowed victim runs

    def due(self, step: int) -> bool:
        if self.every is None:
            return step == self.step
        return self.step <= step <= (self.to_step or step) and (step - self.step) % self.every == 0

    @property
    def follows_a_role(self) -> bool:
        """Whether another machine may be the victim when the step is tried again."""
        if self.machine is None:
            return self.target not in ("worker", "owner")
        return self.machine == "leader"


class Victim(Struct, frozen=True):
    pid: int
    born: float  # tells it from a later process with the same pid


class Strike(Struct, frozen=True, kw_only=True):
    index: int  # of the [[fault]] table
    fault: Fault
    step: int
    time: float
    victims: list[Victim]
    workers: list[int]

    @property
    def until(self) -> float:
        return self.time + self.fault.seconds

    def describe(self) -> str:
        fault = self.fault
        whom = " ".join([fault.target, ", ".join(map(str, self.workers))]).strip()
        return f"{fault.action} {whom} at {fault.phase}" + (
            f" for {fault.seconds:g} s" if fault.seconds else ""
        )


def check_faults(
    spec: Spec, machines: int | None = None, keepers: Sequence[int] | None = None
) -> list[Fault]:
    """The spec's faults, refused if they could never strike as written."""
    faults = [build(Fault, table.settings, f"fault.{index}") for index, table in enumerate(spec.fault)]
    for index, fault in enumerate(faults):
        if refusal := _contradiction(fault, spec) or _misplacement(fault, machines, keepers):
            raise SpecError(f"fault.{index}.{refusal[0]}", refusal[1])
    return faults


def vet_faults(spec: Spec) -> None:
    """`check_faults`, and what a stored run is spared."""
    for index, fault in enumerate(check_faults(spec)):
        if "speed" in spec.fault[index].settings and fault.action != "slow":
            raise SpecError(f"fault.{index}.speed", 'applies only to action = "slow".')


def _contradiction(fault: Fault, spec: Spec) -> tuple[str, str] | None:
    lasts = fault.action in ("pause", "slow")
    if lasts and not fault.seconds:
        return "seconds", f'accepts a number above 0: "{fault.action}" needs a duration.'
    if not lasts and fault.seconds and fault.target not in SUPERVISED_TARGETS:
        return "seconds", f'cannot keep a dead {fault.target} down. Use action = "pause".'
    if fault.action == "wipe" and fault.target != "machine":
        return "target", 'accepts only "machine" with action = "wipe".'
    if fault.action == "wipe" and fault.machine == "all":
        return "machine", 'cannot be "all" with action = "wipe": no copy of the run would be left.'
    if fault.to_step is not None and (fault.every is None or fault.to_step < fault.step):
        return "to_step", f"needs `every`, and accepts a step from {fault.step}."
    if fault.worker is not None and (fault.target not in WORKER_TARGETS or fault.worker >= spec.workers):
        return "worker", f"accepts 0 to {spec.workers - 1}, for a worker, an owner or an auditor."
    if fault.count > 1 and (fault.target not in (*WORKER_TARGETS, "referee") or fault.worker is not None):
        return "count", "is only for workers, owners, auditors and referees that are drawn at random."
    if fault.count > spec.workers:
        return "count", f"accepts at most the {spec.workers} workers."
    if fault.machine is not None and (fault.target == "leader" or fault.worker is not None):
        return "machine", "cannot be chosen: the victim is struck wherever it is."
    if fault.target == "auditor" and not spec.audit.peers:
        return "target", "names an auditor, and with audit.peers = 0 there is none."
    if fault.target == "auditor" and fault.phase != "audit":
        return "phase", 'accepts only "audit" for an auditor, who is drawn as that phase begins.'
    if fault.target == "owner" and fault.phase != "combine":
        return "phase", 'accepts only "combine" for an owner. In other phases, strike a worker.'
    return None


def _misplacement(
    fault: Fault, machines: int | None, keepers: Sequence[int] | None
) -> tuple[str, str] | None:
    if isinstance(fault.machine, int):
        if machines is not None and fault.machine >= machines:
            return "machine", f"accepts 0 to {machines - 1} on this cluster, not {fault.machine}."
        if keepers is not None and fault.target in ("keeper", "etcd") and fault.machine not in keepers:
            return "machine", f"accepts a keeper's machine ({', '.join(map(str, keepers))})."
    return None


def reaches_other_runs(spec: Spec) -> bool:
    """Whether a fault strikes something that the runs of one cluster share."""
    return any(fault.target in SHARED_TARGETS for fault in check_faults(spec))


def scripts_machines(spec: Spec) -> bool:
    """Whether a fault names a machine or strikes one's programs, so that each needs a host."""
    return any(
        fault.machine is not None or fault.target not in (*WORKER_TARGETS, "referee")
        for fault in check_faults(spec)
    )


def machines_needed(spec: Spec) -> int:
    """How many a run must have for each that its faults name to exist."""
    return 1 + max((f.machine for f in check_faults(spec) if isinstance(f.machine, int)), default=0)


def read_strikes(host_folder: Path) -> list[Strike]:
    return salvage_lines(host_folder / STRIKES_FILE, Strike)


def _deal(blows: list[tuple[int, Action]]) -> None:
    for pid, action in blows:
        with suppress(ProcessLookupError):
            os.kill(pid, SIGNALS[action])


class Faults:
    """Strikes from inside the host of one machine."""

    def __init__(
        self,
        spec: Spec,
        machine: int,
        machine_folder: Path,
        host_folder: Path,
        cluster: Cluster,
        run_id: str,
        of_job: Sequence[int] = (),
    ) -> None:
        """`of_job` is a job's machines. Its faults number those, since nobody can choose which it gets."""
        self._of_job = of_job
        self._spec = spec
        self._machine = machine
        self._machine_folder = machine_folder
        self._host_folder = host_folder
        self._cluster = cluster
        self._run_id = run_id
        self._faults = check_faults(spec)
        self._fired = {(strike.index, strike.step) for strike in read_strikes(host_folder)}

    def at(self, step: int, phase: Phase, roles: Callable[[], Roles]) -> None:
        """A phase begins on this host."""
        strikes = [
            strike
            for index, fault in enumerate(self._faults)
            if fault.phase == phase and fault.due(step) and (index, step) not in self._fired
            if (strike := self._aim(index, step, roles()))
        ]
        for strike in strikes:
            if strike.workers and strike.fault.action in ("kill", "terminate"):
                roles().on_killed(strike.workers)
        blows = [(victim.pid, strike.fault.action) for strike in strikes for victim in strike.victims]
        _deal([blow for blow in blows if blow[0] != os.getpid()])
        for strike in strikes if self._of_job else []:
            note = Note(strike.index, step, self._machine, strike.time, strike.describe())
            write_note(self._cluster, self._run_id, note)
        _deal([blow for blow in blows if blow[0] == os.getpid()])

    def _aim(self, index: int, step: int, roles: Roles) -> Strike | None:
        """Log the strike, if its victims are here."""
        fault = self._faults[index]
        if not self._is_meant(fault, index, step, roles):
            return None
        workers = self._workers(fault, index, step, roles) if fault.target in WORKER_TARGETS else []
        may_move = fault.follows_a_role or (isinstance(fault.machine, int) and self._of_job)  # to a spare
        if workers and not may_move and not (workers := self._unstruck(index, step, workers)):
            self._fired.add((index, step))
            return None
        victims = []
        for pid in [roles.pids[worker] for worker in workers] or self._pids(fault, roles):
            with suppress(psutil.NoSuchProcess):
                victims.append(Victim(pid, psutil.Process(pid).create_time()))
        if not victims:
            return None
        self._fired.add((index, step))
        if may_move and not self._claim(step, [str(index)]):
            return None
        strike = Strike(
            index=index, fault=fault, step=step, time=time.time(), victims=victims, workers=workers
        )
        try:
            append_line(self._host_folder / STRIKES_FILE, msgspec.json.encode(strike))
            sync(self._host_folder / STRIKES_FILE)
        except OSError:
            return None  # unlogged, it would never be undone
        return strike

    def _draw(self, index: int, step: int, candidates: Sequence[int], count: int = 1) -> list[int]:
        """The same choice on every host."""
        shuffled = generator(self._spec.seed, "fault", index, step).permutation(len(candidates))
        return sorted(candidates[position] for position in shuffled[:count])

    def _is_meant(self, fault: Fault, index: int, step: int, roles: Roles) -> bool:
        if fault.target == "leader" or fault.machine == "leader":
            return roles.leader
        if isinstance(fault.machine, int) and self._of_job:  # which a removal may have made fewer
            return self._of_job[fault.machine % len(self._of_job)] == self._machine
        if fault.machine is not None:
            return fault.machine in ("all", self._machine)
        if fault.target in WORKER_TARGETS:
            return True
        on_keepers = fault.target in ("keeper", "etcd")
        machines = sorted(k for k in roles.machines if k in self._cluster.keepers or not on_keepers)
        return self._machine in self._draw(index, step, machines)

    def _workers(self, fault: Fault, index: int, step: int, roles: Roles) -> list[int]:
        holders = {"worker": roles.pids, "owner": roles.owners, "auditor": roles.auditors}[fault.target]
        here = sorted(set(holders) & set(roles.pids))
        if fault.worker is not None:
            chosen = [fault.worker]
        elif fault.machine is None and fault.target != "auditor":
            chosen = self._draw(index, step, range(self._spec.workers), fault.count)
        else:
            chosen = self._draw(index, step, here, fault.count)
        return [worker for worker in chosen if worker in here]

    def _pids(self, fault: Fault, roles: Roles) -> Sequence[int]:
        match fault.target:
            case "referee":
                return roles.referee_pids[: fault.count]
            case "host" | "leader":
                return [os.getpid()]
            case "keeper" | "etcd":
                return self._ledger_pids(fault.target)
            case "machine":
                ours = [child.pid for child in psutil.Process().children(recursive=True)]
                return [*self._ledger_pids("keeper", "etcd"), *ours, os.getpid()]
        return []

    def _ledger_pids(self, *roles: str) -> list[int]:
        """The list may be stale, so a pid counts only if it descends from our own supervisor."""
        pids = []
        for entry in read_processes(self._machine_folder):
            with suppress(psutil.NoSuchProcess):
                if (
                    entry.role in roles
                    and psutil.Process(os.getppid()) in psutil.Process(entry.pid).parents()
                ):
                    pids.append(entry.pid)
        return pids

    def _claim(self, step: int, names: Sequence[str], timeout_s: float = CLAIM_TIMEOUT_S) -> list[str] | None:
        """Those which this host is the first of the cluster to strike in that step. None if in doubt."""
        keys = {f"{RunKeys(self._run_id).all}faults/{name}": name for name in names}
        claim = f"{step} {secrets.token_hex(8)}".encode()  # by which a repeat knows its own write
        reads = [etcd.get(key) for key in keys]
        with suppress(Unavailable), closing(Etcd(self._cluster, self._machine)) as client:
            found = client.read(*reads, timeout_s=timeout_s).found
            last = {entry.key: entry for each in found for entry in each.entries}
            if free := [key for key in keys if key not in last or int(last[key].value.split()[0]) < step]:
                unchanged = [etcd.version_is(key, last[key].version if key in last else 0) for key in free]
                writes = [etcd.put(key, claim) for key in free]
                result = client.txn(unchanged, writes, reads, repeatable=True, timeout_s=timeout_s)
                if result.has_won or any(it.value == claim for each in result.found for it in each.entries):
                    return [keys[key] for key in free]
            return []
        return None

    def _unstruck(self, index: int, step: int, workers: list[int]) -> list[int]:
        """A worker may move to a host that tries the step again. That is rare, so in doubt it has not."""
        unstruck = []
        for first in range(0, len(workers), etcd.MAX_OPERATIONS):
            named = {f"{index}/{worker}": worker for worker in workers[first : first + etcd.MAX_OPERATIONS]}
            claimed = self._claim(step, list(named), etcd.TIMEOUT_S)
            unstruck += [named[name] for name in (named if claimed is None else claimed)]
        return unstruck
