"""Everything that runs on one machine: its keeper, if it has one, and a host for each active run.

The machine's folder is its disk. It may be wiped or swapped at any time, so each host's copy of the
bundle is checked before every start, and when the folder's marker file is no longer the one that we
made, everything here starts again, as after a reboot.
"""

import math
import os
import shutil
import signal
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from filecmp import clear_cache, cmp
from functools import partial
from pathlib import Path
from typing import Literal, Self

import msgspec

from turncoat.faults.script import STRIKES_FILE, Strike
from turncoat.faults.strikes import Strikes
from turncoat.host.health.crash_loop import CRASH_FILE, ENDED, FAILED_HERE, TURNED_AWAY
from turncoat.host.health.troubles import read_trouble
from turncoat.host.lineup import FILE_NAME as LINEUP_FILE
from turncoat.host.lineup import Lineup, write_lineup
from turncoat.launch.briefing import brief
from turncoat.launch.crashes import Crash
from turncoat.launch.relays import relay_for
from turncoat.launch.sandboxes import MARKER_FILE, SHOWN_FOLDER, for_a_job, show_cluster_file, watch_rules
from turncoat.launch.standby import Standby
from turncoat.ledger.cluster import load_cluster, with_keepers
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.trust.permit import permit_for
from turncoat.process.exits import CRASHED_ASIDE, MET_PASSING_ERROR, may_pass
from turncoat.process.supervised import OUTSIDE_ENDS, StartTerms, Supervised
from turncoat.protocol.manifest import FormatError, read_manifest
from turncoat.results.events import Event
from turncoat.spec.flaws import EDITION
from turncoat.system.disk import require_working
from turncoat.system.failures import Failure
from turncoat.system.family import await_death, family, is_paused
from turncoat.system.files import PARTIAL_SUFFIX, make_folder, remove_folder, sync, write_atomically
from turncoat.system.processes import ProcessEntry, Role, read_processes
from turncoat.system.processes.programs import module_command
from turncoat.system.room import memory_kills
from turncoat.system.stopwatch import Stopwatch
from turncoat.training.stored import TRAINING_SET

HostState = Literal["absent", "running", "stopping", "stopped", "ended", "refused"]

REFUSAL_FILE = "refused.txt"
HOST_GRACE_S = 20.0
KEEPER_GRACE_S = 15.0
REBOOT_S = 1.0  # lets whoever is deleting the folder finish
TICK_S = 0.1
CRASHES_KEPT = 100
STRIKE_TICK_S = 0.005


@dataclass
class SupervisedHost:
    folder: Path
    bundle: Path  # the original
    child: Supervised
    strikes: Strikes
    crashes: deque[Crash] = field(default_factory=partial(deque, maxlen=CRASHES_KEPT))
    memory_kills: int = field(default_factory=memory_kills)  # of this computer, as of its last end
    met_error: bool = False  # whether its last process ended for one that may pass
    outcome: Literal["ended", "refused"] | None = None
    refusal: str = ""
    is_unsuited: bool = False
    lineup: Lineup = field(default_factory=Lineup)
    standby: Standby | None = None
    pause_s: float = math.inf  # after which it is replaced
    paused: Stopwatch | None = None


