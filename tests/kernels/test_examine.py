"""The native BLAKE3 is the library's, and an examined input is its copy."""

import numpy as np
import pytest
from blake3 import blake3

from turncoat.kernels import isa
from turncoat.kernels.codec import encode_input
from turncoat.kernels.examine import examine, hash_rows
from turncoat.kernels.parallel import set_threads
from turncoat.spec.layout import Layout


@pytest.fixture(autouse=True)
def threads():
    set_threads(3)
    yield
    set_threads(1)


def an_input(layout, seed=0):
    data = np.empty(layout.input_bytes, np.uint8)
    encode_input(layout, np.random.default_rng(seed).normal(size=layout.size), data, b"")
    return data


@pytest.mark.parametrize(
    "size", [0, 1, 64, 65, 1023, 1024, 1025, 3072, 17000, 1 << 18, 1 + (1 << 18), 1234567]
)
def test_rows_hash_as_the_library_hashes_them(size):
    rows = np.random.default_rng(size).integers(0, 256, (3, size), np.uint8)
    for name in isa.available():
        with isa.forced(name):
            assert hash_rows(rows) == [blake3(row.tobytes()).digest() for row in rows]


@pytest.mark.parametrize("encoding", ["int8", "float32"])
@pytest.mark.parametrize(("slices", "size"), [(4, 10), (7, 16000), (5, 100_003), (1100, 70_000)])
def test_an_examined_input_has_the_digest_of_its_copy(slices, size, encoding):
    layout = Layout(slices, size, encoding)
    source = an_input(layout)
    for name in isa.available():
        with isa.forced(name):
            examined = examine(layout, source, np.zeros_like(source))
        assert examined.data.tobytes() == source.tobytes()
        assert examined.digest == blake3(source.tobytes()).digest()
