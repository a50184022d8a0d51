"""Releases up to 0.4.0 logged an attack on a worker's own input as delivered in steps that left it out."""

import json

import pytest
from msgspec.structs import replace

from tests.lab.small_runs import record_of, simulated, verdict
from tests.lab.test_true_endings import NORMED
from tests.service.test_report import read_csv
from tests.service.test_true_reports import change_summary
from turncoat.defenses import make_defense
from turncoat.protocol.manifest import read_manifest
from turncoat.report.contents import gather
from turncoat.report.exports import summary_files
from turncoat.report.page import render_report
from turncoat.report.runs import read_run
from turncoat.verify.stored_files import StoredFiles

OVERFLOWS = [{"name": "backdoor", "value": 1e25, "ids": [3], "from_step": 5}]


@pytest.fixture
def run(tmp_path):
    """With the lines and the summary that those releases wrote."""
    (tmp_path / "model.py").write_text(NORMED)
    run, summary = simulated(tmp_path, model={"file": "model.py"}, attack=OVERFLOWS)
    assert (summary.steps_not_delivered, summary.strikes, summary.never_caught) == (8, 0, [])
    lines = list(map(json.loads, (run / "metrics.jsonl").read_text().splitlines()))
    struck = {"attack_delivered": True, "struck": [3], "uncaught": [3], "attacks_struck": [0]}
    lines[4:] = [line | struck for line in lines[4:]]
    (run / "metrics.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    change_summary(run, steps_not_delivered=0, strikes=8, uncaught_strikes=8, never_caught=[3])
    change_summary(run, attacks_never_struck=[], notes=summary.notes[2:], never_flagged=[3])
    return run


def test_only_an_earlier_releases_run_verifies_so_and_its_report_counts_anew(run, monkeypatch):
    def of_0_4(bundle):
        manifest, genesis = read_manifest(bundle)
        return replace(manifest, edition=0), genesis

    is_sound, said = verdict(run)
    assert not is_sound and "step 5: metrics.jsonl gives struck" in said
    for reader in ("verify.stored_files", "report.runs"):
        monkeypatch.setattr(f"turncoat.{reader}.read_manifest", of_0_4)
    files = StoredFiles(run)  # the processes of `verify` would read the true manifest
    files._defense = make_defense(files.manifest.spec, files.bundle)
    assert not [found for step in range(1, 13) for found in files._line_problems(record_of(run, step))]
    assert not files.result_problems()
    assert "did not deliver its attack in 8 steps" in render_report([run])
    assert read_csv(summary_files(gather([run]))["runs.csv"])[0]["steps_not_delivered"] == "8"


def test_so_does_that_of_a_run_with_an_attack_plug_in(tmp_path, monkeypatch):
    (tmp_path / "model.py").write_text(NORMED)
    (tmp_path / "own.py").write_text(
        "from turncoat.lab.attacks.poison import Backdoor\nclass attack(Backdoor):\n    period: int = 2"
    )
    attack = [OVERFLOWS[0] | {"name": "own", "file": "own.py"}]
    run, summary = simulated(tmp_path, model={"file": "model.py"}, attack=attack)
    lines = (run / "metrics.jsonl").read_text().replace('"attack_delivered":false', '"attack_delivered":true')
    (run / "metrics.jsonl").write_text(lines)
    change_summary(run, steps_not_delivered=0)
    manifest, genesis = read_manifest(run / "bundle")
    monkeypatch.setattr(
        "turncoat.report.runs.read_manifest", lambda _: (replace(manifest, edition=0), genesis)
    )
    assert read_run(run).steps_not_delivered == summary.steps_not_delivered == 4
