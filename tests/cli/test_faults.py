"""Scripted faults strike once, where the spec says, and cost only time."""

import pytest

from turncoat.faults.script import Fault, check_faults
from turncoat.spec import SpecError, load_spec, spec_from_dict

WAIT = ("--set", "exchange.late=wait")

SCRIPTS = {
    "workers": [
        'action = "kill", target = "worker", step = 2, every = 6',
        'action = "pause", target = "owner", step = 4, phase = "combine", seconds = 0.3',
        'action = "kill", target = "auditor", step = 6, phase = "audit"',
        'action = "kill", target = "referee", step = 10, phase = "audit"',
        'action = "slow", target = "worker", worker = 1, step = 12, seconds = 1',
    ],
    "leaders": [
        'action = "kill", target = "leader", step = 4, phase = "commit"',
        'action = "pause", target = "leader", step = 9, phase = "seal", seconds = 2',
        'action = "terminate", target = "host", step = 14, seconds = 0.5',
    ],
    "keepers": [
        'action = "kill", target = "etcd", step = 3, phase = "commit"',
        'action = "pause", target = "keeper", step = 6, phase = "commit", seconds = 1',
        'action = "kill", target = "machine", machine = 3, step = 9, phase = "apply", seconds = 1',
    ],
    "disk": ['action = "wipe", target = "machine", machine = 1, step = 10'],
}


@pytest.mark.cluster
@pytest.mark.parametrize(("name", "machines"), [("workers", 4), *((name, None) for name in SCRIPTS)])
def test_each_fault_strikes_once_and_the_bits_stay_the_same(experiment, name, machines):
    """By default the workers' script has one host, and the others four."""
    experiment.machines = machines
    flags = (*WAIT, "--set", "fault=[" + ", ".join(f"{{{table}}}" for table in SCRIPTS[name]) + "]")
    experiment.run(*flags)

    faults = [fault.settings for fault in load_spec(experiment.spec, flags[1::2]).fault]
    expected = [
        (step, fault["action"], fault["target"])
        for fault in faults
        for step in range(fault["step"], 21, fault.get("every", 21))
    ]
    strikes = [event for event in experiment.lines("events") if event["kind"] == "fault"]
    assert sorted((event["step"], *event["text"].split()[:2]) for event in strikes) == sorted(expected)
    assert experiment.read("summary")["convicted"] == []
    assert experiment.read("summary")["model_hash"] == experiment.simulated_hash(*flags)
    assert experiment.survivors() == []


def test_a_repeating_fault_is_due_from_its_step_to_its_last():
    fault = Fault(action="kill", target="host", step=3, every=4, to_step=11)
    assert [step for step in range(1, 30) if fault.due(step)] == [3, 7, 11]


@pytest.mark.parametrize(
    ("table", "key"),
    [
        ({"action": "pause", "target": "host"}, "seconds"),
        ({"action": "kill", "target": "worker", "seconds": 2}, "seconds"),
        ({"action": "kill", "target": "worker", "worker": 8}, "worker"),
        ({"action": "kill", "target": "host", "count": 2}, "count"),
        ({"action": "kill", "target": "host", "machine": 4}, "machine"),
        ({"action": "kill", "target": "host", "to_step": 9}, "to_step"),
        ({"action": "wipe", "target": "machine", "machine": "all"}, "machine"),
        ({"action": "wipe", "target": "worker"}, "target"),
        ({"action": "crash", "target": "host"}, "action"),
    ],
)
def test_a_fault_that_could_not_strike_as_written_is_refused(tmp_path, table, key):
    spec = spec_from_dict({"workers": 8, "steps": 9, "fault": [{"step": 2, **table}]}, tmp_path)
    with pytest.raises(SpecError) as refusal:
        check_faults(spec, machines=4)
    assert refusal.value.field == f"fault.0.{key}"
