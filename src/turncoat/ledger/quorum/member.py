"""One etcd process and its folder."""

import contextlib
import os
import re
import shutil
import subprocess
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.etcd import MAX_OPERATIONS
from turncoat.ledger.gateway import FEW_CLIENTS
from turncoat.ledger.quorum.database import Version, stored_version, version_in
from turncoat.ledger.quorum.wal import Disk, reserve_space
from turncoat.system.files import end_torn_line, remove_folder
from turncoat.system.processes import ProcessEntry, spawn, write_processes
from turncoat.training.debian import unpack_package

OLDEST_VERSION = (3, 4)  # which brought learners and pre-vote
# Releases from one and before another, and what they do. The numbers are those of etcd's issues.
FAULTS = [
    ((3, 4, 0), (3, 4, 14), "crashes when a keeper goes on alone"),  # 12288
    ((3, 5, 0), (3, 5, 3), "can lose a committed step in a crash"),  # 13766
    ((3, 6, 0), (3, 6, 4), "can fail to start once a keeper has rejoined"),  # 20387
    ((3, 7, 0), (3, 7, 4), "crashes on a log that 3.5 has written to"),  # 22804
]
FAULTS_ALONE = [
    ((3, 4, 0), (3, 4, 21), "can lose a committed step in a crash of the only keeper"),  # 14370
    ((3, 5, 0), (3, 5, 5), "can lose a committed step in a crash of the only keeper"),
    FAULTS[-1],
]
FIRST_UNKNOWN = (3, 8)  # which is to drop the snapshot files that `wal` reads
STABLE_FLAGS_SINCE = (3, 6)  # 3.7 no longer takes their experimental names
MEMBERS_IN_DATABASE_SINCE = (3, 6)  # earlier ones do not go by those, and some of 3.5 never update them
ANY_SENDER_FLAG = "peer-skip-client-san-verification"  # a machine may send from another address
MAX_LOG_BYTES = 4 << 20
LAST_WORDS_BYTES = 1 << 14
MAX_LAST_WORDS = 300
SETTINGS = {
    "heartbeat-interval": 50,
    "election-timeout": 250,  # the least that etcd allows at this heartbeat
    "pre-vote": "true",
    "strict-reconfig-check": "false",  # it would make every rejoin wait 5 s
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "1m",
    "snapshot-count": 5000,
    "max-snapshots": 2,
    "max-wals": 1,
    "max-txn-ops": MAX_OPERATIONS,
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    "logger": "zap",
    "log-level": "info",  # elections show at no higher level
}


class _LogLine(msgspec.Struct):
    level: str
    msg: str
    error: str = ""


def find_etcd() -> Path:
    """The etcd on PATH, or else the distribution's."""
    return Path(shutil.which("etcd") or unpack_package("etcd-server") / "usr/bin/etcd")


def check_etcd(keepers: int, disks: Iterable[Path] = ()) -> None:
    """Call before keepers start on `disks`, so that etcd is fetched once, and refused if it is not safe."""
    program = find_etcd()
    version = _version_of(program)
    if not OLDEST_VERSION <= version < FIRST_UNKNOWN:
        raise ClusterError(
            f"{program} is etcd {_dotted(version[:2])}. Put etcd {_dotted(OLDEST_VERSION)} or later, "
            f"and before {_dotted(FIRST_UNKNOWN)}, first on PATH"
        )
    _version_of(program, _flags(_settings_for(version)))  # etcd parses all flags before it heeds this one
    for disk in disks:
        _require_fit(program, version, stored_version(disk / "etcd"), str(disk))
    for first, mended, fault in FAULTS_ALONE if keepers == 1 else FAULTS:
        if first <= version < mended:
            raise ClusterError(
                f"{program} is etcd {_dotted(version)}, which {fault}. "
                f"Put etcd {_dotted(mended)} or a later {_dotted(mended[:2])} first on PATH"
            )


def _require_fit(program: Path, version: Version, cluster_version: Version, holder: str) -> None:
    """etcd goes up one minor version at a time, and never back. A new cluster has 3.0 at first."""
    found, before = cluster_version[:2], (version[0], version[1] - 1)
    if found >= OLDEST_VERSION and not before <= found <= version[:2]:
        raise ClusterError(
            f"{holder} has the data of etcd {_dotted(found)}, and {program} is etcd {_dotted(version)}, "
            f"which cannot take it. Nothing was changed. Put etcd {_dotted(found)} first on PATH"
            + (f", or upgrade by way of {found[0]}.{found[1] + 1}" if found < before else "")
        )


def _version_of(program: Path, flags: Sequence[str] = ()) -> Version:
    try:
        ran = subprocess.run(
            [program, *flags, "--version"], env={}, capture_output=True, text=True, errors="replace"
        )
    except OSError as error:
        raise ClusterError(f"{program} cannot be run: {error.strerror}") from error
    if not (found := version_in(ran.stdout.partition("etcd Version: ")[2])):
        said = (ran.stderr + ran.stdout).strip().partition("\n")[0] or f"exit code {ran.returncode}"
        raise ClusterError(f"{program} does not start: {said[:MAX_LAST_WORDS]}")
    return found


def _settings_for(version: Version) -> dict[str, object]:
    prefix = "" if version >= STABLE_FLAGS_SINCE else "experimental-"
    return SETTINGS | {prefix + ANY_SENDER_FLAG: "true"}


def _flags(settings: Mapping[str, object]) -> list[str]:
    return [f"--{flag}={value}" for flag, value in settings.items()]


