"""Helpers for a `turncoat run` in a temporary folder."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import numpy as np

CONTROL = os.environ.get("CONTROL") == "1"
started = []


def T(*words):
    return subprocess.run(["turncoat", *map(str, words)], capture_output=True, text=True)


def start(*words):
    started.append(
        subprocess.Popen(
            ["turncoat", *map(str, words)],
            stdout=subprocess.DEVNULL,
            stderr=open("stderr.txt", "a"),
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
    )
    return started[-1]


def steps(out="run"):
    try:
        return Path(out, "steps.jsonl").read_bytes().count(b"\n")
    except OSError:
        return 0


def reach(p, step, limit=200):
    end = time.time() + limit
    while steps() < step:
        assert p.poll() is None and time.time() < end, (
            f"the run did not reach step {step}: {Path('stderr.txt').read_text()[-300:]}"
        )
        time.sleep(0.03)


def status(out="run"):
    return json.loads(T("status", out, "--json").stdout)


def show(main):
    sys.stdout.reconfigure(line_buffering=True)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as tmp:
        os.chdir(tmp)
        os.environ["XDG_STATE_HOME"] = tmp + "/state"
        r = np.random.default_rng(0)
        y = r.integers(0, 4, 2000)
        np.savez("d.npz", x=(r.normal(size=(4, 64))[y] + 2 * r.normal(size=(2000, 64))).astype("f4"), y=y)
        try:
            code = main()
        except Exception as e:
            traceback.print_exc()
            print("SCRIPT ERROR:", repr(e))
            code = 2
        finally:
            for p in started:
                p.kill()
                p.wait()
            time.sleep(1)
    sys.exit(code)
