"""Experiments small enough to simulate in a moment, and ways to falsify what they leave."""

import shutil

import numpy as np

from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.files.items import StepFiles
from turncoat.ledger.files.store import Store, store_folder
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.record import decode_record, encode_record
from turncoat.simulate.command import simulate
from turncoat.spec import spec_from_dict
from turncoat.verify.command import verify

CORES = 2


def small_spec(base, **tables):
    """Three clouds of points, in a file under `base`."""
    random = np.random.default_rng(0)
    labels = random.integers(0, 3, 900)
    points = (2 * random.normal(size=(3, 40)))[labels] + 2 * random.normal(size=(900, 40))
    points = points.astype(np.float32)
    np.savez(
        base / "data.npz",
        train_x=points[:700],
        train_y=labels[:700],
        test_x=points[700:],
        test_y=labels[700:],
    )
    defaults = {
        "workers": 13,
        "steps": 12,
        "seed": 5,
        "model": {"hidden": [24]},
        "data": {"name": "arrays", "path": "data.npz"},
        "optimizer": {"rate": 0.2},
    }
    audit = {"key": "the same in every run"} | tables.get("audit", {})
    return spec_from_dict(defaults | tables | {"audit": audit}, base)


def simulated(base, name="run", cores=CORES, **tables):
    """The run's folder and its summary."""
    return base / name, simulate(small_spec(base, **tables), base, base / name, cores=cores)


def verdict(run, steps=None):
    """Whether it verifies, and what was said."""
    said = []
    return verify(run, steps, said.append, CORES), "\n".join(said)


def record_of(run, step):
    return decode_record(FolderHistory(run).record(step))


def stored_file(run, step, kind):
    return next(run.glob(f"machines/0/store/*/steps/*/{step:08}.{kind}.*"))


def forge(run, copy, step, change):
    """Copy a run up to `step`, whose record becomes `change(record)`, with every hash made to agree."""
    shutil.copytree(run / "bundle", copy / "bundle")
    manifest, genesis = read_manifest(run / "bundle")
    history = FolderHistory(run)
    store = Store(store_folder(copy / "machines" / "0", manifest.run), genesis, manifest.spec.storage)
    for number in range(1, step + 1):
        record = decode_record(history.record(number))
        inputs = {digest: history.input(number, digest) for digest in record.stored_inputs}
        aggregate = history.aggregate(number)
        if number == step:
            record = change(record)
            record, aggregate = record if isinstance(record, tuple) else (record, aggregate)
        files = StepFiles(encode_record(record), history.lab(number), aggregate, history.snapshot(number))
        store.append(files, inputs)
    store.close()
    return copy
