"""Measures what faults and liars cost a local `turncoat run`, from outside, each beside its calm control.

    python bench/faults.py SCENARIO... [--workers N] [--set KEY=VALUE]... [--seed N] [--keep DIR]
        [--records DIR] [--one-host]

The workload is the headline's, without its attack unless a scenario says so. Every run is also checked for
a changed, skipped or repeated step and for an honest conviction, and leaves its logs and its use of the
processors in the records. Each target prints "met" or "MISSED", and a miss exits 1.
"""

import argparse
import random
import sys
import tempfile
import time
from pathlib import Path

import psutil
from fault_bench import Bench
from faults_lying import flood, flood_in_turns, liars, silence
from faults_moves import moves
from faults_slow import busy_loops, long_calm, throttled_machine
from faults_stopped import kills, lost_leader, lost_machine, paused_in_turns, paused_worker

RECORDS = Path(__file__).parents[1] / "build" / "fault-records"
SCENARIOS = {
    each.__name__: each
    for each in (paused_worker, paused_in_turns, lost_machine, flood, flood_in_turns, silence, liars, kills)
} | {each.__name__: each for each in (throttled_machine, busy_loops, long_calm, lost_leader, moves)}


def print_other_load() -> None:
    """A timing means little unless this is near zero."""
    print(f"other programs use {psutil.cpu_percent(1):.0f}% of the processors", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--workers", type=int, default=512)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--seed", type=int, default=0, help="of the victims")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="leave the runs' folders here")
    parser.add_argument(
        "--records", type=Path, default=RECORDS, metavar="DIR", help="for logs and processor use"
    )
    parser.add_argument("--one-host", action="store_true", help="in place of four machines with one each")
    arguments = parser.parse_args()
    records = arguments.records / time.strftime("%Y%m%d-%H%M%S")
    print(f"records are kept in {records}")
    with tempfile.TemporaryDirectory() as scratch:
        folder = arguments.keep or Path(scratch)
        folder.mkdir(parents=True, exist_ok=True)
        bench = Bench(folder, records, arguments.workers, arguments.set, random.Random(arguments.seed))
        if arguments.one_host:
            bench.machines = None
        for name in arguments.scenarios:
            print(f"{name}: {SCENARIOS[name].__doc__}", flush=True)
            print_other_load()
            SCENARIOS[name](bench)
            print_other_load()
    sys.exit(int(bench.missed))


if __name__ == "__main__":
    main()
