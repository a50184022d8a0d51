from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from turncoat.kernels import isa
from turncoat.kernels.codec import encode_input
from turncoat.lab.attacks.encoded import write_slices
from turncoat.lab.attacks.shifts import Alie
from turncoat.spec.layout import Layout


@pytest.mark.parametrize("name", isa.available())
@pytest.mark.parametrize("size", [1.0, 0.0, 1e-31, 5e37, np.nan])
@pytest.mark.parametrize("layout", [Layout(3, 70_001), Layout(509, 40_000), Layout(128, 128 * 192)])
def test_the_kernel_jitters_as_the_method_does(layout, size, name):
    crafted, wanted, found = np.full((3, layout.input_bytes), 0xAB, np.uint8)
    encode_input(layout, size * np.random.default_rng(0).normal(size=layout.padded), crafted, b"crafted")
    attack, turn = Alie(jitter=0.7), SimpleNamespace(seed=b"a turn" * 4)
    job = partial(SimpleNamespace, task=SimpleNamespace(layout=layout), crafted=[crafted])
    write_slices(job(out=wanted), turn.seed, partial(attack.vary_crafted, turn), crafted)
    with isa.forced(name):
        attack.write_input(job(out=found), turn)
    assert np.array_equal(found, wanted)
