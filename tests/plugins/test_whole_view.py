"""An attack's `craft` and `learn` give on several hosts what they give on one, whatever they do."""

import numpy as np
import pytest

from tests.attacks.scene import WORKERS, Scene, make_spec
from tests.plugins.test_machines import attack_file, crafting
from turncoat.defenses import combine
from turncoat.lab.adversary import make_lab
from turncoat.lab.plugin import whole as whole_view
from turncoat.protocol.entries import Entry
from turncoat.protocol.statements import NOTHING
from turncoat.worker.hooks import AT_FIRST

BORDERS = 0, 5, 10, WORKERS
THREADS = "from concurrent.futures import ThreadPoolExecutor"


def crafted(file, folder):
    """On one host, and each part on three."""
    scene = Scene({"file": file}, "int8", folder, defense={"name": "centered_clip", "scope": "whole"})

    def craft(lab, pieces, start):
        return lab.craft(15, pieces, start)[0]

    return craft(scene.lab, scene.pieces(), scene.start), scene.on_forked_hosts(BORDERS, craft)


WITHOUT_BRINGING = {
    "an extreme": ["return -np.sign(view.mean) * np.abs(view.mean).max()"],
    "a length": ["return view.start / np.linalg.norm(view.deviation)"],
    "within a total": ["return view.mean * view.total(np.full(len(view.slices), view.mean.min(), float))"],
    "in one step": ["return view.mean * (view.mean.std() if view.step == 15 else -1)"],
    "a stream": ["np.random.seed(view.step)", "return np.random.normal(size=view.mean.shape)"],
    "a total on one machine": [
        "if 0 in view.slices: view.total(view.mean.sum(1, float))",
        "return view.mean",
    ],
    "a slice's place": ["return view.noise(view.seed) * np.arange(len(view.slices))[:, None]"],
    "some rows": ["return view.input(2) * view.rows(0).max() * view.rows(-1).min()"],
    "distances": ["return view.mean / view.distances(view.start).max() / view.distances(view.mean)[0, 0]"],
    "each slice": ["low = view.each_slice(lambda rows: rows.min(0))", "return low / low.std()"],
    "a try": [
        "tried = view.try_vector(-view.mean)",
        "return tried.aggregate * tried.weight / tried.aggregate.max()",
    ],
    "declining": [
        "from turncoat.lab.attacks import DECLINE",
        "return DECLINE if 0 in view.slices else view.mean",
    ],
    "another memory order": ["return view.each_slice(lambda rows: rows.T).sum(2)"],
    "objects": ["return [each['low'] for each in view.each_slice(lambda rows: {'low': rows.min(0)})]"],
    "a method's effects": ["view.each_slice((seen := []).append)", "return view.mean * len(seen)"],
    "a stream in each slice": [
        "np.random.seed(1)",
        "return view.each_slice(lambda rows: rows[np.random.randint(len(rows))])",
    ],
    "a generator that the slices share": [
        "import threading",
        "random, threads = np.random.default_rng(1), set()",
        "def pick(rows):",
        "    threads.add(threading.current_thread())",
        "    return np.sort(np.tile(rows, (100, 1)), 0)[random.integers(100 * len(rows))]",
        "picked = view.each_slice(pick)",
        "assert threads == {threading.current_thread()}",
        "return picked",
    ],
    "figures of each slice": [
        "seen = []",
        "return view.each_slice(lambda rows: seen.append(1) or rows[0]) * len(seen)",
    ],
}
WITH_BRINGING = {
    "rows within each slice": ["return view.each_slice(lambda rows: rows[0] - view.rows(0)[0])"],
    "its own threads": [
        THREADS,
        "with ThreadPoolExecutor(2) as pool: low, high = pool.map(view.input, [0, 1])",
        "return low - high.max()",
    ],
    "a built-in search": [
        "from turncoat.lab.attacks.tuning import strongest_shift",
        "return view.mean.max() * strongest_shift(view, view.mean) * view.mean",
    ],
    "catching everything": [
        "try: return view.narrowed(0.5).deviation",
        "except BaseException: return view.mean",
    ],
}


@pytest.mark.parametrize("kind", WITHOUT_BRINGING | WITH_BRINGING)
def test_craft_gives_the_bits_of_one_host(kind, tmp_path, monkeypatch):
    monkeypatch.setattr(whole_view, "BATCH_BYTES", 15_000)  # a few slices
    if kind in WITHOUT_BRINGING:
        monkeypatch.setattr(whole_view, "MAX_BROUGHT_BYTES", 0)
    whole, parts = crafted(crafting(tmp_path, *(WITHOUT_BRINGING | WITH_BRINGING)[kind]), tmp_path)
    assert np.concatenate(parts).tobytes() == whole.tobytes()


@pytest.mark.parametrize("kind", ["a try", "a built-in search"])
def test_tries_beside_other_attackers_give_the_bits_of_one_host(kind, tmp_path):
    file = crafting(tmp_path, *(WITHOUT_BRINGING | WITH_BRINGING)[kind])
    scene = Scene({"file": file}, "int8", tmp_path)
    tables = {"file": file, "ids": [15, 16, 17], "strikers": 2}, {"name": "mimic", "ids": [18, 19]}
    lab = make_lab(make_spec(*tables, folder=tmp_path, defense={"scope": "whole"}), tmp_path)

    parts = scene.on_forked_hosts(BORDERS, lambda _, pieces, start: lab.craft(15, pieces, start)[0])
    assert np.concatenate(parts).tobytes() == lab.craft(15, scene.pieces(), scene.start)[0].tobytes()


def test_a_hook_that_differs_between_hosts_fails_in_that_call(tmp_path):
    scene = Scene({"file": crafting(tmp_path, "return view.mean * os.getpid()")}, "int8", tmp_path)
    parts = scene.on_forked_hosts(BORDERS, lambda lab, *given: lab.craft(15, *given)[0])
    assert all("does not repeat itself: machines got different results" in part for part in parts)


def test_a_built_in_hook_that_a_plug_in_inherits_brings_no_pieces(tmp_path, monkeypatch):
    monkeypatch.setattr(whole_view, "MAX_BROUGHT_BYTES", 0)
    top = "from turncoat.lab.attacks.shifts import Alie"
    whole, parts = crafted(attack_file(tmp_path, "z: str = 'tuned'", "Alie", top), tmp_path)
    assert np.concatenate(parts).tobytes() == whole.tobytes()


def test_learn_gives_the_state_of_one_host(tmp_path):
    body = "def learn(self, view, state):\n    state['sum'] = float(view.aggregate.sum()), view.weights[3]"
    scene = Scene({"file": attack_file(tmp_path, body, "Attack")}, "int8", tmp_path)
    entries = [Entry(worker, NOTHING, b"", 1.0) for worker in range(WORKERS)]

    def learn(lab, pieces, start):
        combined = combine(lab.defense, pieces, start)
        return lab.learn(1, pieces, start, AT_FIRST, entries, combined)

    assert scene.on_forked_hosts(BORDERS, learn) == [learn(scene.lab, scene.pieces(), scene.start)] * 3
