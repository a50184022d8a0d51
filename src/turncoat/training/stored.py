"""A task as it lies in a run's bundle. The arrays are .npy files.

The kernel reads a mapped file from the disk again whenever it likes. So what steps and scores rest on is read
once, into memory, and held against the manifest's hash where the caller has that.
"""

import errno
import io
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from turncoat.spec.errors import SpecError
from turncoat.spec.layout import ALIGN, Bytes, Floats, Layout, Norm
from turncoat.spec.schema import ComputeSpec, Encoding, LossSpec, ModelSpec, Spec, WorkerSpec
from turncoat.spec.seeds import derive
from turncoat.system.failures import carried

FORMAT = 1
TASK_FILE = "task.json"
ARRAYS_FOLDER = "arrays"
TRAINING_SET = f"{ARRAYS_FOLDER}/train_x.npy"
INITIAL_MODEL = "initial_model"
INITIAL_STATE, INITIAL_MOMENTA = "initial_state", "initial_parents"  # of a branch
TEST_CLIENTS = "test_clients"  # if known, that of each test label that counts
FIXED_TENSORS_FILE = "fixed_tensors.safetensors"  # frozen parameters and buffers
IGNORED = -100  # in place of a label that counts in no loss and no score
LOST = (errno.EIO, errno.ENOENT, errno.EBADMSG)  # the last is a file system's own checksum
MIN_NATIVE_WEIGHTS = 4096  # for a shortcut. Below this, calling back into Python costs more than it saves
MAX_HEADER_BYTES = 4096  # of an array that we wrote

Digests = Mapping[str, bytes]  # of a bundle's files, by their names there
# See `shortcuts.py`. The first three are flaws.
Shortcuts = Literal["loose", "checked", "watched", "copied", "none"]
Augmentation = Literal["crop", "flip"]


@carried("machine")
class Rotten(OSError):
    """A file of the bundle is not what the run began with."""


class Form(msgspec.Struct, frozen=True):
    """What a model is told about the data."""

    shape: tuple[int, ...]  # of one example
    classes: int  # or the targets of one example
    tokens: bool  # whether examples are int64 ids, and not float32 values
    regression: bool = False  # whether labels are rows of float32 targets
    vocabulary: int = 0  # of tokens that each have a tag. That of a language model is its classes


class Handling(msgspec.Struct, frozen=True, kw_only=True):
    """What lies between the stored arrays and a batch or a score."""

    augment: tuple[Augmentation, ...] = ()
    black: tuple[float, ...] = ()  # what black in each channel of an image has become
    windows: bool = False  # whether each training row is one token longer, and so holds its labels too
    ignored_token: int = IGNORED  # as a label in such rows
    ignored_class: int = IGNORED  # the ignored label, if labels keep their ids and the model has its output
    target_mean: tuple[float, ...] = ()  # in the data's own units
    target_deviation: tuple[float, ...] = ()


