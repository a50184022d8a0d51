"""A job that waited under 0.7.0 means what it meant then, or fails with the cause."""

import msgspec
import pytest

from tests.spec.test_flaws import prepared_from_package
from tests.training.bundles import make_spec
from turncoat.bundle.bundle import check_spec
from turncoat.lab.roster import Roster
from turncoat.protocol.manifest import read_manifest
from turncoat.queue.submission import Submission, pack
from turncoat.spec import SpecError
from turncoat.spec.flaws import as_of
from turncoat.spec.frozen.environment import other_values, slow_hash
from turncoat.spec.frozen.index import Frozen

EDITION_0_7 = 69


def prepared(folder, worker=None, **tables):
    """`worker` has the keys that only a client of that release could send."""
    spec = make_spec(folder, **tables, **({"worker": {"file": "own.py"}} if worker else {}))
    submission = msgspec.json.decode(pack([spec], folder), type=Submission)
    if worker:
        submission.specs[0]["worker"] |= worker
    (folder / "package").write_bytes(msgspec.json.encode(submission))
    queued = {"edition": EDITION_0_7, "plugins": True, "defaults_of_0_4": True}
    return read_manifest(prepared_from_package(folder, spec, **queued))[0].spec


def test_its_send_keeps_the_settings_whose_names_have_become_keys(tmp_path):
    own = {"proximal": 0.5, "other": 1, "local_optimizer": "lion", "Local_Momentum": 2, "local_epochs": 0}
    source = f"def send(gradient, slots, **given):\n    assert given in ({{}}, {own})\n    return gradient\n"
    (tmp_path / "own.py").write_text(source)
    worker = prepared(tmp_path, own).worker
    assert [*worker.settings.items()] == [*own.items()]
    assert not (worker.proximal or worker.local_momentum or worker.trains_locally)


def test_its_stage_may_name_its_rows_inputs(tmp_path):
    (tmp_path / "own.py").write_text("def stage(inputs):\n    return inputs * 0.5\n")
    assert prepared(tmp_path, defense={"name": "mean", "before": [{"file": "own.py"}]})


def test_its_attacks_own_always_drawn_moves_nobody_in_the_draw(tmp_path):
    source = "from turncoat.lab.attacks import Attack\nclass attack(Attack):\n    always_drawn: bool = True\n"
    (tmp_path / "own.py").write_text(source)
    spec = make_spec(
        tmp_path, workers=8, worker={"participation": 0.5}, attack=[{"file": "own.py", "ids": [3]}]
    )
    assert Roster(spec, tmp_path).first(1) == {3}
    assert not Roster(as_of(EDITION_0_7, spec), tmp_path).first(1)


def test_a_node_must_have_each_variable_that_it_had_then():
    hashes = {"SCALE": slow_hash("SCALE", "0.5"), "FOLDER": "", "UNSET": ""}
    frozen = Frozen(folder="/", is_ordered=True, variables=hashes, values={"UNSET": None})
    assert not other_values(frozen, {"SCALE": "0.5", "FOLDER": "/anywhere", "UNSET": "which is removed"})
    assert other_values(frozen, {"SCALE": "1", "FOLDER": "/"}) == ["SCALE"]
    assert other_values(frozen, {}) == ["FOLDER", "SCALE"]


@pytest.mark.parametrize(
    "lookup", ["given.get('proximal', 0)", "0 * (given and Named(**given).proximal or 0)"]
)
def test_a_new_run_is_refused_if_send_seeks_such_a_key_among_any_keywords(tmp_path, lookup):
    source = "from types import SimpleNamespace as Named\n"
    source += f"def send(gradient, slots, **given):\n    return gradient + {lookup}\n"
    (tmp_path / "own.py").write_text(source)
    with pytest.raises(SpecError, match=r"worker\.proximal.*would not reach"):
        check_spec(
            make_spec(tmp_path, worker={"file": "own.py", "local_steps": 2, "proximal": 0.5}), tmp_path
        )
