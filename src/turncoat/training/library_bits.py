"""Hashes of what the libraries that a plug-in can call give on this machine.

Each choice of kernels shows in its last bits, such as MKL's by the processor's maker.
The sizes are odd, and on both sides of where kernels for small matrices end.
"""

import math
import sys
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

import numpy as np
from blake3 import blake3

SHAPES = (5, 19), (33, 131), (101, 787)
SQUARE = 33
FUNCTIONS = "exp", "expm1", "log", "log1p", "sqrt", "sin", "cos", "tanh"


def release_of(library: str) -> str:
    """No sample of its functions tells two of them apart."""
    if library == "PyTorch":
        import torch

        return str(torch.__version__)
    return np.__version__ if library == "NumPy" else "{}.{}".format(*sys.version_info)


def bits_of(library: str) -> bytes:
    """It settles the process's kernels, so call it in a fork."""
    digest = blake3()
    for result in LIBRARIES[library]():
        digest.update(np.asarray(result).tobytes())
    return digest.digest()


def _python() -> Iterator[object]:
    draws = Random(0)
    values = [draws.uniform(0.01, 9) for _ in range(999)]
    yield sum(values), draws.gauss(), *draws.sample(values, 9)
    yield [[*map(getattr(math, name), values)] for name in (*FUNCTIONS, "erf")]


def _numpy() -> Iterator[object]:
    draws = np.random.default_rng(0)
    yield from (draws.normal(size=99), draws.permutation(99))
    yield from _arrays(np, np.array)


def _pytorch() -> Iterator[object]:
    import torch

    torch.set_num_threads(1)
    yield torch.randn(99, generator=torch.Generator().manual_seed(0), dtype=torch.float32)
    yield from _arrays(torch, torch.tensor)
    images = torch.tensor(_values((4, 3, 9, 9), np.float32))
    yield from (images.softmax(1), images.erf(), torch.conv2d(images, images[:, :, :3, :3].clone()))


def _arrays(library: Any, make: Callable[[Any], Any]) -> Iterator[object]:
    """What both libraries have by one name."""
    for dtype in (np.float32, np.float64):
        for shape in SHAPES:
            rows = make(_values(shape, dtype))
            yield from (rows @ rows.T, rows @ (1 - rows).T, rows @ rows[0], rows[0] @ rows[1])
            yield from (rows.sum(0), rows.sum(1), rows.std(0), library.linalg.norm(rows))
        yield from (getattr(library, name)(rows[0]) for name in FUNCTIONS)
        square, linalg = rows[:SQUARE, :SQUARE], library.linalg
        yield from (linalg.svdvals(square), linalg.eigvalsh(square + square.T), linalg.inv(square))
        yield library.fft.rfft(square)


def _values(shape: tuple[int, ...], dtype: type) -> Any:
    return (np.arange(1, math.prod(shape) + 1) ** 2 % 10_007 / 10_007 + 0.01).reshape(shape).astype(dtype)


LIBRARIES = {"Python": _python, "NumPy": _numpy, "PyTorch": _pytorch}
