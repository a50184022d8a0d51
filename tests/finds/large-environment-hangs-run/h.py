"""What the `show` scripts about an experiment's identity share."""

import contextlib
import csv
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
HEAD = 'workers = 4\nsteps = 20\naudit.key = "k"\nexchange.late = "wait"\n'
DATA = '[data]\nname = "arrays"\npath = "d.npz"\n'
MLP = "[model]\nhidden = [16]\n"


def write(path, text):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(textwrap.dedent(text))


def blobs(path=None, count=1000, width=8, classes=4):
    """Easy data: one cloud of points for each class."""
    random = np.random.default_rng(0)
    y = np.arange(2 * count) % classes
    x = (1.5 * random.normal(size=(classes, width))[y] + random.normal(size=(2 * count, width))).astype("f4")
    arrays = {"train_x": x[:count], "train_y": y[:count], "test_x": x[count:], "test_y": y[count:]}
    if path:
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        np.savez(path, **arrays)
    return arrays


def tc(*words, ok=(0,), env=None, program=("turncoat",), limit=200):
    """Run the command. An exit code that is not `ok` means that the script cannot do its job."""
    done = subprocess.run(
        [*program, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
        env=os.environ | (env or {}),
        timeout=limit,
    )
    done.said = (done.stderr + done.stdout).strip()
    print(
        "$ turncoat",
        *words,
        f"-> {done.returncode}\n" + textwrap.indent("\n".join(done.said.splitlines()[-6:]), "    "),
    )
    assert ok is None or done.returncode in ok, (
        f"turncoat {words[0]} exited {done.returncode}: {done.said[-300:]!r}"
    )
    return done


def refused(*words):
    return tc(*words, ok=(0, 2)).returncode == 2


def summary(run):
    return json.loads(Path(run, "summary.json").read_text())


def manifest(run):
    return json.loads(Path(run, "bundle/manifest.json").read_text())


def metrics(run):
    return [json.loads(line) for line in Path(run, "metrics.jsonl").read_text().splitlines()]


def model(run):
    return summary(run)["model_hash"][:12]


def accuracy(run):
    return f"{summary(run)['accuracy']:.1%}"


def table(*runs):
    """The rows of the report's table.csv."""
    tc("report", *runs, "--out", "report.html", "--export", "export")
    return list(csv.DictReader(open("export/table.csv", encoding="utf-8-sig")))


@contextlib.contextmanager
def cluster(*flags):
    folder = Path("lab").absolute()
    try:
        tc("up", "--cluster", folder, *flags)
        yield ("--cluster", folder)
    finally:
        tc("down", "--cluster", folder, ok=None)


def bug(text):
    return 1, f"BUG: {text}"


def right(text):
    return 0, f"OK: {text}"


def show(main):
    """Run main(), which returns bug(...) or right(...), in a temporary folder."""
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    tmp = Path(tempfile.mkdtemp())
    (tmp / "work").mkdir()
    os.chdir(tmp / "work")
    os.environ["XDG_STATE_HOME"] = str(tmp / "state")
    try:
        code, verdict = main()
    except Exception as error:
        traceback.print_exc()
        code, verdict = 2, f"SCRIPT ERROR: {error!r}"
    finally:
        os.chdir("/")
        print("kept", tmp) if os.environ.get("KEEP") else shutil.rmtree(tmp, ignore_errors=True)
    print(verdict)
    sys.exit(code)
