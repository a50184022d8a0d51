"""`delayed` keeps its past means in the committed state, so its inputs are replayed like any others."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose

from tests.attacks.scene import SIZE, WORKERS, Scene, make_spec
from turncoat.bundle.bundle import open_bundle
from turncoat.bundle.disk import disk_of
from turncoat.defenses import Context, combine
from turncoat.lab.delays import check_delays, remembered_bytes, with_delays_that_fit
from turncoat.launch.local import run
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.entries import Entry
from turncoat.simulate.command import simulate
from turncoat.spec import SpecError, spec_from_dict
from turncoat.spec.memory import unpack_state
from turncoat.verify.command import verify
from turncoat.worker.hooks import Before

DELAYED = {"name": "delayed", "count": 5}


@pytest.mark.parametrize(
    ("every", "sent"),
    [(1, [1, 1, 1, 1, 2, 3, 4, 5, 6, 7]), (4, [1, 1, 1, 1, 1, 1, 1, 5, 5, 5])],
)
def test_it_sends_the_newest_kept_mean_that_is_old_enough(every, sent):
    scene = Scene({"name": "delayed", "delay": 3, "every": every}, "int8")
    lab, scales, memory = scene.lab, scene.layout.scales(scene.inputs), {}
    entries = [Entry(worker, bytes(32), b"", 1.0) for worker in range(WORKERS)]
    counts = []
    for step, sent_at in enumerate(sent, 1):
        before, pieces = Before((), Context(step, memory=memory)), scene.pieces()
        [vector] = lab.craft(step, pieces, scene.start, before)
        assert_allclose(np.ravel(vector)[:SIZE] / 2 ** (sent_at - 1), scene.mean, atol=0.05)
        combined = combine(lab.defense, pieces, scene.start)
        memory = lab.learn(step, pieces, scene.start, before, entries, combined)
        counts.append(len(unpack_state(memory["attack.0"])))
        scales *= 2
    assert max(counts) == lab.roster.coalitions[0].attack.kept_means()


@pytest.mark.parametrize(("size", "every"), [(5000, 1), (400_000, 1), (2_000_000, 7), (60_000_000, 7)])
def test_a_large_model_keeps_fewer_means(size, every):
    spec = make_spec(DELAYED)
    assert with_delays_that_fit(spec, size).attack[0].settings["every"] == every
    assert remembered_bytes(spec, size) <= max(8 << 20, 4.01 * size)
    check_delays(spec, size)


def test_the_means_count_toward_the_disk_and_too_many_are_refused():
    exact = make_spec(DELAYED | {"every": 1})
    assert disk_of(exact, 2_000_000).keeper - disk_of(make_spec(), 2_000_000).keeper > 50 * 20 * 2_000_000
    with pytest.raises(SpecError, match=r"attack\.0\.every.*381 MiB"):
        check_delays(exact, 20_000_000)


@pytest.mark.cluster
def test_it_survives_a_crash_of_all_machines_and_no_note_holds_an_input(tmp_path):
    spec = make_spec(
        {"name": "delayed", "count": 2, "delay": 4, "jitter": 0.1},
        workers=8,
        steps=12,
        model={"hidden": [8]},
        audit={"expel": False},
        exchange={"late": "wait", "path": "sums"},
        fault=[{"action": "kill", "target": "host", "machine": "all", "step": 7}],
    )
    out, simulated = tmp_path / "run", simulate(spec, Path(), tmp_path / "simulated", cores=2)
    assert run(spec, Path(), out, 3).model_hash == simulated.model_hash
    assert max(len(FolderHistory(out).lab(step)) for step in range(1, 13)) < 1000
    assert verify(out, [8, 12], cores=2)
    assert open_bundle(spec, Path(), out / "bundle").conventions["attack.0"].endswith("of 4 steps ago")


def test_among_many_workers_every_defense_meets_the_same_delay(tmp_path):
    def every(defense, flaws=()):
        attack = [{"name": "delayed", "count": 1, "delay": 100}]
        spec = spec_from_dict(
            {"workers": 4096, "steps": 1, "defense": {"name": defense}, "attack": attack}, tmp_path
        )
        return with_delays_that_fit(spec, 1348, replace(spec, flaws=list(flaws))).attack[0].settings["every"]

    assert every("mean") == every("median") < every("median", ["padded_delays"])
