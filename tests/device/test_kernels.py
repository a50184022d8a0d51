"""A GPU encodes and hashes with the very bits of the processor."""

import os
import subprocess
import sys
from itertools import product

import numpy as np
import torch

from tests.device.devices import needs_gpu
from turncoat.kernels.codec import Parts, encode_and_hash
from turncoat.spec.layout import Layout
from turncoat.system.gpus import with_gpus

SIZES = [(4, 100, 0), (15, 960, 0), (9, 41_000, 7), (13, 3000, 0)]  # slices, values and statistics
MAGNITUDES = [1, 0, 1e-31, 1e-29, 1e-42, 3e37, np.inf, np.nan]


def compare_with_codec(device):
    from turncoat.device.kernels import Encoder

    random = np.random.default_rng(0)
    for (slices, size, statistics), encoding in product(SIZES, ("int8", "float32")):
        layout, parent = Layout(slices, size, encoding, statistics=statistics), None
        gradient = torch.zeros(layout.padded, device=device)
        buffers = [torch.zeros(layout.input_bytes, dtype=torch.uint8, device=device) for _ in range(2)]
        encoder = Encoder(layout, 0.9, gradient, *buffers)
        for magnitudes in ([1e-3], MAGNITUDES, MAGNITUDES[::-1]):
            values = random.normal(size=(slices, layout.width)) * np.resize(magnitudes, (slices, 1))
            values, seed = values.astype(np.float32).reshape(-1), random.bytes(8)
            out = np.zeros(layout.input_bytes, np.uint8)
            parent = None if magnitudes is MAGNITUDES and slices % 2 else parent
            digest, _ = encode_and_hash(layout, Parts([values]), out, seed, parent, 0.9, "input")
            gradient.copy_(torch.from_numpy(values))
            encoder.key.fill_(int.from_bytes(seed, "little", signed=True))
            encoder.has_parent.fill_(parent is not None)
            encoder.launch()
            np.testing.assert_array_equal(buffers[1].cpu().numpy(), out, f"{layout} {magnitudes}")
            assert encoder.digest.cpu().numpy().tobytes() == digest, layout
            if encoding == "int8":
                assert encoder.squares.tolist() == (layout.pieces(out).astype(int) ** 2).sum(1).tolist()
            buffers[0].copy_(torch.from_numpy(parent := out))


@needs_gpu
def test_cuda_gives_the_codec_s_bytes_digest_and_squares():
    program = "from tests.device.test_kernels import compare_with_codec; compare_with_codec('cuda')"
    subprocess.run([sys.executable, "-c", program], env=with_gpus(os.environ), check=True)
