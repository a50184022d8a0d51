"""A host that rebuilds its state calls the optimizer again, and that leaves no trace."""

import pytest

from tests.cli.test_promises import plug_in

LOGGING = """
def update(model, gradient, slots, rate, step):
    with open({!r}, "a") as log:
        print(step, file=log)
    return model - rate * gradient
"""


@pytest.mark.cluster
def test_an_extended_run_does_not_have_its_optimizer_log_the_earlier_steps_again(experiment, flag):
    flags = plug_in(experiment, "optimizer", LOGGING.format(str(flag))), "--machines=1"
    experiment.run(*flags, "--set=steps=5")
    flag.write_text("")
    experiment.run(*flags, "--set=steps=8")
    assert {*flag.read_text().split()} == {"6", "7", "8"}
