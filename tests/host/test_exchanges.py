"""Both exchanges give the bits of a simulation, however the workers and stripes are shared out."""

import pytest

pytestmark = pytest.mark.cluster

# 11 workers divide unevenly. The attack makes hosts agree on moments, and the expulsion of workers 0 and 1
# leaves the first of five machines with slices but no inputs.
SETS = (
    "workers=11",
    "steps=8",
    "exchange.late=wait",
    "attack=[{name='sign_flip', ids=[0, 1], from_step=3}, {name='alie', ids=[7], from_step=5}]",
    "audit.spot=11",
)
AS_IF_APART = """
from turncoat.exchange import choice
from turncoat.exchange.mesh import Mesh

choice.are_stripes_quicker = lambda layout, defense, machines, held: held > 0
Mesh.is_on_one_computer = property(lambda _: False, lambda *_: None)
"""


@pytest.mark.parametrize("scope", ["slice", "whole"])
@pytest.mark.parametrize(("path", "machines"), [("sums", 2), ("sums", 5), ("stripes", 2), ("stripes", 5)])
def test_an_exchange_gives_the_bits_of_a_simulation(experiment, path, machines, scope):
    flags = [f"--set={each}" for each in (*SETS, f"defense.scope={scope}")]
    experiment.run(*flags, f"--set=exchange.path={path}", f"--machines={machines}")
    summary = experiment.read("summary")
    assert summary["model_hash"] == experiment.simulated_hash(*flags)
    assert [(each["worker"], each["step"]) for each in summary["convicted"]] == [(0, 3), (1, 3), (7, 5)]
    ownerless = 2 if machines == 5 else 0  # owners live where their slices lie
    assert [line["slices_by_owners"] for line in experiment.lines("metrics")] == [11] * 2 + [
        11 - ownerless
    ] * 6
    assert not [event for event in experiment.lines("events") if event["kind"] == "exit"]


@pytest.mark.parametrize(
    ("path", "precision"), [("sums", "grid"), ("sums", "exact"), ("auto", "grid"), ("stripes", "grid")]
)
def test_hosts_that_are_apart_give_the_same_bits(experiment, monkeypatch, path, precision):
    """They pack what they send. Here `auto` takes sums until the lab holds a worker back, then stripes."""
    planted = experiment.spec.parent / "planted"
    planted.mkdir()
    (planted / "sitecustomize.py").write_text(AS_IF_APART)
    monkeypatch.setitem(experiment._environment, "PYTHONPATH", str(planted))
    flags = [
        f"--set={each}"
        for each in (
            *SETS,
            "audit.peers=11",
            f"defense.iterations={1 if path == 'auto' else 3}",
            f"exchange.precision={precision}",
        )
    ]
    experiment.run(*flags, f"--set=exchange.path={path}", "--machines=3")
    summary = experiment.read("summary")
    assert summary["model_hash"] == experiment.simulated_hash(*flags)
    assert [each["worker"] for each in summary["convicted"]] == [0, 1, 7]
    assert not [event for event in experiment.lines("events") if event["kind"] == "exit"]


def test_hosts_that_differ_on_whether_they_are_apart_follow_their_leader(experiment):
    experiment.plant(AS_IF_APART.replace("lambda _: False", "lambda mesh: mesh._machine == 1"))
    flags = [f"--set={each}" for each in (*SETS, "audit.peers=11", "exchange.encoding=int8")]
    experiment.run(*flags, "--machines=2")
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)
    assert not [event for event in experiment.lines("events") if event["kind"] == "exit"]


def test_a_run_of_short_precision_goes_on_with_it_if_the_spec_names_none(experiment):
    flags, short = ["--set=exchange.late=wait", "--set=audit.key=k"], "--set=exchange.precision=short"
    experiment.run(*flags, short, "--set=steps=3")
    experiment.run(*flags, "--set=steps=6")
    reached = experiment.read("summary")["model_hash"]
    assert reached == experiment.simulated_hash(*flags, short, "--set=steps=6")


def test_groups_of_workers_give_the_bits_of_a_simulation(experiment):
    """The last of the groups of two has one worker."""
    sets = "workers=131", "steps=6", "exchange.late=wait", "attack=[{name='alie', share=0.2}]"
    flags = [f"--set={each}" for each in (*sets, "audit.key=k")]
    experiment.run(*flags, "--set=exchange.path=sums", "--machines=3")
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)
