"""An attack that tries the defense aims as well beside other tables as it does alone."""

from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from tests.attacks.scene import Scene, make_spec
from tests.attacks.test_aim import TUNED, uneven_inputs
from tests.defenses.made import all_of
from tests.plugins.test_machines import attack_file, crafting
from turncoat.bundle.needs import estimate
from turncoat.defenses import combine
from turncoat.kernels.codec import encode_input
from turncoat.lab import adversary
from turncoat.lab.adversary import make_lab
from turncoat.lab.roster import Roster
from turncoat.spec import SpecError
from turncoat.spec.layout import Layout
from turncoat.worker.hooks import InputJob, crafted_seed

OTHERS = [12, 13, 14, 15]


def crafted(*tables, defense, step, far=None):
    lab = make_lab(make_spec(*tables, defense=defense), Path())
    layout, inputs = uneven_inputs(604, 3, step)
    if far:
        encode_input(layout, far * np.random.default_rng(0).normal(size=604), inputs[15], bytes(32))
    mean = all_of(layout, inputs[:12]).mean()
    return lab.craft(step, all_of(layout, inputs), 0 * mean), mean


@pytest.mark.parametrize("far", [1e8, 1e30])
def test_fang_krum_does_not_depend_on_how_far_a_rejected_input_is(far):
    tables = {"name": "fang_krum", "ids": TUNED["ids"]}, {"name": "gaussian", "ids": [15]}
    defense = {"name": "krum", "scope": "whole", "f": 5}
    for step in range(1, 6):
        near, away = (crafted(*tables, defense=defense, step=step, far=each)[0][0] for each in (1e3, far))
        np.testing.assert_allclose(away, near, rtol=1e-4)


@pytest.mark.parametrize("order", [1, -1], ids=["before", "after"])
@pytest.mark.parametrize("keys", [{"z": 1.5}, {"z": -1.5, "jitter": 0.1}, {"z": "tuned"}], ids=str)
def test_a_tuned_shift_does_not_cancel_another_table(keys, order):
    tables = [TUNED, {"name": "alie", "ids": OTHERS, **keys}][::order]
    for step in range(1, 11):
        (one, other), mean = crafted(*tables, defense={"name": "trimmed_mean", "f": 8}, step=step)
        assert np.vdot(one - mean, other - mean) > 0


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize("other", [{"name": "alie", "jitter": 0.3}, {"name": "fang_trim"}], ids=str)
def test_tries_beside_varied_inputs_do_not_depend_on_where_slices_lie(other, encoding):
    scene = Scene(TUNED, encoding)
    scene.spec = make_spec(TUNED, other | {"ids": OTHERS}, defense={"name": "multi_krum", "scope": "whole"})

    def craft(lab, pieces, start):
        return lab.craft(3, pieces, start)[0]

    parts, [whole] = (scene.on_hosts(borders, craft) for borders in ([0, 1, 12, 20], [0, 20]))
    assert np.concatenate(parts).tobytes() == whole.tobytes()


@pytest.mark.parametrize("name", ["trimmed_mean", "multi_krum"])
def test_two_tuned_tables_aim_as_one(name):
    defense = {"name": name, "f": 8}
    [together], _ = crafted(TUNED | {"ids": OTHERS + TUNED["ids"]}, defense=defense, step=1)
    [first, _], _ = crafted(TUNED, TUNED | {"ids": OTHERS}, defense=defense, step=1)
    np.testing.assert_allclose(first, together, rtol=0.02, atol=0.02)


@pytest.mark.parametrize("order", [1, -1], ids=["before", "after"])
@pytest.mark.parametrize("other", [{"name": "ipm", "factor": "tuned"}, {"name": "fang_krum"}, {}], ids=str)
def test_a_tuned_shift_beside_another_search_is_refused_unless_they_take_turns(other, order, tmp_path):
    def vet(**keys):
        tables = [TUNED | {"from_step": 6}, other | {"ids": OTHERS} | keys][::order]
        Roster(make_spec(*tables, folder=tmp_path), tmp_path).vet()

    other = other or {"file": crafting(tmp_path, "return view.try_vector(view.mean).aggregate")}
    with pytest.raises(SpecError, match=r'cannot be "tuned" in steps in which attack\.\d'):
        vet(to_step=6)
    vet(to_step=5)
    vet(sees="coalition")


