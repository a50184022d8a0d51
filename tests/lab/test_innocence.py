"""Who counts as having followed the protocol, and what a run that convicted one of them reports."""

import pytest

from tests.lab.small_runs import simulated
from turncoat.lab.roster import Roster, StrikePlan
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.audit import NOT_REPEATABLE
from turncoat.protocol.lead import Status
from turncoat.results.false_convictions import ending, first_innocent
from turncoat.results.files import Convicted
from turncoat.results.score import Scorer
from turncoat.spec import spec_from_dict

ATTACKS = [
    {"name": "sign_flip", "ids": [1], "from_step": 5},
    {"name": "label_flip", "ids": [2], "via": "data"},
    {"name": "slow", "ids": [3]},
    {"name": "bad_owner", "ids": [4]},
]


def roster_of(folder, **tables):
    (folder / "own.py").touch()
    return Roster(spec_from_dict({"workers": 16, "steps": 9, "attack": ATTACKS, **tables}, folder), folder)


@pytest.mark.parametrize(
    ("worker", "step", "reason", "is_innocent"),
    [
        (0, 5, "false_input", True),
        (1, 4, "false_input", True),
        (1, 5, "false_input", False),
        (1, 5, "false_accusation", True),
        (2, 5, "false_input", True),
        (3, 5, "false_input", True),
        (4, 5, "false_slice", False),
        (4, 5, "cover_up", True),
    ],
)
def test_an_attacker_is_innocent_of_what_no_attack_decided(tmp_path, worker, step, reason, is_innocent):
    conviction = Convicted(worker=worker, step=step, reason=reason)
    assert (first_innocent(roster_of(tmp_path), [conviction]) == conviction) == is_innocent


@pytest.mark.parametrize("plugin", ["model", "defense"])
@pytest.mark.parametrize(("reason", "code"), [("false_input", "model"), ("false_slice", "defense")])
def test_only_a_plugin_that_took_part_is_suspected_and_never_alone(tmp_path, plugin, reason, code):
    roster = roster_of(tmp_path, **{plugin: {"file": "own.py"}})
    innocent = Convicted(worker=0, step=3, reason=reason)
    status = ending(roster, innocent, Status("diverged", "an input overflows"))
    assert status.state == "failed" and "Turncoat itself" in status.reason and "overflows" in status.reason
    assert (NOT_REPEATABLE in status.reason) == (plugin == code)
    assert ending(roster, innocent, status) == status


def test_a_bug_that_convicts_under_built_in_code_is_not_hidden(tmp_path, monkeypatch):
    run, before = simulated(tmp_path, attack=[{"name": "sign_flip", "ids": [4]}])
    assert before.state == "finished" and before.convicted
    monkeypatch.setattr(StrikePlan, "striking", lambda plan, worker: [])  # as if it had not lied
    scorer = Scorer(run)
    scorer.catch_up(FolderHistory(run))
    summary = scorer.finish("finished")
    assert (summary.state, summary.convicted, summary.void_convictions) == ("failed", before.convicted, [])
    assert "worker 4 followed the protocol" in summary.reason and "built in" in summary.reason


def test_a_plug_ins_own_words_void_no_conviction(tmp_path):
    lines = "def defend(rows, step):", f"assert step < 9, {NOT_REPEATABLE!r}", "return rows.mean(0)"
    (tmp_path / "mine.py").write_text("\n    ".join(lines))
    tables = {"defense": {"file": "mine.py"}, "attack": [{"name": "sign_flip", "count": 1}]}
    summary = simulated(tmp_path, workers=8, **tables)[1]
    assert (summary.state, len(summary.convicted), summary.void_convictions) == ("failed", 1, [])
