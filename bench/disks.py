"""Runs a tiny model under the storage rules of the main job with 60M parameters, and weighs its files.

    python bench/disks.py [--steps N] [--machines N] [--workers N] [--free-gb N] [--kill-every STEPS]

Each machine's files are listed again and again, and each counts as its like does at full size. Keepers and
hosts are told the free room that `--free-gb` would then leave. The job is fetched and verified in the end.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

MAIN = Path(__file__).parents[1] / "examples" / "main.toml"
SIZE, WORKERS = 59_963_618, 512
# On the disk, as `simulate` wrote them with hidden = [7300, 7300, 128], and `run` with 512 workers.
BYTES = {"aggregate": 239_854_592, "snapshot": 479_709_395, "record": 96 << 10, "lab": 4096, "input": SIZE}
BUNDLE_BYTES, ETCD_BYTES, LINES_BYTES = 295_000_000, 137_000_000, 1930  # the last for each step
SITE = """
import sys
if any(word in " ".join(sys.orig_argv) for word in ("keeper", "host_main", "starter")):
    import disks
    disks.scale_rules({workers}, {free}, {aggregate_bytes})
"""


def weigh(machine: Path, workers: int, aggregate_bytes: int) -> Counter[str]:
    found = Counter({"bundle and etcd": BUNDLE_BYTES + ETCD_BYTES * (machine / "keeper").exists()})
    found["bundle and etcd"] += BUNDLE_BYTES * len(list(machine.glob("runs/*/bundle")))
    for folder in machine.glob("store/*/steps/*"):
        for kind, count in Counter(path.name.split(".")[1] for path in folder.iterdir()).items():
            found[kind] += count * (BYTES[kind] + LINES_BYTES * (kind == "lab"))
    for path in machine.glob("store/*/scratch/*"):
        with suppress(FileNotFoundError):
            found["scratch"] += path.stat().st_size // aggregate_bytes * BYTES["aggregate"]
    holders = len(list(machine.parent.iterdir())) - 3  # whose copies would lie on 13
    for path in machine.glob("runs/*/copies-1/[0-9]*"):
        worker = int(path.name.split("_")[1])
        kind = {-1000: "aggregate", -1001: "snapshot"}.get(worker, "input")
        found[f"host's {kind}"] += BYTES[kind] * (WORKERS // workers if worker >= 0 else 1) * holders // 13
    return found


def scale_rules(workers: int, free: int, aggregate_bytes: int) -> None:
    """In each process of the cluster."""
    from turncoat.ledger import backlog
    from turncoat.system import room

    def free_bytes(folder: Path) -> int:
        machine = next(each for each in (folder, *folder.parents) if each.parent.name == "machines")
        used = 0 if "store" in folder.parts else weigh(machine, workers, aggregate_bytes).total()
        return (free - used) * aggregate_bytes // BYTES["aggregate"]

    backlog.HELD_BYTES = backlog.HELD_BYTES * aggregate_bytes // BYTES["aggregate"]
    room.free_disk_bytes = free_bytes


def main() -> None:
    import turncoat
    from turncoat.bundle.disk import with_storage_that_fits
    from turncoat.spec import load_spec
    from turncoat.spec.layout import layout_of

    parser = argparse.ArgumentParser()
    for flag, default in {
        "steps": 20_000,
        "machines": 3,
        "workers": 8,
        "free-gb": 1000,
        "kill-every": 0,
    }.items():
        parser.add_argument(f"--{flag}", type=int, default=default)
    given = parser.parse_args()
    storage = with_storage_that_fits(load_spec(MAIN, ()), SIZE).storage
    sets = [
        f"storage.{key}={getattr(storage, key)}" for key in ("snapshot_every", "keep_every", "inputs_every")
    ]
    sets += ["storage.aggregates_mb=0", "model.hidden=[4]", "exchange.encoding=int8", "evaluate_every=100"]
    sets += [f"steps={given.steps}", f"workers={given.workers}", "audit.peers=1", "audit.spot=1"]
    aggregate_bytes = 4 * layout_of(load_spec(MAIN, sets), 3190).padded

    with tempfile.TemporaryDirectory() as scratch:
        lab, free = Path(scratch, "lab"), given.free_gb * 10**9
        site = SITE.format(workers=given.workers, free=free, aggregate_bytes=aggregate_bytes)
        Path(scratch, "sitecustomize.py").write_text(site)
        environment = os.environ | {"PYTHONPATH": f"{scratch}:{Path(__file__).parent}"}
        command = [sys.executable, "-P", "-m", "turncoat"]
        subprocess.check_call(
            [*command, "up", f"--cluster={lab}", f"--machines={given.machines}"], env=environment
        )
        try:
            client = turncoat.Client(lab)
            [job] = client.submit(MAIN, sets, machines=given.machines)
            disks = [lab / "machines" / str(machine) for machine in range(given.machines)]
            most, killed_at, draws = [Counter[str]() for _ in disks], 0, random.Random(0)
            while not (seen := client.job(job)).ended or any(lab.glob("machines/*/runs/*")):
                now = (weigh(disk, given.workers, aggregate_bytes) for disk in disks)
                most = [max(pair, key=Counter.total) for pair in zip(most, now, strict=True)]
                if given.kill_every and seen.step >= killed_at + given.kill_every and not seen.ended:
                    listed = json.loads((lab / "processes.json").read_text())
                    os.kill(
                        draws.choice([each["pid"] for each in listed if each["role"] == "host"]),
                        signal.SIGKILL,
                    )
                    killed_at = seen.step
                print(seen.state, seen.step, seen.reason, file=sys.stderr)
                time.sleep(0.5 + seen.step / 10_000)
            print(client.wait(job).state, "after", seen.step, "steps")
            run = turncoat.Run(client.fetch(job, Path(scratch, "fetched")))
            rows = {"a keeper, at most": most[:3], "another machine, at most": most[3:]}
            rows["a keeper, in the end"] = [weigh(disk, given.workers, aggregate_bytes) for disk in disks[:3]]
            for name, found in ((name, max(each, key=Counter.total)) for name, each in rows.items() if each):
                parts = ", ".join(f"{kind} {size / 1e9:.2f}" for kind, size in found.most_common())
                print(f"{name}: {found.total() / 1e9:.2f} GB ({parts})", flush=True)
            for log in lab.glob("machines/*/logs/*/host.log"):
                print(
                    *(line for line in log.read_text().splitlines(True) if "replay" in line), sep="", end=""
                )
            print("honest inputs:", run.summary.honest_included, "verified:", run.verify())
        finally:
            subprocess.check_call([*command, "down", f"--cluster={lab}"])


if __name__ == "__main__":
    main()
