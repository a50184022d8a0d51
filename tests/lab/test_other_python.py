"""From Python 3.12 on `sum` compensates for rounding, which must reach no result and fail no sound run."""

import builtins

import pytest
from msgspec import Struct

from turncoat.protocol.placement import borders
from turncoat.verify.stored_files import differences

COMPENSATED = """
import builtins, math

def compensated(values, /, start=0, plain=builtins.sum):
    values = list(values)
    are_floats = values and all(type(each) is float and math.isfinite(each) for each in values)
    return math.fsum([start, *values]) if are_floats else plain(values, start)
"""


class Caught(Struct):
    seconds_to_conviction: float


class Line(Struct):
    attacker_weight: float = 0.2770720996311316
    loss: float = 0.3
    convicted: list[Caught] = []


@pytest.mark.cluster
def test_a_run_verifies_under_a_python_that_sums_otherwise(experiment):
    experiment.add('[defense]\nname = "centered_clip"\n[[attack]]\nname = "alie"\nshare = 0.25\n')
    experiment.run("--set=workers=50", "--set=audit.expel=false", "--set=steps=40")
    experiment.plant(COMPENSATED + "builtins.sum = compensated\n")
    assert "verified" in experiment.turncoat("verify", experiment.out, "--steps", 1, "--cores", 2)


def test_machines_with_two_pythons_share_the_work_out_alike(monkeypatch):
    cases = [
        (total, [cores] * count) for total in range(4, 99) for cores in (0.1, 0.2, 0.7) for count in (6, 10)
    ]
    plain, names = [borders(*case) for case in cases], {}
    exec(COMPENSATED, names)
    monkeypatch.setattr(builtins, "sum", names["compensated"])
    assert [borders(*case) for case in cases] == plain


def test_only_the_sums_of_a_stored_run_may_have_another_python_s_last_bits():
    def differs(written, expected):
        return bool(list(differences("lines", written, expected)))

    assert not differs(Line(0.27707209963113155), Line())
    assert not differs(Line(convicted=[Caught(0.1 + 0.2)]), Line(convicted=[Caught(0.3)]))
    assert differs(Line(0.277072099631), Line())
    assert differs(Line(loss=0.1 + 0.2), Line())
    assert differs(Line(convicted=[Caught(0.301)]), Line(convicted=[Caught(0.3)]))
    assert differs(Line(), Line(convicted=[Caught(0.3)]))
