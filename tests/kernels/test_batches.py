"""The native draw against NumPy."""

import numpy as np
import pytest

from turncoat.kernels.batches import ExampleTable


@pytest.mark.parametrize(("x_type", "y_type"), [("u1", "u1"), ("f4", "u2"), ("u1", "i8"), (">i4", "u4")])
@pytest.mark.parametrize("scaled", [False, True])
def test_a_batch_is_the_rows_that_its_words_pick(x_type, y_type, scaled):
    random = np.random.default_rng(0)
    x, y = random.integers(250, size=(90, 3, 5)).astype(x_type), random.integers(250, size=90).astype(y_type)
    order, words = random.permutation(90), random.bytes(8 * 33)
    mean, gain = random.normal(size=(2, 1, 3, 1)).astype(np.float32)
    table = ExampleTable(x, y, order, (mean, gain) if scaled else None)
    table.draw(20, 7, words, room := table.room(33))
    rows = order[np.frombuffer(words, "<i8") % 7 + 20]
    assert np.array_equal(room.x, (x[rows] - mean) * gain if scaled and x_type == "u1" else x[rows])
    assert np.array_equal(room.y, y[rows])
    with pytest.raises(ValueError, match="beyond its arrays"):
        table.draw(84, 7, words, room)
