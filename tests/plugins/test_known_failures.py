"""Sound plug-ins whose runs fail. Each test states what should hold, and fails today."""

import sqlite3
from contextlib import closing

import pytest

from tests.lab.small_runs import simulated
from tests.test_known_issues import Shown, holds, known
from turncoat.bundle.survey import survey
from turncoat.spec.frozen.view import FrozenCopy
from turncoat.system.sandbox import landlock_version

DIRECTION = "import torch\n\ndef direction(size):\n    return torch.randn(size).numpy()\n"
IMPORTS_LATE = """
def defend(inputs, start):
    from helper import direction

    along = inputs.products(direction(len(start)))
    return inputs.mean(along <= along.mean())
"""
MEAN = "def defend(inputs):\n    return inputs.mean()\n"
MILDER = """
from turncoat.lab.attacks.shifts import MinMax

class attack(MinMax):
    def craft(self, view):
        return (super().craft(view) + view.mean) / 2
"""


def finishes(base, unless, **tables):
    _, summary = simulated(base, cores=1, workers=6, steps=1, **tables)
    holds(unless not in summary.reason)
    assert summary.state == "finished", summary.reason


@known("the answers to the unseeded call are held against the seeded one")
def test_a_defense_on_inputs_may_be_the_first_to_import_pytorch(tmp_path):
    (tmp_path / "helper.py").write_text(DIRECTION)
    (tmp_path / "mine.py").write_text(IMPORTS_LATE)
    finishes(tmp_path, "does not repeat itself", defense={"file": "mine.py"})


@pytest.mark.skipif(not landlock_version(), reason="needs Landlock")
@known("the defense's process cannot be started from within the attack's sandbox")
def test_an_attack_that_extends_min_max_can_meet_a_defense_plugin(tmp_path):
    (tmp_path / "mine.py").write_text(MEAN)
    (tmp_path / "milder.py").write_text(MILDER)
    attack = [{"file": "milder.py", "count": 1}]
    finishes(tmp_path, "could not be forked", defense={"file": "mine.py"}, attack=attack)


@known("the check copies a database's journal, which has gone since it was listed")
def test_a_busy_database_beside_the_spec_does_not_fail_the_check(tmp_path):
    (base := tmp_path / "paper").mkdir()
    (view := tmp_path / "view").mkdir()
    (base / "mine.py").write_text(MEAN)
    with closing(sqlite3.connect(base / "mlflow.db")) as database:
        database.execute("create table runs (name)")
        database.execute("insert into runs values ('first')")
        frozen = survey(base, ["mine.py"], [])
        database.commit()
    try:
        FrozenCopy(frozen, view, None, offered=frozen.others)
    except FileNotFoundError as error:
        assert error.filename.endswith("mlflow.db-journal")
        raise Shown from error
