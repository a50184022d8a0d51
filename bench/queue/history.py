"""How fast `queue` and the dashboard answer with a year of history: 1,500 runs of 20,000 steps.

One real job under attack runs a few steps. Its results are stretched to 20,000 steps and entered as
1,500 ended jobs, each with its own entry in the queue and the ledger and its own folder on every keeper.
They share the stretched files, and have no stored steps. The cluster is then restarted, and each
answer is timed on every node, with a run that the node has not shown before.

    python bench/queue/history.py
"""

import argparse
import random
import statistics
import sys
import time
import urllib.request
from collections.abc import Callable
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec
from harness import admin_of, local_cluster, processor_s, turncoat
from msgspec.structs import replace

from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import load_cluster
from turncoat.ledger.etcd import Etcd
from turncoat.protocol.lead import Status
from turncoat.queue.files.blobs import Blobs
from turncoat.queue.job import NODE_FOLDER, Job
from turncoat.queue.table import QueueTable
from turncoat.results.files import METRICS_FILE, STEPS_FILE, read_metrics, read_steps
from turncoat.server import up_down
from turncoat.spec.schema import StorageSpec

STEPS = 20_000
REAL_STEPS = 10
SWEEP = 30
RESEARCHERS = 40
YEAR_S = 365 * 86_400
LIMIT_S = 1.0
IDLE_S = 10.0
REPEATS = 3


def stretched(lines: list) -> bytes:
    return b"".join(
        msgspec.json.encode(replace(lines[step % len(lines)], step=step, time=lines[0].time + step / 4))
        + b"\n"
        for step in range(1, STEPS + 1)
    )


def generate(folder: Path, workers: int, runs: int) -> None:
    client, cluster = admin_of(folder), load_cluster(folder / "cluster.toml")
    spec = {"workers": workers, "steps": REAL_STEPS, "model": {"hidden": [4]}, "audit": {"expel": False}}
    [real] = client.submit(spec | {"attack": [{"name": "alie", "share": 0.25}]})
    assert client.wait(real).state == "finished"
    run = client.fetch(real, folder / "real")
    table = QueueTable(Etcd(cluster))
    table.refresh()
    model, results = table.jobs[real], dict(table.jobs[real].results)
    for name, lines in ((STEPS_FILE, read_steps(run)), (METRICS_FILE, read_metrics(run))):
        (run / name).write_bytes(stretched(lines))
        print(f"{name}: {(run / name).stat().st_size / 1e6:.1f} MB")
        for keeper in cluster.keepers:
            results[name] = Blobs(folder / "machines" / str(keeper) / NODE_FOLDER).adopt(run / name)

    def jobs_from(first: int) -> list[Job]:
        ended = time.time() - YEAR_S * max(0, 1 - first / runs)
        common = {"submission": str(first), "owner": f"r{first // SWEEP % RESEARCHERS}", "ended": ended}
        return [
            replace(
                model,
                id=str(k),
                run=f"{k}-0",
                name=f"seed={k}",
                results=results,
                steps=STEPS,
                step=STEPS,
                **common,
            )
            for k in range(first, first + SWEEP)
        ]

    for sweep in range(runs // SWEEP):
        table.submit("generator", str(sweep), jobs_from)
    for job in table.jobs.values():
        if job.id != real:
            with closing(Ledger(cluster, job.run)) as ledger:
                ledger.create(bytes.fromhex(job.bundle or ""), StorageSpec())
                ledger.end(0, Status("finished"))


def seconds(action: Callable[[], object]) -> float:
    began = time.perf_counter()
    action()
    return time.perf_counter() - began


def measure(folder: Path, runs: int) -> dict[str, list[float]]:
    headers = {"Authorization": f"Bearer {(folder / 'admin.token').read_text().strip()}"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    unseen = iter(random.Random(0).sample(range(2, runs), 100))
    paths = ["/", "/api/jobs", "/api/jobs?ended=50", "/api/jobs?owner=r7", "/api/machines", "/metrics"]
    paths += ["/api/jobs/{}", "/api/jobs/{}/view"]

    def get(url: str) -> None:
        with opener.open(urllib.request.Request(url, headers=headers)) as answer:
            answer.read()

    def queue(*flags: str) -> None:
        turncoat("queue", "--cluster", folder, *flags).check_returncode()

    urls = [machine.url for machine in admin_of(folder).machines()] * REPEATS
    times = {
        path: [seconds(partial(get, url + path.format(next(unseen) if "{" in path else 0))) for url in urls]
        for path in paths
    }
    for flags in ((), ("--json",)):
        times[" ".join(["turncoat queue", *flags])] = [seconds(partial(queue, *flags)) for _ in urls]
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=1500)
    parser.add_argument("--workers", type=int, default=512)
    flags = parser.parse_args()
    with local_cluster(None) as folder:
        generate(folder, flags.workers, flags.runs)
        up_down.down(folder)
        print(f"up in {seconds(partial(up_down.up, folder)):.1f} s with {len(admin_of(folder).queue())} jobs")
        times = measure(folder, flags.runs)
        before = {role: processor_s(folder, role) for role in ("node", "keeper", "etcd")}
        time.sleep(IDLE_S)
        for role, used_s in before.items():
            print(f"idle, all {role} processes: {(processor_s(folder, role) - used_s) / IDLE_S:.2f} cores")
        size = max(path.stat().st_size for path in folder.glob("machines/*/etcd/**/db"))
        print(f"etcd's database: {size / 1e6:.1f} MB")
    for what, each in times.items():
        print(f"{what:28} median {statistics.median(each) * 1000:5.0f} ms, worst {max(each) * 1000:5.0f} ms")
    sys.exit(max(map(max, times.values())) > LIMIT_S)


if __name__ == "__main__":
    main()
