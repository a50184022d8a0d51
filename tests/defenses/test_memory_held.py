"""What a defense holds during a step, and after it."""

import gc
import tracemalloc
import weakref
from pathlib import Path
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from turncoat.defenses import Context, LocalPieces, combine, make_defense
from turncoat.defenses.defense import RULES
from turncoat.defenses.plans import Planning, redo_slice
from turncoat.defenses.whole import distances_of
from turncoat.kernels.parallel import set_threads, thread_count
from turncoat.protocol.statements import Statement
from turncoat.simulate.owners import Owners
from turncoat.spec import spec_from_dict
from turncoat.spec.layout import Layout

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


@pytest.mark.parametrize("table", [{"file": "pairs.py"}, {"name": "mean", "before": ["nnm"]}])
def test_an_owner_makes_no_figure_for_every_pair(tmp_path, one_thread, table):
    (tmp_path / "pairs.py").write_text(PLUGINS["pairs"])
    defense = make_defense(spec_from_dict({"workers": 800, "steps": 3, "defense": table}, tmp_path), tmp_path)
    layout, everyone = Layout(4, 256), np.arange(800)
    values = np.random.default_rng(0).integers(-99, 99, (4, 800, 64), np.int8)
    scales, start = np.ones((4, 800), np.float32), np.zeros((4, 64), np.float32)
    pieces = LocalPieces(layout, range(4), values, scales, everyone, everyone, planning := Planning())
    aggregate = combine(defense, pieces, start, Context()).aggregate
    tracemalloc.start()
    try:
        redone = redo_slice(defense, pieces.part(1), start[1:2], 1, planning.plans)
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert redone.tobytes() == aggregate[1].tobytes() and peak < 3 * 800**2


def test_a_simulation_s_owners_share_one_copy_of_the_plans():
    engine, plans = Mock(cores=2), [np.arange(5.0), np.zeros((0, 3)), np.eye(500)[:, ::-1]]
    engine.place_of.return_value = None
    owners = Owners(engine, None)
    owners.begin([], plans, [Statement("slice", at, 1, b"", at, b"", b"") for at in range(64)])
    batches = engine.pool.start.call_args.args[1]
    assert len(msgspec.msgpack.encode(batches)) < 10_000
    for told, plan in zip(owners._read(*batches[-1].listing), plans, strict=True):
        np.testing.assert_array_equal(told, plan, strict=True)
