"""The figures of detection in plain NumPy."""

import numpy as np
import pytest

import turncoat
from turncoat.results.files import read_metrics


def figures(positive, scores, flagged):
    ours, theirs = scores[positive], scores[~positive]
    wins = (ours[:, None] > theirs) + (ours[:, None] == theirs) / 2
    parts = {"tpr": flagged[positive], "fpr": flagged[~positive], "auc": wins}
    return {f"detection_{name}": part.mean() if part.size else None for name, part in parts.items()}


def assert_reported(folder, expected, poisoned=(), truthful=()):
    """`expected` has each step's admitted workers, scores and flags. The `truthful` send true inputs."""
    run, steps, strikes, delays = turncoat.Run(folder), [], {}, {}
    lines, rows = read_metrics(folder), run.suspicion.groupby("step")
    for line, (step, row), (workers, scores, flagged) in zip(lines, rows, expected, strict=True):
        assert (step, list(row.worker), list(row.flagged)) == (line.step, list(workers), list(flagged))
        np.testing.assert_allclose(row.score, scores, rtol=1e-3, atol=1e-7)
        met = set(line.struck).intersection(workers).difference(truthful)
        steps.append(figures(np.isin(workers, [*met, *poisoned]), row.score.to_numpy(), flagged))
        assert {name: getattr(line, name) for name in steps[-1]} == pytest.approx(steps[-1])
        strikes = dict.fromkeys(met, step) | strikes
        delays = {each: step - strikes[each] for each in row.worker[flagged] if each in strikes} | delays
    for name in steps[0]:
        defined = [each[name] for each in steps if each[name] is not None]
        assert getattr(run.summary, name) == (pytest.approx(np.mean(defined)) if defined else None)
    assert run.summary.detection_delay == (np.median([*delays.values()]) if delays else None)
    is_known = strikes or not run.summary.strikes
    assert run.summary.never_flagged == (sorted(strikes.keys() - delays) if is_known else None)