def _dotted(version: Version) -> str:
    return ".".join(map(str, version))


def member_name(keeper: int) -> str:
    return f"keeper-{keeper}"


def keeper_named(name: str) -> int | None:
    return int(found[1]) if (found := re.fullmatch(r"keeper-(\d+)", name)) else None


class MemberProcess:
    def __init__(
        self, cluster: Cluster, keeper: int, folder: Path, settings: Mapping[str, object] = {}
    ) -> None:
        self.data_folder = folder / "etcd"
        self.log_path = folder / "etcd.log"
        self._cluster, self._keeper, self._folder = cluster, keeper, folder
        self._program = find_etcd()
        self._version = _version_of(self._program)
        self.require_fit(stored_version(self.data_folder), str(folder))
        self._settings = {**_settings_for(self._version), **settings}
        self._process: subprocess.Popen[bytes] | None = None
        self.has_run = False
        self._list_processes()

    @property
    def is_running(self) -> bool:
        process = self._process
        return process is not None and process.poll() is None

    @property
    def has_failed(self) -> bool:
        """Whether it exited by itself, rather than by a signal."""
        return self._process is not None and (self._process.poll() or 0) > 0

    def require_fit(self, cluster_version: Version, holder: str) -> None:
        _require_fit(self._program, self._version, cluster_version, holder)

    def url_on(self, disk: Disk) -> str:
        """At which it would be known if it started on that disk."""
        return disk.peer_url if self._version >= MEMBERS_IN_DATABASE_SINCE else disk.logged_url

    def start(self, peers: Mapping[str, str] | None = None, token: str = "", is_alone: bool = False) -> None:
        """Start on the disk as it is, or on an empty one among `peers`, in a new cluster if `token`.

        If it `is_alone` it drops all other members.
        """
        cluster, machine = self._cluster, self._cluster.machines[self._keeper]
        name, client_url = member_name(self._keeper), f"https://{machine.address}:{machine.etcd_port}"
        members = peers or {name: machine.peer_url}
        settings = self._settings | {
            "name": name,
            "data-dir": self.data_folder,
            "listen-client-urls": f"https://{machine.listen_address()}:{machine.etcd_port}",
            "advertise-client-urls": client_url,
            "listen-peer-urls": f"https://{machine.listen_address()}:{machine.peer_port}",
            "initial-advertise-peer-urls": machine.peer_url,
            "initial-cluster": ",".join(f"{member}={url}" for member, url in members.items()),
            "initial-cluster-state": "new" if token else "existing",  # never bootstrap by accident
            "initial-cluster-token": token or "unused",
            "force-new-cluster": "true" if is_alone else "false",
        }
        for side in ("", "peer-"):
            settings[f"{side}trusted-ca-file"] = cluster.ca_file
            settings[f"{side}cert-file"] = cluster.cert_file
            settings[f"{side}key-file"] = cluster.key_file
        command = [str(self._program), *_flags(settings)]
        with contextlib.suppress(OSError):
            reserve_space(self.data_folder)
        # Threads that wake each other cost a third of a small cluster's time in etcd.
        threads = 1 if len(cluster.machines) <= FEW_CLIENTS else 4
        environment = {"GOMAXPROCS": str(threads), "GOGC": "200"}  # and no ETCD_* setting, and no proxy
        end_torn_line(self.log_path)
        with self.log_path.open("ab") as log:
            # In a session of its own. Ctrl-C then leaves it up while the keeper completes its copies. And
            # Linux shares the cores between sessions first, so hosts cannot starve it of its heartbeats.
            self._process = spawn(command, stdout=log, stderr=log, env=environment, start_new_session=True)
        self.has_run = True
        self._list_processes()

    def stop(self, grace_s: float = 0.0) -> None:
        """With some grace a member that leads hands over first."""
        if process := self._process:
            if grace_s:
                process.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(grace_s)
            process.kill()
            process.wait()
            self._process = None
            self._list_processes()

    def wipe(self) -> None:
        remove_folder(self.data_folder)

    def last_words(self) -> str:
        """Why it ended, as far as its log tells."""
        tail = b""
        with contextlib.suppress(OSError), self.log_path.open("rb") as log:
            log.seek(max(0, log.seek(0, os.SEEK_END) - LAST_WORDS_BYTES))
            tail = log.read()
        lines = tail.decode(errors="replace").splitlines()
        last_error = ""  # other threads may still log errors after the fatal one
        for line in reversed(lines):
            with contextlib.suppress(msgspec.DecodeError):
                entry = msgspec.json.decode(line, type=_LogLine)
                words = f"{entry.msg}: {entry.error}".removesuffix(": ")[:MAX_LAST_WORDS]
                if entry.level in ("fatal", "panic"):
                    return words
                if entry.error and line is lines[-1]:
                    last_error = words
        return last_error or (lines[-1][:MAX_LAST_WORDS] if lines else "it logged nothing")

    def trim_log(self) -> None:
        with contextlib.suppress(OSError):
            if self.log_path.stat().st_size > MAX_LOG_BYTES:
                os.truncate(self.log_path, 0)

    def _list_processes(self) -> None:
        entries = [ProcessEntry("keeper", self._keeper, os.getpid())]
        if self._process:
            entries.append(ProcessEntry("etcd", self._keeper, self._process.pid))
        with contextlib.suppress(OSError):  # a full disk must not keep etcd from starting
            write_processes(self._folder, entries)
