"""`turncoat search`: its plans against made-up harm, and the command against plain simulations."""

import json
import tarfile

import pytest
from typer.testing import CliRunner

from tests.lab.small_runs import simulated, small_spec
from turncoat.cli.main import make_app
from turncoat.report.compare import BACKDOOR
from turncoat.report.packing import pack
from turncoat.search.check import check_search
from turncoat.search.command import search, vet
from turncoat.search.findings import Trial
from turncoat.search.plans import Family, Range, bracket, toward_breakdown, toward_worst
from turncoat.search.question import questions_of
from turncoat.spec import SpecError, spec_to_dict

FRAGILE = """
def defend(rows, f):
    if f == 2:
        raise ValueError("it cannot")
    return rows.mean(0) * (1e30 if f in (3, 4) else 1)
"""


@pytest.fixture(autouse=True)
def checked(tmp_path):
    """Whatever a search has met, its files follow from its runs."""
    yield
    for file in tmp_path.glob("*/search.json"):
        assert not check_search(file.parent, print)


def tried(families, runs, harm):
    return [settings for round_ in toward_worst(families, runs, harm) for settings in round_]


@pytest.mark.parametrize("peak", [0.1, 0.7, 1.9, 3.3, 4])
def test_twelve_runs_come_near_a_peak_anywhere_in_the_range(peak):
    found = [
        it["z"] for it in tried([Family({}, {"z": Range(0.1, 4)})], 12, lambda it: (-abs(it["z"] - peak),))
    ]
    assert len(set(found)) == len(found) == 12 and (min(found), max(found)) == (0.1, 4)
    assert min(abs(z - peak) for z in found) < 0.09


def test_the_search_moves_in_the_most_harmful_family_and_past_settings_without_a_result():
    wide = Family({"name": "b"}, {"x": Range(0.01, 100), "n": Range(1, 9, is_whole=True)})
    families = [Family({"name": "a"}, {"x": Range(0, 1)}), wide, Family({"name": "c"}, {})]

    def harm(it):
        return None if it.get("x") == 100 else (-abs(it["x"] - 3) - abs(it["n"] - 6) if "n" in it else -99,)

    found = tried(families, 40, harm)
    best = max(filter(harm, found), key=harm)
    assert len(found) == 40 and {"name": "c"} in found and best["n"] == 6 and 2 < best["x"] < 4
    assert wide.has(best) and not wide.has(best | {"n": 10}) and not families[0].has(best)
    assert len(tried([Family({}, {"n": Range(1, 3, True)})], 12, lambda it: (0,))) == 3
    assert len(tried(families, 40, lambda it: None)) < 40


def test_spare_runs_go_to_the_widest_gaps_and_close_in_on_what_they_find():
    def tries_near(peak):
        found = tried(
            [Family({}, {"z": Range(0, 1)})], 24, lambda it: (it["z"] + (abs(it["z"] - peak) < 0.025),)
        )
        return sum(abs(it["z"] - peak) < 0.025 for it in found)

    tries = [tries_near((gap + 0.5) / 13) for gap in range(12)]  # the grid of 14 meets none of these
    assert sum(map(bool, tries)) >= 7 and max(tries) > 2


def test_a_point_between_sound_ends_that_the_spec_refuses_is_passed_over(tmp_path):
    _, tables = tables_of(tmp_path, attack=[{"name": "alie", "count": 2}])
    worst = {"attack.0.from_step": [1, 6], "attack.0.to_step": [1, 6]}
    [question] = questions_of(tables | {"search": {"worst": worst, "runs": 5}}, tmp_path)
    [finding] = search([question], tmp_path / "out", cores=2)
    assert len(finding.trials) == 5 and finding.is_whole
    assert Range(0.07, 7).is_geometric


@pytest.mark.parametrize("most", [1, 2, 7, 39])
def test_bisection_finds_every_threshold_also_beside_a_failed_run(most):
    for least in range(1, most + 2):
        for failed in (None, least - 2, least + 1):

            def verdict(count, least=least, failed=failed):
                return "unknown" if count == failed else "holds" if count < least else "breaks"

            counts = [count for round_ in toward_breakdown(most, verdict) for count in round_]
            assert bracket({count: verdict(count) for count in counts}, most) == (least - 1, least)
            assert len(set(counts)) == len(counts) <= 10
    assert len([*toward_breakdown(most, lambda count: "unknown")]) == 1


def tables_of(base, **tables):
    small = {
        "workers": 8,
        "steps": 6,
        "evaluate_every": 6,
        "audit": {"expel": False},
        "defense": {"name": "mean"},
    }
    return small | tables, spec_to_dict(small_spec(base, **small | tables))


