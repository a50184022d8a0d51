"""The host's program: a node, with the lab's attacks, scripted faults and replay plugged in."""

import argparse
import json
import os
import sys
from functools import partial
from pathlib import Path
from typing import Any

from turncoat.bundle.rot import ARRAYS, check_arrays
from turncoat.faults.script import Faults
from turncoat.host.daemon import REFUSAL_FILE, serve
from turncoat.host.health.crash_loop import TURNED_AWAY
from turncoat.host.ports.base import Config
from turncoat.lab.adversary import make_lab
from turncoat.lab.old_floats import floats_of_steps
from turncoat.launch.briefing import Briefing
from turncoat.ledger.local.local_disks import disk_of
from turncoat.process.exits import crash
from turncoat.protocol.manifest import hold_manifest
from turncoat.replay.lost_momenta import MomentumReplay
from turncoat.spec import PluginError
from turncoat.spec.frozen.boundary import making_steps
from turncoat.system.files import write_atomically
from turncoat.system.floats import make_usual
from turncoat.system.processes.programs import module_command, take_handed
from turncoat.system.room import usable_cores
from turncoat.worker.fork_server import cannot_load


def main() -> None:
    parser = argparse.ArgumentParser(description="Run one machine's host of one run.")
    for name in ("bundle", "folder"):
        parser.add_argument(f"--{name}", type=Path, required=True)
    parser.add_argument("--machine", type=int, required=True)
    parser.add_argument("--cores", type=float)
    parser.add_argument("--home", type=json.loads, default=[], help="processors for the host itself")
    parser.add_argument("--shelf", type=json.loads, default=[], help="as in host/copies/left_momenta.py")
    arguments = parser.parse_args()
    try:
        _serve_or_refuse(arguments)
    except Exception as error:
        crash(error)


def _serve_or_refuse(arguments: argparse.Namespace) -> None:
    try:
        _serve(arguments)
    except PluginError as error:
        write_atomically(arguments.folder / REFUSAL_FILE, cannot_load(error).encode(errors="replace"))
        sys.stderr.flush()
        os._exit(TURNED_AWAY)


def _serve(arguments: argparse.Namespace) -> None:
    bundle, folder, machine = arguments.bundle.resolve(), arguments.folder.resolve(), arguments.machine
    briefing = take_handed(Briefing)
    cluster, manifest = briefing.permit.cluster(), briefing.manifest
    hold_manifest(bundle, (manifest, briefing.genesis))
    machines, leaving = briefing.lineup.machines, briefing.lineup.leaving
    of_job = [each for each in machines if each not in leaving]  # only a job is placed
    making_steps(bundle, folder if machines else cluster.path.parent)
    make_usual(floats_of_steps(manifest, bundle))
    available = usable_cores()
    cores = max(1, min(available, round(arguments.cores or cluster.machines[machine].cores)))

    disk = folder.parent.parent
    faults = Faults(manifest.spec, machine, disk, folder, cluster, manifest.run, of_job)
    fork_server = module_command("turncoat.launch.fork_server_main")
    lab = make_lab(manifest.spec, bundle)
    everywhere, momenta = os.sched_getaffinity(0), MomentumReplay(briefing.permit, machine, bundle, available)

    def replay(*given: Any, **named: Any) -> None:
        os.sched_setaffinity(0, everywhere)  # of this thread, and so of the processes that it starts
        momenta(*given, **named)

    code = tuple(name for name in manifest.files if not name.startswith(ARRAYS))
    check_code = partial(check_arrays, bundle, manifest, code)
    hosts = machines or cluster.hosts
    where = cluster, machine, hosts, bundle, disk, folder, cores, arguments.home
    disks = [disk_of(cluster.path, keeper) for keeper in cluster.keepers if keeper not in cluster.hosts]
    parts = briefing.worker_keys, lab, faults.at, fork_server, replay, check_code
    serve(Config(*where, *parts, disks, arguments.shelf if manifest.spec.has_momentum else (), leaving))


if __name__ == "__main__":
    main()
