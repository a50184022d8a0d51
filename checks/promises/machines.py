"""A cluster of `turncoat node`s on this computer, and the things that can happen to one of them.

With a link speed, each machine has its own cores and a network namespace, and this process's namespace
routes between them. Packets are dropped there, so a sender learns nothing, as on a real network.
All nodes stay in this session, because the kernel shares processors between sessions first.
"""

import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from checks.promises.disks import Disk
from turncoat.ledger.cluster import FILE_NAME, Machine, generate_keys, write_local_cluster, write_machines
from turncoat.queue.job import NODE_FOLDER
from turncoat.system.family import await_death, family
from turncoat.system.processes import ProcessEntry, read_processes, spawn

TURNCOAT = (sys.executable, "-m", "turncoat")
KEEPERS = 3
POLL_S = 0.02
IMAGE_SIZE = "16G"  # sparse


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def address(index: int) -> str:
    return f"10.9.{index}.2"


def send_signal(processes: Iterable[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


class Machines:
    def __init__(
        self,
        folder: Path,
        count: int,
        link_mbit_s: float | None,
        *,
        keepers: int = KEEPERS,
        cores: float | None = None,
        last_joins: bool = False,
    ) -> None:
        """The options need links. `cores` is what each declares, in place of its share."""
        self.keepers, self.listed_count = keepers, count - last_joins
        self.images: list[Disk] = []
        self.flags: list[str] = []  # of the nodes that start from now on
        self.folder, self.count, self.cluster_file = folder, count, folder / FILE_NAME
        self._link_mbit_s = link_mbit_s
        self._cores = sorted(os.sched_getaffinity(0))
        self._nodes: dict[int, subprocess.Popen[bytes]] = {}
        if not link_mbit_s:
            write_local_cluster(folder, count)
            return
        if any(link.isup for link in psutil.net_if_stats().values()):
            raise RuntimeError("this changes the network, so it runs only under `unshare -rn`")
        shell("ip link set lo up && ip route add blackhole 10.9.0.0/16")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self._declared = cores or len(self._cores) / count
        listed = [
            Machine(address=address(k), keeper=k < keepers, cores=self._declared)
            for k in range(self.listed_count)
        ]
        write_machines(self.cluster_file, listed)
        generate_keys(self.cluster_file)

    @contextmanager
    def on_images(self) -> Iterator[None]:
        """Gives each a file system of its own. The images stay, for a look at what they held."""
        try:
            self.images.extend(Disk(self.folder / "machines", k, IMAGE_SIZE) for k in range(self.count))
            yield
        finally:
            for image in self.images:
                image.thaw()
            self.stop()
            for image in self.images:
                image.close()

    def disk(self, index: int) -> Path:
        return self.images[index].mnt / "disk" if self.images else self.folder / "machines" / str(index)

    def has_exited(self, index: int) -> bool:
        return self._nodes[index].poll() is not None

    def processes(self, index: int) -> list[psutil.Process]:
        return family(self._nodes[index].pid)

    def listed(self, index: int) -> list[ProcessEntry]:
        return read_processes(self.disk(index) / NODE_FOLDER)

    def start(self, index: int) -> None:
        command = [*TURNCOAT, "node", f"--cluster={self.cluster_file}", *self.flags]
        is_listed = index < self.listed_count
        command += (
            [f"--machine={index}"] if is_listed else [f"--join={address(index)}", f"--cores={self._declared}"]
        )
        command.append(f"--folder={self.disk(index)}")
        with (self.folder / f"node{index}.log").open("ab") as log:
            node = spawn([*self._enclosure(index), *command], stdout=log, stderr=log)
        self._nodes[index] = node
        if self._link_mbit_s:
            while Path(f"/proc/{node.pid}/ns/net").readlink() == Path("/proc/self/ns/net").readlink():
                time.sleep(POLL_S)
            shell(
                f"ip link add to{index} type veth peer name eth netns {node.pid} && "
                f"ip address add 10.9.{index}.1/24 dev to{index} && "
                f"ip link set to{index} up && {self._cap(f'to{index}')}"
            )

    def halt(self, indexes: Sequence[int]) -> list[psutil.Process]:
        """Stops their processes and takes down their links, so that nobody will see a connection close."""
        everyone = [process for index in indexes for process in self.processes(index)]
        send_signal(everyone, signal.SIGSTOP)
        if self._link_mbit_s:
            shell(" && ".join(f"ip link set to{index} down" for index in indexes))
        return everyone

    def kill(self, indexes: Sequence[int]) -> None:
        """Unsynced writes survive."""
        everyone = self.halt(indexes)
        send_signal(everyone, signal.SIGKILL)
        await_death(everyone)
        for index in indexes:
            self.unplug(index)

    def unplug(self, index: int) -> None:
        self._nodes[index].wait()
        if self._link_mbit_s:  # the link may have gone with its namespace
            subprocess.run(["ip", "link", "delete", f"to{index}"], stderr=subprocess.DEVNULL, check=False)

    def route(self, pairs: Iterable[tuple[int, int]], *, dropped: bool) -> None:
        verb = "add" if dropped else "delete"
        rules = [f"rule {verb} from {address(one)} to {address(other)} blackhole\n" for one, other in pairs]
        subprocess.run(["ip", "-batch", "-"], input="".join(rules), text=True, check=True)

    def stop(self) -> None:
        for node in self._nodes.values():
            node.terminate()
            node.send_signal(signal.SIGCONT)  # in case a fault was interrupted
        for index in self._nodes:
            self.unplug(index)

    def _cap(self, link: str) -> str:
        return f"tc qdisc add dev {link} root tbf rate {self._link_mbit_s}mbit burst 1mb latency 20ms"

    def _enclosure(self, index: int) -> list[str]:
        if not self._link_mbit_s:
            return []
        share = len(self._cores) / self.count  # neighbours share a core if that is not whole
        cores = ",".join(map(str, self._cores[math.floor(index * share) : math.ceil((index + 1) * share)]))
        setup = (
            "until ip link set eth up 2>/dev/null; do sleep 0.05; done; ip link set lo up; "
            f"ip address add {address(index)}/24 dev eth; ip route add default via 10.9.{index}.1; "
            f'{self._cap("eth")}; exec "$@"'
        )
        return ["unshare", "-n", "taskset", "-c", cores, "sh", "-c", setup, "-"]
