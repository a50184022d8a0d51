import json
from pathlib import Path

import pytest

from turncoat.bench.timed_run import HEADLINE
from turncoat.spec import load_spec, spec_from_dict

EXAMPLES = Path(__file__).parents[2] / "examples"


def test_the_default_benchmark_is_the_headline_example():
    assert spec_from_dict(HEADLINE, EXAMPLES) == load_spec(EXAMPLES / "headline.toml")


@pytest.mark.cluster
@pytest.mark.parametrize(("flags", "hosts"), [([], 1), (["--machines=4"], 4)])
def test_the_figures_agree_with_the_run_that_they_measure(experiment, flags, hosts):
    printed = experiment.turncoat("bench", experiment.spec, "--out", experiment.out, "--json", *flags)
    figures = json.loads(printed.splitlines()[-1])

    times = [line["time"] for line in experiment.lines("steps")]
    steps = figures["steps"]
    speeds = [steps / (end - start) for start, end in zip(times, times[steps:], strict=False)]
    assert steps >= 20
    assert any(speed == pytest.approx(figures["steps_per_s"]) for speed in speeds)
    assert figures["ratio_to_bare"] == pytest.approx(figures["median_step_ms"] / figures["bare_step_ms"])
    assert (figures["workers"], figures["parameters"], figures["machines"]) == (8, 404, 4)
    assert {"worker", "host", "keeper", "etcd"} <= figures["cpu_ms_per_step"].keys()
    assert (figures["hosts"], figures["bytes_per_step"] > 0) == (hosts, hosts > 1)
    floor_ms = sum(figures["roofline_ms"].values())
    assert figures["ratio_to_floor"] == pytest.approx(figures["median_step_ms"] / floor_ms)
    assert min(figures["memory_bytes"], figures["phase_ms"]["send"]) > 0
    assert min(figures["roofline_ms"][stage] for stage in ("gradients", "checks", "defense", "wake-ups")) > 0
    assert experiment.survivors() == []
