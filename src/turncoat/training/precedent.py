"""What a bundle holds of how its data was read, for the branches that go on from it."""

from pathlib import Path

import msgspec
import numpy as np

from turncoat.training.data.examples import Scaling
from turncoat.training.data.overlap import fingerprints
from turncoat.training.data.reading import Precedent, Reading
from turncoat.training.stored import ARRAYS_FOLDER, array_path, map_array, read_description, write_array

READING_FILE = "reading.json"  # releases up to 0.6.0 did not store it
TRAINED_BEFORE = "trained_before"  # the fingerprints of what a branch's ancestors trained on
PRECEDENT_FILES = (
    READING_FILE,
    *(f"{ARRAYS_FOLDER}/{name}.npy" for name in (TRAINED_BEFORE, "train_x", "test_x", *Scaling._fields)),
)


def write_reading(folder: Path, reading: Reading, before: Precedent | None) -> None:
    (folder / READING_FILE).write_bytes(msgspec.json.encode(reading) + b"\n")
    if before:
        write_array(folder, TRAINED_BEFORE, before.ever_trained)


def has_reading(bundle: Path) -> bool:
    return (bundle / READING_FILE).exists()


def precedent_of(bundle: Path, reading: Reading | None = None) -> Precedent:
    """`reading` is for a bundle that has none."""
    reading = reading or msgspec.json.decode((bundle / READING_FILE).read_bytes(), type=Reading)
    description = read_description(bundle)
    scaling = Scaling(*(map_array(bundle, name) for name in Scaling._fields if not description.form.tokens))
    handling, train_x = description.handling, map_array(bundle, "train_x")
    train = fingerprints(train_x[:, :-1] if handling.windows else train_x, scaling.apply)
    test = fingerprints(map_array(bundle, "test_x"), scaling.apply)
    earlier = map_array(bundle, TRAINED_BEFORE) if array_path(bundle, TRAINED_BEFORE).exists() else train[:0]
    targets = handling.target_mean, handling.target_deviation
    return Precedent(reading, *targets, train, test, np.union1d(earlier, train))
