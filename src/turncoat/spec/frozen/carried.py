"""Puts what a job's `data.path` names at its own place in the data plug-in's copy, among its neighbours."""

import os
from pathlib import Path

from turncoat.spec.frozen.index import Watch


def add_data(watch: Watch, place: str, source: Path) -> None:
    """Each call of `load` has a copy of its own, so none finds what another has cached there."""
    frozen, files = watch.frozen, [str(source)] * source.is_file()
    for folder, _, names in os.walk(source, followlinks=True):
        inside = place + folder.removeprefix(str(source))
        frozen.folders |= dict.fromkeys((inside, frozen.real(inside)), "listed")
        files += [f"{folder}/{name}" for name in names]
    for file in files:
        for each in {(inside := place + file.removeprefix(str(source))), frozen.real(inside)}:
            frozen.others[each] = os.path.getsize(file)
            if watch.store:
                watch.loaded[each] = file
            else:
                watch.offered.append(each)
