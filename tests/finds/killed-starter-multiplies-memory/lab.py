"""What `show` needs: a temporary folder, commands, nodes, and cleaning up."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = (
    'workers = 8\nmodel.hidden = [8]\naudit = { peers = 1, spot = 0, key = "k" }\nexchange.late = "wait"\n'
)
_ups, _nodes = [], []


def tc(*words, program="turncoat", check=True, timeout=200, quiet=False):
    ran = subprocess.run([program, *map(str, words)], capture_output=True, text=True, timeout=timeout)
    ran.said = (ran.stdout + ran.stderr).strip()
    if not quiet:
        print(
            f"$ {'turncoat' if program == 'turncoat' else 'old-turncoat'} {' '.join(map(str, words))} -> {ran.returncode}: {ran.said[-500:]}",
            flush=True,
        )
    assert not (check and ran.returncode), ran.said
    return ran


def up(folder, *flags, program="turncoat", **options):
    _ups.append((folder, program))
    return tc("up", "--cluster", folder, *flags, program=program, **options)


def get(cluster, path, tokens=None):
    """From machine 0, over HTTP, since a command for each look would load the cores."""
    if tokens is None:
        tokens = {}
    for _ in range(40):
        try:
            if cluster not in tokens:
                tokens[cluster] = (
                    tc("token", "add", "watcher", "--cluster", cluster, quiet=True)
                    .stdout.split()[-1]
                    .split("=")[-1]
                )
            request = urllib.request.Request(
                f"http://127.0.0.1:7403/api/{path}", headers={"Authorization": f"Bearer {tokens[cluster]}"}
            )
            return json.load(
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20)
            )
        except (OSError, AssertionError) as error:
            last = error
            time.sleep(1)
    raise last


def jobs(cluster, program=None):
    return {job["id"]: job for job in get(cluster, "jobs")["jobs"]}


def machines(cluster):
    return {each["machine"]: each for each in get(cluster, "machines")["machines"]}


def is_up(cluster, *numbers):
    seen = machines(cluster)
    return all(seen.get(number, {}).get("up") for number in numbers)


def over(job):
    return job["state"] in ("finished", "diverged", "failed", "cancelled")


def until(test, seconds, must=True):
    deadline = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < deadline:
        time.sleep(0.3)
    assert found or not must, f"waited {seconds} s in vain"
    return found


def job_when(cluster, number, test, seconds, must=True, program="turncoat"):
    until(lambda: test(job := jobs(cluster, program)[number]) or over(job), seconds, must)
    return jobs(cluster, program)[number]


def cluster_file(path, ports, keepers=3):
    Path(path).parent.mkdir(exist_ok=True)
    Path(path).write_text(
        "".join(
            f"[[machine]]\nport = {port}\nkeeper = {str(k < keepers).lower()}\n\n"
            for k, port in enumerate(ports)
        )
    )
    tc("keys", path, quiet=True)


def node(cluster, folder, *flags):
    log = Path(f"node-{len(_nodes)}.out")
    words = ["turncoat", "node", "--cluster", cluster, "--folder", folder, *map(str, flags)]
    print("$", *words, "&", flush=True)
    child = subprocess.Popen(words, stdout=log.open("w"), stderr=subprocess.STDOUT)
    child.last = lambda: (log.read_text().strip().splitlines() or [""])[-1]
    _nodes.append(child)
    return child


def stop(*children):
    for child in children:
        child.terminate()
    for child in children:
        try:
            child.wait(40)
        except subprocess.TimeoutExpired:
            child.kill()
            child.wait()


def write_data(path="data.npz", scale=1.0):
    import numpy as np

    x = np.random.default_rng(0).normal(size=(1000, 12)).astype("float32")
    y = (x[:, 1] + x[:, 2] > 0).astype("int64")
    x[:, 0] *= scale
    np.savez(path, x=x, y=y)
    return f'data = {{ name = "arrays", path = "{Path(path).name}", batch = 8 }}\n'


def family(child, word=""):
    """The processes below one that this script started, with a word in their command line or name."""
    import psutil

    found = []
    try:
        below = psutil.Process(child.pid).children(recursive=True)
    except psutil.Error:
        return found
    for each in below:
        try:
            if each.status() != "zombie" and word in " ".join([each.name(), *each.cmdline()]):
                found.append(each)
        except psutil.Error:
            pass
    return found


def power_off(child):
    for each in [child, *family(child)]:
        with contextlib.suppress(Exception):
            each.kill()
    child.wait()


def start(*words, log, **options):
    print("$", *words, "&", flush=True)
    _nodes.append(
        subprocess.Popen([*map(str, words)], stdout=open(log, "w"), stderr=subprocess.STDOUT, **options)
    )
    return _nodes[-1]


def submit(cluster, text, *flags):
    Path("spec.toml").write_text(text)
    return tc("submit", "spec.toml", "--cluster", cluster, *flags).stdout.split()[-1]


def show(main):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    tmp = Path(tempfile.mkdtemp(prefix="show-")).resolve()
    os.chdir(tmp)
    os.environ["XDG_STATE_HOME"] = str(tmp / "state")
    for name in ("TURNCOAT_CLUSTER", "TURNCOAT_TOKEN"):
        os.environ.pop(name, None)
    try:
        code, verdict = main(tmp)
    except Exception as error:
        traceback.print_exc()
        code, verdict = 2, f"{type(error).__name__}: {error}"
    finally:
        stop(*_nodes)
        for folder, program in dict(_ups).items():
            tc("down", "--cluster", folder, program=program, check=False, quiet=True)
        if not os.environ.get("KEEP"):
            shutil.rmtree(tmp, ignore_errors=True)
    print(f"{['OK', 'BUG', 'NO VERDICT'][code]}: {' '.join(verdict.replace(f'{tmp}/', '').split())}")
    sys.exit(code)
