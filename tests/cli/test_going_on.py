"""A cluster's run is extended and branched, here with an optimizer of the researcher's own."""

import pytest

from tests.training.bundles import EXAMPLES


@pytest.mark.cluster
def test_a_finished_run_is_extended_and_branched_to_the_bits_of_one_long_run(experiment):
    lion = f"optimizer={{file='{EXAMPLES / 'lion_optimizer.py'}', slots=1, rate=0.01}}"
    flags = ["--set", lion, "--set", "exchange.late=wait", "--set", "storage.inputs_every=6"]
    experiment.run(*flags, "--set", "steps=12")
    before = experiment.lines("steps")
    experiment.run(*flags)
    summary, lines = experiment.read("summary"), experiment.lines("steps")
    assert lines[:12] == before and [line["step"] for line in lines] == list(range(1, 21))
    assert (summary["state"], summary["model_hash"]) == ("finished", experiment.simulated_hash(*flags))
    assert len(list(experiment.out.glob("machines/0/store/*/steps/*/*.input.*"))) == 3 * 8
    experiment.turncoat("verify", experiment.out, "--steps", "11-14", "--cores", 2)

    origin, experiment.out = experiment.out, experiment.out.with_name("branch")
    for steps in (3, 5):
        experiment.run(*flags, "--set", f"steps={steps}", "--from", f"{origin}@15", "--machines", 1)
    assert experiment.read("summary")["model_hash"] == summary["model_hash"]
    [log] = experiment.out.rglob("host.log")  # of several hosts, one would fetch a late one's momenta
    assert "lost momenta" not in log.read_text()
