"""Text that every computer has: the bytes of Python's own library, each labelled with the next."""

import sysconfig
from pathlib import Path

import numpy as np


def load(context=128, tests=256):
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    text = np.frombuffer(b"".join(file.read_bytes() for file in files), np.uint8)
    windows = np.random.default_rng(0).permutation(text[len(text) % (context + 1) :].reshape(-1, context + 1))
    x, y = windows[:, :-1], windows[:, 1:]
    return {"train_x": x[tests:], "train_y": y[tests:], "test_x": x[:tests], "test_y": y[:tests]}
