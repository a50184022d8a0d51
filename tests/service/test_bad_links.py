"""Real nodes, each in a network namespace: a link that flaps or drops large packets loses its work."""

import os
import shutil
import subprocess
import sys
import threading
from contextlib import contextmanager
from pathlib import Path

import pytest

from bench.storing_inputs import shell, start_machine
from tests.ledger.rig import eventually
from turncoat import Client
from turncoat.ledger.cluster import Machine, generate_keys, write_machines
from turncoat.ledger.quorum.member import find_etcd

MACHINES, WORKERS, BAD = 4, 8, 3
SPEC = f"workers = {WORKERS}\nsteps = 20000\nmodel.hidden = [8]\naudit = {{ peers = 2, spot = 1 }}"
DOWN_S, UP_S = 1.0, 1.5


@contextmanager
def flapping():
    def flap():
        while not over.wait(UP_S):
            shell(f"ip link set to{BAD} nomaster")
            over.wait(DOWN_S)
            shell(f"ip link set to{BAD} master switch")

    over, thread = threading.Event(), threading.Thread(target=flap, daemon=True)
    thread.start()
    yield
    over.set()
    thread.join()


@contextmanager
def dropping_large_packets():
    shell(
        f"tc qdisc replace dev to{BAD} root tbf rate 1gbit burst 1200 latency 20ms"
    )  # none is above a burst
    yield
    shell(f"tc qdisc delete dev to{BAD} root")


def strike(folder):
    shell("ip link set lo up && ip link add switch up type bridge && ip address add 10.9.0.254/24 dev switch")
    listed = [Machine(address=f"10.9.0.{index + 1}", keeper=index != BAD) for index in range(MACHINES)]
    write_machines(folder / "cluster.toml", listed)
    generate_keys(folder / "cluster.toml")
    (folder / "spec.toml").write_text(SPEC)
    for index in range(MACHINES):
        start_machine(index, folder, 1000)
    client = Client(folder / "cluster.toml")
    eventually(lambda: all(machine.up for machine in client.machines()))
    [job] = client.submit(folder / "spec.toml", machines=MACHINES)

    def await_full_step():
        updates = client.follow(job, client.job(job).step + 3)
        assert any(line.inputs == WORKERS for update in updates for line in update.steps)

    def named():
        return [slow for machine in client.machines() for slow in machine.slow if slow.part == "link"]

    for fault in dropping_large_packets, flapping:
        eventually(lambda: not named())
        await_full_step()
        with fault():
            eventually(lambda: any(slow.taken == "workers" for slow in named()))
            print(fault.__name__, *named())
            assert [slow.machine for slow in named()] == [BAD]
            await_full_step()


@pytest.mark.cluster
def test_a_link_that_flaps_or_drops_large_packets_is_named_and_its_workers_move(tmp_path):
    apart = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
    if not os.environ.get("CI") and (not shutil.which("tc") or subprocess.run([*apart, "true"]).returncode):
        pytest.skip("needs iproute2 and network namespaces")
    find_etcd()  # which cannot be fetched from in there
    module = "tests.service.test_bad_links"
    subprocess.run(
        [*apart, sys.executable, "-m", module, tmp_path], check=True, cwd=Path(__file__).parents[2]
    )


if __name__ == "__main__":
    strike(Path(sys.argv[1]))
