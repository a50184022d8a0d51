"""Times a machine's return while the keeper that it asks first sends slowly, but is never silent.

    unshare -rn python -m bench.slow_keeper [--mbit-s RATE]...

Eight machines run the headline over capped links. Only the answers of keeper 2 get the lower rate, so
it stores every step and the run keeps its pace. Machine 5 is cut off, briefly and then for longer.
"""

import argparse
import statistics
import tempfile
import time
from itertools import pairwise
from pathlib import Path

from checks.promises.clients import Node
from checks.promises.local import JOB, await_first_step, launch
from checks.promises.machines import Machines, shell
from turncoat.ledger.cluster import load_cluster

HEADLINE = Path(__file__).parents[1] / "examples" / "headline.toml"
WORKERS, MACHINES, LINK_MBIT_S = 512, 8, 2200
KEEPER, VICTIM = 2, 5
CUTS_S = (2.0, 8.0)  # too few steps to be given another host's state, and enough
CALM_S, POLL_S = 6.0, 0.2
LIMIT_S = 30.0  # after a minute the workers would start elsewhere


def slow_answers(machines: Machines, mbit_s: float) -> None:
    """What leaves the keeper's port gets a rate of its own, beside that of the machine's other traffic."""
    port = load_cluster(machines.cluster_file).machines[KEEPER].keeper_port
    commands = [
        "qdisc delete dev eth root",
        "qdisc add dev eth root handle 1: htb default 1",
        f"class add dev eth classid 1:1 htb rate {LINK_MBIT_S}mbit burst 1mb cburst 1mb quantum 9000",
        f"class add dev eth classid 1:2 htb rate {mbit_s}mbit burst 128kb cburst 128kb quantum 9000",
        f"filter add dev eth parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:2",
    ]
    shell(" && ".join(f"nsenter -t {machines.processes(KEEPER)[0].pid} -n tc {each}" for each in commands))


def time_return(machines: Machines, node: Node, cut_s: float) -> float | None:
    pairs = [(other, VICTIM) for other in range(MACHINES) if other != VICTIM]
    machines.route(pairs, dropped=True)
    time.sleep(cut_s)
    machines.route(pairs, dropped=False)
    healed_at = time.time()
    while time.time() < healed_at + LIMIT_S:
        for step in node.steps(JOB, 0).steps:
            if step.time > healed_at and step.inputs == WORKERS:
                return step.time - healed_at
        time.sleep(POLL_S)
    return None


def measure(machines: Machines, rates_mbit_s: list[float]) -> None:
    launch(machines, HEADLINE, ["steps=3000", "optimizer.rate=0.001"])
    await_first_step(machines)
    node = Node(machines.cluster_file, 0)
    for mbit_s in rates_mbit_s:
        for cut_s in CUTS_S:
            slow_answers(machines, LINK_MBIT_S)
            time.sleep(CALM_S)
            step_s = statistics.median(b.time - a.time for a, b in pairwise(node.steps(JOB, 0).steps[-8:]))
            slow_answers(machines, mbit_s)
            back_s = time_return(machines, node, cut_s)
            back = f"not back in {LIMIT_S:.0f} s" if back_s is None else f"back after {back_s:.1f} s"
            print(
                f"{mbit_s:.0f} Mbit/s, steps of {step_s:.2f} s, cut off for {cut_s:.0f} s: {back}", flush=True
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--mbit-s", type=float, action="append", metavar="RATE")
    rates_mbit_s = parser.parse_args().mbit_s or [LINK_MBIT_S, 200, 140, 100, 20]
    with tempfile.TemporaryDirectory() as folder:
        machines = Machines(Path(folder), MACHINES, LINK_MBIT_S)
        try:
            measure(machines, rates_mbit_s)
        finally:
            machines.stop()


if __name__ == "__main__":
    main()
