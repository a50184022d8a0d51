import tempfile
from pathlib import Path

import numpy as np


def defend(rows, step):
    with Path("defense.log").open("a") as log:
        print(step, len(rows), file=log)
    with tempfile.TemporaryDirectory() as folder:
        np.save(path := Path(folder, "median.npy"), np.median(rows, axis=0))
        return np.load(path)
