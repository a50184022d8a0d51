"""Whether two computers build the same task from a spec: the data, the first model and a trial gradient.

Each array is known by its hash. Another processor may give other last bits, so one of floats also has a
*sketch*: its products with a few fixed random vectors. Sketches lie about as far apart as their arrays.
"""

import math
from collections.abc import Iterator
from functools import cache, partial
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

from turncoat.spec.schema import Spec
from turncoat.spec.seeds import derive
from turncoat.training.data.examples import Examples
from turncoat.training.data.names import Array, blocks_of
from turncoat.training.data.sources import load_examples
from turncoat.training.forked import in_fork
from turncoat.training.randomness import seeded

DATA, MODEL, GRADIENT = "data", "first model", "trial gradient"
ROUNDING = {DATA: 1e-4, MODEL: 1e-4, GRADIENT: 1e-2}  # of an array's length, by which it may differ
SEED = derive(0, "loading")
PRODUCTS, STRETCH = 4, 1 << 16
FAR = 1e30  # a larger value, as in a mask, counts as a small one, or it would hide all others


class Print(msgspec.Struct, frozen=True, array_like=True):
    """Of one array."""

    form: str  # its type and shape
    digest: str
    length: float = 0.0
    sketch: tuple[float, ...] = ()


Likeness = dict[str, dict[str, Print]]  # by the part of the task, and the array's name


def may_differ(spec: Spec) -> bool:
    """Whether anything but the spec and the files that it carries can bear on the task."""
    path = str(spec.data.settings.get("path"))
    return bool(spec.data.file or spec.model.file or spec.loss.file or Path(path).is_absolute())


def likeness_of(spec: Spec, base: Path) -> Likeness:
    """Under one fixed seed. For a clean process."""
    import torch  # noqa: F401  so that its generator is seeded too

    with seeded(SEED):
        examples = load_examples(spec.data, base, base, spec.flaws)
    likeness = {DATA: {name: print_of(array) for name, array in examples.to_store.items()}}
    if spec.model.file or spec.loss.file:
        likeness |= in_fork(partial(_of_model, spec, base, examples), Likeness)
    return likeness


def _of_model(spec: Spec, base: Path, examples: Examples) -> Likeness:
    from turncoat.training.prepare import trial_values

    model, gradient = trial_values(spec, base, examples)
    prints = {name: print_of(values) for name, values in model.items()}
    return {MODEL: prints, GRADIENT: {"its values": print_of(gradient)}}


def print_of(array: Array) -> Print:
    form, digest = f"{array.dtype}{list(array.shape)}", blake3()
    squares, sketch, count = 0.0, np.zeros(PRODUCTS), 0
    for block in blocks_of(np.atleast_1d(array)) if array.size else ():
        digest.update((values := block.reshape(-1)).view(np.uint8).data)
        values = values.view(values.real.dtype)
        for start in range(0, len(values) if values.dtype.kind == "f" else 0, STRETCH):
            part = values[start : start + STRETCH].astype(np.float64)
            part[~(np.abs(part) < FAR)] = math.pi
            squares += float(part @ part)
            sketch += _signs()[:, : len(part)] @ part * _signs()[:, count % STRETCH]
            count += 1
    return Print(form, digest.hexdigest(16), math.sqrt(squares), tuple(sketch.tolist()) if count else ())


@cache
def _signs() -> Array:
    """With sizes that vary, or the changes of two swapped values could cancel."""
    drawn = np.frombuffer(blake3(b"sketch").digest(PRODUCTS * STRETCH), np.int8).reshape(PRODUCTS, -1) + 0.5
    signs: Array = np.sign(drawn) / 2 + drawn / 128
    return signs


def differences(one: Likeness, other: Likeness) -> Iterator[tuple[str, str]]:
    """The part and the name of each array that differs by more than rounding."""
    for part, rounding in ROUNDING.items():
        ours, theirs = one.get(part, {}), other.get(part, {})
        for name in ours | theirs:
            if not (name in ours and name in theirs and _is_like(ours[name], theirs[name], rounding)):
                yield part, name


def _is_like(one: Print, other: Print, rounding: float) -> bool:
    if one.form != other.form or not len(one.sketch) == len(other.sketch) == PRODUCTS:
        return one == other
    apart = math.dist(one.sketch, other.sketch) / math.sqrt(PRODUCTS)
    return one.digest == other.digest or apart <= rounding * one.length
