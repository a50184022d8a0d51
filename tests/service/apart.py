"""A cluster whose nodes have addresses of their own, so that hosts pack what they send as in a real pool."""

import json
from contextlib import contextmanager

from msgspec.structs import replace

from tests.service.lasting import Lasting
from tests.support import assert_no_traceback, eventually
from turncoat.ledger.cluster import generate_keys, load_cluster, write_local_cluster, write_machines

MACHINES = 3


class Apart(Lasting):
    def host_logs(self, job):
        """Of one that has ended."""
        eventually(lambda: not [*self.out.glob(f"machines/*/runs/{job}-*/host.log")])
        return "".join(path.read_text() for path in self.out.glob(f"machines/*/logs/{job}-*/**/host.log"))

    def assert_as_simulated(self, *sets):
        """A job has the models and convictions of a simulation, and verifies. Returns its logs."""
        flags = [f"--set={each}" for each in sets]
        [job] = self.admin.submit(self.spec, sets, machines=MACHINES)
        simulated, fetched = (self.spec.with_name(f"{name} {job}") for name in ("simulated", "job"))
        self.turncoat("simulate", self.spec, "--out", simulated, "--cores=1", *flags)
        ended = self.admin.wait(job)
        assert ended.state == "finished", (job, ended.reason)
        self.admin.fetch(job, fetched)
        assert _course(fetched) == _course(simulated), f"job {job} differs from its simulation"
        self.turncoat("verify", fetched, "--cores=1", f"--steps=1-{ended.step}")
        assert_no_traceback(logs := self.host_logs(job), "a host's log")
        return logs


def _course(run):
    models = [json.loads(line)["model_hash"] for line in (run / "steps.jsonl").read_text().splitlines()]
    convicted = json.loads((run / "summary.json").read_text())["convicted"]
    return models, sorted((each["step"], each["worker"]) for each in convicted)


@contextmanager
def nodes_apart(root, fault=""):
    cluster = Apart(root)
    if fault:
        cluster.plant(fault)
    file = write_local_cluster(cluster.out, MACHINES, cores=MACHINES)
    machines = enumerate(load_cluster(file).machines, 2)
    write_machines(file, [replace(each, address=f"127.0.0.{last}") for last, each in machines])
    generate_keys(file)
    nodes = [
        cluster.start(
            "node", "--cluster", file, "--machine", k, "--folder", cluster.out / "machines" / str(k)
        )
        for k in range(MACHINES)
    ]
    try:
        yield cluster
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()
