"""Whom a defense suspects, and how that is held against the truth."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

import turncoat
from tests.lab.small_runs import forge, record_of, simulated, small_spec, verdict
from tests.lab.suspects import assert_reported
from turncoat.defenses import Context, LocalPieces, combine, make_defense
from turncoat.defenses.defense import defense_for, without_attacks
from turncoat.lab.adversary import make_lab
from turncoat.lab.notes import Notes, Suspected
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.record import Entry, encode_lab
from turncoat.protocol.statements import hash_of
from turncoat.report.page import render_report
from turncoat.results.files import read_metrics
from turncoat.server.dashboard.views import Watch
from turncoat.spec import SpecError
from turncoat.spec.schema import DefenseSpec

BY_LOT = """
import numpy as np

def lot(workers, step):
    scores = 1e9 + (np.asarray(workers) * 5 + step * 3) % 7  # which tie, and do not fit in float32
    return scores, scores > 1e9 + 5

def defend(rows, workers, step, report):
    report(*lot(workers, step))
    return rows.mean(0)
"""
ALONE = {"expel": False}
SCENES = {
    "late and resting": {
        "attack": [{"name": "alie", "count": 4, "from_step": 3, "chance": 0.5}],
        "audit": ALONE,
    },
    "expelled": {
        "attack": [{"name": "sign_flip", "count": 3, "from_step": 4}],
        "audit": {"peers": 1, "spot": 0, "escalate": False},
    },
    "poisoned and drawn": {
        "attack": [{"name": "label_flip", "via": "data", "count": 10}],
        "worker": {"participation": 0.3},
    },
    "expelled at once": {"attack": [{"name": "alie", "count": 3, "from_step": 4}], "audit": {"spot": 13}},
    "beside attacks on the protocol": {
        "attack": [
            {"name": "flood", "ids": [0], "frames": 1},
            {"name": "false_accuser", "ids": [1]},
            {"name": "bad_owner", "ids": [2]},
            {"name": "silent", "ids": [3]},
            {"name": "sign_flip", "ids": [4, 5], "from_step": 3},
            {"name": "equivocate", "same_as": 4, "from_step": 3},
        ],
        "audit": ALONE,
    },
    "no strike": {"attack": [{"name": "sign_flip", "count": 3, "chance": 0}]},
}
ROWS = np.random.default_rng(1).normal(size=(12, 50)).astype(np.float32) + 1
ROWS[[2, 7]] *= [[-4], [-5]]


@pytest.mark.parametrize("scene", SCENES)
def test_the_figures_are_those_of_plain_numpy(tmp_path, scene):
    (tmp_path / "rule.py").write_text(BY_LOT)
    exec(BY_LOT, own := {})
    tables = SCENES[scene] | {"defense": {"file": "rule.py"}}
    simulated(tmp_path, steps=5, **tables)
    folder, summary = simulated(tmp_path, steps=10, **tables)
    admitted = [[entry.worker for entry in record_of(folder, step).entries] for step in range(1, 11)]
    expected = [(workers, *own["lot"](workers, step)) for step, workers in enumerate(admitted, 1)]
    assert_reported(
        folder, expected, summary.attackers * ("poisoned" in scene), range(4 * ("protocol" in scene))
    )
    assert list(turncoat.Run(folder).suspicion.score) == [score for each in expected for score in each[1]]
    assert (summary.detection_tpr is None) == (scene in ("no strike", "expelled at once"))
    assert bool(summary.convicted) == (scene not in ("poisoned and drawn", "no strike"))
    assert "poisoned" not in scene or any(not line.honest_admitted for line in read_metrics(folder))
    assert verdict(folder)[0]


def reported(name, rows=ROWS, folder=None, scope="whole", **settings):
    defense = defense_for(DefenseSpec(name=name, scope=scope, f=2, settings=settings), len(rows), folder)
    pieces = LocalPieces.of_rows(rows)
    start, root = np.zeros((1, pieces.layout.width), np.float32), np.ones(pieces.layout.padded, np.float32)
    root[rows.shape[1] :] = 0
    return combine(defense, pieces, start, Context(root=lambda: root))


def test_built_in_rules_report_what_the_manual_says():
    rows = ROWS.astype(np.float64)
    lengths, pairs = np.linalg.norm(rows, axis=1), ((rows[:, None] - rows) ** 2).sum(2)
    krum, far = np.sort(pairs)[:, :9].sum(1), np.isin(range(12), [2, 7])
    moved = np.linalg.norm(rows - (rows * np.minimum(1, 9 / lengths)[:, None]).mean(0), axis=1)
    centred = rows - rows.mean(0)
    for combined, scores, flagged in [
        (reported("centered_clip", iterations=2, radius=9), moved, moved > 9),
        (reported("norm_clip"), lengths, lengths > np.median(lengths)),
        (reported("krum"), krum, krum > krum.min()),
        (reported("multi_krum"), krum, far),
        (reported("dnc"), (centred @ np.linalg.svd(centred)[2][0]) ** 2, far),
        (reported("fltrust"), -rows.sum(1) / lengths / 50**0.5, far),
    ]:
        np.testing.assert_allclose(combined.suspicion.scores, scores, rtol=1e-4)
        assert list(combined.suspicion.flagged) == list(flagged)
    for name in ("caf", "foolsgold", "signguard", "geometric_median"):
        combined = reported(name)
        _, scores, flagged = combined.suspicion
        np.testing.assert_allclose(scores, -combined.weights[0], rtol=1e-6)
        assert flagged is None if name == "geometric_median" else list(flagged) == list(scores == 0)
    flagged = reported("bulyan").suspicion.flagged
    assert flagged.sum() == 4 and flagged[far].all()
    assert not reported("median").suspicion and not reported("krum", scope="slice").suspicion


def test_after_a_first_stage_the_report_is_still_about_all_admitted_workers(tmp_path):
    (tmp_path / "stage.py").write_text("def stage(norms): return 1.0 * (norms < norms.max())")
    workers, scores, flagged = reported(
        "norm_clip", folder=tmp_path, radius=20, before=[{"file": "stage.py"}]
    ).suspicion
    lengths = np.linalg.norm(ROWS, axis=1)
    assert list(workers) == list(range(12)) and list(np.flatnonzero(flagged)) == [2, 7]
    np.testing.assert_allclose(scores, np.where(lengths < lengths.max(), lengths, np.inf), rtol=1e-5)
    assert reported("norm_clip", before=["nnm"]).suspicion.workers.tolist() == list(range(12))
    assert reported("norm_clip", before=["bucketing"]).suspicion is None


@pytest.mark.parametrize("name", ["geometric_median", "bulyan"])
def test_a_dropped_input_is_flagged_and_most_suspect_whatever_the_rule_reports(tmp_path, name):
    (tmp_path / "stage.py").write_text("def stage(norms, step): return 1.0 * (norms < norms.max() * step)")
    defense = {"name": name, "f": 2, "before": [{"file": "stage.py"}]}
    attack = [{"name": "sign_flip", "factor": 50, "ids": [4]}]
    folder, _ = simulated(tmp_path, steps=2, attack=attack, defense=defense, audit=ALONE)
    dropped, _ = turncoat.Run(folder).suspicion.query("worker == 4").itertuples()
    assert dropped.flagged and dropped.score == np.inf and verdict(folder)[0]
    rates = [(line.detection_tpr, line.detection_auc is None) for line in read_metrics(folder)]
    assert rates == ([(1, True), (1, True)] if name == "bulyan" else [(1, False), (0, False)])


def test_no_note_gives_a_bound_to_a_rule_that_has_none(tmp_path):
    attack = [{"name": "sign_flip", "count": 7}]
    _, summary = simulated(tmp_path, steps=1, attack=attack, defense={"name": "rlr"}, audit=ALONE)
    assert summary.notes[-1] == "The defense rlr is meant for up to 6 attackers, and the run has 7."


def test_a_built_in_score_takes_four_bytes_and_a_stored_run_gets_none(tmp_path):
    combined, pieces = reported("norm_clip"), LocalPieces.of_rows(ROWS)
    assert len(Suspected.of(combined.suspicion).scores) == 4 * len(ROWS)
    record = type("Record", (), {"entries": [Entry(worker, b"", b"", 1.0) for worker in range(12)]})
    for flaws in ([], ["unreported_suspects"]):
        lab = make_lab(replace(small_spec(tmp_path, defense={"name": "norm_clip"}), flaws=flaws), tmp_path)
        note = lab.note(1, [], lab.observe(1, pieces, 0 * combined.aggregate, combined))
        assert (Notes(encode_lab([note])).suspicion(record) is None) == bool(flaws)


def test_pages_show_the_figures_and_verify_recomputes_them(tmp_path, monkeypatch):
    attack = [{"name": "sign_flip", "factor": 20, "count": 2}, {"name": "ipm", "factor": 20, "share": 0.1}]
    defense = {"name": "multi_krum", "f": "attackers"}
    folder, summary = simulated(tmp_path, steps=3, attack=attack, defense=defense, audit=ALONE)
    assert [line.assumed for line in read_metrics(folder)] == [3] * 3
    assert any("told how many attack: 3" in note for note in summary.notes)
    assert (summary.detection_tpr, summary.detection_fpr, summary.detection_auc) == (1, 0, 1)
    page, view = render_report([folder]), json.loads(Watch(folder).view())
    assert "True positive rate</dt><dd>100.0%" in page and "Detection by the defense" in page
    assert ["False positive rate", 0, True] in view["result"]["detection"]
    assert turncoat.Runs(folder).table.set_index("measure")["mean"]["detection_auc"] == 1

    note = Notes(FolderHistory(folder).lab(1)).newest_first[0]
    forged = encode_lab([replace(note, suspected=replace(note.suspected, flagged=b"")).encode()])
    with monkeypatch.context() as patched:
        patched.setattr(FolderHistory, "lab", lambda *_: forged)
        copy = forge(folder, tmp_path / "forged", 1, lambda record: replace(record, lab=hash_of(forged)))
    assert "step 1: its defense suspects others" in verdict(copy)[1]

    lines = folder / "metrics.jsonl"
    lines.write_text(lines.read_text().replace('"detection_fpr":0.0', '"detection_fpr":0.1', 1))
    assert "step 1: metrics.jsonl gives detection_fpr" in verdict(folder)[1]


@pytest.mark.parametrize(("strikers", "f"), [({}, 4), ({"strikers": 2}, 2)])
def test_attackers_who_are_always_drawn_need_a_number_and_the_refusal_counts_them(tmp_path, strikers, f):
    tables = {"defense": {"name": "trimmed_mean", "f": "attackers"}, "worker": {"participation": 0.75}}
    attack = {"name": "sign_flip", "count": 4, "always_drawn": True, **strikers}
    with pytest.raises(SpecError, match=f"\n  f = {f}$"):
        simulated(tmp_path, attack=[attack], **tables)


@pytest.mark.parametrize(("count", "participation", "f"), [(0, 1, 0), (5, 1, 5), (9, 1, 6), (3, 0.5, 2)])
def test_workers_assume_as_many_attackers_as_their_hosts(tmp_path, count, participation, f):
    tables = {
        "defense": {"name": "trimmed_mean", "f": "attackers"},
        "worker": {"participation": participation},
    }
    spec = small_spec(tmp_path, attack=[{"name": "alie", "count": count}], **tables)
    assert make_defense(spec, tmp_path).f == make_defense(without_attacks(spec, tmp_path), tmp_path).f == f


@pytest.mark.cluster
def test_three_machines_that_all_crash_report_what_a_simulation_does(experiment):
    experiment.add('[defense]\nname = "multi_krum"\nf = "attackers"\n[exchange]\nlate = "wait"\n')
    experiment.add('[[attack]]\nname = "alie"\ncount = 2\nfrom_step = 4\n')
    flags = ["--set=steps=30", "--set=audit.expel=false"]
    launcher = experiment.launch("--machines=3", *flags)
    experiment.await_step(8)
    for host in experiment.listed(role="host"):
        host.kill()
    assert launcher.wait() == 0, experiment.logs()
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)
    real, plain = (
        turncoat.Run(experiment.out.with_name(name)) for name in (experiment.out.name, "simulated")
    )
    assert real.suspicion.equals(plain.suspicion) and real.suspicion.step.nunique() == 30
    assert real.metrics.filter(like="detection").equals(plain.metrics.filter(like="detection"))
    assert real.summary.detection_auc == plain.summary.detection_auc is not None
    assert not real.summary.honest_convicted
