"""Readies the folder of a finished run for more steps."""

import sys
import time
from contextlib import closing, suppress
from pathlib import Path

from turncoat.host.requests.inputs import save_input
from turncoat.launch.launcher import MACHINES_FOLDER, Cpus, Launcher
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import FILE_NAME as CLUSTER_FILE
from turncoat.ledger.cluster import hosts_among, read_machines
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.files.history import FolderHistory
from turncoat.process.clean_process import CannotReproduce, run_apart
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.placement import place_workers
from turncoat.protocol.ports import Setting
from turncoat.protocol.statements import hash_of
from turncoat.replay.rebuild import last_admitted, replayed
from turncoat.results.follow import POLL_S
from turncoat.spec import SpecError
from turncoat.system.room import usable_cores

REOPEN_S = 120.0


def give_momenta_back(out: Path, manifest: Manifest) -> None:
    """A run's end frees its momenta. Hosts would replay them too, but go on meanwhile without the slowest.

    Those are the attackers whose inputs the lab crafted, so the attack would pause for thousands of steps.
    """
    if manifest.spec.has_momentum and FolderHistory(out).head()[0] == manifest.spec.steps:
        print("Replaying the workers' momentum from the last stored inputs.", file=sys.stderr)
        try:
            run_apart(_save_momenta, out, manifest, flaws=manifest.spec.flaws)
        except CannotReproduce as error:
            raise SpecError("--out", f"this run cannot be extended here: {error}.") from error


def take_end_back(out: Path, cpus: Cpus, manifest: Manifest) -> None:
    """This needs a start of the cluster for itself, since keepers who have seen the end go by it."""
    deadline = time.monotonic() + REOPEN_S
    with Launcher(out, cpus) as launcher, closing(Ledger(launcher.cluster, manifest.run)) as ledger:
        while time.monotonic() < deadline:
            with suppress(Unavailable):
                return ledger.reopen(manifest.spec.steps)
            time.sleep(POLL_S)
        ledger.reopen(manifest.spec.steps)


def _save_momenta(out: Path, manifest: Manifest) -> None:
    spec, machines = manifest.spec, read_machines(out / CLUSTER_FILE)
    capacities = [machine.cores for machine in machines]
    homes = place_workers(Setting(spec, manifest.layout.stripes, capacities, (), hosts_among(machines)))
    admitted = last_admitted(out, spec.steps)
    with replayed(out, spec.steps, min(usable_cores(), spec.workers), admitted) as engine:
        for worker, step in admitted.items():
            folder = out / MACHINES_FOLDER / str(homes[worker]) / "runs" / manifest.run
            save_input(folder, worker, step, hash_of(momentum := engine.momentum(worker)), momentum)