class Machine:
    """Supervises in its own threads from the moment it is made. `notify` is called from those."""

    def __init__(
        self,
        cluster_file: Path,
        index: int,
        folder: Path,
        keeper: bool,
        notify: Callable[[Event], None] = lambda event: None,
        cpus: Collection[int] | None = None,
        *,
        keeps_room: bool = False,
    ) -> None:
        self.index = index
        self.folder = folder.resolve()
        self._cluster_file, self._cluster_link = cluster_file.resolve(), cluster_file.absolute()
        self._notify = notify
        self._cpus = cpus
        self._lock = threading.RLock()
        self._closed = threading.Event()
        self._hosts: dict[str, SupervisedHost] = {}
        self._marker: int | None = None  # kept open, so that its inode is not used again
        self._keeper: Supervised | None = None
        self._are_aside = False
        self._mark_disk()
        self._room = "keep" if keeps_room else "free"
        if keeper:
            self.start_keeper()
        self._watcher = threading.Thread(target=self._watch, name=f"machine-{index}", daemon=True)
        self._watcher.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def host_folder(self, run_id: str) -> Path:
        return self.folder / "runs" / run_id

    def start_host(
        self,
        run_id: str,
        bundle: Path,
        cores: int | None = None,
        lineup: Lineup | None = None,
        home: Sequence[int] = (),
        check: Callable[[], None] = lambda: None,
        edition: int = EDITION,
        standby: Standby | None = None,
        pause_s: float = math.inf,
    ) -> None:
        """Does nothing unless the host is absent or stopped. Without a `lineup` the run has all machines.

        The host keeps to the processors of its `home`, if it has one, and its workers do not. `check`
        makes the bundle sound before each start, or raises OSError. `edition` is a job's. A host that
        stays paused for `pause_s` is replaced.
        """
        with self._lock:
            if self.host_state(run_id) not in ("absent", "stopped"):
                return
            folder = self.host_folder(run_id)
            command = module_command(
                "turncoat.launch.host_main",
                machine=self.index,
                bundle=folder / "bundle",
                folder=folder,
                cores=cores,
                home=list(home),
                shelf=standby and standby.shelf,
            )
            is_job = lineup is not None  # only the queue places a run
            prepare = partial(self._prepare_host, run_id, check, is_job, edition)
            exited = partial(self._on_host_exit, run_id)
            unstarted = partial(self._on_unstarted, run_id, is_job)
            child = Supervised(command, folder / "host.log", prepare, exited, self._cpus, True, unstarted)
            strikes = Strikes(folder, (lambda: child.pid) if is_job else None)
            self._hosts[run_id] = SupervisedHost(
                folder,
                bundle.resolve(),
                child,
                strikes,
                lineup=lineup or Lineup(),
                standby=standby,
                pause_s=pause_s,
            )
            child.start()

    def change_lineup(self, run_id: str, lineup: Lineup) -> None:
        """The host goes on with these machines. If its disk fails, it stops, and must be started again."""
        (host := self._hosts[run_id]).lineup = lineup
        try:
            write_lineup(host.folder, lineup)
        except OSError:
            self.stop_host(run_id)

    def stop_host(self, run_id: str, grace_s: float = HOST_GRACE_S) -> None:
        """Ask the host to save its momenta and end. Does not wait."""
        if host := self._hosts.get(run_id):
            host.child.stop(grace_s)

    def forget(self, run_id: str) -> None:
        """Kill the host and delete its folder."""
        if host := self._hosts.get(run_id):
            host.child.stop(0.0)
            host.child.kill()
            host.child.join()
            with self._lock:
                self._hosts.pop(run_id, None)
        folder = self.host_folder(run_id)
        with suppress(OSError):  # the bundle goes last, as it shows that the folder is a job's
            for path in [path for path in folder.iterdir() if path.stem != "bundle"]:
                shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()
            remove_folder(folder / "bundle")
        shutil.rmtree(folder, ignore_errors=True)

    def host_state(self, run_id: str) -> HostState:
        host = self._hosts.get(run_id)
        if host is None:
            return "absent"
        if host.child.done:
            return host.outcome or "stopped"
        return "stopping" if host.child.stopping else "running"

    def refusal(self, run_id: str) -> str:
        """Why the host was turned away, if it was."""
        return host.refusal if (host := self._hosts.get(run_id)) else ""

    def is_unsuited(self, run_id: str) -> bool:
        """Whether that was before it got to work."""
        return (host := self._hosts.get(run_id)) is not None and host.is_unsuited

    def is_host_awake(self, run_id: str) -> bool:
        """Whether it runs or is about to, and neither a fault nor a crash loop keeps it down."""
        if self.host_state(run_id) != "running":
            return False
        child = self._hosts[run_id].child
        pid = child.pid
        return not child.trouble and (not is_paused(pid) if pid else child.held_until < time.time())

    def wake_host(self, run_id: str) -> None:
        """End any pause of the host and its workers."""
        self._hosts[run_id].child.signal_group(signal.SIGCONT)

    def set_hosts_aside(self, are_aside: bool) -> None:
        """Pause them, or end that. Call it often, for those that start. It waits for no disk.

        A kill would not end a process that waits for the disk, and would lose its workers' momenta.
        """
        if are_aside or self._are_aside:
            for host in self._hosts.copy().values():
                host.child.signal_group(signal.SIGSTOP if are_aside else signal.SIGCONT)
        self._are_aside = are_aside

    def release_host(self, run_id: str) -> None:
        """Let a host start that a fault keeps down."""
        self._hosts[run_id].child.held_until = 0.0

    def crashes(self, run_id: str) -> list[Crash]:
        """A host's last ends by itself, or for want of memory."""
        return list(host.crashes.copy()) if (host := self._hosts.get(run_id)) else []

    def troubles(self) -> list[str]:
        """A sentence for each process that keeps crashing, or keeps meeting an error."""
        return list(filter(None, [self.keeper_trouble(), *self.host_troubles().values()]))

    def keeper_trouble(self) -> str:
        return self._trouble("keeper", keeper) if (keeper := self._keeper) else ""

    def host_troubles(self) -> dict[str, str]:
        """By run."""
        troubles = {run: self._host_trouble(host) for run, host in self._hosts.copy().items()}
        return {run: trouble for run, trouble in troubles.items() if trouble}

    def processes(self) -> list[ProcessEntry]:
        """Each child lists its own. A list that another process left behind is ignored."""
        entries = []
        for role, child, folder in self._children():
            if (pid := child.pid) is not None:
                listed = read_processes(folder)
                current = any(entry.pid == pid for entry in listed)
                entries += listed if current else [ProcessEntry(role, self.index, pid)]
        return entries

    def kill(self) -> None:
        """End everything now, for good."""
        for _, child, _ in self._children():
            child.stop(0.0)
            child.kill()

    @property
    def has_keeper(self) -> bool:
        return self._keeper is not None

    def start_keeper(self) -> None:
        flags = {"cluster": self._cluster_file, "machine": self.index, "folder": self.folder}
        command = module_command("turncoat.ledger.keeper", **flags, room=self._room)
        log = self.folder / "keeper.log"
        self._keeper = Supervised(command, log, self._mark_disk, self._on_keeper_exit, self._cpus)
        self._keeper.start()

    def drop_keeper(self) -> None:
        """Stop it, and wait for that."""
        self.stop_keeper()
        if keeper := self._keeper:
            keeper.join()
        self._keeper = None

    def stop_keeper(self) -> None:
        if self._keeper:
            self._keeper.stop(KEEPER_GRACE_S)

    def close(self) -> None:
        """Stop the hosts, then the keeper, and wait for both."""
        with self._lock:
            hosts = dict(self._hosts)
        for run_id in hosts:
            self.stop_host(run_id)
        for host in hosts.values():
            host.child.join()
        self.drop_keeper()
        self._closed.set()
        self._watcher.join()
        self._drop_marker()

    def _host_trouble(self, host: SupervisedHost) -> str:
        told = read_trouble(host.folder) if host.child.pid else ""
        return self._trouble("host", host.child) or (told and f"the host of machine {self.index} {told}")

    def _trouble(self, role: Role, child: Supervised) -> str:
        trouble = None if child.done else child.trouble
        return f"the {role} of machine {self.index} keeps failing ({trouble})" if trouble else ""

    def _children(self) -> list[tuple[Role, Supervised, Path]]:
        keeper: list[tuple[Role, Supervised, Path]] = (
            [("keeper", child, self.folder)] if (child := self._keeper) else []
        )
        return [*keeper, *(("host", host.child, host.folder) for host in self._hosts.copy().values())]

    def _prepare_host(self, run_id: str, check: Callable[[], None], is_job: bool, edition: int) -> StartTerms:
        host, cluster_file, sandbox = self._hosts[run_id], self._cluster_file, None
        self._mark_disk()
        if host.crashes or host.met_error:  # or it would join its run, and leave it again
            require_working(self.folder)
        check()
        try:
            manifest, genesis = read_manifest(host.bundle)
            linked = TRAINING_SET if manifest.spec.data.name == "tokens" else ""
            copy_bundle(host.bundle, host.folder / "bundle", linked)
            for name in REFUSAL_FILE, LINEUP_FILE:
                (host.folder / name).unlink(missing_ok=True)
            if is_job:
                cluster_file = show_cluster_file(self._cluster_file, self.folder)
                blobs = [(host.bundle / linked).resolve()] if linked else []
                sandbox = for_a_job(self._cluster_link, self.folder, host.folder, edition, blobs)
            cluster = load_cluster(self._cluster_file)
            cluster.take_in((lineup := host.lineup).listed)
            if keepers := [k for k, each in enumerate(lineup.listed) if each.keeper]:  # the file may be late
                cluster.machines[:] = with_keepers(cluster.machines, keepers)
            relay = relay_for(manifest.spec, self._cluster_file, self.folder) if is_job else ""
            permit = permit_for(cluster, run_id, cluster_file, relay)
            briefing = brief(cluster, permit, manifest, genesis, lineup)
        except (ClusterError, FormatError) as error:
            raise OSError(str(error)) from error
        terms = StartTerms(
            sandbox, msgspec.msgpack.encode(briefing), manifest.spec.flaws, *host.standby or ()
        )
        return terms._replace(are_outdated=watch_rules(cluster, sandbox, self.folder)) if sandbox else terms

    def _on_unstarted(self, run_id: str, is_job: bool, error: Exception) -> None:
        """A job waits for its node to be mended, since it could not be resumed."""
        if not (is_job or may_pass(Failure.of(error))):
            self._hosts[run_id].crashes.append(Crash(time.monotonic(), f"cannot start ({error})"))

    def _on_host_exit(self, run_id: str, code: int) -> bool:
        host = self._hosts[run_id]
        before, host.memory_kills = host.memory_kills, memory_kills()
        host.met_error = code == MET_PASSING_ERROR
        if code == ENDED:
            host.outcome = "ended"
        elif code in (TURNED_AWAY, FAILED_HERE):
            with suppress(OSError):  # then the disk was at fault, and not the machine
                refusal = (host.folder / REFUSAL_FILE).read_text(errors="replace").strip()
                if not copy_bundle(host.bundle, host.folder / "bundle"):
                    host.outcome, host.refusal, host.is_unsuited = "refused", refusal, code == TURNED_AWAY
                    self._notify(Event(kind="exit", machine=self.index, text=f"turned away: {refusal}"))
        elif code == -signal.SIGKILL and host.memory_kills > before:
            host.crashes.append(Crash(time.monotonic(), "was killed as its machine ran out of memory"))
        elif code not in (*OUTSIDE_ENDS, MET_PASSING_ERROR):
            host.crashes.append(Crash(time.monotonic(), how := _how(host.child, code)))
            if code != CRASHED_ASIDE:
                with suppress(OSError):
                    write_atomically(host.folder / CRASH_FILE, how.encode(), durable=False)
        return host.outcome is not None or self._on_exit("host", host.child, code)

    def _on_keeper_exit(self, code: int) -> bool:
        assert self._keeper
        return self._on_exit("keeper", self._keeper, code)

    def _on_exit(self, role: Role, child: Supervised, code: int) -> bool:
        self._read_strikes()  # one of them may keep it down
        text = f"the {role} {_how(child, code)} and starts again"
        self._notify(Event(kind="exit", machine=self.index, text=text))
        return False

    def _watch(self) -> None:
        busy = False
        while not self._closed.wait(STRIKE_TICK_S if busy else TICK_S):
            with self._lock:
                self._read_strikes()
                for host in self._hosts.values():
                    host.strikes.tick()
                    self._check_pause(host)
                busy = any(host.strikes.active for host in self._hosts.values())
                self._check_disk()
            if os.access(self.folder / SHOWN_FOLDER, os.F_OK):
                show_cluster_file(self._cluster_file, self.folder)

    def _check_pause(self, host: SupervisedHost) -> None:
        if host.pause_s == math.inf or not ((pid := host.child.pid) and is_paused(pid)):
            host.paused = None
        elif host.paused is None:
            host.paused = Stopwatch()
        elif host.paused.read() > host.pause_s:
            text = f"the only host has been paused for {host.pause_s:.0f} s, and is replaced"
            self._notify(Event(kind="exit", machine=self.index, text=text))
            host.paused = None
            host.child.kill()

    def _read_strikes(self) -> None:
        with self._lock:
            for host in self._hosts.values():
                for strike in host.strikes.read_new():
                    self._on_strike(host, strike)

    def _on_strike(self, host: SupervisedHost, strike: Strike) -> None:
        text = strike.describe()
        self._notify(Event(time=strike.time, kind="fault", step=strike.step, machine=self.index, text=text))
        if strike.fault.action in ("pause", "slow"):
            return
        target = "host" if strike.fault.target == "leader" else strike.fault.target
        for role, child, _ in self._children():
            if target == "machine" or (target == role and child in (host.child, self._keeper)):
                child.held_until = max(child.held_until, strike.until)
        if strike.fault.action == "wipe":
            self._wipe()

    def _wipe(self) -> None:
        """Delete everything but the logs of strikes, without which the wipe would strike again."""
        self._reboot()
        for folder, _, names in os.walk(self.folder, topdown=False):
            for name in set(names) - {STRIKES_FILE}:
                Path(folder, name).unlink(missing_ok=True)
            with suppress(OSError):
                Path(folder).rmdir()

    def _reboot(self) -> None:
        self._drop_marker()
        for _, child, _ in self._children():
            child.held_until = max(child.held_until, time.time() + REBOOT_S)
        pids = [child.pid for _, child, _ in self._children()]
        doomed = [process for pid in pids if pid is not None for process in family(pid)]
        for _, child, _ in self._children():
            child.kill()
        await_death(doomed)

    def _check_disk(self) -> None:
        if self._marker is None:
            return
        with suppress(OSError):
            if os.path.samestat(os.fstat(self._marker), (self.folder / MARKER_FILE).stat()):
                return
        self._notify(Event(kind="exit", machine=self.index, text="its folder was wiped or replaced"))
        self._reboot()

    def _mark_disk(self) -> None:
        with self._lock:
            self._check_disk()
            if self._marker is None:
                make_folder(self.folder)
                marker = self.folder / MARKER_FILE
                if not marker.exists():
                    write_atomically(marker, b'{"format": 1, "machine": %d}\n' % self.index, durable=False)
                self._marker = os.open(marker, os.O_RDONLY)

    def _drop_marker(self) -> None:
        if self._marker is not None:
            os.close(self._marker)
            self._marker = None


