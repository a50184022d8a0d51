"""Reads an encoded input in plain NumPy, as a reference for the kernels."""

import numpy as np


def decode_input(layout, buffer):
    """The padded vector that an encoded input stands for."""
    with np.errstate(invalid="ignore", over="ignore"):
        return (layout.pieces(buffer) * layout.scales(buffer)[:, None]).reshape(-1)