@pytest.mark.parametrize("other", [TUNED, {"name": "sleeper", "z": "tuned"}, {"name": "ipm"}], ids=str)
def test_the_same_search_or_a_fixed_value_is_accepted_beside_it(other):
    Roster(make_spec(TUNED, other | {"ids": OTHERS}), Path()).vet()


@pytest.mark.parametrize("name", ["trimmed_mean", "median"])
def test_a_stored_runs_tuned_shift_before_another_search_aims_a_second_time(name):
    def damage(z, flaws=()):
        tables = TUNED | {"z": z}, {"name": "ipm", "factor": "tuned", "ids": OTHERS}
        lab = make_lab(replace(make_spec(*tables, defense={"name": name, "f": 8}), flaws=[*flaws]), Path())
        for step in range(1, 6):
            layout, inputs = uneven_inputs(604, 3, step)
            mean = all_of(layout, inputs[:12]).mean()
            for index, vector in enumerate(lab.craft(step, all_of(layout, inputs), 0 * mean)):
                for worker in tables[index]["ids"]:
                    encode_input(layout, vector.ravel(), inputs[worker], crafted_seed(step, index))
            yield np.linalg.norm(combine(lab.defense, all_of(layout, inputs), 0 * mean).aggregate - mean)

    best = max(sum(damage(z)) for z in (1.0, 2.0, 3.0, 8.0))
    assert sum(damage("tuned")) > 0.99 * best > sum(damage("tuned", ["single_aim"]))


def seen_beside(other, monkeypatch, encoding="int8", folder=Path()):
    """The scene, the lab's vectors, and the view of a tuned attack beside this table."""
    scene, views, craft = Scene(TUNED, encoding), [], adversary.crafted
    monkeypatch.setattr(adversary, "crafted", lambda *given: views.append(given[-1]) or craft(*given))
    scene.lab = make_lab(make_spec(TUNED, other | {"ids": OTHERS}, folder=folder), folder)
    vectors = scene.lab.craft(3, scene.pieces(), scene.start)
    return scene, vectors, next(view for view in views if view.vector_index == 0)


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize(
    "other", [{"name": "ipm"}, {"name": "alie", "jitter": 0.3}, {"name": "fang_trim"}], ids=str
)
def test_a_try_holds_what_another_table_then_sends(other, encoding, monkeypatch):
    scene, vectors, view = seen_beside(other, monkeypatch, encoding)
    handed, coalition = np.empty_like(scene.inputs[: len(vectors)]), scene.lab.roster.coalitions[1]
    for index, vector in enumerate(vectors):
        encode_input(scene.layout, vector.ravel(), handed[index], crafted_seed(3, index))
    for worker in OTHERS:
        job = InputJob(
            SimpleNamespace(layout=scene.layout), 3, worker, None, b"", scene.inputs[worker], handed[1:]
        )
        coalition.attack.write_input(job, coalition.turn(3, worker))
    sent = scene.pieces().select(np.arange(16))
    assert not view.unseen
    assert all(np.array_equal(view.company.decode(at), sent.decode(at)) for at in sent.slices)


def test_a_malformed_vector_is_absent_from_a_try(tmp_path, monkeypatch):
    *_, view = seen_beside(
        {"file": crafting(tmp_path, "return view.mean * 1e60")}, monkeypatch, folder=tmp_path
    )
    assert view.as_met().count == 12


@pytest.mark.parametrize(
    "body",
    [
        "def craft(self, view): return DECLINE",
        "def craft(self, view): return view.mean\ndef write_input(self, job, turn): return DECLINE",
    ],
    ids=["declined", "written"],
)
def test_an_input_that_the_lab_cannot_know_has_a_stand_in(body, tmp_path, monkeypatch):
    file = attack_file(tmp_path, body, top="from turncoat.lab.attacks import DECLINE")
    *_, view = seen_beside({"file": file}, monkeypatch, folder=tmp_path)
    assert view.company is None and view.unseen == OTHERS


@pytest.mark.parametrize(("other", "copies"), [("ipm", 1), ("gaussian", 0)])
def test_the_estimate_of_memory_counts_the_copy_with_another_tables_inputs(other, copies):
    tuned, fixed = (
        estimate(make_spec(TUNED | z, {"name": other, "ids": OTHERS}, defense={"name": "median"}), 10**6, 2)
        for z in ({}, {"z": 1.0})
    )
    assert tuned.memory_bytes - fixed.memory_bytes == copies * 20 * Layout(20, 10**6, "int8").input_bytes