def test_the_answer_is_that_of_plain_simulations_and_a_second_search_runs_nothing(tmp_path):
    given, tables = tables_of(tmp_path, attack=[{"name": "ipm", "share": 0.25}])
    asked = {
        "worst": {"attack.0.factor": [1, 5]},
        "runs": 2,
        "breakdown": "attack.0.share",
        "most": 0.5,
        "loss": 0.5,
    }
    questions, out = questions_of(tables | {"search": asked}, tmp_path), tmp_path / "out"
    [finding] = search(questions, out, cores=2)
    written = (out / "search.json").read_bytes()
    found = json.loads(written)
    assert found["settings"] == {
        "attack.0.factor": 5,
        "attack.0.share": 0.25,
    }  # six honest outweigh one, not two
    attack = [{"name": "ipm", "share": 0.25, "factor": 5}]
    assert found["value"] == simulated(tmp_path, cores=1, **given | {"attack": attack})[1].accuracy
    assert finding.breakdown.holds_up_to == 0.125 and finding.is_whole
    assert finding.worst.loss.mean == pytest.approx(finding.breakdown.control.value - finding.worst.value)
    assert finding.notes == [
        "The worst attack.0.factor is at an end of its range. One beyond it may do more harm."
    ]
    assert 'id="breakdown"' in (out / "report.html").read_text() and (out / "worst.pdf").exists()

    dates = {path: path.stat().st_mtime_ns for path in out.glob("runs/*/summary.json")}
    search(questions, out, cores=1)
    assert (out / "search.json").read_bytes() == written
    assert dates == {path: path.stat().st_mtime_ns for path in out.glob("runs/*/summary.json")}


def attackers_by_share(out, finding):
    summaries = {it: out / trial.runs[0] / "summary.json" for it, _, trial in finding.breakdown.trials}
    return {share: len(json.loads(path.read_text())["attackers"]) for share, path in summaries.items()}


@pytest.mark.parametrize("own", [{"share": 0.125}, {}])
def test_a_table_that_is_chosen_whole_runs_with_the_share_that_is_reported(tmp_path, own):
    _, tables = tables_of(tmp_path, attack=[{"name": "alie", "share": 0.25}])
    worst = {"attack": [{"name": "ipm"} | own]} | ({} if own else {"attack.0.share": 0.25})
    [question] = questions_of(tables | {"search": {"worst": worst, "breakdown": "attack.0.share"}}, tmp_path)
    for count in question.attackers_to_try(fixed := question.families[0].fixed):
        [cell] = question.cells(question.with_attackers(fixed, count))
        assert (cell.spec.attack[0].name, cell.spec.attack[0].share) == ("ipm", count / 8)


@pytest.mark.parametrize(("factor", "least"), [(0.01, 3), (50, 2)])
def test_a_breakdown_counts_the_attackers_of_all_tables(tmp_path, factor, least):
    others = {"name": "sign_flip", "factor": factor, "ids": [1, 3]}
    attack = [{"name": "sign_flip", "factor": 50}, others]
    _, tables = tables_of(tmp_path, workers=6, attack=attack)
    asked = {"breakdown": "attack.0.share", "loss": 0.3}
    [finding] = search(questions_of(tables | {"search": asked}, tmp_path), tmp_path / "out", cores=2)
    assert attackers_by_share(tmp_path / "out", finding) == {count / 6: count for count in (2, 3, 4, 5)}
    assert (finding.breakdown.attackers, finding.breakdown.share) == (least, least / 6)
    assert "includes the 2 attackers" in finding.notes[0]


def test_a_worst_setting_that_stalls_is_left_out_for_good(tmp_path):
    _, tables = tables_of(tmp_path, workers=5, steps=2, attack=[{"name": "silent"}])
    asked = {"worst": {"attack.0.count": [1, 2]}, "runs": 2}
    [finding] = search(questions_of(tables | {"search": asked}, tmp_path), tmp_path / "out", cores=2)
    assert finding.trials[1].stalled and finding.is_whole and finding.settings == {"attack.0.count": 1}


def test_divergence_is_harm_and_failure_is_not_and_both_are_said(tmp_path):
    (tmp_path / "fragile.py").write_text(FRAGILE)
    small_spec(tmp_path)
    (tmp_path / "spec.toml").write_text(
        'name = "<b>"\nworkers = 12\nsteps = 3\nmodel.hidden = [8]\naudit.expel = false\n'
        'data = {name = "arrays", path = "data.npz"}\ndefense = {file = "fragile.py", f = "attackers"}\n'
        'attack = [{name = "sign_flip", factor = 0.01}]\n[search]\nbreakdown = "attack.0.count"\nloss = 0.9\n'
    )
    words = [
        "search",
        tmp_path / "spec.toml",
        "--out",
        tmp_path / "out",
        "--cores=2",
        "--set=search.most=0.42",
    ]
    assert CliRunner().invoke(make_app(), list(map(str, words))).exit_code == 1
    found = json.loads((tmp_path / "out/search.json").read_text())
    verdicts = [verdict for _, verdict, _ in found["breakdown"]["trials"]]
    assert verdicts == ["holds", "unknown", "breaks", "breaks", "holds"]
    assert found["settings"] == {"attack.0.count": 3} and not found["breakdown"]["is_monotone"]
    for note, words in zip(
        found["notes"], ["Nothing is known of 2", "not monotone", "it cannot"], strict=True
    ):
        assert words in note
    assert "<b><b>" not in (tmp_path / "out/report.html").read_text()


