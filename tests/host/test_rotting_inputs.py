"""A byte of an honest input changes in the only host after its intake, in step 6."""

import pytest

ROT = """
import os, sys
if "host_main" in " ".join(sys.orig_argv):
    from turncoat.host.aggregation import step

    def rot(rules, work, *more, sound=step.METHOD):
        if work.version.chain_state.step == 5:
            arena = work.exchange.arena
            rules.layout.pieces(arena.slots)[arena.slot(work.inputs[0]), 5, 0] ^= 1
        sound(rules, work, *more)

    step.METHOD = rot
"""
SLOW_NOTES = """
    import time
    from turncoat.host.aggregation.step import Step

    Step.note = lambda self, *more, note=Step.note: time.sleep(0.5 * (self.number == 5)) or note(self, *more)
"""


@pytest.mark.cluster
@pytest.mark.parametrize("also", ["", SLOW_NOTES], ids=["", "while the last step is being judged"])
@pytest.mark.parametrize("method", ["take_step", "_aggregate"], ids=["before the lab crafts", "after that"])
def test_an_input_that_changes_after_its_intake_is_never_committed(experiment, method, also):
    experiment.machines = None
    experiment.plant(ROT.replace("METHOD", method) + also)
    sets = "exchange.late=wait", "audit.expel=false", "attack=[{name='alie', ids=[1]}]"
    experiment.run(*(f"--set={each}" for each in sets), code=1)
    summary = experiment.read("summary")
    assert "for slice 5 at step 6" in summary["reason"], summary["reason"]
    assert summary["steps"] == 5 and summary["honest_convicted"] == []
