"""What the `show` beside this file needs: a temporary project, and Turncoat's commands."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
import traceback
from pathlib import Path

import numpy as np

CONTROL = os.environ.get("CONTROL") == "1"
TOP = Path(tempfile.mkdtemp(prefix="show-")).resolve()
PROJECT = TOP / "home" / "project"  # the working folder
RUN = TOP / "run"
DATA = 'data = { name = "arrays", path = "data.npz" }'
MLP = "model.hidden = [8]"
MEAN = 'defense.name = "mean"'


class Refused(Exception):
    """A command refused its input, or the run did not finish."""


def write(name, text):
    (path := Path(name)).parent.mkdir(parents=True, exist_ok=True)
    path.write_text(textwrap.dedent(text).lstrip("\n"))


def spec(*lines, workers=4, steps=6):
    head = [f"workers = {workers}", f"steps = {steps}", 'exchange.late = "wait"', 'audit.key = "5a5a"']
    write("spec.toml", "\n".join([*head, *lines, ""]))


def examples():
    x = np.random.default_rng(0).normal(size=(1000, 8)).astype(np.float32)
    return x, (x[:, 0] + x[:, 1] > 0).astype(np.int64)


def turncoat(*words):
    """Its exit code, and what it printed."""
    done = subprocess.run(["turncoat", *map(str, words)], capture_output=True, text=True, timeout=400)
    said = (done.stderr + done.stdout).strip()
    print(f"$ turncoat {' '.join(map(str, words))} -> {done.returncode}")
    print(textwrap.indent(said[-900:], "    "), flush=True)
    return done.returncode, said


def must(*words):
    code, said = turncoat(*words)
    if code:
        raise Refused(said)
    return said


def summary(run=RUN):
    return json.loads(Path(run, "summary.json").read_text())


def simulate(out=RUN, *more):
    must("simulate", "spec.toml", "--out", out, "--cores", 1, *more)
    return summary(out)


def show(main, refusals=()):
    """`main` returns whether the bug shows, and the figures. A refusal with one of these words is right."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        PROJECT.mkdir(parents=True)
        os.chdir(PROJECT)
        for name in ("XDG_STATE_HOME", "TMPDIR", "HF_HOME", "TORCH_HOME"):
            (TOP / name.lower()).mkdir()
            os.environ[name] = str(TOP / name.lower())
        np.savez("data.npz", **dict(zip("xy", examples(), strict=True)))
        try:
            shows, verdict = main()
        except Refused as error:
            if CONTROL or not any(word in str(error) for word in refusals):
                raise
            shows, verdict = False, "it was refused"
        code, verdict = int(bool(shows)), ("BUG: " if shows else "OK: ") + verdict
    except Exception:
        traceback.print_exc(file=sys.stdout)
        code, verdict = 2, "ERROR: the script could not do its job"
    finally:
        os.chdir("/")
        shutil.rmtree(TOP, ignore_errors=True)
    print(verdict)
    sys.exit(code)
