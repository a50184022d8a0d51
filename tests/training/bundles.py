"""Small tasks, prepared from a spec's tables."""

import shutil
from pathlib import Path

import numpy as np

from tests.decoding import decode_input
from turncoat.spec import spec_from_dict
from turncoat.training.prepare import prepare_task
from turncoat.training.state import advance_state, initial_state
from turncoat.training.task import Task

ZOO = Path(__file__).with_name("zoo.py")
EXAMPLES = Path(__file__).parents[2] / "examples"


def clouds(count=400, shape=(1, 9, 9), classes=4):
    random = np.random.default_rng(0)
    y = random.integers(classes, size=count)
    return {"x": random.normal(size=(classes, *shape))[y] + random.normal(size=(count, *shape)), "y": y}


def make_spec(base, **tables):
    """By default, a small MLP on clouds of points. Plug-ins are copied into `base`."""
    base.mkdir(exist_ok=True)
    np.savez(base / "clouds.npz", **clouds())
    defaults = {"workers": 5, "steps": 40, "model": {"hidden": [70]}}
    tables = {**defaults, "data": {"name": "arrays", "path": "clouds.npz"}, **tables}
    for key in ("model", "data", "loss", "optimizer"):
        if "file" in tables.get(key, ()):
            tables[key] = {**tables[key], "file": Path(shutil.copy(tables[key]["file"], base)).name}
    return spec_from_dict(tables, base)


def make_task(folder, poison=None, **tables):
    prepare_task(make_spec(folder, **tables), folder, poison)
    return Task(folder)


def new_input(task, model, step, worker, momentum=None, tamper=None):
    out = np.empty(task.layout.input_bytes, np.uint8)
    task.compute_input(model, step, worker, momentum, out, tamper)
    return out


def train(folder, **tables):
    """Train with the mean of all inputs, and return the test loss and accuracy."""
    spec, task = make_spec(folder, **tables), make_task(folder, **tables)
    state, inputs = initial_state(spec, folder), [None] * spec.workers
    for step in range(1, spec.steps + 1):
        inputs = [new_input(task, state[1], step, worker, momentum) for worker, momentum in enumerate(inputs)]
        after = np.empty_like(state)
        after[0] = np.mean([decode_input(task.layout, encoded) for encoded in inputs], axis=0)
        advance_state(spec, step, state, after, folder)
        state = after
    return task.evaluate(state[1])