def _how(child: Supervised, code: int) -> str:
    if code < 0:
        return f"was killed by signal {-code}"
    return f"exited with code {code}" + (f" ({words})" if (words := child.last_logged()) else "")


def _is_copy(original: Path, copy: Path) -> bool:
    """In a restored backup a link may lead into the old folder, which a sandbox hides."""
    leads_astray = copy.is_symlink() and os.path.realpath(copy) != os.path.realpath(original)
    return not leads_astray and copy.is_file() and cmp(original, copy, shallow=False)


def copy_bundle(original: Path, copy: Path, linked: str = "") -> bool:
    """Make every file of `copy` equal to the original's. Returns whether any was not.

    `verify` checks the copy, so whatever a kill or a power loss cuts short lies beside it. The file
    `linked` is too large to copy, and gets a hard link where it can. If the original is a symbolic link, as
    a job with plug-ins has, it gets one too, because a sandbox lets nothing be written through that.
    """
    clear_cache()
    scratch = copy.with_name(copy.name + PARTIAL_SUFFIX)
    shutil.rmtree(scratch, ignore_errors=True)
    names = [source.relative_to(original) for source in original.rglob("*") if source.is_file()]
    wrong = [n for n in names if not _is_copy(original / n, copy / n)]
    if not wrong:
        return False
    for name in wrong:
        (scratch / name).parent.mkdir(parents=True, exist_ok=True)
        with suppress(OSError):
            if name == Path(linked):
                source = (original / name).resolve()
                if (original / name).is_symlink():
                    (scratch / name).symlink_to(os.path.relpath(source, (copy / name).parent.resolve()))
                else:
                    os.link(source, scratch / name)
                continue
        sync(shutil.copyfile(original / name, scratch / name))
    if not copy.exists():
        for folder, _, _ in os.walk(scratch):
            sync(Path(folder))
        scratch.rename(copy)
        return True
    for name in wrong:
        (copy / name).parent.mkdir(parents=True, exist_ok=True)
        (scratch / name).replace(copy / name)  # not in place: a dying worker may still have it mapped
    shutil.rmtree(scratch)
    return True
