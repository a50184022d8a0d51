"""What `show` needs: a temporary folder, commands, nodes, and cleaning up."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = """workers = 8
model.hidden = [8]
audit = { peers = 1, spot = 0, key = "k" }
exchange.late = "wait"
data = { name = "arrays", path = "data.npz", batch = 8 }
"""
_ups, _nodes = {}, []


def tc(*words, program="turncoat", check=True, timeout=200, quiet=False):
    words = list(map(str, words))
    ran = subprocess.run([program, *words], capture_output=True, text=True, timeout=timeout, check=False)
    ran.said = (ran.stdout + ran.stderr).strip()
    if not quiet:
        print(f"$ turncoat {' '.join(words)} -> {ran.returncode}: {ran.said[-400:]}", flush=True)
    assert not (check and ran.returncode), ran.said
    return ran


def up(folder, *flags, program="turncoat", **options):
    _ups[folder] = program
    return tc("up", "--cluster", folder, *flags, program=program, **options)


def jobs(cluster, program="turncoat"):
    ran = tc("queue", "--json", "--cluster", cluster, program=program, quiet=True)
    return {job["id"]: job for job in json.loads(ran.stdout)}


def is_up(cluster, *numbers):
    ran = tc("machine", "list", "--json", "--cluster", cluster, quiet=True, check=False)
    return not ran.returncode and {*numbers} <= {m["machine"] for m in json.loads(ran.stdout) if m["up"]}


def over(job):
    return job["state"] in ("finished", "diverged", "failed", "cancelled")


def until(test, seconds, must=True):
    deadline = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < deadline:
        time.sleep(0.5)
    assert found or not must, f"waited {seconds} s in vain"
    return found


def job_when(cluster, number, test, seconds, must=True, program="turncoat"):
    until(lambda: test(job := jobs(cluster, program)[number]) or over(job), seconds, must)
    return jobs(cluster, program)[number]


def cluster_file(path, cores, keepers=3):
    """One machine for each number of cores."""
    tables = [
        f"[[machine]]\nport = {7400 + 100 * k}\nkeeper = {str(k < keepers).lower()}\ncores = {count}\n"
        for k, count in enumerate(cores)
    ]
    write(path, "\n".join(tables))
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


def write(path, text="the user's own\n"):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(text)
    return Path(path)


def write_spec(more="steps = 5\n", base=SMALL):
    import numpy as np

    x = np.random.default_rng(0).normal(size=(1000, 12)).astype("float32")
    np.savez("data.npz", x=x, y=(x[:, 1] + x[:, 2] > 0).astype("int64"))
    return write("spec.toml", base + more)


def show(main):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    tmp = Path(tempfile.mkdtemp(prefix="show-")).resolve()
    os.chdir(tmp)
    os.environ["XDG_STATE_HOME"] = str(tmp / "state")
    for name in ("TURNCOAT_CLUSTER", "TURNCOAT_TOKEN"):
        os.environ.pop(name, None)
    try:
        code, verdict = main()
    except Exception as error:
        traceback.print_exc()
        code, verdict = 2, f"{type(error).__name__}: {error}"
    finally:
        stop(*_nodes)
        for folder, program in _ups.items():
            tc("down", "--cluster", folder, program=program, check=False, quiet=True)
        if os.environ.get("KEEP"):
            print("kept", tmp)
        else:
            shutil.rmtree(tmp, ignore_errors=True)
    print(f"{['OK', 'BUG', 'NO VERDICT'][code]}: {verdict}")
    sys.exit(code)