class Description(msgspec.Struct, frozen=True, kw_only=True):
    """What a worker may know. It holds neither the run's seed nor anything about attacks."""

    format: int = FORMAT
    workers: int
    slices: int = 0  # if they may be fewer than the workers
    size: int
    encoding: Encoding
    batch: int
    worker_momentum: float
    worker: WorkerSpec = WorkerSpec()  # with its `local_rate`
    compute: ComputeSpec = ComputeSpec()
    device: str = ""  # its kind, if device processes compute the inputs. The task is vetted without one
    model: ModelSpec
    loss: LossSpec = LossSpec()
    sizes: tuple[int, ...] = ()  # of the parameters, in the vector's order
    statistics: int = 0  # the model's running ones
    norms: tuple[Norm, ...] = ()  # the layers that have them, as in the manifest
    form: Form
    handling: Handling = Handling()
    model_seed: bytes
    data_seed: bytes
    loading_seed: bytes = b""  # of a branch's data, which was drawn for its origin
    top_seed: bytes | int = 0  # for what the top level of a loss or a worker's step draws
    # Both are false in tasks that releases up to 0.3.3 stored, whose results must stay what they were.
    sets_training_mode: bool = False
    mixes_tests: bool = False
    contains_floats: bool = False  # whether a plug-in's floating-point mode ends with its call, after 0.4.0
    joins_loss: bool | None = None  # whether a loss plug-in is given the whole test set in one call
    weighs_batches: bool = False  # if it is not, whether a batch counts by what the loss divides it by
    scores_here: bool = False  # not on a device, since a plug-in may read what a pass leaves in its process
    bars_tf32: bool = False  # on a device, whatever a plug-in's file or the environment has asked for
    refuses_strays: bool = False  # whether each pass looks for parameters outside the model
    has_one_thread: bool = False  # however many a plug-in asks PyTorch for
    renews_caches: bool = False
    lends_module: bool = False  # to a worker's `train`, which otherwise gets a copy
    every_product: bool = False  # whether it has products worth serving natively outside stock Linear layers
    shortcuts: Shortcuts = "loose"
    steps_before: int = 0  # of a branch, which goes on with the batches of its origin
    sends_from: int = 0  # how many of those came before its workers' plug-in
    has_momentum: bool = msgspec.field(default=False, name="has_parents")  # its workers begin with some

    @property
    def gpu(self) -> str:
        return self.device if self.compute.device == "cuda" else ""

    @property
    def layout(self) -> Layout:
        sizes = self.slices or self.workers, self.size, self.encoding
        return Layout(*sizes, statistics=self.statistics, slots=self.worker.slots, sharers=self.workers)


class BranchStart(NamedTuple):
    """What a branch takes over."""

    bundle: Path  # of its origin
    spec: Spec  # likewise
    sharers: Collection[int]  # who shared the data there
    keeps_split: bool
    keeps_loss: bool
    unset_keys: Collection[str]  # which keep the defaults of an earlier release
    state: Floats
    momenta: Sequence[Bytes]  # one for each worker, or none


def loading_seed(spec: Spec, bundle: Path | None = None) -> bytes:
    """What a data plug-in draws from, for a new run or for the one with this bundle."""
    return (bundle and read_description(bundle).loading_seed) or derive(spec.seed, "loading")


class _Versioned(msgspec.Struct):
    format: int


def write_description(folder: Path, description: Description) -> None:
    (folder / TASK_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(description)) + b"\n")


def check_digest(folder: Path, path: Path, found: bytes, digests: Digests | None) -> None:
    if digests and found != digests[path.relative_to(folder).as_posix()]:
        raise Rotten(f"{path} has changed since the run began")


def read_file(folder: Path, path: Path, digests: Digests | None) -> Bytes:
    """Its bytes begin on a cache line."""
    try:
        with path.open("rb") as file:
            size = path.stat().st_size
            spare = np.empty(size + ALIGN, np.uint8)
            data = spare[-spare.ctypes.data % ALIGN :][:size]
            data = data[: file.readinto(data.data)]
    except OSError as error:
        if error.errno not in LOST:
            raise
        raise Rotten(f"{path} cannot be read ({error.strerror})") from error
    if digests:
        check_digest(folder, path, blake3(data.data).digest(), digests)
    return data


def read_description(folder: Path, digests: Digests | None = None) -> Description:
    path = folder / TASK_FILE
    text = read_file(folder, path, digests).tobytes() if digests else path.read_bytes()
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


def read_array(folder: Path, name: str, digests: Digests | None) -> NDArray[Any]:
    data = read_file(folder, array_path(folder, name), digests)
    data.flags.writeable = False
    header = io.BytesIO(data[:MAX_HEADER_BYTES].tobytes())
    shape, dtype = read_header(header)
    return data[header.tell() :].view(dtype).reshape(shape)


def read_header(file: io.BytesIO) -> tuple[tuple[int, ...], np.dtype[Any]]:
    np.lib.format.read_magic(file)
    shape, _, dtype = np.lib.format.read_array_header_1_0(file)
    return shape, dtype


def map_array(folder: Path, name: str) -> NDArray[Any]:
    return np.asarray(np.load(array_path(folder, name), mmap_mode="r", allow_pickle=False))
