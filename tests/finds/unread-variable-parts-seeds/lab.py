"""What the `show` beside this file needs: a temporary project, Turncoat's commands, and a cluster on this computer."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
import traceback
from contextlib import contextmanager
from pathlib import Path

import numpy as np

CONTROL = os.environ.get("CONTROL") == "1"
TOP = Path(tempfile.mkdtemp(prefix="show-")).resolve()
PROJECT = TOP / "home" / "project"  # the working folder
PROGRAM = ["turncoat"]
DATA = 'data = { name = "arrays", path = "data.npz" }'
MLP = "model.hidden = [8]"
MEAN = 'defense.name = "mean"'


class Refused(Exception):
    """A command refused its input, or the run did not finish."""


def write(name, text):
    (path := Path(name)).parent.mkdir(parents=True, exist_ok=True)
    path.write_text(textwrap.dedent(text).lstrip("\n"))


def spec(*lines, workers=4, steps=6):
    """With these keys `simulate`, `run` and a job must end with one model hash."""
    head = [
        f"workers = {workers}",
        f"steps = {steps}",
        'exchange.late = "wait"',
        f'audit.key = "{"5a" * 16}"',
    ]
    write("spec.toml", "\n".join([*head, *lines, ""]))


def examples():
    x = np.random.default_rng(0).normal(size=(1000, 8)).astype(np.float32)
    return x, (x[:, 0] + x[:, 1] > 0).astype(np.int64)


def turncoat(*words, env=None, limit=240):
    """Its exit code, and what it printed, standard output last."""
    env = os.environ | {key: str(value) for key, value in (env or {}).items()}
    done = subprocess.run(
        [*PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=limit, env=env
    )
    said = (done.stderr + done.stdout).strip()
    print(
        f"$ turncoat {' '.join(map(str, words))} -> {done.returncode}\n{textwrap.indent(said[-1500:], '    ')}",
        flush=True,
    )
    return done.returncode, said


def must(*words, **named):
    code, said = turncoat(*words, **named)
    if code:
        raise Refused(said)
    return said


def short(text):
    lines = [line.strip() for line in str(text).replace(str(TOP), "").splitlines() if line.strip()] or [""]
    return lines[0][:200] + (" ... " + lines[-1][-200:] if len(lines) > 1 else "")


def summary(run):
    return json.loads(Path(run, "summary.json").read_text())


def simulate(out=TOP / "simulated", *more, env=None):
    must("simulate", "spec.toml", "--out", out, *more, env=env)
    return summary(out)


def verify(run=TOP / "simulated", *more, env=None):
    """Its exit code, and its verdict."""
    code, said = turncoat("verify", run, *more, env=env)
    if code not in (0, 1):
        raise RuntimeError(said)
    return code, short(said[said.index("FAILED") :]) if code else "verified"


def tensors(run=TOP / "simulated"):
    """The model's buffers, as the run stores them."""
    from safetensors.numpy import load_file

    return load_file(next(Path(run, "bundle").rglob("*.safetensors")))


@contextmanager
def cluster(env=None):
    """Gives a function that submits spec.toml and returns the fetched job's summary. `env` is the nodes'."""
    at = "--cluster", TOP / "nodes" / "lab"

    def job(env=None):
        number = must("submit", "spec.toml", *at, env=env).split()[-1]
        must("follow", number, *at)
        must("fetch", number, *at, "--out", TOP / f"job-{number}")
        return summary(TOP / f"job-{number}")

    try:
        if turncoat("up", *at, "--machines", 1, env=env)[0]:
            raise RuntimeError("the cluster did not start")
        yield job
    finally:
        turncoat("down", *at)


def job_or_refusal(*naming, nodes=None, env=None):
    """The job's summary, or the text of a refusal that has one of the words in `naming`."""
    with cluster(nodes) as job:
        try:
            return job(env)
        except Refused as error:
            if CONTROL or not any(word in str(error) for word in naming):
                raise
            return short(error)


def compare(local, job):
    if isinstance(job, str):
        return False, f"the job was refused: {job}"
    told = [
        f"model {it['model_hash'][:8]}, accuracy {it['accuracy']:.1%}, loss {it['loss']:.4f}"
        for it in (local, job)
    ]
    return local["model_hash"] != job[
        "model_hash"
    ], f"simulate: {told[0]}; the job ({job['state']}): {told[1]}"


def show(main):
    """`main` returns whether the bug shows, and the figures."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        PROJECT.mkdir(parents=True)
        os.chdir(PROJECT)
        for name, folder in {
            "XDG_STATE_HOME": "state",
            "TMPDIR": "tmp",
            "HF_HOME": "hf",
            "TORCH_HOME": "torch",
        }.items():
            (TOP / folder).mkdir()
            os.environ[name] = str(TOP / folder)
        os.environ["HF_HUB_OFFLINE"] = "1"
        np.savez("data.npz", **dict(zip("xy", examples(), strict=False)))
        shows, verdict = main()
        code, verdict = int(bool(shows)), ("BUG: " if shows else "OK: ") + verdict
    except Exception:
        traceback.print_exc(file=sys.stdout)
        code, verdict = 2, "ERROR: the script could not do its job"
    finally:
        os.chdir("/")
        shutil.rmtree(TOP, ignore_errors=True)
    print(verdict)
    sys.exit(code)