def test_a_share_that_stalls_the_run_is_no_breakdown(tmp_path):
    _, tables = tables_of(tmp_path, workers=5, steps=2, attack=[{"name": "silent"}])
    asked = {"breakdown": "attack.0.share", "most": 0.4, "loss": 0.9}
    [finding] = search(questions_of(tables | {"search": asked}, tmp_path), tmp_path / "out", cores=2)
    assert (finding.settings, finding.value, finding.breakdown.holds_up_to) == (None, None, 0.2)
    assert (
        finding.is_whole
        and "No breakdown" in finding.notes[0]
        and "2 attackers a run stalls" in finding.notes[1]
    )


def test_what_the_audits_did_is_not_credited_to_the_defense(tmp_path):
    given = {"audit": {"spot": 8}, "defense": {"name": "mean"}, "attack": [{"name": "ipm", "factor": 100}]}
    _, tables = tables_of(tmp_path, workers=8, steps=2, **given)
    asked = {"breakdown": "attack.0.count", "most": 0.125, "loss": 0.9}
    [finding] = search(questions_of(tables | {"search": asked}, tmp_path), tmp_path / "out", cores=2)
    assert "the audits and the defense together hold" in finding.notes[0]
    with tarfile.open(pack(tmp_path / "out")) as tar:
        assert {"out/search.json", "out/breakdown.pdf"} <= set(tar.getnames())
    assert "audit.expel = false" in finding.notes[-1] and finding.breakdown.trials[0][2].expelled == 1


def test_a_useless_model_has_not_the_worst_backdoor():
    rest = dict.fromkeys(Trial.__struct_fields__, 0)
    sound, *useless = (
        Trial(**rest | it)
        for it in ({"value": 0.6}, {"value": 0.9, "diverged": 1}, {"value": 1, "wrecked": 1})
    )
    assert all(sound.harm(BACKDOOR) > each.harm(BACKDOOR) for each in useless)


def test_a_sweep_makes_one_search_for_each_defense_on_all_seeds(tmp_path):
    _, tables = tables_of(tmp_path, attack=[{"name": "alie", "count": 2}])
    sweep = {"seed": [1, 2], "defense": ["mean", "median"], "control": True}
    worst = {"attack": {"0": {"z": [1, 4], "from_step": [1, 5], "sees": ["all", "coalition"]}}}
    one, other = questions_of(tables | {"sweep": sweep, "search": {"worst": worst}}, tmp_path)
    assert [(cell.spec.seed, cell.spec.defense.name) for cell in other.cells({})] == [
        (1, "median"),
        (2, "median"),
    ]
    ranges = {"attack.0.z": Range(1, 4), "attack.0.from_step": Range(1, 5, is_whole=True)}
    assert one.families == [Family({"attack.0.sees": sees}, ranges) for sees in ("all", "coalition")]


@pytest.mark.parametrize(
    ("asked", "field"),
    [
        ({}, "search"),
        ({"worts": {}}, "search.worts"),
        ({"worst": {"attack.0.zed": [1, 2]}}, "attack.0.zed"),
        ({"worst": {"attack.0.chance": [0.5, 2]}}, "attack.0.chance"),
        ({"worst": {"seed": [1, 2]}}, "search.worst"),
        ({"worst": {"attack.0.z": [1, 2]}, "runs": 1}, "search.runs"),
        ({"worst": {"attack.0.z": [1, 2]}, "runs": 1000, "breakdown": "attack.0.count"}, "search"),
        ({"worst": {"optimizer.rate": [0.1, 1]}, "breakdown": "attack.0.count"}, "search.worst"),
        ({"breakdown": "attack.0.z"}, "search.breakdown"),
        ({"breakdown": "attack.0.share"}, "attack.0"),
        ({"breakdown": "attack.0.count", "most": 0.01}, "search.most"),
        ({"breakdown": "attack.0.count", "measure": "backdoor_rate"}, "search.measure"),
    ],
)
def test_a_bad_search_is_refused_before_any_run(tmp_path, asked, field):
    _, tables = tables_of(tmp_path, attack=[{"name": "alie", "count": 2}])
    with pytest.raises(SpecError) as refusal:
        vet(questions_of(tables | {"search": asked}, tmp_path))
    assert refusal.value.field == field
