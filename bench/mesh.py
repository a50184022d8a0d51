"""What all-to-all rounds in series cost through the hosts' mesh. Start it on every machine.

python -m bench.mesh MACHINE ADDRESS,ADDRESS,... STEP...

A step lists the megabytes that a machine sends in each of its rounds, as in 2.5,0.01,3.2,5. With +4 after
it, the next machine also gets 4 MB in the background, and the step ends with a pause in which they fit.
"""

import os
import queue
import statistics
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np

from turncoat.exchange.mesh import Mesh
from turncoat.ledger.cluster import PORTS_PER_MACHINE, Cluster, Machine
from turncoat.system.heap import keep_freed_memory

FIRST_PORT = 9000
MOST_STEPS, MOST_MEGABYTES = 250, 2500
PAUSE_S = 0.03
STEPS_A_COUNT = 5  # of losses, which a host makes twice a second


class Member:
    def __init__(self, peers: int) -> None:
        self._peers, self._arrived = peers, Counter[bytes]()
        self.rounds: queue.SimpleQueue[bytes] = queue.SimpleQueue()
        self.links: queue.SimpleQueue[int] = queue.SimpleQueue()

    def allocate(self, machine: int, header: bytes, size: int) -> Any:
        return np.empty(size, np.uint8)

    def on_bulk(self, machine: int, header: bytes, payload: Any) -> None:
        self._arrived[header] += 1
        if header and self._arrived[header] == self._peers:
            self.rounds.put(header)

    def on_link(self, machine: int, up: bool) -> None:
        self.links.put(machine)


def time_steps(mesh: Mesh, member: Member, peers: list[int], step: str) -> str:
    rounds, _, trailing = step.partition("+")
    megabytes = [float(each) for each in rounds.split(",")]
    arrays = [np.ones(max(64, int(1e6 * each / len(peers))), np.uint8) for each in megabytes]
    background = np.ones(int(1e6 * float(trailing or 0)), np.uint8)
    count = min(MOST_STEPS, round(MOST_MEGABYTES / max(1.0, sum(megabytes))))
    times_ms, began_s = [], time.process_time()
    for number in range(count):
        began_at = time.monotonic()
        if trailing:
            mesh.send_background(peers[0], b"", [background])
        for index, array in enumerate(arrays):
            mesh.send_to_each(peers, f"{step} {number} {index}".encode(), [array])
            member.rounds.get()
        times_ms.append(1e3 * (time.monotonic() - began_at))
        if number % STEPS_A_COUNT == 0:
            mesh.take_segments()
        if trailing:
            time.sleep(PAUSE_S)
    warm_ms, used_ms = times_ms[count // 5 :], 1e3 * (time.process_time() - began_s) / count
    return (
        f"{step} MB: median {statistics.median(warm_ms):.1f} ms, mean {statistics.mean(warm_ms):.1f}, "
        f"longest {max(warm_ms):.0f}, processor {used_ms:.2f}"
    )


def main() -> None:
    keep_freed_memory()
    machine, addresses = int(sys.argv[1]), sys.argv[2].split(",")
    machines = [
        Machine(address=address, port=FIRST_PORT + index * PORTS_PER_MACHINE, cores=os.cpu_count() or 1)
        for index, address in enumerate(addresses)
    ]
    peers = [(machine + offset) % len(machines) for offset in range(1, len(machines))]
    mesh, member = Mesh(Cluster(Path(), machines, bytes(32)), "bench", machine, peers), Member(len(peers))
    mesh.start(member, lambda peer: machines[peer].host_ports[0])
    for _ in peers:
        member.links.get()
    for step in sys.argv[3:]:
        line = time_steps(mesh, member, peers, step)
        if machine == 0:
            print(line, flush=True)
    time.sleep(1)  # for the others' last round
    os._exit(0)


if __name__ == "__main__":
    main()
