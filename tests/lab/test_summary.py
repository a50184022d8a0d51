from msgspec.structs import replace

from tests.service.made_runs import make_run
from turncoat.protocol.lead import Status
from turncoat.protocol.manifest import read_manifest
from turncoat.results.files import StepLine, read_metrics
from turncoat.results.summary import summarize


def summary_with(folder, **changes):
    """Of 20 steps with 4 attackers among 16 workers, of which the 7th has these metrics."""
    attack = [{"name": "alie", "count": 4}]
    run = make_run(folder, workers=16, attack=attack, audit={"expel": False})
    metrics = [replace(step, inputs=16, attackers_admitted=4, assumed=5) for step in read_metrics(run)]
    metrics[6] = replace(metrics[6], **changes)
    lines = [StepLine(step=m.step, record_hash="", model_hash="", inputs=m.inputs, time=0) for m in metrics]
    return summarize(*read_manifest(run / "bundle"), range(4), 7, Status("finished"), lines, metrics)


def test_honest_inputs_that_are_left_out_show_in_the_attackers_share(tmp_path):
    calm, rough = summary_with(tmp_path / "calm"), summary_with(tmp_path / "rough", inputs=11, assumed=3)
    assert (calm.attacker_share, calm.worst_attacker_share) == (0.25, 0.25)
    assert (rough.attacker_share, rough.worst_attacker_share) == (80 / 315, 4 / 11)
    [note] = set(rough.notes) - set(calm.notes)
    assert "up to 36.4% in step 7" in note and "more than the defense assumed" in note


def test_the_summary_names_a_step_in_which_the_attack_missed_an_input(tmp_path):
    summary = summary_with(tmp_path, misseen=[9])
    assert summary.steps_misseen == [7] and "step 7" in summary.notes[-1]


def test_the_time_to_a_conviction_leaves_out_the_time_between_resumes(tmp_path):
    run = make_run(tmp_path, attack=[{"name": "alie", "count": 2}], convicted_at=4)
    metrics = [
        replace(m, time=m.step + 3600.0 * (m.step >= 3), step_s=None if m.step in (1, 3) else 1.0)
        for m in read_metrics(run)
    ]
    lines = [StepLine(step=m.step, record_hash="", model_hash="", inputs=m.inputs, time=0) for m in metrics]
    given = *read_manifest(run / "bundle"), range(2), 2, Status("finished"), lines, metrics
    assert summarize(*given).convicted[0].seconds_to_conviction == 2
    assert summarize(*given, as_before=True).convicted[0].seconds_to_conviction == 3603
