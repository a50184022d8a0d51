import numpy as np
import pytest

from turncoat.defenses.pieces import add_in_order
from turncoat.kernels.combine import add_runs


@pytest.mark.parametrize("shape", [(40,), (40, 0), (40, 7), (40, 3, 5)])
def test_runs_have_the_bits_of_adding_in_order(shape):
    random = np.random.default_rng(1)
    values = random.normal(size=shape) * 10.0 ** random.integers(-8, 8, shape)
    runs = [range(2, 3), range(3, 30), range(30, 40)]
    expected = [add_in_order(values[run.start : run.stop]) for run in runs]
    assert add_runs(np.asfortranarray(values), runs).tobytes() == np.array(expected).tobytes()


@pytest.mark.parametrize("runs", [[range(0, 5)], [range(-1, 2)], [range(0, 0), range(0, 2)]])
def test_runs_that_are_empty_or_outside_are_refused(runs):
    with pytest.raises(ValueError, match="beyond its arrays"):
        add_runs(np.ones((4, 2)), runs)
