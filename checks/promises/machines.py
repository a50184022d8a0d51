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
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import psutil

from turncoat.ledger.cluster import FILE_NAME, Machine, generate_keys, write_local_cluster, write_machines
from turncoat.queue.job import NODE_FOLDER
from turncoat.system.family import await_death, family
from turncoat.system.processes import ProcessEntry, read_processes, spawn

TURNCOAT = (sys.executable, "-m", "turncoat")
KEEPERS = 3
POLL_S = 0.02


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def address(index: int) -> str:
    return f"10.9.{index}.2"


def send_signal(processes: Iterable[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


class Machines:
    def __init__(self, folder: Path, count: int, link_mbit_s: float | None) -> None:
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
        cores = len(self._cores) / count
        listed = [Machine(address=address(k), keeper=k < KEEPERS, cores=cores) for k in range(count)]
        write_machines(self.cluster_file, listed)
        generate_keys(self.cluster_file)

    def disk(self, index: int) -> Path:
        return self.folder / "machines" / str(index)

    def processes(self, index: int) -> list[psutil.Process]:
        return family(self._nodes[index].pid)

    def listed(self, index: int) -> list[ProcessEntry]:
        return read_processes(self.disk(index) / NODE_FOLDER)

    def start(self, index: int) -> None:
        command = [*TURNCOAT, "node", f"--cluster={self.cluster_file}", f"--machine={index}"]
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

    def kill(self, indexes: Iterable[int]) -> None:
        """Links go first, so that nobody sees a connection close. Unsynced writes survive."""
        victims = {index: self.processes(index) for index in indexes}
        everyone = [process for processes in victims.values() for process in processes]
        send_signal(everyone, signal.SIGSTOP)
        if self._link_mbit_s:
            shell(" && ".join(f"ip link set to{index} down" for index in victims))
        send_signal(everyone, signal.SIGKILL)
        await_death(everyone)
        for index in victims:
            self._unplug(index)

    def _unplug(self, index: int) -> None:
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
        for index in self._nodes:
            self._unplug(index)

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
