"""The scorer of one job: a process that follows its run until it ends, and writes its results.

It is a process of its own because it runs the researcher's plug-ins. It exits with 0 once
summary.json has the run's true ending, which may be that it cannot be scored. Up to 0.6.0 the queue could
settle another ending than the ledger has, so it is told the queue's in `ending.json`.
"""

import argparse
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from turncoat.faults.noted import NoteReader
from turncoat.ledger.client import Ledger
from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.replication.health import diagnose
from turncoat.ledger.trust.permit import Permit
from turncoat.process.exits import MET_PASSING_ERROR
from turncoat.protocol.lead import Status
from turncoat.protocol.manifest import Manifest, read_manifest
from turncoat.results.events import Event, log_event, read_events
from turncoat.results.files import BUNDLE
from turncoat.results.follow import Follower
from turncoat.spec.errors import Hindered
from turncoat.system.processes.programs import take_handed

ENDING_FILE = "ending.json"
UNREADABLE = "some committed steps could not be read"
FAULTS_EVERY_S = 1.0
LOOK_S = 0.5


class FaultLog:
    """Puts each strike that the job's hosts have noted into its events, once."""

    def __init__(self, cluster: Cluster, machine: int, manifest: Manifest, folder: Path) -> None:
        self._notes = NoteReader(Etcd(cluster, machine), manifest.run) if manifest.spec.fault else None
        self._folder = folder
        self._logged = set(read_events(folder))
        self.read_at = 0.0

    def catch_up(self) -> None:
        for note in self._notes.read_new() if self._notes else []:
            event = Event(time=note.time, kind="fault", step=note.step, machine=note.machine, text=note.text)
            if event not in self._logged:
                log_event(self._folder, event)
                self._logged.add(event)
        self.read_at = time.monotonic()


def watch(cluster: Cluster, machine: int, folder: Path, turn: int) -> None:
    manifest, _ = read_manifest(folder / BUNDLE)
    ledger = Ledger(cluster, manifest.run, machine, True)
    faults = FaultLog(cluster, machine, manifest, folder)
    with Follower(
        folder,
        ledger,
        diagnose=partial(diagnose, cluster),
        is_job=True,
        turn=turn,
        totals=ledger.phase_totals,
    ) as follower:
        while (lead := follower.lead) is None or not lead.status.ended:
            follower.has_ended.wait(LOOK_S)
            if follower.scorer.rot:
                sys.exit(follower.scorer.rot)
            if follower.scorer.hindered:
                raise Hindered(follower.scorer.hindered)
            if time.monotonic() - faults.read_at > FAULTS_EVERY_S:
                with suppress(Unavailable):
                    faults.catch_up()
        faults.catch_up()
        ending = folder / ENDING_FILE
        status = msgspec.json.decode(ending.read_bytes(), type=Status) if ending.exists() else lead.status
        follower.finish("stopped" if status.cancelled else status.state, status.reason)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machine", type=int, required=True)
    parser.add_argument("--folder", type=Path, required=True)
    parser.add_argument("--turn", type=int, default=1)
    flags = parser.parse_args()
    try:
        watch(take_handed(Permit).cluster(), flags.machine, flags.folder, flags.turn)
    except Unavailable as error:
        sys.exit(f"{UNREADABLE}: {error}")
    except Hindered as error:
        print(error, file=sys.stderr)
        sys.exit(MET_PASSING_ERROR)


if __name__ == "__main__":
    main()
