"""One job on machines of this computer, under seeded faults, recorded from start to end.

python -m checks.promises.local --help
"""

import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
import psutil
import typer

from checks.promises import clients
from checks.promises.dealer import Dealer
from checks.promises.evidence import METRICS, SAMPLES, WORKERS, Sample
from checks.promises.machines import TURNCOAT, Machines
from checks.promises.mirror import Mirror
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import load_cluster
from turncoat.ledger.errors import Unavailable
from turncoat.spec import load_spec
from turncoat.system.files import append_line
from turncoat.system.processes import spawn

JOB = "1"
POLL_S = 1.0
MIRROR_EVERY_S = 2.0  # less than a fault lasts, so a disk has been read before it is replaced
SAMPLE_EVERY_S = 60.0
CALM_END_S = 30.0  # the last fault's recovery is part of the record
ENDED = ("finished", "failed", "diverged", "cancelled")


def sample(machines: Machines, ledger: Ledger, record: Path) -> None:
    memory_bytes: Counter[str] = Counter()
    files = 0
    for index in range(machines.count):
        roles = {entry.pid: entry.role for entry in machines.listed(index)}
        for process in machines.processes(index):
            with suppress(psutil.Error):
                memory_bytes[roles.get(process.pid, "other")] += process.memory_full_info().pss
                files += process.num_fds()
    used = subprocess.run(["du", "-sB1", machines.folder / "machines"], capture_output=True, check=False)
    with suppress(Unavailable):
        line = Sample(time.time(), ledger.read().step, dict(memory_bytes), files, int(used.stdout.split()[0]))
        append_line(record / SAMPLES, msgspec.json.encode(line))


def repeat(work: Callable[[], None], every_s: float, stop: threading.Event) -> threading.Thread:
    def loop() -> None:
        while not stop.wait(every_s):
            work()

    thread = threading.Thread(target=loop, daemon=True)
    thread.start()
    return thread


def launch(machines: Machines, spec: Path, sets: list[str]) -> None:
    """Start every machine, and submit the job."""
    for index in range(machines.count):
        machines.start(index)
    flags = [f"--cluster={machines.cluster_file}", *(f"--set={one}" for one in sets)]
    subprocess.run([*TURNCOAT, "submit", spec, *flags], check=True)


def await_first_step(machines: Machines) -> Ledger:
    node = clients.Node(machines.cluster_file, 0)
    while not (answer := node.steps(JOB, 0)).steps:
        if answer.state in ENDED:
            raise RuntimeError(f"the job has {answer.state}: {answer.reason}")
        time.sleep(POLL_S)
    [store] = machines.folder.glob("machines/0/store/*")
    return Ledger(load_cluster(machines.cluster_file), store.name)


def has_ended(node: clients.Node) -> bool:
    with suppress(*clients.FAILURES):
        return node.ask(f"jobs/{JOB}")["state"] in ENDED
    return False


def record_job(machines: Machines, inputs_every: int, harsh: bool, minutes: float, seed: int) -> None:
    record, node = machines.folder / "record", clients.Node(machines.cluster_file, 0)
    ledger = await_first_step(machines)
    watch = ["watch", str(record), f"--cluster={machines.cluster_file}", f"--job={JOB}"]
    watcher = spawn(
        [sys.executable, "-m", "checks.promises", *watch, *([] if harsh else ["--submit-every-s=0"])]
    )
    record.mkdir(exist_ok=True)
    calm, done = threading.Event(), threading.Event()
    mirrors = [Mirror(machines.disk(k), record / WORKERS / str(k), JOB) for k in range(machines.count)]
    threads = [repeat(mirror.catch_up, MIRROR_EVERY_S, done) for mirror in mirrors]
    threads.append(repeat(lambda: sample(machines, ledger, record), SAMPLE_EVERY_S, done))
    deadline = time.time() + 60 * minutes
    repeat(lambda: calm.set() if time.time() > deadline or has_ended(node) else None, POLL_S, calm)
    signal.signal(signal.SIGTERM, lambda *_: calm.set())
    dealer = Dealer(machines, ledger, record, seed)
    if harsh:
        dealer.harsh(inputs_every, calm)
    else:
        dealer.steady(calm)
    if not has_ended(node):
        time.sleep(CALM_END_S)
    done.set()
    watcher.terminate()
    watcher.wait()
    for thread in threads:
        thread.join()
    for mirror in mirrors:
        mirror.catch_up()
    clients.recall(node, JOB, record)
    sample(machines, ledger, record)


def main(
    spec: Annotated[Path, typer.Argument(exists=True, dir_okay=False)],
    folder: Annotated[Path, typer.Option(help="Is made. Gets the disks, record/ and the fetched run/.")],
    sets: Annotated[list[str] | None, typer.Option("--set", help="As for `turncoat submit`.")] = None,
    count: Annotated[int, typer.Option("--machines", min=4)] = 4,
    link_mbit_s: Annotated[float | None, typer.Option(help="Deal harsh faults, over such links.")] = None,
    minutes: Annotated[float, typer.Option(help="Of faults, unless the job ends or SIGTERM comes.")] = 600,
    seed: int = 1,
) -> None:
    """Run a job under faults, and leave a record for `check` and a run for `turncoat verify`."""
    inputs_every = load_spec(spec, sets or ()).storage.inputs_every
    folder.mkdir(parents=True)
    machines = Machines(folder.absolute(), count, link_mbit_s)
    cluster = f"--cluster={machines.cluster_file}"
    try:
        launch(machines, spec, sets or [])
        record_job(machines, inputs_every, bool(link_mbit_s), minutes, seed)
        subprocess.run([*TURNCOAT, "cancel", JOB, cluster], check=False)
        subprocess.run([*TURNCOAT, "fetch", JOB, cluster, f"--out={folder / 'run'}"], check=True)
        os.link(folder / "run" / METRICS, folder / "record" / METRICS)
    finally:
        machines.stop()


if __name__ == "__main__":
    typer.run(main)
