#!/usr/bin/env python
"""nodes.py CASE: tries one lead on real nodes. It needs root, and unshare -nm with `lo` up."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
from lab import CONTROL, SMALL, is_up, node, show, stop, tc, until, write, write_spec

import turncoat

C, nodes = "etc/cluster.toml", {}
LOOSE = SMALL.replace('exchange.late = "wait"\n', "")


def start(k, *flags):
    nodes[k] = node(C, f"disk{k}/m", "--machine", k, *flags)


def cluster(count, keepers, *flags, cores=1):
    assert not Path("/proc/self/ns/net").samefile(f"/proc/{os.getppid()}/ns/net"), "use unshare -nm"
    table = '[[machine]]\naddress = "127.0.0.{}"\nkeeper = {}\ncores = {}\n'
    tc(
        "keys",
        write(C, "".join(table.format(k + 2, str(k < keepers).lower(), cores) for k in range(count))),
        quiet=True,
    )
    for k in range(count):
        start(k, *flags)
    until(lambda: is_up(C, *nodes), 120)
    return turncoat.Client(C, patience_s=90)


def steps_on(client, count, seconds=120, job="1"):
    step, began = client.job(job).step, time.monotonic()
    has_moved = until(lambda: client.job(job).step >= step + count, seconds, must=False)
    now = client.job(job)
    print(f"{time.monotonic() - began:.0f} s", now.state, now.step, now.machines, now.reason, flush=True)
    return has_moved


def signal_all(k, number):
    for each in [parent := psutil.Process(nodes[k].pid), *parent.children(recursive=True)]:
        try:
            each.send_signal(number)
        except psutil.NoSuchProcess:
            continue


def lines(file):
    return [json.loads(line) for line in Path(file).read_text().splitlines()]


def differs_from_simulate(run, *sets):
    models = [line["model_hash"] for line in lines(f"{run}/steps.jsonl")]
    tc("simulate", "spec.toml", "--out", f"{run}-local", "--set", f"steps={len(models)}", *sets, quiet=True)
    print(run, len(models), "steps")
    is_other = models != [line["model_hash"] for line in lines(f"{run}-local/steps.jsonl")]
    return ["other models"] * is_other + ["verify"] * bool(
        tc("verify", run, check=False, quiet=True).returncode
    )


def stale_keeper():
    """A full keeper has aggregates that the others have thinned. A machine then loses all its parents."""
    Path("disk2").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "none", "disk2"], check=True)
    try:
        client = cluster(6, 3)
        write_spec("steps = 20000\nstorage.aggregates_mb = 0\n", SMALL.replace("[8]", "[200]"))
        tc("submit", "spec.toml", "--machines", 3, "--cluster", C)
        until(lambda: client.job("1").step >= 60, 120)
        subprocess.run("cat /dev/zero > disk2/filler", shell=True, check=False)
        steps_on(client, 330)
        for k in range(3):
            held = sorted(int(f.name[:8]) for f in Path(f"disk{k}/m/store").glob("*/steps/*/*.aggregate.*"))
            print("keeper", k, "has aggregates", held[:1], held[-1:])
        hosts = client.job("1").machines
        for k in hosts:
            signal_all(k, signal.SIGSTOP)
        signal_all(hosts[0], signal.SIGKILL), nodes[hosts[0]].wait()
        for folder in [Path(f"disk{hosts[0]}/m"), *Path().glob("disk*/m/runs/*/copies-1/*")]:
            shutil.rmtree(folder) if folder.is_dir() else folder.unlink(missing_ok=True)
        for k in hosts[1:]:
            signal_all(k, signal.SIGCONT)
        start(hosts[0])
        bad = ["stall"] * (not steps_on(client, 20))
        subprocess.run(
            "grep -rhE 'replay' disk*/m/runs disk*/m/logs --include=host.log | cut -c1-200",
            shell=True,
            check=False,
        )
        client.cancel("1")
        client.fetch("1", "job")
        stop(*nodes.values())
        return bad + differs_from_simulate("job")
    finally:
        stop(*nodes.values())
        subprocess.run(["umount", "-l", "disk2"], check=False)


def homecoming():
    """After a removal, machines are cut off by a pause, and return. CONTROL=1 has no removal."""
    client = cluster(6 if CONTROL else 7, 1)
    write_spec("steps = 20000\n", LOOSE.replace("workers = 8", "workers = 12").replace("[8]", "[300, 300]"))
    tc("submit", "spec.toml", "--machines", len(nodes), "--cluster", C)
    steps_on(client, 30)
    if not CONTROL:
        tc("machine", "remove", 6, "--cluster", C)
    steps_on(client, 80)
    for k in 2, 3, 4:
        signal_all(k, signal.SIGSTOP)
        time.sleep(8)
        print("wakes", k, "at step", client.job("1").step)
        signal_all(k, signal.SIGCONT)
        steps_on(client, 100)
    client.cancel("1")
    client.fetch("1", "job")
    print([(line["step"], line["left_out"]) for line in lines("job/metrics.jsonl") if line["left_out"]])
    fetched = [
        log.parts[0]
        for log in Path().glob("disk*/m/*/*/host.log")
        if "has fetched its workers" in log.read_text()
    ]
    print("came home with their parents:", fetched)
    return ["no homecoming"] * (not fetched)


def paused_node():
    """A job gives way to a newcomer while its own machine's node, and no other process, is paused."""
    client, bad = cluster(2, 1, cores=0.05), []
    write_spec("steps = 100000\n")
    tokens = {
        name: tc("token", "add", name, "--cluster", C, quiet=True).stdout.split()[-1]
        for name in ("ann", "bob")
    }
    ann, bob = (turncoat.Client("127.0.0.2:7403", token) for token in tokens.values())
    ann.submit("spec.toml", machines=1)
    steps_on(client, 10)
    time.sleep(20)
    print([(job.id, job.state, job.machines) for job in client.queue()])
    assert client.job("1").machines == [1]
    bob.submit("spec.toml", machines=2)
    nodes[1].send_signal(signal.SIGSTOP)
    seen = {}
    for _ in range(15):
        time.sleep(1)
        for job in client.queue():
            if job.state == "paused":
                [log] = Path("disk0/m/store").glob(f"{job.id}-*/commits")
                seen.setdefault(job.id, []).append((job.step, log.stat().st_size // 64))
    nodes[1].send_signal(signal.SIGCONT)
    client.fetch("1", "job")
    print("fetched", len(lines("job/steps.jsonl")), "steps of", client.job("1").step)
    print(seen, [(job.id, job.state, job.machines, job.reason) for job in client.queue()])
    assert seen, "no job was paused"
    return bad + [job for job, steps in seen.items() if steps[-1][1] > steps[0][0]]


def spare():
    """What a job says, ten times a second, as its only machine dies and a spare comes."""
    client = cluster(3, 1)
    write_spec("steps = 100000\n")
    tc("submit", "spec.toml", "--machines", 1, "--cluster", C)
    steps_on(client, 30)
    [old] = client.job("1").machines
    signal_all(old, signal.SIGKILL)
    began, last = time.monotonic(), None
    while time.monotonic() - began < 30:
        job = client.job("1")
        if last != (last := (job.state, job.machines, job.reason)):
            print(f"{time.monotonic() - began:.1f}", job.step, *last, flush=True)
        time.sleep(0.1)
    client.cancel("1")
    client.fetch("1", "job")
    return differs_from_simulate("job")


show(lambda: (int(bool(bad := globals()[sys.argv[1]]())), bad))
