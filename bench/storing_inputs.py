"""What a step that stores all inputs costs when the links, and not the disks, are the limit.

    unshare -rn python bench/storing_inputs.py --folder DIR [--mbit 150] [--faults calm pause-machine]

Each machine is a `turncoat node` in a network namespace of its own, whose link is capped both ways.
It prints each such step's time and the bytes that each keeper's link took in, beside the ideal.
"""

import argparse
import json
import shutil
import signal
import statistics
import subprocess
import sys
import time
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import psutil

from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import Machine, generate_keys, load_cluster, write_machines
from turncoat.ledger.errors import Unavailable
from turncoat.system.family import family
from turncoat.system.processes import read_processes, spawn

KEEPERS = 3
PARAMETERS = 407_050
SPEC = """
workers = {workers}
steps = {steps}
model.hidden = [512]
defense.iterations = 1
audit = {{ peers = 4, spot = 2 }}
storage.inputs_every = {every}
"""
FAULTS = ("calm", "pause-keeper", "kill-keeper", "pause-machine", "kill-machine")
FAULT_AFTER_S = 1.5
POLL_S = 0.02
TURNCOAT = [sys.executable, "-m", "turncoat"]


def shell(command: str) -> str:
    return subprocess.check_output(command, shell=True, text=True)


def start_machine(index: int, folder: Path, mbit: float) -> subprocess.Popen[bytes]:
    cap = f"root tbf rate {mbit}mbit burst 256kb latency 20ms"
    inside = (
        f"until ip link set eth up 2>/dev/null; do sleep 0.1; done; ip link set lo up; "
        f"ip address add 10.9.0.{index + 1}/24 dev eth; tc qdisc add dev eth {cap}; "
        f'exec "$@" --cluster {folder}/cluster.toml --folder {folder}/{index} --machine {index}'
    )
    with (folder / f"{index}.log").open("wb") as log:
        node = spawn(["unshare", "-n", "sh", "-c", inside, "-", *TURNCOAT, "node"], stdout=log, stderr=log)
    while Path(f"/proc/{node.pid}/ns/net").readlink() == Path("/proc/self/ns/net").readlink():
        time.sleep(POLL_S)
    shell(f"ip link add to{index} type veth peer name eth netns {node.pid}")
    shell(f"ip link set to{index} master switch up && tc qdisc add dev to{index} {cap}")
    return node


def received_mb() -> list[float]:
    links = {link["ifname"]: link for link in json.loads(shell("ip -json -stats link"))}
    return [links[f"to{keeper}"]["stats64"]["tx"]["bytes"] / 1e6 for keeper in range(KEEPERS)]


def await_step(ledger: Ledger, step: int) -> float:
    while True:
        try:
            if ledger.read().step >= step:
                return time.monotonic()
        except Unavailable:
            pass
        time.sleep(POLL_S)


def measure(ledger: Ledger, step: int, fault: str, folder: Path) -> None:
    began, before = await_step(ledger, step - 1), received_mb()
    action, _, target = fault.partition("-")
    keeper = next(entry.pid for entry in read_processes(folder / "2") if entry.role == "keeper")
    targets = {
        "": [],
        "keeper": [psutil.Process(keeper)],
        "machine": family(psutil.Process(keeper).ppid())[1:],
    }
    time.sleep(FAULT_AFTER_S)
    for victim in targets[target]:
        with suppress(psutil.NoSuchProcess):
            victim.send_signal(signal.SIGSTOP if action == "pause" else signal.SIGKILL)
    ended, after = await_step(ledger, step), received_mb()
    for victim in targets[target] if action == "pause" else ():
        victim.resume()
    taken = ", ".join(f"{new - old:.0f}" for old, new in zip(before, after, strict=True))
    print(f"step {step} ({fault}): {ended - began:.1f} s; keepers took in {taken} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folder", type=Path, required=True, help="is made, and deleted afterwards")
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--workers", type=int, default=192)
    parser.add_argument("--mbit", type=float, default=150)
    parser.add_argument("--every", type=int, default=12)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, help="one for each such step")
    flags = parser.parse_args()
    folder, steps = flags.folder.absolute(), (len(flags.faults) + 1) * flags.every
    folder.mkdir(parents=True)
    shell("ip link set lo up && ip link add switch up type bridge && ip address add 10.9.0.254/24 dev switch")
    listed = [Machine(address=f"10.9.0.{k + 1}", keeper=k < KEEPERS, cores=2) for k in range(flags.machines)]
    write_machines(folder / "cluster.toml", listed)
    generate_keys(folder / "cluster.toml")
    (folder / "spec.toml").write_text(SPEC.format(workers=flags.workers, steps=steps, every=flags.every))
    once_mb = flags.workers * PARAMETERS * (1 - 1 / flags.machines) / 1e6
    print(f"once over a keeper's link: {once_mb:.0f} MB, {8 * once_mb / flags.mbit:.1f} s", flush=True)
    nodes = [start_machine(index, folder, flags.mbit) for index in range(flags.machines)]
    try:
        submit = [*TURNCOAT, "submit", folder / "spec.toml", "--cluster", folder / "cluster.toml"]
        subprocess.run(submit, check=True, stdout=subprocess.DEVNULL)
        while not (stores := list(folder.glob("0/store/*"))):
            time.sleep(POLL_S)
        ledger = Ledger(load_cluster(folder / "cluster.toml"), stores[0].name)
        for number, fault in enumerate(flags.faults, 1):
            measure(ledger, number * flags.every, fault, folder)
        await_step(ledger, steps - 1)
        times = [ledger.history().commit_time(step) for step in range(1, steps)]
        gaps = [later - earlier for earlier, later in pairwise(times)]
        print(f"median step {statistics.median(gaps):.2f} s; from step 2:", *(f"{gap:.1f}" for gap in gaps))
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
