"""The median, by way of a scratch file."""

import numpy as np


def defend(rows):
    np.save("rows.npy", rows)
    return np.median(np.load("rows.npy"), axis=0)
