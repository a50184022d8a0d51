"""A task as it lies in a run's bundle. The arrays are .npy files, which every process maps read-only."""

from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from turncoat.spec.errors import SpecError
from turncoat.spec.layout import Bytes, Floats, Layout
from turncoat.spec.schema import Encoding, LossSpec, ModelSpec, Spec
from turncoat.spec.seeds import derive

FORMAT = 1
TASK_FILE = "task.json"
ARRAYS_FOLDER = "arrays"
INITIAL_MODEL = "initial_model"
INITIAL_STATE, INITIAL_PARENTS = "initial_state", "initial_parents"  # of a branch
FIXED_TENSORS_FILE = "fixed_tensors.safetensors"  # frozen parameters and buffers
IGNORED = -100  # in place of a label that counts in no loss and no score

Shortcuts = Literal["loose", "checked", "watched", "none"]  # see `shortcuts.py`. The first two are flaws


class Form(msgspec.Struct, frozen=True):
    """What a model is told about the data."""

    shape: tuple[int, ...]  # of one example
    classes: int
    tokens: bool  # whether examples are int64 ids, and not float32 values


class Description(msgspec.Struct, frozen=True, kw_only=True):
    """What a worker may know. It holds neither the run's seed nor anything about attacks."""

    format: int = FORMAT
    workers: int
    size: int
    encoding: Encoding
    batch: int
    worker_momentum: float
    model: ModelSpec
    loss: LossSpec = LossSpec()
    sizes: tuple[int, ...] = ()  # of the parameters, in the vector's order
    form: Form
    model_seed: bytes
    data_seed: bytes
    loading_seed: bytes = b""  # of a branch's data, which was drawn for its origin
    # Both are false in tasks that releases up to 0.3.3 stored, whose results must stay what they were.
    sets_training_mode: bool = False
    mixes_tests: bool = False
    contains_floats: bool = False  # whether a plug-in's floating-point mode ends with its call, after 0.4.0
    joins_loss: bool | None = None  # whether a loss plug-in is given the whole test set in one call
    every_product: bool = False  # whether it has products worth serving natively outside stock Linear layers
    shortcuts: Shortcuts = "loose"
    steps_before: int = 0  # of a branch, which goes on with the batches of its origin
    has_parents: bool = False  # whether its workers begin with momentum

    @property
    def layout(self) -> Layout:
        return Layout(self.workers, self.size, self.encoding)


class Start(NamedTuple):
    """What a branch takes over."""

    bundle: Path  # of its origin
    spec: Spec  # likewise
    sharers: Collection[int]  # who shared the data there
    keeps_split: bool
    unset_keys: Collection[str]  # which keep the defaults of an earlier release
    state: Floats
    parents: Sequence[Bytes]  # one for each worker, or none


def loading_seed(spec: Spec, bundle: Path | None = None) -> bytes:
    """What a data plug-in draws from, for a new run or for the one with this bundle."""
    return (bundle and read_description(bundle).loading_seed) or derive(spec.seed, "loading")


class _Versioned(msgspec.Struct):
    format: int


def write_description(folder: Path, description: Description) -> None:
    (folder / TASK_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(description)) + b"\n")


def read_description(folder: Path) -> Description:
    text = (folder / TASK_FILE).read_bytes()
    found = msgspec.json.decode(text, type=_Versioned).format
    if found != FORMAT:
        raise SpecError(
            str(folder / TASK_FILE), f"has format {found}, and this version reads format {FORMAT}."
        )
    return msgspec.json.decode(text, type=Description)


def array_path(folder: Path, name: str) -> Path:
    return folder / ARRAYS_FOLDER / f"{name}.npy"


def write_array(folder: Path, name: str, array: NDArray[Any]) -> None:
    (folder / ARRAYS_FOLDER).mkdir(parents=True, exist_ok=True)
    np.save(array_path(folder, name), np.ascontiguousarray(array), allow_pickle=False)


def map_array(folder: Path, name: str) -> NDArray[Any]:
    return np.asarray(np.load(array_path(folder, name), mmap_mode="r", allow_pickle=False))
