"""In an empty folder: for a sweep over one key, the table's means and difference must be the runs' own."""

import sys

import numpy as np

import turncoat

x = np.random.default_rng(0).normal(size=(1000, 12)).astype("float32")
np.savez("data.npz", x=x, y=(x[:, 1] > 0) * 1)
BASE = turncoat.Experiment(
    workers=8,
    steps=5,
    model={"hidden": [200]},
    data={"name": "arrays", "path": "data.npz"},
    audit={"expel": False, "key": "k"},
    attack=[{"name": "alie", "share": 0.25}],
)
AXES = {
    "workers": [8, 200],
    "model.hidden": [[200], [4]],
    "optimizer.worker_momentum": [0.9, 0.999],
    "optimizer": ["sgd", "adamw"],
    "data.split": ["iid", "dirichlet"],
    "worker.local_steps": [1, 3],
    "worker.participation": [1, 0.75],
    "optimizer.schedule": ["constant", "cosine"],
    "exchange.precision": ["exact", "short"],
    "exchange.encoding": ["int8", "float32"],
    "defense.scope": ["whole", "slice"],
}
for key in sys.argv[1:] or AXES:
    runs = BASE.set(sweep={key: AXES[key]}).sweep(key)
    losses, rows = [run.summary.loss for run in runs], runs.table.query("measure == 'loss'")
    has_means = np.allclose(sorted(rows["mean"]), sorted(losses))
    shown = rows.difference.dropna().abs().tolist()
    print(key, has_means, shown, abs(losses[0] - losses[1]), [*rows.variant], {*rows.defense}, flush=True)
