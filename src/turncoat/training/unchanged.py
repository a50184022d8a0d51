"""Whether the data and the initial model that a spec gives today are those that a stored run began with.

Values are compared, not files, so a table that was only saved again is still the same. They are compared
with room for rounding, since another processor may draw and standardise them slightly differently.
"""

import errno
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from turncoat.spec.errors import PluginError, SpecError
from turncoat.spec.schema import Spec
from turncoat.system.failures import errno_of
from turncoat.training.data.examples import Examples
from turncoat.training.data.names import Array, blocks_of
from turncoat.training.data.sources import load_examples
from turncoat.training.forked import in_fork
from turncoat.training.precedent import has_reading, precedent_of
from turncoat.training.randomness import seeded
from turncoat.training.stored import (
    FIXED_TENSORS_FILE,
    INITIAL_MODEL,
    TEST_CLIENTS,
    array_path,
    loading_seed,
    map_array,
    read_description,
)

if TYPE_CHECKING:
    from torch import Tensor

DATA_ROUNDING = 1e-6
MODEL_ROUNDING = 1e-4  # an orthogonal start passes through a matrix library


def data_has_changed(spec: Spec, base: Path, bundle: Path) -> bool:
    """Data that is gone has not changed: the run has its own copy."""
    if spec.data.file is None and "path" not in spec.data.settings:
        return False
    is_earlier = "misread_data" in spec.flaws  # its release read some files otherwise, and it must resume
    loading: AbstractContextManager[None] = nullcontext()
    if spec.data.file is not None:
        import_module("torch")  # so that its generator is seeded too

        loading = seeded(loading_seed(spec, bundle))
    before = precedent_of(bundle) if spec.origin and has_reading(bundle) else None
    try:
        with loading:
            examples = load_examples(spec.data, base, base, spec.flaws, before)
    except (SpecError, PluginError) as error:
        path = base / Path(str(spec.data.settings.get("path", ""))).expanduser()
        is_gone = not path.exists() or errno_of(error) == errno.ENOENT
        return not (is_gone or is_earlier)
    if is_earlier and examples.was_misread:
        return False
    has_clients = array_path(bundle, TEST_CLIENTS).exists()  # which earlier releases did not store
    if has_clients and not _is_same(np.asarray(examples.test_clients), map_array(bundle, TEST_CLIENTS)):
        return True
    return not are_stored(examples, bundle)


def are_stored(examples: Examples, bundle: Path, part: str | tuple[str, ...] = "") -> bool:
    """Whether the bundle has these numbers, in the arrays whose names begin with `part`."""
    description = read_description(bundle)
    scales = [(each.target_mean, each.target_deviation) for each in (examples.handling, description.handling)]
    ours, theirs = map(np.array, scales)
    if ours.shape != theirs.shape or not _is_same(ours / theirs[1], theirs / theirs[1]):  # in deviations
        return False
    now = {name: array for name, array in examples.to_store.items() if name.startswith(part)}
    stored = {name: map_array(bundle, name) for name in now}
    for arrays in () if description.sets_training_mode else (now, stored):
        arrays["y"] = _ranks(np.concatenate([arrays.pop(name) for name in [*arrays] if name.endswith("_y")]))
    return all(_is_same(now[name], stored[name]) for name in now)


def model_has_changed(spec: Spec, bundle: Path) -> bool:
    """A plug-in may load its initial or frozen values from a file that the run does not hold."""
    if spec.model.file is None or spec.origin:
        return False
    from safetensors.torch import load_file  # loads PyTorch

    from turncoat.training.models import build_model
    from turncoat.training.network import Network

    description, initial = read_description(bundle), map_array(bundle, INITIAL_MODEL)

    def values(vector: Array, fixed: dict[str, "Tensor"]) -> dict[str, Array]:
        return {"": vector} | {name: values_of(tensor) for name, tensor in fixed.items()}

    def build() -> dict[str, Array]:
        with seeded(description.model_seed):
            network = Network(build_model(description.model, description.form, bundle))
        return values(network.vector(network.size), network.fixed_tensors())

    built = partial(in_fork, build, dict[str, Array])
    stored, now = values(initial[: description.size], load_file(bundle / FIXED_TENSORS_FILE)), built()
    if stored.keys() != now.keys():
        return True
    others = [name for name in now if not _is_same(now[name], stored[name], MODEL_ROUNDING)]
    again = built() if others else {}  # what comes out anew each time says nothing of any file
    return any(_is_same(now[name], again[name], MODEL_ROUNDING) for name in others)


def values_of(tensor: "Tensor") -> Array:
    """NumPy lacks the narrow floats."""
    is_narrow = tensor.is_floating_point() and tensor.element_size() < np.dtype(np.float32).itemsize
    return (tensor.float() if is_narrow else tensor).numpy(force=True)


def _ranks(labels: Array) -> Array:
    """Releases up to 0.3.3 stored numeric labels as they were written."""
    return np.unique(labels, return_inverse=True)[1]


def _is_same(one: Array, other: Array, rounding: float = DATA_ROUNDING) -> bool:
    is_exact = one.dtype.kind not in "fc"
    return one.shape == other.shape and all(
        np.array_equal(a, b) if is_exact else np.allclose(a, b, rounding, rounding, equal_nan=True)
        for a, b in zip(blocks_of(one), blocks_of(other), strict=True)
    )
