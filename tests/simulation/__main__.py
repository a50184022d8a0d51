"""python -m tests.simulation SEED            prints that seed's transcript
python -m tests.simulation FIRST END [N]   runs a range of seeds in N processes, and lists those that fail
"""

import argparse
import multiprocessing
import sys
import traceback

from msgspec import Struct
from msgspec.structs import asdict

from tests.simulation.promises import Breach
from tests.simulation.scenario import make_scenario
from tests.simulation.world import simulate
from turncoat.protocol.entries import Entry, EntryTable
from turncoat.protocol.record import Conviction


def brief(value):
    match value:
        case bytes():
            return value[:3].hex()
        case float():
            return f"{value:.3f}"
        case Entry():
            return f"{value.worker}{'!' * value.reset}"
        case Conviction():
            return f"{value.worker}:{value.reason}"
        case Struct() if not isinstance(value, EntryTable):
            return f"{type(value).__name__}({' '.join(f'{k}={brief(v)}' for k, v in asdict(value).items())})"
        case list() | tuple() | EntryTable():
            return f"[{' '.join(map(brief, value))}]"
    return str(value)


def replay(seed):
    scenario = make_scenario(seed)
    for name, value in vars(scenario).items():
        print(f"{name}: {value}")
    simulate(scenario, lambda time, actor, details: print(f"{time:8.4f} {actor:>5}", *map(brief, details)))
    print("every promise held")


def failure_of(seed):
    try:
        simulate(make_scenario(seed))
    except Breach as breach:
        return f"{seed} {breach}"
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        return f"{seed} crash: {error!r} in {frame.name}, line {frame.lineno}"
    return None


def search(seeds, processes):
    failed = 0
    with multiprocessing.Pool(processes) as pool:
        for failure in filter(None, pool.imap(failure_of, seeds, chunksize=20)):
            print(failure, flush=True)
            failed += 1
    print(f"{failed} of {len(seeds)} seeds failed")
    return failed


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("end", type=int, nargs="?")
    parser.add_argument("processes", type=int, nargs="?")
    arguments = parser.parse_args()
    if arguments.end is None:
        replay(arguments.first)
    else:
        sys.exit(bool(search(range(arguments.first, arguments.end), arguments.processes)))
