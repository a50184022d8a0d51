"""What a defense holds during a step, and after it."""

import gc
import tracemalloc
import weakref
from pathlib import Path

import numpy as np
import pytest

from turncoat.defenses import Context, LocalPieces, combine, make_defense
from turncoat.defenses.defense import RULES
from turncoat.defenses.whole import distances_of
from turncoat.kernels.parallel import set_threads, thread_count
from turncoat.spec import spec_from_dict

PLUGINS = {
    "mean": "def defend(inputs, start):\n    return inputs.mean()",
    "coordinates": "def defend(inputs):\n    return inputs.by_coordinate(lambda rows: rows.max(axis=0))",
    "pairs": "def defend(inputs):\n    inputs.cosines()\n    return inputs.median()",
    "rows": "def defend(rows, state):\n    return rows.mean(axis=0)",
    "slices": "PER_COORDINATE = True\ndef defend(rows):\n    return rows.mean(axis=0)",
    "distances": "def defend(distances):\n    return 1 / (1 + distances.sum(axis=0))",
}


@pytest.fixture
def one_thread():
    before = thread_count()
    set_threads(1)
    yield
    set_threads(before)


@pytest.mark.parametrize("name", [*sorted(RULES), *(f"{each}.py" for each in PLUGINS)])
def test_a_step_s_inputs_are_freed_without_the_collector(tmp_path, one_thread, name):
    if name.endswith(".py"):
        (tmp_path / name).write_text(PLUGINS[Path(name).stem])
    table = {"file" if name.endswith(".py") else "name": name}
    defense = make_defense(spec_from_dict({"workers": 12, "steps": 3, "defense": table}, tmp_path), tmp_path)
    rows = np.random.default_rng(0).normal(size=(12, 8192)).astype(np.float32)
    context = Context(root=rows[0].copy().copy).with_stand_ins(8192)
    held = weakref.ref(rows)
    gc.disable()
    try:
        combine(defense, LocalPieces.of_rows(rows), np.zeros((2, 4096), np.float32), context)
        del rows
        assert held() is None
    finally:
        gc.enable()


def test_distances_between_pairs_take_a_few_triangles_however_many_stripes_there_are(monkeypatch, one_thread):
    monkeypatch.setattr("turncoat.defenses.local.SLICE_WIDTH", 64)
    monkeypatch.setattr("turncoat.defenses.local.FEW_TRIANGLES_BYTES", 0, raising=False)
    rows = np.random.default_rng(0).integers(-8, 8, (300, 64 * 64)).astype(np.float32)
    pieces = LocalPieces.of_rows(rows)
    tracemalloc.start()
    try:
        found, (_, peak) = distances_of(pieces), tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    squares = (rows * rows).sum(axis=1)
    assert np.array_equal(found, squares[:, None] + squares - 2 * rows @ rows.T)
    assert len(pieces.stripes()) == 64 and peak < 3 * found.nbytes
